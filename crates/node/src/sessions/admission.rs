//! Has a turn wait for its ticket before it pins or fetches anything.
//!
//! The calls of one session share a ticket, which lasts for as long as the session is in use. Every wait has a bound,
//! after which the turn goes ahead as if there were room.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::SessionId;
use tensorkeel_protocol::residency::Demand;
use tokio::time::Instant;

use super::holdings::{Holdings, InUse, is_resident};
use crate::store::{Purpose, Ticket};

/// The longest wait for others' fetches,
const FETCH_WAIT: Duration = Duration::from_secs(5);
/// and for their views.
const VIEW_WAIT: Duration = Duration::from_secs(2);

/// One call's share of its session's ticket. The fetch counts as ended once all of them have been dropped.
pub(super) struct Fetching {
    ticket: Rc<Ticket>,
    /// How many blocks follow the first that is absent.
    at_stake: u32,
    _in_use: InUse,
}

impl Holdings {
    /// Queues a call that will gather the first `blocks` blocks of the local copy.
    pub(super) fn enter(self: &Rc<Self>, session: &SessionId, blocks: u32) -> Fetching {
        let (mut demand, mut at_stake) = (Demand { bytes: 0, absent_bytes: 0 }, 0);
        self.with_copy(session, |copy| {
            for (chunk, held) in copy.prefix(blocks).zip(copy.chunks()) {
                demand.bytes += u64::from(chunk.bytes);
                demand.absent_bytes += if is_resident(held) { 0 } else { chunk.bytes.into() };
                at_stake += if demand.absent_bytes > 0 { chunk.blocks } else { 0 };
            }
        });
        let in_use = InUse::new(self, session);
        Fetching { ticket: in_use.ticket(|| self.store.memory().ticket(demand)), at_stake, _in_use: in_use }
    }

    /// Waits until that call may go on. Its purpose then leaves only the time that its fetch is still worth.
    pub(super) async fn admit(&self, call: &Fetching, purpose: Purpose, deadline: Instant) -> Purpose {
        if !call.is_waiting() {
            return purpose;
        }
        let now = Instant::now();
        let within = |limit: Duration| now + limit.min(deadline.saturating_duration_since(now) / 2);
        let ahead = call.ticket.absent_bytes_ahead();
        let (mut until, mut purpose) =
            (within(if ahead.is_some() { FETCH_WAIT } else { VIEW_WAIT }), purpose);
        if let Purpose::LimitedTurn(limit, latest) = &mut purpose {
            *latest = (now + limit.worth(call.at_stake)).min(*latest);
            match ahead {
                Some(bytes) if now + self.store.time_to_fetch(bytes) >= *latest => {
                    call.ticket.fetched();
                    (until, *latest) = (within(VIEW_WAIT), now);
                }
                Some(_) => until = *latest,
                None => {}
            }
        }
        Box::pin(call.ticket.wait(until)).await;
        purpose
    }
}

impl Fetching {
    pub(super) fn is_waiting(&self) -> bool {
        self.ticket.is_waiting()
    }
}

impl Drop for Fetching {
    fn drop(&mut self) {
        // The other is that of the session's users.
        if Rc::strong_count(&self.ticket) == 2 {
            self.ticket.fetched();
        }
    }
}
