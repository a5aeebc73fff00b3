//! What faults do to the directory's groups, and so which turns had to wait.
//!
//! A shard is *stranded* from when its owner and a backup are down together until it has a group that works again:
//! nobody can seal it meanwhile. Every other shard must go on serving. Who is down is the replayer's own knowledge,
//! and only the groups come from a node.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use serde::Serialize;
use tensorkeel_client::ClusterMap;
use tensorkeel_core::{Name, Namespace, NodeId, SessionId, ShardConfig, ShardId, Slot};

use crate::contents::NAMESPACE;
use crate::record::TurnRecord;
use crate::stage::Stage;
use crate::trace::{Fault, Op, Target};

const INTERVAL: Duration = Duration::from_millis(100);
const MAP_TIMEOUT: Duration = Duration::from_millis(500);
const GROUP_SIZE: usize = 3;

/// How the directory's groups came through the faults on hosts. Times are late by up to a tenth of a second.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Groups {
    /// The longest wait of a bystander whose session, and whose fork's source, were on no stranded shard. On one that has
    /// been stranded before, the charge for missed blocks is left out.
    pub sealable_bystander_max_ms: Option<f64>,
    /// What bystanders missed on shards that had never been stranded.
    pub sealable_bystander_missed_blocks: u64,
    /// The longest that a shard which could be sealed was without three members that were up.
    pub regroup_max_s: f64,
    /// Shards whose owner and a backup were down together.
    pub stranded_shards: usize,
    /// The bystanders' turns that met one.
    pub stranded_turns: usize,
    /// The longest that one of their calls went without an answer or an error.
    pub stranded_call_max_ms: Option<f64>,
    /// The longest from the end of the faults that stranded a shard until its group was whole.
    pub recovery_max_s: f64,
    /// Shards whose groups were not whole at the end. Their time so far is in the figures above.
    pub unmended_shards: usize,
}

/// The spells in which groups were not whole.
#[derive(Default)]
pub(crate) struct GroupWatch {
    open: BTreeMap<ShardId, Spell>,
    ended: Vec<Spell>,
}

/// Its times are seconds of the timed part.
struct Spell {
    slots: RangeInclusive<Slot>,
    /// From the last look before it to the first after it.
    from: f64,
    until: f64,
    stranding: Option<Stranding>,
}

struct Stranding {
    from: f64,
    /// The last look at which its hosts' faults were still keeping it from being mended.
    held_until: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Up,
    /// Its host is under a fault.
    Down,
    /// It has been killed, and its host has been let start again.
    Returning,
}

impl GroupWatch {
    /// Whether a trace has anything to watch.
    pub(crate) fn is_called_for(stage: &Stage) -> bool {
        let strikes_host =
            |op: &Op| matches!(op, Op::Fault(Fault { target, .. }) if !matches!(target, Target::Metadata));
        stage.trace.timed.iter().any(|(_, op)| strikes_host(op))
    }

    /// Looks at the groups, through a host that is well, until it is dropped.
    pub(crate) async fn follow(&mut self, stage: &Stage, origin: Instant) {
        // Each process's host, and which of that host's lives it is.
        let (mut seats, mut before) = (HashMap::default(), 0.0);
        let mut ticks = tokio::time::interval(INTERVAL);
        loop {
            ticks.tick().await;
            let Some(map) = read_map(stage).await else { continue };
            for member in &map.members {
                let host = stage.host_named(&member.name).expect("only local hosts join");
                seats.entry(member.id).or_insert_with(|| stage.router.seat(host));
            }
            let health = |node| match seats.get(&node) {
                Some(seat) if !stage.router.is_healthy(seat.host) => Health::Down,
                Some(seat) if stage.router.seat(seat.host) == *seat => Health::Up,
                _ => Health::Returning,
            };
            let up = (0..stage.engines.len()).filter(|host| stage.router.is_healthy(*host)).count();
            let now = origin.elapsed().as_secs_f64();
            self.look(std::mem::replace(&mut before, now), now, &map.shards, up.min(GROUP_SIZE), health);
        }
    }

    /// `slot_of` gives the slot of a session's number.
    pub(crate) fn judge(self, turns: &[TurnRecord], slot_of: impl Fn(u64) -> Slot) -> Groups {
        let spells = || self.ended.iter().chain(self.open.values());
        let stranded: Vec<_> =
            spells().filter_map(|spell| Some((spell, spell.stranding.as_ref()?))).collect();
        let mut groups = Groups::default();
        let raise = |most: &mut Option<f64>, ms: f32| *most = Some(most.unwrap_or(0.0).max(ms.into()));
        for turn in turns.iter().filter(|turn| turn.bystander) {
            let (end, slots) = (
                turn.t + f64::from(turn.wait_ms) / 1e3,
                [turn.session, turn.source].map(|it| it.map(&slot_of)),
            );
            let concerns = |spell: &Spell| slots.iter().flatten().any(|slot| spell.slots.contains(slot));
            let so_far = stranded.iter().filter(|(spell, it)| it.from <= end && concerns(spell));
            match so_far.map(|(spell, _)| spell.until).reduce(f64::max) {
                None => {
                    raise(&mut groups.sealable_bystander_max_ms, turn.wait_ms);
                    groups.sealable_bystander_missed_blocks += u64::from(turn.missed);
                }
                Some(mended) if turn.t <= mended => {
                    raise(&mut groups.stranded_call_max_ms, turn.longest_call_ms);
                    groups.stranded_turns += 1;
                }
                // The shard may have lost its lists, but has no excuse for being slow any more.
                Some(_) => {
                    raise(&mut groups.sealable_bystander_max_ms, turn.wait_ms - turn.phases.recompute_ms)
                }
            }
        }
        let sealable_for =
            |spell: &Spell| spell.stranding.as_ref().map_or(spell.until, |it| it.from) - spell.from;
        Groups {
            regroup_max_s: spells().map(sealable_for).fold(0.0, f64::max),
            stranded_shards: stranded
                .iter()
                .map(|(spell, _)| spell.slots.start())
                .collect::<HashSet<_>>()
                .len(),
            recovery_max_s: stranded
                .iter()
                .map(|(spell, it)| spell.until - it.held_until)
                .fold(0.0, f64::max),
            unmended_shards: self.open.len(),
            ..groups
        }
    }

    fn look(
        &mut self,
        before: f64,
        now: f64,
        shards: &[ShardConfig],
        size: usize,
        health: impl Fn(NodeId) -> Health,
    ) {
        for config in shards {
            let healths = || config.members().map(&health);
            if healths().all(|health| health == Health::Up) && healths().count() >= size {
                self.ended.extend(self.open.remove(&config.shard).map(|spell| Spell { until: now, ..spell }));
                continue;
            }
            let begun =
                Spell { slots: config.shard.0..=config.last, from: before, until: now, stranding: None };
            let spell = self.open.entry(config.shard).or_insert(begun);
            spell.until = now;
            let lacks_backup =
                config.backups.is_empty() || healths().skip(1).any(|health| health != Health::Up);
            if health(config.owner) != Health::Up && lacks_backup {
                let stranding = spell.stranding.get_or_insert(Stranding { from: before, held_until: before });
                // A host that has come back empty is of no use until the other has returned too.
                if healths().any(|health| health == Health::Down) {
                    stranding.held_until = now;
                }
            }
        }
    }
}

pub(crate) fn slot_of(stage: &Stage, session: u64) -> Slot {
    let name = Name::new(&stage.contents.session_name(session)).expect("it is short and not empty");
    SessionId { name, namespace: Namespace::new(NAMESPACE).expect("it is valid") }.slot()
}

/// From the host that has met no fault, or else from one that is well now.
async fn read_map(stage: &Stage) -> Option<ClusterMap> {
    let well = (0..stage.engines.len()).filter(|host| stage.router.is_healthy(*host));
    let witness = well.min_by_key(|host| stage.router.was_hit(*host))?;
    stage.engines[witness].client.with_timeout(MAP_TIMEOUT).map().await.ok()
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ConfigId, Incarnation, NodeKey, Token};

    use super::*;
    use crate::Phases;

    fn shard(first: u32, [owner, backups @ ..]: [u64; 3]) -> ShardConfig {
        let node = |key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) };
        let token = Token { generation: 1, epoch: 1, config: ConfigId(1) };
        let (shard, last) = (ShardId(Slot(first)), Slot(first + 9));
        ShardConfig { shard, last, token, owner: node(owner), backups: backups.map(node).into() }
    }

    #[test]
    fn only_the_turns_of_a_shard_that_lost_its_owner_and_a_backup_are_excused_and_only_meanwhile() {
        let mut watch = GroupWatch::default();
        for second in 1..=20 {
            // Hosts 1 and 2 are down from 2 s to 10 s.
            let health = |node: NodeId| match (node.key.0, second) {
                (1 | 2, 2..=10) => Health::Down,
                (1 | 2, 11..) => Health::Returning,
                _ => Health::Up,
            };
            let group = |old, until| if second < until { old } else { [3, 4, 5] };
            let shards = [
                shard(0, group([0, 1, 2], 4)),
                shard(10, group([1, 2, 3], 13)),
                shard(20, group([2, 3, 4], 3)),
            ];
            watch.look(f64::from(second - 1), f64::from(second), &shards, 3, health);
        }
        let turn = |t, session, wait_ms| TurnRecord {
            t,
            session: Some(session),
            wait_ms,
            longest_call_ms: wait_ms / 10.0,
            bystander: true,
            ..TurnRecord::default()
        };
        let fork = TurnRecord { source: Some(15), ..turn(3.0, 5, 9500.0) };
        let turns = [
            turn(3.0, 15, 9000.0),
            fork,
            turn(2.0, 5, 700.0),
            TurnRecord { missed: 7, ..turn(2.0, 25, 300.0) },
            TurnRecord {
                missed: 500,
                phases: Phases { recompute_ms: 1000.0, ..Phases::default() },
                ..turn(14.0, 15, 1800.0)
            },
        ];

        let groups = watch.judge(&turns, |session| Slot(session as u32));

        let expected = Groups {
            sealable_bystander_max_ms: Some(800.0),
            sealable_bystander_missed_blocks: 7,
            regroup_max_s: 3.0,
            stranded_shards: 1,
            stranded_turns: 2,
            stranded_call_max_ms: Some(950.0),
            recovery_max_s: 3.0,
            unmended_shards: 0,
        };
        assert_eq!(groups, expected);
    }
}
