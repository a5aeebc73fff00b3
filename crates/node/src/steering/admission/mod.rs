//! Makes calls wait for memory that is about to come free, so that overload lengthens queues instead of losing sessions.
//!
//! When engines fall behind, much of a node's memory is held by their views of sessions that have left it or were
//! freed. To evict an idle session then is to lose an only copy for want of a moment's wait. `line` decides who waits,
//! and [`Relief`] is asked for the room that will not come by itself. While there is room, nobody waits.
//!
//! Opens and forks wait here beforehand, so that they are served in order. Any other call comes here only as a
//! reservation that has already failed, to be told for how long to keep trying.

mod line;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

pub(crate) use self::line::Need;
pub(super) use self::line::{Demand, Prospect};
use self::line::{Line, Outlook};
use crate::room::{Hope, POLL, Rescuer};
use crate::sessions::{Packer, Sessions};
use crate::steering::Relief;

/// The calls that wait for memory.
pub(crate) struct Admission {
    sessions: Rc<Sessions>,
    relief: Rc<Relief>,
    packer: Rc<Packer>,
    line: RefCell<Line<oneshot::Sender<Grant>>>,
    granted_bytes: Rc<Cell<u64>>,
    is_polling: Cell<bool>,
}

/// Keeps a call's room from being promised to another. Drop it once the memory is taken, or its fetch begins.
pub(crate) struct Grant {
    bytes: u64,
    granted_bytes: Rc<Cell<u64>>,
}

impl Admission {
    pub(crate) fn new(sessions: Rc<Sessions>, relief: Rc<Relief>, packer: Rc<Packer>) -> Rc<Self> {
        let line = RefCell::new(Line::new(relief.margin()));
        Rc::new(Self {
            sessions,
            relief,
            packer,
            line,
            granted_bytes: Rc::default(),
            is_polling: Cell::new(false),
        })
    }

    /// Whether any call is waiting.
    pub(crate) fn is_crowded(&self) -> bool {
        !self.line.borrow().is_empty()
    }

    /// Waits, for as long as that is likely to help, until `need` would evict no session. It never refuses.
    pub(crate) async fn admit(self: &Rc<Self>, need: Need, deadline: Instant) -> Option<Grant> {
        let may_wait = match need {
            Need::Fetch(bytes) => (self.relief.grew(bytes) || self.is_crowded()) && bytes > 0,
            _ => self.is_crowded(),
        };
        if !may_wait {
            return None;
        }
        // Half of its time, since it has yet to do its work.
        let longest_wait = deadline.saturating_duration_since(Instant::now()) / 2;
        self.join(need, longest_wait)?.await.ok()
    }

    fn join(self: &Rc<Self>, need: Need, longest_wait: Duration) -> Option<oneshot::Receiver<Grant>> {
        if !self.relief.may_clear(need.bytes()) {
            return None;
        }
        let (grant, granted) = oneshot::channel();
        self.line.borrow_mut().join(Instant::now().into_std(), grant, need, longest_wait);
        self.round();
        if self.is_crowded() && !self.is_polling.replace(true) {
            spawn_local(self.clone().poll_while_crowded());
        }
        Some(granted)
    }

    async fn poll_while_crowded(self: Rc<Self>) {
        while self.is_crowded() {
            sleep(POLL).await;
            self.round();
        }
        self.is_polling.set(false);
    }

    fn round(&self) {
        let (now, mut line) = (Instant::now().into_std(), self.line.borrow_mut());
        line.retain(|call| !call.is_closed());
        let enough = line.enough_bytes();
        let outlook = Outlook {
            room_bytes: enough.saturating_sub(self.relief.lacking(enough + self.granted_bytes.get())),
            leaving_bytes: self.sessions.leaving_bytes(),
            prospect: self.relief.prospect(),
            overflows: self.relief.overflows(),
            moves: self.relief.moves(),
            is_sending: self.relief.is_sending(),
        };
        for (call, need) in line.admit(now, outlook) {
            self.granted_bytes.update(|granted| granted + need.bytes());
            drop(call.send(Grant { bytes: need.bytes(), granted_bytes: self.granted_bytes.clone() }));
        }
        self.relief.demand((!line.is_empty()).then(|| line.demand(now)));
    }
}

impl Rescuer for Admission {
    fn rescue(self: Rc<Self>, bytes: u64) -> Option<Hope> {
        // Even if it is hopeless now, or nothing would ever find out that it is so no longer.
        self.relief.wake();
        if !self.relief.is_within_reach(bytes) {
            return None;
        }
        self.relief.urge();
        match self.join(Need::Reservation(bytes), Duration::MAX) {
            Some(granted) => Some(granted.map(drop).boxed_local()),
            None => self
                .packer
                .is_overdue()
                .then(|| async move { _ = self.packer.catch_up().await }.boxed_local()),
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.granted_bytes.update(|granted| granted - self.bytes);
    }
}
