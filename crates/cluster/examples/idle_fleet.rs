//! What an idle fleet costs: to start, at rest, for one join, and for the deaths of an owner and of the last to join.
//!
//!     cargo run --release --example idle_fleet -- BINARY HOSTS MAX_OWNERS DISK_MIB

use std::error::Error;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tokio::time::sleep;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const WINDOW: Duration = Duration::from_secs(6);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [binary, hosts, max_owners, disk_mib] =
        <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1)))
            .map_err(|_| "it takes four arguments")?;
    let options = ClusterOptions {
        hosts: hosts.parse()?,
        memory_bytes: 4 << 20,
        disk_bytes: disk_mib.parse::<u64>()? << 20,
        binary: Some(binary.into()),
        node_args: vec![format!("--max-owners={max_owners}")],
        timeout: Duration::from_secs(90),
        ..ClusterOptions::default()
    };
    let began = Instant::now();
    let cluster = LocalCluster::start(options).await?;
    print!("{hosts} hosts, {max_owners} owners: ready in {:.1?}", began.elapsed());
    sleep(2 * WINDOW).await;
    let mut before = Counters::read(&cluster)?;
    println!(", {}", before.since(&Counters::default(), 0.0));

    let mut step = async || -> Result<_> {
        sleep(WINDOW).await;
        let now = Counters::read(&cluster)?;
        Ok((std::mem::replace(&mut before, now.clone()), now))
    };
    let (first, second) = step().await?;
    let idle_per_s = second.cpu_s_since(&first) / (second.at - first.at).as_secs_f64();
    let descriptors =
        |host| Some(fs::read_dir(format!("/proc/{}/fd", cluster.pid(host).ok()?)).ok()?.count());
    let mut descriptors = Vec::from_iter((0..cluster.hosts()).filter_map(descriptors));
    descriptors.sort_unstable();
    let (median, most) = (descriptors[descriptors.len() / 2], descriptors[descriptors.len() - 1]);
    println!(
        "  idle {:.2} ms/s a node, descriptors {median} (most {most})",
        1e3 * idle_per_s / cluster.hosts() as f64
    );

    let (owner, newcomer) = (cluster.owner_of("any", "any").await?, cluster.add_host().await?);
    for (what, victim) in [("join", None), ("its death", Some(newcomer)), ("an owner's", Some(owner))] {
        if let Some(victim) = victim {
            cluster.kill(victim).await?;
        }
        let (first, second) = step().await?;
        println!("  {what}: {}", second.since(&first, idle_per_s));
    }
    Ok(())
}

/// What the nodes and etcd have done so far.
#[derive(Clone)]
struct Counters {
    at: Instant,
    /// Of each host that runs.
    cpu_s: Vec<Option<f64>>,
    watch_events: f64,
    writes: f64,
}

impl Default for Counters {
    fn default() -> Self {
        Self { at: Instant::now(), cpu_s: Vec::new(), watch_events: 0.0, writes: 0.0 }
    }
}

impl Counters {
    fn read(cluster: &LocalCluster) -> Result<Self> {
        let cpu_s = (0..cluster.hosts()).map(|host| cpu_s(cluster.pid(host).ok()?)).collect();
        let mut counters = Self { cpu_s, ..Self::default() };
        for endpoint in cluster.metadata().endpoints() {
            let (mut stream, mut page) =
                (TcpStream::connect(endpoint.trim_start_matches("http://"))?, String::new());
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            stream.read_to_string(&mut page)?;
            let metric =
                |name| page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
            counters.watch_events +=
                metric("etcd_debugging_mvcc_events_total").ok_or("no count of events")?;
            counters.writes = metric("etcd_server_proposals_committed_total").ok_or("no count of writes")?;
        }
        Ok(counters)
    }

    fn cpu_s_since(&self, earlier: &Self) -> f64 {
        let before = |host: usize| earlier.cpu_s.get(host).copied().flatten().unwrap_or(0.0);
        self.cpu_s.iter().enumerate().filter_map(|(host, now)| Some((*now)? - before(host))).sum()
    }

    fn since(&self, earlier: &Self, idle_per_s: f64) -> String {
        let cpu_s = self.cpu_s_since(earlier) - idle_per_s * (self.at - earlier.at).as_secs_f64();
        let (events, writes) = (self.watch_events - earlier.watch_events, self.writes - earlier.writes);
        format!("{cpu_s:.2} CPU-s, {events} events, {writes} writes")
    }
}

/// By the process's own clock, since ticks of 10 ms are too coarse for an idle node.
fn cpu_s(pid: u32) -> Option<f64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only the value that it is lent.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid as i32, &raw mut clock) == 0
            && libc::clock_gettime(clock, &raw mut time) == 0
    };
    is_read.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}
