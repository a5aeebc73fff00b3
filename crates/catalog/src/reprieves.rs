//! Versions that a prune has spared only because nodes were silent.
//!
//! A node removes a version's *reprieve* before it opens that version. So whoever has denied using it since the reprieve
//! was written, or has joined since, does not use it for as long as that stands, and may fall silent without keeping it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tensorkeel_core::Name;
use tensorkeel_core::weights::{ModelName, Upload, UploadId, VersionName};

use crate::etcd::kv::{Compare, Op, Txn};
use crate::horizons::WRITES_PER_TXN;
use crate::keys::{decode_plain, encode_plain};
use crate::{Catalog, Result};

/// Who may still use a version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reprieve {
    model: ModelName,
    upload: UploadId,
    /// The version's name.
    pub version: VersionName,
    /// `None` stands for everybody, until the members have been asked with this in place.
    pub users: Option<BTreeSet<Name>>,
    #[serde(skip)]
    revision: i64,
}

impl Reprieve {
    /// The first one of `upload`.
    pub fn of(upload: &Upload) -> Self {
        let (model, version) = (upload.model.clone(), upload.version.clone());
        Self { model, upload: upload.id, version, users: None, revision: 0 }
    }
}

impl Catalog {
    /// The reprieves of a model's versions. Two readings are equal only if nothing was written in between.
    pub async fn reprieves(&self, name: &ModelName) -> Result<BTreeMap<UploadId, Reprieve>> {
        let mut reprieves = BTreeMap::new();
        for record in self.transact(vec![Op::get_prefix(self.keys.reprieves())]).await?.records {
            let reprieve = Reprieve { revision: record.mod_revision, ..decode_plain(&record)? };
            reprieves.extend((reprieve.model == *name).then_some((reprieve.upload, reprieve)));
        }
        Ok(reprieves)
    }

    /// Writes each that has not changed since it was read.
    pub async fn write_reprieves(&self, reprieves: &[Reprieve]) -> Result<()> {
        let write = |it: &Reprieve| {
            let key = self.keys.reprieve(it.upload);
            Txn::when([Compare::modified_at(key.clone(), it.revision)], [Op::put(key, encode_plain(it))], [])
                .into()
        };
        for batch in reprieves.chunks(WRITES_PER_TXN) {
            self.transact(batch.iter().map(write).collect()).await?;
        }
        Ok(())
    }

    /// It is not signed, since a full etcd takes nothing but deletions, and lookups must go on there.
    pub async fn remove_reprieves(&self, uploads: &[UploadId]) -> Result<()> {
        for batch in uploads.chunks(WRITES_PER_TXN) {
            self.submit(Txn::when([], batch.iter().map(|&it| Op::delete(self.keys.reprieve(it))), []))
                .await?;
        }
        Ok(())
    }
}
