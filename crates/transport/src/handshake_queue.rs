//! Callers that have connected but not yet said who they are. Anybody can be one, so they get little.
//!
//! They hold at most a quarter of the process's descriptors. A newcomer to a full handshake queue displaces the oldest
//! caller from the address that has the most there, so a flood displaces only itself. However many are
//! refused, they cost one line of log a second.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rustix::process::{Resource, getrlimit};
use tokio::task::{JoinHandle, spawn_local};
use tracing::warn;

use crate::tls::Queue;

/// Every peer of a large cluster can be calling at once.
const MAX_SEATS: usize = 4096;
/// Below this the limit on descriptors is not worth a system call.
const MIN_SEATS: usize = 32;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

/// The callers that are being greeted.
#[derive(Default)]
pub(crate) struct HandshakeQueue {
    sources: RefCell<HashMap<IpAddr, Source>>,
    seated: Cell<usize>,
    last_number: Cell<u64>,
    last_complaint: Cell<Option<Instant>>,
    unreported: Cell<u64>,
}

/// The callers from one address.
#[derive(Default)]
struct Source {
    /// Oldest first.
    greetings: BTreeMap<u64, JoinHandle<()>>,
    queue: Rc<Queue>,
}

/// One caller's place. Dropping it leaves the handshake queue.
pub(crate) struct Seat {
    handshake_queue: Rc<HandshakeQueue>,
    caller: SocketAddr,
    number: u64,
    queue: Rc<Queue>,
}

impl HandshakeQueue {
    /// Runs `greet` as a task, which is ended if its seat is needed.
    pub(crate) async fn admit<F>(self: &Rc<Self>, caller: SocketAddr, greet: impl FnOnce(Seat) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        if self.is_full() {
            // A burst may be only callers whose tasks have yet to run.
            tokio::task::yield_now().await;
        }
        while self.is_full() {
            let (address, greeting) = self.displace();
            self.complain(address, &"too many callers have yet to say who they are");
            greeting.abort();
            // Its descriptor is free only now.
            let _ = greeting.await;
        }
        let number = self.last_number.replace(self.last_number.get() + 1);
        let queue = self.sources.borrow_mut().entry(caller.ip()).or_default().queue.clone();
        let greeting = spawn_local(greet(Seat { handshake_queue: self.clone(), caller, number, queue }));
        self.sources.borrow_mut().entry(caller.ip()).or_default().greetings.insert(number, greeting);
        self.seated.update(|seated| seated + 1);
    }

    fn is_full(&self) -> bool {
        let seats = || getrlimit(Resource::Nofile).current.map_or(MAX_SEATS, |files| files as usize / 4);
        self.seated.get() >= MIN_SEATS && self.seated.get() >= seats().min(MAX_SEATS)
    }

    fn displace(&self) -> (IpAddr, JoinHandle<()>) {
        let mut sources = self.sources.borrow_mut();
        let crowd = sources.iter_mut().max_by_key(|(_, source)| source.greetings.len());
        let oldest = crowd.and_then(|(address, source)| Some((*address, source.greetings.pop_first()?.1)));
        oldest.expect("a full handshake queue has a caller")
    }

    fn complain(&self, caller: impl Display, reason: &dyn Display) {
        if self.last_complaint.get().is_some_and(|last| last.elapsed() < COMPLAINT_INTERVAL) {
            return self.unreported.update(|callers| callers + 1);
        }
        self.last_complaint.set(Some(Instant::now()));
        warn!(%caller, %reason, unreported = self.unreported.take(), "turned a caller away");
    }
}

impl Seat {
    /// Where this caller waits with the others from its address.
    pub(crate) fn queue(&self) -> &Queue {
        &self.queue
    }

    /// Logs why this caller is turned away, unless another has just been.
    pub(crate) fn complain(&self, reason: &dyn Display) {
        self.handshake_queue.complain(self.caller, reason);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.handshake_queue.seated.update(|seated| seated.saturating_sub(1));
        let mut sources = self.handshake_queue.sources.borrow_mut();
        let Some(source) = sources.get_mut(&self.caller.ip()) else { return };
        source.greetings.remove(&self.number);
        if source.greetings.is_empty() {
            sources.remove(&self.caller.ip());
        }
    }
}
