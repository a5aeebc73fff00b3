//! One turn: open, resolve, check and append, tried again until it succeeds or its time is up.
//!
//! An attempt can be given up at any point, and a write that it began may land later or never. So the
//! next attempt trusts only the blocks before that write, and replaces all that follow with other bytes.
//! Opening the session fences the old write: should it ever show, it is counted as wrong.
//!
//! A hybrid's turn first resolves its session as the last turn left it, since the state is at the end. If that is
//! missed, no other block is of use either.
//!
//! A turn that falls back or is shed succeeds even if its blocks cannot be stored. They are then missed by the next turn.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Instant;

use tensorkeel_core::engine::MAX_CALL_BLOCKS;
use tensorkeel_core::{Error, Result};
use tokio::sync::oneshot;

use super::{Conversation, Origin, spare_host};
use crate::context::Context;
use crate::load::load;
use crate::ranks::{Cache, Session, Turn as Begun};
use crate::record::{Stopwatch, Timing, TurnRecord, add};
use crate::router::Seat;
use crate::stage::Stage;
use crate::trace::{Place, Turn};
use crate::verify::Answer;
use crate::{BenchError, picking};

/// A turn under way.
struct Taking<'a> {
    stage: &'a Stage,
    session: &'a mut Conversation,
    place: Place,
    held: u32,
    /// The source of a fork that has not been made yet.
    origin: Option<&'a Origin>,
    /// A fork that names no versions was asked for.
    forked_loosely: bool,
    is_set_up: bool,
    /// The context with the last turn's state, until that has been resolved.
    uncut: Option<Context>,
    watch: Stopwatch,
    deadline: Instant,
    /// The latest answer, which is audited however the attempt ends.
    answer: Option<Answer<'a>>,
}

impl Conversation {
    pub(super) async fn turn(
        &mut self,
        stage: &Stage,
        turn: Turn,
        origin: Option<oneshot::Receiver<Origin>>,
        timing: Timing,
    ) {
        let mut origin = match origin {
            Some(origin) => Some(origin.await.expect("a source's lane runs all its steps")),
            None => None,
        };
        if let Some(origin) = &mut origin {
            self.context = std::mem::take(&mut origin.context);
            (self.inherited, self.longest) = (self.context.len(), self.context.stored_len());
            self.is_behind = origin.is_behind;
        }
        let uncut = stage.trace.header.has_state().then(|| self.context.clone());
        if let Some(keep) = turn.keep {
            self.cut(stage, keep, timing).await;
        }
        let (record, mut outcome) = self.take(stage, turn, origin.as_ref(), uncut, timing).await;
        drop(origin);

        stage.recorder.counts.live_blocks.fetch_add(turn.append.into(), Ordering::Relaxed);
        if timing.t.is_some() {
            add(&stage.recorder.counts.created_blocks, if record.failed { 0 } else { turn.append });
            return stage.recorder.turn(record);
        }
        if outcome.is_ok() {
            // Set-up stands for many earlier turns, in which the engine would have read these blocks.
            let look = Turn { host: Place::Host(self.host), append: 0, held: 0, ..turn };
            (_, outcome) = Box::pin(self.take(stage, look, None, None, timing)).await;
        }
        if let Err(error) = outcome {
            stage.abort(BenchError::Setup {
                what: format!("session {}", stage.session_number(self.index)),
                error,
            });
        }
    }

    async fn take(
        &mut self,
        stage: &Stage,
        Turn { host: place, append, held, .. }: Turn,
        origin: Option<&Origin>,
        uncut: Option<Context>,
        timing: Timing,
    ) -> (TurnRecord, Result<()>) {
        let mut watch = Stopwatch::start(timing);
        let (asked, session) =
            (uncut.as_ref().unwrap_or(&self.context).len(), Some(stage.session_number(self.index)));
        let source = origin.map(|origin| stage.session_number(origin.source));
        watch.record =
            TurnRecord { session, source, asked, expected: asked, appended: append, ..watch.record };
        self.context.extend(append, &stage.contents);
        let deadline = timing.deadline();
        let mut taking = Taking {
            stage,
            session: self,
            place,
            held,
            origin,
            forked_loosely: false,
            is_set_up: timing.t.is_none(),
            uncut,
            watch,
            deadline,
            answer: None,
        };

        let outcome = taking.run().await;
        match outcome {
            Ok(()) => taking.watch.succeed(),
            Err(_) => taking.watch.fail(),
        }
        taking.settle();
        let (mut record, is_unforked) = (taking.watch.record, taking.origin.is_some());
        drop(taking);
        if is_unforked {
            self.context.owe_from(0);
        }
        record.host = self.host;
        record.bystander = !self.visits.hosts().any(|host| stage.router.was_hit(host));
        (record, outcome)
    }
}

impl Taking<'_> {
    async fn run(&mut self) -> Result<()> {
        if let Place::Host(host) = self.place {
            if self.stage.picking.is_none() {
                self.session.visits.enter(host);
            }
            self.watch.record.trace_host = Some(host);
        }
        if Instant::now() >= self.deadline {
            return Err(Error::Unavailable("the session's earlier events used up the turn's time".into()));
        }
        let mut retries = self.stage.retries(self.deadline);
        while let Err(error) = self.attempt().await {
            self.settle();
            if self.goes_on_without(&error) {
                // The session could not even be opened, so the engine computes all of it.
                self.count(0);
                self.watch.lap(|phases| &mut phases.open_ms);
                break;
            }
            retries.after(error).await?;
            self.watch.lap(|phases| &mut phases.retry_ms);
        }
        Ok(())
    }

    /// Whether `error` is that of a call which was shed. Set-up cannot do without, and tries again.
    fn goes_on_without(&mut self, error: &Error) -> bool {
        let is_shed = error.is_shed() && !self.is_set_up;
        self.watch.record.shed |= is_shed;
        is_shed
    }

    /// Audits an attempt's answer, and stops trusting whatever it may have overwritten.
    fn settle(&mut self) {
        self.answer = None;
        if let Some(at) = self.session.doubtful_from.take() {
            self.session.context.owe_from(at);
            self.session.visits.cut(at);
        }
    }

    async fn attempt(&mut self) -> Result<()> {
        let (stage, spare) = (self.stage, spare_host(self.stage, self.session.index));
        let picked = match &stage.picking {
            // Set-up's second look at a session is no request.
            Some(picking) if !self.is_set_up || self.watch.record.appended > 0 => {
                let (name, context) = (stage.session_name(self.session.index), &self.session.context);
                let request = picking::request(Some(name), context.len(), |at| context.key_at(at).0);
                Some(Box::pin(picking.pick(stage, &request)).await)
            }
            _ => None,
        };
        let wanted = match picked.as_ref().map_or(self.place, |(host, _running)| Place::Host(*host)) {
            Place::Host(host) => host,
            Place::Home => {
                let asked = stage.router.route(self.session.host, spare).host;
                let name = stage.session_name(self.session.index);
                match Box::pin(stage.on(asked, stage.engines[asked].cache.first().home(&name))).await {
                    Err(Error::Miss(_)) => asked,
                    home => stage.host_named(&home?)?,
                }
            }
        };
        let seat = stage.router.route(wanted, spare);
        self.session.visits.enter(wanted);
        self.session.visits.enter(seat.host);
        self.session.host = seat.host;
        stage.on(seat.host, self.serve(seat, seat.host != wanted)).await
    }

    async fn serve(&mut self, seat: Seat, redirected: bool) -> Result<()> {
        // As the adapters do, it keeps no handle from one turn to the next.
        let turn = Box::pin(self.open(seat, redirected)).await?;
        self.watch.lap(|phases| &mut phases.open_ms);

        let found = self.resolve(seat, &turn).await?;
        let found = self.count(found);
        self.store_from(found, &turn).await?;
        self.watch.record.fell_back = turn.fell_back();
        self.watch.lap(|phases| &mut phases.append_ms);

        self.session.visits.record(seat, found, &self.session.context, &self.stage.engines[seat.host].shared);
        Ok(())
    }

    /// Notes what was found and missed, and cuts the state off. Gives how many blocks need not be stored again.
    fn count(&mut self, found: u32) -> u32 {
        let has_state = self.stage.trace.header.has_state();
        let record = &mut self.watch.record;
        if !has_state {
            (record.found, record.missed) = (found.min(record.asked), record.asked.saturating_sub(found));
        } else if self.uncut.is_some() {
            // A later attempt may find the state cut by this one's write, and the engine has it by then.
            (record.found, record.missed) =
                if found < record.asked { (0, record.asked) } else { (record.asked, 0) };
            self.settle();
            self.uncut = None;
        }
        found.min(self.session.context.stored_len())
    }

    async fn open(&mut self, seat: Seat, redirected: bool) -> Result<Begun> {
        let cache = &self.stage.engines[seat.host].cache.traced(self.watch.record.request_id);
        let name = self.stage.session_name(self.session.index);
        let turn = match self.fork(cache, &name).await {
            Ok(Some(handle)) => handle.turn(),
            Err(error) if error.is_shed() => return Err(error),
            // Either session's shard may be down. The turn then finds the shared blocks by their keys.
            Ok(None) | Err(Error::Unavailable(_) | Error::Unconfirmed(_)) => cache.turn(&name).await?,
            Err(error) => return Err(error),
        };
        if let Some(origin) = self.origin.take()
            && self.forked_loosely
            && origin.forks.rewrites.load(Ordering::SeqCst) != origin.rewrites
        {
            // The source has stored some blocks again since, and the fork may have got either version.
            self.session.context.owe_from(0);
            self.uncut.iter_mut().for_each(|uncut| uncut.owe_from(0));
        }
        // Blocks that were cut, or never written, have appeared.
        self.stage.checker.count_wrong(turn.listed().saturating_sub(self.session.longest));
        let expected = self.uncut.as_ref().unwrap_or(&self.session.context).stored_len();
        if redirected && turn.listed() > expected {
            turn.append(expected, &[]).await?;
            self.session.longest = if turn.fell_back() { self.session.longest } else { expected };
        }
        self.session.is_behind |= turn.fell_back();
        Ok(turn)
    }

    /// Gives `None` if there is nothing to fork, or if an earlier attempt has made the session.
    async fn fork(&mut self, cache: &Cache, name: &str) -> Result<Option<Session>> {
        let blocks = self.session.context.stored_len();
        let Some(origin) = self.origin.filter(|_| blocks > 0) else { return Ok(None) };
        let source = self.stage.session_name(origin.source);
        if blocks as usize <= MAX_CALL_BLOCKS {
            match cache.fork_exact(&source, name, self.session.context.versions()).await {
                Err(Error::Miss(_)) => {}
                Err(Error::Conflict(_)) => return Ok(None),
                outcome => return outcome.map(Some),
            }
        }
        // Some of the blocks may still be had, and only those after them are missed.
        self.forked_loosely = true;
        match cache.fork(&source, name, Some(blocks)).await {
            Err(Error::Miss(_) | Error::Conflict(_) | Error::Invalid(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Loads the session's blocks. Gives how many the engine can use.
    async fn resolve(&mut self, seat: Seat, turn: &Begun) -> Result<u32> {
        let Stage { checker, contents, engines, .. } = self.stage;
        let Conversation { context, visits, is_behind, .. } = &mut *self.session;
        let context = self.uncut.as_ref().unwrap_or(context);
        let seen = visits.seen(seat, context, &engines[seat.host].shared);
        let record = &mut self.watch.record;
        (record.never_held, record.probed) = (record.asked.saturating_sub(seen.held), 0);

        let keys = contents.key_list(context.expected(0).map(|it| it.key), context.stored_len());
        let mut first_other = None;
        // A search by keys may rightly find a key in a version that has been replaced since. It is then missed.
        let expect = |answer: &mut Answer, positions: Range<u32>| {
            let pairs =
                answer.blocks.first().blocks(positions.clone()).zip(context.expected(positions.start));
            let same = pairs.take_while(|(block, expected)| expected.version == Some(block.version()));
            answer.expected.extend(same.map(|(_, expected)| expected));
            first_other = Some(answer.expected.len() as u32).filter(|at| positions.contains(at));
        };
        let answer = self.answer.insert(checker.answer(seen.read));
        let found = load(turn.stream(&keys), answer, self.held, &mut self.watch, expect).await?;
        let has_diverged = turn.has_diverged() || first_other.is_some_and(|at| at < turn.listed());
        checker.count_wrong((has_diverged && !*is_behind).into());
        Ok(found)
    }

    /// Replaces everything from position `at` on with the blocks that should stand there.
    async fn store_from(&mut self, mut at: u32, turn: &Begun) -> Result<()> {
        let mut retries = self.stage.retries(self.deadline);
        while at < self.session.context.len() || at < turn.listed() {
            let session = &mut *self.session;
            // The model changes only when the write may have landed. A superseded handle can miss blocks
            // that the session still has, and its write is then refused.
            let mut rewritten = None;
            if at < session.context.stored_len() {
                rewritten.insert(session.context.clone()).owe_from(at);
                session.forks.as_ref().inspect(|forks| _ = forks.rewrites.fetch_add(1, Ordering::SeqCst));
            }
            let context = rewritten.as_ref().unwrap_or(&session.context);
            let write = context.prepare(MAX_CALL_BLOCKS as u32, &self.stage.contents);
            let end = at + write.blocks.len() as u32;
            let state = self.stage.trace.header.state_blocks().saturating_sub(context.len() - end);
            let turn = turn.with_state(state.min(end - at));

            let certain = (session.doubtful_from, session.longest);
            (session.doubtful_from, session.longest) = (Some(at), session.longest.max(end));
            let mut unconfirmed = false;
            let versions = loop {
                let error = match turn.append(at, &write.blocks).await {
                    Ok(versions) => break versions,
                    Err(error) if turn.fell_back() => {
                        self.stage.recorder.error(&error);
                        break Vec::new();
                    }
                    Err(error) => error,
                };
                unconfirmed |= matches!(error, Error::Unconfirmed(_));
                if !matches!(error, Error::Unconfirmed(_) | Error::Full(_)) {
                    if !unconfirmed {
                        (session.doubtful_from, session.longest) = certain;
                        if self.goes_on_without(&error) {
                            return Ok(());
                        }
                    }
                    return Err(error);
                }
                retries.after(error).await?;
                self.watch.lap(|phases| &mut phases.retry_ms);
            };

            (session.doubtful_from, session.is_behind) = (None, turn.fell_back());
            session.context.owe_from(at);
            session.visits.cut(at);
            if !turn.fell_back() {
                session.longest = end;
            } else if !write.has_versions(&versions) {
                // An earlier put has won some of the keys, with bytes that are no longer known.
                if !versions.is_empty() {
                    session.context.rekey_owed(&self.stage.contents);
                }
                self.watch.record.unsaved = session.context.len() - at;
                break;
            }
            session.context.acknowledge(&write, &versions);
            add(&self.stage.recorder.counts.stored_blocks, end - at);
            at = end;
        }
        Ok(())
    }
}
