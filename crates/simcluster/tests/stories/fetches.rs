//! Long fetches on links of a known rate. Time is virtual, so their lengths are exact.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::{Bytes, Key};
use tensorkeel_simcluster::{Shape, Sim, block, story};
use tensorkeel_simkernel::DriveFault;
use tokio::time::{Instant, sleep};

const BLOCKS: u64 = 2048;
const BYTES: u64 = BLOCKS * 4096;
/// What one copy of them takes of a link.
const COPY: Duration = Duration::from_millis(200);

fn capped(shape: Shape) -> Shape {
    Shape { memory_bytes: 24 << 20, ..shape.arg(&format!("--link-rate={}", 5 * BYTES)).arg("--processors=4") }
}

/// Fp8 numbers with four exponents.
fn fp8(number: u64) -> (Key, Bytes) {
    let (key, bytes) = block(number, 4096);
    (key, bytes.iter().map(|byte| byte & 0x9f).collect())
}

async fn store(sim: &Sim, name: &str, block: impl Fn(u64) -> (Key, Bytes)) -> Result<()> {
    sim.cache(0).open(name).await?.append((0..BLOCKS).map(block).collect()).await?;
    Ok(())
}

/// In copies' times.
async fn time_to_read(sim: &Sim, host: usize, name: &str, after: Duration) -> Result<f64> {
    sleep(after).await;
    let began = Instant::now();
    ensure!(sim.cache(host).read(name).await?.len() as u64 == BLOCKS, "host-{host} missed some of {name}");
    Ok(began.elapsed().div_duration_f64(COPY))
}

#[test]
fn of_two_fetches_from_one_source_the_earlier_is_not_held_up() {
    story(async || {
        let sim = Sim::start(capped(Shape::in_memory(3).arg("--spare-copies=never"))).await;
        store(&sim, "one", |number| block(number, 4096)).await?;
        store(&sim, "other", |number| block(BLOCKS + number, 4096)).await?;

        let (earlier, later) = tokio::try_join!(
            time_to_read(&sim, 1, "one", Duration::ZERO),
            time_to_read(&sim, 2, "other", COPY / 10)
        )?;

        assert!(earlier < 1.2 && later < 2.1, "{earlier} and {later}");
        Ok(())
    });
}

#[test]
fn a_context_reaches_twelve_hosts_in_little_more_than_one_copys_time() {
    story(async || {
        let sim = Sim::start(capped(Shape::in_memory(13).arg("--spare-copies=never"))).await;
        store(&sim, "prompt", |number| block(number, 4096)).await?;

        let reads = (0..24).map(|sibling| time_to_read(&sim, 1 + sibling / 2, "prompt", Duration::ZERO));
        let times = try_join_all(reads).await?;

        assert!(times.iter().all(|time| *time < 1.9), "{times:?}");
        assert!(sim.client(0).status().await?.sent_bytes < BYTES * 11 / 10);
        assert_eq!(sim.client(7).status().await?.fetched_bytes, BYTES);
        Ok(())
    });
}

async fn written_to_four_hosts() -> Result<Sim> {
    let sim = Sim::start(capped(Shape::with_drives(4))).await;
    store(&sim, "agent", fp8).await?;
    sim.rest(5).await;
    Ok(sim)
}

#[test]
fn a_fetch_leaves_out_the_fragments_on_its_own_drives_whether_data_or_parity() {
    story(async || {
        let sim = written_to_four_hosts().await?;
        for host in 1..4 {
            let sent = async || {
                let statuses = try_join_all((0..4).map(async |host| sim.client(host).status().await)).await?;
                anyhow::Ok(statuses.iter().map(|it| it.sent_bytes).sum::<u64>())
            };
            let before = sent().await?;

            time_to_read(&sim, host, "agent", COPY).await?;

            // Packing leaves 82% of these numbers. A transfer that finds the drives busy takes its chunks whole.
            let share = (sent().await? - before) as f64 / BYTES as f64;
            assert!((0.54..0.68).contains(&share), "{share} for host-{host}");
        }
        Ok(())
    });
}

#[test]
fn own_drives_that_hang_fail_or_crawl_cost_a_fetch_next_to_nothing() {
    story(async || {
        let sim = written_to_four_hosts().await?;
        for (host, fault) in (1..).zip([DriveFault::Hung, DriveFault::Failed, DriveFault::Slow(COPY)]) {
            sleep(COPY).await;
            sim.set_all_drives(host, Some(fault));
            let time = time_to_read(&sim, host, "agent", Duration::ZERO).await?;
            assert!(time < 1.4, "{time} with {fault:?}");
        }
        Ok(())
    });
}
