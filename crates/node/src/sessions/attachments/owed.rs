//! The links that could not be made at once, because their session's shard was down.
//!
//! The sweep would make them too. This does so sooner, and lets a free on this node find those chains without a link.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::{self, StreamExt};
use tensorkeel_core::SessionId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{AT_ONCE, Attached, LINK_TIMEOUT, Sessions};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Chains beyond so many are left to the sweep.
const MAX_UNLINKED: usize = 1 << 16;

/// The attached chains that were put here and have no link yet, by their sessions and their own names.
#[derive(Default)]
pub(in crate::sessions) struct OwedLinks {
    by_session: RefCell<BTreeMap<SessionId, HashMap<SessionId, Attached>>>,
    len: Cell<usize>,
    has_any: Notify,
}

impl Sessions {
    /// Makes the links that could not be made at once, as soon as their shards are back.
    pub(in crate::sessions) async fn link_later(self: Rc<Self>) {
        loop {
            self.owed_links.has_any.notified().await;
            while self.owed_links.len.get() > 0 {
                sleep(RETRY_PAUSE).await;
                let answers = |session: &&SessionId| !self.directory.is_down(session.slot());
                let due = Vec::from_iter(self.owed_links.by_session.borrow().keys().filter(answers).cloned());
                stream::iter(due)
                    .for_each_concurrent(AT_ONCE, async |session| self.link_all(&session).await)
                    .await;
            }
        }
    }

    async fn link_all(&self, session: &SessionId) {
        for attached in self.owed_links.of(session) {
            if self.directory.is_down(session.slot())
                || self.link(session, &attached, Instant::now() + LINK_TIMEOUT).await.is_err()
            {
                return;
            }
            self.owed_links.remove(session, &attached);
        }
    }
}

impl OwedLinks {
    /// It replaces what was owed for an earlier put of the same chain.
    pub(super) fn insert(&self, session: &SessionId, attached: Attached) {
        if self.len.get() < MAX_UNLINKED {
            let mut by_session = self.by_session.borrow_mut();
            let earlier =
                by_session.entry(session.clone()).or_default().insert(attached.chain.clone(), attached);
            self.len.update(|len| len + usize::from(earlier.is_none()));
            self.has_any.notify_one();
        }
    }

    pub(in crate::sessions) fn of(&self, session: &SessionId) -> Vec<Attached> {
        self.by_session.borrow().get(session).into_iter().flat_map(|all| all.values()).cloned().collect()
    }

    fn remove(&self, session: &SessionId, attached: &Attached) {
        let mut by_session = self.by_session.borrow_mut();
        let Some(all) = by_session.get_mut(session) else { return };
        if all.get(&attached.chain) == Some(attached) {
            all.remove(&attached.chain);
            self.len.update(|len| len - 1);
        }
        if all.is_empty() {
            by_session.remove(session);
        }
    }
}
