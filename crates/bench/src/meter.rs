//! What the nodes used in the timed part: their own counters, and CPU and memory from `/proc`.
//!
//! Counters start again with each process, and a paused node cannot be asked. So a node is also read
//! just before a fault hits it, and each reading stands until a later one succeeds.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tensorkeel_client::{Client, NodeStatus};
use tensorkeel_cluster::LocalCluster;

use crate::stage::Stage;
use crate::trace::{Header, Host};

/// Short enough that the timed part starts within a second of the end of set-up.
const STATUS_TIMEOUT: Duration = Duration::from_millis(700);
const ARENA: &str = "/memfd:tensorkeel-arena";

/// The latest reading of every process that has run on each host.
pub(crate) struct Meter(Vec<Mutex<BTreeMap<u32, Reading>>>);

#[derive(Default)]
struct Reading {
    cpu: Duration,
    payload_cpu: Duration,
    status: NodeStatus,
}

/// Every host's counters at one moment, summed over its lives.
#[derive(Clone, Default)]
pub(crate) struct Totals {
    cpu: Duration,
    payload_cpu: Duration,
    sent_messages: u64,
    replayer_cpu: Duration,
    sent_bytes: u64,
    disk_written_bytes: u64,
    disk_read_bytes: u64,
    metadata_requests: u64,
    takeovers: u64,
    directory_requests: Vec<u64>,
}

/// What was used between the start and the end.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) cpu: Duration,
    /// The part of that which was not on the control threads.
    pub(crate) payload_cpu: Duration,
    pub(crate) sent_messages: u64,
    pub(crate) replayer_cpu: Duration,
    pub(crate) sent_bytes: u64,
    pub(crate) metadata_requests: u64,
    pub(crate) takeovers: u64,
    /// These two include set-up.
    pub(crate) disk_written_bytes: u64,
    pub(crate) disk_read_bytes: u64,
    /// For each host, in the second half.
    pub(crate) late_directory_requests: Vec<u64>,
    /// At the end.
    pub(crate) overhead_bytes: u64,
}

impl Meter {
    pub(crate) fn new(hosts: usize) -> Self {
        Self((0..hosts).map(|_| Mutex::default()).collect())
    }

    /// Reads one node, as far as it can be read within `timeout`.
    pub(crate) async fn read(&self, stage: &Stage, cluster: &LocalCluster, host: Host, timeout: Duration) {
        let Ok(pid) = cluster.pid(host) else { return };
        if let Some((cpu, payload_cpu)) = node_times(pid) {
            let mut lives = self.0[host].lock();
            let life = lives.entry(pid).or_default();
            (life.cpu, life.payload_cpu) = (cpu, payload_cpu);
        }
        if let Ok(status) = stage.engines[host].client.with_timeout(timeout).status().await
            && cluster.pid(host).is_ok_and(|now| now == pid)
        {
            self.0[host].lock().entry(pid).or_default().status = status;
        }
    }

    /// What each host has sent in all its lives. Faulty hosts are not asked, and their last reading stands.
    pub(crate) async fn sent_bytes(&self, stage: &Stage, cluster: &LocalCluster) -> Vec<u64> {
        let healthy = (0..self.0.len()).filter(|&host| stage.router.is_healthy(host));
        join_all(healthy.map(|host| self.read(stage, cluster, host, STATUS_TIMEOUT))).await;
        self.0.iter().map(|lives| lives.lock().values().map(|life| life.status.sent_bytes).sum()).collect()
    }

    /// Reads all nodes.
    pub(crate) async fn totals(&self, stage: &Stage, cluster: &LocalCluster) -> Totals {
        let replayer_cpu = cpu_time(std::process::id()).unwrap_or_default();
        join_all((0..self.0.len()).map(|host| self.read(stage, cluster, host, STATUS_TIMEOUT))).await;
        let each = |counter: fn(&NodeStatus) -> u64| {
            self.0
                .iter()
                .map(move |lives| lives.lock().values().map(|life| counter(&life.status)).sum::<u64>())
        };
        let time = |time: fn(&Reading) -> Duration| {
            self.0.iter().map(|lives| lives.lock().values().map(time).sum::<Duration>()).sum()
        };
        Totals {
            cpu: time(|life| life.cpu),
            payload_cpu: time(|life| life.payload_cpu),
            sent_messages: each(|status| status.sent_messages).sum(),
            replayer_cpu,
            sent_bytes: each(|status| status.sent_bytes).sum(),
            disk_written_bytes: each(|status| status.disk_written_bytes).sum(),
            disk_read_bytes: each(|status| status.disk_read_bytes).sum(),
            metadata_requests: each(|status| status.metadata_requests).sum(),
            takeovers: each(|status| status.takeovers).sum(),
            directory_requests: each(|status| status.directory_requests).collect(),
        }
    }
}

impl Totals {
    /// A new reading of the one node at `socket`. What cannot be read stays as it was.
    pub(crate) async fn again(&self, client: &Client, socket: &Path) -> Self {
        let (cpu, payload_cpu) =
            Self::pid(socket).await.and_then(node_times).unwrap_or((self.cpu, self.payload_cpu));
        let mut totals = Self {
            cpu,
            payload_cpu,
            replayer_cpu: cpu_time(std::process::id()).unwrap_or_default(),
            ..self.clone()
        };
        if let Ok(status) = client.with_timeout(STATUS_TIMEOUT).status().await {
            totals.sent_messages = status.sent_messages;
            (totals.sent_bytes, totals.metadata_requests) = (status.sent_bytes, status.metadata_requests);
            (totals.disk_written_bytes, totals.disk_read_bytes) =
                (status.disk_written_bytes, status.disk_read_bytes);
            (totals.takeovers, totals.directory_requests) =
                (status.takeovers, vec![status.directory_requests]);
        }
        totals
    }

    /// Takes from a `later` reading what a host goes on doing for others after its own last event.
    pub(crate) fn take_transfers(&mut self, later: &Self) {
        (self.sent_bytes, self.sent_messages) = (later.sent_bytes, later.sent_messages);
        (self.disk_written_bytes, self.disk_read_bytes) = (later.disk_written_bytes, later.disk_read_bytes);
    }

    /// The process that listens at `socket`.
    pub(crate) async fn pid(socket: &Path) -> Option<u32> {
        let stream = tokio::net::UnixStream::connect(socket).await.ok()?;
        stream.peer_cred().ok()?.pid()?.try_into().ok()
    }
}

impl Usage {
    /// Adds what another machine used.
    pub(crate) fn absorb(&mut self, other: &Self) {
        self.cpu += other.cpu;
        self.payload_cpu += other.payload_cpu;
        self.sent_messages += other.sent_messages;
        self.replayer_cpu += other.replayer_cpu;
        self.sent_bytes += other.sent_bytes;
        self.disk_written_bytes += other.disk_written_bytes;
        self.disk_read_bytes += other.disk_read_bytes;
        self.metadata_requests += other.metadata_requests;
        self.takeovers += other.takeovers;
        self.late_directory_requests.extend(&other.late_directory_requests);
        self.overhead_bytes += other.overhead_bytes;
    }

    /// `before` is from before set-up. The nodes must still be running, since their memory is measured now.
    pub(crate) fn new([before, start, half, end]: [Totals; 4], pids: impl IntoIterator<Item = u32>) -> Self {
        let late = end.directory_requests.iter().zip(&half.directory_requests);
        let memory: Vec<_> = pids.into_iter().filter_map(Memory::of).collect();
        Self {
            cpu: end.cpu.saturating_sub(start.cpu),
            payload_cpu: end.payload_cpu.saturating_sub(start.payload_cpu),
            sent_messages: end.sent_messages.saturating_sub(start.sent_messages),
            replayer_cpu: end.replayer_cpu.saturating_sub(start.replayer_cpu),
            sent_bytes: end.sent_bytes.saturating_sub(start.sent_bytes),
            disk_written_bytes: end.disk_written_bytes.saturating_sub(before.disk_written_bytes),
            disk_read_bytes: end.disk_read_bytes.saturating_sub(before.disk_read_bytes),
            metadata_requests: end.metadata_requests.saturating_sub(start.metadata_requests),
            takeovers: end.takeovers.saturating_sub(start.takeovers),
            late_directory_requests: late.map(|(end, half)| end.saturating_sub(*half)).collect(),
            overhead_bytes: memory.iter().map(|node| node.own_bytes).sum::<u64>()
                + memory.iter().map(|node| node.program_bytes).max().unwrap_or(0),
        }
    }
}

/// An incident for each host whose cache's files take more than the trace allows.
pub(crate) fn overfull_disks(header: &Header, cluster: &LocalCluster) -> Vec<String> {
    let allowed = header.host_disk_bytes.unwrap_or(0);
    let check = |host| {
        let bytes = file_bytes(&cluster.data_dir(host).ok()?.join("cache"));
        (bytes > allowed).then(|| format!("host {host} has {bytes} bytes of cache on a disk of {allowed}"))
    };
    (0..cluster.hosts()).filter_map(check).collect()
}

/// What the files under `dir` hold, without their holes.
fn file_bytes(dir: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| {
        let file = entry.metadata().ok()?;
        Some(if file.is_dir() { file_bytes(&entry.path()) } else { file.len().min(file.blocks() * 512) })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(bytes).sum()
}

/// A node's memory outside its arena.
struct Memory {
    /// Heap, stacks, page tables, and shared files such as the index.
    own_bytes: u64,
    /// The binary and its libraries, of which the machine holds one copy for all nodes.
    program_bytes: u64,
}

impl Memory {
    fn of(pid: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let bytes = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field));
            line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) << 10
        };
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
        let shared_files = descriptors.filter_map(|descriptor| {
            let target = fs::read_link(descriptor.path()).ok()?;
            target.to_str().filter(|name| name.starts_with("/memfd:") && !name.starts_with(ARENA))?;
            fs::metadata(descriptor.path()).ok().map(|file| (file.ino(), file.blocks() * 512))
        });
        let shared_bytes: u64 = shared_files.collect::<BTreeMap<_, _>>().values().sum();
        let own_bytes = bytes("RssAnon:") + bytes("VmSwap:") + bytes("VmPTE:") + shared_bytes;
        Some(Self { own_bytes, program_bytes: bytes("RssFile:") })
    }
}

/// A node's processor time, and the part of it that was not on its first thread, which is the control thread.
fn node_times(pid: u32) -> Option<(Duration, Duration)> {
    let (control, all) = (time_in(&format!("/proc/{pid}/task/{pid}/stat"))?, cpu_time(pid)?);
    Some((all, all.saturating_sub(control)))
}

/// The user and system time of all of a process's threads, those that have ended too.
fn cpu_time(pid: u32) -> Option<Duration> {
    time_in(&format!("/proc/{pid}/stat"))
}

fn time_in(stat: &str) -> Option<Duration> {
    let stat = fs::read_to_string(stat).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn disks_count_from_before_set_up_and_traffic_from_after_it() {
        let totals =
            |n| Totals { sent_bytes: n, disk_written_bytes: n, disk_read_bytes: 2 * n, ..Totals::default() };
        let usage = Usage::new([1, 10, 50, 100].map(totals), []);
        assert_eq!((usage.sent_bytes, usage.disk_written_bytes, usage.disk_read_bytes), (90, 99, 198));
    }

    #[test]
    fn the_index_counts_as_overhead_and_the_arena_does_not() {
        let fill = |name| {
            let mut file = fs::File::from(memfd_create(name, MemfdFlags::CLOEXEC).unwrap());
            file.write_all(&vec![1; 8 << 20]).unwrap();
            file
        };
        // A process that does nothing, so that its other memory stays small.
        let (mut idle, (mut ours, its)) = (std::process::Command::new("sh"), UnixStream::pair().unwrap());
        idle.args(["-c", "echo >&0; read line"]).stdin(OwnedFd::from(its));
        let mut idle =
            idle.stdout(fill("tensorkeel-arena")).stderr(fill("tensorkeel-index")).spawn().unwrap();
        // Until it runs, it may still have our descriptors, and so the index twice.
        ours.read_exact(&mut [0]).unwrap();
        let memory = Memory::of(idle.id());
        idle.kill().and_then(|()| idle.wait()).unwrap();

        assert!((8 << 20..12 << 20).contains(&memory.unwrap().own_bytes));
    }
}
