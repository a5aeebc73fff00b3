//! Replays one machine's share of a trace against nodes that are already running.
//!
//! Every machine is given the same trace and salt, from which it works out its own steps and what each answer
//! must be. Faults are made from outside; the trace's fault events only redirect turns. `bench/README.md` says
//! where this departs from a replay on one machine.

mod engine;
mod part;
mod relay;
mod script;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_cluster::Cores;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::{sleep_until, timeout};

use self::engine::Engine;
pub use self::part::Part;
use self::relay::{Relay, Topic};
use self::script::{Script, Step};
use crate::contents::Contents;
use crate::meter::{Gauge, Meter, Process};
use crate::order::Loans;
use crate::pace::pace;
use crate::ranks::{self, Cache};
use crate::record::{Recorder, TIMEOUT, Timing};
use crate::router::DETECTION;
use crate::threads::Threads;
use crate::trace::Host;
use crate::verify::Checker;
use crate::{BenchError, Options, Routing, Trace};

/// How many of a host's set-up events are under way at once.
const SETUP_AT_ONCE: usize = 2;
/// By default set-up takes at least this long for each host, or a large cluster would be overloaded by it.
const SETUP_PER_HOST: Duration = Duration::from_millis(40);
/// How much longer the others are waited for at the start.
const SETUP_TIMEOUT: Duration = Duration::from_secs(600);
/// From the end of the last host's set-up to the start, so that all hear of it in time.
const NOTICE: Duration = Duration::from_secs(1);
/// How long a machine that has finished keeps trying to reach others, which may be gone.
const FAREWELL: Duration = Duration::from_secs(2);

/// One machine's place in a replay on many.
#[derive(Debug)]
pub struct Share {
    /// Its hosts, by their numbers in the trace, each with its node's socket.
    pub hosts: BTreeMap<usize, PathBuf>,
    /// Their processors in that order, from [`Trace::cores`].
    pub cores: Vec<Cores>,
    /// Where every host's replayer listens, as `HOST:PORT`, in the order of the trace.
    pub peers: Vec<String>,
    /// The nodes' names in the same order, for moves.
    pub names: Vec<String>,
    /// Where this one listens.
    pub listener: TcpListener,
    /// The same on all machines, and new for each replay.
    pub salt: u64,
    /// Each host spreads its set-up over this time. By default it is a second for every 25 hosts.
    pub set_up_over: Option<Duration>,
    /// When the timed part begins. By default, a second after all hosts have set up.
    pub start: Option<SystemTime>,
    /// The same on all machines. Its router must be the trace, and its file of turns is written by [`crate::Report::merge`].
    pub options: Options,
}

/// A host on this machine.
#[derive(Clone)]
struct Player {
    engine: Arc<Engine>,
    script: Arc<Script>,
}

impl Share {
    /// Runs the set-up and the timed part.
    pub async fn replay(self, trace: &Trace) -> Result<Part, BenchError> {
        let (header, duration) = (trace.header.clone(), trace.duration());
        let relay = Relay::new(self.salt, self.hosts.keys().copied().collect(), self.peers.clone());
        let threads = Threads::start(self.options.threads, self.hosts.len().max(1), &self.cores)?;
        let (players, meter) = self.attach(trace, &relay, &threads).await?;
        let Self { listener, salt, set_up_over, start, options, .. } = self;
        // Fixed now, so that the clock can be set while the replay runs.
        let (start, engine) = (start.map(instant), &players[0].engine);
        let over = set_up_over.unwrap_or(SETUP_PER_HOST * header.hosts as u32);
        let each = || players.iter().cloned().enumerate();

        let replay = async {
            let before = meter.totals().await;
            let own = try_join_all(each().map(|(place, player)| threads.run(place, player.set_up(over))));
            let origin =
                timeout(SETUP_TIMEOUT.saturating_add(over), set_up(own, &players, header.hosts, start)).await;
            let origin =
                origin.map_err(|_| BenchError::Share("some host never finished its set-up".into()))??;
            if options.progress {
                let at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
                    + origin.saturating_duration_since(Instant::now());
                eprintln!("The timed part begins {:.3} s after 1970", at.as_secs_f64());
            }
            let reading = async |at: Instant| {
                sleep_until(at.into()).await;
                meter.totals().await
            };
            let (first, half, _, ()) = tokio::join!(
                reading(origin),
                reading(origin + duration / 2),
                join_all(each().map(|(place, player)| threads.run(place, player.run_timed(origin)))),
                sleep_until((origin + duration).into()),
            );
            let (elapsed, mut end) = (origin.elapsed(), meter.totals().await);
            // Others may still be loading from these hosts.
            drop(
                timeout(TIMEOUT, join_all(players.iter().map(|it| await_all(&it.engine, &it.script)))).await,
            );
            end.take_transfers(meter.totals().await);
            let usage = meter.usage(&[before, first, half, end]).await;
            engine.checker.finish().await;
            Ok(Part {
                half_time: duration / 2,
                wrong_blocks: engine.checker.wrong_blocks(),
                counts: engine.recorder.counts.copy(),
                errors: engine.recorder.take_errors(),
                loads: players.iter().flat_map(|it| it.engine.state.loads.lock().clone()).collect(),
                turns: engine.recorder.take_turns(),
                header: header.clone(),
                verify: options.verify,
                salt,
                elapsed,
                usage,
            })
        };
        let to_the_end = async {
            let part = replay.await;
            drop(timeout(FAREWELL, relay.unsent.at_most(0)).await);
            part
        };
        tokio::select! {
            part = to_the_end => part,
            () = relay.clone().listen(listener) => unreachable!("it listens for ever"),
            () = announce_wrong_blocks(engine) => unreachable!("it watches for ever"),
        }
    }

    /// Connects an engine to each of this machine's nodes. They have one checker and one recorder.
    async fn attach(
        &self,
        trace: &Trace,
        relay: &Arc<Relay>,
        threads: &Threads,
    ) -> Result<(Vec<Player>, Meter), BenchError> {
        let (header, Options { verify, withhold_after, announce_stops, fetch_limit, routing, .. }) =
            (&trace.header, &self.options);
        let is_known = self.hosts.last_key_value().is_some_and(|(&last, _)| last < header.hosts);
        if self.peers.len() != header.hosts || self.names.len() != header.hosts || !is_known {
            return Err(BenchError::Share(format!("the trace has hosts 0 to {}", header.hosts - 1)));
        }
        if *routing != Routing::Trace {
            return Err(BenchError::Share("the picker cannot route a replay in shares".into()));
        }
        let contents = Arc::new(Contents::salted(header.block_bytes, header.values(), self.salt));
        let checker = Arc::new(Checker::new(contents.clone(), *verify).map_err(std::io::Error::other)?);
        let (recorder, mut players, mut gauges) =
            (Arc::new(Recorder::new(header.hosts)), Vec::new(), Vec::new());
        for (place, (&host, socket)) in self.hosts.iter().enumerate() {
            let script = Script::new(trace, host, if *announce_stops { Duration::ZERO } else { DETECTION })?;
            let ranks = threads.run(place, ranks::connect(socket.clone(), header.ranks())).await?;
            gauges.push(Gauge::new(
                host,
                ranks[0].clone(),
                Process::Listening(socket.clone()),
                self.cores.get(place),
            )?);
            let engine = Engine {
                host,
                names: self.names.clone(),
                client: ranks[0].clone(),
                cache: Cache::new(&ranks)?.with_fetch_limit(*fetch_limit),
                contents: contents.clone(),
                checker: checker.clone(),
                recorder: recorder.clone(),
                relay: relay.clone(),
                withhold_after: *withhold_after,
                state: Default::default(),
            };
            players.push(Player { engine: engine.into(), script: script.into() });
        }
        Ok((players, Meter(gauges)))
    }
}

/// Gives the start of the timed part, once this machine's `own` set-up has ended. A failure anywhere ends all of them.
async fn set_up(
    own: impl Future<Output = Result<Vec<()>, BenchError>>,
    players: &[Player],
    hosts: Host,
    start: Option<Instant>,
) -> Result<Instant, BenchError> {
    let Engine { relay, checker, recorder, host: first, .. } = &*players[0].engine;
    let begin = async {
        own.await.inspect_err(|_| relay.tell(0..hosts, Topic::Failed, *first as u64))?;
        checker.finish().await;
        recorder.take_errors();
        if let Some(start) = start {
            let late = || BenchError::Share("set-up lasted beyond the start".into());
            return (Instant::now() <= start).then_some(start).ok_or_else(late);
        }
        players.iter().for_each(|player| relay.tell([0], Topic::SetUp(player.engine.host), 0));
        if *first == 0 {
            join_all((0..hosts).map(|host| relay.hear(Topic::SetUp(host)))).await;
            let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + NOTICE;
            relay.tell(0..hosts, Topic::Start, start.as_micros() as u64);
        }
        Ok(instant(SystemTime::UNIX_EPOCH + Duration::from_micros(relay.hear(Topic::Start).await)))
    };
    tokio::select! {
        biased;
        origin = begin => origin,
        host = relay.hear(Topic::Failed) => Err(BenchError::Share(format!("set-up has failed on the machine of host {host}"))),
    }
}

impl Player {
    async fn set_up(self, over: Duration) -> Result<(), BenchError> {
        let (Self { engine, script }, began) = (&self, Instant::now());
        let paced = |place: usize| async move {
            sleep_until((began + over.mul_f64(place as f64 / script.setup.len() as f64)).into()).await;
            run(
                engine,
                script,
                &script.setup[place],
                Timing { t: None, due: Instant::now(), lag: Duration::ZERO },
            )
            .await
        };
        let outcome = stream::iter(0..script.setup.len())
            .map(paced)
            .buffer_unordered(SETUP_AT_ONCE)
            .try_collect()
            .await;
        outcome.map_err(|error| BenchError::Setup { what: format!("host {}", engine.host), error })
    }

    async fn run_timed(self, origin: Instant) {
        let (Self { engine, script }, runtime) = (self, Handle::current());
        engine.state.origin.get_or_init(|| origin);
        sleep_until(origin.into()).await;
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
}

async fn run(engine: &Engine, script: &Script, step: &Step, timing: Timing) -> tensorkeel_core::Result<()> {
    let outcome = engine.run(step, timing).await;
    let audience = script.audiences.get(&step.mark.id).into_iter().flatten().copied();
    engine.relay.tell(audience, Topic::Ended(step.mark.id), matches!(outcome, Ok(true)).into());
    outcome.map(drop)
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
            eprintln!("the machine of host {} has met {wrong} wrong blocks", engine.host);
        }
    }
}

fn instant(time: SystemTime) -> Instant {
    match time.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now().checked_sub(behind.duration()).unwrap_or_else(Instant::now),
    }
}
