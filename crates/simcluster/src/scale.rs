//! What a cluster of some size does while it is idle, and for one death.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;

use crate::{Shape, Sim, Work, blocks};

/// Longer than a round of any periodic job that is due within a minute.
pub const WINDOW: Duration = Duration::from_secs(45);
/// For the first shards to be spread, and the first writes to be looked after.
const SETTLING_S: u64 = 45;
const SESSIONS_A_HOST: u64 = 4;
const BLOCKS: u64 = 4;

/// The work during one [`WINDOW`] at rest, and during the next, at whose start the owner of a shard loses power.
///
/// Each host has the same few sessions and put blocks, whatever the size of the cluster.
pub async fn measure(hosts: usize, node_args: &[&str]) -> Result<[Work; 2]> {
    let shape = node_args.iter().fold(Shape::with_drives(hosts), |shape, flag| shape.arg(flag));
    let sim = &Sim::start(shape).await;
    let fill = async |host: usize| {
        for number in (0..SESSIONS_A_HOST).map(|index| host as u64 * SESSIONS_A_HOST + index) {
            let (name, first) = (format!("agent-{number}"), 2 * number * BLOCKS);
            let store = async || {
                sim.cache(host).open(&name).await?.append_at(0, blocks(first..first + BLOCKS)).await?;
                Ok(sim.cache(host).put(blocks(first + BLOCKS..first + 2 * BLOCKS)).await?)
            };
            sim.eventually(store).await?;
        }
        anyhow::Ok(())
    };
    try_join_all((0..hosts).map(fill)).await?;
    sim.rest(SETTLING_S).await;

    let idle = sim.work_during(tokio::time::sleep(WINDOW)).await;
    let owner = sim.owner_of("agent-0", 0).await?;
    let death = async {
        sim.lose_power(owner);
        tokio::time::sleep(WINDOW).await;
    };
    Ok([idle, sim.work_during(death).await])
}

/// Prints what [`measure`] finds for as many hosts as the run's seed says.
pub(crate) async fn report() -> Result<()> {
    let hosts = tensorkeel_simkernel::seed() as usize;
    let [idle, death] = measure(hosts, &[]).await?;
    let host_seconds = hosts as f64 * WINDOW.as_secs_f64();
    println!(
        "{:24} {:>21} {:>25}",
        format!("{hosts} hosts"),
        "idle, a host a second",
        "one death, beyond that"
    );
    println!("{:24} {:>10} {:>10} {:>12} {:>12}", "", "messages", "bytes", "messages", "bytes");
    let row = |kind: &str, idle: [u64; 2], death: [u64; 2]| {
        let [messages, bytes] = idle.map(|count| count as f64 / host_seconds);
        let [more_messages, more_bytes] = [0, 1].map(|at| death[at] as i64 - idle[at] as i64);
        println!("{kind:24} {messages:10.2} {bytes:10.0} {more_messages:12} {more_bytes:12}");
    };
    let pair = |count: crate::Count| [count.messages, count.bytes];
    for (kind, &count) in &death.sent {
        row(kind, pair(idle.sent.get(kind).copied().unwrap_or_default()), pair(count));
    }
    row("all", pair(idle.total()), pair(death.total()));
    row(
        "commits, bytes to drives",
        [idle.commits, idle.disk_written_bytes],
        [death.commits, death.disk_written_bytes],
    );
    row("wake-ups", [idle.wakeups, 0], [death.wakeups, 0]);
    Ok(())
}
