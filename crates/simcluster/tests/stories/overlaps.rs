//! Puts and sessions that have some keys in common, and did not know of each other.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_client::{Cache, Key, Name, Turn};
use tensorkeel_simcluster::{NAMESPACE, Shape, Sim, block, blocks, key, story};
use tokio::time::{Instant, sleep};

fn keys(numbers: Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

#[test]
fn a_put_that_begins_within_another_is_found_at_once_by_its_own_keys_and_soon_after_the_other_s() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        for first in (0..100).step_by(10) {
            sim.cache(0).put(blocks(first..first + 2)).await?;

            sim.cache(1).put(blocks(first + 1..first + 3)).await?;

            assert_eq!(sim.cache(3).resolve(&keys(first + 1..first + 3)).await?.len(), 2);
            sim.rest(1).await;
            assert_eq!(sim.cache(2).resolve(&keys(first..first + 3)).await?.len(), 3);
        }
        Ok(())
    });
}

#[test]
fn a_put_whose_first_keys_a_session_has_is_found_at_once() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        for first in (0..100).step_by(10) {
            let (turn, keys) = (sim.cache(1).turn(&first.to_string()).await?, keys(first..first + 8));
            turn.append(0, blocks(first..first + 2)).await?;

            sim.cache(0).put(blocks(first..first + 8)).await?;

            assert_eq!(sim.cache(1).prefix_len(&keys).await?, 8);
            assert_eq!(turn.resolve(&keys[..]).await?.len(), 8);
        }
        Ok(())
    });
}

#[test]
fn a_put_that_follows_its_miss_waits_for_no_owner_of_its_later_keys() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--lease=60s")).await;
        let first = crate::overload::number_owned_by(&sim, 0, 0).await?;
        assert!(sim.cache(0).resolve(&keys(first..first + 60)).await?.is_empty());
        sim.pause(2);
        let began = Instant::now();

        sim.cache(0).put(blocks(first..first + 60)).await?;

        assert!(began.elapsed() < Duration::from_millis(20));
        Ok(())
    });
}

#[test]
fn a_free_leaves_the_keys_that_another_host_has_put_too() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.cache(0).open("agent").await?;
        sim.cache(0).put_for(NAMESPACE, "agent", blocks(1..5)).await?;
        sim.cache(0).put_for(NAMESPACE, "agent", blocks(11..15)).await?;
        sim.rest(2).await;
        sim.cache(1).put(blocks(0..3)).await?;

        sim.cache(0).free("agent").await?;

        sim.rest(2).await;
        assert_eq!(sim.cache(2).resolve(&keys(1..5)).await?.len(), 2);
        assert_eq!(sim.cache(2).resolve(&keys(11..15)).await?.len(), 0);
        Ok(())
    });
}

#[test]
fn a_turn_goes_on_through_another_session() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        for case in 0..8 {
            let (first, cache) = (1000 * case, sim.cache(case as usize % 2));
            let (is_streamed, has_put, name) = (case & 2 > 0, case & 4 > 0, format!("short-{case}"));
            let (all, keys) = (blocks(first..first + 101), keys(first..first + 101));
            sim.cache(0).turn(&format!("long-{case}")).await?.append(0, all[..100].to_vec()).await?;
            cache.turn(&name).await?.append(0, all[..3].to_vec()).await?;
            if has_put {
                cache.put(all[3..9].to_vec()).await?;
            }
            let turn = cache.turn(&name).await?;
            assert_eq!(turn.prefix_len(&keys).await?, 100);

            let mut batches = Vec::new();
            if is_streamed {
                let mut stream = turn.stream(&keys);
                while let Some(batch) = stream.next().await? {
                    batches.push(batch);
                }
            } else {
                batches.push(turn.resolve(&keys[..]).await?);
            }

            let found = batches.iter().flat_map(|batch| batch.iter()).map(|block| block.data());
            assert!(found.eq(all[..100].iter().map(|(_, data)| &data[..])));
            let (last, earlier) = batches.split_last().unwrap();
            assert_eq!((last.missed(), last.arriving()), (1, 0));
            assert!(earlier.iter().all(|batch| batch.missed() == 0 && batch.arriving() > 0));
            turn.append(100, all[100..].to_vec()).await?;
            let stored = sim.cache(2).read(&name).await?;
            assert!(stored.iter().map(|block| block.data()).eq(all.iter().map(|(_, data)| &data[..])));
        }
        Ok(())
    });
}

#[test]
fn a_silent_host_with_the_same_prompt_delays_only_turns_that_miss_much_and_those_briefly() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--lease=60s")).await;
        let end = crate::overload::number_owned_by(&sim, 0, 1000).await?;
        sim.cache(2).turn("other").await?.append(0, blocks(end - 50..end - 40)).await?;
        let turn = sim.cache(0).turn(&crate::attachments::name_owned_by(&sim, 0).await?).await?;
        turn.append(0, blocks(end - 50..end)).await?;
        sim.pause(2);

        for (new, most_ms) in [(10, 20), (20, 150)] {
            let began = Instant::now();
            let found = turn.resolve(&keys(end - 50..end + new)[..]).await?;

            assert_eq!((found.len(), found.shed()), (50, false));
            assert!(began.elapsed() < Duration::from_millis(most_ms));
        }
        Ok(())
    });
}

#[test]
fn what_two_hosts_have_just_put_is_found_from_a_third_while_shards_change_hands() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--lease=60s")).await;
        let (has_ended, next) = (Cell::new(false), Cell::new(0));
        let moves = async {
            for round in 0..6 {
                let mut proposals = Vec::new();
                for (number, config) in sim.client(0).map().await?.shards.into_iter().enumerate() {
                    let to = Name::new(&sim.name((number + round) % 4))?;
                    let action = Action::MoveShard { shard: config.shard, to };
                    proposals.push(Proposal { action, reason: "test".into() });
                }
                sim.client(0).propose("test", proposals).await?;
            }
            has_ended.set(true);
            anyhow::Ok(())
        };
        let load = async |host: usize| {
            let [one, other, third] = [0, 1, 2].map(|step| sim.cache((host + step) % 4));
            while !has_ended.get() {
                sleep(Duration::from_millis(2)).await;
                let first = next.replace(next.get() + 4);
                let (after, new) = (|| Some(key(first + 1)), || first + 2..first + 4);
                one.put(blocks(first..first + 2)).await?;
                let (versions, _) = tokio::try_join!(
                    one.put_after(after(), blocks(new())),
                    other.put_after(after(), blocks(new()))
                )?;
                assert_eq!(third.resolve_exact(&keys(new()), &versions).await?.len(), 2);
            }
            anyhow::Ok(())
        };

        tokio::try_join!(moves, try_join_all((0..4).map(load)))?;

        assert!(next.get() > 4 * 6);
        Ok(())
    });
}

/// The bytes that a new turn of `name` is given for `keys`, and the turn.
async fn context(cache: &Cache, name: &str, keys: &[Key], is_streamed: bool) -> Result<(Vec<Vec<u8>>, Turn)> {
    let (turn, mut batches) = (cache.turn(name).await?, Vec::new());
    if is_streamed {
        let mut stream = turn.stream(keys);
        while let Some(batch) = stream.next().await? {
            batches.push(batch);
        }
    } else {
        batches.push(turn.resolve(keys).await?);
    }
    assert_eq!(batches.last().unwrap().arriving(), 0);
    Ok((batches.iter().flat_map(|batch| batch.iter()).map(|block| block.data().to_vec()).collect(), turn))
}

fn bytes_of(numbers: Range<u64>) -> Vec<Vec<u8>> {
    blocks(numbers).into_iter().map(|(_, data)| data.to_vec()).collect()
}

#[test]
fn a_turn_that_has_nearly_all_of_its_keys_finds_the_rest_in_another_session() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        for case in 0..4 {
            let (first, cache, name) = (1000 * case, sim.cache(case as usize % 2), format!("short-{case}"));
            sim.cache(0).turn(&format!("long-{case}")).await?.append(0, blocks(first..first + 100)).await?;
            cache.turn(&name).await?.append(0, blocks(first..first + 99)).await?;

            let (found, turn) = context(&cache, &name, &keys(first..first + 100), case & 2 > 0).await?;

            assert!(found == bytes_of(first..first + 100), "{} blocks", found.len());
            assert_eq!(turn.prefix_len(&keys(first..first + 100)).await?, 100);
        }
        Ok(())
    });
}

#[test]
fn a_turn_finds_the_lost_blocks_of_its_session_by_their_keys_but_no_other_version() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        // How many of the put's first blocks have the session's bytes, and how many the turn must then be given.
        let cases = [(100, 100), (15, 10), (5, 0)].into_iter().flat_map(|it| [(it, false), (it, true)]);
        let cases = Vec::from_iter((0..).step_by(1000).zip(cases));
        for &(first, ((same, _), _)) in &cases {
            let session = sim.cache(0).open(&format!("agent-{first}")).await?;
            session.append(blocks(first..first + 10)).await?;
            session.append(blocks(first + 10..first + 20)).await?;
            let others = (first + same..first + 100).map(|it| block(it, 24));
            sim.cache(1).put(blocks(first..first + same).into_iter().chain(others).collect()).await?;
        }
        sim.restart(0);
        sim.ready().await?;

        for (first, ((_, expected), is_streamed)) in cases {
            let (name, cache) = (format!("agent-{first}"), sim.cache(1 + usize::from(is_streamed)));
            let (found, turn) = context(&cache, &name, &keys(first..first + 101), is_streamed).await?;
            assert!(found == bytes_of(first..first + expected), "{} blocks of {name}", found.len());

            turn.adopt().await?;
            assert_eq!(u64::from(turn.session().unwrap().len()), expected.max(20));
            turn.append(expected as u32, blocks(first + expected..first + 101)).await?;
            let stored = sim.cache(3).read(&name).await?;
            assert!(stored.iter().map(|block| block.data()).eq(bytes_of(first..first + 101)));
        }
        Ok(())
    });
}

#[test]
fn a_turn_finds_by_their_keys_the_blocks_with_which_its_prompt_leaves_a_lost_chunk() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        // After how many blocks the session has others than the prompt.
        let cases = [10, 0].into_iter().flat_map(|it| [(it, false), (it, true)]);
        let cases = Vec::from_iter((0..).step_by(1000).zip(cases));
        for &(first, (same, _)) in &cases {
            let session = sim.cache(0).open(&format!("agent-{first}")).await?;
            if same > 0 {
                session.append(blocks(first..first + same)).await?;
            }
            session.append(blocks(first + 500..first + 502)).await?;
            sim.cache(1).put(blocks(first..first + 30)).await?;
        }
        sim.restart(0);
        sim.ready().await?;

        for (first, (_, is_streamed)) in cases {
            let (name, cache) = (format!("agent-{first}"), sim.cache(1 + usize::from(is_streamed)));
            let (found, turn) = context(&cache, &name, &keys(first..first + 31), is_streamed).await?;
            assert!(found == bytes_of(first..first + 30), "{} blocks of {name}", found.len());

            turn.append(30, blocks(first + 30..first + 31)).await?;
            let stored = sim.cache(3).read(&name).await?;
            assert!(stored.iter().map(|block| block.data()).eq(bytes_of(first..first + 31)));
        }
        Ok(())
    });
}

#[test]
fn a_free_leaves_the_keys_that_another_host_has_put_after_its_miss() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.cache(0).open("agent").await?;
        for first in [1, 11, 21, 31] {
            sim.cache(0).put_for(NAMESPACE, "agent", blocks(first..first + 4)).await?;
        }
        assert!(sim.cache(1).resolve(&keys(0..3)).await?.is_empty());
        sim.cache(1).put(blocks(0..3)).await?;
        sim.cache(1).put(blocks(12..13)).await?;
        sim.cache(1).put(blocks(19..20)).await?;
        sim.cache(1).put_after(Some(key(19)), blocks(20..23)).await?;

        sim.cache(0).free("agent").await?;

        sim.rest(1).await;
        for kept in [0..3, 12..13, 19..23] {
            assert_eq!(sim.cache(2).resolve(&keys(kept.clone())).await?.len() as usize, kept.count());
        }
        assert!(sim.cache(2).resolve(&keys(31..35)).await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_put_that_another_has_overlapped_since_its_miss_is_found_at_once_by_its_own_keys() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        for first in (0..100).step_by(10) {
            assert!(sim.cache(1).resolve(&keys(first + 1..first + 3)).await?.is_empty());
            sim.cache(0).put(blocks(first..first + 2)).await?;

            sim.cache(1).put(blocks(first + 1..first + 3)).await?;

            assert_eq!(sim.cache(3).resolve(&keys(first + 1..first + 3)).await?.len(), 2);
            sim.rest(1).await;
            assert_eq!(sim.cache(2).resolve(&keys(first..first + 3)).await?.len(), 3);
        }
        Ok(())
    });
}
