//! Has every node let go of the chains that a drop or a free has removed, before that is acknowledged.
//!
//! A hit by key asks nobody. A notice is not waited for, and is lost if its shard changes hands, together with the list of
//! holders. So all members are asked. One that is silent is cut off or dead, and is not waited for until it answers again.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_core::{Error, Namespace, NodeId, Result, SessionId, Stamp};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use super::Sessions;
use super::upkeep::walk;
use crate::directory::Directory;
use crate::peer_calls::Calls;

const AT_ONCE: usize = 64;
/// The most chains in one message.
const BATCH: usize = 4096;
/// Longer than a call takes to give up on a callee that is silent.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that gets no answer from a shard in this long is cut off from it. A takeover is over much sooner.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The asking end.
pub(super) struct Farewells {
    calls: Rc<Calls<Farewell, ()>>,
    directory: Rc<Directory>,
    silent: RefCell<HashSet<NodeId>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Farewell {
    /// These chains are gone, up to these incarnations.
    Chains(Vec<(SessionId, Stamp)>),
    /// Ask the directory about every chain of this namespace that you still have.
    Namespace(Namespace),
}

impl Farewells {
    pub(super) fn new(links: Rc<Links>, directory: Rc<Directory>) -> Rc<Self> {
        let calls = Calls::new(links, Channel::Farewells);
        Rc::new(Self { calls, directory, silent: RefCell::default() })
    }

    /// Returns once no member that answers has these chains, in these incarnations or earlier ones.
    pub(super) async fn bid(self: &Rc<Self>, gone: &[(SessionId, Stamp)], deadline: Instant) {
        let (now, until) = (Instant::now(), halfway_to(deadline));
        // A hasty caller does not cut these calls short, so they show who is silent.
        let batches = gone.chunks(BATCH).map(|batch| Farewell::Chains(batch.to_vec()));
        let calls = batches.map(|farewell| self.tell_all(farewell, now + CALL_TIMEOUT));
        drop(timeout_at(until, join_all(calls)).await);
    }

    /// Fails only if a member says that it has run out of time.
    async fn tell_all(self: &Rc<Self>, farewell: Farewell, deadline: Instant) -> Result<()> {
        let members = Vec::from_iter(self.directory.machine().topology().members().map(|member| member.id));
        let mut awaited = Vec::new();
        for node in members {
            let call = spawn_local(self.clone().tell(node, farewell.clone(), deadline));
            awaited.extend((!self.silent.borrow().contains(&node)).then_some(call));
        }
        join_all(awaited).await.into_iter().flatten().collect()
    }

    async fn tell(self: Rc<Self>, node: NodeId, farewell: Farewell, deadline: Instant) -> Result<()> {
        let began = Instant::now();
        let mut answer = self.calls.call(node, farewell.clone(), deadline).await;
        // The link has broken, and the node may well be alive.
        if answer.is_none() && began.elapsed() < RETRY_PAUSE {
            answer = self.calls.call(node, farewell, deadline).await;
        }
        if answer.is_none() && Instant::now() < deadline && self.silent.borrow_mut().insert(node) {
            spawn_local(self.await_return(node));
        }
        answer.unwrap_or(Ok(()))
    }

    async fn await_return(self: Rc<Self>, node: NodeId) {
        let is_member =
            || self.directory.machine().topology().member(node.key).is_some_and(|member| member.id == node);
        let ask = || self.calls.call(node, Farewell::Chains(Vec::new()), Instant::now() + RETRY_PAUSE * 4);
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

    /// Returns once no member that answers has a chain of `namespace` that the directory no longer lists.
    pub(crate) async fn recheck_everywhere(&self, namespace: &Namespace, deadline: Instant) -> Result<()> {
        self.farewells.tell_all(Farewell::Namespace(namespace.clone()), halfway_to(deadline)).await
    }

    async fn let_go(self: Rc<Self>, farewell: Farewell, deadline: Instant) -> Result<()> {
        match farewell {
            Farewell::Chains(gone) => {
                gone.iter().for_each(|(chain, incarnation)| self.forget(chain, *incarnation));
                // A reply from before the free may be on its way, and would make a copy.
                let until = deadline.min(Instant::now() + SHARD_TIMEOUT);
                for (chain, incarnation) in &gone {
                    if self.holdings.locks.is_busy(chain) && !self.directory.is_down(chain.slot()) {
                        drop(self.lock(chain, until).await);
                    }
                    self.forget(chain, *incarnation);
                }
                Ok(())
            }
            Farewell::Namespace(namespace) => self.recheck_chains(&namespace, deadline).await,
        }
    }

    fn forget(&self, chain: &SessionId, incarnation: Stamp) {
        if self.holdings.with_copy(chain, |copy| copy.handle().incarnation <= incarnation) == Some(true) {
            self.holdings.remove(chain);
        }
    }

    /// Notices have usually left none to ask about.
    async fn recheck_chains(&self, namespace: &Namespace, deadline: Instant) -> Result<()> {
        let is_concerned = |id: &SessionId| id.namespace == *namespace && id.as_chain().is_some();
        let mut chains = HashSet::from_iter(self.holdings.locks.busy().into_iter().filter(is_concerned));
        walk(&self.holdings.copies, |id, _| chains.extend(is_concerned(id).then(|| id.clone()))).await;
        let unreachable = RefCell::new(HashSet::default());
        let checks = stream::iter(chains).map(async |chain| {
            let is_gone = self.role(&chain).is_none() && !self.holdings.locks.is_busy(&chain);
            let now = Instant::now();
            let shard = self.directory.machine().topology().shard_at(chain.slot()).map(|it| it.shard);
            if is_gone || unreachable.borrow().contains(&shard) {
                return Ok(());
            }
            if now >= deadline {
                return Err(Error::Unavailable("a node has yet to let go of its blocks".into()));
            }
            if self.read_reply(&chain, false, deadline.min(now + SHARD_TIMEOUT)).await.is_err() {
                unreachable.borrow_mut().insert(shard);
            }
            Ok(())
        });
        checks.buffer_unordered(AT_ONCE).try_collect().await
    }
}

/// So that the caller hears of its success in time, however long a member is silent.
fn halfway_to(deadline: Instant) -> Instant {
    let now = Instant::now();
    now + deadline.saturating_duration_since(now) / 2
}
