//! A planned handover keeps a shard sealed for one call to etcd.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, key, story};
use tokio::time::{Instant, sleep};

/// One such call fits into the second after which a turn falls back, and two do not.
const ETCD_DELAY: Duration = Duration::from_millis(600);

/// Begins turns for ten seconds or more, and returns how long the slowest took.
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

#[test]
fn no_turn_falls_back_whose_shard_gets_a_new_token_within_a_second_and_answers_after_that() {
    story(async || {
        let (sim, hosts) = (Sim::start(Shape::in_memory(5).arg("--lease=2s")).await, Vec::from_iter(0..5));
        sim.rest(5).await;
        sim.harm_links(&hosts, &hosts, LinkFault::Slow(Duration::from_millis(100)));
        (0..5).for_each(|host| sim.delay_etcd(host, ETCD_DELAY / 2));

        let turns = try_join_all((0..60).map(|agent| take_turns(&sim, agent)));
        let stop = async {
            sim.rest(3).await;
            sim.terminate(0).await
        };
        let (slowest, ()) = tokio::try_join!(turns, stop)?;

        println!("the slowest turn took {:?}", slowest.iter().max());
        Ok(())
    });
}

#[test]
fn no_key_is_unknown_while_a_host_stops_and_its_handovers_take_over_a_second() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        for agent in 0..40 {
            sim.cache(1).put(blocks(100 * agent..100 * agent + 2)).await?;
        }
        sim.rest(5).await;
        (1..5).for_each(|host| sim.delay_etcd(host, 3 * ETCD_DELAY));

        let find = async |agent: u64| {
            for _ in 0..50 {
                let keys = [0, 1, 2].map(|place| key(100 * agent + place));
                let found = sim.cache(2 + agent as usize % 3).resolve(&keys).await?;
                ensure!(found.len() == 2 && !found.shed(), "{found:?}, shed: {}", found.shed());
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        tokio::try_join!(try_join_all((0..40).map(find)), sim.terminate(0)).map(drop)
    });
}
