//! Shards whose state takes many leases to travel.

use std::time::Duration;

use tensorkeel_sim::{Barrier, Call, Crash, LEASE, Outcome, Weather};

use crate::story::{LONG, Story};

const PIECES: u64 = 2000;

impl Story {
    fn large() -> Self {
        let mut story = Self::begin();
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
        assert_eq!((self.sim.group_of(&self.session).len(), self.sim.pieces_sent() / PIECES), (3, copies));
        self.sim.run_for(LONG);
        assert_eq!(self.epoch(), epoch + 1);
        self.expect_all(self.bystander, Call::Read);
    }
}

#[test]
fn a_takeover_fetches_the_state_once_and_sends_it_once_to_each_backup() {
    let mut story = Story::large();
    story.sim.crash(story.owner, Crash::PowerLoss);

    story.changes_hands_with(3);
    story.end();
}

#[test]
fn a_rival_is_sent_nothing_while_a_successor_is_at_work() {
    let mut story = Story::large();
    story.sim.adopt(story.bystander, &story.session);
    story.sim.run_for(LEASE * 3);
    story.sim.adopt(story.home, &story.session);

    story.changes_hands_with(3);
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
    story.sim.crash(story.owner, Crash::Kill);
    for _ in 0..3 {
        story.sim.run_for(LEASE * 4);
        story.sim.reset_link(story.backups[0], story.backups[1]);
    }

    story.changes_hands_with(3);
    story.end();
}
