//! A budget for the drives' writes.

use tensorkeel_simcluster::{Shape, Sim, key, story};

const BLOCK_BYTES: u64 = 32 << 10;
const AGENTS: u64 = 4;
const TURNS: u64 = 30;

#[test]
fn a_tight_budget_holds_and_costs_each_moving_session_only_its_end() {
    story(async || {
        // Each host gets a block a second, and may write half of that.
        let budget = format!("--cache-write-budget={}", BLOCK_BYTES / 2);
        let sim =
            Sim::start(Shape::with_drives(2).arg("--lease=2s").arg("--cache-stripe=1+0").arg(&budget)).await;

        for turn in 0..TURNS {
            for agent in 0..AGENTS {
                let session =
                    sim.cache((agent + turn / 4) as usize % 2).open(&format!("agent-{agent}")).await?;
                assert_eq!(session.resolve().await?.len() as u64, turn);
                let bytes = Vec::<u8>::from_iter(rand::random_iter().take(BLOCK_BYTES as usize));
                session.append(vec![(key(AGENTS * turn + agent), bytes.into())]).await?;
            }
            sim.rest(2).await;
        }

        sim.flush_memory().await?;
        let mut found = Vec::new();
        for agent in 0..AGENTS {
            found.push(sim.cache(0).read(&format!("agent-{agent}")).await?.len() as u64);
        }
        // That is half, with the savings and part of the credit.
        assert!(found.iter().all(|blocks| (TURNS / 2..TURNS - 3).contains(blocks)), "{found:?}");
        Ok(())
    });
}

#[test]
fn a_budget_bounds_what_a_drive_takes_from_transient_hosts() {
    const SECONDS: u64 = 150;
    story(async || {
        // Each of the four hosts appends as much as the drive may take. The last has no drives, and so no budget.
        let shape = Shape { other_disk_bytes: [(3, 0)].into(), ..Shape::with_drives(4) };
        let budget = format!("--cache-write-budget={BLOCK_BYTES}");
        let sim = Sim::start(shape.arg("--lease=2s").arg("--cache-stripe=1+0").arg(&budget)).await;
        for host in 1..4 {
            sim.terminate(host).await?;
            sim.add_arg(host, "--transient");
            sim.restart(host);
            sim.ready().await?;
        }
        sim.rest(5).await;

        for number in 0..4 * SECONDS {
            let session =
                sim.cache(number as usize % 4).open(&format!("{}-{}", number % 4, number / 40)).await?;
            let bytes = Vec::<u8>::from_iter(rand::random_iter().take(BLOCK_BYTES as usize));
            session.append(vec![(key(number), bytes.into())]).await?;
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }

        // It may write 70 s ahead.
        let written = sim.client(0).status().await?.disk.fragments;
        assert!((SECONDS..SECONDS + 80).contains(&written), "{written}");
        Ok(())
    });
}
