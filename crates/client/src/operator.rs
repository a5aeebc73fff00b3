//! Calls that concern the whole cluster: listings, retention, quotas and drains.

use tensorkeel_core::engine::{
    Erasure, NamespaceInfo, OperatorRequest, OperatorResponse, Remains, Request, Response, Retention,
    SessionInfo,
};
use tensorkeel_core::{Name, Namespace, Result};

use crate::connection::{Effect, answered};
use crate::{Cache, Client};

impl Client {
    /// Every session in the cluster, ordered by namespace and name. It is not a snapshot of one moment.
    pub async fn sessions(&self) -> Result<Vec<SessionInfo>> {
        self.sessions_in(None).await
    }

    /// Every namespace that holds memory or has a quota.
    pub async fn namespaces(&self) -> Result<Vec<NamespaceInfo>> {
        let response = self.call(Request::Operator(OperatorRequest::Namespaces), Effect::Reads).await?;
        answered!(response, Response::Operator(OperatorResponse::Namespaces(namespaces)) => namespaces)
    }

    /// Has `node` begin to hand over all that it holds, or take part again. [`Self::remains`] tells how far it is.
    pub async fn set_draining(&self, node: &str, draining: bool) -> Result<()> {
        // The write rests on a revision that this caller has seen, so whatever it does after giving up voids it.
        let (client, mut as_of) = (self.for_one_call(), 0);
        loop {
            let request = Request::Operator(OperatorRequest::Drain(Name::new(node)?, draining, as_of));
            match client.call(request, Effect::Writes).await? {
                Response::Operator(OperatorResponse::Revision(revision)) => as_of = revision,
                response => return answered!(response, Response::Operator(OperatorResponse::Done) => ()),
            }
        }
    }

    // Lets a drain end although the other drives are full. Off because it costs misses: an eighth of all
    // blocks in journal/bugs/drain-full-drives.md. Call it when the host must go and its drain is stuck for
    // room.
    /// Lets `node`, which is draining, make the others evict from their drives if those are full. That costs misses.
    ///
    /// It holds until the node restarts or its drain is undone.
    pub async fn accept_evictions(&self, node: &str) -> Result<()> {
        self.operate(OperatorRequest::AcceptEvictions(Name::new(node)?)).await
    }

    /// What would be lost, or need a takeover, if `node` were stopped now.
    pub async fn remains(&self, node: &str) -> Result<Remains> {
        let request = Request::Operator(OperatorRequest::Remains(Name::new(node)?));
        answered!(self.call(request, Effect::Reads).await?, Response::Operator(OperatorResponse::Remains(left)) => left)
    }

    async fn sessions_in(&self, namespace: Option<Namespace>) -> Result<Vec<SessionInfo>> {
        let client = self.for_one_call();
        let (mut sessions, mut requests) = (Vec::new(), vec![OperatorRequest::Sessions(namespace.clone())]);
        while let Some(request) = requests.pop() {
            let response = client.call(Request::Operator(request), Effect::Reads).await?;
            let (more, rest) = answered!(response, Response::Operator(OperatorResponse::Sessions(more, rest)) => (more, rest))?;
            sessions.extend(more);
            requests.extend(rest.into_iter().map(|it| OperatorRequest::MoreSessions(namespace.clone(), it)));
        }
        sessions.sort_by_cached_key(|info| (info.session.namespace.clone(), info.session.name.clone()));
        Ok(sessions)
    }

    pub(crate) async fn operate(&self, request: OperatorRequest) -> Result<()> {
        let response = self.call(Request::Operator(request), Effect::Writes).await?;
        answered!(response, Response::Operator(OperatorResponse::Done) => ())
    }
}

impl Cache {
    /// As [`Client::sessions`], for this namespace and tenant.
    pub async fn sessions(&self) -> Result<Vec<SessionInfo>> {
        let mut sessions = self.covered_sessions().await?;
        sessions.retain(|info| self.namespace().contains(&info.session.namespace));
        Ok(sessions)
    }

    /// The sessions that [`Self::drop_all`] would free.
    pub async fn covered_sessions(&self) -> Result<Vec<SessionInfo>> {
        self.client.sessions_in(Some(self.namespace().clone())).await
    }

    /// Says for how long a session is kept, wherever it is at home now or later. A fork does not inherit that.
    pub async fn retain(&self, name: &str, retention: Retention) -> Result<()> {
        let (session, deadline, mut seen) = (self.session_id(name)?, self.client.deadline(), None);
        let connection = self.client.connection(deadline).await?;
        loop {
            let request = Request::Operator(OperatorRequest::Retain(session.clone(), seen, retention));
            match connection.call(request, Effect::Writes, deadline).await? {
                Response::Operator(OperatorResponse::RetainedAt(standing)) => seen = Some(standing),
                response => return answered!(response, Response::Operator(OperatorResponse::Done) => ()),
            }
        }
    }

    // A quota keeps one namespace from evicting the others. There is none at first, so that each can use all
    // memory. Set one where namespaces share nodes. The gain was not measured; journal/policies.md says only
    // where quotas are kept.
    /// Limits what this namespace holds on each node, or no longer. At its quota it evicts its own blocks.
    pub async fn set_quota(&self, bytes: Option<u64>) -> Result<()> {
        self.client.operate(OperatorRequest::Quota(self.namespace().clone(), bytes)).await
    }

    /// Frees every session, pinned or not, and drops every block that was put. Returns the number of sessions.
    ///
    /// Without a tenant, it does so for every tenant of the namespace too.
    /// What is written meanwhile may stay. After `Unconfirmed` part of it is gone, and the call can be repeated.
    pub async fn drop_all(&self) -> Result<u64> {
        self.drop_and_report().await.map(|it| it.freed_sessions)
    }

    /// As [`Self::drop_all`], and also names the nodes that it could not reach.
    pub async fn drop_and_report(&self) -> Result<Erasure> {
        let deadline = self.client.deadline();
        let connection = self.client.connection(deadline).await?;
        let request = Request::Operator(OperatorRequest::PrepareDrop(self.namespace().clone()));
        let response = connection.call(request, Effect::Reads, deadline).await?;
        let list = answered!(response, Response::Operator(OperatorResponse::Prepared(pin)) => pin)?;
        let answer =
            connection.send(Request::Operator(OperatorRequest::Drop(list)), Effect::Writes, deadline);
        // Calls start in order, so the drop has its list by then.
        connection.wire.post(Request::Release(list));
        answered!(answer?.await?, Response::Operator(OperatorResponse::Erased(report)) => report)
    }
}
