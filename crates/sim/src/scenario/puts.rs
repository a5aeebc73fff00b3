//! The calls of engines that know only keys. The keys are few, so that puts meet.

use rand::Rng;
use rand::seq::IndexedRandom;
use tensorkeel_core::ChunkRef;

use super::Scenario;
use crate::{Blow, Call, Sim, Step, Trap, Victim, key};

/// A few keys, each of which usually follows the one before.
pub(super) struct Conversation {
    first_key: usize,
    /// What was last put at each.
    last: Vec<Option<ChunkRef>>,
    /// Of a hundred calls, how many more than usual evict.
    pressure: u32,
}

impl Conversation {
    pub(super) fn draw(rng: &mut impl Rng) -> Self {
        let (first_key, keys) = (rng.random_range(0..1_000_000), rng.random_range(2..=10));
        Self { first_key, last: vec![None; keys], pressure: [0, 20, 60][rng.random_range(0..3)] }
    }

    pub(super) fn keys(&self) -> std::ops::Range<usize> {
        self.first_key..self.first_key + self.last.len()
    }
}

impl Scenario {
    pub(super) fn make_call_by_key(&mut self) {
        let Some(conversation) = &self.conversation else { return };
        let (number, calls) = (self.rng.random_range(conversation.keys()), 100 + conversation.pressure);
        let (chain, node) = (Sim::chain(key(number)), self.busy_node());
        match self.rng.random_range(0..calls) {
            0..40 => self.put_at(number),
            40..55 => (0..self.rng.random_range(2..=3)).for_each(|_| self.put_at(number)),
            55..57 => {
                let blow = *Blow::TO_A_NODE.choose(&mut self.rng).expect("there are some");
                if self.kinds.contains(&super::Fault::Trap)
                    && self.sim.traps.is_empty()
                    && self.rng.random_bool(0.3)
                {
                    self.sim.set_trap(Trap { step: Step::Extend, victim: Victim::Actor, blow });
                }
            }
            57..72 => self.sim.begin(node, &chain, Call::Gather),
            72..78 => self.sim.begin(node, &chain, Call::Move),
            78..81 => self.sim.evict_spares(node),
            81..90 => {
                let node = self.rng.random_range(0..self.sim.nodes.len());
                self.sim.free_idle(node);
                self.sim.audit(node);
            }
            _ => {
                let Some(&chunk) = self.sim.resident(node).choose(&mut self.rng) else { return };
                let everywhere = self.rng.random_bool(0.7);
                (0..self.sim.nodes.len())
                    .filter(|it| everywhere || *it == node)
                    .for_each(|node| self.sim.evict(node, chunk));
            }
        }
    }

    /// Puts new bytes or those of last time, after the right key, a wrong one or none.
    fn put_at(&mut self, number: usize) {
        let node = self.busy_node();
        let Some(conversation) = &mut self.conversation else { return };
        let wrong = self.rng.random_range(conversation.keys());
        let after = [None, Some(wrong), Some(number.wrapping_sub(1))][self.rng.random_range(0..8).min(2)];
        let last = &mut conversation.last[number - conversation.first_key];
        let chunk =
            last.filter(|_| self.rng.random_bool(0.4)).unwrap_or_else(|| self.sim.new_block(key(number)));
        let mut chunks = vec![*last.insert(chunk)];
        chunks.extend(self.rng.random_bool(0.2).then(|| self.sim.new_block(key(number + 1))));
        self.sim.begin(node, &Sim::chain(key(number)), Call::Put(chunks, after.map(key)));
    }

    /// One of a few, since a node extends only what it has a copy of.
    fn busy_node(&mut self) -> usize {
        self.rng.random_range(0..self.sim.nodes.len().min(4))
    }
}
