//! What a node keeps about its link with one peer. There are a thousand of these, so it is small.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use tensorkeel_core::{NodeId, Protocol};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::backoff::Backoff;
use super::helpers::{Pings, Search};
use crate::handshake::Serial;
use crate::socket;

const FIRST_REDIAL_DELAY: Duration = Duration::from_millis(2);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(100);

/// The link with one process. Its one or two connections live and die together.
pub(super) struct Peer {
    pub(super) id: NodeId,
    /// The version of the messages both ways, those in the queue included.
    pub(super) protocol: Cell<Protocol>,
    /// An injected partition has swallowed something.
    pub(super) lost_outbound: Cell<bool>,
    pub(super) lost_inbound: Cell<bool>,
    /// The number, among all links' reads, of the latest on this one.
    pub(super) pulse: Cell<u32>,
    /// The same for the latest that ended within a message.
    pub(super) partial_pulse: Cell<u32>,
    /// A message has gone either way since this was last cleared.
    pub(super) is_used: Cell<bool>,
    pub(super) route: Route,
    /// Of the connection that sends, once it is made.
    socket: RefCell<Weak<RefCell<TcpStream>>>,
    /// Rises with each hang-up. A connection from an earlier generation must end.
    generation: Cell<u32>,
    /// Dials since a message last arrived.
    dials: Cell<u8>,
    sending: Cell<bool>,
    receiving: Cell<bool>,
    newest_inbound: Cell<Serial>,
    queue: RefCell<Queue>,
    /// The tasks of the connection that sends, and of the one that only receives.
    sender: RefCell<Option<Waker>>,
    receiver: RefCell<Option<Waker>>,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    written: usize,
}

/// What is known of the way to one peer.
#[derive(Default)]
pub(super) struct Route {
    /// The helper of the connection that sends, or that last did.
    pub(super) via: Cell<Option<NodeId>>,
    /// The peer's, as of the last sweep that looked.
    pub(super) partial_pulse: Cell<u32>,
    pub(super) stuck_sweeps: Cell<u8>,
    pub(super) watched: Cell<bool>,
    pub(super) searching: Cell<bool>,
    pub(super) returning: Cell<bool>,
    /// Until when the latest detour is kept, and how long that is in all.
    pub(super) hold: Cell<Option<(Instant, Duration)>>,
    /// The dials that were refused, with no helper to get further.
    pub(super) refusals: Backoff,
    pub(super) search: Search,
    pub(super) pings: Pings,
    /// This end has closed the link, and the peer may still take it for whole.
    pub(super) is_half_open: Cell<bool>,
    pub(super) redialling: Cell<bool>,
}

impl Route {
    pub(super) fn via(&self) -> Option<NodeId> {
        self.via.get()
    }
}

impl Peer {
    pub(super) fn new(id: NodeId, protocol: Protocol) -> Self {
        Self {
            id,
            protocol: protocol.into(),
            lost_outbound: Cell::default(),
            lost_inbound: Cell::default(),
            pulse: Cell::default(),
            partial_pulse: Cell::default(),
            is_used: true.into(),
            route: Route::default(),
            socket: RefCell::default(),
            generation: Cell::default(),
            dials: Cell::default(),
            sending: Cell::default(),
            receiving: Cell::default(),
            newest_inbound: Cell::default(),
            queue: RefCell::default(),
            sender: RefCell::default(),
            receiver: RefCell::default(),
        }
    }

    pub(super) fn generation(&self) -> u32 {
        self.generation.get()
    }

    /// Drops what is queued, and ends the connections.
    pub(super) fn hang_up(&self) {
        self.generation.update(|generation| generation.wrapping_add(1));
        self.sending.set(false);
        self.receiving.set(false);
        self.queue.take();
        self.socket.take();
        self.wake();
    }

    /// Has the connections look at their state.
    pub(super) fn wake(&self) {
        [self.sender.take(), self.receiver.take()].into_iter().flatten().for_each(Waker::wake);
    }

    /// Whether a connection, made or being made, will carry what is queued.
    pub(super) fn can_send(&self) -> bool {
        self.sending.get()
    }

    /// Whether it is still being made.
    pub(super) fn is_dialling(&self) -> bool {
        self.can_send() && self.socket.borrow().strong_count() == 0
    }

    /// Notes that one will, with `greeting` ahead of the messages.
    pub(super) fn start_sending(&self, greeting: Vec<u8>) {
        self.sending.set(true);
        self.queue.borrow_mut().bytes.splice(..0, greeting);
    }

    pub(super) fn set_socket(&self, socket: &Rc<RefCell<TcpStream>>) {
        self.socket.replace(Rc::downgrade(socket));
    }

    /// See [`socket::unacknowledged_for`].
    pub(super) fn unacknowledged_for(&self) -> Option<Duration> {
        socket::unacknowledged_for(&self.socket.borrow().upgrade()?.borrow())
    }

    /// Whether the peer has a connection that it sends on.
    pub(super) fn can_receive(&self) -> bool {
        self.receiving.get()
    }

    pub(super) fn start_receiving(&self, serial: Serial) {
        self.receiving.set(true);
        self.route.is_half_open.set(false);
        self.newest_inbound.set(serial);
    }

    /// Whether messages on connection `serial` would be older than some that have been delivered.
    pub(super) fn has_moved_past(&self, serial: Serial) -> bool {
        serial <= self.newest_inbound.get()
    }

    /// Counts a dial, and says how long to put it off.
    pub(super) fn dial_delay(&self) -> Duration {
        match self.dials.replace(self.dials.get().saturating_add(1)) {
            0 => Duration::ZERO,
            failed => (FIRST_REDIAL_DELAY * (1 << (failed - 1).min(16))).min(MAX_REDIAL_DELAY),
        }
    }

    pub(super) fn note_message(&self) {
        self.dials.set(0);
        self.is_used.set(true);
    }

    /// Has `waker` woken by a hang-up and, if its connection `sends`, by a queued message.
    pub(super) fn watch(&self, sends: bool, waker: &Waker) {
        *if sends { &self.sender } else { &self.receiver }.borrow_mut() = Some(waker.clone());
    }

    pub(super) fn queued_bytes(&self) -> usize {
        let queue = self.queue.borrow();
        queue.bytes.len() - queue.written
    }

    /// Lets `append` add to the queue. Returns how many bytes it added.
    pub(super) fn enqueue(&self, append: impl FnOnce(&mut Vec<u8>)) -> usize {
        let bytes = &mut self.queue.borrow_mut().bytes;
        let before = bytes.len();
        if before == 0 {
            // Most messages then fit without the queue growing byte by byte.
            bytes.reserve(512);
        }
        append(bytes);
        self.sender.take().into_iter().for_each(Waker::wake);
        bytes.len() - before
    }

    /// Shows the queued bytes to `write`, and removes as many as it says that it wrote.
    pub(super) fn drain<E>(&self, write: impl FnOnce(&[u8]) -> Result<usize, E>) -> Result<usize, E> {
        let mut queue = self.queue.borrow_mut();
        let count = write(&queue.bytes[queue.written..])?;
        queue.written += count;
        // Copying what is left only once it is the smaller half keeps the cost linear.
        if queue.written * 2 >= queue.bytes.len() {
            *queue = Queue { bytes: queue.bytes[queue.written..].to_vec(), written: 0 };
        }
        Ok(count)
    }
}
