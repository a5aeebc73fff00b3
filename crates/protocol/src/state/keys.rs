//! The keys of a shard's chains, from which their owner derives the index of keys.
//!
//! They are kept beside the records, so that no reply carries them. They only lead a search to a chain: whoever fetches
//! a chunk compares its keys.

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, KeyHash, KeyId, MAX_CHUNK_BLOCKS, ShardConfig, Slot};

use super::Session;
use super::shared_map::SharedMap;

/// The upper 48 bits of a key's id, its slot among them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub(super) [u8; 6]);

/// A block of a chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The key after which the chain is named.
    pub chain: KeyId,
    /// How many blocks come before it.
    pub position: u32,
}

/// One entry of the index: a key, and one place that it has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hint {
    /// Which key.
    pub key: Fingerprint,
    /// Where.
    pub place: Place,
}

/// The keys of some chunks. A chunk's id fixes them, so they are never out of date.
pub type ChunkKeys = Vec<(ChunkId, Vec<Fingerprint>)>;

/// The keys that a shard knows, by chain. A clone shares them, and comparing it later passes over what is still shared.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keys {
    runs: SharedMap<KeyId, Arc<Run>>,
    len: usize,
}

/// The keys of consecutive blocks. What a chain has inherited is usually left out.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Run {
    pub(super) first: u32,
    pub(super) keys: Vec<Fingerprint>,
}

impl Fingerprint {
    /// Fills the gaps in a run.
    const UNKNOWN: Self = Self([0; 6]);

    /// That of `key`.
    pub fn of(key: KeyId) -> Self {
        let [bytes @ .., _, _] = key.0.to_be_bytes();
        Self(bytes)
    }

    /// The least id that has it.
    pub fn id(self) -> KeyId {
        let [a, b, c, d, e, f] = self.0;
        KeyId(u64::from_be_bytes([a, b, c, d, e, f, 0, 0]))
    }

    /// Where its key falls among the shards.
    pub fn slot(self) -> Slot {
        self.id().slot()
    }
}

impl Hint {
    /// Its part of a checksum, which is the wrapping sum of these.
    pub fn digest(self) -> u64 {
        let words = [self.key.id().0, self.place.chain.0, self.place.position.into()];
        KeyHash::of(words.map(u64::to_le_bytes).as_flattened()).to_bits()
    }
}

impl Keys {
    /// Whether the key at `place` is known.
    pub fn knows(&self, place: Place) -> bool {
        self.runs.get(&place.chain).is_some_and(|run| run.at(place.position) != Fingerprint::UNKNOWN)
    }

    /// A hint for each key.
    pub fn hints(&self) -> impl Iterator<Item = Hint> {
        self.runs.iter().flat_map(|(chain, run)| run.hints(*chain, 0))
    }

    /// Those of [`Self::hints`] that `other` lacks.
    pub fn hints_beyond(&self, other: &Self) -> impl Iterator<Item = Hint> {
        self.runs.unshared_with(&other.runs).flat_map(|(chain, run)| {
            let known = other.runs.get(chain);
            let same = known.map_or(0, |known| {
                let len = run.keys.len().min(known.keys.len());
                let agree = || run.first == known.first && run.keys[..len] == known.keys[..len];
                if Arc::ptr_eq(run, known) || agree() { len } else { 0 }
            });
            let is_new = move |hint: &Hint| known.is_none_or(|it| it.at(hint.place.position) != hint.key);
            run.hints(*chain, same).filter(is_new)
        })
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn runs_from(&self, from: Bound<KeyId>) -> impl Iterator<Item = (KeyId, &Run)> {
        self.runs.iter_from(from).map(|(chain, run)| (*chain, &**run))
    }

    pub(super) fn part_for(&self, config: &ShardConfig) -> Self {
        let kept = || self.runs.iter().filter(|(chain, _)| config.covers(chain.slot()));
        let runs = kept().map(|(chain, run)| (*chain, run.clone())).collect();
        Self { runs, len: kept().map(|(_, run)| run.keys.len()).sum() }
    }

    pub(super) fn drop_leaf(&mut self) -> bool {
        self.runs.drop_leaf()
    }

    /// Notes the keys of those of `chunks` that `record` lists. They come in the record's order.
    pub(super) fn describe(&mut self, chain: KeyId, record: &Session, chunks: &ChunkKeys) {
        // A run is as long as its record, so a false length must not reach it.
        if record.len as usize > record.chunks.len() * MAX_CHUNK_BLOCKS {
            return;
        }
        self.truncate(chain, record.len);
        let (mut listed, mut position) = (&record.chunks[..], record.len);
        for (id, keys) in chunks.iter().rev() {
            let Some(index) = listed.iter().rposition(|chunk| chunk.id == *id) else { continue };
            position = listed[index..].iter().fold(position, |end, chunk| end.saturating_sub(chunk.blocks));
            self.write(chain, position, &keys[..keys.len().min(listed[index].blocks as usize)]);
            listed = &listed[..index];
        }
    }

    /// Adds a run, or the next part of one.
    pub(super) fn extend(&mut self, chain: KeyId, part: &Run) {
        if self.runs.get(&chain).is_none_or(|run| run.end() == part.first as usize) {
            self.write(chain, part.first, &part.keys);
        }
    }

    /// Forgets the keys of `chain` from the position `len` on.
    pub(super) fn truncate(&mut self, chain: KeyId, len: u32) {
        let Some(run) = self.runs.get(&chain).filter(|run| run.end() > len as usize) else { return };
        let kept = len.saturating_sub(run.first) as usize;
        self.len = self.len.saturating_sub(run.keys.len() - kept);
        match kept {
            0 => self.runs.remove(&chain),
            _ => self.runs.insert(chain, Arc::new(Run { first: run.first, keys: run.keys[..kept].to_vec() })),
        }
    }

    fn write(&mut self, chain: KeyId, position: u32, keys: &[Fingerprint]) {
        if keys.is_empty() {
            return;
        }
        let Some(run) = self.runs.get_mut(&chain).map(Arc::make_mut) else {
            self.len = self.len.saturating_add(keys.len());
            return self.runs.insert(chain, Arc::new(Run { first: position, keys: keys.to_vec() }));
        };
        let (before, front) = (run.keys.len(), run.first.saturating_sub(position) as usize);
        run.first = run.first.min(position);
        let start = (position - run.first) as usize;
        let len = (front + before).max(start + keys.len());
        // Doubling would waste a third, in each replica.
        run.keys.reserve_exact(len - before);
        run.keys.resize(len, Fingerprint::UNKNOWN);
        run.keys.rotate_right(front);
        run.keys[start..][..keys.len()].copy_from_slice(keys);
        self.len = self.len.saturating_add(len - before);
    }
}

impl Run {
    fn end(&self) -> usize {
        self.first as usize + self.keys.len()
    }

    fn at(&self, position: u32) -> Fingerprint {
        let key = position.checked_sub(self.first).and_then(|at| self.keys.get(at as usize));
        key.copied().unwrap_or(Fingerprint::UNKNOWN)
    }

    fn hints(&self, chain: KeyId, skipped: usize) -> impl Iterator<Item = Hint> {
        let known =
            self.keys.iter().enumerate().skip(skipped).filter(|(_, key)| **key != Fingerprint::UNKNOWN);
        known.map(move |(at, &key)| Hint {
            key,
            place: Place { chain, position: self.first.wrapping_add(at as u32) },
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tensorkeel_core::{ChunkRef, Digest, Incarnation, Namespace, NodeId, NodeKey, SessionId};

    use super::super::{Command, Entry, RequestId, SessionOp, ShardState};
    use super::*;

    fn keys_of(chunk: &ChunkRef) -> Vec<Fingerprint> {
        let key = |block| KeyHash::of(&[&chunk.id.0.0[..], &[block]].concat()).to_bits();
        (0..8).map(|block| Fingerprint::of(KeyId(key(block)))).collect()
    }

    #[test]
    fn the_changes_between_states_add_up_to_the_keys_that_their_records_list() {
        let (namespace, mut state) = (Namespace::new("model").unwrap(), ShardState::empty(1));
        let (mut published, mut index, mut described) =
            (Keys::default(), BTreeSet::<Hint>::new(), BTreeSet::new());
        for step in 1..3000_u64 {
            let pick =
                |salt: u64, among: u64| KeyHash::of(&(step << 8 | salt).to_le_bytes()).to_bits() % among;
            let id = SessionId::chain(&namespace, KeyId(pick(0, 9)));
            let chunk =
                |salt: u64| ChunkRef::bare(ChunkId(Digest::of(&(step << 8 | salt).to_le_bytes())), 8, 8);
            let (new, record) = (chunk(0), state.session(&id).cloned());
            let keyed = |op: SessionOp| Command::Keyed(id.clone(), op, vec![(new.id, keys_of(&new))]);
            described.insert(new.id);
            let command = match (record, pick(1, 12)) {
                (None, _) => keyed(SessionOp::Create(vec![chunk(1), chunk(2), new])),
                (Some(it), 0) => Command::Session(id.clone(), SessionOp::Free(Some(it.incarnation))),
                (Some(it), 1..=3) => {
                    let old = it.chunks[pick(2, it.chunks.len() as u64) as usize];
                    described.insert(old.id);
                    Command::Describe(id.clone(), vec![(old.id, keys_of(&old)), (new.id, keys_of(&new))])
                }
                (Some(it), kind) => keyed(SessionOp::Append {
                    epoch: it.epoch,
                    at: if kind < 6 { pick(3, it.len.into()) as u32 } else { it.len },
                    // Without it, an append in the middle is refused.
                    truncate: kind == 4,
                    chunks: vec![new],
                }),
            };
            let (from, id) = (NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, RequestId(step));
            state.apply(
                &Entry { from, id, oldest_open: id, followed: 0, at: Default::default(), command },
                &mut |_, _| (),
            );
            if pick(4, 8) > 0 {
                continue;
            }

            published.hints_beyond(state.keys()).for_each(|hint| assert!(index.remove(&hint)));
            state.keys().hints_beyond(&published).for_each(|hint| assert!(index.insert(hint)));
            published = state.keys().clone();

            let mut listed = BTreeSet::new();
            for (id, record) in state.sessions() {
                let blocks =
                    record.chunks.iter().flat_map(|it| (0..it.blocks as usize).map(move |at| (it, at)));
                for (position, (chunk, at)) in
                    (0..).zip(blocks).filter(|(_, it)| described.contains(&it.0.id))
                {
                    let place = Place { chain: id.as_chain().unwrap(), position };
                    listed.insert(Hint { key: keys_of(chunk)[at], place });
                }
            }
            assert_eq!(index, listed, "step {step}");
            assert_eq!(BTreeSet::from_iter(published.hints()), listed);
            let (mut copy, mut pieces) = state.clone().into_pieces();
            std::iter::from_fn(|| pieces.next(3)).for_each(|piece| copy.extend(piece));
            assert_eq!(copy, state);
        }
    }
}
