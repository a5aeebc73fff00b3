//! Hosts load their parts of a version while it is being published.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::{Error, Progress, Stage, Weights};
use tensorkeel_simcluster::{Shape, Sim, story};
use tokio::sync::Notify;

use crate::deltas::{SHARD_BYTES, assert_step, holders, sent_bytes, source};

/// A shard takes a second over a link.
pub(crate) fn slow(hosts: usize) -> Shape {
    Shape { node_args: vec!["--link-rate".into(), "300000".into()], ..Shape::in_memory(hosts) }
}

async fn expect(sim: &Sim, host: usize, shards: &[&str]) -> Result<Weights> {
    let client = sim.client(host).with_timeout(Duration::from_secs(120));
    let weights = client.open_upcoming_weights("model", "1", Some(shards)).await?;
    client.locate("model", "1").await?;
    assert_step(&weights, 1).await.map(|()| weights)
}

async fn publish(sim: &Sim, after_s: u64, host: usize) -> Result<()> {
    sim.rest(after_s).await;
    let client = sim.client(host).with_timeout(Duration::from_secs(60));
    Ok(client.publish("model", "1", source(&["a", "b"], 1)).await.map(drop)?)
}

#[test]
fn a_publisher_sends_one_copy_for_its_second_holder_and_those_that_wait() {
    story(async || {
        let sim = Sim::start(slow(6)).await;

        futures::try_join!(
            try_join_all([1, 2].map(|host| expect(&sim, host, &["a", "b"]))),
            publish(&sim, 1, 0)
        )?;

        assert!(sent_bytes(&sim, &[0]).await? < 3 * SHARD_BYTES);
        assert!(holders(&sim, 1).await?.0.iter().all(|&host| host < 3));
        (0..3).for_each(|host| sim.lose_power(host));
        (1..3).for_each(|host| sim.restart(host));
        sim.eventually(async || expect(&sim, 3, &["a", "b"]).await).await.map(drop)
    });
}

#[test]
fn what_an_abandoned_publish_has_shown_is_never_opened() {
    story(async || {
        let sim = Sim::start(slow(3)).await;
        let publishes = async {
            let (client, is_due) = (sim.client(0).with_timeout(Duration::from_secs(60)), Notify::new());
            let observer = |it: Progress| _ = (it.stage == Stage::Committing).then(|| is_due.notify_one());
            tokio::select! {
                biased;
                () = is_due.notified() => {}
                _ = client.publish_with("model", "1", source(&["a", "b"], 9), observer) => unreachable!(),
            }
            assert!(matches!(
                sim.client(1).open_upcoming_weights("model", "1", None).await,
                Err(Error::Miss(_))
            ));
            publish(&sim, 5, 0).await
        };

        futures::try_join!(expect(&sim, 1, &["a"]), expect(&sim, 2, &["a", "b"]), publishes).map(drop)
    });
}

#[test]
fn a_publish_ends_well_if_the_host_that_waits_for_it_gives_up_freezes_or_dies() {
    async fn with(fault: fn(&Sim, usize)) -> Result<()> {
        let sim = Sim::start(slow(4)).await;
        let wait = async {
            let wait = tokio::time::timeout(Duration::from_millis(1500), expect(&sim, 1, &["a", "b"]));
            assert!(wait.await.is_err());
            fault(&sim, 1);
            Ok(())
        };

        futures::try_join!(wait, expect(&sim, 2, &["b"]), publish(&sim, 1, 0)).map(drop)
    }
    story(async || with(|_, _| {}).await);
    story(async || with(Sim::pause).await);
    story(async || with(Sim::kill).await);
}

#[test]
fn a_host_that_waits_outlasts_the_first_publishers_host() {
    story(async || {
        let sim = Sim::start(slow(4)).await;
        let publishes = async {
            assert!(tokio::time::timeout(Duration::from_secs(2), publish(&sim, 1, 0)).await.is_err());
            sim.lose_power(0);
            publish(&sim, 1, 3).await
        };

        futures::try_join!(expect(&sim, 1, &["a", "b"]), publishes).map(drop)
    });
}

#[test]
fn a_wait_that_is_cancelled_gives_back_what_it_has_loaded() {
    story(async || {
        let sim = Sim::start(slow(3)).await;
        let (client, is_due) = (sim.client(0).with_timeout(Duration::from_secs(60)), Notify::new());
        let observer = |it: Progress| _ = (it.stage == Stage::Committing).then(|| is_due.notify_one());
        let abandoned = async {
            sim.rest(1).await;
            tokio::select! {
                biased;
                () = is_due.notified() => {}
                _ = client.publish_with("model", "1", source(&["a", "b"], 9), observer) => unreachable!(),
            }
            sim.rest(5).await;
        };
        tokio::select! {
            () = abandoned => {}
            _ = expect(&sim, 1, &["a", "b"]) => unreachable!(),
        }
        sim.rest(15).await;

        let all = (sim.shape().memory_bytes - SHARD_BYTES) as usize;
        let blocks = Vec::from_iter((0..8).map(|it| tensorkeel_simcluster::block(it, all / 8)));
        Ok(sim.cache(1).open("agent").await?.append(blocks).await.map(drop)?)
    });
}
