//! Makes up for what a former home had yet to do for the drives when it died.
//!
//! Only the node that appends a chunk queues it, and only the one that forks tells the holders. So a later home tells
//! them again, and writes what they lack and it has in memory. It does so when it hears of the death, or when it gains
//! the session after that.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use tensorkeel_core::{ChunkRef, NodeId, SessionId};
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Sessions;
use super::holdings::is_resident;
use super::upkeep::walk;
use crate::directory::News;
use crate::store::Cached;

const SESSIONS_AT_ONCE: usize = 32;
/// Members and shards tend to change together.
const DELAY: Duration = Duration::from_millis(50);
const REST: Duration = Duration::from_millis(10);
/// How often it looks whether a chunk that the drives lack has arrived.
const ARRIVAL_POLL: Duration = Duration::from_millis(200);

impl Sessions {
    /// Runs as long as the node.
    pub(super) async fn watch_former_homes(self: Rc<Self>) {
        let changed = Rc::new(Notify::new());
        let wake = changed.clone();
        self.directory.listen(move |news| {
            if !matches!(news, News::Notice(_)) {
                wake.notify_one();
            }
        });
        let (mut members, mut silent) = (BTreeSet::<NodeId>::new(), BTreeSet::new());
        loop {
            let now = (
                BTreeSet::from_iter(self.directory.machine().topology().members().map(|it| it.id)),
                self.directory.silent_members(),
            );
            let (gone, mut due) = (&(&members - &now.0) | &(&now.1 - &silent), Vec::new());
            (members, silent) = now;
            if !gone.is_empty() {
                walk(&self.holdings.copies, |id, copy| {
                    let is_hit = copy.holders().iter().any(|holder| gone.contains(&holder.node));
                    if is_hit && copy.role() != Role::Spare && has_stripes(copy) {
                        due.push((copy.used(), id.clone()));
                    }
                })
                .await;
            }
            due.sort_unstable_by_key(|(used, _)| std::cmp::Reverse(*used));
            for some in due.chunks(SESSIONS_AT_ONCE) {
                let awaited = join_all(some.iter().map(|(_, id)| self.write_what_is_lacking(id))).await;
                for ((_, id), _) in some.iter().zip(awaited).filter(|(_, is_awaited)| *is_awaited) {
                    spawn_local(self.clone().make_up(id.clone()));
                }
                sleep(REST).await;
            }
            changed.notified().await;
            sleep(DELAY).await;
        }
    }

    /// `session` may just have become at home here, and been fetched. A former home on this host is not among its holders.
    pub(super) fn make_up_if_orphaned(self: &Rc<Self>, session: &SessionId) {
        let Some(former_homes) = self.holdings.gained.borrow_mut().remove(session) else { return };
        if former_homes.is_empty() || former_homes.iter().any(|it| self.directory.seems_dead(*it)) {
            spawn_local(self.clone().make_up(session.clone()));
        }
    }

    async fn make_up(self: Rc<Self>, session: SessionId) {
        while self.write_what_is_lacking(&session).await {
            sleep(ARRIVAL_POLL).await;
        }
    }

    /// Returns whether the drives lack chunks that are still on their way here. It then writes nothing yet.
    async fn write_what_is_lacking(&self, session: &SessionId) -> bool {
        let (holdings, disks) = (&self.holdings, self.holdings.store.disks());
        let list = |copy: &SessionCopy<Cached>| (copy.last_reply(), Vec::from_iter(copy.prefix(u32::MAX)));
        let Some((stamp, chunks)): Option<(_, Vec<ChunkRef>)> = holdings.with_copy(session, list) else {
            return false;
        };
        let mut lacking = disks.refer_again(session, stamp, &chunks).await;
        if lacking.iter().any(|(chunk, _)| holdings.store.is_fetching(chunk.id)) {
            return true;
        }
        if !lacking.is_empty() {
            let here = holdings.with_copy(session, |copy| {
                HashSet::from_iter(copy.chunks().iter().filter(|it| is_resident(it)).map(|it| it.chunk.id))
            });
            lacking.retain(|(chunk, _)| here.as_ref().is_some_and(|here| here.contains(&chunk.id)));
            disks.make_up_for(session, lacking);
        }
        false
    }
}

pub(super) fn has_stripes(copy: &SessionCopy<Cached>) -> bool {
    copy.chunks().iter().any(|held| held.chunk.stripe.is_some())
}
