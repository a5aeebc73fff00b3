//! What residency promises, judged by the arena, the log and the simulator's own lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::SessionId;
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::residency::Class;

use super::arena::{Logged, footprint};
use super::node::{CAPACITY_BYTES, Waiter};
use super::{Fleet, STEP};
use crate::{Interleaving, Promise, Violation};

/// The longest waits that the documents allow.
const URGENT_WAIT: Duration = Duration::from_secs(5);
const BACKGROUND_WAIT: Duration = Duration::from_millis(200);
/// Once a reservation has waited this long, later and smaller ones may leave it what is free, while sessions move.
const OVERDUE: Duration = Duration::from_secs(1);
/// For how long before a reservation a peer must have had capacity, and a session must have been idle, to count.
const NOTICE: Duration = Duration::from_secs(1);
/// A peer with a tenth of its memory available takes a session of this size.
const SMALL_SESSION_BYTES: u64 = CAPACITY_BYTES / 32;
/// How often a session may move between two calls.
const MAX_HOPS: u32 = 2;

impl Fleet {
    /// Judges what residency has just done on a node. Returns those for which it has evicted only copies.
    pub(super) fn check_log(&mut self, index: usize) -> Result<Vec<u64>, Violation> {
        let (mut asker, mut askers, mut judged) = (None, Vec::new(), BTreeSet::new());
        for logged in self.nodes[index].log.take() {
            let (chunk, bytes, was_pinned) = match logged {
                Logged::Dropped { chunk, bytes, was_pinned } => (chunk, bytes, was_pinned),
                Logged::Attempt(number) => {
                    asker = Some(number);
                    continue;
                }
                Logged::Compacted => {
                    self.reach(true, Interleaving::Compacted);
                    continue;
                }
            };
            let (node, asker) = (&self.nodes[index], asker.expect("only a reservation evicts"));
            let (known, waiter) = (&node.entries[&chunk], &node.waiters[&asker]);
            let is_only_copy = known.is_only_copy();
            self.note(format_args!(
                "{index} evicts {chunk:?} of {bytes} for {asker}, only copy: {is_only_copy}"
            ));
            Promise::Pinned.require(!was_pinned && known.class() != Class::Pinned, || {
                format!("{index} evicted {chunk:?}")
            })?;
            if is_only_copy {
                Promise::OnlyCopies.require(waiter.claim.is_urgent && !waiter.has_left.get(), || {
                    format!("{index} evicted {chunk:?} for {asker}, which nobody waits for")
                })?;
                // Its first chain and its first session are judged apart.
                let is_first = judged.insert((asker, known.was_put)) && known.class() != Class::Unwritten;
                let alternative = is_first.then(|| self.alternative(index, waiter, known.was_put)).flatten();
                Promise::OnlyCopies.require(alternative.is_none(), || {
                    format!("{index} evicted {chunk:?} for {asker}, and could have moved {alternative:?}")
                })?;
            }
            self.reach(is_only_copy, Interleaving::OnlyCopyEvicted);
            askers.extend(is_only_copy.then_some(asker));
            let node = &mut self.nodes[index];
            node.evicted_bytes += bytes;
            node.entries.entry(chunk).and_modify(|known| known.is_resident = false);
            node.waiters.entry(asker).and_modify(|it| it.lost_bytes += if is_only_copy { bytes } else { 0 });
        }
        Ok(askers)
    }

    /// Those for which only copies have just been evicted have their memory, or lack only a hole that is large enough.
    pub(super) fn check_losses(
        &self,
        index: usize,
        askers: &[u64],
        granted: &[u64],
    ) -> Result<(), Violation> {
        let node = &self.nodes[index];
        let taken: u64 = granted.iter().map(|number| node.waiters[number].claim.bytes).sum();
        let is_short = |asker: &&u64| node.free_bytes() + taken < node.waiters[*asker].claim.bytes;
        let short = askers.iter().filter(|asker| !granted.contains(asker)).find(is_short);
        Promise::OnlyCopies
            .require(short.is_none(), || format!("{index} evicted only copies for {short:?}, and not enough"))
    }

    pub(super) fn note_outcome(&mut self, waiter: &Waiter, is_granted: bool) {
        self.reach(is_granted && waiter.since < self.now, Interleaving::GrantedAfterWait);
        self.reach(waiter.has_left.get(), Interleaving::CallerLeaves);
        self.reach(!is_granted && waiter.lost_bytes > 0, Interleaving::PinsSplitEveryHole);
    }

    pub(super) fn check_migration(&self, index: usize, session: &SessionId) -> Result<(), Violation> {
        let is_pinned = self.nodes[index].copies.get(session).is_some_and(|copy| copy.class == Class::Pinned);
        Promise::Pinned.require(!is_pinned, || format!("{index} moves {session} away"))?;
        // A former home may name it for the chunks that it shares with a fork. That moves nothing.
        let hops =
            self.hops.get(session).copied().filter(|_| self.homes.get(session) == Some(&index)).unwrap_or(0);
        Promise::Progress.require(hops < MAX_HOPS, || format!("{session} goes back and forth"))
    }

    /// What must hold of a node whenever it has nothing to do.
    pub(super) fn check_node(&mut self, index: usize) -> Result<(), Violation> {
        let is_migrating = self.is_migrating(index);
        let (node, now) = (&mut self.nodes[index], self.now);
        let is_ample = node.residency.available_bytes() >= CAPACITY_BYTES / 10;
        node.ample_since = is_ample.then(|| node.ample_since.unwrap_or(now));
        let is_vacant = node.residency.available_bytes() >= CAPACITY_BYTES / 3;
        node.vacant_since = is_vacant.then(|| node.vacant_since.unwrap_or(now));
        for (number, waiter) in &node.waiters {
            let bound = if waiter.claim.is_urgent { URGENT_WAIT } else { BACKGROUND_WAIT };
            let is_due_in_time = node.poll_at.is_some_and(|at| at <= waiter.since + bound + STEP);
            Promise::Progress.require(is_due_in_time, || format!("{number} waits too long on {index}"))?;
            let lens =
                Vec::from_iter(waiter.chunks.iter().flat_map(|spec| spec.blocks.iter().map(|it| it.len)));
            node.arena.watch(false);
            let fits = node.arena.reserve(&lens).is_ok();
            node.arena.watch(true);
            let is_ahead = |it: &Waiter| {
                it.claim.is_urgent && it.claim.bytes > waiter.claim.bytes && it.since + OVERDUE <= now
            };
            let yields = is_migrating && node.waiters.range(..number).any(|(_, earlier)| is_ahead(earlier));
            Promise::Progress.require(!fits || yields || node.poll_at <= Some(now + STEP), || {
                format!("{number} sleeps on {index}, and would fit")
            })?;
        }
        // Counting is slow, and an error would stay.
        if self.counter.is_multiple_of(32) { self.check_accounts(index) } else { Ok(()) }
    }

    pub(super) fn unpin(&mut self, number: u64) -> Result<(), Violation> {
        let pin = self.pins.remove(&number).expect("a pin ends once");
        for (chunk, _) in &pin.chunks {
            self.nodes[pin.node].entries.entry(chunk.id()).and_modify(|known| known.unpinned = self.now);
        }
        let moved = pin.chunks.iter().find(|(chunk, place)| place_of(chunk) != *place);
        Promise::Pinned.require(moved.is_none(), || format!("{moved:?} was moved under its reader"))
    }

    pub(super) fn require_rest(&self) -> Result<(), Violation> {
        Promise::Progress.require(self.events.is_empty(), || format!("it never rests: {:?}", self.events))?;
        (0..self.nodes.len()).try_for_each(|node| self.check_accounts(node))
    }

    pub(super) fn require_empty(&self) -> Result<(), Violation> {
        self.nodes.iter().try_for_each(|node| {
            let is_empty =
                node.arena.usage().used_bytes == 0 && node.residency.available_bytes() == CAPACITY_BYTES;
            Promise::NoLeak.require(is_empty, || format!("memory is left: {:?}", node.arena))
        })
    }

    fn check_accounts(&self, index: usize) -> Result<(), Violation> {
        let node = &self.nodes[index];
        let resident = || node.entries.values().filter(|known| known.is_resident);
        let mut sizes =
            BTreeMap::from_iter(resident().map(|known| (known.spec.id, footprint(known.spec.blocks.iter()))));
        for (chunk, _) in self.pins.values().filter(|pin| pin.node == index).flat_map(|pin| &pin.chunks) {
            sizes.entry(chunk.id()).or_insert_with(|| footprint(&chunk.infos()));
        }
        let spare_bytes: u64 =
            resident().filter(|it| it.class() < Class::Primary).map(|it| it.spec.bytes()).sum();
        // A spare that is often read by key no longer counts as one.
        let counted = node.residency.table.spare_bytes();
        let spare_bytes = if self.load.has_keys { spare_bytes.min(counted) } else { spare_bytes };
        let (figures, used_bytes) = (node.residency.figures(), node.arena.usage().used_bytes);
        let theirs = [used_bytes, counted, figures.evicted_bytes, figures.waiters];
        let ours = [sizes.values().sum(), spare_bytes, node.evicted_bytes, node.waiters.len() as u64];
        Promise::Accounted.require(theirs == ours, || format!("{index} counts {theirs:?}, and has {ours:?}"))
    }

    /// A small, idle session and a peer that would have taken it, all the while that `waiter` has been there.
    fn alternative(&self, index: usize, waiter: &Waiter, for_chain: bool) -> Option<(SessionId, usize)> {
        let (node, is_long_ago) = (&self.nodes[index], |time| time + NOTICE < waiter.since);
        let is_willing = |peer: &usize| {
            self.nodes[*peer].ample_since.is_some_and(is_long_ago)
                && node.unheard.get(peer).copied().is_none_or(is_long_ago)
        };
        let is_vacant = |peer: usize| self.nodes[peer].vacant_since.is_some_and(is_long_ago);
        let peers = (0..self.nodes.len()).filter(|peer| *peer != index && self.load.may_migrate);
        let peer = peers.filter(is_willing).max_by_key(|peer| is_vacant(*peer))?;
        let mut sessions = BTreeMap::<_, Vec<_>>::new();
        for known in node
            .entries
            .values()
            .filter(|it| it.is_resident && it.is_only_copy() && it.class() != Class::Pinned)
        {
            sessions.entry(&known.last_user).or_default().push(known);
        }
        let pinned = self.pins.values().filter(|pin| pin.node == index).flat_map(|pin| &pin.chunks);
        let pinned = BTreeSet::from_iter(pinned.map(|(chunk, _)| chunk.id()));
        let used =
            |id: &SessionId| node.copies.get(id)?.uses.iter().copied().rfind(|time| is_long_ago(*time));
        let (session, _) = sessions.iter().find(|(id, entries)| {
            let Some(copy) = node.copies.get(id).filter(|copy| copy.class == Class::Primary) else {
                return false;
            };
            // Blocks that were put may go before older ones, and so do not make another session idle.
            let busier = sessions.keys().filter(|other| other.as_chain().is_none() && used(other) > used(id));
            copy.uses.last().into_iter().chain([&copy.refused]).all(|time| is_long_ago(*time))
                && (is_vacant(peer) || !for_chain && entries.iter().all(|it| !it.was_put))
                && busier.count() * 2 >= sessions.len()
                && entries.iter().map(|it| it.spec.bytes()).sum::<u64>() <= SMALL_SESSION_BYTES
                && entries.iter().all(|it| {
                    it.classes.len() == 1 && is_long_ago(it.unpinned) && !pinned.contains(&it.spec.id)
                })
                && self.moves.values().all(|it| *it.session != ***id)
        })?;
        Some(((*session).clone(), peer))
    }
}

pub(super) fn place_of(chunk: &Chunk) -> [u64; 2] {
    [0, chunk.len() - 1].map(|block| chunk.offset(block))
}
