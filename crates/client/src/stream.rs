//! Blocks in batches, each as soon as it is local.

use std::time::Duration;

use tensorkeel_core::engine::JointRequest;
use tensorkeel_core::{Namespace, Result, SessionId};
use tokio::time::Instant;

use crate::connection::Effect;
use crate::search::UnsentSearch;
use crate::{Blocks, Client, Session};

/// The blocks of a resolve, in order and each once. The fetch begins with the first call of [`Self::next`].
///
/// The timeout bounds the whole fetch, which goes on between the calls, and all of those calls together. What has
/// arrived stays pinned until it is taken, or until the stream and its last batch are dropped.
#[derive(Debug)]
pub struct Stream {
    /// Its timeout is what the stream has left.
    client: Client,
    namespace: Namespace,
    session: Option<SessionId>,
    state: State,
}

#[derive(Debug)]
enum State {
    New(UnsentSearch),
    /// For at most so many of this handle's blocks.
    NewOf(Session, u32),
    /// The node keeps the rest with the pin of this batch.
    After(Blocks),
    Ended,
}

impl Stream {
    pub(crate) fn new(client: Client, namespace: Namespace, first: UnsentSearch) -> Self {
        Self { client, namespace, session: None, state: State::New(first) }
    }

    pub(crate) fn of_session(client: Client, id: SessionId, handle: Session, limit: u32) -> Self {
        Self {
            client,
            namespace: id.namespace.clone(),
            session: Some(id),
            state: State::NewOf(handle, limit),
        }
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
            State::New(search) => search.view(&self.client).await?,
            State::NewOf(handle, limit) => handle.with_client(self.client.clone()).first_batch(limit).await?,
            State::After(last) => self.batch_after(last).await?,
            State::Ended => return Ok(None),
        };
        if batch.arriving() > 0 {
            self.set_timeout(self.client.timeout().saturating_sub(began.elapsed()));
            self.state = State::After(batch.clone());
        }
        Ok(Some(batch))
    }

    async fn batch_after(&self, last: Blocks) -> Result<Blocks> {
        let (connection, pin) = last.pin();
        let request = match self.session.clone() {
            Some(session) => JointRequest::NextListed(session, pin),
            None => JointRequest::Next(self.namespace.clone(), pin),
        };
        let deadline = self.client.deadline();
        let response = connection.call(request.by(self.client.part), Effect::Reads, deadline).await?;
        self.client.blocks(connection.clone(), &self.namespace, response, deadline).await
    }
}
