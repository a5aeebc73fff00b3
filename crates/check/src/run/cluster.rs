//! What a run needs of its cluster, which is one of real processes or a simulated one.

use std::path::PathBuf;

use anyhow::Result;
use async_trait::async_trait;
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::Client;
use tensorkeel_cluster::{Disk, LocalCluster, Members};

use super::disks;

/// Hosts, their etcd, and faults. Each method does what that of [`LocalCluster`] does.
#[async_trait(?Send)]
#[expect(missing_docs, reason = "`LocalCluster` describes them")]
pub trait Cluster: Send + Sync {
    /// Without real processes, a run leaves out the faults of engines, of memory, and of single members of etcd.
    fn processes(&self) -> Option<&LocalCluster>;
    fn name(&self, host: usize) -> String;
    fn data_dir(&self, host: usize) -> Result<PathBuf>;
    fn catalog(&self) -> Result<Catalog>;
    /// Fails if the node has ended.
    fn ensure_running(&self, host: usize) -> Result<()>;
    async fn connect(&self, host: usize) -> Result<Client>;
    async fn wait_ready(&self) -> Result<()>;

    async fn kill(&self, host: usize) -> Result<()>;
    async fn terminate(&self, host: usize) -> Result<()>;
    async fn restart(&self, host: usize, disk: Disk) -> Result<()>;
    async fn stop(&self) -> Result<()>;
    async fn start_again(&self) -> Result<()>;
    fn pause(&self, host: usize) -> Result<()>;
    async fn resume(&self, host: usize) -> Result<()>;
    fn set_clock(&self, host: usize, offset_s: i64) -> Result<()>;
    async fn snapshot(&self, host: usize) -> Result<()>;
    /// Makes the host's files unable to grow, or ends that.
    fn set_full(&self, host: usize, is_full: bool) -> Result<()>;

    async fn isolate(&self, host: usize) -> Result<()>;
    async fn rejoin(&self, host: usize) -> Result<()>;
    async fn partition(&self, sides: &[Vec<usize>], one_way: bool) -> Result<()>;
    async fn heal(&self) -> Result<()>;

    async fn set_metadata_isolated(&self, is_isolated: bool) -> Result<()>;
    /// Pauses or resumes all of etcd.
    fn set_metadata_paused(&self, is_paused: bool) -> Result<()>;
    /// Kills all of etcd, or starts it again.
    async fn set_metadata_killed(&self, is_killed: bool) -> Result<()>;
}

#[async_trait(?Send)]
impl Cluster for LocalCluster {
    fn processes(&self) -> Option<&LocalCluster> {
        Some(self)
    }

    fn name(&self, host: usize) -> String {
        self.name(host)
    }

    fn data_dir(&self, host: usize) -> Result<PathBuf> {
        Ok(self.data_dir(host)?)
    }

    fn catalog(&self) -> Result<Catalog> {
        let etcd = self.metadata();
        Ok(Catalog::connect(&etcd.endpoints(), DEFAULT_PREFIX, etcd.credentials()?.as_ref())?)
    }

    fn ensure_running(&self, host: usize) -> Result<()> {
        Ok(self.pid(host).map(drop)?)
    }

    async fn connect(&self, host: usize) -> Result<Client> {
        Ok(self.connect(host).await?)
    }

    async fn wait_ready(&self) -> Result<()> {
        Ok(self.wait_ready().await?)
    }

    async fn kill(&self, host: usize) -> Result<()> {
        Ok(self.kill(host).await?)
    }

    async fn terminate(&self, host: usize) -> Result<()> {
        Ok(self.terminate(host).await?)
    }

    async fn restart(&self, host: usize, disk: Disk) -> Result<()> {
        Ok(self.restart(host, disk).await?)
    }

    async fn stop(&self) -> Result<()> {
        let running = Vec::from_iter((0..self.hosts()).filter(|&host| self.pid(host).is_ok()));
        // A host that was killed has announced no stop, so a node with a last copy must say so and fail.
        if running.len() < self.hosts() {
            let exits = futures::future::join_all(running.into_iter().map(|host| self.terminate(host)));
            let is_due =
                |text: String| text.contains("exit status: 1;") && text.contains("may have the last copy of");
            for exit in tokio::time::timeout(std::time::Duration::from_secs(30), exits).await? {
                exit.or_else(|error| is_due(error.to_string()).then_some(()).ok_or(error))?;
            }
        }
        Ok(self.stop().await?)
    }

    async fn start_again(&self) -> Result<()> {
        Ok(self.start_again().await?)
    }

    fn pause(&self, host: usize) -> Result<()> {
        Ok(self.pause(host)?)
    }

    async fn resume(&self, host: usize) -> Result<()> {
        Ok(self.resume(host).await?)
    }

    fn set_clock(&self, host: usize, offset_s: i64) -> Result<()> {
        Ok(self.set_clock(host, offset_s)?)
    }

    async fn snapshot(&self, host: usize) -> Result<()> {
        Ok(self.snapshot(host).await?)
    }

    async fn isolate(&self, host: usize) -> Result<()> {
        Ok(self.isolate(host).await?)
    }

    async fn rejoin(&self, host: usize) -> Result<()> {
        Ok(self.rejoin(host).await?)
    }

    async fn partition(&self, sides: &[Vec<usize>], one_way: bool) -> Result<()> {
        Ok(self.partition(sides, one_way).await?)
    }

    async fn heal(&self) -> Result<()> {
        Ok(self.heal().await?)
    }

    async fn set_metadata_isolated(&self, is_isolated: bool) -> Result<()> {
        Ok(self.set_metadata_isolated(is_isolated).await?)
    }

    fn set_full(&self, host: usize, is_full: bool) -> Result<()> {
        disks::set_full(self.pid(host)?, is_full)
    }

    fn set_metadata_paused(&self, is_paused: bool) -> Result<()> {
        let etcd = self.metadata();
        Ok(if is_paused { etcd.pause(Members::All) } else { etcd.resume(Members::All) }?)
    }

    async fn set_metadata_killed(&self, is_killed: bool) -> Result<()> {
        let etcd = self.metadata();
        Ok(if is_killed {
            etcd.kill(Members::All).await
        } else {
            etcd.restart(Members::All, Disk::Same).await
        }?)
    }
}
