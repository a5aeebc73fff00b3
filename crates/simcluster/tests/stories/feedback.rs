//! No reaction feeds what it reacts to: a few slow machines cost the others little. `docs/feedback.md` lists the loops.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tensorkeel_core::{NodeId, NodeKey};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, Work, block, story};
use tokio::time::{Instant, sleep_until};

const HOSTS: usize = 24;
const SLOW: [usize; 3] = [0, 1, 2];
const AGENTS: u64 = 84;
const TURN: Duration = Duration::from_secs(1);

/// What the agents on the sound hosts have met with.
#[derive(Debug, Default)]
struct Turns {
    all: Cell<u64>,
    late: Cell<u64>,
    failed: Cell<u64>,
}

/// Each agent takes a turn a second, for so many `seconds`, and changes its host between phases.
async fn agents(sim: &Sim, phase: u64, seconds: u32) -> Turns {
    let (start, turns) = (Instant::now(), Turns::default());
    let agent = async |agent: u64| {
        let cache = sim.cache(SLOW.len() + (agent + phase) as usize % (HOSTS - SLOW.len()));
        for turn in 0..seconds {
            sleep_until(start + TURN * turn + TURN * agent as u32 / AGENTS as u32).await;
            let (began, number) = (Instant::now(), phase << 32 | agent << 16 | u64::from(turn));
            let outcome = async {
                let session = cache.open(&format!("agent-{agent}")).await?;
                session.resolve().await?;
                session.append(vec![block(number, 64)]).await
            };
            let has_failed = outcome.await.is_err();
            turns.all.update(|it| it + 1);
            turns.late.update(|it| it + u64::from(began.elapsed() > Duration::from_millis(50)));
            turns.failed.update(|it| it + u64::from(has_failed));
        }
    };
    join_all((0..AGENTS).map(agent)).await;
    turns
}

async fn take_turns(sim: &Sim, phase: u64, seconds: u32) -> (Work, Turns) {
    let mut turns = Turns::default();
    let work = sim.work_during(async { turns = agents(sim, phase, seconds).await }).await;
    println!("phase {phase}: {turns:?}\n{work}");
    (work, turns)
}

async fn busy_cluster() -> Result<Sim> {
    let sim = Sim::start(Shape::with_drives(HOSTS)).await;
    take_turns(&sim, 0, 5).await;
    take_turns(&sim, 1, 5).await;
    Ok(sim)
}

#[test]
fn hosts_that_are_short_of_packets_cause_no_storm_of_dials() {
    story(async || {
        let sim = busy_cluster().await?;

        // They fall behind for a moment, and could then just keep up.
        SLOW.iter().for_each(|&host| sim.set_packet_time(host, Duration::from_millis(10)));
        let (behind, _) = take_turns(&sim, 1, 2).await;
        SLOW.iter().for_each(|&host| sim.set_packet_time(host, Duration::from_millis(2)));
        let (slow, turns) = take_turns(&sim, 1, 20).await;

        let dials = behind.dials + slow.dials;
        ensure!(dials < 100 * HOSTS as u64, "{dials} dials");
        ensure!([behind, slow].iter().all(|it| !it.sent.contains_key("relayed")), "there was a detour");
        ensure!(turns.failed.get() == 0, "{turns:?}");
        Ok(())
    });
}

#[test]
fn hosts_that_lose_packets_cause_no_storm_of_dials() {
    story(async || {
        let (sim, all) = (busy_cluster().await?, Vec::from_iter(0..HOSTS));

        sim.harm_links(&all, &SLOW, LinkFault::Lossy(0.5));
        take_turns(&sim, 1, 15).await;
        let (work, _) = take_turns(&sim, 1, 20).await;

        ensure!(work.dials < 60 * HOSTS as u64, "{} dials", work.dials);
        Ok(())
    });
}

#[test]
fn a_shards_three_members_are_in_three_racks() {
    story(async || {
        let sim = Sim::start(Shape { racks: 3, ..Shape::in_memory(12) }).await;
        let rack = |node: NodeId| {
            (0..12).find(|&it| NodeKey::of(&sim.client(it).node()) == node.key).map(|it| it % 3)
        };
        sim.eventually(async || {
            let shards = sim.client(0).map().await?.shards;
            ensure!(shards.iter().all(|shard| BTreeSet::from_iter(shard.members().map(rack)).len() == 3));
            Ok(())
        })
        .await
    });
}

#[test]
fn the_drives_add_few_messages_to_a_turn_on_a_shared_prompt_in_a_large_cluster() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(HOSTS).arg("--max-owners=8")).await;
        sim.cache(0).open("prompt").await?.append(vec![block(u64::MAX >> 1, 64)]).await?;
        // A group's first fragments have its holders compare all that they have.
        for host in 0..HOSTS {
            sim.cache(host).open(&sim.name(host)).await?.append(vec![block(!(host as u64), 64)]).await?;
        }
        sim.rest(20).await;
        for agent in 0..AGENTS {
            sim.cache(SLOW.len() + agent as usize % (HOSTS - SLOW.len()))
                .fork("prompt", &format!("agent-{agent}"), None)
                .await?;
        }
        sim.rest(20).await;

        let idle = sim.work_during(sim.rest(6)).await;
        let turns = async { _ = tokio::join!(sim.rest(6), agents(&sim, 0, 1)) };
        let busy = sim.work_during(turns).await;

        let added = busy.sent["Fragments"].messages.saturating_sub(idle.sent["Fragments"].messages);
        println!("{added} messages for {AGENTS} turns");
        ensure!(added < 6 * AGENTS, "{added} messages for {AGENTS} turns");
        Ok(())
    });
}

#[test]
fn links_get_another_helper_soon_after_theirs_is_cut_from_both_ends() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        for number in 0..20 {
            sim.cache(2).open(&format!("agent-{number}")).await?.append(vec![block(number, 1024)]).await?;
        }

        for (helper, numbers) in [(1, 0..10), (3, 10..20)] {
            let rest = Vec::from_iter((0..4).filter(|it| *it != helper));
            sim.heal();
            sim.partition(&rest, &rest);
            sim.rest(5).await;

            for number in numbers {
                let cache = sim.cache(0).with_timeout(Duration::from_secs(1));
                assert_eq!(cache.read(&format!("agent-{number}")).await?.len(), 1);
            }
        }
        Ok(())
    });
}

#[test]
fn links_work_again_soon_after_a_long_partition_has_healed() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        // TCP would next repeat itself after ten seconds.
        sim.partition(&[0], &[1, 2, 3, 4]);
        sim.rest(6).await;

        sim.heal();
        sim.rest(2).await;

        let cache = sim.cache(0).with_timeout(Duration::from_secs(1));
        cache.open("agent").await?.append(vec![block(0, 64)]).await.map(drop).map_err(Into::into)
    });
}
