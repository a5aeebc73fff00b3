//! Answers on their way to one engine.
//!
//! Calls only append to a buffer. The task that writes it runs after every call that was ready at the same
//! time, so one system call carries all their answers, and none is ever delayed to wait for another.

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::Weak;

use tensorkeel_core::engine::{Answer, MAX_FRAME_BYTES};
use tensorkeel_core::{Error, Protocol, frame};
use tokio::sync::Notify;

use super::socket::Socket;

/// No further call is read while more than this is unsent.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// A buffer that a burst has grown beyond this is shrunk again.
pub(super) const KEPT_BUFFER_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Outbox {
    /// The connection's version.
    pub(super) protocol: Protocol,
    unsent: RefCell<Vec<u8>>,
    closed: Cell<bool>,
    filled: Notify,
    drained: Notify,
}

/// Stands for one engine's connection, also after that has ended.
#[derive(Clone)]
pub(crate) struct Presence(pub(super) Weak<Outbox>);

impl Presence {
    /// Whether the engine has closed its socket.
    pub(crate) fn has_left(&self) -> bool {
        self.0.upgrade().is_none_or(|outbox| outbox.is_closed())
    }
}

impl PartialEq for Presence {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Outbox {
    pub(super) fn new(protocol: Protocol) -> Self {
        Self { protocol, ..Self::default() }
    }

    /// Queues `answer`, unless the outbox is closed.
    pub(super) fn push(&self, answer: &Answer) {
        if self.closed.get() {
            return;
        }
        let mut unsent = self.unsent.borrow_mut();
        let start = unsent.len();
        self.protocol.encode(answer, &mut unsent);
        if unsent.len() - start > frame::HEADER_BYTES + MAX_FRAME_BYTES {
            // The engine would have to close the connection, and with it its other calls.
            unsent.truncate(start);
            let error = Error::Invalid(format!("the answer exceeds {MAX_FRAME_BYTES} bytes: ask for less"));
            self.protocol.encode(&Answer { id: answer.id, result: Err(error) }, &mut unsent);
        }
        if start == 0 {
            self.filled.notify_one();
        }
    }

    /// Waits until the engine has read enough of its answers to deserve more.
    pub(super) async fn ready(&self) {
        while self.unsent.borrow().len() > MAX_UNSENT_BYTES {
            self.drained.notified().await;
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.closed.get()
    }

    /// Accepts no more answers. Those already queued are still sent.
    pub(super) fn close(&self) {
        self.closed.set(true);
        self.filled.notify_one();
    }

    /// Writes answers to `socket` until the outbox is closed and empty.
    pub(super) async fn send(&self, socket: &Socket) {
        let mut batch = Vec::new();
        loop {
            mem::swap(&mut batch, &mut self.unsent.borrow_mut());
            if batch.is_empty() {
                if self.closed.get() {
                    return;
                }
                self.filled.notified().await;
                continue;
            }
            self.drained.notify_waiters();
            if socket.write_all(&batch).await.is_err() {
                self.close();
            }
            batch.clear();
            batch.shrink_to(KEPT_BUFFER_BYTES);
        }
    }
}
