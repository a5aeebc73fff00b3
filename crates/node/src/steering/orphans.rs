//! Frees the sessions of dead homes once nothing is left of them, so that they do not fill the directory.
//!
//! The owner waits a good while first. An engine that opens such a session soon after the crash must be told that
//! its blocks were missed, and not find it empty. No engine opens a chain, so one that is not on disk is judged at once.
//! A lifetime counts from when the owner first sees that the home is dead, or from the last use on the home's host.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkRef, Error, NodeId, SessionId};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::state::{Session, prefix};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::directory::{Directory, News, walk};
use crate::sessions::Sessions;
use crate::steering::orders::{Order, Orders};
use crate::store::Store;

const SWEEPS_PER_GRACE: u32 = 4;
/// After members or its shards have changed, the next sweep comes this soon.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// While chains that are only in memory are left, a sweep rests this much longer for each.
const PAUSE_PER_CHAIN: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A sweep waits no longer for the next life of a home, since the lifetimes of other homes would end late.
const USE_TIMEOUT: Duration = Duration::from_millis(500);
const AT_ONCE: usize = 8;

/// The restarted homes that have left a question unanswered, until they answer another.
type Silent = Rc<RefCell<BTreeSet<NodeId>>>;

/// Looks after the orphans in the shards that this node owns.
pub(crate) struct Orphans {
    pub(crate) me: NodeId,
    pub(crate) grace: Duration,
    pub(crate) directory: Rc<Directory>,
    pub(crate) store: Rc<Store>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) orders: Rc<Orders>,
}

impl Orphans {
    pub(crate) async fn sweep(self) {
        let (changed, longest_pause) = (Rc::new(Notify::new()), self.grace / SWEEPS_PER_GRACE);
        let (wake, me) = (changed.clone(), self.me);
        self.directory.listen(move |news| {
            if matches!(news, News::Members) || matches!(news, News::Recheck(shard) if shard.owner == me) {
                wake.notify_one();
            }
        });
        let (mut first_seen, mut pause, silent) = (BTreeMap::new(), longest_pause, Silent::default());
        loop {
            let has_changed = timeout(pause, changed.notified()).await.is_ok();
            let (mut chains, mut next_end) = (0, Duration::MAX);
            let mut before = std::mem::take(&mut first_seen);
            let mut due = Vec::new();
            walk(self.find().await, |(id, session)| {
                let orphan = (id.clone(), session.epoch);
                let since = before.remove(&orphan).unwrap_or_else(Instant::now);
                first_seen.insert(orphan, since);
                let is_in_memory_only = is_in_memory_only(&id, &session);
                chains += u32::from(is_in_memory_only);
                let left = match session.retention {
                    Retention::WhileUsed(lifetime) => lifetime.saturating_sub(since.elapsed()),
                    _ => Duration::MAX,
                };
                next_end = next_end.min(left);
                let is_due = is_in_memory_only || left.is_zero() || since.elapsed() >= self.grace;
                due.extend(is_due.then_some((id, session, since)));
            })
            .await;
            walk(before, drop).await;
            let is_unsettled = has_changed || chains > 0;
            pause = longest_pause.min(next_end.max(MIN_PAUSE)).min(if is_unsettled {
                MIN_PAUSE + PAUSE_PER_CHAIN * chains
            } else {
                Duration::MAX
            });
            let judge = async |(id, session, since): (_, Arc<_>, Instant)| {
                self.judge(&id, &session, since, &silent).await
            };
            stream::iter(due).for_each_concurrent(AT_ONCE, judge).await;
        }
    }

    async fn find(&self) -> Vec<(SessionId, Arc<Session>)> {
        let (states, mut orphans) = (self.directory.owned_states(), Vec::new());
        walk(states.iter().flat_map(|(_, state)| state.sessions()), |(id, session)| {
            if self.directory.machine().topology().is_proved_dead(session.home) {
                orphans.push((id.clone(), session.clone()));
            }
        })
        .await;
        orphans
    }

    async fn judge(&self, id: &SessionId, session: &Session, since: Instant, silent: &Silent) {
        let has_outlived = match session.retention {
            Retention::WhileUsed(lifetime) if since.elapsed() >= lifetime => {
                !self.may_be_used(id, session.home, lifetime, silent).await
            }
            _ => false,
        };
        let may_be_lost = is_in_memory_only(id, session) || since.elapsed() >= self.grace;
        if has_outlived || (may_be_lost && !self.may_be_held(id, session).await) {
            // If this fails, the next sweep finds it again.
            drop(self.sessions.expire(id, session.epoch, Instant::now() + TIMEOUT).await);
        }
    }

    /// Asks the next life of `home`, on which reads and forks make only a spare.
    async fn may_be_used(&self, id: &SessionId, home: NodeId, lifetime: Duration, silent: &Silent) -> bool {
        let successor = self.directory.machine().topology().member(home.key).map(|member| member.id);
        let Some(successor) = successor.filter(|it| *it != home) else { return false };
        if silent.borrow().contains(&successor) {
            return true;
        }
        let order = Order::ConfirmUse(id.clone(), lifetime);
        let answer = self.orders.give(successor, order, Instant::now() + USE_TIMEOUT).await;
        if answer.is_none() && silent.borrow_mut().insert(successor) {
            let (orders, directory, silent) = (self.orders.clone(), self.directory.clone(), silent.clone());
            spawn_local(async move {
                let is_dead = || directory.machine().topology().is_proved_dead(successor);
                while !is_dead()
                    && orders.give(successor, Order::Answer, Instant::now() + TIMEOUT).await.is_none()
                {
                    sleep(USE_TIMEOUT).await;
                }
                silent.borrow_mut().remove(&successor);
            });
        }
        !matches!(answer, Some(Err(Error::Miss(_))))
    }

    async fn may_be_held(&self, id: &SessionId, session: &Session) -> bool {
        for holder in &session.holders {
            if self.directory.machine().topology().is_proved_dead(holder.node) {
                continue;
            }
            let answer =
                self.orders.give(holder.node, Order::Vouch(id.clone()), Instant::now() + TIMEOUT).await;
            if !matches!(answer, Some(Err(Error::Miss(_)))) {
                return true;
            }
        }
        // A holder that has nothing may just have passed it on to one that was not asked.
        let is_unchanged = |now: Arc<Session>| now.holders == session.holders;
        let (disks, own) = (self.store.disks(), own_chunks(id, session));
        let inherited = &session.chunks[..session.chunks.len() - own.len()];
        disks.may_have_any_of(id, own).await
            || id.as_chain().is_none() && disks.may_have_any_only_of(id, inherited).await
            || !self.sessions.peek_record(id, Instant::now() + TIMEOUT).await.is_ok_and(is_unchanged)
    }
}

fn is_in_memory_only(id: &SessionId, session: &Session) -> bool {
    id.as_chain().is_some() && session.chunks.iter().all(|chunk| chunk.stripe.is_none())
}

/// Those that it did not inherit, or all if there are no others. A prompt that is in use would keep all its heirs.
fn own_chunks<'a>(id: &SessionId, session: &'a Session) -> &'a [ChunkRef] {
    let first = match id.as_chain() {
        Some(head) => first_own(&id.namespace, head, session.chunks.iter()),
        None => prefix(session.chunks.iter().copied(), session.inherited).count(),
    };
    &session.chunks[if first < session.chunks.len() { first } else { 0 }..]
}
