//! Starved processors: every node stalls again and again, and none is dead.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tensorkeel_sim::{Call, Clock, Crash, LEASE, Sim, session};

use crate::story::{LONG, Story};

const NODES: usize = 12;

/// For a minute, each node runs for a while and then stalls for up to three leases.
fn starve(sim: &mut Sim, seed: u64) {
    let (mut rng, mut next_stalls) = (StdRng::seed_from_u64(seed), [sim.now(); NODES]);
    for _ in 0..600 {
        for (node, next) in next_stalls.iter_mut().enumerate() {
            if *next <= sim.now() {
                let stall = LEASE.mul_f64(3.0 * rng.random::<f64>().powi(2));
                sim.pause(node, stall, Clock::Running);
                *next = sim.now() + stall + LEASE.mul_f64(4.0 * rng.random::<f64>());
            }
        }
        sim.run_for(Duration::from_millis(100));
    }
}

fn failover(sim: &mut Sim, how: Crash) -> Duration {
    let (owner, began) = (sim.group_of(&session(0))[0], sim.now());
    sim.crash(owner, how);
    sim.call((owner + 5) % NODES, &session(0), Call::Open);
    sim.now() - began
}

#[test]
fn lasting_stalls_start_no_cascade_of_takeovers() {
    for seed in 0..3 {
        let mut sim = Sim::with_nodes(NODES, seed);

        starve(&mut sim, seed);
        let first_minute = sim.takeovers();
        starve(&mut sim, seed + 100);

        assert!(first_minute <= 2 * NODES as u64 && sim.takeovers() == first_minute, "{}", sim.takeovers());
        sim.wind_up(&[]).unwrap();
    }
}

#[test]
fn after_stalls_a_killed_owner_is_replaced_at_once_and_a_silent_one_soon_as_before() {
    for (how, calm) in [(Crash::Kill, LEASE * 4), (Crash::PowerLoss, LEASE * 150)] {
        let mut sim = Sim::with_nodes(NODES, 0);
        starve(&mut sim, 0);
        sim.run_for(calm);

        assert!(failover(&mut sim, how) < LEASE * 3, "{how:?}");
    }
}

#[test]
fn a_backup_with_twice_its_share_leaves_a_silent_owner_to_the_other() {
    let mut story = Story::begin();
    let [crowded, other] = story.backups;
    let others = (1..200).map(session).filter(|it| story.sim.group_of(it)[0] == story.home);
    for session in Vec::from_iter(others) {
        story.sim.adopt(crowded, &session);
    }
    story.sim.run_for(LEASE * 4);

    story.sim.pause(story.owner, LONG, Clock::Running);
    story.append(story.home);

    assert_eq!(story.current_owner(), other);
    story.end();
}
