//! Sessions being written, moved and freed while things fail.

use tensorkeel_core::engine::Retention;
use tensorkeel_protocol::state::Verdict;
use tensorkeel_sim::{Barrier, Blow, Call, Crash, Interleaving, Outcome, Step, Trap, Victim, session};

use crate::story::{LONG, MOMENT, Story};

const LOSE_REPLY: Trap = Trap { step: Step::Reply, victim: Victim::Actor, blow: Blow::Lose };

#[test]
fn a_superseded_handle_cannot_append_but_still_resolves() {
    let mut story = Story::begin();
    story.expect_all(story.bystander, Call::Open);

    assert_eq!(story.try_append(story.home), Outcome::Refused(Verdict::Superseded));

    story.expect_all(story.home, Call::Resolve);
    story.end();
}

#[test]
fn an_append_whose_reply_was_lost_lands_once_across_a_failover_a_split_or_a_move() {
    for crossed in
        [Interleaving::RetryAcrossFailover, Interleaving::RetryAcrossSplit, Interleaving::RetryAcrossMove]
    {
        let mut story = Story::begin();
        let chunks = vec![story.sim.new_chunk(1)];
        story.chunks.extend(&chunks);
        story.sim.set_trap(LOSE_REPLY);
        story.sim.begin(story.home, &story.session, Call::Append { dropping: 0, chunks });
        story.sim.run_for(MOMENT);

        match crossed {
            Interleaving::RetryAcrossFailover => story.sim.crash(story.owner, Crash::Kill),
            Interleaving::RetryAcrossSplit => story.sim.split(story.bystander, &story.session),
            _ => story.expect_all(story.bystander, Call::Move),
        }
        story.sim.run_for(LONG);

        assert_eq!(story.sim.coverage().of(crossed), 1);
        story.expect_all(story.bystander, Call::Read);
        story.end();
    }
}

#[test]
fn a_crash_at_any_step_of_a_move_drops_no_append() {
    for trap in Trap::all().into_iter().filter(|trap| Step::OF_MOVE.contains(&trap.step)) {
        let mut story = Story::begin();
        story.sim.set_trap(trap);

        let outcome = story.call(story.bystander, Call::Move);

        assert_eq!(story.sim.coverage().of(Interleaving::Sprung(trap)), 1);
        match (trap.victim, trap.step) {
            (Victim::Source, Step::BeginMove) => assert_eq!(outcome, Outcome::Missed),
            (Victim::Actor, step) => {
                assert_eq!(outcome == Outcome::Unconfirmed, step != Step::Settle);
                story.expect_all(story.home, Call::Open);
                story.append(story.home);
            }
            _ => assert_eq!(outcome, Outcome::Done(story.chunks.clone()), "{trap:?}"),
        }
        story.end();
    }
}

#[test]
fn a_session_that_a_dead_target_left_frozen_can_be_thawed() {
    let mut story = Story::begin();
    story.sim.set_trap(Trap { step: Step::CommitMove, victim: Victim::Actor, blow: Blow::Kill });
    story.call(story.bystander, Call::Move);
    assert_eq!(story.try_append(story.home), Outcome::Refused(Verdict::Frozen));

    story.expect_all(story.home, Call::Unfreeze);

    story.append(story.home);
    story.end();
}

#[test]
fn an_append_that_can_wait_thaws_such_a_session_by_itself() {
    let mut story = Story::begin();
    story.sim.set_trap(Trap { step: Step::CommitMove, victim: Victim::Actor, blow: Blow::Kill });
    story.call(story.bystander, Call::Move);
    let more = story.sim.new_chunk(1);

    assert_eq!(story.call(story.home, Call::Repeat(vec![more])), Outcome::Done(Vec::new()));

    assert_eq!(story.sim.coverage().of(Interleaving::AppendThawsMove), 1);
    story.chunks.push(more);
    story.expect_all(story.owner, Call::Read);
    story.end();
}

#[test]
fn a_pin_follows_its_session_through_a_failover_and_a_move_and_only_the_home_sets_it() {
    let mut story = Story::begin();
    story.expect_all(story.home, Call::Retain(Retention::WhileUsed(MOMENT)));
    story.expect_all(story.home, Call::Retain(Retention::Pinned));
    story.sim.crash(story.owner, Crash::Kill);
    story.expect_all(story.bystander, Call::Move);

    let late = story.call(story.home, Call::Retain(Retention::WhileUsed(MOMENT)));

    assert_eq!(late, Outcome::Refused(Verdict::Superseded));
    story.sim.run_for(LONG);
    story.sim.audit(story.bystander);
    story.expect_all(story.home, Call::Read);
    story.end();
}

#[test]
fn a_lifetime_follows_its_session_and_its_shard_s_owner_ends_it() {
    let mut story = Story::begin();
    story.expect_all(story.home, Call::Retain(Retention::WhileUsed(LONG)));
    story.expect_all(story.bystander, Call::Move);
    story.sim.run_for(LONG + MOMENT);

    story.sim.free_idle(story.owner);

    story.sim.run_for(MOMENT);
    story.sim.require_no_leak().unwrap();
}

#[test]
fn a_drained_node_can_die_without_a_takeover_or_a_miss() {
    let mut story = Story::begin();
    story.expect_all(story.owner, Call::Move);
    let leaving = story.owner;

    story.sim.drain(leaving, LONG + LONG);
    assert!(story.sim.run_until(LONG, |sim| !sim.is_needed(leaving)));
    story.sim.crash(leaving, Crash::PowerLoss);

    (0..5).for_each(|node| story.sim.evict_spares(node));
    story.sim.run_for(LONG);
    story.expect_all(story.bystander, Call::Read);
    assert_eq!(story.sim.takeovers(), 0);
    story.end();
}

#[test]
fn a_draining_backup_is_replaced_without_waiting_for_its_successor_to_prove_steady() {
    let mut story = Story::begin();
    let leaving = story.backups[0];

    story.sim.drain(leaving, LONG);

    let session = story.session.clone();
    assert!(story.sim.run_until(MOMENT * 10, |sim| !sim.group_of(&session).contains(&leaving)));
    story.end();
}

#[test]
fn a_fork_outlives_its_parent() {
    let mut story = Story::begin();
    let child = session(1);
    story.sim.call(story.home, &child, Call::Fork(story.session.clone(), 2));

    story.call(story.bystander, Call::Free);

    assert_eq!(story.sim.call(story.bystander, &child, Call::Read), Outcome::Done(story.chunks));
}

#[test]
fn a_holder_that_missed_a_free_and_a_failover_lets_go_when_it_is_back() {
    let mut story = Story::begin();
    story.sim.partition(Barrier::around(&[story.home]), LONG);
    story.call(story.bystander, Call::Free);
    story.sim.crash(story.owner, Crash::Kill);

    story.sim.run_for(LONG + LONG);

    assert_eq!(story.call(story.home, Call::Resolve), Outcome::Missed);
    story.end();
}

#[test]
fn a_restarted_home_that_holds_a_copy_is_told_of_the_free() {
    let mut story = Story::begin();
    story.expect_all(story.bystander, Call::Read);
    story.sim.crash(story.home, Crash::Kill);
    story.sim.restart(story.home);
    story.sim.settle().unwrap();
    story.expect_all(story.home, Call::Read);
    story.expect_all(story.bystander, Call::Open);

    story.call(story.bystander, Call::Free);

    story.sim.run_for(MOMENT);
    story.sim.require_no_leak().unwrap();
}

#[test]
fn an_old_handle_gives_no_new_blocks_when_a_notice_overtakes_the_reply_to_a_truncate() {
    let mut story = Story::begin();
    story.expect_all(story.home, Call::Open);
    story.sim.set_trap(LOSE_REPLY);
    let chunks = vec![story.sim.new_chunk(2)];
    story.sim.begin(story.home, &story.session, Call::Append { dropping: 1, chunks });
    story.sim.run_for(MOMENT);
    // The next home cuts the session to just where that append began.
    story.sim.begin(story.bystander, &story.session, Call::Open);
    story.sim.run_for(MOMENT);
    story.call(story.bystander, Call::Append { dropping: 2, chunks: Vec::new() });
    story.sim.run_for(LONG);

    story.call(story.home, Call::Resolve);

    story.end();
}

#[test]
fn each_append_counts_once_in_the_load_of_its_shard() {
    let mut story = Story::begin();
    let before = story.sim.requests(story.owner).unwrap();

    (0..20).for_each(|_| story.append(story.home));

    assert_eq!(story.sim.requests(story.owner), Some(before + 20));
    story.end();
}
