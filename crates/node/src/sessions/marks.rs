//! Which keys of new blocks go into the index, and the named sessions that a search finds here without it.

use foldhash::HashMap;
use smallvec::SmallVec;
use tensorkeel_core::{KeyId, Namespace, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::state::{Fingerprint, Mark, is_sampled};

use super::Sessions;
use crate::store::Cached;

/// Of the copies that begin with one key, a search tries so many before it asks the index.
const LATEST_COPIES: usize = 4;
/// The tables shrink once they have room for this many times their sessions.
const MAX_SPARSENESS: usize = 8;

/// The copies here of named sessions that have blocks.
#[derive(Default)]
pub(super) struct NamedCopies {
    /// Each with its first key, by its record's key.
    all: HashMap<KeyId, (SessionId, KeyId)>,
    /// Those that have changed last, by their first key.
    latest: HashMap<KeyId, SmallVec<[KeyId; 2]>>,
}

impl Sessions {
    /// The session that has this key for its record, if it has a copy here.
    pub(crate) fn named(&self, record: KeyId) -> Option<SessionId> {
        self.holdings.named.borrow().all.get(&record).map(|(id, _)| id.clone())
    }

    /// Some of the sessions here that begin with `key`, the latest first.
    pub(crate) fn beginning_with(&self, key: KeyId) -> Vec<SessionId> {
        let named = self.holdings.named.borrow();
        named.latest.get(&key).into_iter().flatten().rev().map(|it| named.all[it].0.clone()).collect()
    }

    /// The first key of a named session here, and how many blocks it was forked with.
    pub(crate) fn origin_of(&self, session: &SessionId) -> Option<(KeyId, u32)> {
        let head = self.holdings.named.borrow().all.get(&session.record_key())?.1;
        Some((head, self.holdings.with_copy(session, SessionCopy::inherited)?))
    }
}

impl NamedCopies {
    /// The copy of `id` has changed, or has gone.
    pub(super) fn update(&mut self, id: &SessionId, copy: Option<&SessionCopy<Cached>>) {
        if id.as_chain().is_some() {
            return;
        }
        let record = id.record_key();
        let head = copy.and_then(|copy| Some(copy.chunks().first()?.chunk.first_key.within(&id.namespace)));
        if head.is_some_and(|head| self.latest.get(&head).is_some_and(|it| it.last() == Some(&record))) {
            return;
        }
        let known = match head {
            Some(head) => self.all.insert(record, (id.clone(), head)),
            None => self.all.remove(&record),
        };
        if let Some((_, before)) = known
            && let Some(latest) = self.latest.get_mut(&before)
        {
            latest.retain(|it| *it != record);
            if latest.is_empty() {
                self.latest.remove(&before);
            }
        }
        if let Some(latest) = head.map(|head| self.latest.entry(head).or_default()) {
            latest.drain(..latest.len().saturating_sub(LATEST_COPIES - 1));
            latest.push(record);
        } else if self.all.capacity() > MAX_SPARSENESS * self.all.len().max(MAX_SPARSENESS) {
            self.all.shrink_to(2 * self.all.len());
            self.latest.shrink_to(2 * self.all.len());
        }
    }
}

/// The marks of `chunks` that stand from position `at` on: the sampled keys, and those at the positions that are `wanted`.
pub(super) fn marks_of(
    namespace: &Namespace,
    at: u32,
    chunks: &[Chunk],
    wanted: impl Fn(u32) -> bool,
) -> Vec<Mark> {
    let keys = chunks.iter().flat_map(|chunk| chunk.keys_from(0)).map(|key| KeyId::of(namespace, key));
    let marked = (at..u32::MAX).zip(keys).filter(|(position, key)| is_sampled(*key) || wanted(*position));
    marked.map(|(position, key)| Mark { position, key: Fingerprint::of(key) }).collect()
}
