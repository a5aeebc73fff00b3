//! What is appended reaches the drives, although its first write fails or its host has none for fragments.

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, blocks, story};

/// Host 4 is transient.
async fn with_a_transient_host() -> Result<Sim> {
    let sim = Sim::start(Shape::with_drives(5)).await;
    sim.terminate(4).await?;
    sim.add_arg(4, "--transient");
    sim.restart(4);
    sim.ready().await?;
    sim.rest(20).await;
    Ok(sim)
}

#[test]
fn what_is_appended_while_all_drives_fail_is_written_once_they_work() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4).arg("--lease=2s")).await;
        sim.rest(5).await;
        (0..4).for_each(|host| sim.set_all_drives(host, Some(DriveFault::Failed)));
        sim.cache(0).open("agent").await?.append(blocks(0..16)).await?;
        sim.rest(9).await;
        (0..4).for_each(|host| sim.set_all_drives(host, None));
        sim.rest(30).await;

        sim.flush_memory().await?;
        assert_eq!(sim.cache(1).read("agent").await?.len(), 16);
        Ok(())
    });
}

#[test]
fn a_stop_of_the_cluster_waits_for_a_transient_host_whose_signal_is_late() {
    story(async || {
        let sim = with_a_transient_host().await?;
        let session = sim.cache(4).open("agent").await?;
        session.append(blocks(0..16)).await?;

        let stop = async |host| {
            tokio::time::sleep(std::time::Duration::from_millis(if host == 4 { 300 } else { 0 })).await;
            sim.terminate(host).await
        };
        try_join_all((0..5).map(stop)).await?;
        (0..4).for_each(|host| sim.restart(host));
        sim.rest(20).await;

        assert_eq!(sim.cache(1).read("agent").await?.len(), 16);
        Ok(())
    });
}
