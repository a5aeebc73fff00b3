//! A put is a fact: it needs one shard, and takes nothing from another.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_client::{Key, Version};
use tensorkeel_simcluster::{LinkFault, NAMESPACE, Shape, Sim, block, blocks, key, story, story_with_seeds};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::attachments::number_owned_by;

fn keys(numbers: Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

/// Puts bytes that no other host would.
async fn put_own(sim: &Sim, host: usize, numbers: Range<u64>) -> Result<Vec<Version>> {
    Ok(sim.cache(host).put(numbers.map(|it| block(it, 24 + host)).collect()).await?)
}

/// The control messages that engines wait for, in a turn at home that searches and then puts `new` keys.
async fn messages_a_turn(sim: &Sim, new: u64) -> Result<u64> {
    const TURNS: u64 = 20;
    let (cache, first) = (sim.cache(0), 1_000_000 * new);
    let mut end = first + 5 * new;
    cache.put((first..end).map(|it| block(it, 24)).collect()).await?;
    let mut messages = 0;
    for _ in 0..TURNS {
        // Hints are published in rounds, whatever the number of turns.
        sim.rest(2).await;
        let turn = async {
            let found = cache.resolve(Vec::from_iter((first..end + new).map(key))).await.unwrap();
            assert_eq!(u64::from(found.len()), end - first);
            cache.put((end..end + new).map(|it| block(it, 24)).collect()).await.unwrap();
        };
        let work = sim.work_during(turn).await;
        // The leases of 24 hosts are renewed meanwhile, now and then.
        let is_lease = |kind: &str| kind.contains("Beat") || kind == "Directory::Renewed";
        let is_counted = |kind: &str| kind == "Prefixes" || kind.starts_with("Directory") && !is_lease(kind);
        messages += work.sent.iter().filter(|it| is_counted(it.0)).map(|it| it.1.messages).sum::<u64>();
        end += new;
    }
    Ok(messages / TURNS)
}

#[test]
fn a_turn_at_home_sends_as_few_messages_for_a_thousand_keys_as_for_ten() {
    story_with_seeds(1, async || {
        let sim = Sim::start(Shape::in_memory(24).arg("--spare-copies=never")).await;
        for new in [10, 1000] {
            let messages = messages_a_turn(&sim, new).await?;
            // A lookup, a word and a commit make eight.
            assert!(messages <= 8, "{messages} messages for {new} keys");
        }
        Ok(())
    });
}

#[test]
fn a_put_that_runs_out_of_time_stores_no_second_version() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--spare-copies=never")).await;
        let hosts = [0, 1, 2, 3, 4];
        sim.harm_links(&hosts, &hosts, LinkFault::Slow(Duration::from_millis(1)));
        for number in 0..24 {
            let first = put_own(&sim, 0, number..number + 1).await?;
            sim.rest(1).await;

            let hurried = sim.cache(1).with_timeout(Duration::from_millis(1 + number));
            let second = match hurried.put(vec![block(number, 25)]).await {
                Ok(versions) => versions,
                Err(_) => put_own(&sim, 1, number..number + 1).await?,
            };

            assert_eq!(second, first, "with {} ms", 1 + number);
        }
        Ok(())
    });
}

#[test]
fn hosts_that_put_the_same_keys_at_once_store_one_version_whatever_they_follow() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(40).arg("--spare-copies=never")).await;
        // A new prompt, a turn that all have the prompt of, and one that only some have.
        for (new, readers) in [(0..100, 0), (100..110, 40), (110..120, 0), (1000..1100, 0), (1100..1110, 20)]
        {
            for host in 0..readers {
                sim.cache(host).resolve(&keys(new.start - 100..new.end)).await?;
            }

            let answers = try_join_all((0..40).map(|host| put_own(&sim, host, new.clone()))).await?;

            assert!(answers.iter().all(|it| *it == answers[0]), "{new:?}");
        }
        Ok(())
    });
}

#[test]
fn hosts_that_put_one_prompt_at_once_store_one_version_although_its_first_key_s_owner_has_just_died() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(40).arg("--spare-copies=never")).await;
        let first = number_owned_by(&sim, 0).await?;
        sim.lose_power(0);

        let answers = try_join_all((1..40).map(|host| put_own(&sim, host, first..first + 100))).await?;

        assert!(answers.iter().all(|it| *it == answers[0]));
        Ok(())
    });
}

#[test]
fn conversations_go_on_while_two_hosts_of_a_group_are_dead() {
    story_with_seeds(1, async || {
        let sim = Sim::start(Shape::in_memory(12).arg("--spare-copies=never")).await;
        let map = sim.client(0).map().await?;
        let host_of = |node| {
            (0..12).find(|&it| map.members.iter().any(|m| m.id == node && m.name.as_str() == sim.name(it)))
        };
        let dead = Vec::from_iter(map.shards[0].members().take(2).filter_map(host_of));
        let talk = async |agent: u64| {
            let host = (0..12).filter(|it| !dead.contains(it)).nth(agent as usize % 10).unwrap();
            let (cache, first) = (sim.cache(host), 1000 * agent);
            for end in (first..first + 300).step_by(10) {
                let found = cache.resolve(&keys(first..end + 10)).await?;
                ensure!((u64::from(found.len()), found.shed()) == (end - first, false), "at {end}");
                cache.put(blocks(end..end + 10)).await?;
                sim.rest(1).await;
            }
            Ok(())
        };
        let strike = async {
            sim.rest(5).await;
            dead.iter().for_each(|host| sim.kill(*host));
            Ok(())
        };

        tokio::try_join!(strike, try_join_all((0..40).map(talk))).map(drop)
    });
}

#[test]
fn a_put_waits_for_a_silent_shard_only_once() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(7).arg("--spare-copies=never")).await;
        let first = number_owned_by(&sim, 1).await?;
        sim.etcd().pause();
        sim.pause(1);
        put_own(&sim, 0, first..first + 1).await?;
        let (other, began) = (sim.client(0).cache("other")?, Instant::now());

        for number in 0..100 {
            other.put(blocks(number..number + 1)).await?;
        }

        // Host 1 owns several shards.
        let shards = sim.client(0).map().await?.shards.len() as u32;
        assert!(began.elapsed() < Duration::from_millis(1300) * shards.div_ceil(7));
        Ok(())
    });
}

#[test]
fn lost_keys_are_put_again_under_their_old_hints_while_etcd_and_a_backup_are_down() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        let first = number_owned_by(&sim, 1).await?;
        put_own(&sim, 3, first..first + 10).await?;
        assert_eq!(sim.cache(0).resolve(&keys(first..first + 20)).await?.len(), 10);
        let old = put_own(&sim, 3, first + 10..first + 20).await?;
        sim.rest(2).await;
        sim.etcd().pause();
        sim.kill(3);

        assert_eq!(sim.cache(0).resolve(&keys(first..first + 20)).await?.len(), 10);
        let new = put_own(&sim, 0, first + 10..first + 20).await?;

        assert_ne!(new, old);
        assert_eq!(sim.cache(0).resolve_exact(&keys(first + 10..first + 20), &new).await?.len(), 10);
        Ok(())
    });
}

#[test]
fn a_healthy_host_keeps_its_puts_when_the_other_two_of_their_shard_crash() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--spare-copies=never")).await;
        let prompts = || (0..270).map(|it| (it as usize % 3, 10 * it..10 * it + 6));
        for (host, numbers) in prompts() {
            sim.cache(host).put(blocks(numbers)).await?;
        }
        sim.rest(2).await;

        [3, 4].into_iter().for_each(|host| sim.restart(host));
        sim.ready().await?;
        sim.rest(10).await;

        for (host, numbers) in prompts() {
            assert_eq!(sim.cache(host).resolve(&keys(numbers)).await?.len(), 6);
        }
        Ok(())
    });
}

#[test]
fn a_put_that_follows_a_freed_session_s_keys_brings_none_of_them_back() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.cache(0).open("agent").await?;
        sim.cache(1).put_for(NAMESPACE, "agent", blocks(0..10)).await?;
        let view = sim.cache(1).resolve(&keys(0..20)).await?;
        let (freer, writer) = (sim.cache(0), sim.cache(1));

        tokio::try_join!(freer.free("agent"), writer.put_after(Some(key(9)), blocks(10..20)))?;

        drop(view);
        sim.rest(2).await;
        for host in 0..4 {
            assert!(sim.cache(host).resolve(&keys(0..20)).await?.is_empty());
            assert_eq!(sim.cache(host).resolve(&keys(10..20)).await?.len(), 10);
        }
        Ok(())
    });
}

#[test]
fn a_free_that_races_puts_for_its_session_and_a_split_leaves_none_of_them() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        let agent = async |number: u64| {
            let (name, first) = (format!("agent-{number}"), 10 * number);
            let (freer, writer) = (sim.cache(number as usize % 5), sim.cache(0));
            freer.open(&name).await?;
            writer.put_for(NAMESPACE, &name, blocks(first..first + 2)).await?;
            sleep(Duration::from_micros(500 * number)).await;
            tokio::try_join!(
                freer.free(&name),
                writer.put_for(NAMESPACE, &name, blocks(first + 2..first + 4))
            )?;
            freer.open(&name).await?;
            for start in [first, first + 2] {
                ensure!(writer.resolve(&keys(start..start + 2)).await?.is_empty(), "{name} has {start}");
            }
            Ok(())
        };
        let split = async {
            let split = |it: &tensorkeel_core::ShardConfig| Proposal {
                action: Action::SplitShard { shard: it.shard, parts: 2 },
                reason: "story".into(),
            };
            let proposals = sim.client(0).map().await?.shards.iter().map(split).collect();
            Ok(sim.client(0).propose("story", proposals).await?)
        };

        tokio::try_join!(try_join_all((0..100).map(agent)), split).map(drop)
    });
}

#[test]
fn a_drop_waits_for_the_puts_that_a_host_still_has_under_way() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--lease=2s")).await;
        sim.partition(&[0], &[1, 2, 3]);
        let puts = try_join_all((0..16).map(|chat| put_own(&sim, 0, 10 * chat..10 * chat + 2)));
        let drop = async {
            sleep(Duration::from_millis(200)).await;
            sim.heal();
            Ok(sim.cache(1).drop_and_report().await?.unreachable)
        };

        let (_, unreachable) = tokio::try_join!(puts, drop)?;

        sim.rest(5).await;
        let mut left = BTreeSet::new();
        for chat in 0..16 {
            left.extend((!sim.cache(2).resolve(&[key(10 * chat)]).await?.is_empty()).then_some(chat));
        }
        assert_eq!((left, unreachable), Default::default());
        Ok(())
    });
}

#[test]
fn the_first_try_of_an_acknowledged_put_does_not_bring_it_back_after_a_drop() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(6).arg("--lease=2s")).await;
        let (delay, start) = (Duration::from_millis(9500), Instant::now());
        let delay_from_0 = |to| {
            sim.harm_links(&[0], to, LinkFault::Slow(delay));
            sim.harm_links(to, &[0], LinkFault::Cut);
        };
        // No helper gets across, so the puts go on in the shards of their own side.
        sim.partition(&[1, 2], &[3, 4, 5]);
        delay_from_0(&[3, 4, 5]);
        let put = async |chat: u64| {
            let put = timeout(Duration::from_millis(1500), put_own(&sim, 0, 10 * chat..10 * chat + 2));
            (matches!(put.await, Ok(Ok(_))) && start.elapsed() > Duration::from_secs(1)).then_some(chat)
        };
        let acknowledged = Vec::from_iter(join_all((0..60).map(put)).await.into_iter().flatten());
        sim.heal();
        delay_from_0(&[1, 2, 3, 4, 5]);

        sim.eventually(async || Ok(sim.cache(1).drop_all().await?)).await?;

        assert!(start.elapsed() < delay && !acknowledged.is_empty(), "it shows nothing");
        sleep_until(start + delay + Duration::from_secs(1)).await;
        sim.heal();
        sim.rest(10).await;
        for chat in acknowledged {
            assert!(sim.cache(2).resolve(&[key(10 * chat)]).await?.is_empty(), "put {chat} is back");
        }
        Ok(())
    });
}

#[test]
fn a_conversation_that_leaves_a_long_chunk_branches_only_once() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        sim.cache(0).put((0..1000).map(|it| block(it, 24)).collect()).await?;

        for end in (5000..5050).step_by(10) {
            sim.cache(1).resolve(&[keys(0..20), keys(5000..end + 10)].concat()).await?;
            sim.cache(1).put(blocks(end..end + 10)).await?;
        }

        for host in [0, 1] {
            assert_eq!(sim.client(host).status().await?.home_chains, 1);
        }
        Ok(())
    });
}

#[test]
fn a_host_that_was_cut_off_during_a_drop_serves_none_of_its_blocks_unmarked_once_it_is_back() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--spare-copies=never")).await;
        for first in (0..3000).step_by(2) {
            sim.cache(0).put(blocks(first..first + 2)).await?;
        }
        sim.isolate(0);
        sim.rest(3).await;
        sim.eventually(async || Ok(sim.cache(1).drop_all().await?)).await?;
        sim.rest(3).await;

        sim.heal();

        for first in (0..6000).map(|it| 2998 - 2 * it % 3000) {
            let found = sim.cache(0).resolve(&keys(first..first + 2)).await?;
            assert!(found.is_empty() || found.stale(), "{first}");
            sleep(Duration::from_micros(500)).await;
        }
        Ok(())
    });
}
