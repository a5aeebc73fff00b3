//! Removing members that are silent and keep nothing.
//!
//! Every node takes a member's removal as proof of its death, and silence is none. That is safe because of what is checked
//! here: no shard's record names the member at that moment, and without a record of its own it can never take a shard.

use std::collections::BTreeSet;

use tensorkeel_core::weights::PlacementGroup;
use tensorkeel_core::{Member, Name, NodeId, NodeKey, ShardConfig};

use crate::backup::under;
use crate::drive_groups::group_in;
use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, encode};
use crate::{Catalog, Result};

/// On fewer hosts a shard may go on without a backup. Only an operator can make a cluster that small.
const MIN_HOSTS: usize = 3;
/// Each takes two deletions, a write and a read, of the 128 operations that etcd allows.
const EXPIRED_PER_TXN: usize = 24;

impl Catalog {
    /// Removes some of the `silent` processes that no shard, drive group or saved copy depends on, and returns those.
    ///
    /// It removes none if such a record or a member changes meanwhile.
    pub async fn expire(&self, silent: &BTreeSet<NodeId>) -> Result<Vec<Member>> {
        let keys = &self.keys;
        let prefixes = [keys.map(), keys.all_placement_groups()];
        let reply = self.transact(prefixes.clone().map(Op::get_prefix).into()).await?;
        let members = under(&reply.records, keys.members()).map(decode).collect::<Result<_>>()?;
        let due = expirable(members, silent, &self.keepers(&reply.records)?);
        if due.is_empty() {
            return Ok(due);
        }
        // Another's removal of a member shows too, by the signature that it leaves in the map.
        let unchanged = prefixes.map(|it| Compare::none_after(it, reply.revision));
        let removals = due.iter().flat_map(|it| self.removal(it.id.key));
        let removals = removals.chain(due.iter().map(|it| Op::put(keys.expired(it.id.key), encode(it))));
        let remove = Txn::when(unchanged.into_iter().chain(self.is_still_member()), removals, []);
        let checks = due.iter().map(|it| Op::get(keys.member(it.id.key)));
        let left = self.transact([remove.into()].into_iter().chain(checks).collect()).await?.records;
        Ok(due.into_iter().filter(|it| left.iter().all(|left| left.key != keys.member(it.id.key))).collect())
    }

    /// The nodes that an expiry or a restore has removed, and that nobody has forgotten. They may still have blocks.
    pub async fn departed(&self) -> Result<BTreeSet<Name>> {
        let reads = [self.keys.all_expired(), self.keys.all_absent()].map(Op::get_prefix);
        self.transact(reads.into()).await?.records.iter().map(|it| Ok(decode::<Member>(it)?.name)).collect()
    }

    /// The nodes that `records` name, in whichever life: a later one may have that one's checkpoints and files.
    fn keepers(&self, records: &[KeyValue]) -> Result<BTreeSet<NodeKey>> {
        let mut keepers = BTreeSet::new();
        for record in under(records, self.keys.shards()) {
            keepers.extend(decode::<ShardConfig>(record)?.members().map(|it| it.key));
        }
        for record in under(records, self.keys.drive_groups()) {
            keepers.extend(group_in(record)?.holders);
        }
        for record in under(records, self.keys.all_placement_groups()) {
            keepers.extend(decode::<PlacementGroup>(record)?.holders.iter().map(|it| it.key));
        }
        Ok(keepers)
    }
}

fn expirable(members: Vec<Member>, silent: &BTreeSet<NodeId>, keepers: &BTreeSet<NodeKey>) -> Vec<Member> {
    // An operator's drain must outlast the repair of the host, however long that takes.
    let is_due = |it: &Member| {
        silent.contains(&it.id)
            && !keepers.contains(&it.id.key)
            && (!it.draining || it.stopping || it.tainted)
    };
    let (mut due, staying): (Vec<_>, Vec<_>) = members.into_iter().partition(is_due);
    let mut hosts =
        BTreeSet::from_iter(staying.into_iter().filter(Member::may_keep_shards).map(|it| it.host));
    due.retain(|it| it.transient || hosts.len() >= MIN_HOSTS || !hosts.insert(it.host.clone()));
    due.truncate(EXPIRED_PER_TXN);
    due
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Incarnation;

    use super::*;

    #[test]
    fn keepers_drained_hosts_and_the_last_three_stay_however_silent_they_are() {
        let member =
            |name: char| Member::new(Name::new(&name.to_string()).unwrap(), Incarnation(1), String::new());
        let mut all = Vec::from_iter("abcdefg".chars().map(member));
        (all[4].draining, all[5].draining, all[5].stopping, all[6].transient) = (true, true, true, true);
        let expired = |first_silent: usize, keeper: usize| {
            let silent = all[first_silent..].iter().map(|it| it.id).collect();
            String::from_iter(
                expirable(all.clone(), &silent, &[all[keeper].id.key].into())
                    .iter()
                    .map(|it| it.name.as_str()),
            )
        };

        assert_eq!([expired(3, 0), expired(3, 3), expired(1, 0)], ["dfg", "fg", "dfg"]);
    }

    #[test]
    fn a_machine_that_only_a_taint_has_drained_expires() {
        let member = Member::new(Name::new("a").unwrap(), Incarnation(1), String::new());
        let gone = Member { draining: true, tainted: true, transient: true, ..member };

        assert_eq!(expirable(vec![gone.clone()], &[gone.id].into(), &BTreeSet::new()), [gone]);
    }
}
