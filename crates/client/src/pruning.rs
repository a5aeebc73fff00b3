//! Keeping only the last versions of a model, on disks and in memory.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use tensorkeel_core::engine::{ModelsRequest, Request, Response, Rollout, WeightsRequest, WeightsResponse};
use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Error, Name, Result};

use crate::Client;
use crate::connection::{Effect, answered};

/// How often in a row a prune may find that the model has changed.
const RACES: u32 = 64;

impl Client {
    /// Deletes the saved versions before the last `keep_last`, oldest first, and returns them.
    ///
    /// It spares those that an alias names, and those that are open or rolled out on a node that answers. Lost
    /// versions are neither counted nor deleted. The timeout applies to each step.
    pub async fn prune(&self, model: &str, keep_last: NonZeroU32) -> Result<Vec<VersionName>> {
        let (name, mut deleted, mut races): (ModelName, _, _) = (model.parse()?, Vec::new(), 0);
        'reading: while races < RACES {
            races += 1;
            // These may be slow, so the record is read after them.
            let (lost, in_use) = futures::try_join!(self.lost_versions(), self.in_use(&name, None))?;
            let model = self.models().await?.remove(&name);
            let mut model = model.ok_or_else(|| Error::Miss(format!("there is no model called {name}")))?;
            model.versions.retain(|_, upload| !lost.contains(upload));
            let unused = model.superseded(keep_last).into_iter().filter(|it| !in_use.contains(it));
            // Each deletion applies only if nothing but the one before it has changed the model.
            for (version, generation) in unused.zip((model.generation..).map(Some)) {
                let delete =
                    ModelsRequest::Delete { model: name.clone(), version: version.clone(), generation };
                match self.call(Request::Models(delete), Effect::Writes).await {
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

    /// Withdraws from `nodes` all versions but `current`, the last `keep_last - 1` others, and those that an alias names.
    pub async fn withdraw_older(
        &self,
        model: &str,
        current: &VersionName,
        keep_last: NonZeroU32,
        nodes: &[Name],
    ) -> Result<Vec<Rollout>> {
        let name = model.parse()?;
        let (mut models, in_use) = futures::try_join!(self.models(), self.in_use(&name, Some(nodes)))?;
        let mut record = models.remove(&name).unwrap_or_default();
        record.versions.retain(|version, _| in_use.contains(version));
        // It may be an old version to which the nodes go back.
        record.saved_in.insert(current.clone(), u64::MAX);
        let mut withdrawals = Vec::new();
        for version in record.superseded(keep_last) {
            withdrawals.push(self.withdraw(model, version.as_str(), nodes).await?);
        }
        Ok(withdrawals)
    }

    async fn in_use(&self, model: &ModelName, nodes: Option<&[Name]>) -> Result<BTreeSet<VersionName>> {
        let request = WeightsRequest::InUse(model.clone(), nodes.map(<[_]>::to_vec));
        let response = self.call(Request::Weights(request), Effect::Reads).await?;
        answered!(response, Response::Weights(WeightsResponse::InUse(versions)) => versions)
    }
}
