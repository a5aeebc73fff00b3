//! An engine that speaks the protocol by hand, so that it can also break it.

use std::io::{BufReader, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tensorkeel_core::engine::{
    AdminRequest, Answer, Append, Call, DraftId, Handle, Hello, NewBlocks, Payload, Request, Response,
    SessionRequest, View, Welcome,
};
use tensorkeel_core::{
    BlockInfo, Key, Name, Namespace, PROTOCOL_VERSION, Result, SessionId, Stamp, Version, frame,
};
use tensorkeel_memory::{Filler, Mapping, Placed};

pub(crate) const NEVER: u64 = u64::MAX;

pub(crate) struct RawEngine {
    pub(crate) socket: BufReader<UnixStream>,
    pub(crate) mapping: Mapping,
    filler: Filler,
}

impl RawEngine {
    pub(crate) fn connect(path: &Path) -> Self {
        let (socket, welcome, files) = greet(path, &hello(PROTOCOL_VERSION));
        assert_eq!(welcome.unwrap().name.as_str(), "node");
        let mapping = Mapping::new(&files[0], &files[1]).unwrap();
        let filler = Filler::new(&files[0], &mapping).unwrap();
        Self { socket: BufReader::new(socket), mapping, filler }
    }

    pub(crate) fn write(&mut self, bytes: &[u8]) {
        self.socket.get_mut().write_all(bytes).unwrap();
    }

    /// The next answer, or `None` once the node has closed the connection.
    pub(crate) fn answer(&mut self) -> Option<Answer> {
        let mut header = [0; frame::HEADER_BYTES];
        if let Err(error) = self.socket.read_exact(&mut header) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the node hangs");
            return None;
        }
        let mut body = vec![0; u32::from_le_bytes(header) as usize];
        self.socket.read_exact(&mut body).unwrap();
        Some(frame::decode(&body).unwrap())
    }

    pub(crate) fn post(&mut self, request: Request) {
        self.write(&call(0, NEVER, request));
    }

    pub(crate) fn call(&mut self, request: Request) -> Result<Response> {
        self.post(request);
        self.answer().unwrap().result
    }

    /// Reserves one block, and fills it.
    pub(crate) fn draft(&mut self, bytes: &[u8]) -> Result<DraftId> {
        let reserved = self.call(Request::Reserve(vec![bytes.len() as u32], None, None))?;
        let Response::Reserved { draft, offsets } = reserved else { panic!("{reserved:?}") };
        let block = [Placed { offset: offsets[0], key: b"key", bytes }];
        self.filler.begin(block)?.fill(&session().namespace, block)?;
        Ok(draft)
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<Response> {
        let draft = self.draft(bytes)?;
        self.call(append(vec![info(bytes)], Payload::Draft(draft)))
    }

    pub(crate) fn read(&mut self) -> View {
        let Ok(Response::View(view)) = self.call(read()) else { panic!("no view") };
        view
    }

    pub(crate) fn free(&mut self) {
        self.call(Request::Session(SessionRequest::Free(session(), None))).unwrap();
    }

    /// Also proves that the node has seen whatever happened before.
    pub(crate) fn pins(&mut self) -> u64 {
        let Ok(Response::Status(status)) = self.call(status()) else { panic!("no status") };
        status.pins
    }
}

/// Sends `greeting`, and gives the reply and the files that came with it.
pub(crate) fn greet(path: &Path, greeting: &[u8]) -> (UnixStream, Result<Welcome>, Vec<OwnedFd>) {
    let mut socket = UnixStream::connect(path).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.write_all(greeting).unwrap();
    let (mut reply, mut space) = ([0; 1024], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(&socket, &mut [IoSliceMut::new(&mut reply)], &mut control, RecvFlags::CMSG_CLOEXEC).unwrap();
    let files = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
        _ => Vec::new(),
    };
    (socket, frame::decode(frame::peek(&reply, 1024).unwrap().unwrap()).unwrap(), files)
}

pub(crate) fn hello(protocol: u16) -> Vec<u8> {
    framed(&Hello { magic: Hello::MAGIC, protocol })
}

pub(crate) fn call(id: u64, deadline_us: u64, request: Request) -> Vec<u8> {
    framed(&Call { id, deadline_us, trace: None, request })
}

pub(crate) fn session() -> SessionId {
    SessionId { name: Name::new("session").unwrap(), namespace: Namespace::new("model").unwrap() }
}

pub(crate) fn info(bytes: &[u8]) -> BlockInfo {
    let version = Version::of(&session().namespace, b"key", bytes);
    BlockInfo { key: Key::new(b"key").unwrap(), len: bytes.len() as u32, version }
}

pub(crate) fn append(blocks: Vec<BlockInfo>, payload: Payload) -> Request {
    let handle = Handle { incarnation: Stamp::default(), epoch: Stamp::default(), len: 0 };
    let new = NewBlocks { blocks, payload };
    Request::Session(SessionRequest::Append(Append {
        state: 0,
        wants_report: false,
        call: 0,
        session: session(),
        handle,
        at: 0,
        truncate: false,
        branches: false,
        new,
    }))
}

pub(crate) fn read() -> Request {
    Request::Session(SessionRequest::Read(session(), None))
}

pub(crate) fn status() -> Request {
    Request::Admin(AdminRequest::Status)
}

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}
