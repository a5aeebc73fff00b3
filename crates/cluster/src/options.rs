//! The shape of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

/// The shape of a local cluster.
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// How many nodes, each its own failure domain.
    pub hosts: usize,
    /// The failure domains of the first nodes, for those that should share one.
    pub host_labels: Vec<String>,
    /// The racks of the first nodes.
    pub racks: Vec<String>,
    /// How far the wall clock of each of the first hosts is ahead, or behind if that is negative.
    pub clock_offsets_s: Vec<i64>,
    /// The size of each node's arena.
    pub memory_bytes: u64,
    /// The limit on each node's traffic with its peers.
    pub link_bytes_per_s: Option<u64>,
    /// The size of each node's cache on disk. Zero is none.
    pub disk_bytes: u64,
    /// The limit on each node's reads and writes of that cache together.
    pub disk_bytes_per_s: Option<u64>,
    /// The limit on each node's writes to that cache, averaged over the long run.
    pub write_budget_bytes_per_s: Option<u64>,
    /// How many etcd members: one or three.
    pub metadata_members: usize,
    /// The owners' lease, if not the nodes' default.
    pub lease: Option<Duration>,
    /// Gives the nodes and etcd certificates, as in production.
    pub secure: bool,
    /// Where the first host serves HTTP, as `IP:PORT`. Its status gives the address.
    pub http: Option<String>,
    /// More flags for every `tensorkeel node`.
    pub node_args: Vec<String>,
    /// More variables for their environment.
    pub node_env: Vec<(String, String)>,
    /// The `tensorkeel` binary. By default `$TENSORKEEL_BINARY`, this program, the checkout's or PATH's.
    pub binary: Option<PathBuf>,
    /// Where the cluster makes its own directory, for disks and logs. By default the temporary directory, or
    /// `/var/tmp` if there is a cache on disk and the former is not on a drive.
    pub dir: Option<PathBuf>,
    /// Leaves that directory behind, for reading logs. By default, if `$TENSORKEEL_KEEP_FILES` is set.
    pub keep_files: bool,
    /// Also offers the first host's socket at this path, unless a node is listening there already.
    pub socket_link: Option<PathBuf>,
    /// How long any process may take to come up.
    pub timeout: Duration,
}

impl ClusterOptions {
    pub(crate) fn failure_domains(&self) -> usize {
        let labelled: std::collections::BTreeSet<_> = self.host_labels.iter().take(self.hosts).collect();
        labelled.len() + self.hosts.saturating_sub(self.host_labels.len())
    }
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            hosts: 3,
            host_labels: Vec::new(),
            racks: Vec::new(),
            clock_offsets_s: Vec::new(),
            memory_bytes: 256 << 20,
            link_bytes_per_s: None,
            disk_bytes: 0,
            disk_bytes_per_s: None,
            write_budget_bytes_per_s: None,
            metadata_members: 3,
            lease: None,
            secure: false,
            http: None,
            node_args: Vec::new(),
            node_env: Vec::new(),
            binary: None,
            dir: None,
            keep_files: std::env::var_os("TENSORKEEL_KEEP_FILES").is_some(),
            socket_link: None,
            timeout: Duration::from_secs(120),
        }
    }
}
