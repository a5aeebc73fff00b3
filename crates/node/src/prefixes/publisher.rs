//! Derives the index of keys from the committed state of the shards that this node owns.
//!
//! Each round compares a shard's keys with those of the last round, and sends the difference to the keys' owners. From
//! time to time it also sends each owner one checksum of all that it should have from here. An owner whose own differs
//! gets a checksum for each pair of their shards, and has those pairs stated again that differ.
//! That one rule makes up for deaths, takeovers, splits and lost messages. News of those only brings a check forward.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{NodeId, ShardConfig, ShardId, Slot};
use tensorkeel_protocol::state::Keys;
use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::forwarding::{Outbox, forwards};
use super::key_index::MAX_BATCH;
use super::message::{Checksum, Pair, Total, Update};
use super::peers::Peers;
use super::shard_map::ShardMap;
use crate::directory::{Directory, walk};

/// With the wait at a forwarder, this must stay below the second in which a key is promised to be found alone.
const ROUND: Duration = Duration::from_millis(300);
/// Shards tend to change together, and several owners to ask for a restatement.
const GATHERING: Duration = Duration::from_millis(50);
/// The pauses between checks double from the first, in which a restatement can arrive, to the last.
const FIRST_CHECK_PAUSE: Duration = ROUND.saturating_mul(4);
const LAST_CHECK_PAUSE: Duration = FIRST_CHECK_PAUSE.saturating_mul(32);

/// What the next round has been asked to do.
pub(super) struct Publisher {
    directory: Rc<Directory>,
    me: NodeId,
    /// The time of the next check of one owner, or of all, and the pause after that.
    checks: RefCell<BTreeMap<Option<NodeId>, (Instant, Duration)>>,
    /// The owners that get a checksum for each pair of shards.
    doubted: RefCell<BTreeSet<NodeId>>,
    /// Each with the number of the parcel whose checksum differed.
    restatements: RefCell<Vec<(Pair, u64)>>,
    has_work: Notify,
}

/// What has been sent of one shard's records.
struct Published {
    span: (Slot, Slot),
    epoch: u64,
    keys: Keys,
    /// Their checksum for each shard of keys.
    sums: Vec<u64>,
    /// The parcel in which the last restatement for each ended. Checks that came before it ask for no other.
    restated_in: Vec<u64>,
}

impl Publisher {
    pub(super) fn start(directory: Rc<Directory>, peers: Rc<Peers>) -> Rc<Self> {
        let this = Rc::new(Self {
            directory,
            me: peers.me(),
            checks: RefCell::default(),
            doubted: RefCell::default(),
            restatements: RefCell::default(),
            has_work: Notify::new(),
        });
        spawn_local(this.clone().run(Outbox::new(this.directory.clone(), peers)));
        this
    }

    /// `shard` has a new configuration, or the link to its owner has lost messages.
    pub(super) fn recheck(&self, shard: &ShardConfig) {
        if self.directory.machine().topology().is_owner(self.me) {
            let concerns_all = shard.owner == self.me || forwards(shard);
            self.begin_checks(Some(shard.owner).filter(|_| !concerns_all), Duration::ZERO);
        }
    }

    /// `node` may have missed a parcel.
    pub(super) fn check_soon(&self, node: NodeId) {
        self.doubted.borrow_mut().insert(node);
        self.begin_checks(Some(node), FIRST_CHECK_PAUSE);
    }

    fn begin_checks(&self, of: Option<NodeId>, after: Duration) {
        self.checks.borrow_mut().insert(of, (Instant::now() + after, FIRST_CHECK_PAUSE));
        self.has_work.notify_one();
    }

    /// The owners to check now.
    fn take_due(&self, shards: &ShardMap) -> BTreeSet<NodeId> {
        let (now, mut due) = (Instant::now(), BTreeSet::new());
        self.checks.borrow_mut().retain(|of, (at, pause)| {
            if *at <= now {
                (*at, *pause) = (now + *pause, LAST_CHECK_PAUSE.min(2 * *pause));
                due.extend(shards.owners().iter().filter(|owner| of.is_none_or(|it| it == **owner)));
            }
            of.is_none() || *pause < LAST_CHECK_PAUSE
        });
        due
    }

    pub(super) fn restate_soon(&self, parcel: u64, pairs: Vec<Pair>) {
        self.restatements.borrow_mut().extend(pairs.into_iter().map(|pair| (pair, parcel)));
        self.has_work.notify_one();
    }

    async fn run(self: Rc<Self>, mut outbox: Outbox) {
        let (mut shards, mut published) = (ShardMap::default(), BTreeMap::<Slot, Published>::new());
        loop {
            let before = std::mem::replace(&mut shards, ShardMap::of(&self.directory));
            let is_own = |number: &usize| shards.owner(*number) == Some(self.me);
            published.retain(|_, it| shards.number_of(it.span).is_some_and(|number| is_own(&number)));
            let (due, doubted, restatements) =
                (self.take_due(&shards), self.doubted.take(), self.restatements.take());

            for own in (0..shards.len()).filter(is_own) {
                let span = shards.span(own);
                let last = published.remove(&span.0);
                let Some((epoch, keys)) = self.committed(span.0) else { continue };
                let is_new = last.is_none();
                let mut shard = last.unwrap_or(Published {
                    span,
                    epoch,
                    keys: keys.clone(),
                    sums: Vec::new(),
                    restated_in: Vec::new(),
                });
                shard.epoch = epoch;
                if is_new || !shards.is_cut_like(&before) {
                    shard.add_up(&shards).await;
                }
                if is_new && !shards.owners().iter().all(|owner| due.contains(owner)) {
                    self.begin_checks(None, Duration::ZERO);
                }
                shard.advance(keys, &shards, &mut outbox).await;
                shard.restate(&restatements, &shards, &mut outbox).await;
                for to in doubted.iter().flat_map(|owner| shards.owned_by(*owner)) {
                    outbox.push(&shards, to, shard.checksum(&shards, to, false)).await;
                }
                published.insert(span.0, shard);
            }
            for owner in due {
                let numbers = Vec::from_iter(shards.owned_by(owner));
                let sums = published.values().flat_map(|shard| numbers.iter().map(|to| shard.sums[*to]));
                let records = published.iter().map(|(first, shard)| (*first, shard.epoch)).collect();
                let total = Total { records, sum: sums.fold(0, u64::wrapping_add) };
                outbox.push(&shards, numbers[0], Update::Total(Box::new(total))).await;
            }
            outbox.flush(&shards).await;

            match shards.is_owner(self.me) {
                true => drop(timeout(ROUND, self.has_work.notified()).await),
                false => self.has_work.notified().await,
            }
            sleep(GATHERING).await;
        }
    }

    /// The epoch and keys of the shard that begins at `first`, if this node still owns it and has not sealed it.
    fn committed(&self, first: Slot) -> Option<(u64, Keys)> {
        let machine = self.directory.machine();
        let shard = machine.topology().shard_at(first).filter(|shard| shard.owner == self.me)?;
        Some((shard.token.epoch, machine.state_at(first)?.keys().clone()))
    }
}

impl Published {
    async fn add_up(&mut self, shards: &ShardMap) {
        (self.sums, self.restated_in) = (vec![0; shards.len()], vec![0; shards.len()]);
        walk(self.keys.hints(), |hint| {
            let sum = &mut self.sums[shards.number_at(hint.key.slot())];
            *sum = sum.wrapping_add(hint.digest());
        })
        .await;
    }

    /// Sends what has changed on the way to `keys`.
    async fn advance(&mut self, keys: Keys, shards: &ShardMap, outbox: &mut Outbox) {
        let before = std::mem::replace(&mut self.keys, keys);
        // Additions come first, so that a key which has moved within its chain always has a hint.
        let added = self.keys.hints_beyond(&before).map(|hint| (hint, hint.digest(), Update::Add(hint)));
        let removed = before
            .hints_beyond(&self.keys)
            .map(|hint| (hint, hint.digest().wrapping_neg(), Update::Remove(hint)));
        for (count, (hint, difference, update)) in (1..).zip(added.chain(removed)) {
            let to = shards.number_at(hint.key.slot());
            self.sums[to] = self.sums[to].wrapping_add(difference);
            outbox.push(shards, to, update).await;
            if count % MAX_BATCH == 0 {
                yield_now().await;
            }
        }
    }

    /// Sends all hints of those `pairs` whose records are these.
    async fn restate(&mut self, pairs: &[(Pair, u64)], shards: &ShardMap, outbox: &mut Outbox) {
        let asked =
            pairs.iter().filter(|(pair, _)| pair.records == self.span).filter_map(|(pair, parcel)| {
                shards.number_of(pair.keys).filter(|to| *parcel > self.restated_in[*to])
            });
        let asked = BTreeSet::from_iter(asked);
        if asked.is_empty() {
            return;
        }
        tracing::info!(shard = %ShardId(self.span.0), to = asked.len(), "stating hints again for some shards");
        let is_asked = Vec::from_iter((0..shards.len()).map(|number| asked.contains(&number)));
        for (count, hint) in (1..).zip(self.keys.hints()) {
            let to = shards.number_at(hint.key.slot());
            if is_asked[to] {
                outbox.push(shards, to, Update::Restate(hint)).await;
            }
            if count % MAX_BATCH == 0 {
                yield_now().await;
            }
        }
        for to in asked {
            self.restated_in[to] = outbox.number();
            outbox.push(shards, to, self.checksum(shards, to, true)).await;
        }
    }

    fn checksum(&self, shards: &ShardMap, to: usize, ends_restatement: bool) -> Update {
        let pair = Pair { records: self.span, keys: shards.span(to) };
        Update::Check(Box::new(Checksum { pair, epoch: self.epoch, sum: self.sums[to], ends_restatement }))
    }
}
