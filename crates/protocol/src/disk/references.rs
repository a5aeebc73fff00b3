//! What a holder keeps: its fragments, and the sessions that refer to each.
//!
//! A fragment stays until nobody refers to it. A reference ends when the directory no longer lists the chunk for that
//! session, as of a stamp that is not older than the reference, or when it is evicted. Nobody tells a holder of a
//! free: it asks about all of its sessions in turn, so nothing leaks whatever it has missed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, ChunkRef, Namespace, SessionId, Stamp, Stripe};

use super::{Fragment, FragmentId, Holdings};
use crate::lists::make_room;
use crate::{Safeguard, Time};

/// One holder's fragments.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct References {
    sessions: BTreeMap<SessionId, Referrer>,
    fragments: BTreeMap<FragmentId, Held>,
    /// The size of the fragments of each namespace.
    namespaces: BTreeMap<Namespace, u64>,
    /// How many fragments there are of each stripe.
    stripes: BTreeMap<Stripe, u32>,
    /// The sessions that were found on disk, and about which the directory has yet to answer.
    unconfirmed: BTreeSet<SessionId>,
    /// When fragments were last read, or shared with one more session. They may belong to several, so none is renewed.
    read: BTreeMap<FragmentId, Age>,
    /// The age at which this life began. No earlier one has written down a later.
    inherited_age: Age,
    released: Released,
}

/// A holder's own time, which goes on from one of its lives to the next. It orders uses across restarts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Age(pub Duration);

/// How long ago a holder saw the uses of a reference that it passes on. The default is for one that is being made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Idle {
    /// Since the session was used.
    pub session: Duration,
    /// Since the chunk was read, if it has been.
    pub chunk: Option<Duration>,
}

/// A session's use of a chunk.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reference {
    /// Whose it is.
    pub session: SessionId,
    /// A moment at which the directory listed it.
    pub stamp: Stamp,
    /// How many of the session's blocks come before it.
    pub position: u32,
}

/// A fragment on a holder's drives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// Which.
    pub id: FragmentId,
    /// Where the others are.
    pub stripe: Stripe,
    /// Its size.
    pub bytes: u32,
}

/// What the directory says about a session that exists.
#[derive(Debug, Clone, Copy)]
pub struct Listing<'a> {
    /// The chunks that it lists.
    pub chunks: &'a BTreeSet<ChunkId>,
    /// Changes when it is opened or appended to, or if it is a chain, when another node reads it.
    pub activity: u64,
    /// It is never evicted.
    pub is_pinned: bool,
}

/// What a holder should erase.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Released {
    /// Nobody refers to these any more.
    pub fragments: Vec<FragmentId>,
    /// These refer to nothing any more.
    pub sessions: Vec<SessionId>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Referrer {
    /// In the order of their positions.
    uses: Vec<Use>,
    used: Age,
    activity: Option<u64>,
    /// The directory has said whether it is pinned.
    is_judged: bool,
    is_pinned: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Use {
    id: FragmentId,
    position: u32,
    stamp: Stamp,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Held {
    stripe: Stripe,
    bytes: u32,
    uses: u32,
    is_confirmed: bool,
}

impl Reference {
    /// Each of `chunks` with its reference. The first is at position `at`.
    pub fn to_each(
        session: &SessionId,
        stamp: Stamp,
        mut at: u32,
        chunks: &[ChunkRef],
    ) -> impl Iterator<Item = (ChunkRef, Self)> {
        chunks.iter().map(move |chunk| {
            let position = at;
            at += chunk.blocks;
            (*chunk, Self { session: session.clone(), stamp, position })
        })
    }
}

impl References {
    /// For a life that begins so long after the Unix epoch.
    ///
    /// So the time between two lives counts, and a new holder has ages for uses before its start. No date is
    /// compared with another host's, and one that has gone back yields to what is [recalled](Self::recall).
    pub fn starting_at(date: Duration) -> Self {
        Self { inherited_age: Age(date), ..Self::default() }
    }

    /// `stored` has been written for `reference`, or was there already. Returns whether the reference is new.
    pub fn add(&mut self, now: Time, stored: Stored, reference: &Reference) -> bool {
        self.add_idle(now, stored, reference, Idle::default())
    }

    /// The same for a reference that may come from another holder, and then keeps its place in the order of eviction.
    pub fn add_idle(&mut self, now: Time, stored: Stored, reference: &Reference, idle: Idle) -> bool {
        // A repair that brings another fragment of the same chunk is no use of it.
        let (is_repair, now) = (self.refers_to(stored.id.chunk, reference), self.age(now));
        let used = now.before(idle.session);
        let (held, is_new) = self.insert(stored, reference);
        held.is_confirmed |= is_new;
        if is_repair {
            // It may replace the fragments that have been read.
            let read = self.last_read(stored.id.chunk);
            self.read.extend(read.map(|read| (stored.id, read)));
            return is_new;
        }
        let (shared, read) = ((held.uses > 1).then_some(used), idle.chunk.map(|it| now.before(it)));
        let read = shared.max(read).max(self.read.get(&stored.id).copied());
        self.read.extend(read.map(|read| (stored.id, read)));
        // The append that has brought it must not count once more, whenever the directory is next asked.
        let renew = |it: &mut Referrer| (it.used, it.activity) = (it.used.max(used), None);
        self.sessions.get_mut(&reference.session).filter(|_| is_new).map(renew).is_some()
    }

    /// An earlier life has written `stored` for `reference`. It counts once the directory has confirmed it.
    pub fn found(&mut self, stored: Stored, reference: &Reference) {
        self.insert(stored, reference).0.is_confirmed |= !Safeguard::ConfirmFoundFragments.is_on();
        self.unconfirmed.insert(reference.session.clone());
    }

    /// An earlier life has seen `session` in use at `age`.
    pub fn recall(&mut self, session: &SessionId, age: Age) {
        self.inherited_age = self.inherited_age.max(age);
        self.used_at(session, age);
    }

    /// `session` was in use at `age`.
    pub fn used_at(&mut self, session: &SessionId, age: Age) {
        self.sessions.get_mut(session).into_iter().for_each(|it| it.used = it.used.max(age));
    }

    /// The holder's age at `now`.
    pub fn age(&self, now: Time) -> Age {
        Age(self.inherited_age.0.saturating_add(now.0))
    }

    /// When `session` was last used, if it refers to anything.
    pub fn last_use(&self, session: &SessionId) -> Option<Age> {
        self.sessions.get(session).map(|referrer| referrer.used)
    }

    /// What [`Self::last_use`] will be once a fragment of `chunk` has been [added](Self::add_idle) for `reference`.
    pub fn use_after_adding(&self, now: Time, chunk: ChunkId, reference: &Reference, idle: Idle) -> Age {
        let brought = (!self.refers_to(chunk, reference)).then(|| self.age(now).before(idle.session));
        self.last_use(&reference.session).max(brought).unwrap_or_default()
    }

    /// What to tell a holder that is given a reference of `session`, or with it a fragment of `chunk`.
    pub fn idle(&self, now: Time, session: &SessionId, chunk: Option<ChunkId>) -> Idle {
        let since = |age: Age| self.age(now).0.saturating_sub(age.0);
        Idle {
            // One that has just been evicted here is older than all.
            session: since(self.last_use(session).unwrap_or_default()),
            chunk: chunk.and_then(|chunk| self.last_read(chunk)).map(since),
        }
    }

    /// When each session was last used, or its tail read.
    pub fn ages(&self) -> impl Iterator<Item = (&SessionId, Age)> {
        self.sessions.iter().map(|(id, referrer)| (id, self.tail_age(referrer)))
    }

    /// Somebody has read `chunks` `at` that time, though perhaps not the fragments that are here. A later read stands.
    pub fn renew(&mut self, at: Time, chunks: &[ChunkId]) {
        let at = self.age(at);
        let here = chunks.iter().flat_map(|chunk| self.of_chunk(*chunk)).map(|(id, _)| *id);
        for id in Vec::from_iter(here) {
            self.read.entry(id).and_modify(|read| *read = at.max(*read)).or_insert(at);
        }
    }

    /// The fragments of `chunk` that are here, whether or not they count yet.
    pub fn stored(&self, chunk: ChunkId) -> impl Iterator<Item = Stored> {
        self.of_chunk(chunk).map(|(id, held)| held.stored(*id))
    }

    /// Whether a fragment is here, whether or not it counts yet.
    pub fn has(&self, id: FragmentId) -> bool {
        self.fragments.contains_key(&id)
    }

    /// Whether `session` refers to anything.
    pub fn knows(&self, session: &SessionId) -> bool {
        self.sessions.contains_key(session)
    }

    /// Whether `session` is known to be pinned.
    pub fn is_pinned(&self, session: &SessionId) -> bool {
        self.sessions.get(session).is_some_and(|referrer| referrer.is_pinned)
    }

    /// What a reader is told.
    pub fn holdings(&self, chunks: &[ChunkId]) -> Holdings {
        let mut holdings = Holdings::default();
        for (index, &chunk) in (0..).zip(chunks) {
            for (id, held) in self.of_chunk(chunk) {
                holdings.fragments.extend(held.is_confirmed.then_some((index, id.fragment)));
                holdings.may_grow |= !held.is_confirmed;
            }
        }
        holdings
    }

    /// Every session that refers to something, from the one that follows `after`.
    pub fn sessions(&self, after: Option<&SessionId>) -> impl Iterator<Item = &SessionId> {
        self.sessions.range((after.map_or(Unbounded, Excluded), Unbounded)).map(|(id, _)| id)
    }

    /// Those of them that were found on disk, and that have not been judged since.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &SessionId> {
        self.unconfirmed.iter()
    }

    /// Whether `session` is one of those.
    pub fn is_unconfirmed(&self, session: &SessionId) -> bool {
        self.unconfirmed.contains(session)
    }

    /// What `session` refers to, from its start.
    pub fn of_session(&self, session: &SessionId) -> impl Iterator<Item = (Stored, Reference)> {
        let uses = self.sessions.get(session).into_iter().flat_map(|referrer| &referrer.uses);
        uses.filter_map(|&Use { id, position, stamp }| {
            Some((
                self.fragments.get(&id)?.stored(id),
                Reference { session: session.clone(), stamp, position },
            ))
        })
    }

    /// The chunks of which `session` has the only reference to a fragment.
    pub fn only_of(&self, session: &SessionId) -> BTreeSet<ChunkId> {
        self.of_session(session).filter(|(it, _)| !self.is_shared(it.id)).map(|(it, _)| it.id.chunk).collect()
    }

    /// Whether the fragment has several references.
    pub fn is_shared(&self, id: FragmentId) -> bool {
        self.fragments.get(&id).is_some_and(|held| held.uses > 1)
    }

    /// How many fragments there are.
    pub fn fragment_count(&self) -> usize {
        self.fragments.len()
    }

    /// The stripes that they belong to.
    pub fn stripes(&self) -> impl Iterator<Item = Stripe> {
        self.stripes.keys().copied()
    }

    /// The size of the fragments of `namespace`.
    pub fn bytes_in(&self, namespace: &Namespace) -> u64 {
        self.namespaces.get(namespace).copied().unwrap_or(0)
    }

    /// Takes the directory's word on `session`, from a state that may be old.
    pub fn judge(&mut self, now: Time, session: &SessionId, as_of: Stamp, listing: Option<Listing>) {
        let now = self.age(now);
        let Some(referrer) = self.sessions.get_mut(session) else { return };
        let is_too_old = |used: &Use| as_of < used.stamp && Safeguard::SweepsHeedStamps.is_on();
        let is_listed = |used: &Use| listing.is_some_and(|it| it.chunks.contains(&used.id.chunk));
        if let Some(Listing { activity, is_pinned, .. }) = listing {
            if referrer.activity.replace(activity).is_some_and(|before| before != activity) {
                referrer.used = now;
            }
            referrer.is_judged = true;
            // A pin renews the stamps, so an answer from before it cannot undo it.
            referrer.is_pinned = is_pinned || referrer.is_pinned && referrer.uses.iter().any(is_too_old);
        }
        if self.unconfirmed.contains(session) {
            for used in referrer.uses.iter().filter(|used| is_listed(used)) {
                self.fragments.entry(used.id).and_modify(|held| held.is_confirmed = true);
            }
            if !referrer.uses.iter().any(is_too_old) {
                self.unconfirmed.remove(session);
            }
        }
        if Safeguard::SweepsEraseUnlisted.is_on() {
            self.end_uses(session, |used| !is_listed(used) && !is_too_old(used));
        }
    }

    /// `session` has been pinned. Its references have just been added again, with the stamp of that.
    pub fn pin(&mut self, session: &SessionId) {
        self.sessions.get_mut(session).into_iter().for_each(|referrer| referrer.is_pinned = true);
    }

    /// Releases about `bytes` from the tails of the least recently used sessions, `within` one namespace or all.
    /// Returns how much that was. It spares those of an earlier life until it is known whether they are pinned.
    /// `within` a namespace it spares new ones too until then, since no write waits for that room.
    pub fn evict(&mut self, bytes: u64, within: Option<&Namespace>) -> u64 {
        let evictable = self.sessions.iter().filter(|(id, referrer)| {
            !referrer.is_pinned
                && !self.unconfirmed.contains(*id)
                && within.is_none_or(|namespace| id.namespace == *namespace && referrer.is_judged)
        });
        let mut order: BinaryHeap<_> = evictable.map(|(id, it)| Reverse((it.used, id.clone()))).collect();
        let mut released = 0;
        while released < bytes
            && let Some(Reverse((turn, session))) = order.pop()
        {
            while released < bytes
                && self.sessions.get(&session).is_some_and(|referrer| self.tail_age(referrer) <= turn)
                && let Some(last) = self.sessions.get_mut(&session).and_then(|referrer| referrer.uses.pop())
            {
                released += self.release(&session.namespace, last.id);
            }
            self.forget_if_empty(&session);
            // What is left has been read since, and has a later turn.
            order.extend(self.sessions.get(&session).map(|it| Reverse((self.tail_age(it), session))));
        }
        released
    }

    /// Other holders have taken over what `session` refers to of `fragments`.
    pub fn handed_over(&mut self, session: &SessionId, fragments: &BTreeSet<FragmentId>) {
        self.end_uses(session, |used| fragments.contains(&used.id));
    }

    /// These are rotten, or were lost with a drive.
    pub fn remove(&mut self, lost: &BTreeSet<FragmentId>) {
        let is_hit = |referrer: &Referrer| referrer.uses.iter().any(|used| lost.contains(&used.id));
        let hit: Vec<_> =
            self.sessions.iter().filter(|(_, it)| is_hit(it)).map(|(id, _)| id.clone()).collect();
        hit.iter().for_each(|session| self.end_uses(session, |used| lost.contains(&used.id)));
    }

    /// What has been released since this was last called.
    pub fn take_released(&mut self) -> Released {
        std::mem::take(&mut self.released)
    }

    fn last_read(&self, chunk: ChunkId) -> Option<Age> {
        self.of_chunk(chunk).filter_map(|(id, _)| self.read.get(id)).max().copied()
    }

    fn tail_age(&self, referrer: &Referrer) -> Age {
        let read = referrer.uses.last().and_then(|last| self.read.get(&last.id));
        read.map_or(referrer.used, |read| referrer.used.max(*read))
    }

    /// Whether the session of a reference refers to `chunk` at its position.
    pub fn refers_to(&self, chunk: ChunkId, Reference { session, position, .. }: &Reference) -> bool {
        let uses = self.sessions.get(session).map_or(&[][..], |referrer| &referrer.uses);
        let from = &uses[uses.partition_point(|used| used.position < *position)..];
        from.iter().take_while(|used| used.position == *position).any(|used| used.id.chunk == chunk)
    }

    fn of_chunk(&self, chunk: ChunkId) -> impl Iterator<Item = (&FragmentId, &Held)> {
        let first = FragmentId { chunk, fragment: Fragment::FIRST };
        self.fragments.range(first..).take_while(move |(id, _)| id.chunk == chunk)
    }

    fn insert(&mut self, Stored { id, stripe, bytes }: Stored, reference: &Reference) -> (&mut Held, bool) {
        let Reference { session, stamp, position } = reference;
        let held = self.fragments.entry(id).or_insert_with(|| {
            *self.namespaces.entry(session.namespace.clone()).or_default() += u64::from(bytes);
            *self.stripes.entry(stripe).or_default() += 1;
            Held { stripe, bytes, uses: 0, is_confirmed: false }
        });
        let uses = &mut self.sessions.entry(session.clone()).or_default().uses;
        let before = uses.partition_point(|used| used.position < *position);
        let mut same_place = uses[before..].iter_mut().take_while(|used| used.position == *position);
        if let Some(used) = same_place.find(|used| used.id == id) {
            used.stamp = used.stamp.max(*stamp);
            return (held, false);
        }
        make_room(uses, 1);
        uses.insert(before, Use { id, position: *position, stamp: *stamp });
        held.uses += 1;
        (held, true)
    }

    fn end_uses(&mut self, session: &SessionId, has_ended: impl Fn(&Use) -> bool) {
        let Some(referrer) = self.sessions.get_mut(session) else { return };
        let ended: Vec<_> = referrer.uses.extract_if(.., |used| has_ended(used)).collect();
        ended.into_iter().for_each(|used| _ = self.release(&session.namespace, used.id));
        self.forget_if_empty(session);
    }

    fn forget_if_empty(&mut self, session: &SessionId) {
        if self.sessions.get(session).is_some_and(|referrer| referrer.uses.is_empty()) {
            self.sessions.remove(session);
            self.unconfirmed.remove(session);
            self.released.sessions.push(session.clone());
        }
    }

    /// Ends one use of a fragment, and returns how many bytes that frees.
    fn release(&mut self, namespace: &Namespace, id: FragmentId) -> u64 {
        let Some(held) = self.fragments.get_mut(&id) else { return 0 };
        held.uses -= 1;
        if held.uses > 0 && Safeguard::CountFragmentUses.is_on() {
            return 0;
        }
        let bytes = u64::from(held.bytes);
        self.stripes.entry(held.stripe).and_modify(|count| *count -= 1);
        self.stripes.retain(|_, count| *count > 0);
        self.fragments.remove(&id);
        self.read.remove(&id);
        self.released.fragments.push(id);
        // A chunk's id covers its namespace, so every session that refers to it has the same.
        if let Some(total) = self.namespaces.get_mut(namespace) {
            *total = total.saturating_sub(bytes);
        }
        self.namespaces.retain(|_, total| *total > 0);
        bytes
    }
}

impl Age {
    fn before(self, idle: Duration) -> Self {
        Self(self.0.saturating_sub(idle))
    }
}

impl Held {
    fn stored(&self, id: FragmentId) -> Stored {
        Stored { id, stripe: self.stripe, bytes: self.bytes }
    }
}
