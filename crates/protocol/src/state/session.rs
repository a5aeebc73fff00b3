//! One session's record in the directory.

use std::num::NonZeroU64;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkRef, KeyId, NodeId, Stamp};

use super::{AttachedTo, ShardTime};

/// Which blocks a session has, who may append to it, and where copies may be.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session {
    /// When it was created.
    pub incarnation: Stamp,
    /// When it was last opened or moved.
    pub epoch: Stamp,
    /// The epoch of its last truncate, if any. Whatever a later epoch listed is still a prefix of it.
    pub truncated_in: Stamp,
    /// Its length at the end of that epoch, once that has come. Those blocks are still a prefix of it too.
    pub truncator_len: u32,
    /// The only node that may append.
    pub home: NodeId,
    /// The sum of the chunks' blocks.
    pub len: u32,
    /// How many of its first blocks it was forked with, or as a chain has inherited.
    pub inherited: u32,
    /// Its blocks.
    pub chunks: Vec<ChunkRef>,
    /// Other nodes that took a copy, the latest last. They may have evicted it or died since.
    pub holders: Vec<Holder>,
    /// The move under way.
    pub moving: Option<Move>,
    /// For how long it is kept.
    pub retention: Retention,
    /// When that was last set, or else its incarnation.
    pub retained_at: Stamp,
    /// For a chain that has been put for a session, that session.
    pub attached_to: Option<Arc<AttachedTo>>,
    /// The chain from which it inherited, if it is one itself.
    pub origin: Option<Origin>,
    /// When it was last opened, appended to or given a retention, or a later use that has been reported.
    pub used: ShardTime,
    /// It comes from one backup of a lost shard, and nothing has adopted it. No use lengthens its lifetime.
    pub is_recovered: bool,
}

/// A digest of a chain's name and incarnation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin(pub(super) NonZeroU64);

impl Origin {
    /// As a number.
    pub fn get(self) -> u64 {
        self.0.get()
    }

    /// That of the chain `head`. The name is a hash already.
    pub fn of(head: KeyId, incarnation: Stamp) -> Self {
        let digest = head.0 ^ incarnation.index ^ u64::from(incarnation.generation) << u32::BITS;
        Self(NonZeroU64::new(digest).unwrap_or(NonZeroU64::MIN))
    }
}

/// A node other than the home that took a copy of a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// Who.
    pub node: NodeId,
    /// How many of the session's present blocks that copy listed.
    pub blocks: u32,
    /// It was the home or stands in for one that was, and no home since has reported that it holds everything.
    pub needed: bool,
}

/// A move that has begun and not ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// When it began.
    pub id: Stamp,
    /// Where it goes.
    pub target: NodeId,
    /// Appends are held off.
    pub frozen: bool,
}

impl Session {
    pub(crate) fn new(now: Stamp, home: NodeId, chunks: Vec<ChunkRef>) -> Self {
        let len = chunks.iter().map(|chunk| chunk.blocks).sum();
        Self {
            incarnation: now,
            epoch: now,
            truncated_in: Stamp::default(),
            truncator_len: 0,
            home,
            len,
            inherited: len,
            chunks,
            holders: Vec::new(),
            moving: None,
            retention: Retention::default(),
            retained_at: now,
            origin: None,
            attached_to: None,
            used: ShardTime::default(),
            is_recovered: false,
        }
    }

    /// Whether `node` is its home or a holder, and so will be told when it is freed.
    pub fn involves(&self, node: NodeId) -> bool {
        self.home == node || self.holders.iter().any(|holder| holder.node == node)
    }

    /// The index of its first chunk that it did not inherit.
    pub fn first_own(&self) -> usize {
        prefix(self.chunks.iter().copied(), self.inherited).count()
    }

    /// Whether exactly `chunks` stand at position `at`.
    pub(super) fn has_at(&self, at: u32, chunks: &[ChunkRef]) -> bool {
        let mut position = 0;
        let before = self.chunks.iter().take_while(|chunk| {
            let starts_before = position < at;
            position += if starts_before { chunk.blocks } else { 0 };
            starts_before
        });
        let first = before.count();
        position == at && self.chunks[first..].starts_with(chunks)
    }

    /// Notes that `node` lists all the present blocks.
    pub(super) fn add_holder(&mut self, node: NodeId, needed: bool) {
        let was_needed = self.holders.iter().any(|holder| holder.node == node && holder.needed);
        self.remove_holder(node);
        self.holders.push(Holder { node, blocks: self.len, needed: needed || was_needed });
    }

    /// Removes `node` and its earlier lives. A later life stays: `node` may be a dead home or a late sender.
    pub(super) fn remove_holder(&mut self, node: NodeId) {
        self.holders
            .retain(|holder| holder.node.key != node.key || holder.node.incarnation > node.incarnation);
    }
}

/// The chunks that make up the first `blocks` blocks of `chunks`.
pub fn prefix(chunks: impl IntoIterator<Item = ChunkRef>, mut blocks: u32) -> impl Iterator<Item = ChunkRef> {
    chunks.into_iter().map_while(move |chunk| {
        let taken = chunk.blocks.min(blocks);
        blocks -= taken;
        (taken > 0).then_some(chunk.front(taken))
    })
}
