//! What is cached in memory, who refers to it, and in which order it is evicted.
//!
//! Spares go first, then replicas. The rest goes least recently used first, except that blocks which were put and
//! never read age faster, and cannot push out sessions, nor in a *scan* other chains. A use ranks a list from its last entry to its first, so a conversation is
//! evicted from its tail, and a shared prompt outlasts all that follow it. What has yet to be written to disk goes last.
//!
//! Of what the drives have too, the *head* of a long list ages more slowly. The slowest turns are those that read a long
//! session back whole, and this has several short ones read back instead. That reads more, so a node that thrashes does not do it.
//!
//! A use only writes a number. An entry is filed again when a search for victims comes upon it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tensorkeel_core::engine::Tier;
use tensorkeel_core::{Namespace, SessionId};

use super::change_log::ChangeLog;

/// A spare that is read by key this often is kept as if no other node had it, or it would be fetched over and over.
const POPULAR_READS: u8 = 3;
/// It is a scan while fewer than one in so many of the bytes that are put are read.
const SCAN_RATIO: u64 = 16;
/// Unread blocks go first once they take more than this fraction of the memory,
const UNREAD_DIVISOR: u64 = 8;
/// unless blocks that were read by key take more than this fraction.
const REUSED_DIVISOR: u64 = 2;
/// Unread blocks count as older by this fraction of their age, since most conversations end after their first turn.
const UNREAD_AGEING_DIVISOR: u64 = 3;

/// A list's head is all but its last entries, which take this fraction of the memory.
const TAIL_DIVISOR: u64 = 12;
/// A head counts as this many times younger than it is. `journal/serving-more.md` has the measurements for both.
const HEAD_AGEING_DIVISOR: u64 = 4;
const QUEUES: usize = Queue::Pinned as usize + 1;

/// A handle on memory. Dropping it frees that memory, unless it is pinned.
pub trait Payload {
    /// Follows the memory without keeping it.
    type Weak;

    /// Its size.
    fn bytes(&self) -> u64;
    /// How much of that counts against a quota.
    fn quota_bytes(&self) -> u64 {
        self.bytes()
    }
    /// Whether somebody else holds it too, such as an engine's view or a transfer.
    fn is_pinned(&self) -> bool;
    /// Whether it might be made smaller.
    fn is_packable(&self) -> bool {
        false
    }
    /// Where it lies, if that is known.
    fn places(&self) -> Option<Vec<Range<u64>>> {
        None
    }
    /// Moves it so as to join holes, unless it is pinned. Returns how many bytes were copied.
    fn compact(&mut self) -> u64;
    /// A handle that tells when the last pin has gone.
    fn downgrade(&self) -> Self::Weak;
    /// Whether that memory is still held.
    fn is_held(weak: &Self::Weak) -> bool;
}

/// Why an entry is wanted here, the weakest reason first. Its strongest reference counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Another node answers for it.
    Spare,
    /// So it does, but this copy was made on purpose.
    Replica,
    /// This node answers for it.
    Primary,
    /// It is about to be written to disk.
    Unwritten,
    /// It is never evicted.
    Pinned,
}

/// What an engine has done with some entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Use {
    /// It has read or extended the session that lists them.
    Session,
    /// It has found them by their keys.
    Read,
}

/// Names an entry for as long as anybody refers to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryId(u32);

/// Something that is wanted in memory, whether or not it is there now.
pub struct Entry<P, T> {
    /// What the driver keeps with it.
    pub tag: T,
    payload: Option<P>,
    session: Option<Arc<SessionId>>,
    references: [u32; 5],
    used: u64,
    /// Where it is filed, which may be under an earlier use.
    filed: Option<(Queue, u64)>,
    origin: Origin,
    /// See [`Table::abandon`].
    is_abandoned: bool,
    is_on_disk: bool,
    /// See [`Table::count_unbacked`].
    unbacked: u32,
    /// Uses since it became a spare.
    uses: u8,
    is_head: bool,
    /// Packing it has been tried, and gains nothing.
    is_dense: bool,
}

/// How an entry came to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// It is part of a named session, or weights.
    Named,
    /// It was put by key, and has not been read here.
    Unread,
    /// It was put by key, and has been read.
    Reused,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Spare,
    Replica,
    /// These five are kept like only copies, but can be had again. This is a spare that is read often, or [received](Table::note_received).
    Popular,
    PackableHead,
    Packable,
    BackedHead,
    Backed,
    Unread,
    Reused,
    Named,
    Unwritten,
    /// No search for victims looks here.
    Pinned,
}

const BACKED: [Queue; 5] =
    [Queue::Popular, Queue::PackableHead, Queue::Packable, Queue::BackedHead, Queue::Backed];

/// Every entry.
pub struct Table<P, T> {
    capacity_bytes: u64,
    entries: Vec<Option<Entry<P, T>>>,
    vacant: Vec<EntryId>,
    queues: [BTreeSet<(u64, EntryId)>; QUEUES],
    queued_bytes: [u64; QUEUES],
    /// What the spares and replicas of each tenant count against its quota, by its name.
    tenants_spare_bytes: TenantsBytes,
    /// The same for what it has pinned.
    tenants_pinned_bytes: TenantsBytes,
    last_use: u64,
    /// Otherwise heads age like all else.
    pub(super) spares_heads: bool,
    /// How much has been put lately beyond what first reads account for.
    scanned_bytes: u64,
    /// Only while somebody follows it.
    log: Option<Box<ChangeLog>>,
    /// Where the next log starts, so that no position of an earlier one is taken for its own.
    next_log_start: u64,
}

/// So many bytes of each tenant, by its name.
#[derive(Default)]
struct TenantsBytes(BTreeMap<String, u64>);

impl TenantsBytes {
    fn of(&self, root: &Namespace) -> u64 {
        root.tenant().and_then(|name| self.0.get(name)).copied().unwrap_or(0)
    }

    fn add(&mut self, tenant: Option<&str>, bytes: u64) {
        if let Some(tenant) = tenant {
            *self.0.entry(tenant.into()).or_default() += bytes;
        }
    }

    fn subtract(&mut self, tenant: Option<&str>, bytes: u64) {
        if let Some((tenant, all)) = tenant.and_then(|it| self.0.remove_entry(it))
            && all > bytes
        {
            self.0.insert(tenant, all - bytes);
        }
    }
}

/// A position in the order of eviction.
#[derive(Clone, Default)]
pub(super) struct Cursor {
    passed: [Option<(u64, EntryId)>; QUEUES],
    skips_only_copies: bool,
    /// Even popular spares come before all that this node answers for.
    pub(super) takes_spares_first: bool,
}

impl<P: Payload, T> Table<P, T> {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let (entries, vacant, queues, queued_bytes, last_use, scanned_bytes, log, next_log_start) =
            Default::default();
        Self {
            capacity_bytes,
            entries,
            vacant,
            queues,
            queued_bytes,
            tenants_spare_bytes: TenantsBytes::default(),
            tenants_pinned_bytes: TenantsBytes::default(),
            last_use,
            spares_heads: true,
            scanned_bytes,
            log,
            next_log_start,
        }
    }

    /// Adds an entry with no memory and no reference. Until it is used, it is the first of its class to go.
    pub fn insert(&mut self, tag: T, session: Option<Arc<SessionId>>, origin: Origin) -> EntryId {
        let id = self.vacant.pop().unwrap_or_else(|| {
            self.entries.push(None);
            EntryId(self.entries.len() as u32 - 1)
        });
        self.entries[id.0 as usize] = Some(Entry {
            tag,
            payload: None,
            session,
            references: [0; 5],
            used: 0,
            filed: None,
            origin,
            is_abandoned: false,
            is_on_disk: false,
            unbacked: 0,
            uses: 0,
            is_head: false,
            is_dense: false,
        });
        id
    }

    /// The entry. Panics if it has ended.
    #[inline]
    pub fn get(&self, id: EntryId) -> &Entry<P, T> {
        self.entries[id.0 as usize].as_ref().expect("an entry outlives its references")
    }

    /// The entry that has this number now, if any.
    pub(super) fn try_get(&self, id: EntryId) -> Option<&Entry<P, T>> {
        self.entries.get(id.0 as usize)?.as_ref()
    }

    /// What the driver keeps with an entry.
    pub fn tag_mut(&mut self, id: EntryId) -> &mut T {
        &mut self.entries[id.0 as usize].as_mut().expect("an entry outlives its references").tag
    }

    /// The same for the entry at `position`, if there is one; `None` past the last.
    pub fn tag_at(&mut self, position: usize) -> Option<Option<&mut T>> {
        Some(self.entries.get_mut(position)?.as_mut().map(|entry| &mut entry.tag))
    }

    /// Adds a reference. `is_on_disk` says that the contents can be read back.
    pub fn refer(&mut self, id: EntryId, class: Class, is_on_disk: bool) {
        self.edit(id, |entry| {
            entry.references[class as usize] += 1;
            entry.is_on_disk |= is_on_disk;
        });
    }

    /// Corrects what [`Self::refer`] has said about the drives.
    pub fn set_on_disk(&mut self, id: EntryId, is_on_disk: bool) {
        self.edit(id, |entry| entry.is_on_disk = is_on_disk);
    }

    /// Counts the primary references whose sessions would not find the contents on the drives, although others may.
    /// While there is one, the entry is an only copy.
    pub fn count_unbacked(&mut self, id: EntryId, change: i32) {
        self.edit(id, |entry| entry.unbacked = entry.unbacked.strict_add_signed(change));
    }

    /// Changes the class of one reference.
    pub fn reclassify(&mut self, id: EntryId, old: Class, new: Class) {
        self.edit(id, |entry| {
            entry.references[old as usize] -= 1;
            entry.references[new as usize] += 1;
            entry.uses = if new < old { 0 } else { entry.uses };
        });
    }

    /// Changes an entry's tag or its memory.
    pub fn update<R>(&mut self, id: EntryId, change: impl FnOnce(&mut T, &mut Option<P>) -> R) -> R {
        self.unfile(id);
        let before = self.get(id).bytes();
        let result = self.edit(id, |entry| change(&mut entry.tag, &mut entry.payload));
        if self.get(id).origin == Origin::Unread {
            let arrived_bytes = self.get(id).bytes().saturating_sub(before);
            self.scanned_bytes = self.capacity_bytes.min(self.scanned_bytes + arrived_bytes);
        }
        result
    }

    /// Notes a use of these entries, which are given from the last to the first.
    pub fn touch(
        &mut self,
        reversed: impl IntoIterator<Item = EntryId>,
        usage: Use,
        session: Option<&SessionId>,
    ) {
        let (mut shared, mut later_bytes) = (None::<Arc<SessionId>>, 0);
        for id in reversed {
            let is_head = later_bytes >= self.capacity_bytes / TAIL_DIVISOR;
            later_bytes += self.get(id).bytes();
            if is_head != self.get(id).is_head {
                self.edit(id, |entry| entry.is_head = is_head);
            }
            self.last_use += 1;
            let entry = self.entries[id.0 as usize].as_mut().expect("an entry outlives its references");
            entry.used = self.last_use;
            if let Some(session) = session {
                let same = || entry.session.clone().filter(|own| **own == *session);
                let shared = shared.get_or_insert_with(|| same().unwrap_or_else(|| session.clone().into()));
                if !entry.session.as_ref().is_some_and(|own| Arc::ptr_eq(own, shared)) {
                    entry.session = Some(shared.clone());
                }
            }
            if usage == Use::Read && entry.origin == Origin::Unread {
                self.scanned_bytes = self.scanned_bytes.saturating_sub(SCAN_RATIO * entry.bytes());
            }
            match usage {
                Use::Session => entry.uses = entry.uses.max(1),
                Use::Read if entry.origin != Origin::Unread && entry.uses > POPULAR_READS => {}
                Use::Read => self.edit(id, |entry| {
                    // A session's chunk stays one, although it is found by its keys.
                    let origin = if entry.origin == Origin::Named { Origin::Named } else { Origin::Reused };
                    (entry.origin, entry.uses) = (origin, entry.uses.saturating_add(1));
                }),
            }
            if self.get(id).is_abandoned {
                self.edit(id, |entry| entry.is_abandoned = false);
            }
        }
    }

    /// Begins a log of the entries that change their [tier](Entry::tier), or ends it.
    pub fn record_changes(&mut self, is_on: bool) {
        if let Some(old) = self.log.take() {
            self.next_log_start = old.end() + 1;
        }
        self.log = is_on.then(|| Box::new(ChangeLog::new(self.next_log_start, self.entries.len())));
    }

    /// The positions from which the log can be read, if there is one. From the first, it has every entry.
    pub fn recorded(&self) -> Option<RangeInclusive<u64>> {
        self.log.as_ref().map(|log| log.start()..=log.end())
    }

    /// The entries that have changed, each with the position of its change and its number, as they are now.
    pub fn changes_since(&self, position: u64) -> impl Iterator<Item = (u64, u32, Option<&Entry<P, T>>)> {
        let changes = self.log.iter().flat_map(move |log| log.since(position));
        changes.map(|(at, number)| (at, number, self.entries[number as usize].as_ref()))
    }

    /// Another node has begun to keep the entry too. Unless it is popular here, it counts as unused from now on.
    ///
    /// It keeps its class, since that node may give its copy up too.
    pub fn note_duplicate(&mut self, id: EntryId) {
        if self.get(id).uses < POPULAR_READS {
            self.unfile(id);
            self.edit(id, |entry| entry.used = 0);
        }
    }

    /// The entry has come in a long fetch. If it is a chain's, its source may now evict it before any other only copy,
    /// although no put may ever make this node answer for it. So it is kept as if no other node had it.
    pub fn note_received(&mut self, id: EntryId) {
        if self.get(id).was_put() && !self.get(id).is_on_disk {
            self.edit(id, |entry| entry.uses = entry.uses.max(POPULAR_READS));
        }
    }

    /// The entries of `namespace` at these `positions`; `None` past the last.
    pub fn entries_of(&self, namespace: &Namespace, positions: Range<usize>) -> Option<Vec<EntryId>> {
        let is_ours = |entry: &Entry<P, T>| entry.session().is_some_and(|it| namespace.covers(&it.namespace));
        let entries = self.entries.get(positions.start..)?.iter().zip(positions);
        Some(
            entries
                .filter(|(it, _)| it.as_ref().is_some_and(is_ours))
                .map(|(_, at)| EntryId(at as u32))
                .collect(),
        )
    }

    /// The entry's engines have moved on to other weights, or its conversation to another node. Until its next use it goes with the spares.
    pub fn abandon(&mut self, id: EntryId) {
        self.edit(id, |entry| entry.is_abandoned = true);
    }

    /// The entry `id` is about to take the place of `other`, and so ages as that does, unless it has been used later.
    pub fn succeed(&mut self, id: EntryId, other: EntryId) {
        let &Entry { used, origin, uses, is_head, .. } = self.get(other);
        if used > self.get(id).used {
            self.unfile(id);
            self.edit(id, |it| (it.used, it.origin, it.uses, it.is_head) = (used, origin, uses, is_head));
        }
    }

    /// Takes a reference away, and gives the entry if that was its last.
    pub(super) fn release(&mut self, id: EntryId, class: Class) -> Option<(T, Option<P>)> {
        if self.get(id).references() > 1 {
            self.edit(id, |entry| entry.references[class as usize] -= 1);
            return None;
        }
        self.unfile(id);
        self.vacant.push(id);
        if let Some(log) = &mut self.log {
            log.note(id.0);
        }
        self.entries[id.0 as usize].take().map(|entry| (entry.tag, entry.payload))
    }

    /// Drops an entry's memory, and returns its size.
    pub(super) fn evict(&mut self, id: EntryId) -> u64 {
        self.update(id, |_, payload| payload.take().map_or(0, |payload| payload.bytes()))
    }

    /// Compacts the entry at `position`, and returns what that copied; `None` past the last.
    pub(super) fn compact(&mut self, position: usize) -> Option<u64> {
        let entry = self.entries.get_mut(position)?.as_mut();
        Some(entry.and_then(|entry| entry.payload.as_mut()).map_or(0, P::compact))
    }

    /// The number of the latest use of any entry.
    pub fn last_use(&self) -> u64 {
        self.last_use
    }

    /// The memory of spares and replicas.
    pub fn spare_bytes(&self) -> u64 {
        self.queued_bytes[Queue::Spare as usize] + self.replica_bytes()
    }

    /// What the spares and replicas of the tenant with this `root` count against its quota.
    pub fn spare_bytes_of(&self, root: &Namespace) -> u64 {
        self.tenants_spare_bytes.of(root)
    }

    /// The same for its pinned sessions.
    pub fn pinned_bytes_of(&self, root: &Namespace) -> u64 {
        self.tenants_pinned_bytes.of(root)
    }

    /// The memory of replicas.
    pub fn replica_bytes(&self) -> u64 {
        self.queued_bytes[Queue::Replica as usize]
    }

    /// The memory of what has yet to be written to disk.
    pub(super) fn unwritten_bytes(&self) -> u64 {
        self.queued_bytes[Queue::Unwritten as usize]
    }

    /// Whether an only copy would be evicted next, once spares and replicas have gone.
    pub(super) fn only_copy_is_next(&mut self) -> bool {
        let mut oldest = |queue| self.oldest(queue, &Cursor::default());
        let only_copy =
            [Queue::Unread, Queue::Reused, Queue::Named].into_iter().filter_map(&mut oldest).min();
        only_copy
            .is_some_and(|only_copy| BACKED.into_iter().filter_map(oldest).all(|backed| only_copy < backed))
    }

    /// Whether there are only copies, and evicting `bytes` would reach none of a named session.
    ///
    /// Unread blocks go before sessions. They must be ample, since some are pinned and some leave only small holes.
    pub(super) fn only_chains_are_at_stake(&self, bytes: u64) -> bool {
        let has = |queue: Queue| self.queued_bytes[queue as usize] > 0;
        let is_all =
            (has(Queue::Unread) || has(Queue::Reused)) && !has(Queue::Named) && !has(Queue::Unwritten);
        is_all || self.unread_go_first(bytes.saturating_add(self.capacity_bytes / UNREAD_DIVISOR))
    }

    /// Whether that is so, and still would be with `bytes` fewer of them.
    fn unread_go_first(&self, bytes: u64) -> bool {
        self.queued_bytes[Queue::Unread as usize].saturating_sub(bytes) > self.capacity_bytes / UNREAD_DIVISOR
            && self.queued_bytes[Queue::Reused as usize] <= self.capacity_bytes / REUSED_DIVISOR
    }

    /// All entries that a search from the new `cursor` would meet. A sum needs no order, and ranking costs a look at each queue.
    pub(super) fn unranked(
        &self,
        cursor: &Cursor,
    ) -> impl Iterator<Item = (EntryId, &Entry<P, T>)> + use<'_, P, T> {
        let last = if cursor.skips_only_copies { Queue::Backed } else { Queue::Unwritten };
        self.queues[..=last as usize].iter().flatten().map(|&(_, id)| (id, self.get(id)))
    }

    /// The next entry in the order of eviction, pinned or not.
    pub(super) fn next(&mut self, cursor: &mut Cursor) -> Option<EntryId> {
        self.next_where(cursor, |_, _| true)
    }

    /// The next one that `suits`. It ranks the queues once for each run of others, such as all that a fetch has pinned.
    pub(super) fn next_where(
        &mut self,
        cursor: &mut Cursor,
        mut suits: impl FnMut(EntryId, &Entry<P, T>) -> bool,
    ) -> Option<EntryId> {
        loop {
            let (first, queue) = self.next_place(cursor)?;
            let run = self.queues[queue as usize].range(first..).map(|&place| (place, self.get(place.1)));
            for (place, entry) in run.take_while(|((used, _), entry)| entry.used == *used) {
                let does_suit = suits(place.1, entry);
                if does_suit && place != first {
                    // Another queue's may come before it.
                    break;
                }
                cursor.passed[queue as usize] = Some(place);
                if does_suit {
                    return Some(place.1);
                }
            }
        }
    }

    fn next_place(&mut self, cursor: &Cursor) -> Option<((u64, EntryId), Queue)> {
        use Queue::{Backed, Named, Reused, Unread, Unwritten};
        if cursor.takes_spares_first {
            for queue in [Queue::Spare, Queue::Replica, Queue::Popular] {
                if let Some(place) = self.oldest(queue, cursor) {
                    return Some((place, queue));
                }
            }
        }
        let is_scan = self.scanned_bytes > self.capacity_bytes / UNREAD_DIVISOR;
        let ranks: &[&[Queue]] = match (self.unread_go_first(0), is_scan) {
            _ if cursor.skips_only_copies => &[&[Backed]],
            (true, true) => &[&[Backed, Unread], &[Reused, Named], &[Unwritten]],
            (true, false) => &[&[Backed, Unread, Reused], &[Named], &[Unwritten]],
            (false, _) => &[&[Backed, Unread, Reused, Named], &[Unwritten]],
        };
        let now = self.last_use;
        let age = |&((used, _), queue): &((u64, EntryId), Queue)| match now - used {
            age if queue == Unread => age + age / UNREAD_AGEING_DIVISOR,
            age => age,
        };
        let mut oldest = |queue| Some((self.oldest(queue, cursor)?, queue));
        let backed = BACKED.map(&mut oldest).into_iter().flatten();
        let (mut place, mut queue) =
            [&[Queue::Spare][..], &[Queue::Replica]].iter().chain(ranks).find_map(|rank| {
                let first =
                    |&queue: &Queue| if queue == Backed { backed.clone().min() } else { oldest(queue) };
                rank.iter().filter_map(first).max_by_key(age)
            })?;
        // A head is spared only at the cost of what can be had again too.
        if self.spares_heads && BACKED.contains(&queue) {
            let is_head = |queue| matches!(queue, Queue::PackableHead | Queue::BackedHead);
            (place, queue) =
                backed.max_by_key(|it| age(it) * if is_head(it.1) { 1 } else { HEAD_AGEING_DIVISOR })?;
        }
        Some((place, queue))
    }

    /// The next of the entries that could be packed, the least recently used first.
    pub(super) fn next_packable(&mut self, cursor: &mut Cursor) -> Option<EntryId> {
        let oldest = |queue| Some((self.oldest(queue, cursor)?, queue));
        let (place, queue) = [Queue::PackableHead, Queue::Packable].into_iter().filter_map(oldest).min()?;
        cursor.passed[queue as usize] = Some(place);
        Some(place.1)
    }

    /// Packing the entry gains nothing, so it is not tried again.
    pub fn mark_dense(&mut self, id: EntryId) {
        self.edit(id, |entry| entry.is_dense = true);
    }

    fn oldest(&mut self, queue: Queue, cursor: &Cursor) -> Option<(u64, EntryId)> {
        use std::ops::Bound::{Excluded, Unbounded};
        let after = cursor.passed[queue as usize].map_or(Unbounded, Excluded);
        loop {
            let &(used, id) = self.queues[queue as usize].range((after, Unbounded)).next()?;
            if self.get(id).used == used {
                return Some((used, id));
            }
            self.unfile(id);
            self.edit(id, |_| ());
        }
    }

    /// Changes an entry, though not its size, and files it where it then belongs.
    fn edit<R>(&mut self, id: EntryId, change: impl FnOnce(&mut Entry<P, T>) -> R) -> R {
        let entry = self.entries[id.0 as usize].as_mut().expect("an entry outlives its references");
        let logged = self.log.as_mut().map(|log| (log, entry.tier()));
        let result = change(entry);
        if let Some((log, _)) = logged.filter(|(_, before)| *before != entry.tier()) {
            log.note(id.0);
        }
        let queue = entry.queue();
        if queue != entry.filed.map(|(queue, _)| queue) {
            let (used, bytes) = (entry.used, entry.bytes());
            self.unfile(id);
            if let (Some(queue), Some(entry)) = (queue, &mut self.entries[id.0 as usize]) {
                entry.filed = Some((queue, used));
                self.queues[queue as usize].insert((used, id));
                self.queued_bytes[queue as usize] += bytes;
                self.tenants_spare_bytes.add(entry.tenant_if(queue <= Queue::Popular), entry.quota_bytes());
                self.tenants_pinned_bytes.add(entry.tenant_if(queue == Queue::Pinned), entry.quota_bytes());
            }
        }
        result
    }

    fn unfile(&mut self, id: EntryId) {
        if let Some(entry) = &mut self.entries[id.0 as usize]
            && let Some((queue, used)) = entry.filed.take()
        {
            self.queues[queue as usize].remove(&(used, id));
            self.queued_bytes[queue as usize] -= entry.bytes();
            self.tenants_spare_bytes.subtract(entry.tenant_if(queue <= Queue::Popular), entry.quota_bytes());
            self.tenants_pinned_bytes.subtract(entry.tenant_if(queue == Queue::Pinned), entry.quota_bytes());
        }
    }
}

impl<P: Payload, T> Entry<P, T> {
    /// Its memory, unless that was evicted or has yet to come.
    #[inline]
    pub fn payload(&self) -> Option<&P> {
        self.payload.as_ref()
    }

    /// The session that used it last.
    pub fn session(&self) -> Option<&Arc<SessionId>> {
        self.session.as_ref()
    }

    /// How many references it has.
    pub fn references(&self) -> u32 {
        self.references.iter().sum()
    }

    /// See [`Table::abandon`].
    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned
    }

    /// Whether it has a reference of `class`.
    pub fn is_referred_as(&self, class: Class) -> bool {
        self.references[class as usize] > 0
    }

    /// How the node holds it, if it does.
    pub fn tier(&self) -> Option<Tier> {
        let is_home =
            [Class::Primary, Class::Pinned].iter().any(|class| self.references[*class as usize] > 0);
        match self.payload {
            Some(_) => Some(if is_home { Tier::Home } else { Tier::Spare }),
            None => (is_home && self.is_on_disk).then_some(Tier::Disk),
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.payload.as_ref().map_or(0, P::bytes)
    }

    /// The number of its latest use.
    pub fn last_use(&self) -> u64 {
        self.used
    }

    pub(super) fn is_pinned(&self) -> bool {
        self.payload.as_ref().is_some_and(P::is_pinned)
    }

    /// Whether it may be packed, unless it is pinned.
    pub fn is_packable(&self) -> bool {
        matches!(self.queue(), Some(Queue::PackableHead | Queue::Packable))
    }

    /// Whether evicting it may cost a recomputation.
    pub fn is_only_copy(&self) -> bool {
        self.queue().is_some_and(|queue| Queue::Backed < queue && queue < Queue::Pinned)
    }

    /// Whether it is part of a chain.
    pub(super) fn was_put(&self) -> bool {
        self.origin != Origin::Named
    }

    pub(super) fn is_primary(&self) -> bool {
        self.references[Class::Primary as usize] > 0
    }

    /// Whether another node answers for it, however popular it is here.
    pub(super) fn is_spare(&self) -> bool {
        self.queue().is_some_and(|queue| queue <= Queue::Popular)
    }

    fn tenant_if(&self, counts: bool) -> Option<&str> {
        self.session.as_ref().filter(|_| counts)?.namespace.tenant()
    }

    pub(super) fn is_unwritten(&self) -> bool {
        self.queue() == Some(Queue::Unwritten)
    }

    /// Whether its session has left, and only a view from before then still reads it.
    pub(super) fn is_leaving(&self) -> bool {
        self.queue() == Some(Queue::Spare) && self.uses == 0 && self.is_pinned()
    }

    fn queue(&self) -> Option<Queue> {
        // A chain is found by the keys of its resident blocks, so packing it would cost each of its turns a search.
        let is_packable =
            self.payload.as_ref()?.is_packable() && !self.is_dense && self.origin == Origin::Named;
        let is = |class: Class| self.references[class as usize] > 0;
        Some(match self.origin {
            _ if is(Class::Pinned) => Queue::Pinned,
            _ if self.is_abandoned && !is(Class::Unwritten) => Queue::Spare,
            _ if is(Class::Unwritten) => Queue::Unwritten,
            _ if is(Class::Primary) && self.is_on_disk && self.unbacked == 0 => {
                match (is_packable, self.is_head) {
                    (true, true) => Queue::PackableHead,
                    (true, false) => Queue::Packable,
                    (false, true) => Queue::BackedHead,
                    (false, false) => Queue::Backed,
                }
            }
            Origin::Named if is(Class::Primary) => Queue::Named,
            Origin::Unread if is(Class::Primary) => Queue::Unread,
            Origin::Reused if is(Class::Primary) => Queue::Reused,
            _ if self.uses >= POPULAR_READS => Queue::Popular,
            _ if is(Class::Replica) => Queue::Replica,
            _ => Queue::Spare,
        })
    }
}

impl Cursor {
    /// One that passes over whatever may be an only copy.
    pub(super) fn skipping_only_copies() -> Self {
        Self { skips_only_copies: true, ..Self::default() }
    }
}
