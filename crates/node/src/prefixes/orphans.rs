//! Keeps a named session on disk findable by its keys once its home is dead.
//!
//! A home indexes its own sessions, and its next life knows none of them. So the owner of such a session's shard indexes
//! it from the directory's record, as one of which nothing is in memory. That is no copy: the directory is told
//! nothing, and no bytes are kept for it. It only leads a searcher to the name, which the shard then confirms.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::SessionId;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::Session;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Prefixes;
use crate::directory::walk;
use crate::sessions::LocalCopy;
use crate::store::Cached;

/// Members and shards tend to change together.
const DELAY: Duration = Duration::from_millis(10);
/// After a pass it rests this many times as long as that took, up to a limit.
const REST_PER_PASS: u32 = 4;
const MAX_REST: Duration = Duration::from_secs(1);
/// A pass follows each change after this long once more, since a dead home's last write may commit late.
const SECOND_PASS: Duration = Duration::from_secs(2);
/// Nobody reports that an orphan was freed or opened, so while there are any it looks this often.
const SWEEP: Duration = Duration::from_secs(15);
/// Each that comes or goes may take a message, so it rests after this many.
const CHANGES_AT_ONCE: usize = 128;
const REST: Duration = Duration::from_millis(5);

/// Those in the shards that this node owns, as their homes listed them.
#[derive(Default)]
pub(super) struct Orphans {
    lists: RefCell<HashMap<SessionId, SessionCopy<Cached>>>,
    /// Members or shards have changed.
    pub(super) may_have_changed: Notify,
}

impl Orphans {
    /// Looks at the list of `session`, if it was an orphan at the last pass.
    pub(super) fn look_at<T>(&self, session: &SessionId, look: impl FnOnce(Option<LocalCopy>) -> T) -> T {
        look(self.lists.borrow().get(session).map(LocalCopy::from))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lists.borrow().is_empty()
    }
}

impl Prefixes {
    /// Keeps the orphans' index entries in line with the directory, for as long as the node runs.
    pub(super) async fn index_orphans(self: Rc<Self>) {
        let mut has_changed = true;
        loop {
            let pause = if has_changed { SECOND_PASS } else { SWEEP };
            let was_calm = !has_changed;
            has_changed = timeout(pause, self.orphans.may_have_changed.notified()).await.is_ok();
            if has_changed || !was_calm || !self.orphans.is_empty() {
                sleep(DELAY).await;
                let began = Instant::now();
                self.list_orphans().await;
                sleep(MAX_REST.min(REST_PER_PASS * began.elapsed())).await;
            }
        }
    }

    /// Whether the shard's state here shows that `session` is no longer what `list` says.
    pub(super) fn has_outlasted(&self, session: &SessionId, list: LocalCopy) -> bool {
        let machine = self.directory.machine();
        let state = machine.state_at(session.slot());
        state.is_some_and(|state| state.session(session).is_none_or(|record| record.epoch != list.epoch()))
    }

    async fn list_orphans(&self) {
        let (states, lists) = (self.directory.owned_states(), &self.orphans.lists);
        let (mut gone, mut changes) = (HashSet::from_iter(lists.borrow().keys().cloned()), Vec::new());
        let is_orphan = |session: &Session| {
            session.chunks.first().is_some_and(|chunk| chunk.stripe.is_some())
                && self.directory.machine().topology().is_proved_dead(session.home)
        };
        walk(states.iter().flat_map(|(_, state)| state.sessions()), |(id, session)| {
            if id.as_chain().is_none() && is_orphan(session) {
                gone.remove(id);
                if !lists.borrow().get(id).is_some_and(|list| list.is_list_of(session)) {
                    changes.push((id.clone(), Some(session.clone())));
                }
            }
        })
        .await;
        drop(states);
        for (count, (id, session)) in (1..).zip(gone.into_iter().map(|id| (id, None)).chain(changes)) {
            match session {
                Some(session) => lists.borrow_mut().insert(id.clone(), SessionCopy::list_of(&session)),
                None => lists.borrow_mut().remove(&id),
            };
            self.index_again(&id);
            if count % CHANGES_AT_ONCE == 0 {
                sleep(REST).await;
            }
        }
        if self.orphans.is_empty() {
            lists.borrow_mut().shrink_to_fit();
        }
    }
}
