//! Keys are still found when their shard changes hands, and when the chain of their put has gone.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::try_join_all;
use tensorkeel_client::Name;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::engine::Partition;
use tensorkeel_core::{KeyId, NodeKey};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::sharing::{each_is_found_alone, keys, total};

/// Gives each shard to the next host, and then again, while `load` goes on.
async fn while_shards_move(cluster: &Fixture, load: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
    let has_ended = AtomicBool::new(false);
    let moves = async {
        for round in 0..24 {
            let mut proposals = Vec::new();
            for (number, config) in cluster.clients[0].map().await?.shards.into_iter().enumerate() {
                let to = Name::new(&cluster.name((number + round) % cluster.hosts()))?;
                proposals.push(Proposal {
                    action: Action::MoveShard { shard: config.shard, to },
                    reason: "test".into(),
                });
            }
            cluster.clients[0].propose("test", proposals).await?;
        }
        anyhow::Ok(())
    };
    let load = async |host| {
        while !has_ended.load(Relaxed) {
            load(host).await?;
        }
        anyhow::Ok(())
    };
    let loads = try_join_all((0..4 * cluster.hosts()).map(|engine| load(engine % cluster.hosts())));
    tokio::try_join!(moves.inspect(|_| has_ended.store(true, Relaxed)), loads)?;
    let epochs = cluster.clients[0].map().await?.shards.into_iter().map(|config| config.token.epoch);
    ensure!(epochs.max() > Some(4), "shards have hardly moved");
    Ok(())
}

/// No owner loses its lease, however busy the machine is.
async fn without_takeovers(hosts: usize) -> Result<Fixture> {
    let lease = Some(Duration::from_secs(2));
    Fixture::without_spares(ClusterOptions { lease, ..options(hosts) }).await
}

/// A host that has just heard of its shards says all that it has, which may overtake the first hints that it forwards.
async fn without_hints_under_way() -> Result<Fixture> {
    let cluster = Fixture::without_spares(options(4)).await?;
    for numbers in [1000..1060, 1100..1160] {
        cluster.caches[0].put(blocks(numbers.clone(), 64)).await?;
        each_is_found_alone(&cluster.caches[1], numbers).await?;
    }
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_key_is_missed_alone_while_shards_change_hands() -> Result<()> {
    let cluster = without_takeovers(4).await?;
    cluster.caches[0].put(blocks(0..600, 64)).await?;
    each_is_found_alone(&cluster.caches[1], 0..600).await?;

    while_shards_move(&cluster, async |host| {
        let number = rand::random_range(0..600);
        let found = cluster.caches[host].prefix_len(&keys(number..number + 1)).await?;
        ensure!(found == 1, "host {host} missed key {number}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_two_hosts_have_just_put_is_found_from_a_third_while_shards_change_hands() -> Result<()> {
    let (cluster, next) = (without_takeovers(4).await?, AtomicU32::new(0));

    while_shards_move(&cluster, async |host| {
        let first = next.fetch_add(4, Relaxed);
        let [one, other, third] = [0, 1, 2].map(|step| &cluster.caches[(host + step) % 4]);
        let (after, new) = (|| keys(first + 1..first + 2).pop(), first + 2..first + 4);
        one.put(blocks(first..first + 2, 64)).await?;
        let (versions, _) = tokio::try_join!(
            one.put_after(after(), blocks(new.clone(), 64)),
            other.put_after(after(), blocks(new.clone(), 64))
        )?;
        let found = third.resolve_exact(&keys(new.clone()), &versions).await?.len();
        ensure!(found == 2, "{new:?} ended after {found}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_keys_of_a_draining_host_are_found_alone_once_its_chains_have_left() -> Result<()> {
    let cluster = without_hints_under_way().await?;
    cluster.caches[0].put(blocks(0..60, 64)).await?;
    cluster.clients[1].set_draining("host-0", true).await?;
    eventually(
        "its chains have left",
        async || Ok(cluster.clients[1].remains("host-0").await?.sessions == 0),
    )
    .await?;
    cluster.kill(0).await?;

    each_is_found_alone(&cluster.caches[1], 0..60).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_says_again_what_died_with_the_home() -> Result<()> {
    let cluster = without_hints_under_way().await?;
    cluster.caches[0].put(blocks(0..200, 64)).await?;
    assert_eq!(cluster.caches[1].resolve(&keys(0..200)).await?.len(), 200);
    each_is_found_alone(&cluster.caches[2], 0..200).await?;

    cluster.kill(0).await?;

    each_is_found_alone(&cluster.caches[2], 0..200).await
}

#[tokio::test]
async fn the_keys_of_a_put_are_found_alone_if_its_host_owned_no_shard_and_stalls_at_once() -> Result<()> {
    let cluster = without_takeovers(4).await?;
    cluster.switch_everywhere("shards", false).await?;
    cluster.kill(0).await?;
    cluster.restart(0, Disk::Same).await?;
    cluster.wait_ready().await?;
    // By then the hosts have said all that they say after a start.
    for numbers in [1000..1016, 1100..1116, 1200..1216] {
        cluster.caches[1].put(blocks(numbers.clone(), 64)).await?;
        each_is_found_alone(&cluster.caches[2], numbers).await?;
    }
    cluster.connect(0).await?.cache(NAMESPACE)?.put(blocks(0..8, 64)).await?;
    eventually("it is copied", async || Ok(cluster.caches[1].resolve(&keys(0..8)).await?.len() == 8)).await?;

    cluster.pause(0)?;

    each_is_found_alone(&cluster.caches[2], 0..8).await
}

/// Of what a chain has inherited, only the chunks' first keys lead to it.
async fn each_front_is_found(cache: &tensorkeel_client::Cache, numbers: Range<u32>) -> Result<()> {
    for len in 1..=numbers.len() {
        let front = &keys(numbers.clone())[..len];
        eventually("it is found", async || Ok(cache.prefix_len(front).await? as usize == len)).await?;
    }
    Ok(())
}

/// Has `writer` put 40 keys from `first` on, and `rewinder` go on from the tenth with the key `next`.
async fn rewind(
    cluster: &Fixture,
    writer: usize,
    rewinder: usize,
    first: u32,
    next: u32,
) -> Result<Range<u32>> {
    let kept = first..first + 10;
    cluster.caches[writer].put(blocks(kept.clone(), 64)).await?;
    cluster.caches[writer]
        .with_each_key()
        .put_after(keys(kept.clone()).pop(), blocks(kept.end..first + 40, 64))
        .await?;
    assert_eq!(cluster.caches[rewinder].resolve(&keys(kept.clone())).await?.len(), 10);
    cluster.caches[rewinder].put_after(keys(kept.clone()).pop(), blocks(next..next + 1, 64)).await?;
    Ok(kept)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewound_conversation_is_found_after_it_has_moved_and_its_first_host_has_died() -> Result<()> {
    let cluster = Fixture::without_spares(options(5)).await?;
    // So the drain chooses another host.
    cluster.caches[0].open("filler").await?.append(blocks(0..2, 50 << 20)).await?;
    let kept = rewind(&cluster, 0, 1, 0, 1000).await?;
    cluster.command(2, &["drain", "host-1"]).await?;
    assert_eq!(cluster.status(0).await?.home_chains, 1);

    cluster.kill(1).await?;
    cluster.kill(0).await?;

    // The chain's new home has the keys in its own memory, so only another host shows that their hints are back.
    let asker = if cluster.status(2).await?.home_chains == 0 { 2 } else { 3 };
    each_front_is_found(&cluster.caches[asker], kept.clone()).await?;
    for cache in &cluster.caches[2..] {
        assert_eq!(numbers(&cache.resolve(&keys(kept.clone())).await?), Vec::from_iter(kept.clone()));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewound_conversation_is_found_after_the_shard_of_its_first_chain_is_lost() -> Result<()> {
    let cluster = without_takeovers(5).await?;
    let map = cluster.clients[0].map().await?;
    let host = |key| (0..5).find(|&host| NodeKey::of(&cluster.clients[host].node()) == key).unwrap();
    let group = |number: u32| {
        let slot = KeyId::of(cluster.caches[0].namespace(), &number.to_le_bytes()).slot();
        let shard = map.shards.iter().find(|shard| shard.covers(slot)).unwrap();
        Vec::from_iter(shard.members().map(|node| host(node.key)))
    };
    // Any backup that was left would recover the chain.
    let lost = [0, 1, 2].map(|seat| group(0)[seat]);
    let next = (1000..).find(|number| !lost.contains(&group(*number)[0])).unwrap();
    let home = (0..5).find(|host| !lost.contains(host)).unwrap();
    let kept = rewind(&cluster, home, home, 0, next).await?;
    eventually("all are announced", async || Ok(total(&cluster, |it| it.indexed_keys).await? == 42)).await?;

    lost.into_iter().try_for_each(|host| cluster.pause(host))?;
    try_join_all(lost.map(|host| cluster.kill(host))).await?;
    try_join_all(lost.map(|host| cluster.restart(host, Disk::Same))).await?;
    eventually("the first chain has gone", async || Ok(cluster.status(home).await?.home_chains == 1)).await?;

    each_front_is_found(&cluster.caches[lost[0]], kept.clone()).await?;
    assert_eq!(numbers(&cluster.caches[lost[1]].resolve(&keys(kept.clone())).await?), Vec::from_iter(kept));
    Ok(())
}

#[tokio::test]
async fn a_put_that_overlaps_the_one_that_it_follows_is_found_at_once_by_its_own_keys() -> Result<()> {
    let cluster = without_takeovers(3).await?;
    for first in (0..50).step_by(10) {
        cluster.caches[0].put(blocks(first..first + 3, 64)).await?;

        cluster.caches[1].put_after(keys(first..first + 1).pop(), blocks(first + 1..first + 5, 64)).await?;

        let found = cluster.caches[2].resolve(&keys(first + 1..first + 5)).await?;
        assert_eq!(numbers(&found), Vec::from_iter(first + 1..first + 5));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_missed_a_takeover_keeps_the_hints_of_a_young_chain() -> Result<()> {
    let cluster = without_takeovers(7).await?;
    cluster.clients[0].switch_policy("shards", false).await?;
    let map = cluster.clients[0].map().await?;
    let nodes = Vec::from_iter(cluster.clients.iter().map(|client| NodeKey::of(&client.node())));
    let mut ring = Vec::from_iter(0..7);
    ring.sort_by_key(|host| nodes[*host]);
    // The keeper is in no group with the deposed or its successor.
    let (deposed, keeper, writer, asker) = (ring[0], ring[4], ring[1], ring[2]);
    let owned_by = |host: usize| {
        let (map, namespace, node) = (&map, cluster.caches[0].namespace(), nodes[host]);
        (0u32..).filter(move |number| {
            let slot = KeyId::of(namespace, &number.to_le_bytes()).slot();
            map.shards.iter().any(|shard| shard.covers(slot) && shard.owner.key == node)
        })
    };
    let (mut heads, mut tails) = (owned_by(writer), owned_by(keeper));
    let pair = |head: u32, tail: u32| [blocks(head..head + 1, 64), blocks(tail..tail + 1, 64)].concat();
    let cut_off = async |host: usize, peers: &[NodeKey]| {
        let partition = Partition { mute_to: peers.to_vec(), deaf_to: peers.to_vec(), metadata: true };
        cluster.clients[host].partition(partition).await
    };
    let name = cluster.name_owned_by(writer, "agent").await?;
    let hints = async || anyhow::Ok(cluster.status(keeper).await?.indexed_keys);
    cut_off(keeper, &[]).await?;
    cut_off(deposed, &nodes).await?;
    eventually("its shards are taken over", async || {
        Ok(cluster.clients[writer].map().await?.shards.iter().all(|it| it.owner.key != nodes[deposed]))
    })
    .await?;
    let (head, tail) = (owned_by(deposed).next().unwrap(), tails.next().unwrap());
    cluster.caches[writer].put(pair(head, tail)).await?;
    eventually("its hint has been published", async || Ok(hints().await? == 1)).await?;
    each_is_found_alone(&cluster.caches[asker], tail..tail + 1).await?;

    // The keeper must not pass anything on between the deposed and the others.
    let others = Vec::from_iter(nodes.iter().copied().filter(|node| *node != nodes[keeper]));
    cut_off(deposed, &others).await?;
    // The hints of chains that do end show that a whole sweep has run.
    for _ in 0..2 {
        let before = hints().await?;
        cluster.caches[writer].open(&name).await?;
        let passing = pair(heads.next().unwrap(), tails.next().unwrap());
        cluster.caches[writer].put_for(NAMESPACE, &name, passing).await?;
        eventually("its hint has arrived", async || Ok(hints().await? != before)).await?;
        cluster.caches[writer].free(&name).await?;
        eventually("its hint is swept", async || Ok(hints().await? <= before)).await?;
    }

    each_is_found_alone(&cluster.caches[asker], tail..tail + 1).await
}
