//! What a node starts with. `settings` gathers and checks it, and `security` reads the certificates that it names.

mod security;
mod settings;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tensorkeel_core::{ChunkSize, Name};
use tensorkeel_protocol::disk::Layout;
use tensorkeel_transport::Packing;

pub use self::settings::{ConfigError, Settings};
use crate::HttpConfig;
use crate::engines::Access;

/// Everything that a node needs to start, checked. [`Settings`] describes each field.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Config {
    /// Unique in the cluster, and the same across restarts.
    pub name: Name,
    /// The failure domain.
    pub host: Name,
    /// The hosts that may fail together.
    pub rack: Option<Name>,
    /// The host may be taken away without notice.
    pub transient: bool,
    /// Where to listen for peers.
    pub listen: SocketAddr,
    /// Where peers connect, if not there. See [`Config::address`].
    pub advertise: Option<String>,
    /// Metrics, health, the API and the page, if they are served.
    pub http: Option<HttpConfig>,
    /// Where spans are sent, if anywhere.
    pub otlp_traces_endpoint: Option<reqwest::Url>,
    /// Where engines connect. Its directory may not exist yet.
    pub socket: PathBuf,
    /// Who may connect there, and what they may do.
    pub access: Access,
    /// The directory of the node's certificates.
    pub certs: Option<PathBuf>,
    /// The directory of those for etcd, if they are others.
    pub etcd_certs: Option<PathBuf>,
    /// The operator's choice, if any. See [`Self::encrypts_payloads`].
    pub encrypt_payloads: Option<bool>,
    /// Whether it may listen beyond loopback without certificates.
    pub insecure: bool,
    /// The node's disk. It may not exist yet.
    pub data_dir: PathBuf,
    /// The size of the arena.
    pub memory_bytes: u64,
    /// How new blocks are grouped.
    pub chunk_size: ChunkSize,
    /// How long a session or a chain is idle before its small chunks are merged.
    pub merge_after: Duration,
    /// The disk tier of the cache, if there is one.
    pub cache_disk: Option<CacheDisk>,
    /// The directories that are named for it, if there is none. They may have a file of an earlier life.
    pub idle_cache_dirs: Vec<PathBuf>,
    /// How chunks are cut for the drives, unless that is left to the size of the cluster.
    pub cache_stripe: Option<Layout>,
    /// The members of the metadata store.
    pub etcd_endpoints: Vec<String>,
    /// The prefix of the cluster's keys there.
    pub etcd_prefix: String,
    /// Shards are founded once this many hosts have joined.
    pub initial_hosts: u32,
    /// How many members own shards at most, if this node founds its cluster.
    pub max_owners: u32,
    /// How long a silent owner keeps its shards.
    pub lease: Duration,
    /// How long a member that keeps nothing may be silent.
    pub expire_after: Duration,
    /// On how many hosts weights should be saved.
    pub saved_copies: u8,
    /// The limit on traffic with peers, each way.
    pub link_bytes_per_s: Option<u64>,
    /// Where it listens on its other network cards.
    pub rails: Vec<SocketAddr>,
    /// How many processors fetches may keep busy, and how many one feed of weights may.
    pub processors: usize,
    /// When bf16 numbers are sent packed.
    pub packing: Packing,
    /// The RDMA devices to use, if any. An empty list means all.
    pub rdma: Option<Vec<String>>,
    /// What RoCE's packets have in that field of their IP header.
    pub rdma_traffic_class: u8,
    /// The limit on what it fetches as a standby. Without one it neither is a standby nor has any.
    pub spare_bytes_per_s: Option<u64>,
    /// The same, for a node that turns out to have no drive that it can open.
    pub driveless_spare_bytes_per_s: Option<u64>,
    /// How long a session of which nothing is left stays in the directory.
    pub forget_lost_after: Duration,
    /// How long a reservation waits for the release of views whose sessions are gone.
    pub release_wait: Duration,
    /// Whether engines may inject faults.
    pub allow_faults: bool,
    /// How saved weights are looked after.
    pub upkeep: Upkeep,
}

impl Config {
    /// All that this process may use, up to 32. At least 4, since a transfer also waits for its link.
    pub fn default_processors() -> usize {
        std::thread::available_parallelism().map_or(1, usize::from).clamp(4, 32)
    }

    /// How many transfers a fetch may run at once.
    ///
    /// A transfer waits for its source for half of its time, and shares the processors with a thread of each rank.
    /// So a node that can use no more of them than its budget allows runs more. `journal/two-cores.md` has the figures.
    /// With RDMA it does not, since bytes then move without a processor, and each lane takes a queue pair.
    pub(crate) fn fetch_lanes(&self) -> usize {
        let has_all = std::thread::available_parallelism().is_ok_and(|all| all.get() <= self.processors);
        self.processors + if has_all && self.rdma.is_none() { 10 } else { 0 }
    }
}

/// Where a node keeps cache blocks on disk, and how hard it may work the drives.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CacheDisk {
    /// The most that all its files may take together. It is not zero.
    pub capacity_bytes: u64,
    /// One directory for each drive. There is at least one, and they may not exist yet.
    pub dirs: Vec<PathBuf>,
    /// The limit on reads and writes together.
    pub bytes_per_s: Option<u64>,
    /// The limit on writes, averaged over the long run.
    pub write_budget_bytes_per_s: Option<u64>,
    /// Has the key with which the drives are encrypted.
    pub key_file: Option<PathBuf>,
}

impl CacheDisk {
    /// In the data directory.
    pub(crate) const DEFAULT_DIR: &str = "cache";

    pub(crate) fn key(&self) -> std::io::Result<Option<tensorkeel_disk::Key>> {
        self.key_file.as_deref().map(tensorkeel_disk::Key::read).transpose()
    }
}

/// The pace at which a node looks after saved weights. [`Settings`] describes each field.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Upkeep {
    /// How long a holder may be silent before its copies are made anew.
    pub repair_after: Duration,
    /// The least time between two readings of one saved file.
    pub scrub_interval: Duration,
    /// How long an upload may make no progress before it is deleted.
    pub abandon_after: Duration,
}

impl Config {
    /// The address to give peers, once the listener is bound to `bound`.
    pub fn address(&self, bound: SocketAddr) -> String {
        match &self.advertise {
            Some(address) => address.clone(),
            None if bound.ip().is_unspecified() => format!("{}:{}", machine_name(), bound.port()),
            None => bound.to_string(),
        }
    }
}

fn machine_name() -> String {
    let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    if name.is_empty() { "localhost".into() } else { name }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_are_never_told_to_connect_to_every_interface() {
        let config = Settings::default().resolve().unwrap();

        assert_eq!(config.address("0.0.0.0:7420".parse().unwrap()), format!("{}:7420", machine_name()));
        assert_eq!(config.address("127.0.0.1:4000".parse().unwrap()), "127.0.0.1:4000");
    }
}
