//! Has a session written again if the drives have lost it while memory kept it, once it is used.
//!
//! Holders tell nobody what they evict. So a use has them asked, if they may have lost anything since the last look. It names
//! only the chunks that are new since then and the last one before those in each group: they evict a session from its tail.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{ChunkId, ChunkRef, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::{Held, SessionCopy};
use tensorkeel_protocol::disk::PING_INTERVAL;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Sessions;
use super::holdings::{Holdings, is_in_memory};
use super::unwritten::ARRIVAL_POLL;
use crate::store::Cached;

/// The least time between two looks for one session.
const PAUSE: Duration = Duration::from_secs(5);
/// It doubles up to this while each look finds a lack. Drives that cannot keep the sessions in use must not wear out on them.
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// The looks at the drives for this node's copies.
#[derive(Default)]
pub(super) struct Looks {
    last: RefCell<HashMap<SessionId, Look>>,
    due: RefCell<Vec<SessionId>>,
    has_due: Notify,
}

#[derive(Clone, Copy, Default)]
struct Look {
    next: Time,
    /// When the drives were last found to lack nothing.
    at: Time,
    pause: Duration,
    /// The drives had all up to this one.
    seen: Option<ChunkId>,
}

impl Looks {
    /// Its copy has gone.
    pub(super) fn forget(&self, session: &SessionId) {
        self.last.borrow_mut().remove(session);
    }
}

impl Holdings {
    /// An engine has used `session`, so the drives should have it.
    pub(super) fn keep_on_drives(&self, session: &SessionId) {
        let (now, mut last) = (self.clock.now(), self.looks.last.borrow_mut());
        if !self.store.disks().is_writer() || last.get(session).is_some_and(|it| now < it.next) {
            return;
        }
        last.entry(session.clone()).or_default().next = now + MAX_PAUSE;
        self.looks.due.borrow_mut().push(session.clone());
        self.looks.has_due.notify_one();
    }

    /// The chunks of `session` that are in memory, and that the drives are taken to have.
    ///
    /// Of those up to `seen`, it gives only the last in each group.
    fn taken_for_written(&self, session: &SessionId, seen: Option<ChunkId>) -> Vec<ChunkRef> {
        let (memory, has_budget) = (self.store.memory(), self.store.disks().has_budget());
        // What a budget has withheld is offered to it with the next append.
        let is_written = |it: &ChunkRef| {
            it.stripe.is_some()
                && memory.due_in(it.id).is_none()
                && !(has_budget && memory.is_unconfirmed(it.id))
        };
        let (mut chunks, mut sampled) = (Vec::new(), HashSet::default());
        self.with_copy(session, |copy| {
            for held @ Held { chunk, .. } in copy.chunks().iter().rev() {
                if !sampled.contains(&chunk.stripe) && is_in_memory(held) && is_written(chunk) {
                    sampled.extend((Some(chunk.id) == seen || !sampled.is_empty()).then_some(chunk.stripe));
                    chunks.push(*chunk);
                }
            }
        });
        chunks.reverse();
        chunks
    }
}

impl Sessions {
    /// It runs as long as the node.
    pub(super) async fn look_at_drives(self: Rc<Self>) {
        loop {
            self.holdings.looks.has_due.notified().await;
            for session in self.holdings.looks.due.take() {
                spawn_local(self.clone().rewrite_if_lost(session));
            }
        }
    }

    async fn rewrite_if_lost(self: Rc<Self>, session: SessionId) {
        let (holdings, store) = (&self.holdings, &self.holdings.store);
        let is_arriving = |copy: &SessionCopy<Cached>| {
            copy.chunks().iter().any(|held| !is_in_memory(held) && store.is_fetching(held.chunk.id))
        };
        while holdings.with_copy(&session, is_arriving) == Some(true) {
            sleep(ARRIVAL_POLL).await;
        }
        let Some(Look { pause, seen, at, .. }) = holdings.looks.last.borrow().get(&session).copied() else {
            return;
        };
        let sample = holdings.taken_for_written(&session, seen);
        let doubtful = store.disks().doubtful_since(&sample, at);
        let (pause, seen, at) = if !sample.is_empty() && doubtful.is_empty() {
            (PING_INTERVAL, seen, at)
        } else if let Some(at) = store.disks().seem_to_have(&doubtful).await {
            (PAUSE, sample.last().map(|it| it.id), at)
        } else if let Some(lacking) = store.disks().lost(&holdings.taken_for_written(&session, None)).await {
            lacking.iter().for_each(|it| store.memory().set_on_disk(it.id, false));
            self.backfill(&session);
            ((2 * pause).clamp(PAUSE, MAX_PAUSE), None, at)
        } else {
            (PAUSE, seen, at)
        };
        match holdings.with_copy(&session, |_| ()) {
            Some(()) => {
                _ = holdings
                    .looks
                    .last
                    .borrow_mut()
                    .insert(session, Look { next: self.now() + pause, pause, seen, at })
            }
            None => holdings.looks.forget(&session),
        }
    }
}
