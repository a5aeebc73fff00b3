//! Sessions on the drives.

use tensorkeel_simcluster::{Shape, Sim, blocks, story};

#[test]
fn a_session_outlasts_its_home_and_then_a_second_host() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;

        sim.lose_power(0);
        sim.rest(60).await;
        sim.lose_power(1);
        sim.rest(5).await;

        assert_eq!(sim.cache(2).read("agent").await?.len(), 100);
        Ok(())
    });
}

#[test]
fn a_stop_of_the_whole_cluster_keeps_sessions_and_a_free_erases_them() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;

        futures::future::try_join_all((0..4).map(|host| sim.terminate(host))).await?;
        (0..4).for_each(|host| sim.restart(host));
        sim.ready().await?;
        assert_eq!(sim.cache(1).read("agent").await?.len(), 100);
        assert!(!sim.blocks_on_drives(2)?.is_empty() || !sim.blocks_on_drives(3)?.is_empty());

        sim.cache(1).free("agent").await?;
        sim.rest(130).await;
        for host in 0..4 {
            assert_eq!(sim.blocks_on_drives(host)?, [].into());
        }
        Ok(())
    });
}

#[test]
fn a_session_outlasts_the_loss_of_every_drive_in_turn() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;

        for host in 0..5 {
            sim.flush_memory().await?;
            sim.lose_power(host);
            sim.rest(2).await;
            assert_eq!(sim.cache((host + 1) % 5).read("agent").await?.len(), 100);
            sim.wipe_drives(host)?;
            sim.restart(host);
            sim.rest(15).await;
        }
        Ok(())
    });
}

#[test]
fn what_was_freed_while_its_holder_was_away_is_erased_when_that_returns() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..10)).await?;
        sim.rest(5).await;
        let holder = (1..4).find(|&host| sim.blocks_on_drives(host).is_ok_and(|it| !it.is_empty())).unwrap();

        sim.lose_power(holder);
        sim.eventually(async || Ok(sim.cache(0).free("agent").await?)).await?;
        sim.rest(10).await;
        assert_ne!(sim.blocks_on_drives(holder)?, [].into());
        sim.restart(holder);
        sim.rest(120).await;

        assert_eq!(sim.blocks_on_drives(holder)?, [].into());
        Ok(())
    });
}

#[test]
fn a_fork_outlasts_its_parent_and_a_stop_of_the_whole_cluster() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        sim.cache(0).open("parent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;
        sim.cache(0).fork("parent", "child", None).await?;
        sim.cache(0).free("parent").await?;

        futures::future::try_join_all((0..5).map(|host| sim.terminate(host))).await?;
        (0..5).for_each(|host| sim.restart(host));
        sim.rest(120).await;

        assert_eq!(sim.cache(4).read("child").await?.len(), 100);
        Ok(())
    });
}
