//! The keys of named sessions' chunks that are only on disk, where their first keys do not tell sessions apart.
//!
//! Each is read when it is first needed, and kept while its session lists it. A chunk's id fixes its keys, so nothing here
//! goes out of date. It only ranks and indexes sessions: a searcher still asks their shards, and compares what it fetches.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, SessionId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::Prefixes;
use crate::directory::walk;
use crate::sessions::LocalCopy;

const CHUNKS_AT_ONCE: usize = 128;
/// Searches wait for a manifest until this long after the first has asked. A node has 500 ms to answer.
const WAIT: Duration = Duration::from_millis(200);
/// One that could not be read is not tried again sooner.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const SWEEP: Duration = Duration::from_secs(15);

/// Those that have been asked for on this node.
#[derive(Default)]
pub(super) struct Manifests {
    entries: RefCell<HashMap<ChunkId, Entry>>,
    /// Each chunk that is [`State::Wanted`] and not being read, those for searches first.
    queue: RefCell<VecDeque<ChunkRef>>,
    has_work: Notify,
    has_read: Notify,
}

struct Entry {
    /// The first for which it was wanted.
    session: SessionId,
    state: State,
    /// The sessions whose further index entries are in it.
    unindexed: HashSet<SessionId>,
}

enum State {
    Wanted(Instant),
    Read(Rc<[KeyHash]>),
    Failed(Instant),
}

impl Manifests {
    /// The keys of the whole chunk, if they have been read.
    pub(super) fn keys(&self, chunk: ChunkId) -> Option<Rc<[KeyHash]>> {
        match &self.entries.borrow().get(&chunk)?.state {
            State::Read(keys) => Some(keys.clone()),
            State::Wanted(_) | State::Failed(_) => None,
        }
    }

    /// Has `chunk` read, and `session` then indexed again.
    pub(super) fn want_for_index(&self, session: &SessionId, chunk: ChunkRef) {
        self.want(session, chunk, VecDeque::push_back);
        self.entries.borrow_mut().entry(chunk.id).and_modify(|it| _ = it.unindexed.insert(session.clone()));
    }

    /// Has `chunks` read, and waits for that briefly and not beyond `until`. Says whether any has been.
    pub(super) async fn read(&self, chunks: &[(SessionId, ChunkRef)], until: Instant) -> bool {
        walk(chunks, |(session, chunk)| self.want(session, *chunk, VecDeque::push_front)).await;
        let wanted_since = |chunk: &ChunkRef| match self.entries.borrow().get(&chunk.id)?.state {
            State::Wanted(since) => Some(since),
            State::Read(_) | State::Failed(_) => None,
        };
        for (_, chunk) in chunks {
            while let Some(end) = wanted_since(chunk).map(|since| until.min(since + WAIT))
                && Instant::now() < end
            {
                _ = timeout_at(end, self.has_read.notified()).await;
            }
        }
        chunks.iter().any(|(_, chunk)| self.keys(chunk.id).is_some())
    }

    fn want(&self, session: &SessionId, chunk: ChunkRef, enqueue: fn(&mut VecDeque<ChunkRef>, ChunkRef)) {
        let (mut entries, state) = (self.entries.borrow_mut(), State::Wanted(Instant::now()));
        match entries.get_mut(&chunk.id) {
            Some(entry) if matches!(entry.state, State::Failed(at) if at.elapsed() >= RETRY_PAUSE) => {
                entry.state = state
            }
            Some(_) => return,
            None => {
                let entry = Entry { session: session.clone(), state, unindexed: HashSet::default() };
                entries.insert(chunk.id, entry);
            }
        }
        enqueue(&mut self.queue.borrow_mut(), chunk);
        self.has_work.notify_one();
    }

    fn next_batch(&self) -> Vec<ChunkRef> {
        let mut queue = self.queue.borrow_mut();
        let count = queue.len().min(CHUNKS_AT_ONCE);
        queue.drain(..count).collect()
    }
}

impl Prefixes {
    /// Reads the manifests that are wanted, for as long as the node runs.
    pub(super) async fn read_manifests(self: Rc<Self>) {
        let manifests = &self.manifests;
        loop {
            let batch = manifests.next_batch();
            if batch.is_empty() {
                manifests.has_work.notified().await;
                continue;
            }
            let mut unindexed = Vec::new();
            for (chunk, blocks) in batch.iter().zip(self.store.disks().describe(&batch).await) {
                let mut entries = manifests.entries.borrow_mut();
                let entry = entries.get_mut(&chunk.id).expect("what is wanted is not swept");
                entry.state = blocks.map_or(State::Failed(Instant::now()), |blocks| {
                    unindexed.extend(std::mem::take(&mut entry.unindexed));
                    State::Read(blocks.iter().map(|block| KeyHash::of(block.key.as_bytes())).collect())
                });
            }
            manifests.has_read.notify_waiters();
            walk(unindexed, |session| self.index_again(&session)).await;
        }
    }

    /// Forgets those that their sessions no longer list, and the failures, which indexing then tries again.
    pub(super) async fn sweep_manifests(self: Rc<Self>) {
        let entries = &self.manifests.entries;
        loop {
            sleep(SWEEP).await;
            let chunks = Vec::from_iter(entries.borrow().keys().copied());
            walk(chunks, |chunk| {
                let lists = |copy: Option<LocalCopy>| copy.is_some_and(|copy| copy.lists(chunk));
                let is_kept = |entry: &Entry| match entry.state {
                    State::Wanted(_) => true,
                    State::Read(_) => {
                        self.sessions.look_at(&entry.session, lists)
                            || self.orphans.look_at(&entry.session, lists)
                    }
                    State::Failed(_) => false,
                };
                if !entries.borrow().get(&chunk).is_some_and(is_kept) {
                    let entry = entries.borrow_mut().remove(&chunk);
                    entry.into_iter().flat_map(|it| it.unindexed).for_each(|it| self.index_again(&it));
                }
            })
            .await;
            if entries.borrow().is_empty() {
                entries.borrow_mut().shrink_to_fit();
            }
        }
    }
}
