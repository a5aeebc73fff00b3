//! Hosts that are lost together, under more than one fragment of parity.

use anyhow::Result;
use tensorkeel_simcluster::{Shape, Sim, blocks, story};

async fn outlasts(stripe: &str, hosts: usize, parity: usize) -> Result<()> {
    let sim =
        Sim::start(Shape::with_drives(hosts).small_chunks().arg(&format!("--cache-stripe={stripe}"))).await;
    sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
    sim.rest(5).await;

    // Later losses need the fragments that were made again. The list itself outlasts them only with its owner.
    for round in 0..hosts / parity {
        sim.flush_memory().await?;
        let owner = sim.owner_of("agent", 0).await?;
        for host in (0..hosts).cycle().skip(round * parity).filter(|host| *host != owner).take(parity) {
            sim.lose_power(host);
            sim.wipe_drives(host)?;
            sim.restart(host);
        }
        sim.ready().await?;
        assert_eq!(sim.eventually(async || Ok(sim.cache(1).read("agent").await?.len())).await?, 100);
        sim.rest(20).await;
    }
    Ok(())
}

#[test]
fn a_session_in_6_plus_2_outlasts_two_hosts_at_once_again_and_again() {
    story(async || outlasts("6+2", 8, 2).await);
}

#[test]
fn a_session_in_8_plus_4_outlasts_four_hosts_at_once_again_and_again() {
    story(async || outlasts("8+4", 12, 4).await);
}

#[test]
fn chunks_count_as_lacking_parity_from_the_loss_of_a_holder_until_their_repair() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;
        let disk = async || anyhow::Ok(sim.client(0).status().await?.disk);
        assert!(disk().await?.fragments > 0 && disk().await?.chunks_lacking_parity == 0);

        sim.lose_power(3);
        sim.rest(10).await;
        assert_eq!(disk().await?.chunks_lacking_parity, disk().await?.fragments);

        sim.wipe_drives(3)?;
        sim.restart(3);
        sim.rest(30).await;
        assert!(disk().await?.fragments > 0 && disk().await?.chunks_lacking_parity == 0);
        Ok(())
    });
}
