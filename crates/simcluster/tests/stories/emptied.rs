//! A chain of which nothing is left leaves the directory in seconds, whatever is lost on the way.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::random_range;
use tensorkeel_simcluster::{Shape, Sim, block, key, story};
use tokio::time::{sleep, timeout};

use crate::attachments::number_owned_by;
use crate::idle::entries;

async fn until_empty(sim: &Sim) -> Result<()> {
    let is_empty = async || {
        let left = entries(sim).await?;
        ensure!(left == 0, "{left} entries are left");
        Ok(())
    };
    sim.within(Duration::from_secs(30), is_empty).await
}

#[test]
fn a_hint_that_a_partition_has_lost_is_sent_again() {
    story(async || {
        let (sim, [home, owner, reader]) = (Sim::start(Shape::in_memory(5)).await, [0, 1, 2]);
        let number = number_owned_by(&sim, owner).await?;
        sim.cache(home).put(vec![block(number, 1024)]).await?;
        assert_eq!(sim.cache(reader).resolve(&[key(number)]).await?.len(), 1);
        sim.restart(home);
        sim.rest(10).await;
        assert_eq!(entries(&sim).await?, 1);

        sim.partition(&[reader], &[home, owner, 3, 4]);
        sim.cache(owner).set_quota(Some(1)).await?;
        sim.rest(40).await;
        sim.heal();

        until_empty(&sim).await
    });
}

/// Puts and reads paths in a few trees of keys, so that chains branch, move and are evicted.
async fn load(sim: &Sim, host: usize) {
    loop {
        let (tree, mut node) = (random_range(0..40) << 8, 0);
        let path = Vec::from_iter((0..random_range(1..6)).map(|_| {
            node = 2 * node + random_range(1..3);
            tree + node
        }));
        let (cache, patience) = (sim.cache(host), Duration::from_millis(random_range(1..2000)));
        let call = async {
            let found = cache.resolve(&Vec::from_iter(path.iter().copied().map(key))).await?.len() as usize;
            let after = found.checked_sub(1).map(|last| key(path[last]));
            cache
                .put_after(after, path[found..].iter().map(|it| block(*it, 16 << 10)).collect::<Vec<_>>())
                .await
        };
        drop(timeout(patience, call).await);
        sleep(Duration::from_millis(100)).await;
    }
}

async fn fault(sim: &Sim) {
    let host = random_range(0..4);
    match random_range(0..4) {
        0 => sim.restart(host),
        1 => sim.pause(host),
        2 => sim.isolate(host),
        _ => sim.partition(&[host], &[(host + 1) % 4]),
    }
    sleep(Duration::from_millis(random_range(100..4000))).await;
    sim.resume(host);
    sim.heal();
}

#[test]
fn no_chain_stays_listed_after_faults_and_the_eviction_of_everything() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.cache(0).set_quota(Some(512 << 10)).await?;
        let max_stall = Duration::from_millis(100 * random_range(0..4));
        let faults = async {
            for _ in 0..6 {
                (0..4).for_each(|host| sim.starve(host, max_stall));
                fault(&sim).await;
            }
        };
        tokio::select! {
            _ = futures::future::join_all((0..16).map(|host| load(&sim, host % 4))) => {}
            () = faults => {}
        }
        sim.eventually(async || Ok(sim.cache(0).set_quota(Some(1)).await?)).await?;
        fault(&sim).await;
        (0..4).for_each(|host| sim.starve(host, Duration::ZERO));
        sim.ready().await?;
        sim.rest(10).await;
        sim.flush_memory().await?;

        until_empty(&sim).await
    });
}
