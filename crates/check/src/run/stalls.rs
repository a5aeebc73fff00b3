//! Notes when a node or etcd stands still although nothing was done to it, as on a busy machine.
//!
//! Such a node is a silent holder. Such an etcd keeps a shard that is changing hands sealed.

use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::Name;

use super::stage::Stage;
use crate::record::{Fault, FaultKind, Host, Micros};

const GAP: Duration = Duration::from_millis(25);
/// Together with the gap, a little less than the time after which a silent shard is passed over.
const NODE_STALL: Micros = 200_000;
/// Most of the second after which a turn falls back.
const ETCD_STALL: Micros = 700_000;

pub(super) async fn watch_node(stage: Arc<Stage>, host: Host) {
    let answers = || async { stage.on(host).client().status().await.is_ok() };
    watch(&stage, FaultKind::Stall, &[host], NODE_STALL, answers).await;
}

pub(super) async fn watch_etcd(stage: Arc<Stage>) {
    let name = Name::new("nobody").expect("it is valid");
    let answers = || async { stage.catalog.member(&name).await.is_ok() };
    watch(&stage, FaultKind::EtcdStall, &[], ETCD_STALL, answers).await;
}

async fn watch<F: Future<Output = bool>>(
    stage: &Stage,
    kind: FaultKind,
    targets: &[usize],
    longest: Micros,
    answers: impl Fn() -> F,
) {
    let mut answered = None;
    while !stage.is_ending() {
        tokio::time::sleep(GAP).await;
        let now = answers().await.then(|| stage.now());
        if let Some((start, end)) = answered.zip(now).filter(|(start, end)| end - start > longest) {
            let stall = Fault { kind, targets: targets.into(), start, in_force: start..=end, end };
            stage.record.lock().faults.push(stall);
        }
        answered = now;
    }
}
