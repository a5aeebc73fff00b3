//! One host's engine: it runs steps against its node and checks every answer.
//!
//! If a session's previous turn is known to have succeeded, the session must be exactly what the trace says.
//! If not, it may still have blocks that a lost turn would have cut. Those count as missed, not as wrong.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_client::{Bytes, Cache, Client, Session, Shard, Source};
use tensorkeel_core::engine::MAX_CALL_BLOCKS;
use tensorkeel_core::{Error, Result, Version};

use super::part::Load;
use super::relay::{Relay, Topic};
use super::script::{Action, Model, PlannedTurn, Step};
use crate::contents::{BytesSerial, Contents, KeySerial};
use crate::record::{Recorder, Stopwatch, TIMEOUT, Timing, TurnRecord, add};
use crate::request::{Attempt, History};
use crate::stage::Retries;
use crate::trace::Host;
use crate::verify::{Answer, Checker, Expected};
use crate::weights::shard_name;

/// How far the replayers' schedules may differ.
const SLACK: Duration = Duration::from_millis(100);

pub(super) struct Engine {
    pub(super) host: Host,
    /// The nodes' names, by host.
    pub(super) names: Vec<String>,
    pub(super) client: Client,
    pub(super) cache: Cache,
    pub(super) contents: Arc<Contents>,
    pub(super) checker: Checker,
    pub(super) recorder: Recorder,
    pub(super) relay: Arc<Relay>,
    pub(super) withhold_after: bool,
    pub(super) state: State,
}

#[derive(Default)]
pub(super) struct State {
    /// When the timed part begins.
    pub(super) origin: OnceLock<Instant>,
    pub(super) loads: Mutex<Vec<Load>>,
    handles: Mutex<HashMap<u64, Session>>,
    history: History,
    /// Of blocks that forks have named.
    versions: Mutex<HashMap<u64, Version>>,
    /// By the number of each model's first shard.
    pinned: Mutex<HashMap<u64, Arc<[Shard]>>>,
}

impl Engine {
    /// Runs `step` once its turn has come, and records it.
    pub(super) async fn run(&self, step: &Step, timing: Timing) -> Result<()> {
        let (mut watch, counts) = (Stopwatch::start(timing), &self.recorder.counts);
        let work = async {
            let sure = self.await_earlier(step).await;
            watch.lap(|phases| &mut phases.queue_ms);
            let (mut retries, mut written) = (Retries::new(&self.recorder, timing.deadline()), false);
            while let Err(error) = self.attempt(step, timing, sure, &mut written, &mut watch).await {
                if matches!((&step.action, &error), (Action::Move { .. }, Error::Miss(_))) {
                    return Err(error);
                }
                retries.after(error).await?;
                watch.lap(|phases| &mut phases.retry_ms);
            }
            Ok(())
        };
        let late = || Err(Error::Unavailable("its time is up".into()));
        let outcome = self.before(step.mark.until, work).await.unwrap_or_else(late);

        let (timed, failed) = (timing.t.is_some(), outcome.is_err());
        match &step.action {
            Action::Turn(turn) => {
                watch.record = self.record(turn, watch.record);
                self.conclude(step, watch, failed, (turn.appended, turn.freed));
            }
            Action::Request(request, first_hit) => {
                (watch.record.host, watch.record.bystander) = (self.host, self.now() < *first_hit);
                self.conclude(step, watch, failed, (request.age.new, 0));
            }
            Action::Free { freed, .. } => {
                counts.live_blocks.fetch_sub((*freed).into(), Relaxed);
                add(&counts.freed_blocks, if timed { *freed } else { 0 });
                add(&counts.failed_frees, (failed && !step.mark.doomed).into());
            }
            Action::Move { .. } => add(if failed { &counts.failed_moves } else { &counts.moves }, 1),
            Action::Load(model) if timed && !(failed && step.mark.doomed) => {
                self.state.loads.lock().push(Load {
                    event: step.mark.id,
                    model: model.name.clone(),
                    version: model.version.clone(),
                    bytes: (model.shards * model.shard_bytes) as u64,
                    t: watch.record.t + f64::from(watch.record.phases.queue_ms) / 1e3,
                    ended: self.now().as_secs_f64(),
                    failed,
                })
            }
            Action::Publish(_) | Action::Load(_) | Action::Unload(_) => {}
        }
        outcome
    }

    /// Records a turn or a request, which made and dropped so many blocks.
    fn conclude(&self, step: &Step, mut watch: Stopwatch, failed: bool, (created, freed): (u32, u32)) {
        let counts = &self.recorder.counts;
        counts.live_blocks.fetch_add(i64::from(created) - i64::from(freed), Relaxed);
        if failed && step.mark.doomed {
            add(&counts.abandoned_turns, 1);
        } else if step.t.is_some() {
            add(&counts.created_blocks, if failed { 0 } else { created });
            add(&counts.freed_blocks, freed);
            if failed {
                watch.fail()
            } else {
                watch.succeed()
            }
            self.recorder.turn(watch.record);
        }
    }

    fn record(&self, turn: &PlannedTurn, measured: TurnRecord) -> TurnRecord {
        TurnRecord {
            session: Some(turn.session),
            host: self.host,
            asked: turn.kept,
            expected: turn.kept,
            never_held: turn.kept - turn.held,
            appended: turn.appended,
            bystander: self.now() < turn.first_hit,
            ..measured
        }
    }

    /// Gives whether the step that this one builds on is known to have succeeded.
    async fn await_earlier(&self, step: &Step) -> bool {
        let mut sure = true;
        for (i, earlier) in step.after.iter().enumerate() {
            let ended = self.relay.hear(Topic::Ended(earlier.id));
            let outcome = self.before(earlier.until.map(|until| until + SLACK), ended).await;
            sure &= i > 0 || outcome == Some(1);
        }
        sure
    }

    async fn before<T>(&self, until: Option<Duration>, work: impl Future<Output = T>) -> Option<T> {
        match until.zip(self.state.origin.get()) {
            Some((until, origin)) => tokio::time::timeout_at((*origin + until).into(), work).await.ok(),
            None => Some(work.await),
        }
    }

    fn now(&self) -> Duration {
        self.state.origin.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    async fn attempt(
        &self,
        step: &Step,
        timing: Timing,
        sure: bool,
        written: &mut bool,
        watch: &mut Stopwatch,
    ) -> Result<()> {
        match &step.action {
            Action::Turn(turn) => self.turn(turn, timing, sure, written, watch).await,
            Action::Request(request, _) => {
                let attempt = Attempt {
                    request,
                    cache: &self.cache.clone().into(),
                    history: &self.state.history,
                    contents: &self.contents,
                    checker: &self.checker,
                    counts: &self.recorder.counts,
                    puts: None,
                    withhold_after: self.withhold_after,
                };
                attempt.run(watch, timing.t.is_none()).await
            }
            Action::Free { session, .. } => {
                self.state.handles.lock().remove(session);
                self.cache.free(&self.contents.session_name(*session)).await
            }
            Action::Move { session, to } => {
                self.cache.move_to(&self.contents.session_name(*session), &self.names[*to]).await
            }
            Action::Publish(model) => {
                let source = Source::Buffers((0..).map(shard_name).zip(self.shards(model)).collect());
                self.client.publish(&self.model_name(model), &model.version, source).await.map(drop)
            }
            Action::Load(model) => self.load(model).await,
            Action::Unload(model) => {
                self.state.pinned.lock().remove(&model.first);
                Ok(())
            }
        }
    }

    async fn turn(
        &self,
        turn: &PlannedTurn,
        timing: Timing,
        sure: bool,
        written: &mut bool,
        watch: &mut Stopwatch,
    ) -> Result<()> {
        let kept = self.state.handles.lock().remove(&turn.session);
        let handle = match kept.filter(|_| turn.resumes && sure) {
            Some(handle) => handle,
            None => self.open(turn).await?,
        };
        if sure && !*written && turn.parent.is_none() {
            self.checker.count_wrong(handle.len().saturating_sub(turn.listed));
            add(&self.recorder.counts.unlisted_blocks, turn.listed.saturating_sub(handle.len()));
        }
        watch.lap(|phases| &mut phases.open_ms);

        let mut blocks = handle.resolve_first(turn.kept).await?;
        if !sure {
            let pairs = blocks.iter().zip(expected(turn, 0));
            let same = pairs.take_while(|(block, expected)| block.key() == self.contents.key(expected.key));
            let same = (same.count() as u32).max(turn.stable);
            if same < blocks.len() {
                blocks = handle.resolve_first(same).await?;
            }
        }
        watch.lap(|phases| &mut phases.resolve_ms);
        let found = blocks.len().min(turn.kept);
        let known = turn.read.min(found);
        let counted = self.checker.probe(&blocks.clone().into(), known..found, expected(turn, known)).await;
        watch.lap(|phases| &mut phases.check_ms);
        (watch.record.found, watch.record.missed, watch.record.probed) =
            (found, turn.kept - found, found - known);

        *written = true;
        let stored = self.store_from(found, turn, &handle).await;
        watch.lap(|phases| &mut phases.append_ms);
        self.checker.audit(Answer { blocks: blocks.into(), known, counted }, expected(turn, 0));
        stored?;
        if timing.t.is_none() {
            // Set-up stands for many earlier turns, in which the engine would have read these blocks.
            let blocks = handle.resolve().await?;
            self.checker.audit(Answer { blocks: blocks.into(), known: found, counted: 0 }, expected(turn, 0));
        }
        self.state.handles.lock().insert(turn.session, handle);
        Ok(())
    }

    async fn open(&self, turn: &PlannedTurn) -> Result<Session> {
        let name = self.contents.session_name(turn.session);
        if let Some(parent) = turn.parent.filter(|_| turn.kept > 0) {
            let parent = self.contents.session_name(parent);
            let forked = if turn.kept as usize <= MAX_CALL_BLOCKS {
                let versions: Vec<_> =
                    expected(turn, 0).take(turn.kept as usize).map(|it| self.version(it)).collect();
                self.cache.fork_exact(&parent, &name, &versions).await
            } else {
                self.cache.fork(&parent, &name, Some(turn.kept)).await
            };
            if !matches!(forked, Err(Error::Miss(_) | Error::Conflict(_) | Error::Invalid(_))) {
                return forked;
            }
        }
        self.cache.open(&name).await
    }

    async fn store_from(&self, mut at: u32, turn: &PlannedTurn, handle: &Session) -> Result<()> {
        while at < turn.kept + turn.appended || at < handle.len() {
            let blocks =
                expected(turn, at).take(MAX_CALL_BLOCKS).map(|it| self.contents.block(it.key, it.bytes));
            let stored = handle.replace_from(at, blocks.collect()).await?.len() as u32;
            add(&self.recorder.counts.stored_blocks, stored);
            at += stored;
        }
        Ok(())
    }

    fn version(&self, block: Expected) -> Version {
        *self
            .state
            .versions
            .lock()
            .entry(block.key.0)
            .or_insert_with(|| self.contents.version(block.key, block.bytes))
    }

    async fn load(&self, model: &Model) -> Result<()> {
        let client = self.client.with_timeout(TIMEOUT);
        let weights = client.open_weights(&self.model_name(model), &model.version, None).await?;
        let (shards, expected): (Arc<[Shard]>, Arc<[Bytes]>) =
            (weights.shards().await?.into(), self.shards(model).collect());
        if shards.iter().map(Shard::name).eq((0..model.shards).map(shard_name)) {
            let counted = self.checker.probe_shards(&shards, &expected).await;
            self.checker.audit_shards(&shards, &expected, counted);
        } else {
            self.checker.count_wrong(model.shards as u32);
        }
        self.state.pinned.lock().insert(model.first, shards);
        Ok(())
    }

    /// A version's name is taken for ever, and the cluster outlives the replay.
    fn model_name(&self, model: &Model) -> String {
        format!("{}-{}", model.name, self.contents.session_name(model.first))
    }

    fn shards(&self, model: &Model) -> impl Iterator<Item = Bytes> {
        (model.first..)
            .take(model.shards)
            .map(|number| self.contents.numbered_shard(number, model.shard_bytes))
    }
}

/// The session's blocks after `turn`, from position `from` on.
fn expected(turn: &PlannedTurn, from: u32) -> impl Iterator<Item = Expected> {
    let serials =
        turn.blocks.iter().flat_map(|stretch| stretch.first..stretch.first + u64::from(stretch.len));
    serials.skip(from as usize).map(|serial| Expected {
        key: KeySerial(serial),
        bytes: BytesSerial(serial),
        version: None,
    })
}
