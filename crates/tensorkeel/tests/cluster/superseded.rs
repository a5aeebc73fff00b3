//! What a handle resolves once its session has been opened again, or has left its host.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::Error;
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, blocks, eventually, numbers, options};

#[tokio::test]
async fn a_handle_does_not_miss_what_its_own_unconfirmed_change_has_cut_off() -> Result<()> {
    // Pausing can take seconds on a busy disk. The owner must still have its lease then.
    let options = ClusterOptions { node_args: vec!["--lease=10s".into()], ..options(3) };
    let cluster = Fixture::without_spares(options).await?;
    for other in [0, 1] {
        let name = cluster.name_owned_by(0, &format!("agent-{other}")).await?;
        let session = cluster.caches[0].open(&name).await?;
        session.append(blocks(0..12, 64)).await?;
        (1..3).try_for_each(|backup| cluster.pause(backup))?;
        let outcome = session.with_timeout(Duration::from_secs(1)).replace_from(0, blocks(20..21, 64)).await;
        assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
        for backup in 1..3 {
            cluster.resume(backup).await?;
        }
        eventually("it has landed", async || Ok(numbers(&session.resolve().await?) == [20])).await?;

        cluster.caches[other].open(&name).await?.append(blocks(21..23, 64)).await?;
        let has_heard = async || Ok(cluster.status(0).await?.home_sessions == 1);
        eventually("host 0 has heard of it", has_heard).await?;

        let found = session.resolve().await?;
        assert_eq!((numbers(&found), found.missed()), (vec![20], 0));
    }
    Ok(())
}
