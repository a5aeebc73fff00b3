//! References to what is cached. A chunk stays in memory while anything refers to it, until it is evicted.

use std::any::Any;
use std::cell::Cell;
use std::iter::once;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use tensorkeel_core::{BlockInfo, ChunkId, ChunkRef, KeyId, Namespace, SessionId, Stripe};
use tensorkeel_memory::{Chunk, footprint};
use tensorkeel_protocol::residency::{Claim, Class, EntryId, Origin, Payload, Use};

use super::Memory;
use super::content::{Content, Tag};

/// The most chunks with one key among which the best is chosen.
const MAX_RIVALS: usize = 8;

/// A wish for something to stay in memory. It pins nothing. Dropping the last one frees the memory.
pub struct Cached {
    memory: Rc<Memory>,
    pub(super) entry: EntryId,
    class: Cell<Class>,
    /// A chain lists the chunk, so that it is found by its keys for as long as this lives.
    is_keyed: bool,
    /// Without one, its session cannot read back what the drives keep for another.
    has_stripe: bool,
}

impl Memory {
    /// Refers to a chunk of `session`, whether or not it is here. It is kept from when it is [admitted](Self::admit).
    pub fn refer(self: &Rc<Self>, session: &Arc<SessionId>, chunk: ChunkRef, class: Class) -> Cached {
        let table = &mut self.residency.borrow_mut().table;
        let keyed_in = session.as_chain().map(|_| session.namespace.clone());
        make_room(&mut self.entries.borrow_mut());
        let entry = *self.entries.borrow_mut().entry(chunk.id).or_insert_with(|| {
            let origin = if keyed_in.is_some() { Origin::Unread } else { Origin::Named };
            table.insert(Tag::of(Some(chunk.id)), Some(session.clone()), origin)
        });
        let has_stripe = chunk.stripe.is_some();
        table.refer(entry, class, has_stripe);
        if !has_stripe && class == Class::Primary {
            table.count_unbacked(entry, 1);
        }
        let tag = table.tag_mut(entry);
        if tag.stripe.is_none() {
            (tag.stripe, tag.bytes) = (chunk.stripe, chunk.bytes);
        } else if let Some(further) = chunk.stripe.filter(|it| Some(*it) != tag.stripe) {
            self.further_stripes.borrow_mut().entry(chunk.id).or_default().insert(further);
        }
        // A write may outlast the chain in whose name it is made.
        let is_keyed = keyed_in.is_some() && class != Class::Unwritten;
        table.tag_mut(entry).keyed += u32::from(is_keyed);
        if is_keyed && table.get(entry).tag.keyed == 1 {
            table.update(entry, |tag, content| self.set_keyed_in(entry, tag, content, keyed_in));
            if session.namespace.tenant().is_some() {
                self.first_chains.borrow_mut().insert(chunk.id, session.clone());
            }
        }
        Cached { memory: self.clone(), entry, class: Cell::new(class), is_keyed, has_stripe }
    }

    /// Enters a chunk's keys in the index of a namespace, or takes them out.
    fn set_keyed_in(
        &self,
        entry: EntryId,
        tag: &mut Tag,
        content: &mut Option<Content>,
        to: Option<Namespace>,
    ) {
        tag.keyed_in = to;
        if let Some(chunk) = content.as_ref().and_then(Content::chunk).cloned() {
            // The old keys leave the index first.
            *content = None;
            *content = Some(Content::of(chunk, entry, tag, &self.keys));
        }
    }

    /// Keeps `chunk`, if anything refers to it.
    pub fn admit(&self, chunk: &Chunk) {
        let Some(&entry) = self.entries.borrow().get(&chunk.id()) else { return };
        let table = &mut self.residency.borrow_mut().table;
        if table.get(entry).payload().and_then(Content::sound_chunk).is_none() {
            table.update(entry, |tag, content| {
                *content = Some(Content::of(chunk.clone(), entry, tag, &self.keys));
            });
        }
    }

    /// Says whether the drives have turned out to have a chunk that was meant for them.
    pub(crate) fn set_on_disk(&self, chunk: ChunkId, is_on_disk: bool) {
        if let Some(&entry) = self.entries.borrow().get(&chunk) {
            let table = &mut self.residency.borrow_mut().table;
            table.set_on_disk(entry, is_on_disk);
            table.update(entry, |tag, _| tag.is_unconfirmed = !is_on_disk);
        }
    }

    /// Whether a chunk is meant for the drives, and may not be on them.
    pub(crate) fn is_unconfirmed(&self, chunk: ChunkId) -> bool {
        let table = &self.residency.borrow().table;
        let entry = self.entries.borrow().get(&chunk).map(|entry| table.get(*entry));
        entry.is_some_and(|entry| entry.tag.is_unconfirmed || entry.is_referred_as(Class::Unwritten))
    }

    /// The group to which this node has yet to write a chunk, if it has.
    pub(crate) fn due_in(&self, chunk: ChunkId) -> Option<Stripe> {
        let table = &self.residency.borrow().table;
        let entry = table.get(*self.entries.borrow().get(&chunk)?);
        entry.tag.stripe.filter(|_| entry.is_referred_as(Class::Unwritten))
    }

    /// The source of a chunk has said that it [is unconfirmed](Self::is_unconfirmed) there.
    pub(crate) fn note_unconfirmed(&self, chunk: ChunkId) {
        if let Some(&entry) = self.entries.borrow().get(&chunk) {
            self.residency.borrow_mut().table.update(entry, |tag, _| tag.is_unconfirmed = true);
        }
    }

    /// The first `count` chunks that would be evicted for `bytes`, of those that this node answers for and that have a stripe.
    ///
    /// Each comes once for each stripe with which it has been listed, since a session reads only from its own group.
    /// `within` a namespace, they are those that its quota would evict.
    pub(crate) fn next_striped(
        &self,
        within: Option<&Namespace>,
        bytes: u64,
        is_urgent: bool,
        count: usize,
    ) -> Vec<ChunkRef> {
        let mut residency = self.residency.borrow_mut();
        let victims =
            residency.next_primaries(&Claim { bytes, is_urgent, ..Claim::default() }, within, count);
        let further = self.further_stripes.borrow();
        let striped = |entry| {
            let tag = &residency.table.get(entry).tag;
            let (chunk, first) = (tag.chunk?, tag.stripe?);
            let stripes = once(first).chain(further.get(&chunk).into_iter().flatten().copied());
            Some(stripes.map(move |it| ChunkRef { stripe: Some(it), ..ChunkRef::bare(chunk, 1, 0) }))
        };
        victims.into_iter().filter_map(striped).flatten().collect()
    }

    /// What it takes to find a chunk of `namespace` on the drives, if anything here refers to it.
    pub(crate) fn striped(&self, namespace: &Namespace, chunk: ChunkId) -> Option<ChunkRef> {
        let table = &self.residency.borrow().table;
        let entry = table.get(*self.entries.borrow().get(&chunk)?);
        entry.session().filter(|session| session.namespace == *namespace)?;
        Some(ChunkRef { stripe: Some(entry.tag.stripe?), ..ChunkRef::bare(chunk, 1, entry.tag.bytes) })
    }

    /// Keeps a shard of weights that nobody uses, as a spare.
    pub(crate) fn keep_weights(self: &Rc<Self>, shard: Arc<dyn Any>, bytes: u64) -> Cached {
        // Reservations count with their padding, so what makes room for them must too.
        let bytes = bytes.next_multiple_of(footprint(1));
        let table = &mut self.residency.borrow_mut().table;
        let entry = table.insert(Tag::of(None), None, Origin::Named);
        table.refer(entry, Class::Spare, false);
        table.touch([entry], Use::Session, None);
        table.update(entry, |_, content| *content = Some(Content::Weights(Box::new((shard, bytes)))));
        self.wake();
        Cached {
            memory: self.clone(),
            entry,
            class: Cell::new(Class::Spare),
            is_keyed: false,
            has_stripe: false,
        }
    }

    /// The chunk, if it is here and will stay until it is evicted.
    pub(crate) fn kept(&self, chunk: ChunkId) -> Option<Chunk> {
        self.with_content(chunk, |content| content.sound_chunk().cloned())
    }

    /// Whether a chunk of this size is kept, packed or not.
    pub(crate) fn keeps(&self, chunk: ChunkId, bytes: u32) -> bool {
        self.with_content(chunk, Content::chunk_bytes) == Some(bytes)
    }

    /// The blocks of a chunk that is kept, packed or not.
    pub(crate) fn kept_blocks(&self, chunk: ChunkId) -> Option<Vec<BlockInfo>> {
        self.with_content(chunk, Content::blocks)
    }

    pub(super) fn with_content<T>(
        &self,
        chunk: ChunkId,
        look: impl FnOnce(&Content) -> Option<T>,
    ) -> Option<T> {
        look(self.residency.borrow().table.get(*self.entries.borrow().get(&chunk)?).payload()?)
    }

    /// Whether a pinned session that is at home here lists a chunk.
    pub(crate) fn is_of_pinned_session(&self, chunk: ChunkId) -> bool {
        let table = &self.residency.borrow().table;
        self.entries.borrow().get(&chunk).is_some_and(|entry| table.get(*entry).is_referred_as(Class::Pinned))
    }

    /// Whether anything refers to a chunk.
    pub(crate) fn is_wanted(&self, chunk: ChunkId) -> bool {
        self.entries.borrow().contains_key(&chunk)
    }

    /// `session` has used these chunks, which are in its order.
    pub(crate) fn touch<'a>(&self, session: &SessionId, chunks: impl DoubleEndedIterator<Item = &'a Cached>) {
        let entries = chunks.rev().map(|cached| cached.entry);
        self.residency.borrow_mut().table.touch(entries, Use::Session, Some(session));
    }

    /// An engine has read these chunks by their keys, in this order.
    pub(crate) fn touch_read(&self, chunks: impl DoubleEndedIterator<Item = ChunkId>) {
        let known = self.entries.borrow();
        let entries = chunks.rev().filter_map(|chunk| known.get(&chunk).copied());
        let entries = Vec::from_iter(entries);
        self.residency.borrow_mut().table.touch(entries.iter().copied(), Use::Read, None);
        self.mark_read(entries.into_iter());
    }

    /// `copy` is to be evicted when the most recently used of `originals` would have been.
    pub(crate) fn succeed(&self, copy: &Cached, originals: &[ChunkRef]) {
        let (known, table) = (self.entries.borrow(), &mut self.residency.borrow_mut().table);
        originals.iter().filter_map(|it| known.get(&it.id)).for_each(|it| table.succeed(copy.entry, *it));
    }

    /// A chain on another node has inherited these chunks.
    pub(crate) fn note_duplicates(&self, chunks: &[ChunkId]) {
        let (known, mut residency) = (self.entries.borrow(), self.residency.borrow_mut());
        self.report_deliveries(&mut residency);
        chunks.iter().filter_map(|chunk| known.get(chunk)).for_each(|entry| residency.note_duplicate(*entry));
    }

    /// The resident block of a chain that has `key` and a `score` above zero: the highest of the first few.
    pub(crate) fn find_key(
        &self,
        namespace: &Namespace,
        key: &[u8],
        score: impl Fn(&Chunk, u32) -> u32,
    ) -> Option<(Chunk, u32, u32)> {
        let (table, index) = (&self.residency.borrow().table, self.keys.borrow());
        let entries = index.get(KeyId::of(namespace, key)).map(|entry| table.get(entry));
        let found =
            entries.filter(|entry| entry.tag.keyed_in.as_ref() == Some(namespace)).filter_map(|entry| {
                let chunk = entry.payload()?.sound_chunk()?;
                let block = chunk.keys_from(0).position(|own| own == key)? as u32;
                Some((chunk, block, score(chunk, block)))
            });
        let (chunk, block, score) =
            found.filter(|(.., score)| *score > 0).take(MAX_RIVALS).max_by_key(|(.., score)| *score)?;
        Some((chunk.clone(), block, score))
    }

    /// The session that used a chunk last.
    pub(crate) fn last_user(&self, chunk: ChunkId) -> Option<Arc<SessionId>> {
        self.residency.borrow().table.get(*self.entries.borrow().get(&chunk)?).session().cloned()
    }

    /// The chain that made a tenant's chunk one that is found here by its keys.
    pub(crate) fn first_chain(&self, chunk: ChunkId) -> Option<Arc<SessionId>> {
        self.first_chains.borrow().get(&chunk).cloned()
    }

    /// Something has become evictable.
    fn wake(&self) {
        if self.is_serving_waiters.get() {
            self.released.notify_one();
        }
    }
}

impl Cached {
    /// The chunk, pinned, if it is here and sound.
    pub fn get(&self) -> Option<Chunk> {
        self.memory.residency.borrow().table.get(self.entry).payload()?.sound_chunk().cloned()
    }

    /// The size of the chunk, if it is in memory and sound, packed or not.
    pub(crate) fn kept_bytes(&self) -> Option<u32> {
        self.memory.residency.borrow().table.get(self.entry).payload()?.chunk_bytes()
    }

    /// Whether it is in memory, packed or not. [`Self::get`] gives only a chunk that is not packed.
    pub fn is_resident(&self) -> bool {
        let residency = self.memory.residency.borrow();
        let content = residency.table.get(self.entry).payload();
        content.is_some_and(|content| content.chunk().is_none_or(|chunk| !chunk.is_damaged()))
    }

    /// Whether the drives may lack it although nobody here is about to write it. The caller takes that over.
    pub(crate) fn take_unconfirmed(&self) -> bool {
        let table = &mut self.memory.residency.borrow_mut().table;
        let is_unconfirmed = table.get(self.entry).tag.is_unconfirmed;
        if is_unconfirmed {
            table.update(self.entry, |tag, _| tag.is_unconfirmed = false);
        }
        is_unconfirmed
    }

    /// Whether anything else refers to it.
    pub(crate) fn is_shared(&self) -> bool {
        self.memory.residency.borrow().table.get(self.entry).references() > 1
    }

    /// Whether dropping it would free memory.
    pub(crate) fn is_sole_user(&self) -> bool {
        let residency = self.memory.residency.borrow();
        !self.is_shared() && residency.table.get(self.entry).payload().is_some_and(|it| !it.is_pinned())
    }

    /// The same, if it is on the drives too, and no chain elsewhere is known to have inherited it.
    pub(crate) fn may_be_merged(&self) -> bool {
        let residency = self.memory.residency.borrow();
        let entry = residency.table.get(self.entry);
        self.has_stripe && !entry.tag.is_unconfirmed && !entry.is_abandoned() && self.is_sole_user()
    }

    /// Whether it is an only copy that counts for `session`, since that has used it last.
    pub(crate) fn counts_for(&self, session: &SessionId) -> bool {
        let residency = self.memory.residency.borrow();
        let entry = residency.table.get(self.entry);
        entry.is_only_copy() && entry.session().is_some_and(|last| **last == *session)
    }

    /// Its entry, unless `session` has used it last and nothing else refers to it.
    pub(super) fn unless_only_of(&self, session: &SessionId) -> Option<EntryId> {
        let residency = self.memory.residency.borrow();
        let entry = residency.table.get(self.entry);
        (entry.references() > 1 || entry.session().is_none_or(|last| **last != *session))
            .then_some(self.entry)
    }

    /// Says why it is wanted now.
    #[inline]
    pub(crate) fn set_class(&self, class: Class) {
        let old = self.class.replace(class);
        if old != class {
            let table = &mut self.memory.residency.borrow_mut().table;
            table.reclassify(self.entry, old, class);
            if !self.has_stripe {
                let change = i32::from(class == Class::Primary) - i32::from(old == Class::Primary);
                table.count_unbacked(self.entry, change);
            }
            self.memory.wake();
        }
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        let Self { memory, entry, class, is_keyed, has_stripe } = self;
        if !*has_stripe && class.get() == Class::Primary {
            memory.residency.borrow_mut().table.count_unbacked(*entry, -1);
        }
        if *is_keyed {
            let table = &mut memory.residency.borrow_mut().table;
            table.tag_mut(*entry).keyed -= 1;
            if table.get(*entry).tag.keyed == 0 && table.get(*entry).references() > 1 {
                table.update(*entry, |tag, content| memory.set_keyed_in(*entry, tag, content, None));
            }
        }
        let tag = memory.residency.borrow_mut().release(|| memory.clock.now(), *entry, class.get());
        if let Some(chunk) = tag.and_then(|tag| tag.chunk) {
            memory.entries.borrow_mut().remove(&chunk);
            memory.further_stripes.borrow_mut().remove(&chunk);
            memory.first_chains.borrow_mut().remove(&chunk);
        }
        memory.wake();
    }
}

/// A larger table is left to double once. Rebuilding it again and again would hold the control thread for too long.
const MAX_REBUILT_ENTRIES: usize = 1 << 16;

/// Removals leave marks in a hash table, which use up its room. Left alone it would then double, long after the number
/// of chunks has settled. This rebuilds it at a size that goes by that number alone.
fn make_room(entries: &mut HashMap<ChunkId, EntryId>) {
    if entries.len() == entries.capacity() && entries.len() <= MAX_REBUILT_ENTRIES {
        let worn = std::mem::replace(entries, HashMap::with_capacity(entries.len() + entries.len() / 4 + 1));
        entries.extend(worn);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tensorkeel_core::{BlockInfo, Digest, Key, Name, NodeKey, Version};
    use tensorkeel_memory::Arena;
    use tensorkeel_protocol::disk::stripe_of;

    use super::*;

    #[test]
    fn the_table_of_chunks_does_not_grow_while_as_many_go_as_come() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let chain = Arc::new(SessionId::chain(&namespace, KeyId::of(&namespace, b"key")));
        let block = BlockInfo { key: Key::new(b"key").unwrap(), len: 1, version: Version(1u128.into()) };
        let any = memory.arena().reserve(&[1]).unwrap().seal(&namespace, &[block]).unwrap().whole();
        let refer = |number: u32| {
            let id = ChunkId(Digest::of(&number.to_le_bytes()));
            memory.refer(&chain, ChunkRef { id, ..any }, Class::Primary)
        };
        let mut kept = VecDeque::from_iter((0..1300).map(refer));
        let settled = memory.entries.borrow().capacity();

        for number in 1300..100_000 {
            kept.pop_front();
            kept.push_back(refer(number));
        }

        let entries = memory.entries.borrow();
        assert!(entries.capacity() <= settled, "{} after {settled}", entries.capacity());
        assert!(
            kept.len() == entries.len() && entries.values().all(|id| kept.iter().any(|it| it.entry == *id))
        );
    }

    #[test]
    fn a_chunk_on_the_drives_is_an_only_copy_while_a_session_at_home_lists_it_without_a_stripe() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let block = BlockInfo { key: Key::new(b"key").unwrap(), len: 1, version: Version(1u128.into()) };
        let chunk = memory.arena().reserve(&[1]).unwrap().seal(&namespace, &[block]).unwrap();
        let whole = chunk.whole();
        let refer = |name, stripe| {
            let session = SessionId { name: Name::new(name).unwrap(), namespace: namespace.clone() };
            memory.refer(&Arc::new(session), ChunkRef { stripe, ..whole }, Class::Primary)
        };
        let would_go_for_a_move = || !memory.next_striped(None, u64::MAX, false, 1).is_empty();
        let _written = refer("written", Some(stripe_of(NodeKey(1))));
        memory.admit(&chunk);
        drop(chunk);
        assert!(would_go_for_a_move());

        let left_out = refer("left out", None);

        assert!(!would_go_for_a_move());
        left_out.set_class(Class::Spare);
        assert!(would_go_for_a_move());
        left_out.set_class(Class::Primary);
        assert!(!would_go_for_a_move());
        drop(left_out);
        assert!(would_go_for_a_move());
    }

    #[test]
    fn a_large_table_of_chunks_is_not_rebuilt() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let entry = memory.residency.borrow_mut().table.insert(Tag::of(None), None, Origin::Named);
        let mut entries = HashMap::with_capacity(MAX_REBUILT_ENTRIES + 1);
        let full = entries.capacity();
        entries.extend((0..full).map(|number| (ChunkId(Digest::of(&number.to_le_bytes())), entry)));

        make_room(&mut entries);

        assert_eq!((entries.len(), entries.capacity()), (full, full));
    }

    #[test]
    fn a_chunk_is_audited_in_the_group_of_each_session_that_lists_it() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let block = BlockInfo {
            key: Key::new(b"key").unwrap(),
            len: 1,
            version: Version::of(&namespace, b"key", &[0]),
        };
        let chunk = memory.arena().reserve(&[1]).unwrap().seal(&namespace, &[block]).unwrap();
        let stripes = [1, 2].map(|it| Stripe(it.try_into().unwrap()));
        let twins = [0, 1, 1].map(|at| {
            let chain = Arc::new(SessionId::chain(&namespace, KeyId(at as u64)));
            memory.refer(&chain, ChunkRef { stripe: Some(stripes[at]), ..chunk.whole() }, Class::Primary)
        });
        memory.admit(&chunk);
        drop(chunk);

        let audited = memory.next_striped(None, u64::MAX, true, usize::MAX);

        assert_eq!(Vec::from_iter(audited.iter().flat_map(|it| it.stripe)), stripes);
        drop(twins);
        assert!(memory.further_stripes.borrow().is_empty());
    }

    #[test]
    fn few_of_the_chunks_that_share_a_key_are_scored_and_any_can_be_found() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let namespace = Namespace::new("model").unwrap();
        let chain = Arc::new(SessionId::chain(&namespace, KeyId::of(&namespace, b"key")));
        let keep = |number: u8| {
            let version = Version::of(&namespace, b"key", &[number]);
            let block = BlockInfo { key: Key::new(b"key").unwrap(), len: 1, version };
            let chunk = memory.arena().reserve(&[1]).unwrap().seal(&namespace, &[block]).unwrap();
            let cached = memory.refer(&chain, chunk.whole(), Class::Primary);
            memory.admit(&chunk);
            (chunk.id(), cached)
        };
        let (kept, scored) = (Vec::from_iter((0..200).map(keep)), Cell::new(0));

        assert!(memory.find_key(&namespace, b"key", |_, _| scored.replace(scored.get() + 1) + 1).is_some());

        assert!(scored.get() <= 10, "{scored:?}");
        for (id, _) in &kept {
            assert!(memory.find_key(&namespace, b"key", |chunk, _| (chunk.id() == *id).into()).is_some());
        }
    }
}
