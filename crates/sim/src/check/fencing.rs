//! Whatever an owner makes visible, before or after its successor's token is issued, is in that successor's cut.

use std::collections::BTreeMap;

use tensorkeel_core::ShardConfig;
use tensorkeel_protocol::directory::ReplicaId;

use crate::{Promise, Violation};

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Fencing {
    exposed: BTreeMap<ReplicaId, u64>,
    /// With how many entries each configuration would begin.
    offers: BTreeMap<ReplicaId, u64>,
    /// With how many each superseded configuration ended.
    ends: BTreeMap<ReplicaId, u64>,
}

impl Fencing {
    pub(super) fn offered(&mut self, replica: ReplicaId, cut: u64) {
        self.offers.entry(replica).or_insert(cut);
    }

    pub(super) fn exposed(&mut self, replica: ReplicaId, index: u64) -> Result<(), Violation> {
        self.exposed.entry(replica).and_modify(|most| *most = index.max(*most)).or_insert(index);
        self.check(replica)
    }

    pub(super) fn issued(&mut self, old: &ShardConfig, new: &ShardConfig) -> Result<(), Violation> {
        let replica = ReplicaId::from(old);
        // A new generation has no cut, but the old one must still stop here.
        let is_lost = new.token.generation > old.token.generation;
        let end = if is_lost { self.exposed.get(&replica) } else { self.offers.get(&new.into()) };
        self.ends.insert(replica, end.copied().unwrap_or_default());
        self.check(replica)
    }

    fn check(&self, replica: ReplicaId) -> Result<(), Violation> {
        let (Some(exposed), Some(end)) = (self.exposed.get(&replica), self.ends.get(&replica)) else {
            return Ok(());
        };
        Promise::Fenced.require(exposed <= end, || {
            format!("{replica:?} exposed {exposed} entries, but was cut at {end}")
        })
    }
}
