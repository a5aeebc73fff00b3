//! Rollouts in a simulated fleet. Times are in copies: one is the model's size over the link rate.

mod fleet;

use fleet::{Fleet, HOLDERS, Health, LINK_BYTES_PER_TICK};

use super::{Shape, ShardSet};

const SHARDS: u32 = 2000;

const ROWS: Shape = Shape::Rows(16);
const CHAIN: Shape = Shape::Rows(1);

fn everything() -> ShardSet {
    (0..SHARDS).into()
}

/// Nodes 2 and up have just begun to load the model, and stand in that order.
fn rollout(replicas: usize, shape: Shape) -> Fleet {
    let mut fleet = Fleet::new(replicas + 2, SHARDS, shape);
    fleet.load(2..replicas + 2, everything());
    fleet
}

#[track_caller]
fn assert_at_most(value: f64, limit: f64) {
    println!("{value:.3}");
    assert!(value <= limit, "{value:.3} exceeds {limit}");
}

#[test]
fn three_hundred_replicas_take_little_longer_than_one() {
    let mut fleet = rollout(300, ROWS);
    assert_at_most(fleet.finish(&[]), 1.1);
    assert_at_most(fleet.most_copies_sent(), 1.01);
    assert!((2..302).all(|node| fleet.shards_of(node) == everything()));
}

#[test]
fn in_a_chain_nobody_sends_more_than_one_copy() {
    let mut fleet = rollout(300, CHAIN);
    assert_at_most(fleet.finish(&[]), 1.16);
    assert_at_most(fleet.most_copies_sent(), 1.0);
}

#[test]
fn holders_that_load_the_model_too_do_not_relay_it_as_well() {
    let mut fleet = Fleet::new(32, SHARDS, ROWS);
    fleet.load(0..32, everything());
    assert_at_most(fleet.finish(&[]), 1.055);
}

#[test]
fn turns_that_take_links_in_bursts_cost_rows_less_than_a_chain() {
    let time = |shape| {
        let mut fleet = rollout(30, shape);
        fleet.turns = true;
        fleet.finish(&[])
    };
    let (rows, chain) = (time(ROWS), time(CHAIN));
    assert_at_most(rows, 1.5);
    assert_at_most(rows / chain, 0.7);
}

#[test]
fn the_shape_chosen_for_a_size_is_the_quicker_one() {
    for shards in [1, 20, 100] {
        let time = |shape| {
            let mut fleet = Fleet::new(62, shards, shape);
            fleet.load(2..62, (0..shards).into());
            fleet.finish(&[])
        };
        assert_eq!(time(Shape::best_for(shards as usize, 60)), time(CHAIN).min(time(Shape::Tree)));
    }
}

#[test]
fn a_dead_holder_and_dead_and_paused_replicas_are_passed_over() {
    let mut fleet = rollout(300, ROWS);
    fleet.run_for(0.2);
    let serving = HOLDERS.into_iter().find(|&holder| fleet.copies_sent(holder) > 0.0).unwrap();
    fleet.nodes[serving].health = Health::Dead;
    for (turn, node) in [250, 40, 41, 180, 2, 99].into_iter().enumerate() {
        fleet.run_for(0.1);
        fleet.nodes[node].health = [Health::Dead, Health::Paused][turn % 2];
    }
    assert_at_most(fleet.finish(&[]), 1.2);
    assert_at_most(fleet.most_copies_sent(), 1.05);
}

#[test]
fn a_replica_that_resumes_catches_up_without_slowing_the_others() {
    let mut fleet = rollout(40, ROWS);
    fleet.run_for(0.1);
    fleet.nodes[10].health = Health::Paused;
    fleet.run_for(0.4);
    fleet.nodes[10].health = Health::Well;
    assert_at_most(fleet.finish(&[10]), 1.12);
    assert_at_most(fleet.finish(&[]), 1.5);
}

#[test]
fn a_slow_replica_ends_up_at_the_back() {
    for (node, up, down) in [(10, 1, 10), (10, 10, 1), (10, 2, 2), (2, 10, 10), (2, 10, 1), (40, 10, 1)] {
        let mut fleet = rollout(40, ROWS);
        fleet.nodes[node].up_bytes_per_tick = LINK_BYTES_PER_TICK / up;
        fleet.nodes[node].down_bytes_per_tick = LINK_BYTES_PER_TICK / down;
        assert_at_most(fleet.finish(&[node]), 1.25);
        fleet.finish(&[]);
    }
}

#[test]
fn replicas_that_reach_no_holder_hold_up_nobody_and_are_fed_by_the_others() {
    for shape in [ROWS, CHAIN, Shape::Tree] {
        let mut fleet = rollout(20, shape);
        [2, 3].into_iter().for_each(|node| fleet.nodes[node].reaches_holders = false);
        assert_at_most(fleet.finish(&[]), if shape == Shape::Tree { 2.6 } else { 1.5 });
        assert!((2..22).all(|node| fleet.shards_of(node) == everything()));
    }
}

#[test]
fn a_lying_replica_feeds_nobody() {
    // In a row the liars themselves finish late.
    for (shape, limit_for_liars) in [(ROWS, 1.5), (CHAIN, 1.2)] {
        let mut fleet = rollout(40, shape);
        fleet.nodes[10].health = Health::Lying;
        fleet.nodes[11].health = Health::Lying;
        assert_at_most(fleet.finish(&[10, 11]), 1.2);
        assert_at_most(fleet.finish(&[]), limit_for_liars);
        assert_at_most(fleet.copies_sent(10) + fleet.copies_sent(11), 0.01);
    }
}

#[test]
fn the_next_tracker_takes_over_the_broadcast_chain_as_it_stood() {
    for health in [Health::Dead, Health::Paused] {
        let mut fleet = rollout(40, ROWS);
        let trackers: Vec<usize> = fleet.trackers();
        fleet.run_for(0.2);
        fleet.nodes[trackers[0]].health = health;
        fleet.run_for(0.3);
        fleet.nodes[trackers[5].max(2)].health = Health::Dead;
        fleet.run_for(0.1);
        if health == Health::Paused {
            fleet.nodes[trackers[0]].health = Health::Well;
        }
        assert_at_most(fleet.finish(&trackers[..1]), 1.25);
        assert_at_most(fleet.most_copies_sent(), 1.1);
        fleet.finish(&[]);
    }
}

#[test]
fn latecomers_are_fed_by_replicas() {
    let mut fleet = Fleet::new(32, SHARDS, ROWS);
    fleet.load(2..12, everything());
    fleet.run_for(0.5);
    fleet.load(12..22, everything());
    assert_at_most(fleet.finish(&[]), 1.52);
    fleet.run_for(1.0);
    fleet.load(22..32, everything());
    assert_at_most(fleet.finish(&[]), 3.54);
    assert_at_most(HOLDERS.map(|holder| fleet.copies_sent(holder)).iter().sum(), 1.0001);
}

#[test]
fn replicas_of_different_parts_get_only_theirs_and_the_holders_send_each_shard_once() {
    let parts: [ShardSet; 3] = [(0..1000).into(), (1000..2000).into(), (500..1500).step_by(2).collect()];
    let mut fleet = Fleet::new(32, SHARDS, ROWS);
    (2..32).for_each(|node| fleet.load([node], parts[node % 3].clone()));
    assert_at_most(fleet.finish(&[]), 1.1);
    assert!((2..32).all(|node| fleet.shards_of(node) == parts[node % 3]));
    assert_at_most(HOLDERS.map(|holder| fleet.copies_sent(holder)).iter().sum(), 1.01);
}

#[test]
fn a_replica_that_can_reach_only_a_holder_still_completes() {
    let mut fleet = rollout(10, ROWS);
    fleet.run_for(0.1);
    (1..12).filter(|&node| node != 7).for_each(|node| fleet.nodes[node].health = Health::Paused);
    fleet.finish(&[]);
    assert_eq!(fleet.shards_of(7), everything());
}

#[test]
fn a_replica_that_reaches_no_holder_returns_to_a_parent_that_has_failed_it() {
    for shape in [ROWS, CHAIN, Shape::Tree] {
        let mut fleet = rollout(2, shape);
        fleet.nodes[2].reaches_holders = false;
        for _ in 0..3 {
            fleet.run_for(0.25);
            fleet.nodes[3].health = Health::Paused;
            fleet.run_for(2.0);
            fleet.nodes[3].health = Health::Well;
        }
        fleet.finish(&[]);
        assert!(fleet.shards_of(2) == everything());
    }
}
