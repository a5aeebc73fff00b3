//! Feeds this node's [`Meter`] from its parts.

use std::cell::RefCell;
use std::rc::Rc;

use tensorkeel_core::SessionId;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::policy::{Meter, Report, Whereabouts};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::prefixes::Prefixes;
use crate::sessions::Sessions;
use crate::store::Store;

/// Room is counted up to this fraction of the memory, which is enough for a node to grow into.
const ROOM_DIVISOR: u64 = 4;

/// Measures this node's load.
pub(crate) struct Gauges {
    pub(crate) meter: RefCell<Meter>,
    pub(crate) clock: Clock,
    pub(crate) directory: Rc<Directory>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) store: Rc<Store>,
}

impl Gauges {
    pub(crate) fn turn(&self, session: &SessionId) {
        self.meter.borrow_mut().turn(self.clock.now(), session);
    }

    pub(crate) fn pull(&self) {
        self.meter.borrow_mut().pull();
    }

    pub(crate) fn received(&self, session: SessionId, turns_per_s: f64) {
        self.meter.borrow_mut().received(self.clock.now(), session, turns_per_s);
    }

    /// The load since the last call.
    pub(crate) fn read(&self) -> Report {
        let whereabouts = |session: &SessionId| match self.sessions.role(session) {
            Some(Role::Home) => Whereabouts::Here,
            Some(_) => Whereabouts::Away,
            None => Whereabouts::Gone,
        };
        self.meter.borrow_mut().report(
            self.clock.now(),
            self.directory.machine().owned(),
            self.prefixes.lookups(),
            whereabouts,
            |session| self.sessions.bytes(session),
        )
    }

    pub(crate) fn room_bytes(&self) -> u64 {
        self.store.capacity().available_bytes.min(self.store.memory().arena().usage().capacity_bytes / ROOM_DIVISOR)
    }
}
