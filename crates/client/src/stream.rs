//! Blocks in batches, each as soon as it is local.

use std::time::Duration;

use tensorkeel_core::engine::{KeyRequest, Request, Response, SessionRequest};
use tensorkeel_core::{ClusterId, Namespace, Result, SessionId};
use tokio::time::Instant;

use crate::connection::{Connection, Effect, answered};
use crate::{Blocks, Client};

/// The blocks of a resolve, in order and each once. The fetch begins with the first call of [`Self::next`].
///
/// The timeout bounds the whole fetch, which goes on between the calls, and all of those calls together. What has
/// arrived stays pinned until it is taken, or until the stream and its last batch are dropped.
#[derive(Debug)]
pub struct Stream {
    /// Its timeout is what the stream has left.
    client: Client,
    namespace: Namespace,
    /// With the cluster of its handle.
    session: Option<(SessionId, ClusterId)>,
    state: State,
}

#[derive(Debug)]
enum State {
    New(Request),
    /// The node keeps the rest with the pin of this batch.
    After(Blocks),
    Ended,
}

impl Stream {
    pub(crate) fn new(
        client: Client,
        namespace: Namespace,
        session: Option<(SessionId, ClusterId)>,
        first: Request,
    ) -> Self {
        Self { client, namespace, session, state: State::New(first) }
    }

    pub(crate) fn set_timeout(&mut self, timeout: Duration) {
        self.client = self.client.with_timeout(timeout);
    }

    /// All blocks that have become local since the last call, or `None` after the last batch.
    ///
    /// Only the last batch can be empty. It has no [`Blocks::arriving`], and says how many were [`Blocks::missed`].
    /// An error ends the stream, and so does dropping this future. Earlier batches stay valid.
    pub async fn next(&mut self) -> Result<Option<Blocks>> {
        let began = Instant::now();
        let batch = match std::mem::replace(&mut self.state, State::Ended) {
            State::New(request) => self.first_batch(request).await?,
            State::After(last) => self.batch_after(last).await?,
            State::Ended => return Ok(None),
        };
        if batch.arriving() > 0 {
            self.set_timeout(self.client.timeout().saturating_sub(began.elapsed()));
            self.state = State::After(batch.clone());
        }
        Ok(Some(batch))
    }

    async fn first_batch(&self, mut request: Request) -> Result<Blocks> {
        let request = |connection: &Connection| {
            if let (Request::Session(SessionRequest::Stream { handle, .. }), Some((_, cluster))) =
                (&mut request, &self.session)
            {
                *handle = connection.present(*cluster, *handle);
            }
            request
        };
        self.client.view_on(&self.namespace, request).await
    }

    async fn batch_after(&self, last: Blocks) -> Result<Blocks> {
        let (connection, pin) = last.pin();
        let request = match self.session.clone() {
            Some((session, _)) => Request::Session(SessionRequest::Next(session, pin)),
            None => Request::Keys(KeyRequest::Next(pin)),
        };
        let response = connection.call(request, Effect::Reads, self.client.deadline()).await?;
        answered!(response, Response::View(view) => Blocks::new(connection.clone(), self.namespace.clone(), view))
    }
}
