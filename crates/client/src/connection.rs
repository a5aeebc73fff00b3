//! One life of the node as an engine sees it: a socket, and the memory that came with it.
//!
//! Pins and drafts mean something only on the connection that granted them, so each keeps its
//! connection, and with it the mapping, alive after the client has gone on to a new one.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tensorkeel_core::engine::{Handle, Request, Response, Welcome, own_clock_us};
use tensorkeel_core::{ClusterId, Error, Result, Stamp};
use tensorkeel_memory::{Filler, Mapping, Tenancy, VersionLocks};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout_at};

use crate::deadline::Deadline;
use crate::handshake::{self, Paging};
use crate::length::Length;
use crate::wire::{Lost, Wire};

/// How soon, at first and later, a connection that has ended looks again for memory to free.
const FIRST_RECLAIM_PAUSE: Duration = Duration::from_millis(20);
const RECLAIM_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Connection {
    pub(crate) wire: Arc<Wire>,
    pub(crate) welcome: Welcome,
    pub(crate) mapping: Mapping,
    pub(crate) filler: Filler,
    pub(crate) version_locks: Arc<VersionLocks>,
    tenancy: Option<Tenancy>,
    /// Read for each connection, since a process that was restored has another.
    clock_offset_us: i64,
}

/// What a request does, which decides what it means to get no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// It changes nothing that a caller could observe.
    Reads,
    /// It may change something.
    Writes,
}

impl Connection {
    pub(crate) async fn open(path: &Path, paging: Paging) -> Result<Arc<Self>> {
        let (socket, welcome, (mapping, filler, tenancy, version_locks), clock_offset_us) =
            handshake::greet(path, paging).await?;
        let (wire, task) =
            Wire::start(socket, welcome.protocol).map_err(|error| Error::Unavailable(error.to_string()))?;
        let this = Arc::new(Self { wire, welcome, mapping, filler, version_locks, tenancy, clock_offset_us });
        tokio::spawn(Self::reclaim_after(Arc::downgrade(&this), task));
        Ok(this)
    }

    /// Frees what nobody views once the wire's `task` has ended, since the node's next life needs that memory.
    ///
    /// Nothing says when the node's process is gone, or when another engine has died with its views.
    async fn reclaim_after(this: Weak<Self>, task: JoinHandle<()>) {
        drop(task.await);
        let mut pause = FIRST_RECLAIM_PAUSE;
        while let Some(this) = this.upgrade() {
            let reclaim = move || {
                let tenancy = this.tenancy.as_ref()?;
                this.wire.pins.trim(&this.mapping, tenancy);
                Some(tenancy.reclaim())
            };
            let Ok(Some(_)) = spawn_blocking(reclaim).await else { return };
            sleep(pause).await;
            pause = RECLAIM_PAUSE.min(2 * pause);
        }
    }

    /// Sends one request and waits for its answer.
    pub(crate) async fn call(
        &self,
        request: Request,
        effect: Effect,
        deadline: Deadline,
    ) -> Result<Response> {
        self.send(request, effect, deadline)?.await
    }

    /// The two halves of [`Self::call`]. Once this has succeeded, the request will reach a node that lives.
    pub(crate) fn send(
        &self,
        request: Request,
        effect: Effect,
        deadline: Deadline,
    ) -> Result<impl Future<Output = Result<Response>>> {
        self.send_changing(request, None, effect, deadline)
    }

    /// The same. If it is an append, `length` learns its fate.
    pub(crate) fn send_changing(
        &self,
        request: Request,
        length: Option<Arc<Length>>,
        effect: Effect,
        deadline: Deadline,
    ) -> Result<impl Future<Output = Result<Response>>> {
        if self.wire.is_shed(|shedding| shedding.refuses(&request)) {
            return Err(Error::shed());
        }
        let deadline_us = deadline.node_us.saturating_sub_signed(self.clock_offset_us);
        let trace = deadline.trace.map(|it| (it, own_clock_us().saturating_sub_signed(self.clock_offset_us)));
        let reply = self.wire.call_changing(request, length.as_ref(), deadline_us, trace);
        let reply = reply.map_err(|lost| self.explain(&lost, effect))?;
        Ok(async move {
            let outcome = timeout_at(deadline.at, reply).await.unwrap_or_else(|_| {
                Err(Lost {
                    delivered: true,
                    reason: format!("timed out after {:?}", deadline.timeout).into(),
                })
            });
            outcome.map_err(|lost| self.explain(&lost, effect))?
        })
    }

    /// What to name here for a `handle` that `cluster` has given.
    ///
    /// Each cluster's stamps begin alike, so in another one it could pass for a handle of any session.
    pub(crate) fn present(&self, cluster: ClusterId, handle: Handle) -> Handle {
        let never = Stamp::default();
        if cluster == self.welcome.cluster {
            handle
        } else {
            Handle { incarnation: never, epoch: never, ..handle }
        }
    }

    fn explain(&self, lost: &Lost, effect: Effect) -> Error {
        let text = format!("no answer from node {}: {}", self.welcome.name, lost.reason);
        match effect {
            Effect::Writes if lost.delivered => Error::Unconfirmed(text),
            _ => Error::Unavailable(text),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.wire.retire();
    }
}

/// Takes the expected variant out of a [`Response`], as a `Result`.
macro_rules! answered {
    ($response:expr, $pattern:pat => $value:expr) => {
        match $response {
            $pattern => Ok($value),
            other => Err(tensorkeel_core::Error::Unconfirmed(format!("the node answered {other:?}"))),
        }
    };
}
pub(crate) use answered;
