//! A model of etcd that speaks its gRPC, so that the nodes' own client for it is simulated too.
//!
//! It is one process, which listens on a port for each of three members. So it fails whole, or not at all.

mod store;
mod wire;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{BufMut, Bytes};
use h2::RecvStream;
use h2::server::SendResponse;
use http::{HeaderMap, Request, Response};
use prost::Message;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::sleep;

use store::Store;
use wire::{Txn, WatchRequest, WatchResponse};

pub(crate) const PORTS: [u16; 3] = [2379, 2380, 2381];
const JOURNAL: &str = "/etcd";
/// A gRPC message follows a flag and its length.
const PREFIX_BYTES: usize = 5;
const INVALID_ARGUMENT: u16 = 3;

struct Server {
    store: RefCell<Store>,
    changed: Notify,
}

pub(crate) fn main() {
    let server = Rc::new(Server { store: Store::open(JOURNAL).unwrap().into(), changed: Notify::new() });
    let listen = async |port| {
        let listener = TcpListener::bind((std::net::Ipv4Addr::UNSPECIFIED, port)).await.unwrap();
        while let Ok((socket, _)) = listener.accept().await {
            spawn_local(server.clone().converse(socket));
        }
    };
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default()).unwrap();
    runtime.block_on(futures::future::join_all(PORTS.map(listen)));
}

impl Server {
    async fn converse(self: Rc<Self>, socket: TcpStream) -> Result<()> {
        let mut connection = h2::server::handshake(socket).await?;
        while let Some((request, responder)) = connection.accept().await.transpose()? {
            spawn_local(self.clone().answer(request, responder));
        }
        Ok(())
    }

    async fn answer(
        self: Rc<Self>,
        mut request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
    ) -> Result<()> {
        let message = receive(request.body_mut()).await?;
        // A write lands even if its caller has given up meanwhile.
        sleep(Duration::from_millis(rand::random_range(0..6))).await;
        let head = Response::builder().header("content-type", "application/grpc").body(())?;
        let (answer, status) = match request.uri().path() {
            "/etcdserverpb.KV/Txn" => match Txn::decode(message)? {
                txn if txn.is_too_large() => (None, INVALID_ARGUMENT),
                txn => (Some(framed(&self.store.borrow_mut().transact(txn)?)), 0),
            },
            "/etcdserverpb.Watch/Watch" => {
                return self
                    .watch(WatchRequest::decode(message)?, responder.send_response(head, false)?)
                    .await;
            }
            path => panic!("{path} is not simulated"),
        };
        self.changed.notify_waiters();
        let mut body = responder.send_response(head, false)?;
        answer.map_or(Ok(()), |answer| body.send_data(answer, false))?;
        Ok(body.send_trailers(HeaderMap::from_iter([("grpc-status".parse()?, status.into())]))?)
    }

    async fn watch(
        &self,
        WatchRequest { create: range }: WatchRequest,
        mut body: h2::SendStream<Bytes>,
    ) -> Result<()> {
        let compact_revision = self.store.borrow().compacted;
        if range.start_revision <= compact_revision {
            let refusal = WatchResponse { canceled: true, compact_revision, events: Vec::new() };
            body.send_data(framed(&refusal), false)?;
            std::future::poll_fn(|context| body.poll_reset(context)).await?;
            bail!("the history is gone");
        }
        let mut next = range.start_revision;
        loop {
            let changed = self.changed.notified();
            let events: Vec<_> = {
                let store = self.store.borrow();
                let new = &store.history[store.history.partition_point(|it| it.record.mod_revision < next)..];
                next = next.max(store.revision + 1);
                new.iter().filter(|event| range.covers(&event.record.key)).cloned().collect()
            };
            if !events.is_empty() {
                body.send_data(framed(&WatchResponse { events, ..WatchResponse::default() }), false)?;
                // Watches lag, and not all alike.
                sleep(Duration::from_millis(rand::random_range(0..20))).await;
            }
            changed.await;
        }
    }
}

async fn receive(body: &mut RecvStream) -> Result<Bytes> {
    let mut bytes = Vec::new();
    loop {
        let len = bytes.get(1..).and_then(<[u8]>::first_chunk).map(|len| u32::from_be_bytes(*len) as usize);
        if let Some(message) = len.and_then(|len| bytes.get(PREFIX_BYTES..PREFIX_BYTES + len)) {
            return Ok(Bytes::copy_from_slice(message));
        }
        let more = body.data().await.context("the request was cut short")??;
        body.flow_control().release_capacity(more.len())?;
        bytes.extend(more);
    }
}

fn framed(message: &impl Message) -> Bytes {
    let mut bytes = vec![0];
    bytes.put_u32(message.encoded_len() as u32);
    bytes.extend(message.encode_to_vec());
    bytes.into()
}
