//! Puts, evictions and the clearing away of chains, as a test or a scenario asks for them.

use std::collections::BTreeSet;

use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::state::Seen;

use crate::host::{Host, Input};
use crate::sim::namespace;
use crate::store::index_of;
use crate::{Call, Outcome, Sim, Violation};

/// Each takes away one layer: copies and orphans, then the chains that they kept alive.
const CLEARING_ROUNDS: usize = 4;

/// The key with this number.
pub fn key(number: usize) -> KeyHash {
    KeyHash::of(&number.to_le_bytes())
}

impl Sim {
    /// A chunk of one block that has never been seen, under `key`.
    pub fn new_block(&mut self, key: KeyHash) -> ChunkRef {
        ChunkRef { first_key: key, ..self.new_chunk(1) }
    }

    /// The chain that is named after `key`.
    pub fn chain(key: KeyHash) -> SessionId {
        SessionId::chain(&namespace(), key.within(&namespace()))
    }

    /// Puts one chunk, and waits for the outcome.
    pub fn put(&mut self, node: usize, chunk: ChunkRef, after: Option<KeyHash>) -> Outcome {
        self.call(node, &Self::chain(chunk.first_key), Call::Put(vec![chunk], after))
    }

    /// Has `node` evict a chunk of chains, unless it is pinned.
    pub fn evict(&mut self, node: usize, chunk: ChunkId) {
        self.input(node, Input::Evict(chunk));
    }

    /// The chunks that chains have on `node`.
    pub(crate) fn resident(&self, node: usize) -> Vec<ChunkId> {
        let chunks = self.nodes[node].process.iter().flat_map(|process| process.host.sessions.resident());
        BTreeSet::from_iter(chunks).into_iter().collect()
    }

    /// Has `node` free the records in its shards that have outlived their lifetimes, and the chains of which nothing is
    /// left. How it asks is not simulated.
    pub fn free_idle(&mut self, node: usize) {
        let Some(process) = &self.nodes[node].process else { return };
        let (directory, now) = (&process.host.directory, Time(self.now - process.clock_origin));
        let owned =
            directory.topology().shards().filter_map(|config| directory.owned_at(now, config.shard.0));
        let records = owned.flat_map(|(state, time)| state.sessions().map(move |record| (record, time)));
        let idle = records.filter_map(|((id, record), time)| {
            let mut holders = self.hosts().filter(|host| record.involves(host.id));
            let seen = match (id.as_chain(), record.lifetime()) {
                (Some(_), _) => {
                    let own = &record.chunks[record.first_own()..];
                    let is_own = |id| own.iter().any(|chunk| chunk.id == id);
                    (!holders.any(|host| host.sessions.is_putting_in(id) || host.sessions.held().any(is_own)))
                        .then(|| Seen::emptied(record))
                }
                (None, lifetime) => (time.since(record.used) >= lifetime?).then(|| Seen::unused(record)),
            };
            Some((id.clone(), seen?))
        });
        for (id, seen) in Vec::from_iter(idle) {
            self.begin(node, &id, Call::Clear(seen));
        }
    }

    /// Evicts every chunk of chains, and lets the nodes clear away what is left.
    pub(crate) fn evict_all_chains(&mut self) -> Result<(), Violation> {
        for _ in 0..CLEARING_ROUNDS {
            if !self.hosts().any(has_chains) {
                break;
            }
            let running = Vec::from_iter(self.hosts().map(|host| index_of(host.id)));
            for &node in &running {
                self.resident(node).into_iter().for_each(|chunk| self.evict(node, chunk));
            }
            for node in running {
                self.free_idle(node);
                self.audit(node);
            }
            self.settle()?;
        }
        Ok(())
    }
}

fn has_chains(host: &Host) -> bool {
    let states = || host.directory.replicas().map(|replica| replica.state);
    let listed = states().flat_map(|state| state.sessions()).map(|(id, _)| id);
    listed.chain(host.sessions.copies.iter().map(|(id, _)| id)).any(|id| id.as_chain().is_some())
}
