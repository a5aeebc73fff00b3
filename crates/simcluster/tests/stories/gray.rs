//! A host that answers badly gives up its shards and its place as a source, and only such a host does.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_core::NodeKey;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, block, blocks, key, story};
use tokio::time::{Instant, sleep, sleep_until};

const SICK: usize = 0;
const OTHERS: [usize; 4] = [1, 2, 3, 4];
const DELAY: Duration = Duration::from_millis(30);

/// Whether `host` is the owner or a backup of any shard.
async fn is_in_a_group(sim: &Sim, host: usize) -> Result<bool> {
    let (map, node) = (sim.client(1).map().await?, NodeKey::of(&sim.client(host).node()));
    Ok(map.shards.iter().flat_map(|shard| shard.members()).any(|it| it.key == node))
}

/// Agents on the healthy hosts put and read blocks for so many `seconds`. Gives the longest turn, unless one has failed.
async fn take_turns(sim: &Sim, phase: u64, seconds: u64) -> Result<Duration> {
    let end = Instant::now() + Duration::from_secs(seconds);
    let agent = async |agent: usize| {
        let (mut outcomes, mut first) = (Vec::new(), (phase * 10 + agent as u64) << 20);
        while Instant::now() < end {
            let (began, numbers) = (Instant::now(), first..first + 256);
            let turn = async {
                sim.cache(OTHERS[agent % 4]).put(numbers.clone().map(|it| block(it, 24)).collect()).await?;
                let view =
                    sim.cache(OTHERS[(agent + 1) % 4]).resolve(&Vec::from_iter(numbers.map(key))).await?;
                ensure!(view.missed() == 0);
                Ok(began.elapsed())
            };
            outcomes.push(turn.await);
            first += 256;
            sleep(Duration::from_millis(500)).await;
        }
        outcomes
    };
    let mut outcomes = join_all((0..8).map(agent)).await.into_iter().flatten();
    outcomes.try_fold(Duration::ZERO, |longest, took| Ok(longest.max(took?)))
}

async fn gives_up_its_shards_until_it_is_well(harm: impl Fn(&Sim)) -> Result<()> {
    let sim = Sim::start(Shape { memory_bytes: 64 << 20, ..Shape::in_memory(5) }).await;
    let calm = take_turns(&sim, 0, 2).await?;

    harm(&sim);
    let mut phase = 1;
    sim.within(Duration::from_secs(300), async || {
        phase += 1;
        drop(take_turns(&sim, phase, 4).await);
        ensure!(!is_in_a_group(&sim, SICK).await?);
        Ok(())
    })
    .await?;
    drop(take_turns(&sim, phase + 1, 10).await);

    let longest = take_turns(&sim, 1, 20).await?;
    assert!(longest < 3 * calm, "{longest:?} against {calm:?}");
    assert!(!is_in_a_group(&sim, SICK).await?);

    sim.heal();
    sim.starve(SICK, Duration::ZERO);
    sim.eventually(async || {
        ensure!(sim.client(SICK).status().await?.owned_shards > 0 && is_in_a_group(&sim, SICK).await?);
        Ok(())
    })
    .await
}

#[test]
fn a_host_that_gets_no_large_packets_gives_up_its_shards() {
    let harm = |sim: &Sim| sim.harm_links(&OTHERS, &[SICK], LinkFault::LosesLargePackets);
    story(async move || gives_up_its_shards_until_it_is_well(harm).await);
}

#[test]
fn a_host_with_a_slow_link_gives_up_its_shards() {
    let harm = |sim: &Sim| sim.harm_links(&[SICK], &OTHERS, LinkFault::Slow(DELAY));
    story(async move || gives_up_its_shards_until_it_is_well(harm).await);
}

#[test]
fn a_starved_host_gives_up_its_shards() {
    story(async || gives_up_its_shards_until_it_is_well(|sim| sim.starve(SICK, 8 * DELAY)).await);
}

#[test]
fn a_host_that_keeps_stalling_gives_up_its_shards_within_seconds() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 64 << 20, ..Shape::in_memory(5) }).await;
        let stalls = async {
            loop {
                sim.pause(SICK);
                sleep(Duration::from_millis(120)).await;
                sim.resume(SICK);
                sleep(Duration::from_millis(210)).await;
            }
        };
        let turns = async {
            take_turns(&sim, 0, 20).await?;
            ensure!(!is_in_a_group(&sim, SICK).await?);
            let longest = take_turns(&sim, 1, 40).await?;
            ensure!(longest < DELAY, "{longest:?}");
            Ok(())
        };
        tokio::select! {
            outcome = turns => outcome,
            never = stalls => never,
        }
    });
}

#[test]
fn a_degraded_host_is_a_source_only_of_what_no_other_has() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--spare-copies=never")).await;
        sim.cache(SICK).open("shared").await?.append(blocks(0..2)).await?;
        sim.cache(SICK).open("alone").await?.append(blocks(1000..1300)).await?;
        sim.cache(1).read("shared").await?;

        sim.harm_links(&[SICK], &OTHERS, LinkFault::Slow(DELAY));
        sim.rest(20).await;

        let began = Instant::now();
        assert_eq!(sim.cache(2).read("shared").await?.len(), 2);
        assert!(began.elapsed() < DELAY);
        assert_eq!(sim.cache(2).read("alone").await?.len(), 300);
        Ok(())
    });
}

async fn nobody_is_marked(harm: impl Fn(&Sim)) -> Result<()> {
    let sim = Sim::start(Shape { memory_bytes: 64 << 20, ..Shape::in_memory(5) }).await;
    harm(&sim);
    for phase in 0..15 {
        drop(take_turns(&sim, phase, 3).await);
        for host in sim.running() {
            let member = sim.catalog().member(&sim.client(host).node()).await?;
            ensure!(member.is_some_and(|it| !it.degraded), "host {host} is marked");
        }
    }
    let seated = try_join_all((0..5).map(|host| is_in_a_group(&sim, host))).await?;
    ensure!(seated == [true; 5]);
    Ok(())
}

#[test]
fn nobody_is_marked_if_all_hosts_are_starved_or_only_one_path_is_slow() {
    story(async || nobody_is_marked(|sim| (0..5).for_each(|host| sim.starve(host, 4 * DELAY))).await);
    story(async || nobody_is_marked(|sim| sim.harm_links(&[SICK], &[4], LinkFault::Slow(DELAY))).await);
}

#[test]
fn transient_hosts_that_have_vanished_do_not_hide_a_degraded_one() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(12)).await;
        for host in 3..12 {
            sim.terminate(host).await?;
            sim.add_arg(host, "--transient");
            sim.restart(host);
            sim.ready().await?;
        }
        (3..12).for_each(|host| sim.kill(host));

        sim.harm_links(&[SICK], &[1, 2], LinkFault::Slow(DELAY));

        sim.eventually(async || {
            ensure!(sim.client(1).map().await?.degraded == [NodeKey::of(&sim.client(SICK).node())]);
            Ok(())
        })
        .await
    });
}

#[test]
fn a_fetch_goes_around_one_path_that_loses_large_packets() {
    story(async || {
        let shape = Shape { memory_bytes: 64 << 20, ..Shape::in_memory(4) };
        let sim = Sim::start(shape.arg("--spare-copies=never")).await;
        sim.cache(0).open("agent").await?.append((0..6).map(|it| block(it, 1 << 20)).collect()).await?;
        sim.rest(5).await;

        sim.harm_links(&[0], &[1], LinkFault::LosesLargePackets);

        assert_eq!(sim.cache(1).read("agent").await?.len(), 6);
        Ok(())
    });
}

/// The share of other hosts' turns that take over 50 ms, in each 5 s, while one of 24 pauses for 0.2 s twice a second.
async fn late_bystanders(by_keys: bool) -> Result<Vec<f64>> {
    const HOSTS: u64 = 24;
    const AGENTS: u64 = 96;
    let sim = Sim::start(Shape::with_drives(HOSTS as usize)).await;
    let start = Instant::now();
    let agent = async |agent: u64| {
        let (mut host, first, mut waits) = (agent % HOSTS, agent << 32, Vec::new());
        for count in 0..20 {
            sleep_until(start + Duration::from_millis(1000 * count + 1000 * agent / AGENTS)).await;
            host = if (agent + count).is_multiple_of(10) { (host + 1 + agent % 7) % HOSTS } else { host };
            let (began, cache) = (Instant::now(), sim.cache(host as usize));
            let keys = Vec::from_iter((first..first + 4 * count).map(key));
            let new = Vec::from_iter((0..4).map(|it| block(first + 4 * count + it, 64)));
            if by_keys {
                let prompt = [keys, new.iter().map(|it| it.0.clone()).collect()].concat();
                ensure!(cache.resolve(&prompt).await?.missed() == 4);
                cache.put(new).await?;
            } else {
                let turn = cache.turn(&format!("agent-{agent}")).await?;
                ensure!(turn.resolve(&keys[..]).await?.missed() == 0);
                turn.append(keys.len() as u32, new).await?;
            }
            waits.extend((host != SICK as u64).then_some((count / 5, began.elapsed())));
        }
        Ok(waits)
    };
    let stalls = async {
        loop {
            sleep(Duration::from_millis(300)).await;
            sim.pause(SICK);
            sleep(Duration::from_millis(200)).await;
            sim.resume(SICK);
        }
    };
    let waits = tokio::select! {
        waits = try_join_all((0..AGENTS).map(agent)) => waits?.concat(),
        never = stalls => never,
    };
    let share = |step| {
        let waits = Vec::from_iter(waits.iter().filter(|(it, _)| *it == step));
        waits.iter().filter(|(_, wait)| *wait > Duration::from_millis(50)).count() as f64 / waits.len() as f64
    };
    Ok((0..4).map(share).collect())
}

/// What is left are the turns that leave that host, and need its blocks.
#[test]
fn one_stalling_host_of_24_soon_delays_hardly_any_turns_but_its_own() {
    async fn check(by_keys: bool) -> Result<()> {
        let shares = late_bystanders(by_keys).await?;
        println!("by keys: {by_keys}, {shares:.4?}");
        ensure!(shares[2..].iter().all(|share| *share < 0.005), "{shares:?}");
        Ok(())
    }
    story(async || check(false).await);
    story(async || check(true).await);
}
