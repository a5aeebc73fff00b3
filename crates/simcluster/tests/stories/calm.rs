//! What the drives' upkeep costs while engines write, and what it still finds.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, run, story};
use tokio::time::sleep;

/// Each block is a session of its own, and five are written a second.
async fn write_sessions(sim: &Sim, numbers: std::ops::Range<u64>) -> Result<()> {
    for number in numbers {
        sim.cache(0).open(&format!("agent-{number}")).await?.append(blocks(number..number + 1)).await?;
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

async fn write_to_slow_holders() -> Result<()> {
    let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
    // So their tallies differ at most moments, as they do on busy hosts.
    sim.set_drive(1, 0, Some(DriveFault::Slow(Duration::from_millis(300))));
    sim.set_drive(2, 0, Some(DriveFault::Slow(Duration::from_millis(600))));
    write_sessions(&sim, 0..100).await?;

    let busy = sim.work_during(async { write_sessions(&sim, 100..250).await.unwrap() }).await;

    sim.rest(30).await;
    let idle = sim.work_during(sim.rest(30)).await;
    let [busy, idle] = [busy, idle].map(|it| it.sent["Fragments"].messages);
    assert!(busy < idle * 3, "{busy} messages, and {idle} when idle");
    assert!(busy < idle * 5 / 4, "{busy} messages against {idle}");
    Ok(())
}

/// Whether that scene has sent too much. It must not fail in any other way.
fn is_restless(seed: u64) -> bool {
    let run = run(write_to_slow_holders, seed).unwrap();
    assert!(run.has_passed || run.log.contains("messages against"), "{}", run.log);
    !run.has_passed
}

/// Comparing would show in every seed. The next test shows what is wrong in one of fifty.
#[test]
fn holders_that_are_written_to_do_not_compare_what_they_had_before() {
    assert!((0..11).filter(|seed| is_restless(*seed)).count() <= 2);
}

/// Expected to fail: one of two slow holders is taken for a straggler now and then, is passed over, and must be repaired.
#[test]
#[should_panic(expected = "is restless")]
fn neither_of_two_slow_holders_is_ever_passed_over() {
    (0..150).for_each(|seed| assert!(!is_restless(seed), "seed {seed} is restless"));
}

#[test]
fn what_a_holder_has_missed_is_made_up_for_although_writes_never_rest() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--lease=2s")).await;
        sim.set_drive(1, 0, Some(DriveFault::Slow(Duration::from_secs(2))));
        write_sessions(&sim, 0..100).await?;
        let fragments = async |host| anyhow::Ok(sim.client(host).status().await?.disk.fragments);
        assert!(fragments(1).await? + 20 < fragments(2).await?);

        sim.set_drive(1, 0, None);
        write_sessions(&sim, 100..450).await?;

        assert!(fragments(1).await? + 10 >= fragments(2).await?);
        Ok(())
    });
}

#[test]
fn small_appends_to_sessions_of_many_groups_share_their_writes() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(8).arg("--lease=2s")).await;
        let turns = async |turn: u64, host: &dyn Fn(usize) -> usize| {
            for agent in 0..8 {
                let (cache, number) = (sim.cache(host(agent)), 8 * turn + agent as u64);
                let session = cache.open(&format!("agent-{agent}")).await.unwrap();
                session.append(vec![block(number, 256)]).await.unwrap();
            }
            sim.rest(3).await;
        };

        let apart = sim.work_during(turns(0, &|agent| agent)).await.disk_written_bytes;
        let together = sim.work_during(turns(1, &|_| 7)).await.disk_written_bytes;

        assert!(2 * together <= apart, "{together} bytes against {apart}");
        Ok(())
    });
}

/// Each block is a small chunk of its own.
async fn append_singly(sim: &Sim, session: &str, numbers: std::ops::Range<u64>) {
    let session = sim.cache(0).open(session).await.unwrap();
    for number in numbers {
        session.append(vec![block(number, 64)]).await.unwrap();
    }
}

#[test]
fn small_appends_reach_the_drives_without_a_stream_and_outlast_their_host() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        append_singly(&sim, "agent", 0..1).await;
        sim.rest(15).await;

        let writing = async {
            append_singly(&sim, "agent", 1..10).await;
            sim.rest(3).await;
        };
        let work = sim.work_during(writing).await;
        sim.lose_power(0);
        sim.rest(5).await;

        assert!(work.sent.get("stream").is_none_or(|it| it.bytes < 9 * 64), "{work}");
        let (found, written) = (sim.cache(1).read("agent").await?, (0..10).map(|it| block(it, 64).1));
        assert!(written.eq(found.iter().map(|it| it.data())));
        Ok(())
    });
}

#[test]
fn neither_sound_writes_nor_a_busy_sessions_rewinds_have_holders_name_their_chunks_to_each_other() {
    const CHUNKS: u64 = 1000;
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        append_singly(&sim, "idle", 0..1).await;
        sim.rest(15).await;
        let idle = sim.work_during(sim.rest(20)).await;

        let writing = async {
            tokio::join!(sim.rest(20), append_singly(&sim, "idle", 1..CHUNKS));
        };
        // An open comes between the write of what a cut has left and its listing, so a census misses that chunk.
        let rewinding = async {
            for turn in 0..80 {
                let (session, first) = (sim.cache(0).open("busy").await.unwrap(), CHUNKS + 2 * turn);
                let (at, new) = (session.len() - u32::from(turn % 8 == 1), [first, first + 1]);
                session.replace_from(at, Vec::from(new.map(|it| block(it, 64)))).await.unwrap();
                sleep(Duration::from_millis(250)).await;
            }
        };
        let busy = [sim.work_during(writing).await, sim.work_during(rewinding).await];

        let added = busy.map(|it| it.sent["Fragments"].bytes.saturating_sub(idle.sent["Fragments"].bytes));
        assert!(added.iter().all(|bytes| *bytes < 16 * CHUNKS), "{added:?} bytes would name every chunk");
        Ok(())
    });
}

#[test]
fn a_repair_has_each_chunk_named_far_less_often_than_by_all_holders_to_all() {
    const CHUNKS: u64 = 3000;
    story(async || {
        let sim = Sim::start(Shape::with_drives(10).arg("--lease=2s")).await;
        sim.rest(3).await;
        append_singly(&sim, "agent", 0..CHUNKS).await;
        sim.rest(15).await;
        let holders = async || {
            let mut holders = Vec::new();
            for host in sim.running() {
                holders.extend((sim.client(host).status().await?.disk.fragments == CHUNKS).then_some(host));
            }
            anyhow::Ok(holders)
        };
        sim.lose_power(*holders().await?.last().unwrap());

        let work = sim.work_during(sim.rest(30)).await;

        assert_eq!(holders().await?.len(), 8);
        // A question and its answer take about 20 bytes for each chunk.
        let questions = work.sent["Fragments"].bytes / CHUNKS / 20;
        println!("{questions} questions a chunk, in {} messages", work.sent["Fragments"].messages);
        assert!(questions < 7 * 8, "{questions} questions a chunk");
        Ok(())
    });
}

#[test]
fn a_drain_hands_small_fragments_over_many_at_a_time() {
    const CHUNKS: u64 = 2000;
    story(async || {
        let sim = Sim::start(Shape::with_drives(5).arg("--lease=2s")).await;
        append_singly(&sim, "agent", 0..CHUNKS).await;
        sim.rest(15).await;
        assert_eq!(sim.client(0).status().await?.disk.fragments, CHUNKS);

        let work = sim.work_during(async { sim.drain(0).await.unwrap() }).await;

        // A write takes a page of 4 KiB at least.
        assert!(work.disk_written_bytes < CHUNKS << 10, "{work}");
        sim.kill(0);
        sim.flush_memory().await?;
        sim.set_all_drives(1, Some(DriveFault::Failed));
        let (found, written) = (sim.cache(2).read("agent").await?, (0..CHUNKS).map(|it| block(it, 64).1));
        assert!(written.eq(found.iter().map(|it| it.data())));
        Ok(())
    });
}

#[test]
fn the_small_copies_of_rewinds_reach_the_drives_without_a_search() {
    const SESSIONS: u64 = 100;
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        let mut sessions = Vec::new();
        for number in 0..SESSIONS {
            let session = sessions.push_mut(sim.cache(0).open(&format!("agent-{number}")).await?);
            session.append(Vec::from([2 * number, 2 * number + 1].map(|it| block(it, 64)))).await?;
        }
        sim.rest(15).await;
        let idle = sim.work_during(sim.rest(5)).await;

        let rewinding = async {
            for session in &sessions {
                session.truncate(1).await.unwrap();
            }
            sim.rest(5).await;
        };
        let busy = sim.work_during(rewinding).await;

        let [busy, idle] = [busy, idle].map(|it| it.sent["Fragments"].messages);
        assert!(busy < idle + SESSIONS, "{busy} messages against {idle}");
        sim.rest(30).await;
        sim.flush_memory().await?;
        sim.set_all_drives(1, Some(DriveFault::Failed));
        for number in 0..SESSIONS {
            let found = sim.cache(2).read(&format!("agent-{number}")).await?;
            assert!([block(2 * number, 64).1].into_iter().eq(found.iter().map(|it| it.data())));
        }
        Ok(())
    });
}
