//! Hosts that leave for good, with no operator to forget them.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Name, Source};
use tensorkeel_simcluster::{Shape, Sim, blocks, story};

const EXPIRY_S: u64 = 40;

/// The long lease makes an idle cluster quick to simulate.
async fn start(shape: Shape) -> Sim {
    Sim::start(shape.arg("--lease=1s").arg(&format!("--expire-after={EXPIRY_S}s"))).await
}

async fn is_member(sim: &Sim, host: usize) -> Result<bool> {
    Ok(sim.catalog().member(&Name::new(&sim.name(host))?).await?.is_some())
}

async fn until_expired(sim: &Sim, host: usize) -> Result<()> {
    sim.rest(EXPIRY_S).await;
    sim.eventually(async || {
        ensure!(!is_member(sim, host).await?, "host-{host} is still a member");
        Ok(())
    })
    .await
}

async fn publish(sim: &Sim, host: usize, version: &str) -> Result<()> {
    let source = Source::Buffers(vec![("shard".into(), version.to_owned().into())]);
    Ok(sim.client(host).publish("model", version, source).await.map(drop)?)
}

async fn until_it_loads(sim: &Sim, host: usize, version: &str) -> Result<()> {
    sim.eventually(async || {
        let weights = sim.client(host).weights("model", version).await?;
        ensure!(*weights.shard("shard").await? == *version.as_bytes());
        Ok(())
    })
    .await
}

/// Waits until so many of the running hosts have saved weights, and returns those.
async fn until_saved_on(sim: &Sim, count: usize) -> Result<Vec<usize>> {
    sim.eventually(async || {
        let mut holders = Vec::new();
        for host in sim.running() {
            let status = sim.client(host).status().await?;
            ensure!(status.unsettled_shards == 0, "host-{host} is short of a copy");
            holders.extend((status.saved_shards > 0).then_some(host));
        }
        ensure!(holders.len() == count, "{holders:?} have weights");
        Ok(holders)
    })
    .await
}

#[test]
fn a_cluster_whose_every_host_is_replaced_keeps_its_sessions_and_weights_and_no_former_member() {
    story(async || {
        let sim = start(Shape::with_drives(5).arg("--max-owners=3")).await;
        sim.cache(0).open("agent").await?.append(blocks(0..8)).await?;
        publish(&sim, 0, "1").await?;

        for host in 0..5 {
            sim.add_host().await?;
            sim.rest(5).await;
            match host % 2 {
                0 => sim.lose_power(host),
                _ => sim.terminate(host).await?,
            }
            until_expired(&sim, host).await?;
        }

        assert_eq!(sim.catalog().census().await?.map(|it| it.members.len()), Some(5));
        assert_eq!(sim.cache(9).read("agent").await?.len(), 8);
        until_it_loads(&sim, 9, "1").await
    });
}

#[test]
fn a_host_that_expired_while_cut_off_is_refused_and_returns_without_what_was_freed() {
    story(async || {
        let sim = start(Shape::with_drives(5)).await;
        let session = sim.cache(0).open("kept").await?;
        session.append(blocks(0..8)).await?;
        sim.cache(0).open("freed").await?.append(blocks(10..18)).await?;
        publish(&sim, 0, "1").await?;
        sim.rest(5).await;
        let has_freed_blocks = || anyhow::Ok(sim.blocks_on_drives(0)?.last() >= Some(&10));
        assert!(has_freed_blocks()?);

        sim.isolate(0);
        until_expired(&sim, 0).await?;
        sim.cache(1).free("freed").await?;
        sim.heal();
        sim.cut_off_etcd(0);
        assert!(session.append(blocks(8..9)).await.is_err());
        assert!(!sim.client(0).status().await?.ready);

        // Its files become the last.
        for holder in sim.client(1).locate("model", "1").await?.holders() {
            let is_it = |host: &usize| tensorkeel_core::NodeKey::of(&sim.client(*host).node()) == holder;
            sim.running().into_iter().filter(is_it).for_each(|host| sim.pause(host));
        }
        sim.heal();
        sim.rejoin(0).await?;
        until_it_loads(&sim, 0, "1").await?;
        (1..5).for_each(|host| sim.resume(host));
        sim.ready().await?;

        assert_eq!(sim.cache(0).read("kept").await?.len(), 8);
        assert!(sim.cache(0).read("freed").await.is_err());
        sim.eventually(async || {
            ensure!(!has_freed_blocks()?, "its drives still have them");
            Ok(())
        })
        .await
    });
}

#[test]
fn hosts_that_a_shard_needs_never_expire() {
    story(async || {
        let sim = start(Shape::in_memory(7)).await;
        let owner = sim.owner_of("agent", 0).await?;
        sim.cache(owner).open("agent").await?.append(blocks(0..8)).await?;
        let shards = sim.client(0).overview().await?.shards;
        let backups = &shards.iter().find(|it| it.owner == sim.name(owner)).expect("it owns one").backups;
        let (group, others): (Vec<_>, Vec<_>) =
            (0..7).partition(|&it| it == owner || backups.contains(&sim.name(it)));

        group.iter().for_each(|&host| sim.pause(host));
        sim.rest(3 * EXPIRY_S).await;

        for &host in &group {
            assert!(is_member(&sim, host).await?);
            sim.resume(host);
        }
        sim.ready().await?;
        assert_eq!(sim.cache(others[0]).read("agent").await?.len(), 8);
        Ok(())
    });
}

#[test]
fn hosts_that_become_transient_hand_over_all_that_lasts_and_can_then_vanish_together() {
    story(async || {
        let sim = start(Shape::with_drives(7)).await;
        let names = Vec::from_iter((0..14).map(|number| format!("agent-{number}")));
        let write = async |at: usize| {
            let first = 8 * at as u64;
            sim.cache(at % 7).open(&names[at]).await?.append(blocks(first..first + 8)).await
        };
        try_join_all((0..7).map(write)).await?;
        publish(&sim, 0, "1").await?;

        // After a stop of the whole cluster, they come back with their shards.
        try_join_all((0..7).map(|host| sim.terminate(host))).await?;
        (0..3).for_each(|host| sim.add_arg(host, "--transient"));
        (0..7).for_each(|host| sim.restart(host));
        sim.ready().await?;
        try_join_all((7..14).map(write)).await?;
        publish(&sim, 1, "2").await?;
        sim.rest(5).await;
        for host in 0..3 {
            sim.eventually(async || {
                let remains = sim.client(host).remains(&sim.name(host)).await?;
                ensure!(remains.total() == remains.sessions && remains.is_whole, "{remains:?}");
                Ok(())
            })
            .await?;
        }
        sim.rest(10).await;
        let shards = sim.client(3).map().await?.shards;

        (0..3).for_each(|host| sim.lose_power(host));
        sim.rest(10).await;

        assert_eq!(sim.client(3).map().await?.shards, shards);
        for name in &names {
            assert_eq!(sim.cache(3).read(name).await?.len(), 8);
        }
        until_it_loads(&sim, 3, "1").await?;
        until_it_loads(&sim, 3, "2").await
    });
}

#[test]
fn saved_copies_follow_the_largest_setting_up_and_down_and_three_outlast_two_hosts() {
    story(async || {
        let sim = start(Shape::in_memory(6)).await;
        publish(&sim, 0, "1").await?;
        let two = until_saved_on(&sim, 2).await?;
        let demanding = (0..6).find(|host| !two.contains(host)).expect("there are six");

        sim.add_arg(demanding, "--saved-copies=3");
        sim.restart(demanding);
        until_saved_on(&sim, 3).await?;
        two.iter().for_each(|&host| sim.lose_power(host));
        until_saved_on(&sim, 3).await?;

        two.iter().for_each(|&host| sim.restart(host));
        sim.ready().await?;
        sim.terminate(demanding).await?;
        until_expired(&sim, demanding).await?;
        until_saved_on(&sim, 2).await?;
        until_it_loads(&sim, two[0], "1").await
    });
}

#[test]
fn racks_that_restart_one_after_the_other_lose_no_block() {
    story(async || {
        let sim = start(Shape { racks: 3, ..Shape::with_drives(9).arg("--max-owners=6") }).await;
        let name = |number| format!("agent-{number}");
        for number in 0..18 {
            sim.cache(number as usize % 9)
                .open(&name(number))
                .await?
                .append(blocks(8 * number..8 * number + 8))
                .await?;
        }
        publish(&sim, 0, "1").await?;

        for rack in 0..3 {
            let hosts = BTreeSet::from_iter((rack..9).step_by(3));
            try_join_all(hosts.iter().map(|&host| sim.terminate(host))).await?;
            hosts.iter().for_each(|&host| sim.restart(host));
            sim.ready().await?;
        }

        for number in 0..18 {
            assert_eq!(sim.cache(0).read(&name(number)).await?.len(), 8);
        }
        until_it_loads(&sim, 1, "1").await
    });
}

#[test]
fn an_erasure_names_an_expired_host_until_that_returns_or_is_forgotten() {
    story(async || {
        let sim = start(Shape::with_drives(6)).await;
        let names = [4, 5].map(|host| sim.client(host).node());
        for host in [4, 5] {
            sim.lose_power(host);
            until_expired(&sim, host).await?;
        }

        assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, names);

        sim.restart(4);
        sim.ready().await?;
        assert!(sim.catalog().forget_absent(&names[1]).await?);
        assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, []);
        Ok(())
    });
}

async fn expire_more_holders_than_parity() -> Result<(Sim, Vec<usize>, usize)> {
    expire_holders(Shape::with_drives(7), 2, 4).await
}

/// The last holder outlives the replacement of the first, since a group without any running holder stays as it is.
async fn expire_all_holders() -> Result<(Sim, Vec<usize>, usize)> {
    expire_holders(Shape::with_drives(9).arg("--cache-stripe=3+1"), usize::MAX, 8).await
}

/// The home of the session "agent" and its holders, up to `most` in all, fall silent in turn, so that no shard is down, and expire.
async fn expire_holders(shape: Shape, most: usize, apart_s: u64) -> Result<(Sim, Vec<usize>, usize)> {
    let sim = start(shape.arg("--repair-after=60s").arg("--forget-lost-after=5s")).await;
    sim.cache(0).open("agent").await?.append(blocks(0..8)).await?;
    sim.rest(5).await;
    let mut away = vec![0];
    for host in 1..sim.running().len() {
        away.extend((sim.client(host).status().await?.disk.fragments > 0).then_some(host));
    }
    away.truncate(most);
    for &host in &away {
        sim.lose_power(host);
        sim.rest(apart_s).await;
    }
    let other = sim.running()[0];
    for &host in &away {
        until_expired(&sim, host).await?;
    }
    sim.rest(300).await;
    Ok((sim, away, other))
}

#[test]
fn a_session_outlasts_the_expiry_of_more_holders_than_there_is_parity() {
    story(async || {
        let (sim, away, other) = expire_more_holders_than_parity().await?;

        away.iter().for_each(|&host| sim.restart(host));
        sim.ready().await?;
        sim.rest(300).await;

        assert_eq!(sim.cache(other).read("agent").await?.len(), 8);
        Ok(())
    });
}

#[test]
fn a_session_that_needs_expired_holders_is_freed_once_those_are_forgotten() {
    story(async || {
        let (sim, away, other) = expire_more_holders_than_parity().await?;
        assert_eq!(sim.cache(other).sessions().await?.len(), 1);

        for host in away {
            assert!(sim.catalog().forget_absent(&Name::new(&sim.name(host))?).await?);
        }
        sim.rest(600).await;

        assert!(sim.cache(other).sessions().await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_session_outlasts_the_expiry_of_all_its_holders() {
    story(async || {
        let (sim, away, other) = expire_all_holders().await?;

        away.iter().for_each(|&host| sim.restart(host));
        sim.ready().await?;
        sim.rest(300).await;

        assert_eq!(sim.cache(other).read("agent").await?.len(), 8);
        Ok(())
    });
}

#[test]
fn a_session_whose_holders_have_all_expired_is_freed_once_those_are_forgotten() {
    story(async || {
        let (sim, away, other) = expire_all_holders().await?;
        assert_eq!(sim.cache(other).sessions().await?.len(), 1);

        for host in away {
            assert!(sim.catalog().forget_absent(&Name::new(&sim.name(host))?).await?);
        }
        sim.rest(600).await;

        assert!(sim.cache(other).sessions().await?.is_empty());
        Ok(())
    });
}
