//! Reads from drives that work, and take seconds.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, key, story};
use tokio::time::Instant;

async fn start(hosts: usize, rate: &str) -> Sim {
    let shape = Shape { memory_bytes: 64 << 20, ..Shape::with_drives(hosts) };
    Sim::start(shape.arg(&format!("--cache-disk-rate={rate}"))).await
}

/// Leaves sessions of so many chunks of 1 MiB on the drives, and in no memory.
async fn store(sim: &Sim, sessions: u64, chunks: u64) -> Result<()> {
    for number in 0..sessions * chunks {
        let session = sim.cache(0).open(&(number / chunks).to_string()).await?;
        session.append(vec![block(number, 1 << 20)]).await?;
        while sim.client(0).status().await?.disk.queued_bytes > 0 {
            sim.rest(1).await;
        }
    }
    let hosts = sim.running();
    try_join_all(hosts.iter().map(|host| sim.terminate(*host))).await?;
    hosts.into_iter().for_each(|host| sim.restart(host));
    sim.ready().await
}

#[test]
fn a_read_that_is_on_course_is_waited_for() {
    story(async || {
        let sim = start(1, "1MB").await;
        store(&sim, 1, 8).await?;

        assert_eq!(sim.cache(0).read("0").await?.len(), 8);
        Ok(())
    });
}

#[test]
fn a_fragment_that_takes_seconds_is_waited_for_here_and_on_another_host() {
    story(async || {
        let shape = Shape { memory_bytes: 64 << 20, ..Shape::with_drives(2) };
        let sim = Sim::start(shape.arg("--cache-disk-rate=1MB").arg("--cache-stripe=1+0")).await;
        sim.cache(0).open("agent").await?.append(vec![block(0, 6 << 20)]).await?;
        sim.rest(10).await;

        for reader in 0..2 {
            try_join_all((0..2).map(|host| sim.terminate(host))).await?;
            (0..2).for_each(|host| sim.restart(host));
            sim.ready().await?;
            assert_eq!(sim.cache(reader).read("agent").await?.len(), 1);
        }
        Ok(())
    });
}

#[test]
fn reads_that_overrun_a_drive_are_missed_early() {
    story(async || {
        let sim = start(1, "1MB").await;
        store(&sim, 10, 4).await?;

        let began = Instant::now();
        let views = try_join_all((0..10).map(async |it| sim.cache(0).read(&it.to_string()).await)).await?;

        assert!(views.iter().any(|it| it.len() < 4));
        assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
        Ok(())
    });
}

#[test]
fn a_rolling_restart_misses_nothing_that_was_written_during_it() {
    story(async || {
        let shape = Shape { memory_bytes: 32 << 20, ..Shape::with_drives(4) };
        let sim = Sim::start(shape.arg("--cache-disk-rate=2MB")).await;
        sim.terminate(1).await?;
        sim.cache(0).open("agent").await?.append(Vec::from_iter((0..8).map(|it| block(it, 1 << 20)))).await?;
        sim.rest(5).await;
        // It evicts the session, and leaves urgent writes under way.
        let filler = sim.cache(0).open("filler").await?;
        for number in 100..228 {
            filler.append(vec![block(number, 256 << 10)]).await?;
        }

        sim.restart(1);
        sim.ready().await?;
        sim.terminate(2).await?;

        assert_eq!(sim.cache(0).read("agent").await?.len(), 8);
        Ok(())
    });
}

#[test]
fn a_search_by_keys_waits_as_long_for_a_drive_as_a_read_by_name() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..40)).await?;
        sim.cache(0).put(blocks(1000..1040)).await?;
        sim.rest(5).await;
        sim.flush_memory().await?;
        sim.rest(60).await;
        (0..4).for_each(|host| sim.set_drive(host, 0, Some(DriveFault::Slow(Duration::from_millis(900)))));

        for numbers in [0..40, 1000..1040] {
            let keys = Vec::from_iter(numbers.map(key));
            assert_eq!(sim.cache(2).prefix_len(&keys).await?, 40);
            assert_eq!(sim.cache(1).resolve(&keys).await?.len(), 40);
        }
        Ok(())
    });
}

#[test]
fn a_host_that_is_opening_its_drive_holds_up_no_write() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for number in 1000..1040 {
            sim.cache(0).open(&number.to_string()).await?.append(vec![block(number, 256 << 10)]).await?;
            sim.rest(1).await;
        }
        sim.terminate(3).await?;
        sim.add_arg(3, "--cache-disk-rate=50KB");
        sim.restart(3);

        for number in 0..150 {
            sim.cache(0).open(&number.to_string()).await?.append(vec![block(number, 256 << 10)]).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }

        assert_eq!(sim.client(3).status().await?.disk.capacity_bytes, 0, "it is still opening");
        assert_eq!(sim.client(0).status().await?.disk.unwritten_bytes, 0);
        for number in 0..150 {
            assert_eq!(sim.cache(1).read(&number.to_string()).await?.len(), 1, "{number}");
        }
        Ok(())
    });
}
