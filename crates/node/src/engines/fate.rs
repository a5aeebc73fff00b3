//! Tells an engine whether its change has landed, even if the call has ended before that was known.

use std::cell::Cell;
use std::rc::Rc;

use tensorkeel_core::engine::{Answer, Response};

use super::outbox::Outbox;

/// The fate of one change. It is sent when the last of those who might learn more lets go.
pub(crate) struct FateReport {
    to: Recipient,
    has_landed: Cell<Option<bool>>,
}

pub(super) enum Recipient {
    /// The engine that has made this call.
    Engine(Rc<Outbox>, u64),
    /// The calls of several ranks, which are one change.
    Ranks(Vec<Rc<FateReport>>),
}

impl FateReport {
    pub(super) fn new(to: Recipient) -> Rc<Self> {
        Rc::new(Self { to, has_landed: Cell::new(Some(false)) })
    }

    pub(crate) fn landed(&self) {
        self.has_landed.set(Some(true));
    }

    /// Its shard was lost while it was under way.
    pub(crate) fn unknown(&self) {
        self.has_landed.set(None);
    }
}

impl Drop for FateReport {
    fn drop(&mut self) {
        let has_landed = self.has_landed.get();
        match &self.to {
            Recipient::Engine(outbox, id) => {
                outbox.push(&Answer { id: *id, result: Ok(Response::Landed(has_landed)) })
            }
            Recipient::Ranks(reports) => reports.iter().for_each(|report| report.has_landed.set(has_landed)),
        }
    }
}
