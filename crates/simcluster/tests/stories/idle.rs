//! When owners free idle records: at the end of a lifetime, and once nothing is left.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Error, Retention};
use tensorkeel_simcluster::{Shape, Sim, block, blocks, key, story};
use tokio::time::Instant;

fn lifetime(seconds: u64) -> Retention {
    Retention::WhileUsed(Duration::from_secs(seconds))
}

/// To ask for its home is no use of a session.
async fn is_listed(sim: &Sim, asked: usize, name: &str) -> Result<bool> {
    let ask = async || match sim.cache(asked).home(name).await {
        Err(Error::Miss(why)) => Ok(!why.starts_with("there is no")),
        answer => Ok(answer.map(|_| true)?),
    };
    sim.eventually(ask).await
}

/// For how many seconds after `since` it stays listed, up to `limit`.
async fn lasts(sim: &Sim, asked: usize, name: &str, since: Instant, limit: u64) -> Result<u64> {
    while is_listed(sim, asked, name).await? && since.elapsed().as_secs() < limit {
        sim.rest(1).await;
    }
    Ok(since.elapsed().as_secs())
}

pub(crate) async fn entries(sim: &Sim) -> Result<u64> {
    let of = async |host| anyhow::Ok(sim.client(host).status().await?.directory_entries);
    Ok(try_join_all(sim.running().into_iter().map(of)).await?.into_iter().sum())
}

/// A name whose shard host 0 does not own, and its owner.
async fn name_elsewhere(sim: &Sim) -> Result<(String, usize)> {
    for name in (0..).map(|number| format!("agent-{number}")) {
        if let owner @ 1.. = sim.owner_of(&name, 0).await? {
            return Ok((name, owner));
        }
    }
    unreachable!()
}

#[test]
fn a_lifetime_ends_although_its_home_is_dead() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("brief").await?.append(blocks(0..2)).await?;
        let used = Instant::now();
        sim.cache(0).retain("brief", lifetime(4)).await?;

        sim.lose_power(0);

        let lasted = lasts(&sim, 1, "brief", used, 60).await?;
        assert!((4..16).contains(&lasted), "{lasted}");
        Ok(())
    });
}

#[test]
fn a_lifetime_counts_from_the_last_local_use_of_a_home_that_is_cut_off_and_that_serves_it_as_stale() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..2)).await?;
        sim.cache(0).retain("agent", lifetime(100)).await?;
        for _ in 0..19 {
            sim.rest(10).await;
            drop(session.resolve().await?);
        }
        let used = Instant::now();

        sim.isolate(0);

        let lasted = lasts(&sim, 1, "agent", used, 300).await?;
        assert!((100..170).contains(&lasted), "{lasted}");
        let view = sim.cache(0).read("agent").await?;
        assert!(view.stale() && view.len() == 2);
        sim.heal();
        sim.rest(10).await;
        assert!(matches!(sim.cache(0).read("agent").await, Err(Error::Miss(_))));
        Ok(())
    });
}

#[test]
fn a_view_keeps_its_session_through_an_outage_of_etcd_in_which_the_owner_is_cut_off() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let (name, owner) = name_elsewhere(&sim).await?;
        let session = sim.cache(0).open(&name).await?;
        session.append(blocks(0..2)).await?;
        let view = session.resolve().await?;
        sim.cache(0).retain(&name, lifetime(3)).await?;

        sim.etcd().pause();
        sim.rest(20).await;
        sim.isolate(owner);
        sim.rest(60).await;
        sim.heal();
        sim.rest(20).await;
        sim.etcd().resume();
        sim.rest(20).await;

        assert!(is_listed(&sim, 0, &name).await?);
        let released = Instant::now();
        drop(view);
        let lasted = lasts(&sim, 0, &name, released, 60).await?;
        assert!((3..6).contains(&lasted), "{lasted}");
        Ok(())
    });
}

#[test]
fn an_age_outlasts_a_takeover_and_a_stop_and_the_stop_does_not_count() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        let (name, owner) = name_elsewhere(&sim).await?;
        sim.cache(0).open(&name).await?.append(blocks(0..2)).await?;
        let used = Instant::now();
        sim.cache(0).retain(&name, lifetime(600)).await?;
        sim.lose_power(0);
        sim.rest(200).await;
        sim.kill(owner);
        sim.rest(200).await;

        let staying = sim.running();
        try_join_all(staying.iter().map(|host| sim.terminate(*host))).await?;
        sim.rest(1000).await;
        staying.iter().for_each(|host| sim.restart(*host));

        // The takeover and the stop add up to 30 s each, and the silent home a minute.
        let lasted = lasts(&sim, staying[0], &name, used, 2000).await? - 1000;
        assert!((600..760).contains(&lasted), "{lasted}");
        Ok(())
    });
}

#[test]
fn twin_forks_keep_what_they_share_after_a_crash_has_taken_their_own_blocks() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let cache = sim.cache(0);
        cache.open("parent").await?.append(blocks(0..10)).await?;
        let twins = [cache.fork("parent", "one", None).await?, cache.fork("parent", "other", None).await?];
        cache.free("parent").await?;
        sim.rest(100).await;
        try_join_all(twins.iter().zip(10..).map(|(twin, own)| twin.append(blocks(own..own + 1)))).await?;

        sim.lose_power(0);
        sim.wipe_drives(0)?;
        sim.restart(0);
        sim.rest(1500).await;

        for twin in ["one", "other"] {
            assert_eq!(sim.cache(1).read(twin).await?.len(), 10);
        }
        Ok(())
    });
}

/// A quota of so many blocks of 64 KiB evicts from the tail.
async fn twins_under_a_quota(shape: Shape, quota_blocks: u64) -> Result<()> {
    let (sim, large) = (Sim::start(shape).await, |number| vec![block(number, 64 << 10)]);
    let cache = sim.cache(0);
    let parent = cache.open("parent").await?;
    for number in 0..10 {
        parent.append(large(number)).await?;
    }
    for (twin, own) in [("one", 10), ("other", 11)] {
        cache.fork("parent", twin, None).await?.append(large(own)).await?;
    }
    cache.free("parent").await?;
    sim.rest(100).await;
    cache.set_quota(Some(quota_blocks * (64 << 10))).await?;
    drop(cache.put(blocks(20..21)).await);

    sim.rest(1500).await;

    cache.set_quota(None).await?;
    sim.rest(5).await;
    for twin in ["one", "other"] {
        let len = cache.read(twin).await?.len();
        ensure!((1..10).contains(&len), "{twin} has {len} blocks");
    }
    Ok(())
}

#[test]
fn twin_forks_keep_what_they_share_after_memory_has_evicted_their_own_blocks() {
    story(async || twins_under_a_quota(Shape::in_memory(1), 6).await);
}

#[test]
fn twin_forks_keep_what_they_share_after_the_drives_have_evicted_their_own_blocks() {
    story(async || twins_under_a_quota(Shape { disk_bytes: 16 << 20, ..Shape::with_drives(1) }, 3).await);
}

/// Empty sessions, forks of one prompt, and chains after another. Nobody frees any.
async fn endless_traffic(shape: Shape, dead: Option<usize>) -> Result<()> {
    let sim = Sim::start(shape.arg("--forget-lost-after=20s")).await;
    sim.cache(0).open("prompt").await?.append(blocks(0..4)).await?;
    sim.cache(0).put(blocks(4..8)).await?;
    sim.cache(0).set_quota(Some(512 << 10)).await?;
    dead.into_iter().for_each(|host| sim.lose_power(host));
    sim.rest(10).await;
    let (mut sizes, prompt) = (Vec::new(), Vec::from_iter((4..8).map(key)));
    for number in 1..=250 {
        let cache = sim.cache(number as usize % 2);
        cache.open(&format!("empty-{number}")).await?;
        let fork = cache.fork("prompt", &format!("agent-{number}"), None).await?;
        fork.append(vec![block(10 * number, 64 << 10)]).await?;
        ensure!(cache.resolve(&prompt).await?.len() == 4, "the prompt was evicted");
        cache.put_after(Some(key(7)), vec![block(10 * number + 1, 64 << 10)]).await?;
        sim.rest(2).await;
        sizes.push(entries(&sim).await?);
    }
    // Each round adds four entries.
    let (before, last) = (sizes[149], sizes[249]);
    ensure!(last < before + 50, "the directory has grown from {before} to {last} entries");
    Ok(())
}

#[test]
fn the_directory_stays_bounded_under_endless_forks_and_puts_in_memory() {
    story(async || endless_traffic(Shape::in_memory(3), None).await);
}

#[test]
fn the_directory_stays_bounded_under_endless_forks_and_puts_with_drives_and_a_dead_host() {
    story(async || endless_traffic(Shape { disk_bytes: 16 << 20, ..Shape::with_drives(4) }, Some(3)).await);
}

#[test]
fn a_chain_leaves_the_directory_seconds_after_the_drives_have_evicted_it() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(3)).await;
        for number in 0..10 {
            sim.cache(0).put(blocks(number..number + 1)).await?;
        }
        sim.rest(50).await;
        assert_eq!(entries(&sim).await?, 10);

        sim.cache(0).set_quota(Some(1)).await?;

        sim.rest(15).await;
        assert_eq!(entries(&sim).await?, 0);
        Ok(())
    });
}

#[test]
fn put_blocks_stay_listed_while_the_one_host_that_has_them_whole_is_away() {
    story(async || {
        // They are written whole on two hosts, since the third is down.
        let sim = Sim::start(Shape::with_drives(3)).await;
        sim.terminate(2).await?;
        sim.rest(10).await;
        for number in 0..10 {
            sim.cache(0).put(blocks(number..number + 1)).await?;
        }
        sim.rest(5).await;
        ensure!(sim.blocks_on_drives(1)?.len() == 10, "host 1 lacks some");

        sim.restart(2);
        sim.eventually(async || Ok(sim.client(2).status().await?)).await?;
        sim.rest(1).await;
        sim.pause(1);
        sim.rest(5).await;
        sim.kill(0);
        sim.wipe_drives(0)?;
        sim.restart(0);
        sim.rest(1500).await;
        sim.resume(1);
        sim.rest(30).await;

        for number in 0..10 {
            assert_eq!(sim.cache(2).resolve(&[key(number)]).await?.len(), 1, "block {number}");
        }
        Ok(())
    });
}

async fn fork_while_its_holders_are_away(appends: bool) -> Result<()> {
    let sim = Sim::start(Shape::with_drives(5).arg("--spare-copies=never").arg("--cache-stripe=1+0")).await;
    sim.cache(0).open("parent").await?.append(blocks(0..10)).await?;
    sim.rest(10).await;
    ensure!(sim.blocks_on_drives(0)?.len() == 10, "another host has them");
    drop(sim.cache(1).read("parent").await?);
    sim.lose_power(0);
    sim.rest(20).await;
    let fork = sim.cache(1).fork("parent", "fork", None).await?;
    sim.cache(1).free("parent").await?;
    if appends {
        fork.append(blocks(10..11)).await?;
    }
    sim.lose_power(1);
    sim.wipe_drives(1)?;
    sim.restart(1);

    sim.rest(1500).await;

    sim.restart(0);
    sim.rest(30).await;
    assert_eq!(sim.cache(2).read("fork").await?.len(), 10);
    Ok(())
}

#[test]
fn a_fork_waits_for_the_holders_of_its_inheritance_that_fell_silent_before_it_was_made() {
    story(async || fork_while_its_holders_are_away(false).await);
}

#[test]
fn a_fork_waits_for_them_also_when_a_crash_has_taken_its_own_blocks() {
    story(async || fork_while_its_holders_are_away(true).await);
}

#[test]
fn a_snapshot_stays_when_a_crash_and_no_eviction_has_ended_a_later_session() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        let (cache, agent) = (sim.cache(0), sim.cache(0).open("agent").await?);
        agent.append(blocks(0..4)).await?;
        cache.fork("agent", "snapshot", None).await?;
        sim.rest(10).await;
        // Some are in the snapshot's shard.
        let lost = Vec::from_iter((100..200).map(|number| (format!("lost-{number}"), number)));
        for (name, number) in &lost {
            sim.cache(3).open(name).await?.append(blocks(*number..number + 1)).await?;
        }
        sim.restart(3);
        for (name, _) in &lost {
            let session = sim.eventually(async || Ok(sim.cache(1).open(name).await?)).await?;
            assert_eq!(session.resolve().await?.missed(), 1);
        }

        for number in 4..60 {
            agent.append(blocks(number..number + 1)).await?;
            sim.rest(30).await;
        }

        assert!(!is_listed(&sim, 0, &lost[0].0).await?);
        assert_eq!(cache.read("snapshot").await?.len(), 4);
        Ok(())
    });
}

async fn snapshot_beside_evictions(shape: Shape) -> Result<()> {
    let sim = Sim::start(shape.arg("--forget-lost-after=20s")).await;
    let (cache, agent) = (sim.cache(0), sim.cache(0).open("agent").await?);
    agent.append(blocks(0..4)).await?;
    cache.fork("agent", "snapshot", None).await?;
    cache.set_quota(Some(512 << 10)).await?;

    // Some are in the snapshot's shard.
    for number in 100..300 {
        cache.open(&format!("passing-{number}")).await?.append(vec![block(number, 64 << 10)]).await?;
        ensure!(agent.resolve().await?.len() == 4, "the parent was evicted");
        sim.rest(2).await;
    }

    assert!(!is_listed(&sim, 0, "passing-100").await?);
    assert_eq!(cache.read("snapshot").await?.len(), 4);
    Ok(())
}

#[test]
fn a_snapshot_stays_while_eviction_ends_later_sessions() {
    story(async || snapshot_beside_evictions(Shape::in_memory(1)).await);
    story(async || snapshot_beside_evictions(Shape { disk_bytes: 16 << 20, ..Shape::with_drives(1) }).await);
}

#[test]
fn a_view_keeps_its_session_through_a_takeover_growth_and_a_drain_of_its_home() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let (name, owner) = name_elsewhere(&sim).await?;
        let session = sim.cache(0).open(&name).await?;
        session.append(blocks(0..2)).await?;
        let view = session.resolve().await?;
        sim.cache(0).retain(&name, lifetime(2)).await?;

        sim.lose_power(owner);
        sim.rest(30).await;
        assert!(is_listed(&sim, 0, &name).await?, "after the takeover");
        sim.restart(owner);
        let newcomer = sim.add_host().await?;
        sim.rest(60).await;
        assert!(is_listed(&sim, 0, &name).await?, "after growth");
        sim.drain(0).await?;
        sim.rest(60).await;
        assert!(is_listed(&sim, newcomer, &name).await?, "after the drain");

        let released = Instant::now();
        drop(view);
        let lasted = lasts(&sim, newcomer, &name, released, 60).await?;
        assert!((2..10).contains(&lasted), "{lasted}");
        Ok(())
    });
}

#[test]
fn idle_records_cost_ever_fewer_commits() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for number in 0..200 {
            let cache = sim.cache(number as usize % 4);
            cache.open(&format!("agent-{number}")).await?.append(blocks(number..number + 1)).await?;
            cache.put(blocks(1000 + number..1001 + number)).await?;
        }
        sim.flush_memory().await?;
        sim.rest(600).await;

        let work = sim.work_during(sim.rest(600)).await;

        assert!(work.commits < 1000, "{work:?}");
        assert_eq!(entries(&sim).await?, 400);
        Ok(())
    });
}

/// The owner's look follows an eviction by a few seconds, and the delays sweep that time.
async fn put_again_while_the_chain_is_freed(shape: Shape) -> Result<()> {
    let sim = Sim::start(shape).await;
    for round in 0..30 {
        let numbers = 8 * round..8 * round + 8;
        let put = async |host, number| sim.cache(host).put(blocks(number..number + 1)).await;
        try_join_all(numbers.clone().map(|number| put(0, number))).await?;
        sim.rest(3).await;
        sim.cache(0).set_quota(Some(1)).await?;
        sim.rest(1).await;
        sim.cache(0).set_quota(None).await?;
        tokio::time::sleep(Duration::from_millis(100 + 67 * round)).await;

        try_join_all(numbers.clone().map(|number| put(number as usize % 2, number))).await?;

        sim.rest(10).await;
        for number in numbers {
            ensure!(sim.cache(2).resolve(&[key(number)]).await?.len() == 1, "block {number} is lost");
        }
    }
    Ok(())
}

#[test]
fn blocks_that_are_put_again_while_their_emptied_chain_is_freed_are_found() {
    story(async || put_again_while_the_chain_is_freed(Shape::in_memory(3)).await);
    story(async || put_again_while_the_chain_is_freed(Shape::with_drives(5).arg("--max-owners=3")).await);
}

#[test]
fn a_dead_hosts_fork_keeps_the_prompt_of_an_idle_parent_and_goes_once_that_is_used() {
    story(async || {
        let sim =
            Sim::start(Shape::with_drives(4).arg("--cache-stripe=1+0").arg("--forget-lost-after=500ms"))
                .await;
        sim.cache(1).open("parent").await?.append(blocks(10..11)).await?;
        sim.cache(0).fork("parent", "fork", None).await?.append(blocks(11..12)).await?;
        sim.rest(2).await;

        sim.kill(0);
        sim.wipe_drives(0)?;
        sim.restart(0);

        sim.rest(120).await;
        assert_eq!(sim.cache(1).sessions().await?.len(), 2);
        for _ in 0..30 {
            sim.cache(1).open("parent").await?;
            sim.rest(10).await;
        }
        assert_eq!(sim.cache(1).sessions().await?.len(), 1);
        assert_eq!(sim.cache(2).read("parent").await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_move_from_a_home_that_has_crashed_does_not_forget_its_last_use() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..2)).await?;
        sim.cache(0).retain("agent", lifetime(200)).await?;
        sim.rest(25).await;
        drop(session.resolve().await?);
        let used = Instant::now();

        sim.restart(0);
        sim.ready().await?;
        sim.eventually(async || Ok(sim.cache(1).move_to("agent", &sim.name(1)).await?)).await?;

        let lasted = lasts(&sim, 1, "agent", used, 400).await?;
        assert!((200..230).contains(&lasted), "{lasted}");
        Ok(())
    });
}
