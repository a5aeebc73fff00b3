//! What a turn sends does not grow with its session, and a long fetch costs nobody a block.

use anyhow::ensure;
use tensorkeel_simcluster::{Shape, Sim, block, story};

#[test]
fn an_open_brings_only_the_chunks_that_its_host_does_not_list() {
    story(async || {
        const CHUNKS: u64 = 1000;
        let sim = Sim::start(Shape::in_memory(4)).await;
        let owner = sim.owner_of("agent", 0).await?;
        let [here, there] = [1, 2].map(|step| sim.cache((owner + step) % 4));
        let session = here.open("agent").await?;
        for number in 0..CHUNKS {
            session.append(vec![block(number, 64)]).await?;
        }
        there.open("agent").await?.append(vec![block(CHUNKS, 64)]).await?;
        sim.rest(5).await;

        let work = sim.work_during(async { drop(here.open("agent").await) }).await;
        ensure!(work.total().bytes < 8 * CHUNKS, "it has sent {} bytes", work.total().bytes);

        // A copy that has diverged gets the whole list.
        let session = here.open("agent").await?;
        sim.partition(&[(owner + 2) % 4], &[owner]);
        session.replace_from(CHUNKS as u32, vec![block(CHUNKS + 1, 64)]).await?;
        sim.heal();
        let view = there.open("agent").await?.resolve().await?;
        let expected = (0..CHUNKS).chain([CHUNKS + 1]).map(|number| block(number, 64).1);
        ensure!(view.iter().map(|block| block.data()).eq(expected));
        Ok(())
    });
}

#[test]
fn long_searches_that_begin_alike_get_their_own_blocks_also_from_a_restarted_node() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let conversations = [0, 100_000].map(|own| Vec::from_iter((0..8000).chain(own + 8000..own + 8700)));
        for numbers in &conversations {
            sim.cache(0).put(numbers.iter().map(|number| block(*number, 64)).collect()).await?;
        }
        for _ in 0..2 {
            sim.rest(5).await;
            for len in [8700, 8200, 8500] {
                for numbers in &conversations {
                    let (keys, expected): (Vec<_>, Vec<_>) =
                        numbers[..len].iter().map(|it| block(*it, 64)).unzip();
                    let view = sim.cache(1).resolve(&keys).await?;
                    ensure!(view.iter().map(|block| block.data()).eq(expected), "{view:?}");
                }
            }
            sim.restart(1);
            sim.ready().await?;
        }
        Ok(())
    });
}

#[test]
fn a_prompt_that_another_host_has_only_read_outlasts_idle_chains_when_both_are_full() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2).small_chunks().arg("--link-rate=12MB")).await;
        let chain = |name: u64, len: u64| Vec::from_iter((0..len).map(|at| block(100 * name + at, 32 << 10)));
        let put_and_read = async |host, blocks: Vec<_>| {
            let (keys, _): (Vec<_>, Vec<_>) = blocks.iter().cloned().unzip();
            sim.cache(host).put(blocks).await?;
            sim.cache(host).resolve(&keys).await.map(|_| keys)
        };
        for name in 0..10 {
            put_and_read(name as usize % 2, chain(name, 32)).await?;
        }
        let prompt = put_and_read(0, chain(10, 64)).await?;
        ensure!(sim.cache(1).resolve(&prompt).await?.len() == 64);

        for (host, name) in [(0, 11), (0, 12), (1, 13), (1, 14)] {
            put_and_read(host, chain(name, 32)).await?;
        }

        let view = sim.cache(0).resolve(&prompt).await?;
        ensure!(view.iter().map(|it| it.data()).eq(chain(10, 64).into_iter().map(|it| it.1)), "{view:?}");
        Ok(())
    });
}
