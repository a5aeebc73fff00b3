//! A nearly full host's own moves, while hosts fail.
//!
//! `tensorkeel check` switches this policy off, because its record must hold every move. So it is judged here.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Blocks, Error, Session};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, blocks, eventually, numbers, options};
use crate::writer::Writer;

const MIB: usize = 1 << 20;
const HOSTS: usize = 4;
/// The host that runs short of room.
const FULL: usize = 0;
/// Only a bug takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Isolate,
}

impl Fault {
    /// Returns once the others serve every shard without `host`.
    async fn strike(self, cluster: &Fixture, host: usize) -> Result<()> {
        match self {
            Self::Kill => cluster.kill(host).await?,
            Self::Pause => cluster.pause(host)?,
            Self::Isolate => cluster.isolate(host).await?,
        }
        let cache = &cluster.caches[(host + 1) % HOSTS];
        for name in (0..64).map(|number| format!("absent-{number}")) {
            eventually("it is served", async || Ok(matches!(cache.home(&name).await, Err(Error::Miss(_)))))
                .await?;
        }
        Ok(())
    }

    async fn mend(self, cluster: &Fixture, host: usize) -> Result<()> {
        match self {
            Self::Kill => cluster.restart(host, Disk::Same).await?,
            Self::Pause => cluster.resume(host).await?,
            Self::Isolate => cluster.rejoin(host).await?,
        }
        Ok(cluster.wait_ready().await?)
    }
}

/// Strikes the source or the target in the middle of a move, while an engine appends on every host.
async fn a_move_under_fire(fault: Fault, strikes_source: bool) -> Result<()> {
    let shape = ClusterOptions { memory_bytes: 64 << 20, link_bytes_per_s: Some(8 << 20), ..options(HOSTS) };
    let cluster = Fixture::without_spares(shape).await?;
    cluster.clients[FULL].switch_policy("sessions", false).await?;
    let mut idle = Vec::new();
    for first in (0..60).step_by(4) {
        let session = cluster.caches[FULL].open(&format!("idle-{first}")).await?;
        session.append(blocks(first..first + 4, MIB)).await?;
        idle.push((first, session));
    }
    let busy = |host: usize| format!("busy-{host}");
    let start = async |host: usize| Writer::start(&cluster.caches[host], &busy(host)).await;
    let writers = try_join_all((0..HOSTS).map(start)).await?;
    cluster.switch_migration(true).await?;

    cluster.caches[FULL].open("last straw").await?.append(blocks(60..61, MIB)).await?;
    let mut target = FULL;
    eventually("a move has begun", async || {
        target = target % (HOSTS - 1) + 1;
        Ok(cluster.status(target).await?.used_bytes >= MIB as u64)
    })
    .await?;
    let victim = if strikes_source { FULL } else { target };
    fault.strike(&cluster, victim).await?;
    if !strikes_source {
        eventually("room is made without that target", async || {
            Ok(cluster.status(FULL).await?.home_sessions < idle.len() as u64 + 2)
        })
        .await?;
    }
    fault.mend(&cluster, victim).await?;

    for (host, writer) in writers.into_iter().enumerate() {
        writer.advances().await?;
        let acknowledged = writer.finish().await?;
        let view = cluster.caches[host].read(&busy(host)).await?;
        require(&view, &acknowledged, fault == Fault::Kill && host == victim)?;
        cluster.caches[host].free(&busy(host)).await?;
    }
    for (first, session) in idle {
        let name = session.name().as_str();
        let home = home_of(&cluster, name).await?;
        let view = cluster.caches[home].read(name).await?;
        require(&view, &Vec::from_iter(first..first + 4), fault == Fault::Kill && strikes_source)?;
        if home != FULL {
            let late = session.append(blocks(99..100, 64)).await;
            assert!(matches!(late, Err(Error::Moved(_))), "{name} has left, and its handle gave {late:?}");
        }
        cluster.caches[home].free(name).await?;
    }
    cluster.caches[FULL].free("last straw").await?;
    cluster.nothing_is_left().await
}

macro_rules! under_fire {
    ($($name:ident: $fault:ident, $strikes_source:literal;)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() -> Result<()> {
            a_move_under_fire(Fault::$fault, $strikes_source).await
        }
    )*};
}

under_fire! {
    a_killed_target_costs_no_block: Kill, false;
    a_paused_target_costs_no_block: Pause, false;
    an_isolated_target_costs_no_block: Isolate, false;
    a_killed_source_costs_only_bytes: Kill, true;
    a_paused_source_costs_no_block: Pause, true;
    an_isolated_source_costs_no_block: Isolate, true;
}

/// Engines that begin every session on one host, which holds half of them, and follow each to its home.
struct Crowd<'a> {
    cluster: &'a Fixture,
    sessions_begun: Cell<u32>,
    /// Sessions that were found away from where they began. Nobody has asked for that.
    found_elsewhere: Cell<u32>,
    is_done: Cell<bool>,
}

impl Crowd<'_> {
    const ENGINES: usize = 4;
    const SESSIONS_EACH: usize = 8;

    async fn engine(&self) -> Result<()> {
        let mut sessions = VecDeque::new();
        while !self.is_done.get() {
            let first = self.sessions_begun.replace(self.sessions_begun.get() + 1) * 8;
            let mut new = (format!("agent-{first}"), Vec::new());
            self.turn(&new.0, &mut new.1, first..first + 2, MIB / 2).await?;
            sessions.push_back(new);
            if sessions.len() < Self::SESSIONS_EACH {
                continue;
            }
            // One that is about to leave or has just left, and then the oldest.
            for place in [2 + first as usize / 8 % 3, 0] {
                let (name, acknowledged) = &mut sessions[place];
                let next = acknowledged[0] + acknowledged.len() as u32;
                self.turn(name, acknowledged, next..next + 1, 64).await?;
            }
            let (name, acknowledged) = sessions.pop_front().expect("there are some");
            let (home, view) = persist(async || {
                let home = home_of(self.cluster, &name).await?;
                let view = self.cluster.caches[home].read(&name).await?;
                if view.stale() { Err(Error::Unavailable("it is stale".into())) } else { Ok((home, view)) }
            })
            .await?;
            require(&view, &acknowledged, true)?;
            self.found_elsewhere.update(|count| count + u32::from(home != FULL && view.missed() == 0));
            persist(async || self.cluster.caches[FULL].free(&name).await).await?;
        }
        Ok(())
    }

    /// Checks the session on its home, and appends `new` there however often that must be tried.
    async fn turn(
        &self,
        name: &str,
        acknowledged: &mut Vec<u32>,
        new: std::ops::Range<u32>,
        block_bytes: usize,
    ) -> Result<()> {
        let at = acknowledged.len() as u32;
        let open = async || -> Result<Session, Error> {
            let home = if at == 0 { FULL } else { home_of(self.cluster, name).await? };
            self.cluster.caches[home].open(name).await
        };
        let (mut session, view) = persist(async || {
            let session = open().await?;
            session.resolve().await.map(|view| (Some(session), view))
        })
        .await?;
        require(&view, acknowledged, true)?;
        drop(view);
        persist(async || {
            let session = if let Some(session) = session.take() { session } else { open().await? };
            session.append_at(at, blocks(new.clone(), block_bytes)).await
        })
        .await?;
        acknowledged.extend(new);
        Ok(())
    }

    async fn sees_sessions_leave(&self) -> Result<()> {
        let goal = self.found_elsewhere.get() + 10;
        eventually("sessions leave whole", async || Ok(self.found_elsewhere.get() >= goal)).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_that_sheds_sessions_all_the_time_loses_no_append_and_gives_no_wrong_block() -> Result<()> {
    let cluster = &Fixture::with(ClusterOptions { memory_bytes: 16 << 20, ..options(HOSTS) }).await?;
    cluster.clients[FULL].switch_policy("sessions", false).await?;
    let crowd = Crowd { cluster, sessions_begun: 0.into(), found_elsewhere: 0.into(), is_done: false.into() };
    let faults = async {
        for (fault, target) in [(Fault::Pause, 1), (Fault::Isolate, 2), (Fault::Kill, 3)] {
            for host in [target, FULL] {
                crowd.sees_sessions_leave().await?;
                fault.strike(cluster, host).await?;
                fault.mend(cluster, host).await?;
            }
        }
        crowd.sees_sessions_leave().await?;
        crowd.is_done.set(true);
        Ok(())
    };

    tokio::try_join!(faults, try_join_all((0..Crowd::ENGINES).map(|_| crowd.engine()))).map(drop)
}

/// The session lists what was acknowledged and no more, and the blocks that are there are those.
fn require(view: &Blocks, acknowledged: &[u32], may_miss: bool) -> Result<()> {
    let (found, missed) = (numbers(view), view.missed() as usize);
    ensure!(
        found.len() + missed == acknowledged.len()
            && acknowledged.starts_with(&found)
            && (may_miss || missed == 0),
        "{found:?} and {missed} missed, where {acknowledged:?} were acknowledged"
    );
    Ok(())
}

async fn home_of(cluster: &Fixture, name: &str) -> Result<usize, Error> {
    let home = cluster.caches[FULL].home(name).await?;
    Ok((0..HOSTS).find(|&host| cluster.name(host) == home.as_str()).expect("it is one of the hosts"))
}

/// Repeats a call for as long as a fault can explain its error.
async fn persist<T>(mut call: impl AsyncFnMut() -> Result<T, Error>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match call().await {
            Err(Error::Moved(_) | Error::Unavailable(_) | Error::Unconfirmed(_))
                if Instant::now() < deadline =>
            {
                sleep(Duration::from_millis(5)).await
            }
            outcome => return Ok(outcome?),
        }
    }
}
