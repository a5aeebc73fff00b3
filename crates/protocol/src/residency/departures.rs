//! What a conversation that changes hosts has taken along already.
//!
//! Its former host answers for all of it until the new one has the last block. That takes a second if it is long, and the
//! router may send another here meanwhile. The order of use would then evict its end, which is the part still to be sent.
//! So what has been delivered goes before any other only copy, and a reservation waits for the next delivery.
//! A chain may only have been read. Its reader [keeps it](Table::note_received) like an only copy all the same.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::SessionId;

use super::table::{Entry, EntryId, Payload, Table};
use crate::Time;

/// For so long after its delivery, a chunk's receiver is trusted to have it.
pub const DELIVERY_LIFETIME: Duration = Duration::from_secs(4);
/// A departure has ended or stalled once nothing has been delivered for so long.
const GAP: Duration = Duration::from_millis(200);

/// The only copies that have lately been sent to a turn on another node.
#[derive(Default)]
pub(super) struct Departures {
    /// Each with its last use, which shows whether it has been used since, or its number given to another.
    delivered: VecDeque<(Time, EntryId, u64)>,
    last: Option<(Time, Arc<SessionId>)>,
}

impl Departures {
    pub(super) fn delivered<P: Payload, T>(&mut self, at: Time, id: EntryId, entry: &Entry<P, T>) {
        while self.delivered.pop_front_if(|(then, ..)| at.since(*then) >= DELIVERY_LIFETIME).is_some() {}
        if let Some(session) = entry.session().filter(|_| may_go(entry) && entry.last_use() > 0) {
            self.delivered.push_back((at, id, entry.last_use()));
            self.last = Some((at, session.clone()));
        }
    }

    /// The earliest of them that the caller `may_evict`.
    pub(super) fn next<P: Payload, T>(
        &mut self,
        now: Time,
        table: &Table<P, T>,
        may_evict: impl Fn(EntryId, &Entry<P, T>) -> bool,
    ) -> Option<EntryId> {
        let stands = |&(at, id, last_use): &(Time, EntryId, u64)| {
            now.since(at) < DELIVERY_LIFETIME
                && table.try_get(id).is_some_and(|entry| entry.last_use() == last_use && may_go(entry))
        };
        while self.delivered.pop_front_if(|it| !stands(it)).is_some() {}
        self.delivered.iter().filter(|it| stands(it)).map(|it| it.1).find(|id| may_evict(*id, table.get(*id)))
    }

    /// Whether the entry is a chain's that has been delivered, and not used since.
    pub(super) fn has<P: Payload, T>(&self, id: EntryId, entry: &Entry<P, T>) -> bool {
        entry.was_put()
            && self.delivered.iter().any(|&(_, known, last_use)| (known, last_use) == (id, entry.last_use()))
    }

    /// The session that is leaving, and until when its next delivery is due.
    pub(super) fn under_way(&self, now: Time) -> Option<(&SessionId, Time)> {
        let (at, session) = self.last.as_ref()?;
        (now < *at + GAP).then_some((session, *at + GAP))
    }
}

/// A chunk that another named session lists too has not left with this one. A conversation by keys may have several chains.
fn may_go<P: Payload, T>(entry: &Entry<P, T>) -> bool {
    entry.is_only_copy() && !entry.is_unwritten() && (entry.was_put() || entry.references() == 1)
}
