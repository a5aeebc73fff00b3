//! What the load, the faults and the probes share: the cluster, the clock and the record.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use tensorkeel_catalog::Catalog;
use tensorkeel_client::Client;

use super::contents::Size;
use super::scenario::{Disks, Memory};
use super::{Cluster, Options};
use crate::Promise;
use crate::record::{BlockNo, Demand, Expectation, Fault, FaultKind, Host, Micros, Record, SessionNo};

/// With five, a group can lose a member and be refilled while another host is down.
pub(super) const HOSTS: usize = 5;
/// How long a demand may take to be met. It allows for a very busy machine.
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Stage {
    pub(super) cluster: Box<dyn Cluster>,
    pub(super) catalog: Catalog,
    pub(super) clients: Vec<Client>,
    pub(super) record: Mutex<Record>,
    /// Multiplies the lengths of blocks.
    pub(super) scale: u32,
    pub(super) memory: Memory,
    pub(super) disks: Option<Disks>,
    /// The host to which the router sends every turn, if there is one.
    pub(super) favourite: Mutex<Option<Host>>,
    /// Versions that were acknowledged, and that nobody has begun to delete.
    pub(super) saved: Mutex<BTreeSet<u32>>,
    pub(super) sessions: Counter,
    pub(super) versions: Counter,
    blocks: Counter,
    chains: Counter,
    ending: AtomicBool,
    over: AtomicBool,
    /// When the last snapshot of each host ended. It is the end of time during one.
    snapshots: Mutex<[Micros; HOSTS]>,
    began: Instant,
}

/// Gives out numbers, from zero.
#[derive(Default)]
pub(super) struct Counter(AtomicU32);

/// A fault that is being recorded. It ends when this is dropped.
pub(super) struct Injection<'a> {
    stage: &'a Stage,
    index: usize,
}

impl Stage {
    pub(super) async fn new(cluster: Box<dyn Cluster>, options: &Options) -> Result<Self> {
        let &Options { seed, scale, memory, disks, migrates, .. } = options;
        let clients = futures::future::try_join_all((0..HOSTS).map(|host| cluster.connect(host))).await?;
        Ok(Self {
            catalog: cluster.catalog()?,
            cluster,
            clients,
            scale,
            memory,
            disks,
            favourite: Mutex::default(),
            record: Mutex::new(Record { seed, migrates, ..Record::default() }),
            saved: Mutex::default(),
            sessions: Counter::default(),
            versions: Counter::default(),
            blocks: Counter::default(),
            chains: Counter::default(),
            ending: false.into(),
            over: false.into(),
            snapshots: Mutex::default(),
            began: Instant::now(),
        })
    }

    pub(super) fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub(super) fn end_load(&self) {
        self.ending.store(true, Relaxed);
    }

    pub(super) fn is_ending(&self) -> bool {
        self.ending.load(Relaxed)
    }

    /// The last turn has ended.
    pub(super) fn end(&self) {
        self.over.store(true, Relaxed);
    }

    pub(super) fn is_over(&self) -> bool {
        self.over.load(Relaxed)
    }

    /// Copies a host's disk, for which its node is paused.
    pub(super) async fn snapshot(&self, host: Host) -> Result<()> {
        self.snapshots.lock()[host] = Micros::MAX;
        let outcome = self.cluster.snapshot(host).await;
        self.snapshots.lock()[host] = self.now();
        outcome
    }

    pub(super) fn has_paused_for_snapshot(&self, host: Host, since: Micros) -> bool {
        self.snapshots.lock()[host] > since
    }

    pub(super) fn new_session(&self) -> SessionNo {
        SessionNo(self.sessions.next())
    }

    pub(super) fn new_blocks(&self, count: u32) -> Vec<BlockNo> {
        self.new_blocks_of(Size::Usual, count)
    }

    pub(super) fn new_blocks_of(&self, size: Size, count: u32) -> Vec<BlockNo> {
        (0..count).map(|_| size.block(self.blocks.next())).collect()
    }

    /// The number for keys that nobody else puts.
    pub(super) fn new_chain(&self) -> u32 {
        u32::MAX - self.chains.next()
    }

    /// The host of a conversation's next turn.
    pub(super) fn route(&self, last: Host, went_well: bool, rng: &mut impl Rng) -> Host {
        let usual = if went_well && rng.random_ratio(2, 3) { last } else { rng.random_range(0..HOSTS) };
        self.favourite.lock().unwrap_or(usual)
    }

    /// Records a hit that was owed, and is settled now. Tight memory owes none.
    pub(super) fn expect(&self, expected: Expectation) {
        if self.memory != Memory::Tight {
            self.record.lock().expectations.push(Expectation { at: self.now(), ..expected });
        }
    }

    /// Records whether something that had to happen did.
    pub(super) fn demand(&self, promise: Promise, what: impl Into<String>, outcome: Result<()>) -> bool {
        let failure = outcome.err().map(|error| format!("{error:#}"));
        let is_met = failure.is_none();
        self.record.lock().demands.push(Demand { promise, what: what.into(), at: self.now(), failure });
        is_met
    }

    /// Demands that `attempt` succeed before long.
    pub(super) async fn eventually(
        &self,
        promise: Promise,
        what: impl Into<String>,
        attempt: impl AsyncFnMut() -> Result<()>,
    ) -> bool {
        self.within(TIMEOUT, promise, what, attempt).await
    }

    /// Demands that `attempt` succeed within `limit`.
    pub(super) async fn within(
        &self,
        limit: Duration,
        promise: Promise,
        what: impl Into<String>,
        mut attempt: impl AsyncFnMut() -> Result<()>,
    ) -> bool {
        let began = Instant::now();
        loop {
            let outcome = attempt().await;
            if outcome.is_ok() || began.elapsed() > limit {
                return self.demand(promise, what, outcome);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Call this just before injecting a fault.
    pub(super) fn inject(&self, kind: FaultKind, targets: &[usize]) -> Injection<'_> {
        let (start, faults) = (self.now(), &mut self.record.lock().faults);
        faults.push(Fault { kind, targets: targets.to_vec(), start, in_force: start..=start, end: start });
        Injection { stage: self, index: faults.len() - 1 }
    }
}

impl Counter {
    pub(super) fn next(&self) -> u32 {
        self.0.fetch_add(1, Relaxed)
    }

    pub(super) fn given(&self) -> u32 {
        self.0.load(Relaxed)
    }
}

impl Injection<'_> {
    /// The fault is in force for the whole of `meanwhile`.
    pub(super) async fn during<T>(&self, meanwhile: impl Future<Output = T>) -> T {
        let since = self.stage.now();
        let output = meanwhile.await;
        self.stage.record.lock().faults[self.index].in_force = since..=self.stage.now();
        output
    }
}

impl Drop for Injection<'_> {
    fn drop(&mut self) {
        self.stage.record.lock().faults[self.index].end = self.stage.now();
    }
}

pub(super) fn host_of(name: &str) -> Option<Host> {
    name.strip_prefix("host-")?.parse().ok()
}
