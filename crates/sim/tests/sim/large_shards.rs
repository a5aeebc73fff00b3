//! Shards whose state takes many leases to travel.

use std::time::Duration;

use tensorkeel_sim::{Barrier, Call, Crash, LEASE, Outcome, Sim, Weather, session};

use crate::story::{LONG, Story};

const PIECES: u64 = 2000;

impl Story {
    fn large() -> Self {
        Self::enlarge(Self::begin())
    }

    fn large_in_two_racks() -> Self {
        Self::enlarge(Self::within(Sim::with_racks(10, 2, 0), session(0)))
    }

    fn enlarge(mut story: Self) -> Self {
        let chunks = Vec::from_iter((1..PIECES).map(|_| story.sim.new_chunk(1)));
        story.chunks.extend(&chunks);
        assert_eq!(story.call(story.home, Call::Append { dropping: 0, chunks }), Outcome::Done(Vec::new()));
        story.sim.settle().unwrap();
        story.sim.set_piece_size(1);
        story.sim.set_weather(Weather { jitter: Duration::from_millis(40), ..Weather::default() });
        story
    }

    fn epoch(&self) -> u64 {
        self.sim.config_of(&self.session).token.epoch
    }

    /// Requires that the next configuration takes many leases, has both backups, and has cost so many copies.
    #[track_caller]
    fn changes_hands_with(&mut self, copies: u64) {
        let (epoch, began) = (self.epoch(), self.sim.now());
        assert!(self.sim.run_until(LONG * 2, |sim| sim.config_of(&self.session).token.epoch > epoch));
        assert!(self.sim.now() - began > LEASE * 10);
        assert_eq!(self.sim.group_of(&self.session).len(), 3);
        self.sim.run_for(LONG);
        assert_eq!(self.sim.pieces_sent() / PIECES, copies);
        assert_eq!(self.epoch(), epoch + 1);
        self.expect_all(self.bystander, Call::Read);
    }

    /// Crashes `node`, and requires that the shard has a new configuration before even one copy has travelled.
    #[track_caller]
    fn outlives(&mut self, node: usize) {
        let (epoch, pieces) = (self.epoch(), self.sim.pieces_sent());
        self.sim.crash(node, Crash::PowerLoss);
        assert!(self.sim.run_until(LONG * 2, |sim| sim.config_of(&self.session).token.epoch > epoch));
        assert_eq!((self.sim.group_of(&self.session).len(), self.sim.pieces_sent()), (3, pieces));
    }
}

#[test]
fn a_crash_of_any_member_stops_the_shard_for_no_copy_and_the_new_backup_gets_one_afterwards() {
    for seat in 0..3 {
        let mut story = Story::large();
        story.sim.set_weather(Weather { jitter: Duration::from_millis(5), ..Weather::default() });
        // The backup that gets these in a batch is left behind.
        (0..3).for_each(|_| story.append(story.home));

        story.outlives(story.sim.group_of(&story.session)[seat]);

        story.append(story.home);
        story.expect_all(story.bystander, Call::Read);
        assert!(story.sim.pieces_sent() < PIECES);
        story.sim.run_for(LONG);
        assert_eq!(story.sim.pieces_sent() / PIECES, 1);
        story.end();
    }
}

#[test]
fn whichever_backup_is_behind_gets_only_the_entries_that_it_lacks() {
    for seat in 0..2 {
        let mut story = Story::large();
        story.sim.set_weather(Weather::default());
        story.sim.partition(Barrier::around(&[story.backups[seat]]), LEASE / 2);
        (0..3).for_each(|_| story.append(story.home));
        let applied = |seat: usize| story.sim.applied(story.backups[seat], &story.session);
        assert!(applied(seat) < applied(1 - seat));

        story.outlives(story.owner);

        story.expect_all(story.bystander, Call::Read);
        story.end();
    }
}

#[test]
fn a_rack_can_be_lost_as_soon_as_a_successor_acknowledges_an_append() {
    for (is_planned, rack) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut story = Story::large_in_two_racks();
        let (epoch, generation) = (story.epoch(), story.generation());
        match is_planned {
            true => story.sim.adopt((story.owner + 4) % 10, &story.session),
            false => story.sim.crash(story.owner, Crash::PowerLoss),
        }
        assert!(story.sim.run_until(LONG * 2, |sim| sim.config_of(&story.session).token.epoch > epoch));
        story.append(story.home);

        (rack..10).step_by(2).for_each(|node| story.sim.crash(node, Crash::PowerLoss));
        (0..10).for_each(|node| story.sim.restart(node));

        story.sim.settle().unwrap();
        assert_eq!(story.generation(), generation, "planned: {is_planned}, rack {rack}");
        assert_eq!(story.sim.listed(&story.session).unwrap().chunks, story.chunks);
        story.end();
    }
}

#[test]
fn a_successor_keeps_a_former_member_of_another_rack_until_its_first_backup_has_caught_up() {
    let mut story = Story::large_in_two_racks();
    let epoch = story.epoch();

    story.sim.adopt((story.owner + 5) % 10, &story.session);

    assert!(story.sim.run_until(LONG * 2, |sim| sim.config_of(&story.session).token.epoch > epoch));
    assert!(story.sim.group_of(&story.session).contains(&story.owner));
    assert_eq!(story.sim.pieces_sent() / PIECES, 1);
    story.sim.settle().unwrap();
    assert!(!story.sim.group_of(&story.session).contains(&story.owner));
    story.expect_all(story.bystander, Call::Read);
    story.end();
}

/// Expected to fail: the README lists it.
#[test]
#[should_panic(expected = "the takeover waited for a copy")]
fn a_takeover_in_one_of_two_racks_waits_for_no_copy() {
    let mut story = Story::large_in_two_racks();
    let epoch = story.epoch();

    story.sim.crash(story.owner, Crash::PowerLoss);

    assert!(story.sim.run_until(LONG * 2, |sim| sim.config_of(&story.session).token.epoch > epoch));
    assert!(story.sim.pieces_sent() < PIECES, "the takeover waited for a copy");
}

#[test]
fn a_second_crash_loses_nothing_while_the_new_backup_is_bare() {
    for seat in 0..2 {
        let mut story = Story::large();
        story.outlives(story.owner);
        story.append(story.home);
        let (group, epoch) = (story.sim.group_of(&story.session), story.epoch());
        assert_eq!(story.sim.applied(group[2], &story.session), None);

        story.sim.crash(group[seat], Crash::PowerLoss);

        assert!(story.sim.run_until(LONG * 2, |sim| sim.config_of(&story.session).token.epoch > epoch));
        story.sim.run_for(LONG);
        story.expect_all(story.bystander, Call::Read);
        story.end();
    }
}

#[test]
fn an_outsider_fetches_the_state_once_and_sends_it_once_to_a_backup_that_lacks_it() {
    let mut story = Story::large();
    story.sim.adopt(story.home, &story.session);

    story.changes_hands_with(2);
    story.end();
}

/// Expected to fail: the README lists it.
#[test]
#[should_panic(expected = "the shard stood still")]
fn a_large_shard_answers_while_it_is_handed_to_an_outsider() {
    let mut story = Story::large();
    story.sim.adopt(story.bystander, &story.session);
    story.sim.run_for(LEASE * 3);
    let began = story.sim.now();

    let outcome = story.try_append(story.home);

    assert!(
        matches!(outcome, Outcome::Done(_)) && story.sim.now() - began < LEASE * 4,
        "the shard stood still"
    );
}

#[test]
fn a_rival_is_sent_nothing_while_a_successor_is_at_work() {
    let mut story = Story::large();
    story.sim.adopt(story.bystander, &story.session);
    story.sim.run_for(LEASE * 3);
    story.sim.adopt(story.home, &story.session);

    story.changes_hands_with(1);
    story.end();
}

#[test]
fn a_backup_that_fell_behind_catches_up_with_a_busy_shard() {
    let mut story = Story::large();
    let late = story.backups[1];
    story.sim.stop_store(LONG * 2);
    story.sim.partition(Barrier::around(&[late]), LEASE);
    let end = story.sim.now() + LONG;
    while story.sim.now() < end {
        story.append(story.home);
    }
    let applied = |node| story.sim.applied(node, &story.session).unwrap();

    assert!(applied(story.owner) - applied(late) < 5);
    assert_eq!(story.sim.pieces_sent() / PIECES, 1);
    story.end();
}

#[test]
fn a_transfer_goes_on_where_its_link_broke() {
    let mut story = Story::large();
    story.sim.adopt(story.bystander, &story.session);
    for _ in 0..3 {
        story.sim.run_for(LEASE * 4);
        story.sim.reset_link(story.owner, story.bystander);
    }

    story.changes_hands_with(1);
    story.end();
}
