//! A tenant within its quota loses nothing, and a call that fits the quota succeeds.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Cache, Error};
use tensorkeel_simcluster::{Shape, Sim, block, key, story};

const LEN: u64 = 64 << 10;

async fn start(hosts: usize) -> Sim {
    Sim::start(Shape::in_memory(hosts).arg("--spare-copies=never")).await
}

async fn limit(sim: &Sim, host: usize, blocks: u64) -> Result<Cache> {
    sim.client(host).set_tenant_quotas("acme", Some(blocks * LEN), None).await?;
    sim.rest(3).await;
    Ok(sim.cache(host).for_tenant("acme")?)
}

async fn append(cache: &Cache, session: &str, numbers: Range<u64>) -> Result<(), Error> {
    let blocks = Vec::from_iter(numbers.map(|it| block(it, LEN as usize)));
    cache.open(session).await?.append(blocks).await.map(drop)
}

#[test]
fn appends_at_once_take_no_more_than_their_quota() {
    story(async || {
        let sim = start(1).await;
        let (acme, calm) = (limit(&sim, 0, 16).await?, sim.cache(0).for_tenant("calm")?);
        append(&calm, "idle", 0..64).await?;

        let one = async |at: u64| append(&acme, &at.to_string(), 8 * at..8 * at + 8).await;
        assert!(futures::future::join_all((0..16).map(one)).await.iter().any(Result::is_ok));

        assert_eq!(calm.read("idle").await?.len(), 64);
        Ok(())
    });
}

#[test]
fn a_refused_append_evicts_nothing_on_another_host() {
    story(async || {
        let sim = start(3).await;
        let (acme, other) = (limit(&sim, 0, 48).await?, sim.cache(1).for_tenant("acme")?);
        append(&acme, "idle", 0..12).await?;

        for at in 100..120 {
            assert!(matches!(append(&other, "large", 200..260).await, Err(Error::Full(_))));
            append(&acme, "busy", at..at + 1).await?;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }

        assert_eq!(acme.read("idle").await?.len(), 12);
        Ok(())
    });
}

#[test]
fn a_new_quota_evicts_nothing_for_want_of_an_answer() {
    story(async || {
        let sim = start(4).await;
        for host in 0..2 {
            let acme = sim.cache(host).for_tenant("acme")?;
            append(&acme, &sim.name(host), 0..32).await?;
        }
        sim.partition(&[0], &[1, 2, 3]);
        sim.partition(&[1], &[2, 3]);

        limit(&sim, 0, 80).await?;

        sim.heal();
        sim.ready().await?;
        for host in 0..2 {
            assert_eq!(sim.cache(host).for_tenant("acme")?.read(&sim.name(host)).await?.len(), 32);
        }
        Ok(())
    });
}

#[test]
fn a_share_still_has_room_for_a_refused_turn_after_a_pause() {
    story(async || {
        let sim = start(6).await;
        let acme = limit(&sim, 0, 48).await?;
        _ = append(&acme, "first", 0..9).await;
        sim.rest(60).await;

        Ok(append(&acme, "second", 0..12).await?)
    });
}

#[test]
fn a_resolve_beyond_a_tenants_quota_gives_the_prefix_that_fits() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(1)).await;
        let acme = sim.cache(0).for_tenant("acme")?;
        for at in 0..24u64 {
            acme.put_after(at.checked_sub(1).map(key), vec![block(at, LEN as usize)]).await?;
        }
        sim.rest(10).await;
        sim.flush_memory().await?;
        limit(&sim, 0, 16).await?;

        let found = acme.resolve(&Vec::from_iter((0..24).map(key))).await?.len();

        assert!((8..=16).contains(&found), "{found}");
        Ok(())
    });
}
