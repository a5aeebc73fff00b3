//! Has every node let go of the chains that a namespace's drop has removed, before that is acknowledged.
//!
//! A hit on a chain that is not attached asks nobody. A notice is not waited for, and is lost if its shard changes hands, together
//! with the list of holders. So all members are asked. One that is silent is cut off or dead, and is not waited for until it answers again.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use tensorkeel_core::{Error, KeyId, Name, Namespace, NodeId, Result, SessionId};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::halfway_to;
use super::upkeep::walk;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::session_lock::SessionLock;

const AT_ONCE: usize = 64;
/// A node that gets no answer from a shard in this long is cut off from it. A takeover is over much sooner.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The asking end.
pub(super) struct Farewells {
    calls: Rc<Calls<Farewell, ()>>,
    directory: Rc<Directory>,
    silent: RefCell<HashSet<NodeId>>,
}

/// Ask the directory about every chain of this namespace that you still have. Without one, only answer.
type Farewell = Option<Namespace>;

impl Farewells {
    pub(super) fn new(links: Rc<Links>, directory: Rc<Directory>) -> Rc<Self> {
        let calls = Calls::new(links, Channel::Farewells);
        Rc::new(Self { calls, directory, silent: RefCell::default() })
    }

    /// Returns the members that do not answer. Fails only if one says that it has run out of time.
    async fn tell_all(self: &Rc<Self>, farewell: Farewell, deadline: Instant) -> Result<BTreeSet<Name>> {
        let members =
            Vec::from_iter(self.directory.machine().topology().members().map(|it| (it.name.clone(), it.id)));
        let calls = members.into_iter().map(async |(name, node)| {
            let call = spawn_local(self.clone().tell(node, farewell.clone(), deadline));
            let is_silent = self.silent.borrow().contains(&node);
            let has_answered = !is_silent && call.await.unwrap_or(Ok(false))?;
            Ok((!has_answered).then_some(name))
        });
        join_all(calls).await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Returns whether it has answered.
    async fn tell(self: Rc<Self>, node: NodeId, farewell: Farewell, deadline: Instant) -> Result<bool> {
        let began = Instant::now();
        let mut answer = self.calls.call(node, farewell.clone(), deadline).await;
        // The link has broken, and the node may well be alive.
        if answer.is_none() && began.elapsed() < RETRY_PAUSE {
            answer = self.calls.call(node, farewell, deadline).await;
        }
        if answer.is_none() && Instant::now() < deadline && self.silent.borrow_mut().insert(node) {
            spawn_local(self.await_return(node));
        }
        Ok(answer.transpose()?.is_some())
    }

    async fn await_return(self: Rc<Self>, node: NodeId) {
        let is_member =
            || self.directory.machine().topology().member(node.key).is_some_and(|member| member.id == node);
        let ask = || self.calls.call(node, None, Instant::now() + RETRY_PAUSE * 4);
        while is_member() && ask().await.is_none() {
            sleep(RETRY_PAUSE).await;
        }
        self.silent.borrow_mut().remove(&node);
    }
}

impl Sessions {
    pub(super) fn hear_farewells(self: &Rc<Self>) {
        let this = self.clone();
        self.farewells.calls.serve(move |farewell, deadline| this.clone().let_go(farewell, deadline));
    }

    /// A drop of `namespace` waits for this, as for any request about a chain. The put's own chain is not known yet.
    pub(crate) fn begin_put(&self, namespace: &Namespace) -> Option<SessionLock> {
        self.holdings.locks.try_lock(&SessionId::chain(namespace, KeyId(rand::random())))
    }

    /// Returns once no member that answers has an earlier put under way in `namespace`, or a chain of it that the directory
    /// no longer lists. Names the others.
    pub(crate) async fn recheck_everywhere(
        &self,
        namespace: &Namespace,
        deadline: Instant,
    ) -> Result<BTreeSet<Name>> {
        self.farewells.tell_all(Some(namespace.clone()), halfway_to(deadline)).await
    }

    /// Has the directory asked about each copy in the namespaces that `scope` contains. Returns whether there is any.
    pub(crate) async fn doubt_within(self: &Rc<Self>, scope: &Namespace) -> bool {
        let mut copies = Vec::new();
        walk(&self.holdings.copies, |id, _| copies.extend(scope.contains(&id.namespace).then(|| id.clone())))
            .await;
        self.doubt(&copies);
        !copies.is_empty()
    }

    async fn let_go(self: Rc<Self>, farewell: Farewell, deadline: Instant) -> Result<()> {
        let Some(namespace) = farewell else { return Ok(()) };
        let is_concerned = |id: &SessionId| namespace.covers(&id.namespace) && id.as_chain().is_some();
        self.recheck_copies(is_concerned, deadline).await.map(drop)
    }

    /// Returns whether the directory has confirmed or removed each copy in the namespaces that `scope` contains.
    pub(crate) async fn recheck_within(&self, scope: &Namespace) -> bool {
        let is_concerned = |id: &SessionId| scope.contains(&id.namespace);
        self.recheck_copies(is_concerned, Instant::now() + ROUND_TIMEOUT).await.unwrap_or(false)
    }

    /// Returns whether every shard has answered. Notices have usually left no copy to ask about.
    async fn recheck_copies(
        &self,
        is_concerned: impl Fn(&SessionId) -> bool,
        deadline: Instant,
    ) -> Result<bool> {
        let mut copies = HashSet::from_iter(self.holdings.locks.busy().into_iter().filter(&is_concerned));
        walk(&self.holdings.copies, |id, _| copies.extend(is_concerned(id).then(|| id.clone()))).await;
        let unreachable = RefCell::new(HashSet::default());
        let checks = stream::iter(copies).map(async |id| {
            let is_gone = self.role(&id).is_none() && !self.holdings.locks.is_busy(&id);
            let now = Instant::now();
            let shard = self.directory.machine().topology().shard_at(id.slot()).map(|it| it.shard);
            if is_gone || unreachable.borrow().contains(&shard) {
                return Ok(());
            }
            if now >= deadline {
                return Err(Error::Unavailable("a node has yet to let go of its blocks".into()));
            }
            if self.read_reply(&id, false, deadline.min(now + SHARD_TIMEOUT)).await.is_err() {
                unreachable.borrow_mut().insert(shard);
            }
            Ok(())
        });
        checks.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(unreachable.take().is_empty())
    }
}
