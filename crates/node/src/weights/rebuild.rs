//! Rebuilds shards beside earlier forms of them that are in memory, so that only their patches travel.
//!
//! The patches are a fan-out of their own. This is only a short cut: each chunk is checked against the shard's hash, and
//! whatever is not rebuilt is then loaded like any other shard.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use tensorkeel_core::weights::patch::Patch;
use tensorkeel_core::weights::{Blob, Delta, Located};
use tensorkeel_protocol::saving::Safeguard;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::Weights;
use super::cache::Resident;
use super::feed::{CONTENDED_RETRY, MAX_LANES};
use super::holds::Loan;
use super::spread::{Cargo, STALL, arrival};

/// The shards of one load that can be rebuilt.
pub(super) struct Rebuild {
    jobs: Vec<Job>,
    /// A base that nobody uses would be the first thing to be evicted for its successor.
    bases: Rc<Loan>,
}

struct Job {
    shard: Blob,
    base: Blob,
    patches: Vec<Blob>,
}

impl Rebuild {
    /// `None` if none of the `wanted` shards that are lacking has an earlier form here, or on its way.
    pub(super) fn plan(weights: &Weights, located: &Located, wanted: &[Blob]) -> Option<Self> {
        let mut deltas = HashMap::from_iter(located.deltas().map(|delta| (delta.shard(), delta)));
        let complete = |blob| weights.cache.get(&blob).filter(|it| it.is_complete());
        let arriving = |blob| weights.cache.get(&blob).filter(|it| it.is_held());
        let job = |&shard: &Blob| {
            let delta = deltas.remove(&shard).filter(|_| complete(shard).is_none())?;
            let forms = || (0..delta.steps.len()).rev().map(|done| (done, delta.after(done)));
            let (done, base) =
                forms().find_map(|(done, form)| Some((done, complete(form)?))).or_else(|| {
                    forms().find_map(|(done, form)| Some((done, arriving(form).filter(|_| form != shard)?)))
                })?;
            Some(Job { shard, base: base.blob, patches: delta.patches().skip(done).collect() })
        };
        let jobs = Vec::from_iter(wanted.iter().filter_map(job));
        // No fan-out has this topic, so no relay waits for a base.
        let bases = weights.holds.lend(Cargo::Patches.topic(located, &[]), jobs.iter().map(|job| job.base));
        (!jobs.is_empty()).then_some(Self { jobs, bases })
    }

    /// Ends once all shards have been tried, or no patch arrives any more. The caller holds the shards.
    pub(super) async fn run(self, weights: Rc<Weights>, located: Located) {
        let is_whole = |blob| weights.cache.get(blob).map(|it| it.is_complete());
        let due = self
            .jobs
            .iter()
            .filter(|job| is_whole(&job.shard) == Some(false) && is_whole(&job.base).is_some());
        let mut jobs = Vec::from_iter(due);
        if jobs.is_empty() {
            return;
        }
        jobs.sort_by_cached_key(|job| is_whole(&job.base) != Some(true));
        let needed = BTreeSet::from_iter(jobs.iter().flat_map(|job| &job.patches));
        let all = Vec::from_iter(located.deltas().flat_map(Delta::patches));
        let wanted = (0..).zip(&all).filter(|(_, patch)| needed.contains(patch)).map(|(at, _)| at).collect();
        let spread = weights.spread(Cargo::Patches, &located, all);
        let Ok(load) = spread.load(&located, wanted, Instant::now() + STALL).await else { return };
        self.bases.put_to_use(jobs.iter().map(|job| job.base));
        let rebuild = async |job: &Job| {
            let patches = Option::<Vec<_>>::from_iter(job.patches.iter().map(|it| weights.cache.get(it)))?;
            let shard = weights.cache.get(&job.shard)?;
            load.arrival_of(&patches).await?;
            let Some(base) = weights.cache.get(&job.base) else { return Some(()) };
            // The base's load may have other shards to bring first.
            arrival(&base, || weights.cache.loaded_bytes_beside(&base)).await?;
            if let Err(error) = spawn_blocking(move || apply(&base, &patches, &shard)).await.ok()? {
                tracing::warn!(shard = ?job.shard, %error, "cannot rebuild a shard, which is loaded whole");
            }
            Some(())
        };
        let jobs = stream::iter(jobs).map(rebuild);
        jobs.buffer_unordered(weights.processors.min(MAX_LANES)).all(async |it| it.is_some()).await;
    }
}

/// Fills what `shard` lacks. Blocks.
fn apply(base: &Resident, patches: &[Arc<Resident>], shard: &Resident) -> io::Result<()> {
    let hashes = patches.last().expect("a base is not its shard").hashes(shard.blob)?;
    let hashes = shard.hashes.get_or_init(|| hashes);
    for index in 0..shard.blob.chunks() {
        while shard.extent.chunk(index).is_none() && shard.is_held() {
            let Some(mut chunk) = shard.extent.draft(index) else {
                // Another load of this node is writing it.
                shard.wait_for_chunk(index, CONTENDED_RETRY);
                continue;
            };
            let bytes = chunk.bytes_mut();
            bytes.copy_from_slice(base.extent.chunk(index).ok_or(io::ErrorKind::NotFound)?);
            patches.iter().try_for_each(|patch| patch.apply(shard.blob, index, bytes))?;
            if Safeguard::VerifyRelayed.is_on() && !hashes.verify(index, bytes) {
                return Err(io::Error::other("its base or a patch has changed in memory"));
            }
            shard.seal(index, chunk);
        }
    }
    Ok(())
}

impl Patch for Resident {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let spans = self.blob.spans(range).ok_or(io::ErrorKind::UnexpectedEof)?;
        let parts =
            Option::<Vec<_>>::from_iter(spans.map(|(index, part)| Some(&self.extent.chunk(index)?[part])));
        Ok(parts.ok_or(io::ErrorKind::NotFound)?.concat())
    }
}
