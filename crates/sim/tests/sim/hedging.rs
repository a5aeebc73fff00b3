//! Owners that send each entry to one backup, and to the other only later.

use std::time::Duration;

use tensorkeel_sim::{Call, Clock, Crash, LEASE, Sim, session};

use crate::story::Story;

/// Long beside a round trip, so that the stories can tell the two apart.
const HEDGE: Duration = Duration::from_millis(20);

fn begin() -> Story {
    Story::within(Sim::with_timers(5, 0, LEASE, HEDGE), session(0))
}

fn applied(story: &Story) -> [Option<u64>; 2] {
    story.backups.map(|backup| story.sim.applied(backup, &story.session))
}

fn time_to_append(story: &mut Story) -> Duration {
    let start = story.sim.now();
    story.append(story.home);
    story.sim.now() - start
}

#[test]
fn the_other_backup_is_behind_until_the_next_tick() {
    let mut story = begin();

    story.append(story.home);
    let [first, second] = applied(&story);
    assert!(second < first);

    story.sim.run_for(LEASE / 4);
    assert_eq!(applied(&story), [first; 2]);
    story.end();
}

#[test]
fn a_paused_backup_delays_one_append_by_the_hedge() {
    let mut story = begin();

    story.sim.pause(story.backups[0], LEASE, Clock::Running);

    assert!((HEDGE..2 * HEDGE).contains(&time_to_append(&mut story)));
    assert!(time_to_append(&mut story) < HEDGE);
    story.end();
}

#[test]
fn backups_that_are_usually_slow_are_not_hedged_against() {
    let mut story = begin();
    let mut is_hedged = || {
        story.sim.run_for(LEASE / 4);
        story.backups.iter().for_each(|backup| story.sim.pause(*backup, HEDGE * 3 / 2, Clock::Running));
        story.append(story.home);
        story.sim.run_for(HEDGE / 10);
        let [first, second] = applied(&story);
        first == second
    };

    let hedged: Vec<_> = (0..30).map(|_| is_hedged()).collect();

    assert!(hedged[0]);
    // A tick may bring the other up to date too.
    assert!(hedged[10..].iter().filter(|hedged| **hedged).count() < 10, "{hedged:?}");
    story.end();
}

#[test]
fn a_successor_that_was_behind_loses_nothing() {
    let mut story = begin();
    story.sim.pause(story.backups[0], 2 * HEDGE, Clock::Running);
    story.append(story.home);
    story.sim.run_for(LEASE);
    story.append(story.home);
    let [successor, other] = applied(&story);
    assert!(successor < other);

    story.sim.crash(story.owner, Crash::PowerLoss);

    story.expect_all(story.bystander, Call::Read);
    assert_eq!(story.current_owner(), story.backups[0]);
    story.end();
}
