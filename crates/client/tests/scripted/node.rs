//! The node's end of a socket, played by the test.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::path::PathBuf;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tempfile::TempDir;
use tensorkeel_client::{Client, Session};
use tensorkeel_core::engine::{
    Answer, Call, Handle, Hello, PinId, Request, Response, View, Welcome, clock_offset_us, own_clock_us,
};
use tensorkeel_core::{
    BlockInfo, ClusterId, Incarnation, Key, Name, Namespace, NodeId, NodeKey, Result, Version, frame,
};
use tensorkeel_memory::{Arena, Chunk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

pub(crate) const NAMESPACE: &str = "model";

/// A socket's path, which outlives the nodes that answer there.
pub(crate) struct Host {
    listener: UnixListener,
    pub(crate) path: PathBuf,
    /// Made ahead, because faulting it in on a busy machine would eat into a call's timeout.
    store: Arena,
    _dir: TempDir,
}

impl Host {
    pub(crate) fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("node.sock");
        Self {
            listener: UnixListener::bind(&path).unwrap(),
            path,
            store: Arena::new(8 << 20).unwrap(),
            _dir: dir,
        }
    }

    pub(crate) async fn connect(&self) -> (Client, Node) {
        let (client, node) = tokio::join!(Client::connect(&self.path), self.welcome());
        (client.unwrap(), node)
    }

    /// A client whose only handle is an open session of `len` blocks.
    pub(crate) async fn open(&self, len: u32) -> (Session, Node) {
        let (client, mut node) = self.connect().await;
        let cache = client.cache(NAMESPACE).unwrap();
        let (session, _) = tokio::join!(cache.open("agent"), node.serve(Ok(session_of(len))));
        (session.unwrap(), node)
    }

    /// Accepts a connection and reads its hello.
    pub(crate) async fn accept(&self) -> Node {
        let mut node = Node { socket: self.listener.accept().await.unwrap().0, store: self.store.clone() };
        assert_eq!(frame::decode::<Hello>(&node.frame().await.unwrap()).unwrap().magic, Hello::MAGIC);
        node
    }

    pub(crate) async fn welcome(&self) -> Node {
        let node = self.accept().await;
        let id = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let mut bytes = Vec::new();
        frame::encode(
            &Result::<_>::Ok(Welcome {
                clock_us: own_clock_us().saturating_sub_signed(clock_offset_us()),
                node: id,
                name: Name::new("host-0").unwrap(),
                protocol: Default::default(),
                cluster: ClusterId::first(1),
            }),
            &mut bytes,
        );
        let ([arena, index], locks) = (node.store.descriptors(), tempfile::tempfile().unwrap());
        let descriptors = [arena, index, std::os::fd::AsFd::as_fd(&locks)];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&node.socket, &[IoSlice::new(&bytes)], &mut control, SendFlags::empty()).unwrap();
        node
    }
}

pub(crate) struct Node {
    pub(crate) socket: UnixStream,
    pub(crate) store: Arena,
}

impl Node {
    /// The next frame, or `None` once the client has closed the socket.
    pub(crate) async fn frame(&mut self) -> Option<Vec<u8>> {
        let mut body = vec![0; self.socket.read_u32_le().await.ok()? as usize];
        self.socket.read_exact(&mut body).await.unwrap();
        Some(body)
    }

    pub(crate) async fn next(&mut self) -> Call {
        frame::decode(&self.frame().await.expect("the socket is open")).unwrap()
    }

    pub(crate) async fn answer(&mut self, id: u64, result: Result<Response>) {
        let mut bytes = Vec::new();
        frame::encode(&Answer { id, result }, &mut bytes);
        self.socket.write_all(&bytes).await.unwrap();
    }

    /// Answers the next request, and returns it.
    pub(crate) async fn serve(&mut self, result: Result<Response>) -> Request {
        let call = self.next().await;
        self.answer(call.id, result).await;
        call.request
    }

    /// Stores a chunk with a block for each text, which is both its key and its bytes.
    pub(crate) fn chunk(&self, texts: &[&str]) -> Chunk {
        let namespace = Namespace::new(NAMESPACE).unwrap();
        let info = |text: &[u8]| BlockInfo {
            key: Key::new(text).unwrap(),
            len: text.len() as u32,
            version: Version::of(&namespace, text, text),
        };
        let infos: Vec<_> = texts.iter().map(|text| info(text.as_bytes())).collect();
        let mut draft = self.store.reserve(&infos.iter().map(|info| info.len).collect::<Vec<_>>()).unwrap();
        draft.blocks_mut().zip(texts).for_each(|(block, text)| block.copy_from_slice(text.as_bytes()));
        draft.seal(&namespace, &infos).unwrap()
    }
}

pub(crate) fn session_of(len: u32) -> Response {
    Response::Session(Handle { incarnation: Default::default(), epoch: Default::default(), len })
}

pub(crate) fn view_of(pin: u64, parts: &[(&Chunk, std::ops::Range<u32>)]) -> Response {
    let spans = parts.iter().map(|(chunk, range)| chunk.span(range.start, range.end - range.start));
    Response::View(View {
        pin: PinId(pin),
        spans: spans.collect(),
        bytes: 0,
        missed: 0,
        arriving: 0,
        shed: false,
        stale: false,
        recovered: false,
    })
}
