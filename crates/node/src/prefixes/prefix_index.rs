//! An owner's hints: which nodes have a session that is indexed at a key.
//!
//! They are neither logged nor replicated. A wrong one costs a question and a lost one a miss. A node's hints
//! are dropped when its link breaks and a shard's when it changes hands, and in both cases they are sent again.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tensorkeel_core::{KeyId, NodeId, ShardConfig};

/// The most nodes that a lookup names. With any further one, the index entry is crowded.
const MAX_NAMED: usize = 4;

/// For each index entry its nodes, the earliest first.
#[derive(Default)]
pub(super) struct PrefixIndex(BTreeMap<KeyId, SmallVec<[Hint; 1]>>);

struct Hint {
    node: NodeId,
    /// The shard's epoch, as the node knew it.
    epoch: u64,
}

impl PrefixIndex {
    /// Returns the nodes that have yet to hear that `key` is crowded.
    pub(super) fn add(&mut self, key: KeyId, node: NodeId, epoch: u64) -> Vec<NodeId> {
        let hints = self.0.entry(key).or_default();
        match hints.iter_mut().find(|hint| hint.node == node) {
            Some(known) => known.epoch = epoch,
            None => hints.push(Hint { node, epoch }),
        }
        match hints.len().saturating_sub(MAX_NAMED) {
            0 => Vec::new(),
            1 => self.all(key),
            _ => vec![node],
        }
    }

    pub(super) fn remove(&mut self, key: KeyId, node: NodeId) {
        if let Some(hints) = self.0.get_mut(&key) {
            hints.retain(|hint| hint.node != node);
            if hints.is_empty() {
                self.0.remove(&key);
            }
        }
    }

    /// The nodes to ask about `key`, and whether there are others.
    pub(super) fn get(&self, key: KeyId) -> (SmallVec<[NodeId; 1]>, bool) {
        let hints = self.0.get(&key).map_or(&[][..], |hints| hints);
        (hints.iter().take(MAX_NAMED).map(|hint| hint.node).collect(), hints.len() > MAX_NAMED)
    }

    /// Those too that a lookup leaves out.
    pub(super) fn all(&self, key: KeyId) -> Vec<NodeId> {
        self.0.get(&key).into_iter().flatten().map(|hint| hint.node).collect()
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn forget_nodes(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        self.0.retain(|_, hints| {
            hints.retain(|hint| !is_lost(hint.node));
            !hints.is_empty()
        });
    }

    /// Another node owns `shard`. Hints for a later epoch stay, since their senders may know better.
    pub(super) fn forget_shard(&mut self, shard: &ShardConfig) {
        let is_emptied = |_: &KeyId, hints: &mut SmallVec<[Hint; 1]>| {
            hints.retain(|hint| hint.epoch > shard.token.epoch);
            hints.is_empty()
        };
        self.0.extract_if(KeyId::all_in(shard), is_emptied).for_each(drop);
    }
}
