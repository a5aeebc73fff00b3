//! Without etcd, an alias is given only if other nodes know of no move.

use super::*;

#[test]
fn an_alias_is_recalled_while_etcd_is_down_unless_it_may_have_moved() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        for alias in ["live", "stable"] {
            sim.client(0).alias(MODEL, alias, Some("1")).await?;
        }
        let _open = sim.client(3).weights(MODEL, "live").await?;
        sim.isolate(3);
        sim.client(0).alias(MODEL, "live", Some("2")).await?;

        assert!(matches!(load(&sim, 3, "live").await, Err(Error::Unavailable(_))));
        assert_eq!(load(&sim, 3, "1").await?, "one");

        sim.etcd().pause();
        sim.heal();
        sim.rest(10).await;
        assert!(matches!(load(&sim, 3, "live").await, Err(Error::Unavailable(_))));
        assert_eq!(load(&sim, 3, "stable").await?, "one");
        Ok(())
    });
}

#[test]
fn a_move_that_most_hosts_have_missed_is_not_acknowledged() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        sim.isolate(3);
        sim.isolate(4);
        sim.client(0).alias(MODEL, "live", Some("1")).await?;

        sim.isolate(2);
        for _ in 0..2 {
            let moved = sim.client(0).alias(MODEL, "live", Some("2")).await;
            assert!(matches!(moved, Err(Error::Unconfirmed(_))), "{moved:?}");
            sim.rest(30).await;
        }

        sim.heal();
        sim.rest(10).await;
        sim.client(0).alias(MODEL, "live", Some("2")).await?;
        assert_eq!(load(&sim, 3, "live").await?, "two");
        Ok(())
    });
}

#[test]
fn transient_hosts_that_have_vanished_hold_up_no_alias() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(7)).await;
        for host in 3..7 {
            sim.terminate(host).await?;
            sim.add_arg(host, "--transient");
            sim.restart(host);
            sim.ready().await?;
        }
        (3..7).for_each(|host| sim.kill(host));
        publish(&sim, 0, "1", "one").await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        let _open = sim.client(0).weights(MODEL, "live").await?;

        sim.etcd().pause();
        assert_eq!(load(&sim, 0, "live").await?, "one");
        Ok(())
    });
}

#[test]
fn hosts_that_join_after_a_move_confirm_only_the_aliases_that_have_stayed() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.terminate(3).await?;
        sim.add_arg(3, "--transient");
        sim.restart(3);
        sim.ready().await?;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        for alias in ["live", "stable", "gone"] {
            sim.client(0).alias(MODEL, alias, Some("1")).await?;
        }
        let _open = sim.client(3).weights(MODEL, "live").await?;
        sim.partition(&[3], &[0, 1, 2]);
        sim.client(0).alias(MODEL, "live", Some("2")).await?;
        sim.client(0).alias(MODEL, "gone", None).await?;
        for _ in 0..5 {
            sim.add_host().await?;
        }
        sim.rest(10).await;

        sim.etcd().pause();
        (0..3).for_each(|host| sim.kill(host));
        for alias in ["live", "gone"] {
            let loaded = load(&sim, 3, alias).await;
            assert!(matches!(loaded, Err(Error::Unavailable(_))), "{loaded:?}");
        }
        assert_eq!(load(&sim, 3, "stable").await?, "one");
        Ok(())
    });
}

#[test]
fn hosts_that_join_during_a_cut_do_not_stand_in_for_those_who_miss_a_move() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        sim.isolate(1);
        sim.isolate(2);
        for _ in 0..2 {
            sim.add_host().await?;
        }
        sim.rest(10).await;

        let moved = sim.client(0).alias(MODEL, "live", Some("2")).await;
        assert!(matches!(moved, Err(Error::Unconfirmed(_))), "{moved:?}");

        sim.heal();
        sim.rest(10).await;
        sim.client(0).alias(MODEL, "live", Some("2")).await?;
        Ok(())
    });
}

#[test]
fn an_alias_is_recalled_after_all_other_hosts_have_restarted() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish(&sim, 0, "1", "one").await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        let _open = sim.client(3).weights(MODEL, "live").await?;
        for host in 0..3 {
            sim.terminate(host).await?;
            sim.restart(host);
            sim.ready().await?;
        }
        sim.rest(1).await;

        sim.etcd().pause();
        sim.kill(0);
        assert_eq!(load(&sim, 3, "live").await?, "one");
        Ok(())
    });
}

#[test]
fn hosts_that_have_expired_behind_a_cut_hold_up_a_move_until_they_are_forgotten() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--max-owners=3").arg("--expire-after=20s")).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        for _ in 0..4 {
            sim.add_host().await?;
        }
        sim.ready().await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        (3..7).for_each(|host| sim.isolate(host));
        sim.rest(90).await;
        assert_eq!(sim.catalog().departed().await?.len(), 4);

        let moved = sim.client(0).alias(MODEL, "live", Some("2")).await;
        assert!(matches!(moved, Err(Error::Unconfirmed(_))), "{moved:?}");

        sim.catalog().forget_absent(&tensorkeel_client::Name::new(&sim.name(3))?).await?;
        sim.client(0).alias(MODEL, "live", Some("2")).await?;
        Ok(())
    });
}

#[test]
fn drained_hosts_count_among_those_that_know_of_a_move() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        publish(&sim, 0, "1", "one").await?;
        publish(&sim, 0, "2", "two").await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        for host in [1, 2] {
            sim.drain(host).await?;
        }
        sim.rest(20).await;
        (3..5).for_each(|host| sim.kill(host));
        sim.rest(5).await;

        sim.client(0).alias(MODEL, "live", Some("2")).await?;
        Ok(())
    });
}

#[test]
fn a_death_makes_no_witness_give_up_its_seat() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        publish(&sim, 0, "1", "one").await?;
        sim.client(0).alias(MODEL, "live", Some("1")).await?;
        sim.rest(5).await;
        let juries =
            async || Vec::from_iter(sim.catalog().seats().await.unwrap().into_values().map(|it| it.jury));
        let before = juries().await;
        assert_eq!(before.len(), 5);

        sim.kill(4);
        sim.rest(10).await;

        // Between two seats a host confirms nothing, and etcd may fail just then.
        assert_eq!(juries().await, before);
        Ok(())
    });
}
