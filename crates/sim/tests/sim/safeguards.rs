//! Each safeguard is turned off in turn, and the checker of the promise that rests on it must notice.

use std::process::Command;

use tensorkeel_protocol::Safeguard;
use tensorkeel_sim::{
    Barrier, Call, Crash, Flaw, LEASE, Outcome, Promise, Summary, is_by_key, run_seed, run_seed_with,
};

use crate::story::{LONG, Story};

/// The ordinary random runs must find each. None needs more than a small part of these.
const SEEDS: u64 = 5_000;

fn is_plain(seed: u64) -> bool {
    !is_by_key(seed)
}

fn assert_some_seed_breaks(promise: Promise, is_suited: fn(u64) -> bool, run: impl Fn(u64) -> Summary) {
    let breaks = |seed: &u64| run(*seed).failures.iter().any(|(_, violation)| violation.promise == promise);
    let seed = (0..SEEDS)
        .filter(|seed| is_suited(*seed))
        .find(breaks)
        .unwrap_or_else(|| panic!("no seed broke {promise:?}"));
    println!("seed {seed} broke {promise:?}");
}

macro_rules! without {
    (where $is_suited:ident: $($test:ident: $safeguard:ident breaks $promise:ident,)*) => {$(
        #[test]
        fn $test() {
            Safeguard::$safeguard.turned_off(|| assert_some_seed_breaks(Promise::$promise, $is_suited, |seed| run_seed(seed, false)));
        }
    )*};
}

without! {
    where is_plain:
    swapping_before_the_seal: SealBeforeSwap breaks Fenced,
    reading_a_backup_without_sealing_it: SealWhatIsRead breaks Fenced,
    sealing_one_backup_only: SealEveryBackup breaks Fenced,
    taking_any_cut: LongestCut breaks Fenced,
    staging_by_epoch: StageByConfiguration breaks Linearizable,
    staging_a_duplicate: StageOnce breaks Fenced,
    restarting_a_shard_whose_backups_live: RestartOnlyWhenLost breaks Generation,
    going_on_without_a_backup: NeverAlone breaks BackedUp,
    saving_a_replica_without_sealing_it: SealBeforeCheckpoint breaks Fenced,
    recovering_from_any_checkpoint: CheckpointNamesToken breaks Fenced,
    taking_a_backups_checkpoint_for_the_owners: CheckpointNamesMember breaks Fenced,
    saving_only_what_is_issued: CheckpointWhatIsStaged breaks Survives,
    staging_after_the_stop: StageNothingAfterStop breaks Survives,
    restarting_a_shard_without_asking: AskBeforeRestart breaks Survives,
    saying_rejected_after_one_refusal: DoubtAfterRefusal breaks Linearizable,
    exposing_an_entry_before_it_commits: CommitBeforeReply breaks Fenced,
    reading_by_the_lease_alone: ConfirmReads breaks Fenced,
    acknowledging_a_free_that_one_backup_lacks: RemovalsAwaitEveryBackup breaks Freed,
    executing_a_retry_again: Receipts breaks Linearizable,
    executing_a_late_duplicate: ReceiptFloor breaks Linearizable,
    appending_with_any_handle: AppendNamesEpoch breaks Linearizable,
    freeing_any_incarnation: FreeNamesIncarnation breaks Linearizable,
    freeing_in_silence: AnnounceFree breaks NoLeak,
    appending_to_a_frozen_session: FreezeHoldsAppends breaks Moved,
    releasing_the_source_at_the_commit: KeepUntilSettled breaks Kept,
    releasing_without_a_stamp: NoticesCarryStamps breaks Kept,
    resolving_an_old_handle_after_a_truncate: HandlesHeedTruncates breaks RightBytes,
    replacing_whatever_an_append_overlaps: OverlapMustAgree breaks RightBytes,
    believing_an_overlapped_reply: InquiriesYield breaks Kept,
    committing_a_partial_copy: CopyBeforeCommit breaks Moved,
}

without! {
    where is_by_key:
    releasing_a_chain_s_former_home_at_the_open: KeepUntilSettled breaks Reachable,
}

#[test]
fn a_restarted_replica_accepting_writes() {
    let deposed_owner_meets_restarted_backup = |flaw| {
        let mut story = Story::begin();
        story.sim.set_flaw(flaw);
        story.sim.partition(Barrier::around(&[story.owner]), LEASE * 4);
        story.sim.run_for(LEASE * 3);
        story.sim.crash(story.backups[1], Crash::Kill);
        story.sim.restart(story.backups[1]);
        story.sim.partition(Barrier::around(&[story.owner, story.backups[1]]), LONG);
        story.call(story.owner, Call::Open);
        story.sim.verdict().map_err(|violation| violation.promise)
    };
    assert_eq!(deposed_owner_meets_restarted_backup(None), Ok(()));
    assert_eq!(
        deposed_owner_meets_restarted_backup(Some(Flaw::RestartedNodeAcceptsWrites)),
        Err(Promise::Fenced)
    );
}

#[test]
fn a_restarted_replica_answering_a_seal() {
    assert_some_seed_breaks(Promise::Fenced, is_plain, |seed| {
        run_seed_with(seed, Flaw::RestartedNodeAnswersSeal)
    });
}

#[test]
fn a_target_unpinning_while_it_waits() {
    assert_some_seed_breaks(Promise::Moved, is_plain, |seed| run_seed_with(seed, Flaw::TargetUnpins));
}

#[test]
fn a_forgotten_node_taking_its_incarnation_from_the_clock() {
    assert_some_seed_breaks(Promise::Progress, is_plain, |seed| {
        run_seed_with(seed, Flaw::IncarnationFromClock)
    });
}

#[test]
fn answering_a_request_that_was_dropped_as_stale() {
    let free_after_a_rejoin = |flaw| {
        let mut story = Story::begin();
        let node = story.bystander;
        story.sim.set_flaw(flaw);
        for (hours_ahead, call) in [(1, Some(Call::Open)), (0, None)] {
            story.sim.crash(node, Crash::Kill);
            story.sim.forget(node);
            story.sim.set_clock(node, hours_ahead);
            story.sim.restart(node);
            story.sim.run_for(LEASE * 10);
            call.into_iter().for_each(|call| assert!(matches!(story.call(node, call), Outcome::Done(_))));
        }
        let is_acknowledged = matches!(story.call(node, Call::Free), Outcome::Done(_));
        (is_acknowledged, story.sim.verdict().map_err(|violation| violation.promise))
    };
    assert_eq!(free_after_a_rejoin(None), (true, Ok(())));
    assert_eq!(free_after_a_rejoin(Some(Flaw::IncarnationFromClock)), (false, Ok(())));
    let unguarded =
        Safeguard::StaleIsNoAnswer.turned_off(|| free_after_a_rejoin(Some(Flaw::IncarnationFromClock)));
    assert_eq!(unguarded, (true, Err(Promise::Linearizable)));
}

#[test]
fn sealing_without_an_intent() {
    let adoption_during_an_outage = || {
        let mut story = Story::begin();
        story.sim.stop_store(LONG);
        story.sim.adopt(story.backups[0], &story.session);
        story.sim.run_for(LEASE * 6);
        story.try_append(story.home);
        story.sim.require_service().map_err(|violation| violation.promise)
    };
    assert_eq!(adoption_during_an_outage(), Ok(()));
    assert_eq!(Safeguard::IntentBeforeSeal.turned_off(adoption_during_an_outage), Err(Promise::StillServing));
}

#[test]
fn only_tests_are_built_with_the_switches() {
    let features = |edges| {
        let arguments =
            ["tree", "--offline", "--workspace", "--invert", "tensorkeel-protocol", "--edges", edges];
        let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    assert!(features("features").contains("safeguard-switches"));
    assert!(!features("features,no-dev").contains("safeguard-switches"));
}
