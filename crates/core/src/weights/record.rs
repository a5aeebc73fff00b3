//! What the metadata store records about weights. Copies in memory never appear here.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::{Blob, Delta, ModelName, VersionName};
use crate::{NodeId, NodeKey};

/// A model's versions and aliases. It is one record, so that every change to it is atomic.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// Rises with every write of this record.
    pub generation: u64,
    /// The versions that are saved or being published.
    pub versions: BTreeMap<VersionName, Upload>,
    /// The manifests of deleted versions, whose names may never mean anything else. Later writes *archive* them: each
    /// becomes a [`Retirement`] under a key of its own, so that this record does not grow with the model's history.
    pub retired: BTreeMap<VersionName, Blob>,
    /// Each alias names a saved version.
    pub aliases: BTreeMap<VersionName, VersionName>,
    /// When each version was last deleted, even if it has been published again. Release 0.1.0 did not record that.
    pub deletions: BTreeMap<VersionName, Moment>,
    /// The generation in which each saved version became visible. Release 0.1.0 did not record that either.
    pub saved_in: BTreeMap<VersionName, u64>,
}

/// A point in a model's history. A restore takes the record back to an earlier generation, but never its moments.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// The cluster's [era](crate::ClusterId::era).
    pub era: u32,
    /// The generation of the model's record.
    pub generation: u64,
}

/// What is kept for ever of a version that was deleted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Retirement {
    /// What its name means.
    pub manifest: Blob,
    /// When it was deleted, or the default if that is unknown.
    pub at: Moment,
}

impl Model {
    /// The saved version that has this name or alias.
    pub fn resolve(&self, name: &VersionName) -> Option<&Upload> {
        let version = self.aliases.get(name).unwrap_or(name);
        self.versions.get(version).filter(|upload| upload.state == UploadState::Saved)
    }

    /// Whether this can be what has become of `earlier`. If not, the store has forgotten a write.
    ///
    /// What has been [archived since](Self::archived_since) must have been [recalled](Self::recall).
    pub fn follows(&self, earlier: &Self) -> bool {
        let keeps = |name| self.meaning_of(name) == earlier.meaning_of(name);
        let mut names = earlier.versions.keys().chain(earlier.retired.keys());
        // That is how release 0.1.0 has noted a record that a later one wrote.
        let without_moments =
            || Self { deletions: BTreeMap::new(), saved_in: BTreeMap::new(), ..self.clone() };
        self == earlier
            || self.generation == earlier.generation && without_moments() == *earlier
            || self.generation > earlier.generation
                && names.all(|name| earlier.meaning_of(name).is_none() || keeps(name))
    }

    /// The names that have a meaning in `earlier`, and none in this record.
    pub fn archived_since(&self, earlier: &Self) -> Vec<VersionName> {
        let is_gone =
            |name: &&VersionName| earlier.meaning_of(name).is_some() && self.meaning_of(name).is_none();
        earlier.versions.keys().chain(earlier.retired.keys()).filter(is_gone).cloned().collect()
    }

    /// The deleted versions that this record still has.
    pub fn retirements(&self) -> impl Iterator<Item = (&VersionName, Retirement)> {
        let at = |version| self.deleted_at(version).unwrap_or_default();
        self.retired
            .iter()
            .map(move |(version, &manifest)| (version, Retirement { manifest, at: at(version) }))
    }

    /// Leaves out `version` if it is deleted. Whoever stores the record must then store its [`Retirement`].
    pub fn archive(&mut self, version: &VersionName) {
        if self.retired.remove(version).is_some() {
            self.deletions.remove(version);
        }
    }

    /// Takes back in what was archived. Whatever the record says of that version is later.
    pub fn recall(&mut self, version: VersionName, Retirement { manifest, at }: Retirement) {
        if self.meaning_of(&version).is_none() {
            self.retired.insert(version.clone(), manifest);
        }
        if at != Moment::default() {
            self.deletions.entry(version).or_insert(at);
        }
    }

    /// The manifest that `version` means for ever, once it has been saved.
    pub fn meaning_of(&self, version: &VersionName) -> Option<Blob> {
        let saved = self.versions.get(version).filter(|upload| upload.state == UploadState::Saved);
        saved.map(|upload| upload.manifest).or(self.retired.get(version).copied())
    }

    /// When `version` was last deleted, unless it never was or that is archived.
    pub fn deleted_at(&self, version: &VersionName) -> Option<Moment> {
        self.deletions.get(version).copied().or(self.retired.contains_key(version).then(Moment::default))
    }

    /// The saved versions that no alias names, and that are known to be older than `keep_last` others. Oldest first.
    pub fn superseded(&self, keep_last: NonZeroU32) -> Vec<VersionName> {
        let saved = self.versions.values().filter(|it| it.state == UploadState::Saved);
        let mut saved = Vec::from_iter(saved.map(|it| (self.saved_in.get(&it.version), &it.version)));
        saved.sort_unstable();
        let oldest_kept = saved.iter().nth_back(keep_last.get() as usize - 1).and_then(|it| it.0);
        saved.retain(|&(age, version)| age < oldest_kept && self.aliases_of(version).next().is_none());
        saved.into_iter().map(|(_, version)| version.clone()).collect()
    }

    /// The aliases that name `version`.
    pub fn aliases_of(&self, version: &VersionName) -> impl Iterator<Item = &VersionName> {
        self.aliases.iter().filter(move |(_, target)| *target == version).map(|(alias, _)| alias)
    }
}

/// One attempt to save a version: first its intent, then the version itself, and at last its tombstone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Owns the files on every holder's disk.
    pub id: UploadId,
    /// Which model.
    pub model: ModelName,
    /// Which version.
    pub version: VersionName,
    /// Its contents.
    pub manifest: Blob,
    /// How many shards the manifest lists.
    pub shards: u32,
    /// Their size together.
    pub bytes: u64,
    /// How far it has come.
    pub state: UploadState,
}

/// The life of an upload. It only ever moves down this list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadState {
    /// Being published, and invisible.
    Open,
    /// Every shard is on two hosts. From here on the version's name means these contents for ever.
    Saved,
    /// A tombstone: it was deleted or abandoned, and its holders may remove their files.
    Deleted,
}

/// Random and never reused, so a late deletion cannot reach a later upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UploadId(pub u64);

impl fmt::Display for UploadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Shards of one upload that are saved, recorded and repaired together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementGroup {
    /// Which placement group.
    pub id: PlacementGroupId,
    /// Drawn afresh for every write of this record, which so voids all receipts that were gathered before.
    /// Zero means that it has never been written.
    pub stamp: u64,
    /// The shards that are saved whole. Every holder has the upload's manifest as well.
    pub blobs: Vec<Blob>,
    /// The other shards. Their roots and patches are files of this group, whichever others have them too.
    pub deltas: Vec<Delta>,
    /// The processes that vouched for a copy. One that has since restarted no longer counts.
    pub holders: Vec<NodeId>,
}

impl PlacementGroup {
    /// The contents of all its shards.
    pub fn shards(&self) -> impl Iterator<Item = Blob> + Clone {
        self.blobs.iter().copied().chain(self.deltas.iter().map(Delta::shard))
    }

    /// What a holder must have of it, each once.
    pub fn files(&self) -> impl Iterator<Item = Blob> + Clone {
        let mut seen = BTreeSet::new();
        let all = self.blobs.iter().copied().chain(self.deltas.iter().flat_map(Delta::files));
        all.filter(move |&blob| self.deltas.is_empty() || seen.insert(blob))
    }

    /// The same with every shard saved whole.
    #[must_use]
    pub fn without_deltas(&self) -> Self {
        Self { blobs: self.shards().collect(), deltas: Vec::new(), holders: self.holders.clone(), ..*self }
    }
}

/// Names a placement group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlacementGroupId {
    /// Its upload.
    pub upload: UploadId,
    /// Its place in the upload.
    pub index: u32,
}

/// A saved version, and where its durable copies are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The version, under its own name even if an alias was asked for.
    pub upload: Upload,
    /// Between them they hold every shard's blob once.
    pub placement_groups: Vec<PlacementGroup>,
    /// When the model's record said so.
    pub read_at: Moment,
    /// The metadata store did not answer. The contents are right for the version's name, but it may since have
    /// been deleted, its holders may have changed, and an alias may have moved on.
    pub stale: bool,
}

impl Located {
    /// The shards that are not saved whole.
    pub fn deltas(&self) -> impl Iterator<Item = &Delta> {
        self.placement_groups.iter().flat_map(|placement_group| &placement_group.deltas)
    }

    /// Every node that holds some of it. Each of them has the manifest.
    pub fn holders(&self) -> Vec<NodeKey> {
        let mut keys: Vec<_> = self
            .placement_groups
            .iter()
            .flat_map(|placement_group| &placement_group.holders)
            .map(|id| id.key)
            .collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}
