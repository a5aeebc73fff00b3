//! The client's handles for an engine of any number of ranks, each with its own connection.
//!
//! Every rank makes each call, with its share of each block's bytes. A call ends when it has ended for all.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::{join_all, try_join_all};
use smallvec::{SmallVec, smallvec};
use tensorkeel_client::{self as client, Block, Bytes, Client, FetchLimit};
use tensorkeel_core::engine::Part;
use tensorkeel_core::{Error, Key, KeyList, Result, Version};

use crate::contents::NAMESPACE;

const NAMED: &str = "the engine has a name";

/// One for each rank, in their order.
#[derive(Debug, Clone, Default)]
pub(crate) struct Ranks<T>(SmallVec<[T; 1]>);

pub(crate) type Cache = Ranks<client::Cache>;
pub(crate) type Session = Ranks<client::Session>;
pub(crate) type Turn = Ranks<client::Turn>;
pub(crate) type Stream = Ranks<Source>;
pub(crate) type Blocks = Ranks<Batches>;

/// Where one rank's blocks come from.
pub(crate) enum Source {
    Turn(Box<client::TurnStream>),
    Keys(Box<client::Stream>),
    Ended,
}

/// What one rank's stream has given, each batch with the position of its first block.
#[derive(Debug, Clone, Default)]
pub(crate) struct Batches(SmallVec<[(u32, client::Blocks); 1]>);

/// A connection for each rank. They are driven by the runtime on which they are made.
pub(crate) async fn connect(socket: PathBuf, ranks: u32) -> Result<Vec<Client>> {
    try_join_all((0..ranks).map(|_| Client::connect(&socket))).await
}

impl<T> Ranks<T> {
    /// The rank that makes the calls which need only one.
    pub(crate) fn first(&self) -> &T {
        &self.0[0]
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = (Part, &T)> {
        let ranks = self.0.len() as u32;
        (0..ranks).map(move |rank| Part::new(rank, ranks).expect("the trace was checked")).zip(&self.0)
    }

    /// Awaits a call of each rank. An error says that nothing was written only if that holds for all of them.
    async fn of<F: Future<Output = Result<T>>>(mut calls: SmallVec<[F; 1]>) -> Result<Self> {
        if calls.len() == 1 {
            return Ok(Self(smallvec![calls.remove(0).await?]));
        }
        let outcomes = join_all(calls).await;
        let may_have_landed = outcomes.iter().any(|it| matches!(it, Ok(_) | Err(Error::Unconfirmed(_))));
        outcomes.into_iter().collect::<Result<_>>().map(Self).map_err(|error| match error {
            Error::Unavailable(text) if may_have_landed => Error::Unconfirmed(text),
            error => error,
        })
    }

    fn each<'a, R>(&'a self, call: impl Fn(Part, &'a T) -> R) -> SmallVec<[R; 1]> {
        self.parts().map(|(part, handle)| call(part, handle)).collect()
    }
}

impl Cache {
    pub(crate) fn new(clients: &[Client]) -> Result<Self> {
        let engine = client::draw_engine_name();
        let cache = |(rank, client): (_, &Client)| {
            Ok(client
                .cache(NAMESPACE)?
                .for_rank_of(&engine, rank, clients.len() as u32)?
                .for_any_ranks()
                .checked_on_load()
                .by_progress())
        };
        (0..).zip(clients).map(cache).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn with_fetch_limit(&self, limit: Option<FetchLimit>) -> Self {
        Self(self.each(|_, cache| cache.with_fetch_limit(limit)))
    }

    pub(crate) fn traced(&self, request_id: u64) -> Self {
        let id = request_id.to_string();
        Self(self.each(|_, cache| if request_id == 0 { cache.clone() } else { cache.traced(&id, None) }))
    }

    fn for_request(&self) -> Self {
        let name = new_request();
        Self(self.each(|_, cache| cache.for_request(&name).expect(NAMED)))
    }

    pub(crate) async fn turn(&self, name: &str) -> Result<Turn> {
        Ranks::of(self.for_request().each(|_, cache| cache.turn(name))).await
    }

    pub(crate) async fn fork(&self, parent: &str, child: &str, blocks: Option<u32>) -> Result<Session> {
        Ranks::of(self.each(|_, cache| cache.fork(parent, child, blocks))).await
    }

    pub(crate) async fn fork_exact(
        &self,
        parent: &str,
        child: &str,
        versions: &[Version],
    ) -> Result<Session> {
        Ranks::of(self.each(|_, cache| cache.fork_exact(parent, child, versions))).await
    }

    pub(crate) fn stream(&self, keys: &KeyList) -> Result<Stream> {
        let stream = |cache: &client::Cache| Ok(Source::Keys(cache.stream(keys.clone(), None)?.into()));
        self.for_request().0.iter().map(stream).collect::<Result<_>>().map(Ranks)
    }

    pub(crate) async fn put_after(
        &self,
        after: Option<Key>,
        blocks: &[(Key, Bytes)],
    ) -> Result<Vec<Version>> {
        Ranks::of(self.each(|part, cache| cache.put_after(after.clone(), share(part, blocks))))
            .await?
            .agreed()
    }
}

impl Session {
    pub(crate) fn turn(&self) -> Turn {
        let name = new_request();
        Ranks(self.each(|_, session| session.for_request(&name).expect(NAMED).turn()))
    }
}

impl Turn {
    pub(crate) fn with_state(&self, blocks: u32) -> Self {
        Ranks(self.0.iter().map(|turn| turn.with_state(blocks)).collect())
    }

    pub(crate) fn fell_back(&self) -> bool {
        self.0.iter().any(client::Turn::fell_back)
    }

    pub(crate) fn has_diverged(&self) -> bool {
        self.0.iter().any(client::Turn::has_diverged)
    }

    /// How many blocks its session has, unless it has fallen back.
    pub(crate) fn listed(&self) -> u32 {
        self.first().session().map_or(0, |handle| handle.len())
    }

    pub(crate) fn stream(&self, keys: &KeyList) -> Stream {
        let stream = |turn: &client::Turn| Source::Turn(turn.stream(keys.clone()).into());
        Ranks(self.each(|_, turn| if keys.is_empty() { Source::Ended } else { stream(turn) }))
    }

    pub(crate) async fn append(&self, at: u32, blocks: &[(Key, Bytes)]) -> Result<Vec<Version>> {
        Ranks::of(self.each(|part, turn| turn.append(at, share(part, blocks)))).await?.agreed()
    }
}

impl Stream {
    /// Adds a batch to `blocks` for each rank that has the fewest. Gives whether all may yet get more.
    pub(crate) async fn advance(&mut self, blocks: &mut Blocks) -> Result<bool> {
        blocks.0.resize_with(self.0.len(), Batches::default);
        let fewest = blocks.len();
        let last = self.0.iter_mut().zip(&mut blocks.0).filter(|(_, batches)| batches.len() == fewest);
        Ranks::of(last.map(|(source, batches)| source.add_to(batches)).collect()).await?;
        let (mut ranks, fewest) = (self.0.iter().zip(&blocks.0), blocks.len());
        Ok(!ranks.any(|(source, batches)| matches!(source, Source::Ended) && batches.len() == fewest))
    }
}

impl Source {
    async fn add_to(&mut self, batches: &mut Batches) -> Result<()> {
        let batch = match self {
            Self::Turn(stream) => Box::pin(stream.next()).await?,
            Self::Keys(stream) => Box::pin(stream.next()).await?,
            Self::Ended => None,
        };
        if batch.as_ref().is_none_or(|batch| batch.arriving() == 0) {
            *self = Self::Ended;
        }
        let start = batches.len();
        batches.0.extend(batch.map(|batch| (start, batch)));
        Ok(())
    }
}

impl Blocks {
    /// How many blocks all ranks have.
    pub(crate) fn len(&self) -> u32 {
        self.0.iter().map(Batches::len).min().unwrap_or(0)
    }

    pub(crate) fn shed(&self) -> bool {
        self.0.iter().any(|batches| batches.0.last().is_some_and(|(_, batch)| batch.shed()))
    }
}

impl Batches {
    fn len(&self) -> u32 {
        self.0.last().map_or(0, |(start, batch)| start + batch.len())
    }

    /// The batches that have any of `positions`: where each begins, and which of its own positions those are.
    pub(crate) fn within(
        &self,
        positions: Range<u32>,
    ) -> impl Iterator<Item = (u32, &client::Blocks, Range<u32>)> {
        self.0.iter().filter_map(move |(start, batch)| {
            let own = |position: u32| position.saturating_sub(*start).min(batch.len());
            Some((*start, batch, own(positions.start)..own(positions.end))).filter(|it| !it.2.is_empty())
        })
    }

    /// The same without the client's checks, for the replayer's own comparisons.
    pub(crate) fn readable(&self, positions: Range<u32>) -> Self {
        Self(self.within(positions).map(|(start, batch, _)| (start, batch.unverified())).collect())
    }

    /// The blocks at `positions`.
    pub(crate) fn blocks(&self, positions: Range<u32>) -> impl Iterator<Item = Block<'_>> {
        self.within(positions).flat_map(|(_, batch, own)| batch.iter_within(own))
    }
}

impl Ranks<Vec<Version>> {
    fn agreed(mut self) -> Result<Vec<Version>> {
        let versions = self.0.pop().expect("there is a rank");
        let apart = || Error::Unconfirmed("the ranks were given different versions".into());
        self.0.iter().all(|other| *other == versions).then_some(versions).ok_or_else(apart)
    }
}

fn new_request() -> String {
    static REQUESTS: AtomicU64 = AtomicU64::new(0);
    REQUESTS.fetch_add(1, Relaxed).to_string()
}

fn share(part: Part, blocks: &[(Key, Bytes)]) -> Vec<(Key, Bytes)> {
    blocks.iter().map(|(key, bytes)| (key.clone(), bytes.slice(part.within(bytes.len())))).collect()
}
