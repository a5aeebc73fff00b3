//! Blocks that were put for a session end with it, whatever is lost on the way.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use tensorkeel_client::{Blocks, Cache, Error, Key};
use tensorkeel_core::{KeyId, NodeKey};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, key, story, story_with_seeds};
use tokio::time::Instant;

/// The hosts that own the session's shard and that of the first key, in which a stray lies. No shard changes hands while etcd is paused.
const OF_SESSION: usize = 1;
const OF_CHAIN: usize = 2;

/// A cluster, a session's name, and the numbers of two blocks.
async fn begin() -> Result<(Sim, String, Range<u64>)> {
    begin_among(5).await
}

/// Neither shard then has host 4 or the other's owner as a backup. Without etcd, its frees would wait for those.
async fn begin_with_separate_groups() -> Result<(Sim, String, Range<u64>)> {
    begin_among(7).await
}

async fn begin_among(hosts: usize) -> Result<(Sim, String, Range<u64>)> {
    let sim = Sim::start(Shape::in_memory(hosts).arg("--spare-copies=never")).await;
    let name = name_owned_by(&sim, OF_SESSION).await?;
    let first = number_owned_by(&sim, OF_CHAIN).await?;
    Ok((sim, name, first..first + 2))
}

/// That of a block whose key is in a shard of `host`.
pub(crate) async fn number_owned_by(sim: &Sim, host: usize) -> Result<u64> {
    let (map, owner) = (sim.client(0).map().await?, NodeKey::of(&sim.client(host).node()));
    let is_owned = |number: &u64| {
        let slot = KeyId::of(sim.cache(0).namespace(), key(*number).as_bytes()).slot();
        map.shards.iter().any(|shard| shard.covers(slot) && shard.owner.key == owner)
    };
    (0..).find(is_owned).context("they never end")
}

pub(crate) async fn name_owned_by(sim: &Sim, host: usize) -> Result<String> {
    for name in (0..1000).map(|number| format!("agent-{number}")) {
        if sim.owner_of(&name, 0).await? == host {
            return Ok(name);
        }
    }
    anyhow::bail!("host {host} owns no shard")
}

async fn put_for(cache: &Cache, name: &str, numbers: &Range<u64>) -> Result<()> {
    Ok(cache.put_for(cache.namespace().0.as_str(), name, blocks(numbers.clone())).await.map(drop)?)
}

fn keys(numbers: &Range<u64>) -> Vec<Key> {
    numbers.clone().map(key).collect()
}

/// How many of the blocks `host` gives, and whether they are stale.
async fn found(sim: &Sim, host: usize, numbers: &Range<u64>) -> Result<(u32, bool)> {
    let tell = |view: &Blocks| (view.len(), view.stale());
    let whole = tell(&sim.cache(host).resolve(&keys(numbers)).await?);
    let streamed = sim.cache(host).stream(keys(numbers), None)?.next().await?;
    assert_eq!(streamed.as_ref().map(tell), Some(whole));
    Ok(whole)
}

/// The chains that are at home on any running host. Unlike a hit, counting them frees none.
async fn chains(sim: &Sim) -> Result<u64> {
    let mut chains = 0;
    for host in sim.running() {
        chains += sim.client(host).status().await?.home_chains;
    }
    Ok(chains)
}

async fn until_gone(sim: &Sim, name: &str) -> Result<()> {
    sim.eventually(async || match sim.cache(OF_SESSION).home(name).await {
        Err(Error::Miss(_)) => Ok(()),
        _ => anyhow::bail!("it is still there"),
    })
    .await
}

/// Host 0 has a copy of the blocks. Host 4 has put them, or put them again, without the session's shard and has then died.
async fn put_astray(sim: &Sim, name: &str, numbers: &Range<u64>) -> Result<()> {
    sim.etcd().pause();
    sim.isolate(OF_SESSION);
    put_for(&sim.cache(4), name, numbers).await?;
    assert_eq!(found(sim, 0, numbers).await?, (2, true));
    sim.kill(4);
    Ok(())
}

#[test]
fn a_host_that_is_cut_off_serves_them_as_stale_without_waiting_and_asks_once_it_is_back() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(0).open(&name).await?;
        put_for(&sim.cache(0), &name, &numbers).await?;
        assert_eq!(found(&sim, 4, &numbers).await?, (2, false));
        sim.isolate(4);

        sim.cache(0).free(&name).await?;

        assert_eq!(found(&sim, 4, &numbers).await?, (2, true));
        sim.rest(20).await;
        let began = Instant::now();
        assert_eq!(found(&sim, 4, &numbers).await?, (2, true));
        assert!(began.elapsed() < Duration::from_millis(10));
        sim.heal();
        sim.eventually(async || {
            let view = sim.cache(4).resolve(&keys(&numbers)).await?;
            assert!(view.is_empty() || view.stale());
            anyhow::ensure!(view.is_empty());
            Ok(())
        })
        .await
    });
}

#[test]
fn a_host_that_was_paused_during_the_free_asks_before_it_answers() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(0).open(&name).await?;
        put_for(&sim.cache(4), &name, &numbers).await?;
        sim.pause(4);
        sim.harm_links(&[0, 1, 2, 3], &[4], LinkFault::Cut);
        sim.cache(0).free(&name).await?;
        sim.rest(30).await;

        sim.heal();
        sim.resume(4);

        let view = sim.cache(4).resolve(&keys(&numbers)).await?;
        assert!(view.is_empty() || view.stale());
        Ok(())
    });
}

#[test]
fn a_free_whose_answer_is_lost_takes_its_own_blocks_and_none_of_the_next_session() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        let freer = sim.cache(0);
        freer.open(&name).await?;
        put_for(&sim.cache(3), &name, &numbers).await?;
        let later = 1000..1002;
        sim.harm_links(&[OF_SESSION], &[0], LinkFault::Cut);

        // The answer dies with the owner, and the next one is sent the free again.
        let (freed, reused) = tokio::join!(freer.free(&name), async {
            until_gone(&sim, &name).await?;
            sim.cache(3).open(&name).await?;
            put_for(&sim.cache(3), &name, &later).await?;
            sim.lose_power(OF_SESSION);
            anyhow::Ok(())
        });

        freed.map_err(Into::into).and(reused)?;
        assert_eq!(chains(&sim).await?, 1);
        sim.rest(10).await;
        assert_eq!(
            [found(&sim, 3, &numbers).await?, found(&sim, 3, &later).await?],
            [(0, false), (2, false)]
        );
        Ok(())
    });
}

#[test]
fn a_free_that_is_held_up_takes_what_was_put_again_by_a_host_that_could_not_say_for_whom() {
    story(async || {
        let (sim, name, numbers) = begin_with_separate_groups().await?;
        let freer = sim.cache(0);
        freer.open(&name).await?;
        put_for(&freer, &name, &numbers).await?;
        put_astray(&sim, &name, &numbers).await?;
        sim.heal();
        sim.eventually(async || Ok(freer.home(&name).await?)).await?;
        sim.pause(OF_CHAIN);

        let (freed, reused) = tokio::join!(freer.free(&name), async {
            until_gone(&sim, &name).await?;
            sim.cache(OF_SESSION).open(&name).await?;
            sim.resume(OF_CHAIN);
            anyhow::Ok(())
        });

        freed.map_err(Into::into).and(reused)?;
        assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
        Ok(())
    });
}

#[test]
fn strays_whose_host_has_died_are_their_session_s_and_end_with_it() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(0).open(&name).await?;
        put_astray(&sim, &name, &numbers).await?;
        sim.heal();
        sim.etcd().resume();
        sim.rest(20).await;
        assert_eq!(found(&sim, 0, &numbers).await?, (2, false));

        sim.cache(3).free(&name).await?;
        sim.cache(3).open(&name).await?;

        assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
        Ok(())
    });
}

async fn free_astray(is_asked: bool) -> Result<()> {
    let (sim, name, numbers) = begin_with_separate_groups().await?;
    // So it knows which session it puts for.
    sim.cache(4).open(&name).await?;
    put_astray(&sim, &name, &numbers).await?;
    sim.heal();

    sim.eventually(async || Ok(sim.cache(3).free(&name).await?)).await?;
    sim.cache(3).open(&name).await?;

    if is_asked {
        sim.eventually(async || Ok(sim.cache(0).home(&name).await?)).await?;
        assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
        let streamed = sim.cache(0).stream(keys(&numbers), None)?.next().await?;
        assert!(streamed.is_none_or(|view| view.is_empty()));
    }
    sim.rest(15).await;
    assert_eq!(sim.client(0).status().await?.used_bytes, 0);
    Ok(())
}

#[test]
fn strays_are_not_served_after_the_free_and_go_by_themselves() {
    story_with_seeds(10, async || free_astray(true).await);
    story(async || free_astray(false).await);
}

/// The chain's shard is down meanwhile, for `outage_s` seconds.
async fn free_and_reuse_before_they_are_asked_about(is_asked: bool, outage_s: u64) -> Result<()> {
    let (sim, name, numbers) = begin_with_separate_groups().await?;
    sim.cache(OF_SESSION).open(&name).await?;
    put_astray(&sim, &name, &numbers).await?;
    sim.pause(OF_CHAIN);
    sim.heal();

    sim.eventually(async || Ok(sim.cache(OF_SESSION).free(&name).await?)).await?;
    // The shard forgets only as it logs entries.
    for _ in 0..2 {
        sim.rest(outage_s / 2).await;
        assert!(matches!(sim.cache(OF_SESSION).home(&name).await, Err(Error::Miss(_))));
    }
    sim.cache(OF_SESSION).open(&name).await?;
    sim.resume(OF_CHAIN);

    if is_asked {
        let view = sim.cache(0).resolve(&keys(&numbers)).await?;
        assert!(view.is_empty() || view.stale());
    }
    sim.rest(15).await;
    assert_eq!(sim.client(0).status().await?.used_bytes, 0);
    put_for(&sim.cache(0), &name, &numbers).await?;
    sim.rest(15).await;
    assert_eq!(found(&sim, 0, &numbers).await?, (2, false));
    Ok(())
}

#[test]
fn the_next_session_of_a_name_does_not_adopt_the_strays_of_one_that_was_freed() {
    story(async || free_and_reuse_before_they_are_asked_about(true, 300).await);
    story(async || free_and_reuse_before_they_are_asked_about(false, 5).await);
}

#[test]
fn strays_are_not_adopted_after_the_free_has_been_forgotten() {
    story(async || free_and_reuse_before_they_are_asked_about(false, 1250).await);
}

async fn open_after_the_free(is_first_turn: bool) -> Result<()> {
    let (sim, name, numbers) = begin().await?;
    if !is_first_turn {
        sim.cache(0).open(&name).await?;
    }
    sim.etcd().pause();
    sim.isolate(OF_SESSION);
    let turn = sim.cache(4).turn(&name).await?;
    assert_eq!(turn.append(0, blocks(numbers.clone())).await?.len(), 2);
    sim.heal();
    sim.isolate(4);

    sim.cache(OF_SESSION).free(&name).await?;
    sim.heal();
    sim.rest(10).await;

    assert!(matches!(sim.cache(0).home(&name).await, Err(Error::Miss(_))), "the session is back");
    assert_eq!(found(&sim, 0, &numbers).await?, (0, false));

    assert!(!sim.cache(4).turn(&name).await?.fell_back());
    sim.rest(10).await;
    assert_eq!(sim.cache(0).home(&name).await?.as_str(), sim.name(4));
    assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
    Ok(())
}

#[test]
fn a_turn_s_open_that_lands_after_the_free_does_not_keep_its_blocks() {
    story(async || open_after_the_free(false).await);
    story(async || open_after_the_free(true).await);
}

async fn put_without_a_record(comes_back: bool) -> Result<()> {
    let (sim, name, numbers) = begin().await?;
    sim.etcd().pause();
    sim.isolate(OF_SESSION);
    // The open that it gives up is never delivered.
    let turn = sim.cache(3).turn(&name).await?;
    turn.append(0, blocks(numbers.clone())).await?;
    assert!(turn.fell_back());
    assert_eq!(found(&sim, 0, &numbers).await?, (2, true));
    sim.lose_power(3);
    sim.rest(70).await;
    sim.heal();
    sim.etcd().resume();
    sim.rest(10).await;
    assert!(matches!(sim.cache(4).home(&name).await, Err(Error::Miss(_))));
    sim.rest(30).await;
    assert_eq!(found(&sim, 0, &numbers).await?, (2, true));

    if comes_back {
        sim.cache(4).open(&name).await?;
    }
    sim.rest(60).await;

    assert_eq!(found(&sim, 0, &numbers).await?, (if comes_back { 2 } else { 0 }, false));
    Ok(())
}

#[test]
fn blocks_of_a_session_without_a_record_wait_for_its_next_turn_but_not_for_ever() {
    story(async || put_without_a_record(true).await);
    story(async || put_without_a_record(false).await);
}

#[test]
fn a_free_and_a_hit_ask_only_the_shards_concerned() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(12).arg("--spare-copies=never")).await;
        for (name, numbers) in [("agent", 0..20), ("other", 100..101)] {
            sim.cache(0).open(name).await?;
            for number in numbers {
                put_for(&sim.cache(0), name, &(number..number + 1)).await?;
            }
        }

        let hit = sim.work_during(async { drop(sim.cache(0).resolve(&keys(&(0..20))).await) }).await;
        let free = sim.work_during(async { sim.cache(0).free("other").await.unwrap() }).await;

        assert_eq!((hit.commits, free.commits), (1, 1));
        assert!(!free.sent.contains_key("Farewells"), "{free:?}");
        Ok(())
    });
}

#[test]
fn blocks_whose_session_is_lost_with_its_shard_are_recovered_and_go_with_the_next_of_its_name() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(0).open(&name).await?;
        put_for(&sim.cache(0), &name, &numbers).await?;
        sim.rest(1).await;
        // The owner and its first backup.
        [OF_SESSION, 3].into_iter().for_each(|host| sim.restart(host));
        sim.ready().await?;
        assert!(matches!(sim.cache(0).home(&name).await, Err(Error::Miss(_))));

        sim.rest(10).await;
        sim.cache(0).open(&name).await?;
        sim.rest(70).await;
        assert_eq!(found(&sim, 0, &numbers).await?, (2, true));

        sim.cache(4).free(&name).await?;
        assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
        Ok(())
    });
}

#[test]
fn a_turn_takes_no_stale_blocks_into_its_session() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(0).open(&name).await?;
        put_for(&sim.cache(0), &name, &numbers).await?;
        let turn = sim.cache(0).turn(&name_owned_by(&sim, 0).await?).await?;
        sim.etcd().pause();
        [OF_SESSION, OF_CHAIN].into_iter().for_each(|host| sim.isolate(host));
        assert_eq!(found(&sim, 0, &numbers).await?, (2, true));

        let view = turn.resolve(&keys(&numbers)[..]).await?;
        let mut stream = turn.stream(keys(&numbers));
        // The first batch is the session's own part.
        stream.next().await?;
        let streamed = stream.next().await?.context("it has no second batch")?;

        assert!(!turn.fell_back());
        assert_eq!([view, streamed].map(|it| (it.len(), it.missed(), it.stale())), [(0, 2, false); 2]);
        Ok(())
    });
}

#[test]
fn a_put_to_a_silent_shard_is_for_the_session_that_has_the_name_now() {
    story(async || {
        let (sim, name, numbers) = begin().await?;
        sim.cache(4).open(&name).await?;
        sim.cache(0).free(&name).await?;
        sim.cache(0).open(&name).await?;
        sim.etcd().pause();
        sim.pause(OF_SESSION);

        put_for(&sim.cache(4), &name, &numbers).await?;

        sim.resume(OF_SESSION);
        sim.etcd().resume();
        sim.rest(60).await;
        assert_eq!(found(&sim, 0, &numbers).await?, (2, false));
        sim.cache(0).free(&name).await?;
        assert_eq!(found(&sim, 0, &numbers).await?, (0, false));
        Ok(())
    });
}
