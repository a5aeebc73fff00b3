//! When a call gives up, in the forms that this process and the node need.

use std::time::Duration;

use tensorkeel_core::engine::{Trace, own_clock_us};
use tokio::time::Instant;

/// Longer timeouts are cut to this, so that adding one to a clock cannot overflow.
const LONGEST: Duration = Duration::from_secs(365 * 24 * 3600);
/// The most by which the node's deadline precedes the caller's.
const NODE_LEAD: Duration = Duration::from_millis(50);

/// The end of one public call, however many messages it takes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Deadline<T = Option<Trace>> {
    pub(crate) at: Instant,
    pub(crate) timeout: Duration,
    /// A little before `at`, because the node's answer says more than a timeout here can.
    pub(crate) node_us: u64,
    /// It goes with each of those messages too. See [`crate::Cache::traced`].
    pub(crate) trace: T,
}

impl<T> Deadline<T> {
    /// A client keeps its call's deadline without the trace, which is large and which it has already.
    pub(crate) fn with<U>(self, trace: U) -> Deadline<U> {
        Deadline { at: self.at, timeout: self.timeout, node_us: self.node_us, trace }
    }
}

impl Deadline {
    pub(crate) fn after(timeout: Duration) -> Self {
        let timeout = timeout.min(LONGEST);
        let now = Duration::from_micros(own_clock_us());
        let node = now + timeout - NODE_LEAD.min(timeout / 10);
        Self { at: Instant::now() + timeout, timeout, node_us: node.as_micros() as u64, trace: None }
    }

    /// Runs a step that writes nothing. `what` completes "timed out while".
    pub(crate) async fn bound<T>(self, what: &str, step: impl Future<Output = T>) -> crate::Result<T> {
        let late = |_| crate::Error::Unavailable(format!("timed out after {:?} while {what}", self.timeout));
        tokio::time::timeout_at(self.at, step).await.map_err(late)
    }
}
