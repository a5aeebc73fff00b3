//! What the drives keep follows from the directory, whoever has heard of what.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, story};

async fn fragments(sim: &Sim) -> Result<u64> {
    let mut count = 0;
    for host in sim.running() {
        count += sim.client(host).status().await?.disk.fragments;
    }
    Ok(count)
}

fn on_drives(sim: &Sim) -> Result<BTreeSet<u64>> {
    sim.running().into_iter().try_fold(BTreeSet::new(), |all, host| Ok(&all | &sim.blocks_on_drives(host)?))
}

#[test]
fn a_chunk_that_hops_between_shards_stays_whole_although_a_holder_hears_of_no_fork() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).small_chunks().arg("--repair-after=1h")).await;
        sim.cache(0).open("hop-0").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;

        for hop in 0..6 {
            sim.pause(3);
            sim.eventually(async || {
                Ok(sim.cache(0).fork(&format!("hop-{hop}"), &format!("hop-{}", hop + 1), None).await?)
            })
            .await?;
            sim.eventually(async || Ok(sim.cache(0).free(&format!("hop-{hop}")).await?)).await?;
            sim.restart(3);
            sim.ready().await?;
            sim.rest(hop).await;
        }
        sim.rest(130).await;

        assert_eq!(fragments(&sim).await?, 4 * 2);
        sim.lose_power(0);
        sim.rest(5).await;
        assert_eq!(sim.cache(1).read("hop-6").await?.len(), 100);
        Ok(())
    });
}

#[test]
fn blocks_that_are_freed_after_a_long_calm_begin_to_go_within_two_minutes() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for (name, first) in [("kept", 0), ("freed", 10)] {
            sim.cache(0).open(name).await?.append(blocks(first..first + 10)).await?;
        }
        sim.rest(200).await;

        let idle = sim.work_during(sim.rest(120)).await;
        sim.cache(1).free("freed").await?;
        sim.rest(120).await;

        assert!(idle.sent.get("Marks").is_some_and(|it| it.messages <= 4 * 2 * 2 * 4), "{idle:?}");
        assert!(on_drives(&sim)?.iter().all(|number| *number < 10) && fragments(&sim).await? == 4);
        Ok(())
    });
}

#[test]
fn blocks_that_are_cut_off_while_memory_is_full_leave_the_drives_once_it_has_room() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let (cache, large) = (sim.cache(0), |first: u64| (first..first + 16).map(|it| block(it, 16 << 10)));
        let (truncated, forked) = (cache.open("truncated").await?, cache.open("forked").await?);
        truncated.append(large(0).collect::<Vec<_>>()).await?;
        forked.append(large(100).collect::<Vec<_>>()).await?;
        sim.rest(5).await;
        let mut views = vec![truncated.resolve().await?, forked.resolve().await?];
        let filler = cache.open("filler").await?;
        while filler.append(vec![block(1000 + u64::from(filler.len()), 16 << 10)]).await.is_ok() {
            views.truncate(2);
            views.push(filler.resolve().await?);
        }

        truncated.truncate(2).await?;
        cache.fork("forked", "child", Some(2)).await?;
        cache.free("forked").await?;
        sim.rest(10).await;
        assert!(on_drives(&sim)?.is_superset(&[15, 115].into()), "there was room for the copies");
        drop(views);
        cache.open("truncated").await?.append(blocks(200..204)).await?;
        sim.rest(130).await;

        let left = Vec::from_iter(
            on_drives(&sim)?.into_iter().filter(|it| (2..100).contains(it) || (102..200).contains(it)),
        );
        assert_eq!(left, [0; 0]);
        sim.lose_power(0);
        sim.rest(5).await;
        assert_eq!(
            [sim.cache(1).read("truncated").await?.len(), sim.cache(1).read("child").await?.len()],
            [6, 2]
        );
        Ok(())
    });
}

#[test]
fn chunks_that_pass_from_fork_to_fork_during_a_repair_are_repaired() {
    const AGENTS: u64 = 30;
    const HOPS: u64 = 12;
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        for agent in 0..AGENTS {
            sim.cache(1).open(&format!("{agent}-0")).await?.append(blocks(agent..agent + 1)).await?;
        }
        sim.rest(10).await;
        (0..5).for_each(|host| sim.set_drive(host, 0, Some(DriveFault::Slow(Duration::from_millis(200)))));

        sim.kill(0);
        sim.forget(0).await?;
        let hop = async |agent| {
            for hop in 0..HOPS {
                let (parent, child) = (format!("{agent}-{hop}"), format!("{agent}-{}", hop + 1));
                sim.eventually(async || Ok(sim.cache(1).fork(&parent, &child, None).await?)).await?;
                sim.eventually(async || Ok(sim.cache(1).free(&parent).await?)).await?;
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all((0..AGENTS).map(hop)).await?;
        sim.rest(60).await;

        assert_eq!(fragments(&sim).await?, 4 * AGENTS);
        Ok(())
    });
}

/// It is no backup of host 0, whose frees would wait for it without etcd.
const SILENT: usize = 3;

#[test]
fn a_fork_in_a_silent_shard_outlasts_its_parent_and_a_later_fork() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5).arg("--spare-copies=never")).await;
        let owned = async |prefix: &str, host: usize| {
            for name in (0..).map(|number| format!("{prefix}-{number}")) {
                if sim.owner_of(&name, 0).await? == host {
                    return anyhow::Ok(name);
                }
            }
            unreachable!()
        };
        let (parent, kept, brief) =
            (owned("parent", 0).await?, owned("kept", SILENT).await?, owned("brief", 0).await?);
        sim.cache(0).open(&parent).await?.append(blocks(0..10)).await?;
        sim.rest(100).await;
        sim.flush_memory().await?;
        sim.rest(100).await;
        sim.etcd().pause();
        sim.cache(0).fork(&parent, &kept, None).await?;
        sim.isolate(SILENT);
        sim.cache(0).fork(&parent, &brief, None).await?;
        sim.rest(60).await;
        sim.cache(0).free(&brief).await?;
        sim.cache(0).free(&parent).await?;
        sim.rest(200).await;
        sim.heal();
        sim.etcd().resume();
        sim.rest(30).await;
        sim.flush_memory().await?;
        assert_eq!(sim.cache(2).read(&kept).await?.len(), 10);
        Ok(())
    });
}

/// Frees a session and its `forks`, which were made while an unrelated shard was down, and wants the drives empty.
async fn free_forks_beside_a_silent_shard(forks: usize) -> Result<()> {
    let sim = Sim::start(Shape::with_drives(5).arg("--spare-copies=never")).await;
    let (mut names, mut candidates) = (Vec::new(), (0..).map(|number| format!("s-{number}")));
    while let Some(name) = candidates.next().filter(|_| names.len() <= forks) {
        if sim.owner_of(&name, 0).await? == 0 {
            names.push(name);
        }
    }
    sim.cache(0).open(&names[0]).await?.append(blocks(0..10)).await?;
    sim.rest(300).await;
    sim.etcd().pause();
    sim.isolate(SILENT);
    for name in &names[1..] {
        sim.cache(0).fork(&names[0], name, None).await?;
    }
    sim.rest(60).await;

    for name in &names {
        sim.cache(0).free(name).await?;
    }
    sim.rest(600).await;

    for host in (0..5).filter(|host| *host != SILENT) {
        assert!(sim.blocks_on_drives(host)?.is_empty(), "freed blocks stay on host {host}");
    }
    Ok(())
}

#[test]
fn a_silent_shard_holds_up_no_erasure_of_what_one_fork_had() {
    story(async || free_forks_beside_a_silent_shard(1).await);
}

#[test]
fn a_silent_shard_holds_up_no_erasure_of_what_two_forks_had() {
    story(async || free_forks_beside_a_silent_shard(2).await);
}
