//! Answers holders' questions for marks, from the shards that this node owns. [`Listings`] decides.
//!
//! One pass over a shard, and for a census one logged read, serves all the questions that allow a state of its age.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{KeyId, Namespace, SessionId, Slot, Stamp};
use tensorkeel_protocol::disk::{Listings, Question, Reply, RoundPace};
use tensorkeel_protocol::state::{Command, SessionOp, ShardTime};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::Mutex;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use super::wire::MAX_ITEMS;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::peer_calls::Calls;

/// A shard that takes longer answers without a backup's confirmation.
const CONFIRMATION_TIME: Duration = Duration::from_secs(1);
/// However many holders want the latest state, the rest after a pass is this many times as long as that.
const REST_FACTOR: u32 = 8;
/// How many records and chunks are looked at before other tasks get their turn.
const ITEMS_AT_ONCE: usize = 8192;

/// There is a reply to each ask that this node can answer.
pub(super) type MarkCalls = Calls<Question, Vec<Option<Reply>>>;

/// The last pass over a shard. It is locked during the next.
type LastPass = Rc<Mutex<Option<Rc<Pass>>>>;

struct Pass {
    began: Instant,
    /// The shard's time, when its state was `taken`.
    time: ShardTime,
    taken: Instant,
    /// No other begins before this.
    rested: Instant,
    /// A census has asked for it, whether or not a backup has then confirmed its state.
    is_for_census: bool,
    listings: Listings,
}

struct Owner {
    clock: Clock,
    directory: Rc<Directory>,
    /// By the first slot of the shard.
    passes: RefCell<BTreeMap<Slot, LastPass>>,
}

/// Starts to answer, and returns the way to ask.
pub(super) fn serve(clock: Clock, links: Rc<Links>, directory: Rc<Directory>) -> Rc<MarkCalls> {
    let (calls, owner) =
        (Calls::new(links, Channel::Marks), Rc::new(Owner { clock, directory, passes: RefCell::default() }));
    calls.serve(move |question, _| {
        let (owner, asked) = (owner.clone(), Instant::now());
        async move { Ok(owner.answer(question, asked).await) }
    });
    calls
}

impl Owner {
    async fn answer(self: Rc<Self>, question: Question, asked: Instant) -> Vec<Option<Reply>> {
        let (asks, stripes) = (&question.asks[..question.asks.len().min(MAX_ITEMS)], &question.stripes);
        let passes = join_all(asks.iter().map(|ask| self.pass(ask.slot(), &question, asked))).await;
        let mut replies = Vec::new();
        for (ask, pass) in asks.iter().zip(passes) {
            replies.push(pass.and_then(|it| it.listings.reply(it.time + it.taken.elapsed(), stripes, ask)));
            yield_now().await;
        }
        replies
    }

    async fn pass(self: &Rc<Self>, slot: Slot, question: &Question, asked: Instant) -> Option<Rc<Pass>> {
        let first = {
            let machine = self.directory.machine();
            machine.owned_at(self.clock.now(), slot).and(machine.topology().shard_at(slot))?.shard.0
        };
        let last = self.passes.borrow_mut().entry(first).or_default().clone();
        let mut last = last.lock().await;
        let is_recent = |pass: &&Rc<Pass>| asked.saturating_duration_since(pass.began) <= question.max_age;
        if let Some(pass) =
            last.as_ref().filter(is_recent).filter(|it| it.is_for_census || !question.is_census)
        {
            return Some(pass.clone());
        }
        if let Some(before) = last.as_ref().filter(|it| Instant::now() < it.rested) {
            sleep_until(before.rested).await;
        }
        *last = self.make_pass(first, question.is_census).await.map(Rc::new);
        spawn_local(self.clone().forget(first, last.as_ref()?.began));
        last.clone()
    }

    async fn make_pass(&self, slot: Slot, is_for_census: bool) -> Option<Pass> {
        let began = Instant::now();
        let committed = if is_for_census { self.committed(slot).await } else { None };
        let (state, time, mut listings) = {
            let machine = self.directory.machine();
            let (shard, (state, time)) =
                (machine.topology().shard_at(slot)?, machine.owned_at(self.clock.now(), slot)?);
            // A deposed owner's read is answered by its successor, whose state is ahead.
            (state.clone(), time, Listings::new(shard, committed.is_some_and(|it| it <= state.stamp())))
        };
        let (taken, mut items) = (Instant::now(), 0);
        for (id, record) in state.sessions() {
            listings.add(id, record);
            // If the writer of a chain falls silent, the owner reads its keys from the drives.
            self.directory.is_silence_wanted.update(|is_wanted| is_wanted || id.as_chain().is_some());
            items += 16 + record.chunks.len();
            if items >= ITEMS_AT_ONCE {
                items = 0;
                yield_now().await;
            }
        }
        let rested = Instant::now() + (REST_FACTOR * taken.elapsed()).min(CONFIRMATION_TIME);
        Some(Pass { began, time, taken, rested, is_for_census, listings })
    }

    /// The stamp of a logged read, which follows all that the shard has committed so far.
    async fn committed(&self, slot: Slot) -> Option<Stamp> {
        let namespace = Namespace::new("marks").expect("it is a name");
        let any = SessionId::chain(&namespace, KeyId(u64::from(slot.0) << u32::BITS));
        let (read, deadline) = (SessionOp::Read { hold: false }, Instant::now() + CONFIRMATION_TIME);
        self.directory.commit(slot, Command::Session(any, read), deadline, |reply| reply.as_of).await.ok()
    }

    /// Frees a pass once it is too old for the next round of any holder.
    async fn forget(self: Rc<Self>, shard: Slot, began: Instant) {
        sleep(RoundPace::max_age(Duration::MAX)).await;
        let is_stale =
            |last: &LastPass| last.try_lock().is_ok_and(|it| it.as_ref().is_none_or(|it| it.began == began));
        let mut passes = self.passes.borrow_mut();
        if passes.get(&shard).is_some_and(is_stale) {
            passes.remove(&shard);
        }
    }
}
