//! Claims again the keys whose links were lost with their shard, while their chains live on in another.
//!
//! Until then another put can win such a key. Every node that lists the earlier version then gives that up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::identity;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{ChunkRef, Error, Result, SessionId, ShardConfig, Slot};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::{Command, Link, LinkOp, Verdict};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Prefixes;

const AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(2);
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// For how many answered rounds a key may go without a chain that lists it. Its own may have ended.
const MAX_ROUNDS: u32 = 30;

/// The generation that was last heard of, for each slot at which a shard begins.
pub(super) struct Generations(RefCell<BTreeMap<Slot, u32>>);

/// A chunk of a chain here, whose first key was in a shard when that was lost.
struct Unlinked {
    chain: SessionId,
    index: usize,
    chunk: ChunkRef,
    rounds: u32,
}

impl Generations {
    pub(super) fn of<'a>(shards: impl Iterator<Item = &'a ShardConfig>) -> Self {
        Self(RefCell::new(shards.map(|config| (config.shard.0, config.token.generation)).collect()))
    }

    /// Whether `config` is the first news of the loss of its slots.
    pub(super) fn has_changed(&self, config: &ShardConfig) -> bool {
        let (mut known, generation) = (self.0.borrow_mut(), config.token.generation);
        let before = known.range(..=config.shard.0).next_back().map(|(_, generation)| *generation);
        known.insert(config.shard.0, generation);
        before.is_some_and(|before| before != generation)
    }
}

impl Prefixes {
    /// `lost` has begun afresh. The chains that it listed itself have ended, and their copies go anyway.
    pub(super) fn relink(self: &Rc<Self>, lost: &ShardConfig) {
        let mut open = Vec::new();
        for chain in self.sessions.chains().into_iter().filter(|chain| !lost.covers(chain.slot())) {
            let (_, chunks) = self.sessions.listing(&chain).unwrap_or_default();
            for (index, chunk) in chunks.into_iter().enumerate() {
                if lost.covers(chunk.first_key.within(&chain.namespace).slot()) {
                    open.push(Unlinked { chain: chain.clone(), index, chunk, rounds: 0 });
                }
            }
        }
        let this = self.clone();
        spawn_local(async move {
            let attempt = async |mut unlinked: Unlinked| match this.relink_one(&unlinked).await {
                Ok(true) => None,
                Ok(false) | Err(Error::Miss(_)) => {
                    unlinked.rounds += 1;
                    (unlinked.rounds < MAX_ROUNDS).then_some(unlinked)
                }
                Err(_) => Some(unlinked),
            };
            while !open.is_empty() {
                let left = stream::iter(open).map(&attempt).buffer_unordered(AT_ONCE);
                open = left.filter_map(std::future::ready).collect().await;
                sleep(ROUND_PAUSE).await;
            }
        });
    }

    /// Returns whether the key has one version again. An heir leaves the claim to the chunk's own chain.
    async fn relink_one(&self, &Unlinked { ref chain, index, chunk, .. }: &Unlinked) -> Result<bool> {
        let listing = self.sessions.listing(chain).filter(|(_, chunks)| chunks.get(index) == Some(&chunk));
        let (Some(head), Some((epoch, ours))) = (chain.as_chain(), listing) else { return Ok(true) };
        let (namespace, key) = (&chain.namespace, chunk.first_key.within(&chain.namespace));
        let owner = match self.look_up(namespace, &[key]).await.remove(0) {
            listing if !listing.is_current => return Err(Error::Unavailable("its shard is silent".into())),
            listing => listing.chain,
        };
        let owner = match owner {
            Some(owner) => owner,
            None if index < first_own(namespace, head, ours.iter()) => return Ok(false),
            None => {
                let claim = Command::Link(namespace.clone(), LinkOp::Claim(key, Link { chain: head, epoch }));
                let reply =
                    self.directory.commit(key.slot(), claim, Instant::now() + TIMEOUT, identity).await?;
                return Ok(reply.verdict == Verdict::Applied);
            }
        };
        if owner == head {
            return Ok(true);
        }
        let rival = SessionId::chain(namespace, owner);
        let record = self.sessions.peek_record(&rival, Instant::now() + TIMEOUT).await?;
        let theirs = &record.chunks[first_own(namespace, owner, record.chunks.iter())..];
        let Some(at) = theirs.iter().position(|it| it.first_key == chunk.first_key) else { return Ok(false) };
        if theirs[at].id != chunk.id {
            // The later chunks of the same two puts have no links that would show this.
            let (keys, listed): (HashSet<_>, HashSet<_>) =
                theirs[at..].iter().map(|it| (it.first_key, it.id)).unzip();
            let replaced =
                ours[index..].iter().filter(|it| keys.contains(&it.first_key) && !listed.contains(&it.id));
            self.sessions.give_up(&replaced.map(|it| it.id).collect());
        }
        Ok(true)
    }
}
