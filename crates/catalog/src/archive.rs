//! Deleted versions that have left their model's record, each under a key of its own.
//!
//! A key is written in the transaction in which its version leaves the record, and is never removed. So one who reads
//! the record and then the key misses no deletion, and a write that finds the record unchanged has missed none since.

use bytes::Bytes;
use tensorkeel_core::weights::{Model, ModelName, Moment, Retirement, VersionName};

use crate::etcd::kv::{Compare, Op, Txn};
use crate::keys::{decode, encode};
use crate::model_record::{decode_model, encode_model};
use crate::{Catalog, Result};

/// etcd allows 128 operations in a request.
const VERSIONS_PER_TXN: usize = 100;

impl Catalog {
    /// `model`, which has been read as the record of `name`, with what is archived of `versions`.
    pub async fn with_archived(
        &self,
        name: &ModelName,
        model: &Model,
        versions: &[VersionName],
    ) -> Result<Model> {
        let mut model = model.clone();
        for versions in versions.chunks(VERSIONS_PER_TXN) {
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

    /// Archives the versions of `known` that a restore has forgotten, so that their names take no other contents.
    pub(crate) async fn archive_forgotten(&self, name: &ModelName, known: &Model) -> Result<()> {
        let key = self.keys.model(name);
        // Each round archives some, or has lost to another write of the record.
        loop {
            let record = self.get(key.clone()).await?;
            let model = record.as_ref().map_or(Ok(Model::default()), decode_model)?;
            let whole = self.with_archived(name, &model, &model.archived_since(known)).await?;
            let forgotten =
                whole.archived_since(known).into_iter().filter(|it| !model.aliases.contains_key(it));
            let archive = |version| {
                let retirement = Retirement { manifest: known.meaning_of(&version)?, at: Moment::default() };
                Some(Op::put(self.keys.retirement(name, &version), encode(&retirement)))
            };
            let mut writes = Vec::from_iter(forgotten.filter_map(archive).take(VERSIONS_PER_TXN));
            if writes.is_empty() {
                return Ok(());
            }
            let next = Model { generation: model.generation + 1, ..model };
            writes.push(Op::put(key.clone(), encode_model(name, &next)));
            let unchanged = Compare::modified_at(key.clone(), record.map_or(0, |it| it.mod_revision));
            self.transact(vec![Txn::when([unchanged], writes, []).into()]).await?;
        }
    }

    /// The keys and values that must be written with `after`, if that is stored in place of `before`.
    pub(crate) fn archived(&self, name: &ModelName, before: &Model, after: &Model) -> Vec<(Bytes, Bytes)> {
        let gone = before.retirements().filter(|(version, _)| !after.retired.contains_key(version));
        gone.map(|(version, retirement)| (self.keys.retirement(name, version), encode(&retirement))).collect()
    }
}
