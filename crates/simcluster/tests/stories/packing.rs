//! Idle sessions that are kept packed in memory.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_client::{Bytes, Key};
use tensorkeel_simcluster::{DriveFault, Shape, Sim, key, story};

/// Each has 512 KiB, and a host has 8 MiB.
const SESSIONS: u64 = 19;

/// Numbers in bf16, with four exponents.
fn numbers(session: u64) -> Vec<(Key, Bytes)> {
    let mut rng = SmallRng::seed_from_u64(session);
    let mut block = || {
        Bytes::from_iter((0..32 << 10).flat_map(|_| (rng.random::<u16>() & 0x81ff | 0x3e00).to_le_bytes()))
    };
    (0..8).map(|at| (key(8 * session + at), block())).collect()
}

async fn check(sim: &Sim, host: usize, sessions: impl IntoIterator<Item = u64>) -> Result<()> {
    for session in sessions {
        let blocks = sim.cache(host).read(&session.to_string()).await?;
        let is_right = blocks.iter().map(|it| it.data()).eq(numbers(session).iter().map(|(_, it)| &it[..]));
        ensure!(is_right, "session {session} has {} blocks, or wrong ones", blocks.len());
        drop(blocks);
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Host 0 has gone round more sessions than fit its memory. Then all drives hang.
async fn packed() -> Result<Sim> {
    let sim = Sim::start(Shape::with_drives(4)).await;
    for session in 0..SESSIONS {
        let handle = sim.cache(0).open(&session.to_string()).await?;
        for block in numbers(session) {
            handle.append(vec![block]).await?;
        }
    }
    sim.flush_memory().await?;
    check(&sim, 0, (0..SESSIONS).cycle().take(2 * SESSIONS as usize)).await?;
    (0..4).for_each(|host| sim.set_all_drives(host, Some(DriveFault::Hung)));
    Ok(sim)
}

#[test]
fn a_host_that_keeps_reading_back_comes_to_hold_more_than_its_memory_for_itself_and_its_peers() {
    story(async || {
        let sim = packed().await?;
        let view = sim.cache(0).read("0").await?;

        check(&sim, 1, 0..SESSIONS).await?;
        check(&sim, 0, 1..SESSIONS).await?;

        assert!(view.iter().map(|it| it.data()).eq(numbers(0).iter().map(|(_, it)| &it[..])));
        Ok(())
    });
}

#[test]
fn packed_sessions_count_for_their_namespace_until_they_are_freed() {
    story(async || {
        let sim = packed().await?;
        assert_eq!(sim.client(0).namespaces().await?[0].most_bytes, SESSIONS << 19);

        for session in 0..SESSIONS {
            sim.cache(0).free(&session.to_string()).await?;
        }

        sim.rest(1).await;
        assert_eq!(sim.client(0).status().await?.used_bytes, 0);
        Ok(())
    });
}

#[test]
fn packed_sessions_are_found_by_their_keys_from_a_peer_and_at_home() {
    story(async || {
        let sim = packed().await?;
        (0..4).for_each(|host| sim.set_all_drives(host, None));

        for host in [1, 0] {
            for session in 0..SESSIONS {
                let (keys, written): (Vec<_>, Vec<_>) = numbers(session).into_iter().unzip();
                let found = sim.cache(host).resolve(&keys).await?;
                assert_eq!(found.len() as usize, keys.len(), "session {session} on host {host}");
                assert!(found.iter().map(|it| it.data()).eq(written.iter().map(|it| &it[..])));
            }
        }
        Ok(())
    });
}
