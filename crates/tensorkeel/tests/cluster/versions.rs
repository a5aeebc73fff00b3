//! A key has one version unless there are faults, and none once it has been dropped.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Cache, Version};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::{KeyId, NodeId, NodeKey, ShardConfig};
use tokio::time::sleep;

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, options};
use crate::holders::shards_leave;
use crate::sharing::{each_is_found_alone, keys, signed};

async fn served(cache: &Cache, numbers: Range<u32>) -> Result<Vec<Version>> {
    Ok(cache.resolve(&keys(numbers)).await?.iter().map(|block| block.version()).collect())
}

pub(crate) async fn is_served_when_named(
    cache: &Cache,
    numbers: Range<u32>,
    versions: &[Version],
) -> Result<()> {
    eventually("the version that is named is served", async || {
        let view = cache.resolve_exact(&keys(numbers.clone()), versions).await?;
        assert!(view.iter().zip(versions).all(|(block, version)| block.version() == *version));
        Ok(view.missed() == 0)
    })
    .await
}

#[tokio::test]
async fn a_put_that_loses_does_not_make_a_sessions_blocks_its_keys_versions() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let first = cluster.caches[0].put(signed(0..4, 0)).await?;
    let session = cluster.caches[1].open("agent").await?;
    session.append(signed(0..4, 1)).await?;
    assert_eq!(cluster.caches[1].put(signed(0..4, 1)).await?, first);

    session.truncate(1).await?;

    assert_eq!(cluster.caches[1].put(signed(0..4, 2)).await?, first);
    eventually("the winner is served", async || Ok(served(&cluster.caches[1], 1..4).await? == first[1..]))
        .await
}

#[tokio::test]
async fn a_put_loses_all_its_keys_although_its_host_has_the_first_ones_from_a_branch() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    // They are two chunks.
    let first = cluster.caches[0].put(signed(0..80, 0)).await?;
    let _view = cluster.caches[1].resolve(&keys(0..4)).await?;
    cluster.caches[1].put_after(keys(3..4).pop(), signed(100..101, 1)).await?;

    assert_eq!(cluster.caches[1].put(signed(0..80, 1)).await?, first);

    assert_eq!(served(&cluster.caches[1], 0..80).await?, first);
    Ok(())
}

#[tokio::test]
async fn a_put_loses_all_its_keys_although_a_third_conversation_has_won_its_prompt() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    cluster.caches[2].put([signed(0..4, 2), signed(200..236, 2)].concat()).await?;
    let first = cluster.caches[0].put(signed(0..84, 0)).await?;
    let _view = cluster.caches[1].resolve(&keys(0..8)).await?;
    cluster.caches[1].put_after(keys(7..8).pop(), signed(100..101, 1)).await?;

    assert_eq!(cluster.caches[1].put(signed(0..84, 1)).await?, first);
    Ok(())
}

#[tokio::test]
async fn dropped_blocks_are_not_served_while_they_wait_for_the_drives() -> Result<()> {
    let shape = ClusterOptions { disk_bytes: 64 << 20, disk_bytes_per_s: Some(2_000_000), ..options(3) };
    let cluster = Fixture::without_spares(shape).await?;
    let cache = &cluster.caches[0];
    cache.put(blocks(0..8, 1 << 20)).await?;
    sleep(Duration::from_millis(200)).await;

    cluster.command(0, &["namespaces", "drop", NAMESPACE]).await?;

    assert_eq!(served(cache, 0..8).await?, []);
    let new = cache.put(signed(0..8, 1)).await?;
    assert_eq!(served(cache, 0..8).await?, new);
    Ok(())
}

#[tokio::test]
async fn a_put_on_a_host_that_missed_a_drop_inherits_nothing_that_was_dropped() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    cluster.caches[0].put(signed(0..8, 0)).await?;
    assert_eq!(served(&cluster.caches[1], 0..8).await?.len(), 8);
    cluster.isolate(1).await?;
    eventually("it is dropped", async || {
        Ok(cluster.command(0, &["namespaces", "drop", NAMESPACE]).await?["error"].is_null())
    })
    .await?;
    let view = cluster.caches[1].resolve(&keys(0..8)).await?;
    assert_eq!(view.len(), 8);

    let writer = cluster.caches[1].with_each_key();
    let heal = async {
        sleep(Duration::from_millis(300)).await;
        cluster.heal().await
    };
    let (_, healed) = tokio::join!(writer.put_after(keys(7..8).pop(), signed(8..40, 1)), heal);
    healed?;
    eventually("it is stored", async || Ok(writer.put(signed(8..40, 1)).await.is_ok())).await?;
    each_is_found_alone(&cluster.caches[2], 8..40).await?;

    eventually("it has heard", async || Ok(served(&cluster.caches[1], 0..8).await?.is_empty())).await?;
    for cache in &cluster.caches {
        assert_eq!(served(cache, 0..40).await?, []);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_put_that_overlaps_a_drop_does_not_keep_the_dropped_prompt() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let mut readers = Vec::new();
    for race in 0..60 {
        let cache = |host: usize| cluster.clients[host].cache(&format!("race-{race}"));
        let (writer, brancher, dropper) = (cache(0)?, cache(1)?, cache(2)?);
        writer.put(signed(0..8, 0)).await?;
        writer.put_after(keys(7..8).pop(), signed(8..16, 0)).await?;
        eventually("the prompt is found", async || Ok(served(&brancher, 0..8).await?.len() == 8)).await?;

        let branch = async {
            sleep(Duration::from_millis(race % 4)).await;
            brancher.put_after(keys(7..8).pop(), signed(100..108, 1)).await
        };
        let drop = async {
            sleep(Duration::from_millis(race / 4 % 3)).await;
            dropper.drop_all().await
        };
        tokio::try_join!(branch, drop)?;
        readers.push(cache(3)?);
    }

    for reader in readers {
        eventually("the prompt is gone", async || Ok(served(&reader, 0..8).await?.is_empty())).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_put_leaves_alone_the_resident_keys_in_its_middle() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let first = cluster.caches[0].put(signed(2..4, 0)).await?;

    let second = cluster.caches[0].put(signed(0..6, 1)).await?;

    assert_eq!(second[2..4], first);
    for cache in &cluster.caches {
        assert_eq!(served(cache, 0..6).await?, second);
    }
    Ok(())
}

#[tokio::test]
async fn a_put_takes_nothing_from_a_silent_host_s_branch_and_each_version_is_served_whole() -> Result<()> {
    let cluster = Fixture::without_spares(options(5)).await?;
    // They are two chunks.
    let old = cluster.caches[0].put(signed(0..70, 0)).await?;
    cluster.caches[0].put_after(keys(69..70).pop(), signed(70..100, 0)).await?;
    assert_eq!(served(&cluster.caches[1], 0..70).await?, old);
    let branch = cluster.caches[1].put_after(keys(69..70).pop(), signed(200..201, 1)).await?;
    cluster.kill(0).await?;
    shards_leave(&cluster, 0).await?;
    cluster.pause(1)?;

    let new = cluster.caches[2].put(signed(0..70, 2)).await?;
    cluster.resume(1).await?;

    assert!(new.iter().all(|version| !old.contains(version)));
    assert_eq!(served(&cluster.caches[1], 0..70).await?, old);
    for cache in &cluster.caches[1..] {
        is_served_when_named(cache, 0..70, &new).await?;
    }
    assert_eq!(served(&cluster.caches[1], 200..201).await?, branch);
    Ok(())
}

/// A conversation on host 0, of which the second put begins in a shard that can be lost without the first's.
struct Straddling {
    cluster: Fixture,
    shard: ShardConfig,
    /// Their loss takes that shard.
    hosts: [usize; 2],
    first: Range<u32>,
    second: Range<u32>,
    versions: Vec<Version>,
}

impl Straddling {
    async fn start(len: u32) -> Result<Self> {
        Self::with(options(7), len).await
    }

    /// Only the drives have the conversation, and the shard is lost. Returns the hosts that have not been restarted too.
    async fn on_disk_and_lost() -> Result<(Self, Vec<Cache>)> {
        let scene = Self::with(ClusterOptions { disk_bytes: 64 << 20, ..options(7) }, 4).await?;
        let cluster = &scene.cluster;
        for client in &cluster.clients {
            client.switch_policy("shards", false).await?;
        }
        eventually("all is written", async || Ok(cluster.status(0).await?.disk.queued_bytes == 0)).await?;
        cluster.kill(0).await?;
        shards_leave(cluster, 0).await?;
        scene.lose_shard().await?;
        let others = Vec::from_iter((1..7).filter(|host| !scene.hosts.contains(host)));
        for &host in &others {
            scene.await_loss(host).await?;
        }
        let caches = others.into_iter().map(|host| cluster.caches[host].clone()).collect();
        Ok((scene, caches))
    }

    /// The versions of the second put, for a host that asks for the whole conversation.
    async fn followed(&self, cache: &Cache) -> Result<Vec<Version>> {
        let all = [keys(self.first.clone()), keys(self.second.clone())].concat();
        eventually("all is found", async || Ok(cache.resolve(&all).await?.missed() == 0)).await?;
        Ok(cache.resolve(&all).await?.iter().skip(1).map(|block| block.version()).collect())
    }

    async fn with(options: ClusterOptions, len: u32) -> Result<Self> {
        let cluster = Fixture::without_spares(options).await?;
        let (cache, map) = (&cluster.caches[0], cluster.clients[0].map().await?);
        let host = |node: NodeId| (0..7).find(|host| NodeKey::of(&cluster.clients[*host].node()) == node.key);
        let has_any = |shard: &ShardConfig, hosts: &[usize]| {
            shard.members().filter_map(host).any(|member| hosts.contains(&member))
        };
        let choices = map.shards.iter().filter(|shard| !has_any(shard, &[0])).find_map(|shard| {
            let hosts = [host(shard.owner)?, host(*shard.backups.first()?)?];
            Some((shard.clone(), hosts, map.shards.iter().find(|other| !has_any(other, &hosts))?))
        });
        let (shard, hosts, safe) = choices.unwrap();
        let key_in = |shard: &ShardConfig, from: u32| {
            let slot = |number| KeyId::of(cache.namespace(), keys(number..number + 1)[0].as_bytes()).slot();
            (from..).find(|number| shard.covers(slot(*number))).unwrap()
        };
        let first = key_in(safe, 0);
        let start = key_in(&shard, first + 1);
        cache.put(signed(first..first + 1, 0)).await?;
        let second = start..start + len;
        let versions =
            cache.with_each_key().put_after(keys(first..first + 1).pop(), signed(second.clone(), 0)).await?;
        Ok(Self { cluster, shard, hosts, first: first..first + 1, second, versions })
    }

    /// Returns another host that has not been restarted.
    async fn lose_shard(&self) -> Result<usize> {
        let Self { cluster, hosts, .. } = self;
        hosts.iter().try_for_each(|host| cluster.pause(*host))?;
        tokio::try_join!(cluster.kill(hosts[0]), cluster.kill(hosts[1]))?;
        tokio::try_join!(cluster.restart(hosts[0], Disk::Same), cluster.restart(hosts[1], Disk::Same))?;
        let other = (1..7).find(|host| !hosts.contains(host)).unwrap();
        self.await_loss(other).await?;
        Ok(other)
    }

    async fn await_loss(&self, host: usize) -> Result<()> {
        let Self { cluster, shard, .. } = self;
        let is_new =
            |it: &ShardConfig| it.shard == shard.shard && it.token.generation > shard.token.generation;
        eventually("it is lost", async || Ok(cluster.clients[host].map().await?.shards.iter().any(is_new)))
            .await
    }
}

#[tokio::test]
async fn a_version_that_is_read_from_the_drives_after_its_shard_was_lost_wins_again() -> Result<()> {
    let (scene, caches) = Straddling::on_disk_and_lost().await?;

    assert_eq!(scene.followed(&caches[1]).await?, scene.versions);

    each_is_found_alone(&caches[0], scene.second.clone()).await?;
    let put = async || caches[0].put(signed(scene.second.clone(), 1)).await;
    eventually("it is answered", async || Ok(put().await.is_ok())).await?;
    assert_eq!(put().await?, scene.versions);
    Ok(())
}

#[tokio::test]
async fn a_version_outlasts_another_that_was_put_while_its_host_was_silent_and_its_key_s_shard_lost()
-> Result<()> {
    // They are two chunks.
    let scene = Straddling::start(70).await?;
    let Straddling { cluster, second, versions, .. } = &scene;
    cluster.pause(0)?;
    shards_leave(cluster, 0).await?;
    let caches = [0, scene.lose_shard().await?].map(|host| &cluster.caches[host]);
    eventually("it is stored", async || Ok(caches[1].put(signed(second.clone(), 1)).await.is_ok())).await?;
    let new = caches[1].put(signed(second.clone(), 1)).await?;

    cluster.resume(0).await?;

    assert_ne!(new, *versions);
    for cache in caches {
        is_served_when_named(cache, second.clone(), &new).await?;
        is_served_when_named(cache, second.clone(), versions).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_first_version_wins_again_after_the_shard_of_its_key_was_lost() -> Result<()> {
    let scene = Straddling::start(4).await?;
    let Straddling { cluster, second, versions, .. } = &scene;

    let other = scene.lose_shard().await?;

    let alone = keys(second.start..second.start + 1);
    eventually("its hint is back", async || Ok(cluster.caches[other].prefix_len(&alone).await? == 1)).await?;
    assert_eq!(cluster.caches[other].put(signed(second.clone(), 1)).await?, *versions);
    Ok(())
}
