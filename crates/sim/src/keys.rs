//! What engines and evictions do to the blocks that are stored by key.

use tensorkeel_core::{SessionId, Version};
use tensorkeel_protocol::state::KeyId;

use crate::check::check_records;
use crate::host::{Input, KeyCall};
use crate::store::index_of;
use crate::{Sim, Violation};

/// The key that falls in the same slot as `session`, so that faults which aim at one meet the other.
pub fn key_beside(session: &SessionId) -> KeyId {
    KeyId::of(&session.namespace, session.name.as_str().as_bytes())
}

impl Sim {
    /// Has `node` put a version that has never been seen under each key. With `ousts`, it finds all holders silent.
    pub fn put(&mut self, node: usize, keys: &[KeyId], ousts: bool) {
        let blocks = keys.iter().map(|key| (*key, Version(self.new_chunk(1).id.0))).collect();
        self.input(node, Input::Keys(KeyCall::Put { blocks, ousts }));
    }

    /// Gives `node` a copy of the block that `source` has under `key`, if any.
    pub fn copy_block(&mut self, source: usize, node: usize, key: KeyId) {
        if let Some(version) = self.version_on(source, key) {
            self.input(node, Input::Keys(KeyCall::Copy(key, version)));
        }
    }

    /// Has `node` evict its block under `key`.
    pub fn evict_block(&mut self, node: usize, key: KeyId) {
        self.input(node, Input::Keys(KeyCall::Evict(key)));
    }

    /// The version that `node` would serve for `key`.
    pub fn version_on(&self, node: usize, key: KeyId) -> Option<Version> {
        let mut won = self.nodes[node].process.as_ref()?.host.puts.claims.won();
        won.find(|(other, _)| *other == key).map(|(_, block)| block.version)
    }

    /// Tells those who were ousted, requires that the records are then exact, and evicts every block.
    pub(crate) fn wind_up_keys(&mut self) -> Result<(), Violation> {
        for (holder, key) in self.checks.ousted().collect::<Vec<_>>() {
            if self.process(holder).is_some() {
                self.input(index_of(holder), Input::Keys(KeyCall::Doubt(key)));
            }
        }
        self.settle()?;
        check_records(&self.hosts().collect::<Vec<_>>())?;
        let held =
            self.hosts().flat_map(|host| host.puts.claims.won().map(|(key, _)| (index_of(host.id), key)));
        held.collect::<Vec<_>>().into_iter().for_each(|(node, key)| self.evict_block(node, key));
        Ok(())
    }
}
