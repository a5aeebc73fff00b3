//! Calls and watches while etcd's members are paused, killed or out of reach.

use futures::FutureExt;
use tensorkeel_cluster::{Disk, Members};

use crate::*;

#[tokio::test]
async fn calls_and_watches_go_on_whichever_member_is_paused() -> Result<()> {
    let etcd = start_etcd(3).await?;
    let catalog = connect(&etcd.endpoints());
    let mut watch = catalog.watch();
    next(&mut watch).await;

    for member in 0..3 {
        etcd.pause(Members::One(member))?;
        let config = config(member as u32, 1, 1);
        persist(async || catalog.swap(&[create(&config)]).await).await?;
        assert_eq!(next(&mut watch).await.shards, [config]);
        etcd.resume(Members::One(member))?;
    }
    Ok(())
}

#[tokio::test]
async fn an_idle_watcher_leaves_a_paused_member_by_itself() -> Result<()> {
    let etcd = start_etcd(3).await?;
    let writer = connect(&etcd.endpoints());
    // Each picks a member at random, so all but certainly some pick the one that will be paused.
    let mut watches: Vec<_> = (0..40).map(|_| connect(&etcd.endpoints()).watch()).collect();
    futures::future::join_all(watches.iter_mut().map(next)).await;

    for shard in 0..2 {
        if shard == 1 {
            etcd.pause(Members::One(0))?;
        }
        let config = config(shard, 1, 1);
        persist(async || writer.swap(&[create(&config)]).await).await?;
        for update in futures::future::join_all(watches.iter_mut().map(next)).await {
            assert_eq!(update.shards, std::slice::from_ref(&config));
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_dead_store_is_unavailable_and_its_watch_resumes_after_a_restart() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    catalog.join(&applicant("a")).await?;
    let mut watch = catalog.watch();
    next(&mut watch).await;

    etcd.kill(Members::All).await?;
    assert!(catalog.declare_intent(node(1), &[]).await.unwrap_err().is_retryable());
    etcd.restart(Members::All, Disk::Same).await?;

    persist(async || catalog.swap(&[create(&config(0, 1, 1))]).await).await?;
    assert_eq!(next(&mut watch).await, Update { shards: vec![config(0, 1, 1)], ..Update::default() });
    Ok(())
}

#[tokio::test]
async fn a_watcher_that_was_cut_off_across_a_compaction_learns_who_was_forgotten() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let (catalog, operator) = (connect(&etcd.endpoints()), connect(&etcd.endpoints()));
    let dead = operator.join(&applicant("dead")).await?.member;
    let mut watch = catalog.watch();
    next(&mut watch).await;

    catalog.set_cut_off(true);
    let requests = catalog.requests();
    operator.swap(&[create(&config(0, 1, 1))]).await?;
    operator.forget(&dead).await?;
    compact(&etcd.endpoints()[0], operator.watermark().unwrap().revision)?;
    assert!(catalog.declare_intent(node(1), &[]).await.unwrap_err().is_retryable());
    assert!(watch.next().now_or_never().is_none());
    assert_eq!(catalog.requests(), requests);
    catalog.set_cut_off(false);

    let expected =
        Update { forgotten: vec![dead.id.key], shards: vec![config(0, 1, 1)], ..Update::default() };
    assert_eq!(next(&mut watch).await, expected);
    Ok(())
}

/// Through etcd's JSON gateway, since the catalog itself never compacts.
fn compact(endpoint: &str, revision: i64) -> Result<()> {
    post(endpoint, "compaction", &format!(r#"{{"revision": {revision}, "physical": true}}"#)).map(drop)
}
