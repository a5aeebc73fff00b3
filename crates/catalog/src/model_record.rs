//! How a model is stored. With 4,000 of the longest names it must still fit into one of etcd's requests.

use bytes::Bytes;
use tensorkeel_core::weights::{Model, ModelName};
use tensorkeel_stored::catalog as stored;

use crate::Result;
use crate::etcd::kv::KeyValue;
use crate::keys::{decode, encode, unreadable};
use crate::records::Record;

/// A larger record is compact. Earlier releases could write none so large.
const MAX_PLAIN_BYTES: usize = 1 << 20;
/// Comes before a compact record. It is no number, so an earlier release does not take that for a plain one.
const COMPACT: [u8; 10] = [0xff; 10];

/// The model's name, its uploads without that name and their own, and the rest of it.
type Compact = (String, Vec<(String, stored::CompactUpload)>, stored::Model);

pub(crate) fn encode_model(name: &ModelName, model: &Model) -> Bytes {
    let plain = encode(model);
    if plain.len() <= MAX_PLAIN_BYTES {
        return plain;
    }
    let (mut rest, tail) = model.store();
    let versions = rest.versions.drain(..).map(|(name, it)| (name, (it.id, it.contents))).collect();
    let compact: Compact = (name.to_string(), versions, rest);
    stored::write(&(COMPACT, compact), &tail).into()
}

pub(crate) fn decode_model(record: &KeyValue) -> Result<Model> {
    let Some(compact) = record.value.strip_prefix(&COMPACT) else { return decode(record) };
    let model = stored::read::<Compact, _>(compact).and_then(|((name, versions, rest), tail)| {
        let versions = versions.into_iter().map(|(version, (id, contents))| {
            (version.clone(), stored::Upload { id, model: name.clone(), version, contents })
        });
        Model::load(stored::Model { versions: versions.collect(), ..rest }, tail)
    });
    model.map_err(|error| unreadable(record, error))
}
