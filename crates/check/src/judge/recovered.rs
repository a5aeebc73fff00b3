//! What a lost shard may have recovered, and so may give as stale.

use foldhash::{HashMap, HashSet};

use super::fencing::Loss;
use crate::record::{BlockNo, Call, Micros, Op, Record, SessionNo};

/// What is known of one loss.
pub(super) struct Recovery<'a> {
    loss: &'a Loss,
    /// The blocks and the keys that may have been written before it.
    blocks: HashSet<BlockNo>,
    put_keys: HashSet<u64>,
    /// The shard's sessions, and those whose blocks they may have by forks.
    sessions: HashSet<SessionNo>,
    /// When each session's recovered list had surely been freed or replaced.
    ended: HashMap<SessionNo, Micros>,
}

impl<'a> Recovery<'a> {
    pub(super) fn of(record: &Record, loss: &'a Loss) -> Self {
        let (blocks, put_keys, sessions, ended) = Default::default();
        let (mut this, mut forks) = (Self { loss, blocks, put_keys, sessions, ended }, Vec::new());
        for call in record.calls.iter().filter(|call| call.answer.may_have_landed()) {
            match (&call.op, call.start <= loss.seen) {
                (Op::Append { session, epoch, at: 0, .. }, _) if epoch.generation >= loss.generation => {
                    this.end(*session, call);
                }
                (Op::Append { epoch, .. }, _) if epoch.generation >= loss.generation => {}
                (Op::Free { session }, false) => this.end(*session, call),
                (Op::Append { session, blocks, .. }, true) => {
                    this.blocks.extend(blocks);
                    this.sessions.insert(*session);
                }
                (Op::Fork { parent, session, .. }, true) => {
                    forks.push((*parent, *session));
                    this.sessions.insert(*session);
                }
                (Op::Put { keys, blocks, .. }, true) => {
                    this.blocks.extend(blocks);
                    this.put_keys.extend(keys);
                }
                _ => {}
            }
        }
        this.sessions.retain(|session| loss.slots.contains(&session.slot()));
        while forks
            .iter()
            .any(|(parent, child)| this.sessions.contains(child) && this.sessions.insert(*parent))
        {}
        this
    }

    /// Whether `call` may have found `key` among what was recovered. It has no `block` if it has then missed that.
    ///
    /// The record does not show which chains list a block that was put, so those may be in any shard.
    pub(super) fn may_give(&self, call: &Call, key: u64, block: Option<&BlockNo>) -> bool {
        let is_listed = SessionNo::of_key(key).is_some_and(|(session, _)| self.sessions.contains(&session));
        self.loss.since <= call.end
            && (is_listed || self.put_keys.contains(&key))
            && block.is_none_or(|block| self.blocks.contains(block))
    }

    /// Whether `session` may have had a recovered list during `call`.
    pub(super) fn may_list(&self, call: &Call, session: SessionNo) -> bool {
        self.loss.since <= call.end
            && self.loss.slots.contains(&session.slot())
            && self.ended.get(&session).is_none_or(|ended| call.start <= *ended)
    }

    fn end(&mut self, session: SessionNo, call: &Call) {
        if call.answer.is_success() {
            let first = self.ended.entry(session).or_insert(call.end);
            *first = call.end.min(*first);
        }
    }
}
