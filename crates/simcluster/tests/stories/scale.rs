//! Whether work grows with the cluster. `tensorkeel-simcluster scale 500` counts the same for larger ones.

use std::sync::LazyLock;

use anyhow::Result;
use tensorkeel_simcluster::{Run, run, scale};

#[derive(Debug)]
struct Counts {
    idle_messages_a_host: u64,
    streamed_for_a_death: u64,
}

/// Both sizes have more hosts than a stripe has members.
static SMALL_AND_LARGE: LazyLock<[Counts; 2]> = LazyLock::new(|| {
    [run(async || count(18).await, 0), run(async || count(36).await, 0)].map(|run| {
        let Run { has_passed, log, output, .. } = run.unwrap();
        assert!(has_passed, "{log}");
        let [idle, death] = [0, 1].map(|at| output.split_whitespace().nth(at).unwrap().parse().unwrap());
        Counts { idle_messages_a_host: idle, streamed_for_a_death: death }
    })
});

async fn count(hosts: usize) -> Result<()> {
    // What a repair moves depends on which host dies, so there is none.
    let [idle, death] = scale::measure(hosts, &["--max-owners=8", "--repair-after=1day"]).await?;
    println!("{} {}", idle.total().messages / hosts as u64, death.sent["stream"].bytes);
    Ok(())
}

#[test]
fn an_idle_host_sends_no_more_in_a_larger_cluster() {
    let [small, large] = &*SMALL_AND_LARGE;
    println!("{small:?} and {large:?}");
    assert!(large.idle_messages_a_host <= small.idle_messages_a_host);
}

/// Expected to fail: the README lists it.
#[test]
#[should_panic(expected = "it grows")]
fn an_owners_death_moves_no_more_bytes_in_a_larger_cluster() {
    let [small, large] = &*SMALL_AND_LARGE;
    assert!(large.streamed_for_a_death <= small.streamed_for_a_death * 11 / 10, "it grows");
}
