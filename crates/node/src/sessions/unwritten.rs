//! Takes over what a session's former homes had yet to do for the drives.
//!
//! A node that serves a chunk says whether it has seen that on the drives. A new home has the others looked for, and
//! written if they do not turn up. So it need not know whether a former home has died.
//! The end that a write budget withholds passes on in the same way, and is written once its session has grown past it.

use std::collections::BTreeSet;
use std::iter::repeat;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, SessionId, Stamp, Stripe};
use tensorkeel_protocol::copies::{Held, SessionCopy};
use tensorkeel_protocol::disk::Reference;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Sessions;
use super::holdings::{Holdings, is_in_memory, resident};
use crate::store::Cached;

/// How often it looks whether the session's chunks have arrived.
pub(super) const ARRIVAL_POLL: Duration = Duration::from_millis(200);
/// A failed write is repeated after this, and then ever later.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = FIRST_PAUSE.saturating_mul(4);
/// A write is part of a use of its session here that was no longer ago. The shard has heard of an earlier one.
const RECENT: Duration = Duration::from_secs(60);

impl Sessions {
    /// A write for `session` may have failed. What the drives lack is offered again for as long as it is in memory.
    pub(super) fn repeat_writes(self: &Rc<Self>, session: &SessionId) {
        if !self.holdings.unwritten.borrow_mut().insert(session.clone()) {
            return;
        }
        let (this, session, mut pause) = (self.clone(), session.clone(), FIRST_PAUSE);
        spawn_local(async move {
            loop {
                sleep(pause).await;
                let stripes = this.owed_stripes(&session);
                if stripes.is_empty() {
                    break;
                }
                if stripes.into_iter().any(|it| this.holdings.store.disks().takes_writes(it)) {
                    this.backfill(&session);
                }
                pause = MAX_PAUSE.min(2 * pause);
            }
            this.holdings.unwritten.borrow_mut().remove(&session);
        });
    }

    /// A stop cannot wait for those pauses.
    pub(crate) fn repeat_writes_now(self: &Rc<Self>) {
        self.holdings.unwritten.take().iter().for_each(|session| _ = self.backfill(session));
    }

    /// Those of the chunks of `session` that are in memory, and may not be on the drives.
    fn owed_stripes(&self, session: &SessionId) -> BTreeSet<Stripe> {
        let is_owed = |held: &&Held<Cached>| {
            is_in_memory(held) && self.holdings.store.memory().is_unconfirmed(held.chunk.id)
        };
        let owed = self.holdings.with_copy(session, |copy| {
            copy.chunks().iter().filter(is_owed).filter_map(|held| held.chunk.stripe).collect()
        });
        owed.unwrap_or_default()
    }

    /// `session` may just have become at home here, and been fetched.
    pub(super) fn backfill_if_gained(self: &Rc<Self>, session: &SessionId) {
        if self.holdings.gained.borrow_mut().remove(session) && self.backfill(session) {
            let (this, session) = (self.clone(), session.clone());
            spawn_local(async move {
                while this.backfill(&session) {
                    sleep(ARRIVAL_POLL).await;
                }
            });
        }
    }

    /// Returns whether some of its chunks are still on their way here.
    pub(super) fn backfill(self: &Rc<Self>, session: &SessionId) -> bool {
        let (store, mut unconfirmed) = (&self.holdings.store, Vec::new());
        let is_fetching = self.holdings.with_copy(session, |copy| {
            let (mut position, stamp) = (0, copy.last_reply());
            let stripe = copy.chunks().iter().rev().find_map(|it| it.chunk.stripe);
            let (mut later_bytes, end_bytes) =
                (bytes_in(copy.chunks().iter().map(|it| it.chunk)), store.disks().end_bytes(stripe));
            for held in copy.chunks() {
                let chunk = resident(held).filter(|_| held.chunk.stripe.is_some());
                self.replace_if_part(session, held.chunk, chunk.as_ref());
                later_bytes -= u64::from(held.chunk.bytes);
                let is_due = later_bytes >= end_bytes || held.chunk.is_state;
                if chunk.is_some() && is_due && held.bytes.as_ref().is_some_and(Cached::take_unconfirmed) {
                    unconfirmed.push((held.chunk, Reference { session: session.clone(), stamp, position }));
                }
                position += held.chunk.blocks;
            }
            copy.chunks().iter().any(|held| !is_in_memory(held) && store.is_fetching(held.chunk.id))
        });
        let is_used = |copy: &SessionCopy<Cached>| copy.usage(self.now()).is_some_and(|it| it.ago < RECENT);
        store.disks().backfill(session, unconfirmed, self.holdings.with_copy(session, is_used) == Some(true));
        is_fetching == Some(true)
    }
}

impl Holdings {
    /// Offers a write budget the chunks that are `new` at position `at`, after those that it has withheld before.
    pub(super) fn spend_budget(&self, session: &SessionId, stamp: Stamp, at: u32, new: &[ChunkRef]) {
        if !self.store.disks().has_budget() || new.is_empty() {
            return;
        }
        // The writer cannot read a packed chunk. That stays unconfirmed, and is offered after the next resolve.
        let is_withheld = |held: &Held<Cached>| {
            self.store.memory().is_unconfirmed(held.chunk.id) && resident(held).is_some()
        };
        let earlier = self.with_copy(session, |copy| {
            Vec::from_iter(copy.prefix(at).zip(copy.chunks().iter().map(is_withheld)))
        });
        let (earlier, are_withheld): (Vec<_>, Vec<_>) = earlier.into_iter().flatten().unzip();
        let new_bytes = bytes_in(new.iter().copied());
        let bytes = bytes_in(earlier.iter().copied()) + new_bytes;
        let all = Reference::to_each(session, stamp, 0, &earlier)
            .chain(Reference::to_each(session, stamp, at, new));
        let (mut offered, mut later_bytes) = (Vec::new(), bytes);
        for ((chunk, reference), is_unwritten) in all.zip(are_withheld.into_iter().chain(repeat(true))) {
            later_bytes -= u64::from(chunk.bytes);
            if is_unwritten && chunk.stripe.is_some() && !chunk.is_state {
                offered.push((chunk, reference, later_bytes));
            }
        }
        self.store.disks().write_within_budget(offered, bytes, new_bytes);
    }
}

fn bytes_in(chunks: impl Iterator<Item = ChunkRef>) -> u64 {
    chunks.map(|chunk| u64::from(chunk.bytes)).sum()
}

pub(super) fn has_stripes(copy: &SessionCopy<Cached>) -> bool {
    copy.chunks().iter().any(|held| held.chunk.stripe.is_some())
}
