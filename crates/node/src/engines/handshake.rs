//! The first exchange on a connection, in which an engine gets the node's memory or a reason why not.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, send, sendmsg};
use tensorkeel_core::engine::{Hello, Welcome, own_clock_us};
use tensorkeel_core::{Error, Protocol, Protocols, Result, frame};
use tensorkeel_memory::{Arena, VersionLockFile};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::connection::OFFSET_US;
use super::process::Process;

/// How long a silent connection may occupy a descriptor.
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HELLO_BYTES: usize = 16;

/// Reads a [`Hello`] and answers it. An error has been sent to the engine, if it was still listening.
pub(super) async fn greet(
    stream: &mut UnixStream,
    welcome: Welcome,
    store: &Arena,
    locks: &VersionLockFile,
) -> Result<(Process, Protocol)> {
    let admitted = admit(stream).await.and_then(|(process, protocol)| {
        let failed = |error| Error::Unavailable(format!("the node cannot open its lock file: {error}"));
        Ok((process, protocol, locks.for_engine().map_err(failed)?))
    });
    let (mut reply, clock_us) = (Vec::new(), own_clock_us().saturating_sub_signed(*OFFSET_US));
    frame::encode(
        &admitted.as_ref().map(|&(_, protocol, _)| Welcome { protocol, clock_us, ..welcome }),
        &mut reply,
    );
    let sent = match &admitted {
        Ok((.., locks)) => {
            let [arena, index] = store.descriptors();
            send_with(stream, &reply, &[arena, index, locks.as_fd()]).await
        }
        Err(_) => stream.write_all(&reply).await,
    };
    let (process, protocol, _) = admitted?;
    sent.map_err(|error| Error::Unavailable(format!("the engine left: {error}")))?;
    Ok((process, protocol))
}

/// Says why and hangs up, without waiting for anything.
pub(super) fn turn_away(stream: UnixStream, error: Error) {
    tracing::debug!(%error, "refused an engine");
    let mut reply = Vec::new();
    frame::encode(&Err::<Welcome, _>(error), &mut reply);
    // A new socket always has room, so this fails only if the engine has left.
    let _ = send(&stream, &reply, SendFlags::NOSIGNAL);
}

async fn admit(stream: &mut UnixStream) -> Result<(Process, Protocol)> {
    let hello = timeout(HELLO_TIMEOUT, read_hello(stream)).await;
    let hello = hello.map_err(|_| Error::Unavailable(format!("no greeting within {HELLO_TIMEOUT:?}")))?;
    let Some(Hello { magic: Hello::MAGIC, protocol: theirs }) = hello else {
        return Err(Error::Invalid(
            "this is a tensorkeel node, and that was not an engine's greeting".into(),
        ));
    };
    let ours = Protocols::OURS;
    let protocol = ours.agree(Protocols::up_to(Protocol(theirs))).ok_or_else(|| {
        Error::Invalid(format!(
            "the engine speaks protocol version {theirs} and the node {ours}: install the same release"
        ))
    })?;
    let process = Process::behind(stream).map_err(|error| {
        Error::Unavailable(format!("the node cannot watch the engine's process: {error}"))
    })?;
    Ok((process, protocol))
}

async fn read_hello(stream: &mut UnixStream) -> Option<Hello> {
    let (mut header, mut body) = ([0; frame::HEADER_BYTES], [0; MAX_HELLO_BYTES]);
    stream.read_exact(&mut header).await.ok()?;
    let body = &mut body[..frame::body_len(header, MAX_HELLO_BYTES).ok()?];
    stream.read_exact(body).await.ok()?;
    frame::decode(body).ok()
}

/// Sends `bytes` with `files` attached to the first of them.
async fn send_with(stream: &mut UnixStream, bytes: &[u8], files: &[BorrowedFd<'_>; 3]) -> io::Result<()> {
    let send = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(files)));
        Ok(sendmsg(&*stream, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?)
    };
    let sent = stream.async_io(Interest::WRITABLE, send).await?;
    stream.write_all(&bytes[sent..]).await
}
