//! The decoders of etcd's records, for a fuzzer.

use bytes::Bytes;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::weights::{PlacementGroup, Retirement, Upload};
use tensorkeel_core::{Member, ShardConfig};

use crate::DEFAULT_PREFIX;
use crate::etcd::kv::KeyValue;
use crate::keys::{Keys, decode};
use crate::members::Founding;
use crate::model_record::decode_model;

/// Reads `bytes` as a key of each kind, and as a record of each kind.
pub fn read_record(bytes: &[u8]) {
    let (keys, value) = (Keys::new(DEFAULT_PREFIX), Bytes::copy_from_slice(bytes));
    let record = KeyValue { key: [&keys.models(), bytes].concat().into(), mod_revision: 1, value };
    let _ = (keys.parse(&[&keys.map(), bytes].concat()), keys.model_name(&record), Founding::find(&record));
    let _ = (decode::<Member>(&record), decode::<ShardConfig>(&record), decode::<Rules>(&record));
    let _ = (keys.retired_name(&record), decode::<Retirement>(&record));
    let _ = (decode_model(&record), decode::<Upload>(&record), decode::<PlacementGroup>(&record));
}
