//! A put is a fact: it needs one shard, and takes nothing from another.

use anyhow::Result;
use tensorkeel_simcluster::{Shape, Sim, block, key, story_with_seeds};

/// The control messages that engines wait for, in a turn at home that searches and then puts `new` keys.
async fn messages_a_turn(sim: &Sim, new: u64) -> Result<u64> {
    const TURNS: u64 = 20;
    let (cache, first) = (sim.cache(0), 1_000_000 * new);
    let mut end = first + 5 * new;
    cache.put((first..end).map(|it| block(it, 24)).collect()).await?;
    let mut messages = 0;
    for _ in 0..TURNS {
        // Hints are published in rounds, whatever the number of turns.
        sim.rest(2).await;
        let turn = async {
            let found = cache.resolve(Vec::from_iter((first..end + new).map(key))).await.unwrap();
            assert_eq!(u64::from(found.len()), end - first);
            cache.put((end..end + new).map(|it| block(it, 24)).collect()).await.unwrap();
        };
        let work = sim.work_during(turn).await;
        let is_counted =
            |kind: &str| kind == "Prefixes" || kind.starts_with("Directory") && !kind.contains("Beat");
        messages += work.sent.iter().filter(|it| is_counted(it.0)).map(|it| it.1.messages).sum::<u64>();
        end += new;
    }
    Ok(messages / TURNS)
}

#[test]
fn a_turn_at_home_sends_as_few_messages_for_a_whole_chunk_as_for_ten_keys() {
    story_with_seeds(1, async || {
        let sim = Sim::start(Shape::in_memory(24).arg("--spare-copies=never")).await;
        for new in [10, 64] {
            let messages = messages_a_turn(&sim, new).await?;
            assert!(messages <= 16, "{messages} messages for {new} keys");
        }
        Ok(())
    });
}
