//! A simulated cluster, and the faults that befall it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, FromArgMatches};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::{Cache, Client, Error, Name, Namespace};
use tensorkeel_core::SessionId;
use tensorkeel_node::Settings;
use tensorkeel_simkernel::{self as kernel, Drive, DriveFault, Exit, Host, LinkFault, Process};
use tokio::time::{Instant, sleep};

use crate::story::LOG_FILTER;
use crate::traffic::Wiretap;
use crate::{Count, NAMESPACE, Shape, Work, contents, etcd, files};

/// How long anything may take that must happen.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);
const BALLAST_NAMESPACE: &str = "ballast@1/bf16/tp0";

/// Nodes called `host-0`, `host-1` and so on, and their etcd. Faults take effect at once, and are noted in the log.
///
/// A node that ends by itself fails the story. The story's own calls to nodes and to etcd suffer no partition.
pub struct Sim {
    shape: Shape,
    machines: Arc<Mutex<Vec<Machine>>>,
    etcd_host: Host,
    etcd: Mutex<Process>,
    catalog: Catalog,
    sent: Arc<Mutex<BTreeMap<String, Count>>>,
}

struct Machine {
    host: Host,
    /// It has the data directory, apart from the cache.
    system_drive: Drive,
    drives: Vec<Drive>,
    /// Its node's lives, the latest last.
    lives: Vec<Process>,
    /// It has been killed, or told to stop.
    may_end: bool,
    /// Flags that only its node has.
    args: Vec<String>,
    client: Option<Client>,
}

impl Sim {
    /// Starts etcd and the nodes, and returns once every node is ready.
    pub async fn start(shape: Shape) -> Self {
        let etcd_host = Host::add();
        let wiretap = Wiretap::new(etcd_host.address());
        let sim = Self {
            shape,
            machines: Arc::default(),
            etcd_host,
            etcd: Mutex::new(etcd_host.spawn("etcd", etcd::main)),
            catalog: Catalog::connect(&endpoints(etcd_host), DEFAULT_PREFIX, None).expect("they are valid"),
            sent: wiretap.sent.clone(),
        };
        kernel::set_tap(wiretap);
        tokio::spawn(watch_for_crashes(sim.machines.clone()));
        (0..sim.shape.hosts).for_each(|_| _ = sim.add_machine());
        try_join_all((0..sim.shape.hosts).map(|host| sim.connect(host))).await.expect("new nodes answer");
        sim.ready().await.expect("a new cluster gets ready");
        sim
    }

    /// What it was started with.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The hosts that have joined, and whose nodes have not ended. Paused ones are among them.
    pub fn running(&self) -> Vec<usize> {
        let machines = self.machines.lock();
        let is_running = |it: &Machine| it.client.is_some() && it.node().exit().is_none();
        (0..machines.len()).filter(|&host| is_running(&machines[host])).collect()
    }

    /// The name of a host, which is also its node's.
    pub fn name(&self, host: usize) -> String {
        format!("host-{host}")
    }

    /// An engine's connection to a host. It works again after a restart.
    pub fn client(&self, host: usize) -> Client {
        self.machines.lock()[host].client.clone().expect("the host has answered once")
    }

    /// The usual namespace, through a host.
    pub fn cache(&self, host: usize) -> Cache {
        self.client(host).cache(NAMESPACE).expect("it is valid")
    }

    /// An operator's connection to etcd.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// A host's data directory. Its cache's drives are mounted at `cache/0` and so on there.
    pub fn data_dir(&self, host: usize) -> String {
        format!("/host-{host}")
    }

    /// The host that owns a session's shard, as `asked` knows it.
    pub async fn owner_of(&self, session: &str, asked: usize) -> Result<usize> {
        let slot = SessionId { name: Name::new(session)?, namespace: Namespace::new(NAMESPACE)? }.slot();
        let map = self.client(asked).map().await?;
        Ok(map
            .owner_of(slot)
            .context("it has no owner")?
            .name
            .as_str()
            .trim_start_matches("host-")
            .parse()?)
    }

    /// Lets so many seconds pass.
    pub async fn rest(&self, seconds: u64) {
        sleep(Duration::from_secs(seconds)).await;
    }

    /// Repeats `attempt` until it succeeds, for two minutes at most.
    pub async fn eventually<T>(&self, attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        self.within(PATIENCE, attempt).await
    }

    /// Repeats `attempt` until it succeeds, or `limit` has passed.
    pub async fn within<T>(&self, limit: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + limit;
        loop {
            match attempt().await {
                Err(_) if Instant::now() < deadline => sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }

    /// Waits until every running node is ready, and has opened its drives.
    pub async fn ready(&self) -> Result<()> {
        try_join_all(self.running().into_iter().map(|host| self.host_ready(host))).await.map(drop)
    }

    /// Waits until one node is ready, and has opened its drives.
    pub async fn host_ready(&self, host: usize) -> Result<()> {
        self.eventually(async || {
            let status = self.client(host).status().await?;
            status.why_not_ready().map_or(Ok(()), |why| bail!("host-{host} is not ready: {why}"))?;
            let has_drives = self.shape.drives > 0 && self.shape.other_disk_bytes.get(&host) != Some(&0);
            let is_opening = has_drives && status.disk.capacity_bytes == 0 && status.disk.failed_drives == 0;
            ensure!(!is_opening, "host-{host} is opening its drives");
            Ok(())
        })
        .await
    }

    async fn connect(&self, host: usize) -> Result<()> {
        let client =
            self.eventually(async || Ok(Client::connect(format!("/run/host-{host}")).await?)).await?;
        self.machines.lock()[host].client = Some(client);
        Ok(())
    }

    /// Starts one more host, and returns its number once it answers.
    pub async fn add_host(&self) -> Result<usize> {
        let host = self.add_machine();
        eprintln!("host-{host} joins");
        self.connect(host).await.map(|()| host)
    }

    fn add_machine(&self) -> usize {
        let (host, index) = (Host::add(), self.machines.lock().len());
        let directory = self.data_dir(index);
        let system_drive = host.mount(&directory);
        let drives =
            (0..self.shape.drives).map(|drive| host.mount(&format!("{directory}/cache/{drive}"))).collect();
        self.machines.lock().push(Machine {
            host,
            system_drive,
            drives,
            lives: Vec::new(),
            may_end: false,
            args: Vec::new(),
            client: None,
        });
        self.spawn(index);
        index
    }

    fn spawn(&self, index: usize) {
        let (Shape { hosts, memory_bytes, drives, disk_bytes, other_disk_bytes, racks, node_args }, name) =
            (&self.shape, self.name(index));
        let (host, directory) = (self.host(index), self.data_dir(index));
        let mut args = format!(
            "node --name={name} --host={name} --listen={}:7420 --insecure --allow-faults --socket=/run/{name} \
             --admin-own-user --data-dir={directory} --memory={memory_bytes} --initial-hosts={hosts} --etcd-endpoints={}",
            host.address(),
            endpoints(self.etcd_host).join(","),
        );
        if *drives > 0 {
            let disk_bytes = other_disk_bytes.get(&index).unwrap_or(disk_bytes);
            let directories = Vec::from_iter((0..*drives).map(|drive| format!("{directory}/cache/{drive}")));
            args += &format!(" --cache-disk={disk_bytes} --cache-dirs={}", directories.join(","));
        }
        if *racks > 0 {
            args += &format!(" --rack=rack-{}", index % racks);
        }
        let args = args
            .split(' ')
            .map(String::from)
            .chain(node_args.clone())
            .chain(self.machines.lock()[index].args.clone())
            .collect();
        let log_filter = LOG_FILTER.get().expect("a story sets it").clone();
        // Only a stop with a last copy gives 1 here, so that a story which expects that accepts no other error.
        let node = host.spawn(&name, move || {
            if let Err(error) = run_node(args, &log_filter) {
                eprintln!("error: {error:#}");
                let has_last_copy = format!("{error:#}").contains("may have the last copy of");
                kernel::exit(if has_last_copy { 1 } else { 2 });
            }
        });
        let machine = &mut self.machines.lock()[index];
        machine.lives.push(node);
        machine.may_end = false;
    }

    fn host(&self, host: usize) -> Host {
        self.machines.lock()[host].host
    }

    /// The host's node, for a fault that is noted in the log.
    fn strike(&self, host: usize, what: &str, may_end: bool) -> Process {
        eprintln!("host-{host} {what}");
        let machine = &mut self.machines.lock()[host];
        machine.may_end |= may_end;
        machine.node()
    }

    /// Kills a node without warning. Its peers' connections are closed.
    pub fn kill(&self, host: usize) {
        self.strike(host, "is killed", true).kill();
    }

    /// The host falls silent, and loses some of its last writes.
    pub fn lose_power(&self, host: usize) {
        self.strike(host, "loses power", true);
        self.host(host).lose_power();
    }

    /// Sends SIGTERM, and waits until the node has ended well.
    pub async fn terminate(&self, host: usize) -> Result<()> {
        let node = self.strike(host, "is told to stop", true);
        node.terminate();
        let exit = self
            .eventually(async || node.exit().with_context(|| format!("host-{host} does not stop")))
            .await?;
        ensure!(exit == Exit::Status(0), "host-{host} has ended with {exit:?}");
        Ok(())
    }

    /// Starts a node again, after killing it if it runs. It does not wait: see [`Self::ready`].
    pub fn restart(&self, host: usize) {
        self.strike(host, "starts again", true).kill();
        self.spawn(host);
    }

    /// Gives a host's node one more flag, from its next start on.
    pub fn add_arg(&self, host: usize, flag: &str) {
        self.machines.lock()[host].args.push(flag.into());
    }

    /// Waits until a node finds that it is no member any more, and starts it again as `tensorkeel node` does.
    pub async fn rejoin(&self, host: usize) -> Result<()> {
        let node = self.strike(host, "is to find that it has expired", true);
        self.eventually(async || node.exit().with_context(|| format!("host-{host} goes on"))).await?;
        self.restart(host);
        Ok(())
    }

    /// Gives a stopped host empty drives for the cache.
    pub fn wipe_drives(&self, host: usize) -> Result<()> {
        self.strike(host, "gets empty drives", false);
        for directory in (0..self.shape.drives).map(|drive| format!("{}/cache/{drive}", self.data_dir(host)))
        {
            files::clear(directory.as_ref())?;
        }
        Ok(())
    }

    /// As `tensorkeel forget` does, for a node that has ended.
    pub async fn forget(&self, host: usize) -> Result<()> {
        self.strike(host, "is forgotten", false);
        self.eventually(async || {
            if let Some(member) = self.catalog.member(&Name::new(&self.name(host))?).await? {
                ensure!(self.catalog.forget(&member).await?, "it has started again");
            }
            Ok(())
        })
        .await
    }

    /// As `tensorkeel drain` does. It returns once the host says that it may be stopped.
    pub async fn drain(&self, host: usize) -> Result<()> {
        self.strike(host, "is drained", false);
        let (client, name) = (self.client(host), self.name(host));
        self.eventually(async || Ok(client.set_draining(&name, true).await?)).await?;
        self.eventually(async || {
            let remains = client.remains(&name).await?;
            ensure!(remains.is_drained(), "the drain of {name} does not end: {remains:?}");
            Ok(())
        })
        .await
    }

    /// As `tensorkeel drain --undo` does.
    pub async fn undo_drain(&self, host: usize) -> Result<()> {
        self.strike(host, "takes part again", false);
        self.eventually(async || Ok(self.client(host).set_draining(&self.name(host), false).await?)).await
    }

    /// Freezes a node. Its host still acknowledges packets.
    pub fn pause(&self, host: usize) {
        self.strike(host, "is paused", false).pause();
    }

    /// Lets a paused node go on.
    pub fn resume(&self, host: usize) {
        self.strike(host, "is resumed", false).resume();
    }

    /// The node keeps losing its processors, for up to `max_stall` at a time. Zero ends that.
    pub fn starve(&self, host: usize, max_stall: Duration) {
        self.strike(host, &format!("stalls for up to {max_stall:?}"), false).starve(max_stall);
    }

    /// The host's packets wait in one queue, which takes so long for each. Zero ends that.
    pub fn set_packet_time(&self, host: usize, time: Duration) {
        self.strike(host, &format!("takes {time:?} for each packet"), false);
        self.host(host).set_packet_time(time);
    }

    /// Sets what is wrong with one of a host's drives for the cache.
    pub fn set_drive(&self, host: usize, drive: usize, fault: Option<DriveFault>) {
        self.strike(host, &format!("has drive {drive} with {fault:?}"), false);
        self.machines.lock()[host].drives[drive].set_fault(fault);
    }

    /// Sets what is wrong with the drive of a host's data directory, and with those for its cache.
    pub fn set_all_drives(&self, host: usize, fault: Option<DriveFault>) {
        self.strike(host, &format!("has all drives with {fault:?}"), false);
        let machine = &self.machines.lock()[host];
        machine.drives.iter().chain([&machine.system_drive]).for_each(|drive| drive.set_fault(fault));
    }

    /// Puts a host's wall clock so many seconds ahead, or behind.
    pub fn set_clock(&self, host: usize, offset_s: i64) {
        self.host(host).set_clock(offset_s);
    }

    /// Harms what any of `from` sends to any of `to`, until [`Self::heal`].
    pub fn harm_links(&self, from: &[usize], to: &[usize], fault: LinkFault) {
        eprintln!("the way from {from:?} to {to:?} is {fault:?}");
        for (&from, &to) in
            from.iter().flat_map(|from| to.iter().map(move |to| (from, to))).filter(|(a, b)| a != b)
        {
            self.host(from).set_link(self.host(to), Some(fault));
        }
    }

    /// Cuts both ways between two sides. Hosts on neither reach both, and all reach etcd.
    pub fn partition(&self, one: &[usize], other: &[usize]) {
        self.harm_links(one, other, LinkFault::Cut);
        self.harm_links(other, one, LinkFault::Cut);
    }

    /// Cuts a host off from all others and from etcd.
    pub fn isolate(&self, host: usize) {
        let all = Vec::from_iter(0..self.machines.lock().len());
        self.partition(&[host], &all);
        self.cut_off_etcd(host);
    }

    /// Cuts a host off from etcd.
    pub fn cut_off_etcd(&self, host: usize) {
        self.strike(host, "is cut off from etcd", false);
        self.host(host).set_link(self.etcd_host, Some(LinkFault::Cut));
        self.etcd_host.set_link(self.host(host), Some(LinkFault::Cut));
    }

    /// Delays all that etcd sends to a host, until [`Self::heal`].
    pub fn delay_etcd(&self, host: usize, delay: Duration) {
        self.strike(host, &format!("hears etcd {delay:?} late"), false);
        self.etcd_host.set_link(self.host(host), Some(LinkFault::Slow(delay)));
    }

    /// Mends every link.
    pub fn heal(&self) {
        eprintln!("the network is healed");
        kernel::heal_network();
    }

    /// etcd's process, to pause, resume, starve or kill.
    pub fn etcd(&self) -> Process {
        *self.etcd.lock()
    }

    /// Starts etcd again with all its records. It has compacted its history meanwhile.
    pub fn restart_etcd(&self) {
        eprintln!("etcd starts again");
        self.etcd().kill();
        *self.etcd.lock() = self.etcd_host.spawn("etcd", etcd::main);
    }

    /// The numbers of the [`block`](crate::block)s of which some bytes are on a host's drives.
    pub fn blocks_on_drives(&self, host: usize) -> Result<BTreeSet<u64>> {
        Ok(contents::numbers_below(&Path::new(&self.data_dir(host)).join("cache"))?)
    }

    /// Has every running node evict all that it can from memory, by filling that with pinned blocks for a moment.
    pub async fn flush_memory(&self) -> Result<()> {
        eprintln!("memory is flushed");
        let fill = async |host| {
            let cache = self.client(host).cache(BALLAST_NAMESPACE)?;
            let (session, mut _view) = (cache.open(&self.name(host)).await?, None);
            for len in [1 << 20, 64 << 10, 4 << 10, 256] {
                loop {
                    let key = contents::key((host as u64) << 32 | u64::from(session.len()));
                    match session.append(vec![(key, vec![0; len].into())]).await {
                        Err(Error::Full(_)) => break,
                        outcome => outcome?,
                    };
                    _view = Some(session.resolve().await?).filter(|view| view.missed() == 0);
                    ensure!(_view.is_some(), "the ballast was evicted");
                }
            }
            Ok((cache, host, _view))
        };
        let fill = async |host| self.eventually(async || fill(host).await).await;
        for (cache, host, view) in try_join_all(self.running().into_iter().map(fill)).await? {
            drop(view);
            self.eventually(async || Ok(cache.free(&self.name(host)).await?)).await?;
        }
        Ok(())
    }

    /// What the cluster does during `meanwhile`. Commits and writes are those of the nodes that run throughout.
    pub async fn work_during(&self, meanwhile: impl Future<Output = ()>) -> Work {
        let figures = async |hosts: &[usize]| {
            let statuses = join_all(hosts.iter().map(async |&host| self.client(host).status().await)).await;
            Vec::from_iter(
                statuses
                    .into_iter()
                    .map(|it| it.ok().map(|it| (it.directory_requests, it.disk_written_bytes))),
            )
        };
        let wakeups =
            || self.machines.lock().iter().flat_map(|it| &it.lives).map(|life| life.wakeups()).sum::<u64>();
        let hosts = self.running();
        let (before, woken, dialled) = (figures(&hosts).await, wakeups(), kernel::dials());
        self.sent.lock().clear();
        meanwhile.await;
        let (wakeups, dials) = (wakeups() - woken, kernel::dials() - dialled);
        let mut work = Work { sent: self.sent.lock().clone(), wakeups, dials, ..Work::default() };
        for (before, after) in before.into_iter().zip(figures(&hosts).await).filter_map(|(a, b)| a.zip(b)) {
            work.commits += after.0.saturating_sub(before.0);
            work.disk_written_bytes += after.1.saturating_sub(before.1);
        }
        work
    }
}

impl Machine {
    fn node(&self) -> Process {
        *self.lives.last().expect("it has been started")
    }
}

fn endpoints(etcd: Host) -> Vec<String> {
    etcd::PORTS.map(|port| format!("{}:{port}", etcd.address())).into()
}

/// What `tensorkeel node` does, apart from tending the real allocator.
fn run_node(args: Vec<String>, log_filter: &str) -> Result<()> {
    let log = tracing_subscriber::fmt().with_env_filter(log_filter).with_ansi(false).without_time();
    log.with_writer(std::io::stderr).init();
    let matches = Settings::augment_args(clap::Command::new("node")).try_get_matches_from(args)?;
    Ok(tensorkeel_node::run(Settings::from_arg_matches(&matches)?.resolve()?)?)
}

async fn watch_for_crashes(machines: Arc<Mutex<Vec<Machine>>>) {
    loop {
        sleep(POLL).await;
        for (host, machine) in machines.lock().iter().enumerate() {
            let has_aborted = machine.lives.iter().any(|life| life.exit() == Some(Exit::ABORTED));
            if has_aborted || machine.node().exit().is_some() && !machine.may_end {
                eprintln!("host-{host} has ended by itself");
                std::process::abort();
            }
        }
    }
}
