//! What goes when the drives are full, or a namespace is over its quota.
//!
//! First goes what a census has missed, and then the least recently used record, from its tail. A chunk that several
//! records list has the turn of the latest. Holders get the same ages from the marks, and so evict the same chunks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use tensorkeel_core::Namespace;

use super::{Age, Fingerprint, Inventory, RecordKey, Stored};
use crate::Time;

/// By about this much the holders of a chunk differ on when it was last used.
const AGE_SKEW: Duration = Duration::from_secs(1);
/// A sample is taken from no more fragments than this.
const MAX_SAMPLED: usize = 1 << 17;

/// What is left of a record, or of the chunks that are in doubt for one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The latest use of its last chunk, or of any that came after that. A tail is of no use without its head.
    used: Age,
    /// That of its last chunk. Of a fork and its parent, neither gives up a shared head before the other's tail.
    position: Reverse<u32>,
    record: RecordKey,
    is_marked: bool,
    len: usize,
}

impl Inventory {
    /// Releases about `bytes`, `within` one namespace or all. Returns how much that was.
    ///
    /// It spares all that is pinned or may be. `within` a namespace it also spares new chunks until they have a mark,
    /// since no write waits for that room.
    pub fn evict(&mut self, bytes: u64, within: Option<&Namespace>) -> u64 {
        let places =
            Vec::from_iter(self.namespaces.iter().map(|(it, _)| within.is_none_or(|all| all.covers(it))));
        if self.awaits_pins() || !places.contains(&true) {
            return 0;
        }
        let is_within = |this: &Self, chunk| {
            let first = this.of_fingerprint(chunk).next();
            first.is_some_and(|(_, held)| places[held.namespace as usize])
        };
        let mut released = 0;
        let missed =
            self.doubts.iter().filter(|(chunk, doubt)| doubt.is_missed() && is_within(self, **chunk));
        let size = |chunk| self.of_fingerprint(chunk).map(|(_, held)| u64::from(held.bytes)).sum::<u64>();
        let missed = missed.map(|(chunk, _)| *chunk).take_while(|chunk| {
            let before = released;
            released += size(*chunk);
            before < bytes
        });
        released = Vec::from_iter(missed).into_iter().map(|chunk| self.release(chunk)).sum();
        if released >= bytes {
            return released;
        }

        let unmarked = self.unmarked(within.is_none());
        let turn = |used, record, is_marked, len| {
            Reverse(Turn { used, position: Reverse(u32::MAX), record, is_marked, len })
        };
        let marked = self.mirror.records.iter().filter(|(_, record)| !record.is_pinned);
        let marked = marked.map(|(key, record)| turn(record.used, *key, true, record.chunks.len()));
        let others = unmarked.iter().map(|(key, (used, chunks))| turn(*used, *key, false, chunks.len()));
        let mut turns = BinaryHeap::from_iter(marked.chain(others));
        while released < bytes
            && let Some(Reverse(turn)) = turns.pop()
        {
            let chunks = match turn.is_marked {
                true => &self.mirror.records[&turn.record].chunks[..turn.len],
                false => &unmarked[&turn.record].1[..turn.len],
            };
            let is_evictable = |it: &Fingerprint| self.last_use(*it).is_some() && !self.is_pinned(*it);
            let last = chunks.iter().rposition(is_evictable);
            let Some(last) = last.filter(|last| is_within(self, chunks[*last])) else { continue };
            let (chunk, position) = (chunks[last], self.position(chunks[last]));
            let used = self.last_use(chunk).map_or(turn.used, |used| used.max(turn.used));
            let mut next = Turn { used, position: Reverse(position), len: last + 1, ..turn };
            if turns.peek().is_none_or(|Reverse(other)| next <= *other) {
                released += self.release(chunk);
                self.evicted.insert(turn.record.slot());
                self.evictions = self.evictions.wrapping_add(1);
                if used < Age(u64::MAX) {
                    let horizon = self.horizons.entry(within.cloned()).or_default();
                    *horizon = used.max(*horizon);
                }
                next.len = last;
            }
            turns.push(Reverse(next));
        }
        released
    }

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

    /// The chunks that no mark lists and no census has missed, by their witnesses and in their order, with the witness's last use.
    fn unmarked(&self, with_claimed: bool) -> BTreeMap<RecordKey, (Age, Vec<Fingerprint>)> {
        let mut unmarked = BTreeMap::<_, (_, Vec<_>)>::new();
        for (&chunk, doubt) in &self.doubts {
            let is_spared = doubt.is_claimed() && (doubt.is_found || !with_claimed);
            if !is_spared && !self.mirror.lists(chunk) {
                let (used, chunks) = unmarked.entry(doubt.witness).or_default();
                // A shard that is down may have a pinned fork of what was found.
                *used = if doubt.is_unheard() { Age(u64::MAX) } else { *used };
                chunks.push(chunk);
            }
        }
        unmarked
            .values_mut()
            .for_each(|(_, chunks)| chunks.sort_by_cached_key(|chunk| self.position(*chunk)));
        unmarked
    }

    fn position(&self, chunk: Fingerprint) -> u32 {
        self.of_fingerprint(chunk).next().map_or(0, |(_, held)| held.position)
    }
}
