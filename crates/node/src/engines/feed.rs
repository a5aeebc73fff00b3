//! Blocks that go to an engine piece by piece, as they arrive.
//!
//! The task that fetches them pushes each into a [`Feed`]. The other end, a [`Backlog`], belongs to the pin of the last
//! view that the engine was given, and ends with it. Each block is thus handled once, however many views there are.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tensorkeel_core::Result;
use tensorkeel_memory::Chunk;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::account::{Charge, Permit};

/// A view costs each rank a call and a wake-up. So views are this far apart, unless the fetch ends sooner,
const PACE: Duration = Duration::from_millis(16);
/// or this fraction of its time so far. The engine then ends little later than it would with a view for each chunk.
const PACE_DIVISOR: u32 = 8;

/// Where a fetch puts consecutive blocks. Once their engine has lost interest, they are dropped.
pub(crate) struct Feed(Weak<Backlog>);

/// What has arrived and has not been handed over yet. It counts against the engine's quota.
pub(super) struct Backlog {
    permit: Rc<Permit>,
    /// How many chunks the node had checked when the stream began.
    pub(super) checks: u64,
    parts: RefCell<Vec<(Chunk, Range<u32>, Charge)>>,
    /// How many of the wanted blocks have not been pushed.
    awaited: Cell<u32>,
    is_stale: Cell<bool>,
    is_recovered: Cell<bool>,
    end: OnceCell<Result<Missed>>,
    changed: Notify,
    began: Instant,
    /// When the next view may be given.
    due: Cell<Instant>,
    guard: Guard,
}

/// What the fetch has left to last as long as any of its views.
type Guard = Rc<OnceCell<Rc<dyn Any>>>;

/// The makings of one view.
pub(super) struct Batch {
    pub(super) parts: Vec<(Chunk, Range<u32>)>,
    pub(super) missed: Missed,
    pub(super) arriving: u32,
    pub(super) is_stale: bool,
    pub(super) is_recovered: bool,
    pub(super) guard: Guard,
}

/// The blocks that follow the last view, and could not be had.
#[derive(Clone, Copy, Default)]
pub(crate) struct Missed {
    pub(crate) blocks: u32,
    /// They were not worth waiting for.
    pub(crate) is_shed: bool,
}

impl Missed {
    pub(crate) fn new(blocks: u32, is_shed: bool) -> Self {
        Self { blocks, is_shed: is_shed && blocks > 0 }
    }
}

impl Feed {
    /// Adds the blocks that follow those before.
    pub(crate) fn push(&self, chunk: &Chunk, blocks: Range<u32>) {
        self.update(|backlog| {
            if backlog.end.get().is_some() {
                return;
            }
            match backlog.permit.charge(chunk.bytes().into()) {
                Ok(charge) => {
                    backlog.awaited.update(|awaited| awaited.saturating_sub(blocks.len() as u32));
                    backlog.parts.borrow_mut().push((chunk.clone(), blocks, charge));
                }
                Err(error) => drop(backlog.end.set(Err(error))),
            }
        });
    }

    /// The next view is not given before then, unless the fetch ends.
    pub(crate) fn hold_until(&self, due: Instant) {
        self.update(|backlog| backlog.due.set(due));
    }

    /// Every view from now on is marked stale.
    pub(crate) fn mark_stale(&self) {
        self.update(|backlog| backlog.is_stale.set(true));
    }

    /// Every view from now on is marked as recovered.
    pub(crate) fn mark_recovered(&self) {
        self.update(|backlog| backlog.is_recovered.set(true));
    }

    /// Nothing follows. Success says how many blocks were missed, and what is to last as long as the views.
    pub(crate) fn end(self, outcome: Result<(Missed, impl Any)>) {
        self.update(|backlog| {
            let missed = outcome.map(|(missed, guard)| {
                backlog.guard.get_or_init(|| Rc::new(guard));
                missed
            });
            backlog.end.get_or_init(|| missed);
        });
    }

    fn update(&self, change: impl FnOnce(&Backlog)) {
        if let Some(backlog) = self.0.upgrade() {
            change(&backlog);
            backlog.changed.notify_one();
        }
    }
}

impl Backlog {
    /// Both ends, for about `wanted` blocks.
    pub(super) fn new(permit: Rc<Permit>, wanted: u32, checks: u64) -> (Rc<Self>, Feed) {
        let (parts, is_stale, is_recovered, end, changed, guard) = Default::default();
        let (awaited, began) = (Cell::new(wanted), Instant::now());
        let due = Cell::new(began);
        let this = Rc::new(Self {
            permit,
            checks,
            parts,
            awaited,
            is_stale,
            is_recovered,
            end,
            changed,
            began,
            due,
            guard,
        });
        let feed = Feed(Rc::downgrade(&this));
        (this, feed)
    }

    /// Waits for a block or for the end, and takes all that is here then. A failure comes after the blocks before it.
    pub(super) async fn take(&self) -> Result<Batch> {
        while self.parts.borrow().is_empty() && self.end.get().is_none() {
            self.changed.notified().await;
        }
        while self.end.get().is_none() && Instant::now() < self.due.get() {
            drop(timeout_at(self.due.get(), self.changed.notified()).await);
        }
        self.due.set(Instant::now() + PACE.min(self.began.elapsed() / PACE_DIVISOR));
        let parts = Vec::from_iter(self.parts.take().into_iter().map(|(chunk, blocks, _)| (chunk, blocks)));
        let (missed, arriving) = match self.end.get() {
            Some(Ok(missed)) => (*missed, 0),
            Some(Err(error)) if parts.is_empty() => return Err(error.clone()),
            _ => (Missed::default(), self.awaited.get().max(1)),
        };
        let (is_stale, is_recovered) = (self.is_stale.get(), self.is_recovered.get());
        Ok(Batch { parts, missed, arriving, is_stale, is_recovered, guard: self.guard.clone() })
    }
}
