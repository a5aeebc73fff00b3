//! What the drives' upkeep costs while engines write, and what it still finds.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, blocks, story};
use tokio::time::sleep;

/// Each block is a session of its own, and five are written a second.
async fn write_sessions(sim: &Sim, numbers: std::ops::Range<u64>) -> Result<()> {
    for number in numbers {
        sim.cache(0).open(&format!("agent-{number}")).await?.append(blocks(number..number + 1)).await?;
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

#[test]
fn holders_that_are_written_to_do_not_compare_what_they_had_before() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        // So their tallies differ at most moments, as they do on busy hosts.
        sim.set_drive(1, 0, Some(DriveFault::Slow(Duration::from_millis(300))));
        sim.set_drive(2, 0, Some(DriveFault::Slow(Duration::from_millis(600))));
        write_sessions(&sim, 0..100).await?;

        let busy = sim.work_during(async { write_sessions(&sim, 100..250).await.unwrap() }).await;

        sim.rest(30).await;
        let idle = sim.work_during(sim.rest(30)).await;
        let [busy, idle] = [busy, idle].map(|it| it.sent["Fragments"].messages);
        assert!(busy < 2 * idle, "{busy} messages against {idle}");
        Ok(())
    });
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
                session.append(vec![tensorkeel_simcluster::block(number, 256)]).await.unwrap();
            }
            sim.rest(3).await;
        };

        let apart = sim.work_during(turns(0, &|agent| agent)).await.disk_written_bytes;
        let together = sim.work_during(turns(1, &|_| 7)).await.disk_written_bytes;

        assert!(2 * together <= apart, "{together} bytes against {apart}");
        Ok(())
    });
}
