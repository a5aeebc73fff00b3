//! Keeps enough copies of the files of which etcd has no record. A newer backup may list them.
//!
//! No record names their other holders, so those are found by asking, and remembered only in memory. Copies are made
//! here and never deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::PlacementGroupId;
use tensorkeel_protocol::saving::{Holding, Question};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::order::{Keep, Patient};
use super::{CONCURRENT_QUESTIONS, Saves, blocking};

/// What is known of one placement group.
struct Copies {
    /// Who has had all its files since there were last enough. This node may be among them.
    holders: BTreeSet<NodeId>,
    /// When there were last enough, or more were last sought.
    since: Instant,
}

/// Looks every `tick`, and replaces a copy that has been missing for `grace`.
pub(super) async fn keep_copies<T>(saves: &Saves, tick: Duration, grace: Duration) -> T {
    let (me, mut known) = (saves.replica_writer.me, BTreeMap::<PlacementGroupId, Copies>::new());
    loop {
        sleep(tick).await;
        let ids = saves.tallied.borrow().unrecorded.clone();
        known.retain(|id, _| ids.contains(id));
        // A drain or a stop moves them anyway.
        let stays =
            !ids.is_empty() && saves.disk().stays() && saves.me().is_some_and(|me| me.may_keep_files());
        let orders =
            Vec::from_iter(ids.iter().filter(|_| stays).filter_map(|&id| saves.order_unrecorded(id)));
        let is_due = |copies: &Copies| copies.since.elapsed() >= grace;
        let due = BTreeSet::from_iter(known.iter().filter(|(_, it)| is_due(it)).map(|(&id, _)| id));
        let whom = |id| match known.get(&id).filter(|_| !due.contains(&id)) {
            Some(copies) => saves.processes(copies.holders.iter().chain([&me]).map(|node| node.key)),
            None => (saves.members)().iter().map(|member| member.id).collect(),
        };
        let ((mut answers, mut shunned), mut short_shards) = (ask(saves, &orders, whom).await, 0);
        for order in orders {
            let id = order.placement_group;
            let answers = answers.remove(&id).unwrap_or_default();
            if answers.get(&me).is_some_and(|own| !own.is_whole()) && forget_if_removed(saves, id).await {
                continue;
            }
            let copies =
                known.entry(id).or_insert(Copies { holders: BTreeSet::new(), since: Instant::now() });
            let mut holders = answers.iter().filter(|(_, it)| it.is_whole()).map(|(&node, _)| node).collect();
            if due.contains(&id) && !are_enough(saves, &holders) {
                copy(saves, &order, &mut holders, &mut shunned).await;
                copies.since = Instant::now();
            }
            if are_enough(saves, &holders) {
                *copies = Copies { holders, since: Instant::now() };
            } else {
                copies.holders.extend(holders);
                // One is the manifest.
                short_shards += order.blobs.len() as u64 - 1;
            }
        }
        saves.short_unrecorded_shards.set(short_shards);
    }
}

/// Verifies this node's files of `id`, and replaces damaged ones from any member. If that fails, they count as no copy.
pub(super) async fn mend(saves: &Saves, id: PlacementGroupId) {
    if forget_if_removed(saves, id).await {
        return;
    }
    let Some(order) = saves.order_unrecorded(id) else { return };
    let sources = (saves.members)().iter().filter(|it| !it.transient).map(|it| it.id).collect();
    if let Err(refusal) = saves.ask(saves.replica_writer.me, Keep { sources, ..order }, Patient).await {
        warn!(upload = %id.upload, %refusal, "cannot mend weights of which etcd has no record");
    }
}

/// Returns whether an operator has removed the directory.
async fn forget_if_removed(saves: &Saves, id: PlacementGroupId) -> bool {
    let Some(lock) = saves.disk().try_lock(id) else { return false };
    blocking(|| lock.forget_if_gone()).await
}

/// The answers about each placement group, and the nodes that are silent or stopping.
async fn ask(
    saves: &Saves,
    orders: &[Keep],
    whom: impl Fn(PlacementGroupId) -> Vec<NodeId>,
) -> (BTreeMap<PlacementGroupId, BTreeMap<NodeId, Holding>>, BTreeSet<NodeId>) {
    let mut asked = BTreeMap::<_, Vec<&Keep>>::new();
    for order in orders {
        whom(order.placement_group).into_iter().for_each(|node| asked.entry(node).or_default().push(order));
    }
    let ask = async |(node, orders): (NodeId, Vec<&Keep>)| {
        let questions = orders.iter().map(|it| Question::new(it.placement_group, it.blobs.clone())).collect();
        let ids = Vec::from_iter(orders.iter().map(|it| it.placement_group));
        (node, ids, saves.holdings_of(node, questions).await.unwrap_or_default())
    };
    let mut replies = stream::iter(asked).map(ask).buffer_unordered(CONCURRENT_QUESTIONS);
    let (mut answers, mut unfit) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
    while let Some((node, ids, holdings)) = replies.next().await {
        unfit.extend(holdings.first().is_none_or(|it| !it.stays).then_some(node));
        for (id, holding) in ids.into_iter().zip(holdings) {
            answers.entry(id).or_default().insert(node, holding);
        }
    }
    (answers, unfit)
}

fn are_enough(saves: &Saves, holders: &BTreeSet<NodeId>) -> bool {
    let members = (saves.members)().into_iter().filter(|member| holders.contains(&member.id));
    BTreeSet::from_iter(members.map(|member| member.host)).len() >= saves.hosts(&BTreeSet::new()).copies()
}

/// Adds to `holders` until there are enough, or no host is left to try.
async fn copy(saves: &Saves, order: &Keep, holders: &mut BTreeSet<NodeId>, shunned: &mut BTreeSet<NodeId>) {
    let (me, upload) = (saves.replica_writer.me, order.placement_group.upload);
    let order = Keep { sources: holders.iter().copied().chain([me]).collect(), ..order.clone() };
    while let Some(chosen) = saves.hosts(shunned).choose(order.sources.iter().map(|it| it.key), me.key.0)
        && let Some(next) = chosen.iter().find(|it| !holders.contains(&it.id))
    {
        match saves.ask_or_supply(next.id, order.clone()).await {
            Ok(()) => {
                info!(%upload, holder = %next.name, "copied weights of which etcd has no record");
                holders.insert(next.id);
            }
            Err((blamed, refusal)) => {
                warn!(%upload, holder = ?blamed, %refusal, "a holder gave no receipt");
                if blamed != next.id {
                    return;
                }
                shunned.insert(blamed);
            }
        }
    }
}
