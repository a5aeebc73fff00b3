//! Sessions on the drives.

use tensorkeel_simcluster::{DriveFault, Shape, Sim, blocks, story};

#[test]
fn a_session_outlasts_its_home_and_then_a_second_host() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5).small_chunks()).await;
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
        let sim = Sim::start(Shape::with_drives(4).small_chunks()).await;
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
        let sim = Sim::start(Shape::with_drives(5).small_chunks()).await;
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
        let sim = Sim::start(Shape::with_drives(5).small_chunks()).await;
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

#[test]
fn a_transient_host_without_drives_writes_to_those_of_the_others() {
    story(async || {
        let sim =
            Sim::start(Shape { other_disk_bytes: [(4, 0)].into(), ..Shape::with_drives(5).small_chunks() })
                .await;
        sim.terminate(4).await?;
        sim.add_arg(4, "--transient");
        sim.restart(4);
        sim.ready().await?;
        sim.cache(4).open("agent").await?.append(blocks(0..100)).await?;

        futures::future::try_join_all((0..5).map(|host| sim.terminate(host))).await?;
        (0..5).for_each(|host| sim.restart(host));
        sim.ready().await?;

        assert_eq!(sim.cache(1).read("agent").await?.len(), 100);
        Ok(())
    });
}

/// Sessions that began on all hosts get a state on the last, whose signal comes a second after the others'.
async fn a_stop_keeps_the_states_of_the_last_host(is_transient: bool) -> anyhow::Result<()> {
    let sim = Sim::start(Shape::with_drives(7)).await;
    if is_transient {
        sim.terminate(6).await?;
        sim.add_arg(6, "--transient");
        sim.restart(6);
        sim.ready().await?;
    }
    sim.rest(3).await;
    for number in 0..7 {
        let name = number.to_string();
        sim.cache(number as usize).open(&name).await?.append(blocks(number..number + 1)).await?;
        let turn = sim.cache(6).turn(&name).await?;
        turn.resolve(&[tensorkeel_simcluster::key(number)][..]).await?;
        turn.with_state(1).append(1, blocks(100 + 2 * number..102 + 2 * number)).await?;
    }
    sim.rest(5).await;

    let stop = async |host| {
        sim.rest((host == 6).into()).await;
        sim.terminate(host).await
    };
    futures::future::try_join_all((0..7).map(stop)).await?;
    (0..7).for_each(|host| sim.restart(host));
    sim.ready().await?;

    for number in 0..7 {
        assert_eq!(sim.cache(1).read(&number.to_string()).await?.len(), 3);
    }
    Ok(())
}

#[test]
fn a_stop_of_the_cluster_waits_for_writes_to_other_groups() {
    story(async || a_stop_keeps_the_states_of_the_last_host(false).await);
}

#[test]
fn a_stop_of_the_cluster_has_a_transient_host_write_before_its_own_signal() {
    story(async || a_stop_keeps_the_states_of_the_last_host(true).await);
}

#[test]
fn a_drive_that_fails_while_nobody_uses_it_is_made_up_for() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5).small_chunks()).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;
        sim.flush_memory().await?;
        sim.rest(200).await;
        let mut holders = Vec::new();
        for host in 0..5 {
            holders.extend((sim.client(host).status().await?.disk.fragments > 0).then_some(host));
        }

        sim.set_drive(holders[0], 0, Some(DriveFault::Failed));
        sim.rest(30).await;
        sim.lose_power(holders[1]);
        sim.rest(5).await;

        assert_eq!(sim.cache(holders[2]).read("agent").await?.len(), 100);
        Ok(())
    });
}
