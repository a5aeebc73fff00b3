//! The two steps of a handover that are taken in etcd. The state machine asks for each, and is told how it ended.

use std::collections::BTreeMap;
use std::rc::Rc;

use tensorkeel_core::{ShardConfig, ShardId, Swap};

use super::Directory;
use crate::history::Note;

impl Directory {
    pub(super) async fn declare_intent(self: Rc<Self>, shards: Vec<ShardId>) {
        let records = self.catalog.declare_intent(self.links.id(), &shards).await;
        let records =
            records.inspect_err(|error| tracing::warn!(%error, "handovers wait for the metadata store"));
        self.drive(|machine, now| machine.intent_finished(now, records.as_deref().ok()));
    }

    pub(super) async fn swap(self: Rc<Self>, swaps: Vec<Swap>) {
        let records = self.catalog.swap(&swaps).await;
        let records =
            records.inspect_err(|error| tracing::warn!(%error, "sealed shards wait for the metadata store"));
        let records = records.unwrap_or_default();
        for config in swaps.iter().flat_map(|swap| &swap.new).filter(|config| records.contains(config)) {
            tracing::info!(shard = %config.shard, token = ?config.token, backups = ?config.backups, "issued");
        }
        for Swap { old, new } in swaps.iter().filter(|swap| records.contains(&swap.new[0])) {
            if let Some(old) = old.as_ref().filter(|old| old.token.generation < new[0].token.generation) {
                let group: Vec<_> = old.members().collect();
                tracing::warn!(shard = %old.shard, ?group, "a shard was lost with its group, and begins without its sessions");
            }
        }
        self.drive(|machine, now| machine.swap_finished(now, &records));
        self.note_new_shards(&swaps, &records);
    }

    fn note_new_shards(&self, swaps: &[Swap], records: &[ShardConfig]) {
        let mut gained = BTreeMap::<_, Vec<_>>::new();
        for Swap { old, new } in swaps.iter().filter(|swap| records.contains(&swap.new[0])) {
            if let Some(old) = old.as_ref().filter(|old| old.owner != new[0].owner) {
                gained.entry(old.owner).or_default().push(old.shard);
            }
        }
        let takeovers = self.machine().takeovers();
        let planned = self.noted_takeovers.replace(takeovers) == takeovers;
        for (from, shards) in gained {
            self.history.note(Note::Adopted { shards, from, planned });
        }
    }
}
