//! Sessions while owners, holders and the metadata store fail.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Error, Source};
use tensorkeel_cluster::{ClusterOptions, Disk, Members};
use tensorkeel_core::{Name, Namespace, NodeId, SessionId};
use tokio::time::sleep;

use crate::command::tensorkeel;
use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::writer::Writer;

/// Writers on hosts 1 and 2, all of whose sessions host 0 owns.
async fn load_owner(cluster: &Fixture) -> Result<Vec<(String, Writer)>> {
    let mut writers = Vec::new();
    for number in 0..6 {
        let name = cluster.name_owned_by(0, &format!("load-{number}")).await?;
        let writer = Writer::start(&cluster.caches[1 + number % 2], &name).await?;
        writer.advances().await?;
        writers.push((name, writer));
    }
    Ok(writers)
}

async fn nothing_was_lost(cluster: &Fixture, reader: usize, writers: Vec<(String, Writer)>) -> Result<()> {
    for (name, writer) in writers {
        writer.advances().await?;
        let acknowledged = writer.finish().await?;
        assert_eq!(numbers(&cluster.caches[reader].read(&name).await?), acknowledged);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_paused_for_20_s_is_replaced_and_fenced() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let (taken, freed) = (cluster.name_owned_by(0, "taken").await?, cluster.name_owned_by(0, "freed").await?);
    let stale = cluster.caches[0].open(&taken).await?;
    stale.append(blocks(0..3, 64)).await?;
    cluster.caches[0].open(&freed).await?.append(blocks(0..3, 64)).await?;
    cluster.caches[3].read(&taken).await?;
    let writers = load_owner(&cluster).await?;

    cluster.pause(0)?;
    let pause = sleep(Duration::from_secs(20));
    cluster.caches[3].open(&taken).await?;
    cluster.caches[3].free(&freed).await?;
    assert_ne!(cluster.owner_of(NAMESPACE, &taken).await?, 0);
    // These wait in the owner's socket, and are the first things that it sees when it wakes.
    let (patient, old_owner) = (Duration::from_secs(60), cluster.caches[0].clone());
    let late_write = tokio::spawn(async move { stale.with_timeout(patient).append(blocks(3..4, 64)).await });
    let late_read =
        tokio::spawn(
            async move { old_owner.with_timeout(patient).read(&freed).await.map(|view| view.len()) },
        );
    pause.await;
    cluster.resume(0).await?;

    let (late_write, late_read) = (late_write.await?, late_read.await?);
    assert!(matches!(late_write, Err(Error::Moved(_))), "{late_write:?}");
    assert!(matches!(late_read, Err(Error::Miss(_))), "{late_read:?}");
    for cache in &cluster.caches {
        assert_eq!(numbers(&cache.read(&taken).await?), [0, 1, 2]);
    }
    nothing_was_lost(&cluster, 0, writers).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_an_owner_and_then_its_successor_loses_no_append() -> Result<()> {
    let cluster = Fixture::start(6).await?;
    let name = cluster.name_owned_by(0, "agent").await?;
    let map = cluster.clients[0].map().await?;
    let host_of = |node| {
        (0..6).find(|&host| map.members.iter().any(|m| m.id == node && m.name.as_str() == cluster.name(host)))
    };
    let group = map.shards.iter().find(|config| host_of(config.owner) == Some(0)).unwrap();
    let holder = (1..6).find(|&host| group.members().all(|node| host_of(node) != Some(host))).unwrap();
    let writer = Writer::start(&cluster.caches[holder], &name).await?;
    writer.advances().await?;

    cluster.kill(0).await?;
    writer.advances().await?;
    cluster.wait_ready().await?;
    let successor = cluster.owner_of(NAMESPACE, &name).await?;
    cluster.kill(successor).await?;
    writer.advances().await?;

    cluster.restart(0, Disk::Empty).await?;
    nothing_was_lost(&cluster, 0, vec![(name, writer)]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sessions_need_no_metadata_store() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { hosts: 4, ..Default::default() }).await?;
    let writers = load_owner(&cluster).await?;
    for (name, is_killed) in [("while-paused", false), ("while-dead", true)] {
        match is_killed {
            false => cluster.metadata().pause(Members::All)?,
            true => cluster.metadata().kill(Members::All).await?,
        }
        let session = cluster.caches[1].open(name).await?;
        session.append(blocks(0..4, BLOCK_BYTES)).await?;
        assert_eq!(numbers(&session.resolve().await?), [0, 1, 2, 3]);
        let elsewhere = cluster.caches[2].read(name).await?;
        assert_eq!((numbers(&elsewhere), elsewhere.stale()), (vec![0, 1, 2, 3], false));
        cluster.caches[2].move_to(name, &cluster.name(3)).await?;
        cluster.caches[0].free(name).await?;
    }
    nothing_was_lost(&cluster, 3, writers).await
}

#[tokio::test]
async fn with_owner_and_metadata_store_both_gone_local_copies_still_serve() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let name = cluster.name_owned_by(0, "agent").await?;
    let session = cluster.caches[1].open(&name).await?;
    session.append(blocks(0..4, 64)).await?;

    cluster.metadata().pause(Members::All)?;
    cluster.kill(0).await?;

    assert_eq!(numbers(&session.resolve().await?), [0, 1, 2, 3]);
    let copy = cluster.caches[1].read(&name).await?;
    assert_eq!((numbers(&copy), copy.stale()), (vec![0, 1, 2, 3], true));
    let hasty = session.with_timeout(Duration::from_secs(1));
    assert!(matches!(hasty.append(blocks(4..5, 64)).await, Err(Error::Unconfirmed(_))));
    let patient = session.with_timeout(Duration::from_secs(3600));
    assert!(
        matches!(patient.append(blocks(4..5, 64)).await, Err(Error::Unavailable(_))),
        "nor does a later call hang"
    );

    cluster.metadata().resume(Members::All)?;
    eventually("the append can be repeated", async || Ok(hasty.append(blocks(4..5, 64)).await.is_ok()))
        .await?;
    assert_eq!(numbers(&cluster.caches[2].read(&name).await?), [0, 1, 2, 3, 4]);
    Ok(())
}

#[tokio::test]
async fn a_dead_or_silent_holder_gives_a_miss_and_the_session_goes_on() -> Result<()> {
    let cluster = Fixture::without_spares(options(5)).await?;
    for holder in [0, 1] {
        let name = cluster.name_owned_by(4, &format!("agent-{holder}")).await?;
        let session = cluster.caches[holder].open(&name).await?;
        session.append(blocks(0..4, BLOCK_BYTES)).await?;
        cluster.caches[2].read(&name).await?;
        session.append(blocks(4..6, BLOCK_BYTES)).await?;
        match holder {
            0 => cluster.kill(holder).await?,
            _ => cluster.pause(holder)?,
        }

        let session = cluster.caches[3].open(&name).await?;
        let found = session.resolve().await?;

        assert_eq!((numbers(&found), found.missed()), (vec![0, 1, 2, 3], 2));
        session.replace_from(4, blocks(14..16, BLOCK_BYTES)).await?;
        assert_eq!(numbers(&cluster.caches[2].read(&name).await?), [0, 1, 2, 3, 14, 15]);
        cluster.wait_ready().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_miss_is_reported_although_the_directory_cannot_say_who_else_has_the_blocks() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let name = cluster.name_owned_by(3, "agent").await?;
    cluster.caches[0].open(&name).await?.append(blocks(0..4, 64)).await?;
    cluster.kill(0).await?;
    let session = cluster.caches[1].open(&name).await?;

    cluster.metadata().pause(Members::All)?;
    cluster.pause(3)?;

    for _ in 0..3 {
        assert_eq!(session.resolve().await?.missed(), 4);
    }
    Ok(())
}

#[tokio::test]
async fn a_holder_that_was_cut_off_reclaims_what_was_freed_meanwhile() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let names: Vec<_> = (0..24).map(|number| format!("agent-{number}")).collect();
    for name in &names {
        cluster.caches[0].open(name).await?.append(blocks(0..2, 4096)).await?;
    }

    cluster.isolate(0).await?;
    for name in &names {
        cluster.caches[1].free(name).await?;
    }
    assert_ne!(cluster.status(0).await?.used_bytes, 0);
    cluster.heal().await?;

    cluster.nothing_is_left().await
}

#[tokio::test]
async fn a_cluster_that_lost_all_its_memory_reports_misses_and_starts_afresh() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let old = cluster.caches[0].open("agent").await?;
    old.append(blocks(0..4, 64)).await?;
    for host in 0..3 {
        cluster.kill(host).await?;
    }
    tokio::try_join!(
        cluster.restart(0, Disk::Same),
        cluster.restart(1, Disk::Empty),
        cluster.restart(2, Disk::Same)
    )?;
    cluster.wait_ready().await?;

    assert!(matches!(cluster.caches[1].read("agent").await, Err(Error::Miss(_))));
    cluster.caches[0].open("agent").await?.append(blocks(10..14, 64)).await?;
    assert!(matches!(old.append(blocks(4..5, 64)).await, Err(Error::Moved(_))));
    assert_eq!(old.resolve().await?.missed(), 4);
    assert_eq!(numbers(&cluster.caches[2].read("agent").await?), [10, 11, 12, 13]);
    Ok(())
}

#[tokio::test]
async fn losing_a_whole_rack_of_two_strands_no_shard() -> Result<()> {
    // Without racks, any three of five hosts include an owner and one of its backups.
    let racks = ["a", "a", "b", "b", "b"].map(String::from).into();
    let cluster = Fixture::with(ClusterOptions { racks, ..options(5) }).await?;
    let mut names = Vec::new();
    for owner in 0..5 {
        let name = cluster.name_owned_by(owner, "agent").await?;
        cluster.caches[0].open(&name).await?.append(blocks(0..2, 64)).await?;
        names.push(name);
    }
    // Saving compares the holders' records, racks included.
    cluster.clients[0]
        .publish("smol", "1", Source::Buffers(vec![("shard".into(), vec![7; 64].into())]))
        .await?;

    // Paused first, so that no group is mended between one death and the next.
    (2..5).try_for_each(|host| cluster.pause(host))?;
    for host in 2..5 {
        cluster.kill(host).await?;
    }

    for name in names {
        assert_eq!(numbers(&cluster.caches[1].read(&name).await?), [0, 1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_shard_that_lost_its_owner_and_a_backup_says_so_and_serves_once_they_are_back() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let name = cluster.name_owned_by(0, "agent").await?;
    let session = cluster.caches[2].open(&name).await?.with_timeout(Duration::from_secs(3600));
    (0..2).try_for_each(|host| cluster.pause(host))?;
    for host in 0..2 {
        cluster.kill(host).await?;
    }

    for _ in 0..2 {
        let error = session.append(blocks(0..1, 64)).await.unwrap_err().to_string();
        assert!(error.contains("host-0") && error.contains("its owner and a backup are down"), "{error}");
    }

    for host in 0..2 {
        cluster.restart(host, false).await?;
    }
    eventually("it serves", async || Ok(cluster.caches[2].open(&name).await.is_ok())).await
}

#[tokio::test]
async fn a_write_that_is_under_way_when_its_shard_is_lost_is_unconfirmed_and_does_not_run_again() -> Result<()>
{
    // With a long lease the group stays as it is, however busy the machine.
    let cluster = Fixture::with(ClusterOptions { lease: Some(Duration::from_secs(2)), ..options(5) }).await?;
    let namespace = Namespace::new(NAMESPACE)?;
    let slot = |name: &str| SessionId { namespace: namespace.clone(), name: Name::new(name).unwrap() }.slot();
    let map = cluster.clients[0].map().await?;
    let config = map.shards.iter().find(|config| config.covers(slot("agent"))).expect("the map is whole");
    let other = (0..).map(|number| format!("other-{number}")).find(|name| config.covers(slot(name))).unwrap();
    let host_of = |node: NodeId| {
        let member = map.members.iter().find(|member| member.id == node).expect("it is a member");
        (0..5).find(|host| cluster.name(*host) == member.name.as_str()).expect("it is a host")
    };
    let group = Vec::from_iter(config.members().map(host_of));
    let caller = (0..5).find(|host| !group.contains(host)).expect("two hosts are outside");
    let cache = cluster.caches[caller].with_timeout(Duration::from_secs(3600));
    let session = cache.open("agent").await?;

    // They are silent and refuse nothing, so the caller goes on waiting.
    group.iter().try_for_each(|host| cluster.pause(*host))?;
    let forget = async {
        cluster.status(caller).await?;
        let etcd = cluster.metadata().endpoints().join(",");
        for host in group.iter().rev() {
            let forget = ["forget", "--force", &cluster.name(*host), "--etcd-endpoints", &etcd];
            assert!(tensorkeel(&forget).output().await?.status.success());
        }
        anyhow::Ok(())
    };
    let (append, open) = (session.append(blocks(0..1, 64)), cache.open(&other));
    let (appended, opened, forgotten) = tokio::join!(biased; append, open, forget);
    forgotten?;

    for error in [appended.err(), opened.err()] {
        assert!(matches!(error, Some(Error::Unconfirmed(_))), "{error:?}");
    }
    eventually("it is missed", async || Ok(matches!(cache.home(&other).await, Err(Error::Miss(_))))).await?;
    // Nobody can say whether the handle has one block or none.
    let is_in_doubt = async || Ok(matches!(session.resolve().await, Err(Error::Moved(_))));
    eventually("the handle gives no count", is_in_doubt).await
}

#[tokio::test]
async fn one_of_two_hosts_may_die_as_soon_as_the_other_is_ready_after_a_restart() -> Result<()> {
    // With a shorter lease a busy machine could leave an owner alone again.
    let lease = Some(Duration::from_secs(2));
    let cluster = Fixture::with(ClusterOptions { lease, ..options(2) }).await?;
    let generations = async |host: usize| -> Result<Vec<u32>> {
        Ok(cluster.clients[host].map().await?.shards.iter().map(|it| it.token.generation).collect())
    };
    let first = generations(0).await?[0];

    for host in [0, 1, 0, 1] {
        cluster.kill(host).await?;
        eventually("the other goes on alone", async || {
            let shards = cluster.clients[1 - host].map().await?.shards;
            Ok(shards.iter().all(|config| config.backups.is_empty()))
        })
        .await?;
        cluster.restart(host, Disk::Same).await?;
        let shards = cluster.clients[host].map().await?.shards;
        assert!(shards.iter().all(|config| config.backups.len() == 1), "{shards:?}");
    }

    assert!(generations(1).await?.iter().all(|generation| *generation == first));
    Ok(())
}
