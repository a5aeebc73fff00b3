//! Has a turn wait for its ticket before it pins or fetches anything.
//!
//! The calls of one session share its tickets, which last for as long as it is in use. Every wait has a bound.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{Result, SessionId};
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::residency::Demand;
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{Holdings, InUse, is_in_memory};
use crate::engines::{Place, Places};
use crate::store::{Cached, Purpose, Ticket};

/// The longest wait for others' fetches,
const FETCH_WAIT: Duration = Duration::from_secs(4);
/// and for their views, if the caller has a limit. Any other waits for half of its time.
const VIEW_WAIT: Duration = Duration::from_secs(2);
/// One that has waited for fetches still waits this long for views.
const LEAST_VIEW_WAIT: Duration = Duration::from_millis(500);
/// A search that lacks less than this fraction of its chain adds little.
const LITTLE_DIVISOR: u64 = 8;

/// A ticket of a session.
pub(super) struct SharedTicket {
    pub(super) ticket: Ticket,
    /// How many calls have yet to end their fetch under it.
    fetching_calls: Cell<usize>,
}

/// One call's share of its session's ticket. The fetch counts as ended once all of them have been dropped.
pub(crate) struct Fetching {
    shared: Rc<SharedTicket>,
    /// How many blocks follow the first that is absent.
    at_stake: u32,
    had_copy: bool,
    in_use: InUse,
}

impl Sessions {
    /// Queues a search by keys that will fetch from `chain`. The ticket lasts while the use does.
    ///
    /// Later chains may take it on to so many `blocks`, which count as being like those of this one.
    ///
    /// One that adds little to what is here or on its way does not queue, just as one that finds everything here does not.
    /// The requests of a conversation would otherwise each count all of it, and wait for each other's views.
    pub(crate) fn enter_search(&self, chain: &SessionId, blocks: u32) -> (Fetching, InUse) {
        let further = |copy: &SessionCopy<Cached>| {
            let len = copy.handle().len;
            copy.listed_bytes() / u64::from(len.max(1)) * u64::from(blocks.saturating_sub(len))
        };
        let further_bytes = self.holdings.with_copy(chain, further).unwrap_or(0);
        let adds_little = |copy: &SessionCopy<Cached>| {
            let lacking = copy.chunks().iter().filter(|held| !self.holdings.may_have(held));
            let lacking_bytes = further_bytes + lacking.map(|held| u64::from(held.chunk.bytes)).sum::<u64>();
            lacking_bytes < copy.listed_bytes() / LITTLE_DIVISOR
        };
        let (adds_little, in_use) =
            (self.holdings.with_copy(chain, adds_little) == Some(true), InUse::new(&self.holdings, chain));
        let ticket = if adds_little { InUse::pass } else { InUse::ticket };
        (self.holdings.enter_with(chain, u32::MAX, further_bytes, ticket), in_use)
    }

    /// Waits until that search may fetch, which may be never: the caller must bound this by `deadline`.
    ///
    /// One with a limit goes on when its time is up, and fetches what is still worth it. Any other would overfill
    /// memory, so after half of its time it goes first instead. It is `None` if views have kept it out to the end.
    pub(crate) async fn admit_search(
        &self,
        call: &Fetching,
        purpose: Purpose,
        deadline: Instant,
    ) -> Option<Purpose> {
        let ticket = &call.shared.ticket;
        if purpose != Purpose::Turn || !ticket.is_waiting() {
            return Some(self.holdings.admit(call, purpose, deadline).await.unwrap_or(purpose));
        }
        let began = Instant::now();
        let eighths = |count: u32| began + deadline.saturating_duration_since(began) / 8 * count;
        Box::pin(ticket.wait(eighths(4))).await;
        ticket.mark_overdue();
        Box::pin(ticket.wait(eighths(5))).await;
        if ticket.time_out().is_err() {
            Box::pin(ticket.wait(eighths(7))).await;
            if ticket.is_waiting() && ticket.is_held_by_engines() {
                return None;
            }
            Box::pin(ticket.wait(deadline)).await;
        }
        // Fetches that outlast its timeout are no different from its own doing so.
        if ticket.is_waiting() { std::future::pending().await } else { Some(purpose) }
    }

    /// A drain or a policy may have taken the copy of `call` away while that waited to be let in.
    pub(crate) async fn list_if_handed_over(&self, call: &Fetching, deadline: Instant) {
        if call.had_copy && self.role(&call.in_use.session).is_none() {
            Box::pin(self.list_again(&call.in_use.session, deadline)).await;
        }
    }
}

impl Holdings {
    /// Queues a call that will gather the first `blocks` blocks of the local copy.
    pub(super) fn enter(self: &Rc<Self>, session: &SessionId, blocks: u32) -> Fetching {
        self.enter_with(session, blocks, 0, InUse::ticket)
    }

    fn enter_with(
        self: &Rc<Self>,
        session: &SessionId,
        blocks: u32,
        further_bytes: u64,
        ticket: fn(&InUse, Demand) -> Rc<SharedTicket>,
    ) -> Fetching {
        let (mut demand, mut at_stake) = (Demand { bytes: further_bytes, absent_bytes: 0 }, 0);
        let copy = self.with_copy(session, |copy| {
            for (chunk, held) in copy.prefix(blocks).zip(copy.chunks()) {
                demand.bytes += u64::from(chunk.bytes);
                demand.absent_bytes += if is_in_memory(held) { 0 } else { chunk.bytes.into() };
                at_stake += if demand.absent_bytes > 0 { chunk.blocks } else { 0 };
            }
        });
        let in_use = InUse::new(self, session);
        let shared = ticket(&in_use, demand);
        shared.fetching_calls.update(|calls| calls + 1);
        Fetching { shared, at_stake, had_copy: copy.is_some(), in_use }
    }

    /// Has that call take one of `places` if it will wait for any of the first `blocks` blocks, since it then holds a
    /// reference for each chunk all the while. One with a limit goes on without a place when that is up.
    pub(super) async fn take_place<'a>(
        &self,
        places: &'a Places,
        call: &Fetching,
        (session, blocks): (&SessionId, u32),
        purpose: &mut Purpose,
        deadline: Instant,
    ) -> Result<Option<Place<'a>>> {
        let lacks_any = || {
            self.with_copy(session, |copy| {
                copy.prefix(blocks).zip(copy.chunks()).any(|(_, it)| !is_in_memory(it))
            })
        };
        if call.at_stake == 0 || lacks_any() != Some(true) {
            return Ok(None);
        }
        match (places.try_take(session), purpose) {
            (Some(place), _) => Ok(Some(place)),
            (None, Purpose::LimitedTurn(limit, latest)) => {
                let now = Instant::now();
                *latest = now + limit.worth(call.at_stake).min(latest.saturating_duration_since(now));
                Ok(Box::pin(places.take(session, *latest)).await.ok())
            }
            (None, _) => Box::pin(places.take(session, deadline)).await.map(Some),
        }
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
        let (ticket, began) = (&call.shared.ticket, Instant::now());
        let within = |limit: Duration| began + limit.min(deadline.saturating_duration_since(began) / 2);
        let (ahead, mut until) = (ticket.absent_bytes_ahead(), within(FETCH_WAIT));
        if let Purpose::LimitedTurn(limit, latest) = &mut purpose {
            if let Some(bytes) = ahead.filter(|_| !ticket.is_held_by_views()) {
                let due = began + limit.worth(call.at_stake).min(latest.saturating_duration_since(began));
                *latest = if began + self.store.time_to_fetch(bytes) < due { due } else { began };
            }
            until = until.min(*latest);
        }
        if ahead.is_some() {
            Box::pin(ticket.wait(until)).await;
            ticket.pass_fetches();
        }
        let limit = match purpose {
            Purpose::Turn => Duration::MAX,
            _ => VIEW_WAIT.max(began.elapsed() + LEAST_VIEW_WAIT),
        };
        Box::pin(ticket.wait(within(limit))).await;
        ticket.time_out().map(|()| purpose)
    }
}

impl SharedTicket {
    pub(super) fn new(ticket: Ticket) -> Rc<Self> {
        Rc::new(Self { ticket, fetching_calls: Cell::new(0) })
    }
}

impl Fetching {
    pub(crate) fn is_waiting(&self) -> bool {
        self.shared.ticket.is_waiting()
    }
}

impl Drop for Fetching {
    fn drop(&mut self) {
        let SharedTicket { ticket, fetching_calls } = &*self.shared;
        fetching_calls.update(|calls| calls - 1);
        if fetching_calls.get() == 0 {
            ticket.fetched();
        }
    }
}
