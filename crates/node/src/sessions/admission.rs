//! Has a turn wait for its ticket before it pins or fetches anything.
//!
//! The calls of one session share its tickets, which last for as long as it is in use. Every wait has a bound.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::residency::Demand;
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{Holdings, InUse, is_resident};
use crate::store::{Purpose, Ticket};

/// The longest wait for others' fetches,
const FETCH_WAIT: Duration = Duration::from_secs(4);
/// and for their views.
const VIEW_WAIT: Duration = Duration::from_secs(2);
/// One that has waited for fetches still waits this long for views.
const LEAST_VIEW_WAIT: Duration = Duration::from_millis(500);

/// One call's share of its session's ticket. The fetch counts as ended once all of them have been dropped.
pub(crate) struct Fetching {
    ticket: Rc<Ticket>,
    /// How many blocks follow the first that is absent.
    at_stake: u32,
    _in_use: InUse,
}

impl Sessions {
    /// Waits until a search by keys may fetch from `chain`. One whose time is up goes on, since it cannot be refused.
    ///
    /// The ticket lasts while the use does.
    pub(crate) async fn admit_search(
        &self,
        chain: &SessionId,
        purpose: &mut Purpose,
        deadline: Instant,
    ) -> (Fetching, InUse) {
        let call = self.holdings.enter(chain, u32::MAX);
        *purpose = self.holdings.admit(&call, *purpose, deadline).await.unwrap_or(*purpose);
        (call, InUse::new(&self.holdings, chain))
    }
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
        Fetching { ticket: in_use.ticket(demand), at_stake, _in_use: in_use }
    }

    /// Waits until that call may go on. Its purpose then leaves only the time that its fetch is still worth.
    pub(super) async fn admit(
        &self,
        call: &Fetching,
        mut purpose: Purpose,
        deadline: Instant,
    ) -> Result<Purpose> {
        if !call.is_waiting() {
            return Ok(purpose);
        }
        let (ticket, began) = (&call.ticket, Instant::now());
        let within = |limit: Duration| began + limit.min(deadline.saturating_duration_since(began) / 2);
        let (ahead, mut until) = (ticket.absent_bytes_ahead(), within(FETCH_WAIT));
        if let Purpose::LimitedTurn(limit, latest) = &mut purpose {
            if let Some(bytes) = ahead.filter(|_| !ticket.is_held_by_views()) {
                let due = (began + limit.worth(call.at_stake)).min(*latest);
                *latest = if began + self.store.time_to_fetch(bytes) < due { due } else { began };
            }
            until = until.min(*latest);
        }
        if ahead.is_some() {
            Box::pin(ticket.wait(until)).await;
            ticket.pass_fetches();
        }
        Box::pin(ticket.wait(within(VIEW_WAIT.max(began.elapsed() + LEAST_VIEW_WAIT)))).await;
        ticket.time_out();
        match ticket.is_waiting() {
            true => Err(Error::Full("other turns are using all of this node's memory".into())),
            false => Ok(purpose),
        }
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
