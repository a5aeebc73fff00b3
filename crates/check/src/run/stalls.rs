//! Notes when a node stands still although nothing was done to it, as on a busy machine. It is then a silent holder.

use std::sync::Arc;
use std::time::Duration;

use super::stage::Stage;
use crate::record::{Fault, FaultKind, Host, Micros};

const GAP: Duration = Duration::from_millis(25);
/// Together with the gap, a little less than the time after which a silent shard is passed over.
const STALL: Micros = 200_000;

pub(super) async fn watch(stage: Arc<Stage>, host: Host) {
    let mut answered = None;
    while !stage.is_ending() {
        tokio::time::sleep(GAP).await;
        let now = stage.on(host).client().status().await.ok().map(|_| stage.now());
        if let Some((start, end)) = answered.zip(now).filter(|(start, end)| end - start > STALL) {
            let stall =
                Fault { kind: FaultKind::Stall, targets: vec![host], start, in_force: start..=end, end };
            stage.record.lock().faults.push(stall);
        }
        answered = now;
    }
}
