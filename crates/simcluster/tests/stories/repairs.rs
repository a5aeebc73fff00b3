//! Repair ends only when nothing is lacking.

use std::time::Duration;

use anyhow::{Result, ensure};
use tensorkeel_simcluster::{DriveFault, NAMESPACE, Shape, Sim, block, story};

/// How many fragments the running hosts have.
async fn fragments(sim: &Sim) -> Result<u64> {
    let mut count = 0;
    for host in sim.running() {
        count += sim.client(host).status().await?.disk.fragments;
    }
    Ok(count)
}

#[test]
fn two_hosts_that_return_empty_one_after_the_other_are_filled_while_engines_write() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(9).arg("--lease=2s").arg("--cache-disk-rate=1MB")).await;
        sim.rest(3).await;
        let mut chunks = 0;
        let write = async |chunks: &mut u64| {
            for host in 0..9 {
                let append = async || {
                    let session = sim.cache(host).open(&format!("agent-{chunks}")).await?;
                    Ok(session.append_at(0, vec![block(*chunks, 50_000)]).await?)
                };
                sim.eventually(append).await?;
                *chunks += 1;
            }
            anyhow::Ok(())
        };
        for _ in 0..50 {
            write(&mut chunks).await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        sim.rest(15).await;

        for [first, second] in [[0, 1], [2, 5], [7, 3]] {
            for host in [first, second] {
                sim.terminate(host).await?;
                sim.wipe_drives(host)?;
            }
            sim.restart(first);
            tokio::time::sleep(Duration::from_millis(rand::random_range(1000..2500))).await;
            sim.restart(second);
            sim.ready().await?;
            for _ in 0..12 {
                write(&mut chunks).await?;
                sim.rest(3).await;
            }
            for number in 0..chunks {
                let story = sim.client(0).explain(NAMESPACE, &format!("agent-{number}")).await?;
                let on_disk = story.record.and_then(|it| it.on_disk);
                ensure!(
                    on_disk.as_ref().is_some_and(|it| it.nodes.len() >= 8),
                    "agent-{number}: {on_disk:?}"
                );
            }
        }
        Ok(())
    });
}

#[test]
fn a_drive_that_has_turned_read_only_takes_nobodys_place_until_it_works_again() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6).arg("--lease=2s")).await;
        sim.rest(3).await;
        for number in 0..30 {
            let session = sim.cache(number as usize % 6).open(&format!("agent-{number}")).await?;
            session.append(vec![block(number, 50_000)]).await?;
        }
        sim.rest(5).await;
        let on = async |host| anyhow::Ok(sim.client(host).status().await?.disk.fragments);
        ensure!(fragments(&sim).await? == 4 * 30);

        sim.set_all_drives(0, Some(DriveFault::ReadOnly));
        sim.cache(0).open("late").await?.append(vec![block(30, 50_000)]).await?;
        sim.lose_power(1);
        sim.rest(45).await;
        for host in 2..6 {
            assert_eq!(on(host).await?, 31);
        }

        sim.set_all_drives(0, None);
        sim.rest(20).await;
        ensure!(on(0).await? > 0 && fragments(&sim).await? == 4 * 31);
        Ok(())
    });
}
