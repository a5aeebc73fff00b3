//! A session that keeps changing hosts.

use std::cell::Cell;
use std::time::Duration;

use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, key, story};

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
