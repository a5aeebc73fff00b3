//! Publishes, loads and unloads models, and times each load.
//!
//! A host has a model once its engine has compared a word in each 4 KiB. Every byte is compared after the
//! load's last host is done, so that checking takes no CPU from hosts that are still on the clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Serialize;
use tensorkeel_client::{Bytes, Name, PublishOptions, Shard, Source, Weights, Writer};
use tensorkeel_core::Result;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::BenchError;
use crate::contents::changed;
use crate::meter::Meter;
use crate::order::Loan;
use crate::record::{TIMEOUT, Timing, TurnRecord};
use crate::sample::Sample;
use crate::stage::Stage;
use crate::trace::{Host, Op, Publish};

/// A transfer is given up after [`TIMEOUT`] and this many times its floor.
const TIMEOUT_FLOORS: u32 = 20;
/// Stands for the rate of an uncapped link, or of a disk, in that limit.
const MODEST_BYTES_PER_S: u64 = 500_000_000;

/// The models of a replay.
pub(crate) struct Models {
    stage: Arc<Stage>,
    meter: Arc<Meter>,
    models: HashMap<(String, String), Arc<Model>>,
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
    /// When it was due, or when the model was saved if that was later and it has no `parts`.
    pub t: f64,
    /// How many hosts got all of it.
    pub hosts: usize,
    /// How many healthy hosts did not.
    pub failed_hosts: usize,
    /// Until its last healthy host had everything, or was given up.
    pub seconds: f64,
    /// The size of the model, or of its largest part, over the link rate.
    pub floor_seconds: Option<f64>,
    /// The most that any host sent meanwhile, for whatever purpose, in models.
    pub source_copies: f64,
    /// From when its publish was due until its end, if that publish was timed.
    pub since_publish_seconds: Option<f64>,
    /// What the writers had to give of the shards and their patches.
    pub publish_sent_bytes: Option<u64>,
    /// `tail_ms` of the turns that were due before it.
    pub tail_ms_before: Option<f64>,
    /// `tail_ms` of the turns that were due while it ran.
    pub tail_ms_during: Option<f64>,
}

struct Model {
    name: String,
    version: String,
    shards: Vec<Bytes>,
    saved: watch::Sender<Option<Saved>>,
    /// Dropping a host's entry makes its engine let go.
    loaded: Mutex<HashMap<Host, watch::Sender<()>>>,
}

#[derive(Clone, Copy)]
struct Saved {
    /// When its publish was, unless that was set-up.
    due: Option<Instant>,
    at: Instant,
    sent_bytes: u64,
}

/// How one host's part in a load stands: `None`, or when it ended and whether with the model.
type Standing = watch::Receiver<Option<(Instant, bool)>>;

impl Rollout {
    /// Fills in how `turns` fared before it and meanwhile.
    pub(crate) fn beside(self, turns: &[TurnRecord]) -> Self {
        let tail = |due: Range<f64>| {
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

impl Model {
    /// The shards in the run `index` of `count` equal ones.
    fn run(&self, index: usize, count: usize) -> Range<usize> {
        self.shards.len() * index / count..self.shards.len() * (index + 1) / count
    }
}

impl Models {
    pub(crate) fn new(stage: Arc<Stage>, meter: Arc<Meter>) -> Self {
        // All contents are made now, so that changing a base takes no processor from the timed part.
        let mut models = HashMap::<_, Arc<Model>>::default();
        for op in stage.trace.setup.iter().chain(stage.trace.timed.iter().map(|(_, op)| op)) {
            let Op::Publish(publish) = op else { continue };
            let Publish { model: name, version, base, changed: share, .. } = Publish::clone(publish);
            let shards: Vec<_> = match base.zip(share) {
                None => (0..publish.shards).map(|_| stage.contents.shard(publish.shard_bytes)).collect(),
                Some((base, share)) => {
                    let base = models[&(name.clone(), base)].shards.par_iter();
                    base.map(|shard| changed(shard, share, stage.contents.serials(1))).collect()
                }
            };
            let (key, (saved, loaded)) = ((name.clone(), version.clone()), Default::default());
            models.entry(key).or_insert(Arc::new(Model { name, version, shards, saved, loaded }));
        }
        let (tasks, rollouts) = Default::default();
        Self { stage, meter, models, runtime: Handle::current(), tasks, rollouts }
    }

    pub(crate) fn publish(self: &Arc<Self>, publish: Arc<Publish>, timing: Timing, unfinished: Loan) {
        let (this, model) = (self.clone(), self.model(&publish.model, &publish.version));
        let publish = async move {
            let hosts = publish.writers.clone().unwrap_or(vec![publish.host]);
            let write = |(index, &host)| {
                let (models, model, base, run) =
                    (this.clone(), model.clone(), publish.base.clone(), (index, hosts.len()));
                this.stage.threads.run(host, async move { models.save(&model, base, host, run).await })
            };
            match try_join_all(hosts.iter().enumerate().map(write)).await {
                Ok(sent) => {
                    let (due, sent_bytes) = (timing.t.map(|_| timing.due), sent.into_iter().sum());
                    model.saved.send_replace(Some(Saved { due, at: Instant::now(), sent_bytes }));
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
        (hosts, parts): (&[Host], Option<usize>),
        timing: Timing,
        unfinished: Loan,
    ) {
        let (this, model) = (self.clone(), self.model(name, version));
        let mut loaded = model.loaded.lock();
        let hosts = hosts.iter().map(|&host| (host, loaded.entry(host).or_default().subscribe())).collect();
        drop(loaded);
        self.tasks.lock().spawn_on(
            async move { this.roll_out(model, hosts, parts, timing, unfinished).await },
            &self.runtime,
        );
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
        self.models[&(name.to_owned(), version.to_owned())].clone()
    }

    /// Publishes the run `index` of `count`, and returns the bytes that it had to send.
    async fn save(
        &self,
        model: &Model,
        base: Option<String>,
        host: Host,
        (index, count): (usize, usize),
    ) -> Result<u64> {
        let mut retries = self.stage.retries(Instant::now() + self.timeout(&model.shards));
        let writer = Writer { index: index as u32, count: count as u32, attempt: Name::new("replay")? };
        let options = PublishOptions { writer: Some(writer), base };
        loop {
            let host = self.stage.router.route(host, host).host;
            let source = Source::Buffers(
                model.run(index, count).map(|at| (shard_name(at), model.shards[at].clone())).collect(),
            );
            let client = &self.stage.engines[host].client;
            let publish = client.publish_as(options.clone(), &model.name, &model.version, source, |_| {});
            match self.stage.on(host, publish).await {
                Ok(published) => return Ok(published.sent_bytes),
                Err(error) => retries.after(error).await?,
            }
        }
    }

    async fn roll_out(
        self: Arc<Self>,
        model: Arc<Model>,
        hosts: Vec<(Host, watch::Receiver<()>)>,
        parts: Option<usize>,
        timing: Timing,
        unfinished: Loan,
    ) {
        let Self { stage, meter, .. } = &*self;
        let is_healthy = |host| stage.router.is_healthy(host);
        if stage.is_aborted() {
            return;
        }
        let saved = async || {
            let saved = model.saved.subscribe().wait_for(Option::is_some).await.map(|saved| *saved);
            saved.ok().flatten().expect("it was waited for")
        };
        let start = if parts.is_some() { timing.due } else { saved().await.at.max(timing.due) };
        let runs = parts.unwrap_or(1);

        let (over, mut engines) = (watch::Sender::new(false), JoinSet::new());
        let mut standings = Vec::new();
        let start_engines = async {
            for (at, (host, unloaded)) in hosts.into_iter().enumerate() {
                let (standing, watched) = watch::channel(None);
                standings.push((host, watched));
                let (run, is_part) = (model.run(at % runs, runs), parts.is_some());
                let (shards, names) = (model.shards[run.clone()].into(), run.map(shard_name).collect());
                let engine =
                    Engine { models: self.clone(), model: model.clone(), shards, names, is_part, host };
                engines.spawn(stage.threads.run(host, engine.run(standing, over.subscribe(), unloaded)));
            }
        };
        let (before, ()) = tokio::join!(biased; meter.sent_bytes(is_healthy), start_engines);
        let ends = self.await_healthy(&mut standings).await;
        let after = meter.sent_bytes(is_healthy).await;

        if let Some(t) = timing.t {
            let bytes_of = |run: Range<usize>| model.shards[run].iter().map(|shard| shard.len() as u64).sum();
            let [bytes, part_bytes]: [u64; 2] = [model.run(0, 1), model.run(runs - 1, runs)].map(bytes_of);
            let since = |start| {
                ends.iter().map(|(end, _)| end.duration_since(start).as_secs_f64()).fold(0.0, f64::max)
            };
            let Saved { due, sent_bytes, .. } = saved().await;
            let most_sent =
                after.iter().zip(before).map(|(after, before)| after.saturating_sub(before)).max();
            self.rollouts.lock().push(Rollout {
                model: model.name.clone(),
                version: model.version.clone(),
                bytes,
                t: (t + (start - timing.due)).as_secs_f64(),
                hosts: ends.iter().filter(|(_, loaded)| *loaded).count(),
                failed_hosts: ends.iter().filter(|(_, loaded)| !loaded).count(),
                seconds: since(start),
                since_publish_seconds: due.map(since),
                publish_sent_bytes: Some(sent_bytes),
                floor_seconds: stage
                    .trace
                    .header
                    .host_bytes_per_s()
                    .map(|rate| part_bytes as f64 / rate as f64),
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
        let rate = self.stage.trace.header.host_bytes_per_s().unwrap_or(u64::MAX).min(MODEST_BYTES_PER_S);
        let bytes: usize = shards.iter().map(Bytes::len).sum();
        TIMEOUT + Duration::from_secs_f64(bytes as f64 / rate as f64) * TIMEOUT_FLOORS
    }
}

/// One host's engine, for one load.
struct Engine {
    models: Arc<Models>,
    model: Arc<Model>,
    /// What it takes.
    shards: Arc<[Bytes]>,
    names: Vec<String>,
    /// It asks for them by name, and does not wait for the publish.
    is_part: bool,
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
        let named = shards.iter().map(Shard::name).eq(&self.names);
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
        let names = Vec::from_iter(self.names.iter().map(String::as_str));
        // Held from one attempt to the next, so that a timeout does not stop the loading.
        let mut opened: Option<Weights> = None;
        loop {
            let attempt = async {
                let weights = match self.is_part {
                    true => client.open_upcoming_weights(name, version, Some(&names)).await?,
                    false => client.open_weights(name, version, None).await?,
                };
                opened.insert(weights).shards().await
            };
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
