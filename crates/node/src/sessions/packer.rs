//! Closes the holes that blocks of mixed sizes leave, once a node needs that room.
//!
//! It sweeps over the copies of sessions and [repacks](Run::repack) each chunk that only they hold.
//! There is no sweep where blocks have one size, where there is room to spare, or where sessions would not fit anyway.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::Copies;
use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, timeout_at};

use super::Sessions;
use super::holdings::{Bytes, Holdings};
use crate::room::Room;

/// There is no sweep while this fraction of the memory is vacant.
const AMPLE_DIVISOR: u64 = 4;
/// Nor for less than this fraction.
const WORTH_DIVISOR: u64 = 128;
/// Once this fraction has been stranded since the last sweep, the next is overdue.
const OVERDUE_DIVISOR: u64 = 32;
/// Otherwise it waits for this many times as long as the last took.
const REST_FACTOR: u32 = 10;
/// A sweep copies on the control thread, so after working this long it leaves as long to turns.
const SLICE: Duration = Duration::from_millis(1);
/// Nobody waits for a sweep that is older than this. It goes on without them.
const PATIENCE: Duration = Duration::from_millis(50);

/// A copy, and the place of a chunk in it.
type Listing<'a> = (&'a SessionId, usize);

/// Turns a node's stranded memory into room.
pub(crate) struct Packer {
    holdings: Rc<Holdings>,
    room: Rc<Room>,
    phase: Cell<Phase>,
    /// What the last sweep left stranded, or the least that has been seen since.
    left_bytes: Cell<u64>,
    swept: Notify,
}

#[derive(Clone, Copy)]
enum Phase {
    RestsUntil(Instant),
    SweepsSince(Instant),
}

impl Packer {
    pub(crate) fn new(sessions: &Sessions, room: Rc<Room>) -> Rc<Self> {
        let phase = Cell::new(Phase::RestsUntil(Instant::now()));
        Rc::new(Self {
            holdings: sessions.holdings.clone(),
            room,
            phase,
            left_bytes: Cell::new(0),
            swept: Notify::new(),
        })
    }

    /// Starts a sweep if that is worth it, and waits a moment for one that is young. Call it before counting room.
    ///
    /// Returns whether there was one, and so whether an earlier count is out of date.
    pub(crate) async fn catch_up(self: &Rc<Self>) -> bool {
        let now = Instant::now();
        if let Phase::RestsUntil(end) = self.phase.get()
            && (self.is_overdue() || end <= now)
            && self.is_worth_it()
        {
            self.phase.set(Phase::SweepsSince(now));
            spawn_local(self.clone().sweep());
        }
        let Phase::SweepsSince(start) = self.phase.get() else { return false };
        drop(timeout_at(start + PATIENCE, self.swept.notified()).await);
        true
    }

    /// Whether so much is newly stranded that even a turn should wait for a sweep, rather than evict.
    pub(crate) fn is_overdue(&self) -> bool {
        let stranded_bytes = self.room.stranded_bytes();
        self.left_bytes.update(|left_bytes| left_bytes.min(stranded_bytes));
        stranded_bytes - self.left_bytes.get() >= self.room.capacity_bytes() / OVERDUE_DIVISOR
    }

    fn is_worth_it(&self) -> bool {
        let ample_bytes = self.room.capacity_bytes() / AMPLE_DIVISOR;
        !self.room.overflows()
            && self.room.stranded_bytes() >= self.worth_bytes()
            && self.room.vacant_bytes(ample_bytes) < ample_bytes
    }

    fn worth_bytes(&self) -> u64 {
        self.room.capacity_bytes() / WORTH_DIVISOR
    }

    /// Holes may have to grow several times before they are of use, so passes are judged by what they move.
    async fn sweep(self: Rc<Self>) {
        let (start, before) = (Instant::now(), self.room.stranded_bytes());
        while self.pass().await >= self.worth_bytes() && self.is_worth_it() {}
        let (took, after) = (start.elapsed(), self.room.stranded_bytes());
        tracing::debug!(before, after, ?took, "repacked");
        self.left_bytes.set(after);
        self.phase.set(Phase::RestsUntil(Instant::now() + took * REST_FACTOR));
        self.swept.notify_waiters();
    }

    /// Visits every run once, and returns how many bytes it has moved.
    async fn pass(&self) -> u64 {
        let copies = &self.holdings.copies;
        let sessions =
            Vec::from_iter(copies.borrow().iter().map(|(id, copy)| (id.clone(), copy.chunks().len())));
        let (mut seen, mut moved_bytes, mut slice_end) = (HashMap::default(), 0, Instant::now() + SLICE);
        for (session, chunks) in &sessions {
            for index in 0..*chunks {
                moved_bytes += visit(&mut copies.borrow_mut(), (session, index), &mut seen);
                if Instant::now() >= slice_end {
                    sleep(SLICE).await;
                    slice_end = Instant::now() + SLICE;
                }
            }
        }
        yield_now().await;
        moved_bytes
    }
}

/// The sound chunk at `listing`, if its bytes are here.
fn chunk_at<'a>(copies: &'a Copies<Bytes>, (session, index): Listing) -> Option<&'a Chunk> {
    match &copies.get(session)?.chunks().get(index)?.bytes {
        Some(Bytes::Here(chunk)) if !chunk.is_damaged() => Some(chunk),
        _ => None,
    }
}

/// Repacks the chunk at `listing`, once all of its holders are among the listings that were `seen`. Returns what it moved.
fn visit<'a>(
    copies: &mut Copies<Bytes>,
    listing: Listing<'a>,
    seen: &mut HashMap<ChunkId, Vec<Listing<'a>>>,
) -> u64 {
    let Some(mut chunk) = chunk_at(copies, listing).cloned() else { return 0 };
    let listings = seen.entry(chunk.id()).or_default();
    listings.push(listing);
    if listings.len() + 1 < chunk.holders() {
        return 0;
    }
    let mut listings = seen.remove(&chunk.id()).unwrap_or_default();
    listings.retain(|&listing| chunk_at(copies, listing).is_some_and(|other| other.id() == chunk.id()));
    // Only a chunk's sole holder can move it, so the copies let go of it meanwhile.
    for &(session, index) in &listings {
        copies.edit(session, |copy| copy.set_bytes(index, None));
    }
    let moved_bytes = chunk.repack();
    for &(session, index) in &listings {
        copies.edit(session, |copy| copy.set_bytes(index, Some(Bytes::Here(chunk.clone()))));
    }
    moved_bytes
}
