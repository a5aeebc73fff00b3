//! One host's engine: it runs steps against its node and checks every answer.
//!
//! If a session's previous turn is known to have succeeded, the session must be exactly what the trace says.
//! If not, it may still have blocks that a lost turn would have cut. Those count as missed, not as wrong.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_client::{Bytes, Client, Shard, Source};
use tensorkeel_core::engine::MAX_CALL_BLOCKS;
use tensorkeel_core::{Error, Result, Version};

use super::part::Load;
use super::relay::{Relay, Topic};
use super::script::{Action, Model, PlannedTurn, Step};
use crate::contents::{BytesSerial, Contents, KeySerial};
use crate::load::load;
use crate::ranks::{Cache, Turn};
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
    pub(super) checker: Arc<Checker>,
    pub(super) recorder: Arc<Recorder>,
    pub(super) relay: Arc<Relay>,
    pub(super) withhold_after: bool,
    pub(super) state: State,
}

#[derive(Default)]
pub(super) struct State {
    /// When the timed part begins.
    pub(super) origin: OnceLock<Instant>,
    pub(super) loads: Mutex<Vec<Load>>,
    history: History,
    /// Of blocks that forks have named.
    versions: Mutex<HashMap<u64, Version>>,
    /// By the number of each model's first shard.
    pinned: Mutex<HashMap<u64, Arc<[Shard]>>>,
}

impl Engine {
    /// Runs `step` once its turn has come, and records it. Gives whether later steps can build on it.
    pub(super) async fn run(&self, step: &Step, timing: Timing) -> Result<bool> {
        let (mut watch, counts) = (Stopwatch::start(timing), &self.recorder.counts);
        let work = async {
            let sure = self.await_earlier(step).await;
            watch.lap(|phases| &mut phases.queue_ms);
            let (mut retries, mut written) = (Retries::new(&self.recorder, timing.deadline()), false);
            while let Err(error) = self.attempt(step, timing, sure, &mut written, &mut watch).await {
                if matches!((&step.action, &error), (Action::Move { .. }, Error::Miss(_))) {
                    return Err(error);
                }
                // Set-up cannot do without a call that was shed, and tries again.
                if let (Action::Turn(turn), true) = (&step.action, error.is_shed() && timing.t.is_some()) {
                    watch.record.shed = true;
                    if !written {
                        watch.record.missed = turn.kept;
                    }
                    watch.lap(|phases| if written { &mut phases.append_ms } else { &mut phases.open_ms });
                    break;
                }
                retries.after(error).await?;
                watch.lap(|phases| &mut phases.retry_ms);
            }
            Ok(())
        };
        let late = || Err(Error::Unavailable("its time is up".into()));
        let outcome = self.before(step.mark.until, work).await.unwrap_or_else(late);

        let (timed, failed) = (timing.t.is_some(), outcome.is_err());
        let is_listed = !watch.record.fell_back && !watch.record.shed;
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
        outcome.map(|()| is_listed)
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
                    cache: self.cache.traced(watch.record.request_id),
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
                self.cache.first().free(&self.contents.session_name(*session)).await
            }
            Action::Move { session, to } => {
                self.cache.first().move_to(&self.contents.session_name(*session), &self.names[*to]).await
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
        let begun = self.open(turn, &self.cache.traced(watch.record.request_id)).await?;
        let (listed, is_exact) = (begun.listed(), sure && !*written && !begun.fell_back());
        if is_exact && turn.parent.is_none() {
            self.checker.count_wrong(listed.saturating_sub(turn.listed));
            add(&self.recorder.counts.unlisted_blocks, turn.listed.saturating_sub(listed));
        }
        watch.lap(|phases| &mut phases.open_ms);

        let mut answer = self.checker.answer(turn.read);
        let found = self.load_context(turn, &begun, turn.kept, turn.in_engine, &mut answer, watch).await?;
        if begun.has_diverged() {
            let certain = if is_exact { turn.kept } else { turn.stable };
            self.checker.count_wrong(certain.min(listed).saturating_sub(found));
        }
        (watch.record.found, watch.record.missed) = (found, turn.kept - found);

        *written = true;
        watch.record.unsaved = self.store_from(found, turn, &begun).await?;
        watch.record.fell_back = begun.fell_back();
        watch.lap(|phases| &mut phases.append_ms);
        if timing.t.is_none() {
            // Set-up stands for many earlier turns, in which the engine would have read these blocks.
            let (all, mut answer) = (turn.kept + turn.appended, self.checker.answer(found));
            self.load_context(turn, &begun, all, found, &mut answer, watch).await?;
        }
        Ok(())
    }

    /// Loads the first `len` blocks that the session has after `turn`.
    async fn load_context(
        &self,
        turn: &PlannedTurn,
        begun: &Turn,
        len: u32,
        held: u32,
        answer: &mut Answer<'_>,
        watch: &mut Stopwatch,
    ) -> Result<u32> {
        let keys = self.contents.key_list(expected(turn, 0).map(|it| it.key), len);
        let expect = |answer: &mut Answer, positions: Range<u32>| {
            answer.expected.extend(expected(turn, positions.start).take(positions.len()));
        };
        watch.record.probed = 0;
        load(begun.stream(&keys), answer, held, watch, expect).await
    }

    async fn open(&self, turn: &PlannedTurn, cache: &Cache) -> Result<Turn> {
        let name = self.contents.session_name(turn.session);
        if let Some(parent) = turn.parent.filter(|_| turn.kept > 0) {
            let parent = self.contents.session_name(parent);
            let forked = if turn.kept as usize <= MAX_CALL_BLOCKS {
                let versions: Vec<_> =
                    expected(turn, 0).take(turn.kept as usize).map(|it| self.version(it)).collect();
                cache.fork_exact(&parent, &name, &versions).await
            } else {
                cache.fork(&parent, &name, Some(turn.kept)).await
            };
            match forked {
                Ok(session) => return Ok(session.turn()),
                Err(error) if error.is_shed() => return Err(error),
                Err(Error::Miss(_) | Error::Conflict(_) | Error::Invalid(_)) => {}
                // Either session's shard may be down. The turn then finds the shared blocks by their keys.
                Err(Error::Unavailable(_) | Error::Unconfirmed(_)) => {}
                Err(error) => return Err(error),
            }
        }
        cache.turn(&name).await
    }

    /// A turn that has fallen back goes on even if it cannot store its blocks. Gives how many those are.
    async fn store_from(&self, mut at: u32, turn: &PlannedTurn, begun: &Turn) -> Result<u32> {
        while at < turn.kept + turn.appended || at < begun.listed() {
            let blocks =
                expected(turn, at).take(MAX_CALL_BLOCKS).map(|it| self.contents.block(it.key, it.bytes));
            let stored = match begun.append(at, &Vec::from_iter(blocks)).await {
                Err(error) if begun.fell_back() => {
                    self.recorder.error(&error);
                    0
                }
                versions => versions?.len() as u32,
            };
            add(&self.recorder.counts.stored_blocks, stored);
            if stored == 0 {
                break;
            }
            at += stored;
        }
        Ok((turn.kept + turn.appended).saturating_sub(at))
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
