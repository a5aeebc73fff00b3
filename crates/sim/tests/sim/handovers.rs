//! Shards changing hands.

use std::time::Duration;

use tensorkeel_protocol::directory::RECOVERY_TERMS;
use tensorkeel_protocol::state::Verdict;
use tensorkeel_sim::{
    Barrier, Blow, Call, Clock, Crash, Interleaving, LEASE, Outcome, Sim, Step, Trap, Victim, Weather,
    session,
};

use crate::story::{LONG, MOMENT, Story};

#[test]
fn a_dead_owner_is_replaced_and_nothing_acknowledged_is_lost() {
    for how in [Crash::Kill, Crash::PowerLoss] {
        let mut story = Story::begin();

        story.sim.crash(story.owner, how);

        story.append(story.home);
        assert_eq!(story.current_owner(), story.backups[0]);
        story.expect_all(story.bystander, Call::Read);
        story.end();
    }
}

#[test]
fn an_owner_that_reaches_only_the_store_does_not_go_on_alone_so_its_crash_loses_nothing() {
    let mut story = Story::begin();
    let others = Vec::from_iter((0..5).filter(|node| *node != story.owner));
    story.sim.partition(Barrier::around(&others), LONG);
    story.sim.run_for(LONG / 2);

    story.sim.crash(story.owner, Crash::PowerLoss);
    story.sim.run_for(LONG);
    story.sim.restart(story.owner);

    story.expect_all(story.bystander, Call::Read);
    story.end();
}

#[test]
fn an_owner_that_its_peers_reject_does_not_go_on_alone() {
    for nodes in [3, 5] {
        let (mut sim, session) = (Sim::with_nodes(nodes, 0), session(0));
        let owner = sim.group_of(&session)[0];
        assert_eq!(sim.call(owner, &session, Call::Open), Outcome::Done(Vec::new()));
        sim.partition(Barrier::around(&Vec::from_iter((0..nodes).filter(|node| *node != owner))), LONG);
        sim.reject(owner);
        sim.run_for(LONG / 2);

        sim.crash(owner, Crash::Kill);
        sim.restart(owner);
        sim.run_for(LONG);

        assert_eq!(sim.call(owner, &session, Call::Read), Outcome::Done(Vec::new()));
        sim.wind_up(&[session]).unwrap();
    }
}

#[test]
fn the_last_of_three_hosts_goes_on_alone_only_once_the_others_are_forgotten() {
    let (mut sim, session) = (Sim::with_nodes(3, 0), session(0));
    let group = sim.group_of(&session);
    group[1..].iter().for_each(|node| sim.crash(*node, Crash::Kill));
    sim.run_for(LONG);
    assert_eq!(sim.group_of(&session), group);

    group[1..].iter().for_each(|node| sim.forget(*node));
    sim.run_for(LEASE * 2);

    assert_eq!(sim.group_of(&session), group[..1]);
    sim.wind_up(&[session]).unwrap();
}

#[test]
fn an_owner_finds_a_backup_however_many_of_its_successors_are_down() {
    let (mut sim, session) = (Sim::with_nodes(40, 0), session(0));
    let owner = sim.group_of(&session)[0];

    (1..39).for_each(|seat| sim.crash((owner + seat) % 40, Crash::PowerLoss));
    sim.run_for(LONG);

    assert_eq!(sim.group_of(&session), [owner, (owner + 39) % 40]);
    assert_eq!(sim.call(owner, &session, Call::Open), Outcome::Done(Vec::new()));
}

#[test]
fn an_append_lands_once_wherever_its_owner_is_stopped() {
    for step in Step::OF_WRITE {
        for blow in Blow::TO_A_NODE {
            let mut story = Story::begin();
            let trap = Trap { step, victim: Victim::Actor, blow };
            story.sim.run_for(MOMENT);
            story.sim.set_trap(trap);

            story.append(story.home);

            assert_eq!(story.sim.coverage().of(Interleaving::Sprung(trap)), 1);
            assert_ne!(story.current_owner(), story.owner);
            story.sim.run_for(LONG + LONG);
            story.expect_all(story.bystander, Call::Read);
            story.end();
        }
    }
}

#[test]
fn a_resumed_owner_hands_out_nothing_that_was_freed_meanwhile() {
    for clock in [Clock::Running, Clock::Frozen] {
        let mut story = Story::begin();
        // It hears nothing of its successor, so only the lack of a backup's word can stop it.
        story.sim.partition(Barrier::around(&[story.owner]), LONG + LONG);
        story.sim.pause(story.owner, LONG, clock);
        assert_eq!(story.call(story.home, Call::Free), Outcome::Done(Vec::new()));

        assert_eq!(story.call(story.owner, Call::Read), Outcome::Unavailable);

        story.sim.heal();
        assert_eq!(story.call(story.owner, Call::Read), Outcome::Refused(Verdict::Missing));
        story.end();
    }
}

#[test]
fn a_takeover_is_completed_wherever_it_is_interrupted() {
    for step in Step::OF_HANDOVER {
        for blow in Blow::TO_A_NODE.into_iter().chain([Blow::StopStore]) {
            let mut story = Story::begin();
            story.sim.settle().unwrap();
            story.sim.pause(story.owner, LONG, Clock::Running);
            let trap = Trap { step, victim: Victim::Actor, blow };
            story.sim.set_trap_for(story.backups[0], trap);

            story.sim.run_for(LONG + LONG);

            assert_eq!(story.sim.coverage().of(Interleaving::Sprung(trap)), 1, "{trap:?}");
            story.append(story.home);
            story.expect_all(story.bystander, Call::Read);
            story.end();
        }
    }
}

#[test]
fn a_group_that_is_cut_off_serves_its_own_side_and_nobody_replaces_it() {
    let mut story = Story::begin();
    let config = story.sim.config_of(&story.session);
    story
        .sim
        .partition(Barrier::around(&[story.owner, story.backups[0], story.backups[1], story.home]), LONG);

    assert_eq!(story.call(story.bystander, Call::Open), Outcome::Unconfirmed);
    story.append(story.home);

    assert_eq!(story.sim.config_of(&story.session), config);
    story.end();
}

#[test]
fn one_backup_that_cannot_hear_the_owner_does_not_depose_it() {
    let mut story = Story::begin();
    let barrier = Barrier { outbound: false, hides_store: false, ..Barrier::around(&[story.backups[0]]) };
    story.sim.partition(barrier, LONG);

    story.sim.run_for(LONG / 2);

    assert_eq!(story.current_owner(), story.owner);
    story.append(story.home);
    story.end();
}

#[test]
fn a_stall_of_every_node_at_once_costs_no_takeover() {
    let mut story = Story::begin();
    (0..5).for_each(|node| story.sim.pause(node, LONG, Clock::Running));

    story.sim.run_for(LONG + LEASE * 10);

    assert_eq!(story.sim.takeovers(), 0);
    story.end();
}

#[test]
fn without_the_store_everything_but_a_handover_goes_on() {
    let mut story = Story::begin();
    story.sim.stop_store(LONG);
    story.sim.run_for(LONG / 2);

    story.append(story.home);
    story.expect_all(story.bystander, Call::Move);
    story.expect_all(story.home, Call::Read);
    assert_eq!(story.call(story.home, Call::Free), Outcome::Done(Vec::new()));
    story.end();
}

#[test]
fn without_the_store_and_a_backup_only_a_removal_waits() {
    let mut story = Story::begin();
    story.sim.stop_store(LONG);
    story.sim.crash(story.backups[0], Crash::Kill);
    story.sim.run_for(LONG / 2);

    story.append(story.home);
    story.expect_all(story.bystander, Call::Move);
    story.expect_all(story.home, Call::Read);
    assert_eq!(story.call(story.home, Call::Free), Outcome::Unconfirmed);
    story.sim.run_for(LONG);
    assert_eq!(story.call(story.home, Call::Free), Outcome::Done(Vec::new()));
    story.end();
}

#[test]
fn an_owner_that_dies_without_the_store_is_replaced_when_that_returns() {
    let mut story = Story::begin();
    story.sim.stop_store(LONG);
    story.sim.crash(story.owner, Crash::Kill);

    assert_eq!(story.try_append(story.home), Outcome::Unconfirmed);
    story.expect_all(story.home, Call::Resolve);

    story.sim.run_for(LONG);
    story.expect_all(story.bystander, Call::Read);
    story.end();
}

#[test]
fn a_node_that_reaches_only_the_store_is_not_ready_once_it_has_lost_its_shards() {
    for nodes in [2, 4] {
        let mut sim = Sim::with_nodes(nodes, 0);

        sim.partition(Barrier { hides_store: false, ..Barrier::around(&[0]) }, LONG);
        sim.run_for(LONG / 2);

        let owners = Vec::from_iter((0..64).map(|number| sim.group_of(&session(number))[0]));
        for node in 0..nodes {
            assert!(owners.contains(&node) || !sim.is_ready(node), "node {node} of {nodes}");
        }
        assert!(nodes == 2 || (1..nodes).all(|node| sim.is_ready(node)));
        assert!(sim.run_until(LONG, |sim| (0..nodes).all(|node| sim.is_ready(node))));
    }
}

#[test]
fn a_node_is_not_ready_while_a_group_names_its_former_life() {
    let mut story = Story::begin();
    story.sim.crash(story.owner, Crash::PowerLoss);
    story.sim.restart(story.owner);
    // It hears of the cluster, and no handover gets through.
    story.sim.set_weather(Weather { store_timeouts: 1.0, ..Default::default() });
    story.sim.run_for(MOMENT);
    story.sim.stop_store(LONG);
    story.sim.set_weather(Default::default());

    assert!(!story.sim.run_until(LONG / 2, |sim| sim.is_ready(story.owner)));
    assert!(story.sim.run_until(LONG, |sim| sim.is_ready(story.owner)));

    assert_ne!(story.current_owner(), story.owner);
    story.end();
}

#[test]
fn a_shard_waits_for_silent_members_and_restarts_only_once_they_are_proved_dead() {
    let mut story = Story::begin();
    story.sim.crash(story.owner, Crash::Kill);
    story.sim.crash(story.backups[0], Crash::Kill);
    story.sim.restart(story.owner);
    story.sim.run_for(LONG);
    assert_eq!(story.call(story.bystander, Call::Read), Outcome::Unavailable);

    story.sim.forget(story.backups[0]);

    assert_eq!(story.call(story.bystander, Call::Read), Outcome::Refused(Verdict::Missing));
    assert_eq!(story.generation(), 2);
    story.end();
}

#[test]
fn a_write_whose_reply_was_lost_with_its_shard_does_not_run_again_and_undo_a_free() {
    let mut story = Story::begin();
    let (caller, session) = (story.bystander, story.session.clone());
    story.sim.partition(Barrier { outbound: false, ..Barrier::around(&[caller]) }, LEASE * 3);
    story.sim.begin(caller, &session, Call::Open);
    story.sim.run_for(MOMENT);
    assert_eq!(story.sim.listed(&session).map(|it| it.home.key.0 as usize), Some(caller));
    assert_eq!(story.call(story.home, Call::Free), Outcome::Done(Vec::new()));

    let lost = [story.owner, story.backups[0]];
    lost.into_iter().for_each(|node| story.sim.crash(node, Crash::Kill));
    lost.into_iter().for_each(|node| story.sim.restart(node));
    story.sim.settle().unwrap();

    assert_eq!(story.generation(), 2);
    assert_eq!(story.call(story.home, Call::Read), Outcome::Refused(Verdict::Missing));
    story.end();
}

#[test]
fn forgetting_a_node_proves_all_its_lives_dead() {
    let mut story = Story::begin();
    story.sim.crash(story.owner, Crash::Kill);
    story.sim.crash(story.backups[0], Crash::Kill);
    story.sim.restart(story.owner);
    story.sim.run_for(MOMENT);
    story.sim.crash(story.owner, Crash::Kill);

    story.sim.forget(story.owner);
    story.sim.forget(story.backups[0]);

    story.sim.run_for(LONG);
    assert_eq!(story.generation(), 2);
    story.end();
}

#[test]
fn a_shard_whose_owner_and_a_backup_are_forgotten_begins_again_whoever_else_is_down() {
    for (forgotten, is_first_down) in [(2, false), (3, true)] {
        let mut sim = Sim::with_nodes(7, 0);
        let session = (0..).map(session).find(|it| sim.group_of(it) == [2, 3, 4]).unwrap();
        if is_first_down {
            sim.crash(0, Crash::Kill);
        }
        (2..5).for_each(|node| sim.crash(node, Crash::Kill));
        (2..5).take(forgotten).for_each(|node| sim.forget(node));

        sim.run_for(LEASE * (RECOVERY_TERMS + 2));

        assert_eq!(sim.config_of(&session).token.generation, 2);
        assert_eq!(sim.call(1, &session, Call::Open), Outcome::Done(Vec::new()));
    }
}

#[test]
fn both_halves_of_a_split_are_found_without_the_store() {
    for number in 0..8 {
        let mut story = Story::about(number);
        story.sim.set_trap(Trap { step: Step::Announce, victim: Victim::Actor, blow: Blow::StopStore });
        story.sim.set_weather(Weather { watch_lag: Duration::from_secs(1000), ..Default::default() });

        story.sim.split(story.backups[0], &story.session);
        story.sim.run_for(LEASE);

        assert_eq!(story.current_owner(), story.backups[0]);
        story.append(story.home);
        story.expect_all(story.owner, Call::Read);
        story.expect_all(story.bystander, Call::Read);
    }
}

#[test]
fn no_shard_is_lost_with_either_of_two_racks() {
    for lost in 0..2 {
        let (mut sim, sessions) = (Sim::with_racks(8, 2, 0), Vec::from_iter((0..32).map(session)));
        (lost..8).step_by(2).for_each(|node| sim.crash(node, Crash::PowerLoss));

        for session in &sessions {
            assert_eq!(sim.call(1 - lost, session, Call::Open), Outcome::Done(Vec::new()));
            assert_eq!(sim.config_of(session).token.generation, 1);
        }
        sim.wind_up(&sessions).unwrap();
    }
}

#[test]
fn a_rack_that_reaches_only_the_store_leaves_every_shard_to_the_others_and_is_not_ready() {
    for (rack, outage) in (0..3).flat_map(|rack| [(rack, 5 * LEASE), (rack, 20 * LEASE)]) {
        let (mut sim, sessions) = (Sim::with_racks(9, 3, 0), Vec::from_iter((0..64).map(session)));
        let inside = [rack, rack + 3, rack + 6];

        // Both sides begin their race together.
        sim.stop_store(outage);
        sim.partition(Barrier { hides_store: false, ..Barrier::around(&inside) }, 2 * LONG);
        sim.run_for(LONG);

        for session in &sessions {
            assert_eq!(sim.call((rack + 1) % 3, session, Call::Open), Outcome::Done(Vec::new()));
        }
        assert!((0..9).all(|node| sim.is_ready(node) != inside.contains(&node)));
        sim.wind_up(&sessions).unwrap();
    }
}

#[test]
fn a_rack_that_is_cut_off_amid_a_handover_does_not_finish_it_by_itself() {
    for delay in (0..40).map(|step| Duration::from_micros(500 * step)) {
        let (mut sim, sessions) = (Sim::with_racks(9, 3, 143), Vec::from_iter((0..16).map(session)));
        sessions.iter().for_each(|session| sim.adopt(2, session));
        sim.run_for(delay);

        sim.stop_store(13 * LEASE);
        sim.partition(Barrier { hides_store: false, ..Barrier::around(&[2, 5, 8]) }, 2 * LONG);
        sim.run_for(LONG);

        for session in &sessions {
            assert_eq!(sim.call(0, session, Call::Open), Outcome::Done(Vec::new()), "after {delay:?}");
        }
    }
}

#[test]
fn the_last_of_three_racks_goes_on_with_the_shards_that_it_owns() {
    let mut sim = Sim::with_racks(9, 3, 0);
    let session = (0..).map(session).find(|it| sim.group_of(it)[0].is_multiple_of(3)).unwrap();

    (0..9_usize).filter(|node| !node.is_multiple_of(3)).for_each(|node| sim.crash(node, Crash::PowerLoss));
    sim.run_for(LONG);

    assert_eq!(sim.call(0, &session, Call::Open), Outcome::Done(Vec::new()));
}

#[test]
fn one_of_two_hosts_may_die_as_soon_as_the_other_is_ready_after_a_restart() {
    for seed in 0..20 {
        let (mut sim, sessions) = (Sim::with_nodes(2, seed), Vec::from_iter((0..16).map(session)));
        for session in &sessions {
            assert_eq!(sim.call(0, session, Call::Open), Outcome::Done(Vec::new()));
        }

        for node in [0, 1, 0, 1] {
            sim.crash(node, Crash::Kill);
            sim.run_for(LEASE * (seed % 5) as u32);
            sim.restart(node);
            assert!(sim.run_until(LONG, |sim| sim.is_ready(node)));
        }

        sim.settle().unwrap();
        assert!(sessions.iter().all(|session| sim.listed(session).is_some()), "seed {seed}");
    }
}

#[test]
fn one_of_two_hosts_is_ready_alone_while_the_other_is_down() {
    let mut sim = Sim::with_nodes(2, 0);
    sim.crash(1, Crash::Kill);
    assert!(sim.run_until(LONG, |sim| sim.is_ready(0) && sim.group_of(&session(0)) == [0]));
}

#[test]
fn no_shard_is_given_to_a_node_that_has_said_that_it_is_drained() {
    let mut broken = Vec::new();
    for seed in 0..300 {
        let (mut sim, leaving) = (Sim::with_nodes(5, seed), 3);
        sim.set_weather(Weather { watch_lag: LEASE * 10, jitter: MOMENT, ..Default::default() });
        sim.drain(leaving, LONG * 2);
        // Node 0 then looks for another backup, and may not have heard of the drain.
        sim.run_for(MOMENT * (seed % 60) as u32);
        sim.crash(1, Crash::Kill);

        assert!(sim.run_until(LONG, |sim| sim.says_drained(leaving)), "seed {seed}");

        if sim.run_until(LONG / 4, |sim| sim.is_needed(leaving)) {
            broken.push(seed);
        }
        sim.wind_up(&[]).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    assert_eq!(broken, []);
}

#[test]
fn a_node_is_not_drained_while_it_may_yet_get_the_shard_that_it_has_set_out_to_take() {
    let mut story = Story::begin();
    let (leaving, session) = (story.bystander, story.session.clone());
    story.sim.drain(leaving, LONG * 4);
    assert!(story.sim.run_until(LONG, |sim| sim.says_drained(leaving)));

    // As if the order had come just before the mark.
    story.sim.adopt(leaving, &session);

    assert!(story.sim.run_until(LONG, |sim| sim.says_drained(leaving)));
    assert!(!story.sim.run_until(LONG, |sim| sim.is_needed(leaving)));
    story.end();
}
