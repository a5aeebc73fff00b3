//! Passes the only copies of put blocks to another node, and drops those of a namespace.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, Error, Namespace, NodeId, Result};
use tensorkeel_protocol::state::KeyId;
use tokio::time::{Instant, timeout_at};

use super::Sharing;
use crate::fetch::{FetchError, Purpose, Want};

/// A batch ends at either of these, so that a node's blocks spread over many others.
const MAX_BATCH_BLOCKS: usize = 1024;
const MAX_BATCH_BYTES: u64 = 32 << 20;

/// Some put blocks of one namespace.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PutBatch {
    namespace: Namespace,
    blocks: Vec<(KeyId, ChunkRef)>,
}

impl PutBatch {
    pub(crate) fn keys(&self) -> impl ExactSizeIterator<Item = KeyId> {
        self.blocks.iter().map(|(key, _)| *key)
    }
}

impl Sharing {
    /// The blocks that no other node is known to keep, except those that are `handed` over.
    pub(crate) fn only_copies(&self, handed: &HashSet<KeyId>) -> Vec<PutBatch> {
        let (mut batches, mut open) = (Vec::new(), BTreeMap::new());
        for (key, namespace, chunk) in
            self.shelf.only_copies().into_iter().filter(|(key, ..)| !handed.contains(key))
        {
            let empty = || (0, PutBatch { namespace: namespace.clone(), blocks: Vec::new() });
            let (bytes, batch) = open.entry(namespace.clone()).or_insert_with(empty);
            *bytes += u64::from(chunk.bytes);
            batch.blocks.push((key, chunk));
            if *bytes >= MAX_BATCH_BYTES || batch.blocks.len() == MAX_BATCH_BLOCKS {
                batches.extend(open.remove(&namespace));
            }
        }
        batches.into_iter().chain(open.into_values()).map(|(_, batch)| batch).collect()
    }

    /// Fetches `batch` without evicting an only copy, and returns once the directory lists it here.
    pub(crate) async fn keep(&self, source: NodeId, batch: PutBatch, deadline: Instant) -> Result<()> {
        let PutBatch { namespace, blocks } = batch;
        let wants = blocks.iter().map(|&(_, chunk)| Want { chunk, sources: [source].into_iter().collect() });
        let arrivals = join_all(self.fetcher.fetch(&namespace, wants.collect(), Purpose::Background));
        let late = |_| Error::Unavailable("put blocks did not arrive in time".into());
        let chunks: Result<Vec<_>, _> =
            timeout_at(deadline, arrivals).await.map_err(late)?.into_iter().collect();
        let chunks = chunks.map_err(|error| match error {
            FetchError::Full => Error::Full("there is no room for put blocks".into()),
            FetchError::Missing => Error::Miss("put blocks were evicted meanwhile".into()),
        })?;
        let kept = blocks
            .iter()
            .zip(&chunks)
            .filter_map(|((key, _), chunk)| self.shelf.keep_copy(*key, &namespace, chunk, Duration::ZERO));
        self.ledger.commit(kept.collect(), deadline).await?;
        // A copy that was here as a spare is about to be the only one.
        self.shelf.note_written(&Vec::from_iter(blocks.iter().map(|(key, _)| *key)));
        Ok(())
    }

    /// Drops every block that was put in `namespace`.
    pub(crate) fn drop_namespace(&self, namespace: &Namespace) {
        self.shelf.drop_namespace(namespace);
    }
}
