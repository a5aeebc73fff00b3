//! Pins and lifetimes, while hosts stop and calls come late.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::Retention;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, key, story};
use tokio::time::{Instant, sleep_until, timeout};

const LIFETIME: Duration = Duration::from_secs(120);

async fn retentions(sim: &Sim) -> Result<Vec<Retention>> {
    Ok(sim.cache(2).sessions().await?.iter().map(|it| it.retention).collect())
}

/// Uses a session on host 0 shortly before its lifetime ends, and restarts that host once it has `left`.
async fn a_use_counts_after(left: impl AsyncFn(&Sim) -> Result<()>) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(4)).await;
    let session = sim.cache(0).open("agent").await?;
    session.append(blocks(0..2)).await?;
    sim.cache(0).retain("agent", Retention::WhileUsed(LIFETIME)).await?;
    sim.rest(100).await;
    let used = Instant::now();
    session.resolve().await?;

    left(&sim).await?;
    sim.restart(0);

    sleep_until(used + LIFETIME - Duration::from_secs(1)).await;
    assert_eq!(retentions(&sim).await?, [Retention::WhileUsed(LIFETIME)]);
    sim.rest(100).await;
    assert_eq!(retentions(&sim).await?, []);
    Ok(())
}

#[test]
fn a_use_outlasts_the_stop_of_its_host() {
    story(async || a_use_counts_after(async |sim| sim.terminate(0).await).await);
}

#[test]
fn a_use_outlasts_a_host_that_is_killed_as_soon_as_it_is_drained() {
    story(async || a_use_counts_after(async |sim| sim.drain(0).await).await);
}

#[test]
fn a_use_outlasts_a_host_that_is_killed_soon_after_a_move() {
    let moved = async |sim: &Sim| {
        sim.cache(0).move_to("agent", &sim.name(1)).await?;
        sim.rest(2).await;
        Ok(())
    };
    story(async move || a_use_counts_after(moved).await);
}

#[test]
fn a_use_outlasts_a_host_that_is_killed_as_a_move_returns() {
    let moved = async |sim: &Sim| Ok(sim.cache(0).move_to("agent", &sim.name(1)).await?);
    story(async move || a_use_counts_after(moved).await);
}

#[test]
fn a_turn_that_has_fallen_back_counts_as_a_use() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        sim.cache(0).open("agent").await?;
        let home = (sim.owner_of("agent", 0).await? + 1) % 3;
        let cache = sim.cache(home);
        cache.open("agent").await?.append(blocks(0..2)).await?;
        cache.retain("agent", Retention::WhileUsed(LIFETIME)).await?;
        (0..3).for_each(|host| sim.isolate(host));
        sim.rest(100).await;
        let view = cache.turn("agent").await?.resolve(&[key(0), key(1)][..]).await?;
        assert!(view.stale() && view.len() == 2);
        drop(view);
        sim.rest(30).await;
        sim.heal();

        sim.rest(60).await;
        assert_eq!(retentions(&sim).await?, [Retention::WhileUsed(LIFETIME)]);
        Ok(())
    });
}

#[test]
fn a_cancelled_retention_does_not_replace_a_later_one() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let owner = sim.owner_of("agent", 0).await?;
        let [home, late] = [1, 2].map(|it| (owner + it) % 4);
        sim.cache(home).open("agent").await?.append(blocks(0..2)).await?;
        let cache = sim.cache(late);
        cache.retain("agent", Retention::Pinned).await?;

        sim.harm_links(&[late], &[home], LinkFault::Slow(Duration::from_millis(150)));
        let expire = cache.retain("agent", Retention::WhileUsed(LIFETIME));
        assert!(timeout(Duration::from_millis(50), expire).await.is_err());
        sim.cache(home).retain("agent", Retention::Pinned).await?;
        sim.rest(5).await;

        assert_eq!(retentions(&sim).await?, [Retention::Pinned]);
        Ok(())
    });
}

#[test]
fn a_retention_changes_although_the_home_has_restarted() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(3)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..2)).await?;
        try_join_all((0..3).map(|host| sim.terminate(host))).await?;
        (0..3).for_each(|host| sim.restart(host));
        sim.ready().await?;

        let changes = [Retention::Pinned, Retention::Evictable, Retention::WhileUsed(LIFETIME / 20)];
        for (host, retention) in changes.into_iter().enumerate() {
            sim.cache(host).retain("agent", retention).await?;
            assert_eq!(retentions(&sim).await?, [retention]);
        }

        sim.rest(30).await;
        assert_eq!(retentions(&sim).await?, []);
        Ok(())
    });
}

#[test]
fn a_retention_changes_on_a_transient_host_that_has_started_since_the_home_left() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        sim.cache(3).open("agent").await?.append(blocks(0..2)).await?;
        sim.rest(20).await;
        sim.terminate(4).await?;
        sim.kill(3);
        sim.forget(3).await?;
        sim.rest(20).await;
        sim.add_arg(4, "--transient");
        sim.restart(4);
        sim.ready().await?;

        for retention in [Retention::Pinned, Retention::Evictable, Retention::WhileUsed(LIFETIME)] {
            sim.cache(4).retain("agent", retention).await?;
            assert_eq!(retentions(&sim).await?, [retention]);
        }
        Ok(())
    });
}
