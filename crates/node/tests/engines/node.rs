//! A gateway on its own thread, in front of a service that keeps one list of chunks.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tensorkeel_core::engine::{NodeStatus, Request, Response, SessionRequest, Welcome};
use tensorkeel_core::{ClusterId, Error, Incarnation, Name, NodeId, NodeKey, Result};
use tensorkeel_memory::{Arena, Chunk};
use tensorkeel_node::engines::{Access, Engine, Engines, Service};
use tensorkeel_node::store::Memory;
use tokio::sync::{Notify, oneshot};
use tokio::task::{LocalSet, spawn_local, yield_now};
use tokio::time::Instant;

pub(crate) const CAPACITY: u32 = 1 << 20;

pub(crate) struct Node {
    pub(crate) socket: PathBuf,
    pub(crate) store: Arena,
    stop: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
    _dir: TempDir,
}

impl Node {
    pub(crate) fn start() -> Self {
        Self::with(Access::default())
    }

    pub(crate) fn with(access: Access) -> Self {
        let dir = TempDir::new().unwrap();
        let (socket, store) = (dir.path().join("node.sock"), Arena::new(CAPACITY.into()).unwrap());
        let ((stop, stopped), (bound, listening)) = (oneshot::channel(), mpsc::channel());
        let (path, arena) = (socket.clone(), store.clone());
        let thread = thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            LocalSet::new().block_on(&runtime, async {
                let engines =
                    Engines::bind(&socket, access, Memory::new(store, Memory::RELEASE_WAIT)).unwrap();
                bound.send(()).unwrap();
                let list = List {
                    engines: engines.clone(),
                    chunks: RefCell::default(),
                    freed: Notify::new(),
                    listings: Cell::new(0),
                };
                let node = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
                spawn_local(engines.serve(
                    Welcome {
                        clock_us: 0,
                        node,
                        name: Name::new("node").unwrap(),
                        protocol: Default::default(),
                        cluster: ClusterId::first(1),
                    },
                    Rc::new(list),
                ));
                stopped.await.unwrap_err();
            });
        });
        listening.recv().unwrap();
        Self { socket: path, store: arena, stop, thread, _dir: dir }
    }

    /// Drops every task, as a node does that exits, and gives the arena that other threads may still write to.
    pub(crate) fn stop(self) -> Arena {
        drop(self.stop);
        self.thread.join().unwrap();
        self.store
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.store.usage().used_bytes
    }

    pub(crate) fn wait_until_used(&self, bytes: u64) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.used_bytes() != bytes {
            assert!(Instant::now() < deadline, "{:?} never came to {bytes} bytes", self.store);
            thread::sleep(Duration::from_millis(1));
        }
    }
}

struct List {
    engines: Rc<Engines>,
    chunks: RefCell<Vec<Chunk>>,
    freed: Notify,
    /// How many it has begun. Its status gives them as takeovers.
    listings: Cell<u64>,
}

impl Service for List {
    async fn serve(self: Rc<Self>, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        let view = || {
            engine.view(self.chunks.borrow().iter().map(|chunk| (chunk.clone(), 0..chunk.len() as u32)), ())
        };
        match request {
            Request::Session(SessionRequest::Append(append)) => {
                let chunks =
                    engine.take_payload(&append.session.namespace, append.new, None, 0, deadline).await?;
                self.chunks.borrow_mut().extend(chunks);
            }
            // A read that waits for the directory.
            Request::Session(SessionRequest::Read(session, _)) if session.name.as_str() == "slow" => {
                self.listings.update(|count| count + 1);
                self.freed.notified().await
            }
            Request::Session(SessionRequest::Read(..)) => return view().map(Response::View),
            // Calls that end together, with the next free, and each take a while to do so.
            Request::Session(SessionRequest::Home(session)) if session.name.as_str() == "long" => {
                self.freed.notified().await;
                thread::sleep(Duration::from_millis(1));
                self.listings.update(|count| count + 1);
            }
            // A call that needs a task, and so ends only after the earlier ones have had their first step.
            Request::Session(SessionRequest::Home(session)) if session.name.as_str() == "later" => {
                yield_now().await
            }
            // It answers how many of the long ones have ended when it next gets a turn.
            Request::Session(SessionRequest::Free(session, _)) if session.name.as_str() == "long" => {
                self.freed.notify_waiters();
                yield_now().await;
                return Ok(Response::Count(self.listings.get() as u32));
            }
            Request::Session(SessionRequest::Free(..)) => {
                self.chunks.take();
                self.freed.notify_waiters();
            }
            // A slow call: it ends with the next free.
            Request::Session(SessionRequest::Home(_)) => self.freed.notified().await,
            // A small call whose answer is large, and comes later.
            Request::Operator(_) => {
                self.listings.update(|count| count + 1);
                yield_now().await;
                return Err(Error::Miss("x".repeat(1 << 20)));
            }
            _ => {
                let status = NodeStatus {
                    pins: self.engines.pins(),
                    takeovers: self.listings.get(),
                    ..NodeStatus::default()
                };
                return Ok(Response::Status(Box::new(status)));
            }
        }
        Ok(Response::Done)
    }
}
