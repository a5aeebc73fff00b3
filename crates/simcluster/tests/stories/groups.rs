//! Recorded groups, and the reconciler that makes the drives match them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use tensorkeel_core::{DriveGroup, Stripe};
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, story};

const BLOCKS: u64 = 100;
const CHUNKS: u64 = 2;

/// Host 0 has written a session. The long lease makes an idle cluster quick to simulate.
async fn with_a_session(shape: Shape) -> Result<Sim> {
    let sim = Sim::start(shape.small_chunks().arg("--lease=2s")).await;
    sim.cache(0).open("agent").await?.append(blocks(0..BLOCKS)).await?;
    sim.rest(5).await;
    Ok(sim)
}

/// The running hosts that have fragments, each with how many.
async fn holders(sim: &Sim) -> Result<BTreeMap<usize, u64>> {
    let mut holders = BTreeMap::new();
    for host in sim.running() {
        holders.insert(host, sim.client(host).status().await?.disk.fragments);
    }
    holders.retain(|_, fragments| *fragments > 0);
    Ok(holders)
}

/// Waits until so many hosts have one fragment of each of the session's chunks, and no host has any other.
async fn comes_to(sim: &Sim, width: usize) -> Result<Vec<usize>> {
    let is_so = async || {
        let holders = holders(sim).await?;
        ensure!(holders.len() == width && holders.values().all(|it| *it == CHUNKS), "{holders:?}");
        Ok(holders.into_keys().collect())
    };
    sim.eventually(is_so).await
}

/// These hosts fail together, and the session is read from the others' drives.
async fn outlasts(sim: &Sim, lost: &[usize]) -> Result<()> {
    sim.flush_memory().await?;
    let owner = sim.owner_of("agent", lost[0]).await?;
    for &host in lost {
        // The directory outlasts only one host, so the others lose just their drives.
        match host == lost[0] && host != owner {
            true => sim.lose_power(host),
            false => sim.set_all_drives(host, Some(DriveFault::Failed)),
        }
    }
    let read = async || Ok(sim.cache(owner).read("agent").await?.len() as u64);
    assert_eq!(sim.eventually(read).await?, BLOCKS);
    Ok(())
}

async fn records(sim: &Sim) -> Result<BTreeMap<Stripe, DriveGroup>> {
    Ok(sim.catalog().watch().next().await.context("a watch never ends")?.drive_groups)
}

#[test]
fn a_session_is_cut_anew_to_outlast_two_hosts_once_the_cluster_has_grown_to_eight() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(4)).await?;
        comes_to(&sim, 4).await?;

        for _ in 4..8 {
            sim.add_host().await?;
        }

        comes_to(&sim, 8).await?;
        outlasts(&sim, &[0, 1]).await
    });
}

#[test]
fn a_session_keeps_to_one_group_wherever_its_turns_are() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(7)).await?;

        for host in 1..7 {
            let number = BLOCKS + host as u64;
            sim.cache(host).open("agent").await?.append(blocks(number..number + 1)).await?;
        }

        sim.rest(5).await;
        assert_eq!(Vec::from_iter(holders(&sim).await?.into_values()), [CHUNKS + 6; 4]);
        Ok(())
    });
}

#[test]
fn a_loss_is_repaired_although_another_holder_is_cut_off_when_that_begins() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(5)).await?;
        let [_, lost, cut_off, last] = comes_to(&sim, 4).await?[..] else { unreachable!() };

        sim.lose_power(lost);
        sim.rest(4).await;
        sim.isolate(cut_off);
        let heal = async {
            tokio::time::sleep(Duration::from_millis(rand::random_range(500..3000))).await;
            sim.heal();
        };
        tokio::join!(sim.forget(lost), heal).0?;

        comes_to(&sim, 4).await?;
        sim.ready().await?;
        outlasts(&sim, &[last]).await
    });
}

#[test]
fn a_host_that_is_cut_off_from_etcd_follows_fragments_to_their_new_holder() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(5).arg("--cache-stripe=1+0")).await?;
        sim.flush_memory().await?;
        let owner = sim.owner_of("agent", 0).await?;
        sim.drain(0).await?;
        let heir = comes_to(&sim, 1).await?[0];
        let reader = (1..5).find(|it| ![heir, owner].contains(it)).context("there are five")?;
        sim.cut_off_etcd(reader);

        sim.client(0).set_draining(&sim.name(0), false).await?;

        sim.eventually(async || (comes_to(&sim, 1).await? == [0]).then_some(()).context("it is elsewhere"))
            .await?;
        assert_eq!(
            sim.eventually(async || Ok(sim.cache(reader).read("agent").await?.len() as u64)).await?,
            BLOCKS
        );
        Ok(())
    });
}

#[test]
fn what_is_written_without_etcd_and_with_a_holder_dead_is_made_whole_later() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).small_chunks().arg("--lease=2s")).await;
        let owner = sim.owner_of("agent", 0).await?;
        let dead = (1..4).find(|it| *it != owner).context("there are four")?;
        sim.lose_power(dead);
        sim.etcd().pause();

        sim.cache(0).open("agent").await?.append(blocks(0..BLOCKS)).await?;
        sim.rest(20).await;
        sim.etcd().resume();
        sim.restart(dead);
        sim.ready().await?;

        comes_to(&sim, 4).await?;
        outlasts(&sim, &[0]).await
    });
}

#[test]
fn a_session_outlasts_all_its_first_holders_and_their_groups_end_with_their_last_chunks() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(6).arg("--cache-stripe=2+1")).await?;

        for host in comes_to(&sim, 3).await? {
            sim.drain(host).await?;
            sim.kill(host);
            sim.forget(host).await?;
        }

        let left = comes_to(&sim, 3).await?;
        sim.flush_memory().await?;
        assert_eq!(sim.cache(left[0]).read("agent").await?.len() as u64, BLOCKS);
        sim.cache(left[0]).free("agent").await?;
        sim.rest(130).await;
        let records = records(&sim).await?;
        assert!(records.len() == 3 && records.values().all(|it| it.previous.is_empty()), "{records:?}");
        Ok(())
    });
}

#[test]
fn an_isolated_host_that_reaches_etcd_narrows_no_group_and_records_come_to_rest() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(5)).await?;

        sim.partition(&[0], &[1, 2, 3, 4]);
        sim.rest(50).await;

        let before = records(&sim).await?;
        assert!(before.values().all(|it| it.holders.len() == 4), "{before:?}");
        sim.rest(40).await;
        assert_eq!(records(&sim).await?, before);
        sim.heal();
        comes_to(&sim, 4).await.map(drop)
    });
}

#[test]
fn a_writer_whose_group_is_full_turns_to_one_with_room() {
    story(async || {
        let shape = Shape { memory_bytes: 32 << 20, disk_bytes: 10 << 20, ..Shape::with_drives(4) };
        let sim = Sim::start(shape.arg("--cache-stripe=1+1").arg("--lease=2s")).await;
        let session = sim.cache(0).open("agent").await?;

        // Each drive has room for nine.
        for (key, _) in blocks(0..16) {
            session
                .append(vec![(key, Vec::<u8>::from_iter(rand::random_iter().take(1 << 20)).into())])
                .await?;
            sim.rest(2).await;
        }

        let holders = holders(&sim).await?;
        assert_eq!(holders.values().sum::<u64>(), 2 * 16, "{holders:?}");
        Ok(())
    });
}

#[test]
fn a_slow_drive_holds_up_no_writer_and_gets_its_fragments_later() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--lease=2s")).await;
        sim.set_drive(1, 0, Some(DriveFault::Slow(Duration::from_secs(2))));
        let session = sim.cache(0).open("agent").await?;

        for number in 0..16 {
            session.append(blocks(number..number + 1)).await?;
            sim.rest(2).await;
            // The first few writes show that it is slow.
            assert!(number < 12 || sim.client(0).status().await?.disk.queued_bytes == 0);
        }

        sim.set_drive(1, 0, None);
        sim.rest(90).await;
        assert_eq!(Vec::from_iter(holders(&sim).await?.into_values()), [16; 8]);
        Ok(())
    });
}

#[test]
fn hosts_with_small_drives_evict_nothing_while_the_others_have_room() {
    story(async || {
        let other_disk_bytes = BTreeMap::from([(1, 4 << 20), (2, 4 << 20)]);
        let shape = Shape { memory_bytes: 32 << 20, other_disk_bytes, ..Shape::with_drives(6) };
        let sim = Sim::start(shape.arg("--lease=2s")).await;
        sim.eventually(async || (records(&sim).await?.len() == 6).then_some(()).context("not yet")).await?;
        sim.rest(1).await;

        for (agent, (key, _)) in blocks(0..48).into_iter().enumerate() {
            let bytes = Vec::<u8>::from_iter(rand::random_iter().take(1 << 19));
            sim.cache(agent % 6)
                .open(&format!("agent-{agent}"))
                .await?
                .append(vec![(key, bytes.into())])
                .await?;
        }

        sim.rest(20).await;
        assert_eq!(holders(&sim).await?.values().sum::<u64>(), 4 * 48);
        Ok(())
    });
}

#[test]
fn without_etcd_a_lost_holder_is_replaced_and_a_reader_finds_the_new_one() {
    story(async || {
        let sim = with_a_session(Shape::with_drives(7)).await?;
        let first = comes_to(&sim, 4).await?;
        sim.flush_memory().await?;
        let owner = sim.owner_of("agent", 0).await?;
        let lost = Vec::from_iter(first.iter().copied().filter(|it| *it != owner));
        sim.etcd().pause();

        sim.lose_power(lost[0]);
        sim.rest(50).await;
        let second = comes_to(&sim, 4).await?;
        sim.set_all_drives(lost[1], Some(DriveFault::Failed));

        let reader = sim.running().into_iter().find(|it| !second.contains(it)).context("there are seven")?;
        assert_eq!(
            sim.eventually(async || Ok(sim.cache(reader).read("agent").await?.len() as u64)).await?,
            BLOCKS
        );
        sim.set_all_drives(lost[1], None);
        sim.etcd().resume();
        sim.restart(lost[0]);
        sim.eventually(async || (comes_to(&sim, 4).await? == first).then_some(()).context("it is elsewhere"))
            .await
    });
}

#[test]
fn a_host_that_has_gone_on_alone_stays_ready_while_etcd_keeps_the_other_from_being_its_backup() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        sim.kill(1);
        sim.rest(30).await;
        sim.host_ready(0).await?;
        sim.partition(&[0], &[1]);
        sim.restart(1);
        sim.rest(3).await;
        sim.etcd().pause();
        sim.heal();
        sim.rest(30).await;

        assert!(sim.client(0).status().await?.ready && !sim.client(1).status().await?.ready);

        sim.etcd().resume();
        sim.ready().await?;
        assert!(sim.client(1).map().await?.shards.iter().all(|it| it.backups.len() == 1));
        Ok(())
    });
}

#[test]
fn one_of_two_hosts_is_ready_only_with_what_was_written_without_it_however_long_that_takes() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(2).arg("--lease=2s").arg("--cache-disk-rate=100KB")).await;
        sim.terminate(1).await?;
        let session = sim.cache(0).open("agent").await?;
        for number in 0..60 {
            session.append(vec![block(number, 64 << 10)]).await?;
            sim.rest(1).await;
        }
        sim.restart(1);
        sim.ready().await?;
        let is_ready = async || {
            ensure!(!sim.client(1).remains(&sim.name(1)).await?.is_opening_drives);
            Ok(())
        };
        sim.within(Duration::from_secs(120), is_ready).await?;

        sim.terminate(0).await?;

        assert_eq!(holders(&sim).await?, BTreeMap::from([(1, 60)]));
        Ok(())
    });
}

#[test]
fn a_host_that_returns_empty_takes_the_repairs_of_all_others_at_once() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(12).arg("--lease=2s").arg("--cache-disk-rate=2MB")).await;
        sim.rest(3).await;
        for number in 0..1500 {
            let session = sim.cache(number as usize % 12).open(&format!("agent-{}", number % 36)).await?;
            session.append(vec![block(number, 32 << 10)]).await?;
        }
        sim.rest(20).await;
        let before = holders(&sim).await?;

        sim.kill(0);
        sim.wipe_drives(0)?;
        sim.restart(0);
        sim.host_ready(0).await?;

        // Its drives need about 7 s of virtual time. Each refusal would add 10 s.
        let is_whole = async || (holders(&sim).await? == before).then_some(()).context("some are missing");
        sim.within(Duration::from_secs(14), is_whole).await
    });
}

/// Checks of what has just been written meet the pass over the whole group, and the two choose different makers.
#[test]
fn chunks_that_are_checked_while_their_group_shrinks_get_their_parity_back() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        // Hosts that start together check at the same moments.
        for host in 1..4 {
            sim.terminate(host).await?;
            sim.restart(host);
            sim.ready().await?;
            sim.rest(1).await;
        }
        sim.rest(5).await;
        let names = Vec::from_iter((0..10).map(|number| format!("agent-{number}")));
        for (number, name) in (0..BLOCKS).zip(names.iter().cycle()) {
            sim.cache(number as usize % 10 % 4).open(name).await?.append(blocks(number..number + 1)).await?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(3000..3700))).await;

        sim.lose_power(0);
        sim.rest(3).await;
        sim.forget(0).await?;
        sim.rest(40).await;

        sim.flush_memory().await?;
        sim.kill(1);
        sim.rest(3).await;
        for name in &names {
            assert_eq!(sim.cache(2).read(name).await?.len(), 10);
        }
        Ok(())
    });
}

#[test]
fn a_host_that_returns_empty_gets_what_is_lost_before_what_others_have_made_meanwhile() {
    const EACH: u64 = 200;
    story(async || {
        let shape = Shape::with_drives(3).arg("--lease=2s").arg("--cache-stripe=1+1");
        let sim = Sim::start(shape.arg("--cache-disk-rate=1MB")).await;
        sim.rest(3).await;
        for number in 0..3 * EACH {
            let session = sim.cache(number as usize % 3).open(&format!("agent-{}", number % 60)).await?;
            session.append(vec![block(number, 32 << 10)]).await?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        sim.rest(20).await;
        let count = async |hosts: &[usize]| {
            anyhow::Ok(
                holders(&sim).await?.iter().filter(|it| hosts.contains(it.0)).map(|it| it.1).sum::<u64>(),
            )
        };
        let before = count(&[1, 2]).await?;
        sim.kill(0);
        sim.wipe_drives(0)?;
        let has_begun = async || (count(&[1, 2]).await? > before + EACH / 2).then_some(()).context("too few");
        sim.eventually(has_begun).await?;

        sim.restart(0);
        sim.host_ready(0).await?;

        let mut counts = Vec::new();
        let is_filling = async || {
            counts.push(count(&[1, 2]).await?);
            (count(&[0]).await? > EACH / 2).then_some(()).context("too few")
        };
        sim.eventually(is_filling).await?;
        ensure!(counts.is_sorted(), "the others have given fragments up: {counts:?}");
        let is_whole = async || (count(&[0]).await? == 2 * EACH).then_some(()).context("some are missing");
        sim.eventually(is_whole).await
    });
}

#[test]
fn a_holder_evicts_only_once_no_stand_in_has_room() {
    story(async || {
        let shape = Shape { memory_bytes: 12 << 20, disk_bytes: 10 << 20, ..Shape::with_drives(4) };
        let sim = Sim::start(shape.arg("--cache-stripe=1+1")).await;
        let append = async |name: &str, numbers: std::ops::Range<u64>| {
            let session = sim.cache(0).open(name).await?;
            for number in numbers {
                session.append(vec![block(number, 1 << 20)]).await?;
                while sim.client(0).status().await?.disk.queued_bytes > 0 {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            anyhow::Ok(())
        };

        // Each drive has room for nine.
        for number in 0..4 {
            append(&format!("agent-{number}"), 4 * number..4 * number + 4).await?;
        }

        assert_eq!(holders(&sim).await?.values().sum::<u64>(), 2 * 16);
        append("last", 16..22).await?;
        assert_eq!(sim.client(0).status().await?.disk.unwritten_bytes, 0);
        sim.kill(0);
        let last = sim.cache(1).read("last").await?;
        assert!(last.iter().map(|it| it.data()).eq((16..22).map(|number| block(number, 1 << 20).1)));
        Ok(())
    });
}
