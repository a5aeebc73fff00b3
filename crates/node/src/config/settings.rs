//! A node's settings: flags first, then the environment, then a TOML file, then defaults.
//!
//! Every source gives text, which is checked in one place, so a mistake reads the same wherever it was made.

use std::env;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer};
use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tensorkeel_core::{ChunkSize, Member, Name, parse_rate};
use tensorkeel_transport::{MAX_RAILS, Packing};

use super::{CacheDisk, Config, Upkeep, machine_name};
use crate::HttpConfig;
use crate::engines::Access;
use crate::store::Memory;

/// The kernel's limit on the path of a Unix socket, less the suffix of the publishers' socket.
const MAX_SOCKET_PATH_BYTES: usize = 103;
const DEFAULT_MEMORY_BYTES: u64 = 1 << 30;

/// Settings as they were given.
#[derive(Debug, Clone, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A TOML file of these settings, with _ for -. Flags and the environment override it
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Unique in the cluster, and the same across restarts [default: the machine's name]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_NAME")]
    pub name: Option<String>,
    /// The failure domain: nodes that share it count as one copy [default: the machine's name]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_HOST")]
    pub host: Option<String>,
    // Lets the cluster outlast the loss of a rack. Off because only the operator knows the racks; set it on
    // every node if hosts fail together. With three or two racks, stripes write 1.5 or 2 times what is
    // appended instead of 1.33. The gain was not measured: journal/losing-hosts-and-racks.md.
    /// The rack or zone: backups, saved weights and stripes on disk are spread over several [default: none]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_RACK")]
    pub rack: Option<String>,
    // Lets a host vanish without a takeover or a repair. Off because some hosts must keep the directory, and only
    // the operator knows which may go. Set it on spot and lent hosts: journal/hosts-that-leave.md.
    /// Marks a spot or lent host. It serves engines, but keeps no shard, fragment or saved weights, and hands over any that it has
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_TRANSIENT", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub transient: Option<String>,
    /// The size of the arena, such as 300GB. All of it is taken at the start [default: 1GiB]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_MEMORY", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub memory: Option<String>,
    /// The most bytes of blocks that are kept, sent and evicted together. Equal blocks share their room only among nodes with the same size [default: 32MiB, or less with under 2GiB of memory or a link under 34Gbit]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_CHUNK_SIZE", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub chunk_size: Option<String>,
    /// Where saved weights live, and the directory while the cluster is stopped [default: tensorkeel/NAME in /var/lib, or in ~/.local/share]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_DATA_DIR", value_name = "PATH")]
    pub data_dir: Option<PathBuf>,
    /// How many processors fetches from peers may keep busy [default: all that it may use, from 4 to 32]
    #[arg(help_heading = "The node")]
    #[arg(long, env = "TENSORKEEL_PROCESSORS", value_name = "COUNT")]
    #[serde(deserialize_with = "text")]
    pub processors: Option<String>,

    /// The members of etcd, separated by commas [default: 127.0.0.1:2379]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_ETCD_ENDPOINTS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    pub etcd_endpoints: Option<Vec<String>>,
    /// The prefix of this cluster's keys in etcd [default: /tensorkeel]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_ETCD_PREFIX", value_name = "PREFIX")]
    pub etcd_prefix: Option<String>,
    /// A new cluster starts to serve once this many hosts have joined. Only the first node's value counts [default: 1]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_INITIAL_HOSTS", value_name = "COUNT")]
    #[serde(deserialize_with = "text")]
    pub initial_hosts: Option<String>,
    /// At most this many hosts keep the directory. Only the first node's value counts [default: 128]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_MAX_OWNERS", value_name = "COUNT")]
    #[serde(deserialize_with = "text")]
    pub max_owners: Option<String>,
    /// How long a silent owner keeps its shards. Up to ten times as long while live nodes are late. It affects speed, never answers [default: 300ms]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_LEASE", value_name = "DURATION")]
    #[serde(deserialize_with = "text")]
    pub lease: Option<String>,
    /// How long a member that keeps nothing may be silent before it is removed. If it returns, it joins as a new one [default: 1h]
    #[arg(help_heading = "The cluster")]
    #[arg(long, env = "TENSORKEEL_EXPIRE_AFTER", value_name = "DURATION")]
    pub expire_after: Option<String>,

    /// Where to listen for peers [default: 0.0.0.0:7420]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<String>,
    /// Where peers connect [default: the listening address, or the machine's name for 0.0.0.0]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    // Four capped cards cut a long fetch to about a third: journal/rails.md. Off because a node cannot tell
    // which cards lead to its peers. Set it on hosts that have several, unless they use RDMA.
    /// The addresses of this host's other network cards, separated by commas. Payloads also go over each of them,
    /// to the card at the same place in a peer's list
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_RAILS", value_name = "IP:PORT", value_delimiter = ',')]
    pub rails: Option<Vec<String>>,
    // With a rate, background traffic yields to turns, the oldest long fetch goes first, and fetches use the
    // host's own drives. That takes an eighth off `workday`'s tail: journal/oldest-fetch-first.md. Off because it
    // is also a cap. Set it to a little under a card's rate, or to imitate a slower link.
    /// Limits each card's traffic with peers to this many bytes a second, such as 12.5GB or 100Gbit [default: no limit]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_LINK_RATE", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub link_rate: Option<String>,
    /// When to send bf16 and fp8 numbers packed, which is exact and saves 31% and 13%: never, auto or always.
    /// `auto` packs bf16 if the node has a processor for each 12.5 Gbit/s of its link, and fp8 if it has two [default: auto]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_PACKING", value_name = "WHEN")]
    pub packing: Option<String>,
    // Meant to spare the cores that TCP spends on copying. Off because it has run only on emulated devices,
    // so its gain was not measured: journal/rdma.md. Turn it on with InfiniBand or RoCE cards, once
    // `tensorkeel doctor --rdma` passes and `tensorkeel bandwidth` shows a gain.
    /// Sends payloads by RDMA where it works: off, auto for all devices, or their names, such as mlx5_0,mlx5_1 [default: off]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_RDMA", value_name = "DEVICES")]
    #[arg(num_args = 0..=1, default_missing_value = "auto")]
    pub rdma: Option<String>,
    /// The traffic class of RoCE's packets, from 0 to 255: four times the DSCP of the lossless queue, plus 2 for ECN [default: 0]
    #[arg(help_heading = "The network")]
    #[arg(long, env = "TENSORKEEL_RDMA_TRAFFIC_CLASS", value_name = "NUMBER")]
    pub rdma_traffic_class: Option<String>,

    // Off by default on a node with working drives, whose stripes already cover a crash. Without drives,
    // standbys cut the `miss_ratio` of `failover` from 0.00095 to 0.00049-0.00079, and do nothing for the
    // tail: journal/spare-copies.md. Beside drives the gain was not measured. Say `always` there if memory is
    // idle and stripes have no parity.
    /// Whether sessions get standby copies in other hosts' idle memory: always or never [default: always, or with a cache on disk only where that fails]
    #[arg(help_heading = "Sessions")]
    #[arg(long, env = "TENSORKEEL_SPARE_COPIES", value_name = "WHEN")]
    #[serde(deserialize_with = "text")]
    pub spare_copies: Option<String>,
    /// Limits what a node fetches for standby copies to this many bytes a second, with bursts of two seconds' worth. Twice what a host appends keeps up [default: 200MB]
    #[arg(help_heading = "Sessions")]
    #[arg(long, env = "TENSORKEEL_SPARE_RATE", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub spare_rate: Option<String>,
    /// How long a session that died with its hosts is still reported as missed [default: 10min]
    #[arg(help_heading = "Sessions")]
    #[arg(long, env = "TENSORKEEL_FORGET_LOST_AFTER", value_name = "DURATION")]
    pub forget_lost_after: Option<String>,
    /// How long a full node waits for views of departed sessions to be released, before it evicts [default: 1s]
    #[arg(help_heading = "Sessions")]
    #[arg(long, env = "TENSORKEEL_RELEASE_WAIT", value_name = "DURATION")]
    pub release_wait: Option<String>,

    // Sessions that memory cannot keep are read back, not recomputed: on `workday` the tail fell from 9,030
    // to 511 ms, and misses from 9.0% to none (journal/disk-tier.md). Off because it takes and wears drives,
    // which the operator must size. Turn it on if sessions pause for longer than memory keeps them.
    /// How much disk the cache may use, in all its directories together, such as 14TB [default: 0, which is none]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_DISK", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub cache_disk: Option<String>,
    /// The cache's directories, one for each drive, separated by commas [default: cache in the data directory]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_DIRS", value_name = "PATH", value_delimiter = ',')]
    pub cache_dirs: Option<Vec<PathBuf>>,
    // Leaves some of the drives' bandwidth to others, or imitates slower drives, as in
    // journal/runs-on-separate-machines.md. Off because a cap slows the cache's own reads. Set it if the
    // drives are shared. No gain was measured.
    /// Limits the cache's reads and writes together to this many bytes a second, such as 14GB [default: no limit]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_DISK_RATE", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub cache_disk_rate: Option<String>,
    // Spares the drives: on `workday`, 9.1 MB/s for each host cut wear from 1.03 to 0.40 times what was
    // appended. Off because the tail rose from 511 to 5,650 ms: journal/disk-tier.md. Set it only where the
    // drives bear less than engines append.
    /// Spares the drives: the cache writes at most this many bytes a second in the long run [default: no limit]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_WRITE_BUDGET", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub cache_write_budget: Option<String>,
    // Makes a stolen drive useless. Off because only the operator can keep a key, and it costs processor time
    // (journal/tenants.md). Set it where drives are not encrypted otherwise.
    /// Encrypts the cache on disk with the key in this file: 64 hexadecimal digits [default: no encryption]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_KEY_FILE", value_name = "FILE")]
    pub cache_key_file: Option<PathBuf>,
    /// Over how many hosts' drives each chunk is spread: 1 to 12 for data, plus 0 to 4 for parity. It outlasts as many hosts as it has parity. The same on every node [default: 6+2 where that fits, else 3+1]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_CACHE_STRIPE", value_name = "DATA+PARITY")]
    pub cache_stripe: Option<String>,
    /// How long a session is idle before its small chunks are written again as large ones, which need less memory to list [default: 10min]
    #[arg(help_heading = "The cache on disk")]
    #[arg(long, env = "TENSORKEEL_MERGE_AFTER", value_name = "DURATION")]
    pub merge_after: Option<String>,

    /// Where engines connect [default: tensorkeel/node.sock in /run, or in the user's runtime directory]
    #[arg(help_heading = "Engines")]
    #[arg(long, env = SOCKET_VARIABLE, value_name = "PATH")]
    pub socket: Option<PathBuf>,
    // Lets engines run as another user than the node, so that they are no administrators. Off because each
    // member can read and write the whole arena. Set it in production (docs/security.md). No gain was
    // measured, and no journal entry covers it.
    /// A group whose members may use the socket, and with it all of the arena [default: only this user and root]
    #[arg(help_heading = "Engines")]
    #[arg(long, env = "TENSORKEEL_SOCKET_GROUP", value_name = "GID")]
    #[serde(deserialize_with = "text")]
    pub socket_group: Option<String>,
    // Lets operators drain, drop and delete without being root. Off because those calls
    // affect the whole cluster. Set it if operators have accounts of their own (docs/security.md). No gain
    // was measured, and no journal entry covers it.
    /// A group whose members may also change policies, aliases and rollouts, drain and delete [default: only root, and not if the node runs as root]
    #[arg(help_heading = "Engines")]
    #[arg(long, env = "TENSORKEEL_ADMIN_GROUP", value_name = "GID")]
    #[serde(deserialize_with = "text")]
    pub admin_group: Option<String>,
    // Spares one person's cluster a group. Off because engines often run as the node's user, above all as root
    // in containers, and could then delete and drain: journal/security.md.
    /// Makes the node's own user an administrator, and with it every engine that runs as that user
    #[arg(help_heading = "Engines")]
    #[arg(long, env = "TENSORKEEL_ADMIN_OWN_USER", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub admin_own_user: Option<String>,
    // Keeps one engine from pinning the whole arena. Off because one engine usually has the node to itself
    // (docs/security.md); set it where several share one. No gain was measured. See "Engines" in
    // journal/security.md.
    /// The most that one engine may hold in views and reservations, such as 100GB [default: no limit]
    #[arg(help_heading = "Engines")]
    #[arg(long, env = "TENSORKEEL_ENGINE_QUOTA", value_name = "SIZE")]
    #[serde(deserialize_with = "text")]
    pub engine_quota: Option<String>,

    // Keeps strangers out, and encrypts messages. Off because the certificates must be made first. Set it
    // whenever the node listens beyond loopback. Only the cost was measured: 6 to 9% of `p99_ms` on `harbor`,
    // and more on a disturbed machine (journal/security.md).
    /// The node's directory from `tensorkeel certs`. With it, only members are talked to, and etcd over TLS
    #[arg(help_heading = "Security")]
    #[arg(long, env = "TENSORKEEL_CERTS", value_name = "DIR")]
    pub certs: Option<PathBuf>,
    /// A directory of the same form for an etcd that has its own authority [default: that of --certs]
    #[arg(help_heading = "Security")]
    #[arg(long, env = "TENSORKEEL_ETCD_CERTS", value_name = "DIR")]
    pub etcd_certs: Option<PathBuf>,
    // Turning it off takes a fetch from 1.15 CPU s/GB to 0.36, and allows RDMA: journal/security.md. Do so only
    // if you trust the network's path, since whoever is on it can then read or replace blocks.
    /// Encrypts blocks and weights between nodes, which costs CPU time. Two nodes skip that only if both say false [default: true with --certs]
    #[arg(help_heading = "Security")]
    #[arg(long, env = "TENSORKEEL_ENCRYPT_PAYLOADS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub encrypt_payloads: Option<String>,
    // Saves making certificates, and their cost of 6 to 9% of `p99_ms` on `harbor`: journal/security.md. Off
    // because whoever reaches the port can then do anything. Turn it on only for trials on a closed network.
    /// Listens beyond loopback without certificates, so that whoever reaches the port can do anything
    #[arg(help_heading = "Security")]
    #[arg(long, env = "TENSORKEEL_INSECURE", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub insecure: Option<String>,
    // Lets tests cut links without a firewall. Off because a caller could then partition a real cluster. Turn
    // it on only in tests. No gain was measured, and no journal entry covers it.
    /// Lets engines inject partitions. For tests only
    #[arg(help_heading = "Security")]
    #[arg(long, env = "TENSORKEEL_ALLOW_FAULTS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub allow_faults: Option<String>,

    // Gives probes, Prometheus and people a view of the node. Off because anybody who reaches the port may
    // ask. Set it in production. The gain was not measured. One viewer of 400 nodes took 22 ms/s of the
    // control thread, against 1.0 with none: journal/looking-at-a-cluster.md.
    /// Where to serve metrics, health, the read-only API and the live page [default: nowhere]
    #[arg(help_heading = "Monitoring")]
    #[arg(long, env = "TENSORKEEL_HTTP", value_name = "IP:PORT")]
    pub http: Option<String>,
    // Lets other machines see the page and the API. Off because those name sessions:
    // journal/looking-at-a-cluster.md. Turn it on for a trusted network, or with a token and HTTPS. No gain
    // was measured.
    /// Shows the page and the API, with the names of sessions, to anybody who can connect [default: only to localhost]
    #[arg(help_heading = "Monitoring")]
    #[arg(long, env = "TENSORKEEL_HTTP_PUBLIC", value_name = "BOOL")]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    #[serde(deserialize_with = "text")]
    pub http_public: Option<String>,
    // Hides the token and the names of sessions from the network. Off because it needs certificates, and
    // probes that speak HTTPS. Set it with a token or a public page (docs/security.md). No gain was measured.
    // The journal has only a bug of it: journal/bugs/revocation-reported-but-not-applied.md.
    /// A directory like that of --certs, or that very one. With it, --http serves only HTTPS
    #[arg(help_heading = "Monitoring")]
    #[arg(long, env = "TENSORKEEL_HTTP_CERTS", value_name = "DIR")]
    pub http_certs: Option<PathBuf>,
    // Keeps metrics, the page and the API from those who lack the token. Off because every scraper then needs
    // it. Set it if strangers can reach the port (docs/security.md). No gain was measured, and no journal
    // entry covers it.
    /// A file with a token that --http then requires for all but /healthz and /readyz
    #[arg(help_heading = "Monitoring")]
    #[arg(long, env = "TENSORKEEL_HTTP_TOKEN_FILE", value_name = "FILE")]
    pub http_token_file: Option<PathBuf>,
    // Shows each sampled request's calls in its trace. Off because only the operator knows the collector: journal/tracing-a-request.md.
    /// Sends the spans of sampled requests to this OpenTelemetry collector, by OTLP over HTTP, such as http://localhost:4318/v1/traces [default: none]
    #[arg(help_heading = "Monitoring")]
    #[arg(long, env = "TENSORKEEL_OTLP_TRACES_ENDPOINT", value_name = "URL")]
    #[arg(hide_env_values = true)]
    pub otlp_traces_endpoint: Option<String>,

    /// On how many hosts weights are saved, from 2 to 8. The largest figure of any member counts [default: 2]
    #[arg(help_heading = "Saved weights")]
    #[arg(long, env = "TENSORKEEL_SAVED_COPIES", value_name = "COUNT")]
    #[serde(deserialize_with = "text")]
    pub saved_copies: Option<String>,
    /// How long a holder of weights may be silent before its copies are made anew, and a host be out before its fragments are [default: 30s]
    #[arg(help_heading = "Saved weights")]
    #[arg(long, env = "TENSORKEEL_REPAIR_AFTER", value_name = "DURATION")]
    pub repair_after: Option<String>,
    /// How often saved weights are verified, as far as 16 MB/s of reading allows [default: 1min]
    #[arg(help_heading = "Saved weights")]
    #[arg(long, env = "TENSORKEEL_SCRUB_INTERVAL", value_name = "DURATION")]
    pub scrub_interval: Option<String>,
    /// How long an interrupted publish can be resumed before its files are deleted [default: 1day]
    #[arg(help_heading = "Saved weights")]
    #[arg(long, env = "TENSORKEEL_ABANDON_AFTER", value_name = "DURATION")]
    pub abandon_after: Option<String>,
}

impl Settings {
    /// Fills the gaps from the file and the defaults, and checks every value.
    pub fn resolve(self) -> Result<Config, ConfigError> {
        let config = self.config.map(|path| check_path("config", path)).transpose()?;
        let file = config.as_deref().map(Self::read).transpose()?.unwrap_or_default();
        // Gives `None` for a setting that is in neither, and returns the error for one that is wrong.
        macro_rules! setting {
            ($name:ident, $expected:literal, $parse:expr) => {
                self.$name
                    .or(file.$name)
                    .map(|text| check(stringify!($name), &text, $expected, $parse))
                    .transpose()?
            };
        }
        macro_rules! path {
            ($name:ident) => {
                self.$name.or(file.$name).map(|path| check_path(stringify!($name), path)).transpose()?
            };
        }

        let machine = Name::new(&machine_name()).expect("a machine's name is short and not empty");
        let name = setting!(name, "1 to 512 bytes of text", |text| Name::new(text).ok());
        let name = name.unwrap_or_else(|| machine.clone());
        let socket = path!(socket).unwrap_or_else(default_socket);
        check("socket", &socket.to_string_lossy(), "a path of 1 to 103 bytes", |path| {
            (1..=MAX_SOCKET_PATH_BYTES).contains(&path.len()).then_some(())
        })?;
        let etcd_endpoints = self.etcd_endpoints.or(file.etcd_endpoints);
        let etcd_endpoints = etcd_endpoints.unwrap_or_else(|| vec!["127.0.0.1:2379".into()]);
        check(
            "etcd_endpoints",
            &etcd_endpoints.join(","),
            "a list such as etcd-0:2379,etcd-1:2379",
            |list| {
                let is_endpoint =
                    |url: &str| is_address(url.trim_start_matches("http://").trim_start_matches("https://"));
                list.split(',').all(is_endpoint).then_some(())
            },
        )?;

        let memory = setting!(memory, "a size of at least 1MiB, such as 300GB", |text| size(text, 1 << 20));
        let http = setting!(http, "an IP address and port, such as 127.0.0.1:7421", parsed);
        let public = setting!(http_public, "true or false", parsed).unwrap_or(false);
        let (certs, token_file) = (path!(http_certs), path!(http_token_file));
        let data_dir = path!(data_dir).unwrap_or_else(|| default_data_dir(&name));
        let cache_disk = CacheDisk {
            capacity_bytes: setting!(cache_disk, "0, or a size of at least 1MiB, such as 14TB", |text| {
                size(text, 0).filter(|&bytes| bytes == 0 || bytes >= 1 << 20)
            })
            .unwrap_or(0),
            dirs: check_dirs(
                self.cache_dirs
                    .or(file.cache_dirs)
                    .unwrap_or_else(|| vec![data_dir.join(CacheDisk::DEFAULT_DIR)]),
            )?,
            bytes_per_s: setting!(
                cache_disk_rate,
                "at least 1KB a second, such as 14GB for bytes or 112Gbit for bits",
                rate
            ),
            key_file: path!(cache_key_file),
            write_budget_bytes_per_s: setting!(
                cache_write_budget,
                "at least 1KB a second, such as 300MB for bytes or 2.4Gbit for bits",
                rate
            ),
        };
        let has_disk = cache_disk.capacity_bytes > 0;
        let has_spares = setting!(spare_copies, "always or never", |text| {
            ["always", "never"].contains(&text).then_some(text == "always")
        });
        let spare_rate =
            setting!(spare_rate, "at least 1KB a second, such as 200MB for bytes or 1.6Gbit for bits", rate)
                .unwrap_or(200_000_000);

        let link_bytes_per_s =
            setting!(link_rate, "at least 1KB a second, such as 12.5GB for bytes or 100Gbit for bits", rate);
        Ok(Config {
            http: http.map(|listen| HttpConfig { listen, public, certs, token_file }),
            otlp_traces_endpoint: setting!(
                otlp_traces_endpoint,
                "a URL such as http://localhost:4318/v1/traces",
                |text| {
                    reqwest::Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"))
                }
            ),
            host: setting!(host, "1 to 512 bytes of text", |text| Name::new(text).ok()).unwrap_or(machine),
            rack: setting!(rack, "1 to 512 bytes of text", |text| Name::new(text).ok()),
            transient: setting!(transient, "true or false", parsed).unwrap_or(false),
            expire_after: setting!(expire_after, "1s to a year, such as 1h", |text| {
                period(text).filter(|it| it.as_secs() > 0)
            })
            .unwrap_or(Duration::from_hours(1)),
            saved_copies: setting!(saved_copies, "a whole number from 2 to 8", |text| {
                text.parse().ok().filter(|copies| (Member::MIN_SAVED_COPIES..=8).contains(copies))
            })
            .unwrap_or(Member::MIN_SAVED_COPIES),
            listen: setting!(listen, "an IP address and port, such as 0.0.0.0:7420", parsed)
                .unwrap_or(SocketAddr::from(([0; 4], 7420))),
            advertise: setting!(advertise, "a host and port, such as gpu-17:7420", |text| {
                is_address(text).then(|| text.to_owned())
            }),
            socket,
            access: Access {
                group: setting!(socket_group, "a group's number, such as 1000", parsed),
                admin_group: setting!(admin_group, "a group's number, such as 1000", parsed),
                admin_own_user: setting!(admin_own_user, "true or false", parsed).unwrap_or(false),
                quota_bytes: setting!(engine_quota, "a size, such as 100GB", |text| size(text, 1)),
            },
            certs: path!(certs),
            etcd_certs: path!(etcd_certs),
            encrypt_payloads: setting!(encrypt_payloads, "true or false", parsed),
            insecure: setting!(insecure, "true or false", parsed).unwrap_or(false),
            data_dir,
            memory_bytes: memory.unwrap_or(DEFAULT_MEMORY_BYTES),
            chunk_size: setting!(chunk_size, "a size from 1B to 32MiB", |text| ChunkSize::new(size(
                text, 1
            )?))
            .unwrap_or(
                ChunkSize::for_memory(memory.unwrap_or(DEFAULT_MEMORY_BYTES)).on_link(link_bytes_per_s),
            ),
            merge_after: setting!(merge_after, "100ms to a year, such as 10min", period)
                .unwrap_or(Duration::from_mins(10)),
            idle_cache_dirs: if has_disk { Vec::new() } else { cache_disk.dirs.clone() },
            cache_disk: has_disk.then_some(cache_disk),
            cache_stripe: setting!(cache_stripe, "1 to 12, plus 0 to 4, such as 3+1 or 6+2", parsed),
            etcd_endpoints,
            etcd_prefix: self
                .etcd_prefix
                .or(file.etcd_prefix)
                .unwrap_or(tensorkeel_catalog::DEFAULT_PREFIX.into()),
            initial_hosts: setting!(initial_hosts, "a whole number of at least 1", |text| {
                text.parse().ok().filter(|&hosts| hosts > 0)
            })
            .unwrap_or(1),
            max_owners: setting!(max_owners, "a whole number of at least 3", |text| {
                text.parse().ok().filter(|&owners| owners >= 3)
            })
            .unwrap_or(tensorkeel_catalog::DEFAULT_MAX_OWNERS),
            lease: setting!(lease, "a duration from 10ms to 1h, such as 300ms", |text| {
                let allowed = Duration::from_millis(10)..=Duration::from_secs(3600);
                humantime::parse_duration(text).ok().filter(|lease| allowed.contains(lease))
            })
            .unwrap_or(Duration::from_millis(300)),
            rails: check_rails(self.rails.or(file.rails).unwrap_or_default())?,
            link_bytes_per_s,
            processors: setting!(processors, "a whole number of at least 1", |text| {
                text.parse().ok().filter(|&count| count > 0)
            })
            .unwrap_or_else(Config::default_processors),
            packing: setting!(packing, "never, auto or always", Packing::parse).unwrap_or_default(),
            rdma: setting!(rdma, "off, auto, or names such as mlx5_0,mlx5_1", devices).flatten(),
            rdma_traffic_class: setting!(rdma_traffic_class, "a whole number from 0 to 255", |text| text
                .parse()
                .ok())
            .unwrap_or(0),
            spare_bytes_per_s: has_spares.unwrap_or(!has_disk).then_some(spare_rate),
            driveless_spare_bytes_per_s: has_spares.unwrap_or(true).then_some(spare_rate),
            forget_lost_after: setting!(forget_lost_after, "100ms to a year, such as 10min", period)
                .unwrap_or(Duration::from_mins(10)),
            allow_faults: setting!(allow_faults, "true or false", parsed).unwrap_or(false),
            release_wait: setting!(release_wait, "100ms to a year, such as 1s", period)
                .unwrap_or(Memory::RELEASE_WAIT),
            upkeep: Upkeep {
                repair_after: setting!(repair_after, "100ms to a year, such as 30s", period)
                    .unwrap_or(Duration::from_secs(30)),
                scrub_interval: setting!(scrub_interval, "100ms to a year, such as 1min", period)
                    .unwrap_or(Duration::from_secs(60)),
                abandon_after: setting!(abandon_after, "100ms to a year, such as 1day", period)
                    .unwrap_or(Duration::from_hours(24)),
            },
            name,
        })
    }

    fn read(path: &Path) -> Result<Self, ConfigError> {
        let error = |reason: String| ConfigError::File { path: path.to_owned(), reason };
        let text = std::fs::read_to_string(path).map_err(|cause| error(cause.to_string()))?;
        toml::from_str(&text).map_err(|cause| match cause.to_string() {
            reason if !reason.contains('@') => error(reason),
            _ => {
                let before = &text.as_bytes()[..cause.span().map_or(0, |span| span.start).min(text.len())];
                let line = before.split(|byte| *byte == b'\n').count();
                error(format!("line {line} is wrong, and is not repeated since it may hold a password"))
            }
        })
    }
}

/// Why a node cannot start with these settings.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// One setting is wrong.
    #[error(
        "{setting} cannot be {value:?}: give {expected} (--{flag}, TENSORKEEL_{variable}, or {setting} in the file)",
        flag = setting.replace('_', "-"),
        variable = setting.to_uppercase()
    )]
    Value {
        /// Its name in the file.
        setting: &'static str,
        /// What was given.
        value: String,
        /// What would do.
        expected: &'static str,
    },
    /// The file cannot be read, or is not a table of known settings.
    #[error("cannot use the settings in {}: {reason}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
}

fn check<T>(
    setting: &'static str,
    value: &str,
    expected: &'static str,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<T, ConfigError> {
    // What comes before an @ may be a password.
    let shown = || value.rsplit_once('@').map_or(value.to_owned(), |(_, rest)| format!("...@{rest}"));
    parse(value).ok_or_else(|| ConfigError::Value { setting, value: shown(), expected })
}

fn check_rails(rails: Vec<String>) -> Result<Vec<SocketAddr>, ConfigError> {
    let address = |text: &String| parsed::<SocketAddr>(text).filter(|it| !it.ip().is_unspecified());
    check(
        "rails",
        &rails.join(","),
        "up to 15 cards' addresses, such as 10.0.1.17:7422,10.0.2.17:7422",
        |_| rails.iter().map(address).collect::<Option<_>>().filter(|_| rails.len() < MAX_RAILS),
    )
}

/// Expands `~`, which no shell does in a file, after `=` or after a comma. A URL would become a folder called `s3:`.
fn check_path(setting: &'static str, path: PathBuf) -> Result<PathBuf, ConfigError> {
    let expected =
        "a path on this machine, such as /nvme0/tensorkeel or ~/tensorkeel, with no URL, ~user or $VARIABLE";
    check(setting, &path.to_string_lossy(), expected, |text| match path.strip_prefix("~") {
        Ok(rest) => env::home_dir().map(|home| home.join(rest)),
        Err(_) => (!text.contains("://") && !text.starts_with(['~', '$', ' '])).then(|| path.clone()),
    })
}

fn check_dirs(dirs: Vec<PathBuf>) -> Result<Vec<PathBuf>, ConfigError> {
    // A space after a comma would make the next path a relative one.
    let dirs = dirs.into_iter().map(|dir| dir.to_str().map_or(dir.clone(), |text| text.trim_start().into()));
    let dirs = dirs.map(|dir| check_path("cache_dirs", dir)).collect::<Result<Vec<_>, _>>()?;
    let is_usable = |(i, dir): (usize, &PathBuf)| !dir.as_os_str().is_empty() && !dirs[..i].contains(dir);
    let are_usable = !dirs.is_empty() && dirs.iter().enumerate().all(is_usable);
    let list = dirs.iter().map(|dir| dir.to_string_lossy()).collect::<Vec<_>>().join(",");
    check("cache_dirs", &list, "different directories, such as /nvme0/cache,/nvme1/cache", |_| {
        are_usable.then_some(dirs)
    })
}

/// Lets the file say `initial_hosts = 3` as well as `initial_hosts = "3"`.
fn text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    Ok(Some(match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    }))
}

fn parsed<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok()
}

fn devices(text: &str) -> Option<Option<Vec<String>>> {
    let is_name =
        |name: &str| !matches!(name, "" | "true" | "false" | "on") && !name.contains(char::is_whitespace);
    match text {
        "off" => Some(None),
        "auto" => Some(Some(Vec::new())),
        _ => text.split(',').all(is_name).then(|| Some(text.split(',').map(String::from).collect())),
    }
}

fn size(text: &str, at_least: u64) -> Option<u64> {
    text.parse::<ByteSize>().ok().map(|size| size.0).filter(|&bytes| bytes >= at_least)
}

fn rate(text: &str) -> Option<u64> {
    parse_rate(text).ok().filter(|&bytes| bytes >= 1000)
}

fn period(text: &str) -> Option<Duration> {
    let allowed = Duration::from_millis(100)..=Duration::from_hours(366 * 24);
    humantime::parse_duration(text).ok().filter(|period| allowed.contains(period))
}

fn is_address(text: &str) -> bool {
    text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', '@']) && port.parse::<u16>().is_ok_and(|port| port > 0)
    })
}

fn default_data_dir(name: &Name) -> PathBuf {
    let home = env::home_dir().filter(|_| !rustix::process::geteuid().is_root());
    home.map_or("/var/lib".into(), |home| home.join(".local/share")).join("tensorkeel").join(name.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_file(text: &str, flags: Settings) -> Result<Config, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        Settings { config: Some(file.path().to_owned()), ..flags }.resolve()
    }

    #[test]
    fn flags_override_the_file_which_overrides_the_defaults() {
        let file = "name = 'gpu-17'\nmemory = '1GB'\ninitial_hosts = 400\nallow_faults = true";
        let flags = Settings { memory: Some("300GB".into()), ..Settings::default() };

        let config = with_file(file, flags).unwrap();

        assert_eq!(config.memory_bytes, 300_000_000_000);
        assert_eq!((config.name.as_str(), config.initial_hosts, config.allow_faults), ("gpu-17", 400, true));
        assert_eq!(config.lease, Duration::from_millis(300));
    }

    #[test]
    fn its_size_alone_turns_the_disk_tier_on() {
        let disk = |file| with_file(file, Settings::default()).unwrap().cache_disk;
        let (capacity_bytes, dirs) = (1 << 30, vec!["/data/cache".into()]);
        let plain = CacheDisk {
            capacity_bytes,
            dirs,
            bytes_per_s: None,
            key_file: None,
            write_budget_bytes_per_s: None,
        };

        assert_eq!([disk("cache_dirs = ['/a']"), disk("cache_disk = 0")], [None, None]);
        let spares = |file| with_file(file, Settings::default()).unwrap().spare_bytes_per_s;
        assert_eq!([spares(""), spares("cache_disk = '1GiB'")], [Some(200_000_000), None]);
        assert_eq!(spares("cache_disk = '1GiB'\nspare_copies = 'always'\nspare_rate = 5000"), Some(5000));
        assert_eq!(disk("data_dir = '/data'\ncache_disk = '1GiB'"), Some(plain));
        assert_eq!(
            disk(
                "cache_disk = '1GiB'\ncache_dirs = ['/a', '/b']\ncache_disk_rate = '7GB/s'\ncache_write_budget = 5000"
            ),
            Some(CacheDisk {
                capacity_bytes,
                dirs: vec!["/a".into(), "/b".into()],
                bytes_per_s: Some(7_000_000_000),
                key_file: None,
                write_budget_bytes_per_s: Some(5000),
            })
        );
    }

    #[test]
    fn bits_and_the_home_directory_are_understood() {
        let file =
            "link_rate = '100Gbit'\ndata_dir = '~/data'\ncache_disk = '1GiB'\ncache_dirs = ['~', ' /b~']";

        let (config, home) = (with_file(file, Settings::default()).unwrap(), env::home_dir().unwrap());

        assert_eq!((config.link_bytes_per_s, config.data_dir), (Some(12_500_000_000), home.join("data")));
        assert_eq!(config.cache_disk.unwrap().dirs, [home, "/b~".into()]);
    }

    #[test]
    fn a_mistake_names_the_setting_and_the_fix() {
        for (file, setting, fix) in [
            ("memory = 'lots'", "TENSORKEEL_MEMORY", "300GB"),
            ("memory = 300", "--memory", "1MiB"),
            ("cache_disk = 300", "--cache-disk", "1MiB"),
            ("cache_dirs = []", "--cache-dirs", "/nvme0/cache"),
            ("cache_dirs = ['/a', '/a/']", "--cache-dirs", "different"),
            ("cache_dirs = ['/a', 's3://bucket/cold']", "s3://bucket/cold", "no URL"),
            ("data_dir = '$HOME/data'", "--data-dir", "~/tensorkeel"),
            ("certs = '~ops/certs'", "--certs", "~user"),
            ("link_rate = '100Gb'", "--link-rate", "100Gbit for bits"),
            ("cache_stripe = '3+5'", "--cache-stripe", "3+1"),
            ("lease = 300", "--lease", "300ms"),
            ("initial_hosts = 0", "--initial-hosts", "at least 1"),
            ("etcd_endpoints = []", "--etcd-endpoints", "etcd-0:2379"),
            ("advertise = 'gpu-17'", "--advertise", "gpu-17:7420"),
            ("memroy = '1GB'", "memroy", "memory"),
        ] {
            let message = with_file(file, Settings::default()).unwrap_err().to_string();
            assert!(message.contains(setting) && message.contains(fix), "{message}");
        }
    }
}
