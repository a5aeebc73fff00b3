//! What the nodes used in the timed part: their own counters, and CPU and memory from `/proc`.
//!
//! Counters start again with each process, and a paused node cannot be asked. So a node is also read
//! just before a fault hits it, and each reading stands until a later one succeeds.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tensorkeel_client::Client;
use tensorkeel_cluster::{Cores, LocalCluster};
use tensorkeel_core::Name;
use tensorkeel_core::engine::{CallRecord, Cause};

use crate::trace::{Header, Host};

/// Short enough that the timed part starts within a second of the end of set-up.
const STATUS_TIMEOUT: Duration = Duration::from_millis(700);
const ARENA: &str = "/memfd:tensorkeel-arena";

/// Reads the nodes on this machine.
pub(crate) struct Meter(pub(crate) Vec<Gauge>);

/// Reads one host.
pub(crate) struct Gauge {
    host: Host,
    client: Client,
    process: Process,
    cores: Cores,
    /// The latest reading of every process that has run there.
    lives: Mutex<BTreeMap<u32, Counters>>,
}

/// Who knows a node's process.
pub(crate) enum Process {
    Local(Arc<LocalCluster>),
    Listening(PathBuf),
}

/// Something that only grows.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Counter {
    /// The processor time of the control thread, and of the node's other threads.
    ControlUs,
    PayloadUs,
    /// How long the control thread has waited for a processor.
    ControlDelayUs,
    /// The time of the host's processors: all of it, what was used, and what other virtual machines took.
    Ticks,
    BusyTicks,
    StolenTicks,
    SentBytes,
    DiskWrittenBytes,
    DiskReadBytes,
    MetadataRequests,
    Takeovers,
    DirectoryRequests,
    Connections,
    AllMessages,
    Messages(String),
    WaitedUs(Cause),
    /// A bucket of the control thread's lag.
    Lag(usize),
}

/// What is absent is zero.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(Counter, u64)>", into = "Vec<(Counter, u64)>")]
pub(crate) struct Counters(BTreeMap<Counter, u64>);

/// Every host's counters at one moment, summed over its lives.
#[derive(Clone, Default)]
pub(crate) struct Totals {
    hosts: Vec<Counters>,
    replayer_cpu: Duration,
}

/// What was used between the start and the end.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) hosts: Vec<HostUsage>,
    pub(crate) replayer_cpu: Duration,
    /// At the end.
    pub(crate) overhead_bytes: u64,
}

/// The same for one host.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HostUsage {
    pub(crate) host: Host,
    pub(crate) node: Name,
    pub(crate) timed: Counters,
    /// With set-up.
    pub(crate) whole: Counters,
    /// In the second half.
    pub(crate) late: Counters,
    /// Its node's records of the calls of timed turns.
    pub(crate) calls: Vec<CallRecord>,
}

impl Meter {
    /// Reads one node, as far as it can be read within `timeout`.
    pub(crate) async fn read(&self, host: Host, timeout: Duration) {
        join_all(self.0.iter().filter(|gauge| gauge.host == host).map(|gauge| gauge.read(timeout))).await;
    }

    /// What each host has sent in all its lives. Faulty hosts are not asked, and their last reading stands.
    pub(crate) async fn sent_bytes(&self, is_healthy: impl Fn(Host) -> bool) -> Vec<u64> {
        join_all(self.0.iter().filter(|it| is_healthy(it.host)).map(|it| it.read(STATUS_TIMEOUT))).await;
        self.0.iter().map(|gauge| gauge.sum().get(Counter::SentBytes)).collect()
    }

    /// Reads all nodes.
    pub(crate) async fn totals(&self) -> Totals {
        let (replayer_cpu, ticks) = (cpu_time(std::process::id()).unwrap_or_default(), processors_ticks());
        join_all(self.0.iter().map(|gauge| gauge.read(STATUS_TIMEOUT))).await;
        let of = |gauge: &Gauge| {
            Counters::sum(gauge.cores.0.iter().filter_map(|core| ticks.get(core)).chain([&gauge.sum()]))
        };
        Totals { hosts: self.0.iter().map(of).collect(), replayer_cpu }
    }

    /// The first totals are from before set-up. The nodes must still be running, since their memory is measured now.
    pub(crate) async fn usage(&self, [before, start, half, end]: &[Totals; 4]) -> Usage {
        let of = async |(place, gauge): (usize, &Gauge)| {
            let since = |earlier: &Totals| end.hosts[place].since(earlier.hosts.get(place));
            let mut calls = gauge.client.with_timeout(STATUS_TIMEOUT * 4).calls().await.unwrap_or_default();
            calls.retain(|call| call.request_id.is_some());
            let (host, node) = (gauge.host, gauge.client.node());
            let usage =
                HostUsage { host, node, timed: since(start), whole: since(before), late: since(half), calls };
            (usage, gauge.pid().await.and_then(Memory::of))
        };
        let (hosts, memory): (_, Vec<_>) =
            join_all(self.0.iter().enumerate().map(of)).await.into_iter().unzip();
        let memory = || memory.iter().flatten();
        Usage {
            hosts,
            replayer_cpu: end.replayer_cpu.saturating_sub(start.replayer_cpu),
            overhead_bytes: memory().map(|node| node.own_bytes).sum::<u64>()
                + memory().map(|node| node.program_bytes).max().unwrap_or(0),
        }
    }
}

impl Gauge {
    /// A host without `cores` of its own has those of this thread.
    pub(crate) fn new(
        host: Host,
        client: Client,
        process: Process,
        cores: Option<&Cores>,
    ) -> std::io::Result<Self> {
        Ok(Self {
            host,
            client,
            process,
            cores: cores.cloned().map_or_else(Cores::allowed, Ok)?,
            lives: Mutex::default(),
        })
    }

    async fn read(&self, timeout: Duration) {
        let Some(pid) = self.pid().await else { return };
        let note = |counters: Vec<_>| self.lives.lock().entry(pid).or_default().0.extend(counters);
        note(node_times(pid).unwrap_or_default());
        let client = self.client.with_timeout(timeout);
        let Ok((status, timings)) = tokio::try_join!(client.status(), client.timings()) else { return };
        if self.pid().await != Some(pid) {
            return;
        }
        let mut counters = vec![
            (Counter::SentBytes, status.sent_bytes),
            (Counter::DiskWrittenBytes, status.disk_written_bytes),
            (Counter::DiskReadBytes, status.disk_read_bytes),
            (Counter::MetadataRequests, status.metadata_requests),
            (Counter::Takeovers, status.takeovers),
            (Counter::DirectoryRequests, status.directory_requests),
            (Counter::AllMessages, status.sent_messages),
            (Counter::Connections, timings.connections),
        ];
        counters
            .extend(timings.sent_messages.into_iter().map(|(kind, count)| (Counter::Messages(kind), count)));
        counters.extend(timings.waited_us.into_iter().map(|(cause, us)| (Counter::WaitedUs(cause), us)));
        counters.extend((0..).map(Counter::Lag).zip(timings.control_lag.buckets));
        note(counters);
    }

    fn sum(&self) -> Counters {
        Counters::sum(self.lives.lock().values())
    }

    async fn pid(&self) -> Option<u32> {
        match &self.process {
            Process::Local(cluster) => cluster.pid(self.host).ok(),
            Process::Listening(socket) => {
                let stream = tokio::net::UnixStream::connect(socket).await.ok()?;
                stream.peer_cred().ok()?.pid()?.try_into().ok()
            }
        }
    }
}

impl Counters {
    pub(crate) fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for (counter, count) in all.into_iter().flat_map(Self::iter) {
            *sum.0.entry(counter.clone()).or_default() += count;
        }
        sum
    }

    pub(crate) fn get(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }

    /// Those that are not zero.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&Counter, u64)> {
        self.0.iter().map(|(counter, count)| (counter, *count)).filter(|(_, count)| *count > 0)
    }

    fn since(&self, earlier: Option<&Self>) -> Self {
        let before = |counter: &Counter| earlier.map_or(0, |it| it.get(counter.clone()));
        Self(
            self.iter()
                .map(|(counter, count)| (counter.clone(), count.saturating_sub(before(counter))))
                .collect(),
        )
    }
}

impl From<Vec<(Counter, u64)>> for Counters {
    fn from(counters: Vec<(Counter, u64)>) -> Self {
        Self(counters.into_iter().collect())
    }
}

impl From<Counters> for Vec<(Counter, u64)> {
    fn from(counters: Counters) -> Self {
        counters.0.into_iter().collect()
    }
}

impl Totals {
    /// Takes from a `later` reading what hosts go on doing for others after their own last events.
    pub(crate) fn take_transfers(&mut self, later: Self) {
        use Counter::{AllMessages, DiskReadBytes, DiskWrittenBytes, Messages, SentBytes};
        for (own, Counters(mut later)) in self.hosts.iter_mut().zip(later.hosts) {
            later.retain(|it, _| {
                matches!(it, SentBytes | AllMessages | Messages(_) | DiskWrittenBytes | DiskReadBytes)
            });
            own.0.append(&mut later);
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

/// A node's first thread is its control thread.
fn node_times(pid: u32) -> Option<Vec<(Counter, u64)>> {
    let (control, all) = (time_in(&format!("/proc/{pid}/task/{pid}/stat"))?, cpu_time(pid)?);
    let schedule = fs::read_to_string(format!("/proc/{pid}/task/{pid}/schedstat")).unwrap_or_default();
    let delay = Duration::from_nanos(schedule.split(' ').nth(1).and_then(|ns| ns.parse().ok()).unwrap_or(0));
    let times = [
        (Counter::ControlUs, control),
        (Counter::PayloadUs, all.saturating_sub(control)),
        (Counter::ControlDelayUs, delay),
    ];
    Some(times.map(|(counter, time)| (counter, time.as_micros() as u64)).into())
}

/// How each processor has spent its time.
fn processors_ticks() -> BTreeMap<usize, Counters> {
    let of = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ').map(|field| field.parse::<u64>().ok());
        let (core, ticks) = (fields.next()??, fields.take(8).collect::<Option<Vec<_>>>()?);
        let ([_, _, _, idle, on_disk, _, _, stolen], all) =
            (*ticks.first_chunk()?, ticks.iter().sum::<u64>());
        let busy = all - idle - on_disk - stolen;
        Some((
            core as usize,
            vec![(Counter::Ticks, all), (Counter::BusyTicks, busy), (Counter::StolenTicks, stolen)].into(),
        ))
    };
    fs::read_to_string("/proc/stat").unwrap_or_default().lines().filter_map(of).collect()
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
    fn counters_add_up_over_lives_and_count_from_an_earlier_reading() {
        let life =
            |sent, read| Counters::from(vec![(Counter::SentBytes, sent), (Counter::DiskReadBytes, read)]);
        let since = Counters::sum([&life(60, 5), &life(40, 2)]).since(Some(&life(10, 0)));
        assert_eq!(
            [Counter::SentBytes, Counter::DiskReadBytes, Counter::Takeovers].map(|it| since.get(it)),
            [90, 7, 0]
        );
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
