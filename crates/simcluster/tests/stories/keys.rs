//! Blocks by key, when the hints that lead to them are lost.

use anyhow::ensure;
use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, key, story};

#[test]
fn keys_on_the_drives_are_found_alone_although_their_owner_did_not_hear_that_hints_were_lost() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for chain in 0..20 {
            sim.cache(1).put(blocks(5 * chain..5 * chain + 5)).await?;
        }
        sim.rest(5).await;
        sim.flush_memory().await?;

        sim.harm_links(&[0, 1, 3], &[2], LinkFault::Cut);
        sim.lose_power(0);
        sim.restart(0);
        sim.rest(30).await;
        sim.heal();

        for number in 0..100 {
            sim.eventually(async || {
                ensure!(sim.cache(3).prefix_len(&[key(number)]).await? == 1, "key {number} is not found");
                Ok(())
            })
            .await?;
        }
        Ok(())
    });
}
