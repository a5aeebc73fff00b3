//! Blocks that were stored without a session: which version each key has, and who holds it.
//!
//! A key has a record for exactly as long as somebody holds it, so the first version wins until its last
//! holder has let go. Each holding carries a ticket. A node's changes may commit in any order, and the ticket
//! keeps a late one from undoing a newer one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::{Namespace, NodeId, ShardConfig, Slot, Version};

use crate::Safeguard;

/// The most holders that a listing names. A popular prompt has hundreds.
const MAX_LISTED: usize = 4;

/// The keys of one shard.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keys {
    /// A request that was made before a split names keys of both halves.
    slots: RangeInclusive<Slot>,
    records: BTreeMap<KeyId, Record>,
    /// How many keys each node holds.
    holdings: BTreeMap<NodeId, u64>,
}

/// A namespace and a key in 128 bits, ordered by slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId {
    slot: Slot,
    rest: [u8; 12],
}

/// Counts the times that one process has taken a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// One node's copy of a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holding {
    /// Who has it.
    pub node: NodeId,
    /// Since when.
    pub ticket: Ticket,
}

/// A key's version, and its holders in the order in which they came.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// The first that was committed.
    pub version: Version,
    /// The length of its bytes.
    pub len: u32,
    /// Never empty.
    pub holders: SmallVec<[Holding; 1]>,
}

/// A request about keys.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyOp {
    /// What the sender has taken or let go. The reply has a [`Standing`] for each.
    Change(Vec<KeyChange>),
    /// This process is proved dead, and holds nothing.
    Purge(NodeId),
}

/// A change to what the sender holds.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyChange {
    /// The key.
    pub key: KeyId,
    /// Which of the sender's holdings.
    pub ticket: Ticket,
    /// What it holds, or `None` if it has let go.
    pub claim: Option<KeyClaim>,
}

/// The block that a node holds under a key.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyClaim {
    /// It becomes the key's version, unless another is still held.
    pub version: Version,
    /// The length of its bytes.
    pub len: u32,
    /// Holders of another version that the sender found dead, silent or without the block.
    pub ousts: Vec<Holding>,
}

/// How a key stands for the sender of a change.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// The sender is listed under that ticket.
    Held {
        /// The holder that came just before it.
        after: Option<NodeId>,
    },
    /// It is not, and these are the latest of those that are.
    Taken(Record),
    /// Nobody holds it.
    Vacant,
    /// It belongs to another shard, so the change did nothing.
    Elsewhere,
}

impl Keys {
    pub(super) fn new() -> Self {
        Self { slots: Slot(0)..=Slot(u32::MAX), records: BTreeMap::new(), holdings: BTreeMap::new() }
    }

    /// The key's version and its latest holders, which spreads a popular block's readers over its copies.
    pub fn listing(&self, key: KeyId) -> Option<Record> {
        let record = self.records.get(&key)?;
        let latest = &record.holders[record.holders.len().saturating_sub(MAX_LISTED)..];
        Some(Record { holders: latest.into(), ..*record })
    }

    /// Every record.
    pub fn iter(&self) -> impl Iterator<Item = (KeyId, &Record)> {
        self.records.iter().map(|(key, record)| (*key, record))
    }

    /// Every node that holds anything.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holdings.keys().copied()
    }

    pub(super) fn len(&self) -> usize {
        self.records.len()
    }

    pub(super) fn apply(&mut self, from: NodeId, op: &KeyOp) {
        match op {
            KeyOp::Change(changes) => changes.iter().for_each(|change| self.change(from, change)),
            KeyOp::Purge(node) if self.holdings.remove(node).is_some() => self.records.retain(|_, record| {
                record.holders.retain(|holding| holding.node != *node);
                !record.holders.is_empty()
            }),
            KeyOp::Purge(_) => {}
        }
    }

    pub(super) fn standing(&self, from: NodeId, change: &KeyChange) -> Standing {
        if !self.slots.contains(&change.key.slot) {
            return Standing::Elsewhere;
        }
        let holders = self.records.get(&change.key).map_or(&[][..], |record| &record.holders);
        match holders.iter().position(|holding| *holding == Holding { node: from, ticket: change.ticket }) {
            Some(place) => Standing::Held { after: holders[..place].last().map(|holding| holding.node) },
            None => self.listing(change.key).map_or(Standing::Vacant, Standing::Taken),
        }
    }

    pub(super) fn part_for(&self, config: &ShardConfig) -> Self {
        let slots = config.shard.0..=config.last;
        let records: BTreeMap<_, _> =
            self.records.range(KeyId::all_in(config)).map(|(key, record)| (*key, record.clone())).collect();
        let mut holdings = BTreeMap::new();
        for holding in records.values().flat_map(|record| &record.holders) {
            *holdings.entry(holding.node).or_default() += 1;
        }
        Self { slots, records, holdings }
    }

    fn change(&mut self, node: NodeId, KeyChange { key, ticket, claim }: &KeyChange) {
        if !self.slots.contains(&key.slot) {
            return;
        }
        let mine = Holding { node, ticket: *ticket };
        let Some(KeyClaim { version, len, ousts }) = claim else {
            return self.unlist(*key, |holding| {
                *holding == mine || (holding.node == node && !Safeguard::ReleasesNameTickets.is_on())
            });
        };
        // A node has one block for a key, so an older holding of its own is one whose release is on its way.
        self.unlist(*key, |holding| {
            ousts.contains(holding) || (holding.node == node && holding.ticket < *ticket)
        });
        let vacant = || Record { version: *version, len: *len, holders: SmallVec::new() };
        let record = self.records.entry(*key).or_insert_with(vacant);
        let is_same = record.version == *version || !Safeguard::OneVersionForEachKey.is_on();
        if is_same && record.holders.iter().all(|holding| holding.node != node) {
            record.holders.push(mine);
            *self.holdings.entry(node).or_default() += 1;
        }
    }

    fn unlist(&mut self, key: KeyId, is_over: impl Fn(&Holding) -> bool) {
        let Entry::Occupied(mut record) = self.records.entry(key) else { return };
        for holding in record.get().holders.iter().filter(|holding| is_over(holding)) {
            match self.holdings.get_mut(&holding.node) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.holdings.remove(&holding.node)),
            }
        }
        record.get_mut().holders.retain(|holding| !is_over(holding));
        if record.get().holders.is_empty() {
            record.remove();
        }
    }
}

impl KeyId {
    /// The id of `key` in `namespace`.
    pub fn of(namespace: &Namespace, key: &[u8]) -> Self {
        let [rest @ .., _, _, _, _] = Version::of(namespace, key, &[]).0.0;
        Self { slot: Slot::of(namespace, key), rest }
    }

    /// Where it falls among the shards.
    pub fn slot(self) -> Slot {
        self.slot
    }

    /// The ids that a shard covers.
    pub fn all_in(config: &ShardConfig) -> RangeInclusive<Self> {
        Self { slot: config.shard.0, rest: [0; 12] }..=Self { slot: config.last, rest: [u8::MAX; 12] }
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ConfigId, Digest, Incarnation, NodeKey, ShardId, Token};

    use super::*;

    fn node(number: u64) -> NodeId {
        NodeId { key: NodeKey(number), incarnation: Incarnation(1) }
    }

    fn claim(slot: u32, ticket: u64, bytes: &[u8]) -> KeyChange {
        let claim = KeyClaim { version: Version(Digest::of(bytes)), len: 1, ousts: Vec::new() };
        KeyChange { claim: Some(claim), ..release(slot, ticket) }
    }

    fn release(slot: u32, ticket: u64) -> KeyChange {
        KeyChange { key: KeyId { slot: Slot(slot), rest: [0; 12] }, ticket: Ticket(ticket), claim: None }
    }

    fn commit(keys: &mut Keys, from: u64, change: KeyChange) -> Standing {
        keys.apply(node(from), &KeyOp::Change(vec![change.clone()]));
        keys.standing(node(from), &change)
    }

    #[test]
    fn a_version_stands_until_its_last_holder_lets_go() {
        let mut keys = Keys::new();
        assert_eq!(commit(&mut keys, 1, claim(0, 1, b"first")), Standing::Held { after: None });
        assert_eq!(commit(&mut keys, 2, claim(0, 1, b"first")), Standing::Held { after: Some(node(1)) });
        commit(&mut keys, 1, release(0, 1));

        assert!(matches!(commit(&mut keys, 3, claim(0, 1, b"second")), Standing::Taken(_)));
        keys.apply(node(3), &KeyOp::Purge(node(2)));
        assert_eq!(keys, Keys::new());
        assert_eq!(commit(&mut keys, 3, claim(0, 2, b"second")), Standing::Held { after: None });
    }

    #[test]
    fn a_late_change_does_not_undo_a_newer_one() {
        let mut keys = Keys::new();
        commit(&mut keys, 1, claim(0, 1, b"evicted"));

        assert_eq!(commit(&mut keys, 1, claim(0, 2, b"again")), Standing::Held { after: None });
        commit(&mut keys, 1, release(0, 1));
        commit(&mut keys, 1, claim(0, 1, b"evicted"));

        assert_eq!(keys.standing(node(1), &claim(0, 2, b"again")), Standing::Held { after: None });
    }

    #[test]
    fn of_two_rivals_who_oust_the_same_holder_only_the_first_wins() {
        let mut keys = Keys::new();
        commit(&mut keys, 1, claim(0, 7, b"lost"));
        let ousting = |bytes| {
            let mut change = claim(0, 1, bytes);
            change.claim.as_mut().unwrap().ousts = vec![Holding { node: node(1), ticket: Ticket(7) }];
            change
        };

        assert_eq!(commit(&mut keys, 2, ousting(b"one")), Standing::Held { after: None });
        assert!(matches!(commit(&mut keys, 3, ousting(b"two")), Standing::Taken(_)));
        assert!(keys.holders().eq([node(2)]));
    }

    #[test]
    fn a_half_takes_no_key_of_the_other_half() {
        let mut whole = Keys::new();
        commit(&mut whole, 1, claim(10, 1, b"low"));
        commit(&mut whole, 2, claim(11, 1, b"high"));
        let token = Token { generation: 1, epoch: 2, config: ConfigId(0) };
        let config = ShardConfig {
            shard: ShardId(Slot(0)),
            last: Slot(10),
            token,
            owner: node(1),
            backups: SmallVec::new(),
        };

        let mut lower = whole.part_for(&config);

        assert_eq!(commit(&mut lower, 3, claim(11, 1, b"rival")), Standing::Elsewhere);
        assert_eq!((lower.len(), Vec::from_iter(lower.holders())), (1, vec![node(1)]));
    }
}
