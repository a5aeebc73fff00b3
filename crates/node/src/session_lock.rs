//! Lets one request about a session through at a time, in order of arrival.
//!
//! A write keeps its lock until its outcome is known, even after its caller has left. So the local copy
//! sees this node's own changes in the order in which they committed.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::SessionId;
use tokio::sync::oneshot;

/// The sessions that have a request under way, each with those that wait.
#[derive(Clone, Default)]
pub(crate) struct SessionLocks(Rc<RefCell<HashMap<SessionId, VecDeque<oneshot::Sender<SessionLock>>>>>);

/// The right to ask the directory about one session. Dropping it lets the next one through.
pub(crate) struct SessionLock {
    locks: SessionLocks,
    session: SessionId,
}

impl SessionLocks {
    /// Queues behind whoever made [`Self::try_lock`] fail.
    pub(crate) fn queue(&self, session: &SessionId) -> oneshot::Receiver<SessionLock> {
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().entry(session.clone()).and_modify(|queue| {
            while queue.pop_front_if(|waiting| waiting.is_closed()).is_some() {}
            queue.push_back(sender);
        });
        receiver
    }

    pub(crate) fn try_lock(&self, session: &SessionId) -> Option<SessionLock> {
        match self.0.borrow_mut().entry(session.clone()) {
            Entry::Vacant(vacant) => _ = vacant.insert(VecDeque::new()),
            Entry::Occupied(_) => return None,
        }
        Some(self.guard(session))
    }

    pub(crate) fn is_busy(&self, session: &SessionId) -> bool {
        self.0.borrow().contains_key(session)
    }

    /// The sessions that have a request under way.
    pub(crate) fn busy(&self) -> Vec<SessionId> {
        self.0.borrow().keys().cloned().collect()
    }

    fn guard(&self, session: &SessionId) -> SessionLock {
        SessionLock { locks: self.clone(), session: session.clone() }
    }
}

impl SessionLock {
    pub(crate) fn session(&self) -> &SessionId {
        &self.session
    }
}

impl Drop for SessionLock {
    fn drop(&mut self) {
        let mut sessions = self.locks.0.borrow_mut();
        let queue = sessions.get_mut(&self.session).expect("a lock has its entry");
        match std::iter::from_fn(|| queue.pop_front()).find(|waiting| !waiting.is_closed()) {
            Some(next) => {
                drop(sessions);
                drop(next.send(self.locks.guard(&self.session)));
            }
            None => drop(sessions.remove(&self.session)),
        }
    }
}
