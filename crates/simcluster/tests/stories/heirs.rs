//! A chain that has branched from another does not keep a version of its keys that has been replaced.

use tensorkeel_client::Key;
use tensorkeel_simcluster::{Shape, Sim, block, blocks, key, story};

#[test]
fn no_host_is_given_a_replaced_version_through_a_branch_whose_holder_was_away() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(6).arg("--spare-copies=never")).await;
        let prompts = || (0..8).map(|prompt| 1000 * prompt);
        let keys = |first: u64| -> Vec<Key> {
            (first..first + 70).chain(first + 200..first + 240).map(key).collect()
        };
        let (mut old, mut new) = (Vec::new(), Vec::new());
        for first in prompts() {
            old.push(sim.cache(0).put(blocks(first..first + 70)).await?);
            sim.cache(0).put_after(Some(key(first + 69)), blocks(first + 70..first + 100)).await?;
            assert_eq!(sim.cache(1).resolve(&keys(first)).await?.len(), 70);
            sim.cache(1).put(blocks(first + 200..first + 240)).await?;
        }
        sim.rest(2).await;
        for host in [0, 1] {
            sim.kill(host);
            sim.rest(4).await;
        }
        for first in prompts() {
            new.push(sim.cache(2).put(Vec::from_iter((first..first + 70).map(|it| block(it, 1000)))).await?);
        }
        assert_ne!(old, new);
        [0, 1].into_iter().for_each(|host| sim.restart(host));
        sim.ready().await?;
        sim.rest(60).await;

        for (first, versions) in prompts().zip(new) {
            let view = sim.cache(3).resolve(&keys(first)).await?;
            assert_eq!(Vec::from_iter(view.iter().take(70).map(|it| it.version())), versions);
        }
        Ok(())
    });
}
