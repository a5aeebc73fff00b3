//! One turn of a conversation: by its session while that session's shard answers, and otherwise by its keys.
//!
//! This is the only call that falls back. It is made of the others, and changes nothing about them: it watches the
//! shard while an open or an append is under way, and stops waiting once the node says that the shard is down.

mod others;
mod stream;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tensorkeel_core::engine::{
    Attachment, Destination, JointRequest, MAX_CALL_BLOCKS, Part, Provenance, Query, Request, Response,
    SessionRequest,
};
use tensorkeel_core::{Error, Key, KeyList, Name, Result, SessionId, Version};
use tokio::time::{sleep, timeout_at};

pub use self::stream::TurnStream;
use crate::connection::Effect;
use crate::keys::fitting;
use crate::lookup::{Lookup, Question};
use crate::payload::Unsent;
use crate::session::{Committed, Position};
use crate::{Blocks, Cache, Client, Session};

/// How often the node is asked about a shard that keeps a call waiting.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// An overloaded node keeps all calls waiting. So each of them lengthens the interval by this much, up to a limit.
const INTERVAL_PER_CALL: Duration = Duration::from_millis(5);
const MAX_WATCH_INTERVAL: Duration = Duration::from_millis(300);

/// The keys of a turn's context, in order. A slice of keys is one.
///
/// They are made only as they are needed, because a context has thousands and most turns only compare them.
pub trait Prompt: Sync {
    /// How many blocks it has.
    fn blocks(&self) -> u32;

    /// Its keys from `position` on.
    fn keys_from(&self, position: u32) -> impl Iterator<Item = Key>;

    /// One version for each key, if no other will do.
    fn versions(&self) -> Option<&[Version]> {
        None
    }

    /// How many of the first of `blocks` have its keys.
    fn matching(&self, blocks: &Blocks) -> u32 {
        blocks.count_with(self.keys_from(0), |key| key.as_bytes())
    }
}

impl Prompt for KeyList {
    fn blocks(&self) -> u32 {
        self.len().try_into().unwrap_or(u32::MAX)
    }

    fn keys_from(&self, position: u32) -> impl Iterator<Item = Key> {
        self.keys_from(position as usize)
    }

    fn matching(&self, blocks: &Blocks) -> u32 {
        blocks.count_with(self.iter(), |key| key)
    }
}

impl Prompt for [Key] {
    fn blocks(&self) -> u32 {
        self.len().try_into().unwrap_or(u32::MAX)
    }

    fn keys_from(&self, position: u32) -> impl Iterator<Item = Key> {
        self.iter().skip(position as usize).cloned()
    }
}

/// A turn that has begun. Resolve its context, and then append its new blocks.
///
/// Clones are the same turn, for one caller at a time.
#[derive(Clone)]
pub struct Turn {
    cache: Cache,
    id: SessionId,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// `None` once the turn has fallen back.
    session: Option<Session>,
    has_diverged: bool,
    has_branched: bool,
    unsaved: u32,
    /// The blocks that were found by their keys, and from where on. The session gets them with its next append.
    by_keys: Option<(u32, Vec<Blocks>)>,
    /// Where the blocks that were found or stored end, and the key of the last.
    end: Option<(u32, Key)>,
}

impl Cache {
    /// Begins a turn of the session `name`, which it opens.
    ///
    /// If the session's shard has no quorum, or has been silent for a second, the turn [falls back](Turn::fell_back)
    /// instead of failing.
    pub async fn turn(&self, name: &str) -> Result<Turn> {
        let id = self.session_id(name)?;
        let session = self.unless_down(self.gives_up(&id), self.open(name)).await?;
        Ok(Turn::new(self.clone(), id, session))
    }

    /// The question whether to give up a call about `session`. The node answers it alike for all ranks.
    fn gives_up(&self, session: &SessionId) -> Request {
        JointRequest::GivesUp(Destination::Session(session.clone()), session.slot()).by(self.client.part)
    }

    /// The outcome of `call`, or `None` if `question` shows that it waits for a shard that is down. It may still take effect then.
    async fn unless_down<T>(
        &self,
        question: Request,
        call: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let (deadline, _waiting) = (self.client.deadline().at, self.client.count_waiting_turn());
        let is_down = async || {
            // The node must answer this even when it has just given the call up.
            let client = self.client.with_timeout(self.client.timeout());
            let question = client.call(question.clone(), Effect::Reads);
            matches!(timeout_at(deadline, question).await, Ok(Ok(Response::IsDown(true))))
        };
        let pause = || {
            let interval = INTERVAL_PER_CALL.saturating_mul(self.client.unanswered() as u32);
            sleep(interval.min(MAX_WATCH_INTERVAL).min(self.client.timeout() / 8).max(WATCH_INTERVAL))
        };
        let watch = async {
            pause().await;
            while !Box::pin(is_down()).await {
                pause().await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = call => outcome,
            () = watch => return Ok(None),
        };
        match outcome {
            Err(error) if error.is_shard_down() => Ok(None),
            Err(error) if error.is_shed() || matches!(question, Request::Joint(..)) => Err(error),
            Err(Error::Unavailable(_) | Error::Unconfirmed(_)) if Box::pin(is_down()).await => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}

impl Turn {
    pub(crate) fn new(cache: Cache, id: SessionId, session: Option<Session>) -> Self {
        Self { cache, id, state: Arc::new(Mutex::new(State { session, ..State::default() })) }
    }

    /// The same turn with another timeout for each call.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { cache: self.cache.with_timeout(timeout), ..self.clone() }
    }

    /// See [`Client::unverified`](crate::Client::unverified).
    #[must_use]
    pub fn unverified(&self) -> Self {
        Self { cache: self.cache.unverified(), ..self.clone() }
    }

    /// See [`Session::with_state`].
    #[must_use]
    pub fn with_state(&self, blocks: u32) -> Self {
        Self {
            cache: Cache::new(self.cache.client.with_state(blocks), self.id.namespace.clone()),
            ..self.clone()
        }
    }

    // This keeps sub-agents under one name from erasing each other's blocks. Off because an append then removes
    // nothing. Use it where others choose the name, as the adapters do (journal/branches.md).
    /// The same turn, for a name that several conversations may share. Its appends remove none of their blocks.
    ///
    /// What an append replaces stays as a *branch*, which is found by its keys and freed with the session. If that would
    /// be much, or another turn has opened the session since, [the new blocks are the branch](Self::has_branched).
    #[must_use]
    pub fn branching(&self) -> Self {
        self.with_client(self.cache.client.branching())
    }

    /// Whether its blocks are put for the session, since that lists another conversation.
    pub fn has_branched(&self) -> bool {
        self.state.lock().has_branched
    }

    fn with_client(&self, client: Client) -> Self {
        Self { cache: self.cache.with_client(client), id: self.id.clone(), state: self.state.clone() }
    }

    /// See [`Client::for_one_call`](crate::Client::for_one_call).
    fn for_one_call(&self) -> Self {
        Self { cache: self.cache.for_one_call(), id: self.id.clone(), state: self.state.clone() }
    }

    /// The session's name.
    pub fn name(&self) -> &Name {
        &self.id.name
    }

    /// Whether the turn has gone on without its session's shard.
    ///
    /// From then on its blocks are [stale](Blocks::stale), and new ones are put instead of appended.
    pub fn fell_back(&self) -> bool {
        self.state.lock().session.is_none()
    }

    /// How many blocks it has gone on without, because it had fallen back and could not put them either.
    ///
    /// Any of them may yet be stored, but the next turn should expect to miss them.
    pub fn unsaved(&self) -> u32 {
        self.state.lock().unsaved
    }

    /// Whether the last resolve found a block in the session where the prompt has another.
    pub fn has_diverged(&self) -> bool {
        self.state.lock().has_diverged
    }

    /// The session's handle, unless the turn has fallen back.
    pub fn session(&self) -> Option<Session> {
        let session = self.state.lock().session.clone();
        session.map(|session| session.with_client(self.cache.client.clone()))
    }

    /// The longest prefix of `prompt` that can be had, pinned in local memory.
    ///
    /// It comes from the session, as far as that agrees with the prompt, and then from whatever has those keys.
    /// Blocks that the session lists and has lost are taken from elsewhere only in the same versions, unless the turn is
    /// [branching](Self::branching).
    pub async fn resolve(&self, prompt: &(impl Prompt + ?Sized)) -> Result<Blocks> {
        self.resolve_early(prompt, u32::MAX).await
    }

    /// As [`Self::resolve`], but may return once `at_least` blocks are local. See [`Blocks::arriving`].
    ///
    /// To get the rest, call it again with the same prompt.
    pub async fn resolve_early(&self, prompt: &(impl Prompt + ?Sized), at_least: u32) -> Result<Blocks> {
        let client = &self.cache.client;
        let is_exact = prompt.versions().is_some() && client.request.is_none();
        let client = if is_exact { &client.apart() } else { client };
        let blocks = match Lookup::begin(client, &self.id.namespace, Question::of(prompt), false)? {
            None => self.with_client(client.clone()).find(prompt, at_least).await?,
            Some(mut lookup) => {
                let first = self.with_client(client.for_the_others());
                let find = async { Ok(Some((first.find(prompt, at_least).await?, first.provenance()))) };
                let found = Box::pin(lookup.next(Some(prompt), find)).await?;
                let (blocks, provenance) = found.expect("a lookup has a first batch");
                if !lookup.leads() {
                    self.note_taken(0, &blocks, provenance);
                }
                blocks
            }
        };
        self.note_end(prompt, blocks.len());
        Ok(blocks)
    }

    /// Looks for the blocks of [`Self::resolve_early`] itself.
    async fn find(&self, prompt: &(impl Prompt + ?Sized), at_least: u32) -> Result<Blocks> {
        let call = self.for_one_call();
        let listed = match call.session() {
            Some(session) => session.resolve_early(prompt.blocks(), at_least).await,
            None => Box::pin(call.resolve_stale(prompt)).await,
        };
        let (blocks, by_keys) = match listed {
            // The handle cannot count its blocks. The prompt can, and its keys find them too.
            Err(Error::Moved(_)) => {
                self.state.lock().has_diverged = false;
                let all = Box::pin(call.resolve_keys(prompt, 0, 0)).await?;
                (all.clone(), Some((0, vec![all])))
            }
            listed => call.continue_by_keys(listed?, prompt).await?,
        };
        let mut state = self.state.lock();
        state.by_keys = by_keys.filter(|_| state.session.is_some());
        Ok(blocks)
    }

    fn provenance(&self) -> Provenance {
        let state = self.state.lock();
        Provenance {
            by_keys: state.by_keys.as_ref().map(|(from, _)| *from),
            has_diverged: state.has_diverged,
        }
    }

    /// Leaves the turn as that of the first rank is, which has found this `batch` from position `at` on.
    fn note_taken(&self, at: u32, batch: &Blocks, provenance: Provenance) {
        let mut state = self.state.lock();
        let mut found = state.by_keys.take().filter(|_| at > 0).map_or_else(Vec::new, |(_, found)| found);
        state.has_diverged = provenance.has_diverged;
        state.by_keys = provenance.by_keys.filter(|_| state.session.is_some()).map(|from| {
            found.push(batch.after(from.saturating_sub(at)));
            (from, found)
        });
    }

    /// The caller has been given the first `len` blocks of `prompt`.
    fn note_end(&self, prompt: &(impl Prompt + ?Sized), len: u32) {
        let last = len.checked_sub(1).and_then(|last| prompt.keys_from(last).next());
        self.state.lock().end = last.map(|key| (len, key));
    }

    /// Stores blocks from position `at` on, and returns the version that each key then has.
    ///
    /// They replace whatever the session has from there. Blocks before `at` that [`Self::resolve`] found by their keys
    /// join the session in the same commit. If one of those has rotted, nothing is stored and it is an [`Error::Miss`].
    ///
    /// If the turn has [fallen back](Self::fell_back) when this returns, the blocks were put and not appended.
    /// If no shard takes that put, it returns no versions, and counts the blocks as [unsaved](Self::unsaved).
    pub async fn append(&self, at: u32, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.cache.client.check_state(blocks.len())?;
        let end = blocks.last().map(|(key, _)| (at.saturating_add(blocks.len() as u32), key.clone()));
        let call = self.for_one_call();
        let appended = match call.session() {
            Some(_) if self.has_branched() => Some(Box::pin(call.branch(at, &blocks)).await?),
            Some(session) => match call.append_to(&session, at, &blocks).await {
                Err(Error::Conflict(_) | Error::Moved(_)) if self.cache.client.branches => {
                    self.state.lock().has_branched = true;
                    Some(Box::pin(call.branch(at, &blocks)).await?)
                }
                outcome => outcome?,
            },
            None => None,
        };
        let versions = match appended {
            Some(versions) => versions,
            None => {
                let (has_given_up, count) = (self.state.lock().session.take().is_some(), blocks.len() as u32);
                match Box::pin(call.put(blocks)).await {
                    Ok(versions) => versions,
                    // Repeating it would fail for as long as the hosts are away.
                    Err(Error::Unavailable(_) | Error::Unconfirmed(_)) => {
                        self.state.lock().unsaved += count;
                        Vec::new()
                    }
                    // The append that was given up may still land, so no error can say that nothing was written.
                    Err(error) if has_given_up && error.is_retryable() => {
                        return Err(Error::Unconfirmed(error.to_string()));
                    }
                    Err(error) => return Err(error),
                }
            }
        };
        let mut state = self.state.lock();
        (state.by_keys, state.end) = (None, end);
        Ok(versions)
    }

    /// Appends the blocks that were found by their keys, if there are any, without waiting for new ones.
    pub async fn adopt(&self) -> Result<()> {
        let end = {
            let state = self.state.lock();
            let has_any = state.by_keys.iter().flat_map(|(_, found)| found).any(|batch| !batch.is_empty());
            // It lists those that it had lost already, and an append would cut off what follows them.
            let is_listed =
                |end| !state.has_diverged && state.session.as_ref().is_some_and(|it| end < it.len());
            state.end.clone().filter(|(end, _)| has_any && !is_listed(*end))
        };
        if let Some((at, _)) = end {
            self.with_state(0).append(at, Vec::new()).await?;
            self.state.lock().end = end;
        }
        Ok(())
    }

    /// As much of `listed` as agrees with `prompt`, and whatever has the next keys. Those also come apart.
    async fn continue_by_keys(
        &self,
        listed: Blocks,
        prompt: &(impl Prompt + ?Sized),
    ) -> Result<(Blocks, Option<(u32, Vec<Blocks>)>)> {
        let Some(from) = self.switch_to_keys(&listed, prompt) else {
            let from = listed.len();
            return Ok(match self.resolve_lost(&listed, prompt, from).await {
                Some(lost) => (listed.joined(from, &lost), Some((from, vec![lost]))),
                None => (listed, None),
            });
        };
        match Box::pin(self.resolve_keys(prompt, from, 0)).await {
            Ok(rest) => {
                let found = listed.joined(from, &rest);
                if from > 0
                    && !rest.shed()
                    && let Some(more) = self.resolve_in_others(prompt, from + rest.len()).await
                    && found.len() == from + rest.len()
                {
                    return Ok((found.joined(found.len(), &more), Some((from, vec![rest, more]))));
                }
                Ok((found, Some((from, vec![rest]))))
            }
            // The session's own blocks may be what takes the room, and then no repeat would fare better.
            Err(Error::Full(_)) if !listed.is_empty() => {
                Ok((listed.cut(from, prompt.blocks() - from, 0, listed.stale()), None))
            }
            Err(error) => Err(error),
        }
    }

    /// The position from which `prompt` is to be sought by its keys, if the session is of no use beyond it.
    ///
    /// It also notes whether `listed`, the session's answer, has diverged from the prompt.
    fn switch_to_keys(&self, listed: &Blocks, prompt: &(impl Prompt + ?Sized)) -> Option<u32> {
        // No search by keys would find what is appended after such a block.
        let other = listed.first_keyed_otherwise();
        let agreed = agreeing(listed, prompt).min(other.unwrap_or(u32::MAX));
        let has_diverged = agreed < listed.len() || other.is_some();
        self.state.lock().has_diverged = has_diverged;
        (agreed < prompt.blocks() && (has_diverged || is_exhausted(listed))).then_some(agreed)
    }

    async fn resolve_stale(&self, prompt: &(impl Prompt + ?Sized)) -> Result<Blocks> {
        let (keys, versions) = stretch(prompt, 0);
        let (query, limit) = (self.cache.keyless_query(&keys, versions)?, self.cache.client.fetch_limit);
        let query = Query { keys: self.cache.client.part.stored_keys(&keys)?.into(), ..query };
        let request = Request::Session(SessionRequest::ResolveStale(self.id.name.clone(), query, limit));
        Ok(self.cache.client.view(&self.id.namespace, request).await?.out_of(prompt.blocks()))
    }

    async fn resolve_keys(&self, prompt: &(impl Prompt + ?Sized), from: u32, known: u32) -> Result<Blocks> {
        let (keys, versions) = stretch(prompt, from);
        let found = self.cache.resolve_list(keys, versions, known).await?.out_of(prompt.blocks() - from);
        Ok(self.refusal(&found, prompt.blocks() - from).unwrap_or(found))
    }

    /// A miss of all `wanted` blocks, if the turn must not use those that were `found` by their keys.
    ///
    /// Such blocks join the session. Stale ones may have been freed, and would so come back for good.
    /// Recovered ones are taken, since no shard will ever know better.
    fn refusal(&self, found: &Blocks, wanted: u32) -> Option<Blocks> {
        (found.is_unconfirmed() && !self.fell_back()).then(|| found.none(0).cut(0, wanted, 0, false))
    }

    /// `None` if the session's shard is down.
    async fn append_to(
        &self,
        session: &Session,
        at: u32,
        new: &[(Key, Bytes)],
    ) -> Result<Option<Vec<Version>>> {
        let mut blocks = self.found_by_keys_before(at)?;
        let rejoining = blocks.len();
        blocks.extend_from_slice(new);
        let found = self.state.lock().by_keys.as_ref().map(|(_, found)| found.clone()).unwrap_or_default();
        let unsent = |blocks| Unsent::new(self.id.namespace.clone(), self.cache.client.part, blocks);
        let (from, copied) = (at - rejoining as u32, unsent(blocks)?.copied_from(found.clone(), rejoining));
        let send = async |new: Unsent| match session.send(Position::Replacing(from), new.clone()).await {
            Err(Error::Full(_)) if Box::pin(session.needs_cut(from, &copied)).await => {
                Box::pin(Self::cut_first(session, from, new)).await
            }
            outcome => outcome,
        };
        let append = async {
            // A rank cannot tell from a copy of its own part whether the original has rotted.
            // Recovered blocks keep their chunks, which are on the drives already.
            let may_copy = self.cache.client.part == Part::WHOLE && !found.iter().any(Blocks::is_recovered);
            // Room for a copy would be made at the cost of other sessions.
            if rejoining > 0 {
                match Box::pin(send(unsent(new.to_vec())?.after(found, rejoining))).await {
                    // A view outlasts the node's restart. It is pinned, so there may never be room for its copy.
                    Err(miss @ Error::Miss(_)) if may_copy => {
                        let outcome = Box::pin(send(copied.clone())).await;
                        return outcome.map_err(|it| if matches!(it, Error::Full(_)) { miss } else { it });
                    }
                    outcome => return outcome,
                }
            }
            send(copied.clone()).await
        };
        let committed = self.cache.unless_down(self.cache.gives_up(&self.id), append).await?;
        Ok(committed.map(|committed| committed.accept().split_off(rejoining)))
    }

    /// Replaces in two commits.
    async fn cut_first(session: &Session, at: u32, new: Unsent) -> Result<Committed> {
        session.truncate(at).await?;
        // No error may say any more that nothing was changed.
        let doubt =
            |error: Error| if error.is_retryable() { Error::Unconfirmed(error.to_string()) } else { error };
        session.send(Position::Replacing(at), new).await.map_err(doubt)
    }

    fn found_by_keys_before(&self, at: u32) -> Result<Vec<(Key, Bytes)>> {
        let state = self.state.lock();
        let Some((start, found)) = &state.by_keys else { return Ok(Vec::new()) };
        let count = at.saturating_sub(*start);
        let len = start + found.iter().map(Blocks::len).sum::<u32>();
        if at > len {
            return Err(Error::Invalid(format!("position {at} is beyond the {len} blocks of this turn")));
        }
        let blocks =
            found.iter().flat_map(|batch| (0..).zip(batch.iter()).map(move |(at, block)| (batch, at, block)));
        blocks
            .take(count as usize)
            .map(|(batch, at, block)| {
                Ok((Key::new(block.key())?, batch.unchecked_bytes(at).expect("it is there")))
            })
            .collect()
    }

    async fn branch(&self, at: u32, blocks: &[(Key, Bytes)]) -> Result<Vec<Version>> {
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let after = self.state.lock().end.clone().filter(|(end, _)| *end == at).map(|(_, key)| key);
        let attachment = Attachment { session: self.id.clone(), was_opened: true };
        self.cache.put_with(after, blocks.to_vec(), Some(attachment)).await
    }

    async fn put(&self, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        // The session may be lost with its shard, or may never have had a record. Its next turn wants these all the same.
        let attachment = Attachment { session: self.id.clone(), was_opened: false };
        self.cache.put_with(None, blocks, Some(attachment)).await
    }
}

impl fmt::Debug for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Turn").field("session", &self.id).field("fell_back", &self.fell_back()).finish()
    }
}

/// Whether keys may find what follows a session's blocks. After a miss, not every version will do.
fn is_exhausted(listed: &Blocks) -> bool {
    listed.stale() && !listed.shed() || listed.arriving() + listed.missed() == 0
}

/// How many of the first of `blocks` are what `prompt` asks for.
fn agreeing(blocks: &Blocks, prompt: &(impl Prompt + ?Sized)) -> u32 {
    let matching = prompt.matching(blocks);
    let Some(versions) = prompt.versions() else { return matching };
    let pairs = blocks.iter().zip(versions).take(matching as usize);
    pairs.take_while(|(block, version)| block.version() == **version).count() as u32
}

/// As much of `prompt` from `position` on as one call can name.
fn stretch(prompt: &(impl Prompt + ?Sized), position: u32) -> (KeyList, Option<&[Version]>) {
    let keys = fitting(Vec::from_iter(prompt.keys_from(position).take(MAX_CALL_BLOCKS)).into());
    let range = position as usize..position as usize + keys.len();
    (keys, prompt.versions().map(|versions| versions.get(range).unwrap_or_default()))
}
