//! Two hosts that cannot reach each other, while both reach the rest.

use anyhow::Result;

use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually, numbers, options};
use crate::writer::Writer;

/// Host 0 owns the session, and is no neighbour of the host that is returned, so no lease notices their link.
async fn far_from_its_owner(cluster: &Fixture) -> Result<(String, usize)> {
    let (map, key) = (cluster.clients[0].map().await?, |host: usize| {
        tensorkeel_core::NodeKey::of(&cluster.clients[host].node())
    });
    let share_a_group = |host| {
        map.shards
            .iter()
            .any(|shard| [0, host].iter().all(|&end| shard.members().any(|node| node.key == key(end))))
    };
    let far = (1..cluster.hosts()).find(|&host| !share_a_group(host)).expect("six hosts have such a pair");
    Ok((cluster.name_owned_by(0, "agent").await?, far))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_goes_on_writing_to_an_owner_that_it_cannot_reach() -> Result<()> {
    let cluster = Fixture::start(6).await?;
    let (name, far) = far_from_its_owner(&cluster).await?;
    let writer = Writer::start(&cluster.caches[far], &name).await?;

    for (sides, one_way) in [([0, far], false), ([0, far], true), ([far, 0], true)] {
        writer.advances().await?;
        cluster.partition(&sides.map(|host| vec![host]), one_way).await?;
        // The first may have been on its way.
        writer.advances().await?;
        writer.advances().await?;
        cluster.heal().await?;
    }

    let acknowledged = writer.finish().await?;
    assert_eq!(numbers(&cluster.caches[0].read(&name).await?), acknowledged);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_outlives_a_pause_of_any_helper() -> Result<()> {
    let cluster = Fixture::start(6).await?;
    let (name, far) = far_from_its_owner(&cluster).await?;
    cluster.partition(&[vec![0], vec![far]], false).await?;
    let writer = Writer::start(&cluster.caches[far], &name).await?;

    for helper in (1..6).filter(|&host| host != far) {
        cluster.pause(helper)?;
        writer.advances().await?;
        writer.advances().await?;
        cluster.resume(helper).await?;
    }
    writer.finish().await.map(drop)
}

#[tokio::test]
async fn blocks_are_fetched_from_a_sole_holder_that_cannot_be_reached() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..8, BLOCK_BYTES)).await?;

    cluster.partition(&[vec![0], vec![1]], false).await?;

    let whole: Vec<_> = (0..8).collect();
    eventually("the blocks come", async || Ok(numbers(&cluster.caches[1].read("agent").await?) == whole))
        .await
}
