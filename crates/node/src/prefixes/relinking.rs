//! Claims again the keys whose links were lost with their shard, while their chains live on in another.
//!
//! Until then another put can win such a key. Every node that lists the earlier version then gives that up.
//!
//! A put's first chunk says in which generation it won its key. So a node that copies the chain long after the loss knows
//! of that too, and asks before it takes the put from a holder or from the drives.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::identity;
use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{ChunkRef, KeyId, SessionId, ShardConfig, Slot, Stamp};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::{Command, Link, LinkOp, Verdict};
use tokio::task::consume_budget;
use tokio::time::Instant;

use super::Prefixes;
use super::message::Listing;
use super::search::MAX_LOOKUP_KEYS;
use crate::sessions::Unlinked;

const AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(2);
/// Rounds find the chains that have been copied since a loss.
const ROUND_PAUSE: Duration = Duration::from_secs(3);
/// After a round that has left some keys open.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The generation that was last heard of, for each slot at which a shard begins.
pub(super) struct Generations(RefCell<BTreeMap<Slot, u32>>);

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
    /// Goes through all chains here whenever a shard has been lost, and from time to time.
    pub(super) async fn relink_all(self: Rc<Self>) {
        let mut pause = ROUND_PAUSE;
        loop {
            self.directory.rest_unless(pause, self.has_lost_shard.notified()).await;
            let mut open = Vec::new();
            for chain in self.sessions.chains() {
                if !self.sessions.unlinked(&chain).is_empty() {
                    open.push(chain);
                }
                consume_budget().await;
            }
            let relink = async |chain: SessionId| {
                consume_budget().await;
                self.relink(&chain).await
            };
            let outcomes = stream::iter(open).map(relink).buffer_unordered(AT_ONCE);
            let is_done = outcomes.fold(true, |all, one| ready(all && one)).await;
            pause = if is_done { ROUND_PAUSE } else { RETRY_PAUSE };
        }
    }

    /// Claims or gives up the unlinked puts in the copy of `chain`. Returns whether it could do so for all.
    pub(super) async fn relink(&self, chain: &SessionId) -> bool {
        let puts = self.sessions.unlinked(chain);
        if puts.is_empty() {
            return true;
        }
        let Some((epoch, ours)) = self.sessions.listing(chain) else { return true };
        for batch in puts.chunks(MAX_LOOKUP_KEYS) {
            let keys = Vec::from_iter(batch.iter().map(|put| put.first.first_key.within(&chain.namespace)));
            let listings = Box::pin(self.look_up(&chain.namespace, &keys)).await;
            let relink = async |(put, listing): (_, Listing)| {
                if listing.is_current {
                    self.relink_one(chain, (epoch, &ours), put, listing.chain).await;
                }
            };
            stream::iter(batch.iter().zip(listings)).for_each_concurrent(AT_ONCE, relink).await;
        }
        self.sessions.unlinked(chain).is_empty()
    }

    /// `owner` is the chain that has the key now. An heir leaves the claim to the chunk's own chain.
    async fn relink_one(
        &self,
        chain: &SessionId,
        (epoch, ours): (Stamp, &[ChunkRef]),
        put: &Unlinked,
        owner: Option<KeyId>,
    ) -> Option<()> {
        let (namespace, head, deadline) = (&chain.namespace, chain.as_chain()?, Instant::now() + TIMEOUT);
        match owner {
            None if put.chunks.start >= first_own(namespace, head, ours.iter()) => {
                let key = put.first.first_key.within(namespace);
                let claim = Command::Link(namespace.clone(), LinkOp::Claim(key, Link { chain: head, epoch }));
                let reply = self.directory.commit(key.slot(), claim, deadline, identity).await.ok()?;
                // Another holder may have come first.
                (reply.verdict == Verdict::Applied || reply.link?.chain == head).then_some(())?;
            }
            Some(owner) if owner != head => {
                let rival = SessionId::chain(namespace, owner);
                (!self.directory.is_down(rival.slot())).then_some(())?;
                let record = self.sessions.peek_record(&rival, deadline).await.ok()?;
                let theirs = &record.chunks[first_own(namespace, owner, record.chunks.iter())..];
                let at = theirs.iter().position(|it| it.first_key == put.first.first_key)?;
                if theirs[at].id != put.first.id {
                    // The later chunks of the same two puts have no links that would show this.
                    let (keys, listed): (HashSet<_>, HashSet<_>) =
                        theirs[at..].iter().map(|it| (it.first_key, it.id)).unzip();
                    let later = ours[put.chunks.start + 1..].iter();
                    let later = later.filter(|it| keys.contains(&it.first_key) && !listed.contains(&it.id));
                    self.sessions.give_up(&later.chain([&put.first]).map(|it| it.id).collect());
                    return Some(());
                }
            }
            _ => {}
        }
        self.sessions.note_linked(chain, put);
        Some(())
    }
}
