//! Shard records: the first and the last step of a handover.

use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, ShardConfig, ShardId, Swap};

use crate::etcd::kv::{Compare, Op, Txn};
use crate::history::NOTE_TIMEOUT;
use crate::keys::{decode, encode, encode_plain};
use crate::{Catalog, CatalogError, Result};

/// Each shard costs a write and a read, and etcd allows 128 operations along any path of a transaction.
const SHARDS_PER_TXN: usize = 48;

impl Catalog {
    /// Records that `node` sets out to take `shards`, and returns their current records, in shard order.
    ///
    /// It is a real write, so success shows that the store can commit before anything is sealed.
    pub async fn declare_intent(&self, node: NodeId, shards: &[ShardId]) -> Result<Vec<ShardConfig>> {
        let mut ops = vec![Op::put(self.keys.intent(node.key), encode_plain(&(node, shards)))];
        let mut current = BTreeMap::new();
        let mut batches = shards.chunks(SHARDS_PER_TXN);
        let first = batches.next().unwrap_or_default();
        for batch in std::iter::once(first).chain(batches) {
            self.apply_and_read(std::mem::take(&mut ops), batch, &mut current).await?;
        }
        Ok(current.into_values().collect())
    }

    /// Tries each swap on its own, and returns the records of all the new shards as they stand afterwards,
    /// in shard order. A swap succeeded if they hold its configurations.
    ///
    /// Tokens only rise, so no record returns to an old value, and a late repeat of a swap changes nothing.
    pub async fn swap(&self, swaps: &[Swap]) -> Result<Vec<ShardConfig>> {
        let mut current = BTreeMap::new();
        let (mut ops, mut batch) = (Vec::new(), Vec::new());
        for swap in swaps {
            // etcd refuses a transaction that might write one key twice.
            let repeats = swap.new.iter().any(|config| batch.contains(&config.shard));
            if repeats || batch.len() + swap.new.len() > SHARDS_PER_TXN {
                self.apply_and_read(std::mem::take(&mut ops), &batch, &mut current).await?;
                batch.clear();
            }
            ops.push(self.swap_op(swap)?);
            batch.extend(swap.new.iter().map(|config| config.shard));
        }
        if !ops.is_empty() {
            self.apply_and_read(ops, &batch, &mut current).await?;
        }
        Ok(current.into_values().collect())
    }

    fn swap_op(&self, swap: &Swap) -> Result<Op> {
        let first = swap.new.first().ok_or_else(|| CatalogError::Invalid("a swap writes no shard".into()))?;
        let key = self.keys.shard(first.shard);
        let unchanged = match &swap.old {
            Some(old) => Compare::value(key, encode(old)),
            None => Compare::modified_at(key, 0),
        };
        let puts = swap.new.iter().map(|config| Op::put(self.keys.shard(config.shard), encode(config)));
        // Others take a member that has expired for dead, although it may run. So it must never own a shard.
        Ok(Txn::when([unchanged].into_iter().chain(self.is_still_member()), puts, []).into())
    }

    async fn apply_and_read(
        &self,
        mut ops: Vec<Op>,
        shards: &[ShardId],
        current: &mut BTreeMap<ShardId, ShardConfig>,
    ) -> Result<()> {
        ops.extend(shards.iter().map(|&shard| Op::get(self.keys.shard(shard))));
        let records = self.transact(ops).await?.records;
        let newest = records.iter().map(|record| record.mod_revision).max();
        self.await_note(newest.unwrap_or(0), NOTE_TIMEOUT).await?;
        for record in records {
            let config: ShardConfig = decode(&record)?;
            current.insert(config.shard, config);
        }
        Ok(())
    }
}
