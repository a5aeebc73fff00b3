//! Asks other nodes how much they could take without evicting anything's only copy. An answer reserves nothing.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use rand::seq::SliceRandom;
use tensorkeel_core::{Member, NodeId};
use tensorkeel_protocol::residency::Capacity;
use tensorkeel_transport::{Channel, Links};
use tokio::time::Instant;

use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::store::Store;

/// However large the cluster is, one of so many has capacity if much of it does.
const MAX_ASKED: usize = 8;
const PATIENCE: Duration = Duration::from_millis(200);
/// A node that did not answer is not asked for this long, or it would hold up every session of a drain.
const PASSED_OVER: Duration = Duration::from_secs(1);

/// Both ends of that question.
pub(crate) struct Survey {
    me: NodeId,
    directory: Rc<Directory>,
    calls: Rc<Calls<(), Capacity>>,
    silent_since: RefCell<HashMap<NodeId, Instant>>,
}

impl Survey {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, store: Rc<Store>) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links, Channel::Survey));
        calls.serve(move |(), _| std::future::ready(Ok(store.capacity())));
        Rc::new(Self { me, directory, calls, silent_since: RefCell::default() })
    }

    /// The other nodes that are neither draining nor stopping, in a random order.
    pub(crate) fn targets(&self) -> Vec<NodeId> {
        let stays = |member: &&Member| !member.draining && !member.stopping && member.id.key != self.me.key;
        let mut targets: Vec<_> =
            self.directory.machine().topology().members().filter(stays).map(|member| member.id).collect();
        targets.shuffle(&mut rand::rng());
        targets
    }

    /// Those of the first few of `nodes` that answer, each with its free capacity, the largest first.
    pub(crate) async fn ask(&self, nodes: &[NodeId]) -> Vec<(NodeId, Capacity)> {
        let deadline = Instant::now() + PATIENCE;
        self.silent_since.borrow_mut().retain(|_, since| since.elapsed() < PASSED_OVER);
        let asked =
            nodes.iter().filter(|node| !self.silent_since.borrow().contains_key(node)).take(MAX_ASKED);
        let ask = async |&node| {
            let answer = self.calls.call(node, (), deadline).await;
            self.silent_since.borrow_mut().extend(answer.is_none().then(|| (node, Instant::now())));
            Some((node, answer?.ok()?))
        };
        let answers = join_all(asked.map(ask)).await;
        let mut capacities: Vec<_> = answers.into_iter().flatten().collect();
        capacities.sort_by_key(|(_, capacity)| Reverse(capacity.available_bytes));
        capacities
    }
}
