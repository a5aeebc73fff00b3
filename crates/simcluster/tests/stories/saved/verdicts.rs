//! A version is lost only if no host can have it, and what any running host has is found.

use tensorkeel_client::{Name, PublishOptions};

use super::*;
use crate::deltas;

#[test]
fn a_shard_that_is_damaged_alike_in_both_copies_is_lost_until_it_is_published_again() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (holders, others) = publish(&sim, 0, "1", "bytes").await?;
        holders.iter().try_for_each(|&host| damage(&sim, host, "bytes"))?;

        assert!(matches!(load(&sim, others[0], "1").await, Err(Error::Miss(_))));
        assert_eq!(lost(&sim, 0).await?, ["1"]);

        publish(&sim, 0, "1", "bytes").await?;
        assert!(lost(&sim, 0).await?.is_empty());
        Ok(())
    });
}

#[test]
fn files_that_vanish_under_a_running_holder_are_made_anew() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (holders, _) = publish(&sim, 0, "1", "bytes").await?;

        fs::remove_dir_all(root(&sim, holders[1]))?;
        sim.rest(20).await;

        assert_eq!(hosts_with(&sim, "bytes").len(), 2);
        Ok(())
    });
}

#[test]
fn a_version_without_holders_is_repaired_unasked_from_another_models_files() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        publish(&sim, 0, "1", "bytes").await?;
        let others = [sim.add_host().await?, sim.add_host().await?];
        sim.ready().await?;
        (0..2).for_each(|host| sim.kill(host));
        let source = Source::Buffers(vec![("shard".into(), "bytes".into())]);
        sim.client(others[0]).with_timeout(TIMEOUT).publish("staging", "1", source).await?;

        wipe(&sim, &[0, 1]).await?;
        sim.rest(60).await;
        sim.client(others[0]).delete_version("staging", "1").await?;
        sim.rest(10).await;

        assert_eq!(load(&sim, 0, "1").await?, "bytes");
        until_on_hosts(&sim, "bytes", 2).await
    });
}

#[test]
fn a_load_finds_the_only_copy_although_no_record_can_list_it() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.add_arg(3, "--transient");
        sim.restart(3);
        sim.ready().await?;
        let (holders, _) = publish(&sim, 0, "1", "bytes").await?;
        sim.rest(5).await;
        sim.etcd().kill();
        futures::future::try_join_all(holders.iter().map(|&host| sim.terminate(host))).await?;
        sim.restart_etcd();
        futures::future::try_join_all(holders.iter().map(|&host| sim.forget(host))).await?;
        sim.rest(10).await;

        assert_eq!(load(&sim, 3, "1").await?, "bytes");
        Ok(())
    });
}

#[test]
fn a_lost_version_is_loaded_from_a_node_that_has_rebuilt_it_in_memory() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        sim.client(0).publish(MODEL, "0", deltas::source(&["a"], 0)).await?;
        let options = PublishOptions { writer: None, base: Some("0".into()) };
        sim.client(0).publish_as(options, MODEL, "1", deltas::source(&["a"], 1), |_| {}).await?;
        let (replica, latecomer) = (sim.add_host().await?, sim.add_host().await?);
        sim.ready().await?;
        for version in ["0", "1"] {
            sim.client(0).declare(MODEL, version, None, &[Name::new(&sim.name(replica))?]).await?;
            sim.rest(5).await;
        }
        wipe(&sim, &[0, 1]).await?;

        let weights = sim.client(latecomer).with_timeout(TIMEOUT).weights(MODEL, "1").await?;

        deltas::assert_step(&weights, 1).await
    });
}
