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

/// What the nodes of crowded index entries have yet to hear: each such key, and whether its lookup leaves them out.
pub(super) type Crowding = BTreeMap<NodeId, Vec<(KeyId, bool)>>;

impl PrefixIndex {
    pub(super) fn add(&mut self, key: KeyId, node: NodeId, epoch: u64, news: &mut Crowding) {
        let hints = self.0.entry(key).or_default();
        match hints.iter_mut().find(|hint| hint.node == node) {
            Some(known) => known.epoch = epoch,
            None => hints.push(Hint { node, epoch }),
        }
        let is_news =
            |hint: &Hint| hints.len() == MAX_NAMED + 1 || hints.len() > MAX_NAMED && hint.node == node;
        for (place, hint) in hints.iter().enumerate().filter(|(_, hint)| is_news(hint)) {
            news.entry(hint.node).or_default().push((key, place >= MAX_NAMED));
        }
    }

    pub(super) fn remove(&mut self, key: KeyId, node: NodeId, news: &mut Crowding) {
        if let Some(hints) = self.0.get_mut(&key) {
            thin_out(key, hints, |it| it == node, news);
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

    pub(super) fn forget_nodes(&mut self, is_lost: impl Fn(NodeId) -> bool, news: &mut Crowding) {
        self.0.retain(|key, hints| {
            thin_out(*key, hints, &is_lost, news);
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

/// Removes the hints of the nodes that are lost. Those who are named in their places are told so.
fn thin_out(
    key: KeyId,
    hints: &mut SmallVec<[Hint; 1]>,
    is_lost: impl Fn(NodeId) -> bool,
    news: &mut Crowding,
) {
    let still_named = hints.iter().take(MAX_NAMED).filter(|hint| !is_lost(hint.node)).count();
    hints.retain(|hint| !is_lost(hint.node));
    for hint in hints.iter().take(MAX_NAMED).skip(still_named) {
        news.entry(hint.node).or_default().push((key, false));
    }
}
