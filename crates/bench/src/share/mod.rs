//! Replays one host's share of a trace against a node that is already running.
//!
//! Every machine is given the same trace and salt, from which it works out its own steps and what each answer
//! must be. Faults are made from outside; the trace's fault events only redirect turns. `bench/README.md` says
//! where this departs from a replay on one machine.

mod engine;
mod part;
mod relay;
mod script;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_client::{Client, FetchLimit};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;

use self::engine::Engine;
pub use self::part::Part;
use self::relay::{Relay, Topic};
use self::script::{Script, Step};
use crate::contents::Contents;
use crate::contents::NAMESPACE;
use crate::meter::{Totals, Usage};
use crate::order::Loans;
use crate::pace::pace;
use crate::record::{Recorder, TIMEOUT, Timing};
use crate::verify::Checker;
use crate::{BenchError, Trace, Verify};

/// How many of a host's set-up events are under way at once.
const SETUP_AT_ONCE: usize = 4;
/// How long the others are waited for at the start.
const SETUP_TIMEOUT: Duration = Duration::from_secs(600);
/// From the end of the last host's set-up to the start, so that all hear of it in time.
const NOTICE: Duration = Duration::from_secs(1);
/// How long a host that has finished keeps trying to reach others, which may be gone.
const FAREWELL: Duration = Duration::from_secs(2);

/// One host's place in a replay on many machines.
#[derive(Debug)]
pub struct Share {
    /// Its number in the trace.
    pub host: usize,
    /// Its node's socket.
    pub socket: PathBuf,
    /// Where every host's replayer listens, as `HOST:PORT`, in the order of the trace.
    pub peers: Vec<String>,
    /// The nodes' names in the same order, for moves.
    pub names: Vec<String>,
    /// Where this one listens.
    pub listener: TcpListener,
    /// The same on all hosts, and new for each replay.
    pub salt: u64,
    /// When the timed part begins. By default, a second after all hosts have set up.
    pub start: Option<SystemTime>,
    /// How much of each answer is compared.
    pub verify: Verify,
    /// Does not tell the layer which key a request's new ones follow.
    pub withhold_after: bool,
    /// What the engine says that a fetch is worth.
    pub fetch_limit: Option<FetchLimit>,
}

impl Share {
    /// Runs the set-up and the timed part. Turns run on the caller's runtime.
    pub async fn replay(self, trace: &Trace) -> Result<Part, BenchError> {
        let Self { host, socket, peers, names, listener, salt, start, verify, withhold_after, fetch_limit } =
            self;
        let (header, duration) = (trace.header.clone(), trace.duration());
        if peers.len() != header.hosts || names.len() != header.hosts || host >= header.hosts {
            return Err(BenchError::Share(format!("the trace has hosts 0 to {}", header.hosts - 1)));
        }
        // Fixed now, so that the clock can be set while the replay runs.
        let start = start.map(instant);
        let script = Arc::new(Script::new(trace, host)?);
        let (client, contents) = (
            Client::connect(&socket).await?.unverified(),
            Arc::new(Contents::salted(header.block_bytes, header.values(), salt)),
        );
        let engine = Arc::new(Engine {
            cache: client.cache(NAMESPACE)?.with_fetch_limit(fetch_limit),
            checker: Checker::new(contents.clone(), verify).map_err(std::io::Error::other)?,
            recorder: Recorder::new(header.hosts),
            relay: Relay::new(salt, host, peers),
            state: Default::default(),
            host,
            names,
            client,
            contents,
            withhold_after,
        });
        let read = async |earlier: &Totals| earlier.again(&engine.client, &socket).await;

        let replay = async {
            let before = read(&Totals::default()).await;
            let origin = timeout(SETUP_TIMEOUT, set_up(&engine, &script, header.hosts, start)).await;
            let origin =
                origin.map_err(|_| BenchError::Share("some host never finished its set-up".into()))??;
            engine.state.origin.get_or_init(|| origin);
            tokio::time::sleep_until(origin.into()).await;
            let first = async {
                let first = read(&before).await;
                tokio::time::sleep_until((origin + duration / 2).into()).await;
                let half = read(&first).await;
                tokio::time::sleep_until((origin + duration).into()).await;
                (first, half)
            };
            let ((first, half), ()) = tokio::join!(first, run_timed(&engine, &script, origin));
            let (elapsed, mut end) = (origin.elapsed(), read(&half).await);
            // Others may still be loading from this host.
            drop(timeout(TIMEOUT, await_all(&engine, &script)).await);
            end.take_transfers(&read(&end).await);
            let usage = Usage::new([before, first, half, end], Totals::pid(&socket).await);
            engine.checker.finish().await;
            drop(timeout(FAREWELL, engine.relay.unsent.at_most(0)).await);
            Ok(Part {
                half_time: duration / 2,
                wrong_blocks: engine.checker.wrong_blocks(),
                counts: engine.recorder.counts.copy(),
                errors: engine.recorder.take_errors(),
                loads: engine.state.loads.lock().clone(),
                turns: engine.recorder.take_turns(),
                header: header.clone(),
                salt,
                host,
                verify,
                elapsed,
                usage,
            })
        };
        tokio::select! {
            part = replay => part,
            () = engine.relay.clone().listen(listener) => unreachable!("it listens for ever"),
            () = announce_wrong_blocks(&engine) => unreachable!("it watches for ever"),
        }
    }
}

/// Gives the start of the timed part.
async fn set_up(
    engine: &Engine,
    script: &Script,
    hosts: usize,
    start: Option<Instant>,
) -> Result<Instant, BenchError> {
    let timing = || Timing { t: None, due: Instant::now(), lag: Duration::ZERO };
    let steps = stream::iter(&script.setup).map(|step| run(engine, script, step, timing()));
    let outcome = steps.buffer_unordered(SETUP_AT_ONCE).try_collect::<()>().await;
    outcome.map_err(|error| BenchError::Setup { what: format!("host {}", engine.host), error })?;
    engine.checker.finish().await;
    engine.recorder.take_errors();
    if let Some(start) = start {
        return match Instant::now() <= start {
            true => Ok(start),
            false => Err(BenchError::Share("set-up lasted beyond the start".into())),
        };
    }
    engine.relay.tell([0], Topic::SetUp(engine.host), 0);
    if engine.host == 0 {
        for host in 0..hosts {
            engine.relay.hear(Topic::SetUp(host)).await;
        }
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + NOTICE;
        engine.relay.tell(0..hosts, Topic::Start, start.as_micros() as u64);
    }
    Ok(instant(SystemTime::UNIX_EPOCH + Duration::from_micros(engine.relay.hear(Topic::Start).await)))
}

async fn run_timed(engine: &Arc<Engine>, script: &Arc<Script>, origin: Instant) {
    let (engine, script, runtime) = (engine.clone(), script.clone(), Handle::current());
    let pacer = tokio::task::spawn_blocking(move || {
        let (unfinished, mut places) = (Arc::<Loans>::default(), 0..);
        pace(origin, &script.timed, |start, _, _| {
            let (engine, script, loan) = (engine.clone(), script.clone(), unfinished.lend());
            let place = places.next().expect("it has no end");
            runtime.spawn(async move {
                let step = &script.timed[place].1;
                let (due, lag) = (origin + step.t.unwrap_or(start), (origin + start).elapsed());
                // A failure is in the record.
                drop(run(&engine, &script, step, Timing { t: step.t, due, lag }).await);
                drop(loan);
            });
            true
        });
        unfinished
    });
    pacer.await.expect("pacing does not panic").at_most(0).await;
}

async fn run(engine: &Engine, script: &Script, step: &Step, timing: Timing) -> tensorkeel_core::Result<()> {
    let outcome = engine.run(step, timing).await;
    let audience = script.audiences.get(&step.mark.id).into_iter().flatten().copied();
    engine.relay.tell(audience, Topic::Ended(step.mark.id), outcome.is_ok().into());
    outcome
}

/// Waits until every host that meets no fault has finished.
async fn await_all(engine: &Engine, script: &Script) {
    let (Some(&first), true) = (script.spared.first(), script.spared.contains(&engine.host)) else { return };
    engine.relay.tell([first], Topic::Finished(engine.host), 0);
    if engine.host == first {
        for &host in &script.spared {
            engine.relay.hear(Topic::Finished(host)).await;
        }
        engine.relay.tell(script.spared.iter().copied(), Topic::AllFinished, 0);
    }
    engine.relay.hear(Topic::AllFinished).await;
}

/// A machine that loses power leaves no part, so what it has found is also said at once.
async fn announce_wrong_blocks(engine: &Engine) {
    let mut said = 0;
    loop {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let wrong = engine.checker.wrong_blocks();
        if std::mem::replace(&mut said, wrong) < wrong {
            eprintln!("host {} has met {wrong} wrong blocks", engine.host);
        }
    }
}

fn instant(time: SystemTime) -> Instant {
    match time.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now().checked_sub(behind.duration()).unwrap_or_else(Instant::now),
    }
}
