//! Notes when a node or etcd stands still although nothing was done to it, as on a busy machine.
//!
//! Such a node is a silent holder, unless it has only itself to blame. Such an etcd keeps a shard that is changing hands sealed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use tensorkeel_core::Name;
use tokio::task::JoinSet;

use super::stage::{HOSTS, Stage};
use crate::Promise;
use crate::record::{Fault, FaultKind, Host, Micros};

const GAP: Duration = Duration::from_millis(25);
/// Together with the gap, a little less than the time after which a silent shard is passed over.
const NODE_STALL: Micros = 200_000;
/// Most of the second after which a turn falls back.
const ETCD_STALL: Micros = 700_000;

/// They go on after the load has been told to end, since its last calls may take seconds.
pub(super) struct Watchers(JoinSet<()>);

impl Watchers {
    pub(super) fn start(stage: &Arc<Stage>) -> Self {
        let mut watchers = JoinSet::from_iter((0..HOSTS).map(|host| watch_node(stage.clone(), host)));
        watchers.spawn(watch_etcd(stage.clone()));
        Self(watchers)
    }

    /// Call this after the last turn. The rest of the finale is owed no hit. A stall that is under way is still noted.
    pub(super) async fn finish(mut self, stage: &Stage) {
        let outcome = match self.0.try_join_next() {
            Some(ended) => Err(anyhow!("a watcher had ended: {ended:?}")),
            None => Ok(()),
        };
        stage.demand(Promise::Progress, "stalls to be watched for as long as turns were taken", outcome);
        stage.end();
        while self.0.join_next().await.is_some() {}
    }
}

async fn watch_node(stage: Arc<Stage>, host: Host) {
    let mut answered: Option<(Micros, Option<Micros>)> = None;
    while !stage.is_over() {
        tokio::time::sleep(GAP).await;
        let is_answer = stage.on(host).client().status().await.is_ok();
        let now = is_answer.then(|| (stage.now(), time_without_processor(&stage, host)));
        if let Some(((start, before), (end, after))) = answered.zip(now)
            && end - start > NODE_STALL
        {
            let starved = before.zip(after).and_then(|(before, after)| after.checked_sub(before));
            let is_hang = starved.is_some_and(|starved| starved < (end - start) / 4)
                && !stage.has_paused_for_snapshot(host, start);
            note(&stage, if is_hang { FaultKind::Hang } else { FaultKind::Stall }, &[host], start, end);
        }
        answered = now;
    }
}

async fn watch_etcd(stage: Arc<Stage>) {
    let (name, mut answered) = (Name::new("nobody").expect("it is valid"), None);
    while !stage.is_over() {
        tokio::time::sleep(GAP).await;
        let now = stage.catalog.member(&name).await.is_ok().then(|| stage.now());
        if let Some((start, end)) = answered.zip(now).filter(|(start, end)| end - start > ETCD_STALL) {
            note(&stage, FaultKind::EtcdStall, &[], start, end);
        }
        answered = now;
    }
}

/// Runs until it is aborted, since any call may be late.
pub(super) async fn watch_caller(stage: Arc<Stage>) {
    loop {
        let start = stage.now();
        tokio::time::sleep(GAP).await;
        if stage.now() - start > NODE_STALL {
            note(&stage, FaultKind::CallerStall, &[], start, stage.now());
        }
    }
}

/// For how long the node's first thread, which is its control thread, has ever been kept waiting, if the kernel tells.
fn time_without_processor(stage: &Stage, host: Host) -> Option<Micros> {
    let figures =
        std::fs::read_to_string(format!("/proc/{}/schedstat", stage.cluster.processes()?.pid(host).ok()?))
            .ok()?;
    let nanos: u64 = figures.split_whitespace().nth(1)?.parse().ok()?;
    (nanos > 0).then_some(nanos / 1000)
}

fn note(stage: &Stage, kind: FaultKind, targets: &[usize], start: Micros, end: Micros) {
    stage.record.lock().faults.push(Fault {
        kind,
        targets: targets.into(),
        start,
        in_force: start..=end,
        end,
    });
}
