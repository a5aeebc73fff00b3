//! The first seeds of each campaign. A seed that fails has found a bug: replay it, and do not choose another.

use std::time::Duration;

use tensorkeel_check::{Disks, Memory};
use tensorkeel_simcluster::endurance::endure;
use tensorkeel_simcluster::promises::check_with;
use tensorkeel_simcluster::{Run, run, story_with_seeds};

/// As long as the short checks on real processes.
const BRIEFLY: Duration = Duration::from_secs(15);

#[test]
fn blocks_and_keys_endure_faults_within_the_parity() {
    story_with_seeds(4, endure);
}

#[test]
fn the_promises_hold_with_roomy_memory_alone() {
    story_with_seeds(1, async || check_with(Memory::Roomy, None, BRIEFLY).await);
}

#[test]
fn the_promises_hold_with_tight_memory_on_large_drives() {
    story_with_seeds(1, async || check_with(Memory::Tight, Some(Disks::Large), BRIEFLY).await);
}

/// Expected to fail, for its misses alone.
#[test]
#[should_panic(expected = "blocks were missed")]
fn the_promises_hold_with_snug_memory_on_full_drives() {
    keeps_all(run(async || check_with(Memory::Snug, Some(Disks::Full), BRIEFLY).await, 0).unwrap());
}

/// Expected to fail, for its misses alone.
#[test]
#[should_panic(expected = "blocks were missed")]
#[ignore = "it takes over five minutes"]
fn the_promises_hold_with_snug_memory_on_slow_drives() {
    keeps_all(run(async || check_with(Memory::Snug, Some(Disks::Slow), BRIEFLY).await, 0).unwrap());
}

/// Misses are reported last, so that they hide no other broken promise.
fn keeps_all(Run { has_passed, log, output, .. }: Run) {
    let broken = Vec::from_iter(output.lines().filter(|line| line.contains("BROKEN")));
    assert!(broken.iter().all(|line| line.starts_with("NoMiss")), "{output}");
    assert!(broken.is_empty(), "blocks were missed");
    assert!(has_passed, "{log}");
}
