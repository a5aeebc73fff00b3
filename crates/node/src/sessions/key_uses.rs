//! Uses of blocks by their keys, under a tenant's retention.
//!
//! A call that names a session uses all of it. A hit or a put by keys uses only the blocks up to its last one, so a shared
//! prompt keeps nothing that follows it. The shard's owner asks for these uses, and frees what lies beyond them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use tensorkeel_core::{ChunkId, KeyHash, SessionId, Stamp, Tenant, TenantRules};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::idle::Question;

use super::Sessions;

#[derive(Default)]
pub(super) struct KeyUses {
    /// By the names of the tenants that have one.
    retentions: RefCell<HashMap<String, Duration>>,
    /// Those that no later one has reached.
    uses: RefCell<HashMap<SessionId, SmallVec<[KeyUse; 1]>>>,
}

struct KeyUse {
    incarnation: Stamp,
    blocks: u32,
    at: Time,
}

impl KeyUses {
    pub(super) fn retention_of(&self, id: &SessionId) -> Option<Duration> {
        self.retentions.borrow().get(id.namespace.tenant()?).copied()
    }

    /// See [`tensorkeel_protocol::idle::Answer::used_by_keys`].
    pub(super) fn answer(&self, now: Time, question: &Question) -> u32 {
        let counts = |it: &&KeyUse| {
            it.incarnation == question.incarnation && Some(now.since(it.at)) < question.lifetime
        };
        let uses = self.uses.borrow();
        uses.get(&question.session)
            .into_iter()
            .flatten()
            .filter(counts)
            .map(|it| it.blocks)
            .max()
            .unwrap_or(0)
    }

    pub(super) fn forget_old(&self, now: Time) {
        self.uses.borrow_mut().retain(|id, uses| {
            uses.retain(|it| Some(now.since(it.at)) < self.retention_of(id));
            !uses.is_empty()
        });
    }
}

impl Sessions {
    pub(crate) fn set_retentions(&self, tenants: &BTreeMap<Tenant, TenantRules>) {
        let all = tenants.iter().filter_map(|(it, rules)| rules.retention.map(|time| (it.to_string(), time)));
        self.key_uses.retentions.replace(all.collect());
    }

    /// An engine has found or put `chunks`, the last first, by their keys. That is a use of their chains, whichever
    /// session has used them since.
    pub(crate) fn note_hits(&self, chunks: impl IntoIterator<Item = ChunkId>) {
        let (memory, mut noted) = (self.holdings.store.memory(), HashSet::default());
        for chunk in chunks {
            let last = memory.last_user(chunk).filter(|it| it.as_chain().is_some());
            for chain in last.into_iter().chain(memory.first_chain(chunk)) {
                if noted.insert(chain.clone()) {
                    let end = self.holdings.with_copy(&chain, |copy| {
                        let up_to = copy.chunks().iter().rev().skip_while(|held| held.chunk.id != chunk);
                        up_to.map(|held| held.chunk.blocks).sum()
                    });
                    self.note_use_by_keys(&chain, end.unwrap_or(0));
                }
            }
        }
    }

    /// A put has found that `chain` has `count` of its keys, from `first_key` on. Their chunks need not be here.
    pub(crate) fn note_winners(&self, chain: &SessionId, first_key: KeyHash, count: u32) {
        let end = self.holdings.with_copy(chain, |copy| {
            let end_of =
                |chunks: usize| copy.chunks()[..chunks].iter().map(|it| it.chunk.blocks).sum::<u32>();
            let start = end_of(copy.chunks().iter().position(|it| it.chunk.first_key == first_key)?);
            Some(end_of(copy.prefix(start + count).count()))
        });
        self.note_use_by_keys(chain, end.flatten().unwrap_or(0));
    }

    /// The first `blocks` of the copy of `id` are being used. Returns whether that counts for the whole of it.
    pub(super) fn note_use_by_keys(&self, id: &SessionId, blocks: u32) -> bool {
        let handle =
            self.key_uses.retention_of(id).and_then(|_| self.holdings.with_copy(id, |it| it.handle()));
        if let Some(handle) = handle {
            let mut all = self.key_uses.uses.borrow_mut();
            let uses = all.entry(id.clone()).or_default();
            uses.retain(|it| it.incarnation == handle.incarnation && it.blocks > blocks);
            uses.push(KeyUse { incarnation: handle.incarnation, blocks, at: self.now() });
        }
        let is_whole = handle.is_none_or(|it| blocks >= it.len);
        if is_whole {
            self.note_use(id);
        }
        is_whole
    }
}
