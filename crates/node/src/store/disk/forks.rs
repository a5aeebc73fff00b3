//! Has the holders of a parent's fragments keep them for a fork too.
//!
//! The parent's writer may not have got to them yet, and never will if the parent is freed first. So the holders are
//! told again a few times, and in the end this node writes whatever is still not there.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::ChunkRef;
use tensorkeel_protocol::disk::{Goal, Reference};
use tokio::time::sleep;

use super::locator::Locator;
use super::sweep::Sweep;
use super::writer::Writer;

/// After each attempt but the last.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(300), Duration::from_millis(1200), Duration::from_secs(3)];

/// The forks that were made here, and whose holders have yet to know.
pub(super) struct Forks {
    locator: Rc<Locator>,
    sweep: Rc<Sweep>,
    writer: Rc<Writer>,
    open: Cell<usize>,
}

impl Forks {
    pub(super) fn new(locator: Rc<Locator>, sweep: Rc<Sweep>, writer: Rc<Writer>) -> Rc<Self> {
        Rc::new(Self { locator, sweep, writer, open: Cell::new(0) })
    }

    /// Whether nothing is left to do for any fork.
    pub(super) fn is_idle(&self) -> bool {
        self.open.get() == 0
    }

    /// `chunks` have stripes, and their references are all of one session.
    pub(super) fn refer(
        self: &Rc<Self>,
        mut chunks: Vec<(ChunkRef, Reference)>,
    ) -> impl Future<Output = ()> + use<> {
        let this = self.clone();
        this.open.update(|count| count + 1);
        async move {
            for pause in PAUSES.map(Some).into_iter().chain([None]) {
                let (listed, references): (Vec<_>, Vec<_>) = chunks.iter().cloned().unzip();
                let found = this.locator.find(&listed, &references, Goal::Whole).await;
                let mut locations = found.locations.iter();
                chunks.retain(|_| {
                    locations.next().is_some_and(|it| {
                        if pause.is_some() { !this.locator.is_whole(it) } else { !it.is_readable() }
                    })
                });
                let Some(pause) = pause.filter(|_| !chunks.is_empty()) else { break };
                sleep(pause).await;
            }
            this.write(chunks).await;
            this.open.update(|count| count - 1);
        }
    }

    async fn write(&self, mut chunks: Vec<(ChunkRef, Reference)>) {
        let Some(session) = chunks.first().map(|(_, reference)| reference.session.clone()) else { return };
        let listed = self.sweep.listed(session, chunks.iter().map(|(chunk, _)| chunk.id).collect()).await;
        chunks.retain(|(chunk, _)| listed.contains(&chunk.id));
        let bytes = chunks.iter().map(|(chunk, _)| u64::from(chunk.bytes)).sum();
        if self.writer.admit(bytes, Some(true)) {
            self.writer.push(chunks);
        }
    }
}
