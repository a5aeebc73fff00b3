//! The client's handles for an engine of any number of ranks, each with its own connection.
//!
//! Every rank makes each call, with its share of each block's bytes. A call ends when it has ended for all.

use futures::future::join_all;
use smallvec::{SmallVec, smallvec};
use tensorkeel_client::{self as client, Bytes, Client, FetchLimit, Prompt};
use tensorkeel_core::engine::Part;
use tensorkeel_core::{Error, Key, Result, Version};

use crate::contents::NAMESPACE;

/// One for each rank, in their order.
#[derive(Debug, Clone)]
pub(crate) struct Ranks<T>(SmallVec<[T; 1]>);

pub(crate) type Cache = Ranks<client::Cache>;
pub(crate) type Session = Ranks<client::Session>;
pub(crate) type Turn = Ranks<client::Turn>;
pub(crate) type Blocks = Ranks<client::Blocks>;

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

impl<T> From<T> for Ranks<T> {
    fn from(only: T) -> Self {
        Self(smallvec![only])
    }
}

impl Cache {
    pub(crate) fn new(clients: &[Client]) -> Result<Self> {
        let cache = |(rank, client): (_, &Client)| {
            Ok(client.cache(NAMESPACE)?.for_rank(rank, clients.len() as u32)?.for_any_ranks())
        };
        (0..).zip(clients).map(cache).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn with_fetch_limit(&self, limit: Option<FetchLimit>) -> Self {
        Self(self.each(|_, cache| cache.with_fetch_limit(limit)))
    }

    pub(crate) async fn turn(&self, name: &str) -> Result<Turn> {
        Ranks::of(self.each(|_, cache| cache.turn(name))).await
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

    pub(crate) async fn resolve(&self, keys: &[Key]) -> Result<Blocks> {
        Ranks::of(self.each(|_, cache| cache.resolve(keys))).await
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
        Ranks(self.each(|_, session| session.turn()))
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

    pub(crate) fn session(&self) -> Option<Session> {
        self.0.iter().map(client::Turn::session).collect::<Option<_>>().map(Ranks)
    }

    pub(crate) async fn resolve_early(&self, prompt: &impl Prompt, at_least: u32) -> Result<Blocks> {
        Ranks::of(self.each(|_, turn| turn.resolve_early(prompt, at_least))).await
    }

    pub(crate) async fn append(&self, at: u32, blocks: &[(Key, Bytes)]) -> Result<Vec<Version>> {
        Ranks::of(self.each(|part, turn| turn.append(at, share(part, blocks)))).await?.agreed()
    }
}

impl Blocks {
    /// How many blocks all ranks have.
    pub(crate) fn len(&self) -> u32 {
        self.0.iter().map(client::Blocks::len).min().unwrap_or(0)
    }

    pub(crate) fn arriving(&self) -> u32 {
        self.0.iter().map(client::Blocks::arriving).max().unwrap_or(0)
    }

    pub(crate) fn shed(&self) -> bool {
        self.0.iter().any(client::Blocks::shed)
    }
}

impl Ranks<Vec<Version>> {
    fn agreed(mut self) -> Result<Vec<Version>> {
        let versions = self.0.pop().expect("there is a rank");
        let apart = || Error::Unconfirmed("the ranks were given different versions".into());
        self.0.iter().all(|other| *other == versions).then_some(versions).ok_or_else(apart)
    }
}

fn share(part: Part, blocks: &[(Key, Bytes)]) -> Vec<(Key, Bytes)> {
    blocks.iter().map(|(key, bytes)| (key.clone(), bytes.slice(part.within(bytes.len())))).collect()
}
