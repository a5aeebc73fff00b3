//! How the shards of an upload are grouped into placement groups, and where each would best go.
//!
//! A version is useless once any shard is lost, so it is safest on as few pairs of hosts as possible. Only a large
//! one is spread, a stripe to each pair, so that no one disk bounds its size or the time to read or repair it.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::NodeKey;
use tensorkeel_core::weights::{Blob, PlacementGroup, PlacementGroupId, UploadId};

use super::Share;
use super::holders::mix;

const MAX_PLACEMENT_GROUP_BLOBS: usize = 512;
/// Exceeded only by a placement group of a single blob.
const MAX_PLACEMENT_GROUP_BYTES: u64 = 1 << 30;
const STRIPE_BYTES: u64 = 32 << 30;

/// A placement group that is yet to be saved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Planned {
    /// Its record, with no holders and stamp zero.
    pub placement_group: PlacementGroup,
    /// The nodes to try first.
    pub preferred: Vec<NodeKey>,
    /// Orders all other nodes.
    pub seed: u64,
}

/// Placement groups for every blob of `share` that the `saved` placement groups of `upload` lack.
///
/// A blob that is in one of the `earlier` placement groups, of other uploads, goes to the nodes that have it already. The
/// first stripe of the rest stays on `publisher`, which spares sending one of its copies.
/// The groups take the free ones of `indexes`, which no other writer has.
pub fn plan_placement_groups(
    upload: UploadId,
    share: &Share,
    indexes: impl Iterator<Item = u32>,
    saved: &[PlacementGroup],
    earlier: &[PlacementGroup],
    publisher: NodeKey,
) -> Vec<Planned> {
    let mut covered: BTreeSet<Blob> =
        saved.iter().flat_map(|placement_group| placement_group.blobs.iter().copied()).collect();
    let held: BTreeMap<&Blob, &PlacementGroup> = earlier
        .iter()
        .flat_map(|placement_group| placement_group.blobs.iter().map(move |blob| (blob, placement_group)))
        .collect();

    let mut groups = BTreeMap::<(Vec<NodeKey>, u64), Vec<Blob>>::new();
    let mut new_bytes = 0;
    for blob in share.manifest.shards().iter().map(|shard| shard.blob).filter(|it| !share.others.contains(it))
    {
        let place = if let Some(placement_group) = held.get(&blob) {
            let holders: BTreeSet<_> = placement_group.holders.iter().map(|id| id.key).collect();
            (holders.into_iter().collect(), 0)
        } else {
            // Saved blobs are counted too, so that a resumed upload gets the same stripes.
            let stripe = new_bytes / STRIPE_BYTES;
            new_bytes += blob.len;
            (if stripe == 0 { vec![publisher] } else { Vec::new() }, stripe)
        };
        if covered.insert(blob) {
            groups.entry(place).or_default().push(blob);
        }
    }

    let taken: BTreeSet<u32> = saved.iter().map(|placement_group| placement_group.id.index).collect();
    let mut indexes = indexes.filter(|index| !taken.contains(index));
    let mut plan = Vec::new();
    for ((preferred, stripe), blobs) in groups {
        for (blobs, index) in split(blobs).into_iter().zip(&mut indexes) {
            let placement_group = PlacementGroup {
                id: PlacementGroupId { upload, index },
                stamp: 0,
                blobs,
                holders: Vec::new(),
            };
            plan.push(Planned { placement_group, preferred: preferred.clone(), seed: mix(upload.0, stripe) });
        }
    }
    plan
}

fn split(blobs: Vec<Blob>) -> Vec<Vec<Blob>> {
    let mut placement_groups: Vec<Vec<Blob>> = Vec::new();
    let mut bytes = 0;
    for blob in blobs {
        bytes += blob.len;
        match placement_groups.last_mut() {
            Some(last) if last.len() < MAX_PLACEMENT_GROUP_BLOBS && bytes <= MAX_PLACEMENT_GROUP_BYTES => {
                last.push(blob)
            }
            _ => {
                placement_groups.push(vec![blob]);
                bytes = blob.len;
            }
        }
    }
    placement_groups
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::weights::{Manifest, Shard};
    use tensorkeel_core::{Incarnation, NodeId};

    use super::*;

    const PUBLISHER: NodeKey = NodeKey(1);

    fn whole(contents: impl IntoIterator<Item = u32>, len: u64) -> Share {
        let shard = |(place, content): (usize, u32)| Shard {
            name: format!("{place:05}").parse().unwrap(),
            blob: Blob { len, ..Blob::of(&content.to_le_bytes()) },
        };
        let manifest = Manifest::new(contents.into_iter().enumerate().map(shard).collect()).unwrap();
        Share { manifest, others: BTreeSet::new() }
    }

    #[test]
    fn a_large_model_is_striped_and_resumes_as_it_began() {
        let share = whole(0..2000, 235_000_000);
        let plan = plan_placement_groups(UploadId(1), &share, 0.., &[], &[], PUBLISHER);
        assert_eq!(plan.iter().map(|planned| planned.placement_group.blobs.len()).sum::<usize>(), 2000);
        assert!(plan.iter().all(|planned| planned.placement_group.blobs.len() <= 4));
        assert_eq!(plan.iter().map(|planned| planned.seed).collect::<BTreeSet<_>>().len(), 14);

        let saved: Vec<_> = plan.iter().step_by(2).map(|planned| planned.placement_group.clone()).collect();
        let rest: Vec<_> = plan.into_iter().skip(1).step_by(2).collect();
        assert_eq!(plan_placement_groups(UploadId(1), &share, 0.., &saved, &[], PUBLISHER), rest);
    }

    #[test]
    fn a_shared_shard_goes_where_it_is_and_a_repeated_one_is_saved_once() {
        let mut earlier = plan_placement_groups(UploadId(1), &whole(0..3, 10), 0.., &[], &[], PUBLISHER)
            .remove(0)
            .placement_group;
        earlier.holders = [8, 9].map(|key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) }).into();

        let plan =
            plan_placement_groups(UploadId(2), &whole([0, 2, 5, 5], 10), 0.., &[], &[earlier], PUBLISHER);

        let places: Vec<_> =
            plan.iter().map(|plan| (plan.preferred.clone(), plan.placement_group.blobs.len())).collect();
        assert_eq!(places, [(vec![PUBLISHER], 1), (vec![NodeKey(8), NodeKey(9)], 2)]);
    }
}
