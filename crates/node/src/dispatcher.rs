//! Passes each request of an engine to the part of the node that it concerns.

use std::rc::Rc;

use tensorkeel_core::Result;
use tensorkeel_core::engine::{KeyRequest, Request, Response, SessionRequest};
use tokio::time::Instant;

use crate::admin::Admin;
use crate::engines::{Engine, Service};
use crate::inspect::{Activity, Inspector};
use crate::prefixes::Prefixes;
use crate::saves::Saves;
use crate::steering::Steering;
use crate::turns::Turns;
use crate::weights::Weights;

pub(crate) struct Dispatcher {
    pub(crate) turns: Turns,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) saves: Rc<Saves>,
    pub(crate) weights: Rc<Weights>,
    pub(crate) steering: Steering,
    pub(crate) admin: Rc<Admin>,
    pub(crate) inspector: Rc<Inspector>,
}

impl Service for Dispatcher {
    async fn serve(self: Rc<Self>, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        let call = Activity::begin(&request);
        let result = self.route(engine, request, deadline).await;
        self.inspector.activity.end(call, &result);
        result
    }
}

impl Dispatcher {
    async fn route(&self, engine: &Engine, request: Request, deadline: Instant) -> Result<Response> {
        if let Request::Session(SessionRequest::Open(_) | SessionRequest::Fork(_))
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
