//! Notes each token as etcd announces it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use tokio::time::{Duration, sleep, timeout};

use super::stage::{Stage, TIMEOUT, host_of};
use crate::record::Issue;

pub(super) async fn watch(stage: Arc<Stage>) {
    let (mut hosts, mut born, mut latest) = (HashMap::new(), HashMap::new(), HashMap::new());
    let mut is_draining = BTreeMap::new();
    let mut updates = stage.catalog.watch();
    while let Some(update) = updates.next().await {
        let seen = stage.now();
        update.forgotten.iter().for_each(|key| _ = is_draining.remove(key));
        for member in update.members {
            is_draining.insert(member.id.key, member.draining);
            hosts.extend(host_of(member.name.as_str()).map(|host| (member.id.key, host)));
            born.entry(member.id).or_insert(seen);
        }
        for config in update.shards {
            // After an outage the watch repeats itself.
            if latest.insert(config.shard, config.clone()).is_some_and(|known| known == config) {
                continue;
            }
            let member =
                |id: tensorkeel_core::NodeId| Some((*hosts.get(&id.key)?, *born.get(&id).unwrap_or(&0)));
            let staying = is_draining.iter().filter(|(_, is_draining)| !**is_draining);
            stage.record.lock().tokens.push(Issue {
                seen,
                slots: config.shard.0.0..=config.last.0,
                generation: config.token.generation,
                epoch: config.token.epoch,
                group: config.members().filter_map(member).collect(),
                members: is_draining.len(),
                staying: staying.filter_map(|(key, _)| hosts.get(key).copied()).collect(),
            });
        }
    }
}

/// A watch may lag. This returns once the record has every shard's current token, or a later one.
pub(super) async fn catch_up(stage: &Stage) -> Result<()> {
    let caught_up = async {
        for config in stage.catalog.watch().next().await.unwrap_or_default().shards {
            let covers =
                |issue: &Issue| issue.slots.contains(&config.shard.0.0) && issue.epoch >= config.token.epoch;
            while !stage.record.lock().tokens.iter().any(covers) {
                sleep(Duration::from_millis(10)).await;
            }
        }
    };
    timeout(TIMEOUT, caught_up).await.context("etcd did not tell of its tokens")
}
