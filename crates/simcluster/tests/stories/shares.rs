//! A tenant within its quota loses nothing, and a call that fits the quota succeeds.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Cache, Error, Retention};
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

#[test]
fn a_rewind_within_a_tenants_quota_cuts_first_and_costs_another_host_nothing() {
    story(async || {
        let sim = start(3).await;
        let other = sim.cache(1).for_tenant("acme")?;
        append(&sim.cache(0).for_tenant("acme")?, "agent", 0..12).await?;
        append(&other, "idle", 100..116).await?;
        let acme = limit(&sim, 0, 32).await?;

        let blocks = Vec::from_iter((20..32).map(|it| block(it, LEN as usize)));
        let rewind = async || match acme.turn("agent").await?.append(0, blocks.clone()).await {
            Err(Error::Unconfirmed(why)) => panic!("it has cut in vain: {why}"),
            outcome => Ok(outcome?),
        };
        sim.eventually(rewind).await?;

        sim.rest(10).await;
        assert_eq!((acme.read("agent").await?.len(), other.read("idle").await?.len()), (12, 16));
        Ok(())
    });
}

#[test]
fn a_large_append_gets_its_room_from_idle_blocks_on_another_host() {
    story(async || {
        let sim = start(3).await;
        for at in 0..32 {
            append(&sim.cache(1).for_tenant("acme")?, &at.to_string(), 100 + at..101 + at).await?;
        }
        let acme = limit(&sim, 0, 32).await?;

        sim.eventually(async || Ok(append(&acme, "agent", 0..28).await?)).await?;

        sim.rest(120).await;
        assert_eq!(acme.read("agent").await?.len(), 28);
        assert!(sim.client(0).tenants().await?[0].memory_bytes <= 32 * LEN);
        Ok(())
    });
}

#[test]
fn standbys_get_only_what_a_tenants_sessions_leave_of_its_quota() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 32 << 20, ..Shape::in_memory(3) }).await;
        let acme = limit(&sim, 0, 192).await?;
        for at in 0..10 {
            sim.eventually(async || Ok(append(&acme, &at.to_string(), 16 * at..16 * at + 16).await?)).await?;
            sim.rest(2).await;
        }
        sim.rest(10).await;

        let held = sim.client(0).tenants().await?[0].memory_bytes;
        assert!((161 * LEN..=192 * LEN).contains(&held), "{held}");
        for at in 0..10 {
            assert_eq!(acme.read(&at.to_string()).await?.len(), 16);
        }
        Ok(())
    });
}

/// A tenant with five eighths of its quota in one session on host 1.
async fn with_a_large_session() -> Result<Sim> {
    let sim =
        Sim::start(Shape { memory_bytes: 32 << 20, ..Shape::in_memory(5) }.arg("--spare-copies=never")).await;
    for at in 0..10 {
        append(&sim.cache(1).for_tenant("acme")?, "agent", 4 * at..4 * at + 4).await?;
    }
    limit(&sim, 0, 64).await?;
    Ok(sim)
}

#[test]
fn a_stop_hands_over_a_session_of_more_than_half_of_its_tenants_quota() {
    story(async || {
        let sim = with_a_large_session().await?;

        sim.terminate(1).await?;

        sim.rest(30).await;
        let acme = limit(&sim, 0, 1000).await?;
        assert_eq!(acme.read("agent").await?.len(), 40);
        Ok(())
    });
}

#[test]
fn such_a_session_has_its_turns_on_any_host() {
    story(async || {
        let sim = with_a_large_session().await?;

        for host in [0, 1, 2] {
            let session = sim.cache(host).for_tenant("acme")?.open("agent").await?;
            assert_eq!(session.resolve().await?.len(), 40);
            sim.rest(20).await;
            assert!(sim.client(0).tenants().await?[0].memory_bytes <= 64 * LEN);
        }
        Ok(())
    });
}

#[test]
fn a_namespaces_quota_binds_its_tenants_together() {
    story(async || {
        let sim = Sim::start(Shape { disk_bytes: 16 << 20, ..Shape::with_drives(1) }).await;
        let elsewhere = sim.client(0).cache("another")?.for_tenant("acme")?;
        limit(&sim, 0, 64).await?;
        append(&elsewhere, "idle", 100..104).await?;
        sim.cache(0).set_quota(Some(8 * LEN)).await?;

        for at in 0..48 {
            let cache = sim.cache(0).for_tenant(["acme", "other"][at as usize % 2])?;
            append(&cache, &at.to_string(), at..at + 1).await?;
        }

        sim.rest(30).await;
        let tenants = sim.client(0).tenants().await?;
        assert!(tenants.iter().map(|it| it.memory_bytes).sum::<u64>() <= (8 + 4) * LEN, "{tenants:?}");
        assert!(tenants.iter().map(|it| it.disk_bytes).sum::<u64>() <= (16 + 5) * LEN, "{tenants:?}");
        assert_eq!(elsewhere.read("idle").await?.len(), 4);
        Ok(())
    });
}

/// Stores sessions of two blocks, a second apart.
async fn store(sim: &Sim, host: impl Fn(u64) -> usize, numbers: Range<u64>) -> Result<()> {
    for at in numbers {
        append(&sim.cache(host(at)).for_tenant("acme")?, &at.to_string(), 2 * at..2 * at + 2).await?;
        sim.rest(1).await;
    }
    Ok(())
}

/// How many of those sessions the drives have whole.
async fn on_drives(sim: &Sim, numbers: Range<u64>) -> Result<u32> {
    sim.flush_memory().await?;
    let mut whole = 0;
    for at in numbers {
        let view = sim.cache(0).for_tenant("acme")?.read(&at.to_string()).await;
        whole += u32::from(view.is_ok_and(|it| it.len() == 2));
    }
    Ok(whole)
}

async fn loses_nothing_just_within_its_disk_quota(fault: impl AsyncFn(&Sim) -> Result<()>) -> Result<()> {
    let sim = Sim::start(Shape::with_drives(5).arg("--cache-stripe=3+1")).await;
    store(&sim, |at| at as usize % 5, 0..40).await?;
    sim.rest(10).await;
    let held = sim.client(0).tenants().await?[0].disk_bytes;
    sim.client(0).set_tenant_quotas("acme", None, Some(held + held / 50)).await?;
    sim.rest(10).await;

    fault(&sim).await?;

    sim.rest(30).await;
    assert_eq!(on_drives(&sim, 0..40).await?, 40);
    Ok(())
}

#[test]
fn fragments_that_a_drain_moves_count_once_against_a_disk_quota() {
    let drain = async |sim: &Sim| {
        sim.drain(4).await?;
        sim.rest(10).await;
        sim.terminate(4).await
    };
    story(async move || loses_nothing_just_within_its_disk_quota(drain).await);
}

#[test]
fn fragments_that_were_made_again_during_a_pause_count_once_against_a_disk_quota() {
    let pauses = async |sim: &Sim| {
        for host in [4, 3, 2] {
            sim.pause(host);
            sim.rest(30).await;
            sim.resume(host);
            sim.rest(30).await;
        }
        Ok(())
    };
    story(async move || loses_nothing_just_within_its_disk_quota(pauses).await);
}

#[test]
fn a_disk_quota_evicts_the_idlest_sessions_whichever_hosts_have_them() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--cache-stripe=1+1")).await;
        sim.client(0).set_tenant_quotas("acme", None, Some(40 * 4 * LEN)).await?;
        store(&sim, |_| 0, 0..50).await?;
        sim.rest(60).await;

        store(&sim, |at| 1 + at as usize % 7, 50..80).await?;

        sim.rest(60).await;
        let held = sim.client(0).tenants().await?[0].disk_bytes;
        assert!(held <= 40 * 4 * LEN, "{held}");
        assert_eq!(on_drives(&sim, 50..80).await?, 30);
        Ok(())
    });
}

#[test]
fn a_refusal_that_was_served_gives_way_to_another_hosts() {
    story(async || {
        let sim = start(4).await;
        let (first, second) = (limit(&sim, 0, 32).await?, sim.cache(1).for_tenant("acme")?);
        sim.eventually(async || Ok(append(&first, "first", 0..20).await?)).await?;
        sim.rest(3).await;

        sim.within(Duration::from_secs(15), async || Ok(append(&second, "second", 20..40).await?)).await?;

        sim.rest(120).await;
        assert_eq!(second.read("second").await?.len(), 20);
        assert!(held_blocks(&sim).await? <= 32);
        Ok(())
    });
}

async fn held_blocks(sim: &Sim) -> Result<u64> {
    Ok(sim.client(0).tenants().await?[0].memory_bytes / LEN)
}

#[test]
fn no_host_is_given_what_others_have_pinned() {
    story(async || {
        let sim = start(4).await;
        limit(&sim, 0, 32).await?;

        for (host, blocks) in [(0, 28), (1, 28), (2, 10), (2, 4)] {
            let (acme, name) = (sim.cache(host).for_tenant("acme")?, sim.name(host));
            acme.open(&name).await?;
            acme.retain(&name, Retention::Pinned).await?;
            let first = 100 * host as u64;
            for _ in 0..30 {
                match append(&acme, &name, first..first + blocks).await {
                    Err(Error::Full(_)) => sim.rest(1).await,
                    outcome => {
                        outcome?;
                        break;
                    }
                }
            }
        }

        sim.rest(30).await;
        assert_eq!(held_blocks(&sim).await?, 28 + 4);
        Ok(())
    });
}

#[test]
fn what_is_cut_narrower_for_want_of_a_holder_counts_against_a_disk_quota() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--cache-stripe=3+1")).await;
        sim.client(0).set_tenant_quotas("acme", None, Some(32 * LEN)).await?;
        sim.rest(10).await;
        sim.kill(3);
        sim.ready().await?;

        for at in 0..32 {
            append(&sim.cache(0).for_tenant("acme")?, &at.to_string(), 2 * at..2 * at + 2).await?;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }

        sim.rest(20).await;
        let held = sim.client(0).tenants().await?[0].disk_bytes;
        assert!((24 * LEN..=32 * LEN).contains(&held), "{held}");
        Ok(())
    });
}

#[test]
fn reads_by_keys_on_other_hosts_cost_a_tenant_within_its_quota_nothing() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 32 << 20, ..Shape::in_memory(4) }).await;
        let numbers = |prompt: u64| 4 * prompt..4 * prompt + 4;
        let found = async |host: u64, prompt| {
            let keys = Vec::from_iter(numbers(prompt).map(key));
            anyhow::Ok(sim.cache(host as usize).for_tenant("acme")?.resolve(&keys).await?.len())
        };
        for prompt in 0..12 {
            let blocks = Vec::from_iter(numbers(prompt).map(|it| block(it, LEN as usize)));
            sim.cache(prompt as usize % 4).for_tenant("acme")?.put_after(None, blocks).await?;
        }
        limit(&sim, 0, 56).await?;
        sim.rest(10).await;

        for (host, prompt) in (0..48).map(|at| (at % 4, at / 4)) {
            for _ in 0..4 {
                assert_eq!(found(host, prompt).await?, 4);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }

        sim.rest(20).await;
        assert!(held_blocks(&sim).await? <= 56);
        for prompt in 0..12 {
            assert_eq!(found(prompt % 4, prompt).await?, 4);
        }
        Ok(())
    });
}

#[test]
fn the_spares_that_wandering_turns_leave_behind_keep_to_the_quota() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 32 << 20, ..Shape::in_memory(4) }).await;
        limit(&sim, 0, 64).await?;
        let mut totals = Vec::new();

        for turn in 0..600u64 {
            let lot = turn.wrapping_mul(turn + 7).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let (number, acme) = (lot % 12, sim.cache((lot / 12 % 4) as usize).for_tenant("acme")?);
            let session = acme.turn(&number.to_string()).await?;
            let keys = Vec::from_iter((4 * number..4 * number + 4).map(key));
            if let Ok(found @ ..4) = session.resolve(&keys[..]).await.map(|it| it.len() as u64) {
                let blocks = Vec::from_iter((found..4).map(|it| block(4 * number + it, LEN as usize)));
                _ = session.append(found as _, blocks).await;
            }
            tokio::time::sleep(Duration::from_millis(40)).await;
            if turn >= 300 && turn % 10 == 0 {
                totals.push(held_blocks(&sim).await?);
            }
        }

        totals.sort();
        assert!(totals[totals.len() / 2] <= 64 * 3 / 2, "{totals:?}");
        Ok(())
    });
}

#[test]
fn idle_sessions_that_have_moved_push_no_newer_ones_off_the_drives() {
    story(async || {
        let shape = Shape { memory_bytes: 8 << 20, disk_bytes: 32 << 20, ..Shape::with_drives(3) };
        let sim = Sim::start(shape).await;
        sim.client(0).set_tenant_quotas("acme", None, Some(90 * LEN)).await?;

        store(&sim, |_| 0, 0..100).await?;

        sim.rest(20).await;
        assert_eq!(on_drives(&sim, 76..100).await?, 24);
        Ok(())
    });
}

#[test]
fn a_put_of_keys_that_are_here_is_a_use_for_their_tenants_retention() {
    story(async || {
        let sim = start(3).await;
        let acme = sim.cache(0).for_tenant("acme")?;
        sim.client(0).set_tenant_retention("acme", Some(Duration::from_secs(5))).await?;
        let put = async |len| acme.put_after(None, Vec::from_iter((0..4).map(|it| block(it, len)))).await;
        let first = put(100).await?;

        for len in 101..130 {
            sim.rest(1).await;
            assert_eq!(put(len).await?, first);
        }
        Ok(())
    });
}
