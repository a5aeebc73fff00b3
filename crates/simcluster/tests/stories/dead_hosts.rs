//! Hosts that stay dead soon cost the others next to nothing, also if a shard has gone down with them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tensorkeel_core::{NodeId, NodeKey};
use tensorkeel_simcluster::{Shape, Sim, Work, block, key, story};
use tokio::time::{Instant, sleep_until};

const HOSTS: usize = 32;
const AGENTS: u64 = 56;
const PAUSE: Duration = Duration::from_secs(2);
const ROUNDS: u64 = 8;

/// Each agent takes a turn in each round, and changes its host once in a phase.
async fn phase(sim: &Sim, hosts: &[usize], number: u64) -> Result<Work> {
    let start = Instant::now();
    let agent = async |agent: u64| {
        for round in 0..ROUNDS {
            sleep_until(start + PAUSE * round as u32 + PAUSE * agent as u32 / AGENTS as u32).await;
            let (first, len) = (agent << 32, number * ROUNDS + round);
            let host = hosts[(agent + (len + agent) / ROUNDS) as usize % hosts.len()];
            let (turn, mut found) = (sim.cache(host).turn(&format!("agent-{agent}")).await?, 0);
            let mut stream = turn.stream(Vec::from_iter((first..first + len).map(key)));
            while let Some(batch) = stream.next().await? {
                found += batch.len();
            }
            turn.append(found, (found.into()..=len).map(|it| block(first + it, 64)).collect()).await?;
        }
        anyhow::Ok(())
    };
    let mut outcome = Ok(Vec::new());
    let work = sim.work_during(async { outcome = try_join_all((0..AGENTS).map(agent)).await }).await;
    println!("phase {number}:\n{work}");
    outcome.map(|_| work)
}

/// An eighth of the hosts die: the owner of a shard, one of its backups, and some without shards.
async fn calm_and_later(strike: fn(&Sim, usize)) -> Result<[Work; 2]> {
    let sim = Sim::start(Shape::with_drives(HOSTS).arg("--max-owners=12")).await;
    let shards = sim.client(0).map().await?.shards;
    let host_of = |node: NodeId| (0..HOSTS).find(|it| NodeKey::of(&sim.client(*it).node()) == node.key);
    let owners = Vec::from_iter(shards.iter().filter_map(|it| host_of(it.owner)));
    let pair = shards.first().context("there is no shard")?.members().take(2).filter_map(host_of);
    let dead = Vec::from_iter(pair.chain((0..HOSTS).filter(|it| !owners.contains(it))).take(HOSTS / 8));
    let live = Vec::from_iter((0..HOSTS).filter(|it| !dead.contains(it)));
    phase(&sim, &live, 0).await?;
    let calm = phase(&sim, &live, 1).await?;

    dead.iter().for_each(|host| strike(&sim, *host));
    phase(&sim, &live, 2).await?;
    phase(&sim, &live, 3).await?;

    Ok([calm, phase(&sim, &live, 4).await?])
}

async fn falls_to_calm(strike: fn(&Sim, usize)) -> Result<()> {
    let [calm, later] = calm_and_later(strike).await?;
    let [before, after] = [&calm, &later].map(|it| it.total().messages);
    ensure!(after < before * 5 / 4, "{after} messages against {before}");
    let questions = later.sent["Probe"].messages + later.sent["Directory::Locate"].messages;
    ensure!(questions < before / 20, "{questions} questions about the dead, beside {before} messages");
    ensure!(later.dials < calm.dials + 20 * HOSTS as u64, "{} dials against {}", later.dials, calm.dials);
    Ok(())
}

#[test]
fn upkeep_falls_back_after_hosts_are_killed() {
    story(async || falls_to_calm(Sim::kill).await);
}

#[test]
fn upkeep_falls_back_after_hosts_lose_power() {
    story(async || falls_to_calm(Sim::lose_power).await);
}
