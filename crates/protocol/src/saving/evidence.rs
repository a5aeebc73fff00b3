//! Whether a saved version is sound, lost or unknown. Only what nodes have just found on their disks decides that.
//!
//! A record says whom to ask first, and proves nothing. Silence makes a version neither sound nor lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, Delta, PlacementGroup, PlacementGroupId};

/// How many nodes are remembered for one blob.
const MAX_SOURCES: usize = 4;

/// What the nodes that were asked have shown of one version.
#[derive(Debug)]
pub struct Evidence {
    manifest: Blob,
    placement_groups: BTreeMap<PlacementGroupId, PlacementGroup>,
    /// The files that nobody has been found to hold, each with the best answer, and who gave that first.
    ///
    /// The manifest is under no placement group, since each has it and one is enough.
    unproven: BTreeMap<File, (Presence, Option<NodeId>)>,
    sources: BTreeMap<Blob, Vec<NodeId>>,
}

type File = (Option<PlacementGroupId>, Blob);

/// How a version stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// A running node holds each of its files.
    Sound,
    /// Nothing may count on it, and nothing may delete it or advise that.
    Unknown,
    /// Every node that could have one of its files has denied it.
    Lost,
}

/// Asks a node what it has of a placement group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Question {
    /// Which.
    pub placement_group: PlacementGroupId,
    /// What it may have on its disk.
    pub files: Vec<Blob>,
    /// What it may have in memory.
    pub shards: Vec<Blob>,
    /// The version may be acknowledged on the strength of the answer.
    pub precedes_commit: bool,
}

/// The answer to a [`Question`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Holding {
    /// For each of the files, what the file system has just said.
    pub files: Vec<Presence>,
    /// For each of the shards, whether it is whole in memory.
    pub loaded: Vec<bool>,
    /// It has not been told to stop, and its disk does not hang.
    pub stays: bool,
    /// It has read all the files in this life and met no damage since, and is not giving them up.
    pub vouches: bool,
}

/// What a node has of one file, worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// Nothing, or a file with wrong bytes that no other copy could mend.
    Absent,
    /// It cannot tell, or has met damage that may yet be mended.
    Unknown,
    /// Only under another placement group, with which it would be deleted.
    Elsewhere,
    /// The placement group's own file.
    Held,
}

impl Question {
    /// One about these files alone.
    pub fn new(placement_group: PlacementGroupId, files: Vec<Blob>) -> Self {
        Self { placement_group, files, shards: Vec::new(), precedes_commit: false }
    }
}

impl Holding {
    /// Whether it holds every file.
    pub fn is_whole(&self) -> bool {
        self.files.iter().all(|&file| file == Presence::Held)
    }

    /// Whether another copy may go. The node neither exits nor deletes the files before a third has said the same.
    pub fn is_kept(&self) -> bool {
        self.stays && self.vouches && self.is_whole()
    }
}

impl Evidence {
    /// Nobody has been asked yet. The verdict holds once it is sound, or all who could have a file have been heard.
    pub fn new(manifest: Blob, placement_groups: &[PlacementGroup]) -> Self {
        let placement_groups = placement_groups.iter().map(|it| (it.id, it.clone())).collect();
        let mut this =
            Self { manifest, placement_groups, unproven: BTreeMap::new(), sources: BTreeMap::new() };
        let files = this.placement_groups.keys().flat_map(|&id| this.files(id));
        this.unproven = files.map(|file| (file, (Presence::Absent, None))).collect();
        this
    }

    /// What to ask about the placement group `id`.
    pub fn question(&self, id: PlacementGroupId) -> Question {
        // A restored record may have a delta of a shard that has since been saved whole.
        let whole = self.placement_groups[&id].deltas.iter().map(Delta::shard);
        let files = self.files(id).into_iter().map(|(_, blob)| blob).chain(whole).collect();
        Question { shards: self.forms(id).iter().map(Delta::shard).collect(), ..Question::new(id, files) }
    }

    /// Takes in the answer of `node` to that question.
    pub fn hear(&mut self, id: PlacementGroupId, node: NodeId, holding: &Holding) {
        let answers = self.question(id).files.into_iter().zip(&holding.files);
        let readable =
            BTreeSet::from_iter(answers.filter(|(_, it)| **it >= Presence::Elsewhere).map(|it| it.0));
        let has_other_form = self.placement_groups[&id].shards().all(|blob| readable.contains(&blob));
        for (file, &presence) in self.files(id).into_iter().zip(&holding.files) {
            self.raise(file, presence, Some(node));
        }
        for (form, &is_loaded) in self.forms(id).iter().zip(&holding.loaded) {
            let is_whole = readable.contains(&form.shard());
            for blob in form.files().filter(|_| is_whole) {
                let presence = if has_other_form { Presence::Elsewhere } else { Presence::Unknown };
                self.raise((Some(id), blob), presence, Some(node));
            }
            if is_loaded || is_whole || form.files().all(|blob| readable.contains(&blob)) {
                let sources = self.sources.entry(form.shard()).or_default();
                sources.extend((sources.len() < MAX_SOURCES && !sources.contains(&node)).then_some(node));
            }
        }
    }

    /// Takes in that a node which could have files of `id` is silent, or was not asked.
    pub fn doubt(&mut self, id: PlacementGroupId) {
        self.files(id).into_iter().for_each(|file| self.raise(file, Presence::Unknown, None));
    }

    /// How the version stands.
    pub fn verdict(&self) -> Verdict {
        match self.unproven.values().map(|it| it.0).min() {
            None => Verdict::Sound,
            Some(Presence::Absent) => Verdict::Lost,
            Some(_) => Verdict::Unknown,
        }
    }

    /// Whether that is [`Verdict::Sound`], which no further answer changes.
    pub fn is_sound(&self) -> bool {
        self.unproven.is_empty()
    }

    /// The placement groups that are not sound, each with the worst of its files.
    pub fn unproven(&self) -> Vec<(PlacementGroupId, Presence)> {
        let worst = |id| self.files(id).iter().filter_map(|file| Some(self.unproven.get(file)?.0)).min();
        self.placement_groups.keys().filter_map(|&id| Some((id, worst(id)?))).collect()
    }

    /// The placement groups that would be sound if these nodes linked the files that they have under others.
    pub fn rescuers(&self) -> BTreeSet<(PlacementGroupId, NodeId)> {
        let within_reach = self.unproven().into_iter().filter(|(_, worst)| *worst == Presence::Elsewhere);
        let files = within_reach.flat_map(|(id, _)| self.files(id).into_iter().map(move |file| (id, file)));
        files.filter_map(|(id, file)| Some((id, self.unproven.get(&file)?.1?))).collect()
    }

    /// The files that nobody has, and the shards that are made of them, unless those are in some node's memory.
    pub fn beyond_reach(&self) -> BTreeSet<Blob> {
        let absent = self.unproven.iter().filter(|(_, it)| it.0 == Presence::Absent);
        let files = BTreeSet::from_iter(absent.map(|(file, _)| file.1));
        let deltas = self.placement_groups.values().flat_map(|it| &it.deltas);
        let broken = deltas.filter(|delta| delta.files().any(|blob| files.contains(&blob))).map(Delta::shard);
        broken.chain(files.iter().copied()).filter(|blob| !self.sources.contains_key(blob)).collect()
    }

    /// For the manifest and each shard, some of the nodes that can send it.
    pub fn into_sources(self) -> BTreeMap<Blob, Vec<NodeId>> {
        self.sources
    }

    fn raise(&mut self, file: File, presence: Presence, node: Option<NodeId>) {
        if presence == Presence::Held {
            self.unproven.remove(&file);
        } else if let Some(best) = self.unproven.get_mut(&file).filter(|best| best.0 < presence) {
            *best = (presence, node);
        }
    }

    fn files(&self, id: PlacementGroupId) -> Vec<File> {
        let own = self.placement_groups[&id].files().map(|blob| (Some(id), blob));
        own.chain([(None, self.manifest)]).collect()
    }

    fn forms(&self, id: PlacementGroupId) -> Vec<Delta> {
        let PlacementGroup { blobs, deltas, .. } = &self.placement_groups[&id];
        blobs.iter().copied().chain([self.manifest]).map(Delta::whole).chain(deltas.iter().cloned()).collect()
    }
}
