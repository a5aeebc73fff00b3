//! A turn's place among those in flight. [`Admission`] decides.

use std::rc::Rc;

use tensorkeel_protocol::Time;
use tensorkeel_protocol::residency::{Admission, Demand, TicketId};
use tokio::time::{Instant, timeout_at};

use super::Memory;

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

    fn change_admission<T>(&self, change: impl FnOnce(&mut Admission, Time) -> T) -> T {
        let admission = &mut self.residency.borrow_mut().admission;
        if admission.has_waiters() {
            self.admission_changed.notify_waiters();
        }
        change(admission, self.clock.now())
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

    /// Waits to be let in, but no longer than `until`.
    pub(crate) async fn wait(&self, until: Instant) {
        let Memory { residency, clock, admission_changed, .. } = &*self.memory;
        while Instant::now() < until {
            let due = residency.borrow_mut().admission.poll(clock.now());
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

    /// See [`Admission::time_out`].
    pub(crate) fn time_out(&self) {
        self.memory.change_admission(|it, _| it.time_out(self.id));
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
