//! Follows which keys this machine's node holds, for those who tell routers.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tensorkeel_core::engine::{Changes, HeldChunk, Request, Response, Tier, WatchCursor, WatchRequest};
use tensorkeel_core::{ChunkId, ClusterId, Key, Result};
use tokio::sync::Mutex;
use tokio::time::timeout_at;

use crate::Cache;
use crate::connection::{Effect, answered};

/// What the node holds of one namespace, as a series of differences. Clones share it.
///
/// It is a hint for routing, and pins nothing. It lists whole chunks, even where a truncate has left part of one
/// unused. A block is listed on disk only if this watch has seen it in memory, where alone the node has its key.
#[derive(Clone)]
pub struct Watch {
    cache: Cache,
    mirror: Arc<Mutex<Mirror>>,
    is_down: Arc<AtomicBool>,
    undelivered: Arc<parking_lot::Mutex<Vec<Key>>>,
}

/// The node's entries, and what they add up to for each key.
#[derive(Default)]
struct Mirror {
    cursor: Option<WatchCursor>,
    /// Where the cursor is from.
    cluster: Option<ClusterId>,
    entries: HashMap<u32, (ChunkId, Tier)>,
    /// Each is kept until the mirror is current and no entry has it, since it may return without its keys.
    chunks: HashMap<ChunkId, Mirrored>,
    unused: Vec<ChunkId>,
    /// In how many entries of each tier a key is.
    counts: HashMap<Key, [u32; 3]>,
    /// What was last reported of the keys that may have changed since, and the order in which they did.
    reported: HashMap<Key, Option<Tier>>,
    touched: Vec<Key>,
}

struct Mirrored {
    keys: Arc<[Key]>,
    entries: u32,
}

impl Cache {
    /// Begins to follow what this machine's node holds of the namespace.
    pub fn watch(&self) -> Watch {
        Watch {
            cache: self.clone(),
            mirror: Arc::default(),
            is_down: Arc::default(),
            undelivered: Arc::default(),
        }
    }
}

impl Watch {
    /// The same watch with another timeout for each of its requests.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { cache: self.cache.with_timeout(timeout), ..self.clone() }
    }

    /// Whether the last call of [`Self::changes`] found the node down.
    pub fn is_down(&self) -> bool {
        self.is_down.load(Relaxed)
    }

    /// The keys whose tier has changed since the last call; at first, all. `None` means no longer held.
    ///
    /// It does not wait for a change, and no pause between calls loses one. A node that is down or does not answer
    /// holds nothing until it does again.
    pub async fn changes(&self) -> Vec<(Key, Option<Tier>)> {
        let deadline = self.cache.client.deadline();
        // Time that went on other callers or on earlier answers says nothing about the node.
        let mut is_first = self.mirror.try_lock().is_ok();
        let Ok(mut mirror) = timeout_at(deadline.at, self.mirror.lock()).await else { return Vec::new() };
        loop {
            let answer = match std::mem::take(&mut is_first) {
                true => Ok(self.ask(&mut mirror).await),
                false => timeout_at(deadline.at, self.ask(&mut mirror)).await,
            };
            let Ok(answer) = answer else { return Vec::new() };
            self.is_down.store(answer.is_err(), Relaxed);
            match answer {
                Ok(changes) if !changes.is_current => mirror.apply(changes),
                Ok(changes) => {
                    mirror.apply(changes);
                    mirror.forget_unused();
                    return self.report(&mut mirror);
                }
                Err(_) => {
                    mirror.clear();
                    return self.report(&mut mirror);
                }
            }
        }
    }

    /// Has the next call report `keys` in any case, because their changes never reached the caller.
    #[doc(hidden)]
    pub fn repeat(&self, keys: Vec<Key>) {
        self.undelivered.lock().extend(keys);
    }

    fn report(&self, mirror: &mut Mirror) -> Vec<(Key, Option<Tier>)> {
        let (changes, undelivered) = (mirror.report(), std::mem::take(&mut *self.undelivered.lock()));
        if undelivered.is_empty() {
            return changes;
        }
        let (mut seen, keys) =
            (HashSet::new(), undelivered.into_iter().chain(changes.into_iter().map(|(key, _)| key)));
        let keys = keys.filter(|key| seen.insert(key.clone()));
        keys.map(|key| (key.clone(), mirror.counts.get(&key).and_then(best))).collect()
    }

    async fn ask(&self, mirror: &mut Mirror) -> Result<Changes> {
        let deadline = self.cache.client.deadline();
        let connection = self.cache.client.connection(deadline).await?;
        if mirror.cluster.replace(connection.welcome.cluster) != Some(connection.welcome.cluster) {
            mirror.clear();
        }
        let after = mirror.cursor;
        let request = Request::Watch(WatchRequest { namespace: self.cache.namespace().clone(), after });
        answered!(connection.call(request, Effect::Reads, deadline).await?, Response::Changes(it) => *it)
    }
}

impl Mirror {
    fn apply(&mut self, changes: Changes) {
        if changes.is_reset {
            self.clear();
        }
        for (number, held) in changes.entries {
            if let Some(old) = self.entries.remove(&number) {
                self.remove(old);
            }
            if let Some(held) = held {
                self.insert(number, held);
            }
        }
        self.cursor = Some(changes.cursor);
    }

    fn clear(&mut self) {
        self.cursor = None;
        std::mem::take(&mut self.entries).into_values().for_each(|old| self.remove(old));
    }

    fn insert(&mut self, number: u32, HeldChunk { id, tier, keys }: HeldChunk) {
        let chunk = match self.chunks.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if keys.is_empty() => return,
            Entry::Vacant(new) => new.insert(Mirrored { keys: keys.into(), entries: 0 }),
        };
        chunk.entries += 1;
        self.entries.insert(number, (id, tier));
        chunk.keys.clone().iter().for_each(|key| self.counts_of(key)[tier as usize] += 1);
    }

    fn remove(&mut self, (id, tier): (ChunkId, Tier)) {
        let chunk = self.chunks.get_mut(&id).expect("an entry keeps its chunk");
        chunk.entries -= 1;
        self.unused.push(id);
        chunk.keys.clone().iter().for_each(|key| self.counts_of(key)[tier as usize] -= 1);
    }

    fn counts_of(&mut self, key: &Key) -> &mut [u32; 3] {
        let counts = self.counts.entry(key.clone()).or_default();
        if let Entry::Vacant(first) = self.reported.entry(key.clone()) {
            first.insert(best(counts));
            self.touched.push(key.clone());
        }
        counts
    }

    fn forget_unused(&mut self) {
        for id in std::mem::take(&mut self.unused) {
            if self.chunks.get(&id).is_some_and(|chunk| chunk.entries == 0) {
                self.chunks.remove(&id);
            }
        }
    }

    fn report(&mut self) -> Vec<(Key, Option<Tier>)> {
        let (reported, touched) = (std::mem::take(&mut self.reported), std::mem::take(&mut self.touched));
        let change = |key: Key| {
            let tier = best(&self.counts[&key]);
            if tier.is_none() {
                self.counts.remove(&key);
            }
            (tier != reported[&key]).then_some((key, tier))
        };
        touched.into_iter().filter_map(change).collect()
    }
}

fn best(counts: &[u32; 3]) -> Option<Tier> {
    [Tier::Home, Tier::Spare, Tier::Disk].into_iter().find(|tier| counts[*tier as usize] > 0)
}
