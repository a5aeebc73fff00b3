//! Where the writers of one version learn its manifest, by giving their parts of it to one node.
//!
//! Writers repeat their parts for as long as they run, so any node can take over with nothing. Only parts of one attempt
//! are ever joined, and the same parts always give the same shares. A wrong choice of node therefore costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::publish::Writer;
use tensorkeel_core::weights::{Blob, MAX_SHARDS, Manifest, ModelName, Shard, VersionName};
use tensorkeel_core::{Digest, Error, Name, Result};

use crate::Time;

/// The most shards that a node keeps for all meetings together.
const MAX_KEPT_SHARDS: usize = 64 * MAX_SHARDS;

/// The parts that one node has lately been given.
#[derive(Debug, Default)]
pub struct Meetings(BTreeMap<Attempt, Meeting>);

#[derive(Debug, Default)]
struct Meeting {
    parts: BTreeMap<u32, (Part, Time)>,
    /// What all the parts make. It takes long, so they are joined once.
    outcome: Option<Result<Arc<Division>>>,
}

/// A whole version, and who saves what. It is the same for all writers, so a node needs it only once.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Division {
    /// Names the rest.
    pub digest: Digest,
    /// From [`Manifest::encode`].
    pub manifest: Vec<u8>,
    /// The writer of each shard.
    pub savers: Vec<u32>,
}

type Attempt = (ModelName, VersionName, Name);

/// What one writer has of a version.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Part {
    /// Which model.
    pub model: ModelName,
    /// Which version.
    pub version: VersionName,
    /// Who has it.
    pub writer: Writer,
    /// Others may have some of them too.
    pub shards: Vec<Shard>,
    /// Rises while the writer's work advances.
    pub done_bytes: u64,
}

/// A whole version, and what one publisher must save of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Share {
    /// The version.
    pub manifest: Arc<Manifest>,
    /// The blobs that are left to other writers.
    pub others: BTreeSet<Blob>,
}

impl Meetings {
    /// How often a writer repeats its part.
    pub const PERIOD: Duration = Duration::from_millis(500);
    const MEMORY: Duration = Self::PERIOD.saturating_mul(10);

    /// Takes in a part, and returns the `done_bytes` of all writers of its attempt.
    pub fn attend(&mut self, now: Time, part: &Part) -> Result<u64> {
        part.writer.check()?;
        self.0.retain(|_, Meeting { parts, .. }| {
            parts.retain(|_, (_, heard)| now < *heard + Self::MEMORY);
            !parts.is_empty()
        });
        let kept: usize =
            self.0.values().flat_map(|it| it.parts.values()).map(|(it, _)| it.shards.len() + 1).sum();
        let (Meeting { parts, outcome }, Writer { index, count, attempt }) =
            (self.0.entry(part.key()).or_default(), &part.writer);
        if let Some((other, _)) = parts.values().find(|(other, _)| other.writer.count != *count) {
            return Err(Error::Conflict(format!(
                "the attempt {attempt} has {} writers, not {count}",
                other.writer.count
            )));
        }
        match parts.get(index) {
            Some((earlier, _)) if earlier.shards != part.shards => {
                return Err(Error::Conflict(format!(
                    "writer {index} has already given other contents in the attempt {attempt}"
                )));
            }
            None if kept > MAX_KEPT_SHARDS => {
                return Err(Error::Full("too many writers are publishing at once".into()));
            }
            None => *outcome = None,
            Some(_) => {}
        }
        parts.insert(*index, (part.clone(), now));
        Ok(parts.values().fold(0, |sum, (it, _)| it.done_bytes.saturating_add(sum)))
    }

    /// What the attempt of `part` makes, once all its writers have attended.
    pub fn division(&mut self, part: &Part) -> Result<Option<Arc<Division>>> {
        let meeting = self.0.get_mut(&part.key()).filter(|it| it.parts.len() == part.writer.count as usize);
        let Some(Meeting { parts, outcome }) = meeting else { return Ok(None) };
        outcome.get_or_insert_with(|| Division::of(parts).map(Arc::new)).clone().map(Some)
    }
}

impl Division {
    /// A blob falls to the first writer that has it.
    fn of(parts: &BTreeMap<u32, (Part, Time)>) -> Result<Self> {
        let (mut shards, mut savers) = (BTreeMap::new(), BTreeMap::new());
        for (&index, (part, _)) in parts {
            for shard in &part.shards {
                let (first, same) = *shards.entry(&shard.name).or_insert((index, shard));
                if same != shard {
                    return Err(Error::Conflict(format!(
                        "the writers {first} and {index} differ in {}",
                        shard.name
                    )));
                }
                savers.entry(shard.blob).or_insert(index);
            }
        }
        let manifest = Manifest::new(shards.into_values().map(|(_, shard)| shard.clone()).collect())?;
        let savers = Vec::from_iter(manifest.shards().iter().map(|shard| savers[&shard.blob]));
        let manifest = manifest.encode();
        let named = Digest::of(&manifest).to_string().into_bytes().into_iter();
        let digest = Digest::of(&Vec::from_iter(named.chain(savers.iter().flat_map(|it| it.to_le_bytes()))));
        Ok(Self { digest, manifest, savers })
    }
}

impl Share {
    /// That of the writer `index`, given the [writer of each shard](Division::savers).
    pub fn of_writer(index: u32, manifest: Arc<Manifest>, savers: &[u32]) -> Self {
        let others = manifest.shards().iter().zip(savers).filter(|(_, saver)| **saver != index);
        Self { others: others.map(|(shard, _)| shard.blob).collect(), manifest }
    }
}

impl Part {
    /// Its share of a version that is saved already, for a writer that repeats its call after the others have gone.
    pub fn share_of_saved(&self, manifest: Manifest) -> Result<Share> {
        let has = |shard: &Shard| {
            manifest.position(shard.name.as_str()).is_some_and(|at| manifest.shards()[at] == *shard)
        };
        if !self.shards.iter().all(has) {
            return Err(Error::Conflict(format!("{}@{} holds other contents", self.model, self.version)));
        }
        let blobs = |shards: &[Shard]| BTreeSet::from_iter(shards.iter().map(|shard| shard.blob));
        Ok(Share { others: &blobs(manifest.shards()) - &blobs(&self.shards), manifest: manifest.into() })
    }

    fn key(&self) -> Attempt {
        (self.model.clone(), self.version.clone(), self.writer.attempt.clone())
    }
}
