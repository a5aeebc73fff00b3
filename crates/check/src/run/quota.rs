//! A second namespace with the load's own names and keys, in which all hosts write, fetch and move under a quota.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::contents;
use super::stage::{HOSTS, Stage};
use crate::Promise;
use crate::record::{BlockNo, FaultKind, SessionNo};

pub(super) const NAMESPACE: &str = "check@2/bf16/tp0";
const QUOTA_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: usize = 48 << 10;
const BLOCKS: u32 = 6;
const SESSIONS: u32 = 10;
const PRESSING: Duration = Duration::from_secs(2);
/// A node reads the quota from etcd, so it is given this long to hear of it.
const NOTICE: Duration = Duration::from_secs(1);

pub(super) async fn press(stage: &Stage) -> Result<()> {
    let cache = |host| stage.on(host).within(PRESSING).client().cache(NAMESPACE);
    if cache(0)?.set_quota(Some(QUOTA_BYTES)).await.is_err() {
        return Ok(());
    }
    sleep(NOTICE).await;
    let (_fault, until) = (stage.inject(FaultKind::Quota, &[]), Instant::now() + PRESSING);
    let first = stage.sessions.given().saturating_sub(SESSIONS);
    let use_it = async |host: usize| {
        let cache = cache(host)?;
        let block = |key| contents::sized_block(key, BlockNo(0), BLOCK_BYTES);
        for round in (host as u32..).take_while(|_| Instant::now() < until) {
            let (session, other) =
                (SessionNo(first + round % SESSIONS), SessionNo(first + round * 3 % SESSIONS));
            if let Ok(handle) = cache.open(&session.name()).await {
                handle.replace_from(0, (0..BLOCKS).map(|at| block(session.key(at))).collect()).await.ok();
            }
            cache.put((0..2).map(|at| block(contents::put_key(round % SESSIONS, at))).collect()).await.ok();
            if let Ok(view) = cache.read(&other.name()).await {
                contents::identify(cache.namespace(), &view).map_err(|what| anyhow!(what))?;
            }
            cache.move_to(&other.name(), &stage.cluster.name(round as usize % HOSTS)).await.ok();
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    let watch = async {
        while Instant::now() < until {
            let all = stage.on(0).client().namespaces().await.unwrap_or_default();
            let most =
                all.iter().find(|it| it.namespace.to_string() == NAMESPACE).map_or(0, |it| it.most_bytes);
            ensure!(most <= QUOTA_BYTES, "a node holds {most} bytes");
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    };
    let (used, watched) = tokio::join!(join_all((0..HOSTS).map(use_it)), watch);
    stage.demand(Promise::RightBytes, "namespaces not to meet", used.into_iter().collect());
    stage.demand(Promise::NoLeak, format!("a quota of {QUOTA_BYTES} bytes to hold"), watched);
    cache(0)?.drop_all().await.ok();
    Ok(())
}
