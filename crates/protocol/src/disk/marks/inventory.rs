//! What a holder keeps: its fragments, beside the marks that say which are alive.

mod arrivals;
mod claimants;
mod eviction;
mod parts;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, Digest, Namespace, Slot, Stripe};

use self::arrivals::Arrivals;
use self::claimants::Claimants;
pub use self::eviction::Eviction;
use self::parts::Parts;
pub use self::witnesses::{Witness, Witnesses};
use super::mirror::Mirror;
use super::pace::MAX_PERIOD;
use super::{Fingerprint, RecordKey, Span};
use crate::disk::{Fragment, FragmentId, Holdings};
use crate::{Safeguard, Time};

/// How many censuses in a row must miss a chunk before its fragments are erased.
const MISSES: u8 = 2;
/// For how long a silent shard holds that up. It may have a fork whose claim was lost.
const PATIENCE: Duration = MAX_PERIOD.saturating_sub(Duration::from_secs(10));
/// Work that grows with the holder is done in slices of about this many. Each chunk costs some misses of the processor's caches.
const CHUNKS_AT_ONCE: usize = 256;

/// One holder's fragments. The chunk of each is listed by a mark, or else is in doubt.
#[derive(Debug, Clone, Default)]
pub struct Inventory {
    fragments: BTreeMap<FragmentId, Held>,
    mirror: Mirror,
    arrivals: Arrivals,
    doubts: BTreeMap<Fingerprint, Doubt>,
    claimants: Claimants,
    parts: Parts,
    /// The chunks that a record may yet list [in place of another](Claim::replaces), with that one, the time of the claim and whether it is a merge's.
    copies: BTreeMap<(Fingerprint, RecordKey), (Fingerprint, Time, bool)>,
    /// Each with the size of its fragments. An empty place is used again.
    namespaces: Vec<(Namespace, u64)>,
    stripes: BTreeMap<Stripe, Tally>,
    /// The further stripes of fragments. Equal chunks that two hosts have appended may meet on one holder.
    aliases: BTreeMap<FragmentId, Vec<Stripe>>,
    /// The latest use of anything that has been evicted for room, or for the quota of a namespace.
    horizons: BTreeMap<Option<Namespace>, Age>,
    /// When an earlier life has seen records in use that have no mark yet.
    recalled: BTreeMap<RecordKey, Age>,
    /// The age at which this life began. No earlier one has written down a later.
    inherited_age: Age,
    /// When fragments were last found, unless every owner has been asked since which are pinned.
    found_at: Option<Time>,
    freed_at: Time,
    released: Vec<FragmentId>,
    released_aliases: Vec<(FragmentId, Stripe)>,
    evicted: BTreeSet<Slot>,
    evictions: u32,
    revived: BTreeSet<(Stripe, ChunkId)>,
    touched: BTreeMap<ChunkId, RecordKey>,
}

/// What a holder has of one stripe.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many fragments.
    pub fragments: u32,
    /// How many of them restore their chunks alone.
    pub whole_copies: u32,
    /// Of their chunks and layouts. The holders of a group that needs no repair all have the same.
    checksum: u64,
}

/// A holder's own time in nanoseconds, which goes on from one of its lives to the next. It orders uses across restarts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Age(pub u64);

/// A fragment on a holder's drives.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// Which.
    pub id: FragmentId,
    /// Where the others are.
    pub stripe: Stripe,
    /// Its size.
    pub bytes: u32,
    /// That of its chunk.
    pub namespace: Namespace,
    /// How many blocks came before the chunk in the record for which it was written.
    pub position: u32,
}

/// Somebody's word that a record lists some chunks. It holds until the marks have caught up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The record. It was committed before this was sent.
    pub record: RecordKey,
    /// It does not list the chunks yet, but may in place of this one. So the claim holds for as long as it lists that,
    pub replaces: Option<ChunkId>,
    /// or for [`Self::MERGE_TIME`] at most. Only its home would finish a merge, and that may have died.
    pub is_merge: bool,
    /// It is pinned.
    pub is_pinned: bool,
    /// Since the chunks were last used, if a holder only passes them on. Otherwise this is a use.
    pub idle: Option<Duration>,
}

/// A census that has ended.
#[derive(Clone, Copy)]
pub(super) struct Census<'a> {
    pub(super) as_of: Time,
    /// In their order.
    pub(super) silent: &'a [Span],
}

#[derive(Debug, Clone, Copy)]
struct Held {
    stripe: Stripe,
    bytes: u32,
    position: u32,
    /// Its place in [`Inventory::namespaces`].
    namespace: u32,
    /// When its chunk was last written, claimed or read.
    used: Age,
}

/// What is known of a chunk apart from the marks.
#[derive(Debug, Clone, Copy)]
struct Doubt {
    /// A record that has listed it.
    witness: RecordKey,
    since: Time,
    state: State,
    /// An earlier life has left it, and nobody has named it since. It may have been freed long ago, or forked in any shard.
    is_found: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// The shard of the witness, or of one of its [`Claimants`], has not answered a census since.
    Claimed {
        /// When a pinned record last claimed it, unless a census has checked that.
        pinned_at: Option<Time>,
    },
    /// No mark lists it. So many censuses have seen that, and so many of those had an answer from every shard.
    Unlisted { misses: u8, sure_misses: u8 },
}

impl Inventory {
    /// For a life that begins so long after the Unix epoch.
    ///
    /// So the time between two lives counts, and a new holder has ages for uses before its start. No date is
    /// compared with another host's, and one that has gone back yields to what is found on the drives.
    pub fn starting_at(date: Duration) -> Self {
        Self { inherited_age: Age::default().after(date), ..Self::default() }
    }

    /// The holder's age at `now`.
    pub fn age(&self, now: Time) -> Age {
        self.inherited_age.after(now.0)
    }

    /// When `chunk` will have been used last, once it has been [added](Self::add) for `claim`.
    pub fn age_with(&self, now: Time, chunk: ChunkId, claim: Claim) -> Age {
        let here = self.of_chunk(chunk).map(|(_, held)| held.used).max();
        match (claim.idle, here) {
            (None, _) => self.age(now),
            // What a repair brings has aged less on its way.
            (Some(_), Some(used)) => used,
            (Some(idle), None) => self.age(now).before(idle),
        }
    }

    /// `stored` has been written for `claim`, or was there already.
    pub fn add(&mut self, now: Time, stored: &Stored, claim: Claim) {
        self.insert(stored, self.age_with(now, stored.id.chunk, claim));
        self.claim(now, &[stored.id.chunk], claim);
        // After a repair, the holder before this one stops watching the chunk, which the next may still lack.
        if claim.idle.is_some_and(|it| it != Claim::NO_USE) {
            self.touched.insert(stored.id.chunk, claim.record);
        }
    }

    /// Keeps what is here of `chunks` for `claim`.
    pub fn claim(&mut self, now: Time, chunks: &[ChunkId], claim: Claim) {
        if claim.idle.is_none() {
            self.renew(now, chunks);
            let age = self.age(now);
            self.mirror.records.entry(claim.record).and_modify(|record| record.used = age);
        }
        for &chunk in chunks {
            if self.of_chunk(chunk).next().is_none() || claim.replaces == Some(chunk) {
                continue;
            }
            self.copies.extend(
                claim.replaces.map(|it| ((chunk.into(), claim.record), (it.into(), now, claim.is_merge))),
            );
            self.note_if_missed(chunk.into());
            if claim.idle.is_none() {
                self.touched.insert(chunk, claim.record);
            }
            // It takes over what an earlier claim, or an earlier life, has left unchecked.
            let earlier = self.doubts.get(&chunk.into());
            match earlier {
                Some(it) if it.is_unheard() => {
                    self.claimants.add(chunk.into(), Span::of_slots(Slot(0), Slot(u32::MAX)), now)
                }
                Some(it) if it.is_claimed() && it.witness != claim.record => {
                    self.claimants.add(chunk.into(), Span::of(it.witness), it.since)
                }
                _ => {}
            }
            let pinned_at = earlier.and_then(Doubt::pinned_at);
            let state = State::Claimed { pinned_at: claim.is_pinned.then_some(now).or(pinned_at) };
            self.doubts
                .insert(chunk.into(), Doubt { witness: claim.record, since: now, state, is_found: false });
        }
    }

    /// Somebody has read `chunks` `at` that time, though perhaps not the fragments that are here. A later use stands.
    pub fn renew(&mut self, at: Time, chunks: &[ChunkId]) {
        let at = self.age(at);
        chunks.iter().for_each(|chunk| self.used_at((*chunk).into(), at));
    }

    /// The same for a read from the drives, now. Other holders may have evicted what had been idle for so long.
    pub fn read(&mut self, now: Time, chunks: &[ChunkId]) {
        self.renew(now, chunks);
        for &chunk in chunks {
            if self.of_chunk(chunk).next().is_some() {
                self.touched.entry(chunk).or_default();
            }
        }
    }

    /// An earlier life has written each fragment for its witness, and seen it used then. It counts once a mark or a claim names it.
    ///
    /// The labels of one chunk must follow each other. An empty holder takes millions quickly, if they are sorted.
    pub fn found(&mut self, now: Time, all: impl IntoIterator<Item = (Stored, RecordKey, Age)>) {
        let (mut fragments, mut doubts) = (Vec::<(FragmentId, _)>::new(), Vec::<(Fingerprint, _)>::new());
        let (mut repeats, mut places) = (Vec::new(), BTreeMap::new());
        let (state, is_found) =
            (State::Claimed { pinned_at: None }, Safeguard::ConfirmFoundFragments.is_on());
        for (stored, witness, used) in all {
            self.inherited_age = self.inherited_age.max(used.before(now.0));
            let (id, chunk) = (stored.id, stored.id.chunk.into());
            if !self.mirror.lists(chunk) {
                if doubts.last().is_none_or(|(last, _)| *last != chunk) && !self.doubts.contains_key(&chunk) {
                    doubts.push((chunk, Doubt { witness, since: now, state, is_found }));
                }
                self.found_at = Some(now);
            }
            let mut of_chunk = fragments.iter().rev().take_while(|(it, _)| it.chunk == id.chunk);
            if self.has(id) || of_chunk.any(|(it, _)| *it == id) {
                repeats.push((stored, used));
            } else {
                let place = *places
                    .entry(stored.namespace.clone())
                    .or_insert_with(|| self.place_for(&stored.namespace));
                fragments.push((id, self.account_for(&stored, place, used)));
            }
        }
        extend_in_bulk(&mut self.fragments, fragments);
        extend_in_bulk(&mut self.doubts, doubts);
        repeats.iter().for_each(|(stored, used)| self.insert(stored, *used));
    }

    /// An earlier life has seen `record` in use at `age`.
    pub fn recall(&mut self, now: Time, record: RecordKey, age: Age) {
        self.inherited_age = self.inherited_age.max(age.before(now.0));
        let used = match self.mirror.records.get_mut(&record) {
            Some(record) => &mut record.used,
            None => self.recalled.entry(record).or_default(),
        };
        *used = age.max(*used);
    }

    /// Whether a fragment is here for `stripe`.
    pub fn has_for(&self, id: FragmentId, stripe: Stripe) -> bool {
        self.stripes_of(id).any(|it| it == stripe)
    }

    /// Whether `stored` is here, but only for other stripes than its own.
    pub fn needs_alias(&self, stored: &Stored) -> bool {
        self.has(stored.id) && !self.has_for(stored.id, stored.stripe)
    }

    /// If a fragment is here, it belongs to `stripe` too.
    pub fn alias(&mut self, id: FragmentId, stripe: Stripe) {
        if self.has(id) && !self.has_for(id, stripe) {
            self.aliases.entry(id).or_default().push(stripe);
            self.count(id, stripe, 1);
        }
    }

    /// When each record was last used, or its tail read.
    pub fn ages(&self) -> impl Iterator<Item = (RecordKey, Age)> {
        let marked = self.mirror.records.iter().filter_map(|(key, record)| {
            let tail = record.chunks.iter().rev().find_map(|chunk| self.of_fingerprint(*chunk).next())?;
            Some((*key, record.used.max(tail.1.used)))
        });
        let unlisted = self.doubts.iter().filter(|(chunk, _)| !self.mirror.lists(**chunk));
        let claimed = unlisted.filter_map(|(chunk, doubt)| Some((doubt.witness, self.last_use(*chunk)?)));
        marked.chain(claimed).chain(self.recalled.iter().map(|(key, age)| (*key, *age)))
    }

    /// The fragment, whether or not it counts yet.
    pub fn get(&self, id: FragmentId) -> Option<Stored> {
        self.fragments.get(&id).map(|held| self.stored(id, held))
    }

    /// Whether a fragment is here, whether or not it counts yet.
    pub fn has(&self, id: FragmentId) -> bool {
        self.fragments.contains_key(&id)
    }

    /// What a reader is told.
    pub fn holdings(&self, chunks: &[ChunkId]) -> Holdings {
        let mut holdings = Holdings::default();
        for (index, &chunk) in (0..).zip(chunks) {
            let is_hidden = |it: &&Doubt| it.is_found && !self.arrivals.lists(it.witness, chunk.into());
            match self.doubts.get(&chunk.into()).filter(is_hidden) {
                Some(doubt) => holdings.may_grow |= doubt.is_unheard(),
                None => holdings.fragments.extend(self.of_chunk(chunk).map(|(id, _)| (index, id.fragment))),
            }
        }
        holdings
    }

    /// Whether a mark lists `chunk`.
    pub fn is_marked(&self, chunk: ChunkId) -> bool {
        self.mirror.lists(chunk.into())
    }

    /// Whether several records list `chunk`, and one has been used `within` that time.
    pub fn is_shared_and_used(&self, now: Time, chunk: ChunkId, within: Duration) -> bool {
        let since = self.age(now).before(within);
        self.mirror.listed(chunk.into()).is_some_and(|listed| listed.records > 1 && listed.used >= since)
    }

    /// How many fragments there are.
    pub fn fragment_count(&self) -> usize {
        self.fragments.len()
    }

    /// How many records have marks.
    pub fn mark_count(&self) -> usize {
        self.mirror.records.len()
    }

    /// The stripes of the fragments.
    pub fn stripes(&self) -> impl Iterator<Item = Stripe> {
        self.stripes.keys().copied()
    }

    /// What there is of each.
    pub fn tallies(&self) -> &BTreeMap<Stripe, Tally> {
        &self.stripes
    }

    /// The size of the fragments that `namespace` covers.
    pub fn bytes_in(&self, namespace: &Namespace) -> u64 {
        self.namespaces().filter(|(it, _)| namespace.covers(it)).map(|(_, bytes)| bytes).sum()
    }

    /// Every namespace that has fragments, with their size.
    pub fn namespaces(&self) -> impl Iterator<Item = &(Namespace, u64)> {
        self.namespaces.iter().filter(|(_, bytes)| *bytes > 0)
    }

    /// Whether a census is wanted.
    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty() || self.awaits_pins()
    }

    /// Whether an earlier life has left fragments on which some shard has yet to be heard.
    pub fn awaits_shards(&self) -> bool {
        self.doubts.values().any(Doubt::is_unheard)
    }

    /// Whether nothing may be evicted yet, because it is not known what is pinned.
    pub fn awaits_pins(&self) -> bool {
        self.found_at.is_some()
    }

    /// When a fragment's chunk last turned out to be unlisted.
    pub fn freed_at(&self) -> Time {
        self.freed_at
    }

    /// What to tell a holder that is given a fragment of `chunk`, so that it keeps its place in the order of eviction.
    pub fn passed_on(&self, now: Time, chunk: ChunkId, record: RecordKey) -> Claim {
        let of_record = self.mirror.records.get(&record).map(|record| record.used);
        // One that has just been evicted here is older than all.
        let used = self.last_use(chunk.into()).max(of_record).unwrap_or_default();
        let idle = Some(Duration::from_nanos(self.age(now).0.saturating_sub(used.0)));
        Claim { is_pinned: self.is_pinned(chunk.into()), idle, ..Claim::of(record) }
    }

    /// `stripe` no longer needs a fragment here. It is released unless another stripe does.
    pub fn remove_from(&mut self, id: FragmentId, stripe: Stripe) {
        if !self.has_for(id, stripe) {
            return;
        }
        let mut others = Vec::from_iter(self.stripes_of(id).filter(|it| *it != stripe));
        let Some(first) = others.pop() else {
            self.remove(id);
            return;
        };
        self.fragments.entry(id).and_modify(|held| held.stripe = first);
        // Even an empty entry stays, since the stripe that is left may have a note on the drives.
        self.aliases.insert(id, others);
        self.count(id, stripe, -1);
        self.released_aliases.push((id, stripe));
    }

    /// Releases a fragment, for all its stripes. Returns its size.
    pub fn remove(&mut self, id: FragmentId) -> u64 {
        let has_had_aliases = self.aliases.contains_key(&id);
        for stripe in Vec::from_iter(self.stripes_of(id)) {
            self.count(id, stripe, -1);
            self.released_aliases.extend(has_had_aliases.then_some((id, stripe)));
        }
        self.aliases.remove(&id);
        let Some(held) = self.fragments.remove(&id) else { return 0 };
        self.namespaces[held.namespace as usize].1 -= u64::from(held.bytes);
        if self.of_fingerprint(id.chunk.into()).next().is_none() {
            self.doubts.remove(&id.chunk.into());
            self.claimants.forget(id.chunk.into());
        }
        self.released.push(id);
        held.bytes.into()
    }

    /// Releases some fragments of the namespaces that `scope` contains, whatever lists them.
    ///
    /// It looks at a few that follow `after`. Returns the last, unless none is left.
    pub fn clear_within(&mut self, scope: &Namespace, after: Option<FragmentId>) -> Option<FragmentId> {
        let is_within =
            Vec::from_iter(self.namespaces.iter().map(|(it, bytes)| *bytes > 0 && scope.contains(it)));
        if !is_within.contains(&true) {
            return None;
        }
        let (mut rest, mut within) =
            (self.fragments.range((after.map_or(Unbounded, Excluded), Unbounded)).enumerate(), Vec::new());
        // To pass one over costs far less than to release it.
        let last = rest.find(|(seen, (id, held))| {
            within.extend(is_within[held.namespace as usize].then_some(**id));
            within.len() + seen / 64 >= CHUNKS_AT_ONCE
        });
        let last = last.map(|(_, (id, _))| *id);
        within.into_iter().for_each(|id| _ = self.remove(id));
        last
    }

    /// Releases every fragment.
    pub fn clear(&mut self) {
        Vec::from_iter(self.fragments.keys().copied()).into_iter().for_each(|id| _ = self.remove(id));
    }

    /// What should be erased. It gives each once.
    pub fn take_released(&mut self) -> Vec<FragmentId> {
        std::mem::take(&mut self.released)
    }

    /// The same for what says that a fragment belongs to a further stripe.
    pub fn take_released_aliases(&mut self) -> Vec<(FragmentId, Stripe)> {
        std::mem::take(&mut self.released_aliases)
    }

    /// The slots of the records of which something has been evicted. It gives each once.
    pub fn take_evicted(&mut self) -> BTreeSet<Slot> {
        std::mem::take(&mut self.evicted)
    }

    /// The chunks that seemed about to be erased, and are listed after all. Repairs have passed them over.
    pub fn take_revived(&mut self) -> BTreeSet<(Stripe, ChunkId)> {
        std::mem::take(&mut self.revived)
    }

    /// The chunks that have been written, repaired, claimed or read, each with a record if one was named. It gives each once.
    pub fn take_touched(&mut self) -> BTreeMap<ChunkId, RecordKey> {
        std::mem::take(&mut self.touched)
    }

    /// `chunk` has just been named by a mark or a claim.
    fn note_if_missed(&mut self, chunk: Fingerprint) {
        if self.doubts.get(&chunk).is_some_and(Doubt::is_missed) {
            let in_each_stripe = |(id, _): (&FragmentId, _)| self.stripes_of(*id).zip(repeat(id.chunk));
            let revived = Vec::from_iter(self.of_fingerprint(chunk).flat_map(in_each_stripe));
            self.revived.extend(revived);
        }
    }

    /// That of each mark, with the number of its chunks.
    pub(super) fn tags(&self, span: Span) -> impl Iterator<Item = (RecordKey, u64, usize)> {
        self.mirror.records.range(span.keys()).map(|(key, record)| (*key, record.tag, record.chunks.len()))
    }

    /// Every owner has been asked for a state that is no older than `as_of`, whether or not it has answered.
    pub(super) fn has_asked_all(&mut self, as_of: Time) {
        self.found_at.take_if(|found_at| *found_at <= as_of);
    }

    /// The shards begin at these keys, which are sorted.
    pub(super) fn learn_shards(&mut self, firsts: Vec<RecordKey>) {
        self.claimants.shards = firsts;
    }

    /// Judges some of the doubts that follow `after`. Returns the last, unless none is left.
    pub(super) fn sweep(
        &mut self,
        now: Time,
        census: Census,
        after: Option<Fingerprint>,
    ) -> Option<Fingerprint> {
        if after.is_none() {
            self.copies.retain(|(_, record), (original, at, is_merge)| {
                *at >= census.as_of
                    || census.is_silent(Span::of(*record))
                    || (!*is_merge || now.since(*at) < Claim::MERGE_TIME)
                        && self.mirror.records.get(record).is_some_and(|it| it.chunks.contains(original))
            });
        }
        let doubts = self.doubts.range((after.map_or(Unbounded, Excluded), Unbounded)).take(CHUNKS_AT_ONCE);
        let doubts = Vec::from_iter(doubts.map(|(chunk, doubt)| (*chunk, *doubt)));
        for &(chunk, mut doubt) in &doubts {
            let is_silent = self.claimants.check(chunk, census) || census.is_silent(Span::of(doubt.witness));
            let is_copy =
                self.copies.range((chunk, RecordKey(0))..=(chunk, RecordKey(u64::MAX))).next().is_some();
            let is_checked = |at: Time| {
                at < census.as_of && !is_silent && !is_copy || !Safeguard::ClaimsAwaitTheirShard.is_on()
            };
            let (misses, sure_misses) = match doubt.state {
                State::Claimed { pinned_at } if !is_checked(doubt.since) => {
                    // The forks of a busy prompt must not keep a pin from ever being checked.
                    let pinned_at = pinned_at.filter(|at| !is_checked(*at));
                    self.doubts.insert(chunk, Doubt { state: State::Claimed { pinned_at }, ..doubt });
                    continue;
                }
                State::Claimed { .. } if self.mirror.lists(chunk) => {
                    self.doubts.remove(&chunk);
                    continue;
                }
                State::Claimed { .. } => {
                    (self.freed_at, doubt.since) = (now, now);
                    (0, 0)
                }
                State::Unlisted { misses, sure_misses } => (misses, sure_misses),
            };
            let is_sure = census.silent.is_empty();
            let misses = misses.saturating_add((is_sure || !doubt.is_unheard()).into());
            doubt.state = State::Unlisted { misses, sure_misses: sure_misses.saturating_add(is_sure.into()) };
            self.doubts.insert(chunk, doubt);
            if doubt.is_dead(now) && Safeguard::SweepsEraseUnlisted.is_on() {
                self.release(chunk);
            }
        }
        if doubts.len() < CHUNKS_AT_ONCE && census.silent.is_empty() && !self.awaits_pins() {
            self.recalled = BTreeMap::new();
        }
        doubts.get(CHUNKS_AT_ONCE - 1).map(|(chunk, _)| *chunk)
    }

    /// `record` no longer lists `chunks`, each of which was last used at that age.
    fn doubt(&mut self, now: Time, record: RecordKey, chunks: Vec<(Fingerprint, Age)>) {
        let state = State::Unlisted { misses: 0, sure_misses: 0 };
        for (chunk, used) in chunks {
            self.used_at(chunk, used);
            if !self.mirror.lists(chunk) && self.of_fingerprint(chunk).next().is_some() {
                self.doubts.entry(chunk).or_insert(Doubt {
                    witness: record,
                    since: now,
                    state,
                    is_found: false,
                });
                self.freed_at = now;
            }
        }
    }

    /// Releases all that is here of `chunk`, and returns how many bytes that frees.
    fn release(&mut self, chunk: Fingerprint) -> u64 {
        let ids = Vec::from_iter(self.of_fingerprint(chunk).map(|(id, _)| *id));
        ids.into_iter().map(|id| self.remove(id)).sum()
    }

    fn insert(&mut self, stored: &Stored, used: Age) {
        if let Some(held) = self.fragments.get_mut(&stored.id) {
            held.used = held.used.max(used);
            return self.alias(stored.id, stored.stripe);
        }
        let place = self.place_for(&stored.namespace);
        let held = self.account_for(stored, place, used);
        self.fragments.insert(stored.id, held);
    }

    /// That of `namespace` in [`Self::namespaces`]. It holds only while that has bytes.
    fn place_for(&mut self, namespace: &Namespace) -> usize {
        if let Some(place) = self.namespaces.iter().position(|(it, _)| it == namespace) {
            return place;
        }
        let place =
            self.namespaces.iter().position(|(_, bytes)| *bytes == 0).unwrap_or(self.namespaces.len());
        match self.namespaces.get_mut(place) {
            Some(empty) => empty.0 = namespace.clone(),
            None => self.namespaces.push((namespace.clone(), 0)),
        }
        place
    }

    /// Counts a new fragment, whose namespace has this `place`.
    fn account_for(
        &mut self,
        &Stored { id, stripe, bytes, position, .. }: &Stored,
        place: usize,
        used: Age,
    ) -> Held {
        self.namespaces[place].1 += u64::from(bytes);
        self.count(id, stripe, 1);
        Held { stripe, bytes, position, namespace: place as u32, used }
    }

    /// `change` is one more or one fewer.
    fn count(&mut self, id: FragmentId, stripe: Stripe, change: i32) {
        let (tally, needed) = (self.stripes.entry(stripe).or_default(), id.fragment.needed());
        let term = Fingerprint::from(id.chunk).0.rotate_left(needed as u32);
        tally.checksum = tally.checksum.wrapping_add(term.wrapping_mul(i64::from(change) as u64));
        tally.fragments = tally.fragments.strict_add_signed(change);
        tally.whole_copies = tally.whole_copies.strict_add_signed(change * i32::from(needed == 1));
        if tally.fragments == 0 {
            self.stripes.remove(&stripe);
        }
    }

    fn stripes_of(&self, id: FragmentId) -> impl Iterator<Item = Stripe> {
        let first = self.fragments.get(&id).map(|held| held.stripe);
        first.into_iter().chain(self.aliases.get(&id).into_iter().flatten().copied())
    }

    fn used_at(&mut self, chunk: Fingerprint, age: Age) {
        let here = self.fragments.range_mut(chunk.first_fragment()..);
        here.take_while(|(id, _)| chunk == id.chunk.into())
            .for_each(|(_, held)| held.used = held.used.max(age));
    }

    /// It is `None` if nothing of the chunk is here.
    fn last_use(&self, chunk: Fingerprint) -> Option<Age> {
        let own = self.of_fingerprint(chunk).map(|(_, held)| held.used).max()?;
        Some(self.mirror.listed(chunk).map_or(own, |listed| listed.used.max(own)))
    }

    fn is_pinned(&self, chunk: Fingerprint) -> bool {
        self.mirror.listed(chunk).is_some_and(|listed| listed.pins > 0)
            || self.doubts.get(&chunk).is_some_and(Doubt::is_pinned)
    }

    fn of_chunk(&self, chunk: ChunkId) -> impl Iterator<Item = (&FragmentId, &Held)> {
        self.of_fingerprint(chunk.into()).filter(move |(id, _)| id.chunk == chunk)
    }

    fn of_fingerprint(&self, chunk: Fingerprint) -> impl Iterator<Item = (&FragmentId, &Held)> {
        self.fragments.range(chunk.first_fragment()..).take_while(move |(id, _)| chunk == id.chunk.into())
    }

    fn stored(&self, id: FragmentId, &Held { stripe, bytes, position, namespace, .. }: &Held) -> Stored {
        Stored { id, stripe, bytes, namespace: self.namespaces[namespace as usize].0.clone(), position }
    }
}

impl Claim {
    /// As [`Self::idle`], it leaves it to the record's mark to say when the chunks were last used.
    pub const NO_USE: Duration = Duration::from_secs(u32::MAX as u64);

    /// A merged chunk that is not listed after this long has been given up.
    pub const MERGE_TIME: Duration = Duration::from_secs(300);

    /// That of a use of an unpinned record.
    pub fn of(record: RecordKey) -> Self {
        Self { record, replaces: None, is_merge: false, is_pinned: false, idle: None }
    }
}

impl Doubt {
    fn is_claimed(&self) -> bool {
        matches!(self.state, State::Claimed { .. })
    }

    fn is_pinned(&self) -> bool {
        self.pinned_at().is_some()
    }

    fn pinned_at(&self) -> Option<Time> {
        let State::Claimed { pinned_at } = self.state else { return None };
        pinned_at
    }

    /// Whether it was found, and a shard that has not answered since may list it.
    fn is_unheard(&self) -> bool {
        self.is_found && !self.is_missed()
    }

    /// Whether a census has shown that it is all but sure to be erased.
    fn is_missed(&self) -> bool {
        matches!(self.state, State::Unlisted { misses: 1.., .. })
    }

    fn is_dead(&self, now: Time) -> bool {
        let State::Unlisted { misses, sure_misses } = self.state else { return false };
        let needed = if Safeguard::SecondCensus.is_on() { MISSES } else { 1 };
        sure_misses >= needed || misses >= needed && now.since(self.since) >= PATIENCE
    }
}

impl Census<'_> {
    /// Whether any part of `span` has given no answer.
    fn is_silent(&self, span: Span) -> bool {
        let later = self.silent.partition_point(|silent| silent.last < span.first);
        self.silent.get(later).is_some_and(|silent| silent.first <= span.last)
    }
}

impl Fingerprint {
    fn first_fragment(self) -> FragmentId {
        let chunk = ChunkId(Digest((u128::from(self.0) << u64::BITS).to_be_bytes()));
        FragmentId { chunk, fragment: Fragment::FIRST }
    }
}

impl Age {
    fn after(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time.as_nanos().try_into().unwrap_or(u64::MAX)))
    }

    fn before(self, time: Duration) -> Self {
        Self(self.0.saturating_sub(Self::default().after(time).0))
    }
}

/// A tree that is built at once takes a tenth of the time, and has no half-empty nodes.
fn extend_in_bulk<K: Ord, V>(map: &mut BTreeMap<K, V>, entries: Vec<(K, V)>) {
    match map.is_empty() {
        true => *map = entries.into_iter().collect(),
        false => map.extend(entries),
    }
}
