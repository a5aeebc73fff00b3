//! The server's side of etcd's messages. Tags are those of its `rpc.proto` and `kv.proto`.

use bytes::Bytes;
use prost::Message;

#[derive(Message)]
pub(super) struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub(super) compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub(super) success: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    pub(super) failure: Vec<Op>,
}

#[derive(Message)]
pub(super) struct Compare {
    #[prost(int32, tag = "1")]
    pub(super) relation: i32,
    #[prost(int32, tag = "2")]
    pub(super) target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    pub(super) key: Bytes,
    #[prost(int64, tag = "6")]
    pub(super) mod_revision: i64,
    #[prost(bytes = "bytes", tag = "7")]
    pub(super) value: Bytes,
    #[prost(bytes = "bytes", tag = "64")]
    pub(super) end: Bytes,
}

#[derive(Message)]
pub(super) struct Op {
    #[prost(message, optional, tag = "1")]
    pub(super) get: Option<Range>,
    #[prost(message, optional, tag = "2")]
    pub(super) put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    pub(super) delete: Option<Range>,
    #[prost(message, optional, tag = "4")]
    pub(super) txn: Option<Txn>,
}

/// It is also the request for a watch, which alone has a revision.
#[derive(Message)]
pub(super) struct Range {
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub(super) end: Bytes,
    #[prost(int64, tag = "3")]
    pub(super) start_revision: i64,
    #[prost(bool, tag = "9")]
    pub(super) count_only: bool,
}

#[derive(Message)]
pub(super) struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub(super) value: Bytes,
}

#[derive(Message)]
pub(super) struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    pub(super) header: Option<Header>,
    #[prost(bool, tag = "2")]
    pub(super) succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub(super) outcomes: Vec<Outcome>,
}

#[derive(Message)]
pub(super) struct Header {
    #[prost(int64, tag = "3")]
    pub(super) revision: i64,
}

#[derive(Message)]
pub(super) struct Outcome {
    #[prost(message, optional, tag = "1")]
    pub(super) read: Option<Read>,
    #[prost(message, optional, tag = "4")]
    pub(super) nested: Option<TxnResponse>,
}

#[derive(Message)]
pub(super) struct Read {
    #[prost(message, repeated, tag = "2")]
    pub(super) records: Vec<Record>,
    #[prost(int64, tag = "4")]
    pub(super) count: i64,
}

#[derive(Clone, Message)]
pub(super) struct Record {
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(int64, tag = "3")]
    pub(super) mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub(super) value: Bytes,
}

#[derive(Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub(super) create: Range,
}

#[derive(Message)]
pub(super) struct WatchResponse {
    #[prost(bool, tag = "4")]
    pub(super) canceled: bool,
    #[prost(int64, tag = "5")]
    pub(super) compact_revision: i64,
    #[prost(message, repeated, tag = "11")]
    pub(super) events: Vec<Event>,
}

#[derive(Clone, Message)]
pub(super) struct Event {
    #[prost(bool, tag = "1")]
    pub(super) is_delete: bool,
    #[prost(message, required, tag = "2")]
    pub(super) record: Record,
}
