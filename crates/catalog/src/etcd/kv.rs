//! Transactions, which carry every read and write. Tags are those of etcd's `rpc.proto` and `kv.proto`.

use bytes::Bytes;
use prost::{Message, Oneof};

use super::Rpc;

/// If every comparison holds, one list of operations, or else the other.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<Op>,
}

impl Txn {
    pub(crate) fn when(
        compare: impl IntoIterator<Item = Compare>,
        then: impl IntoIterator<Item = Op>,
        otherwise: impl IntoIterator<Item = Op>,
    ) -> Self {
        Self {
            compare: compare.into_iter().collect(),
            success: then.into_iter().collect(),
            failure: otherwise.into_iter().collect(),
        }
    }

    /// A member answers mere comparisons from its own state, however old. A read of the `absent` key prevents that.
    pub(crate) fn through_quorum(mut self, absent: Bytes) -> Self {
        if self.success.is_empty() && self.failure.is_empty() {
            self.success.push(Op::get(absent));
        }
        self
    }
}

impl Rpc for Txn {
    const PATH: &'static str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;
}

/// A test of one key, or of all in a range.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Compare {
    /// Zero is "equal", one is "greater", and two is "less".
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(oneof = "Operand", tags = "6, 7")]
    operand: Option<Operand>,
    /// Empty for a single key.
    #[prost(bytes = "bytes", tag = "64")]
    end: Bytes,
}

#[derive(Clone, PartialEq, Oneof)]
enum Operand {
    #[prost(int64, tag = "6")]
    ModRevision(i64),
    #[prost(bytes, tag = "7")]
    Value(Bytes),
}

impl Compare {
    /// The key was last written at `revision`. Zero means that it does not exist.
    pub(crate) fn modified_at(key: Bytes, revision: i64) -> Self {
        Self { relation: 0, target: 2, key, operand: Some(Operand::ModRevision(revision)), end: Bytes::new() }
    }

    /// The key was last written at `revision` or later.
    pub(crate) fn modified_since(key: Bytes, revision: i64) -> Self {
        Self { relation: 1, ..Self::modified_at(key, revision - 1) }
    }

    /// The key was last written before `revision`, or never.
    pub(crate) fn modified_before(key: Bytes, revision: i64) -> Self {
        Self { relation: 2, ..Self::modified_at(key, revision) }
    }

    /// No key under `prefix` was last written after `revision`.
    pub(crate) fn none_after(prefix: Bytes, revision: i64) -> Self {
        Self { end: prefix_end(&prefix), ..Self::modified_before(prefix, revision + 1) }
    }

    /// The key exists and holds `value`.
    pub(crate) fn value(key: Bytes, value: Bytes) -> Self {
        Self { relation: 0, target: 3, key, operand: Some(Operand::Value(value)), end: Bytes::new() }
    }
}

/// One step of a transaction. A read sees the writes before it; a comparison does not.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Op {
    #[prost(oneof = "Step", tags = "1, 2, 3, 4")]
    step: Option<Step>,
}

#[derive(Clone, PartialEq, Oneof)]
enum Step {
    #[prost(message, tag = "1")]
    Get(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Range),
    #[prost(message, tag = "4")]
    Txn(Txn),
}

#[derive(Clone, PartialEq, Message)]
struct Range {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    /// Empty for a single key.
    #[prost(bytes = "bytes", tag = "2")]
    end: Bytes,
    #[prost(bool, tag = "9")]
    count_only: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

impl Op {
    pub(crate) fn get(key: Bytes) -> Self {
        Self { step: Some(Step::Get(Range { key, end: Bytes::new(), count_only: false })) }
    }

    pub(crate) fn get_prefix(prefix: Bytes) -> Self {
        Self { step: Some(Step::Get(Range { end: prefix_end(&prefix), key: prefix, count_only: false })) }
    }

    pub(crate) fn count_prefix(prefix: Bytes) -> Self {
        Self { step: Some(Step::Get(Range { end: prefix_end(&prefix), key: prefix, count_only: true })) }
    }

    pub(crate) fn put(key: Bytes, value: Bytes) -> Self {
        Self { step: Some(Step::Put(Put { key, value })) }
    }

    pub(crate) fn delete_prefix(prefix: Bytes) -> Self {
        Self { step: Some(Step::Delete(Range { end: prefix_end(&prefix), key: prefix, count_only: false })) }
    }

    pub(crate) fn delete(key: Bytes) -> Self {
        Self { step: Some(Step::Delete(Range { key, end: Bytes::new(), count_only: false })) }
    }

    /// Whether it may change a key that starts with `prefix`.
    pub(crate) fn writes_under(&self, prefix: &[u8]) -> bool {
        match &self.step {
            Some(Step::Put(Put { key, .. }) | Step::Delete(Range { key, .. })) => key.starts_with(prefix),
            Some(Step::Txn(txn)) => txn.success.iter().chain(&txn.failure).any(|op| op.writes_under(prefix)),
            Some(Step::Get(_)) | None => false,
        }
    }
}

impl From<Txn> for Op {
    fn from(txn: Txn) -> Self {
        Self { step: Some(Step::Txn(txn)) }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(bool, tag = "2")]
    pub(crate) succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    outcomes: Vec<Outcome>,
}

impl TxnResponse {
    pub(crate) fn revision(&self) -> i64 {
        self.header.as_ref().map_or(0, |header| header.revision)
    }

    /// How many keys each read has matched.
    pub(crate) fn counts(&self) -> impl Iterator<Item = i64> {
        self.outcomes.iter().filter_map(|outcome| Some(outcome.read.as_ref()?.count))
    }

    /// All that was read, nested transactions included, in order. An absent key leaves no trace.
    pub(crate) fn into_records(self) -> Vec<KeyValue> {
        let records = |outcome: Outcome| match (outcome.read, outcome.nested) {
            (Some(read), _) => read.records,
            (None, nested) => nested.map(Self::into_records).unwrap_or_default(),
        };
        self.outcomes.into_iter().flat_map(records).collect()
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Header {
    #[prost(int64, tag = "3")]
    pub(crate) revision: i64,
}

#[derive(Clone, PartialEq, Message)]
struct Outcome {
    #[prost(message, optional, tag = "1")]
    read: Option<Read>,
    #[prost(message, optional, tag = "4")]
    nested: Option<TxnResponse>,
}

#[derive(Clone, PartialEq, Message)]
struct Read {
    #[prost(message, repeated, tag = "2")]
    records: Vec<KeyValue>,
    #[prost(int64, tag = "4")]
    count: i64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub(crate) key: Bytes,
    #[prost(int64, tag = "3")]
    pub(crate) mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub(crate) value: Bytes,
}

/// The first key after all that start with `prefix`, which is text and so never ends in 0xff.
pub(super) fn prefix_end(prefix: &[u8]) -> Bytes {
    let mut end = prefix.to_vec();
    *end.last_mut().expect("a prefix is not empty") += 1;
    end.into()
}
