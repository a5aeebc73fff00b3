//! A version with no copy left is called lost, and one whose holders are only silent is not.

use serde_json::{Value, json};
use tensorkeel_client::Error;
use tensorkeel_cluster::Disk;

use super::*;
use crate::command::{report, tensorkeel};

/// Every node serves its metrics.
async fn start() -> Result<(LocalCluster, Files, Vec<usize>, usize)> {
    let (cluster, files) =
        (LocalCluster::start(options(5, &["--http=127.0.0.1:0"])).await?, Files::new(0..2));
    files.publish(&cluster.connect(0).await?, "1").await?;
    let holders = files.on_disks(&cluster);
    let other = (0..5).find(|host| !holders.contains(host)).unwrap();
    Ok((cluster, files, holders, other))
}

async fn run(cluster: &LocalCluster, host: usize, args: &[&str]) -> Result<Value> {
    let mut command = tensorkeel(args);
    command.env("TENSORKEEL_ETCD_ENDPOINTS", cluster.metadata().endpoints().join(","));
    report(command.env("TENSORKEEL_SOCKET", cluster.socket(host)?).output().await?)
}

/// Waits until the most that any node but the `dead` reports is so many lost and unreachable versions.
async fn until_counted(cluster: &LocalCluster, dead: &[usize], expected: [u64; 2]) -> Result<()> {
    until("the metrics say so", async || {
        let mut most = [0; 2];
        for host in (0..cluster.hosts()).filter(|host| !dead.contains(host)) {
            let url = cluster.connect(host).await?.status().await?.url.context("it has no address")?;
            let (_, metrics) = crate::web::send(&url.replace("http://", ""), "GET", "/metrics").await?;
            for (most, kind) in most.iter_mut().zip(["lost", "unreachable"]) {
                let name = format!("tensorkeel_weights_{kind}_versions ");
                let value =
                    metrics.lines().find_map(|line| line.strip_prefix(&name)).context(name.clone())?;
                *most = value.parse::<u64>()?.max(*most);
            }
        }
        Ok(most == expected)
    })
    .await
}

async fn assert_lost(cluster: &LocalCluster, host: usize) -> Result<()> {
    let client = cluster.connect(host).await?.with_timeout(TIMEOUT);
    assert!(matches!(client.weights(MODEL, "1").await.err(), Some(Error::Miss(_))));
    let listed = &run(cluster, host, &["models"]).await?["versions"][0];
    assert_eq!([&listed["lost"], &listed["saved"]], [true, false]);
    until("status and the page's data say so", async || {
        Ok(run(cluster, host, &["status"]).await?["lost_versions"] == json!(["org/smol@1"])
            && run(cluster, host, &["explain", "model", MODEL]).await?["versions"][0]["lost"] == true)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_is_out_of_reach_until_its_dead_holders_are_forgotten_and_lost_until_one_returns()
-> Result<()> {
    let (cluster, files, holders, other) = start().await?;
    let client = cluster.connect(other).await?;
    for &host in &holders {
        cluster.kill(host).await?;
    }
    until_counted(&cluster, &holders, [0, 1]).await?;
    let load = client.with_timeout(Duration::from_secs(3)).weights(MODEL, "1").await;
    assert!(matches!(load.err(), Some(Error::Unavailable(_))) && client.lost_versions().await?.is_empty());

    for &host in &holders {
        run(&cluster, other, &["forget", "--force", &cluster.name(host)]).await?;
    }

    assert_lost(&cluster, other).await?;
    until_counted(&cluster, &holders, [1, 0]).await?;

    cluster.restart(holders[0], Disk::Same).await?;
    assert!(client.lost_versions().await?.is_empty());
    assert!(*client.weights(MODEL, "1").await?.shard(&files.0[1].0).await? == files.0[1].1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_whose_holders_are_back_with_empty_disks_is_lost_until_it_is_published_again() -> Result<()>
{
    let (cluster, files, holders, other) = start().await?;
    for &host in &holders {
        cluster.kill(host).await?;
    }
    futures::future::try_join_all(holders.iter().map(|&host| cluster.restart(host, Disk::Empty))).await?;

    assert_lost(&cluster, other).await?;

    let client = cluster.connect(other).await?;
    files.publish(&client, "1").await?;
    assert!(client.lost_versions().await?.is_empty());
    until_counted(&cluster, &[], [0, 0]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_are_counted_although_the_whole_group_of_the_first_shard_is_down() -> Result<()> {
    let cluster = LocalCluster::start(options(6, &["--http=127.0.0.1:0"])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..2));
    files.publish(&client, "1").await?;
    let (map, mut dead) = (client.map().await?, BTreeSet::from_iter(files.on_disks(&cluster)));
    let group = map.members.iter().filter(|member| map.shards[0].members().any(|id| id == member.id));
    dead.extend(group.filter_map(|member| tensorkeel_cluster::host_of(&member.name)));

    futures::future::try_join_all(dead.iter().map(|&host| cluster.kill(host))).await?;

    until_counted(&cluster, &Vec::from_iter(dead), [0, 1]).await
}

#[tokio::test]
async fn status_says_so_if_it_cannot_look_for_lost_versions() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    cluster.metadata().kill(tensorkeel_cluster::Members::All).await?;

    let mut status = tokio::process::Command::new(crate::command::BINARY);
    let output = status.arg("status").env("TENSORKEEL_SOCKET", cluster.socket(0)?).output().await?;

    assert!(output.status.success() && String::from_utf8(output.stdout)?.contains("not checked"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_without_shards_counts_versions_if_no_other_runs() -> Result<()> {
    let cluster = LocalCluster::start(options(3, &["--http=127.0.0.1:0", "--max-owners=3"])).await?;
    Files::new(0..2).publish(&cluster.connect(0).await?, "1").await?;
    cluster.add_host().await?;

    for host in 0..3 {
        cluster.kill(host).await?;
    }

    until_counted(&cluster, &[0, 1, 2], [0, 1]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_cannot_list_its_weights_is_not_safe_to_stop_until_it_can() -> Result<()> {
    let (cluster, files, holders, other) = start().await?;
    let (holder, client) = (holders[0], cluster.connect(other).await?);
    let (name, root) = (cluster.name(holder), cluster.data_dir(holder)?.join("weights-1"));
    for &host in &holders {
        cluster.kill(host).await?;
    }
    run(&cluster, other, &["forget", "--force", &cluster.name(holders[1])]).await?;
    fs::rename(&root, root.with_extension("aside"))?;
    std::os::unix::fs::symlink(&root, &root)?;
    cluster.restart(holder, Disk::Same).await?;

    client.set_draining(&name, true).await?;
    until("only the folder holds up the drain", async || {
        let remains = client.remains(&name).await?;
        assert!(!remains.is_drained());
        Ok(remains.draining && (remains.saved_shards, remains.total()) == (1, 1))
    })
    .await?;

    std::os::unix::fs::symlink(root.with_extension("aside"), root.with_extension("mended"))?;
    fs::rename(root.with_extension("mended"), &root)?;
    until("it is drained", async || Ok(client.remains(&name).await?.is_drained())).await?;
    files.settled(&cluster, "1", &holders).await.map(drop)
}
