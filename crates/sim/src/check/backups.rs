//! While the members stand on more than two hosts, no group lacks a backup, unless all the other hosts drain.
//!
//! A group is judged when it is staged, by the members that its owner has been told of. Its swap may land any time later.

use std::collections::BTreeSet;

use tensorkeel_protocol::directory::ReplicaId;

use crate::host::Host;
use crate::{Promise, Violation};

#[derive(Debug, Default)]
pub(crate) struct Backups {
    judged: BTreeSet<ReplicaId>,
}

impl Backups {
    /// `host` has just taken a step.
    pub(crate) fn check(&mut self, host: &Host) -> Result<(), Violation> {
        let topology = host.directory.topology();
        let mut configs = host.directory.replicas().map(|replica| replica.config);
        configs.try_for_each(|config| {
            if !config.backups.is_empty() || !self.judged.insert(config.into()) {
                return Ok(());
            }
            let mut hosts: BTreeSet<_> = topology.members().map(|member| &member.host).collect();
            let is_small = hosts.len() <= 2;
            hosts.retain(|host| topology.members().any(|member| member.host == **host && !member.draining));
            topology.member(host.id.key).into_iter().for_each(|me| _ = hosts.remove(&me.host));
            Promise::BackedUp
                .require(is_small || hosts.is_empty(), || format!("{config:?} does without {hosts:?}"))
        })
    }
}
