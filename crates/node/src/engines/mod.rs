//! The Unix socket through which engines use their node. See [`tensorkeel_core::engine`] for the messages.
//!
//! This module answers what concerns only an engine's share of memory, and passes every other request to a
//! [`Service`]. It guarantees that:
//!
//! - pins and drafts never time out. They end when the engine gives them up, or once its socket is closed
//!   *and* the kernel confirms its death. A closed socket alone proves nothing, because the mapping outlives
//!   it. Death alone does not either, because a forked child inherits both the socket and the views;
//! - a call whose deadline has passed is not started, nor an administrative one from another user;
//! - what one engine can make the node hold is bounded, and an engine that stalls holds up nobody else.

mod access;
mod account;
mod connection;
mod engine;
mod fate;
mod feed;
mod gate;
mod handshake;
mod listener;
mod outbox;
mod pace;
mod places;
mod process;
mod reservation;
mod socket;

use std::cell::Cell;
use std::io;
use std::mem::ManuallyDrop;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::Result;
use tensorkeel_core::engine::{Request, Response, Welcome};
use tensorkeel_memory::VersionLockFile;
use tokio::net::UnixStream;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

pub use self::access::Access;
use self::account::{Accounts, Permit};
pub use self::engine::Engine;
pub(crate) use self::engine::WeakView;
pub(crate) use self::fate::FateReport;
pub(crate) use self::feed::{Feed, Missed};
pub(crate) use self::gate::{Gate, Refusal, Seat};
pub(crate) use self::listener::Listener;
use self::outbox::Outbox;
pub(crate) use self::outbox::Presence;
pub(crate) use self::places::{Place, Places};
pub(crate) use self::reservation::{Reservation, Share, SharedDraft};
use self::socket::Socket;
use crate::store::Memory;

/// How long to wait when the process is out of descriptors.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// The gateway for this node's engines.
pub struct Engines {
    listener: Listener,
    quota_bytes: Option<u64>,
    pub(crate) memory: Rc<Memory>,
    pub(crate) version_locks: Rc<VersionLockFile>,
    pins: Rc<Cell<u64>>,
}

/// The rest of the node, as engines see it.
pub trait Service: 'static {
    /// Answers any request but `Reserve`, `Discard`, `Release` and `Verify`.
    ///
    /// Each call that has to wait is a task of its own. An engine's calls start in the order in which it sent them, and
    /// are never cancelled, so the service must itself give up at `deadline`.
    fn serve(
        self: Rc<Self>,
        engine: &Engine,
        request: Request,
        deadline: Instant,
    ) -> impl Future<Output = Result<Response>>;
}

impl Engines {
    /// Listens at `path`, in place of a socket that a dead node left there.
    pub fn bind(path: &Path, access: Access, memory: Rc<Memory>) -> io::Result<Rc<Self>> {
        Ok(Rc::new(Self {
            listener: Listener::bind(path, access)?,
            quota_bytes: access.quota_bytes,
            memory,
            version_locks: Rc::new(VersionLockFile::beside(path)?),
            pins: Rc::default(),
        }))
    }

    /// Serves engines for ever. Those that connected earlier have been waiting.
    pub async fn serve(self: Rc<Self>, welcome: Welcome, service: Rc<impl Service>) {
        let mut accounts = Accounts::new(self.quota_bytes);
        loop {
            match self.listener.accept().await {
                Ok((stream, caller)) => match caller.and_then(|caller| accounts.admit(caller)) {
                    Ok(permit) => drop(spawn_local(self.clone().serve_engine(
                        stream,
                        permit,
                        welcome.clone(),
                        service.clone(),
                    ))),
                    Err(error) => handshake::turn_away(stream, error),
                },
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an engine");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    /// How many pins engines hold.
    pub fn pins(&self) -> u64 {
        self.pins.get()
    }

    /// The whole life of one engine.
    async fn serve_engine(
        self: Rc<Self>,
        mut stream: UnixStream,
        permit: Permit,
        welcome: Welcome,
        service: Rc<impl Service>,
    ) {
        let greeting = handshake::greet(&mut stream, welcome, self.memory.arena(), &self.version_locks);
        let (process, protocol) = match greeting.await {
            Ok(admitted) => admitted,
            Err(error) => return tracing::debug!(%error, "refused an engine"),
        };
        let socket = match Socket::new(stream) {
            Ok(socket) => socket,
            Err(error) => return tracing::warn!(%error, "cannot watch an engine's socket"),
        };
        // The permit is kept for as long as any descriptor or memory is.
        let permit = Rc::new(permit);
        let outbox = Rc::new(Outbox::new(protocol));
        let engine = Engine::new(self.memory.clone(), permit.clone(), self.pins.clone(), outbox.clone());
        let grants = connection::serve(socket, outbox, engine, service).await;
        if !grants.is_empty() {
            tracing::debug!("an engine left without releasing its memory, which is kept until it dies");
            process.death().await;
        }
        drop(ManuallyDrop::into_inner(grants));
    }
}
