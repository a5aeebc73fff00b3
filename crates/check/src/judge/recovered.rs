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
    /// The calls that may have changed each of the shard's sessions.
    changes: HashMap<SessionNo, Vec<&'a Call>>,
}

impl<'a> Recovery<'a> {
    pub(super) fn of(record: &'a Record, loss: &'a Loss) -> Self {
        let (blocks, put_keys, sessions, ended, changes) = Default::default();
        let (mut this, mut forks) = (Self { loss, blocks, put_keys, sessions, ended, changes }, Vec::new());
        for call in record.calls.iter().filter(|call| call.answer.may_have_landed()) {
            if let Op::Append { session, .. } | Op::Free { session } | Op::Fork { session, .. } = call.op
                && loss.slots.contains(&session.slot())
            {
                this.changes.entry(session).or_default().push(call);
            }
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

    /// Whether `session` may have had a recovered list during `call`, with `block` at this position.
    pub(super) fn may_list(&self, call: &Call, session: SessionNo, position: u32, block: BlockNo) -> bool {
        self.loss.since <= call.end
            && self.loss.slots.contains(&session.slot())
            && self.ended.get(&session).is_none_or(|ended| call.start <= *ended)
            && !self.was_removed(call, session, position, block)
    }

    /// Whether a free or a truncate of the block was acknowledged before `call`, and nothing may have listed it since.
    fn was_removed(&self, call: &Call, session: SessionNo, position: u32, block: BlockNo) -> bool {
        let changes = || self.changes.get(&session).into_iter().flatten().filter(|it| it.start <= call.end);
        let listings = changes().filter(|it| match &it.op {
            Op::Append { blocks, .. } => blocks.contains(&block),
            op => matches!(op, Op::Fork { .. }),
        });
        let listed_until = listings.map(|it| if it.answer.is_success() { it.end } else { Micros::MAX }).max();
        let mut removals = changes().filter(|it| match it.op {
            Op::Append { at, truncate, .. } => truncate && at <= position,
            ref op => matches!(op, Op::Free { .. }),
        });
        removals.any(|it| it.answer.is_success() && it.end < call.start && listed_until < Some(it.start))
    }

    fn end(&mut self, session: SessionNo, call: &Call) {
        if call.answer.is_success() {
            let first = self.ended.entry(session).or_insert(call.end);
            *first = call.end.min(*first);
        }
    }
}
