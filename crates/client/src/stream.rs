//! Blocks in batches, each as soon as it is local.

use std::time::Duration;

use tensorkeel_core::engine::{KeyRequest, Provenance, Request, SessionRequest};
use tensorkeel_core::{KeyList, Namespace, Result, SessionId};
use tokio::time::Instant;

use crate::connection::Effect;
use crate::lookup::{Lookup, Question};
use crate::search::UnsentSearch;
use crate::{Blocks, Client, Session};

/// The blocks of a resolve, in order and each once. The fetch begins with the first call of [`Self::next`].
///
/// The timeout bounds the whole fetch, which goes on between the calls, and all of those calls together. What has
/// arrived stays pinned until it is taken, or until the stream and its last batch are dropped.
#[derive(Debug)]
pub struct Stream {
    own: OwnStream,
    /// Among several ranks, only the first reads `own`. The others check its blocks against their keys, if they have any.
    shared: Result<Option<Box<Lookup>>>,
    keys: Option<KeyList>,
}

#[derive(Debug)]
struct OwnStream {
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
    pub(crate) fn new(client: Client, namespace: Namespace, first: UnsentSearch) -> Result<Self> {
        let shared = Lookup::begin(&client, &namespace, Question::of(&first.keys), true)?;
        let keys = shared.is_some().then(|| first.keys.clone());
        Ok(Self::of(
            OwnStream { client, namespace, session: None, state: State::New(first) },
            Ok(shared),
            keys,
        ))
    }

    pub(crate) fn of_session(client: Client, id: SessionId, handle: Session, limit: u32) -> Self {
        let shared = Lookup::begin(&client, &id.namespace, Question::Listed(&id.name, limit), true);
        let (namespace, state) = (id.namespace.clone(), State::NewOf(handle, limit));
        Self::of(OwnStream { client, namespace, session: Some(id), state }, shared, None)
    }

    fn of(mut own: OwnStream, shared: Result<Option<Box<Lookup>>>, keys: Option<KeyList>) -> Self {
        if matches!(shared, Ok(Some(_))) {
            own.client = own.client.for_the_others();
        }
        Self { own, shared, keys }
    }

    pub(crate) fn set_timeout(&mut self, timeout: Duration) {
        self.own.client = self.own.client.with_timeout(timeout);
    }

    /// All blocks that have become local since the last call, or `None` after the last batch.
    ///
    /// Only the last batch can be empty. It has no [`Blocks::arriving`], and says how many were [`Blocks::missed`].
    /// An error ends the stream, and so does dropping this future. Earlier batches stay valid.
    pub async fn next(&mut self) -> Result<Option<Blocks>> {
        let Some(lookup) = self.shared.as_mut().map_err(|error| error.clone())? else {
            return self.own.next().await;
        };
        let keys = self.keys.as_ref().map(|keys| keys.slice(lookup.given() as usize..keys.len()));
        let find = async { Ok(self.own.next().await?.map(|batch| (batch, Provenance::default()))) };
        Ok(Box::pin(lookup.next(keys.as_ref(), find)).await?.map(|(batch, _)| batch))
    }
}

impl OwnStream {
    async fn next(&mut self) -> Result<Option<Blocks>> {
        let began = Instant::now();
        let batch = match std::mem::replace(&mut self.state, State::Ended) {
            State::New(search) => search.view(&self.client).await?,
            State::NewOf(handle, limit) => handle.with_client(self.client.clone()).first_batch(limit).await?,
            State::After(last) => self.batch_after(last).await?,
            State::Ended => return Ok(None),
        };
        if batch.arriving() > 0 {
            self.client = self.client.with_timeout(self.client.timeout().saturating_sub(began.elapsed()));
            self.state = State::After(batch.clone());
        }
        Ok(Some(batch))
    }

    async fn batch_after(&self, last: Blocks) -> Result<Blocks> {
        let (connection, pin) = last.pin();
        let request = match self.session.clone() {
            Some(session) => Request::Session(SessionRequest::Next(session, pin)),
            None => Request::Keys(KeyRequest::Next(pin)),
        };
        let deadline = self.client.deadline();
        let response = connection.call(request, Effect::Reads, deadline).await?;
        self.client.blocks(connection.clone(), &self.namespace, response, deadline).await
    }
}
