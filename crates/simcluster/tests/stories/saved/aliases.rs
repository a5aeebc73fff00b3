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
