//! The listening socket, and who may connect to it.
//!
//! An engine can read and write the whole arena, so this is the node's boundary on its own machine.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt, chown};
use std::path::Path;

use socket2::{Domain, SockAddr, Type};
use tensorkeel_core::Result;
use tokio::net::{UnixListener, UnixStream};

use super::access::{Access, Caller};

const BACKLOG: i32 = 1024;

pub(crate) struct Listener(UnixListener, Access);

impl Listener {
    pub(crate) fn bind(path: &Path, access: Access) -> io::Result<Self> {
        let (address, group) = (SockAddr::unix(path)?, access.file_group());
        if is_abandoned(path, &address)? {
            fs::remove_file(path)?;
        }
        let socket = unix_socket()?;
        socket.bind(&address)?;
        // Nobody can connect before `listen`, so the default permissions are never in force.
        if let Some(group) = group {
            chown(path, None, Some(group)).map_err(|error| {
                io::Error::new(error.kind(), format!("{error}: add the node's user to group {group}"))
            })?;
        }
        fs::set_permissions(path, Permissions::from_mode(if group.is_some() { 0o660 } else { 0o600 }))?;
        socket.listen(BACKLOG)?;
        Ok(Self(UnixListener::from_std(socket.into())?, access))
    }

    /// The next connection, and who made it or why they may not.
    pub(crate) async fn accept(&self) -> io::Result<(UnixStream, Result<Caller>)> {
        let (stream, _) = self.0.accept().await?;
        let caller = self.1.identify(&stream);
        Ok((stream, caller))
    }
}

/// Whether `path` is a socket on which no process listens, not even a paused one.
fn is_abandoned(path: &Path, address: &SockAddr) -> io::Result<bool> {
    Ok(fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket())
        && unix_socket()?
            .connect(address)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused))
}

fn unix_socket() -> io::Result<socket2::Socket> {
    socket2::Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}
