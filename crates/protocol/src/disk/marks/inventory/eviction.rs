//! What goes when the drives are full, or a namespace is over its quota.
//!
//! First goes what a census has missed, and then the least recently used record, from its tail. A chunk that several
//! records list has the turn of the latest. Holders get the same ages from the marks, and so evict the same chunks.
//!
//! Nothing here takes time in proportion to the holder. The order is drawn up a slice at a time, and then serves many
//! evictions. It may be out of date by then, so it only proposes: each turn is checked against the inventory when it comes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Unbounded};
use std::time::Duration;

use tensorkeel_core::Namespace;

use super::{Age, Doubt, Fingerprint, Inventory, RecordKey, Stored};
use crate::Time;

/// By about this much the holders of a chunk differ on when it was last used.
const AGE_SKEW: Duration = Duration::from_secs(1);
/// A sample is taken from no more fragments than this.
const MAX_SAMPLED: usize = 1 << 17;
/// An order is drawn up anew once one part in this many of the holder has gone by it. It knows nothing that came later.
const RENEWAL_DIVISOR: u64 = 64;

/// The order of eviction in one [`Inventory`], and how far it has come. [Begin](Self::begin), and then take [slices](Self::slice).
///
/// It spares all that is pinned or may be. Within a namespace it also spares new chunks until they have a mark, since no
/// write waits for that room.
#[derive(Debug, Default)]
pub struct Eviction {
    within: Option<Namespace>,
    wanted_bytes: u64,
    released_bytes: u64,
    /// The order has been drawn up since the eviction began, so nothing is left when it ends.
    is_order_new: bool,
    order: Order,
}

#[derive(Debug, Default)]
struct Order {
    stage: Stage,
    turns: BTreeSet<Turn>,
    /// The chunks that no mark lists and no census has missed, by their witnesses and positions.
    unmarked: BTreeSet<(RecordKey, u32, Fingerprint)>,
    /// The witnesses of what a restart has found. A shard that is down may have a pinned fork of that.
    unheard: BTreeSet<RecordKey>,
    released_bytes: u64,
}

/// What the order has yet to take in.
#[derive(Debug, Clone, Copy, Default)]
enum Stage {
    #[default]
    Everything,
    DoubtsAfter(Fingerprint),
    Records(Bound<RecordKey>),
    Nothing,
}

/// What is left of a record, or of the chunks that are in doubt for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The latest use of its last chunk, or of any that came after that. A tail is of no use without its head.
    used: Age,
    /// That of its last chunk. Of a fork and its parent, neither gives up a shared head before the other's tail.
    position: Reverse<u32>,
    record: RecordKey,
    /// The tag of its mark, and how many of that one's chunks are left.
    marked: Option<(u64, usize)>,
}

impl Eviction {
    /// A slice looks at this many chunks or records.
    pub const SLICE: usize = 128;

    /// One that releases only what `namespace` covers.
    pub fn within(namespace: Namespace) -> Self {
        Self { within: Some(namespace), ..Self::default() }
    }

    /// Sets out to release about `bytes`.
    pub fn begin(&mut self, bytes: u64, inventory: &Inventory) {
        (self.wanted_bytes, self.released_bytes, self.is_order_new) = (bytes, 0, false);
        let held_bytes = inventory.namespaces().map(|(_, bytes)| bytes).sum::<u64>();
        if self.order.released_bytes >= held_bytes / RENEWAL_DIVISOR {
            self.renew();
        }
    }

    /// How much it has released since it began.
    pub fn released_bytes(&self) -> u64 {
        self.released_bytes
    }

    /// Goes on for a moment. Returns whether to call it again. The inventory may change in between.
    pub fn slice(&mut self, inventory: &mut Inventory) -> bool {
        !inventory.awaits_pins()
            && (0..Self::SLICE).all(|_| self.released_bytes < self.wanted_bytes && self.step(inventory))
    }

    fn renew(&mut self) {
        (self.order, self.is_order_new) = (Order::default(), true);
    }

    /// Returns `false` if nothing more can go.
    fn step(&mut self, inventory: &mut Inventory) -> bool {
        match self.order.stage {
            Stage::Everything => self.take_in_doubt(Unbounded, inventory),
            Stage::DoubtsAfter(chunk) => self.take_in_doubt(Excluded(chunk), inventory),
            Stage::Records(from) => {
                let next = inventory.mirror.records.range((from, Unbounded)).next().map(|(key, _)| *key);
                self.order.turns.extend(next.and_then(|key| Turn::of_marked(key, inventory)));
                self.order.stage = next.map_or(Stage::Nothing, |key| Stage::Records(Excluded(key)));
            }
            Stage::Nothing => match self.order.turns.pop_first() {
                Some(turn) => {
                    let next = self.take_turn(turn, inventory);
                    self.order.turns.extend(next);
                }
                None if self.is_order_new => return false,
                None => self.renew(),
            },
        }
        true
    }

    fn take_in_doubt(&mut self, from: Bound<Fingerprint>, inventory: &mut Inventory) {
        let Some((&chunk, &doubt)) = inventory.doubts.range((from, Unbounded)).next() else {
            self.order.stage = Stage::Records(Unbounded);
            return;
        };
        self.order.stage = Stage::DoubtsAfter(chunk);
        if doubt.is_missed() && self.covers(chunk, inventory) {
            self.release(chunk, inventory);
        } else if self.is_unmarked(chunk, &doubt, inventory) {
            self.order.unmarked.insert((doubt.witness, inventory.position(chunk), chunk));
            self.order.unheard.extend(doubt.is_unheard().then_some(doubt.witness));
            self.order.turns.insert(Turn::first(doubt.witness, Age::default(), None));
        }
    }

    /// Deals with the last chunk of `turn`, and returns the record's next turn.
    fn take_turn(&mut self, mut turn: Turn, inventory: &mut Inventory) -> Option<Turn> {
        let (position, chunk, is_proposed) = match turn.marked {
            Some((tag, len)) => {
                let record = inventory.mirror.records.get(&turn.record)?;
                if record.tag != tag || record.used > turn.used {
                    return Turn::of_marked(turn.record, inventory);
                }
                let chunk = *record.chunks.get(len.checked_sub(1)?)?;
                (inventory.position(chunk), chunk, true)
            }
            None => {
                let all = (turn.record, 0, Fingerprint(0))..=(turn.record, u32::MAX, Fingerprint(u64::MAX));
                let &(_, position, chunk) = self.order.unmarked.range(all).next_back()?;
                if self.order.unheard.contains(&turn.record) {
                    turn.used = Age(u64::MAX);
                }
                let doubt = inventory.doubts.get(&chunk);
                (position, chunk, doubt.is_some_and(|it| self.is_unmarked(chunk, it, inventory)))
            }
        };
        if let Some(used) = inventory.last_use(chunk).filter(|_| is_proposed && !inventory.is_pinned(chunk)) {
            if !self.covers(chunk, inventory) {
                return None;
            }
            (turn.used, turn.position) = (used.max(turn.used), Reverse(position));
            if self.order.turns.first().is_some_and(|other| *other < turn) {
                return Some(turn);
            }
            self.release(chunk, inventory);
            inventory.note_eviction(turn, self.within.as_ref());
        }
        match &mut turn.marked {
            Some((_, len)) => *len -= 1,
            None => _ = self.order.unmarked.remove(&(turn.record, position, chunk)),
        }
        Some(turn)
    }

    fn release(&mut self, chunk: Fingerprint, inventory: &mut Inventory) {
        let bytes = inventory.release(chunk);
        self.released_bytes += bytes;
        self.order.released_bytes += bytes;
    }

    fn covers(&self, chunk: Fingerprint, inventory: &Inventory) -> bool {
        self.within.as_ref().is_none_or(|within| {
            let first = inventory.of_fingerprint(chunk).next();
            first.is_some_and(|(_, held)| within.covers(&inventory.namespaces[held.namespace as usize].0))
        })
    }

    /// Whether no mark lists `chunk`, and it may go all the same.
    fn is_unmarked(&self, chunk: Fingerprint, doubt: &Doubt, inventory: &Inventory) -> bool {
        let is_spared = doubt.is_claimed() && (doubt.is_found || self.within.is_some());
        !is_spared && !inventory.mirror.lists(chunk)
    }
}

impl Turn {
    fn first(record: RecordKey, used: Age, marked: Option<(u64, usize)>) -> Self {
        Self { used, position: Reverse(u32::MAX), record, marked }
    }

    /// A pinned record has none.
    fn of_marked(key: RecordKey, inventory: &Inventory) -> Option<Self> {
        let record = inventory.mirror.records.get(&key).filter(|it| !it.is_pinned)?;
        Some(Self::first(key, record.used, Some((record.tag, record.chunks.len()))))
    }
}

impl Inventory {
    /// Up to `count` fragments of each of `scopes`, with how long they have been idle. Pinned ones never are.
    ///
    /// Their ids are digests, so the first are as good as any.
    pub fn sample(&self, now: Time, scopes: &[&Namespace], count: usize) -> Vec<Vec<(Stored, Duration)>> {
        let scope_of =
            |(namespace, _): &(Namespace, u64)| scopes.iter().position(|it| it.contains(namespace));
        let places = Vec::from_iter(self.namespaces.iter().map(scope_of));
        let (mut samples, mut lacking) = (vec![Vec::new(); scopes.len()], count * scopes.len());
        for (id, held) in self.fragments.iter().take(MAX_SAMPLED) {
            if lacking == 0 {
                break;
            }
            if let Some(at) = places[held.namespace as usize].filter(|at| samples[*at].len() < count) {
                let used = self.last_use(id.chunk.into()).filter(|_| !self.is_pinned(id.chunk.into()));
                let idle = used.map_or(0, |used| self.age(now).0.saturating_sub(used.0));
                samples[at].push((self.stored(*id, held), Duration::from_nanos(idle)));
                lacking -= 1;
            }
        }
        samples
    }

    /// Changes whenever a chunk is evicted that may be listed.
    pub fn evictions(&self) -> u32 {
        self.evictions
    }

    /// Whether a repair may evict for a fragment of `namespace` that was last `used` then.
    ///
    /// One that is no more recent than what has been evicted may be that very fragment, and full drives would wear each other out.
    pub fn is_worth_evicting_for(&self, namespace: &Namespace, used: Age) -> bool {
        let horizons = namespace.quota_scopes().map(Some).chain([None]);
        horizons.filter_map(|it| self.horizons.get(&it)).all(|horizon| used > horizon.after(AGE_SKEW))
    }

    fn note_eviction(&mut self, turn: Turn, within: Option<&Namespace>) {
        self.evicted.insert(turn.record.slot());
        self.evictions = self.evictions.wrapping_add(1);
        if turn.used < Age(u64::MAX) {
            let horizon = self.horizons.entry(within.cloned()).or_default();
            *horizon = turn.used.max(*horizon);
        }
    }

    fn position(&self, chunk: Fingerprint) -> u32 {
        self.of_fingerprint(chunk).next().map_or(0, |(_, held)| held.position)
    }
}
