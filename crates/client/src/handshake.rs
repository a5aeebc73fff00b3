//! The start of a connection: a hello, and the node's welcome with its shared memory attached.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tensorkeel_core::engine::{Hello, Welcome, offset_from_node_us, own_clock_us, own_directory_name};
use tensorkeel_core::{Error, Name, NodeId, PROTOCOL_VERSION, Protocol, Protocols, Result, frame};
use tensorkeel_memory::{Filler, Mapping, Tenancy, VersionLocks};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;

const MAX_WELCOME_BYTES: usize = 4096;

/// The node's memory in this process. Without a tenancy, all of the arena stays for as long as it is mapped.
pub(crate) type Memory = (Mapping, Filler, Option<Tenancy>, Arc<VersionLocks>);

/// When the pages of the node's arena are mapped.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Paging {
    Upfront,
    OnDemand,
}

/// Connects to the node at `path` and maps its memory. The socket that it returns does not block.
///
/// The number is by how many microseconds this process's clock is ahead of that of deadlines.
pub(crate) async fn greet(
    path: &Path,
    paging: Paging,
) -> Result<(std::os::unix::net::UnixStream, Welcome, Memory, i64)> {
    let began = own_clock_us();
    let (socket, welcome, descriptors) = hello(path).await?;
    let clock_offset_us = offset_from_node_us(welcome.clock_us, began..=own_clock_us());
    let memory = tokio::task::spawn_blocking(move || map(descriptors, paging))
        .await
        .map_err(io::Error::from)
        .flatten();
    let memory = memory
        .map_err(|error| Error::Unavailable(format!("cannot map the memory of {}: {error}", welcome.name)))?;
    Ok((socket, welcome, memory, clock_offset_us))
}

/// The same, but it gives the memory's descriptors and maps nothing.
async fn hello(path: &Path) -> Result<(std::os::unix::net::UnixStream, Welcome, Vec<OwnedFd>)> {
    let failed = |error| Error::Unavailable(format!("no node answers at {}: {error}", path.display()));
    if let Some(stranger) = squatter(path).map_err(failed)? {
        return Err(Error::Denied(format!("the directory of {} belongs to user {stranger}", path.display())));
    }
    let mut socket = UnixStream::connect(path).await.map_err(failed)?;
    let (welcome, descriptors) = exchange(&mut socket).await.map_err(failed)?;
    let welcome = welcome?;
    Ok((socket.into_std().map_err(failed)?, welcome, descriptors))
}

/// Another user who has made this one's default directory, and so could pose as its node.
fn squatter(socket: &Path) -> io::Result<Option<u32>> {
    let Some(directory) = socket.parent().filter(|it| it.ends_with(own_directory_name())) else {
        return Ok(None);
    };
    let owner = directory.symlink_metadata()?.uid();
    Ok((owner != 0 && owner != rustix::process::geteuid().as_raw()).then_some(owner))
}

async fn exchange(socket: &mut UnixStream) -> io::Result<(Result<Welcome>, Vec<OwnedFd>)> {
    let mut hello = Vec::new();
    frame::encode(&Hello { magic: Hello::MAGIC, protocol: PROTOCOL_VERSION }, &mut hello);
    // A node that turns this process away hangs up without reading, but has left its reason.
    let _ = socket.write_all(&hello).await;

    let (mut received, mut descriptors) = (Vec::new(), Vec::new());
    loop {
        if let Some(body) = frame::peek(&received, MAX_WELCOME_BYTES).map_err(io::Error::other)? {
            // Before version 9 a welcome ended with the version.
            if let Ok(Result::Ok((_, _, theirs))) = frame::first::<Result<(NodeId, Name, Protocol)>>(body)
                && !Protocols::OURS.contains(theirs)
            {
                let versions =
                    format!("the engine speaks {} and the node version {}", Protocols::OURS, theirs.0);
                return Ok((
                    Err(Error::Invalid(format!("{versions}: install the same release"))),
                    descriptors,
                ));
            }
            return Ok((frame::decode(body).map_err(io::Error::other)?, descriptors));
        }
        socket.async_io(Interest::READABLE, || receive(socket, &mut received, &mut descriptors)).await?;
    }
}

fn receive(socket: &UnixStream, received: &mut Vec<u8>, descriptors: &mut Vec<OwnedFd>) -> io::Result<()> {
    let mut bytes = [0; MAX_WELCOME_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let len =
        recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    if len == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    received.extend_from_slice(&bytes[..len]);
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(attached) = message {
            descriptors.extend(attached);
        }
    }
    Ok(())
}

fn map(descriptors: Vec<OwnedFd>, paging: Paging) -> io::Result<Memory> {
    let missing = |_| io::Error::other("its descriptors did not arrive (too many open files?)");
    let [arena, index, locks] = descriptors.try_into().map_err(missing)?;
    let tenancy = Tenancy::new(&arena).ok();
    let arena = tenancy.as_ref().map_or(arena.as_fd(), Tenancy::as_fd);
    let mapping = match paging {
        Paging::Upfront => Mapping::new(arena, index)?,
        Paging::OnDemand => Mapping::on_demand(arena, index)?,
    };
    let filler = Filler::new(arena, &mapping)?;
    Ok((mapping, filler, tenancy, VersionLocks::new(locks)))
}
