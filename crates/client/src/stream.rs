//! Blocks in batches, each as soon as it is local.

use std::time::Duration;

use tensorkeel_core::engine::{KeyRequest, Provenance, Request, Response, Search, SessionRequest, View};
use tensorkeel_core::{Error, Namespace, Result, SessionId};
use tokio::time::Instant;

use crate::connection::Effect;
use crate::lookup::{Lookup, Question};
use crate::progress::Progress;
use crate::search::UnsentSearch;
use crate::{Blocks, Client, Session};

/// The blocks of a resolve, in order and each once. The fetch begins with the first call of [`Self::next`].
///
/// The timeout bounds the whole fetch, which goes on between the calls, and all of those calls together. What has
/// arrived stays pinned until it is taken, or until the stream and its last batch are dropped.
/// See also [`Cache::by_progress`](crate::Cache::by_progress).
#[derive(Debug)]
pub struct Stream {
    own: OwnStream,
    /// Among several ranks, only the first reads `own`.
    shared: Result<Option<Box<Lookup>>>,
}

#[derive(Debug)]
struct OwnStream {
    /// Its timeout is what the stream has left.
    client: Client,
    namespace: Namespace,
    source: Source,
    state: State,
    given: u32,
    /// So many of this attempt's next blocks were given by earlier ones.
    repeated: u32,
    progress: Option<Progress>,
}

#[derive(Debug)]
enum Source {
    Keys(UnsentSearch),
    /// At most so many of this handle's blocks.
    Session(SessionId, Session, u32),
}

#[derive(Debug)]
enum State {
    New,
    /// The node keeps the rest with the pin of this batch.
    After(Blocks),
    Ended,
}

impl Stream {
    pub(crate) fn new(client: Client, namespace: Namespace, first: UnsentSearch) -> Result<Self> {
        let shared = Lookup::begin(&client, &namespace, Question::of(&first.keys), true)?;
        Ok(Self::of(client, namespace, Source::Keys(first), Ok(shared)))
    }

    pub(crate) fn of_session(client: Client, id: SessionId, handle: Session, limit: u32) -> Self {
        let shared = Lookup::begin(&client, &id.namespace, Question::Listed(&id.name, limit), true);
        Self::of(client, id.namespace.clone(), Source::Session(id, handle, limit), shared)
    }

    fn of(client: Client, namespace: Namespace, source: Source, shared: Result<Option<Box<Lookup>>>) -> Self {
        let client = if matches!(shared, Ok(Some(_))) { client.for_the_others() } else { client };
        let own =
            OwnStream { client, namespace, source, state: State::New, given: 0, repeated: 0, progress: None };
        Self { own, shared }
    }

    pub(crate) fn set_timeout(&mut self, timeout: Duration) {
        self.own.client = self.own.client.with_timeout(timeout);
    }

    /// All blocks that have become local since the last call, or `None` after the last batch.
    ///
    /// Unless it goes by progress, only the last batch can be empty. That has no [`Blocks::arriving`], and says how many were [`Blocks::missed`].
    /// An error ends the stream, and so does dropping this future. Earlier batches stay valid.
    pub async fn next(&mut self) -> Result<Option<Blocks>> {
        let Some(lookup) = self.shared.as_mut().map_err(|error| error.clone())? else {
            return self.own.next().await;
        };
        let keys = match &self.own.source {
            Source::Keys(UnsentSearch { keys, .. }) => Some(keys.slice(lookup.given() as usize..keys.len())),
            Source::Session(..) => None,
        };
        let find = async { Ok(self.own.next().await?.map(|batch| (batch, Provenance::default()))) };
        Ok(Box::pin(lookup.next(keys.as_ref(), find)).await?.map(|(batch, _)| batch))
    }
}

impl OwnStream {
    async fn next(&mut self) -> Result<Option<Blocks>> {
        let began = Instant::now();
        let (outcome, held) = loop {
            let outcome = match std::mem::replace(&mut self.state, State::Ended) {
                State::New => self.first_batch().await,
                State::After(last) => self.batch_after(last).await,
                State::Ended => return Ok(None),
            };
            let Ok(batch) = outcome else { break (outcome, None) };
            let skipped = self.repeated.min(batch.len());
            self.repeated -= skipped;
            if batch.arriving() == 0 || skipped == 0 || skipped < batch.len() {
                break (Ok(if skipped == 0 { batch.clone() } else { batch.after(skipped) }), Some(batch));
            }
            self.state = State::After(batch);
        };
        self.given += outcome.as_ref().map_or(0, Blocks::len);
        self.client = self.client.with_timeout(self.client.timeout_after(began.elapsed()));
        if let Some(batch) = held.filter(|batch| batch.arriving() > 0) {
            self.state = State::After(batch);
            return outcome.map(Some);
        }
        let lacking = self.wanted().saturating_sub(self.given);
        let may_exist = outcome.as_ref().map_or_else(|it| matches!(it, Error::Unavailable(_)), Blocks::shed);
        if let Some(progress) = self.progress.as_mut().filter(|_| may_exist && lacking > 0)
            && Box::pin(progress.deserves_another(&self.client, lacking)).await
        {
            let batch = match outcome {
                Ok(batch) => batch,
                Err(_) => self.no_blocks().await?,
            };
            (self.state, self.repeated) = (State::New, self.given);
            return Ok(Some(batch.cut(batch.len(), 0, lacking, batch.is_unconfirmed())));
        }
        // An attempt that has got less far than an earlier one counts those blocks as missed too.
        let repeated = self.repeated;
        outcome.map(|it| match repeated {
            0 => Some(it),
            _ => Some(it.cut(0, it.missed().saturating_sub(repeated), 0, it.is_unconfirmed())),
        })
    }

    fn wanted(&self) -> u32 {
        match &self.source {
            Source::Keys(search) => search.keys.len() as u32,
            Source::Session(_, handle, limit) => handle.len().min(*limit),
        }
    }

    async fn first_batch(&mut self) -> Result<Blocks> {
        let (client, wanted) = (&self.client, self.wanted());
        let limit = match client.goes_by_progress {
            true => self.progress.get_or_insert_with(Progress::new).attempt(client, wanted),
            false => client.fetch_limit,
        };
        match &self.source {
            Source::Keys(UnsentSearch { search, keys }) => {
                let search = Search::Stream(search.query().clone(), limit);
                UnsentSearch { search, keys: keys.clone() }.view(client).await
            }
            Source::Session(_, handle, most) => {
                handle.with_client(client.with_fetch_limit(limit)).first_batch(*most).await
            }
        }
    }

    async fn no_blocks(&self) -> Result<Blocks> {
        let deadline = self.client.deadline();
        let connection = self.client.connection(deadline).await?;
        self.client.blocks(connection, &self.namespace, Response::View(View::default()), deadline).await
    }

    async fn batch_after(&self, last: Blocks) -> Result<Blocks> {
        let (connection, pin) = last.pin();
        let request = match &self.source {
            Source::Session(session, ..) => Request::Session(SessionRequest::Next(session.clone(), pin)),
            Source::Keys(_) => Request::Keys(KeyRequest::Next(pin)),
        };
        let deadline = self.client.deadline();
        let response = connection.call(request, Effect::Reads, deadline).await?;
        self.client.blocks(connection.clone(), &self.namespace, response, deadline).await
    }
}
