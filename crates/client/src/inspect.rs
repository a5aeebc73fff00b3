//! Looking at the cluster without changing it.

use std::collections::BTreeMap;

use tensorkeel_core::engine::{
    AdminRequest, CallRecord, InspectRequest, InspectResponse, Request, RequestId, RequestStories, Response,
    Timings, Trace,
};
use tensorkeel_core::inspect::{Description, Event, Overview, SessionStory};
use tensorkeel_core::{Name, Namespace, Result, SessionId};

use crate::connection::{Effect, answered};
use crate::{Cache, Client};

impl Client {
    /// Members, shards, busy sessions and models. The node asks every peer, so this is not for a hot path.
    pub async fn overview(&self) -> Result<Overview> {
        answered!(self.inspect(InspectRequest::Overview).await?, InspectResponse::Overview(all) => all)
    }

    /// Where a session lives, and why it last moved or missed. That it does not exist is no error.
    pub async fn explain(&self, namespace: &str, session: &str) -> Result<SessionStory> {
        let session = SessionId { name: Name::new(session)?, namespace: Namespace::new(namespace)? };
        answered!(self.inspect(InspectRequest::Session(session)).await?, InspectResponse::Session(it) => it)
    }

    /// What any node remembers of sessions of this name, the newest first. The node asks every peer. Only for administrators.
    pub async fn events_of(&self, session: &SessionId) -> Result<Vec<Event>> {
        answered!(self.inspect(InspectRequest::Events(session.clone())).await?, InspectResponse::Events(all) => all)
    }

    /// The slowest of the [traced](Cache::traced) requests whose ids contain `id`, of one `tenant` or of all.
    ///
    /// The node asks every peer. Only for administrators.
    pub async fn requests(&self, id: &str, tenant: Option<&str>) -> Result<RequestStories> {
        let request = InspectRequest::Requests(RequestId::new(id).into(), tenant.map(Name::new).transpose()?);
        answered!(self.inspect(request).await?, InspectResponse::Requests(all) => all)
    }

    /// What engines have said of their namespaces in the last minute. The node asks every peer.
    pub async fn descriptions(&self) -> Result<BTreeMap<String, Description>> {
        answered!(self.inspect(InspectRequest::Descriptions).await?, InspectResponse::Descriptions(all) => all)
    }

    /// How long the node's calls have waited for what, and its counts of messages and connections.
    pub async fn timings(&self) -> Result<Timings> {
        let response = self.call(Request::Admin(AdminRequest::Timings), Effect::Reads).await?;
        answered!(response, Response::Timings(timings) => *timings)
    }

    /// The latest calls on this node that had to wait, a few of each length. Only for administrators.
    pub async fn calls(&self) -> Result<Vec<CallRecord>> {
        let response = self.call(Request::Admin(AdminRequest::Calls), Effect::Reads).await?;
        answered!(response, Response::Calls(calls) => calls)
    }

    async fn inspect(&self, request: InspectRequest) -> Result<InspectResponse> {
        let response = self.call(Request::Inspect(request), Effect::Reads).await?;
        answered!(response, Response::Inspect(response) => *response)
    }
}

impl Cache {
    /// The same cache for one request, which [`Client::requests`] can then explain. Its sessions, turns and streams inherit that.
    ///
    /// If the W3C `traceparent` is valid and sampled, a node that exports spans puts the request's under it.
    #[must_use]
    pub fn traced(&self, request_id: &str, traceparent: Option<&str>) -> Self {
        let mut traced = self.clone();
        traced.client.trace = Some(Trace::new(request_id, traceparent).into());
        traced
    }

    /// Tells the node the model's name, and the `settings` from which the namespace is derived, for operators to see.
    ///
    /// Repeat it several times a minute while the namespace is in use.
    pub async fn describe(&self, model: &str, settings: BTreeMap<String, String>) -> Result<()> {
        let description = Description { model: Name::new(model)?, settings };
        let request = InspectRequest::Describe(self.namespace().clone(), description);
        answered!(self.client.inspect(request).await?, InspectResponse::Noted => ())
    }
}
