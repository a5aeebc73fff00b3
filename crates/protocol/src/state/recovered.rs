//! What a shard begins with after the loss of its owner and a backup: the other backup's records, none of them confirmed.
//!
//! That backup has every acknowledged removal, but may lack appends. So no session goes on under its name: its list moves to
//! a reserved one, where only a search by keys finds it. A chain keeps its name, since that is how it is found. Hits on
//! either are marked stale. Each record ends once it is adopted or freed, or after [`RECOVERED_FOR`].

use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{SessionId, Stamp};

use super::{Erasures, Frees, Holder, Session, SessionOp, ShardState, ShardTime};

/// Most conversations that go on at all have a turn within this time.
pub const RECOVERED_FOR: Duration = Duration::from_secs(3600);

impl ShardState {
    /// The state with which `generation` begins after a loss, if nothing but `left` is left of the one before.
    ///
    /// Any tenant may have been erased under the operators' `rules` of this version.
    pub(crate) fn after_loss(left: Option<&Self>, generation: u32, rules: u64) -> Self {
        let next = match left {
            Some(state) => state.recovered(generation),
            None => Self {
                frees: Frees::unknown_until(Stamp { generation, index: 0 }),
                ..Self::empty(generation)
            },
        };
        Self { erasures: Erasures::unknown_until(rules), ..next }
    }

    /// The state of a backup that has yet to be sent any. It knows of no free of its generation.
    pub(crate) fn bare(generation: u32) -> Self {
        Self { frees: Frees::unknown_until(Stamp { generation, index: u64::MAX }), ..Self::empty(generation) }
    }

    /// What `generation` recovers, if this is all that is left of the one before.
    pub fn recovered(&self, generation: u32) -> Self {
        // A replica that has applied no entry counts as having no contents.
        let stamp = Stamp { generation, index: 1 };
        let mut next = Self {
            stamp,
            time: self.time,
            receipts: self.receipts.without_verdicts(),
            frees: self.frees.clone(),
            ..Self::empty(generation)
        };
        for (id, record) in self.sessions().filter(|(_, record)| record.len > 0) {
            let name = if id.is_reserved() { id.clone() } else { id.recovered() };
            // Two names may have one hash.
            if next.session(&name).is_none() {
                next.keys.write(&name, record, 0, &record.chunks, self.keys.marks_of(id));
                next.sessions.extend(name, record.recovered(stamp, self.time));
            }
        }
        next
    }
}

impl Session {
    /// It keeps its incarnation, which drops name, and its last use, by which the drives evict.
    fn recovered(&self, epoch: Stamp, now: ShardTime) -> Self {
        let lifetime = (now.since(self.used) + RECOVERED_FOR).min(self.lifetime().unwrap_or(Duration::MAX));
        Self {
            epoch,
            holders: self.holders.iter().map(|holder| Holder { needed: false, ..*holder }).collect(),
            moving: None,
            retention: Retention::WhileUsed(lifetime),
            is_recovered: true,
            ..self.clone()
        }
    }

    /// `op` has been applied to the record `id`. A chain is adopted by any put that extends it or relies on it.
    pub(super) fn adopt_by(&mut self, id: &SessionId, op: &SessionOp, now: ShardTime) {
        if self.is_recovered && id.as_chain().is_some() && (op.is_use() || *op == SessionOp::Adopt) {
            (self.is_recovered, self.retention) = (false, Retention::default());
            self.note_use(now);
        }
    }
}

impl SessionOp {
    /// Whether a session has no use for its recovered list once this has been applied: it has adopted or replaced the blocks.
    pub(super) fn begins_list(&self) -> bool {
        matches!(self, Self::Create(_) | Self::Append { at: 0, .. })
    }
}
