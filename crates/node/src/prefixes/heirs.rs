//! Gives up the chunks that chains have inherited, once their keys have been stored again.
//!
//! A put that replaces a chunk tells the holders of the chunk's own chain, and knows of no heir. So a node that has a chunk
//! only through an heir asks who owns its key: as soon as that is so, and again from time to time. A search asks before it fetches one.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{ChunkId, ChunkRef, Error, Namespace, SessionId};
use tensorkeel_protocol::chains::first_own;
use tokio::time::{Instant, sleep};

use super::Prefixes;
use super::search::MAX_LOOKUP_KEYS;

const ROUND_PAUSE: Duration = Duration::from_secs(3);
/// A round rests this long after each heir, and for each chunk that it has inherited.
const PAUSE_PER_HEIR: Duration = Duration::from_millis(50);
const PAUSE_PER_CHUNK: Duration = Duration::from_millis(5);
const AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(1);

impl Prefixes {
    /// Checks each chain that has just become the only one here to list a chunk.
    pub(super) async fn check_new_heirs(self: Rc<Self>) {
        loop {
            let heirs = stream::iter(self.describer.new_heirs().await);
            heirs.for_each_concurrent(AT_ONCE, async |heir| _ = self.check_heir(&heir).await).await;
        }
    }

    pub(super) async fn check_all_heirs(self: Rc<Self>) {
        loop {
            self.directory.rest(ROUND_PAUSE).await;
            for chain in self.sessions.chains() {
                match self.check_heir(&chain).await {
                    0 => tokio::task::consume_budget().await,
                    chunks => sleep(PAUSE_PER_HEIR + PAUSE_PER_CHUNK * chunks as u32).await,
                }
            }
        }
    }

    /// Returns how many chunks it has asked about.
    async fn check_heir(&self, heir: &SessionId) -> usize {
        let inherited = self.sessions.inheritance(heir);
        let replaced = self.replaced(&heir.namespace, &inherited, None).await.unwrap_or_default();
        if !replaced.is_empty() {
            self.sessions.disinherit(&replaced);
        }
        inherited.len()
    }

    /// Those of `chunks` that the owners of their keys no longer list, and have others for. `None` if some do not answer.
    ///
    /// Only the first chunk of a put has a link, so the chains of all of them are looked into. A chunk that its own chain
    /// still lists belongs to a put that began at another key, and may be served beside its rival.
    ///
    /// It waits for slow owners and their successors only if it has a `deadline`.
    pub(super) async fn replaced(
        &self,
        namespace: &Namespace,
        chunks: &[ChunkRef],
        deadline: Option<Instant>,
    ) -> Option<HashSet<ChunkId>> {
        let mut owners = HashSet::default();
        for batch in chunks.chunks(MAX_LOOKUP_KEYS) {
            let keys = Vec::from_iter(batch.iter().map(|chunk| chunk.first_key.within(namespace)));
            for (key, mut listing) in keys.iter().zip(self.look_up(namespace, &keys).await) {
                if !listing.is_current {
                    listing = Box::pin(self.insist(namespace, *key, deadline?)).await.ok()?;
                }
                owners.extend(listing.chain);
            }
        }
        let (mut listed, mut owned_keys) = (HashSet::default(), HashSet::default());
        for head in owners {
            let chain = SessionId::chain(namespace, head);
            if self.directory.is_down(chain.slot()) {
                return None;
            }
            let until = deadline.unwrap_or(Instant::now() + TIMEOUT);
            let record = match self.sessions.peek_record(&chain, until).await {
                Err(Error::Miss(_)) => continue,
                record => record.ok()?,
            };
            for chunk in &record.chunks[first_own(namespace, head, record.chunks.iter())..] {
                listed.insert(chunk.id);
                owned_keys.insert(chunk.first_key);
            }
        }
        let is_replaced = |it: &&ChunkRef| owned_keys.contains(&it.first_key) && !listed.contains(&it.id);
        Some(chunks.iter().filter(is_replaced).map(|chunk| chunk.id).collect())
    }
}
