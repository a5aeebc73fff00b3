//! Calls that are cancelled, lifetimes and drops. None may end more than it was meant to.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use tensorkeel_client::{Cache, Error, Retention};
use tokio::time::{sleep, timeout};

use super::contents;
use super::stage::Stage;
use crate::Promise;
use crate::record::{Answer, BlockNo, Host, Op};

/// The judge knows neither lifetimes nor drops, so these sessions are kept out of its namespace.
const NAMESPACE: &str = "check@3/bf16/tp0";
const CANCELLED: usize = 12;
const PATIENCE: Duration = Duration::from_secs(3);
const LIFETIME: Duration = Duration::from_secs(2);

/// Cancels frees, and at once uses each name again on another host. The judge sees a free that hits the later session.
pub(super) async fn cancel_calls(stage: &Stage, host: Host, other: Host, rng: &mut impl Rng) {
    let (here, there) = (stage.on(host).within(PATIENCE), stage.on(other).within(PATIENCE));
    let story = async |limit| {
        let session = stage.new_session();
        here.append(&here.open(session).await?, 2).await?;
        let start = stage.now();
        if timeout(limit, here.free(session)).await.is_err() {
            here.record(start, stage.now(), Op::Free { session }, Answer::Unconfirmed("cancelled".into()));
        }
        there.free(session).await?;
        there.append(&there.open(session).await?, 2).await?;
        sleep(Duration::from_millis(500)).await;
        here.read(session).await?;
        there.free(session).await
    };
    let limits = [(); CANCELLED].map(|()| Duration::from_micros(rng.random_range(0..2000)));
    futures::future::join_all(limits.map(story)).await;
}

/// A lifetime spares a session under a view and then ends it, and a drop ends a pinned one.
pub(super) async fn expire_and_drop(stage: &Stage, host: Host, other: Host) -> Result<()> {
    stage.cluster.wait_ready().await?;
    let (here, there) =
        (stage.on(host).client().cache(NAMESPACE)?, stage.on(other).client().cache(NAMESPACE)?);
    let [brief, pinned] = [(); 2].map(|()| stage.new_session());
    let prepared = async {
        let mut views = Vec::new();
        for (session, retention) in [(brief, Retention::WhileUsed(LIFETIME)), (pinned, Retention::Pinned)] {
            let handle = here.open(&session.name()).await?;
            handle.append(vec![contents::sized_block(session.key(0), BlockNo(0), 64)]).await?;
            views.push(handle.resolve().await?);
            here.retain(&session.name(), retention).await?;
        }
        ensure!(views.iter().all(|view| view.len() == 1), "it was evicted at once");
        Ok(views)
    };
    if let Ok(views) = prepared.await {
        sleep(LIFETIME * 2).await;
        let stands = async || ensure_stands(&there, &brief.name(), true).await;
        stage.eventually(Promise::Progress, "a view to keep a session beyond its lifetime", stands).await;
        drop(views);
        let has_ended = async || ensure_stands(&there, &brief.name(), false).await;
        stage.eventually(Promise::NoLeak, "a lifetime to end", has_ended).await;
    }
    let is_dropped = async || {
        there.drop_all().await?;
        ensure_stands(&here, &pinned.name(), false).await
    };
    stage.eventually(Promise::NoLeak, "a drop to free a pinned session", is_dropped).await;
    Ok(())
}

/// To ask for its home is no use of a session.
async fn ensure_stands(cache: &Cache, name: &str, expected: bool) -> Result<()> {
    let stands = match cache.home(name).await {
        Err(Error::Miss(_)) => false,
        answer => answer.map(|_| true)?,
    };
    ensure!(stands == expected, "{name} {}", if stands { "still stands" } else { "is gone" });
    Ok(())
}
