//! An owner's hints with their checksums, and the rules by which publishers' updates change them.

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{NodeId, Slot};
use tensorkeel_protocol::state::Hint;

use super::hint_table::HintTable;
use super::message::{Checksum, Pair, Parcel, Total, Update};
use super::shard_map::ShardMap;

/// The numbers of a shard of records and a shard of keys.
type Numbers = (usize, usize);

/// What is known about one [`HintTable`], which only this may change.
#[derive(Default)]
pub(super) struct Ledger {
    shards: ShardMap,
    /// Those that are zero are left out.
    sums: HashMap<Numbers, u64>,
    /// The digests of the restatements under way.
    restated: HashMap<Numbers, Vec<u64>>,
    /// The latest epoch in which each shard's records were published, by its first slot.
    epochs: HashMap<Slot, u64>,
    /// The number of each publisher's last parcel.
    last_parcels: HashMap<NodeId, u64>,
}

/// Where a parcel stands among those of its publisher.
pub(super) enum Order {
    Next,
    AfterGap,
    Outdated,
}

impl Ledger {
    /// Goes by `shards` from now on.
    pub(super) async fn follow(&mut self, table: &HintTable, shards: ShardMap) {
        if !std::mem::replace(&mut self.shards, shards).is_cut_like(&self.shards) {
            (self.sums, self.restated) = Default::default();
            let count = |hint: Hint| {
                self.add_to_sum(hint, hint.digest());
                true
            };
            table.retain((Slot(0), Slot(u32::MAX)), count).await;
        }
        if self.last_parcels.len() > self.shards.len() {
            self.last_parcels.retain(|node, _| self.shards.is_owner(*node));
        }
    }

    pub(super) fn note(&mut self, parcel: &Parcel) -> Order {
        let last = self.last_parcels.entry(parcel.from).or_default();
        if parcel.number <= *last {
            return Order::Outdated;
        }
        if std::mem::replace(last, parcel.number) == parcel.previous { Order::Next } else { Order::AfterGap }
    }

    /// Returns the pair that has to be stated again, if `update` shows one.
    pub(super) async fn apply(&mut self, table: &HintTable, me: NodeId, update: &Update) -> Option<Pair> {
        match *update {
            Update::Add(hint) => self.insert(table, hint),
            Update::Remove(hint) if table.remove(hint) => self.add_to_sum(hint, hint.digest().wrapping_neg()),
            Update::Remove(_) => {}
            Update::Total(ref total) => {
                total.records.iter().for_each(|&(first, epoch)| _ = self.note_epoch(first, epoch))
            }
            Update::Restate(hint) => {
                self.insert(table, hint);
                self.restated.entry(self.numbers(hint)).or_default().push(hint.digest());
            }
            Update::Check(ref checksum) => return self.check(table, me, checksum).await,
        }
        None
    }

    pub(super) fn agrees_with(&self, me: NodeId, total: &Total) -> bool {
        let records = || total.records.iter().map(|(first, _)| self.shards.number_at(*first));
        let pairs = self.shards.owned_by(me).flat_map(|keys| records().map(move |records| (records, keys)));
        pairs.filter_map(|pair| self.sums.get(&pair).copied()).fold(0, u64::wrapping_add) == total.sum
    }

    /// Drops the hints of the shards that others own, except those that are `wanted`. Returns whether there are such.
    pub(super) async fn drop_foreign(
        &mut self,
        table: &HintTable,
        me: NodeId,
        wanted: impl Fn(Slot) -> bool,
    ) -> bool {
        let foreign =
            self.sums.keys().map(|(_, keys)| *keys).filter(|keys| self.shards.owner(*keys) != Some(me));
        let (kept, dropped): (HashSet<_>, _) =
            foreign.partition(|keys| self.shards.len() == 0 || wanted(self.shards.span(*keys).0));
        for &keys in &dropped {
            table.retain(self.shards.span(keys), |_| false).await;
        }
        self.sums.retain(|(_, keys), _| !dropped.contains(keys));
        self.restated.retain(|(_, keys), _| !dropped.contains(keys));
        !kept.is_empty()
    }

    async fn check(&mut self, table: &HintTable, me: NodeId, checksum: &Checksum) -> Option<Pair> {
        let &Checksum { pair, epoch, sum, ends_restatement } = checksum;
        // Whichever of the two has missed a split or a takeover will hear of it, and the checks go on.
        let numbers = (self.shards.number_of(pair.records)?, self.shards.number_of(pair.keys)?);
        let restated = self.restated.remove(&numbers).unwrap_or_default();
        let is_latest = self.note_epoch(pair.records.0, epoch);
        let agrees = self.sums.get(&numbers).copied().unwrap_or(0) == sum;
        if agrees || !is_latest || self.shards.owner(numbers.1) != Some(me) {
            return None;
        }
        if !ends_restatement {
            return Some(pair);
        }
        // If a part of the restatement was lost, the next check asks for another.
        if restated.iter().copied().fold(0, u64::wrapping_add) == sum {
            let restated = HashSet::from_iter(restated);
            table
                .retain(pair.keys, |hint| self.numbers(hint) != numbers || restated.contains(&hint.digest()))
                .await;
            self.sums.remove(&numbers);
            self.sums.extend((sum != 0).then_some((numbers, sum)));
        }
        None
    }

    /// Returns whether no later one has published that shard's records.
    fn note_epoch(&mut self, first: Slot, epoch: u64) -> bool {
        let latest = self.epochs.entry(first).or_default();
        *latest = epoch.max(*latest);
        *latest == epoch
    }

    fn insert(&mut self, table: &HintTable, hint: Hint) {
        if table.insert(hint) {
            self.add_to_sum(hint, hint.digest());
        }
    }

    fn add_to_sum(&mut self, hint: Hint, difference: u64) {
        let numbers = self.numbers(hint);
        let sum = self.sums.entry(numbers).or_default();
        *sum = sum.wrapping_add(difference);
        if *sum == 0 {
            self.sums.remove(&numbers);
        }
    }

    fn numbers(&self, hint: Hint) -> Numbers {
        (self.shards.number_at(hint.place.record.slot()), self.shards.number_at(hint.key.slot()))
    }
}
