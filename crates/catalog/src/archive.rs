//! Deleted versions that have left their model's record, each under a key of its own.
//!
//! A key is written in the transaction in which its version leaves the record, and is never removed. So one who reads
//! the record and then the key misses no deletion, and a write that finds the record unchanged has missed none since.

use bytes::Bytes;
use tensorkeel_core::weights::{Model, ModelName, VersionName};

use crate::etcd::kv::Op;
use crate::keys::{decode, encode};
use crate::{Catalog, Result};

/// etcd allows 128 operations in a request.
const READS_PER_TXN: usize = 100;

impl Catalog {
    /// `model`, which has been read as the record of `name`, with what is archived of `versions`.
    pub async fn with_archived(
        &self,
        name: &ModelName,
        model: &Model,
        versions: &[VersionName],
    ) -> Result<Model> {
        let mut model = model.clone();
        for versions in versions.chunks(READS_PER_TXN) {
            let reads = versions.iter().map(|version| Op::get(self.keys.retirement(name, version)));
            for record in self.transact(reads.collect()).await?.records {
                model.recall(self.keys.retired_name(&record)?.1, decode(&record)?);
            }
        }
        Ok(model)
    }

    /// Whether the store, whose record of `name` is `model`, has all that `earlier` says.
    pub(crate) async fn has_kept(&self, name: &ModelName, model: &Model, earlier: &Model) -> Result<bool> {
        Ok(self.with_archived(name, model, &model.archived_since(earlier)).await?.follows(earlier))
    }

    /// The keys and values that must be written with `after`, if that is stored in place of `before`.
    pub(crate) fn archived(&self, name: &ModelName, before: &Model, after: &Model) -> Vec<(Bytes, Bytes)> {
        let gone = before.retirements().filter(|(version, _)| !after.retired.contains_key(version));
        gone.map(|(version, retirement)| (self.keys.retirement(name, version), encode(&retirement))).collect()
    }
}
