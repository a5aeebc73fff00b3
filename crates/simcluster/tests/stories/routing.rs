//! What routers ask of the layer.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Error, Name, TurnCosts};
use tensorkeel_simcluster::{Shape, Sim, block, blocks, story};

/// For each host, the sixths of the session that are absent there, and those that are remote.
async fn sixths(sim: &Sim, asked: usize) -> Result<Vec<(u64, u64)>> {
    let costs: TurnCosts = sim.cache(asked).with_timeout(Duration::from_secs(2)).costs("agent").await?;
    let sixths = |bytes| (6 * bytes + costs.bytes / 2) / costs.bytes;
    let on = |host| Name::new(&sim.name(host)).map(|node| costs.on(&node));
    (0..sim.shape().hosts)
        .map(|host| Ok(on(host).map(|it| (sixths(it.absent_bytes), sixths(it.remote_bytes)))?))
        .collect()
}

#[test]
fn costs_follow_a_session_through_a_hint_an_append_a_pause_and_a_death() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        assert!(matches!(sim.cache(2).costs("agent").await, Err(Error::Miss(_))));
        assert!(matches!(sim.cache(2).prepare("agent", &sim.name(1)).await, Err(Error::Miss(_))));
        let session = sim.cache(0).open("agent").await?;
        session.append(blocks(0..12)).await?;
        assert_eq!(sixths(&sim, 2).await?, [(0, 0), (6, 6), (6, 6), (6, 6)]);

        sim.cache(2).prepare("agent", &sim.name(1)).await?;
        session.append(blocks(12..24)).await?;
        assert_eq!(sixths(&sim, 2).await?, [(0, 0), (3, 3), (6, 6), (6, 6)]);

        sim.pause(0);
        assert_eq!(sim.eventually(async || sixths(&sim, 2).await).await?[..2], [(0, 0), (3, 3)]);
        sim.kill(0);
        sim.restart(0);
        sim.ready().await?;
        assert_eq!(sim.eventually(async || sixths(&sim, 2).await).await?[..2], [(6, 6), (3, 3)]);
        Ok(())
    });
}

#[test]
fn a_session_on_disk_costs_less_in_its_group_and_a_hint_reads_it_back() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6)).await;
        sim.rest(5).await;
        sim.cache(0).open("agent").await?.append(blocks(0..24)).await?;
        sim.flush_memory().await?;

        let mut costs = sixths(&sim, 2).await?;
        costs.sort_unstable();
        assert_eq!(costs, [(6, 4), (6, 4), (6, 4), (6, 4), (6, 6), (6, 6)]);
        sim.cache(2).prepare("agent", &sim.name(0)).await?;
        assert_eq!(sixths(&sim, 2).await?[0], (0, 0));
        Ok(())
    });
}

#[test]
fn a_hint_evicts_no_only_copy() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        for host in 0..3 {
            let large = (0..24).map(|number| block(100 * host as u64 + number, 256 << 10));
            sim.cache(host).open(&sim.name(host)).await?.append(Vec::from_iter(large)).await?;
        }

        let outcome = sim.cache(2).prepare(&sim.name(0), &sim.name(1)).await;

        assert!(matches!(outcome, Err(Error::Full(_))), "{outcome:?}");
        assert_eq!(sim.cache(1).read(&sim.name(1)).await?.len(), 24);
        Ok(())
    });
}
