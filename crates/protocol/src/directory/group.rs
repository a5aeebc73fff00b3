//! Which backups an owner should have: the next two on the ring that answer and stand on other hosts.
//!
//! All of an owner's shards therefore share one group, and a node exchanges heartbeats with about four
//! peers however large the cluster is.
//!
//! Nodes in other racks come first. A shard can be sealed through its owner or through both backups, so it then
//! outlasts the loss of any one rack, even if there are only two.

use std::time::Duration;

use smallvec::SmallVec;
use tensorkeel_core::{Member, Name, NodeId};

use super::Topology;
use super::lease::{Health, Leases};
use crate::Time;

const BACKUPS: usize = 2;
/// A node that is cut off from everybody should not end up probing everybody.
const MAX_PROBED: usize = 16;
/// Other racks are sought only among so many successors, which bounds how many owners a small rack backs up.
const RACK_HORIZON: usize = 16;

/// The backups that this node would choose now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Group {
    pub(super) backups: SmallVec<[NodeId; BACKUPS]>,
    /// Those backups, and the candidates before them, which would be preferred if they answered.
    pub(super) probed: Vec<NodeId>,
    /// No candidate is still to answer for the first time.
    pub(super) decided: bool,
    /// For how long all the backups have answered.
    pub(super) steady_for: Duration,
    /// For how long all the candidates that were passed over have been silent.
    pub(super) others_silent_for: Duration,
    /// How many candidates have not answered, although they may be running.
    unheard: usize,
}

impl Group {
    pub(super) fn choose(now: Time, me: NodeId, topology: &Topology, leases: &Leases) -> Self {
        let mut group = Self {
            backups: SmallVec::new(),
            probed: Vec::new(),
            decided: true,
            steady_for: Duration::MAX,
            others_silent_for: Duration::MAX,
            unheard: 0,
        };
        let Some(myself) = topology.member(me.key) else { return Self { decided: false, ..group } };
        let mut hosts: SmallVec<[&Name; BACKUPS + 1]> = SmallVec::from_slice(&[&myself.host]);
        for candidate in candidates(myself, topology) {
            if hosts.len() > BACKUPS || group.probed.len() == MAX_PROBED {
                break;
            }
            if hosts.contains(&&candidate.host) || group.probed.contains(&candidate.id) {
                continue;
            }
            group.probed.push(candidate.id);
            match leases.health(now, candidate.id) {
                Health::Alive(span) => {
                    group.backups.push(candidate.id);
                    group.steady_for = group.steady_for.min(span);
                    hosts.push(&candidate.host);
                }
                Health::Unknown => {
                    group.decided = false;
                    group.unheard += 1;
                    hosts.push(&candidate.host);
                }
                Health::Silent(span) => {
                    group.others_silent_for = group.others_silent_for.min(span);
                    group.unheard += 1;
                }
                Health::Gone => {}
            }
        }
        group
    }

    /// Whether this node hears nobody, while enough others to make a group may be running.
    ///
    /// It must not take a shard to itself then, or its crash alone would lose what they could have kept.
    pub(super) fn is_cut_off(&self) -> bool {
        self.backups.is_empty() && self.unheard >= BACKUPS
    }
}

/// The nearest in other racks, and then the whole ring. Probes are left for the latter, in case those racks are dead.
fn candidates<'a>(me: &'a Member, topology: &'a Topology) -> impl Iterator<Item = &'a Member> {
    let ring = || topology.successors(me.id.key).filter(|member| !member.draining);
    let nearby = ring().take(if me.rack.is_some() { RACK_HORIZON } else { 0 });
    nearby.filter(|member| member.rack != me.rack).take(MAX_PROBED / 2).chain(ring())
}
