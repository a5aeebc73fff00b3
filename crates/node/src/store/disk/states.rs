//! Puts off the writing of hybrid models' state, which the next turn usually replaces. [`Deferred`] decides.
//!
//! Memory takes a state for unwritten meanwhile, so it goes last, and a new home takes it over like any unwritten chunk.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, SessionId, Stamp};
use tensorkeel_protocol::disk::{Deferred, Queued, Reference};
use tensorkeel_protocol::residency::Class;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::writer::Writer;
use crate::store::{Cached, Memory};

/// How often it looks at memory while it has any state. A reservation waits many times as long for writes.
const INTERVAL: Duration = Duration::from_millis(200);

/// The states that this node has yet to write.
pub(super) struct States {
    memory: Rc<Memory>,
    writer: Rc<Writer>,
    deferred: RefCell<Deferred<Cached>>,
    has_any: Notify,
}

impl States {
    pub(super) fn start(memory: Rc<Memory>, writer: Rc<Writer>) -> Rc<Self> {
        let deferred = RefCell::new(Deferred::new(memory.arena().usage().capacity_bytes));
        let this = Rc::new(Self { memory, writer, deferred, has_any: Notify::new() });
        spawn_local(this.clone().run());
        this
    }

    /// Keeps those of `chunks` that are state, and gives the others back.
    pub(super) fn keep_from(&self, mut chunks: Vec<(ChunkRef, Reference)>) -> Vec<(ChunkRef, Reference)> {
        for (chunk, reference) in
            chunks.extract_if(.., |(chunk, _)| chunk.is_state && !self.writer.is_flushing())
        {
            let bytes = self.memory.refer(&Arc::new(reference.session.clone()), chunk, Class::Unwritten);
            self.deferred
                .borrow_mut()
                .push(self.memory.figures().evicted_bytes, Queued { chunk, reference, bytes });
            self.has_any.notify_one();
        }
        chunks
    }

    /// As of a commit, `session` has only the first `blocks` of the blocks that it had before.
    pub(super) fn cut(&self, session: &SessionId, as_of: Stamp, blocks: u32) {
        self.deferred.borrow_mut().take_if(session, |it| it.reference.is_cut_by(as_of, blocks));
    }

    /// Writes the state with which the copy of `session` no longer ends, although no cut was heard of.
    ///
    /// It may live on elsewhere, or later blocks may depend on it.
    pub(super) fn write_unlisted(&self, session: &SessionId, is_listed: impl Fn(ChunkId) -> bool) {
        self.write(self.deferred.borrow_mut().take_if(session, |it| !is_listed(it.chunk.id)));
    }

    pub(super) fn write_all(&self) {
        self.write(self.deferred.borrow_mut().take_due(u64::MAX));
    }

    async fn run(self: Rc<Self>) {
        loop {
            tokio::select! {
                biased;
                () = self.has_any.notified() => {}
                () = sleep(INTERVAL), if !self.deferred.borrow().is_empty() => {}
            }
            if self.memory.awaits_writes() || self.memory.figures().awaits_writes {
                self.write_all();
            }
            self.write(self.deferred.borrow_mut().take_due(self.memory.figures().evicted_bytes));
        }
    }

    fn write(&self, states: Vec<Queued<Cached>>) {
        // Each may be the last reference to its bytes, and so must last until the writer has its own.
        for Queued { chunk, reference, bytes: _bytes } in states {
            match self.writer.admit(chunk.bytes.into(), chunk.stripe) {
                true => self.writer.push(vec![(chunk, reference)]),
                false => self.memory.set_on_disk(chunk.id, false),
            }
        }
    }
}
