//! Which chain has the blocks of a put, by the key at which that put began.
//!
//! A put that begins a chain needs no link, since the chain is named after its first key. So each key has a link, a
//! chain, or neither, and whichever put gets one first has won the key. A link names no node, and so stays as it is
//! when its chain moves. [`crate::chains`] is the writer's side.
//!
//! A chain that is attached to a session has one more link, at a made-up key in that session's slot. By those a free
//! finds its chains, whether or not the session has a record.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{KeyId, Namespace, ShardConfig, Slot, Stamp};

use super::shared_map::SharedMap;
use crate::Safeguard;

/// The links of one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Links(Arc<BTreeMap<Namespace, SharedMap<KeyId, Link>>>);

/// Says that a put was about to be appended to a chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    /// The chain.
    pub chain: KeyId,
    /// The only epoch of it in which that append could land. For a link from a session, when the attachment was renewed.
    pub epoch: Stamp,
}

/// A request about links.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LinkOp {
    /// Gives a key this link, unless it has a chain, or a link that this does not supersede.
    Claim(KeyId, Link),
    /// Removes exactly these links, whose appends can no longer land and are not listed.
    Remove(Vec<(KeyId, Link)>),
}

impl Links {
    /// The link of `key`.
    pub fn get(&self, namespace: &Namespace, key: KeyId) -> Option<Link> {
        self.0.get(namespace)?.get(&key).copied()
    }

    /// Every link.
    pub fn iter(&self) -> impl Iterator<Item = (&Namespace, KeyId, Link)> {
        self.0
            .iter()
            .flat_map(|(namespace, links)| links.iter().map(move |(key, link)| (namespace, *key, *link)))
    }

    /// Those that [`Self::iter`] gives after the link of `last`.
    pub(super) fn iter_after<'a>(
        &'a self,
        last: Option<&'a (Namespace, KeyId)>,
    ) -> impl Iterator<Item = (&'a Namespace, KeyId, Link)> {
        let first = last.map_or(Unbounded, |(namespace, _)| Included(namespace));
        self.0.range::<Namespace, _>((first, Unbounded)).flat_map(move |(namespace, links)| {
            let from = last.filter(|(it, _)| it == namespace).map_or(Unbounded, |(_, key)| Excluded(*key));
            links.iter_from(from).map(move |(key, link)| (namespace, *key, *link))
        })
    }

    /// Those whose keys fall in `slot`.
    pub(super) fn in_slot(&self, slot: Slot) -> Vec<(Namespace, Link)> {
        let (first, last) = (KeyId::in_slot(slot, 0), KeyId::in_slot(slot, u32::MAX));
        let links = self.0.iter().flat_map(|(namespace, links)| {
            let links = links.iter_from(Included(first)).take_while(move |(key, _)| **key <= last);
            links.map(move |(_, link)| (namespace.clone(), *link))
        });
        links.collect()
    }

    pub(super) fn len(&self) -> usize {
        self.0.values().map(SharedMap::len).sum()
    }

    pub(super) fn insert(&mut self, namespace: &Namespace, key: KeyId, link: Link) {
        Arc::make_mut(&mut self.0).entry(namespace.clone()).or_default().insert(key, link);
    }

    pub(super) fn remove(&mut self, namespace: &Namespace, key: KeyId, link: Link) {
        if self.get(namespace, key).is_some_and(|old| old == link || !Safeguard::RemovalsNameLinks.is_on()) {
            let all = Arc::make_mut(&mut self.0);
            let links = all.get_mut(namespace).expect("it has a link");
            links.remove(&key);
            if links.len() == 0 {
                all.remove(namespace);
            }
        }
    }

    pub(super) fn drop_leaf(&mut self) -> bool {
        let Some(mut last) = Arc::make_mut(&mut self.0).last_entry() else { return false };
        if !last.get_mut().drop_leaf() {
            last.remove();
        }
        true
    }

    pub(super) fn part_for(&self, config: &ShardConfig) -> Self {
        let mut part = Self::default();
        let covered = self.iter().filter(|(_, key, _)| config.covers(key.slot()));
        covered.for_each(|(namespace, key, link)| part.insert(namespace, key, link));
        part
    }
}

impl Link {
    /// Whether it leads to the same chain in no earlier epoch. The chain's home then decides between their puts.
    pub fn supersedes(self, other: Self) -> bool {
        self.chain == other.chain && self.epoch >= other.epoch && Safeguard::ClaimsRenewLinks.is_on()
    }

    /// Whether its chain has ended, given the incarnation that the chain's shard had at `as_of`.
    pub fn is_dangling(self, incarnation: Option<Stamp>, as_of: Stamp) -> bool {
        as_of >= self.epoch && incarnation.is_none_or(|incarnation| incarnation > self.epoch)
    }
}
