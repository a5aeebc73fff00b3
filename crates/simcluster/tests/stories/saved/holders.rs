//! Which hosts get the copies.

use futures::future::try_join_all;

use super::*;

#[test]
fn hosts_that_have_left_or_died_say_nothing_about_their_rack() {
    async fn with(have_died: bool) -> Result<()> {
        let sim = Sim::start(Shape { racks: 2, ..Shape::in_memory(10) }).await;
        for host in [3, 5, 7, 9] {
            match have_died {
                true => sim.kill(host),
                false => sim.terminate(host).await?,
            }
        }
        for version in (0..8).map(|version| version.to_string()) {
            assert_eq!(publish(&sim, 0, &version, &version).await?.0, [0, 1]);
        }
        Ok(())
    }
    story(async || with(false).await);
    story(async || with(true).await);
}

#[test]
fn files_that_versions_share_are_copied_to_one_newcomer() {
    async fn with(do_holders_stop: bool) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(7)).await;
        for version in 0..8 {
            publish(&sim, 0, &version.to_string(), "shared").await?;
        }
        let holders = hosts_with(&sim, "shared");

        if do_holders_stop {
            try_join_all(holders.iter().map(|&host| sim.terminate(host))).await?;
        } else {
            sim.kill(holders[1]);
            sim.forget(holders[1]).await?;
        }
        sim.rest(15).await;

        assert_eq!(hosts_with(&sim, "shared").len(), if do_holders_stop { 1 } else { 2 });
        Ok(())
    }
    story(async || with(false).await);
    story(async || with(true).await);
}
