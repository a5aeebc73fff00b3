//! One node of a local cluster, as its harness talks to it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tensorkeel_client::Client;
use tensorkeel_core::engine::Partition;
use tensorkeel_core::{Name, NodeKey};

use crate::process::Process;
use crate::sandbox::Sandbox;
use crate::{ClusterError, Result, WallClock};

/// A probe gives up this soon, so that the death of a process is noticed while waiting for it.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Host {
    pub(crate) process: Process,
    pub(crate) socket: PathBuf,
    pub(crate) index: usize,
    /// How many machines have had its number before.
    pub(crate) predecessors: u32,
    /// Its wall clock, once that has been set.
    pub(crate) clock: parking_lot::Mutex<Option<WallClock>>,
    /// The current process has been heard from, so it has joined and no longer needs etcd to answer.
    pub(crate) joined: AtomicBool,
    /// What the current process was last told to lose, or `None` if that is in doubt. Locked while telling it.
    pub(crate) partition: tokio::sync::Mutex<Option<Partition>>,
}

impl Host {
    pub(crate) fn new(sandbox: &Arc<Sandbox>, index: usize, predecessors: u32) -> Self {
        let first = name(index);
        let name = if predecessors == 0 { first.clone() } else { format!("{first}-{}", predecessors + 1) };
        Self {
            socket: sandbox.socket(&first),
            process: Process::new(sandbox, name),
            index,
            predecessors,
            clock: None.into(),
            joined: false.into(),
            partition: None.into(),
        }
    }

    pub(crate) fn key(&self) -> NodeKey {
        NodeKey::of(&Name::new(&self.process.name).expect("it is short and not empty"))
    }

    /// Waits until the node accepts a connection.
    ///
    /// The harness keeps none, because a connection keeps the arena of a dead node in memory.
    pub(crate) async fn connect(&self, timeout: Duration) -> Result<Client> {
        let probe = || async {
            Client::connect_lightly(&self.socket, PROBE_TIMEOUT).await.map_err(|error| error.to_string())
        };
        let client = self.process.wait_until(timeout, probe).await?;
        self.joined.store(true, Ordering::Relaxed);
        Ok(client)
    }

    pub(crate) async fn wait_ready(&self, timeout: Duration) -> Result<()> {
        let client = self.connect(timeout).await?.with_timeout(PROBE_TIMEOUT);
        let probe = || async {
            match client.status().await {
                Ok(status) => {
                    status.why_not_ready().map_or(Ok(()), |why| Err(format!("it answers, but {why}")))
                }
                Err(error) => Err(error.to_string()),
            }
        };
        self.process.wait_until(timeout, probe).await
    }

    /// Waits until the node has found what is on its drives, and their group is recorded.
    pub(crate) async fn wait_for_drives(&self, timeout: Duration) -> Result<()> {
        let client = self.connect(timeout).await?.with_timeout(PROBE_TIMEOUT);
        let probe = || async {
            match client.remains(&self.process.name).await.map(|it| it.is_opening_drives) {
                Ok(false) => Ok(()),
                Ok(true) => Err("it is opening its drives".into()),
                Err(error) => Err(error.to_string()),
            }
        };
        self.process.wait_until(timeout, probe).await
    }

    /// Tells the node what to lose, if that has changed. One that is killed or paused is told later.
    pub(crate) async fn impose(&self, wanted: impl FnOnce() -> Partition, timeout: Duration) -> Result<()> {
        let mut imposed = self.partition.lock().await;
        let wanted = wanted();
        if !self.process.should_answer() || imposed.as_ref() == Some(&wanted) {
            return Ok(());
        }
        *imposed = None;
        let probe = || async {
            if !self.process.should_answer() {
                return Ok(None);
            }
            let tell = async {
                let client = Client::connect_lightly(&self.socket, PROBE_TIMEOUT).await?;
                client.with_timeout(PROBE_TIMEOUT).partition(wanted.clone()).await
            };
            tell.await.map(|()| Some(wanted.clone())).map_err(|error| error.to_string())
        };
        match self.process.wait_until(timeout, probe).await {
            Ok(told) => *imposed = told,
            Err(ClusterError::Invalid(_)) if !self.process.should_answer() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

pub(crate) fn name(index: usize) -> String {
    format!("host-{index}")
}

/// The number of the local host whose node has this name, or had it before it was replaced.
pub fn host_of(name: &Name) -> Option<usize> {
    name.as_str().strip_prefix("host-")?.split('-').next()?.parse().ok()
}
