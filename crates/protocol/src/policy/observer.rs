//! The coordinator's memory: each node's last report, and how the latest moves fared. All of it can be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::policy::{Load, NodeLoad, ShardLoad};
use tensorkeel_core::{NodeId, SessionId, ShardId};

use super::Report;
use super::meter::fade;
use super::slowness::Slowness;
use crate::Time;
use crate::directory::Topology;

/// How often a resting node reports.
pub const RESTING_INTERVAL: Duration = Duration::from_secs(10);
/// A node whose report is this late is left out, and so is given nothing.
const LATE: Duration = Duration::from_secs(3);
/// A half-life of a minute.
const MOVE_WINDOW: Duration = Duration::from_secs(87);

/// Joins reports into one [`Load`].
#[derive(Debug, Default)]
pub struct Observer {
    reports: BTreeMap<NodeId, (Time, Report)>,
    /// The last measurement of each shard, which outlasts a change of its owner.
    shards: BTreeMap<ShardId, ShardLoad>,
    slowness: Slowness,
    recent_moves: f64,
    undone_moves: f64,
    faded: Time,
}

impl Observer {
    /// A report has arrived.
    pub fn hear(&mut self, now: Time, from: NodeId, mut report: Report) {
        self.slowness.hear(from, std::mem::take(&mut report.commit_times));
        let measured = report.shards.iter().filter(|shard| shard.requests_per_s.is_some());
        self.shards.extend(measured.map(|shard| (shard.shard, *shard)));
        self.undone_moves += f64::from(report.undone_moves);
        let expires = now + LATE + if report.resting { RESTING_INTERVAL } else { Duration::ZERO };
        self.reports.insert(from, (expires, report));
    }

    /// Leaves `node` out until it reports again.
    pub fn forget(&mut self, node: NodeId) {
        self.reports.remove(&node);
    }

    /// A session has been moved.
    pub fn moved(&mut self) {
        self.recent_moves += 1.0;
    }

    /// The last known pace of `session`.
    pub fn turns_per_s(&self, session: &SessionId) -> f64 {
        let mut sessions = self.reports.values().flat_map(|(_, report)| &report.sessions);
        sessions.find(|load| load.session == *session).map_or(0.0, |load| load.turns_per_s)
    }

    /// The load as it is known now. Who owns a shard comes from `topology`, which is fresher than any report.
    pub fn load(&mut self, now: Time, topology: &Topology) -> Load {
        let left = fade(now.since(std::mem::replace(&mut self.faded, now)), MOVE_WINDOW);
        self.recent_moves *= left;
        self.undone_moves *= left;
        // Its backups notice that a node is silent long before its report is late, and it would look the poorest.
        self.reports.retain(|node, (expires, report)| {
            let is_kept =
                |shard: &ShardLoad| topology.shard(shard.shard).is_some_and(|config| config.owner == *node);
            now < *expires && (report.shards.is_empty() || report.shards.iter().any(is_kept))
        });

        let seated = self.slowness.wanted_owners(now, topology, |node| self.reports.contains_key(&node));
        let members = topology.members().filter(|member| !member.draining);
        let mut nodes: BTreeMap<_, _> = members
            .filter_map(|member| {
                let (_, report) = self.reports.get(&member.id)?;
                let load = NodeLoad {
                    name: member.name.clone(),
                    turns_per_s: report.turns_per_s,
                    pulls_per_s: report.pulls_per_s,
                    lookups_per_s: report.lookups_per_s,
                    available_bytes: report.available_bytes,
                    has_seat: seated.contains(&member.id.key),
                    shards: Vec::new(),
                    sessions: report.sessions.clone(),
                };
                Some((member.id, load))
            })
            .collect();
        for config in topology.shards() {
            let Some(owner) = nodes.get_mut(&config.owner) else { continue };
            let unmeasured = ShardLoad {
                shard: config.shard,
                last: config.last,
                requests_per_s: None,
                hottest_share: 0.0,
                records: 0,
                entries: 0,
            };
            let measured = self.shards.get(&config.shard).filter(|shard| shard.last == config.last);
            owner.shards.push(measured.copied().unwrap_or(unmeasured));
        }
        Load {
            nodes: nodes.into_values().collect(),
            recent_moves: self.recent_moves,
            undone_moves: self.undone_moves,
        }
    }
}
