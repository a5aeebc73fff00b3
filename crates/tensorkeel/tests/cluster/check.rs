//! Stories that `tensorkeel check` found.

use anyhow::Result;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tensorkeel_client::Error;

use crate::fixture::Fixture;

#[tokio::test]
async fn a_node_whose_log_cannot_be_written_goes_on_serving() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let limit = Rlimit { current: Some(0), maximum: None };
    prlimit(Pid::from_raw(cluster.pid(0)? as i32), Resource::Fsize, limit)?;

    // A node logs each token that it issues, and every group has to change.
    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;
    cluster.caches[0].open("agent").await?;
    Ok(())
}

#[tokio::test]
async fn a_restarted_node_knows_its_peers_by_its_first_answer() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    for _ in 0..3 {
        cluster.kill(0).await?;
        let first_answer = async {
            loop {
                match cluster.caches[0].prefetch("absent", "host-1").await {
                    Err(Error::Unavailable(_)) => tokio::task::yield_now().await,
                    answer => break answer,
                }
            }
        };
        let (restarted, answer) = tokio::join!(cluster.restart(0, false), first_answer);
        restarted?;
        assert!(matches!(answer, Err(Error::Miss(_))), "{answer:?}");
    }
    Ok(())
}
