//! Saved weights among hosts that leave.

use std::time::Duration;

use tensorkeel_client::Source;
use tensorkeel_simcluster::{Shape, Sim, story};

/// The time is virtual. Each departed host that was asked to track a load would cost it half a second.
#[test]
fn hosts_that_have_left_in_any_way_and_are_not_forgotten_delay_no_load() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let versions = Vec::from_iter((0..8).map(|version| version.to_string()));
        for version in &versions {
            let source = Source::Buffers(vec![("shard".into(), version.clone().into())]);
            sim.client(0).publish("model", version, source).await?;
        }
        for way in 0..12 {
            let host = sim.add_host().await?;
            sim.ready().await?;
            match way % 3 {
                0 => sim.drain(host).await?,
                1 => sim.terminate(host).await?,
                _ => {}
            }
            sim.lose_power(host);
            sim.rest(5).await;
        }
        let client = sim.client(sim.add_host().await?);
        sim.ready().await?;

        for version in &versions {
            let weights = client.with_timeout(Duration::from_millis(450)).weights("model", version).await?;
            assert!(*weights.shard("shard").await? == *version.as_bytes());
        }
        Ok(())
    });
}
