//! Whether a shard is saved whole or as a delta, given what the model's other versions have.

use std::collections::BTreeMap;

use tensorkeel_core::weights::publish::OfferedPatch;
use tensorkeel_core::weights::{Blob, Delta, DeltaStep, PlacementGroup};

/// The most patches that follow a root. Whoever reads the shard from a disk applies them all.
pub const MAX_DELTA_STEPS: usize = 24;
/// Each version lists all its steps in etcd, at 75 bytes each. Chains get shorter as a model's versions near so many.
const MAX_MODEL_STEPS: usize = 1 << 19;
/// But they can always have this length.
const MIN_DELTA_STEPS: usize = 3;
/// One version takes at most this part of what is left.
const VERSIONS_AHEAD: usize = 4;

/// The forms in which a new version's shards can be had without sending them.
#[derive(Debug, Default)]
pub struct Forms<'a> {
    /// Each earlier shard, where it has the shortest chain.
    held: BTreeMap<Blob, (&'a PlacementGroup, Option<&'a Delta>)>,
    offered: BTreeMap<Blob, &'a OfferedPatch>,
    max_steps: usize,
}

impl<'a> Forms<'a> {
    /// For a version of so many `shards`, after the placement groups `earlier` of the model's other uploads.
    pub fn new(earlier: &'a [PlacementGroup], patches: &'a [OfferedPatch], shards: usize) -> Self {
        let mut all = Vec::new();
        for group in earlier {
            all.extend(group.blobs.iter().map(|&blob| (blob, (group, None))));
            all.extend(group.deltas.iter().map(|delta| (delta.shard(), (group, Some(delta)))));
        }
        let steps = |(_, (_, delta)): &(Blob, (_, Option<&Delta>))| delta.map_or(0, |it| it.steps.len());
        let left = MAX_MODEL_STEPS.saturating_sub(all.iter().map(steps).sum());
        // The last of a key wins.
        all.sort_by_key(|it| std::cmp::Reverse(steps(it)));
        let mut held = BTreeMap::new();
        held.extend(all);
        Self {
            held,
            offered: patches.iter().map(|patch| (patch.shard, patch)).collect(),
            max_steps: (left / VERSIONS_AHEAD / shards.max(1)).clamp(MIN_DELTA_STEPS, MAX_DELTA_STEPS),
        }
    }

    /// How to save `shard`, and the earlier group whose holders have all of that but a new patch. `None` if it must be sent.
    pub fn of(&self, shard: Blob) -> Option<(Delta, &'a PlacementGroup)> {
        self.as_held(shard).or_else(|| self.as_patched(shard))
    }

    fn as_held(&self, shard: Blob) -> Option<(Delta, &'a PlacementGroup)> {
        let &(group, delta) = self.held.get(&shard)?;
        Some((delta.map_or_else(|| Delta::whole(shard), Delta::clone), group))
    }

    fn as_patched(&self, shard: Blob) -> Option<(Delta, &'a PlacementGroup)> {
        let &OfferedPatch { base, patch, .. } = *self.offered.get(&shard)?;
        let (mut delta, group) = self.as_held(base)?;
        delta.steps.push(DeltaStep { patch, result: shard.hash });
        // A repair then copies at most twice the shard.
        let patch_bytes = delta.patches().fold(0, |sum: u64, patch| sum.saturating_add(patch.len));
        (base.len == shard.len && delta.steps.len() <= self.max_steps && patch_bytes <= shard.len)
            .then_some((delta, group))
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::weights::{PlacementGroupId, UploadId};

    use super::*;

    /// How many patches of `patch_len` follow a shard of 1,000 bytes, in a version of so many `shards`.
    fn longest_chain(patch_len: u64, shards: usize) -> usize {
        let blob = |step: usize, len| Blob { len, ..Blob::of(&step.to_le_bytes()) };
        let mut delta = Delta::whole(blob(0, 1000));
        loop {
            let (id, step) = (PlacementGroupId { upload: UploadId(1), index: 0 }, delta.steps.len());
            let patch = OfferedPatch {
                base: delta.shard(),
                patch: blob(step, patch_len),
                shard: blob(step + 1, 1000),
            };
            let earlier =
                PlacementGroup { id, stamp: 1, blobs: vec![], deltas: vec![delta], holders: vec![] };
            match Forms::new(&[earlier], &[patch], shards).of(patch.shard) {
                Some((next, _)) => delta = next,
                None => return step,
            }
        }
    }

    #[test]
    fn a_chain_is_bounded_by_its_steps_its_bytes_and_its_records() {
        assert_eq!(longest_chain(1, 1), MAX_DELTA_STEPS);
        assert_eq!(longest_chain(200, 1), 5);
        assert_eq!(longest_chain(1, 16_000), 8);
    }
}
