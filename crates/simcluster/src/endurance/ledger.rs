//! Which blocks the drives owe. An append is acknowledged before it is written, so not all are.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_client::{Bytes, Key};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Sim;

/// A fault soon after a write is the one that finds bugs, so the write must be known of soon.
const POLL: Duration = Duration::from_millis(10);

/// The blocks of one call, which share their fate.
pub(super) type Batch = u64;

/// A block's number divided by this is its batch.
pub(super) const BATCH_NUMBERS: u64 = 1000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Block {
    pub(super) number: u64,
    len: usize,
}

#[derive(Default)]
pub(super) struct Ledger {
    batches: Cell<Batch>,
    /// By the host that has yet to write them.
    unwritten: RefCell<BTreeMap<usize, BTreeSet<Batch>>>,
    was_stored: Notify,
    /// Those that forks list, and that have not been seen on the drives since.
    inherited: RefCell<BTreeSet<Batch>>,
    excused: RefCell<BTreeSet<Batch>>,
    /// When each host was last seen to have left blocks off the drives.
    left_out_at: RefCell<BTreeMap<usize, Instant>>,
    /// Those that were cut during a fault, and whose chunk may therefore stay whole.
    uncut: RefCell<BTreeSet<Batch>>,
    /// From the start of a round's faults until the cluster has rested.
    pub(super) is_troubled: Cell<bool>,
    /// Whatever is stored meanwhile is excused.
    pub(super) is_beyond_parity: Cell<bool>,
}

impl Block {
    /// Whether the chains that begin with it index each of their keys. Half do.
    pub(super) fn has_each_key(&self) -> bool {
        (self.number / BATCH_NUMBERS).is_multiple_of(2)
    }

    pub(super) fn batch(self) -> Batch {
        self.number / BATCH_NUMBERS
    }

    pub(super) fn key(self) -> Key {
        crate::key(self.number)
    }

    pub(super) fn contents(self) -> (Key, Bytes) {
        crate::block(self.number, self.len)
    }
}

impl Ledger {
    /// Mostly a few small ones. Some calls fill more than a chunk, and some are too large for a control link.
    pub(super) fn new_blocks(&self) -> Vec<Block> {
        self.batches.update(|batches| batches + 1);
        let (count, len) = match rand::random_range(0..40) {
            0 => (70, 600),
            1 => (2, 70_000),
            _ => (rand::random_range(1..6), rand::random_range(500..3000)),
        };
        (0..count).map(|place| Block { number: self.batches.get() * BATCH_NUMBERS + place, len }).collect()
    }

    /// `host` has acknowledged a call that `began` then, and that makes it write these blocks.
    pub(super) fn stored(&self, host: usize, batch: Batch, began: Instant) {
        self.unwritten.borrow_mut().entry(host).or_default().insert(batch);
        self.was_stored.notify_one();
        if self.is_beyond_parity.get() || self.left_out_at.borrow().get(&host).is_some_and(|&at| at > began) {
            self.excuse(batch);
        }
    }

    pub(super) fn excuse(&self, batch: Batch) {
        self.excused.borrow_mut().insert(batch);
    }

    /// A parent's free takes its blocks out of their host's queue, and leaves the writing to its forks.
    pub(super) fn forked(&self, blocks: &[Block]) {
        self.inherited.borrow_mut().extend(blocks.iter().map(|block| block.batch()));
    }

    /// Call this when a node has ended without warning.
    pub(super) fn excuse_unwritten(&self, sim: &Sim, host: usize) {
        let mut inherited = self.inherited.borrow_mut();
        for holder in sim.running() {
            let numbers = sim.blocks_on_drives(holder).expect("drives can be read from outside");
            numbers.iter().for_each(|number| _ = inherited.remove(&(number / BATCH_NUMBERS)));
        }
        self.excused.borrow_mut().append(&mut inherited);
        self.excused.borrow_mut().extend(self.unwritten.borrow_mut().remove(&host).unwrap_or_default());
    }

    pub(super) fn is_owed(&self, block: Block) -> bool {
        !self.excused.borrow().contains(&block.batch())
    }

    /// A call has cut a session just after `last`, inside a chunk.
    pub(super) fn cut(&self, last: Option<Block>) {
        self.uncut
            .borrow_mut()
            .extend(last.filter(|&last| self.is_troubled.get() || !self.is_owed(last)).map(Block::batch));
    }

    /// A cut keeps the whole chunk if what stays of it cannot be had.
    pub(super) fn may_stay_whole(&self, batch: Batch) -> bool {
        self.uncut.borrow().contains(&batch)
    }

    /// Blocks count as written once their host has nothing queued, unless it says that it has left some out.
    pub(super) async fn follow(&self, sim: &Sim) -> ! {
        let mut left_out = BTreeMap::new();
        loop {
            if self.unwritten.borrow().values().all(BTreeSet::is_empty) {
                self.was_stored.notified().await;
            }
            tokio::time::sleep(POLL).await;
            let waiting = self.unwritten.borrow().clone();
            for (host, batches) in waiting.into_iter().filter(|(_, batches)| !batches.is_empty()) {
                let Ok(status) = sim.client(host).with_timeout(POLL).status().await else { continue };
                let before = left_out.insert(host, status.disk.unwritten_bytes).unwrap_or(0);
                if status.disk.unwritten_bytes != before && status.disk.unwritten_bytes > 0 {
                    eprintln!("host-{host} has left blocks off the drives");
                    self.left_out_at.borrow_mut().insert(host, Instant::now());
                    self.excuse_unwritten(sim, host);
                } else if status.disk.queued_bytes == 0 {
                    self.unwritten.borrow_mut().entry(host).or_default().retain(|it| !batches.contains(it));
                }
            }
        }
    }
}
