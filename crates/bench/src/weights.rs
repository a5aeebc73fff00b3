//! Publishes, loads and unloads models, and times each load.
//!
//! A host has a model once its engine has compared a word in each 4 KiB. Every byte is compared after the
//! load's last host is done, so that checking takes no CPU from hosts that are still on the clock.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tensorkeel_client::{Bytes, Shard, Source, Weights};
use tensorkeel_cluster::LocalCluster;
use tensorkeel_core::Result;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::BenchError;
use crate::meter::Meter;
use crate::order::Loan;
use crate::record::{TIMEOUT, Timing, TurnRecord};
use crate::sample::Sample;
use crate::stage::Stage;
use crate::trace::Host;

/// A transfer is given up after [`TIMEOUT`] and this many times its floor.
const TIMEOUT_FLOORS: u32 = 20;
/// Stands for the rate of an uncapped link, or of a disk, in that limit.
const MODEST_BYTES_PER_S: u64 = 500_000_000;

/// The models of a replay.
pub(crate) struct Models {
    stage: Arc<Stage>,
    cluster: Arc<LocalCluster>,
    meter: Arc<Meter>,
    models: Mutex<HashMap<(String, String), Arc<Model>>>,
    runtime: Handle,
    tasks: Mutex<JoinSet<()>>,
    rollouts: Mutex<Vec<Rollout>>,
}

/// How one timed `load` went.
#[derive(Debug, Clone, Serialize)]
pub struct Rollout {
    /// Which model.
    pub model: String,
    /// Which version.
    pub version: String,
    /// Its size.
    pub bytes: u64,
    /// When it was due, or when the model was saved if that was later.
    pub t: f64,
    /// How many hosts got all of it.
    pub hosts: usize,
    /// How many healthy hosts did not.
    pub failed_hosts: usize,
    /// Until its last healthy host had everything, or was given up.
    pub seconds: f64,
    /// The model's size over the link rate.
    pub floor_seconds: Option<f64>,
    /// The most that any host sent meanwhile, for whatever purpose, in models.
    pub source_copies: f64,
    /// `tail_ms` of the turns that were due before it.
    pub tail_ms_before: Option<f64>,
    /// `tail_ms` of the turns that were due while it ran.
    pub tail_ms_during: Option<f64>,
}

struct Model {
    name: String,
    version: String,
    saved: watch::Sender<Option<Saved>>,
    /// Dropping a host's entry makes its engine let go.
    loaded: Mutex<HashMap<Host, watch::Sender<()>>>,
}

#[derive(Clone)]
struct Saved {
    at: Instant,
    shards: Arc<[Bytes]>,
}

/// How one host's part in a load stands: `None`, or when it ended and whether with the model.
type Standing = watch::Receiver<Option<(Instant, bool)>>;

impl Rollout {
    /// Fills in how `turns` fared before it and meanwhile.
    pub(crate) fn beside(self, turns: &[TurnRecord]) -> Self {
        let tail = |due: std::ops::Range<f64>| {
            Sample::new(turns.iter().filter(|turn| due.contains(&turn.t)).map(|turn| turn.wait_ms.into()))
                .tail()
        };
        Self {
            tail_ms_before: tail(0.0..self.t),
            tail_ms_during: tail(self.t..self.t + self.seconds),
            ..self
        }
    }
}

impl Models {
    pub(crate) fn new(stage: Arc<Stage>, cluster: Arc<LocalCluster>, meter: Arc<Meter>) -> Self {
        let (models, tasks, rollouts) = Default::default();
        Self { stage, cluster, meter, models, runtime: Handle::current(), tasks, rollouts }
    }

    pub(crate) fn publish(
        self: &Arc<Self>,
        name: &str,
        version: &str,
        host: Host,
        (shards, shard_bytes): (usize, usize),
        unfinished: Loan,
    ) {
        let (this, model) = (self.clone(), self.model(name, version));
        let publish = async move {
            let shards: Vec<Bytes> = (0..shards).map(|_| this.stage.contents.shard(shard_bytes)).collect();
            match this.save(&model, host, &shards).await {
                Ok(()) => {
                    drop(model.saved.send_replace(Some(Saved { at: Instant::now(), shards: shards.into() })))
                }
                Err(error) => {
                    this.stage.abort(BenchError::Setup { what: format!("model {}", model.name), error });
                    this.stop();
                }
            }
            drop(unfinished);
        };
        self.tasks.lock().spawn_on(publish, &self.runtime);
    }

    pub(crate) fn load(
        self: &Arc<Self>,
        name: &str,
        version: &str,
        hosts: &[Host],
        timing: Timing,
        unfinished: Loan,
    ) {
        let (this, model) = (self.clone(), self.model(name, version));
        let mut loaded = model.loaded.lock();
        let hosts = hosts.iter().map(|&host| (host, loaded.entry(host).or_default().subscribe())).collect();
        drop(loaded);
        self.tasks
            .lock()
            .spawn_on(async move { this.roll_out(model, hosts, timing, unfinished).await }, &self.runtime);
    }

    pub(crate) fn unload(&self, name: &str, version: &str, hosts: &[Host]) {
        self.model(name, version).loaded.lock().retain(|host, _| !hosts.contains(host));
    }

    /// Releases everything.
    pub(crate) fn stop(&self) {
        self.tasks.lock().abort_all();
    }

    /// The timed loads that have ended, in the order in which they began.
    pub(crate) fn rollouts(&self, turns: &[TurnRecord]) -> Vec<Rollout> {
        let mut rollouts = self.rollouts.lock().clone();
        rollouts.sort_by(|a, b| a.t.total_cmp(&b.t));
        rollouts.into_iter().map(|rollout| rollout.beside(turns)).collect()
    }

    fn model(&self, name: &str, version: &str) -> Arc<Model> {
        let (name, version) = (name.to_owned(), version.to_owned());
        let mut models = self.models.lock();
        let new = |(name, version): &(String, String)| {
            let (saved, loaded) = Default::default();
            Arc::new(Model { name: name.clone(), version: version.clone(), saved, loaded })
        };
        models.entry((name, version)).or_insert_with_key(new).clone()
    }

    async fn save(&self, model: &Model, host: Host, shards: &[Bytes]) -> Result<()> {
        let mut retries = self.stage.retries(Instant::now() + self.timeout(shards));
        loop {
            let host = self.stage.router.route(host, host).host;
            let source = Source::Buffers((0..).map(shard_name).zip(shards.iter().cloned()).collect());
            let publish = self.stage.engines[host].client.publish(&model.name, &model.version, source);
            match self.stage.on(host, publish).await {
                Ok(_) => return Ok(()),
                Err(error) => retries.after(error).await?,
            }
        }
    }

    async fn roll_out(
        self: Arc<Self>,
        model: Arc<Model>,
        hosts: Vec<(Host, watch::Receiver<()>)>,
        timing: Timing,
        unfinished: Loan,
    ) {
        let Self { stage, cluster, meter, .. } = &*self;
        if stage.is_aborted() {
            return;
        }
        let saved = model.saved.subscribe().wait_for(Option::is_some).await.map(|saved| saved.clone());
        let Saved { at, shards } = saved.ok().flatten().expect("it was waited for");
        let start = at.max(timing.due);

        let (over, mut engines) = (watch::Sender::new(false), JoinSet::new());
        let mut standings = Vec::new();
        let start_engines = async {
            for (host, unloaded) in hosts {
                let (standing, watched) = watch::channel(None);
                standings.push((host, watched));
                let engine =
                    Engine { models: self.clone(), model: model.clone(), shards: shards.clone(), host };
                engines.spawn(engine.run(standing, over.subscribe(), unloaded));
            }
        };
        let (before, ()) = tokio::join!(biased; meter.sent_bytes(stage, cluster), start_engines);
        let ends = self.await_healthy(&mut standings).await;
        let after = meter.sent_bytes(stage, cluster).await;

        if let Some(t) = timing.t {
            let bytes: u64 = shards.iter().map(|shard| shard.len() as u64).sum();
            let most_sent =
                after.iter().zip(before).map(|(after, before)| after.saturating_sub(before)).max();
            self.rollouts.lock().push(Rollout {
                model: model.name.clone(),
                version: model.version.clone(),
                bytes,
                t: (t + (start - timing.due)).as_secs_f64(),
                hosts: ends.iter().filter(|(_, loaded)| *loaded).count(),
                failed_hosts: ends.iter().filter(|(_, loaded)| !loaded).count(),
                seconds: ends.iter().map(|(end, _)| (*end - start).as_secs_f64()).fold(0.0, f64::max),
                floor_seconds: stage.trace.header.link_bytes_per_s.map(|rate| bytes as f64 / rate as f64),
                source_copies: most_sent.unwrap_or(0) as f64 / bytes.max(1) as f64,
                tail_ms_before: None,
                tail_ms_during: None,
            });
        }
        over.send_replace(true);
        // The replay must not end before the full checks have begun.
        for (_, standing) in &mut standings {
            while standing.borrow_and_update().is_some() && standing.changed().await.is_ok() {}
        }
        drop(unfinished);
        engines.join_all().await;
    }

    /// Waits until every host has ended its part, or is known to the router as faulty. Gives the former's ends.
    async fn await_healthy(&self, standings: &mut [(Host, Standing)]) -> Vec<(Instant, bool)> {
        let router = &self.stage.router;
        loop {
            let ended = async |(host, standing): &mut (Host, Standing)| {
                router
                    .unless_redirected(*host, async { drop(standing.wait_for(Option::is_some).await) })
                    .await
            };
            join_all(standings.iter_mut().map(ended)).await;
            // A host that was passed over may have recovered while the others were waited for.
            let pending = |standing: &Standing| standing.borrow().is_none() && standing.has_changed().is_ok();
            if !standings.iter().any(|(host, standing)| pending(standing) && router.is_healthy(*host)) {
                return standings.iter().filter_map(|(_, standing)| *standing.borrow()).collect();
            }
        }
    }

    fn timeout(&self, shards: &[Bytes]) -> Duration {
        let rate = self.stage.trace.header.link_bytes_per_s.unwrap_or(u64::MAX).min(MODEST_BYTES_PER_S);
        let bytes: usize = shards.iter().map(Bytes::len).sum();
        TIMEOUT + Duration::from_secs_f64(bytes as f64 / rate as f64) * TIMEOUT_FLOORS
    }
}

/// One host's engine, for one load.
struct Engine {
    models: Arc<Models>,
    model: Arc<Model>,
    shards: Arc<[Bytes]>,
    host: Host,
}

impl Engine {
    /// `standing` is dropped once there is nothing more to wait for: the full check has begun, or never will.
    async fn run(
        self,
        standing: watch::Sender<Option<(Instant, bool)>>,
        mut over: watch::Receiver<bool>,
        mut unloaded: watch::Receiver<()>,
    ) {
        let Stage { checker, router, .. } = &*self.models.stage;
        let shards = tokio::select! {
            shards = self.resolve() => shards,
            _ = unloaded.changed() => return,
        };
        let Ok(shards) = shards else {
            standing.send_replace(Some((Instant::now(), false)));
            return;
        };
        let seat = router.seat(self.host);
        let named = shards.len() == self.shards.len()
            && (0..).zip(&*shards).all(|(at, it)| it.name() == shard_name(at));
        let counted = if named { checker.probe_shards(&shards, &self.shards).await } else { 0 };
        checker.count_wrong(if named { 0 } else { self.shards.len() as u32 });
        standing.send_replace(Some((Instant::now(), true)));

        drop(over.wait_for(|&over| over).await);
        if named {
            checker.audit_shards(&shards, &self.shards, counted);
        }
        drop(standing);
        tokio::select! {
            _ = unloaded.changed() => {}
            () = router.end_of(seat) => {}
        }
    }

    async fn resolve(&self) -> Result<Arc<[Shard]>> {
        let (stage, Model { name, version, .. }) = (&self.models.stage, &*self.model);
        let client = &stage.engines[self.host].client;
        let mut retries = stage.retries(Instant::now() + self.models.timeout(&self.shards));
        // Held from one attempt to the next, so that a timeout does not stop the loading.
        let mut opened: Option<Weights> = None;
        loop {
            let attempt =
                async { opened.insert(client.open_weights(name, version, None).await?).shards().await };
            match attempt.await {
                Ok(shards) => return Ok(shards.into()),
                Err(error) => retries.after(error).await?,
            }
        }
    }
}

pub(crate) fn shard_name(position: usize) -> String {
    format!("shard-{position:05}")
}
