//! No put takes anything from another, and the first that begins a chain at a key wins.
//!
//! A put is excused once a host that answered for its chunk has evicted it, died or been silent, or once a shard has
//! begun again empty. Only what happens after the put has begun counts, so a second put of the same bytes starts afresh.
//! Between an append and its rivals only a node's word to the key's owner decides, which `simcluster` tests.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, Slot};
use tensorkeel_protocol::state::ShardState;

use crate::host::{Host, Ticket};
use crate::store::Store;
use crate::{Outcome, Promise, Violation};

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Puts(BTreeMap<Ticket, Put>);

#[derive(Debug, Clone, Hash)]
struct Put {
    key: KeyHash,
    /// Its first.
    chunk: ChunkId,
    standing: Standing,
    is_excused: bool,
    /// It may be appended to a chain.
    follows: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Standing {
    Unknown,
    Lost,
    Stored,
}

impl Puts {
    pub(super) fn begun(&mut self, ticket: Ticket, chunks: &[ChunkRef], follows: bool) {
        let (key, chunk) = (chunks[0].first_key, chunks[0].id);
        self.0.insert(ticket, Put { key, chunk, standing: Standing::Unknown, is_excused: false, follows });
    }

    pub(super) fn excuse(&mut self, is_meant: impl Fn(ChunkId) -> bool) {
        self.0.values_mut().for_each(|put| put.is_excused = put.is_excused || is_meant(put.chunk));
    }

    pub(super) fn finished(&mut self, ticket: Ticket, outcome: &Outcome) -> Result<(), Violation> {
        let Some(put) = self.0.get_mut(&ticket) else { return Ok(()) };
        match *outcome {
            Outcome::Done(_) => put.standing = Standing::Stored,
            Outcome::Lost(winner) if winner != put.chunk => put.standing = Standing::Lost,
            _ => {}
        }
        let key = put.key;
        let rivals = || self.0.values().filter(|put| put.key == key);
        let winners = rivals().filter(|put| !put.follows && put.standing == Standing::Stored);
        let winners = BTreeSet::from_iter(winners.map(|put| put.chunk));
        let holds = winners.len() <= 1 || rivals().any(|put| put.is_excused);
        Promise::FirstWins.require(holds, || format!("{winners:?} have all won {key:?}"))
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
        let states = Vec::from_iter(store.shards().map(|config| state_at(config.shard.0)));
        let chains = || states.iter().flatten().flat_map(|state| state.sessions());
        for (id, chain) in chains() {
            let loser = chain.chunks.iter().find(|chunk| losers.contains(&chunk.id));
            Promise::FirstWins.require(loser.is_none(), || format!("{id} lists the loser {loser:?}"))?;
        }
        if states.iter().any(Option::is_none) {
            return Ok(());
        }
        for put in self.0.values().filter(|put| put.standing == Standing::Stored && !put.is_excused) {
            let listing =
                || chains().filter(|(_, chain)| chain.chunks.iter().any(|chunk| chunk.id == put.chunk));
            let mut involved =
                hosts.iter().filter(|host| listing().any(|(_, chain)| chain.involves(host.id)));
            let is_kept = involved.any(|host| host.sessions.kept().any(|kept| kept == put.chunk));
            Promise::Reachable.require(is_kept, || format!("no chain keeps {put:?}"))?;
        }
        Ok(())
    }
}
