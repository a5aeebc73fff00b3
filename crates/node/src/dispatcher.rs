//! Passes each request of an engine to the part of the node that it concerns.

use std::rc::Rc;

use tensorkeel_core::engine::{KeyRequest, Request, Response, SessionRequest};
use tensorkeel_core::{Error, Result};
use tokio::time::Instant;

use crate::admin::Admin;
use crate::engines::{Engine, Service};
use crate::inspect::{Activity, Inspector};
use crate::key_lists::KeyLists;
use crate::prefixes::Prefixes;
use crate::ranks::Ranks;
use crate::saves::Saves;
use crate::steering::Steering;
use crate::store::{Store, Watches};
use crate::turns::Turns;
use crate::waits;
use crate::weights::Weights;

const STOPPING: &str = "this node is stopping: use another";

pub(crate) struct Dispatcher {
    pub(crate) key_lists: KeyLists,
    pub(crate) ranks: Ranks,
    pub(crate) turns: Turns,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) store: Rc<Store>,
    pub(crate) saves: Rc<Saves>,
    pub(crate) weights: Rc<Weights>,
    pub(crate) steering: Steering,
    pub(crate) admin: Rc<Admin>,
    pub(crate) inspector: Rc<Inspector>,
    pub(crate) watches: Rc<Watches>,
}

impl Service for Dispatcher {
    async fn serve(self: Rc<Self>, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        let request = match request {
            Request::LongSearch(long) => match Box::pin(self.key_lists.expand(&long, deadline)).await? {
                Ok(request) => request,
                Err(known) => return Ok(Response::KnownRuns(known)),
            },
            request => request,
        };
        match request {
            Request::Joint(part, request) => {
                let answer = async |request, deadline| Box::pin(self.answer(engine, request, deadline)).await;
                Box::pin(self.ranks.serve(engine, (part, request), deadline, answer)).await
            }
            request => self.answer(engine, request, deadline).await,
        }
    }
}

impl Dispatcher {
    async fn answer(&self, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        waits::concerns(&request);
        let call = Activity::begin(&request);
        let read = self.inspector.hits.begin(engine, &request);
        let result = self.admit_and_route(engine, request, deadline).await;
        self.inspector.activity.end(std::ptr::from_ref(engine).addr(), call, &result);
        self.inspector.hits.end(engine, read, &result);
        result
    }

    /// Refuses what a node that is leaving must not take on.
    ///
    /// One that drains takes no new session or chain, but its sessions go on until they have moved. One that
    /// closes its files acknowledges no block at all, since it might end before that is written.
    async fn admit_and_route(
        &self,
        engine: &Engine,
        request: Request,
        deadline: Instant,
    ) -> Result<Response> {
        let (begins_copy, stores_blocks) = match request {
            Request::Session(SessionRequest::Open(..)) => (true, false),
            Request::Session(SessionRequest::Append(_)) => (false, true),
            Request::Session(SessionRequest::Fork(_)) | Request::Keys(KeyRequest::Put(..)) => (true, true),
            _ => (false, false),
        };
        let may_lose_blocks = || stores_blocks && self.store.disks().is_closing();
        if may_lose_blocks() {
            return Err(Error::Unavailable(STOPPING.into()));
        }
        if begins_copy {
            self.steering.drain.admit()?;
        }
        let _write = self.steering.tenants.admit(&request)?;
        let response = self.route(engine, request, deadline).await?;
        if may_lose_blocks() { Err(Error::Unconfirmed(STOPPING.into())) } else { Ok(response) }
    }

    async fn route(&self, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        match request {
            Request::Session(request) => self.turns.serve(engine, request, deadline).await,
            Request::Models(request) => Box::pin(self.saves.serve(request, deadline)).await,
            Request::Keys(request) => self.prefixes.serve(engine, request, deadline).await,
            Request::Policy(request) => {
                self.steering.policies.serve(request, deadline).await.map(Response::Policy)
            }
            Request::Operator(request) => Box::pin(self.steering.operator.serve(engine, request, deadline))
                .await
                .map(Response::Operator),
            Request::Watch(request) => Ok(Response::Changes(Box::new(self.watches.serve(request)))),
            Request::DiskKeys(namespace, chunks) => {
                Ok(Response::DiskKeys(Box::pin(self.store.disk_keys(&namespace, &chunks, deadline)).await))
            }
            Request::Leave(namespace) => {
                self.store.memory().note_left(namespace);
                Ok(Response::Done)
            }
            Request::HasProgressed(within) => Ok(Response::HasProgressed(self.store.has_progressed(within))),
            Request::Admin(request) => self.admin.serve(request),
            Request::Inspect(request) => {
                Ok(Response::Inspect(Box::new(Box::pin(self.inspector.serve(request)).await?)))
            }
            Request::Weights(request) => {
                Box::pin(self.weights.serve(engine, request, deadline)).await.map(Response::Weights)
            }
            Request::Joint(..) | Request::LongSearch(_) => {
                unreachable!("`serve` makes other requests of these")
            }
            Request::Reserve(..)
            | Request::Discard(_)
            | Request::TurnsWait(_)
            | Request::Cancel(_)
            | Request::Release(_)
            | Request::ReleaseLoaded(..)
            | Request::Verify(..) => {
                unreachable!("`engines` answers these itself")
            }
        }
    }
}
