//! The default policies against a model in which every proposal succeeds.

use std::time::Duration;

use tensorkeel_core::policy::{Action, NodeLoad, SessionLoad, ShardLoad};
use tensorkeel_core::{ConfigId, Name, Namespace, SessionId, ShardId, Slot, Token};

use super::*;
use crate::Time;
use crate::directory::{OwnedShard, ReplicaId};

fn node(number: usize) -> NodeLoad {
    NodeLoad {
        name: Name::new(&format!("host-{number}")).unwrap(),
        turns_per_s: 0.0,
        pulls_per_s: 0.0,
        lookups_per_s: 0.0,
        has_seat: true,
        available_bytes: 1 << 30,
        shards: Vec::new(),
        sessions: Vec::new(),
    }
}

fn session(number: usize) -> SessionId {
    SessionId { name: Name::new(&number.to_string()).unwrap(), namespace: Namespace::new("model").unwrap() }
}

/// Four shards for each host, as they are founded. The shard with number `i` has `rate(i)` requests a second.
fn founded(hosts: usize, rate: impl Fn(usize) -> f64) -> Load {
    let mut nodes: Vec<_> = (0..hosts).map(node).collect();
    let start = |i: usize| ((i as u64) << 32) / (4 * hosts as u64);
    for i in 0..4 * hosts {
        let (shard, last) = (ShardId(Slot(start(i) as u32)), Slot((start(i + 1) - 1) as u32));
        nodes[i % hosts].shards.push(ShardLoad {
            shard,
            last,
            requests_per_s: Some(rate(i)),
            hottest_share: 0.1,
            records: 100,
            entries: 1000,
        });
    }
    Load { nodes, ..Load::default() }
}

/// 32 sessions of 2 turns a second on the first of four hosts.
fn crowded() -> Load {
    let mut load = founded(4, |_| 0.0);
    load.nodes[0].turns_per_s = 64.0;
    load.nodes[0].sessions = (0..32)
        .map(|number| SessionLoad { session: session(number), turns_per_s: 2.0, bytes: 1 << 20 })
        .collect();
    load
}

fn apply(load: &mut Load, action: Action) {
    let named = |load: &Load, name| load.nodes.iter().position(|node| node.name == name).unwrap();
    let take_shard = |load: &mut Load, id| {
        let mut nodes = load.nodes.iter_mut().enumerate();
        nodes
            .find_map(|(i, node)| Some((i, node.shards.extract_if(.., |shard| shard.shard == id).next()?)))
            .unwrap()
    };
    match action {
        Action::MoveShard { shard, to } => {
            let ((_, shard), to) = (take_shard(load, shard), named(load, to));
            load.nodes[to].shards.push(shard);
        }
        Action::SplitShard { shard, parts } => {
            let (owner, whole) = take_shard(load, shard);
            let start =
                |i| u64::from(shard.0.0) + (u64::from(whole.last.0 - shard.0.0) + 1) * i / u64::from(parts);
            load.nodes[owner].shards.extend((0..u64::from(parts)).map(|i| ShardLoad {
                shard: ShardId(Slot(start(i) as u32)),
                last: Slot((start(i + 1) - 1) as u32),
                requests_per_s: whole.requests_per_s.map(|rate| rate / f64::from(parts)),
                records: whole.records / u64::from(parts),
                entries: whole.entries / u64::from(parts),
                ..whole
            }));
        }
        Action::MoveSession { session, to } => {
            let to = named(load, to);
            let moved = load.nodes.iter_mut().find_map(|node| {
                let moved = node.sessions.extract_if(.., |other| other.session == session).next()?;
                node.turns_per_s -= moved.turns_per_s;
                Some(moved)
            });
            load.nodes[to].turns_per_s += moved.as_ref().unwrap().turns_per_s;
            load.nodes[to].sessions.extend(moved);
            load.recent_moves += 1.0;
        }
    }
}

/// Runs `policy` until it wants nothing more, and returns how many proposals that took.
fn settle(policy: &dyn Policy, load: &mut Load) -> usize {
    let mut total = 0;
    for _ in 0..60 {
        let proposals = policy.propose(load);
        if proposals.is_empty() {
            return total;
        }
        total += proposals.len();
        proposals.into_iter().for_each(|proposal| apply(load, proposal.action));
    }
    panic!("{} never comes to rest", policy.name());
}

/// The least and the greatest of the nodes' figures, over their mean.
fn spread(load: &Load, figure: impl Fn(&NodeLoad) -> f64) -> (f64, f64) {
    let figures: Vec<_> = load.nodes.iter().map(figure).collect();
    let order = descending(&figures);
    (figures[order[order.len() - 1]] / mean(&figures), figures[order[0]] / mean(&figures))
}

#[test]
fn a_shard_of_over_a_million_entries_is_split_unless_they_are_one_record() {
    let mut load = founded(3, |_| 0.0);
    for (at, (records, entries)) in
        [(9000, 3_000_000), (1, 3_000_000), (9000, 1_000_000)].into_iter().enumerate()
    {
        (load.nodes[at].shards[0].records, load.nodes[at].shards[0].entries) = (records, entries);
    }

    assert_eq!(settle(&SpreadShards, &mut load), 1);

    assert_eq!(Vec::from_iter(load.nodes.iter().map(|node| node.shards.len())), [7, 4, 4]);
}

#[test]
fn noise_moves_no_shard() {
    for hosts in [1, 2, 3, 7, 1000] {
        for level in [0.0, 10.0, 5000.0] {
            let load = founded(hosts, |i| level * (0.7 + (i * 7919 % 61) as f64 / 100.0));
            assert_eq!(SpreadShards.propose(&load), [], "{hosts} hosts at {level}");
        }
    }
}

#[test]
fn a_returned_host_gets_back_what_its_successor_took() {
    let mut load = founded(16, |_| 50.0);
    let gone = load.nodes.remove(3);
    load.nodes[3].shards.extend(gone.shards);
    load.nodes
        .iter_mut()
        .flat_map(|node| &mut node.shards)
        .for_each(|shard| shard.requests_per_s = Some(5.0));
    assert_eq!(settle(&SpreadShards, &mut load), 0);

    load.nodes.push(node(3));
    assert_eq!(settle(&SpreadShards, &mut load), 4);
    assert!(load.nodes.iter().all(|node| node.shards.len() == 4));
}

#[test]
fn one_host_grows_to_hundreds_one_by_one_or_at_once() {
    for step in [1, 299] {
        let mut load = founded(1, |_| 0.0);
        while load.nodes.len() < 300 {
            load.nodes.extend((load.nodes.len()..).take(step).map(node));
            settle(&SpreadShards, &mut load);
            let (least, most) = spread(&load, NodeLoad::range);
            assert!(least >= 0.5 && most <= 2.3, "{least} to {most} at {} hosts", load.nodes.len());
        }
        assert!(load.nodes.iter().map(|node| node.shards.len()).sum::<usize>() <= 4 * 300);
    }
}

#[test]
fn a_shard_with_half_of_all_requests_is_split_and_spread() {
    for hosts in [4, 16, 64] {
        let mut load = founded(hosts, |i| if i == 0 { 400.0 * hosts as f64 } else { 100.0 });
        settle(&SpreadShards, &mut load);
        assert!(spread(&load, NodeLoad::requests_per_s).1 <= 1.5, "{hosts} hosts");
    }
}

#[test]
fn a_shard_with_all_requests_is_spread_over_three_hosts_only_if_they_are_many() {
    let owners = |rate: f64| {
        let mut load = founded(4, |i| if i == 0 { rate } else { 0.0 });
        settle(&SpreadShards, &mut load);
        load.nodes.iter().filter(|node| node.requests_per_s() > 0.0).count()
    };
    assert_eq!([100.0, 200.0].map(owners), [1, 2]);
    assert!([401.0, 1000.0, 10_000.0].map(owners).iter().all(|owners| *owners >= 3));
}

#[test]
fn a_quiet_cluster_splits_no_shard_however_uneven_it_is() {
    let mut load = founded(64, |i| if i % 64 == 0 { 45.0 } else { 5.0 });
    settle(&SpreadShards, &mut load);
    assert_eq!(load.nodes.iter().map(|node| node.shards.len()).sum::<usize>(), 4 * 64);
}

#[test]
fn a_shard_that_is_just_worth_splitting_is_only_halved() {
    let mut load = founded(64, |i| if i == 0 { 140.0 } else { 5.0 });
    settle(&SpreadShards, &mut load);
    assert_eq!(load.nodes.iter().map(|node| node.shards.len()).sum::<usize>(), 4 * 64 + 1);
}

#[test]
fn one_hot_name_is_neither_split_nor_chased_around() {
    let mut load = founded(8, |i| if i == 0 { 5000.0 } else { 100.0 });
    load.nodes[0].shards[0].hottest_share = 0.95;

    assert_eq!(settle(&SpreadShards, &mut load), 3);
    assert_eq!(load.nodes[0].requests_per_s(), 5000.0);
}

#[test]
fn sessions_spread_from_a_crowded_host_to_those_with_room() {
    let mut load = crowded();
    load.nodes[3].available_bytes = 0;
    assert_eq!(SpreadSessions.propose(&load).len(), 2, "it starts slowly");

    assert!(settle(&SpreadSessions, &mut load) <= 22);
    assert!(load.nodes[..3].iter().all(|node| node.turns_per_s <= 22.0));
    assert_eq!(load.nodes[3].turns_per_s, 0.0);
}

#[test]
fn a_session_that_has_its_host_to_itself_stays_although_others_were_busy_there_before() {
    let (mut meter, mut load) = (Meter::default(), founded(4, |_| 0.0));
    for tick in 1..6000 {
        let (now, busy) = (Time(Duration::from_millis(10 * tick)), session(tick as usize / 700));
        meter.turn(now, &busy);
        if tick % 100 == 0 {
            let whereabouts =
                |it: &SessionId| if *it == busy { Whereabouts::Here } else { Whereabouts::Gone };
            let report = meter.report(now, std::iter::empty(), 0, whereabouts, |_| 1);
            (load.nodes[0].turns_per_s, load.nodes[0].sessions) = (report.turns_per_s, report.sessions);

            assert!(SpreadSessions.propose(&load).is_empty(), "{:?}", load.nodes[0]);
        }
    }
}

#[test]
fn no_session_is_moved_against_the_router() {
    let mut steered = crowded();
    steered.nodes[1].pulls_per_s = 3.0;
    let resisted = Load { recent_moves: 2.0, undone_moves: 1.0, ..crowded() };

    assert_eq!(SpreadSessions.propose(&steered), []);
    assert_eq!(SpreadSessions.propose(&resisted), []);
}

#[test]
fn a_passing_imbalance_moves_nothing() {
    let (mut damper, calm) = (Damper::default(), founded(4, |_| 0.0));
    let rounds = [crowded(), crowded(), calm.clone(), calm, crowded(), crowded(), crowded()];

    let acted = rounds.map(|load| !damper.round(&SpreadSessions, &load).is_empty());

    assert_eq!(acted, [false, false, false, false, false, false, true]);
}

#[test]
fn a_meter_finds_each_pace_and_notices_a_move_that_was_undone() {
    let (mut meter, at) = (Meter::default(), |ms| Time(Duration::from_millis(ms)));
    let whereabouts = |id: &SessionId| if *id == session(2) { Whereabouts::Away } else { Whereabouts::Here };
    let report = |meter: &mut Meter, ms| meter.report(at(ms), std::iter::empty(), 0, whereabouts, |_| 0);
    assert!(report(&mut meter, 0).resting);
    meter.turn(at(0), &session(1));
    for ms in (0..5000).step_by(100) {
        meter.turn(at(ms), &session(0));
        if ms % 1000 == 900 {
            report(&mut meter, ms);
        }
    }
    meter.received(at(5000), session(2), 3.0);

    let last = report(&mut meter, 5000);

    assert!((9.0..11.0).contains(&last.sessions[0].turns_per_s), "{last:?}");
    assert_eq!((last.sessions.len(), last.undone_moves, last.resting), (1, 1, false));
}

#[test]
fn a_meter_sees_load_that_lasts_and_not_a_burst() {
    let highest_rate = |requests_each_second: [u64; 6]| {
        let token = Token { generation: 1, epoch: 1, config: ConfigId(1) };
        let (replica, mut meter, mut requests) =
            (ReplicaId { shard: ShardId(Slot(0)), token }, Meter::default(), 0);
        let rates = (1..).zip(requests_each_second).filter_map(|(second, more)| {
            requests += more;
            let shard = OwnedShard {
                replica,
                last: Slot(9),
                requests,
                hottest_share: 0.0,
                size: 0,
                entries: 0,
                log_entries: 0,
            };
            let now = Time(Duration::from_secs(second));
            meter.report(now, [shard].into_iter(), 0, |_| Whereabouts::Gone, |_| 0).shards[0].requests_per_s
        });
        rates.fold(0.0, f64::max)
    };

    assert_eq!(highest_rate([8, 8, 300, 8, 8, 8]), 8.0);
    assert!(highest_rate([8, 8, 300, 300, 300, 300]) > 200.0);
}

#[test]
fn a_large_fleet_hands_a_shard_over_only_for_a_load_that_is_worth_it() {
    let relieves = |rate: f64, unseated: usize| {
        let mut load = founded(8, |shard| if shard % 8 == 0 { rate } else { 15.0 });
        load.nodes.extend((8..8 + unseated).map(|number| NodeLoad { has_seat: false, ..node(number) }));
        !SpreadShards.propose(&load).is_empty()
    };

    assert_eq!([relieves(100.0, 0), relieves(100.0, 1000), relieves(1000.0, 1000)], [true, false, true]);
}
