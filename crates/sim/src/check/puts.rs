//! The first put at a key wins, and is found from that key, for as long as its chunk can be had.
//!
//! A put is excused once a host that answered for its chunk has evicted it, died or been silent, or once a shard has
//! begun again empty. Only what happens after the put has begun counts, so a second put of the same bytes starts afresh.
//! But if that only brings back a chunk which is still listed, it makes no link, and the first put's may have been lost.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{ChunkId, ChunkRef, KeyId, SessionId, ShardConfig, Slot};
use tensorkeel_protocol::state::ShardState;

use crate::host::{Host, Ticket};
use crate::sim::namespace;
use crate::store::Store;
use crate::{Outcome, Promise, Violation};

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Puts(BTreeMap<Ticket, Put>);

#[derive(Debug, Clone, Hash)]
struct Put {
    key: KeyId,
    /// Its first.
    chunk: ChunkId,
    standing: Standing,
    is_excused: bool,
    /// Whether the shard of its key has begun again empty since.
    has_lost_its_link: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Standing {
    Unknown,
    Lost,
    /// Somebody has been told that the key has its chunk.
    Won,
    Stored,
}

impl Puts {
    pub(super) fn begun(&mut self, ticket: Ticket, chunks: &[ChunkRef]) {
        let (key, chunk) = (chunks[0].first_key.within(&namespace()), chunks[0].id);
        let standing = Standing::Unknown;
        self.0.insert(ticket, Put { key, chunk, standing, is_excused: false, has_lost_its_link: false });
    }

    pub(super) fn excuse(&mut self, is_meant: impl Fn(ChunkId) -> bool) {
        self.0.values_mut().for_each(|put| put.is_excused = put.is_excused || is_meant(put.chunk));
    }

    pub(super) fn lost(&mut self, shard: &ShardConfig) {
        self.excuse(|_| true);
        self.0.values_mut().for_each(|put| put.has_lost_its_link |= shard.covers(put.key.slot()));
    }

    pub(super) fn finished(&mut self, ticket: Ticket, outcome: &Outcome) -> Result<(), Violation> {
        let Some(chunk) = self.0.get(&ticket).map(|put| put.chunk) else { return Ok(()) };
        let same = || self.0.values().filter(|put| put.chunk == chunk);
        let is_unlinked = same().any(|put| put.has_lost_its_link)
            && !same().any(|put| put.standing == Standing::Stored && !put.has_lost_its_link);
        let put = self.0.get_mut(&ticket).expect("it was just found");
        let key = put.key;
        match *outcome {
            Outcome::Done(_) => put.standing = Standing::Stored,
            Outcome::Restored if !is_unlinked => put.standing = Standing::Won,
            Outcome::Lost(winner) if winner != put.chunk => {
                put.standing = Standing::Lost;
                // Any put of those bytes may have stored them, so all must be without an excuse.
                if self.0.values().all(|put| put.chunk != winner || !put.is_excused) {
                    let first = self
                        .0
                        .values_mut()
                        .find(|put| put.chunk == winner && put.standing == Standing::Unknown);
                    first.into_iter().for_each(|put| put.standing = Standing::Won);
                }
            }
            _ => {}
        }
        let has_won = |put: &&Put| {
            put.key == key && !put.is_excused && matches!(put.standing, Standing::Won | Standing::Stored)
        };
        let winners = BTreeSet::from_iter(self.0.values().filter(has_won).map(|put| put.chunk));
        Promise::FirstWins.require(winners.len() <= 1, || format!("{winners:?} have all won {key:?}"))
    }

    pub(super) fn take_stock(&self, hosts: &[&Host], store: &Store) -> Result<(), Violation> {
        if self.0.is_empty() {
            return Ok(());
        }
        let state_at = |slot: Slot| -> Option<&ShardState> {
            let config = store.shard_at(slot)?;
            hosts.iter().find(|host| host.id == config.owner)?.directory.state_of(config)
        };
        let may_have_won = self.0.values().filter(|put| put.standing != Standing::Lost);
        let mut losers = BTreeSet::from_iter(self.0.values().map(|put| put.chunk));
        may_have_won.for_each(|put| _ = losers.remove(&put.chunk));
        for (id, chain) in
            store.shards().filter_map(|config| state_at(config.shard.0)).flat_map(ShardState::sessions)
        {
            let loser = chain.chunks.iter().find(|chunk| losers.contains(&chunk.id));
            Promise::FirstWins.require(loser.is_none(), || format!("{id} lists the loser {loser:?}"))?;
        }
        for put in self.0.values().filter(|put| put.standing == Standing::Stored && !put.is_excused) {
            let Some(state) = state_at(put.key.slot()) else { continue };
            let head = state.chain_of(&namespace(), put.key);
            Promise::Reachable.require(head.is_some(), || format!("nothing leads to {put:?}"))?;
            let id = SessionId::chain(&namespace(), head.unwrap_or(put.key));
            let Some(state) = state_at(id.slot()) else { continue };
            let chain =
                state.session(&id).filter(|chain| chain.chunks.iter().any(|chunk| chunk.id == put.chunk));
            let mut involved = hosts.iter().filter(|host| chain.is_some_and(|chain| chain.involves(host.id)));
            let is_kept = involved.any(|host| host.sessions.kept().any(|kept| kept == put.chunk));
            Promise::Reachable
                .require(is_kept, || format!("{put:?} leads to {id}, which does not keep it: {chain:?}"))?;
        }
        Ok(())
    }
}
