//! How a model is stored. With 4,000 of the longest names it must still fit into one of etcd's requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{Blob, Model, ModelName, Upload, UploadId, UploadState, VersionName};

use crate::Result;
use crate::etcd::kv::KeyValue;
use crate::keys::{decode, encode};

/// A larger record is compact. Earlier releases could write none so large.
const MAX_PLAIN_BYTES: usize = 1 << 20;
/// Comes before a compact record. It is no number, so an earlier release does not take that for a plain one.
const COMPACT: [u8; 10] = [0xff; 10];

/// A model whose uploads do not repeat its name and their own.
#[derive(Serialize, Deserialize)]
struct Compact {
    name: ModelName,
    versions: BTreeMap<VersionName, (UploadId, Blob, u32, u64, UploadState)>,
    rest: Model,
}

pub(crate) fn encode_model(name: &ModelName, model: &Model) -> Bytes {
    let plain = encode(model);
    if plain.len() <= MAX_PLAIN_BYTES {
        return plain;
    }
    let mut rest = model.clone();
    let versions = std::mem::take(&mut rest.versions).into_iter();
    let versions = versions.map(|(name, it)| (name, (it.id, it.manifest, it.shards, it.bytes, it.state)));
    encode(&(COMPACT, Compact { name: name.clone(), versions: versions.collect(), rest }))
}

pub(crate) fn decode_model(record: &KeyValue) -> Result<Model> {
    if !record.value.starts_with(&COMPACT) {
        return decode(record);
    }
    let (_, Compact { name, versions, rest }) = decode::<([u8; COMPACT.len()], _)>(record)?;
    let versions = versions.into_iter().map(|(version, (id, manifest, shards, bytes, state))| {
        (version.clone(), Upload { id, model: name.clone(), version, manifest, shards, bytes, state })
    });
    Ok(Model { versions: versions.collect(), ..rest })
}
