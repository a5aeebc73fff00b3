//! Telling whether a write has landed, once its record has changed again.
//!
//! A request may be sent twice, and only the repeat be answered. A caller that then took its write for lost would
//! make it a second time, over a later one. So a write that can be undone leaves a receipt, in a ring of keys.

use bytes::Bytes;
use tensorkeel_core::Digest;
use tensorkeel_core::weights::ModelName;

use crate::etcd::kv::{KeyValue, Op};
use crate::keys::{Keys, decode_plain, encode_plain};
use crate::{CatalogError, Result};

const SLOTS: u64 = 64;

/// The proof that a record's change with a certain number was a certain write.
pub(crate) struct Receipt {
    key: Bytes,
    number: u64,
    digest: Digest,
}

impl Receipt {
    /// For the write of `record` as the change `number` of a model, or else of the rules.
    pub(crate) fn new(keys: &Keys, model: Option<&ModelName>, number: u64, record: &[u8]) -> Self {
        Self { key: keys.receipt(model, number % SLOTS), number, digest: Digest::of(record) }
    }

    /// Goes with the write, under its comparison.
    pub(crate) fn put(&self) -> Op {
        Op::put(self.key.clone(), encode_plain(&(self.number, self.digest.0)))
    }

    pub(crate) fn get(&self) -> Op {
        Op::get(self.key.clone())
    }

    /// Whether the write has landed, by what [`Self::get`] has read.
    pub(crate) fn is_among(&self, records: &[KeyValue]) -> Result<bool> {
        let Some(record) = records.iter().find(|record| record.key == self.key) else { return Ok(false) };
        let (number, digest) = decode_plain::<(u64, _)>(record)?;
        if number > self.number {
            return Err(CatalogError::Unavailable(
                "too many changes have followed to tell whether this one was made".into(),
            ));
        }
        Ok(Digest(digest) == self.digest)
    }
}
