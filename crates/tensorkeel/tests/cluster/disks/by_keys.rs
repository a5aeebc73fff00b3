//! Chains and sessions that are only on the drives, and the keys that lead to them.

use std::time::Duration;

use tensorkeel_client::Name;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_core::NodeKey;

use super::*;
use crate::holders::shards_leave;
use crate::sharing::total;

/// Each host writes to its own drive alone.
fn unstriped(hosts: usize) -> ClusterOptions {
    ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(hosts) }
}

#[tokio::test]
async fn a_prompt_on_disk_does_not_keep_a_dead_host_s_chains_and_forks_listed() -> Result<()> {
    let mut options = unstriped(4);
    options.node_args.push("--forget-lost-after=500ms".into());
    let cluster = Fixture::without_spares(options).await?;
    let (dying, staying) = (&cluster.caches[0], &cluster.caches[1]);
    staying.put(blocks(0..1, 64)).await?;
    staying.put_after(keys(0..1).pop(), blocks(1..2, 64)).await?;
    append(&cluster, 1, "parent", 10..11).await?;
    eventually("the prompt is found", async || Ok(dying.resolve(&keys(0..1)).await?.len() == 1)).await?;
    dying.put_after(keys(0..1).pop(), blocks(2..3, 64)).await?;
    dying.fork("parent", "fork", None).await?.append(blocks(11..12, 64)).await?;
    written(&cluster, 0).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    // Beside an idle parent, the fork has as good a claim to the prompt.
    eventually("the fork is forgotten", async || {
        staying.open("parent").await?;
        Ok(staying.sessions().await?.len() == 1)
    })
    .await?;
    eventually("a chain and a session are left", async || {
        Ok(total(&cluster, |status| status.directory_entries).await? == 2)
    })
    .await?;
    assert_eq!(read(&cluster, 2, "parent").await?, [10]);
    Ok(())
}

#[tokio::test]
async fn a_dead_host_s_fork_stays_while_the_drives_have_blocks_that_only_it_lists() -> Result<()> {
    let mut options = unstriped(4);
    options.node_args.push("--forget-lost-after=500ms".into());
    let cluster = start(options).await?;
    append(&cluster, 1, "parent", 0..3).await?;
    cluster.caches[0].fork("parent", "fork", Some(2)).await?.append(blocks(10..11, 64)).await?;
    append(&cluster, 0, "lost", 20..21).await?;
    cluster.caches[1].free("parent").await?;
    eventually("the parent is swept", async || Ok(fragments(&cluster, [1]).await? == [2])).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    let is_forgotten = async || Ok(matches!(cluster.caches[2].home("lost").await, Err(Error::Miss(_))));
    eventually("the other is forgotten", is_forgotten).await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(read(&cluster, 2, "fork").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn keys_are_found_alone_once_their_drive_is_back_although_their_chains_have_changed_hands() -> Result<()>
{
    let cluster = Fixture::without_spares(unstriped(4)).await?;
    for first in (0..100).step_by(10) {
        cluster.caches[0].put(blocks(first..first + 10, 64)).await?;
    }
    written(&cluster, 0).await?;
    each_is_found_alone(&cluster.caches[1], 0..100).await?;

    cluster.kill(0).await?;
    shards_leave(&cluster, 0).await?;
    // The owners try in vain to read the keys whose hints that has lost.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let names = (1..4).map(|host| Name::new(&cluster.name(host))).collect::<Result<Vec<_>, _>>()?;
    let proposals = cluster.clients[1].map().await?.shards.into_iter().filter_map(|config| {
        let owner = names.iter().position(|name| NodeKey::of(name) == config.owner.key)?;
        let to = names[(owner + 1) % names.len()].clone();
        Some(Proposal { action: Action::MoveShard { shard: config.shard, to }, reason: "test".into() })
    });
    cluster.clients[1].propose("test", proposals.collect()).await?;
    cluster.restart(0, false).await?;

    each_is_found_alone(&cluster.caches[2], 0..100).await
}

#[tokio::test]
async fn a_session_that_is_only_on_disk_is_found_by_its_keys() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..150, 4096)).await?;
    written(&cluster, 0).await?;
    push_out(&cluster, 0).await?;
    let parting = [keys(0..100), keys(1000..1050)].concat();

    for cache in &cluster.caches[..2] {
        eventually("it is counted", async || Ok(cache.prefix_len(&keys(0..160)).await? == 150)).await?;
        eventually("a part is counted", async || Ok(cache.prefix_len(&parting).await? == 100)).await?;
    }
    for (host, wanted, found) in [(1, parting, 100), (2, keys(0..160), 150), (0, keys(0..160), 150)] {
        let resolved = async || anyhow::Ok(numbers(&cluster.caches[host].resolve(&wanted).await?));
        eventually("it is found", async || Ok(resolved().await? == Vec::from_iter(0..found))).await?;
    }

    cluster.caches[0].free("agent").await?;
    assert_eq!(cluster.caches[3].prefix_len(&keys(0..160)).await?, 0);
    Ok(())
}

/// Sessions that each append a common prompt and blocks of their own as one chunk, on these hosts in turn.
async fn agents(cluster: &Fixture, hosts: Range<usize>, count: u32) -> Result<()> {
    for (agent, host) in (0..count).zip(hosts.clone().cycle()) {
        let session = cluster.caches[host].open(&format!("agent-{agent}")).await?;
        session.append([blocks(0..4, 4096), blocks(own(agent), 4096)].concat()).await?;
    }
    for host in hosts {
        written(cluster, host).await?;
    }
    Ok(())
}

fn own(agent: u32) -> Range<u32> {
    100 + 10 * agent..104 + 10 * agent
}

/// Each is counted, which leaves it on disk, and then a query that parts from it is resolved.
async fn agents_are_found(cluster: &Fixture, host: usize, count: u32) -> Result<()> {
    let cache = &cluster.caches[host];
    for agent in 0..count {
        let wanted = [keys(0..4), keys(own(agent))].concat();
        eventually("it is counted", async || Ok(cache.prefix_len(&wanted).await? == 8)).await?;
    }
    for agent in 0..count {
        let expected = Vec::from_iter((0..4).chain(own(agent).take(2)));
        let wanted = [keys(0..4), keys(own(agent))[..2].to_vec(), keys(50..52)].concat();
        eventually("it is found", async || Ok(numbers(&cache.resolve(&wanted).await?) == expected)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn sessions_on_disk_that_part_within_a_chunk_are_all_found() -> Result<()> {
    let cluster = Fixture::without_spares(with_disks(4)).await?;
    cluster.switch_migration(false).await?;
    agents(&cluster, 0..2, 12).await?;
    for host in 0..2 {
        push_out(&cluster, host).await?;
    }

    agents_are_found(&cluster, 3, 12).await
}

#[tokio::test]
async fn a_session_on_disk_is_found_by_its_keys_after_its_home_has_restarted_until_it_is_freed() -> Result<()>
{
    let cluster = Fixture::without_spares(with_disks(4)).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..150, 4096)).await?;
    written(&cluster, 0).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    for cache in &cluster.caches[1..] {
        eventually("it is counted", async || Ok(cache.prefix_len(&keys(0..160)).await? == 150)).await?;
    }
    let resolved = async || anyhow::Ok(numbers(&cluster.caches[1].resolve(&keys(0..160)).await?));
    eventually("it is found", async || Ok(resolved().await? == Vec::from_iter(0..150))).await?;

    eventually("it is freed", async || Ok(cluster.caches[2].free("agent").await.is_ok())).await?;
    for cache in &cluster.caches[1..] {
        assert_eq!(cache.prefix_len(&keys(0..160)).await?, 0);
        assert_eq!(cache.resolve(&keys(0..160)).await?.len(), 0);
    }
    Ok(())
}

#[tokio::test]
async fn a_restarted_home_s_sessions_are_found_although_a_lookup_of_their_first_key_names_too_few_nodes()
-> Result<()> {
    let cluster = Fixture::without_spares(with_disks(7)).await?;
    agents(&cluster, 0..1, 30).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    agents_are_found(&cluster, 1, 30).await
}

/// Four of the hosts that have lost theirs are named for the prompt's first key, and four for each of the others.
#[tokio::test]
async fn sessions_that_the_drives_have_evicted_do_not_hide_one_in_memory() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { disk_bytes: 10 << 20, ..unstriped(10) }).await?;
    cluster.switch_migration(false).await?;
    agents(&cluster, 0..8, 8).await?;
    for host in 0..8 {
        push_out(&cluster, host).await?;
    }
    let (cache, mut newer) = (&cluster.caches[9], 1000..);
    eventually("the prompt is lost", async || {
        for (host, first) in (0..10).cycle().take(120).zip(&mut newer) {
            append(&cluster, host, &format!("newer-{first}"), first..first + 1).await?;
        }
        Ok(cache.prefix_len(&keys(0..4)).await? == 0)
    })
    .await?;

    cluster.caches[8].open("new").await?.append(blocks(0..6, 4096)).await?;

    eventually("it is counted", async || Ok(cache.prefix_len(&keys(0..4)).await? == 4)).await?;
    let resolved = async || anyhow::Ok(numbers(&cache.resolve(&keys(0..4)).await?));
    eventually("it is found", async || Ok(resolved().await? == [0, 1, 2, 3])).await
}

/// Three lost ones fill a node's proposals, and one from each of three other nodes fills the searcher's attempts.
#[tokio::test]
async fn sessions_that_the_drives_have_evicted_do_not_hide_one_on_disk() -> Result<()> {
    for (lost_on, lost, searcher) in [(0..1, 20, 0), (0..1, 20, 1), (1..4, 3, 0)] {
        let options = ClusterOptions { disk_bytes: 10 << 20, ..unstriped(4) };
        let cluster = Fixture::without_spares(options).await?;
        let (cache, prompt) = (&cluster.caches[searcher], keys(0..4));
        agents(&cluster, lost_on.clone(), lost).await?;
        for host in lost_on {
            push_out(&cluster, host).await?;
        }
        // Once its keys have been read, a session no longer counts as a guess.
        eventually("their keys are read", async || Ok(cache.prefix_len(&prompt).await? == 4)).await?;
        let mut newer = 1000..;
        eventually("the prompt is lost", async || {
            for (host, first) in (0..4).cycle().take(48).zip(&mut newer) {
                append(&cluster, host, &format!("newer-{first}"), first..first + 1).await?;
            }
            Ok(cache.prefix_len(&prompt).await? == 0)
        })
        .await?;
        cluster.caches[0].open("new").await?.append(blocks(0..10, 4096)).await?;
        written(&cluster, 0).await?;
        push_out(&cluster, 0).await?;
        eventually("its keys are read", async || Ok(cache.prefix_len(&keys(0..10)).await? == 10)).await?;

        eventually("it is counted", async || Ok(cache.prefix_len(&prompt).await? == 4)).await?;
        eventually("it is found", async || Ok(numbers(&cache.resolve(&prompt).await?) == [0, 1, 2, 3]))
            .await?;
    }
    Ok(())
}
