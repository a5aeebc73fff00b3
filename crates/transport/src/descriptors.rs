//! Room for the many sockets of a node.

use std::os::fd::AsFd;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::warn;

/// The table then takes 64 KiB of the kernel's memory.
const EXPECTED: u64 = 8192;

/// Raises the process's limit on open files as far as it goes. The usual 1,024 are too few for a large cluster.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        warn!(%error, "cannot raise the limit on open files");
    }
}

/// Raises that limit, and grows the process's table of open files with a copy of `any`.
///
/// The kernel doubles that table on demand, and each time every thread that opens a socket meanwhile waits for
/// tens of milliseconds. Without this, the first large fetches and the first links to many peers would.
pub(crate) fn make_room(any: impl AsFd) {
    raise_descriptor_limit();
    let highest = getrlimit(Resource::Nofile).current.map_or(EXPECTED, |limit| limit.min(EXPECTED)) - 1;
    // The table never shrinks. A failure costs only those waits.
    drop(fcntl_dupfd_cloexec(any, highest as i32));
}
