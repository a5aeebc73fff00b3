//! Passes each request of an engine to the part of the node that it concerns.

use std::rc::Rc;

use tensorkeel_core::engine::{KeyRequest, Request, Response, SessionRequest};
use tensorkeel_core::{Error, Result};
use tokio::time::Instant;

use crate::admin::Admin;
use crate::engines::{Engine, Service};
use crate::inspect::{Activity, Inspector};
use crate::prefixes::Prefixes;
use crate::saves::Saves;
use crate::steering::Steering;
use crate::store::Store;
use crate::store::Watches;
use crate::turns::Turns;
use crate::weights::Weights;

pub(crate) struct Dispatcher {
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
        let call = Activity::begin(&request);
        let stores_blocks = matches!(
            request,
            Request::Session(SessionRequest::Append(_) | SessionRequest::Fork(_))
                | Request::Keys(KeyRequest::Put(..))
        );
        // A node that closes its files acknowledges no block, since it might end before that is written.
        let unless_closing =
            |error: fn(String) -> Error| match stores_blocks && self.store.disks().is_closing() {
                true => Err(error("this node is stopping: use another".into())),
                false => Ok(()),
            };
        let result = match unless_closing(Error::Unavailable) {
            Ok(()) => self.route(engine, request, deadline).await,
            Err(refusal) => Err(refusal),
        };
        let result = result.and_then(|response| unless_closing(Error::Unconfirmed).map(|()| response));
        self.inspector.activity.end(call, &result);
        result
    }
}

impl Dispatcher {
    async fn route(&self, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        if let Request::Session(SessionRequest::Open(..) | SessionRequest::Fork(_))
        | Request::Keys(KeyRequest::Put(..)) = request
        {
            self.steering.drain.admit()?;
        }
        match request {
            Request::Session(request) => self.turns.serve(engine, request, deadline).await,
            Request::Models(request) => self.saves.serve(request, deadline).await,
            Request::Keys(request) => self.prefixes.serve(engine, request, deadline).await,
            Request::Policy(request) => {
                self.steering.policies.serve(request, deadline).await.map(Response::Policy)
            }
            Request::Operator(request) => {
                self.steering.operator.serve(request, deadline).await.map(Response::Operator)
            }
            Request::Watch(request) => Ok(Response::Changes(Box::new(self.watches.serve(request)))),
            Request::Admin(request) => self.admin.serve(request),
            Request::Inspect(request) => {
                Ok(Response::Inspect(Box::new(Box::pin(self.inspector.serve(request)).await)))
            }
            Request::Weights(request) => {
                self.weights.serve(engine, request, deadline).await.map(Response::Weights)
            }
            Request::Reserve(..) | Request::Discard(_) | Request::Release(_) => {
                unreachable!("the gateway answers these itself")
            }
        }
    }
}
