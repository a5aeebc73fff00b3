//! What is acknowledged or acted on has been noted by some disk, so that an etcd which forgets it is refused.

use std::fs;
use std::time::Duration;

use futures::future::try_join_all;
use tensorkeel_client::Error;
use tensorkeel_cluster::Disk;

use super::*;

/// Makes the notes of `hosts` fail, or work again.
fn set_failing(cluster: &Fixture, hosts: &[usize], is_failing: bool) -> Result<()> {
    for (&host, name) in hosts.iter().flat_map(|host| [(host, "watermark.note"), (host, "watermark.new")]) {
        let path = cluster.data_dir(host)?.join(name);
        if !is_failing {
            fs::remove_dir(path)?;
            continue;
        }
        // The node may be writing it just now.
        while !path.is_dir() {
            fs::remove_file(&path).ok();
            fs::create_dir(&path).ok();
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_change_on_a_node_whose_disk_fails_is_noted_by_another_which_then_refuses_an_older_etcd()
-> Result<()> {
    let cluster = Fixture::start(3).await?;
    set_failing(&cluster, &[0, 1], true)?;
    publish(&cluster, "1").await?;
    cluster.metadata().snapshot(Members::All).await?;

    // Host 2 holds no weights, so nothing but the question tells it of this.
    cluster.clients[0].alias(MODEL, "latest", Some("1")).await?;

    try_join_all((0..3).map(|host| cluster.kill(host))).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;
    let refusal = cluster.restart(2, Disk::Same).await.expect_err("etcd has lost the alias");
    assert!(refusal.to_string().contains("gone backwards"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn no_change_is_acknowledged_while_no_disk_can_note_it() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    publish(&cluster, "1").await?;
    let (client, name) = (cluster.clients[0].with_timeout(Duration::from_secs(60)), cluster.name(2));
    let source = || Source::Buffers(vec![("shard".into(), weights("2"))]);
    set_failing(&cluster, &[0, 1, 2], true)?;

    let outcomes = tokio::join!(
        client.set_draining(&name, true),
        client.switch_policy("sessions", false),
        client.alias(MODEL, "latest", Some("1")),
        client.publish("other", "1", source())
    );

    for error in [outcomes.0.err(), outcomes.1.err(), outcomes.2.err(), outcomes.3.err()] {
        assert!(matches!(error, Some(Error::Unconfirmed(_))), "{error:?}");
    }
    set_failing(&cluster, &[1], false)?;
    client.publish("other", "1", source()).await?;
    succeed(&cluster, &["drain", &name]).await.map(drop)
}

#[tokio::test]
async fn no_token_is_used_until_some_disk_has_noted_it() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let (client, catalog) = (&cluster.clients[0], cluster.metadata().endpoints());
    let catalog = tensorkeel_catalog::Catalog::connect(&catalog, tensorkeel_catalog::DEFAULT_PREFIX, None)?;
    let dead = tensorkeel_core::NodeKey::of(&cluster.clients[2].node());
    let is_taken_over = async || anyhow::Ok(client.map().await?.shards.iter().all(|it| it.owner.key != dead));
    set_failing(&cluster, &[0, 1, 2], true)?;

    cluster.kill(2).await?;

    eventually("etcd has issued the tokens", async || {
        let update = futures::StreamExt::next(&mut catalog.watch()).await.expect("it never ends");
        Ok(update.shards.iter().all(|config| config.owner.key != dead))
    })
    .await?;
    // If the nodes are slower than this, it passes.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!is_taken_over().await?);
    set_failing(&cluster, &[1], false)?;
    eventually("they are used", is_taken_over).await
}

#[tokio::test]
async fn nodes_that_had_no_part_in_a_publish_do_not_follow_an_etcd_that_has_lost_it() -> Result<()> {
    let cluster = Fixture::start(5).await?;
    cluster.metadata().snapshot(Members::All).await?;
    publish(&cluster, "1").await?;
    let holders = cluster.clients[0].locate(MODEL, "1").await?.holders();
    let holds = |host: usize| holders.contains(&tensorkeel_core::NodeKey::of(&cluster.clients[host].node()));
    let (involved, others): (Vec<_>, Vec<_>) = (0..5).partition(|&host| host == 0 || holds(host));
    // So that no takeover tells the others how far etcd has come.
    cluster.metadata().kill(Members::All).await?;
    involved.iter().try_for_each(|&host| cluster.pause(host))?;

    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;

    for host in others {
        eventually("it refuses etcd", async || {
            let error = cluster.clients[host].locate(MODEL, "1").await.expect_err("etcd has lost it");
            assert!(!matches!(error, Error::Miss(_)), "{error}");
            Ok(error.to_string().contains("gone backwards"))
        })
        .await?;
    }
    Ok(())
}
