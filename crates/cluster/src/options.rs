//! The shape of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

use crate::Cores;

/// The shape of a local cluster.
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// How many nodes, each its own failure domain.
    pub hosts: usize,
    /// The failure domains of the first nodes, for those that should share one.
    pub host_labels: Vec<String>,
    // Spreads copies over racks, as a node's `rack` does. Off, like that setting. Set it to test the loss of
    // a rack. The gain was not measured: journal/losing-hosts-and-racks.md.
    /// The racks of the first nodes.
    pub racks: Vec<String>,
    // Shows that nothing rests on the wall clock: journal/living-without-a-clock.md. Off because it is a
    // fault. Set it in tests of wrong clocks. No gain was measured.
    /// How far the wall clock of each of the first hosts is ahead, or behind if that is negative.
    pub clock_offsets_s: Vec<i64>,
    // Makes hosts pay for their own work, as separate machines do: journal/the-main-job.md. Off because it needs
    // that many processors. Set it to measure with real bytes.
    /// The processors of the first hosts. Each one's node runs only there, and is told their number.
    pub host_cores: Vec<Cores>,
    /// The size of each node's arena.
    pub memory_bytes: u64,
    // Imitates a real link, which loopback is not. Off because it only slows the cluster. Set it to try
    // relays or rollouts. No gain was measured, only that the cap holds: journal/links-and-rates.md.
    /// The limit on each node's traffic with its peers.
    pub link_bytes_per_s: Option<u64>,
    // Gives the nodes the disk tier, which cut the tail of `workday` from 9,030 to 511 ms
    // (journal/disk-tier.md). Off because it takes space on a drive. Set it to try sessions that outgrow
    // memory.
    /// The size of each node's cache on disk. Zero is none.
    pub disk_bytes: u64,
    // Imitates slower drives, as in journal/runs-on-separate-machines.md. Off because it only slows the
    // cache. Set it to test drives that fall behind. No gain was measured.
    /// The limit on each node's reads and writes of that cache together.
    pub disk_bytes_per_s: Option<u64>,
    // Shows what sparing the drives costs: on `workday`, 9.1 MB/s cut wear from 1.03 to 0.40, and raised the
    // tail from 511 to 5,650 ms (journal/disk-tier.md). Off for that cost. Set it to model drives that bear
    // few writes.
    /// The limit on each node's writes to that cache, averaged over the long run.
    pub write_budget_bytes_per_s: Option<u64>,
    /// How many etcd members: one or three.
    pub metadata_members: usize,
    /// The owners' lease, if not the nodes' default.
    pub lease: Option<Duration>,
    // Runs the cluster as in production. Off because nodes have no certificates by default. They cost 6 to 9%
    // of `p99_ms` on `harbor` (journal/security.md). Turn it on to test a secured cluster. Only that cost was
    // measured.
    /// Gives the nodes and etcd certificates, as in production.
    pub secure: bool,
    // Serves the page and the metrics. Off, like a node's own setting. Set it to look at the cluster or to
    // test those. The gain was not measured, and journal/looking-at-a-cluster.md has the cost.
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
    // Keeps the logs for reading after a failure; turn it on to trace one. Off so that a run leaves nothing
    // behind (journal/local-clusters.md). No gain was measured.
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
            host_cores: Vec::new(),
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
