//! An engine's socket, watched only for something to read.
//!
//! Tokio's own stream also watches for room to write, and a Unix socket announces that every time the engine
//! reads an answer. That would wake the node twice for each call.

use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::sleep;

/// How often a full socket is tried while there is no descriptor to watch it with.
const RETRY_PAUSE: Duration = Duration::from_millis(10);

pub(super) struct Socket(AsyncFd<UnixStream>);

impl Socket {
    pub(super) fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        // SAFETY: the stream owns its descriptor for as long as it lives.
        Ok(Self(unsafe { AsyncFd::register_with_interest(stream.into_std()?, Interest::READABLE) }?))
    }

    /// Reads into the spare capacity of `buffer`. Zero bytes mean that the stream has ended.
    pub(super) async fn read(&self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let spare = buffer.capacity() - buffer.len();
        loop {
            let mut ready = self.0.readable().await?;
            match recv(&self.0, spare_capacity(buffer), RecvFlags::empty()) {
                Ok((len, _)) => {
                    // A short read has emptied the socket, which saves a read that would only say so.
                    if len < spare {
                        ready.clear_ready();
                    }
                    return Ok(len);
                }
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    pub(super) async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match send(&self.0, bytes, SendFlags::NOSIGNAL) {
                Ok(len) => bytes = &bytes[len..],
                Err(Errno::AGAIN) => self.writable().await?,
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn writable(&self) -> io::Result<()> {
        match self.0.get_ref().try_clone().and_then(tokio::net::UnixStream::from_std) {
            Ok(watcher) => watcher.writable().await?,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
        Ok(())
    }
}
