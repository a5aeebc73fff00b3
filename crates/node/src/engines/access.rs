//! Who may use a node's local sockets, going by what the kernel says of the process that connected.
//!
//! The permissions of a socket's file say the same, but a mount or a `chmod` can widen those.

use std::io;
use std::os::fd::AsRawFd;

use rustix::process::geteuid;
use tensorkeel_core::{Error, Result};
use tokio::net::UnixStream;

/// The terms on which engines are served. Root and the node's own user may always connect.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Access {
    /// A group whose members may connect.
    pub group: Option<u32>,
    /// A group whose members may also make administrative calls.
    pub admin_group: Option<u32>,
    /// Whether the node's own user may too. Otherwise root may only if it is not that user, since engines often run as it.
    pub admin_own_user: bool,
    /// The most that one process may hold in views and reservations.
    pub quota_bytes: Option<u64>,
}

/// A process that may use the node.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Caller {
    /// Unknown if the process is outside the node's pid namespace.
    pub(super) pid: Option<i32>,
    uid: u32,
    is_admin: bool,
}

impl Access {
    /// The group that the socket's file lets in.
    pub fn file_group(&self) -> Option<u32> {
        self.group.or(self.admin_group)
    }

    /// Whether anybody at all can make administrative calls.
    pub(crate) fn has_admin(&self) -> bool {
        self.admin_own_user || self.admin_group.is_some() || !geteuid().is_root()
    }

    pub(super) fn identify(&self, stream: &UnixStream) -> Result<Caller> {
        let unknown = |error| Error::Unavailable(format!("the node cannot tell who is calling: {error}"));
        let credentials = stream.peer_cred().map_err(unknown)?;
        let (uid, pid) = (credentials.uid(), credentials.pid().filter(|&pid| pid > 0));
        let is_own = uid == geteuid().as_raw();
        let is_admin = if is_own { self.admin_own_user } else { uid == 0 };
        if is_admin {
            return Ok(Caller { pid, uid, is_admin });
        }
        let mut groups = supplementary_groups(stream).map_err(unknown)?;
        groups.push(credentials.gid());
        let is_in = |group: Option<u32>| group.is_some_and(|group| groups.contains(&group));
        if !is_own && !is_in(self.file_group()) {
            return Err(Error::Denied(format!("user {uid} is not the node's, nor in its --socket-group")));
        }
        Ok(Caller { pid, uid, is_admin: is_in(self.admin_group) })
    }
}

impl Caller {
    pub(super) fn check_admin(&self) -> Result<()> {
        let denial = || {
            format!(
                "user {} is no administrator: that takes the node's --admin-group, or --admin-own-user for its own user",
                self.uid
            )
        };
        if self.is_admin { Ok(()) } else { Err(Error::Denied(denial())) }
    }
}

/// Those that the peer had when it connected.
fn supplementary_groups(stream: &UnixStream) -> io::Result<Vec<u32>> {
    let mut groups: Vec<libc::gid_t> = Vec::new();
    loop {
        let mut len = size_of_val(&groups[..]) as libc::socklen_t;
        let (socket, value) = (stream.as_raw_fd(), groups.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `len` bytes, which is the size of `groups`.
        let outcome =
            unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, value, &raw mut len) };
        let error = io::Error::last_os_error();
        // Both on success and for want of room, `len` is now the size of the list.
        groups.resize(len as usize / size_of::<libc::gid_t>(), 0);
        match outcome {
            0 => return Ok(groups),
            _ if error.raw_os_error() == Some(libc::ERANGE) => {}
            _ => return Err(error),
        }
    }
}
