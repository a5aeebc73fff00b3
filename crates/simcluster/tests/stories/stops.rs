//! A host that is told to stop hands over all that it can in the time.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_simcluster::{DriveFault, Shape, Sim, block, blocks, story};

/// Forty sessions of two blocks each.
pub(crate) async fn store_sessions(sim: &Sim, home: usize) -> Result<Vec<String>> {
    let names = Vec::from_iter((0..40).map(|number| format!("agent-{number}")));
    for (number, name) in (0..).zip(&names) {
        sim.cache(home).open(name).await?.append(blocks(2 * number..2 * number + 2)).await?;
    }
    Ok(names)
}

async fn two_hosts_stop_together(lease: &str) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(5).arg(&format!("--lease={lease}"))).await;
    let names = store_sessions(&sim, 4).await?;

    try_join_all([0, 1].map(|host| sim.terminate(host))).await?;

    let map = sim.client(4).map().await?;
    let stays = |key| map.members.iter().any(|it| it.id.key == key && !it.draining);
    assert!(map.shards.iter().flat_map(|it| it.members()).all(|it| stays(it.key)));
    for name in &names {
        assert_eq!(sim.cache(3).read(name).await?.len(), 2);
    }
    Ok(())
}

#[test]
fn shards_are_handed_over_with_a_lease_of_a_minute() {
    story(async || two_hosts_stop_together("60s").await);
}

#[test]
fn shards_are_handed_over_with_a_lease_of_an_hour() {
    story(async || two_hosts_stop_together("1h").await);
}

#[test]
fn a_stop_waits_for_one_long_move() {
    story(async || {
        let shape = Shape { memory_bytes: 32 << 20, ..Shape::in_memory(4) };
        let sim = Sim::start(shape.arg("--link-rate=1MB").arg("--spare-copies=never")).await;
        sim.cache(0).open("agent").await?.append((0..140).map(|it| block(it, 100_000)).collect()).await?;

        sim.terminate(0).await?;

        let home = sim.cache(1).home("agent").await?;
        let home = (1..4).find(|host| sim.name(*host) == home.as_str()).unwrap_or(1);
        assert_eq!(sim.cache(home).read("agent").await?.len(), 140);
        Ok(())
    });
}

#[test]
fn a_degraded_host_gets_no_session_that_another_can_take() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5)).await;
        let names = store_sessions(&sim, 0).await?;
        try_join_all(names.iter().map(async |name| sim.cache(4).read(name).await)).await?;
        let member = sim.catalog().member(&sim.client(4).node()).await?.unwrap();
        sim.catalog().set_degraded(&member, true).await?;
        sim.eventually(async || {
            ensure!(sim.client(0).map().await?.degraded == [member.id.key]);
            Ok(())
        })
        .await?;

        sim.terminate(0).await?;

        for name in &names {
            assert_ne!(sim.cache(1).home(name).await?.as_str(), sim.name(4));
            assert_eq!(sim.cache(1).read(name).await?.len(), 2);
        }
        Ok(())
    });
}

#[test]
fn a_process_that_lingers_after_a_stop_of_the_cluster_holds_up_no_shard() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        let names = store_sessions(&sim, 1).await?;
        sim.rest(10).await;
        sim.set_all_drives(0, Some(tensorkeel_simcluster::DriveFault::Hung));

        let restart_the_others = async {
            try_join_all((1..5).map(|host| sim.terminate(host))).await?;
            (1..5).for_each(|host| sim.restart(host));
            sim.within(std::time::Duration::from_secs(8), async || {
                try_join_all(names.iter().map(async |name| sim.cache(1).home(name).await)).await?;
                Ok(())
            })
            .await
        };
        tokio::select! {
            biased;
            _ = sim.terminate(0) => anyhow::bail!("the shards were down for as long as host 0 lingered"),
            outcome = restart_the_others => outcome,
        }
    });
}

#[test]
fn a_stop_writes_to_drives_that_have_just_refused_a_write() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(3)).await;
        sim.rest(3).await;
        (0..3).for_each(|host| sim.set_all_drives(host, Some(DriveFault::Failed)));
        sim.cache(0).open("during").await?.append(blocks(0..10)).await?;
        sim.eventually(async || {
            ensure!(sim.client(0).status().await?.disk.unwritten_bytes > 0, "no write has been refused");
            Ok(())
        })
        .await?;
        (0..3).for_each(|host| sim.set_all_drives(host, None));
        sim.rest(4).await;
        sim.cache(0).open("after").await?.append(blocks(10..20)).await?;

        try_join_all((0..3).map(|host| sim.terminate(host))).await?;
        (0..3).for_each(|host| sim.restart(host));
        sim.ready().await?;

        for name in ["during", "after"] {
            assert_eq!(sim.cache(1).read(name).await?.len(), 10, "{name}");
        }
        Ok(())
    });
}

#[test]
fn a_disk_that_has_just_hung_keeps_no_stop_past_its_time() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.rest(3).await;
        sim.set_all_drives(0, Some(DriveFault::Hung));
        store_sessions(&sim, 0).await?;

        let began = tokio::time::Instant::now();
        sim.terminate(0).await?;

        ensure!(began.elapsed().as_secs() < 25, "it took {:?}", began.elapsed());
        Ok(())
    });
}
