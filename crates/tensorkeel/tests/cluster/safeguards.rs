//! Turns each safeguard of weights off in real nodes, and requires that the story which relies on it fails.
//!
//! The transactions' comparisons are tested directly, in `saves::catalog`. That `fsync` is needed takes a power cut.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_protocol::saving::Safeguard;

use crate::rollouts;
use crate::runbook::restores;
use crate::saves::{crashes, publishing, upkeep};

const TIMEOUT: Duration = Duration::from_secs(10);

thread_local! {
    static OFF: Cell<Option<Safeguard>> = const { Cell::new(None) };
}

/// For the nodes that this thread starts.
pub(crate) fn environment() -> Vec<(String, String)> {
    Vec::from_iter(OFF.get().map(|off| (Safeguard::VARIABLE.into(), format!("{off:?}"))))
}

/// A story that is meant to fail does not wait as long for what will never come.
pub(crate) fn shorten(timeout: Duration) -> Duration {
    OFF.get().map_or(timeout, |_| TIMEOUT)
}

/// `complaints` are the ways in which `story` notices, as opposed to failing for another reason.
fn fails_without(safeguard: Safeguard, story: fn() -> Result<()>, complaints: &[&str]) {
    OFF.set(Some(safeguard));
    let outcome = std::panic::catch_unwind(story);
    OFF.set(None);
    let failure = match outcome {
        Ok(outcome) => outcome.expect_err("the story did not notice").to_string(),
        Err(panic) => match panic.downcast::<String>() {
            Ok(text) => *text,
            Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or_default().to_owned(),
        },
    };
    assert!(complaints.iter().any(|it| failure.contains(it)), "it failed otherwise: {failure:.500}");
}

#[test]
fn without_different_hosts() {
    let story = publishing::two_nodes_of_one_host_are_one_copy;
    fails_without(Safeguard::DifferentHosts, story, &["right: [0, 3]", "Ok(Published"]);
}

#[test]
fn without_vouch_after_restart() {
    let story = upkeep::each_holder_in_turn_loses_its_disk;
    fails_without(Safeguard::VouchAfterRestart, story, &["two copies count"]);
}

#[test]
fn without_verify_writes() {
    let story = publishing::mistakes_are_refused_and_harm_nothing;
    fails_without(Safeguard::VerifyWrites, story, &["Ok(Published"]);
}

#[test]
fn without_verify_before_receipt() {
    let story = upkeep::rot_in_different_shards_of_both_copies_is_found_and_mended;
    fails_without(Safeguard::VerifyBeforeReceipt, story, &["both are whole"]);
}

#[test]
fn without_ping_before_commit() {
    let story = crashes::a_holder_that_dies_after_its_receipt_is_replaced_before_the_acknowledgement;
    fails_without(Safeguard::PingBeforeCommit, story, &["right: [0, 1, 2]"]);
}

#[test]
fn without_delete_only_on_tombstone() {
    let story = restores::an_old_snapshot_of_etcd_is_restored_and_what_it_lacks_stays_on_the_disks;
    fails_without(Safeguard::DeleteOnlyOnTombstone, story, &["no record were deleted"]);
}

#[test]
fn without_verify_reads() {
    let story = upkeep::a_load_that_meets_rot_gets_the_other_copy_or_nothing;
    fails_without(Safeguard::VerifyReads, story, &["left == right"]);
}

#[test]
fn without_verify_relayed() {
    let story = rollouts::a_replica_whose_memory_is_damaged_passes_on_no_wrong_byte;
    fails_without(Safeguard::VerifyRelayed, story, &["wrong shards"]);
}
