//! The disk tier: what memory has lost comes back from the drives, and what was freed leaves them.

mod by_keys;
mod dead_homes;
mod drains;
mod drives;
mod faults;
mod only_copies;
mod placement;
mod quotas;
mod restarts;
mod stops;
mod upkeep;

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Bytes, Error, Key};
use tensorkeel_cluster::ClusterOptions;
use tensorkeel_core::engine::{DiskStatus, Tier};
use tensorkeel_core::{Name, NodeKey};

use crate::fixture::{Fixture, blocks, eventually, numbers, options};
use crate::sharing::each_is_found_alone;

const MIB: usize = 1 << 20;
const MEMORY_MIB: u32 = 12;

fn with_disks(hosts: usize) -> ClusterOptions {
    ClusterOptions { memory_bytes: u64::from(MEMORY_MIB) << 20, disk_bytes: 64 << 20, ..options(hosts) }
}

/// No session moves unless the test says so.
async fn start(options: ClusterOptions) -> Result<Fixture> {
    let cluster = Fixture::with(options).await?;
    cluster.switch_migration(false).await?;
    // It would take appends that last a few seconds for a busy host.
    cluster.switch_everywhere("sessions", false).await?;
    Ok(cluster)
}

async fn disk(cluster: &Fixture, host: usize) -> Result<DiskStatus> {
    Ok(cluster.status(host).await?.disk)
}

/// The fragments on each of `hosts`.
async fn fragments(cluster: &Fixture, hosts: impl IntoIterator<Item = usize>) -> Result<Vec<u64>> {
    let mut counts = Vec::new();
    for host in hosts {
        counts.push(disk(cluster, host).await?.fragments);
    }
    Ok(counts)
}

/// The hosts in the order of the ring, from host 0.
fn ring<const HOSTS: usize>() -> [usize; HOSTS] {
    let key = |host: usize| NodeKey::of(&Name::new(&format!("host-{host}")).expect("it is a name")).0;
    let mut ring: [usize; HOSTS] = std::array::from_fn(|host| host);
    ring.sort_by_key(|host| key(*host).wrapping_sub(key(0)));
    ring
}

/// Appends each block of 1 MiB as a chunk of its own, and waits until it is written.
async fn append(cluster: &Fixture, host: usize, name: &str, numbers: Range<u32>) -> Result<()> {
    let session = cluster.caches[host].open(name).await?;
    for number in numbers {
        session.append(blocks(number..number + 1, MIB)).await?;
        written(cluster, host).await?;
    }
    Ok(())
}

async fn written(cluster: &Fixture, host: usize) -> Result<()> {
    eventually("all is written", async || Ok(disk(cluster, host).await?.queued_bytes == 0)).await
}

/// Has `host` evict all that it can, for something that leaves no trace.
async fn push_out(cluster: &Fixture, host: usize) -> Result<()> {
    let filler = cluster.clients[host].cache("filler")?;
    let session = filler.open("filler").await?;
    session.append(blocks(0..1, MEMORY_MIB as usize * MIB)).await?;
    filler.free("filler").await?;
    eventually("its memory is empty", async || Ok(cluster.status(host).await?.used_bytes == 0)).await
}

async fn read(cluster: &Fixture, host: usize, name: &str) -> Result<Vec<u32>> {
    Ok(numbers(&cluster.caches[host].read(name).await?))
}

fn bf16_blocks(numbers: Range<u32>) -> Vec<(Key, Bytes)> {
    let to_bf16 = |number: &[u8]| [number[0] ^ number[1], number[1] & 0x83 | 0x3c];
    blocks(numbers, MIB)
        .into_iter()
        .map(|(key, bytes)| (key, bytes.chunks(2).flat_map(to_bf16).collect()))
        .collect()
}

fn keys(numbers: Range<u32>) -> Vec<Key> {
    blocks(numbers, 1).into_iter().map(|(key, _)| key).collect()
}

#[tokio::test]
async fn an_evicted_session_comes_back_on_any_host_and_is_written_only_once() -> Result<()> {
    let cluster = start(with_disks(5)).await?;
    let session = cluster.caches[0].open("agent").await?;
    session.append(blocks(0..70, 64)).await?;
    append(&cluster, 0, "agent", 70..76).await?;
    let mut written_bytes = 0;
    for host in 0..5 {
        written_bytes += cluster.status(host).await?.disk_written_bytes;
    }
    assert!((8 << 20..9 << 20).contains(&written_bytes), "{written_bytes}");

    for host in [0, 3] {
        push_out(&cluster, 0).await?;
        assert_eq!(
            numbers(&cluster.caches[host].open("agent").await?.resolve().await?),
            Vec::from_iter(0..76)
        );
        assert!(disk(&cluster, host).await?.restored_bytes >= 6 << 20);
    }

    eventually("each chunk has four fragments", async || {
        Ok(fragments(&cluster, 0..5).await?.iter().sum::<u64>() == 4 * 8)
    })
    .await
}

#[tokio::test]
async fn a_new_watch_lists_what_is_only_on_disk_and_brings_nothing_into_memory() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let session = cluster.caches[0].open("agent").await?;
    // They are more than a watch asks about at once.
    for number in 0..300 {
        session.append(blocks(number..number + 1, 64)).await?;
    }
    cluster.caches[0].put(blocks(300..370, 64)).await?;
    cluster.clients[0].cache("other")?.put(blocks(370..380, 64)).await?;
    written(&cluster, 0).await?;
    push_out(&cluster, 0).await?;

    let (watch, mut tiers) = (cluster.caches[0].watch(), HashMap::new());
    let mut comes_to = async |numbers| {
        let wanted = HashMap::from_iter(keys(numbers).into_iter().map(|key| (key, Some(Tier::Disk))));
        let is_listed = async || {
            tiers.extend(watch.changes().await);
            tiers.retain(|_, tier| tier.is_some());
            Ok(tiers == wanted)
        };
        eventually("just those are listed", is_listed).await
    };

    comes_to(0..370).await?;
    assert_eq!(cluster.status(0).await?.used_bytes, 0);
    cluster.caches[0].free("agent").await?;
    comes_to(300..370).await
}

#[tokio::test]
async fn bf16_blocks_are_packed_on_disk_and_come_back_whole() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let stored = bf16_blocks(0..6);
    cluster.caches[0].open("agent").await?.append(stored.clone()).await?;
    written(&cluster, 0).await?;
    let mut written_bytes = 0;
    for host in 0..4 {
        written_bytes += cluster.status(host).await?.disk_written_bytes;
    }
    // Packing saves more than the parity costs.
    assert!((23 << 18..6 << 20).contains(&written_bytes), "{written_bytes}");

    push_out(&cluster, 0).await?;

    let view = cluster.caches[2].read("agent").await?;
    assert!(view.len() == 6 && view.iter().zip(&stored).all(|(block, (_, bytes))| block.data() == bytes));
    assert_eq!(disk(&cluster, 2).await?.restored_bytes, 6 << 20);
    Ok(())
}

#[tokio::test]
async fn blocks_that_were_put_are_counted_and_found_on_disk() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    cluster.caches[0].put(blocks(0..5, MIB)).await?;
    cluster.caches[1].put_after(keys(4..5).pop(), blocks(5..8, MIB)).await?;
    for host in 0..2 {
        written(&cluster, host).await?;
        push_out(&cluster, host).await?;
    }

    assert_eq!(cluster.caches[2].prefix_len(&keys(0..10)).await?, 8);
    assert_eq!(cluster.caches[2].prefix_len(&[keys(0..6), keys(20..22)].concat()).await?, 6);
    assert_eq!(cluster.status(2).await?.used_bytes, 0, "counting brings nothing into memory");
    for host in [3, 0] {
        assert_eq!(numbers(&cluster.caches[host].resolve(&keys(0..10)).await?), Vec::from_iter(0..8));
    }
    Ok(())
}

#[tokio::test]
async fn keys_that_are_only_on_disk_are_found_alone_after_their_hints_are_lost() -> Result<()> {
    let cluster = start(with_disks(5)).await?;
    cluster.caches[0].put(blocks(0..200, 4096)).await?;
    written(&cluster, 0).await?;
    each_is_found_alone(&cluster.caches[2], 0..200).await?;
    push_out(&cluster, 0).await?;

    cluster.kill(1).await?;
    each_is_found_alone(&cluster.caches[2], 0..200).await?;

    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;
    cluster.stop().await?;
    cluster.start_again().await?;
    each_is_found_alone(&cluster.caches[2], 0..200).await
}

#[tokio::test]
async fn a_move_and_a_prefetch_read_from_disk() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    append(&cluster, 0, "moved", 0..3).await?;
    append(&cluster, 0, "prefetched", 3..5).await?;
    push_out(&cluster, 0).await?;

    cluster.caches[0].move_to("moved", "host-1").await?;
    cluster.caches[0].prefetch("prefetched", "host-2").await?;

    assert_eq!((cluster.status(1).await?.blocks, cluster.status(2).await?.blocks), (3, 2));
    Ok(())
}

#[tokio::test]
async fn a_fork_writes_no_block_and_outlasts_its_parent_and_a_restart() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..with_disks(3) }).await?;
    append(&cluster, 0, "parent", 0..4).await?;
    let before = cluster.status(0).await?.disk_written_bytes;

    cluster.caches[1].fork("parent", "child", Some(3)).await?;
    cluster.caches[1].free("parent").await?;
    eventually("the rest is gone", async || Ok(fragments(&cluster, 0..3).await? == [3, 0, 0])).await?;
    assert_eq!(cluster.status(0).await?.disk_written_bytes, before);
    cluster.kill(0).await?;
    cluster.restart(0, false).await?;
    push_out(&cluster, 1).await?;

    assert_eq!(read(&cluster, 2, "child").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_fork_is_written_if_its_parent_is_freed_before_its_turn() -> Result<()> {
    let cluster = start(with_disks(2)).await?;
    cluster.caches[0].open("parent").await?.append(blocks(0..3, 4096)).await?;
    cluster.caches[0].fork("parent", "child", None).await?;
    cluster.caches[0].free("parent").await?;

    eventually("it is written", async || Ok(fragments(&cluster, 0..2).await? == [1, 1])).await?;
    push_out(&cluster, 0).await?;

    assert_eq!(read(&cluster, 1, "child").await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_fork_is_written_by_its_first_host_although_that_has_no_copy_of_it_any_more() -> Result<()> {
    let cluster = Fixture::without_spares(with_disks(3)).await?;
    let children = (0..8).map(|number| (format!("child-{number}"), 2 * number));

    // Host 0 leaves an inherited block to the parent's host for 1.5 s. The next fork's own block evicts this one's, and
    // the copy is then cleared away after 1 to 2 s. The forks are spread out, so that for some that comes first.
    for (child, first) in children.clone() {
        cluster.caches[1].open("parent").await?.append(blocks(first..first + 1, 4096)).await?;
        let fork = cluster.caches[0].fork("parent", &child, None).await?;
        cluster.caches[1].free("parent").await?;
        fork.append(blocks(first + 1..first + 2, 7 * MIB)).await?;
        written(&cluster, 0).await?;
        cluster.caches[0].move_to(&child, "host-2").await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let is_written = async || Ok(cluster.clients[0].remains("host-0").await?.unwritten_chunks == 0);
    eventually("all is written", is_written).await?;
    for host in 0..3 {
        push_out(&cluster, host).await?;
    }
    for (child, first) in children {
        assert_eq!(read(&cluster, 1, &child).await?, [first, first + 1]);
    }
    Ok(())
}

#[tokio::test]
async fn the_write_budget_is_charged_for_packed_bytes() -> Result<()> {
    // All is written until the savings of 2 MB are spent. Two raw blocks are more, and two packed ones less.
    let options = ClusterOptions { write_budget_bytes_per_s: Some(200_000), ..with_disks(1) };
    let cluster = start(ClusterOptions { node_args: vec!["--cache-stripe=1+0".into()], ..options }).await?;
    let session = cluster.caches[0].open("agent").await?;
    for block in bf16_blocks(0..3) {
        session.append(vec![block]).await?;
        written(&cluster, 0).await?;
    }
    assert_eq!(disk(&cluster, 0).await?.unwritten_bytes, 0);
    Ok(())
}

#[tokio::test]
async fn nothing_is_lost_when_engines_append_faster_than_the_drives_write() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes_per_s: Some(60_000_000), ..with_disks(1) }).await?;
    let sessions =
        Vec::from_iter((0..20).map(|number| (format!("agent-{number}"), 2 * number..2 * number + 2)));

    for (name, numbers) in &sessions {
        cluster.caches[0].open(name).await?.append(blocks(numbers.clone(), MIB)).await?;
    }

    for (name, numbers) in sessions {
        assert_eq!(read(&cluster, 0, &name).await?, Vec::from_iter(numbers));
    }
    Ok(())
}
