//! Which saved versions have no copy left. Holders watch each other, so nobody is left to report that.
//!
//! It is derived from the records and from what their holders say, and is never recorded: a holder that was forgotten
//! may come back with its disk, and the same contents may be published again. Silence never makes a version lost.
//! Any node may have a copy that no record lists, after a restore or a handover without etcd. So all must deny it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_catalog::{Census, Shipment};
use tensorkeel_core::weights::{Blob, Delta, PlacementGroup, Upload, UploadId};
use tensorkeel_core::{NodeId, NodeKey, Result};
use tokio::time::timeout;

use super::models::failed;
use super::order::Keep;
use super::{CONCURRENT_PINGS, Saves};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// The saved versions that cannot be loaded from any disk.
#[derive(Default)]
pub(crate) struct Losses {
    /// Those with blobs that no member has, and those blobs with the shards that are made of them.
    pub(crate) lost: Vec<(Upload, BTreeSet<Blob>)>,
    /// How many others have blobs that only silent members may have.
    pub(crate) unreachable: u64,
}

/// One look at the holders.
struct Inquiry<'a> {
    saves: &'a Saves,
    members: BTreeMap<NodeKey, NodeId>,
    /// Nodes from before a restore have neither joined nor been forgotten.
    are_some_absent: bool,
    silent: RefCell<BTreeSet<NodeId>>,
}

/// What no member has shown of a placement group.
#[derive(Default)]
struct Shortfall {
    blobs: BTreeSet<Blob>,
    /// One that may have them has not answered.
    is_in_doubt: bool,
}

impl Saves {
    /// The lost versions, or `only` that one if it is lost. It asks nobody while a holder is the process that vouched.
    pub(crate) async fn lost(&self, only: Option<UploadId>) -> Result<Vec<(Upload, BTreeSet<Blob>)>> {
        Ok(self.find_losses(only, false).await?.lost)
    }

    /// The same for all versions, and it pings every holder to find those that are out of reach.
    pub(crate) async fn losses(&self) -> Result<Losses> {
        self.find_losses(None, true).await
    }

    async fn find_losses(&self, only: Option<UploadId>, pings: bool) -> Result<Losses> {
        let (shipments, census) = self.models.catalog.saved_shipments(only).await.map_err(failed)?;
        let (inquiry, mut losses) = (Inquiry::new(self, &census), Losses::default());
        if pings {
            let holders = shipments.iter().flat_map(|it| &it.placement_groups).flat_map(|it| &it.holders);
            let holders = BTreeSet::from_iter(holders.filter_map(|it| inquiry.members.get(&it.key).copied()));
            inquiry.silent.replace(self.silent_among(holders).await);
        }
        let look = async |shipment| (shipment, inquiry.look_at(shipment).await);
        let mut looks = stream::iter(&shipments).map(look).buffered(CONCURRENT_PINGS);
        while let Some((shipment, (lost, is_unreachable))) = looks.next().await {
            if lost.is_empty() {
                losses.unreachable += u64::from(is_unreachable);
            // Otherwise its copies have moved since the record was read.
            } else if self.models.shipment(shipment.upload.id).await?.as_ref() == Some(shipment) {
                losses.lost.push((shipment.upload.clone(), lost));
            }
        }
        Ok(losses)
    }
}

impl<'a> Inquiry<'a> {
    fn new(saves: &'a Saves, census: &Census) -> Self {
        let members = census.members.iter().map(|member| (member.id.key, member.id)).collect();
        Self { saves, members, are_some_absent: !census.absent.is_empty(), silent: RefCell::default() }
    }

    /// The blobs that are lost, and whether others are out of reach.
    async fn look_at(&self, Shipment { upload, placement_groups }: &Shipment) -> (BTreeSet<Blob>, bool) {
        let (mut lost, mut is_unreachable, mut may_have_manifest) = (BTreeSet::new(), false, false);
        for placement_group in placement_groups {
            let Shortfall { mut blobs, is_in_doubt } = self.shortfall(upload, placement_group).await;
            // Every placement group has it.
            may_have_manifest |= !blobs.remove(&upload.manifest) || is_in_doubt;
            match is_in_doubt {
                true => is_unreachable |= !blobs.is_empty(),
                false => {
                    let broken =
                        placement_group.deltas.iter().filter(|it| it.files().any(|it| blobs.contains(&it)));
                    lost.extend(broken.map(Delta::shard));
                    lost.extend(blobs);
                }
            }
        }
        lost.extend((!may_have_manifest && !placement_groups.is_empty()).then_some(upload.manifest));
        (lost, is_unreachable)
    }

    async fn shortfall(&self, upload: &Upload, placement_group: &PlacementGroup) -> Shortfall {
        let has_vouched =
            |id: &NodeId| self.members.get(&id.key) == Some(id) && !self.silent.borrow().contains(id);
        if placement_group.holders.iter().any(has_vouched) {
            return Shortfall::default();
        }
        let order = self.saves.order(upload, placement_group, []);
        let (mut blobs, mut is_in_doubt) = (BTreeSet::from_iter(order.blobs.clone()), self.are_some_absent);
        let is_listed = |node: &NodeId| placement_group.holders.iter().any(|holder| holder.key == node.key);
        let (holders, others): (Vec<_>, Vec<_>) = self.members.values().copied().partition(is_listed);
        for nodes in [holders, others] {
            let mut answers =
                stream::iter(nodes).map(|node| self.ask(node, &order)).buffer_unordered(CONCURRENT_PINGS);
            while let Some(answer) = answers.next().await {
                is_in_doubt |= answer.is_none();
                for (blob, _) in order.blobs.iter().zip(answer.unwrap_or_default()).filter(|(_, has)| *has) {
                    blobs.remove(blob);
                }
            }
            // All members are asked only as the last step before a version is called lost.
            if is_in_doubt || blobs.is_empty() {
                break;
            }
        }
        Shortfall { blobs, is_in_doubt }
    }

    /// Which of the blobs of `order` are on the disk of `node`. A silent node is waited for only once.
    async fn ask(&self, node: NodeId, order: &Keep) -> Option<Vec<bool>> {
        if self.silent.borrow().contains(&node) {
            return None;
        }
        let holding = timeout(ANSWER_TIMEOUT, self.saves.holding_of(node, order)).await.ok().flatten();
        self.silent.borrow_mut().extend(holding.is_none().then_some(node));
        Some(holding?.has)
    }
}
