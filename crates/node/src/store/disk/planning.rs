//! Keeps the records of this node's groups right. [`Planner`](tensorkeel_protocol::disk::Planner) decides.
//!
//! The first node of a group that is up chooses its holders. Any other node says only whether it has fragments itself.
//! Each change is a compare-and-swap, so two nodes that both take themselves for the first cost only work.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::{DriveGroup, NodeKey, Stripe};
use tensorkeel_protocol::disk::{PING_INTERVAL, Standing, layout_of, stripe_of};
use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::{debug, info};

use super::groups::Groups;
use super::holder::Holder;
use super::locator::Locator;

/// While a node has yet to say that its drives are open, it is asked this often.
const EAGER_INTERVAL: Duration = PING_INTERVAL.checked_div(10).expect("that is not zero");

/// This node's part in planning.
pub(super) struct Planning {
    pub(super) catalog: Catalog,
    pub(super) groups: Rc<Groups>,
    pub(super) holder: Arc<Holder>,
    pub(super) locator: Rc<Locator>,
}

impl Planning {
    pub(super) async fn run(self) {
        spawn_local(ping(self.groups.clone(), self.locator.clone(), self.holder.clone()));
        spawn_local(ping_awaited(self.groups.clone(), self.locator.clone()));
        let mut changed = self.groups.changed.subscribe();
        loop {
            // While the first hosts join, each of them would change several groups.
            if self.groups.topology().is_complete() {
                let mut stripes = self.groups.concerns();
                self.holder.look(|inventory| stripes.extend(inventory.stripes()));
                stripes.insert(stripe_of(self.groups.me.key));
                let awaited = self.groups.health.borrow().awaited().count();
                let changes =
                    Vec::from_iter(stripes.into_iter().filter_map(|it| Some((it, self.change(it)?))));
                if self.groups.health.borrow().awaited().count() > awaited {
                    self.groups.changed.send_replace(());
                }
                join_all(changes.iter().map(|(stripe, group)| self.record(*stripe, group))).await;
                self.replace_without_a_record().await;
            }
            self.groups.until_next_look(&mut changed).await;
        }
    }

    /// What this node would record for `stripe`, unless that is recorded already.
    fn change(&self, stripe: Stripe) -> Option<DriveGroup> {
        let (groups, me) = (&self.groups, self.groups.me.key);
        let group = groups.recorded(stripe).unwrap_or_else(|| groups.of(stripe));
        let standings = Vec::from_iter(group.nodes().filter_map(|it| Some((it, groups.standing_of(it)?))));
        let first = standings.iter().find(|(_, it)| matches!(it, Standing::Up(_) | Standing::Unknown));
        let has_none = |node: &NodeKey| {
            matches!(groups.standing_of(*node), Some(Standing::Up(_)))
                && groups
                    .health
                    .borrow()
                    .report(groups.life(*node))
                    .is_some_and(|it| !it.tallies.contains_key(&stripe))
        };
        let is_new = group.epoch == 0;
        if is_new && standings.iter().any(|(_, it)| *it == Standing::Unknown) {
            return None;
        }
        let has_any = self.holder.look(|it| it.tallies().contains_key(&stripe));
        let mut next = DriveGroup::clone(&group);
        if is_new || first.is_none_or(|(node, _)| *node == me) {
            // Before the plan too, which takes a full node if the group names it.
            let may_have_any = |node: &NodeKey| !(is_new && has_none(node));
            next.previous.retain(may_have_any);
            next = groups.plan(stripe, &next);
            next.previous.retain(may_have_any);
            if !has_any && !groups.has_founder(stripe) && next.nodes().all(|it| has_none(&it)) {
                next = DriveGroup { epoch: group.epoch, ..DriveGroup::default() };
            }
        }
        if has_any && !next.names(me) {
            next.previous.push(me);
        } else if !has_any && self.holder.has_found_all() {
            next.previous.retain(|it| *it != me);
        }
        (next != *group || is_new && !next.holders.is_empty()).then_some(next)
    }

    /// While the metadata store does not answer, each node of a group replaces the holders that are gone for itself.
    async fn replace_without_a_record(&self) {
        let groups = &self.groups;
        let plan = |stripe| {
            let group = groups.in_force(stripe)?;
            let has_lost = group.holders.iter().any(|it| groups.standing_of(*it) == Some(Standing::Gone));
            let next = has_lost.then(|| groups.plan(stripe, &group))?;
            (next.holders != group.holders && layout_of(&next) == layout_of(&group)).then_some((stripe, next))
        };
        let plans = || groups.concerns().into_iter().filter_map(plan);
        let Some((stripe, _)) = plans().next() else { return };
        if self.catalog.drive_group(stripe).await.is_err() {
            for (stripe, group) in plans() {
                info!(?stripe, holders = ?group.holders, "other hosts stand in until the group can be recorded");
                groups.learn_interim(stripe, &group, true);
            }
        }
    }

    async fn record(&self, stripe: Stripe, group: &DriveGroup) {
        match self.catalog.swap_drive_group(stripe, group).await {
            Ok(current) => {
                if self.groups.recorded(stripe).is_some_and(|it| it.holders != current.holders) {
                    info!(?stripe, data = current.data, holders = ?current.holders, "a group of drives has changed");
                }
                self.groups.learn(stripe, current);
            }
            Err(error) => {
                debug!(?stripe, %error, "cannot record a group of drives");
                sleep(PING_INTERVAL).await;
            }
        }
    }
}

async fn ping(groups: Rc<Groups>, locator: Rc<Locator>, holder: Arc<Holder>) {
    loop {
        let are_watched = groups.topology().is_large();
        let nodes = groups.health.borrow_mut().pings(are_watched);
        for node in nodes {
            // If both did, both would leave the next to the other.
            match groups.me < node && groups.health.borrow().has_answered(node) {
                true => locator.ping_with(node, holder.report()),
                false => locator.ping(node),
            }
        }
        groups.rest(PING_INTERVAL).await;
    }
}

async fn ping_awaited(groups: Rc<Groups>, locator: Rc<Locator>) {
    let mut changed = groups.changed.subscribe();
    loop {
        let nodes = Vec::from_iter(groups.health.borrow().awaited());
        nodes.iter().for_each(|node| locator.ping(*node));
        match nodes.is_empty() {
            true => groups.until_next_look(&mut changed).await,
            false => sleep(EAGER_INTERVAL).await,
        }
    }
}
