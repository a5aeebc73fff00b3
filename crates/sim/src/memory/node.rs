//! One node's memory: residency, its arena, and the copies of sessions that refer to chunks there.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tensorkeel_core::{BlockInfo, ChunkId, SessionId};
use tensorkeel_memory::{Arena, Chunk, Draft};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{Claim, Class, EntryId, Origin, Residency, Use};

use super::arena::{Log, LoggedArena, LoggedChunk};

pub(super) const CAPACITY_BYTES: u64 = 1 << 20;
const RELEASE_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Node {
    pub(super) residency: Residency<LoggedArena, LoggedChunk, ()>,
    pub(super) arena: Arena,
    pub(super) log: Log,
    /// The arena has released something, or something has become evictable.
    pub(super) is_woken: Arc<AtomicBool>,
    pub(super) poll_at: Option<Time>,
    pub(super) copies: BTreeMap<SessionId, Copy>,
    pub(super) entries: BTreeMap<ChunkId, Known>,
    pub(super) waiters: BTreeMap<u64, Waiter>,
    pub(super) evicted_bytes: u64,
    /// Since when a tenth of its memory has been available.
    pub(super) ample_since: Option<Time>,
    /// And a third, which it takes for a chain.
    pub(super) vacant_since: Option<Time>,
    /// Until when each other node has left a survey or a move unanswered, or has refused one.
    pub(super) unheard: BTreeMap<usize, Time>,
}

pub(super) struct Copy {
    pub(super) class: Class,
    pub(super) chunks: Vec<Spec>,
    pub(super) uses: Vec<Time>,
    /// When it last failed to move.
    pub(super) refused: Time,
}

/// A chunk apart from its bytes.
#[derive(Clone)]
pub(super) struct Spec {
    pub(super) id: ChunkId,
    pub(super) blocks: Rc<[BlockInfo]>,
    pub(super) is_on_disk: bool,
}

/// What the checkers know of an entry without asking residency.
pub(super) struct Known {
    id: EntryId,
    pub(super) spec: Spec,
    pub(super) classes: Vec<Class>,
    pub(super) is_resident: bool,
    pub(super) was_put: bool,
    pub(super) unpinned: Time,
    /// Residency counts it for this session alone, even once that has been freed.
    pub(super) last_user: SessionId,
}

pub(super) struct Waiter {
    pub(super) since: Time,
    pub(super) claim: Claim,
    pub(super) has_left: Rc<Cell<bool>>,
    pub(super) chunks: Vec<Spec>,
    pub(super) purpose: Purpose,
    /// The only copies that have been evicted for it.
    pub(super) lost_bytes: u64,
}

pub(super) enum Purpose {
    Append(SessionId),
    Replica(SessionId),
    /// The move with this number.
    Move(u64),
}

impl Node {
    pub(super) fn new(may_migrate: bool) -> Self {
        let (arena, log) = (Arena::unbacked(CAPACITY_BYTES).expect("it is small"), Log::default());
        let is_woken = Arc::new(AtomicBool::new(false));
        let flag = is_woken.clone();
        arena.on_release(move || flag.store(true, Ordering::Relaxed));
        arena.watch(true);
        let mut residency = Residency::new(LoggedArena(arena.clone(), log.clone()), RELEASE_WAIT);
        residency.allow_migration(may_migrate);
        let (copies, entries, waiters, unheard) = Default::default();
        let (poll_at, ample_since) = (None, None);
        Self {
            residency,
            arena,
            log,
            is_woken,
            poll_at,
            copies,
            entries,
            waiters,
            evicted_bytes: 0,
            ample_since,
            vacant_since: None,
            unheard,
        }
    }

    /// Makes the copy of `session` list `chunks` too.
    pub(super) fn extend(&mut self, now: Time, session: &SessionId, class: Class, chunks: &[Spec]) {
        let copy = self.copies.entry(session.clone()).or_insert(Copy {
            class,
            chunks: Vec::new(),
            uses: vec![now],
            refused: Time::default(),
        });
        copy.chunks.extend_from_slice(chunks);
        let class = copy.class;
        chunks.iter().for_each(|spec| self.refer(session, spec, class));
    }

    pub(super) fn refer(&mut self, session: &SessionId, spec: &Spec, class: Class) {
        let table = &mut self.residency.table;
        let known = self.entries.entry(spec.id).or_insert_with(|| {
            let origin = if session.as_chain().is_some() { Origin::Unread } else { Origin::Named };
            let id = table.insert((), Some(session.clone().into()), origin);
            Known {
                id,
                was_put: origin != Origin::Named,
                spec: spec.clone(),
                classes: Vec::new(),
                is_resident: false,
                unpinned: Time::default(),
                last_user: session.clone(),
            }
        });
        table.refer(known.id, class, spec.is_on_disk);
        known.classes.push(class);
    }

    pub(super) fn release(&mut self, now: Time, chunk: ChunkId, class: Class) {
        let known = self.entries.get_mut(&chunk).expect("it is referred to");
        known
            .classes
            .swap_remove(known.classes.iter().position(|it| *it == class).expect("it has that class"));
        if self.residency.release(|| now, known.id, class).is_some() {
            self.entries.remove(&chunk);
        }
        self.log.borrow_mut().clear();
        self.is_woken.store(true, Ordering::Relaxed);
    }

    pub(super) fn forget(&mut self, now: Time, session: &SessionId) {
        let Some(copy) = self.copies.remove(session) else { return };
        copy.chunks.iter().for_each(|spec| self.release(now, spec.id, copy.class));
    }

    pub(super) fn reclassify(&mut self, session: &SessionId, class: Class) {
        let Some(copy) = self.copies.get_mut(session) else { return };
        for spec in &copy.chunks {
            let known = self.entries.get_mut(&spec.id).expect("it is referred to");
            self.residency.table.reclassify(known.id, copy.class, class);
            *known.classes.iter_mut().find(|it| **it == copy.class).expect("it has that class") = class;
        }
        copy.class = class;
        self.is_woken.store(true, Ordering::Relaxed);
    }

    /// Seals `chunks` in `draft`, and keeps those that anything refers to.
    pub(super) fn admit(&mut self, mut draft: Draft, session: &SessionId, chunks: &[Spec]) -> Vec<Chunk> {
        let seal = |spec: &Spec| draft.take_front(spec.blocks.len()).seal(&session.namespace, &spec.blocks);
        let sealed: Vec<_> = chunks.iter().map(seal).collect::<Result<_, _>>().expect("the index is large");
        sealed.iter().for_each(|chunk| self.keep(chunk));
        sealed
    }

    pub(super) fn keep(&mut self, chunk: &Chunk) {
        if let Some(known) = self.entries.get_mut(&chunk.id()).filter(|known| !known.is_resident) {
            known.is_resident = true;
            self.residency
                .table
                .update(known.id, |(), it| *it = Some(LoggedChunk(chunk.clone(), self.log.clone())));
        }
    }

    pub(super) fn touch(&mut self, now: Time, session: &SessionId, usage: Use) {
        let Some(copy) = self.copies.get_mut(session) else { return };
        copy.uses.push(now);
        for spec in &copy.chunks {
            self.entries.entry(spec.id).and_modify(|known| known.last_user = session.clone());
        }
        let entries = copy.chunks.iter().rev().map(|spec| self.entries[&spec.id].id);
        self.residency.table.touch(entries, usage, Some(session));
    }

    /// The chunks of `session` that are in memory.
    pub(super) fn resident(&self, session: &SessionId) -> impl Iterator<Item = &Spec> {
        let listed = self.copies.get(session).into_iter().flat_map(|copy| &copy.chunks);
        listed.filter(|spec| self.entries[&spec.id].is_resident)
    }

    pub(super) fn pin(&self, session: &SessionId) -> Vec<Chunk> {
        self.resident(session).filter_map(|spec| self.arena.get(spec.id)).collect()
    }

    pub(super) fn give_up_on(&mut self, peer: usize, until: Time) {
        let unheard = self.unheard.entry(peer).or_default();
        *unheard = until.max(*unheard);
    }

    pub(super) fn free_bytes(&self) -> u64 {
        CAPACITY_BYTES - self.arena.usage().used_bytes
    }
}

impl Spec {
    pub(super) fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| u64::from(block.len)).sum()
    }
}

impl Known {
    pub(super) fn class(&self) -> Class {
        self.classes.iter().copied().max().expect("an entry ends with its last reference")
    }

    pub(super) fn is_only_copy(&self) -> bool {
        self.class() > Class::Primary || self.class() == Class::Primary && !self.spec.is_on_disk
    }
}
