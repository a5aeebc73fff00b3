//! The keys by which a shard's records are found, from which their owner derives the index of keys.
//!
//! A record is *marked* at the first key of each chunk that it lists, and at the further keys that its writers have named.
//! Chunks that are merged keep their marks, so whatever led to one of them leads into the merged chunk.
//! The marks are kept beside the records, so that no reply carries them. They only lead a search to a record: whoever
//! fetches a chunk compares its keys.

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, KeyHash, KeyId, Name, SessionId, ShardConfig, Slot};

use super::Session;
use super::shared_map::SharedMap;

/// One key in so many is marked wherever it is written. A searcher can tell which.
pub const KEYS_PER_SAMPLE: u32 = 16;

/// The upper 48 bits of a key's id, its slot among them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub(super) [u8; 6]);

/// The key of one block of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub struct Mark {
    /// How many blocks come before it.
    pub position: u32,
    /// Its key.
    pub key: Fingerprint,
}

/// What a record is to a block that it lists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// The chain to which it was put.
    Chain,
    /// A chain that has inherited it.
    Heir,
    /// A named session, or the list that has been recovered of one.
    Session,
    /// One that has been forked with it.
    Fork,
}

/// A block of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    /// See [`SessionId::record_key`].
    pub record: KeyId,
    /// What that is to the block.
    pub kind: Kind,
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

/// The marks of a shard, by record. A clone shares them, and comparing it later passes over what is still shared.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keys {
    runs: SharedMap<KeyId, Arc<Run>>,
    len: usize,
}

/// The marks of one record, in the order of their positions.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Run {
    /// `None` for a chain.
    pub(super) name: Option<Name>,
    pub(super) inherited: u32,
    pub(super) marks: Vec<Mark>,
}

/// Whether `key` is one of those that are marked wherever they are written.
pub fn is_sampled(key: KeyId) -> bool {
    key.0.is_multiple_of(KEYS_PER_SAMPLE.into())
}

impl Fingerprint {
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

impl Kind {
    /// Each, in order.
    pub const ALL: [Self; 4] = [Self::Chain, Self::Heir, Self::Session, Self::Fork];
}

impl Place {
    /// The first block of some chunk of `chain`. The chain's list shows which.
    pub fn somewhere_in(chain: KeyId) -> Self {
        Self { record: chain, kind: Kind::Chain, position: u32::MAX }
    }
}

impl Hint {
    /// Its part of a checksum, which is the wrapping sum of these.
    pub fn digest(self) -> u64 {
        let Place { record, kind, position } = self.place;
        let words = [self.key.id().0, record.0, (kind as u64) << u32::BITS | u64::from(position)];
        KeyHash::of(words.map(u64::to_le_bytes).as_flattened()).to_bits()
    }
}

impl Keys {
    /// The name of the session that has this [`SessionId::record_key`], if it has blocks.
    pub fn name_of(&self, record: KeyId) -> Option<&Name> {
        self.runs.get(&record)?.name.as_ref()
    }

    /// A hint for each mark.
    pub fn hints(&self) -> impl Iterator<Item = Hint> {
        self.runs.iter().flat_map(|(record, run)| run.marks.iter().map(|mark| run.hint(*record, *mark)))
    }

    /// Those of [`Self::hints`] that `other` lacks.
    pub fn hints_beyond(&self, other: &Self) -> impl Iterator<Item = Hint> {
        self.runs.unshared_with(&other.runs).flat_map(|(&record, run)| {
            let known = other.runs.get(&record);
            let same = known.map_or(0, |known| {
                let len = run.marks.len().min(known.marks.len());
                let is_alike = (&run.name, run.inherited) == (&known.name, known.inherited);
                if Arc::ptr_eq(run, known) || is_alike && run.marks[..len] == known.marks[..len] {
                    len
                } else {
                    0
                }
            });
            let is_new = move |hint: &Hint| {
                known.and_then(|it| Some(it.hint(record, it.at(hint.place.position)?))) != Some(*hint)
            };
            run.marks[same..].iter().map(move |mark| run.hint(record, *mark)).filter(is_new)
        })
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn runs_from(&self, from: Bound<KeyId>) -> impl Iterator<Item = (KeyId, &Run)> {
        self.runs.iter_from(from).map(|(record, run)| (*record, &**run))
    }

    pub(super) fn marks_of(&self, id: &SessionId) -> &[Mark] {
        self.runs.get(&id.record_key()).map_or(&[], |run| &run.marks)
    }

    pub(super) fn part_for(&self, config: &ShardConfig) -> Self {
        let kept = || self.runs.iter().filter(|(record, _)| config.covers(record.slot()));
        let runs = kept().map(|(record, run)| (*record, run.clone())).collect();
        Self { runs, len: kept().map(|(_, run)| run.marks.len()).sum() }
    }

    pub(super) fn drop_leaf(&mut self) -> bool {
        self.runs.drop_leaf()
    }

    /// `record` has got the `new` chunks, which stand from position `at` to its end, with these further `marks`.
    pub(super) fn write(
        &mut self,
        id: &SessionId,
        record: &Session,
        at: u32,
        new: &[ChunkRef],
        marks: &[Mark],
    ) {
        let firsts = new.iter().scan(at, |next, chunk| {
            let position = std::mem::replace(next, next.saturating_add(chunk.blocks));
            Some(Mark { position, key: Fingerprint::of(chunk.first_key.within(&id.namespace)) })
        });
        let further = marks.iter().copied().filter(|mark| (at..record.len).contains(&{ mark.position }));
        let (name, inherited) = (id.as_chain().is_none().then(|| id.name.clone()), record.inherited);
        self.truncate(id, at);
        self.extend(id.record_key(), Run { name, inherited, marks: firsts.chain(further).collect() });
    }

    /// Adds a run, or a part of one. Of two marks for one position the earlier stays.
    pub(super) fn extend(&mut self, record: KeyId, part: Run) {
        if part.marks.is_empty() {
            return;
        } else if self.runs.get(&record).is_none() {
            self.runs.insert(record, Arc::new(Run { marks: Vec::new(), ..part }));
        }
        self.add(record, &part.marks);
    }

    /// Adds to the marks of a record, if it has any.
    pub(super) fn add(&mut self, record: KeyId, new: &[Mark]) {
        let Some(Run { marks, .. }) = self.runs.get_mut(&record).map(Arc::make_mut) else { return };
        let (before, first) = (marks.len(), new.iter().map(|mark| mark.position).min());
        let mut rest =
            marks.split_off(marks.partition_point(|mark| first.is_none_or(|it| it > mark.position)));
        rest.extend(new);
        rest.sort_by_key(|mark| mark.position);
        rest.dedup_by_key(|mark| mark.position);
        // Doubling would waste a third, in each replica.
        marks.reserve_exact(rest.len());
        marks.extend(rest);
        self.len = self.len.saturating_add(marks.len().saturating_sub(before));
    }

    /// Forgets the marks of a record from the position `len` on.
    pub(super) fn truncate(&mut self, id: &SessionId, len: u32) {
        let record = id.record_key();
        let Some(run) = self.runs.get(&record) else { return };
        let kept = run.marks.partition_point(|mark| len > mark.position);
        self.len = self.len.saturating_sub(run.marks.len() - kept);
        if kept == 0 {
            self.runs.remove(&record);
        } else if kept < run.marks.len() {
            self.runs.insert(record, Arc::new(run.with(&run.marks[..kept])));
        }
        if self.runs.get(&record).is_some_and(|run| run.inherited > len) {
            self.runs.get_mut(&record).into_iter().for_each(|run| Arc::make_mut(run).inherited = len);
        }
    }
}

impl Run {
    /// The same with other marks.
    pub(super) fn with(&self, marks: &[Mark]) -> Self {
        Self { name: self.name.clone(), inherited: self.inherited, marks: marks.to_vec() }
    }

    fn at(&self, position: u32) -> Option<Mark> {
        self.marks.binary_search_by_key(&position, |mark| mark.position).ok().map(|at| self.marks[at])
    }

    fn hint(&self, record: KeyId, Mark { position, key }: Mark) -> Hint {
        let kind = match (&self.name, position < self.inherited) {
            (None, false) => Kind::Chain,
            (None, true) => Kind::Heir,
            (Some(_), false) => Kind::Session,
            (Some(_), true) => Kind::Fork,
        };
        Hint { key, place: Place { record, kind, position } }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tensorkeel_core::{ChunkId, Digest, Incarnation, Namespace, NodeId, NodeKey};

    use super::super::{Command, Entry, NewChain, RequestId, SessionOp, ShardState};
    use super::*;

    /// The block of each chunk that its writer marks.
    const MARKED: u32 = 3;

    fn further_key(chunk: &ChunkRef) -> Fingerprint {
        Fingerprint::of(KeyId(chunk.first_key.to_bits().rotate_left(7)))
    }

    fn hints_listed_by(state: &ShardState) -> BTreeSet<Hint> {
        let mut hints = BTreeSet::new();
        for (id, record) in state.sessions() {
            let mut start = 0;
            for chunk in &record.chunks {
                let kind = match id.as_chain() {
                    None if start < record.inherited => Kind::Fork,
                    None => Kind::Session,
                    Some(_) if start < record.inherited => Kind::Heir,
                    Some(_) => Kind::Chain,
                };
                let hint =
                    |key, position| Hint { key, place: Place { record: id.record_key(), kind, position } };
                hints.insert(hint(Fingerprint::of(chunk.first_key.within(&id.namespace)), start));
                if chunk.bytes == 1 && chunk.blocks > MARKED {
                    hints.insert(hint(further_key(chunk), start + MARKED));
                }
                start += chunk.blocks;
            }
        }
        hints
    }

    #[test]
    fn the_changes_between_states_add_up_to_the_keys_that_their_records_list() {
        let (namespace, mut state) = (Namespace::new("model").unwrap(), ShardState::empty(1));
        let (mut published, mut index) = (Keys::default(), BTreeSet::<Hint>::new());
        for step in 1..3000_u64 {
            let pick =
                |salt: u64, among: u64| KeyHash::of(&(step << 8 | salt).to_le_bytes()).to_bits() % among;
            let id = match pick(0, 12) {
                number @ 0..6 => SessionId::chain(&namespace, KeyId(number)),
                number => {
                    SessionId { name: Name::new(&number.to_string()).unwrap(), namespace: namespace.clone() }
                }
            };
            // Those of one byte come with a further mark.
            let chunk = |bytes: u32| {
                ChunkRef::bare(ChunkId(Digest::of(&(step << 8 | u64::from(bytes)).to_le_bytes())), 8, bytes)
            };
            let keyed = |op: SessionOp, at: u32| {
                Command::Keyed(
                    id.clone(),
                    op,
                    vec![Mark { position: at + MARKED, key: further_key(&chunk(1)) }],
                )
            };
            let chunks = vec![chunk(2), chunk(3), chunk(1)];
            let command = match (state.session(&id).cloned(), pick(1, 12)) {
                (None, _) if id.as_chain().is_none() => {
                    Command::Session(id.clone(), SessionOp::Create(chunks[..2].into()))
                }
                (None, kind) => {
                    let new = NewChain { chunks, inherited: kind as u32 % 3 * 8, ..NewChain::default() };
                    keyed(SessionOp::CreateChain(Box::new(new)), 16)
                }
                (Some(it), 0) => Command::Session(id.clone(), SessionOp::Free(Some(it.incarnation))),
                (Some(it), 1) => Command::Session(id.clone(), SessionOp::Create(it.chunks.clone())),
                (Some(it), kind) => {
                    let at = if kind < 6 { pick(3, it.len.into()) as u32 } else { it.len };
                    // Without it, an append in the middle is refused. A chain only grows.
                    let truncate = kind == 4 && id.as_chain().is_none();
                    keyed(SessionOp::Append { epoch: it.epoch, at, truncate, chunks: vec![chunk(1)] }, at)
                }
            };
            let (from, id) = (NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, RequestId(step));
            state.apply(
                &Entry { from, id, oldest_open: id, followed: 0, at: Default::default(), command },
                &mut |_, _| (),
            );
            if step % 500 == 0 {
                state = state.recovered(1 + step as u32);
            }
            if pick(4, 8) > 0 {
                continue;
            }

            published.hints_beyond(state.keys()).for_each(|hint| assert!(index.remove(&hint)));
            state.keys().hints_beyond(&published).for_each(|hint| assert!(index.insert(hint)));
            published = state.keys().clone();

            assert_eq!(index, hints_listed_by(&state), "step {step}");
            assert_eq!(BTreeSet::from_iter(published.hints()), index);
            let (mut copy, mut pieces) = state.clone().into_pieces();
            std::iter::from_fn(|| pieces.next(3)).for_each(|piece| copy.extend(piece));
            assert_eq!(copy, state);
        }
    }
}
