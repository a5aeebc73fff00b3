//! Blocks by key, when the hints that lead to them are lost.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::random_range;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_client::{Key, Name};
use tensorkeel_core::engine::NodeStatus;
use tensorkeel_simcluster::{LinkFault, NAMESPACE, Shape, Sim, block, blocks, key, story};
use tokio::time::sleep;

use crate::overload::number_owned_by;

async fn total(sim: &Sim, figure: fn(&NodeStatus) -> u64) -> Result<u64> {
    let mut total = 0;
    for host in sim.running() {
        total += figure(&sim.client(host).status().await?);
    }
    Ok(total)
}

async fn each_is_found_alone(sim: &Sim, host: usize, numbers: Range<u64>) -> Result<()> {
    for number in numbers {
        ensure!(sim.cache(host).prefix_len(&[key(number)]).await? == 1, "key {number} is not found");
    }
    Ok(())
}

#[test]
fn keys_on_the_drives_are_found_alone_although_their_owner_did_not_hear_that_hints_were_lost() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for chain in 0..20 {
            sim.cache(1).put(blocks(5 * chain..5 * chain + 5)).await?;
        }
        sim.rest(5).await;
        sim.flush_memory().await?;

        sim.harm_links(&[0, 1, 3], &[2], LinkFault::Cut);
        sim.lose_power(0);
        sim.restart(0);
        sim.rest(30).await;
        sim.heal();

        sim.eventually(async || each_is_found_alone(&sim, 3, 0..100).await).await
    });
}

#[test]
fn the_hints_of_a_dead_owner_come_back_without_a_read_of_any_drive() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5).arg("--repair-after=1day")).await;
        for chain in 0..20 {
            sim.cache(1).put(blocks(5 * chain..5 * chain + 5)).await?;
        }
        sim.rest(5).await;
        sim.flush_memory().await?;
        let victim = random_range(0..4);

        sim.lose_power(victim);
        let read = total(&sim, |it| it.disk_read_bytes).await?;
        sim.rest(3).await;

        assert_eq!(total(&sim, |it| it.indexed_keys).await?, 100);
        assert_eq!(total(&sim, |it| it.disk_read_bytes).await?, read);
        each_is_found_alone(&sim, 4, 0..100).await
    });
}

#[test]
fn the_hints_of_freed_chains_go_within_a_second() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        sim.cache(0).open("agent").await?;
        sim.cache(0).put_for(NAMESPACE, "agent", blocks(0..200)).await?;
        sim.rest(10).await;
        assert_eq!(total(&sim, |it| it.indexed_keys).await?, 200);

        sim.cache(0).free("agent").await?;
        sim.rest(1).await;

        assert_eq!(total(&sim, |it| it.indexed_keys).await?, 0);
        Ok(())
    });
}

/// Checks and restatements alone would keep the index right too, at many times the cost.
#[test]
fn without_faults_each_hint_is_sent_once() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        sim.cache(0).put(blocks(0..600)).await?;
        sim.rest(60).await;

        let put = async {
            sim.cache(1).put(blocks(1000..1060)).await.unwrap();
            sim.rest(30).await;
        };
        let sent = sim.work_during(put).await.sent["Prefixes"].bytes;

        assert_eq!(total(&sim, |it| it.indexed_keys).await?, 660);
        // Two steps for each new hint, and for one checksum of each pair of owners.
        assert!(sent < 2 * (60 + 5 * 5) * 40, "{sent} bytes");
        Ok(())
    });
}

/// Host 0 writes and is never harmed. Each fault strikes while additions and removals are on their way.
#[test]
fn the_index_comes_to_have_exactly_the_listed_keys_whatever_is_lost_on_the_way() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(6)).await;
        let writer = sim.cache(0);
        for round in 0..8 {
            let (name, first) = (format!("agent-{round}"), 100 * round);
            sim.eventually(async || {
                writer.open(&name).await?;
                Ok(writer.put_for(NAMESPACE, &name, blocks(first + 50..first + 80)).await?)
            })
            .await?;
            sleep(Duration::from_millis(random_range(0..900))).await;
            sim.eventually(async || Ok(writer.put(blocks(first..first + 30)).await?)).await?;
            sim.eventually(async || Ok(writer.free(&name).await?)).await?;
            sleep(Duration::from_millis(random_range(0..500))).await;

            let (victim, shards) = (random_range(1..6), sim.client(0).map().await?.shards);
            let shard = shards[random_range(0..shards.len())].shard;
            let propose = async |action| {
                sim.client(0)
                    .propose("story", vec![Proposal { action, reason: "story".into() }])
                    .await
                    .map(drop)
            };
            match random_range(0..5) {
                0 => propose(Action::SplitShard { shard, parts: 2 }).await?,
                1 => propose(Action::MoveShard { shard, to: Name::new(&sim.name(victim))? }).await?,
                2 => sim.isolate(victim),
                3 => sim.pause(victim),
                _ => {
                    sim.lose_power(victim);
                    sim.restart(victim);
                }
            }
            sleep(Duration::from_millis(random_range(0..3000))).await;
            sim.heal();
            sim.resume(victim);
            sim.ready().await?;
        }

        sim.eventually(async || {
            let hints = total(&sim, |it| it.indexed_keys).await?;
            ensure!(hints == 8 * 30, "there are {hints} hints");
            for round in 0..8 {
                each_is_found_alone(&sim, 1, 100 * round..100 * round + 30).await?;
            }
            Ok(())
        })
        .await
    });
}

/// Whether or not the prompt ends a chunk, and wherever the query ends.
#[test]
fn what_a_fork_has_inherited_is_found_after_its_parent_is_cut_although_many_hosts_have_the_prompt() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(7).arg("--spare-copies=never")).await;
        for (first, cut) in [(0, 2), (1000, 1005), (2000, 2010)] {
            let name = |host| format!("agent-{first}-{host}");
            for host in 1..5 {
                sim.cache(host).open(&name(host)).await?.append(blocks(first..first + 2)).await?;
            }
            let parent = sim.cache(0).open(&name(0)).await?;
            parent.append(blocks(first..cut)).await?;
            parent.append(blocks(cut..first + 10)).await?;
            let child = sim.cache(5).fork(&name(0), &name(5), None).await?;
            child.append(blocks(first + 500..first + 501)).await?;
            parent.truncate(2).await?;
            sim.rest(6).await;

            for len in [10, 4] {
                let keys = Vec::from_iter((first..first + len).map(key));
                assert_eq!(sim.cache(6).prefix_len(&keys).await? as u64, len, "cut at {cut}");
            }
        }
        Ok(())
    });
}

/// Each host has written the prompt in bytes of its own, so only one has the versions that are asked for.
#[test]
fn a_search_finds_the_one_of_eighty_hosts_whose_session_will_do() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(80).arg("--spare-copies=never")).await;
        for host in 0..80 {
            let own: Vec<(Key, bytes::Bytes)> = vec![(key(0), vec![host as u8; 64].into())];
            sim.cache(host).open(&format!("agent-{host}")).await?.append(own).await?;
        }
        let version = sim.cache(4).read("agent-4").await?.get(0).unwrap().version();

        assert_eq!(sim.cache(0).resolve_exact(&[key(0)], &[version]).await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_search_that_goes_beyond_a_prompt_does_not_ask_every_host_that_has_written_it() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(24).arg("--spare-copies=never")).await;
        for host in 0..24 {
            sim.cache(host).open(&format!("agent-{host}")).await?.append(blocks(0..60)).await?;
            sim.rest(1).await;
        }
        // A question to a host has the whole query, and a lookup only a hash of each key.
        let new = (0..40).map(|number| Key::new(&[number; 200]).unwrap());
        let keys = Vec::from_iter((0..60).map(key).chain(new));

        let search = async { assert_eq!(sim.cache(23).prefix_len(&keys).await.unwrap(), 60) };
        let sent = sim.work_during(search).await.sent["Prefixes"].bytes;

        assert!(sent < 8 * 40 * 200, "{sent} bytes");
        Ok(())
    });
}

#[test]
fn nobody_is_asked_about_living_chains() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        for turn in 1..30 {
            sim.cache(0).put(blocks(0..2 * turn)).await?;
        }
        sim.rest(5).await;

        assert!(!sim.work_during(sim.rest(20)).await.sent.contains_key("Chains"));
        Ok(())
    });
}

#[test]
fn keys_that_were_put_elsewhere_are_found_in_any_order() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        let orders = [vec![5, 0], (0..200).rev().collect(), (1..=200).map(|it| it * 77 % 200).collect()];
        for (first, order) in (0..).step_by(1000).zip(orders) {
            sim.cache(0).put(blocks(first..first + 200)).await?;
            sim.rest(3).await;
            let keys = Vec::from_iter(order.iter().map(|it| key(first + it)));
            assert_eq!(sim.cache(1).resolve(keys).await?.len() as usize, order.len());
        }
        Ok(())
    });
}

#[test]
fn a_long_put_is_counted_over_a_slow_link() {
    story(async || {
        let shape = Shape { memory_bytes: 128 << 20, ..Shape::in_memory(4) };
        let sim =
            Sim::start(shape.arg("--link-rate=1MB").arg("--spare-copies=never").arg("--lease=10s")).await;
        sim.cache(0).put((0..24_000).map(|it| block(it, 24)).collect()).await?;
        sim.rest(20).await;

        assert_eq!(sim.cache(1).prefix_len(&Vec::from_iter((0..24_000).map(key))).await?, 24_000);
        Ok(())
    });
}

#[test]
fn a_put_that_continues_a_prefix_has_few_hints_unless_it_asks_for_each_key() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        sim.cache(0).put(blocks(0..1)).await?;
        sim.cache(0).put_after(Some(key(0)), blocks(1..801)).await?;
        sim.rest(2).await;

        let sparse = total(&sim, |it| it.indexed_keys).await?;
        assert!((25..80).contains(&sparse), "{sparse} hints");
        for first in (1..600).step_by(50) {
            assert_eq!(sim.cache(1).prefix_len(&Vec::from_iter((first..first + 200).map(key))).await?, 200);
        }
        assert_eq!(sim.cache(1).resolve(&Vec::from_iter((333..533).map(key))).await?.len(), 200);

        sim.cache(0).with_each_key().put_after(Some(key(800)), blocks(801..901)).await?;
        sim.rest(2).await;
        assert_eq!(total(&sim, |it| it.indexed_keys).await?, sparse + 100);
        each_is_found_alone(&sim, 2, 801..901).await
    });
}

#[test]
fn a_search_goes_round_the_paused_owner_of_its_next_key() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(12).arg("--spare-copies=never").arg("--lease=10s")).await;
        let is_clear =
            async |first: u64| anyhow::Ok(number_owned_by(&sim, 2, first - 100).await? > first - 100);
        let mut next = number_owned_by(&sim, 2, 1000).await?;
        while !is_clear(next).await? {
            next = number_owned_by(&sim, 2, next + 1).await?;
        }
        let all = Vec::from_iter((next - 100..next + 100).map(key));
        sim.cache(0).put(blocks(next - 100..next)).await?;
        assert_eq!(sim.cache(1).resolve(&all).await?.len(), 100);
        sim.cache(0).put_after(Some(key(next - 1)), blocks(next..next + 100)).await?;
        sim.rest(2).await;

        sim.pause(2);

        for host in [0, 1, 3] {
            let began = tokio::time::Instant::now();
            assert_eq!(sim.cache(host).resolve(&all[if host == 3 { 100 } else { 0 }..]).await?.missed(), 0);
            assert!(began.elapsed() < Duration::from_millis(600), "{:?}", began.elapsed());
        }
        let absent = number_owned_by(&sim, 2, 5000).await?;
        let began = tokio::time::Instant::now();
        assert_eq!(sim.cache(0).resolve([all, vec![key(absent)]].concat()).await?.len(), 200);
        assert!(began.elapsed() < Duration::from_millis(600), "{:?}", began.elapsed());
        Ok(())
    });
}

#[test]
fn each_of_many_sessions_on_the_drives_with_the_same_keys_is_found_by_its_versions() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let mut all = Vec::new();
        for number in 0..8 {
            let session = sim.cache(0).open(&format!("agent-{number}")).await?;
            all.push(session.append((0..4).map(|it| block(it, 1000 + number)).collect()).await?);
        }
        sim.rest(5).await;
        sim.flush_memory().await?;

        for versions in all {
            assert_eq!(
                sim.cache(1).resolve_exact(&Vec::from_iter((0..4).map(key)), &versions).await?.len(),
                4
            );
        }
        Ok(())
    });
}

#[test]
fn what_the_later_of_many_forks_have_inherited_is_found_after_their_parent_is_cut() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(10)).await;
        let parent = sim.cache(0).open("prompt").await?;
        parent.append(blocks(0..192)).await?;
        for host in 1..10 {
            let fork = sim
                .cache(host)
                .fork("prompt", &format!("fork-{host}"), Some(if host < 5 { 10 } else { 150 }))
                .await?;
            fork.append(blocks(1000 * host as u64..1000 * host as u64 + 70)).await?;
            sim.rest(1).await;
        }

        parent.truncate(0).await?;
        sim.rest(8).await;

        assert_eq!(sim.cache(0).resolve(&Vec::from_iter((0..40).map(key))).await?.len(), 40);
        Ok(())
    });
}

/// Cuts a parent just after the second of the three blocks that its fork has inherited, and seeks the fork by its keys.
async fn seek_a_fork_after_a_cut_behind(second: u64) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(3)).await;
    let parent = sim.cache(0).open("parent").await?;
    parent.append(blocks(second - 1..second + 2)).await?;
    sim.cache(1).fork("parent", "fork", None).await?.append(blocks(0..4)).await?;

    parent.replace_from(2, blocks(10..13)).await?;
    sim.rest(8).await;

    let keys = Vec::from_iter((second - 1..second + 2).chain(0..4).map(key));
    let found = sim.cache(2).resolve(&keys).await?.len();
    ensure!(found == 7, "only {found} are found");
    Ok(())
}

#[test]
fn a_fork_is_found_beyond_its_parents_cut() {
    story(async || seek_a_fork_after_a_cut_behind(69_001).await);
}

/// Expected to fail: the last sampled key names only the parent, and a search follows no earlier one.
#[test]
#[should_panic(expected = "the fork is hidden")]
fn a_fork_is_found_beyond_a_cut_that_follows_a_sampled_key() {
    let run = tensorkeel_simcluster::run(async || seek_a_fork_after_a_cut_behind(69_003).await, 0).unwrap();
    assert!(!run.log.contains("only 2 are found"), "the fork is hidden");
    assert!(run.has_passed, "{}", run.log);
}
