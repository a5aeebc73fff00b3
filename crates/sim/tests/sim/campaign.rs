//! A short, fixed part of the campaign.

use tensorkeel_sim::{
    Call, Crash, Outcome, Sim, campaign, run_harsh_seed, run_large_seed, run_memory_seed, run_seed, session,
};

#[test]
fn random_runs_keep_every_promise_and_reach_every_interleaving() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let mut summary = campaign(run_seed, 0..400, threads);
    summary.add(campaign(run_memory_seed, 0..200, threads));
    summary.add(campaign(run_large_seed, 0..60, threads));
    summary.add(campaign(run_harsh_seed, 0..100, threads));

    assert!(summary.failures.is_empty(), "{}", summary.failure_reports().collect::<Vec<_>>().join("\n"));
    assert_eq!(summary.coverage.unreached(), []);
}

#[test]
fn a_round_that_worked_ahead_in_vain_does_not_excuse_an_eviction() {
    assert_eq!([2_016_394, 2_031_546].map(|seed| run_memory_seed(seed, false).failures), [[], []]);
}

#[test]
fn a_session_that_an_eviction_has_made_small_enough_migrates() {
    assert_eq!(run_memory_seed(4_008_479, false).failures, []);
}

#[test]
fn a_session_that_was_passed_over_while_it_grew_migrates_once_it_has_its_memory() {
    assert_eq!(run_memory_seed(38_220_263, false).failures, []);
}

/// About one seed in 750 breaks a promise if chains never migrate, and these were the first.
#[test]
fn chains_migrate_to_a_peer_that_is_far_from_full() {
    for seed in [598, 1040, 2817, 2842] {
        assert_eq!(run_memory_seed(seed, false).failures, []);
    }
}

#[test]
fn one_seed_gives_one_trace() {
    for run in [run_seed, run_memory_seed] {
        assert_eq!(campaign(run, 0..12, 1), campaign(run, 0..12, 3));
        assert_ne!(run(1, false).trace, run(2, false).trace);
    }
}

#[test]
fn clusters_of_any_size_are_founded_and_serve() {
    for nodes in [1, 2, 3, 40] {
        let mut sim = Sim::with_nodes(nodes, 0);
        assert_eq!(sim.group_of(&session(0)).len(), nodes.min(3));
        sim.wind_up(&[session(0), session(1)]).unwrap();
    }
}

#[test]
fn four_hundred_nodes_lose_one_and_move_only_its_shards() {
    let mut sim = Sim::with_nodes(400, 0);
    let owner = sim.group_of(&session(0))[0];

    sim.crash(owner, Crash::PowerLoss);

    assert_eq!(sim.call((owner + 200) % 400, &session(0), Call::Open), Outcome::Done(Vec::new()));
    sim.settle().unwrap();
    assert_eq!(sim.takeovers(), 4);
}
