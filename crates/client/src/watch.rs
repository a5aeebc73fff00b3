//! Follows which keys this machine's node holds, for those who tell routers.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tensorkeel_core::engine::{
    Changes, HeldChunk, MAX_DISK_KEYS_CHUNKS, Request, Response, Tier, WatchCursor, WatchRequest,
};
use tensorkeel_core::{ChunkId, ClusterId, Key, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::Cache;
use crate::connection::{Effect, answered};
use crate::deadline::Deadline;

/// After this long, a call leaves the rest of the drives' keys to the next, so as not to hold up the other changes.
const DISK_TIME: Duration = Duration::from_millis(100);
/// It waits no longer for the drives.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// Keys that the drives have not given are asked for again, ever more rarely.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const RAREST_RETRY: Duration = Duration::from_secs(60);

/// What the node holds of one namespace, as a series of differences. Clones share it.
///
/// It is a hint for routing, and pins nothing. It lists whole chunks, even where a truncate has left part of one
/// unused. Keys that it has not seen in memory are read from the drives, which may take several calls.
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
    keyless: Keyless,
    /// In how many entries of each tier a key is.
    counts: HashMap<Key, [u32; 3]>,
    /// What was last reported of the keys that may have changed since, and the order in which they did.
    reported: HashMap<Key, Option<Tier>>,
    touched: Vec<Key>,
}

/// The entries that are on disk, and whose keys have yet to be read from there.
#[derive(Default)]
struct Keyless {
    entries: BTreeMap<u32, ChunkId>,
    /// Those to ask about next. Some may have gone since.
    due: VecDeque<u32>,
    last_asked: Option<Instant>,
    retries: u32,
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
                    self.read_disk_keys(&mut mirror, deadline).await;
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

    /// It takes half of the time that is left at most. A failure says nothing about what the node holds.
    async fn read_disk_keys(&self, mirror: &mut Mirror, deadline: Deadline) {
        let began = Instant::now();
        let until = Deadline::after(DISK_TIMEOUT.min(deadline.at.saturating_duration_since(began) / 2));
        while Instant::now() < until.at.min(began + DISK_TIME) {
            let asked = mirror.keyless.take_due(Instant::now());
            if asked.is_empty() {
                return;
            }
            let Ok(found) = self.disk_keys(asked.values().copied().collect(), until).await else {
                return;
            };
            let mut found = HashMap::<_, _>::from_iter(found);
            for (number, id) in asked {
                if let Some(keys) = found.remove(&id).filter(|keys| !keys.is_empty()) {
                    mirror.keyless.entries.remove(&number);
                    mirror.insert(number, HeldChunk { id, tier: Tier::Disk, keys });
                }
            }
        }
    }

    async fn disk_keys(&self, chunks: Vec<ChunkId>, deadline: Deadline) -> Result<Vec<(ChunkId, Vec<Key>)>> {
        let connection = self.cache.client.connection(deadline).await?;
        let request = Request::DiskKeys(self.cache.namespace().clone(), chunks);
        answered!(connection.call(request, Effect::Reads, deadline).await?, Response::DiskKeys(it) => it)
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
            self.keyless.entries.remove(&number);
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
        (self.cursor, self.keyless) = Default::default();
        std::mem::take(&mut self.entries).into_values().for_each(|old| self.remove(old));
    }

    fn insert(&mut self, number: u32, HeldChunk { id, tier, keys }: HeldChunk) {
        let chunk = match self.chunks.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if keys.is_empty() && tier == Tier::Disk => return self.keyless.add(number, id),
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

impl Keyless {
    fn add(&mut self, number: u32, chunk: ChunkId) {
        if self.entries.is_empty() {
            self.retries = 0;
        }
        self.entries.insert(number, chunk);
        self.due.push_back(number);
    }

    /// The entries for one request.
    fn take_due(&mut self, now: Instant) -> BTreeMap<u32, ChunkId> {
        let pause = RAREST_RETRY.min(FIRST_RETRY.saturating_mul(2u32.saturating_pow(self.retries)));
        if self.due.is_empty()
            && !self.entries.is_empty()
            && self.last_asked.is_none_or(|at| now >= at + pause)
        {
            self.due.extend(self.entries.keys());
            self.retries += 1;
        }
        let due = std::iter::from_fn(|| self.due.pop_front());
        let due = due.filter_map(|number| Some((number, *self.entries.get(&number)?)));
        let due = BTreeMap::from_iter(due.take(MAX_DISK_KEYS_CHUNKS));
        self.last_asked = if due.is_empty() { self.last_asked } else { Some(now) };
        due
    }
}

fn best(counts: &[u32; 3]) -> Option<Tier> {
    [Tier::Home, Tier::Spare, Tier::Disk].into_iter().find(|tier| counts[*tier as usize] > 0)
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Digest;

    use super::*;

    #[test]
    fn keys_that_the_drives_have_not_given_are_asked_for_ever_more_rarely_and_hold_up_no_others() {
        let (mut keyless, chunk, start) = (Keyless::default(), ChunkId(Digest::from(1u128)), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        keyless.add(0, chunk);

        let asked = Vec::from_iter((0..200).filter(|second| !keyless.take_due(at(*second)).is_empty()));
        keyless.add(1, chunk);

        assert_eq!(asked, [0, 1, 3, 7, 15, 31, 63, 123, 183]);
        assert_eq!(keyless.take_due(at(200)), [(1, chunk)].into());
    }
}
