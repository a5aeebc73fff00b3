//! A planned handover keeps a shard sealed for one call to etcd.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_simcluster::{Shape, Sim, story};
use tokio::time::{Instant, sleep};

/// One such call fits into the second after which a turn falls back, and two do not.
const ETCD_DELAY: Duration = Duration::from_millis(600);

/// Begins turns for ten seconds, and returns how long the slowest took.
async fn take_turns(sim: &Sim, agent: usize) -> Result<Duration> {
    let (cache, mut slowest) = (sim.cache(1 + agent % 4), Duration::ZERO);
    for _ in 0..100 {
        let start = Instant::now();
        ensure!(!cache.turn(&format!("agent-{agent}")).await?.fell_back(), "agent {agent} fell back");
        slowest = slowest.max(start.elapsed());
        sleep(Duration::from_millis(100)).await;
    }
    Ok(slowest)
}

#[test]
fn no_turn_falls_back_while_a_host_stops_and_etcd_is_slow() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        sim.rest(5).await;
        (1..5).for_each(|host| sim.delay_etcd(host, ETCD_DELAY));

        let turns = try_join_all((0..60).map(|agent| take_turns(&sim, agent)));
        let (slowest, ()) = tokio::try_join!(turns, sim.terminate(0))?;

        println!("the slowest turn took {:?}", slowest.iter().max());
        Ok(())
    });
}
