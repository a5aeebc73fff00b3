//! Which other holders this node has given up on for now, and which it tries last.
//!
//! A process that is silent or has refused is passed over for a while. But that ends, and so may the process. So a
//! failure is also held against its node, whatever the incarnation, until that gives a receipt.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::weights::{PlacementGroup, PlacementGroupId};
use tensorkeel_core::{NodeId, NodeKey};
use tensorkeel_protocol::saving::Hosts;
use tokio::time::Instant;

/// The processes that are silent, and the nodes that have given no receipt.
pub(super) struct Partners {
    /// How long one may be silent, and for how long one is shunned.
    grace: Duration,
    /// Those that have missed every ping since then.
    silent_since: BTreeMap<NodeId, Instant>,
    /// Those that have answered the last round of pings.
    heard: BTreeSet<NodeId>,
    shunned_until: BTreeMap<NodeId, Instant>,
    /// The bytes of the smallest placement group for which each has had no room, and until when that is believed.
    no_room: BTreeMap<NodeId, (u64, Instant)>,
    /// When each node last failed, unless it has given any receipt since.
    failed_at: BTreeMap<NodeKey, Instant>,
    /// The same for each placement group, since a node may manage small ones and never a large one.
    failures: BTreeMap<PlacementGroupId, BTreeMap<NodeKey, Failures>>,
    /// The placement groups of which too few copies count.
    short_since: BTreeMap<PlacementGroupId, Instant>,
}

struct Failures {
    first: Instant,
    last: Instant,
}

impl Partners {
    pub(super) fn new(grace: Duration) -> Self {
        let (silent_since, heard, shunned_until, no_room, failed_at, failures, short_since) =
            Default::default();
        Self { grace, silent_since, heard, shunned_until, no_room, failed_at, failures, short_since }
    }

    /// Takes in a round of pings. One that has answered counts again at once, unless it is shunned.
    pub(super) fn note_pings(&mut self, asked: Vec<NodeId>, silent: BTreeSet<NodeId>) {
        let now = Instant::now();
        self.heard = asked.into_iter().filter(|id| !silent.contains(id)).collect();
        self.silent_since.retain(|id, _| silent.contains(id));
        self.shunned_until.retain(|_, until| now < *until);
        self.no_room.retain(|_, (_, until)| now < *until);
        for id in silent {
            self.silent_since.entry(id).or_insert(now);
        }
    }

    /// Takes in which placement groups are `short` of a copy, and which others may need a receipt yet.
    pub(super) fn note_needs(
        &mut self,
        short: &BTreeSet<PlacementGroupId>,
        others: &BTreeSet<PlacementGroupId>,
    ) {
        // What happened before a copy was lost says nothing about its holder's return.
        self.failures
            .retain(|id, _| others.contains(id) || (short.contains(id) && self.short_since.contains_key(id)));
        self.short_since.retain(|id, _| short.contains(id));
        for &id in short {
            self.short_since.entry(id).or_insert_with(Instant::now);
        }
    }

    pub(super) fn note_receipt(&mut self, placement_group: PlacementGroupId, holder: NodeKey) {
        self.failed_at.remove(&holder);
        self.failures.entry(placement_group).or_default().remove(&holder);
    }

    /// Returns whether `holder` has by now failed this placement group for all of its grace.
    pub(super) fn note_failure(&mut self, placement_group: PlacementGroupId, holder: NodeKey) -> bool {
        let now = Instant::now();
        self.failed_at.insert(holder, now);
        let of_nodes = self.failures.entry(placement_group).or_default();
        let failures = of_nodes.entry(holder).or_insert(Failures { first: now, last: now });
        failures.last = now;
        now - failures.first >= self.grace
    }

    /// Sorts `placement_groups` by how long they have waited for a try, and otherwise keeps their order.
    ///
    /// One that fits nowhere has a node passed over for others too, so it must not always be the first.
    pub(super) fn take_turns(&self, placement_groups: &mut [PlacementGroupId]) {
        placement_groups.sort_by_cached_key(|id| {
            self.failures.get(id).and_then(|of_nodes| of_nodes.values().map(|it| it.last).max())
        });
    }

    /// Passes over `holder` for a while. Returns whether that is new.
    pub(super) fn shun(&mut self, holder: NodeId) -> bool {
        self.shunned_until.insert(holder, Instant::now() + self.grace).is_none()
    }

    /// Passes over `holder` for a while, for placement groups as large as this one. Returns whether that is new.
    pub(super) fn note_no_room(&mut self, placement_group: &PlacementGroup, holder: NodeId) -> bool {
        let bytes = bytes_of(placement_group);
        let (least, _) = self.no_room.entry(holder).or_insert((u64::MAX, Instant::now() + self.grace));
        std::mem::replace(least, bytes.min(*least)) > bytes
    }

    /// `hosts` without those that have no room for `placement_group`. The copies that they hold still count.
    pub(super) fn with_room<'a>(&self, hosts: &'a Hosts, placement_group: &PlacementGroup) -> Cow<'a, Hosts> {
        let bytes = bytes_of(placement_group);
        let full = self
            .no_room
            .iter()
            .filter(|(id, (least, _))| *least <= bytes && !placement_group.holders.contains(id));
        let full = BTreeSet::from_iter(full.map(|(&id, _)| id));
        if full.is_empty() { Cow::Borrowed(hosts) } else { Cow::Owned(hosts.clone().without(&full)) }
    }

    /// Those that are neither counted nor chosen.
    pub(super) fn given_up(&self) -> BTreeSet<NodeId> {
        let lost = self.silent_since.iter().filter(|(_, since)| since.elapsed() >= self.grace);
        lost.chain(&self.shunned_until).map(|(&id, _)| id).collect()
    }

    pub(super) fn heard(&self) -> BTreeSet<NodeId> {
        self.heard.clone()
    }

    /// The nodes to try last for `placement_group`, the one that has failed latest at the very end.
    ///
    /// A listed holder probably has the bytes. It has its grace, from when a copy ceased to count.
    pub(super) fn failed(&self, placement_group: &PlacementGroup) -> Vec<NodeKey> {
        let mut failed_at = self.failed_at.clone();
        for (&key, failures) in self.failures.get(&placement_group.id).into_iter().flatten() {
            failed_at.entry(key).or_insert(failures.last);
        }
        let overdue = self.short_since.get(&placement_group.id).filter(|it| it.elapsed() >= self.grace);
        let is_listed = |key: &NodeKey| placement_group.holders.iter().any(|id| id.key == *key);
        failed_at.retain(|key, at| !is_listed(key) || overdue.is_some_and(|since| *at >= *since));
        let mut failed = Vec::from_iter(failed_at.keys().copied());
        failed.sort_by_key(|key| failed_at[key]);
        failed
    }
}

fn bytes_of(placement_group: &PlacementGroup) -> u64 {
    placement_group.files().map(|blob| blob.len).sum()
}
