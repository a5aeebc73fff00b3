//! Puts, evictions and the clearing away of chains, as a test or a scenario asks for them.

use std::collections::BTreeSet;

use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, SessionId};

use crate::host::{Host, Input};
use crate::sim::namespace;
use crate::store::index_of;
use crate::{Call, Outcome, Sim, Violation};

/// Each takes away one layer: copies and orphans, then the chains that they kept alive, then links.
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

    /// Has `node` free the chains of dead homes in its shards, of which nothing is left. How it asks is not simulated.
    pub(crate) fn clear_orphans(&mut self, node: usize) {
        let Some(process) = &self.nodes[node].process else { return };
        let (directory, topology) = (&process.host.directory, process.host.directory.topology());
        let owned = topology.shards().filter(|config| config.owner == process.host.id);
        let chains = owned.filter_map(|config| directory.state_of(config)).flat_map(|state| state.sessions());
        let orphans = chains.filter(|(id, chain)| {
            let mut holders = self.hosts().filter(|host| chain.involves(host.id));
            let is_listed = |id| chain.chunks.iter().any(|chunk| chunk.id == id);
            id.as_chain().is_some()
                && topology.is_proved_dead(chain.home)
                && !holders.any(|host| host.sessions.held().any(is_listed))
        });
        for (id, epoch) in Vec::from_iter(orphans.map(|(id, chain)| (id.clone(), chain.epoch))) {
            self.begin(node, &id, Call::Clear(epoch));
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
                self.clear_orphans(node);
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
        || states().any(|state| state.links().iter().next().is_some())
}
