//! Payloads that lie in a mapped file, from whose pages the kernel or a card can send without a copy.

use std::io;
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::sendfile;
use tracing::debug;

use super::Stream;
use crate::{Urgency, socket};

/// Shorter stretches of a file are gathered and copied, which saves a system call for each.
const MIN_UNCOPIED_BYTES: u64 = 64 << 10;
/// How often a failed stream looks whether its peer is done with the pages that it was sent.
const CLOSE_CHECK: Duration = Duration::from_millis(50);

impl Stream {
    /// Writes `parts`, each of which is also a range of `file`. Large ones are not copied, unless they are encrypted.
    ///
    /// The kernel refers to the file's pages after this returns, so the stream keeps `owner`, which must keep them
    /// unchanged. It does so until the peer next sends something, which it must do only once it has read them, or
    /// until the connection ends. Only a handler may call this: its stream outlives a failed exchange.
    pub fn write_mapped(
        &mut self,
        file: BorrowedFd,
        parts: &[(Range<u64>, &[u8])],
        owner: Arc<dyn Send + Sync>,
        urgency: Urgency,
    ) -> io::Result<()> {
        let mut gathered = Vec::new();
        for adjacent in parts.chunk_by(|(before, _), (after, _)| before.end == after.start) {
            let range = adjacent[0].0.start..adjacent[adjacent.len() - 1].0.end;
            if range.end - range.start < MIN_UNCOPIED_BYTES
                || self.framed.is_some()
                || self.cipher().is_some()
            {
                gathered.extend(adjacent.iter().map(|(_, bytes)| *bytes));
            } else {
                if !gathered.is_empty() {
                    self.write_all_vectored(gathered.drain(..), urgency)?;
                }
                self.write_file(file, range, owner.clone(), urgency)?;
            }
        }
        self.write_all_vectored(gathered, urgency).and_then(|()| self.uncork())
    }

    /// It takes about half the CPU time of a write.
    fn write_file(
        &mut self,
        file: BorrowedFd,
        range: Range<u64>,
        owner: Arc<dyn Send + Sync>,
        urgency: Urgency,
    ) -> io::Result<()> {
        self.lent.push(owner);
        let mut offset = range.start;
        while offset < range.end {
            let len = ((range.end - offset) as usize).min(self.rail.outbound.piece_bytes());
            self.pay_out(len, urgency, |left| {
                self.await_progress(|socket| Ok(sendfile(socket, file, Some(&mut offset), left)?))
            })?;
        }
        Ok(())
    }

    /// Closes a failed stream, as soon as the kernel has no more use for the pages that [`Self::write_mapped`] gave it.
    ///
    /// No timeout proves that, nor does an empty send queue: a socket on the same machine acknowledges pages without
    /// copying them, and its paused reader can read them even after a reset.
    pub(super) async fn close(self) {
        if self.lent.is_empty() {
            return;
        }
        // A reader that resumes finds the end of the stream, and closes its own end. This fails only if it has.
        let _ = self.wire.socket.shutdown(Shutdown::Write);
        if let Err(error) = socket::watch_and_reset_on_close(&self.wire.socket) {
            debug!(%error, "cannot watch a failed stream");
        }
        while !matches!(self.becomes_readable(Duration::ZERO), Ok(true)) {
            tokio::time::sleep(CLOSE_CHECK).await;
        }
        drop(self.wire);
        drop(self.lent);
    }
}
