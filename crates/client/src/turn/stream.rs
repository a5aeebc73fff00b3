//! A turn's context in batches, each as soon as it is local.

use tensorkeel_core::{Error, KeyList, Result};
use tokio::time::Instant;

use super::{State, Turn};
use crate::keys::fitting;
use crate::lookup::{Lookup, Question};
use crate::{Blocks, Stream};

/// The blocks of [`Turn::resolve`], as a [`Stream`] gives them. The timeout bounds its waits together.
#[derive(Debug)]
pub struct TurnStream {
    own: OwnStream,
    /// Among several ranks, only the first reads `own`.
    shared: Result<Option<Box<Lookup>>>,
}

#[derive(Debug)]
struct OwnStream {
    /// Its timeout is what the stream has left.
    turn: Turn,
    keys: KeyList,
    /// How many blocks it has given.
    given: u32,
    source: Source,
}

#[derive(Debug)]
enum Source {
    Session(Stream),
    /// The turn has fallen back. What copies of its session have comes in one batch.
    Copies,
    /// If the session has given blocks, also an empty batch with which to end if there is no room for more.
    Keys(Stream, Option<Blocks>),
    /// The last batch, which is from another session or was lost.
    Other(Blocks),
    Ended,
}

impl Turn {
    /// The blocks of [`Self::resolve`], each as soon as it is local. An append may follow any batch.
    pub fn stream(&self, keys: impl Into<KeyList>) -> TurnStream {
        let keys: KeyList = keys.into();
        let shared = Lookup::begin(&self.cache.client, &self.id.namespace, Question::of(&keys), true);
        let turn = match shared {
            Ok(None) => self.clone(),
            _ => self.with_client(self.cache.client.for_the_others()),
        };
        let source = turn
            .session()
            .map_or(Source::Copies, |session| Source::Session(session.stream(keys.len() as u32)));
        let mut state = self.state.lock();
        *state = State { session: state.session.take(), unsaved: state.unsaved, ..State::default() };
        TurnStream { own: OwnStream { turn, keys, given: 0, source }, shared }
    }

    /// How many blocks a stream of `keys` can be expected to give in all. It moves no payload and pins nothing.
    ///
    /// Each key must stand for its whole prefix. A turn that has fallen back counts its session's blocks only once its
    /// stream has given them.
    pub async fn prefix_len(&self, keys: impl Into<KeyList>) -> Result<u32> {
        let (call, keys) = (self.for_one_call(), keys.into());
        let listed = match call.session() {
            Some(session) => session.prefix_len(keys.clone()).await?,
            None => self.state.lock().end.as_ref().map_or(0, |(end, _)| *end).min(keys.len() as u32),
        };
        let found = listed + call.cache.prefix_len(keys.slice(listed as usize..keys.len())).await?;
        Ok(match listed {
            0 => found,
            _ => call.count_in_others(&keys, found).await.unwrap_or(found),
        })
    }
}

impl TurnStream {
    /// As [`Stream::next`], except that the last of the session's batches can be empty too.
    pub async fn next(&mut self) -> Result<Option<Blocks>> {
        let (own, shared) = (&mut self.own, self.shared.as_mut().map_err(|error| error.clone())?);
        let Some(lookup) = shared else { return own.next().await };
        let (at, keys) = (lookup.given(), own.keys.slice(lookup.given() as usize..own.keys.len()));
        let find = async { Ok(own.next().await?.map(|batch| (batch, own.turn.provenance()))) };
        let Some((batch, provenance)) = Box::pin(lookup.next(Some(&keys), find)).await? else {
            return Ok(None);
        };
        if !lookup.leads() {
            own.turn.note_taken(at, &batch, provenance);
        }
        own.turn.note_end(&own.keys, lookup.given());
        Ok(Some(batch))
    }
}

impl OwnStream {
    async fn next(&mut self) -> Result<Option<Blocks>> {
        let (began, client) = (Instant::now(), self.turn.cache.client.clone());
        let left = || client.timeout_after(began.elapsed());
        let batch = match std::mem::replace(&mut self.source, Source::Ended) {
            Source::Session(mut stream) => {
                let listed = match stream.next().await {
                    // The handle cannot count its blocks. The prompt can, and its keys find them too.
                    Err(Error::Moved(_)) => {
                        self.source = Source::Keys(self.stream_from(self.given)?, None);
                        self.turn = self.turn.with_timeout(left());
                        return Box::pin(self.next()).await;
                    }
                    listed => listed?,
                };
                let Some(listed) = listed else { return Ok(None) };
                self.source = Source::Session(stream);
                let part = self.agreeing_part(&listed)?;
                let call = self.turn.with_timeout(left()).for_one_call();
                match call.resolve_lost(&part, &self.keys, self.given + part.len()).await {
                    Some(lost) => {
                        let batch = part.cut(part.len(), 0, lost.len(), false);
                        self.source = Source::Other(lost);
                        batch
                    }
                    None => part,
                }
            }
            Source::Copies => {
                let listed = self.turn.resolve_stale(&self.keys).await?;
                self.agreeing_part(&listed)?
            }
            Source::Keys(mut stream, last) => {
                stream.set_timeout(left());
                let found = match (stream.next().await, &last) {
                    // The session's own blocks may be what takes the room, and then no repeat would fare better.
                    (Err(Error::Full(_)), Some(last)) => {
                        return Ok(Some(last.none(self.keys.len() as u32 - self.given)));
                    }
                    (found, _) => found?,
                };
                let Some(found) = found else { return Ok(None) };
                let found = found.out_of(self.keys.len() as u32 - self.given);
                if let Some(miss) = self.turn.refusal(&found, self.keys.len() as u32 - self.given) {
                    return Ok(Some(miss));
                }
                if last.is_some()
                    && found.arriving() == 0
                    && !found.shed()
                    && let call = self.turn.with_timeout(left()).for_one_call()
                    && let Some(more) = call.resolve_in_others(&self.keys, self.given + found.len()).await
                {
                    if found.is_empty() {
                        self.by_keys(&more)
                    } else {
                        let batch = self.by_keys(&found.cut(found.len(), 0, more.len(), false));
                        self.source = Source::Other(more);
                        batch
                    }
                } else {
                    self.source = Source::Keys(stream, last);
                    self.by_keys(&found)
                }
            }
            Source::Other(more) => self.by_keys(&more),
            Source::Ended => return Ok(None),
        };
        self.turn = self.turn.with_timeout(left());
        self.given += batch.len();
        self.turn.note_end(&self.keys, self.given);
        Ok(Some(batch))
    }

    /// The next batch, of blocks that were `found` by their keys.
    fn by_keys(&self, found: &Blocks) -> Blocks {
        let mut state = self.turn.state.lock();
        let is_stale = state.session.is_none();
        if !is_stale {
            state.by_keys.get_or_insert((self.given, Vec::new())).1.push(found.clone());
        }
        found.cut(found.len(), found.missed(), found.arriving(), is_stale)
    }

    fn stream_from(&self, position: u32) -> Result<Stream> {
        let keys = fitting(self.keys.slice(position as usize..self.keys.len()));
        self.turn.cache.stream(keys, None)
    }

    fn next_keys(&self) -> KeyList {
        self.keys.slice(self.given as usize..self.keys.len())
    }

    /// As much of the session's next blocks as has the next keys. Goes on by keys where the session is of no more use.
    fn agreeing_part(&mut self, listed: &Blocks) -> Result<Blocks> {
        let keys = self.next_keys();
        let Some(agreed) = self.turn.switch_to_keys(listed, &keys) else { return Ok(listed.clone()) };
        let last = (self.given + listed.len() > 0).then(|| listed.none(0));
        self.source = Source::Keys(self.stream_from(self.given + agreed)?, last);
        Ok(listed.cut(agreed, 0, keys.len() as u32 - agreed, listed.stale()))
    }
}
