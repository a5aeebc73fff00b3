//! A burst of work in a large cluster must not breed more, or a fleet that has fallen behind stays there.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, Work, blocks, story};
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
