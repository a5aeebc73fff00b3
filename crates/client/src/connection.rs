//! One life of the node as an engine sees it: a socket, and the memory that came with it.
//!
//! Pins and drafts mean something only on the connection that granted them, so each keeps its
//! connection, and with it the mapping, alive after the client has gone on to a new one.

use std::path::Path;
use std::sync::Arc;

use tensorkeel_core::engine::{Handle, Request, Response, Welcome, clock_offset_us};
use tensorkeel_core::{ClusterId, Error, Result, Stamp};
use tensorkeel_memory::{Filler, Mapping};
use tokio::time::timeout_at;

use crate::deadline::Deadline;
use crate::handshake::{self, Paging};
use crate::wire::{Lost, Wire};

pub(crate) struct Connection {
    pub(crate) wire: Arc<Wire>,
    pub(crate) welcome: Welcome,
    pub(crate) mapping: Mapping,
    pub(crate) filler: Filler,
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
        let (socket, welcome, (mapping, filler)) = handshake::greet(path, paging).await?;
        let wire =
            Wire::start(socket, welcome.protocol).map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(Arc::new(Self { wire, welcome, mapping, filler, clock_offset_us: clock_offset_us() }))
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
        let deadline_us = deadline.node_us.saturating_sub_signed(self.clock_offset_us);
        let reply = self.wire.call(request, deadline_us).map_err(|lost| self.explain(&lost, effect))?;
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
