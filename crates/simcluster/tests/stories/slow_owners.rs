//! In a large cluster, seats leave the hosts whose callers find them slow, and go to none that is slow too.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_core::NodeKey;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, block, story};
use tokio::time::{Instant, sleep_until};

const HOSTS: usize = 18;
const RACKS: usize = 6;
const SEATS: usize = 6;
const PACE: Duration = Duration::from_millis(125);
/// Too little for a mark as degraded.
const DELAY: Duration = Duration::from_millis(7);

async fn large_cluster() -> Sim {
    Sim::start(Shape { racks: RACKS, ..Shape::in_memory(HOSTS) }.arg(&format!("--max-owners={SEATS}"))).await
}

async fn owners(sim: &Sim) -> Result<BTreeSet<usize>> {
    let shards = sim.client(0).map().await?.shards;
    let is_owner =
        |host: &usize| shards.iter().any(|it| it.owner.key == NodeKey::of(&sim.client(*host).node()));
    Ok((0..HOSTS).filter(is_owner).collect())
}

/// Every host takes turns for so many seconds. Gives each host's longest.
async fn take_turns(sim: &Sim, seconds: u32) -> Result<Vec<Duration>> {
    let start = Instant::now();
    let agent = async |host: usize| {
        let mut longest = Duration::ZERO;
        for count in 0..seconds * 8 {
            sleep_until(start + PACE * count + PACE * host as u32 / HOSTS as u32).await;
            let (began, name) = (Instant::now(), format!("agent-{host}-{}", count % 24));
            sim.cache(host).open(&name).await?.append(vec![block(count.into(), 24)]).await?;
            longest = longest.max(began.elapsed());
        }
        Ok(longest)
    };
    try_join_all((0..HOSTS).map(agent)).await
}

fn delay(sim: &Sim, hosts: &[usize]) {
    sim.harm_links(hosts, &Vec::from_iter(0..HOSTS), LinkFault::Slow(DELAY));
}

#[test]
fn a_slow_rack_loses_its_seat_within_seconds_and_no_slow_host_gets_it() {
    story(async || {
        let sim = large_cluster().await;
        let before = owners(&sim).await?;
        // In each rack, one host is left that is neither slow nor seated.
        let seated = *before.first().expect("there are owners");
        let mut slow = Vec::from_iter((0..HOSTS).filter(|it| it % RACKS == seated % RACKS));
        let wards = |rack| (rack..HOSTS).step_by(RACKS).filter(|it| !before.contains(it));
        slow.extend((0..RACKS).filter(|it| *it != seated % RACKS).take(4).filter_map(|it| wards(it).next()));

        delay(&sim, &slow);
        take_turns(&sim, 10).await?;

        let (longest, after) = (take_turns(&sim, 10).await?, owners(&sim).await?);
        ensure!(after.len() == SEATS && slow.iter().all(|it| !after.contains(it)), "{after:?} and {slow:?}");
        ensure!(before.difference(&after).eq([&seated]), "{before:?} became {after:?}");
        ensure!((0..HOSTS).all(|it| slow.contains(&it) || longest[it] < DELAY), "{longest:?}");
        Ok(())
    });
}

#[test]
fn no_seat_moves_if_all_are_slow_or_for_one_slow_caller_or_one_stall() {
    story(async || {
        let sim = large_cluster().await;
        let before = owners(&sim).await?;
        let (owner, ward) = (*before.last().unwrap(), (0..HOSTS).find(|it| !before.contains(it)).unwrap());

        sim.harm_links(&[owner], &[ward], LinkFault::Slow(15 * DELAY));
        take_turns(&sim, 7).await?;
        sim.heal();
        let stall = async {
            sim.pause(owner);
            tokio::time::sleep(Duration::from_millis(200)).await;
            sim.resume(owner);
        };
        tokio::join!(take_turns(&sim, 5), stall).0?;
        (0..HOSTS).for_each(|host| sim.starve(host, 3 * DELAY));
        take_turns(&sim, 12).await?;

        ensure!(owners(&sim).await? == before);
        Ok(())
    });
}
