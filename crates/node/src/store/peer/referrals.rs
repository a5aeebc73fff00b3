//! A source's memory of who is fetching what from it just now, so that it need not send a chunk twice.
//!
//! Those that ask for a chunk form a broadcast chain, in the order of their questions. The first is served, and each
//! later one is referred to the one before it. Nobody is referred to a later asker, so a chain has no cycle.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use smallvec::SmallVec;
use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_transport::Began;

use super::plan::Limits;
use super::wire::{Description, Referral};

/// What a receiver is allowed besides the time that its bytes spend on the link.
const SLACK: Duration = Duration::from_millis(20);
/// The chain of a popular prompt may never end, and must not pass every other fetch for that.
const MAX_AGE: Duration = Duration::from_secs(1);

/// The chains that may still be receiving.
#[derive(Default)]
pub(super) struct Referrals(HashMap<ChunkId, Chain>);

struct Chain {
    receivers: SmallVec<[NodeId; 1]>,
    /// When the last of them should have the chunk. After that the source is free again, and serves it itself.
    until: Instant,
    began: Began,
}

impl Referrals {
    /// Adds `asker` to the chain of each chunk that is here, and tells it who is before it.
    pub(super) fn refer(&mut self, now: Instant, asker: NodeId, chunks: &mut [Description], limits: Limits) {
        self.0.retain(|_, chain| chain.until > now);
        let bytes = chunks.iter().flat_map(|it| &it.blocks).map(|block| u64::from(block.len)).sum();
        let until = now + limits.wire_time(bytes) + SLACK;
        for description in chunks.iter_mut().filter(|it| !it.blocks.is_empty()) {
            let chain = self.0.entry(description.chunk).or_insert(Chain {
                receivers: SmallVec::new(),
                until,
                began: Began::ago(Duration::ZERO),
            });
            description.referral = chain.join(asker, until);
            // Its forwarder describes the chunk. Doing so for every member would take the link from the chain's head.
            if description.referral.is_some() {
                description.blocks = Vec::new();
            }
        }
    }

    #[cfg(test)]
    pub(super) fn has_joined(&self, node: NodeId) -> bool {
        self.0.values().any(|chain| chain.receivers.contains(&node))
    }
}

impl Chain {
    fn join(&mut self, asker: NodeId, until: Instant) -> Option<Referral> {
        // One that asks again may have others waiting for it, so it is served.
        if self.receivers.contains(&asker) {
            return None;
        }
        let hops = self.receivers.len().try_into().unwrap_or(u16::MAX);
        let began = self.began.max(Began::ago(MAX_AGE));
        let referral = self.receivers.last().map(|&to| Referral { to, hops, began });
        self.receivers.push(asker);
        self.until = self.until.max(until);
        referral
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tensorkeel_core::{BlockInfo, Incarnation, Key, Namespace, NodeKey, Version};

    use super::*;

    #[test]
    fn each_asker_is_referred_to_the_one_before_it_while_that_one_is_receiving() {
        let (mut referrals, start) = (Referrals::default(), Instant::now());
        let version = Version::of(&Namespace::new("model").unwrap(), b"key", b"");
        // It takes 80 ms.
        let (block, limits) = (
            BlockInfo { key: Key::new(b"key").unwrap(), len: 80_000, version },
            Limits::new(4, Some(1_000_000)),
        );
        let mut ask = |millis, key| {
            let asker = NodeId { key: NodeKey(key), incarnation: Incarnation(1) };
            let (chunk, blocks) = (ChunkId::of([version]), vec![block.clone()]);
            let mut answer = [Description { chunk, blocks, bytes: Bytes::new(), referral: None }];
            referrals.refer(start + Duration::from_millis(millis), asker, &mut answer, limits);
            answer[0].referral.map(|it| (it.to.key.0, it.hops))
        };
        assert_eq!([ask(0, 1), ask(90, 2), ask(180, 3)], [None, Some((1, 1)), Some((2, 2))]);
        assert_eq!(ask(190, 1), None, "the first must not wait for the last");
        assert_eq!(ask(281, 4), None);
    }
}
