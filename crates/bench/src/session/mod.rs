//! The events of sessions: turns, forks, frees and moves.

mod turn;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tensorkeel_client::Cache;
use tensorkeel_core::{Error, Result};
use tokio::sync::oneshot;

use crate::context::Context;
use crate::order::{Lane, Loan, Loans};
use crate::record::{Timing, add};
use crate::stage::Stage;
use crate::trace::{Host, Place, SessionIndex, Turn};
use crate::visits::Visits;

/// Every session's lane.
pub(crate) struct Sessions {
    stage: Arc<Stage>,
    lanes: Vec<Lane<Box<Conversation>, Step>>,
    moves: Arc<Loans>,
}

/// A session that has work to do and nobody doing it.
struct Ready(Box<Conversation>, Step);

/// All that the replayer knows of one session.
struct Conversation {
    index: SessionIndex,
    context: Context,
    visits: Visits,
    /// The host to which the session was last sent.
    host: Host,
    /// A write from this position on may have landed, or may yet.
    doubtful_from: Option<u32>,
    /// The greatest length that the layer can rightly give for the session.
    longest: u32,
    /// A turn has fallen back since the last append, so the session may list other blocks than `context`.
    is_behind: bool,
    /// How many of its first blocks another session made.
    inherited: u32,
    /// Present once the session has been forked.
    forks: Option<Arc<Forks>>,
}

#[derive(Default)]
struct Forks {
    under_way: Arc<Loans>,
    /// How often the source has started to store blocks again after a miss.
    rewrites: AtomicU64,
}

/// A fork's source as it stood after its earlier events. Its later cuts wait until this is dropped.
struct Origin {
    source: SessionIndex,
    context: Context,
    is_behind: bool,
    forks: Arc<Forks>,
    rewrites: u64,
    _loan: Loan,
}

struct Step {
    action: Action,
    timing: Timing,
    /// Keeps the replay from ending.
    unfinished: Loan,
}

enum Action {
    Turn(Turn, Option<oneshot::Receiver<Origin>>),
    Lend(u32, oneshot::Sender<Origin>),
    Free,
    Move(Host),
}

/// Where events are handed in, in the order of the trace.
pub(crate) struct Submission<'a> {
    pub(crate) sessions: &'a Arc<Sessions>,
    pub(crate) timing: Timing,
    pub(crate) unfinished: &'a Arc<Loans>,
}

impl Submission<'_> {
    pub(crate) fn turn(self, turn: Turn) {
        let origin = turn.from.map(|source| {
            let (lend, origin) = oneshot::channel();
            self.submit(source.session, Action::Lend(source.blocks, lend));
            origin
        });
        self.submit(turn.session, Action::Turn(turn, origin));
    }

    pub(crate) fn free(self, session: SessionIndex) {
        self.submit(session, Action::Free);
    }

    pub(crate) fn move_to(self, session: SessionIndex, to: Host) {
        self.submit(session, Action::Move(to));
    }

    fn submit(&self, session: SessionIndex, action: Action) {
        let step = Step { action, timing: self.timing, unfinished: self.unfinished.lend() };
        if let Some((conversation, step)) = self.sessions.lanes[session.0].submit(step) {
            self.sessions.spawn(Ready(conversation, step), true);
        }
    }
}

impl Sessions {
    pub(crate) fn new(stage: Arc<Stage>) -> Self {
        let lane = |index| Lane::new(Box::new(Conversation::new(SessionIndex(index), &stage)));
        Self { lanes: (0..stage.trace.sessions.len()).map(lane).collect(), moves: Arc::default(), stage }
    }

    /// Waits for the moves that are under way. They do not prolong the timed part: one that is retried
    /// towards a dead host would dilute every rate in the report.
    pub(crate) async fn finish_moves(&self) {
        self.moves.at_most(0).await;
    }

    /// A step is the `first` if it waited for nothing but the replayer.
    fn spawn(self: &Arc<Self>, mut ready: Ready, mut first: bool) {
        // Lending makes no call. If each waited for a thread, a popular prompt's forks would queue without bound.
        while let Action::Lend(blocks, to) = ready.1.action {
            let mut source = ready.0;
            drop(to.send(source.lend(&self.stage, blocks)));
            let Some((source, step)) = self.lanes[source.index.0].next(source) else { return };
            (ready, first) = (Ready(source, step), false);
        }
        self.stage.threads.spawn(ready.host(), self.clone().work(ready, first));
    }

    /// Runs one step, and starts the session's next one on the thread of its host.
    async fn work(self: Arc<Self>, Ready(mut conversation, step): Ready, first: bool) {
        let Step { action, mut timing, unfinished: _unfinished } = step;
        if first {
            // Later steps were queued behind their session, and keep the lag of their submission.
            timing.lag = timing.due.elapsed();
        }
        // Each is boxed on this thread, so that the pacing thread has only a small task to make.
        match action {
            Action::Turn(turn, origin) => {
                Box::pin(conversation.turn(&self.stage, turn, origin, timing)).await
            }
            Action::Lend(..) => unreachable!("lending takes no task"),
            Action::Free => Box::pin(conversation.free(&self.stage, timing)).await,
            Action::Move(to) => conversation.start_move(&self.stage, to, timing, self.moves.lend()),
        }
        if let Some((conversation, step)) = self.lanes[conversation.index.0].next(conversation) {
            self.spawn(Ready(conversation, step), false);
        }
    }
}

impl Ready {
    /// The host whose engine will most likely make the step's calls.
    fn host(&self) -> Host {
        match self.1.action {
            Action::Turn(Turn { host: Place::Host(host), .. }, _) => host,
            _ => self.0.host,
        }
    }
}

impl Conversation {
    fn new(index: SessionIndex, stage: &Stage) -> Self {
        Self {
            index,
            context: Context::default(),
            visits: Visits::default(),
            host: spare_host(stage, index),
            doubtful_from: None,
            longest: 0,
            is_behind: false,
            inherited: 0,
            forks: None,
        }
    }

    fn lend(&mut self, stage: &Stage, blocks: u32) -> Origin {
        let shared_before = self.context.shared().count();
        let context = self.context.share(blocks);
        if self.context.shared().count() > shared_before {
            self.visits.share(&self.context, |host| &stage.engines[host].shared);
        }
        let forks = self.forks.get_or_insert_default().clone();
        let (rewrites, _loan) = (forks.rewrites.load(Ordering::SeqCst), forks.under_way.lend());
        Origin { source: self.index, context, is_behind: self.is_behind, forks, rewrites, _loan }
    }

    /// Keeps the first `len` blocks, once no fork needs the others. The layer is told later.
    async fn cut(&mut self, stage: &Stage, len: u32, timing: Timing) {
        if let Some(forks) = &self.forks {
            forks.under_way.at_most(0).await;
        }
        let own_before = self.context.len() - self.inherited;
        self.context.cut(len);
        self.visits.cut(len);
        self.inherited = self.inherited.min(len);
        let freed = own_before - (self.context.len() - self.inherited);
        stage.recorder.counts.live_blocks.fetch_sub(freed.into(), Ordering::Relaxed);
        if timing.t.is_some() {
            add(&stage.recorder.counts.freed_blocks, freed);
        }
    }

    async fn free(&mut self, stage: &Stage, timing: Timing) {
        self.cut(stage, 0, timing).await;
        let name = &stage.session_name(self.index);
        match persist(stage, self.index, self.host, timing.deadline(), |cache| cache.free(name)).await {
            Ok(()) => *self = Self::new(self.index, stage),
            Err(_) => add(&stage.recorder.counts.failed_frees, 1),
        }
    }

    /// A move does not hold up the session's later events, so it runs in a task of its own.
    fn start_move(&mut self, stage: &Arc<Stage>, to: Host, timing: Timing, unfinished: Loan) {
        self.visits.enter(to).held = self.context.stored_len();
        let (stage, session, host) = (stage.clone(), self.index, self.host);
        tokio::spawn(async move {
            let (name, node) = (&stage.session_name(session), stage.engines[to].node.lock().clone());
            let outcome =
                persist(&stage, session, host, timing.deadline(), |cache| cache.move_to(name, node.as_str()));
            let counts = &stage.recorder.counts;
            add(if outcome.await.is_ok() { &counts.moves } else { &counts.failed_moves }, 1);
            drop(unfinished);
        });
    }
}

/// Makes a call about `session` from `host`, or from wherever its turns would go, until it is decided.
async fn persist<'a, F: Future<Output = Result<()>>>(
    stage: &'a Stage,
    session: SessionIndex,
    host: Host,
    deadline: Instant,
    call: impl Fn(&'a Cache) -> F,
) -> Result<()> {
    let mut retries = stage.retries(deadline);
    loop {
        let host = stage.router.route(host, spare_host(stage, session)).host;
        match stage.on(host, call(stage.engines[host].cache.first())).await {
            Err(error) if error.is_retryable() || matches!(error, Error::Unconfirmed(_)) => {
                retries.after(error).await?;
            }
            outcome => return outcome.inspect_err(|error| stage.recorder.error(error)),
        }
    }
}

/// Where the search for a healthy host starts.
fn spare_host(stage: &Stage, session: SessionIndex) -> Host {
    (stage.session_number(session) % stage.engines.len() as u64) as Host
}
