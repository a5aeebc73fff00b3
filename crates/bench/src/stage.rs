//! What all events share: an engine on each host, the router, the checker and the recorder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tensorkeel_client::Client;
use tensorkeel_core::{Error, Name, Result};

use crate::contents::Contents;
use crate::picking::Picking;
use crate::ranks::Cache;
use crate::record::Recorder;
use crate::router::Router;
use crate::threads::Threads;
use crate::trace::{Host, SessionIndex, Trace};
use crate::verify::Checker;
use crate::visits::SharedBlocks;
use crate::{BenchError, Options, Routing};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// The replayer's side of a cluster.
pub(crate) struct Stage {
    pub(crate) trace: Trace,
    pub(crate) engines: Vec<Engine>,
    pub(crate) threads: Threads,
    pub(crate) contents: Arc<Contents>,
    pub(crate) router: Router,
    pub(crate) picking: Option<Picking>,
    pub(crate) checker: Checker,
    pub(crate) recorder: Recorder,
    /// Why the replay cannot go on.
    failure: Mutex<Option<BenchError>>,
}

/// The engine on one host.
pub(crate) struct Engine {
    pub(crate) client: Client,
    pub(crate) cache: Cache,
    /// Its node's name, which changes when the host is replaced.
    pub(crate) node: Mutex<Name>,
    pub(crate) shared: SharedBlocks,
}

/// Decides whether and when a call that failed is made again.
pub(crate) struct Retries<'a> {
    recorder: &'a Recorder,
    deadline: Instant,
    pause: Duration,
}

impl Stage {
    pub(crate) fn new(
        trace: Trace,
        clients: Vec<Vec<Client>>,
        threads: Threads,
        &Options { verify, fetch_limit, routing, .. }: &Options,
    ) -> Result<Self, BenchError> {
        let engine = |ranks: Vec<Client>| {
            let (client, cache) = (ranks[0].clone(), Cache::new(&ranks)?.with_fetch_limit(fetch_limit));
            Ok(Engine { node: client.node().into(), client, cache, shared: SharedBlocks::default() })
        };
        let contents = Arc::new(Contents::new(trace.header.block_bytes, trace.header.values()));
        Ok(Self {
            engines: clients.into_iter().map(engine).collect::<Result<_>>()?,
            checker: Checker::new(contents.clone(), verify).map_err(std::io::Error::other)?,
            router: Router::new(trace.header.hosts),
            picking: (routing != Routing::Trace).then(|| Picking::new(trace.header.hosts)),
            recorder: Recorder::new(trace.header.hosts),
            failure: Mutex::default(),
            threads,
            contents,
            trace,
        })
    }

    /// The trace's own number for a session.
    pub(crate) fn session_number(&self, session: SessionIndex) -> u64 {
        self.trace.sessions[session.0]
    }

    pub(crate) fn session_name(&self, session: SessionIndex) -> String {
        self.contents.session_name(self.session_number(session))
    }

    pub(crate) fn host_named(&self, node: &Name) -> Result<Host> {
        let host = tensorkeel_cluster::host_of(node).filter(|&host| host < self.engines.len());
        host.ok_or_else(|| Error::Invalid(format!("{node} is not a host of this cluster")))
    }

    /// Runs `call` on `host`. It fails if the router gives up on that host first.
    pub(crate) async fn on<T>(&self, host: Host, call: impl Future<Output = Result<T>>) -> Result<T> {
        let redirected = || Err(Error::Moved(format!("the router gave up on host {host}")));
        self.router.unless_redirected(host, call).await.unwrap_or_else(redirected)
    }

    pub(crate) fn retries(&self, deadline: Instant) -> Retries<'_> {
        Retries::new(&self.recorder, deadline)
    }

    /// Ends the replay without a report.
    pub(crate) fn abort(&self, error: BenchError) {
        self.failure.lock().get_or_insert(error);
    }

    pub(crate) fn is_aborted(&self) -> bool {
        self.failure.lock().is_some()
    }

    pub(crate) fn outcome(&self) -> Result<(), BenchError> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl<'a> Retries<'a> {
    pub(crate) fn new(recorder: &'a Recorder, deadline: Instant) -> Self {
        Self { recorder, deadline, pause: Duration::ZERO }
    }

    /// Notes `error`, and gives it back if there is no point in another attempt. The first is made at
    /// once, later ones after a growing pause.
    pub(crate) async fn after(&mut self, error: Error) -> Result<()> {
        self.recorder.error(&error);
        if matches!(error, Error::Invalid(_)) || Instant::now() + self.pause >= self.deadline {
            return Err(error);
        }
        if !self.pause.is_zero() {
            tokio::time::sleep(self.pause).await;
        }
        self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        Ok(())
    }
}
