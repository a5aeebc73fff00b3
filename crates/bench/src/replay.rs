//! Runs a trace's set-up and then its timed part, and hands each event to the module that knows it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use tensorkeel_cluster::LocalCluster;
use tensorkeel_picker::Request;
use tokio::runtime::Handle;

use crate::faults::Faults;
use crate::groups::{GroupWatch, slot_of};
use crate::meter::{Gauge, Meter, Process, Totals, overfull_disks};
use crate::order::Loans;
use crate::pace::pace;
use crate::record::{Timing, TurnRecord};
use crate::report::{Observed, Report};
use crate::request::Requests;
use crate::session::{Sessions, Submission};
use crate::stage::{Engine, Stage};
use crate::trace::Op;
use crate::weights::Models;
use crate::{BenchError, Options};

/// How many set-up events are under way at once for each host, and at most.
const SETUP_PER_HOST: usize = 2;
const SETUP_AT_MOST: usize = 128;

/// A trace and the cluster that it runs on.
pub(crate) struct Replay {
    stage: Arc<Stage>,
    cluster: Arc<LocalCluster>,
    meter: Arc<Meter>,
    sessions: Arc<Sessions>,
    requests: Arc<Requests>,
    faults: Arc<Faults>,
    models: Arc<Models>,
    /// The events that have started and not finished.
    unfinished: Arc<Loans>,
    /// For faults, which no busy engine may delay.
    runtime: Handle,
}

impl Replay {
    pub(crate) fn new(
        stage: Stage,
        cluster: Arc<LocalCluster>,
        options: &Options,
    ) -> std::io::Result<Arc<Self>> {
        let gauge = |(host, engine): (_, &Engine)| {
            Gauge::new(
                host,
                engine.client.clone(),
                Process::Local(cluster.clone()),
                cluster.host_cores().get(host),
            )
        };
        let meter = Arc::new(Meter(stage.engines.iter().enumerate().map(gauge).collect::<Result<_, _>>()?));
        let stage = Arc::new(stage);
        Ok(Arc::new(Self {
            sessions: Arc::new(Sessions::new(stage.clone())),
            requests: Arc::new(Requests::new(stage.clone(), options.withhold_after)),
            faults: Arc::new(Faults::new(
                stage.clone(),
                cluster.clone(),
                meter.clone(),
                options.announce_stops,
            )),
            models: Arc::new(Models::new(stage.clone(), meter.clone())),
            unfinished: Arc::default(),
            runtime: Handle::current(),
            stage,
            cluster,
            meter,
        }))
    }

    /// Starts one event. It never waits, and is called in the order of the trace.
    fn start(&self, op: &Op, timing: Timing) {
        let sessions = Submission { sessions: &self.sessions, timing, unfinished: &self.unfinished };
        match *op {
            Op::Turn(turn) => sessions.turn(turn),
            Op::Free { session } => sessions.free(session),
            Op::Move { session, to } => sessions.move_to(session, to),
            Op::Fault(fault) => self.faults.start(&self.runtime, fault, self.unfinished.lend()),
            Op::Publish(ref publish) => self.models.publish(publish.clone(), timing, self.unfinished.lend()),
            Op::Load { ref model, ref version, ref hosts, parts } => {
                self.models.load(model, version, (hosts, parts), timing, self.unfinished.lend());
            }
            Op::Unload { ref model, ref version, ref hosts } => self.models.unload(model, version, hosts),
            Op::Request(ref request) => {
                let (requests, request, loan) =
                    (self.requests.clone(), request.clone(), self.unfinished.lend());
                self.stage.threads.spawn(request.host, async move {
                    // Boxed on this thread, so that the pacing thread has only a small task to make.
                    Box::pin(requests.run(&request, timing)).await;
                    drop(loan);
                });
            }
        }
    }

    pub(crate) async fn set_up(&self, progress: &ProgressBar) -> Result<(), BenchError> {
        let at_once = (self.stage.engines.len() * SETUP_PER_HOST).min(SETUP_AT_MOST);
        for op in &self.stage.trace.setup {
            self.unfinished.at_most(at_once - 1).await;
            self.stage.outcome()?;
            self.start(op, Timing { t: None, due: Instant::now(), lag: Duration::ZERO });
            progress.inc(1);
        }
        self.unfinished.at_most(0).await;
        self.sessions.finish_moves().await;
        self.stage.checker.finish().await;
        self.stage.recorder.take_errors();
        self.stage.outcome()
    }

    /// Runs the timed part, until its last event has finished. Faults that last longer are not waited for.
    pub(crate) async fn run(
        self: &Arc<Self>,
        options: &Options,
        progress: &ProgressBar,
    ) -> Result<(Report, Vec<TurnRecord>), BenchError> {
        let Self { stage, cluster, meter, .. } = &**self;
        let half_time = stage.trace.duration() / 2;
        let start = meter.totals().await;
        let origin = Instant::now();
        let half = async {
            tokio::time::sleep_until((origin + half_time).into()).await;
            meter.totals().await
        };
        let events = async {
            let (replay, ahead) = (self.clone(), options.routing.hint());
            if !ahead.is_zero() {
                tokio::task::spawn_blocking(move || replay.hint(origin, ahead));
            }
            let (replay, progress) = (self.clone(), progress.clone());
            let pacer = tokio::task::spawn_blocking(move || replay.pace(origin, &progress));
            pacer.await.expect("pacing does not panic");
            self.unfinished.at_most(0).await;
            (origin.elapsed(), meter.totals().await)
        };
        let (mut groups, has_faults) = (GroupWatch::default(), GroupWatch::is_called_for(stage));
        let (half, (elapsed, end)) = tokio::select! {
            readings = async { tokio::join!(half, events) } => readings,
            () = groups.follow(stage, origin), if has_faults => unreachable!("it never ends"),
        };
        let usage = meter.usage(&[Totals::default(), start, half, end]).await;
        self.sessions.finish_moves().await;
        stage.checker.finish().await;
        stage.outcome()?;

        let turns = stage.recorder.take_turns();
        let report = Report::new(Observed {
            header: &stage.trace.header,
            verify: options.verify,
            routing: options.routing,
            turns: &turns,
            counts: &stage.recorder.counts,
            wrong_blocks: stage.checker.wrong_blocks(),
            errors: stage.recorder.take_errors(),
            incidents: [self.faults.incidents(), overfull_disks(&stage.trace.header, cluster)].concat(),
            groups: has_faults.then(|| groups.judge(&turns, |session| slot_of(stage, session))),
            rollouts: self.models.rollouts(&turns),
            half_time,
            elapsed,
            usage,
        });
        Ok((report, turns))
    }

    fn pace(&self, origin: Instant, progress: &ProgressBar) {
        let mut shown = Duration::ZERO;
        pace(origin, &self.stage.trace.timed, |t, op, now| {
            self.start(op, Timing { t: Some(t), due: origin + t, lag: now - t });
            if now.as_secs() > shown.as_secs() {
                shown = now;
                progress.set_position(now.as_secs());
            }
            !self.stage.is_aborted()
        });
    }

    /// Tells the picker of each session's turn `ahead` of its time. Only a name lets it start a fetch.
    fn hint(&self, origin: Instant, ahead: Duration) {
        let turns = self.stage.trace.timed.iter().filter_map(|(t, op)| match op {
            Op::Turn(turn) => Some((t.saturating_sub(ahead), turn.session)),
            _ => None,
        });
        pace(origin, &Vec::from_iter(turns), |_, &session, _| {
            let (stage, name) = (self.stage.clone(), self.stage.session_name(session));
            self.runtime.spawn(async move {
                let hint = Request { session: Some(name), is_hint: true, ..Request::default() };
                stage.picking.as_ref().expect("hints are for the picker").pick(&stage, &hint).await;
            });
            !self.stage.is_aborted()
        });
    }

    /// Starts nothing more, and leaves the faults that are under way as they are.
    pub(crate) fn stop(&self) {
        self.stage.abort(BenchError::Interrupted);
        self.faults.stop();
        self.models.stop();
    }
}
