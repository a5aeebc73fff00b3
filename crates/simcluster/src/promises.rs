//! The load, faults and judge of `tensorkeel check`, on a simulated cluster.
//!
//! Its partitions lose packets here, and half of its kills are losses of power.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use tensorkeel_catalog::Catalog;
use tensorkeel_check::{Cluster, Disks, Memory, Options, judge, run_on};
use tensorkeel_client::Client;
use tensorkeel_cluster::{Disk, LocalCluster};
use tokio::time::{Instant, sleep};

use crate::{DriveFault, LinkFault, Shape, Sim, files};

const FAULTS_FOR: Duration = Duration::from_secs(45);
/// A node gives up a connection or an attempt at one after this long.
const MAX_BACKOFF: Duration = Duration::from_secs(4);
const CALLS_A_SECOND: u32 = 200;

struct Simulated {
    sim: Sim,
    faults: Mutex<Faults>,
    changed_at: Mutex<Instant>,
}

#[derive(Default, PartialEq)]
struct Faults {
    paused: BTreeSet<usize>,
    isolated: BTreeSet<usize>,
    /// Who cannot reach whom.
    cuts: Vec<(Vec<usize>, Vec<usize>)>,
    is_etcd_cut_off: bool,
    is_etcd_down: bool,
}

/// One run, whose kind, load and faults follow from its seed.
pub async fn check() -> Result<()> {
    let memory =
        [Memory::Tight, Memory::Tight, Memory::Roomy, Memory::Roomy, Memory::Snug][random_range(0..5)];
    let kinds = [None, None, Some(Disks::Large), Some(Disks::Large), Some(Disks::Full), Some(Disks::Slow)];
    check_with(memory, kinds[random_range(0..kinds.len())], FAULTS_FOR).await
}

/// One run of that kind, whose faults last for `duration`.
pub async fn check_with(memory: Memory, disks: Option<Disks>, duration: Duration) -> Result<()> {
    let options = Options {
        binary: PathBuf::new(),
        seed: tensorkeel_simkernel::seed(),
        duration,
        rate: CALLS_A_SECOND,
        scale: 1,
        memory,
        disks,
        migrates: true,
        secure: false,
        node_args: Vec::new(),
        keep_files: false,
    };
    eprintln!("memory is {:?}, and disks are {:?}", options.memory, options.disks);
    let wanted = options.shape();
    let mut shape = Shape {
        memory_bytes: wanted.memory_bytes,
        drives: (wanted.disk_bytes > 0).into(),
        disk_bytes: wanted.disk_bytes,
        node_args: wanted.node_args,
        ..Shape::in_memory(wanted.hosts)
    };
    shape.node_args.extend(wanted.disk_bytes_per_s.map(|rate| format!("--cache-disk-rate={rate}")));
    shape.node_args.extend(rand::random_bool(0.3).then(|| "--max-owners=3".into()));
    shape.node_args.push(format!("--merge-after={}ms", random_range(100..2000)));
    eprintln!("{shape:?}");
    let cluster = Simulated {
        sim: Sim::start(shape).await,
        faults: Mutex::default(),
        changed_at: Instant::now().into(),
    };
    let report = judge(&run_on(Box::new(cluster), options).await?);
    println!("{report}");
    report.explanations.first().map_or(Ok(()), |first| bail!("{:?}: {}", first.promise, first.summary))
}

impl Simulated {
    fn change(&self, change: impl FnOnce(&mut Faults)) -> Result<()> {
        let (sim, mut faults) = (&self.sim, self.faults.lock());
        change(&mut faults);
        *self.changed_at.lock() = Instant::now();
        sim.heal();
        faults.isolated.iter().for_each(|&host| sim.isolate(host));
        faults.cuts.iter().for_each(|(from, to)| sim.harm_links(from, to, LinkFault::Cut));
        (0..sim.shape().hosts).filter(|_| faults.is_etcd_cut_off).for_each(|host| sim.cut_off_etcd(host));
        Ok(())
    }

    /// The judge takes a fault to be over when this returns, but TCP may have backed off for as long as it lasted.
    async fn mend(&self, change: impl FnOnce(&mut Faults)) -> Result<()> {
        let lasted = self.changed_at.lock().elapsed();
        self.change(change)?;
        sleep(lasted.min(MAX_BACKOFF)).await;
        Ok(())
    }

    fn snapshot_dir(&self, host: usize) -> PathBuf {
        Path::new("/snapshots").join(self.sim.name(host))
    }
}

#[async_trait(?Send)]
impl Cluster for Simulated {
    fn processes(&self) -> Option<&LocalCluster> {
        None
    }

    fn name(&self, host: usize) -> String {
        self.sim.name(host)
    }

    fn data_dir(&self, host: usize) -> Result<PathBuf> {
        Ok(self.sim.data_dir(host).into())
    }

    fn catalog(&self) -> Result<Catalog> {
        Ok(self.sim.catalog().clone())
    }

    fn ensure_running(&self, host: usize) -> Result<()> {
        ensure!(self.sim.running().contains(&host), "host-{host} has ended");
        Ok(())
    }

    async fn connect(&self, host: usize) -> Result<Client> {
        Ok(self.sim.client(host))
    }

    async fn wait_ready(&self) -> Result<()> {
        let awake = Vec::from_iter(
            self.sim.running().into_iter().filter(|host| !self.faults.lock().paused.contains(host)),
        );
        try_join_all(awake.into_iter().map(|host| self.sim.host_ready(host))).await.map(drop)
    }

    async fn kill(&self, host: usize) -> Result<()> {
        if random_bool(0.5) {
            self.sim.kill(host)
        } else {
            self.sim.lose_power(host)
        }
        Ok(())
    }

    async fn terminate(&self, host: usize) -> Result<()> {
        self.sim.terminate(host).await
    }

    async fn restart(&self, host: usize, disk: Disk) -> Result<()> {
        let (sim, directory) = (&self.sim, self.data_dir(host)?);
        sim.kill(host);
        match disk {
            Disk::Same => {}
            Disk::Empty => files::clear(&directory)?,
            Disk::Old => files::copy(&self.snapshot_dir(host), &directory)?,
        }
        sim.restart(host);
        if self.faults.lock().is_etcd_down {
            Ok(())
        } else if *self.faults.lock() == Faults::default() && sim.running().len() == sim.shape().hosts {
            sim.host_ready(host).await
        } else {
            sim.eventually(async || Ok(sim.client(host).status().await.map(drop)?)).await
        }
    }

    async fn stop(&self) -> Result<()> {
        let running = self.sim.running();
        // A host that was killed has announced no stop, so a node with a last copy must fail.
        let is_due = |text: String| running.len() < self.sim.shape().hosts && text.ends_with("Status(1)");
        for exit in futures::future::join_all(running.iter().map(|&host| self.sim.terminate(host))).await {
            exit.or_else(|error| is_due(error.to_string()).then_some(()).ok_or(error))?;
        }
        self.set_metadata_killed(true).await
    }

    async fn start_again(&self) -> Result<()> {
        self.set_metadata_killed(false).await?;
        (0..self.sim.shape().hosts).for_each(|host| self.sim.restart(host));
        self.sim.ready().await
    }

    fn pause(&self, host: usize) -> Result<()> {
        self.faults.lock().paused.insert(host);
        self.sim.pause(host);
        Ok(())
    }

    async fn resume(&self, host: usize) -> Result<()> {
        self.faults.lock().paused.remove(&host);
        self.sim.resume(host);
        Ok(())
    }

    fn set_clock(&self, host: usize, offset_s: i64) -> Result<()> {
        self.sim.set_clock(host, offset_s);
        Ok(())
    }

    async fn snapshot(&self, host: usize) -> Result<()> {
        Ok(files::copy(&self.data_dir(host)?, &self.snapshot_dir(host))?)
    }

    fn set_full(&self, host: usize, is_full: bool) -> Result<()> {
        self.sim.set_all_drives(host, is_full.then_some(DriveFault::Full));
        Ok(())
    }

    async fn isolate(&self, host: usize) -> Result<()> {
        self.change(|faults| _ = faults.isolated.insert(host))
    }

    async fn rejoin(&self, host: usize) -> Result<()> {
        self.mend(|faults| _ = faults.isolated.remove(&host)).await
    }

    async fn partition(&self, sides: &[Vec<usize>], one_way: bool) -> Result<()> {
        let pairs =
            sides.iter().enumerate().flat_map(|from| sides.iter().enumerate().map(move |to| (from, to)));
        let cut = pairs.filter(|((from, _), (to, _))| from < to || from > to && !one_way);
        self.change(|faults| {
            faults.cuts = cut.map(|((_, from), (_, to))| (from.clone(), to.clone())).collect()
        })
    }

    async fn heal(&self) -> Result<()> {
        self.mend(|it| (it.isolated, it.cuts, it.is_etcd_cut_off) = Default::default()).await
    }

    async fn set_metadata_isolated(&self, is_isolated: bool) -> Result<()> {
        self.change(|faults| faults.is_etcd_cut_off = is_isolated)
    }

    fn set_metadata_paused(&self, is_paused: bool) -> Result<()> {
        self.faults.lock().is_etcd_down = is_paused;
        if is_paused {
            self.sim.etcd().pause()
        } else {
            self.sim.etcd().resume()
        }
        Ok(())
    }

    async fn set_metadata_killed(&self, is_killed: bool) -> Result<()> {
        self.faults.lock().is_etcd_down = is_killed;
        if is_killed {
            self.sim.etcd().kill()
        } else {
            self.sim.restart_etcd()
        }
        Ok(())
    }
}
