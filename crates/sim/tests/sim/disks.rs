//! Stories about the disk tier.

use std::time::Duration;

use tensorkeel_protocol::Safeguard;
use tensorkeel_protocol::disk::Layout;
use tensorkeel_sim::{Barrier, Call, Crash, Disk, Disks, LEASE, Outcome, Sim, run_seed, session};

use crate::story::{LONG, MOMENT, Story};

/// By then a holder goes by states that no backup has confirmed.
const PAST_PATIENCE: Duration = Duration::from_secs(40);

/// A story whose chunk has its fragments on nodes 0 to 3.
fn written() -> Story {
    let mut sim = Sim::with_nodes(5, 0);
    sim.mount(Disks { layout: Layout::default(), capacity: 100 });
    let mut story = Story::within(sim, session(0));
    story.sim.settle_disks().unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(|node| story.sim.fragments(node)), [1, 1, 1, 1, 0]);
    story
}

#[test]
fn a_chunk_outlasts_the_loss_of_every_disk_in_turn() {
    let mut story = written();
    for node in 0..5 {
        story.sim.crash(node, Crash::PowerLoss);
        assert_eq!(story.sim.read_back((node + 1) % 5, &story.chunks), [true]);
        story.sim.change_disk(node, Disk::Empty);
        story.sim.restart(node);
        story.sim.run_for(LONG);
    }
    assert_eq!(story.sim.read_back(0, &story.chunks), [true]);
    story.end();
}

#[test]
fn what_was_freed_while_its_holder_was_away_is_erased_when_that_returns() {
    let mut story = written();
    story.sim.crash(0, Crash::PowerLoss);
    assert!(matches!(story.call(1, Call::Free), Outcome::Done(_)));
    story.sim.run_for(LONG);
    assert_eq!([0, 1].map(|node| story.sim.fragments(node)), [1, 0]);

    story.sim.restart(0);
    story.sim.run_for(LONG);

    assert_eq!(story.sim.fragments(0), 0);
    story.end();
}

#[test]
fn a_fork_outlasts_its_parent_and_a_stop_of_the_whole_cluster() {
    let mut story = written();
    let forked = story.sim.call(story.home, &session(1), Call::Fork(session(0), u32::MAX));
    assert_eq!(forked, Outcome::Done(story.chunks.clone()));
    assert!(matches!(story.call(story.home, Call::Free), Outcome::Done(_)));

    (0..5).for_each(|node| story.sim.stop(node, Duration::ZERO));
    story.sim.run_for(LEASE * 4);
    (0..5).for_each(|node| story.sim.restart(node));
    story.sim.run_for(LONG);

    assert_eq!(story.sim.read_back(4, &story.chunks), [true]);
    story.sim.wind_up(&[session(1)]).unwrap();
}

#[test]
fn a_free_that_only_a_sealed_owner_has_erases_nothing() {
    let fragments_left = || {
        let mut story = written();
        let (sim, owner) = (&mut story.sim, story.owner);
        sim.call(owner, &story.session, Call::Open);
        sim.settle_disks().unwrap();
        sim.partition(Barrier { hides_store: false, ..Barrier::around(&[owner]) }, 3 * LONG);
        sim.begin(owner, &story.session, Call::Free);
        sim.adopt(owner, &story.session);
        sim.run_for(MOMENT * 3);
        sim.partition(Barrier::around(&[owner]), 3 * LONG);
        sim.run_for(PAST_PATIENCE);

        assert!(sim.group_of(&story.session)[0] != owner && sim.listed(&story.session).is_some());
        sim.fragments(owner)
    };
    assert_eq!(fragments_left(), 1);
    assert_eq!(Safeguard::SealedOwnersDoNotAnswer.turned_off(fragments_left), 0);
}

#[test]
fn a_free_that_a_backup_has_accepted_erases_before_the_owner_hears_of_it() {
    let mut story = written();
    let (sim, session, heir) = (&mut story.sim, &story.session, story.bystander);
    let holder = [story.home, story.backups[1]].into_iter().find(|node| sim.fragments(*node) == 1).unwrap();
    // The holder misses a handover, and goes on asking the former owner, which is now a backup.
    sim.partition(Barrier::around(&[holder]), MOMENT * 2);
    sim.partition(Barrier { inbound: false, outbound: false, ..Barrier::around(&[holder]) }, 3 * LONG);
    sim.adopt(heir, session);
    assert!(sim.run_until(LONG, |sim| sim.group_of(session)[0] == heir));
    assert!(sim.group_of(session).contains(&story.owner));
    assert!(matches!(sim.call(heir, session, Call::Open), Outcome::Done(_)));
    sim.stop_store(3 * LONG);
    sim.partition(Barrier { outbound: false, ..Barrier::around(&[heir]) }, 3 * LONG);
    sim.begin(heir, session, Call::Free);

    assert!(sim.run_until(PAST_PATIENCE, |sim| sim.fragments(holder) == 0));
    assert!(sim.listed(session).is_some());
    sim.verdict().unwrap();

    // The free holds even if the owner never hears of it.
    sim.crash(heir, Crash::PowerLoss);
    sim.heal();
    sim.run_for(LONG);
    assert!(sim.group_of(session)[0] != heir && sim.listed(session).is_none());
    assert_eq!(story.generation(), 1);
    story.end();
}

#[test]
fn the_seed_in_which_a_backup_answered_a_sweep_keeps_every_promise() {
    assert_eq!(run_seed(32_006_001, false).failures, []);
}
