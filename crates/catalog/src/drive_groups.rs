//! The groups of the disk tier: one record for each stripe, which every node watches.

use tensorkeel_core::{DriveGroup, Stripe};

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, encode};
use crate::{Catalog, Result};

impl Catalog {
    /// The group of `stripe` as it stands.
    pub async fn drive_group(&self, stripe: Stripe) -> Result<DriveGroup> {
        let reply = self.transact(vec![Op::get(self.keys.drive_group(stripe))]).await?;
        reply.records.last().map_or(Ok(deleted_by(reply.revision)), group_in)
    }

    /// Records `group`, or deletes the record if that has no holders, unless it has changed since `group.epoch`.
    /// Returns the group as it stands afterwards.
    pub async fn swap_drive_group(&self, stripe: Stripe, group: &DriveGroup) -> Result<DriveGroup> {
        let key = self.keys.drive_group(stripe);
        let write = match group.holders.is_empty() {
            true => Op::delete(key.clone()),
            false => Op::put(key.clone(), encode(group)),
        };
        let swap = Txn::when([Compare::modified_at(key.clone(), group.epoch as i64)], [write], []);
        let reply = self.transact(vec![swap.into(), Op::get(key)]).await?;
        reply.records.last().map_or(Ok(deleted_by(reply.revision)), group_in)
    }
}

pub(crate) fn group_in(record: &KeyValue) -> Result<DriveGroup> {
    Ok(DriveGroup { epoch: record.mod_revision as u64, ..decode(record)? })
}

pub(crate) fn deleted_by(revision: i64) -> DriveGroup {
    DriveGroup { epoch: revision as u64, ..DriveGroup::default() }
}
