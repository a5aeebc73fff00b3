//! Drives one engine's [`shedding::Gate`]: has its calls wait for a seat, or tells them that they are shed.
//!
//! Only calls that make other nodes work come here. While few are under way, that costs a counter and no timer.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tensorkeel_core::engine::{Answer, Rank, Response};
use tensorkeel_protocol::shedding::{self, Entry};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::outbox::Outbox;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::waits::{self, Cause};

/// A call that waits leaves this fraction of its time for its work, or for its refusal to arrive.
const LAST_DIVISOR: u32 = 4;

pub(crate) struct Gate {
    machine: RefCell<shedding::Gate<oneshot::Sender<Option<Seat>>>>,
    outbox: Rc<Outbox>,
    clock: Clock,
    is_ticking: Cell<bool>,
    /// Calls that have been given a seat and have yet to start. A later call of their session must not overtake them.
    starting: Cell<usize>,
}

/// Lasts for as long as its call is under way.
pub(crate) struct Seat {
    gate: Rc<Gate>,
    seat: Option<shedding::Seat>,
    is_starting: bool,
}

/// The call may not start.
pub(crate) enum Refusal {
    /// Not yet. Call [`Gate::wait`].
    MustWait,
    Shed,
}

impl Gate {
    pub(super) fn new(outbox: Rc<Outbox>) -> Rc<Self> {
        let (machine, is_ticking, starting) = Default::default();
        Rc::new(Self { machine, outbox, clock: Clock::start(), is_ticking, starting })
    }

    /// A seat, or `None` if the call is shed.
    pub(crate) async fn enter(
        self: &Rc<Self>,
        directory: &Rc<Directory>,
        rank: Rank,
        deadline: Instant,
    ) -> Option<Seat> {
        match self.try_enter(directory, rank) {
            Ok(seat) => Some(seat),
            Err(Refusal::MustWait) => Box::pin(self.wait(rank, deadline)).await,
            Err(Refusal::Shed) => None,
        }
    }

    pub(crate) fn try_enter(self: &Rc<Self>, directory: &Rc<Directory>, rank: Rank) -> Result<Seat, Refusal> {
        let mut machine = self.machine.borrow_mut();
        let entry = machine.enter(rank, self.starting.get() == 0);
        if (entry == Entry::MustWait || !machine.is_idle()) && !self.is_ticking.replace(true) {
            machine.wake(self.clock.now(), directory.round_trips());
            spawn_local(self.clone().tick(directory.clone()));
        }
        match entry {
            Entry::Seated(seat) => Ok(Seat { gate: self.clone(), seat: Some(seat), is_starting: false }),
            Entry::MustWait => Err(Refusal::MustWait),
            Entry::Shed => Err(Refusal::Shed),
        }
    }

    /// Call it at once after [`Refusal::MustWait`].
    pub(crate) async fn wait(self: &Rc<Self>, rank: Rank, deadline: Instant) -> Option<Seat> {
        let _wait = waits::begin(Cause::EngineQueue, None);
        let (now, (waker, verdict)) = (Instant::now(), oneshot::channel());
        let id = self.machine.borrow_mut().queue(self.clock.time(now), rank, waker);
        let until = deadline - deadline.saturating_duration_since(now) / LAST_DIVISOR;
        let Ok(verdict) = timeout_at(until, verdict).await else {
            self.machine.borrow_mut().withdraw(id);
            return None;
        };
        let mut seat = verdict.ok()??;
        seat.start();
        self.wake_waiting();
        Some(seat)
    }

    pub(super) fn turns_wait(&self, turns: u32) {
        self.machine.borrow_mut().turns_wait(self.clock.now(), turns as usize);
    }

    fn wake_waiting(self: &Rc<Self>) {
        while let Some((waker, verdict)) = { self.machine.borrow_mut().poll_verdict() } {
            if waker.is_closed() {
                // Dropping its `Seat` would come back here, once for each such call.
                verdict.into_iter().for_each(|seat| self.machine.borrow_mut().leave(seat));
                continue;
            }
            self.starting.update(|calls| calls + usize::from(verdict.is_some()));
            drop(waker.send(verdict.map(|seat| Seat {
                gate: self.clone(),
                seat: Some(seat),
                is_starting: true,
            })));
        }
    }

    async fn tick(self: Rc<Self>, directory: Rc<Directory>) {
        loop {
            let due = self.machine.borrow().poll_timeout();
            sleep_until(self.clock.instant(due)).await;
            let was_shedding = self.machine.borrow().last_served().is_some();
            let exchange = |last| directory.exchange_cutoff(last);
            self.machine.borrow_mut().tick(self.clock.now(), directory.round_trips(), exchange);
            self.wake_waiting();
            if let Some(last) = self.machine.borrow().last_served() {
                self.outbox.push(&Answer { id: Answer::CONNECTION, result: Ok(Response::Shedding(last)) });
            }
            match (was_shedding, self.machine.borrow().last_served().is_some()) {
                (false, true) => tracing::warn!("overloaded: shedding some of an engine's conversations"),
                (true, false) => tracing::info!("serving all of an engine's conversations again"),
                _ => {}
            }
            if self.machine.borrow().is_idle() {
                return self.is_ticking.set(false);
            }
        }
    }
}

impl Seat {
    fn start(&mut self) {
        self.gate.starting.update(|calls| calls - usize::from(std::mem::take(&mut self.is_starting)));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.start();
        self.gate.machine.borrow_mut().leave(self.seat.take().expect("it is dropped once"));
        self.gate.wake_waiting();
    }
}
