//! Puts five hosts under memory pressure with blocks of mixed sizes, and counts lost sessions and slow calls.
//!
//! `cargo run --release -p tensorkeel-bench --example memory_pressure PROFILE [SEED] [SECONDS] [FILL] [LINK_BYTES_PER_S]`,
//! after `make build`. FILL is the share of the serving hosts' memory that sessions take.
//!
//! | profile | hosts | fill | faults |
//! |---|---|---|---|
//! | `overfilled` | 512 MiB | 0.89 of four | a rolling restart |
//! | `tight` | 112 MiB | 0.9 of five | none |
//!
//! The router sends far too much to the first host. The program fails if a byte was wrong, and under `overfilled` if
//! a session was lost at a fill under nine tenths.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tensorkeel_client::{Blocks, Bytes, Cache, Key};
use tensorkeel_cluster::{ClusterOptions, Disk, LocalCluster};
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::sleep;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const HOSTS: usize = 5;
const WORKERS: u64 = 12;
const NAMESPACE: &str = "model";
const LARGEST_BLOCK_BYTES: usize = 3 << 20;
/// A session has one of these sizes, or, as often as any one of them, another for each block.
const BLOCK_BYTES: [usize; 6] = [256, 4 << 10, 64 << 10, 500_000, 1 << 20, LARGEST_BLOCK_BYTES];
const MAX_SESSION_BLOCKS: usize = 128;
const SLOW: Duration = Duration::from_millis(400);

struct Profile {
    memory_bytes: u64,
    max_session_bytes: u64,
    fill: f64,
    restarts: bool,
}

/// What the workers share.
struct Run {
    profile: Profile,
    /// A host's engine, which a restart takes out of the router by locking it.
    caches: Vec<RwLock<Cache>>,
    /// Every block is a stretch of this.
    noise: Bytes,
    /// What the fill leaves for sessions to grow by.
    spare_bytes: AtomicU64,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    waits: BTreeMap<&'static str, Vec<Duration>>,
    errors: u64,
    lost_sessions: u64,
    missed_blocks: u64,
}

/// The owner of some sessions. It frees one that has reached its size, or that would exceed the fill.
struct Worker {
    run: Arc<Run>,
    id: u64,
    random: StdRng,
    active: Vec<Session>,
    /// Those that were given to the first host at the start, and are not looked at before the end.
    idle: Vec<Session>,
    created: u64,
}

struct Session {
    name: String,
    host: usize,
    block_bytes: Option<usize>,
    final_bytes: u64,
    blocks: Vec<(Key, Bytes)>,
    /// The blocks of its failed appends at this length, of which any one may have landed.
    unconfirmed: Vec<Vec<(Key, Bytes)>>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place);
    let mut profile = match argument(1).as_deref() {
        Some("overfilled") => {
            Profile { memory_bytes: 512 << 20, max_session_bytes: 24 << 20, fill: 0.89, restarts: true }
        }
        Some("tight") => {
            Profile { memory_bytes: 112 << 20, max_session_bytes: 12 << 20, fill: 0.9, restarts: false }
        }
        _ => return Err("the profile is `overfilled` or `tight`".into()),
    };
    let seed: u64 = argument(2).map_or(Ok(1), |text| text.parse())?;
    let duration = Duration::from_secs(argument(3).map_or(Ok(60), |text| text.parse())?);
    profile.fill = argument(4).map_or(Ok(profile.fill), |text| text.parse())?;
    let link_bytes_per_s = argument(5).map(|text| text.parse()).transpose()?;

    let options = ClusterOptions {
        hosts: HOSTS,
        memory_bytes: profile.memory_bytes,
        link_bytes_per_s,
        ..Default::default()
    };
    let cluster = LocalCluster::start(options).await?;
    let mut caches = Vec::new();
    for host in 0..HOSTS {
        caches.push(RwLock::new(cluster.connect(host).await?.cache(NAMESPACE)?));
    }
    let mut noise = vec![0; 2 * LARGEST_BLOCK_BYTES];
    StdRng::seed_from_u64(seed).fill_bytes(&mut noise);
    let serving_bytes = (HOSTS - usize::from(profile.restarts)) as u64 * profile.memory_bytes;
    let spare_bytes = AtomicU64::new((profile.fill * serving_bytes as f64) as u64);
    let run = Arc::new(Run { profile, caches, noise: noise.into(), spare_bytes, tally: Mutex::default() });

    let workers = (0..WORKERS).map(|id| Worker::new(run.clone(), id, seed).fill());
    let workers = try_join_all(workers).await?;
    run.tally.lock().waits.clear();
    let end = Instant::now() + duration;
    let working = try_join_all(workers.into_iter().map(|worker| tokio::spawn(worker.work(end))));
    let (workers, restarts) = tokio::join!(working, run.restart_in_turn(&cluster, end));
    let (waits, restarts) = (std::mem::take(&mut run.tally.lock().waits), restarts?);
    for worker in workers? {
        worker?.check_all().await?;
    }

    let Tally { errors, lost_sessions, missed_blocks, .. } = *run.tally.lock();
    let (mut calls, mut slow_calls) = (0, 0);
    for (kind, mut waits) in waits {
        waits.sort();
        let (count, slow) = (waits.len(), waits.iter().filter(|&&wait| wait > SLOW).count());
        let [median, tail, most] = [count / 2, count * 99 / 100, count - 1].map(|place| waits[place]);
        println!(
            "{kind:>8}: {count} calls, {slow} slow, median {median:.1?}, 99% {tail:.1?}, most {most:.1?}"
        );
        (calls, slow_calls) = (calls + count, slow_calls + slow);
    }
    println!(
        "{calls} calls, {slow_calls} over {SLOW:?}, {errors} failed, {restarts} restarts, \
         {lost_sessions} sessions lost, {missed_blocks} blocks missed"
    );
    let must_keep_all = run.profile.restarts && run.profile.fill < 0.9;
    if must_keep_all && lost_sessions > 0 { Err("sessions were lost".into()) } else { Ok(()) }
}

impl Run {
    /// Stops and starts one host after another until `end`, if the profile says so. Returns how many.
    async fn restart_in_turn(&self, cluster: &LocalCluster, end: Instant) -> Result<usize> {
        let mut restarts = 0;
        while self.profile.restarts && Instant::now() < end {
            sleep(Duration::from_secs(2)).await;
            restarts += 1;
            let host = restarts % HOSTS;
            let mut cache = self.caches[host].write().await;
            cluster.terminate(host).await?;
            cluster.restart(host, Disk::Same).await?;
            *cache = cluster.connect(host).await?.cache(NAMESPACE)?;
        }
        Ok(restarts)
    }

    /// `host`, or the next that is in the router.
    fn route(&self, host: usize) -> (usize, RwLockReadGuard<'_, Cache>) {
        let mut hosts = (host..).map(|host| host % HOSTS);
        hosts
            .find_map(|host| Some((host, self.caches[host].try_read().ok()?)))
            .expect("one host is out at most")
    }

    /// Whether new sessions should be begun.
    fn is_below_fill(&self) -> bool {
        self.spare_bytes.load(Ordering::Relaxed) > self.profile.max_session_bytes / 2
    }

    /// Counts the blocks into the fill, unless they would exceed it.
    fn admit(&self, blocks: &[(Key, Bytes)]) -> bool {
        let take = |spare_bytes: u64| spare_bytes.checked_sub(bytes_of(blocks));
        self.spare_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_ok()
    }

    /// Times a call. A failure is counted, and ends the turn.
    async fn call<T>(
        &self,
        kind: &'static str,
        call: impl Future<Output = tensorkeel_client::Result<T>>,
    ) -> Option<T> {
        let start = Instant::now();
        let outcome = call.await.inspect_err(|error| eprintln!("{kind} failed: {error}"));
        let mut tally = self.tally.lock();
        tally.waits.entry(kind).or_default().push(start.elapsed());
        tally.errors += u64::from(outcome.is_err());
        outcome.ok()
    }

    /// Whether there is a view with all of the session. It fails if what it has is wrong.
    fn is_whole(&self, session: &Session, view: Option<&Blocks>) -> Result<bool> {
        view.map(|view| session.compare(view)).transpose()?;
        let missed = session.blocks.len().saturating_sub(view.map_or(0, Blocks::len) as usize) as u64;
        if missed > 0 && self.profile.restarts {
            eprintln!("{} lacks {missed} of {} blocks", session.name, session.blocks.len());
        }
        let mut tally = self.tally.lock();
        tally.missed_blocks += missed;
        tally.lost_sessions += u64::from(missed > 0);
        Ok(missed == 0)
    }
}

impl Worker {
    fn new(run: Arc<Run>, id: u64, seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed * WORKERS + id);
        Self { run, id, random, active: Vec::new(), idle: Vec::new(), created: 0 }
    }

    /// Gives the first host five sixths of its memory in idle sessions, and spreads the rest of the fill.
    async fn fill(mut self) -> Result<Self> {
        let mut idle_bytes = self.run.profile.memory_bytes * 5 / 6 / WORKERS;
        while self.run.is_below_fill() {
            let is_idle = idle_bytes > 0;
            let host = if is_idle { 0 } else { self.random.random_range(0..HOSTS) };
            let mut session = self.new_session(host);
            let wanted_bytes = (session.final_bytes / 2).min(if is_idle { idle_bytes } else { u64::MAX });
            while session.bytes() < wanted_bytes && !session.is_over() && self.grow(&mut session).await? {}
            idle_bytes = idle_bytes.saturating_sub(session.bytes());
            if is_idle { &mut self.idle } else { &mut self.active }.push(session);
        }
        Ok(self)
    }

    async fn work(mut self, end: Instant) -> Result<Self> {
        while Instant::now() < end {
            let mut session =
                if self.active.is_empty() || self.run.is_below_fill() && self.random.random_ratio(1, 2) {
                    let host = self.favoured_host();
                    self.new_session(host)
                } else {
                    self.active.swap_remove(self.random.random_range(0..self.active.len()))
                };
            if self.random.random_ratio(1, 8) {
                session.host = self.favoured_host();
            }
            let goes_on = if !session.blocks.is_empty() && self.random.random_ratio(1, 10) {
                let host = self.random.random_range(0..HOSTS);
                self.read(&session, host).await? != Some(false)
            } else {
                self.grow(&mut session).await?
            };
            if goes_on && !session.is_over() {
                self.active.push(session);
            } else {
                while self
                    .run
                    .call("free", self.run.route(session.host).1.free(&session.name))
                    .await
                    .is_none()
                {}
                self.run.spare_bytes.fetch_add(session.bytes(), Ordering::Relaxed);
            }
            sleep(Duration::from_millis(self.random.random_range(0..20))).await;
        }
        Ok(self)
    }

    /// Takes a turn, with new blocks if the fill allows them. Returns whether it does and the session is whole.
    async fn grow(&mut self, session: &mut Session) -> Result<bool> {
        let blocks =
            Some(self.new_blocks(session)).filter(|blocks| self.run.admit(blocks)).unwrap_or_default();
        let (fits, counted_bytes) = (!blocks.is_empty(), session.bytes() + bytes_of(&blocks));
        let is_whole = self.turn(session, blocks).await?;
        self.run.spare_bytes.fetch_add(counted_bytes - session.bytes(), Ordering::Relaxed);
        Ok(fits && is_whole)
    }

    /// Opens, resolves and appends under the view, as an engine does. Returns whether nothing was missed.
    async fn turn(&self, session: &mut Session, blocks: Vec<(Key, Bytes)>) -> Result<bool> {
        let (run, (host, cache)) = (&self.run, self.run.route(session.host));
        session.host = host;
        let Some(handle) = run.call("open", cache.open(&session.name)).await else { return Ok(true) };
        let Some(view) = run.call("resolve", handle.resolve()).await else { return Ok(true) };
        if !run.is_whole(session, Some(&view))? {
            return Ok(false);
        }
        // This replaces whatever an unconfirmed append has left.
        let at = session.blocks.len() as u32;
        if blocks.is_empty() {
            return Ok(true);
        }
        let appended = run.call("append", handle.replace_from(at, blocks.clone())).await;
        // The node may have evicted and compacted for the append.
        session.compare(&view)?;
        if appended.is_some() {
            session.blocks.extend(blocks);
            session.unconfirmed.clear();
        } else {
            session.unconfirmed.push(blocks);
        }
        Ok(true)
    }

    /// Whether the session is whole, unless the read fails.
    async fn read(&self, session: &Session, host: usize) -> Result<Option<bool>> {
        let (_, cache) = self.run.route(host);
        let read = async {
            match cache.read(&session.name).await {
                Err(tensorkeel_client::Error::Miss(_)) => Ok(None),
                view => view.map(Some),
            }
        };
        let view = self.run.call("read", read).await;
        view.map(|view| self.run.is_whole(session, view.as_ref())).transpose()
    }

    async fn check_all(self) -> Result<()> {
        let sessions = self.idle.iter().chain(&self.active).filter(|session| !session.blocks.is_empty());
        for (host, session) in sessions.enumerate() {
            if self.read(session, host).await?.is_none() {
                self.run.tally.lock().lost_sessions += 1;
            }
        }
        Ok(())
    }

    fn favoured_host(&mut self) -> usize {
        if self.random.random_ratio(1, 4) { 0 } else { self.random.random_range(0..HOSTS) }
    }

    fn new_session(&mut self, host: usize) -> Session {
        self.created += 1;
        Session {
            name: format!("agent-{}-{}", self.id, self.created),
            host,
            block_bytes: BLOCK_BYTES.get(self.random.random_range(0..=BLOCK_BYTES.len())).copied(),
            final_bytes: self.random.random_range(2..self.run.profile.max_session_bytes),
            blocks: Vec::new(),
            unconfirmed: Vec::new(),
        }
    }

    /// Up to eight blocks, and no more once they have a MiB.
    fn new_blocks(&mut self, session: &Session) -> Vec<(Key, Bytes)> {
        let (count, mut blocks) = (self.random.random_range(1..=8), Vec::new());
        while blocks.len() < count && bytes_of(&blocks) < 1 << 20 {
            let odd = || (LARGEST_BLOCK_BYTES as f64).powf(self.random.random_range(0.25..1.0)) as usize;
            let len = session.block_bytes.unwrap_or_else(odd);
            let start = self.random.random_range(0..LARGEST_BLOCK_BYTES);
            let key = format!("{}/{}", session.name, session.blocks.len() + blocks.len());
            blocks.push((
                Key::new(key.as_bytes()).expect("it is short"),
                self.run.noise.slice(start..start + len),
            ));
        }
        blocks
    }
}

impl Session {
    /// Fails unless `view` is a prefix of what the session may list.
    fn compare(&self, view: &Blocks) -> Result<()> {
        let is_right = |(found, (key, bytes)): (tensorkeel_client::Block, &(Key, Bytes))| {
            found.key() == key.as_bytes() && found.data() == bytes
        };
        let fits = |tail: &[(Key, Bytes)]| {
            view.len() as usize <= self.blocks.len() + tail.len()
                && view.iter().zip(self.blocks.iter().chain(tail)).all(is_right)
        };
        let is_prefix = fits(&[]) || self.unconfirmed.iter().any(|tail| fits(tail));
        if is_prefix { Ok(()) } else { Err(format!("{} has a wrong block", self.name).into()) }
    }

    fn bytes(&self) -> u64 {
        bytes_of(&self.blocks)
    }

    fn is_over(&self) -> bool {
        self.bytes() >= self.final_bytes || self.blocks.len() >= MAX_SESSION_BLOCKS
    }
}

fn bytes_of(blocks: &[(Key, Bytes)]) -> u64 {
    blocks.iter().map(|(_, bytes)| bytes.len() as u64).sum()
}
