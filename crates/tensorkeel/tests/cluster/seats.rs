//! A cluster with more members than may own shards. `crates/simcluster` has most of these stories.

use anyhow::Result;
use futures::future::try_join_all;

use crate::fixture::{Fixture, NAMESPACE, eventually, numbers, options};
use crate::writer::Writer;

#[tokio::test]
async fn seats_are_filled_again_while_appends_go_on() -> Result<()> {
    let mut options = options(8);
    options.node_args.push("--max-owners=4".into());
    let cluster = Fixture::with(options).await?;
    let mut running = Vec::from_iter(0..cluster.hosts());
    let owners = async |hosts: &[usize]| -> Result<Vec<usize>> {
        let statuses = try_join_all(hosts.iter().map(|&host| cluster.status(host))).await?;
        Ok(hosts.iter().zip(statuses).filter(|(_, it)| it.owned_shards > 0).map(|(host, _)| *host).collect())
    };
    let home = cluster.owner_of(NAMESPACE, "agent").await? ^ 1;
    let writer = Writer::start(&cluster.caches[home], "agent").await?;

    for is_planned in [false, true] {
        eventually("four hosts own shards", async || Ok(owners(&running).await?.len() == 4)).await?;
        cluster.wait_ready().await?;
        let victim = owners(&running).await?.into_iter().find(|host| *host != home).expect("there are four");
        if is_planned {
            cluster.terminate(victim).await?
        } else {
            cluster.kill(victim).await?
        }
        running.retain(|host| *host != victim);
    }
    eventually("four hosts own shards", async || Ok(owners(&running).await?.len() == 4)).await?;

    let expected = writer.finish().await?;
    assert_eq!(numbers(&cluster.caches[home].read("agent").await?), expected);
    Ok(())
}
