//! The whole cluster stops, or loses power, and starts again.

use std::time::Duration;

use tensorkeel_core::ChunkRef;
use tensorkeel_protocol::directory::RECOVERY_TERMS;
use tensorkeel_sim::{Barrier, Blow, Call, Clock, Crash, Disk, LEASE, Sim, Step, Trap, Victim, session};

use crate::story::{LONG, Story};

const NODES: std::ops::Range<usize> = 0..5;

impl Story {
    fn stop_all(&mut self) {
        NODES.for_each(|node| self.sim.stop(node, Duration::ZERO));
        self.sim.run_for(LEASE * 3);
    }

    fn cut_all_power(&mut self) {
        NODES.for_each(|node| self.sim.crash(node, Crash::PowerLoss));
    }

    fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.sim.restart(node));
    }

    /// Requires that the shard has a running owner within `terms`, and gives what that lists.
    #[track_caller]
    fn listed_within(&mut self, terms: u32) -> Option<Vec<ChunkRef>> {
        let has_owner = |sim: &Sim| sim.applied(sim.group_of(&self.session)[0], &self.session).is_some();
        assert!(self.sim.run_until(LEASE * terms, has_owner), "the shard is still down");
        self.sim.listed(&self.session).map(|session| session.chunks.clone())
    }
}

#[test]
fn a_stopped_cluster_comes_back_with_its_sessions_and_its_owners() {
    for is_store_down in [false, true] {
        let mut story = Story::begin();
        if is_store_down {
            story.sim.stop_store(LEASE * 3);
        }
        story.stop_all();
        story.start(NODES);

        assert_eq!(story.listed_within(1), Some(story.chunks.clone()));
        assert_eq!((story.current_owner(), story.generation()), (story.owner, 1));
        story.sim.settle().unwrap();
        assert_eq!(story.sim.takeovers(), 0);
        story.end();
    }
}

#[test]
fn any_one_member_brings_its_shard_back_although_the_others_never_return() {
    for seat in 0..3 {
        let mut story = Story::begin();
        story.stop_all();
        story.start([(story.owner + seat) % NODES.len(), story.bystander]);

        assert_eq!(story.listed_within(14), Some(story.chunks.clone()), "seat {seat}");
        story.start(NODES);
        story.end();
    }
}

#[test]
fn two_backups_do_without_an_owner_that_was_cut_off_and_then_wiped() {
    let mut story = Story::begin();
    story.sim.stop_store(LEASE * 3);
    story.sim.partition(Barrier::around(&[story.owner]), LEASE * 3);
    story.stop_all();
    story.sim.change_disk(story.owner, Disk::Empty);
    story.start([story.owner, story.backups[0]]);
    story.sim.run_for(LEASE * (RECOVERY_TERMS - 2));
    story.start(NODES);

    assert_eq!(story.listed_within(2), Some(story.chunks.clone()));
    story.end();
}

#[test]
fn a_member_whose_record_shows_no_stop_is_waited_for_too() {
    let mut story = Story::begin();
    story.sim.stop_store(LEASE * 3);
    story.stop_all();
    let wiped = [story.owner, story.backups[0]];
    wiped.into_iter().for_each(|node| story.sim.change_disk(node, Disk::Empty));
    story.start(wiped);
    story.sim.run_for(LEASE * (RECOVERY_TERMS - 2));
    story.start(NODES);

    assert_eq!(story.listed_within(2), Some(story.chunks.clone()));
    story.end();
}

#[test]
fn a_node_that_stands_still_while_it_waits_does_not_count_that_against_the_others() {
    let mut story = Story::begin();
    story.stop_all();
    let wiped = [story.owner, story.backups[0]];
    wiped.into_iter().for_each(|node| story.sim.change_disk(node, Disk::Empty));
    story.start(wiped);
    story.sim.run_for(LEASE * 2);
    wiped.into_iter().for_each(|node| story.sim.pause(node, LEASE * RECOVERY_TERMS, Clock::Running));
    story.sim.run_for(LEASE * (RECOVERY_TERMS + 2));
    story.start(NODES);

    assert_eq!(story.listed_within(2), Some(story.chunks.clone()));
    story.end();
}

#[test]
fn an_owner_that_is_back_late_is_asked_however_long_a_backup_has_been_trying() {
    for late in 10..2 * RECOVERY_TERMS {
        let mut story = Story::begin();
        story.sim.stop_store(LEASE * 3);
        story.sim.partition(Barrier::around(&[story.owner]), LEASE * 3);
        story.stop_all();
        story.start([story.backups[0]]);
        story.sim.run_for(LEASE * late);
        story.start([story.owner]);
        story.sim.pause(story.owner, LEASE * 5, Clock::Running);

        assert_eq!(story.listed_within(8), Some(story.chunks.clone()));
    }
}

#[test]
fn an_owner_that_has_only_joined_is_waited_for_until_it_says_what_it_has() {
    let mut story = Story::begin();
    story.sim.stop_store(LEASE * 3);
    story.sim.partition(Barrier::around(&[story.owner]), LEASE * 3);
    story.stop_all();
    story.start([story.owner]);
    story.sim.stop(story.owner, Duration::ZERO);
    story.sim.run_for(LEASE * 3);
    story.sim.change_disk(story.backups[0], Disk::Empty);
    story.start([story.backups[0], story.bystander]);
    story.sim.run_for(LONG);
    story.start(NODES);

    assert_eq!(story.listed_within(2), Some(story.chunks.clone()));
    story.end();
}

#[test]
fn a_backup_that_has_its_own_checkpoint_waits_for_the_other_however_long() {
    let mut story = Story::begin();
    story.sim.stop_store(LEASE * 3);
    story.sim.crash(story.owner, Crash::Kill);
    story.stop_all();
    story.start([story.owner, story.backups[0]]);
    story.sim.run_for(LONG);
    story.start(NODES);

    assert_eq!(story.listed_within(2), Some(story.chunks.clone()));
    story.end();
}

#[test]
fn a_shard_begins_empty_when_the_only_member_with_a_disk_stays_away_and_stays_so_when_that_returns() {
    let mut story = Story::begin();
    story.stop_all();
    let wiped = [story.owner, story.backups[0]];
    wiped.into_iter().for_each(|node| story.sim.change_disk(node, Disk::Empty));
    story.start(wiped);
    assert_eq!(story.listed_within(RECOVERY_TERMS + 2), None);

    story.start(NODES);
    story.sim.settle().unwrap();

    assert_eq!((story.listed_within(0), story.generation()), (None, 2));
    story.end();
}

#[test]
fn what_was_freed_after_a_start_is_not_brought_back_by_power_loss() {
    let mut story = Story::begin();
    story.stop_all();
    story.start(NODES);
    story.sim.settle().unwrap();
    story.call(story.bystander, Call::Free);

    story.cut_all_power();
    story.start(NODES);

    assert_eq!((story.listed_within(1), story.generation()), (None, 2));
    story.end();
}

#[test]
fn checkpoints_outlast_a_kill_at_each_step_of_a_recovery_and_a_second_stop_before_it() {
    for step in Step::OF_HANDOVER.into_iter().filter(|step| *step != Step::Announce) {
        let mut story = Story::begin();
        story.stop_all();
        story.start(NODES);
        story.sim.run_for(Duration::from_millis(1));
        story.sim.stop_store(LEASE * 3);
        story.stop_all();
        story.sim.set_trap_for(story.owner, Trap { step, victim: Victim::Actor, blow: Blow::Kill });
        story.start(NODES);
        story.sim.run_for(LONG + LEASE);

        assert_eq!(story.listed_within(1), Some(story.chunks.clone()), "{step:?}");
        story.end();
    }
}

#[test]
fn a_home_that_was_forgotten_while_the_cluster_stood_is_known_to_be_dead() {
    let mut story = Story::begin();
    story.sim.crash(story.home, Crash::Kill);
    story.sim.settle().unwrap();
    story.stop_all();
    story.sim.forget(story.home);
    let home = story.home;
    story.start(NODES.filter(|node| *node != home));
    story.sim.settle().unwrap();

    assert!(story.sim.is_orphan(&story.session));
    story.end();
}

#[test]
fn four_hundred_nodes_stop_and_start_with_every_shard_where_it_was() {
    let mut sim = Sim::with_nodes(400, 0);
    let groups = |sim: &Sim| Vec::from_iter((0..100).map(|number| sim.group_of(&session(number))));
    let before = groups(&sim);

    (0..400).for_each(|node| sim.stop(node, Duration::ZERO));
    sim.run_for(LEASE * 3);
    (0..400).for_each(|node| sim.restart(node));
    sim.settle().unwrap();

    assert_eq!((groups(&sim), sim.takeovers()), (before, 0));
}
