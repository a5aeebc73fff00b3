//! One client that does everything an engine or a router can, and is careless about it: it keeps superseded
//! handles, repeats appends, abandons calls and holds views of what has long been freed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_client::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::caller::{Caller, Change, Handle, View};
use super::contents::{self, Size};
use super::names::{Names, uneven};
use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use super::streams::Pace;
use super::turns::TakenTurn;
use crate::record::{BlockNo, Host, SessionNo};

const TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_SESSION: u32 = 24;
const PUT_CHAINS: u32 = 8000;
/// Nothing frees keys, so there are fewer where nothing should be evicted.
const FEW_PUT_CHAINS: u32 = 100;
const LONGEST_PREFIX: u32 = 8;
const BRANCHES: u32 = 3;
const KEPT_HANDLES: usize = 6;
const KEPT_VIEWS: usize = 4;
/// What a step makes on average.
const CALLS_A_STEP: u32 = 2;

struct Worker<'a> {
    stage: &'a Stage,
    names: &'a Names,
    host: Host,
    rng: SmallRng,
    /// Each with its last change that was confirmed.
    handles: VecDeque<(Handle, Option<Change>)>,
    views: VecDeque<View>,
}

/// Makes a call about every `gap` until the load ends.
pub(super) async fn work(stage: Arc<Stage>, names: Arc<Names>, host: Host, seed: u64, gap: Duration) {
    let rng = SmallRng::seed_from_u64(seed);
    let mut worker = Worker { stage: &stage, names: &names, host, rng, handles: [].into(), views: [].into() };
    let mut next = Instant::now();
    while !stage.is_ending() {
        // After a stall it catches up, but only so far.
        next = (next + gap * CALLS_A_STEP).max(Instant::now() - Duration::from_secs(3));
        sleep_until(next).await;
        if let Err(Error::Unavailable(_)) = worker.step().await {
            // A dead node refuses at once, and such calls would only swell the count.
            sleep(Duration::from_millis(20)).await;
        }
    }
    worker.views.into_iter().for_each(|view| stage.on(host).recheck(view));
}

impl<'a> Worker<'a> {
    async fn step(&mut self) -> Result<()> {
        let (session, is_spent) = self.names.pick(self.stage, &mut self.rng);
        let other = self.rng.random_range(0..HOSTS);
        let outcome = match self.rng.random_range(0..118) {
            _ if is_spent => self.retire(session).await,
            0..24 => self.turn(session).await,
            24..44 => self.use_old_handle().await,
            44..60 => self.caller().read(session).await.map(|view| self.hold(view)),
            60..65 => self.caller().home(session).await,
            65..71 => self.caller().move_to(session, other).await,
            71..74 => self.caller().prefetch(session, other).await,
            74..77 => self.caller().free(session).await,
            77..80 => self.fork(session).await,
            80..83 => self.find_session(session).await,
            83..99 => self.share().await,
            99..111 => self.take_turn(session).await,
            111..114 => self.stream_old_handle().await,
            114..117 => self.stream_keys(session).await,
            _ => self.load().await,
        };
        if let Err(Error::Unconfirmed(_)) = outcome {
            self.names.doubt(session);
        }
        outcome
    }

    /// One call in a hundred is given so little time that it is abandoned half way. One in ten has a fetch limit.
    fn caller(&mut self) -> Caller<'a> {
        let hasty =
            self.rng.random_ratio(1, 100).then(|| Duration::from_micros(self.rng.random_range(50..2000)));
        let caller = self.stage.on(self.host).within(hasty.unwrap_or(TIMEOUT));
        if self.rng.random_ratio(1, 10) { caller.impatient(&mut self.rng) } else { caller }
    }

    async fn retire(&mut self, session: SessionNo) -> Result<()> {
        let stays = self.stage.memory == Memory::Tight && self.rng.random_ratio(1, 4);
        if stays { Ok(()) } else { self.caller().free(session).await }
    }

    async fn turn(&mut self, session: SessionNo) -> Result<()> {
        let handle = self.caller().open(session).await?;
        self.go_on(handle).await
    }

    /// Resolves, computes again what was missed, and appends.
    async fn go_on(&mut self, handle: Handle) -> Result<()> {
        let view = self.caller().resolve(&handle, u32::MAX).await?;
        let mut change = self.draw_change(&handle);
        if view.pinned.missed() > 0 {
            change = Change { at: view.pinned.len(), truncate: true, ..change };
        }
        self.hold(view);
        self.change(handle, change).await
    }

    /// The one call for a turn, or its like on a handle that may be superseded.
    async fn take_turn(&mut self, session: SessionNo) -> Result<()> {
        let reused = self.rng.random_ratio(1, 4).then(|| self.handles.pop_front()).flatten();
        // The length of a handle whose last change failed may not be its list's.
        let mut turn = match reused.filter(|(_, last)| last.is_some()) {
            Some((handle, _)) => self.caller().turn_on(&handle),
            None => self.caller().turn(session).await?,
        };
        let outcome = self.finish_turn(&mut turn).await;
        if turn.fell_back() || matches!(outcome, Err(Error::Unconfirmed(_))) {
            self.names.doubt(turn.session);
        }
        outcome
    }

    async fn finish_turn(&mut self, turn: &mut TakenTurn) -> Result<()> {
        let session = turn.session;
        let keys = Vec::from_iter((0..self.rng.random_range(1..LONGEST_SESSION)).map(|at| session.key(at)));
        let found = self.caller().context(turn, &keys, Pace::draw(&mut self.rng)).await?.blocks.len() as u32;
        if self.rng.random_ratio(1, 8) {
            self.caller().adopt(turn).await?;
        }
        let at = if self.rng.random_ratio(1, 6) { self.rng.random_range(0..=found) } else { found };
        let keys = Vec::from_iter((at..at + self.rng.random_range(1..5)).map(|at| session.key(at)));
        let blocks = self.stage.new_blocks(keys.len() as u32);
        let mut outcome = self.caller().extend(turn, at, &keys, &blocks).await;
        while matches!(outcome, Err(Error::Unconfirmed(_))) && self.rng.random() {
            outcome = self.caller().extend(turn, at, &keys, &blocks).await;
        }
        outcome
    }

    async fn stream_old_handle(&mut self) -> Result<()> {
        let (caller, pace) = (self.caller(), Pace::draw(&mut self.rng));
        let limit = self.rng.random_range(1..2 * LONGEST_SESSION);
        match self.handles.get(uneven(&mut self.rng, KEPT_HANDLES as u32) as usize) {
            Some((handle, _)) => caller.stream(handle, limit, pace).await.map(drop),
            None => Ok(()),
        }
    }

    async fn stream_keys(&mut self, session: SessionNo) -> Result<()> {
        let keys = match self.rng.random() {
            true => self.draw_prefix().0,
            false => (0..self.rng.random_range(1..LONGEST_SESSION)).map(|at| session.key(at)).collect(),
        };
        self.caller().stream_keys(&keys, Pace::draw(&mut self.rng)).await.map(drop)
    }

    async fn use_old_handle(&mut self) -> Result<()> {
        let from_end = uneven(&mut self.rng, KEPT_HANDLES as u32) as usize;
        let Some((handle, last)) = self.handles.remove(from_end) else { return Ok(()) };
        match (self.rng.random_range(0..10), last) {
            (0..4, last) => {
                let limit =
                    if self.rng.random() { u32::MAX } else { self.rng.random_range(1..LONGEST_SESSION) };
                let view = self.caller().resolve(&handle, limit).await?;
                self.hold(view);
                self.handles.push_front((handle, last));
                Ok(())
            }
            (4, Some(last)) => self.change(handle, last).await,
            _ => {
                let change = self.draw_change(&handle);
                self.change(handle, change).await
            }
        }
    }

    fn draw_change(&mut self, handle: &Handle) -> Change {
        let len = handle.inner.len();
        let (inside, few) =
            (self.rng.random_range(0..=len.min(LONGEST_SESSION)), self.rng.random_range(1..5));
        let (at, truncate, count) = match self.rng.random_range(0..200) {
            0..16 => (inside, true, 0),
            16..32 => (inside, true, few),
            // Other blocks stand there, so this is a conflict.
            32..36 => (inside, false, few),
            _ if len > LONGEST_SESSION => (inside, true, few),
            // More than one run holds.
            36 => (len, false, 70),
            _ => (len, false, few),
        };
        Change { at, truncate, blocks: self.stage.new_blocks(count) }
    }

    async fn change(&mut self, handle: Handle, change: Change) -> Result<()> {
        let mut outcome = self.caller().change(&handle, &change).await;
        while matches!(outcome, Err(Error::Unconfirmed(_))) && self.rng.random_ratio(2, 3) {
            outcome = self.caller().change(&handle, &change).await;
        }
        if let Err(Error::Unconfirmed(_)) = outcome {
            self.names.doubt(handle.session);
        }
        if outcome.is_ok() || self.rng.random() {
            self.handles.push_front((handle, outcome.is_ok().then_some(change)));
            self.handles.truncate(KEPT_HANDLES);
        }
        outcome
    }

    async fn fork(&mut self, parent: SessionNo) -> Result<()> {
        let taken = self.rng.random_ratio(1, 5).then(|| self.names.pick(self.stage, &mut self.rng).0);
        let taken = taken.filter(|&child| child != parent);
        let child = taken.unwrap_or_else(|| self.stage.new_session());
        let handle = if self.rng.random_ratio(1, 3) {
            let view = self.caller().read(parent).await?;
            self.caller().fork_exact(parent, child, &view).await?
        } else {
            let blocks = self.rng.random::<bool>().then(|| self.rng.random_range(0..6));
            self.caller().fork(parent, child, blocks).await?
        };
        let displaced = taken.is_none().then(|| self.names.seat(child, &mut self.rng));
        self.go_on(handle).await?;
        match displaced {
            Some(displaced) => self.retire(displaced).await,
            None => Ok(()),
        }
    }

    async fn find_session(&mut self, session: SessionNo) -> Result<()> {
        let keys: Vec<_> = (0..self.rng.random_range(1..9)).map(|at| session.key(at)).collect();
        self.caller().find(&keys, None).await.map(|view| self.hold(view))
    }

    /// As an engine that knows no sessions: looks a prefix up, and stores it or its rest if some of it is missing.
    async fn share(&mut self) -> Result<()> {
        let (all, common) = self.draw_prefix();
        let first = if self.rng.random_ratio(1, 6) { self.rng.random_range(0..all.len()) } else { 0 };
        let mut view = self.caller().find(&all[first..], None).await?;
        if view.pinned.missed() > 0 || self.rng.random_ratio(1, 4) {
            let at = match self.rng.random_range(0..4) {
                0 => 0,
                1 => self.rng.random_range(0..all.len()),
                _ => (first + view.blocks.len()).min(all.len() - 1),
            };
            let after = match self.rng.random_range(0..8) {
                0 => None,
                1 => self.draw_prefix().0.pop(),
                2 => Some(all[self.rng.random_range(0..all.len())]),
                3 => Some(self.rng.random()),
                _ => at.checked_sub(1).map(|last| all[last]),
            };
            let (keys, is_common) = (&all[at..], self.rng.random_ratio(1, 4));
            let blocks =
                if is_common { common[at..].into() } else { self.stage.new_blocks(keys.len() as u32) };
            let mut versions = self.caller().put(after, keys, blocks).await?;
            if self.rng.random() {
                if self.rng.random_ratio(1, 8) {
                    versions[self.rng.random_range(0..keys.len())].0.0[0] ^= 1;
                }
                view = self.caller().find(keys, Some(&versions)).await?;
            }
        }
        self.hold(view);
        Ok(())
    }

    /// Keys that begin on a chain's trunk and may leave it, with the blocks that writers have in common for them.
    fn draw_prefix(&mut self) -> (Vec<u64>, Vec<BlockNo>) {
        let chains = if self.stage.memory == Memory::Tight { PUT_CHAINS } else { FEW_PUT_CHAINS };
        let (chain, len) = (uneven(&mut self.rng, chains), self.rng.random_range(1..=LONGEST_PREFIX));
        let branch = self.rng.random_range(0..BRANCHES);
        let block = |depth| {
            let position = if depth < 2 * branch { depth } else { branch * LONGEST_PREFIX + depth };
            let serial = chain * BRANCHES * LONGEST_PREFIX + position;
            (contents::put_key(chain, position), Size::Common.block(serial))
        };
        (0..len).map(block).unzip()
    }

    /// Asks for a version that is saved, or else for one that may be half published or just deleted.
    async fn load(&mut self) -> Result<()> {
        let recent = self.stage.versions.given().saturating_sub(self.rng.random_range(0..6));
        let saved = self.stage.saved.lock().iter().nth(self.rng.random_range(0..6)).copied();
        self.caller().load(saved.unwrap_or(recent)).await.map(drop)
    }

    fn hold(&mut self, view: View) {
        if self.rng.random_ratio(1, 40) {
            self.views.push_front(view);
        }
        if self.views.len() > KEPT_VIEWS {
            self.views.pop_back().into_iter().for_each(|view| self.stage.on(self.host).recheck(view));
        }
    }
}
