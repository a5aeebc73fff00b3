//! Keeping only the last versions of a model, on disks and in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use futures::future::try_join_all;
use tensorkeel_core::engine::{ModelsRequest, Request, Response, Rollout, WeightsRequest, WeightsResponse};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Name, Result};

use crate::Client;
use crate::connection::{Effect, answered};

/// How often in a row a prune may find that the model has changed.
const RACES: u32 = 64;
const NODES_AT_ONCE: usize = 32;

impl Client {
    /// Deletes the saved versions before the last `keep_last`, oldest first, and returns them.
    ///
    /// It spares those that an alias names, and those that any node has, or may have, open or rolled out. A version of
    /// which no running host shows some file is neither counted nor deleted. After a timeout, a repeat does the rest.
    pub async fn prune(&self, model: &str, keep_last: NonZeroU32) -> Result<Vec<VersionName>> {
        let (name, mut deleted, mut races): (ModelName, _, _) = (model.parse()?, Vec::new(), 0);
        let client = self.for_one_call();
        'reading: while races < RACES {
            races += 1;
            let question = Request::Weights(WeightsRequest::Prunable(name.clone(), keep_last));
            let (generation, unused) = answered!(
                client.call(question, Effect::Reads).await?,
                Response::Weights(WeightsResponse::Prunable(generation, unused)) => (generation, unused)
            )?;
            // Each deletion applies only if nothing but the one before it has changed the model.
            for (version, generation) in unused.into_iter().zip((generation..).map(Some)) {
                let delete =
                    ModelsRequest::Delete { model: name.clone(), version: version.clone(), generation };
                match client.call(Request::Models(delete), Effect::Writes).await {
                    Ok(Response::Generation(_)) | Err(Error::Miss(_) | Error::Conflict(_)) => {
                        continue 'reading;
                    }
                    response => answered!(response?, Response::Done => deleted.push(version))?,
                }
                races = 0;
            }
            return Ok(deleted);
        }
        Err(Error::Unconfirmed(format!("the record of {name} keeps changing")))
    }

    /// Withdraws from each of `nodes` all versions but `current`, its last `keep_last - 1` others, and those that an alias names.
    ///
    /// A version that is newer than `current` goes only if it was [in use](Self::versions_in_use) `before` the rollout.
    pub async fn withdraw_older(
        &self,
        model: &str,
        current: &VersionName,
        keep_last: NonZeroU32,
        nodes: &[Name],
        before: &BTreeSet<VersionName>,
    ) -> Result<Vec<Rollout>> {
        let name: ModelName = model.parse()?;
        let record = self.models().await?.remove(&name).unwrap_or_default();
        let mut users = BTreeMap::<_, Vec<Name>>::new();
        for few in nodes.chunks(NODES_AT_ONCE) {
            let questions = Vec::from_iter(few.chunks(1).map(|node| self.versions_in_use(model, node)));
            for (in_use, node) in try_join_all(questions).await?.into_iter().zip(few) {
                users.entry(in_use).or_default().push(node.clone());
            }
        }
        let is_newer = |version: &VersionName| record.saved_in.get(version) > record.saved_in.get(current);
        let mut surplus = BTreeMap::<_, Vec<Name>>::new();
        for (in_use, nodes) in users {
            let mut theirs = record.clone();
            theirs.versions.retain(|it, _| in_use.contains(it) && (before.contains(it) || !is_newer(it)));
            // It may be an old version to which the nodes go back.
            theirs.saved_in.insert(current.clone(), u64::MAX);
            for version in theirs.superseded(keep_last) {
                surplus
                    .entry((record.saved_in.get(&version), version))
                    .or_default()
                    .extend_from_slice(&nodes);
            }
        }
        let mut withdrawals = Vec::new();
        for ((_, version), nodes) in surplus {
            withdrawals.push(self.withdraw(model, version.as_str(), &nodes).await?);
        }
        Ok(withdrawals)
    }

    /// The versions that have been rolled out for at least `age` on one of `nodes`, all of which must answer.
    pub async fn versions_declared_for(
        &self,
        model: &str,
        nodes: &[Name],
        age: Duration,
    ) -> Result<BTreeSet<VersionName>> {
        let request = WeightsRequest::DeclaredFor(model.parse()?, nodes.to_vec(), age);
        let response = self.call(Request::Weights(request), Effect::Reads).await?;
        answered!(response, Response::Weights(WeightsResponse::InUse(versions)) => versions)
    }

    /// The versions that are open or rolled out on those of `nodes` that answer.
    pub async fn versions_in_use(&self, model: &str, nodes: &[Name]) -> Result<BTreeSet<VersionName>> {
        let request = WeightsRequest::InUse(model.parse()?, nodes.to_vec());
        let response = self.call(Request::Weights(request), Effect::Reads).await?;
        answered!(response, Response::Weights(WeightsResponse::InUse(versions)) => versions)
    }
}
