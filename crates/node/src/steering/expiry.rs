//! Keeps etcd small while hosts come and go: members that have left expire, and old signatures are pruned.
//!
//! Each owner of shards looks after the members that it [watches](tensorkeel_protocol::directory::Topology::watcher_of).
//! It judges only silence. Whether a silent member may go is for [`Catalog::expire`] to say.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::{NodeId, Slot};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use tracing::{debug, info};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::peer_calls::Calls;

/// Silence is counted in so many questions and not in time, so that a pause of this node is blamed on nobody.
const ROUNDS: u32 = 10;
/// A node that is away while fewer processes than this start, beyond two for each member, still notices a rollback by its signature.
const KEPT_SIGNATURES: usize = 1024;

struct Expiry {
    me: NodeId,
    after: Duration,
    clock: Clock,
    catalog: Catalog,
    directory: Rc<Directory>,
    calls: Rc<Calls<(), ()>>,
}

pub(super) fn start(
    after: Duration,
    links: &Rc<Links>,
    catalog: &Catalog,
    directory: &Rc<Directory>,
    clock: Clock,
) {
    let (me, calls) = (links.id(), Calls::new(links.clone(), Channel::Expiry));
    calls.serve(|(), _| std::future::ready(Ok(())));
    let expiry =
        Rc::new(Expiry { me, after, clock, catalog: catalog.clone(), directory: directory.clone(), calls });
    spawn_local(expiry.clone().expire_members());
    spawn_local(expiry.prune_signatures());
}

impl Expiry {
    async fn expire_members(self: Rc<Self>) {
        let mut unanswered = BTreeMap::<NodeId, u32>::new();
        loop {
            // Of owners that write at the same moment, only one succeeds.
            sleep((self.after / ROUNDS).mul_f64(rand::random_range(1.0..1.2))).await;
            let count = |node| (node, unanswered.get(&node).map_or(1, |count| count.saturating_add(1)));
            unanswered = self.silent().await.into_iter().map(count).collect();
            let due = unanswered.iter().filter(|(_, count)| **count > ROUNDS);
            let due = BTreeSet::from_iter(due.map(|(node, _)| *node));
            if !due.is_empty() {
                match self.catalog.expire(&due).await {
                    Ok(expired) => expired.iter().for_each(|it| info!(member = %it.name, "has expired")),
                    Err(error) => debug!(%error, "cannot expire members"),
                }
            }
        }
    }

    /// Those that this node watches, and that do not answer. If it hears nobody, the fault is its own.
    async fn silent(&self) -> Vec<NodeId> {
        let watched = {
            let machine = self.directory.machine();
            let topology = machine.topology();
            if !topology.is_owner(self.me) || !topology.is_complete() || machine.is_isolated(self.clock.now())
            {
                return Vec::new();
            }
            let is_watched =
                |it: &NodeId| topology.watcher_of(it.key) == Some(self.me) && !topology.is_owner(*it);
            Vec::from_iter(topology.members().map(|it| it.id).filter(is_watched))
        };
        let deadline = Instant::now() + self.after / 2;
        let ask = async |node| self.calls.call(node, (), deadline).await.is_none().then_some(node);
        join_all(watched.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// By the time that a signature is pruned, a node that has seen none later has usually expired.
    async fn prune_signatures(self: Rc<Self>) {
        loop {
            let revision = self.catalog.revision();
            sleep(2 * self.after).await;
            let first_owner = self.directory.machine().topology().shard_at(Slot(0)).map(|it| it.owner);
            let kept = KEPT_SIGNATURES + 2 * self.directory.machine().topology().members().len();
            if first_owner == Some(self.me)
                && let Err(error) = self.catalog.prune_signatures(revision, kept).await
            {
                debug!(%error, "cannot prune signatures");
            }
        }
    }
}
