//! Feeds this node's [`Meter`] from its parts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tensorkeel_core::SessionId;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::policy::{Meter, Report, Whereabouts};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::room::Room;
use crate::sessions::Sessions;
use crate::sharing::Sharing;

/// Room is counted up to this fraction of the memory, which is enough for a node to grow into.
const ROOM_DIVISOR: u64 = 4;

/// Measures this node's load.
pub(crate) struct Gauges {
    pub(crate) meter: RefCell<Meter>,
    /// What sessions have taken of the memory since its room was last counted.
    pub(crate) uncounted_bytes: Cell<u64>,
    pub(crate) clock: Clock,
    pub(crate) directory: Rc<Directory>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) sharing: Rc<Sharing>,
    pub(crate) room: Rc<Room>,
}

impl Gauges {
    pub(crate) fn turn(&self, session: &SessionId) {
        self.meter.borrow_mut().turn(self.clock.now(), session);
    }

    /// `session` has made its home here, so its copy is no spare any more.
    pub(crate) fn housed(&self, session: &SessionId) {
        self.uncounted_bytes.update(|bytes| bytes + self.sessions.bytes(session));
    }

    pub(crate) fn pull(&self) {
        self.meter.borrow_mut().pull();
    }

    pub(crate) fn received(&self, session: SessionId, turns_per_s: f64) {
        self.housed(&session);
        self.meter.borrow_mut().received(self.clock.now(), session, turns_per_s);
    }

    /// The load since the last call, without the room, which is dearer to find.
    pub(crate) fn read(&self) -> Report {
        let whereabouts = |session: &SessionId| match self.sessions.role(session) {
            Some(Role::Home) => Whereabouts::Here,
            Some(_) => Whereabouts::Away,
            None => Whereabouts::Gone,
        };
        self.meter.borrow_mut().report(
            self.clock.now(),
            self.directory.machine().owned(),
            self.sharing.lookups(),
            whereabouts,
            |session| self.sessions.bytes(session),
        )
    }

    pub(crate) fn room_bytes(&self) -> u64 {
        self.room.vacant_bytes(self.room.capacity_bytes() / ROOM_DIVISOR)
    }
}
