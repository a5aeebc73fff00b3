//! The search for a shard's checkpoints, and when it is given up. Giving up too soon loses sessions.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{Member, NodeId, NodeKey, ShardConfig};

use super::Topology;
use super::message::{Message, Outbox};
use crate::{Safeguard, Time};

/// Terms for which a member that may have a checkpoint is waited for, before its shard begins again empty.
pub const RECOVERY_TERMS: u32 = 20;

/// One search for one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Recovery {
    /// The nodes that have said what they have, in whichever life, and whether that was any state.
    answered: BTreeMap<NodeKey, bool>,
    /// Since when the shard could begin again. The wait for the third member counts from here.
    lost_since: Option<Time>,
}

impl Recovery {
    /// Asks the others' present lives. An owner that may still be serving is left alone.
    pub(super) fn ask(&self, old: &ShardConfig, topology: &Topology, out: &mut Outbox) {
        let seal =
            Message::Seal { replica: old.into(), owner_gone: topology.is_proved_dead(old.owner), has: None };
        for member in self.unanswered(old, topology).filter(|member| member.id != old.owner) {
            out.send(member.id, seal.clone());
        }
    }

    pub(super) fn answered(&mut self, node: NodeKey, has_state: bool) {
        *self.answered.entry(node).or_default() |= has_state;
    }

    /// Whether the shard should begin again: its group is lost, and all have answered. One backup is waited for only
    /// until `timeout`, once the owner and the other backup have said that they have nothing, or are forgotten.
    ///
    /// Members' records are no guide to who may have a checkpoint. A stop needs no etcd, and a watch may lag.
    pub(super) fn is_in_vain(
        &mut self,
        now: Time,
        timeout: Duration,
        old: &ShardConfig,
        topology: &Topology,
    ) -> bool {
        if !has_lost_its_group(old, topology) {
            return false;
        }
        let has_nothing = |node: NodeId| {
            topology.is_proved_dead(node)
                && (self.answered.get(&node.key) == Some(&false) || topology.member(node.key).is_none())
        };
        if has_nothing(old.owner)
            && (old.backups.iter().copied().any(has_nothing) || !Safeguard::RestartOnlyWhenLost.is_on())
        {
            self.lost_since.get_or_insert(now);
        }
        self.lost_since.is_some_and(|since| now.since(since) >= timeout)
            || self.unanswered(old, topology).next().is_none()
            || !Safeguard::AskBeforeRestart.is_on()
    }

    /// Has the wait begin again, because an answer may be on its way.
    pub(super) fn postpone(&mut self) {
        self.lost_since = None;
    }

    /// Whether it is sure to end, with a cut or without.
    pub(super) fn has_deadline(&self) -> bool {
        self.lost_since.is_some()
    }

    fn unanswered<'a>(
        &'a self,
        old: &'a ShardConfig,
        topology: &'a Topology,
    ) -> impl Iterator<Item = &'a Member> {
        let silent = old.members().filter(|node| !self.answered.contains_key(&node.key));
        silent.filter_map(|node| topology.member(node.key))
    }
}

/// Whether no running process can ever give a cut of `config`, or commit under it.
pub(super) fn has_lost_its_group(config: &ShardConfig, topology: &Topology) -> bool {
    let lacks_backup =
        config.backups.is_empty() || config.backups.iter().any(|backup| topology.is_proved_dead(*backup));
    topology.is_proved_dead(config.owner) && (lacks_backup || !Safeguard::RestartOnlyWhenLost.is_on())
}
