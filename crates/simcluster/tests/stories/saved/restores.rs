//! A restored catalog knows neither all files nor all hosts.

use tensorkeel_catalog::Backup;
use tensorkeel_client::{Name, PublishOptions};

use super::*;
use crate::deltas;

async fn restore(sim: &Sim, backup: &Backup, hosts: &[usize]) -> Result<()> {
    sim.running().into_iter().for_each(|host| sim.kill(host));
    sim.catalog().restore(backup, 2, 0).await?;
    hosts.iter().for_each(|&host| sim.restart(host));
    sim.ready().await
}

#[test]
fn a_version_is_not_lost_while_hosts_that_joined_after_the_backup_are_away() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        publish(&sim, 0, "1", "bytes").await?;
        let backup = sim.catalog().back_up().await?;
        let late = [sim.add_host().await?, sim.add_host().await?];
        for host in 0..2 {
            sim.drain(host).await?;
        }
        // What etcd knew of them is lost.
        sim.running().into_iter().for_each(|host| sim.kill(host));
        for host in late {
            sim.forget(host).await?;
        }

        restore(&sim, &backup, &[0, 1]).await?;

        assert!(lost(&sim, 0).await?.is_empty());
        assert!(matches!(load(&sim, 0, "1").await, Err(Error::Unavailable(_))));
        for host in late {
            assert!(sim.catalog().forget_absent(&Name::new(&sim.name(host))?).await?);
        }
        sim.restart(0);
        sim.ready().await?;
        assert_eq!(lost(&sim, 0).await?, ["1"]);
        Ok(())
    });
}

#[test]
fn a_node_that_starts_late_undoes_no_forget() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        let (holders, _) = publish(&sim, 0, "1", "bytes").await?;
        let others = Vec::from_iter((0..5).filter(|host| !holders.contains(host)));
        restore(&sim, &sim.catalog().back_up().await?, &others[..2]).await?;
        for &host in &holders {
            assert!(sim.catalog().forget_absent(&Name::new(&sim.name(host))?).await?);
        }

        sim.restart(others[2]);
        sim.ready().await?;

        assert_eq!(lost(&sim, others[2]).await?, ["1"]);
        Ok(())
    });
}

#[test]
fn files_without_a_record_are_scrubbed() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--scrub-interval=10s")).await;
        let older = sim.catalog().back_up().await?;
        let (holders, _) = publish(&sim, 0, "1", "bytes").await?;
        restore(&sim, &older, &[0, 1, 2, 3]).await?;
        sim.rest(30).await;

        damage(&sim, holders[0], "bytes")?;
        sim.rest(30).await;

        assert!(fs::read(&files_with(&sim, holders[0], "bytes")[0])?.starts_with(b"bytes"));
        Ok(())
    });
}

#[test]
fn files_without_a_record_are_repaired() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--repair-after=8s")).await;
        let older = sim.catalog().back_up().await?;
        let (holders, _) = publish(&sim, 0, "1", "bytes").await?;
        restore(&sim, &older, &[0, 1, 2, 3]).await?;
        sim.rest(30).await;
        assert_eq!(hosts_with(&sim, "bytes"), holders);

        wipe(&sim, &holders[..1]).await?;
        until_on_hosts(&sim, "bytes", 2).await?;
        sim.lose_power(holders[1]);
        until_on_hosts(&sim, "bytes", 2).await
    });
}

#[test]
fn a_version_that_is_recorded_as_a_delta_is_repaired_from_its_whole_shards() {
    async fn with(was_deleted: bool) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(2)).await;
        sim.client(0).publish(MODEL, "0", deltas::source(&["a"], 0)).await?;
        let options = PublishOptions { writer: None, base: Some("0".into()) };
        sim.client(0).publish_as(options, MODEL, "1", deltas::source(&["a"], 1), |_| {}).await?;
        sim.client(0).delete_version(MODEL, "0").await?;
        let backup = sim.catalog().back_up().await?;
        if was_deleted {
            sim.client(0).delete_version(MODEL, "1").await?;
        }
        let late = [sim.add_host().await?, sim.add_host().await?];
        sim.ready().await?;
        for host in 0..2 {
            sim.kill(host);
            fs::remove_dir_all(root(&sim, host))?;
        }
        sim.client(late[0]).with_timeout(TIMEOUT).publish(MODEL, "1", deltas::source(&["a"], 1)).await?;

        restore(&sim, &backup, &[0, 1, 2, 3]).await?;

        for host in late {
            sim.drain(host).await?;
            sim.terminate(host).await?;
        }
        deltas::assert_step(&sim.client(0).with_timeout(TIMEOUT).weights(MODEL, "1").await?, 1).await
    }
    story(async || with(false).await);
    story(async || with(true).await);
}

#[test]
fn no_name_gets_contents_after_a_restore_while_those_that_may_know_it_are_away() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let backup = sim.catalog().back_up().await?;
        let (holders, others) = publish(&sim, 0, "1", "first").await?;
        restore(&sim, &backup, &others).await?;

        let refusal = publish(&sim, others[0], "1", "second").await.unwrap_err();
        assert!(matches!(refusal.downcast()?, Error::Unavailable(_)));

        holders.iter().for_each(|&host| sim.restart(host));
        sim.ready().await?;
        let refusal = publish(&sim, others[0], "1", "second").await.unwrap_err();
        assert!(matches!(refusal.downcast()?, Error::Conflict(_)));
        publish(&sim, others[0], "2", "second").await.map(drop)
    });
}

#[test]
fn a_name_that_every_record_had_archived_keeps_its_meaning_after_a_loss_of_etcd() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        let backup = sim.catalog().back_up().await?;
        for version in ["1", "2", "3"] {
            publish(&sim, 0, version, "first").await?;
            sim.client(0).delete_version(MODEL, version).await?;
        }
        sim.rest(3).await;
        sim.running().into_iter().for_each(|host| sim.kill(host));
        // Another cluster's catalog leaves nothing of this one's.
        let mut foreign = backup.clone();
        foreign.census.cluster = tensorkeel_core::ClusterId::first(7);
        sim.catalog().restore(&foreign, 2, 0).await?;

        restore(&sim, &backup, &[0, 1]).await?;

        let refusal = publish(&sim, 0, "1", "second").await.unwrap_err();
        assert!(matches!(refusal.downcast()?, Error::Conflict(_)));
        publish(&sim, 0, "1", "first").await.map(drop)
    });
}

#[test]
fn a_name_outlasts_a_crash_just_after_its_publish_and_the_loss_of_the_publishers_host() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let backup = sim.catalog().back_up().await?;
        (1..4).for_each(|host| sim.delay_etcd(host, Duration::from_millis(20)));
        publish(&sim, 0, "1", "first").await?;
        (0..4).for_each(|host| sim.lose_power(host));

        restore(&sim, &backup, &[1, 2, 3]).await?;

        let refusal = publish(&sim, 1, "1", "second").await.unwrap_err();
        assert!(matches!(refusal.downcast()?, Error::Conflict(_)));
        Ok(())
    });
}

#[test]
fn an_erasure_names_a_transient_host_that_joined_after_the_backup() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let backup = sim.catalog().back_up().await?;
        let late = sim.add_host().await?;
        sim.terminate(late).await?;
        sim.add_arg(late, "--transient");
        sim.restart(late);
        sim.ready().await?;
        sim.rest(5).await;
        // What etcd knew of it is lost.
        sim.running().into_iter().for_each(|host| sim.kill(host));
        sim.forget(late).await?;

        restore(&sim, &backup, &[0, 1, 2]).await?;

        let name = Name::new(&sim.name(late))?;
        assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, std::slice::from_ref(&name));
        assert_eq!(sim.catalog().absent().await?, []);
        assert!(sim.catalog().forget_absent(&name).await?);
        assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, []);
        Ok(())
    });
}
