//! Takes over what a session's former homes had yet to do for the drives.
//!
//! A node that serves a chunk says whether it has seen that on the drives. A new home has the others looked for, and
//! written if they do not turn up. So it need not know whether a former home has died.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::SessionId;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::disk::Reference;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Sessions;
use super::holdings::{is_resident, resident};
use crate::store::Cached;

/// How often it looks whether the session's chunks have arrived.
const ARRIVAL_POLL: Duration = Duration::from_millis(200);

impl Sessions {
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
    fn backfill(self: &Rc<Self>, session: &SessionId) -> bool {
        let (store, mut unconfirmed) = (&self.holdings.store, Vec::new());
        let is_fetching = self.holdings.with_copy(session, |copy| {
            let (mut position, stamp) = (0, copy.last_reply());
            for held in copy.chunks() {
                let chunk = resident(held).filter(|_| held.chunk.stripe.is_some());
                self.replace_if_part(session, held.chunk, chunk.as_ref());
                if chunk.is_some() && held.bytes.as_ref().is_some_and(Cached::take_unconfirmed) {
                    unconfirmed.push((held.chunk, Reference { session: session.clone(), stamp, position }));
                }
                position += held.chunk.blocks;
            }
            copy.chunks().iter().any(|held| !is_resident(held) && store.is_fetching(held.chunk.id))
        });
        store.disks().backfill(session, unconfirmed);
        is_fetching == Some(true)
    }
}

pub(super) fn has_stripes(copy: &SessionCopy<Cached>) -> bool {
    copy.chunks().iter().any(|held| held.chunk.stripe.is_some())
}
