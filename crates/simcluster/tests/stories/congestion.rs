//! A burst of work in a large cluster must not breed more, or a fleet that has fallen behind stays there.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tensorkeel_core::NodeKey;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, Work, blocks, key, story};
use tokio::time::sleep;

fn sent(work: &Work, kind: &str) -> u64 {
    work.sent.get(kind).map_or(0, |it| it.messages)
}

/// The hosts that own shards, and the others.
async fn owners_and_wards(sim: &Sim) -> anyhow::Result<(Vec<usize>, Vec<usize>)> {
    let statuses =
        try_join_all(sim.running().into_iter().map(async |it| sim.client(it).status().await)).await?;
    Ok((0..statuses.len()).partition(|host| statuses[*host].owned_shards > 0))
}

#[test]
fn owners_that_are_all_late_get_fewer_questions_than_their_commits_cost() {
    story(async || {
        let sim = &Sim::start(Shape::in_memory(20).arg("--max-owners=16")).await;
        let (owners, wards) = owners_and_wards(sim).await?;
        let open_many = async |count: u32| {
            let open = async |number: u32| {
                sleep(Duration::from_millis(80) * number).await;
                sim.cache(wards[0]).open(&format!("agent-{number}")).await.map(drop)
            };
            assert!(join_all((0..count).map(open)).await.iter().all(Result::is_ok));
        };
        open_many(100).await;

        sim.harm_links(&owners, &wards[..1], LinkFault::Slow(Duration::from_millis(2500)));
        let work = sim.work_during(open_many(100)).await;

        let questions = sent(&work, "Directory::Locate") + sent(&work, "Directory::Issued");
        // A commit takes four messages.
        assert!(questions < 4 * 100, "{work}");
        Ok(())
    });
}

#[test]
fn a_host_that_leaves_a_large_cluster_does_not_call_on_every_other() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(64).arg("--max-owners=3").arg("--spare-copies=never")).await;
        let (owners, wards) = owners_and_wards(&sim).await?;
        let name = |number| format!("agent-{number}");
        for number in 0..60 {
            sim.cache(wards[0]).open(&name(number)).await?.append(blocks(number..number + 1)).await?;
        }
        // The count is the whole cluster's, so the others' own links with the owners must exist already.
        for &ward in &wards {
            join_all((100..116).map(async |absent| drop(sim.cache(ward).read(&name(absent)).await))).await;
        }

        let work = sim.work_during(async { sim.drain(wards[0]).await.expect("others have room") }).await;

        // Each link has two.
        assert!(sent(&work, "handshake") < 2 * 45, "{work}");
        for number in 0..60 {
            assert_eq!(sim.cache(owners[0]).read(&name(number)).await?.len(), 1);
        }
        Ok(())
    });
}

#[test]
fn an_owner_that_changes_its_backups_is_asked_nothing_and_loses_no_notice() {
    story(async || {
        let sim = &Sim::start(Shape::in_memory(8).arg("--max-owners=5").arg("--spare-copies=never")).await;
        let (owners, wards) = owners_and_wards(sim).await?;
        let (owner, home, mut names) = (owners[0], wards[0], Vec::new());
        for name in (0..1000).map(|number| format!("agent-{number}")) {
            if sim.owner_of(&name, owner).await? == owner {
                sim.cache(home).open(&name).await?.append(blocks(0..1)).await?;
                names.push(name);
            }
        }
        let (freed, kept) = names.split_at(100);
        let (map, key_of) = (sim.client(owner).map().await?, |host| NodeKey::of(&sim.client(host).node()));
        let shard = map.shards.iter().find(|it| it.owner.key == key_of(owner)).expect("it owns some");
        let backup = *owners.iter().find(|it| key_of(**it) == shard.backups[0].key).expect("it has a seat");

        // Some frees are then always on their way to the backups.
        sim.harm_links(&[owner], &owners[1..], LinkFault::Slow(Duration::from_millis(20)));
        let free = async |(number, name): (u32, &String)| {
            sleep(Duration::from_millis(3) * number).await;
            sim.cache(wards[1]).free(name).await
        };
        let change = async {
            let (frees, drain) = tokio::join!(try_join_all((0..).zip(freed).map(free)), sim.drain(backup));
            assert!(frees.is_ok() && drain.is_ok());
            sim.rest(3).await;
        };
        let work = sim.work_during(change).await;

        assert_eq!(sim.client(home).status().await?.home_sessions, kept.len() as u64);
        // A free takes two.
        assert!(work.commits < (2 * freed.len() + kept.len() / 2) as u64, "{} are kept\n{work}", kept.len());
        Ok(())
    });
}

#[test]
fn hosts_that_leave_together_spread_their_moves_over_seconds() {
    story(async || {
        let sim = &Sim::start(Shape::in_memory(24).arg("--max-owners=3").arg("--spare-copies=never")).await;
        let (owners, wards) = owners_and_wards(sim).await?;
        let name = |number| format!("agent-{number}");
        for number in 0..160 {
            let cache = sim.cache(wards[number as usize % 4]);
            cache.open(&name(number)).await?.append(blocks(number..number + 1)).await?;
        }

        let each_second = async {
            let mut commits = Vec::new();
            for _ in 0..12 {
                commits.push(sim.work_during(sim.rest(1)).await.sent.remove("Directory::Request"));
            }
            Vec::from_iter(commits.into_iter().flatten().map(|it| it.messages))
        };
        let (drains, commits) =
            tokio::join!(try_join_all(wards[..4].iter().map(|it| sim.drain(*it))), each_second);

        drains?;
        assert!(commits.iter().all(|it| 4 * it < commits.iter().sum()), "{commits:?}");
        wards[..4].iter().for_each(|ward| sim.kill(*ward));
        for number in 0..160 {
            assert_eq!(sim.cache(owners[0]).read(&name(number)).await?.len(), 1);
        }
        Ok(())
    });
}

/// The prompts have their first key in common, and the hosts that are named for it have only the other one.
#[test]
fn a_popular_prompt_costs_a_further_host_few_hints_and_its_parts_are_found_when_its_first_hosts_have_gone() {
    story(async || {
        let sim = &Sim::start(Shape::in_memory(16).arg("--spare-copies=never")).await;
        let prompt = |first: u64, len: u64| [0].into_iter().chain(first..first + len - 1);
        let fork = async |prompt: &str, host: usize| {
            let fork = sim.cache(host).fork(prompt, &format!("agent-{host}"), None).await.expect("it exists");
            fork.append(blocks(1000 + host as u64..1001 + host as u64)).await.expect("there is room");
            sim.cache(host).read(&format!("agent-{host}")).await.expect("its parent has it");
            sim.rest(1).await;
        };
        let hints = async || -> anyhow::Result<u64> {
            let statuses = try_join_all((0..16).map(async |host| sim.client(host).status().await)).await?;
            Ok(statuses.iter().map(|it| it.indexed_keys).sum())
        };
        for (name, first, hosts) in [("other", 100, 0..5), ("popular", 200, 5..14)] {
            let blocks = prompt(first, 60).flat_map(|it| blocks(it..it + 1)).collect();
            sim.cache(hosts.start).open(name).await?.append(blocks).await?;
            for host in hosts {
                fork(name, host).await;
            }
        }

        let before = hints().await?;
        fork("popular", 14).await;
        let added = hints().await? - before;
        assert!(added < 20, "{added} hints");

        sim.cache(5).free("popular").await?;
        for host in 5..12 {
            sim.cache(host).free(&format!("agent-{host}")).await?;
        }
        sim.rest(1).await;
        let keys = Vec::from_iter(prompt(200, 30).map(key));
        assert_eq!(sim.cache(15).prefix_len(&keys).await?, 30);
        Ok(())
    });
}
