//! Saved weights among hosts that leave.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Error, Name, Source};
use tensorkeel_core::NodeKey;
use tensorkeel_simcluster::{Shape, Sim, story};

/// The time is virtual. Each departed host that was asked to track a load would cost it half a second.
#[test]
fn hosts_that_have_left_in_any_way_and_are_not_forgotten_delay_no_load() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let versions = Vec::from_iter((0..8).map(|version| version.to_string()));
        for version in &versions {
            let source = Source::Buffers(vec![("shard".into(), version.clone().into())]);
            sim.client(0).publish("model", version, source).await?;
        }
        for way in 0..12 {
            let host = sim.add_host().await?;
            sim.ready().await?;
            match way % 3 {
                0 => sim.drain(host).await?,
                1 => sim.terminate(host).await?,
                _ => {}
            }
            sim.lose_power(host);
            sim.rest(5).await;
        }
        let client = sim.client(sim.add_host().await?);
        sim.ready().await?;

        for version in &versions {
            let weights = client.with_timeout(Duration::from_millis(450)).weights("model", version).await?;
            assert!(*weights.shard("shard").await? == *version.as_bytes());
        }
        Ok(())
    });
}

/// Publishes a version, and returns its holders and the other hosts.
async fn publish(sim: &Sim) -> Result<(Vec<usize>, Vec<usize>)> {
    sim.client(0).publish("model", "1", Source::Buffers(vec![("shard".into(), "bytes".into())])).await?;
    sim.rest(5).await;
    let holders = sim.client(0).locate("model", "1").await?.holders();
    let is_holder = |&host: &usize| holders.contains(&NodeKey::of(&Name::new(&sim.name(host)).unwrap()));
    Ok(sim.running().into_iter().partition(is_holder))
}

async fn until_it_loads(sim: &Sim, host: usize) -> Result<()> {
    sim.eventually(async || {
        ensure!(*sim.client(host).weights("model", "1").await?.shard("shard").await? == *b"bytes");
        Ok(())
    })
    .await
}

async fn assert_out_of_reach(sim: &Sim, host: usize) -> Result<()> {
    assert_eq!(sim.eventually(async || Ok(sim.client(host).lost_versions().await?)).await?, []);
    let load = sim.client(host).with_timeout(Duration::from_secs(20)).weights("model", "1").await;
    assert!(matches!(load.err(), Some(Error::Unavailable(_))));
    Ok(())
}

#[test]
fn holders_that_leave_while_the_only_other_node_has_crashed_do_not_both_end_well() {
    async fn with(shape: Shape) -> Result<()> {
        let sim = Sim::start(shape).await;
        let (holders, others) = publish(&sim).await?;
        sim.kill(others[0]);
        sim.rest(5).await;

        let exits = join_all(holders.iter().map(|&host| sim.terminate(host))).await;

        assert!(exits.into_iter().filter_map(Result::err).any(|it| it.to_string().contains("Status(1)")));
        Ok(())
    }
    story(async || with(Shape::in_memory(3)).await);
    story(async || with(Shape::with_drives(3)).await);
}

#[test]
fn holders_that_leave_hand_over_to_a_crashed_node_that_is_restarted() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (holders, others) = publish(&sim).await?;
        sim.kill(others[0]);
        let restart = async {
            sim.rest(4).await;
            sim.restart(others[0]);
        };

        futures::join!(try_join_all(holders.iter().map(|&host| sim.terminate(host))), restart).0?;

        until_it_loads(&sim, others[0]).await
    });
}

#[test]
fn a_node_that_has_stopped_without_etcd_is_not_taken_for_crashed() {
    async fn with(shape: Shape) -> Result<()> {
        let sim = Sim::start(shape).await;
        let (holders, others) = publish(&sim).await?;
        sim.etcd().kill();

        sim.terminate(others[0]).await?;

        try_join_all(holders.iter().map(|&host| sim.terminate(host))).await.map(drop)
    }
    story(async || with(Shape::in_memory(3)).await);
    story(async || with(Shape::with_drives(3)).await);
}

#[test]
fn a_copy_that_was_handed_over_without_etcd_is_not_lost_while_its_taker_is_silent() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (holders, others) = publish(&sim).await?;
        sim.etcd().kill();
        try_join_all(holders.iter().map(|&host| sim.terminate(host))).await?;
        sim.pause(others[0]);
        sim.restart_etcd();
        try_join_all(holders.iter().map(|&host| sim.forget(host))).await?;
        let newcomer = sim.add_host().await?;

        assert_out_of_reach(&sim, newcomer).await?;

        sim.resume(others[0]);
        until_it_loads(&sim, newcomer).await
    });
}

#[test]
fn after_restores_a_version_is_lost_only_once_the_hosts_that_are_not_back_are_forgotten() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let (holders, others) = publish(&sim).await?;
        // The second backup is taken while the holders are away.
        for _ in 0..2 {
            let backup = tensorkeel_catalog::Backup::decode(&sim.catalog().back_up().await?.encode())?;
            sim.running().into_iter().for_each(|host| sim.kill(host));
            sim.catalog().restore(&backup, 2, 0).await?;
            others.iter().for_each(|&host| sim.restart(host));
            sim.rest(60).await;

            assert_out_of_reach(&sim, others[0]).await?;
        }

        for &host in &holders {
            assert!(sim.catalog().forget_absent(&Name::new(&sim.name(host))?).await?);
        }
        assert_eq!(sim.client(others[0]).lost_versions().await?.len(), 1);
        sim.restart(holders[0]);
        until_it_loads(&sim, others[0]).await
    });
}

#[test]
fn a_rollout_of_some_shards_adds_to_an_earlier_one() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        let (client, nodes) = (sim.client(0), [Name::new(&sim.name(1))?]);
        let shards = ["a", "bb", "cccc"].map(|name| (name.into(), name.into()));
        client.publish("model", "1", Source::Buffers(shards.into())).await?;

        for (shards, total_bytes) in [(Some(["a"]), 1), (Some(["bb"]), 3), (None, 7), (Some(["a"]), 7)] {
            let rollout = client.declare("model", "1", shards.as_ref().map(|it| &it[..]), &nodes).await?;
            assert_eq!(rollout.replicas[0].1.clone()?.total_bytes, total_bytes);
        }
        Ok(())
    });
}
