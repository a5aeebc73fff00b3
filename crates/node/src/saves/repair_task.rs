//! One piece of a repairer's work, on one placement group.

use tensorkeel_core::weights::{PlacementGroup, PlacementGroupId, Upload};
use tensorkeel_core::{Member, NodeId};
use tracing::{info, warn};

use super::disk::PlacementGroupLock;
use super::order::{Keep, Patient, Refusal};
use super::{Saves, blocking};

/// Why work on a placement group ended early.
pub(super) enum Setback {
    Refused(NodeId, Refusal),
    /// Another writer won, a holder restarted, or etcd did not answer.
    NotRecorded,
}

/// Makes `holders` the holders of `placement_group`, and deletes this node's copy if it is not one of them.
///
/// If that copy `is_suspect` and stays, it is verified too. Those who give a receipt are added to `receipts`.
pub(super) async fn settle(
    saves: &Saves,
    upload: &Upload,
    placement_group: &PlacementGroup,
    holders: &[Member],
    is_suspect: bool,
    receipts: &mut Vec<NodeId>,
) -> Result<(), Setback> {
    let (me, contents) = (saves.replica_writer.me, saves.in_own_form(placement_group));
    let order = saves.order(
        upload,
        &contents,
        [me.key].into_iter().chain(holders.iter().map(|member| member.id.key)),
    );
    // Files that are here only under other versions are linked first, since those may be deleted during the copy.
    let id = placement_group.id;
    if is_suspect && saves.disk().blobs_of(id).is_empty() && !saves.disk().is_left_over(id) {
        _ = saves.ask(me, Keep::new(id, order.blobs.clone(), Vec::new()), Patient).await;
    }
    let leaving = holders.iter().all(|holder| holder.id != me);
    // After a restart the holders stay the same and no copy is given up, so the other's earlier receipt stands.
    let is_renewal = !leaving
        && contents == *placement_group
        && placement_group.holders.iter().all(|id| holders.iter().any(|holder| holder.id.key == id.key));
    let has_vouched = |id| is_renewal && placement_group.holders.contains(&id) && !(id == me && is_suspect);
    let mut lacking = Ok(());
    for holder in holders.iter().map(|holder| holder.id).filter(|&id| !has_vouched(id)) {
        match saves.ask_or_supply(holder, order.clone()).await {
            Ok(()) => receipts.push(holder),
            // The other still gets what there is, since nodes that know nothing of each other may each have a part.
            Err((blamed, refusal @ Refusal::Lacking(_))) if blamed == me => {
                lacking = Err(Setback::Refused(me, refusal));
            }
            Err((blamed, refusal)) => {
                let is_listed = |id: NodeId| placement_group.holders.iter().any(|it| it.key == id.key);
                if blamed == me
                    && matches!(refusal, Refusal::Full(_) | Refusal::NoRoom { .. })
                    && !is_listed(me)
                    && let Some(other) =
                        holders.iter().find(|it| is_listed(it.id) && receipts.contains(&it.id))
                {
                    give_up_part(saves, &order, other).await;
                }
                return Err(Setback::Refused(blamed, refusal));
            }
        }
    }
    lacking?;
    // The lock is taken before the transaction and kept until the files are gone. The transaction voids every
    // receipt that this node gave before, and it can give none in between, so no record can come to rely on them.
    let lock = if leaving { Some(lock_to_give_up(saves, &order, holders).await?) } else { None };
    if saves.models.catalog.replace_placement_group(upload, placement_group, &contents, holders).await
        != Ok(true)
    {
        return Err(Setback::NotRecorded);
    }
    let names: Vec<_> = holders.iter().map(|holder| &holder.name).collect();
    info!(%upload.model, %upload.version, placement_group = placement_group.id.index, holders = ?names, "settled a placement group");
    if let Some(lock) = lock {
        remove(lock).await;
    }
    Ok(())
}

/// Has `holders` keep this node's files of a placement group that has no record, and deletes them here.
///
/// They keep their upload's name. So whichever backup is restored later, they are what they would have been here.
pub(super) async fn pass_on(
    saves: &Saves,
    placement_group: PlacementGroupId,
    holders: &[Member],
    receipts: &mut Vec<NodeId>,
) -> Result<(), Setback> {
    let mut order = saves.order_unrecorded(placement_group).ok_or(Setback::NotRecorded)?;
    order.sources.extend(holders.iter().map(|holder| holder.id));
    for holder in holders {
        let asked = saves.ask_or_supply(holder.id, order.clone());
        asked.await.map_err(|(blamed, refusal)| Setback::Refused(blamed, refusal))?;
        receipts.push(holder.id);
    }
    let lock = lock_to_give_up(saves, &order, holders).await?;
    // Another node may have left more here meanwhile.
    if saves.disk().blobs_of(placement_group) != order.blobs {
        return Err(Setback::NotRecorded);
    }
    let names: Vec<_> = holders.iter().map(|holder| &holder.name).collect();
    info!(upload = %placement_group.upload, holders = ?names, "passed on weights of which etcd has no record");
    remove(lock).await;
    Ok(())
}

/// Deletes what is here of `order`, which has no room for the rest, since `holder` has just verified all of it.
///
/// A part has never earned a receipt, so nothing counts on it. It would keep the disk full for as long as no other host has room.
async fn give_up_part(saves: &Saves, order: &Keep, holder: &Member) {
    let Ok(lock) = lock_to_give_up(saves, order, std::slice::from_ref(holder)).await else { return };
    let here = saves.disk().blobs_of(order.placement_group);
    if !order.blobs.iter().all(|blob| here.contains(blob)) {
        info!(placement_group = ?order.placement_group, "giving up a part whose rest does not fit");
        remove(lock).await;
    }
}

/// The lock under which this node may delete its copy, if all of `holders` keep theirs.
///
/// Their receipts do not tell. One may have begun to stop since, or to give up its own copy, relying on this one. Each
/// node withdraws its word before it asks for the others', so at least one of two finds out.
async fn lock_to_give_up(
    saves: &Saves,
    order: &Keep,
    holders: &[Member],
) -> Result<PlacementGroupLock, Setback> {
    let lock = saves.disk().try_lock(order.placement_group).ok_or(Setback::NotRecorded)?;
    lock.note_going();
    for holder in holders {
        if !saves.holding_of(holder.id, order).await.is_some_and(|holding| holding.is_kept()) {
            return Err(Setback::NotRecorded);
        }
    }
    Ok(lock)
}

/// Verifies this node's copy, and replaces what is damaged from the other holders. It needs no etcd.
pub(super) async fn mend(
    saves: &Saves,
    upload: &Upload,
    placement_group: &PlacementGroup,
) -> Result<(), Setback> {
    let me = saves.replica_writer.me;
    saves
        .ask(me, saves.order(upload, placement_group, []), Patient)
        .await
        .map_err(|refusal| Setback::Refused(me, refusal))
}

/// The same for files on which no saved version relies. What `holders` cannot replace is deleted, and a publish that
/// resumes sends it again. Returns whether all the files are still there.
pub(super) async fn mend_unsaved(
    saves: &Saves,
    placement_group: PlacementGroupId,
    holders: &[NodeId],
) -> bool {
    let sources = saves.processes(holders.iter().map(|id| id.key));
    let order = Keep::new(placement_group, saves.disk().blobs_of(placement_group), sources);
    let is_whole = saves.ask(saves.replica_writer.me, order, Patient).await.is_ok();
    // If a publish has the lock by now, it verifies the files itself.
    if !is_whole
        && let Some(mut lock) = saves.disk().try_lock(placement_group)
        && let Err(error) = blocking(move || lock.remove_damaged()).await
    {
        warn!(%error, "cannot delete damaged weights");
    }
    is_whole
}

/// Deletes a placement group's files.
pub(super) async fn remove(lock: PlacementGroupLock) {
    blocking(|| lock.remove().unwrap_or_else(|error| warn!(%error, "cannot delete weights"))).await;
}
