//! Asks other nodes how much they could take without evicting anything's only copy. An answer reserves nothing.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use rand::seq::SliceRandom;
use tensorkeel_core::{Member, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::time::Instant;

use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::store::Store;

/// However large the cluster is, one of so many has capacity if much of it does.
const MAX_ASKED: usize = 8;
const TIMEOUT: Duration = Duration::from_millis(200);
/// A node that did not answer is not asked for this long, or it would hold up every session of a drain.
const PASSED_OVER: Duration = Duration::from_secs(1);

/// Both ends of that question.
pub(crate) struct Survey {
    me: NodeId,
    directory: Rc<Directory>,
    calls: Rc<Calls<(), u64>>,
    silent_since: RefCell<HashMap<NodeId, Instant>>,
}

impl Survey {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, store: Rc<Store>) -> Rc<Self> {
        let (me, calls) = (links.id(), Calls::new(links, Channel::Survey));
        calls.serve(move |(), _| std::future::ready(Ok(store.available_bytes())));
        Rc::new(Self { me, directory, calls, silent_since: RefCell::default() })
    }

    /// The other nodes that are neither draining nor stopping, in a random order. Those that seem dead come last.
    pub(crate) fn targets(&self) -> Vec<NodeId> {
        let machine = self.directory.machine();
        let mut targets =
            Vec::from_iter(machine.topology().members().filter(|it| self.is_target(it)).map(|it| it.id));
        targets.shuffle(&mut rand::rng());
        targets.sort_by_cached_key(|it| self.directory.seems_dead(*it));
        targets
    }

    /// Whether there are no [`Self::targets`].
    pub(crate) fn has_no_target(&self) -> bool {
        !self.directory.machine().topology().members().any(|it| self.is_target(it))
    }

    fn is_target(&self, member: &Member) -> bool {
        !member.draining && !member.stopping && member.id.key != self.me.key
    }

    /// Those of the first few of `nodes` that answer, each with its free capacity, the largest first.
    pub(crate) async fn ask(&self, nodes: &[NodeId]) -> Vec<(NodeId, u64)> {
        let deadline = Instant::now() + TIMEOUT;
        self.silent_since.borrow_mut().retain(|_, since| since.elapsed() < PASSED_OVER);
        let asked =
            nodes.iter().filter(|node| !self.silent_since.borrow().contains_key(node)).take(MAX_ASKED);
        let ask = async |&node| {
            let answer = self.calls.call(node, (), deadline).await;
            self.silent_since.borrow_mut().extend(answer.is_none().then(|| (node, Instant::now())));
            Some((node, answer?.ok()?))
        };
        let answers = join_all(asked.map(ask)).await;
        let mut rooms: Vec<_> = answers.into_iter().flatten().collect();
        rooms.sort_by_key(|(_, bytes)| Reverse(*bytes));
        rooms
    }
}
