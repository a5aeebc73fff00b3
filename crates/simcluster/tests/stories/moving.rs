//! A session that keeps changing hosts.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use tensorkeel_simcluster::{LinkFault, Shape, Sim, block, blocks, key, story};

#[test]
fn a_distant_reader_follows_a_session_that_each_home_passes_on_and_drops() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(7).arg("--spare-copies=never")).await;
        let (reader, sessions, is_done) = (6, 0..8, Cell::new(false));
        for number in sessions.clone() {
            sim.cache(0)
                .open(&number.to_string())
                .await?
                .append(blocks(100 * number..100 * number + 20))
                .await?;
        }
        sim.rest(2).await;
        sim.harm_links(&[reader], &[0, 1, 2, 3, 4, 5], LinkFault::Slow(Duration::from_millis(120)));

        let drains = async {
            for host in (0..reader).cycle().take_while(|_| !is_done.get()) {
                sim.drain(host).await?;
                sim.undo_drain(host).await?;
            }
            anyhow::Ok(())
        };
        let reads = async {
            for number in sessions {
                let (cache, keys) =
                    (sim.cache(reader), Vec::from_iter((100 * number..100 * number + 20).map(key)));
                let view = match number % 2 {
                    0 => cache.read(&number.to_string()).await?,
                    _ => cache.resolve(&keys).await?,
                };
                assert_eq!(view.len(), 20, "session {number}, shed: {}", view.shed());
            }
            is_done.set(true);
            Ok(())
        };
        tokio::try_join!(drains, reads).map(drop)
    });
}

#[test]
fn a_former_home_is_released_soon_after_a_late_resolve_has_fetched_everything() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--spare-copies=never")).await;
        sim.client(0).switch_policy("memory", false).await?;
        sim.rest(1).await;
        let mebibytes = |numbers: Range<u64>| Vec::from_iter(numbers.map(|number| block(number, 1 << 20)));
        sim.cache(0).open("agent").await?.append(mebibytes(0..4)).await?;
        let ballast = sim.cache(1).open("ballast").await?;
        ballast.append(mebibytes(100..108)).await?;
        let view = ballast.resolve().await?;
        let session = sim.cache(1).open("agent").await?;
        let owed = async || anyhow::Ok(sim.client(0).remains(&sim.name(0)).await?.sessions);
        // The open's own fetch gives up meanwhile.
        sim.rest(10).await;
        assert_eq!(owed().await?, 1);
        drop(view);
        sim.cache(1).free("ballast").await?;

        assert_eq!(session.resolve().await?.len(), 4);

        sim.rest(3).await;
        assert_eq!(owed().await?, 0);
        Ok(())
    });
}
