//! Has the holders keep what a fork has inherited, if its home is gone and may not have told them.
//!
//! Nobody may open such a fork before its parent is freed, so this falls to the owner of its shard.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkRef, KeyId, NodeId, SessionId, Stamp};
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::disk::Goal;
use tensorkeel_protocol::state::{Session, prefix};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::locator::{Locator, Scope};
use super::striped;
use crate::directory::{Directory, News, walk};

/// Between the passes that follow a change. The fork may commit late, and its parent be written later still.
const PAUSES_S: [u64; 5] = [1, 1, 3, 8, 20];
/// The others are left out if nothing is due.
const PAUSES_IN_ANY_CASE: usize = 2;
const FORKS_AT_ONCE: usize = 32;
const REST: Duration = Duration::from_millis(10);
/// After a pass it rests as long as that took, up to this.
const MAX_REST: Duration = Duration::from_secs(1);

/// A session in one epoch.
type Orphan = (KeyId, Stamp);

/// Looks after the forks in the shards that this node owns.
pub(super) struct Orphans {
    pub(super) me: NodeId,
    pub(super) directory: Rc<Directory>,
    pub(super) locator: Rc<Locator>,
}

impl Orphans {
    pub(super) async fn run(self) {
        let changed = Rc::new(Notify::new());
        let (wake, me) = (changed.clone(), self.me);
        self.directory.listen(move |news| {
            if matches!(news, News::Members | News::Silence)
                || matches!(news, News::Recheck(shard) if shard.owner == me)
            {
                wake.notify_one();
            }
        });
        let (mut kept, mut passes, mut was_any_due) = (BTreeSet::new(), 0, false);
        loop {
            let pause = PAUSES_S.get(passes).filter(|_| was_any_due || passes < PAUSES_IN_ANY_CASE);
            let pause = pause.map_or(Duration::MAX, |it| Duration::from_secs(*it));
            passes = if timeout(pause, changed.notified()).await.is_ok() { 0 } else { passes + 1 };
            let began = Instant::now();
            (kept, was_any_due) = self.pass(kept).await;
            sleep(began.elapsed().clamp(REST, MAX_REST)).await;
        }
    }

    /// Takes and returns those whose holders have been told. It also says whether there were others.
    async fn pass(&self, before: BTreeSet<Orphan>) -> (BTreeSet<Orphan>, bool) {
        let (states, mut kept, mut due) = (self.directory.owned_states(), BTreeSet::new(), Vec::new());
        let silent = self.directory.silent_members();
        let sessions = states.iter().flat_map(|(_, state)| state.sessions().map(|it| (it, state.stamp())));
        walk(sessions, |((id, session), stamp)| {
            let is_orphan = silent.contains(&session.home)
                || self.directory.machine().topology().is_proved_dead(session.home);
            if is_orphan && inherited(id, session).iter().any(|chunk| chunk.stripe.is_some()) {
                match (id.hash_key(), session.epoch) {
                    orphan if before.contains(&orphan) => _ = kept.insert(orphan),
                    _ => due.push((id.clone(), session.clone(), stamp)),
                }
            }
        })
        .await;
        drop(states);
        // The latest forks are those whose holders may not know.
        due.sort_unstable_by_key(|(_, session, stamp)| stamp.index.saturating_sub(session.incarnation.index));
        for some in due.chunks(FORKS_AT_ONCE) {
            kept.extend(join_all(some.iter().map(|it| self.refer(it))).await.into_iter().flatten());
            sleep(REST).await;
        }
        (kept, !due.is_empty())
    }

    /// Returns the orphan if all that it has inherited was found.
    async fn refer(&self, (id, session, stamp): &(SessionId, Arc<Session>, Stamp)) -> Option<Orphan> {
        let (chunks, references): (Vec<_>, Vec<_>) =
            striped(id, *stamp, 0, inherited(id, session)).into_iter().unzip();
        let found = self.locator.find(&chunks, &references, Goal::Whole, Scope::Near).await.locations;
        found.iter().all(|it| self.locator.is_whole(it)).then(|| (id.hash_key(), session.epoch))
    }
}

fn inherited<'a>(id: &SessionId, session: &'a Session) -> &'a [ChunkRef] {
    &session.chunks[..match id.as_chain() {
        Some(head) => first_own(&id.namespace, head, session.chunks.iter()),
        None => prefix(session.chunks.iter().copied(), session.inherited).count(),
    }]
}
