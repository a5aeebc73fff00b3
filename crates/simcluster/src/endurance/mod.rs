//! Rounds of load, one fault within the parity, rest, and an audit against an exact model.
//!
//! The audit requires that every listed block which was written can be read from the drives without any one host,
//! that every key is found, that the drives have come to rest, and that nothing unlisted is on them. Memory and drives
//! are large enough that nothing is evicted from both. It knows only the public client and the drives' bytes.

mod audit;
mod faults;
mod ledger;
mod load;

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use tokio::sync::broadcast;

use crate::{Shape, Sim};
use ledger::Ledger;
use load::Agent;

const AGENTS: usize = 3;
const ROUNDS: usize = 4;
/// Enough for a silent host to be given up, and for its fragments to be made again.
const REPAIR_S: u64 = 75;
const MIN_IDLE: Duration = Duration::from_millis(100);
const MAX_IDLE: Duration = Duration::from_secs(30);

/// What the load, the faults and the audit share.
struct Stage {
    sim: Sim,
    ledger: Ledger,
    /// The host of each call, as it ends. Faults aim at those.
    calls: broadcast::Sender<usize>,
    is_loading: Cell<bool>,
    /// A host and its drive, which nobody replaces before the audit.
    broken: Cell<Option<(usize, usize)>>,
}

/// One run, whose shape, load and faults follow from its seed.
pub async fn endure() -> Result<()> {
    let hosts = *[3, 4, 4, 5, 5, 5, 6, 8].choose(&mut rand::rng()).expect("there are some");
    let racks = if hosts > 5 && random_bool(0.3) { 4 } else { 0 };
    let mut shape =
        Shape { drives: random_range(1..=2), racks, memory_bytes: 4 << 20, ..Shape::with_drives(hosts) };
    // The leases' heartbeats are most of an idle cluster's work, so this makes a run quicker.
    if random_bool(0.6) {
        shape = shape.arg("--lease=2s");
    }
    if hosts > 3 && random_bool(0.4) {
        shape = shape.arg(&format!("--max-owners={}", random_range(3..hosts)));
    }
    // Short ones merge among the calls and faults, and long ones during the rest.
    shape = shape.arg(&format!("--merge-after={}ms", a_while(MIN_IDLE, MAX_IDLE).as_millis()));
    eprintln!("{shape:?}");
    let (sim, calls) = (Sim::start(shape).await, broadcast::Sender::new(1));
    let stage =
        Stage { sim, ledger: Ledger::default(), calls, is_loading: false.into(), broken: None.into() };
    tokio::select! {
        biased;
        outcome = rounds(&stage) => outcome,
        never = stage.ledger.follow(&stage.sim) => never,
    }
}

async fn rounds(stage: &Stage) -> Result<()> {
    let mut agents = Vec::from_iter((0..AGENTS).map(Agent::new));
    let mut merged_bytes = 0;
    for round in 0..ROUNDS {
        eprintln!("round {round}");
        stage.is_loading.set(true);
        let faults = async {
            pause(Duration::from_millis(100), Duration::from_secs(10)).await;
            stage.ledger.is_troubled.set(true);
            faults::episode(stage).await?;
            pause(Duration::from_millis(1), Duration::from_secs(5)).await;
            stage.is_loading.set(false);
            stage.sim.ready().await
        };
        tokio::try_join!(faults, try_join_all(agents.iter_mut().map(|agent| agent.work(stage))))?;
        stage.sim.rest(REPAIR_S).await;
        stage.ledger.is_troubled.set(false);
        for host in stage.sim.running() {
            merged_bytes += stage.sim.client(host).status().await.map_or(0, |it| it.disk.merged_bytes);
        }
        // An audit's own reads may mend what is wrong, so some rounds leave it for the next fault.
        if round + 1 == ROUNDS || stage.broken.get().is_some() || random_bool(0.6) {
            audit::audit(stage, &agents).await.with_context(|| format!("the audit of round {round}"))?;
        }
    }
    ensure!(merged_bytes > 0, "no chunks were merged");
    audit::end_everything(stage, &mut agents).await
}

/// Short ones are as likely as long ones.
fn a_while(least: Duration, most: Duration) -> Duration {
    least.mul_f64(most.div_duration_f64(least).powf(rand::random()))
}

async fn pause(least: Duration, most: Duration) {
    tokio::time::sleep(a_while(least, most)).await;
}

impl Stage {
    fn any_host(&self) -> usize {
        *self.sim.running().choose(&mut rand::rng()).unwrap_or(&0)
    }
}
