//! A turn's place among those in flight. [`Admission`] decides.

use std::rc::Rc;

use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{Admission, Demand, TicketId};
use tokio::time::{Instant, timeout_at};

use super::Memory;
use crate::waits::{self, Cause};

/// It waits to be let in, or counts against those that do, until it is dropped.
pub(crate) struct Ticket {
    memory: Rc<Memory>,
    id: TicketId,
}

impl Memory {
    /// See [`Admission::enter`].
    pub(crate) fn ticket(self: &Rc<Self>, session_bytes: u64, demand: Demand) -> Ticket {
        Ticket {
            memory: self.clone(),
            id: self.change_admission(|it, now| it.enter(now, session_bytes, demand)),
        }
    }

    /// See [`Admission::note_view`].
    pub(crate) fn note_view(self: &Rc<Self>, bytes: u64) -> Ticket {
        let id = self.residency.borrow_mut().admission.note_view(self.clock.now(), bytes);
        Ticket { memory: self.clone(), id }
    }

    /// Waits while [views are held back](super::Residency::holds_views_back), but no longer than `until`.
    pub(crate) async fn yield_to_reservations(&self, until: Instant) {
        while self.holds_views_back() && timeout_at(until, self.views_may_follow.notified()).await.is_ok() {}
    }

    pub(crate) fn holds_views_back(&self) -> bool {
        self.residency.borrow().holds_views_back()
    }

    /// Waits until a put of `bytes` may reserve them, but for no more than half of its time.
    ///
    /// See [`Admission::enter_put`].
    pub(crate) async fn admit_put(self: &Rc<Self>, bytes: u64, deadline: Instant) -> Result<Option<Ticket>> {
        let Some(id) = self.change_admission(|it, now| it.enter_put(now, bytes)) else { return Ok(None) };
        let (ticket, now) = (Ticket { memory: self.clone(), id }, Instant::now());
        ticket.wait(now + deadline.saturating_duration_since(now) / 2).await;
        ticket.time_out()?;
        Ok(Some(ticket))
    }

    /// See [`Admission::is_overloaded`].
    pub(crate) fn is_overloaded(&self) -> bool {
        self.residency.borrow().admission.is_overloaded(self.clock.now())
    }

    /// What to tell a put that has found no room. `Full` would have its caller try again, and so add to the overload.
    pub(crate) fn shed_if_overloaded(&self, error: Error) -> Error {
        if matches!(error, Error::Full(_)) && self.is_overloaded() { Error::shed() } else { error }
    }

    /// See [`Admission::keeps_puts_waiting`].
    pub(crate) fn keeps_puts_waiting(&self) -> bool {
        self.residency.borrow().admission.keeps_puts_waiting(self.clock.now())
    }

    /// See [`Admission::has_waiters`].
    pub(crate) fn keeps_turns_waiting(&self) -> bool {
        self.residency.borrow().admission.has_waiters()
    }

    /// See [`Admission::set_writing_bytes`].
    pub(crate) fn set_writing_bytes(&self, bytes: u64) {
        self.change_admission(|it, _| it.set_writing_bytes(bytes));
    }

    fn change_admission<T>(&self, change: impl FnOnce(&mut Admission, Time) -> T) -> T {
        let (mut residency, now) = (self.residency.borrow_mut(), self.clock.now());
        let admission = residency.admission_at(now);
        if admission.has_waiters() {
            self.admission_changed.notify_waiters();
        }
        change(admission, now)
    }
}

impl Ticket {
    pub(crate) fn is_waiting(&self) -> bool {
        self.memory.residency.borrow().admission.is_waiting(self.id)
    }

    /// See [`Admission::absent_bytes_ahead`].
    pub(crate) fn absent_bytes_ahead(&self) -> Option<u64> {
        self.memory.residency.borrow().admission.absent_bytes_ahead(self.id)
    }

    /// See [`Admission::is_held_by_views`].
    pub(crate) fn is_held_by_views(&self) -> bool {
        self.memory.residency.borrow().admission.is_held_by_views()
    }

    /// See [`Admission::is_held_by_engines`].
    pub(crate) fn is_held_by_engines(&self) -> bool {
        self.memory.residency.borrow().admission.is_held_by_engines()
    }

    /// Waits to be let in, but no longer than `until`.
    pub(crate) async fn wait(&self, until: Instant) {
        let _wait = waits::begin(Cause::FetchQueue, None);
        let Memory { residency, clock, admission_changed, .. } = &*self.memory;
        while Instant::now() < until {
            let now = clock.now();
            let due = residency.borrow_mut().admission_at(now).poll(now);
            if !self.is_waiting() {
                return;
            }
            let due = due.map_or(until, |due| until.min(clock.instant(due)));
            drop(timeout_at(due, admission_changed.notified()).await);
        }
    }

    /// See [`Admission::bytes`].
    pub(crate) fn bytes(&self) -> Option<u64> {
        self.memory.residency.borrow().admission.bytes(self.id)
    }

    /// See [`Admission::pass_fetches`].
    pub(crate) fn pass_fetches(&self) {
        self.memory.change_admission(|it, _| it.pass_fetches(self.id));
    }

    /// See [`Admission::mark_overdue`].
    pub(crate) fn mark_overdue(&self) {
        self.memory.change_admission(|it, _| it.mark_overdue(self.id));
    }

    /// Ends its wait, with `Full` unless it is let in. See [`Admission::time_out`].
    pub(crate) fn time_out(&self) -> Result<()> {
        self.memory.change_admission(|it, _| it.time_out(self.id));
        match self.is_waiting() {
            true => Err(Error::Full("other turns are using all of this node's memory".into())),
            false => Ok(()),
        }
    }

    /// See [`Admission::resume`].
    pub(crate) fn resume(&self) {
        self.memory.change_admission(|it, _| it.resume(self.id));
    }

    /// See [`Admission::fetched`].
    pub(crate) fn fetched(&self) {
        self.memory.change_admission(|it, now| it.fetched(now, self.id));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.memory.change_admission(|it, now| it.leave(now, self.id));
    }
}
