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
