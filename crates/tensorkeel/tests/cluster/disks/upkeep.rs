//! What stays on the drives and what leaves them.

use std::time::Duration;

use tensorkeel_client::Retention;

use super::*;
use crate::fixture::NAMESPACE;

/// Waits for two rounds of the sweep on host 0, so that it has seen all that the directory has now.
async fn swept(cluster: &Fixture) -> Result<()> {
    let before = fragments(cluster, [0]).await?;
    for number in 20..22 {
        append(cluster, 0, "marker", number..number + 1).await?;
        cluster.caches[0].free("marker").await?;
        eventually("it is swept", async || Ok(fragments(cluster, [0]).await? == before)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_full_disk_evicts_the_idlest_session_from_its_tail_and_spares_a_pinned_one() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes: 10 << 20, ..with_disks(1) }).await?;
    append(&cluster, 0, "pinned", 0..2).await?;
    cluster.caches[0].retain("pinned", Retention::Pinned).await?;
    append(&cluster, 0, "idle", 2..6).await?;
    swept(&cluster).await?;

    append(&cluster, 0, "new", 6..11).await?;

    cluster.caches[0].retain("pinned", Retention::Evictable).await?;
    push_out(&cluster, 0).await?;
    assert_eq!(read(&cluster, 0, "pinned").await?, [0, 1]);
    assert_eq!(read(&cluster, 0, "new").await?, Vec::from_iter(6..11));
    assert_eq!(read(&cluster, 0, "idle").await?, [2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_full_disk_spares_what_is_appended_to_a_session_that_was_pinned_before() -> Result<()> {
    let cluster =
        start(ClusterOptions { memory_bytes: 64 << 20, disk_bytes: 10 << 20, ..with_disks(4) }).await?;
    // So many make the sweep slow.
    for number in 100..1500 {
        cluster.caches[0].open(&number.to_string()).await?.append(blocks(number..number + 1, 256)).await?;
    }
    written(&cluster, 0).await?;
    let (pinned, flood) = (cluster.caches[0].open("pinned").await?, blocks(10..58, MIB));
    cluster.caches[0].retain("pinned", Retention::Pinned).await?;
    pinned.append(blocks(0..2, MIB)).await?;

    for (number, part) in flood.chunks(4).enumerate() {
        cluster.caches[0].open(&format!("flood-{number}")).await?.append(part.to_vec()).await?;
    }

    written(&cluster, 0).await?;
    cluster.stop().await?;
    cluster.start_again().await?;
    assert_eq!(read(&cluster, 1, "pinned").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_full_disk_spares_a_chain_that_another_host_has_just_read() -> Result<()> {
    let node_args = vec!["--cache-stripe=1+0".into()];
    let cluster =
        Fixture::without_spares(ClusterOptions { disk_bytes: 10 << 20, node_args, ..with_disks(2) }).await?;
    // Otherwise host 1 would stand in, and nothing be evicted.
    append(&cluster, 1, "ballast", 30..39).await?;
    for numbers in [0..2, 2..6] {
        cluster.caches[0].put(blocks(numbers, MIB)).await?;
        written(&cluster, 0).await?;
    }
    swept(&cluster).await?;
    assert_eq!(cluster.caches[1].resolve(&keys(0..2)).await?.len(), 2);
    swept(&cluster).await?;

    append(&cluster, 0, "new", 6..11).await?;

    for host in 0..2 {
        push_out(&cluster, host).await?;
    }
    assert_eq!(cluster.caches[0].prefix_len(&keys(0..2)).await?, 2);
    assert_eq!(cluster.caches[0].prefix_len(&keys(2..6)).await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_full_disk_spares_a_session_that_has_been_read_from_it_even_before_a_stop() -> Result<()> {
    for (prompt, idle, stops) in [("a", "b", false), ("a", "b", true), ("b", "a", true)] {
        let cluster = start(ClusterOptions { disk_bytes: 10 << 20, ..with_disks(1) }).await?;
        append(&cluster, 0, prompt, 0..2).await?;
        append(&cluster, 0, idle, 2..6).await?;
        let restart = async || {
            cluster.stop().await?;
            cluster.start_again().await?;
            cluster.wait_ready().await?;
            swept(&cluster).await
        };
        restart().await?;

        assert_eq!(read(&cluster, 0, prompt).await?, [0, 1]);
        if stops {
            restart().await?;
        }

        append(&cluster, 0, "new", 6..11).await?;

        push_out(&cluster, 0).await?;
        assert_eq!([read(&cluster, 0, prompt).await?, read(&cluster, 0, idle).await?], [[0, 1], [2, 3]]);
    }
    Ok(())
}

#[tokio::test]
async fn a_stop_keeps_the_order_of_the_reads_that_memory_has_served() -> Result<()> {
    for (prompt, idle) in [("a", "b"), ("b", "a")] {
        let cluster = start(ClusterOptions { disk_bytes: 10 << 20, ..with_disks(1) }).await?;
        append(&cluster, 0, prompt, 0..2).await?;
        append(&cluster, 0, idle, 2..6).await?;
        swept(&cluster).await?;

        read(&cluster, 0, idle).await?;
        // Far longer than the reports of the two reads can differ in their delays.
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(read(&cluster, 0, prompt).await?, [0, 1]);
        cluster.stop().await?;
        cluster.start_again().await?;
        cluster.wait_ready().await?;
        swept(&cluster).await?;
        append(&cluster, 0, "new", 6..11).await?;

        push_out(&cluster, 0).await?;
        assert_eq!([read(&cluster, 0, prompt).await?, read(&cluster, 0, idle).await?], [[0, 1], [2, 3]]);
    }
    Ok(())
}

#[tokio::test]
async fn a_disk_that_turns_over_spares_what_is_read_from_memory_by_name_or_by_keys() -> Result<()> {
    let cluster = start(ClusterOptions { disk_bytes: 24 << 20, ..with_disks(1) }).await?;
    let cache = &cluster.caches[0];
    append(&cluster, 0, "prompt", 0..1).await?;
    cache.put(blocks(1..2, MIB)).await?;
    let found = async || {
        anyhow::Ok([read(&cluster, 0, "prompt").await?, numbers(&cache.resolve(&keys(1..2)).await?)])
    };

    for number in 2..32 {
        append(&cluster, 0, &format!("idle-{number}"), number..number + 1).await?;
        assert_eq!(found().await?, [[0], [1]]);
        // Reads are reported once a second at most. A slower machine only has more reports for each write.
        tokio::time::sleep(Duration::from_millis(200)).await;
    }

    push_out(&cluster, 0).await?;
    assert_eq!(found().await?, [[0], [1]]);
    assert!(read(&cluster, 0, "idle-2").await.unwrap_or_default().is_empty());
    Ok(())
}

#[tokio::test]
async fn chains_that_are_only_on_disk_stay_listed_when_a_host_is_lost_with_its_drives() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--forget-lost-after=500ms".into()], ..with_disks(5) })
            .await?;
    let chains = || (0..40).map(|chain| chain * 10..chain * 10 + 4);
    for (chain, numbers) in chains().enumerate() {
        cluster.caches[chain % 2].put(blocks(numbers, 16 << 10)).await?;
    }
    for host in 0..2 {
        written(&cluster, host).await?;
        push_out(&cluster, host).await?;
    }
    cluster.caches[0].open("empty").await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    let is_forgotten = async || Ok(matches!(cluster.caches[2].read("empty").await, Err(Error::Miss(_))));
    eventually("the dead host's sessions have been judged", is_forgotten).await?;
    for chain in chains() {
        assert_eq!(numbers(&cluster.caches[2].resolve(&keys(chain.clone())).await?), Vec::from_iter(chain));
    }
    Ok(())
}

#[tokio::test]
async fn quotas_lifetimes_and_drops_cover_the_drives() -> Result<()> {
    let cluster =
        start(ClusterOptions { disk_bytes: 2 * (u64::from(MEMORY_MIB) << 20), ..with_disks(1) }).await?;
    let left = async |count| {
        eventually("so many are left", async || Ok(fragments(&cluster, [0]).await? == [count])).await
    };
    for (name, first) in [("old", 0), ("brief", 2), ("new", 4)] {
        append(&cluster, 0, name, first..first + 2).await?;
    }

    cluster.command(0, &["namespaces", "quota", NAMESPACE, "2200KiB"]).await?;
    left(4).await?;
    assert_eq!([read(&cluster, 0, "old").await?, read(&cluster, 0, "brief").await?], [vec![], vec![2, 3]]);
    cluster.caches[0].retain("brief", Retention::WhileUsed(Duration::from_millis(100))).await?;
    left(2).await?;
    cluster.caches[0].drop_all().await?;
    left(0).await
}

#[tokio::test]
async fn a_drain_hands_over_fragments_and_reads_no_session_back() -> Result<()> {
    let cluster =
        start(ClusterOptions { node_args: vec!["--cache-stripe=2+0".into()], ..with_disks(4) }).await?;
    append(&cluster, 0, "agent", 0..4).await?;
    push_out(&cluster, 0).await?;

    assert_eq!(cluster.command(1, &["drain", "host-0"]).await?["drained"], true);

    assert_eq!(fragments(&cluster, [0]).await?, [0]);
    cluster.kill(0).await?;
    for host in 1..4 {
        assert_eq!(disk(&cluster, host).await?.restored_bytes, 0);
    }
    assert_eq!(read(&cluster, 1, "agent").await?, [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_dead_host_s_session_is_forgotten_only_if_it_is_not_on_disk() -> Result<()> {
    let node_args = vec!["--forget-lost-after=500ms".into()];
    let cluster =
        start(ClusterOptions { node_args, write_budget_bytes_per_s: Some(200_000), ..with_disks(3) }).await?;
    append(&cluster, 0, "on disk", 0..2).await?;
    append(&cluster, 0, "over budget", 2..3).await?;

    cluster.kill(0).await?;
    cluster.restart(0, true).await?;

    eventually("one is forgotten", async || Ok(cluster.caches[2].sessions().await?.len() < 2)).await?;
    assert_eq!(read(&cluster, 2, "on disk").await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn sessions_stay_listed_while_their_holder_on_the_only_host_with_drives_is_away() -> Result<()> {
    let node_args = vec!["--forget-lost-after=500ms".into(), "--spare-copies=never".into()];
    // Three hosts, and three nodes with drives. Either would do for a stripe.
    let host_labels = ["a", "b", "c", "a", "a"].map(String::from).into();
    let cluster = start(ClusterOptions { node_args, host_labels, ..with_disks(5) }).await?;
    for host in 1..3 {
        cluster.terminate(host).await?;
        let cache = cluster.data_dir(host)?.join("cache");
        std::fs::remove_dir_all(&cache).and_then(|()| std::fs::write(&cache, "not a folder"))?;
        cluster.restart(host, false).await?;
        cluster.wait_ready().await?;
    }
    let names = || (0..4).map(|number| (format!("agent-{number}"), number));
    for (name, number) in names() {
        append(&cluster, 0, &name, number..number + 1).await?;
    }
    // Only the sessions of a life that has ended are judged.
    cluster.restart(0, false).await?;
    cluster.wait_ready().await?;

    cluster.terminate(0).await?;

    let (doomed, cache) = (cluster.connect(1).await?.cache(NAMESPACE)?, &cluster.caches[3]);
    eventually("one is opened", async || Ok(doomed.open("empty").await.is_ok())).await?;
    cluster.restart(1, false).await?;
    let is_forgotten = async || Ok(matches!(cache.home("empty").await, Err(Error::Miss(_))));
    eventually("a later orphan has been judged", is_forgotten).await?;
    cluster.restart(0, false).await?;
    cluster.wait_ready().await?;
    for (name, number) in names() {
        let is_read = async || Ok(cache.read(&name).await.is_ok_and(|view| numbers(&view) == [number]));
        eventually("it is read", is_read).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_lifetime_ends_after_a_stop_of_the_whole_cluster_too() -> Result<()> {
    let node_args = vec!["--forget-lost-after=1h".into()];
    let cluster = start(ClusterOptions { node_args, ..with_disks(3) }).await?;
    append(&cluster, 0, "kept", 0..1).await?;
    append(&cluster, 0, "brief", 1..2).await?;
    cluster.caches[0].retain("brief", Retention::WhileUsed(Duration::from_secs(5))).await?;

    cluster.stop().await?;
    cluster.start_again().await?;

    eventually("one is freed", async || Ok(cluster.caches[1].sessions().await?.len() == 1)).await?;
    assert_eq!(read(&cluster, 1, "kept").await?, [0]);
    Ok(())
}

#[tokio::test]
async fn a_session_that_its_restarted_home_reads_outlives_its_lifetime_until_that_ends() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    append(&cluster, 0, "prompt", 0..1).await?;
    append(&cluster, 0, "unused", 1..2).await?;
    for (name, seconds) in [("unused", 10), ("prompt", 8)] {
        cluster.caches[0].retain(name, Retention::WhileUsed(Duration::from_secs(seconds))).await?;
    }
    cluster.stop().await?;
    cluster.start_again().await?;

    let view = cluster.caches[0].read("prompt").await?;
    let is_freed = async || Ok(matches!(cluster.caches[1].home("unused").await, Err(Error::Miss(_))));
    eventually("the unused one is freed", is_freed).await?;
    assert_eq!(read(&cluster, 1, "prompt").await?, [0]);

    drop(view);
    eventually("both are freed", async || Ok(cluster.caches[1].sessions().await?.is_empty())).await
}

#[tokio::test]
async fn a_lifetime_that_ends_after_a_stop_removes_what_was_put_for_the_session() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    append(&cluster, 0, "brief", 0..1).await?;
    cluster.caches[0].put_for(NAMESPACE, "brief", blocks(10..11, MIB)).await?;
    cluster.caches[0].put(blocks(20..21, MIB)).await?;
    written(&cluster, 0).await?;
    cluster.caches[0].retain("brief", Retention::WhileUsed(Duration::from_secs(5))).await?;

    cluster.stop().await?;
    cluster.start_again().await?;

    let found =
        async |number| Ok::<_, Error>(cluster.caches[1].resolve(&keys(number..number + 1)).await?.len());
    eventually("it is freed", async || Ok(cluster.caches[1].sessions().await?.is_empty())).await?;
    eventually("other blocks are found", async || Ok(found(20).await? == 1)).await?;
    eventually("its block has gone", async || Ok(found(10).await? == 0)).await
}

/// They end a second apart. With a wait for the silent host in each sweep, they would go in about eight batches.
#[tokio::test]
async fn a_restarted_home_that_is_silent_holds_up_no_other_lifetime() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let mut names = Vec::new();
    for (host, count) in [(0, 20), (1, 1)] {
        for number in 0..count {
            let name = cluster.name_owned_by(2, &format!("agent-{host}-{number}")).await?;
            cluster.caches[host].open(&name).await?.append(blocks(0..1, 64)).await?;
            let lifetime = Duration::from_secs(if host == 0 { 10 + number } else { 9 });
            cluster.caches[host].retain(&name, Retention::WhileUsed(lifetime)).await?;
            names.extend((host == 0).then_some(name));
        }
    }
    cluster.stop().await?;
    cluster.start_again().await?;
    cluster.pause(1)?;

    let (mut batches, mut last) = (0, (names.len(), std::time::Instant::now()));
    eventually("those of host 0 have ended", async || {
        let Ok(listed) = cluster.caches[0].sessions().await else { return Ok(false) };
        let left =
            listed.iter().filter(|it| names.iter().any(|name| name == it.session.name.as_str())).count();
        if left < last.0 {
            batches += u32::from(last.1.elapsed() > Duration::from_millis(500));
            last = (left, std::time::Instant::now());
        }
        Ok(left == 0)
    })
    .await?;

    assert!(batches > 11, "they went in {batches} batches");
    Ok(())
}

#[tokio::test]
async fn a_view_counts_as_use_across_a_restart_and_a_move_in_either_order() -> Result<()> {
    let cluster = start(with_disks(4)).await?;
    let seconds = |it| Retention::WhileUsed(Duration::from_secs(it));
    append(&cluster, 0, "moved-first", 0..1).await?;
    append(&cluster, 1, "moved-later", 1..2).await?;
    let mut views = vec![cluster.caches[0].read("moved-first").await?];
    cluster.caches[0].retain("moved-first", seconds(10)).await?;
    cluster.caches[1].retain("moved-later", seconds(10)).await?;

    cluster.caches[0].move_to("moved-first", "host-1").await?;
    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;
    views.push(cluster.caches[1].read("moved-later").await?);
    cluster.caches[2].open("moved-later").await?;

    let cache = &cluster.caches[3];
    cache.open("clock").await?;
    cache.retain("clock", seconds(13)).await?;
    let is_freed = async |name| anyhow::Ok(matches!(cache.home(name).await, Err(Error::Miss(_))));
    eventually("a longer lifetime has ended", async || is_freed("clock").await).await?;
    assert_eq!([is_freed("moved-first").await?, is_freed("moved-later").await?], [false; 2]);
    drop(views);
    eventually("both are freed", async || Ok(cache.sessions().await?.is_empty())).await
}

#[tokio::test]
async fn prefetches_to_a_restarted_home_lengthen_no_lifetime() -> Result<()> {
    let cluster = start(with_disks(3)).await?;
    append(&cluster, 0, "brief", 0..1).await?;
    cluster.caches[0].retain("brief", Retention::WhileUsed(Duration::from_secs(5))).await?;
    cluster.restart(0, false).await?;
    cluster.wait_ready().await?;

    let cache = &cluster.caches[1];
    eventually("it is freed", async || {
        drop(cache.prefetch("brief", "host-0").await);
        Ok(matches!(cache.home("brief").await, Err(Error::Miss(_))))
    })
    .await
}
