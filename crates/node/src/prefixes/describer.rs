//! Gives the directory the keys that no put has brought to a chain.
//!
//! Those are of two kinds. What a chain has inherited is found through the chain of its put, so its keys are given only
//! once a node has it through the heir alone. And format 9 stored no keys, so those of its chains are read from the drives, once.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkRef, KeyId, SessionId};
use tensorkeel_protocol::state::{ChunkKeys, Command, Fingerprint, Place};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::key_index::MAX_BATCH;
use crate::directory::{Directory, walk};
use crate::sessions::{Sessions, keys_of};
use crate::store::Store;

/// Inherited chunks arrive, and lose their chains, many at a time. It also rests this long between batches.
const PAUSE: Duration = Duration::from_millis(50);
/// How long a commit is waited for, and the first pause before work that has failed is tried again.
const TIMEOUT: Duration = Duration::from_secs(2);
const CHUNKS_AT_ONCE: usize = 128;

/// This node's part as a holder of heirs, and as the owner of imported chains.
pub(super) struct Describer {
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    /// This node may have gained a shard, or a holder may have come back.
    pub(super) may_import: Notify,
}

impl Describer {
    pub(super) fn start(directory: Rc<Directory>, store: Rc<Store>, sessions: Rc<Sessions>) -> Rc<Self> {
        let this = Rc::new(Self { directory, store, sessions, may_import: Notify::new() });
        spawn_local(this.clone().describe_inherited());
        spawn_local(this.clone().import());
        this
    }

    async fn describe_inherited(self: Rc<Self>) {
        loop {
            self.store.memory().has_unannounced().await;
            sleep(2 * PAUSE).await;
            while let chunks = self.sessions.take_unannounced(MAX_BATCH)
                && !chunks.is_empty()
            {
                let mut by_heir = BTreeMap::<_, Vec<_>>::new();
                chunks.into_iter().for_each(|(heir, chunk)| by_heir.entry(heir).or_default().push(chunk));
                for (heir, chunks) in by_heir {
                    let (this, keys) = (self.clone(), keys_of(&heir.namespace, &chunks));
                    spawn_local(async move {
                        while !this.commit(&heir, keys.clone()).await && this.sessions.role(&heir).is_some() {
                            sleep(TIMEOUT).await;
                        }
                    });
                }
                sleep(PAUSE).await;
            }
        }
    }

    /// What cannot be read is tried ever more rarely, since the drives may have evicted it.
    async fn import(self: Rc<Self>) {
        loop {
            self.may_import.notified().await;
            sleep(PAUSE).await;
            let mut pause = TIMEOUT;
            while let chunks = self.undescribed().await
                && !chunks.is_empty()
            {
                for batch in chunks.chunks(CHUNKS_AT_ONCE) {
                    self.read(batch).await;
                    sleep(PAUSE).await;
                }
                let is_calm = timeout(pause, self.may_import.notified()).await.is_err();
                pause = if is_calm { 2 * pause } else { TIMEOUT };
            }
        }
    }

    /// The chunks on disk whose keys the shards here lack, with their chains.
    async fn undescribed(&self) -> Vec<(SessionId, ChunkRef)> {
        let mut chunks = Vec::new();
        for (_, state) in self.directory.owned_states() {
            walk(state.sessions(), |(id, record)| {
                let Some(chain) = id.as_chain() else { return };
                let (own, mut position) = (record.first_own(), 0);
                for (index, chunk) in record.chunks.iter().enumerate() {
                    if index >= own
                        && chunk.stripe.is_some()
                        && !state.keys().knows(Place { chain, position })
                    {
                        chunks.push((id.clone(), *chunk));
                    }
                    position += chunk.blocks;
                }
            })
            .await;
        }
        chunks
    }

    async fn read(&self, batch: &[(SessionId, ChunkRef)]) {
        let manifests =
            self.store.disks().describe(&Vec::from_iter(batch.iter().map(|(_, chunk)| *chunk))).await;
        let mut by_chain = BTreeMap::<_, ChunkKeys>::new();
        for ((chain, chunk), blocks) in batch.iter().zip(manifests) {
            let Some(blocks) = blocks else { continue };
            let keys = blocks.iter().map(|block| KeyId::of(&chain.namespace, block.key.as_bytes()));
            by_chain.entry(chain).or_default().push((chunk.id, keys.map(Fingerprint::of).collect()));
        }
        join_all(by_chain.into_iter().map(|(chain, keys)| self.commit(chain, keys))).await;
    }

    async fn commit(&self, chain: &SessionId, keys: ChunkKeys) -> bool {
        let command = Command::Describe(chain.clone(), keys);
        self.directory.commit(chain.slot(), command, Instant::now() + TIMEOUT, drop).await.is_ok()
    }
}
