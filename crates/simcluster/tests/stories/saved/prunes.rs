//! A prune takes silence for no answer.

use tensorkeel_client::{Claims, Name};
use tokio::time::Instant;

use super::*;

async fn prune(sim: &Sim, host: usize) -> Result<Vec<String>> {
    let deleted = sim.client(host).with_timeout(TIMEOUT).prune(MODEL, 1.try_into()?).await?;
    Ok(deleted.iter().map(ToString::to_string).collect())
}

#[test]
fn a_version_that_no_host_shows_is_not_among_those_that_are_kept() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (holders, others) = publish(&sim, 0, "0", "zero").await?;
        sim.kill(others[0]);
        prune(&sim, 0).await?;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        holders.iter().try_for_each(|&host| fs::remove_file(&files_with(&sim, host, "two")[0]))?;

        assert!(prune(&sim, 0).await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_silent_node_keeps_the_versions_that_it_may_have_opened_and_no_others() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (_, others) = publish(&sim, 0, "1", "one").await?;
        let first = sim.client(others[0]).weights(MODEL, "1").await?;
        publish(&sim, 0, "2", "one").await?;
        sim.pause(others[0]);
        assert!(prune(&sim, 0).await?.is_empty());
        publish(&sim, 0, "3", "one").await?;
        publish(&sim, 0, "4", "one").await?;
        assert_eq!(prune(&sim, 0).await?, ["3"]);

        sim.resume(others[0]);
        drop(first);
        let _second = sim.client(others[0]).with_timeout(TIMEOUT).weights(MODEL, "4").await?;
        sim.rest(3).await;
        sim.pause(others[0]);
        publish(&sim, 0, "5", "one").await?;
        assert!(prune(&sim, 0).await?.is_empty());

        sim.resume(others[0]);
        sim.rest(3).await;
        assert_eq!(prune(&sim, 0).await?, ["1", "2"]);
        Ok(())
    });
}

#[test]
fn a_version_stays_while_an_engine_has_it_open_from_its_nodes_last_life() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        let open = sim.client(2).weights(MODEL, "1").await?;

        for _ in 0..2 {
            sim.restart(2);
            sim.ready().await?;
            assert!(prune(&sim, 0).await?.is_empty());
        }

        drop(open);
        sim.rest(1).await;
        assert_eq!(prune(&sim, 0).await?, ["1"]);
        Ok(())
    });
}

#[test]
fn a_version_that_an_engine_has_copied_stays_through_its_nodes_restarts() {
    story(async || {
        let (sim, claims) = (Sim::start(Shape::in_memory(3)).await, Claims::default());
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        claims.claim(&sim.client(2).weights(MODEL, "1").await?).await?;

        for _ in 0..3 {
            assert!(prune(&sim, 0).await?.is_empty());
            sim.restart(2);
            sim.ready().await?;
        }

        drop(claims);
        sim.rest(1).await;
        assert_eq!(prune(&sim, 0).await?, ["1"]);
        Ok(())
    });
}

#[test]
fn a_withdrawal_that_has_failed_does_not_end_a_later_rollout() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let nodes = [Name::new(&sim.name(2))?];
        publish(&sim, 2, "1", "one").await?;
        publish(&sim, 2, "2", "two").await?;
        sim.client(1).declare(MODEL, "1", None, &nodes).await?;
        sim.client(0).locate(MODEL, "1").await?;
        sim.delay_etcd(0, Duration::from_millis(300));
        let hasty = sim.client(0).with_timeout(Duration::from_secs(2));
        let stall = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            sim.pause(0);
        };
        assert!(futures::join!(hasty.withdraw(MODEL, "1", &nodes), stall).0.is_err());

        sim.client(1).declare(MODEL, "1", None, &nodes).await?;
        sim.resume(0);
        sim.rest(5).await;

        assert!(prune(&sim, 1).await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_rollout_keeps_its_age_through_a_restart() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let nodes = [Name::new(&sim.name(2))?];
        for version in ["1", "2"] {
            sim.rest(60).await;
            publish(&sim, 0, version, version).await?;
            sim.client(0).declare(MODEL, version, None, &nodes).await?;
        }
        sim.restart(2);
        sim.ready().await?;

        let old = sim.client(0).versions_declared_for(MODEL, &nodes, Duration::from_secs(50)).await?;

        assert_eq!(old, ["1".parse()?].into());
        Ok(())
    });
}

/// The time is virtual.
#[test]
fn all_steps_share_the_timeout() {
    story(async || {
        let (sim, timeout) = (Sim::start(Shape::in_memory(2)).await, Duration::from_millis(2500));
        for version in 0..8 {
            publish(&sim, 0, &version.to_string(), "bytes").await?;
        }
        sim.delay_etcd(0, Duration::from_millis(300));
        let began = Instant::now();

        let outcome = sim.client(0).with_timeout(timeout).prune(MODEL, 1.try_into()?).await;

        assert!(outcome.is_err() && began.elapsed() < timeout + Duration::from_millis(100));
        Ok(())
    });
}

#[test]
fn a_node_that_was_back_for_a_moment_keeps_what_it_may_have_opened() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish(&sim, 0, "0", "bytes").await?;
        drop(sim.client(3).weights(MODEL, "0").await?);
        sim.isolate(3);
        prune(&sim, 0).await?;
        publish(&sim, 0, "1", "bytes").await?;

        // The node that prunes never hears of it.
        sim.heal();
        sim.partition(&[0], &[3]);
        let _open = sim.client(3).with_timeout(TIMEOUT).weights(MODEL, "1").await?;
        sim.isolate(3);
        publish(&sim, 0, "2", "bytes").await?;

        assert_eq!(prune(&sim, 0).await?, [""; 0]);
        Ok(())
    });
}

#[test]
fn any_node_prunes_what_was_saved_after_another_had_missed_a_host() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.lose_power(3);
        publish(&sim, 0, "0", "bytes").await?;
        prune(&sim, 0).await?;
        for version in ["1", "2"] {
            publish(&sim, 0, version, "bytes").await?;
        }

        assert_eq!(prune(&sim, 1).await?, ["1"]);
        Ok(())
    });
}

#[test]
fn two_sets_of_claims_that_share_a_connection_keep_their_own_versions() {
    story(async || {
        let (sim, first, second) =
            (Sim::start(Shape::in_memory(3)).await, Claims::default(), Claims::default());
        for version in ["1", "2", "3"] {
            publish(&sim, 0, version, version).await?;
        }
        let engine = sim.client(2);
        // No further connection can be made.
        fs::remove_file("/run/host-2")?;
        first.claim(&engine.weights(MODEL, "1").await?).await?;
        second.claim(&engine.weights(MODEL, "2").await?).await?;
        sim.rest(1).await;
        assert!(prune(&sim, 0).await?.is_empty());

        drop(second);
        sim.rest(1).await;
        assert_eq!(prune(&sim, 0).await?, ["2"]);
        Ok(())
    });
}

/// Version 0 is superseded, and a prune has spared it for the dead host 3. The host that is returned has denied using it.
async fn with_a_spared_version() -> Result<(Sim, usize)> {
    let sim = Sim::start(Shape::in_memory(5)).await;
    sim.lose_power(3);
    for version in ["0", "1"] {
        publish(&sim, 0, version, version).await?;
    }
    let late = sim.add_host().await?;
    sim.host_ready(late).await?;
    assert_eq!(load(&sim, late, "1").await?, "1");
    assert_eq!(prune(&sim, 0).await?, [""; 0]);
    sim.rest(1).await;
    Ok((sim, late))
}

async fn prune_without(sim: &Sim, late: usize) -> Result<Vec<String>> {
    sim.isolate(late);
    sim.forget(3).await?;
    prune(sim, 0).await
}

#[test]
fn a_host_that_falls_silent_later_does_not_keep_what_it_has_disclaimed() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        assert_eq!(load(&sim, late, "1").await?, "1");

        assert_eq!(prune_without(&sim, late).await?, ["0"]);
        Ok(())
    });
}

async fn keeps_what_it_opens(sim: &Sim, late: usize) -> Result<()> {
    let _open = sim.client(late).with_timeout(TIMEOUT).weights(MODEL, "0").await?;
    assert_eq!(prune_without(sim, late).await?, [""; 0]);
    Ok(())
}

#[test]
fn a_host_keeps_what_it_opens_after_it_has_disclaimed_that() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        keeps_what_it_opens(&sim, late).await
    });
}

#[test]
fn a_host_keeps_what_it_has_disclaimed_and_then_publishes_again_and_opens() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        publish(&sim, late, "0", "0").await?;
        keeps_what_it_opens(&sim, late).await
    });
}

#[test]
fn a_host_keeps_what_it_opens_although_its_former_life_has_disclaimed_that() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        sim.restart(late);
        sim.host_ready(late).await?;
        keeps_what_it_opens(&sim, late).await
    });
}

#[test]
fn a_host_does_not_disclaim_what_it_can_open_without_etcd() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        assert_eq!(load(&sim, late, "0").await?, "0");
        sim.rest(1).await;
        assert_eq!(prune(&sim, 0).await?, [""; 0]);
        sim.rest(1).await;

        assert_eq!(prune_without(&sim, late).await?, [""; 0]);
        assert_eq!(load(&sim, late, "0").await?, "0");
        Ok(())
    });
}

#[test]
fn a_host_that_becomes_a_holder_of_what_it_has_disclaimed_opens_that_without_etcd() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--repair-after=30s")).await;
        let (holders, others) = publish(&sim, 0, "0", "zero").await?;
        publish(&sim, 0, "1", "one").await?;
        let (dead, heir) = (*holders.iter().find(|&&host| host != 0).unwrap(), others[0]);
        // It forgets what it may have published.
        sim.restart(heir);
        sim.ready().await?;
        sim.kill(dead);
        assert_eq!(prune(&sim, 0).await?, [""; 0]);
        sim.rest(90).await;
        assert!(!files_with(&sim, heir, "zero").is_empty());

        sim.etcd().pause();
        assert_eq!(load(&sim, heir, "0").await?, "zero");
        Ok(())
    });
}

#[test]
fn a_host_that_publishes_again_what_it_has_disclaimed_opens_that_without_etcd() {
    story(async || {
        let (sim, late) = with_a_spared_version().await?;
        publish(&sim, late, "0", "0").await?;

        sim.etcd().pause();
        assert_eq!(load(&sim, late, "0").await?, "0");
        Ok(())
    });
}
