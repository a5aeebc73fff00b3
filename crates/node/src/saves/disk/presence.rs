//! What this node tells others that it has. The index only says where to look: the file system is asked each time.

use std::time::{Duration, Instant};
use std::{fs, io};

use tensorkeel_core::weights::{Blob, PlacementGroupId};
use tensorkeel_protocol::saving::{Holding, Presence, Question};

use super::Disk;

/// By then the watch has told of a commit, or a call to etcd has failed.
const COMMIT_NEWS: Duration = Duration::from_secs(60);

impl Disk {
    /// Answers `question`, but for what is in memory. Blocks.
    pub(in crate::saves) fn holding(&self, question: &Question) -> Holding {
        let id = question.placement_group;
        let presence = |&blob| {
            let mut best = self.look_at(id, blob);
            let mut others = self.placement_groups_with(&blob).into_iter().filter(|&other| other != id);
            while best < Presence::Elsewhere
                && let Some(other) = others.next()
            {
                best = best.max(self.look_at(other, blob).min(Presence::Elsewhere));
            }
            best
        };
        let files = question.files.iter().map(presence).collect();
        let mut index = self.index.lock();
        let entry = index.placement_groups.get_mut(&id);
        let vouches = entry.as_ref().is_some_and(|entry| entry.is_verified && !entry.is_going);
        if let Some(entry) = entry.filter(|_| question.precedes_commit) {
            entry.committing_since = Some(Instant::now());
        }
        // Read under the index's lock, so that a stop which begins later finds these files.
        Holding { files, loaded: Vec::new(), stays: self.stays(), vouches }
    }

    /// Whether a publisher was lately about to commit a version with this copy.
    pub(in crate::saves) fn is_committing(&self, placement_group: PlacementGroupId) -> bool {
        let since =
            self.index.lock().placement_groups.get(&placement_group).and_then(|it| it.committing_since);
        since.is_some_and(|since| since.elapsed() < COMMIT_NEWS)
    }

    /// Looks for the placement group's own file of `blob`, and has it mended if it should be there. Blocks.
    pub(super) fn look_at(&self, placement_group: PlacementGroupId, blob: Blob) -> Presence {
        let is_root_unreadable = self.is_root_unreadable();
        let (is_listed, is_unreadable, damage) =
            match self.index.lock().placement_groups.get(&placement_group) {
                Some(entry) => {
                    (entry.blobs.contains(&blob), entry.is_unreadable, entry.damage.get(&blob).copied())
                }
                None => (false, false, None),
            };
        if !is_listed && !is_unreadable && !is_root_unreadable {
            return Presence::Absent;
        } else if !is_listed || self.is_hung() || self.check_threads().is_err() {
            return Presence::Unknown;
        }
        let presence = match self.calls.make(|| fs::metadata(self.path(placement_group, &blob))) {
            Ok(file) if file.is_file() && file.len() == blob.len + blob.chunk_hashes_len() as u64 => {
                return damage.unwrap_or(Presence::Held);
            }
            Ok(_) => damage.unwrap_or(Presence::Unknown),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Presence::Absent,
            Err(_) => Presence::Unknown,
        };
        if damage.is_none() && self.index.lock().doubt(placement_group, blob) {
            self.report_damage(placement_group, blob, io::Error::other("a file is gone or has changed"));
        }
        presence
    }
}
