//! Counts tenants' byte-hours.
//!
//! Each node that holds anything of a tenant tells the first shard's owner, which adds the sums to etcd's. So etcd's load
//! does not grow with the cluster. A failure may lose some minutes of the count, and never counts any twice.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{ByteHours, NodeId, Slot, Tenant};
use tokio::time::{Instant, sleep};

use super::{Question, Tenants};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
const WRITE_INTERVAL: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_secs(10);

impl Tenants {
    pub(super) async fn report_usage(self: Rc<Self>) {
        let mut last = Instant::now();
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let hours = std::mem::replace(&mut last, Instant::now()).elapsed().as_secs_f64() / 3600.0;
            let used = BTreeMap::from_iter(self.held().into_iter().map(|(tenant, held)| {
                let [memory, disk] =
                    [held.memory_bytes, held.disk_bytes].map(|it| (it as f64 * hours) as u64);
                (tenant, ByteHours { memory, disk })
            }));
            if let Some(owner) = self.counter().filter(|_| !used.is_empty()) {
                self.calls.call(owner, Question::Count(used), last + SAMPLE_INTERVAL).await;
            }
        }
    }

    pub(super) fn counter(&self) -> Option<NodeId> {
        self.directory.machine().topology().shard_at(Slot(0)).map(|it| it.owner)
    }

    pub(super) fn count(&self, used: BTreeMap<Tenant, ByteHours>) {
        let mut unwritten = self.unwritten.borrow_mut();
        used.into_iter().for_each(|(tenant, more)| *unwritten.entry(tenant).or_default() += more);
    }

    pub(super) async fn write_usage(self: Rc<Self>) {
        let mut pause = WRITE_INTERVAL;
        loop {
            sleep(std::mem::replace(&mut pause, WRITE_INTERVAL)).await;
            if !self.write_counts().await {
                pause = RETRY_PAUSE;
            }
        }
    }

    /// Returns whether etcd has them all.
    pub(super) async fn write_counts(&self) -> bool {
        let _writing = self.writing.lock().await;
        let mut owed = self.unwritten.take();
        let Err(error) = self.catalog.add_usage(&mut owed).await else { return true };
        tracing::warn!(%error, "tenants' byte-hours wait for the metadata store");
        self.count(owed);
        false
    }
}
