//! No node that answers gives put blocks after their drop or free, and none that is silent makes those fail.
//!
//! A handover or a takeover loses the notices of the frees that it overlaps. These nodes send none at all.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::Cache;
use tensorkeel_protocol::{Safeguard, saving};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, options};

#[tokio::test]
async fn no_holder_gives_dropped_blocks_although_its_notice_is_lost() -> Result<()> {
    let cluster = without_notices(3).await?;
    let beside = cluster.clients[0].cache("beside")?;
    beside.put(blocks(0..2, 64)).await?;
    cluster.caches[0].put(blocks(0..2, 64)).await?;
    eventually("it is copied", async || Ok(found(&cluster.caches[1]).await? == 2)).await?;

    cluster.caches[2].drop_all().await?;

    for cache in &cluster.caches {
        assert_eq!(found(cache).await?, 0);
    }
    assert_eq!(found(&beside).await?, 2);
    Ok(())
}

#[tokio::test]
async fn no_holder_gives_what_was_put_for_a_freed_session_although_its_notice_is_lost() -> Result<()> {
    let cluster = without_notices(3).await?;
    cluster.caches[0].open("agent").await?;
    cluster.caches[0].put_for(NAMESPACE, "agent", blocks(0..2, 64)).await?;
    eventually("it is copied", async || Ok(found(&cluster.caches[1]).await? == 2)).await?;

    cluster.caches[2].free("agent").await?;

    for cache in &cluster.caches {
        assert_eq!(found(cache).await?, 0);
    }
    Ok(())
}

#[tokio::test]
async fn a_holder_that_is_cut_off_and_then_dead_makes_no_free_or_drop_fail() -> Result<()> {
    let cluster = without_notices(4).await?;
    let [here, there, _, away] = &cluster.caches[..] else { unreachable!() };
    here.open("agent").await?;
    here.put_for(NAMESPACE, "agent", blocks(0..2, 64)).await?;
    eventually("it is copied", async || Ok(found(away).await? == 2)).await?;
    // Shorter than it takes to give up on a silent node.
    let hasty = cluster.clients[1].with_timeout(Duration::from_millis(1500)).cache(NAMESPACE)?;

    cluster.isolate(3).await?;

    eventually("it is freed", async || Ok(hasty.free("agent").await.is_ok())).await?;
    eventually("it is dropped", async || Ok(hasty.drop_all().await.is_ok())).await?;
    cluster.kill(3).await?;
    eventually("it is freed again", async || Ok(there.free("agent").await.is_ok())).await?;
    eventually("it is dropped again", async || Ok(there.drop_all().await.is_ok())).await?;
    eventually("it has gone", async || Ok(found(here).await.is_ok_and(|len| len == 0))).await
}

#[tokio::test]
async fn a_drop_that_is_repeated_leaves_nothing_that_was_put_for_its_sessions() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let tokens = cluster.clients[0].cache("tokens")?;
    for number in 0..500 {
        let name = format!("agent-{number}");
        cluster.caches[0].open(&name).await?;
        tokens.put_for(NAMESPACE, &name, blocks(number..number + 1, 64)).await?;
    }

    let mut timeout = Duration::from_millis(5);
    while let Err(error) = cluster.clients[1].with_timeout(timeout).cache(NAMESPACE)?.drop_all().await {
        timeout = timeout.mul_f64(1.1);
        anyhow::ensure!(timeout < Duration::from_secs(60), error);
    }

    eventually("nothing is left", async || {
        let mut left = 0;
        for (key, _) in blocks(0..500, 64) {
            left += tokens.resolve(&[key]).await?.len();
        }
        Ok(left == 0)
    })
    .await
}

async fn without_notices(hosts: usize) -> Result<Fixture> {
    let mut options = options(hosts);
    options.node_env.push((saving::Safeguard::VARIABLE.into(), format!("{:?}", Safeguard::AnnounceFree)));
    Fixture::without_spares(options).await
}

async fn found(cache: &Cache) -> Result<u32> {
    Ok(cache.resolve(&Vec::from_iter(blocks(0..2, 64).into_iter().map(|(key, _)| key))).await?.len())
}
