//! Has the holders of a parent's fragments keep them for a fork too. The same goes for blocks that are stored again.
//!
//! The parent's writer may not have got to them yet, and never will if the parent is freed first. So the holders are
//! told again a few times, and this node writes whatever nobody else does. Until then memory takes them for unwritten.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, SessionId, Stamp};
use tensorkeel_protocol::disk::{Goal, Reference};
use tensorkeel_protocol::residency::Class;
use tokio::time::timeout;

use super::locator::{Locator, Scope};
use super::writer::Writer;
use crate::store::{Cached, Memory};

/// Between the attempts.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(300), Duration::from_millis(1200), Duration::from_secs(3)];
/// Another node's writer is given this many of them. That is longer than it lingers, and shorter than eviction waits.
const PAUSES_FOR_OTHERS: usize = 2;

/// The forks that were made here, and whose holders have yet to know.
pub(super) struct Forks {
    memory: Rc<Memory>,
    locator: Rc<Locator>,
    writer: Rc<Writer>,
    last_id: Cell<u64>,
    open: RefCell<BTreeMap<(SessionId, u64), Vec<Inherited>>>,
}

struct Inherited {
    chunk: ChunkRef,
    reference: Reference,
    /// Until it has been found on the drives.
    unwritten: Option<Cached>,
    /// It has been in this node's queue, so no other node is about to write it.
    was_queued: bool,
}

impl Forks {
    pub(super) fn new(memory: Rc<Memory>, locator: Rc<Locator>, writer: Rc<Writer>) -> Rc<Self> {
        let (last_id, open) = Default::default();
        Rc::new(Self { memory, locator, writer, last_id, open })
    }

    /// Whether nothing is left to do for any fork.
    pub(super) fn is_idle(&self) -> bool {
        self.open.borrow().is_empty()
    }

    /// How many chunks that is about.
    pub(super) fn chunks(&self) -> usize {
        self.open.borrow().values().map(Vec::len).sum()
    }

    /// `chunks` have stripes, and their references are all of `session`.
    pub(super) fn refer(
        self: &Rc<Self>,
        session: &SessionId,
        chunks: Vec<(ChunkRef, Reference)>,
    ) -> impl Future<Output = ()> + use<> {
        self.last_id.update(|id| id + 1);
        let (this, key, owner) =
            (self.clone(), (session.clone(), self.last_id.get()), Arc::new(session.clone()));
        let inherit = |(chunk, reference)| Inherited {
            chunk,
            reference,
            unwritten: Some(self.memory.refer(&owner, chunk, Class::Unwritten)),
            was_queued: self.writer.is_queued(chunk.id),
        };
        self.open.borrow_mut().insert(key.clone(), chunks.into_iter().map(inherit).collect());
        async move {
            for pauses in 0.. {
                let awaited = this.attempt(&key, pauses).await;
                if this.open.borrow()[&key].is_empty() {
                    break;
                }
                let pause = PAUSES[pauses.min(PAUSES.len() - 1)];
                let is_due = || match &awaited[..] {
                    [] => this.writer.is_flushing(),
                    _ => !awaited.iter().any(|chunk| this.writer.is_queued(chunk.id)),
                };
                drop(timeout(pause, this.writer.until(is_due)).await);
            }
            this.open.borrow_mut().remove(&key);
        }
    }

    /// As of a commit, `session` has only the first `blocks` of the blocks that it had before.
    pub(super) fn cut(&self, session: &SessionId, as_of: Stamp, blocks: u32) {
        let mut open = self.open.borrow_mut();
        if !open.is_empty() {
            for (_, left) in open.range_mut((session.clone(), 0)..=(session.clone(), u64::MAX)) {
                left.retain(|it| it.reference.position < blocks || it.reference.stamp >= as_of);
            }
        }
    }

    /// Tells the holders once, after so many `pauses`. Returns the chunks that this node is writing for another session.
    async fn attempt(&self, key: &(SessionId, u64), pauses: usize) -> Vec<ChunkRef> {
        let (chunks, references): (Vec<_>, Vec<_>) =
            self.open.borrow()[key].iter().map(|it| (it.chunk, it.reference.clone())).unzip();
        // A write that ends during the search may have come too late for it.
        let were_queued = Vec::from_iter(chunks.iter().map(|chunk| self.writer.is_queued(chunk.id)));
        let found = self.locator.find(&chunks, &references, Goal::Whole, Scope::Near).await.locations;
        let found: BTreeMap<_, _> =
            chunks.iter().map(|chunk| chunk.id).zip(found.into_iter().zip(were_queued)).collect();
        let (is_hurried, mut awaited, mut absent) = (self.writer.is_flushing(), Vec::new(), Vec::new());
        // These may be the last references to the bytes, and so must last until the writer has its own.
        let (mut open, mut held) = (self.open.borrow_mut(), Vec::new());
        open.get_mut(key).expect("only its own task ends it").retain_mut(|it| {
            let (locations, was_queued) = &found[&it.chunk.id];
            it.unwritten.take_if(|_| locations.is_readable());
            if self.locator.is_whole(locations) {
                return false;
            }
            if *was_queued || self.writer.is_queued(it.chunk.id) {
                it.was_queued = true;
                awaited.push(it.chunk);
                return true;
            }
            if locations.is_readable() {
                return !is_hurried && pauses < PAUSES.len();
            }
            let is_due = it.was_queued || is_hurried || pauses >= PAUSES_FOR_OTHERS;
            absent.extend(is_due.then(|| (it.chunk, it.reference.clone())));
            held.extend(it.unwritten.take_if(|_| is_due));
            !is_due
        });
        drop(open);
        self.write(absent);
        drop(held);
        awaited
    }

    fn write(&self, chunks: Vec<(ChunkRef, Reference)>) {
        let bytes = chunks.iter().map(|(chunk, _)| u64::from(chunk.bytes)).sum();
        if bytes > 0 && self.writer.admit(bytes, Some(true)) {
            self.writer.push(chunks);
        } else {
            chunks.iter().for_each(|(chunk, _)| self.memory.set_on_disk(chunk.id, false));
        }
    }
}
