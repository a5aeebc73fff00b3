//! Makes a trace's faults happen to the cluster, and tells the router.
//!
//! Faults on one victim may overlap: it recovers when the last of them ends. A fault's time runs from
//! when it has taken hold. It ends when recovery begins, so turns wait for a node that is still starting.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_cluster::{ClusterError, LocalCluster, Members};
use tensorkeel_core::Name;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::contents::NAMESPACE;
use crate::meter::Meter;
use crate::order::Loan;
use crate::stage::Stage;
use crate::trace::{Fault, FaultKind, Host, Target};

/// The most by which reading a node's counters may delay the fault that ends it.
const LAST_READING: Duration = Duration::from_millis(50);

/// How long a host that retires has, from its SIGTERM to its SIGKILL.
const NOTICE: Duration = Duration::from_secs(30);

/// The faults that are under way.
pub(crate) struct Faults {
    stage: Arc<Stage>,
    cluster: Arc<LocalCluster>,
    meter: Arc<Meter>,
    announce_stops: bool,
    conditions: Mutex<HashMap<Victim, Condition>>,
    tasks: Mutex<JoinSet<()>>,
    /// Held from an orderly stop until the node is back, since an operator would wait for that.
    rolling: tokio::sync::Mutex<()>,
    mishaps: Mutex<Vec<String>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Victim {
    Host(Host),
    Metadata,
}

/// The sum of the faults on one victim.
#[derive(Debug, Default)]
struct Condition {
    stops: u32,
    isolations: u32,
    dead: bool,
    wiped: bool,
    replaced: bool,
}

/// What is done to a victim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Change {
    Kill,
    Stop,
    Retire,
    Restart { wipe: bool },
    Replace,
    Pause,
    Resume,
    Isolate,
    Rejoin,
}

impl Faults {
    pub(crate) fn new(
        stage: Arc<Stage>,
        cluster: Arc<LocalCluster>,
        meter: Arc<Meter>,
        announce_stops: bool,
    ) -> Self {
        let (conditions, tasks, rolling, mishaps) = Default::default();
        Self { stage, cluster, meter, announce_stops, conditions, tasks, rolling, mishaps }
    }

    /// Starts `fault`. The replay need not wait for its end, so `unfinished` is dropped once it has hit.
    pub(crate) fn start(self: &Arc<Self>, runtime: &Handle, fault: Fault, unfinished: Loan) {
        let faults = self.clone();
        let run = async move {
            // A replay without one of its faults would be another, easier replay.
            faults.run(fault, unfinished).await.unwrap_or_else(|error| faults.stage.abort(error.into()));
        };
        self.tasks.lock().spawn_on(run, runtime);
    }

    /// Ends no more faults.
    pub(crate) fn stop(&self) {
        self.tasks.lock().abort_all();
    }

    /// What has gone wrong that the trace did not ask for.
    pub(crate) fn incidents(&self) -> Vec<String> {
        let exits = (0..self.cluster.hosts()).filter_map(|host| self.cluster.pid(host).err());
        let crashes = exits.filter(|error| matches!(error, ClusterError::Process { .. }));
        crashes.map(|crash| crash.to_string()).chain(self.mishaps.lock().clone()).collect()
    }

    async fn run(&self, fault: Fault, unfinished: Loan) -> Result<(), ClusterError> {
        let Self { stage, cluster, .. } = self;
        let victim = match fault.target {
            Target::Host(host) => Victim::Host(host),
            Target::OwnerOf(session) => {
                Victim::Host(cluster.owner_of(NAMESPACE, &stage.session_name(session)).await?)
            }
            Target::Metadata => Victim::Metadata,
        };
        let rolling = if fault.kind == FaultKind::Stop { Some(self.rolling.lock().await) } else { None };
        let mut outage = None;
        if let Victim::Host(host) = victim {
            self.meter.read(host, LAST_READING).await;
            let outage = outage.insert(stage.router.hit(host));
            if fault.kind == FaultKind::Retire || self.announce_stops && fault.kind == FaultKind::Stop {
                outage.notice();
            }
        }
        let change = self.conditions.lock().entry(victim).or_default().begin(fault.kind);
        let began = Instant::now();
        self.apply(victim, change).await?;
        drop(unfinished);

        // A retirement has taken hold with its SIGTERM, however long the node then needs.
        let spent = if fault.kind == FaultKind::Retire { began.elapsed() } else { Duration::ZERO };
        match &mut outage {
            Some(outage) => outage.last(fault.lasts.saturating_sub(spent)).await,
            None => sleep(fault.lasts).await,
        }
        let _until_back = outage.filter(|_| rolling.is_some());
        let change = self.conditions.lock().entry(victim).or_default().end(fault.kind);
        if let Err(error) = self.apply(victim, change).await {
            self.mishaps.lock().push(format!("{victim:?} did not recover: {error}"));
        }
        Ok(())
    }

    async fn apply(&self, victim: Victim, change: Option<Change>) -> Result<(), ClusterError> {
        let (cluster, metadata) = (&self.cluster, self.cluster.metadata());
        let Some(change) = change else { return Ok(()) };
        match (victim, change) {
            (Victim::Host(host), Change::Kill) => {
                self.stage.router.end_life(host);
                cluster.kill(host).await
            }
            (Victim::Host(host), Change::Stop) => {
                let stopped = cluster.terminate(host).await;
                self.stage.router.end_life(host);
                stopped
            }
            (Victim::Host(host), Change::Retire) => self.retire(host).await,
            (Victim::Host(host), Change::Replace) => {
                let replaced = cluster.replace(host).await;
                *self.stage.engines[host].node.lock() = Name::new(&cluster.name(host))?;
                replaced
            }
            (Victim::Host(host), Change::Restart { wipe }) => cluster.restart(host, wipe).await,
            (Victim::Host(host), Change::Pause) => cluster.pause(host),
            (Victim::Host(host), Change::Resume) => cluster.resume(host).await,
            (Victim::Host(host), Change::Isolate) => cluster.isolate(host).await,
            (Victim::Host(host), Change::Rejoin) => cluster.rejoin(host).await,
            (Victim::Metadata, Change::Kill | Change::Stop) => metadata.kill(Members::All).await,
            (Victim::Metadata, Change::Restart { wipe }) => metadata.restart(Members::All, wipe).await,
            (Victim::Metadata, Change::Pause) => metadata.pause(Members::All),
            (Victim::Metadata, Change::Resume) => metadata.resume(Members::All),
            (Victim::Metadata, Change::Isolate) => cluster.set_metadata_isolated(true).await,
            (Victim::Metadata, Change::Rejoin) => cluster.set_metadata_isolated(false).await,
            (Victim::Metadata, Change::Retire | Change::Replace) => unreachable!("the trace was checked"),
        }
    }

    async fn retire(&self, host: Host) -> Result<(), ClusterError> {
        let Self { stage, cluster, meter, .. } = self;
        // What the node spends on handing over counts too.
        let read = async {
            loop {
                sleep(LAST_READING).await;
                meter.read(host, LAST_READING).await;
            }
        };
        let mishap = tokio::select! {
            stopped = cluster.terminate(host) => stopped.err().map(|error| error.to_string()),
            _ = timeout(NOTICE, read) => Some(format!("host {host} was killed {NOTICE:?} after its SIGTERM")),
        };
        self.mishaps.lock().extend(mishap);
        stage.router.end_life(host);
        cluster.kill(host).await
    }
}

impl Condition {
    fn begin(&mut self, kind: FaultKind) -> Option<Change> {
        if kind == FaultKind::Isolate {
            self.isolations += 1;
            return (self.isolations == 1).then_some(Change::Isolate);
        }
        self.stops += 1;
        if kind == FaultKind::Pause {
            return (self.stops == 1).then_some(Change::Pause);
        }
        self.wiped |= kind == FaultKind::Wipe;
        self.replaced |= matches!(kind, FaultKind::Replace | FaultKind::Retire);
        let end = match kind {
            FaultKind::Stop => Change::Stop,
            FaultKind::Retire => Change::Retire,
            _ => Change::Kill,
        };
        (!std::mem::replace(&mut self.dead, true)).then_some(end)
    }

    fn end(&mut self, kind: FaultKind) -> Option<Change> {
        if kind == FaultKind::Isolate {
            self.isolations -= 1;
            return (self.isolations == 0).then_some(Change::Rejoin);
        }
        self.stops -= 1;
        (self.stops == 0).then(|| {
            match std::mem::replace(self, Self { isolations: self.isolations, ..Self::default() }) {
                Self { replaced: true, .. } => Change::Replace,
                Self { dead: true, wiped, .. } => Change::Restart { wipe: wiped },
                _ => Change::Resume,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::FaultKind::{Isolate, Kill, Pause, Retire, Wipe};

    #[test]
    fn a_host_that_has_left_for_good_is_replaced_once_whatever_else_befell_it() {
        let mut condition = Condition::default();
        assert_eq!([Retire, Kill].map(|kind| condition.begin(kind)), [Some(Change::Retire), None]);
        assert_eq!([Retire, Kill].map(|kind| condition.end(kind)), [None, Some(Change::Replace)]);

        condition.begin(Kill);
        assert_eq!(condition.end(Kill), Some(Change::Restart { wipe: false }));
    }

    #[test]
    fn a_victim_recovers_when_the_last_of_its_faults_ends() {
        let mut condition = Condition::default();
        let begun = [Pause, Isolate, Wipe, Kill, Isolate].map(|kind| condition.begin(kind));
        assert_eq!(begun, [Some(Change::Pause), Some(Change::Isolate), Some(Change::Kill), None, None]);

        let ended = [Wipe, Isolate, Kill, Pause, Isolate].map(|kind| condition.end(kind));
        assert_eq!(ended, [None, None, None, Some(Change::Restart { wipe: true }), Some(Change::Rejoin)]);

        assert_eq!(
            (condition.begin(Pause), condition.end(Pause)),
            (Some(Change::Pause), Some(Change::Resume))
        );
    }
}
