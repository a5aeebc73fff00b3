//! Compares a source with an earlier version, which it reads in the node's memory.
//!
//! A patch is only an offer. So whatever goes wrong with the base, its shards are sent whole and the publish goes on.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_core::engine::{Request, Response, WeightsRequest, WeightsResponse};
use tensorkeel_core::weights::patch::PatchWriter;
use tensorkeel_core::weights::publish::OfferedPatch;
use tensorkeel_core::weights::{Blob, ChunkHashes, ModelName, ShardName, VersionName};
use tensorkeel_core::{Error, Result};

use super::source::Entry;
use super::{HASHED_AT_ONCE, PIECES_AHEAD, blocking};
use crate::connection::{Effect, answered};
use crate::{Client, Weights};

/// A smaller shard is not worth a longer record in etcd.
const MIN_SHARD_BYTES: u64 = 16 << 10;
/// Nor is a patch that is more than this part of its shard.
const MAX_SHARE: f64 = 0.5;
/// How much of the base the node keeps in memory at a time.
const WINDOW_BYTES: u64 = 4 << 30;
/// How much memory all patches may take in the publisher.
const MAX_PATCH_BYTES: u64 = 16 << 30;

/// The version that a publish is compared with.
pub(super) struct Base {
    client: Client,
    model: ModelName,
    version: VersionName,
    shards: HashMap<ShardName, Blob>,
}

type Patches = Vec<(OfferedPatch, Bytes)>;

impl Base {
    /// Looks `base` up. It is an [`Error::Miss`] if there is no such version, unless `version` itself is saved already.
    pub(super) async fn find(
        client: &Client,
        model: &ModelName,
        version: &VersionName,
        base: VersionName,
    ) -> Result<Option<Self>> {
        // Other writers must not run out of time while this one waits for a base that does not come.
        let client = client.with_timeout(client.deadline().timeout / 3);
        let request = Request::Weights(WeightsRequest::Describe(model.clone(), base.clone()));
        let is_missing = async |name: &VersionName| {
            matches!(client.locate(model.as_str(), name.as_str()).await, Err(Error::Miss(_)))
        };
        let response = match client.call(request, Effect::Reads).await {
            // A base that is only lost is a miss too.
            Err(Error::Miss(_)) if is_missing(&base).await && is_missing(version).await => {
                return Err(Error::Miss(format!("the base {model}@{base} is not saved")));
            }
            Err(_) => return Ok(None),
            Ok(response) => response,
        };
        let (version, shards) = answered!(response, Response::Weights(WeightsResponse::Described(version, shards)) => (version, shards))?;
        let shards = shards.into_iter().map(|shard| (shard.name, shard.blob)).collect();
        Ok(Some(Self { client, model: model.clone(), version, shards }))
    }

    /// A patch for each of `shards` that differs a little from the base's shard of that name.
    pub(super) async fn patches(&self, shards: &[(Entry, ChunkHashes)]) -> Patches {
        let is_comparable = |(entry, hashes): &&(Entry, ChunkHashes)| {
            let old = self.shards.get(&entry.name);
            old.is_some_and(|old| old.len == entry.len && old.len >= MIN_SHARD_BYTES && *old != hashes.blob())
        };
        let mut left = Vec::from_iter(shards.iter().filter(is_comparable).cloned());
        let (mut patches, mut window_bytes) = (Patches::new(), WINDOW_BYTES);
        while !left.is_empty() {
            let ends = Vec::from_iter(left.iter().scan(0, |end, (entry, _)| {
                *end += entry.len;
                Some(*end)
            }));
            let count = ends.partition_point(|&end| end <= window_bytes).max(1);
            match self.compare_all(&left[..count], &mut patches).await {
                Ok(()) => drop(left.drain(..count)),
                Err(Error::Full(_)) if count > 1 => window_bytes = ends[count - 1] / 2,
                Err(Error::Full(_)) => left.retain(|(entry, _)| entry.len <= ends[0] / 2),
                Err(_) => break,
            }
        }
        patches
    }

    async fn compare_all(&self, shards: &[(Entry, ChunkHashes)], patches: &mut Patches) -> Result<()> {
        let names = Vec::from_iter(shards.iter().map(|(entry, _)| entry.name.as_str()));
        let old = self.client.open_weights(self.model.as_str(), self.version.as_str(), Some(&names)).await?;
        let room = MAX_PATCH_BYTES.saturating_sub(patches.iter().map(|(it, _)| it.patch.len).sum());
        let share =
            (room as f64 / shards.iter().map(|(entry, _)| entry.len).sum::<u64>() as f64).min(MAX_SHARE);
        let compare = |at: usize| self.compare(&old, &shards[at], (shards[at].0.len as f64 * share) as u64);
        let mut made = stream::iter(0..shards.len()).map(compare).buffer_unordered(HASHED_AT_ONCE);
        while let Some(patch) = made.try_next().await? {
            patches.extend(patch);
        }
        Ok(())
    }

    /// `None` if the patch would exceed `max_bytes`.
    async fn compare(
        &self,
        old: &Weights,
        (entry, hashes): &(Entry, ChunkHashes),
        max_bytes: u64,
    ) -> Result<Option<(OfferedPatch, Bytes)>> {
        let old = old.shard(entry.name.as_str()).await?;
        let (mut writer, mut at) = (PatchWriter::new(hashes), 0);
        let mut pieces = entry.pieces(PIECES_AHEAD / HASHED_AT_ONCE);
        while let Some(piece) =
            self.client.deadline().bound("reading the source", pieces.try_next()).await??
        {
            let (old, range) = (old.clone(), at..at + piece.len());
            at = range.end;
            let push = move || {
                writer.push(&old[range], &piece);
                writer
            };
            writer = blocking(push).await;
            if writer.bytes() > max_bytes {
                return Ok(None);
            }
        }
        let (base, shard) = (self.shards[&entry.name], hashes.blob());
        let finish = move || {
            let bytes = writer.finish();
            (OfferedPatch { base, patch: Blob::of(&bytes), shard }, bytes.into())
        };
        Ok(Some(blocking(finish).await))
    }
}
