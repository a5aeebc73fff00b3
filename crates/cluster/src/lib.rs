//! Local clusters of real processes, with real sockets, disks and etcd, and the faults that befall them.
//!
//! ```no_run
//! # async fn story() -> Result<(), Box<dyn std::error::Error>> {
//! use tensorkeel_cluster::{ClusterOptions, Disk, LocalCluster};
//!
//! let cluster = LocalCluster::start(ClusterOptions { hosts: 4, ..ClusterOptions::default() }).await?;
//! let owner = cluster.owner_of("smol@1/bf16/tp0", "agent-42").await?;
//! cluster.kill(owner).await?;
//! cluster.restart(owner, Disk::Empty).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Nothing outlives the cluster, in the process table or on disk, even if its creator is killed.

mod certificates;
mod clock;
mod cores;
mod disk;
mod error;
mod host;
mod local;
mod locate;
mod metadata;
mod network;
mod options;
mod process;
mod sandbox;

pub use clock::WallClock;
pub use cores::Cores;
pub use disk::Disk;
pub use error::{ClusterError, Result};
pub use host::host_of;
pub use local::LocalCluster;
pub use metadata::{Members, Metadata};
pub use options::ClusterOptions;
