//! One node's copy of one session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::engine::{Handle, Retention};
use tensorkeel_core::{ChunkRef, NodeId, Stamp};

use crate::lists::make_room;
use crate::state::{AttachedTo, Holder, Replacement, Session, Usage, prefix};
use crate::{Safeguard, Time};

/// The blocks that a node lists for a session, and the bytes that it has of them.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SessionCopy<B> {
    incarnation: Stamp,
    epoch: Stamp,
    truncated_in: Stamp,
    /// The last length that the session had in that epoch.
    truncator_len: u32,
    /// One more epoch that truncated, and its handle's length. It says nothing about which blocks are still listed.
    earlier_cut: (Stamp, u32),
    pub(super) as_of: Stamp,
    role: Role,
    has_been_home: bool,
    has_appended: bool,
    retention: Retention,
    is_recovered: bool,
    attached_to: Option<Arc<AttachedTo>>,
    len: u32,
    inherited: u32,
    /// See [`Self::replaced_state_at`].
    state_was_at: Option<u32>,
    chunks: Vec<Held<B>>,
    /// Where the others may be, best first.
    sources: Vec<Holder>,
    pub(super) others_needed: bool,
    used: Time,
    /// For how many milliseconds before `used` no engine had used this copy. The greatest means that none ever has.
    unused_before_ms: u32,
    /// By how many that use is later than the last of which the shard has heard from this node.
    unreported_ms: u32,
    /// The shard's owner waits for a hint that nothing is left of it.
    owes_hint: bool,
    confirmed: Time,
    /// The last reply that listed or extended it.
    pub(super) last_reply: Stamp,
}

/// One of a copy's chunks.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Held<B> {
    /// What the directory lists.
    pub chunk: ChunkRef,
    /// A reference to its bytes, unless they have not been asked for.
    pub bytes: Option<B>,
}

/// What a copy is to its session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// The home has everything, so this only saves a fetch or softens a crash.
    Spare,
    /// The session is at home here.
    Home,
    /// The session was at home here, or on a node that has left, and its new home is still fetching.
    Needed,
}

impl<B> SessionCopy<B> {
    pub(super) fn empty() -> Self {
        Self {
            incarnation: Stamp::default(),
            epoch: Stamp::default(),
            truncated_in: Stamp::default(),
            truncator_len: 0,
            earlier_cut: (Stamp::default(), 0),
            as_of: Stamp::default(),
            role: Role::Spare,
            has_been_home: false,
            has_appended: false,
            retention: Retention::default(),
            is_recovered: false,
            attached_to: None,
            len: 0,
            inherited: 0,
            state_was_at: Some(0),
            chunks: Vec::new(),
            sources: Vec::new(),
            others_needed: false,
            used: Time::default(),
            unused_before_ms: u32::MAX,
            unreported_ms: 0,
            owes_hint: false,
            confirmed: Time::default(),
            last_reply: Stamp::default(),
        }
    }

    /// What the home of `session` lists, without any bytes. It stands for no copy on this node.
    pub fn list_of(session: &Session) -> Self {
        let mut list = Self::empty();
        list.adopt(Time::default(), session.home, session.epoch, session);
        list
    }

    /// The index of the chunk that has the block at `position`, and where that is in it.
    pub fn locate(&self, mut position: u32) -> Option<(usize, u32)> {
        let mut chunks = self.chunks.iter();
        let index = chunks
            .position(|it| position.checked_sub(it.chunk.blocks).map(|rest| position = rest).is_none())?;
        Some((index, position))
    }

    /// What it is to its session.
    pub fn role(&self) -> Role {
        self.role
    }

    /// For how long the session is kept. Only its home is sure to be up to date.
    pub fn retention(&self) -> Retention {
        self.retention
    }

    /// Whether a lost shard has recovered its record. That may have been adopted since.
    pub fn is_recovered(&self) -> bool {
        self.is_recovered
    }

    /// The session that it is attached to. It may have been detached or renewed since.
    pub fn attached_to(&self) -> Option<&Arc<AttachedTo>> {
        self.attached_to.as_ref()
    }

    /// Its incarnation, the epoch in which it was listed, and its length. It gives a right to append only at home.
    pub fn handle(&self) -> Handle {
        Handle { incarnation: self.incarnation, epoch: self.epoch, len: self.len }
    }

    /// Whether `handle` may still append, as far as this node knows.
    pub fn is_current(&self, handle: &Handle) -> bool {
        self.role == Role::Home && self.epoch == handle.epoch
    }

    /// How many of its first blocks are certainly the ones that `handle` listed.
    pub fn blocks_of(&self, handle: &Handle) -> u32 {
        let is_successor = self.incarnation == handle.incarnation && handle.epoch < self.epoch;
        if self.epoch == handle.epoch {
            self.len
        } else if (is_successor && self.truncated_in < handle.epoch)
            || !Safeguard::HandlesHeedTruncates.is_on()
        {
            self.len.min(handle.len)
        } else if is_successor && self.truncated_in == handle.epoch {
            // A handle does not know of its own truncate if that was unconfirmed, so its length may be too great.
            self.len.min(handle.len).min(self.truncator_len)
        } else {
            0
        }
    }

    /// How many blocks `handle` has, as far as this node knows. Those beyond [`Self::blocks_of`] are missed.
    pub fn len_of(&self, handle: &Handle) -> u32 {
        let cut = self.len_after_cut_in(handle.epoch).filter(|_| self.incarnation == handle.incarnation);
        match self.blocks_of(handle) {
            listed if self.is_current(handle) => listed,
            listed => listed.max(handle.len.min(cut.unwrap_or(u32::MAX))),
        }
    }

    /// Whether [`Self::len_of`] is right even if `handle` was never told what became of a change.
    pub fn knows_len_of(&self, handle: &Handle) -> bool {
        let is_successor = self.incarnation == handle.incarnation && handle.epoch < self.epoch;
        self.is_current(handle)
            || is_successor && self.truncated_in == handle.epoch && self.truncator_len <= handle.len
    }

    /// The length of the handle of `epoch`, if that is known to have truncated.
    fn len_after_cut_in(&self, epoch: Stamp) -> Option<u32> {
        let cuts = [(self.truncated_in, self.truncator_len), self.earlier_cut];
        cuts.into_iter().filter(|(cut_in, _)| *cut_in == epoch).map(|(_, len)| len).max()
    }

    fn note_cut(&mut self, epoch: Stamp, len: u32) {
        if epoch != self.truncated_in {
            self.earlier_cut = (self.truncated_in, self.len_after_cut_in(self.truncated_in).unwrap_or(0));
        }
        (self.truncated_in, self.truncator_len) = (epoch, len);
    }

    /// How many of its first blocks it was forked with.
    pub fn inherited(&self) -> u32 {
        self.inherited
    }

    /// Where the state stood that an append from `at` on replaces, or else the last that was cut off through this copy.
    ///
    /// It is `None` after a rewind, which may have dropped the blocks that any earlier state follows.
    pub fn replaced_state_at(&self, at: u32) -> Option<u32> {
        let state = self.chunks.iter().rev().take_while(|held| held.chunk.is_state);
        match self.len.saturating_sub(at) {
            0 => self.state_was_at,
            cut if cut <= state.map(|held| held.chunk.blocks).sum() => Some(at),
            _ => None,
        }
    }

    /// Its chunks.
    pub fn chunks(&self) -> &[Held<B>] {
        &self.chunks
    }

    /// The size of the blocks that it lists.
    pub fn listed_bytes(&self) -> u64 {
        self.chunks.iter().map(|held| u64::from(held.chunk.bytes)).sum()
    }

    /// The chunks that make up its first `blocks` blocks.
    pub fn prefix(&self, blocks: u32) -> impl Iterator<Item = ChunkRef> {
        prefix(self.chunks.iter().map(|held| held.chunk), blocks)
    }

    /// The other nodes that may have any of its blocks, best first.
    pub fn holders(&self) -> &[Holder] {
        &self.sources
    }

    /// The other nodes that may have its first `blocks` blocks, best first.
    pub fn sources(&self, blocks: u32) -> impl Iterator<Item = NodeId> {
        self.sources.iter().filter(move |holder| holder.blocks >= blocks).map(|holder| holder.node)
    }

    /// Whether former homes keep their copies until this one reports that it has everything.
    pub fn owes_settlement(&self) -> bool {
        self.role == Role::Home && self.others_needed
    }

    /// When an engine last used it, or it was last copied here.
    pub fn used(&self) -> Time {
        self.used
    }

    /// An engine's last use of this copy, however often it has been copied to since.
    pub fn usage(&self, now: Time) -> Option<Usage> {
        // The count may be a millisecond too great, and a lifetime must never end sooner for that.
        let ago =
            now.since(self.used) + Duration::from_millis(self.unused_before_ms.saturating_sub(1).into());
        let usage = Usage { incarnation: self.incarnation, ago, is_at_home: self.has_been_home };
        (self.unused_before_ms < u32::MAX).then_some(usage)
    }

    /// By how much that use is later than the last of which the shard has heard from this node.
    pub fn unreported(&self) -> Duration {
        Duration::from_millis(self.unreported_ms.into())
    }

    /// The shard has heard of a use that was `ago` before `now`.
    pub fn reported(&mut self, now: Time, ago: Duration) {
        let later = ago.saturating_sub(self.usage(now).map_or(ago, |it| it.ago));
        self.unreported_ms = self.unreported_ms.min(millis(later));
    }

    /// Whether the shard's owner waits for a hint that nothing is left of it.
    pub fn owes_hint(&self) -> bool {
        self.owes_hint
    }

    /// The owner has been told that something is left of it, or has been sent the hint.
    pub fn set_owes_hint(&mut self, owes_hint: bool) {
        self.owes_hint = owes_hint;
    }

    /// When the directory last vouched for it.
    pub fn confirmed(&self) -> Time {
        self.confirmed
    }

    /// Whether the session is or has been at home on this host.
    pub fn has_been_home(&self) -> bool {
        self.has_been_home
    }

    /// A moment at which the directory listed all of its chunks.
    pub fn last_reply(&self) -> Stamp {
        self.last_reply
    }

    /// An engine is using it.
    pub fn touch(&mut self, now: Time) {
        self.refresh(now);
        self.unreported_ms = self.unreported_ms.saturating_add(std::mem::take(&mut self.unused_before_ms));
    }

    /// The same, by a request that the shard has logged as a use.
    pub(super) fn touch_logged(&mut self, now: Time) {
        (self.used, self.unused_before_ms, self.unreported_ms) = (now, 0, 0);
    }

    /// It is being copied here. That keeps the copy as a use does, but does not lengthen the session's lifetime.
    pub fn refresh(&mut self, now: Time) {
        // Whole milliseconds of the clock, so that frequent calls lose none.
        let passed = now.0.as_millis().saturating_sub(std::mem::replace(&mut self.used, now).0.as_millis());
        self.unused_before_ms = self.unused_before_ms.saturating_add(passed.try_into().unwrap_or(u32::MAX));
    }

    /// Takes on the holders of `session`. They are only hints, so a record of any age is safe.
    pub fn learn_sources(&mut self, me: NodeId, session: &Session) {
        let home = Holder { node: session.home, blocks: session.len, needed: true };
        let others = std::iter::once(home).chain(session.holders.iter().rev().copied());
        self.sources = others.filter(|holder| holder.node.key != me.key).collect();
        self.sources.sort_by_key(|holder| !holder.needed);
    }

    /// Puts `node` before its other holders, for all of its blocks.
    pub fn prefer_source(&mut self, node: NodeId) {
        if let Some(place) = self.sources.iter().position(|holder| holder.node == node) {
            self.sources[..=place].rotate_right(1);
            self.sources[0].blocks = self.len;
        }
    }

    /// Whether blocks were appended through this copy. If it then has none left, this node has evicted them.
    pub fn has_appended(&self) -> bool {
        self.has_appended
    }

    /// Gives the chunk at `index` its bytes, or takes them away.
    pub fn set_bytes(&mut self, index: usize, bytes: Option<B>) {
        self.chunks[index].bytes = bytes;
    }

    /// Takes on the list of `session`, keeping the bytes of the chunks that it still lists.
    pub(super) fn adopt(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        let common = self.common_chunks(session);
        let (name, later) = (|chunk: ChunkRef| (chunk.id, chunk.stripe), self.chunks.drain(common..));
        let mut later = BTreeMap::from_iter(later.filter_map(|held| Some((name(held.chunk), held.bytes?))));
        self.chunks.iter_mut().zip(&session.chunks).for_each(|(held, chunk)| held.list(*chunk));
        make_room(&mut self.chunks, session.chunks.len() - common);
        let held = |&chunk| Held { chunk, bytes: later.remove(&name(chunk)) };
        self.chunks.extend(session.chunks[common..].iter().map(held));
        self.len = session.len;
        self.inherited = session.inherited;
        self.incarnation = session.incarnation;
        self.epoch = session.epoch;
        let cut_len = if session.truncated_in == session.epoch { session.len } else { session.truncator_len };
        self.note_cut(session.truncated_in, cut_len);
        self.refresh(now);
        self.learn_sources(me, session);
        self.learn_standing(now, me, as_of, session);
    }

    /// Catches up with missed notices. It takes on no new blocks, because the directory would not know of that.
    pub(super) fn reconcile(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        if let Some(blocks) = self.merged_in(me, session) {
            self.adopt(now, me, as_of, session);
            return self.truncate(blocks);
        }
        self.truncate(self.common_blocks(session));
        for (held, chunk) in
            self.chunks.iter_mut().zip(&session.chunks).filter(|(held, it)| held.chunk.id != it.id)
        {
            held.list(chunk.front(held.chunk.blocks));
        }
        self.learn_standing(now, me, as_of, session);
    }

    /// How many of its blocks `session` still has, if it lists some of those in other chunks.
    pub fn merged_in(&self, me: NodeId, session: &Session) -> Option<u32> {
        let blocks = session.holders.iter().find(|holder| holder.node == me)?.blocks.min(self.len);
        (self.common_blocks(session) < blocks).then_some(blocks)
    }

    /// A replacement that this node has asked for was applied `as_of` then.
    pub(super) fn replace(&mut self, as_of: Stamp, replacement: &Replacement, bytes: Option<B>) {
        if replacement.apply(&mut self.chunks, |held| held.chunk, Held { chunk: replacement.copy, bytes }) {
            self.last_reply = as_of;
        }
    }

    pub(super) fn append(&mut self, now: Time, epoch: Stamp, at: u32, chunks: &[ChunkRef], bytes: Vec<B>) {
        (self.has_appended, self.is_recovered) = (true, false);
        let end = at + chunks.iter().map(|chunk| chunk.blocks).sum::<u32>();
        if self.epoch == epoch && self.truncated_in == epoch {
            self.truncator_len = end;
        }
        // A notice may have overtaken the reply and cut the copy short of `at`.
        if self.epoch != epoch || self.len < at {
            return;
        }
        self.state_was_at = self.replaced_state_at(at).or(chunks.iter().any(|it| it.is_state).then_some(end));
        // Such a notice may also have cut it exactly to `at`, which would hide that this append truncates.
        if at < self.len || self.role != Role::Home {
            self.note_cut(epoch, end);
            self.truncate(at);
        }
        self.len = end;
        make_room(&mut self.chunks, chunks.len());
        self.chunks
            .extend(chunks.iter().zip(bytes).map(|(&chunk, bytes)| Held { chunk, bytes: Some(bytes) }));
        self.touch_logged(now);
        self.owe_hint_if_in_memory_only();
        self.confirmed = now;
    }

    /// The handle of `epoch` has repeated `chunks`, which are now its own even if its successor appended them.
    pub(super) fn repeat(&mut self, epoch: Stamp, at: u32, chunks: &[ChunkRef], bytes: Vec<B>) {
        let end = at + chunks.iter().map(|chunk| chunk.blocks).sum::<u32>();
        if self.len_after_cut_in(epoch).is_some_and(|len| len < end) {
            self.earlier_cut = (epoch, end);
        }
        self.attach(chunks, bytes);
    }

    /// The directory has `chunks` at `at`, and no more if they `end_it`. The notice of that change may have been lost.
    pub(super) fn cut_what_contradicts(&mut self, at: u32, chunks: &[ChunkRef], end_it: bool) {
        let before = self.prefix(at).count();
        let is_aligned = self.chunks[..before].iter().map(|held| held.chunk.blocks).sum::<u32>() <= at;
        let agrees = self.chunks[before..].iter().zip(chunks).all(|(held, chunk)| held.chunk == *chunk);
        let len = match is_aligned && agrees {
            true if end_it => at + chunks.iter().map(|chunk| chunk.blocks).sum::<u32>(),
            true => self.len,
            false => at,
        };
        // Only a successor can have made that change.
        if len < self.len {
            self.demote(self.as_of, len, self.role != Role::Spare);
        }
    }

    /// Gives bytes to `chunks`, where it lists them.
    pub(super) fn attach(&mut self, chunks: &[ChunkRef], bytes: Vec<B>) {
        let mut next = 0;
        for (chunk, bytes) in chunks.iter().zip(bytes) {
            if let Some(found) = self.chunks[next..].iter().position(|held| held.chunk.id == chunk.id) {
                self.set_bytes(next + found, Some(bytes));
                next += found + 1;
            }
        }
    }

    pub(super) fn demote(&mut self, as_of: Stamp, blocks: u32, needed: bool) {
        self.truncate(blocks);
        self.as_of = as_of;
        self.role = if needed { Role::Needed } else { Role::Spare };
    }

    fn learn_standing(&mut self, now: Time, me: NodeId, as_of: Stamp, session: &Session) {
        let is_needed = session.holders.iter().any(|holder| holder.node == me && holder.needed);
        self.role = match (session.home == me, is_needed) {
            (true, _) => Role::Home,
            (false, true) => Role::Needed,
            (false, false) => Role::Spare,
        };
        self.has_been_home |= session.home.key == me.key;
        self.owe_hint_if_in_memory_only();
        (self.retention, self.is_recovered) = (session.retention, session.is_recovered);
        self.attached_to = session.attached_to.clone();
        self.others_needed = session.holders.iter().any(|holder| holder.needed);
        self.as_of = as_of;
        (self.confirmed, self.last_reply) = (now, as_of);
    }

    /// Otherwise the drives send the hint, and the owner then asks this node.
    fn owe_hint_if_in_memory_only(&mut self) {
        let is_in_memory_only = self.chunks.last().is_some_and(|held| held.chunk.stripe.is_none());
        self.owes_hint |= self.role == Role::Home && is_in_memory_only;
    }

    /// How many of its first chunks `session` has at the same positions, or has replaced. The last may be of another length there.
    fn common_chunks(&self, session: &Session) -> usize {
        let is_same = |(held, chunk): &(&Held<B>, &ChunkRef)| {
            held.chunk.blocks == chunk.blocks && held.chunk.shares_original_with(**chunk)
        };
        let same = self.chunks.iter().zip(&session.chunks).take_while(is_same).count();
        let next = self.chunks.get(same).zip(session.chunks.get(same));
        same + usize::from(next.is_some_and(|(held, chunk)| held.chunk.shares_original_with(*chunk)))
    }

    fn common_blocks(&self, session: &Session) -> u32 {
        let common = self.chunks.iter().zip(&session.chunks).take(self.common_chunks(session));
        common.map(|(held, chunk)| held.chunk.blocks.min(chunk.blocks)).sum()
    }

    fn truncate(&mut self, len: u32) {
        let (mut kept, mut last) = (0, None);
        for chunk in self.prefix(len) {
            (kept, last) = (kept + 1, Some(chunk));
        }
        self.chunks.truncate(kept);
        if let Some(last) = last {
            self.chunks[kept - 1].chunk = last;
        }
        self.len = self.len.min(len);
        self.inherited = self.inherited.min(len);
        self.sources.iter_mut().for_each(|holder| holder.blocks = holder.blocks.min(len));
    }
}

impl<B> Held<B> {
    fn list(&mut self, chunk: ChunkRef) {
        self.bytes.take_if(|_| self.chunk.id != chunk.id);
        self.chunk = chunk;
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ChunkId, Digest, Incarnation, NodeKey};

    use super::*;
    use crate::sessions::{Handoff, Moving};

    #[test]
    fn only_an_engine_s_use_is_reported_and_an_append_makes_that_needless() {
        let node = |key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) };
        let (stamp, seconds) = (|index| Stamp { generation: 1, index }, Duration::from_secs);
        let at = |it| Time(seconds(it));
        let before = Session::new(stamp(1), node(2), Vec::new());
        let moved = Session { home: node(1), epoch: stamp(2), ..before.clone() };
        let mut copy = SessionCopy::<()>::empty();
        copy.adopt(at(10), node(1), stamp(1), &before);
        assert_eq!((copy.usage(at(11)), copy.unreported()), (None, Duration::ZERO));

        copy.touch(at(15));
        assert!(copy.unreported() > seconds(3600) && !copy.usage(at(15)).unwrap().is_at_home);
        copy.adopt(at(20), node(1), stamp(2), &moved);
        let usage = copy.usage(at(21)).unwrap();
        assert!(usage.is_at_home && (seconds(5)..=seconds(6)).contains(&usage.ago), "{usage:?}");

        copy.touch(at(22));
        copy.reported(at(23), seconds(8));
        assert_eq!(copy.unreported(), seconds(7));
        copy.append(at(24), stamp(2), 0, &[], Vec::new());
        copy.touch(at(26));
        assert_eq!(copy.unreported(), seconds(2));
    }

    #[test]
    fn a_handoff_does_not_cover_a_copy_that_has_been_opened_again() {
        let (me, stamp) =
            (NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, |index| Stamp { generation: 1, index });
        let copy = |epoch, role| SessionCopy::<()> { epoch: stamp(epoch), role, ..SessionCopy::empty() };

        let handoff = Handoff::of(me, &copy(1, Role::Home), |_| true);

        assert!(handoff.covers(&copy(1, Role::Needed), |_| true));
        assert!(!handoff.covers(&copy(3, Role::Needed), |_| true));
    }

    #[test]
    fn a_handoff_owes_every_chunk_that_its_sender_has_and_no_other() {
        let me = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let mut copy = SessionCopy { role: Role::Home, ..SessionCopy::empty() };
        let chunks = [1, 2, 3].map(|id| ChunkRef::bare(ChunkId(Digest::from(id)), 2, 2));
        copy.append(Time::default(), copy.epoch, 0, &chunks, vec![(); 3]);
        let has_middle = |held: &Held<()>| held.chunk == chunks[1];

        let handoff = Handoff::of(me, &copy, has_middle);
        let moving = Moving::new(me, Some(handoff.clone()), Time::default());

        assert_eq!((handoff.was_home, handoff.enough), (true, u32::MAX));
        assert_eq!(moving.accounted_for(&chunks, |_| false), 2);
        assert_eq!(moving.accounted_for(&chunks, |id| id == chunks[1].id), 6);
        copy.role = Role::Needed;
        assert!(handoff.covers(&copy, has_middle) && !handoff.covers(&copy, |_| true));
        let handoff = Handoff::of(me, &copy, |_| true);
        assert_eq!((handoff.was_home, handoff.enough), (false, 6));
    }

    #[test]
    fn a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks() {
        let stamp = |index| Stamp { generation: 1, index };
        let append = |copy: &mut SessionCopy<()>, at, blocks: u32| {
            let chunk = ChunkRef::bare(ChunkId(Digest::from(u128::from(blocks))), blocks, blocks);
            copy.append(Time::default(), copy.epoch, at, &[chunk], vec![()]);
        };
        let mut copy =
            SessionCopy { incarnation: stamp(1), epoch: stamp(1), role: Role::Home, ..SessionCopy::empty() };
        append(&mut copy, 0, 6);
        let old = copy.handle();

        let mut only_grown = SessionCopy { epoch: stamp(2), ..copy.clone() };
        append(&mut only_grown, 6, 3);
        assert_eq!(only_grown.blocks_of(&old), 6);

        append(&mut copy, 2, 1);
        let mut cut_by_successor = copy.clone();
        cut_by_successor.demote(stamp(2), 1, false);
        assert_eq!((cut_by_successor.blocks_of(&old), cut_by_successor.len_of(&old)), (1, 3));
        (copy.epoch, copy.truncator_len) = (stamp(2), copy.len);
        append(&mut copy, 3, 3);
        assert_eq!(copy.blocks_of(&old), 3);
        assert_eq!(copy.len_of(&old), 3);

        append(&mut copy, 1, 5);
        assert!(copy.blocks_of(&old) <= 1);
    }
}
