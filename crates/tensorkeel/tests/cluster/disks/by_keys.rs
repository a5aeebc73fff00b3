//! Chains and sessions that are only on the drives, and the keys that lead to them.

use super::*;
use crate::sharing::total;

/// Each host writes to its own drive alone.
fn unstriped(hosts: usize) -> ClusterOptions {
    ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(hosts) }
}

#[tokio::test]
async fn a_prompt_on_disk_does_not_keep_a_dead_host_s_chains_and_forks_listed() -> Result<()> {
    let mut options = unstriped(4);
    options.node_args.push("--forget-lost-after=500ms".into());
    let cluster = Fixture::without_spares(options).await?;
    let (dying, staying) = (&cluster.caches[0], &cluster.caches[1]);
    staying.put(blocks(0..1, 64)).await?;
    staying.put_after(keys(0..1).pop(), blocks(1..2, 64)).await?;
    append(&cluster, 1, "parent", 10..11).await?;
    eventually("the prompt is found", async || Ok(dying.resolve(&keys(0..1)).await?.len() == 1)).await?;
    dying.put_after(keys(0..1).pop(), blocks(2..3, 64)).await?;
    dying.fork("parent", "fork", None).await?.append(blocks(11..12, 64)).await?;
    written(&cluster, 0).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    eventually("the fork is forgotten", async || Ok(staying.sessions().await?.len() == 1)).await?;
    eventually("a chain, a link and a session are left", async || {
        Ok(total(&cluster, |status| status.directory_entries).await? == 3)
    })
    .await?;
    assert_eq!(read(&cluster, 2, "parent").await?, [10]);
    Ok(())
}
