//! Asks the drives whether they have the chunks that memory would evict next.
//!
//! A stripe says only that a chunk was meant for them. Its write may have failed, and its holders may have evicted it or
//! died since. Whatever may evict no only copy waits for the answer. For turns, which do not, it is asked ahead of need.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use tensorkeel_core::{ChunkId, ChunkRef, Namespace};
use tensorkeel_protocol::disk::Goal;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::locator::{Locator, Scope};
use super::wire::MAX_ITEMS;
use crate::store::Memory;

const INTERVAL: Duration = Duration::from_secs(1);
/// For how long an answer holds for a reservation that waits for it.
const FRESH: Duration = Duration::from_millis(250);
/// And for how long otherwise.
const RECENT: Duration = Duration::from_secs(5);
/// It looks ahead by one part in this many of the memory.
const AHEAD_DIVISOR: u64 = 8;

pub(super) struct Audit {
    memory: Rc<Memory>,
    locator: Rc<Locator>,
    answered: RefCell<HashMap<ChunkId, Instant>>,
    /// The chunks of one fetch would all ask the same.
    asking: Mutex<()>,
}

impl Audit {
    pub(super) fn start(memory: Rc<Memory>, locator: Rc<Locator>) {
        let (answered, asking) = Default::default();
        let this = Rc::new(Self { memory: memory.clone(), locator, answered, asking });
        spawn_local(this.clone().run());
        memory.audit_with(move |within, bytes| this.clone().before_evicting(within, bytes).boxed_local());
    }

    /// Returns at a moment when all that would be evicted for `bytes`, `within` a quota or not, has just been found on the drives.
    async fn before_evicting(self: Rc<Self>, within: Option<Namespace>, bytes: u64) {
        // What is freed may lie in pieces.
        let bytes = bytes.saturating_mul(2);
        let next = |bytes, count| self.memory.next_striped(within.as_ref(), bytes, false, count);
        let doubtful = || self.unanswered(next(bytes, usize::MAX), FRESH);
        while !doubtful().is_empty() {
            let _asking = self.asking.lock().await;
            let mut chunks = doubtful();
            if !chunks.is_empty() {
                let further = self.unanswered(next(u64::MAX, MAX_ITEMS), FRESH);
                chunks.extend(further.into_iter().skip(chunks.len()));
                self.ask(chunks).await;
            }
        }
    }

    async fn run(self: Rc<Self>) {
        let ahead_bytes = self.memory.arena().usage().capacity_bytes / AHEAD_DIVISOR;
        loop {
            self.locator.groups.rest(INTERVAL).await;
            self.answered.borrow_mut().retain(|_, at| at.elapsed() < RECENT);
            self.ask(self.unanswered(self.memory.next_striped(None, ahead_bytes, true, MAX_ITEMS), RECENT))
                .await;
        }
    }

    fn unanswered(&self, mut chunks: Vec<ChunkRef>, within: Duration) -> Vec<ChunkRef> {
        let answered = self.answered.borrow();
        chunks.retain(|chunk| answered.get(&chunk.id).is_none_or(|at| at.elapsed() >= within));
        chunks
    }

    async fn ask(&self, chunks: Vec<ChunkRef>) {
        let found = self.locator.find(&chunks, Goal::Readable, Scope::Quick).await;
        let unreadable = chunks.iter().zip(found.locations).filter(|(_, it)| !it.is_readable());
        let lacking = HashSet::from_iter(unreadable.map(|(chunk, _)| chunk.id));
        for chunk in chunks {
            self.memory.set_on_disk(chunk.id, !lacking.contains(&chunk.id));
            self.answered.borrow_mut().insert(chunk.id, Instant::now());
        }
    }
}
