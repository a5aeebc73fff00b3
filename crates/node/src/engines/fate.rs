//! Tells an engine whether its change has landed, even if the call has ended before that was known.

use std::cell::Cell;
use std::rc::Rc;

use tensorkeel_core::engine::{Answer, Response};

use super::outbox::Outbox;

/// The fate of one change. It is sent when the last of those who might learn more lets go.
pub(crate) struct FateReport {
    outbox: Rc<Outbox>,
    call: u64,
    has_landed: Cell<Option<bool>>,
}

impl FateReport {
    pub(super) fn new(outbox: Rc<Outbox>, call: u64) -> Rc<Self> {
        Rc::new(Self { outbox, call, has_landed: Cell::new(Some(false)) })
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
        self.outbox.push(&Answer { id: self.call, result: Ok(Response::Landed(self.has_landed.get())) });
    }
}
