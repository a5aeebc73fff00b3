//! One watch on one member. It breaks when that member dies, stops answering pings or loses its leader.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http::uri::PathAndQuery;
use prost::Message;
use tokio::sync::oneshot;
use tonic::metadata::MetadataValue;
use tonic::{Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::kv::{KeyValue, prefix_end};
use super::{Etcd, cut_off};
use crate::{CatalogError, Result};

/// Events that have already arrived are delivered together, up to about this many.
const MAX_BATCH_EVENTS: usize = 4096;

/// The changes under one prefix, in order.
pub(crate) struct Changes {
    endpoint: usize,
    responses: Streaming<WatchResponse>,
    /// Ends the stream of requests. The member goes on sending for as long as either direction is in use.
    _open: oneshot::Sender<()>,
}

pub(crate) enum Watched {
    /// Whole revisions, at least one.
    Events(Vec<Event>),
    /// The history that was asked for is gone.
    Compacted,
}

impl Etcd {
    pub(crate) async fn watch(&self, prefix: Bytes, start_revision: i64) -> Result<Changes> {
        let create = Some(Create { end: prefix_end(&prefix), key: prefix, start_revision });
        let (_open, closed) = oneshot::channel();
        let requests = stream::iter([WatchRequest { create }]).chain(stream::pending()).take_until(closed);
        let mut request = Request::new(requests);
        // Otherwise a member that is cut off from the others would keep the watch open, and silent.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));

        let endpoint = *self.preferred.borrow();
        let open = async {
            let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
            self.ready(endpoint).await?.streaming(request, path, ProstCodec::default()).await
        };
        let response =
            self.bounded(open.map(|opened| opened.map_err(|status| self.error(endpoint, &status))));
        Ok(Changes { endpoint, responses: response.await?.into_inner(), _open })
    }
}

impl Changes {
    pub(crate) async fn next(&mut self, etcd: &Etcd) -> Result<Watched> {
        let endpoint = self.endpoint;
        let mut preferred = etcd.preferred.subscribe();
        tokio::select! {
            biased;
            () = etcd.until_cut_off_is(true) => Err(cut_off()),
            watched = self.receive() => watched.map_err(|status| etcd.error(endpoint, &status)),
            // A call has found this member wanting, sooner than a ping would.
            _ = preferred.wait_for(|&preferred| preferred != endpoint) => {
                Err(CatalogError::Unavailable("the watched member is slow to answer".into()))
            }
        }
    }

    async fn receive(&mut self) -> Result<Watched, Status> {
        let mut events = Vec::new();
        while events.len() < MAX_BATCH_EVENTS {
            let response = if events.is_empty() {
                self.responses.message().await?
            } else if let Some(response) = self.responses.message().now_or_never() {
                response?
            } else {
                break;
            };
            match response {
                Some(response) if response.compact_revision != 0 => return Ok(Watched::Compacted),
                Some(response) if !response.canceled => events.extend(response.events),
                _ => return Err(Status::unavailable("the watch was ended")),
            }
        }
        Ok(Watched::Events(events))
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Event {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(message, optional, tag = "2")]
    pub(crate) record: Option<KeyValue>,
}

impl Event {
    pub(crate) fn is_delete(&self) -> bool {
        self.kind == 1
    }
}

#[derive(Clone, PartialEq, Message)]
struct WatchRequest {
    #[prost(message, optional, tag = "1")]
    create: Option<Create>,
}

#[derive(Clone, PartialEq, Message)]
struct Create {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    end: Bytes,
    #[prost(int64, tag = "3")]
    start_revision: i64,
}

#[derive(Clone, PartialEq, Message)]
struct WatchResponse {
    #[prost(bool, tag = "4")]
    canceled: bool,
    #[prost(int64, tag = "5")]
    compact_revision: i64,
    #[prost(message, repeated, tag = "11")]
    events: Vec<Event>,
}
