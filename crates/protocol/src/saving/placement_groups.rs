//! How the shards of an upload are grouped into placement groups, and where each would best go.
//!
//! A version is useless once any shard is lost, so it is safest on as few pairs of hosts as possible. Only a large
//! one is spread, a stripe to each pair, so that no one disk bounds its size or the time to read or repair it.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::NodeKey;
use tensorkeel_core::weights::{Delta, PlacementGroup, PlacementGroupId, UploadId};

use super::holders::mix;
use super::{Forms, Share};

/// While one placement group arrives from the publisher, the ones before it travel on to their second holder.
pub const CONCURRENT_PLACEMENT_GROUPS: usize = 4;
const MIN_DELTA_GROUP_BYTES: u64 = 32 << 20;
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
/// A blob that is among the `forms` goes to the nodes that have it or its base already. The
/// first stripe of the rest stays on `publisher`, which spares sending one of its copies.
/// The groups take the free ones of `indexes`, which no other writer has.
pub fn plan_placement_groups(
    upload: UploadId,
    share: &Share,
    indexes: impl Iterator<Item = u32>,
    saved: &[PlacementGroup],
    forms: &Forms<'_>,
    publisher: NodeKey,
) -> Vec<Planned> {
    let mut covered = BTreeSet::from_iter(saved.iter().flat_map(PlacementGroup::shards));
    let mut groups = BTreeMap::<(Vec<NodeKey>, u64, bool), Vec<Delta>>::new();
    let mut new_bytes = 0;
    for blob in share.manifest.shards().iter().map(|shard| shard.blob).filter(|it| !share.others.contains(it))
    {
        let (form, preferred, stripe) = if let Some((form, placement_group)) = forms.of(blob) {
            let holders: BTreeSet<_> = placement_group.holders.iter().map(|id| id.key).collect();
            let mut holders = Vec::from_iter(holders);
            // Otherwise a patch would travel to the other holder and back.
            holders.sort_by_key(|&key| key != publisher);
            (form, holders, 0)
        } else {
            // Saved blobs are counted too, so that a resumed upload gets the same stripes.
            let stripe = new_bytes / STRIPE_BYTES;
            new_bytes += blob.len;
            (Delta::whole(blob), if stripe == 0 { vec![publisher] } else { Vec::new() }, stripe)
        };
        if covered.insert(blob) {
            groups.entry((preferred, stripe, !form.steps.is_empty())).or_default().push(form);
        }
    }

    let taken: BTreeSet<u32> = saved.iter().map(|placement_group| placement_group.id.index).collect();
    let mut indexes = indexes.filter(|index| !taken.contains(index));
    // Each writer's host makes a pair of its own anyway. With one seed, all second copies would cross one host's link.
    let seed = if share.others.is_empty() { upload.0 } else { mix(upload.0, publisher.0) };
    let mut plan = Vec::new();
    for ((preferred, stripe, are_deltas), forms) in groups {
        let max_bytes = if are_deltas { delta_group_bytes(&forms) } else { MAX_PLACEMENT_GROUP_BYTES };
        for (forms, index) in split(forms, max_bytes).into_iter().zip(&mut indexes) {
            let (blobs, deltas) = if are_deltas {
                (Vec::new(), forms)
            } else {
                (forms.iter().map(Delta::shard).collect(), Vec::new())
            };
            let id = PlacementGroupId { upload, index };
            let placement_group = PlacementGroup { id, stamp: 0, blobs, deltas, holders: Vec::new() };
            plan.push(Planned { placement_group, preferred: preferred.clone(), seed: mix(seed, stripe) });
        }
    }
    plan
}

/// Saving deltas is mostly hashing, on one thread for each group. So there are enough groups to keep a publish busy.
fn delta_group_bytes(deltas: &[Delta]) -> u64 {
    let bytes: u64 = deltas.iter().map(|delta| delta.root.len).sum();
    bytes.div_ceil(CONCURRENT_PLACEMENT_GROUPS as u64).clamp(MIN_DELTA_GROUP_BYTES, MAX_PLACEMENT_GROUP_BYTES)
}

fn split(forms: Vec<Delta>, max_bytes: u64) -> Vec<Vec<Delta>> {
    let mut placement_groups: Vec<Vec<Delta>> = Vec::new();
    let (mut files, mut bytes) = (0, 0);
    for form in forms {
        let own = (form.files().count(), form.root.len);
        (files, bytes) = (files + own.0, bytes + own.1);
        match placement_groups.last_mut() {
            Some(last) if files <= MAX_PLACEMENT_GROUP_BLOBS && bytes <= max_bytes => last.push(form),
            _ => {
                placement_groups.push(vec![form]);
                (files, bytes) = own;
            }
        }
    }
    placement_groups
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::weights::{Blob, Manifest, Shard};
    use tensorkeel_core::{Incarnation, NodeId};

    use super::*;

    const PUBLISHER: NodeKey = NodeKey(1);

    fn whole(contents: impl IntoIterator<Item = u32>, len: u64) -> Share {
        let shard = |(place, content): (usize, u32)| Shard {
            name: format!("{place:05}").parse().unwrap(),
            blob: Blob { len, ..Blob::of(&content.to_le_bytes()) },
        };
        let manifest = Manifest::new(contents.into_iter().enumerate().map(shard).collect()).unwrap();
        Share { manifest: manifest.into(), others: BTreeSet::new() }
    }

    #[test]
    fn a_large_model_is_striped_and_resumes_as_it_began() {
        let share = whole(0..2000, 235_000_000);
        let plan = plan_placement_groups(UploadId(1), &share, 0.., &[], &Forms::default(), PUBLISHER);
        assert_eq!(plan.iter().map(|planned| planned.placement_group.blobs.len()).sum::<usize>(), 2000);
        assert!(plan.iter().all(|planned| planned.placement_group.blobs.len() <= 4));
        assert_eq!(plan.iter().map(|planned| planned.seed).collect::<BTreeSet<_>>().len(), 14);

        let saved: Vec<_> = plan.iter().step_by(2).map(|planned| planned.placement_group.clone()).collect();
        let rest: Vec<_> = plan.into_iter().skip(1).step_by(2).collect();
        assert_eq!(
            plan_placement_groups(UploadId(1), &share, 0.., &saved, &Forms::default(), PUBLISHER),
            rest
        );
    }

    #[test]
    fn a_shared_shard_goes_where_it_is_and_a_repeated_one_is_saved_once() {
        let mut earlier =
            plan_placement_groups(UploadId(1), &whole(0..3, 10), 0.., &[], &Forms::default(), PUBLISHER)
                .remove(0)
                .placement_group;
        earlier.holders = [8, 9].map(|key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) }).into();

        let plan = plan_placement_groups(
            UploadId(2),
            &whole([0, 2, 5, 5], 10),
            0..,
            &[],
            &Forms::new(&[earlier], &[], 4),
            PUBLISHER,
        );

        let places: Vec<_> =
            plan.iter().map(|plan| (plan.preferred.clone(), plan.placement_group.blobs.len())).collect();
        assert_eq!(places, [(vec![PUBLISHER], 1), (vec![NodeKey(8), NodeKey(9)], 2)]);
    }
}
