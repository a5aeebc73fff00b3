//! A cluster on this machine: its nodes, and what can be done to them.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tensorkeel_client::Client;
use tensorkeel_core::engine::Partition;
use tensorkeel_core::{Error, Name, Namespace, SessionId};

use crate::host::{self, Host};
use crate::network::Network;
use crate::sandbox::link_socket;
use crate::{ClusterError, ClusterOptions, Cores, Disk, Members, Metadata, Result, WallClock, locate};

/// How many nodes are talked to at once, which bounds the harness's descriptors and mappings.
const CONCURRENT_HOSTS: usize = 32;

/// Nodes called `host-0`, `host-1` and so on, and their etcd. Dropping it is [`Self::close`].
///
/// It is tied to no thread and no runtime, and may be used from many at once.
pub struct LocalCluster {
    options: ClusterOptions,
    binary: Mutex<PathBuf>,
    hosts: Mutex<Vec<Arc<Host>>>,
    network: Mutex<Network>,
    linked: bool,
    metadata: Metadata,
}

impl LocalCluster {
    /// Starts etcd and the nodes, and returns once every node is ready.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        if options.hosts == 0 {
            return Err(ClusterError::Invalid("a cluster needs at least one host".into()));
        }
        let binary = options.binary.clone().map_or_else(locate::tensorkeel, Ok)?;
        let metadata = Metadata::start(&options).await?;
        let hosts =
            (0..options.hosts).map(|index| Arc::new(Host::new(&metadata.sandbox, index, 0))).collect();
        let mut cluster = Self {
            options,
            binary: binary.into(),
            hosts: Mutex::new(hosts),
            network: Mutex::default(),
            linked: false,
            metadata,
        };
        for (host, &offset_s) in cluster.options.clock_offsets_s.iter().enumerate() {
            cluster.set_clock(host, offset_s)?;
        }
        cluster.start_nodes().await?;
        if let Some(link) = &cluster.options.socket_link {
            // Only a convenience: the caller learns from `socket_link` that it has to name a socket.
            cluster.linked = link_socket(link, &cluster.socket(0)?).unwrap_or(false);
        }
        Ok(cluster)
    }

    /// Kills every process and removes every file, and returns once that is done.
    pub fn close(&self) {
        self.metadata.sandbox.close(|| {
            self.all().iter().for_each(|host| host.process.collect());
            self.metadata.collect();
        });
    }

    /// How many hosts there are, running or not.
    pub fn hosts(&self) -> usize {
        self.hosts.lock().len()
    }

    /// [`ClusterOptions::host_cores`].
    pub fn host_cores(&self) -> &[Cores] {
        &self.options.host_cores
    }

    /// The name of a host, which is also its node's.
    pub fn name(&self, host: usize) -> String {
        self.host(host).map_or_else(|_| host::name(host), |host| host.process.name.clone())
    }

    /// Where engines connect to a host. It stays the same across restarts.
    pub fn socket(&self, host: usize) -> Result<PathBuf> {
        Ok(self.host(host)?.socket.clone())
    }

    /// [`ClusterOptions::socket_link`], if it leads to this cluster.
    pub fn socket_link(&self) -> Option<&Path> {
        self.options.socket_link.as_deref().filter(|_| self.linked)
    }

    /// A host's current process. If that has crashed, the error holds the end of its log.
    pub fn pid(&self, host: usize) -> Result<u32> {
        self.host(host)?.process.pid()
    }

    /// The directory that holds every disk and log.
    pub fn dir(&self) -> &Path {
        self.metadata.sandbox.dir()
    }

    /// A host's disk. Its cache's files are in `cache` there.
    pub fn data_dir(&self, host: usize) -> Result<PathBuf> {
        Ok(self.host(host)?.process.disk.path.clone())
    }

    /// The last lines of a host's log.
    pub fn log(&self, host: usize) -> Result<String> {
        Ok(self.host(host)?.process.log_tail())
    }

    /// The cluster's etcd.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// A new engine's connection to a host.
    pub async fn connect(&self, host: usize) -> Result<Client> {
        Ok(Client::connect(self.socket(host)?).await?)
    }

    /// The host that owns a session's shard, by the newest configuration that a few running nodes know.
    pub async fn owner_of(&self, namespace: &str, session: &str) -> Result<usize> {
        let slot = SessionId { name: Name::new(session)?, namespace: Namespace::new(namespace)? }.slot();
        let running = self.all().into_iter().filter(|host| host.process.should_answer());
        let views = join_all(running.take(8).map(|host| async move {
            let map =
                Client::connect_lightly(&host.socket, host::PROBE_TIMEOUT).await.ok()?.map().await.ok()?;
            let epoch = map.shards.iter().rfind(|config| config.covers(slot))?.token.epoch;
            Some((epoch, host::host_of(&map.owner_of(slot)?.name)?))
        }));
        let newest = views.await.into_iter().flatten().max();
        Ok(newest.ok_or_else(|| Error::Unavailable(format!("no node knows an owner for {session:?}")))?.1)
    }

    /// Waits until every node that is neither killed nor paused is ready as by `/readyz`, and so has opened its drives.
    pub async fn wait_ready(&self) -> Result<()> {
        self.wait_for_shards().await?;
        let has_drives = self.options.disk_bytes > 0;
        let running = self.all().into_iter().filter(|host| has_drives && host.process.should_answer());
        concurrently(
            running.map(|host| async move { host.wait_for_drives(self.options.timeout).await }).collect(),
        )
        .await
    }

    async fn wait_for_shards(&self) -> Result<()> {
        self.impose_network().await?;
        let running = self.all().into_iter().filter(|host| host.process.should_answer());
        // Any node's crash may keep all the others waiting, so it must be seen whoever is being asked.
        let crash = async {
            loop {
                tokio::time::sleep(std::time::Duration::from_millis(250)).await;
                let mut failures = self.all().into_iter().filter_map(|host| host.process.pid().err());
                if let Some(crash) = failures.find(|error| matches!(error, ClusterError::Process { .. })) {
                    return crash;
                }
            }
        };
        let waits: Vec<_> =
            running.map(|host| async move { host.wait_ready(self.options.timeout).await }).collect();
        tokio::select! {
            ready = concurrently(waits) => ready,
            crash = crash => Err(crash),
        }
    }

    /// Kills a node without warning, and returns once it is gone.
    pub async fn kill(&self, host: usize) -> Result<()> {
        self.host(host)?.process.kill().await;
        Ok(())
    }

    /// Stops a node as a service manager would, and returns once it has handed over what it can and is gone.
    pub async fn terminate(&self, host: usize) -> Result<()> {
        self.host(host)?.process.terminate().await
    }

    /// Sends SIGTERM to every node at once, waits until all are gone, and then ends etcd. The disks stay.
    ///
    /// Paused nodes are resumed for it, and partitions end with the nodes. It fails if a node had crashed or
    /// does not end well, and even then everything has stopped.
    pub async fn stop(&self) -> Result<()> {
        let hosts = self.all();
        let started = hosts.iter().map(|host| &host.process).filter(|process| process.is_started());
        let outcomes = join_all(started.map(|process| async {
            process.resume();
            let outcome = process.terminate_within(self.options.timeout).await;
            process.kill().await;
            outcome
        }));
        let outcomes = outcomes.await;
        *self.network.lock() = Network::default();
        // etcd syncs a write before it acknowledges it, so an orderly exit would keep nothing more.
        self.metadata.kill(Members::All).await?;
        outcomes.into_iter().collect()
    }

    /// After [`Self::stop`], starts etcd and every node with their disks, and returns once all are ready.
    pub async fn start_again(&self) -> Result<()> {
        if let Some(host) = self.all().iter().find(|host| host.process.is_started()) {
            return Err(ClusterError::Invalid(format!("{} has not been stopped", host.process.name)));
        }
        self.metadata.restart(Members::All, Disk::Same).await?;
        self.start_nodes().await
    }

    /// Kills a node if it is running, and starts it again with `disk`, which may be given as `wipe: bool`.
    ///
    /// Waits for as much as the faults in force allow: with none, until the node is ready; with some,
    /// until it answers; and not at all while etcd has no quorum. A partition that it was in still holds,
    /// except that an isolated node reaches etcd for as long as it takes to join.
    pub async fn restart(&self, host: usize, disk: impl Into<Disk>) -> Result<()> {
        let (node, disk) = (self.host(host)?, disk.into());
        node.process.disk.check(disk)?;
        node.process.kill().await;
        node.process.disk.swap_for(disk).await?;
        self.spawn(&node).await?;
        self.settle(&node).await
    }

    /// Kills a node for good and deletes its disk. A new machine, such as `host-3-2`, takes its number and its socket.
    ///
    /// Nobody is told that the old one is gone. Waits as [`Self::restart`] does.
    pub async fn replace(&self, host: usize) -> Result<()> {
        let old = self.host(host)?;
        old.process.kill().await;
        old.process.disk.swap_for(Disk::Empty).await?;
        let new = Arc::new(Host::new(&self.metadata.sandbox, host, old.predecessors + 1));
        self.hosts.lock()[host] = new.clone();
        self.admit(&new).await
    }

    /// Has nodes that start from now on run `binary`, as an upgrade would.
    pub fn set_binary(&self, binary: &Path) {
        *self.binary.lock() = binary.to_owned();
    }

    /// Puts a host's wall clock `offset_s` seconds ahead, or behind if that is negative.
    ///
    /// A node that was started before its clock was first set keeps the true time until it restarts. Any other's jumps.
    pub fn set_clock(&self, host: usize, offset_s: i64) -> Result<()> {
        let node = self.host(host)?;
        let clock = &mut *node.clock.lock();
        match clock {
            Some(clock) => clock,
            None => clock.insert(WallClock::new(&self.dir().join(format!("{}.clock", node.process.name)))?),
        }
        .set(offset_s)
    }

    /// Copies a host's disk, for a later [`Disk::Old`]. The node is paused meanwhile.
    pub async fn snapshot(&self, host: usize) -> Result<()> {
        self.host(host)?.process.snapshot().await
    }

    /// Starts one more host, waits as [`Self::restart`] does, and returns its number.
    pub async fn add_host(&self) -> Result<usize> {
        let (index, node) = {
            let mut hosts = self.hosts.lock();
            let node = Arc::new(Host::new(&self.metadata.sandbox, hosts.len(), 0));
            hosts.push(node.clone());
            (hosts.len() - 1, node)
        };
        self.admit(&node).await.map(|()| index)
    }

    /// Stops a node, as a frozen machine would, and returns once it has stopped.
    pub fn pause(&self, host: usize) -> Result<()> {
        self.host(host)?.process.pause()
    }

    /// Lets a paused node go on, and tells it of the partitions that it missed.
    pub async fn resume(&self, host: usize) -> Result<()> {
        self.host(host)?.process.resume();
        self.impose_network().await
    }

    /// Cuts a host off from every other host and from etcd, until [`Self::heal`]. Its engines still reach it.
    pub async fn isolate(&self, host: usize) -> Result<()> {
        self.host(host)?;
        self.network.lock().isolate(host);
        self.impose_network().await
    }

    /// Ends one host's isolation, and no other's.
    pub async fn rejoin(&self, host: usize) -> Result<()> {
        self.network.lock().rejoin(host);
        self.impose_network().await
    }

    /// Cuts every host off from etcd, or ends that.
    pub async fn set_metadata_isolated(&self, isolated: bool) -> Result<()> {
        self.network.lock().metadata_isolated = isolated;
        self.impose_network().await
    }

    /// Keeps hosts on different sides from reaching each other, in place of the last such partition.
    ///
    /// With `one_way`, only what a side sends to the sides after it is lost. Hosts on no side reach all
    /// others, and all reach etcd.
    pub async fn partition(&self, sides: &[Vec<usize>], one_way: bool) -> Result<()> {
        sides.iter().flatten().try_for_each(|&host| self.host(host).map(drop))?;
        self.network.lock().split(sides, one_way)?;
        self.impose_network().await
    }

    /// Ends every isolation and partition.
    pub async fn heal(&self) -> Result<()> {
        *self.network.lock() = Network::default();
        self.impose_network().await
    }

    async fn admit(&self, newcomer: &Host) -> Result<()> {
        // The isolated must shun the newcomer before it can speak.
        self.impose_network().await?;
        self.spawn(newcomer).await?;
        self.settle(newcomer).await
    }

    async fn start_nodes(&self) -> Result<()> {
        for host in self.all() {
            self.spawn(&host).await?;
        }
        self.wait_for_shards().await
    }

    async fn impose_network(&self) -> Result<()> {
        let hosts = self.all();
        // Without etcd, a node that has yet to join cannot be told. Its peers enforce the cut for it.
        let can_listen = |host: &Host| self.metadata.has_quorum() || host.joined.load(Ordering::Relaxed);
        let tellings = hosts.iter().enumerate().filter(|(_, host)| can_listen(host)).map(|(index, host)| {
            let wanted = move || {
                let network = self.network.lock();
                // A thousand hosts that join at once would otherwise each list a thousand, a thousand times.
                if network.is_whole() {
                    return Partition::default();
                }
                network.partition_for(index, &Vec::from_iter(self.all().iter().map(|host| host.key())))
            };
            host.impose(wanted, self.options.timeout)
        });
        concurrently(tellings.collect()).await
    }

    async fn settle(&self, node: &Host) -> Result<()> {
        if !self.metadata.has_quorum() {
            return Ok(());
        }
        self.impose_network().await?;
        if self.network.lock().is_whole() && self.all().iter().all(|host| host.process.should_answer()) {
            node.wait_ready(self.options.timeout).await
        } else {
            node.connect(self.options.timeout).await.map(drop)
        }
    }

    async fn spawn(&self, host: &Host) -> Result<()> {
        let (name, options) = (&host.process.name, &self.options);
        let own = |labels: &[String]| labels.get(host.index).cloned();
        let label = &own(&options.host_labels).unwrap_or_else(|| name.clone());
        let mut command = Command::new(&*self.binary.lock());
        command.args(["node", "--name", name, "--host", label, "--listen=127.0.0.1:0", "--allow-faults"]);
        // In the environment, so that `node_args` can override it and an earlier release can run.
        command.env("TENSORKEEL_ADMIN_OWN_USER", "true");
        command.arg("--socket").arg(&host.socket).arg("--data-dir").arg(&host.process.disk.path);
        command.args(own(&options.racks).map(|rack| format!("--rack={rack}")));
        command.arg(format!("--memory={}", options.memory_bytes));
        command.arg(format!("--initial-hosts={}", options.failure_domains()));
        command.arg(format!("--etcd-endpoints={}", self.metadata.endpoints().join(",")));
        command.args(options.lease.map(|lease| format!("--lease={}us", lease.as_micros())));
        command.args(options.link_bytes_per_s.map(|rate| format!("--link-rate={rate}")));
        command.args((options.disk_bytes > 0).then(|| format!("--cache-disk={}", options.disk_bytes)));
        command.args(options.disk_bytes_per_s.map(|rate| format!("--cache-disk-rate={rate}")));
        command.args(options.write_budget_bytes_per_s.map(|rate| format!("--cache-write-budget={rate}")));
        if let Some(certificates) = &self.metadata.certificates {
            certificates.give_to_node(name, &mut command)?;
        }
        command.args(options.http.iter().filter(|_| host.index == 0).map(|at| format!("--http={at}")));
        if let Some(cores) = options.host_cores.get(host.index).cloned() {
            command.arg(format!("--processors={}", cores.0.len()));
            // SAFETY: the closure makes one system call, and neither allocates nor locks.
            unsafe { command.pre_exec(move || cores.confine()) };
        }
        command.args(&options.node_args).envs(options.node_env.iter().cloned());
        host.clock.lock().iter().for_each(|clock| clock.govern(&mut command));
        // These would be meant for this machine's production node.
        for setting in [
            "CONFIG",
            "ADVERTISE",
            "RACK",
            "ETCD_PREFIX",
            "LINK_RATE",
            "RAILS",
            "CACHE_DISK",
            "CACHE_DIRS",
            "CACHE_DISK_RATE",
            "CACHE_WRITE_BUDGET",
            "HTTP",
            "HTTP_CERTS",
            "HTTP_TOKEN_FILE",
            "CERTS",
            "ETCD_CERTS",
            "ENCRYPT_PAYLOADS",
        ] {
            command.env_remove(format!("TENSORKEEL_{setting}"));
        }

        let mut imposed = host.partition.lock().await;
        *imposed = Some(Partition::default());
        host.joined.store(false, Ordering::Relaxed);
        host.process.spawn(command)?;
        if options.host_cores.is_empty()
            && std::thread::available_parallelism().is_ok_and(|cores| options.hosts > cores.get())
        {
            host.process.never_preempt();
        }
        Ok(())
    }

    fn host(&self, index: usize) -> Result<Arc<Host>> {
        let hosts = self.hosts.lock();
        let missing = || ClusterError::Invalid(format!("there is no host {index} among {}", hosts.len()));
        hosts.get(index).cloned().ok_or_else(missing)
    }

    fn all(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().clone()
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.close();
    }
}

async fn concurrently(work: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    stream::iter(work).buffer_unordered(CONCURRENT_HOSTS).try_collect().await
}
