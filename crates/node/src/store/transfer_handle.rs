//! Lets the control thread watch and cancel a transfer that blocks another thread.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tensorkeel_transport::{Canceller, Stream};

/// The control thread's hold on a transfer.
#[derive(Default)]
pub(super) struct TransferHandle {
    moved: AtomicBool,
    /// Set by whoever comes first: the transfer, to its stream, or a cancel, to nothing.
    stream: OnceLock<Option<Canceller>>,
}

impl TransferHandle {
    /// From now on a cancel ends the transfer's stream. Fails if one has come already.
    pub(super) fn attach(&self, stream: Stream) -> io::Result<Stream> {
        let attached = self.stream.set(Some(stream.canceller()));
        attached.map(|()| stream).map_err(|_| io::ErrorKind::ConnectionAborted.into())
    }

    pub(super) fn note_progress(&self) {
        self.moved.store(true, Ordering::Relaxed);
    }

    /// Whether bytes have arrived since this was last asked.
    pub(super) fn has_moved(&self) -> bool {
        self.moved.swap(false, Ordering::Relaxed)
    }

    /// Whether it was cancelled before it had a stream.
    pub(super) fn is_cancelled(&self) -> bool {
        matches!(self.stream.get(), Some(None))
    }

    pub(super) fn cancel(&self) {
        self.stream.get_or_init(|| None).iter().for_each(Canceller::cancel);
    }

    /// A guard that keeps a blocked transfer from holding up the node's exit.
    pub(super) fn cancel_on_drop(self: &Arc<Self>) -> impl Drop + use<> {
        struct Guard(Arc<TransferHandle>);
        impl Drop for Guard {
            fn drop(&mut self) {
                self.0.cancel();
            }
        }
        Guard(self.clone())
    }
}
