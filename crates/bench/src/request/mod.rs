//! Requests: turns without a session, which resolve the longest stored prefix of their keys and put the rest.

mod attempt;
mod history;
mod puts;

use std::sync::Arc;
use std::sync::atomic::Ordering;

pub(crate) use self::attempt::Attempt;
pub(crate) use self::history::History;
use self::puts::Puts;
use crate::contents::KeySerial;
use crate::record::{Stopwatch, Timing, add};
use crate::stage::Stage;
use crate::trace::{Host, Request};
use crate::{BenchError, picking};

/// Keeps a trace's keys apart from those of sessions.
const KEY_MARK: u64 = 1 << 63;

/// The requests of a replay on one machine.
pub(crate) struct Requests {
    stage: Arc<Stage>,
    puts: Puts,
    /// By host.
    histories: Vec<History>,
    withhold_after: bool,
}

impl Requests {
    pub(crate) fn new(stage: Arc<Stage>, withhold_after: bool) -> Self {
        let histories = stage.engines.iter().map(|_| History::default()).collect();
        Self { stage, puts: Puts::new(), histories, withhold_after }
    }

    /// Tries `request` until it succeeds or its time is up, and records it.
    pub(crate) async fn run(&self, request: &Request, timing: Timing) {
        let stage = &*self.stage;
        let mut watch = Stopwatch::start(Timing { lag: timing.due.elapsed(), ..timing });
        let mut retries = stage.retries(timing.deadline());
        let mut wanted = request.host;
        let outcome = loop {
            let picked = match &stage.picking {
                Some(picking) => {
                    let key = |at| request.keys.before(at + 1).expect("it is among the keys");
                    Some(
                        Box::pin(picking.pick(stage, &picking::request(None, request.keys.len(), key))).await,
                    )
                }
                None => None,
            };
            wanted = picked.as_ref().map_or(wanted, |(host, _running)| *host);
            let host = stage.router.route(wanted, request.spare).host;
            watch.record.host = host;
            let attempt = self.attempt(request, host, watch.record.request_id);
            let Err(error) = stage.on(host, attempt.run(&mut watch, timing.t.is_none())).await else {
                break Ok(());
            };
            if let Err(error) = retries.after(error).await {
                break Err(error);
            }
            watch.lap(|phases| &mut phases.retry_ms);
        };
        match outcome {
            Ok(()) => watch.succeed(),
            Err(_) => watch.fail(),
        }
        let mut record = watch.record;
        record.trace_host = Some(request.host);
        record.bystander = ![wanted, record.host].into_iter().any(|host| stage.router.was_hit(host));
        stage.recorder.counts.live_blocks.fetch_add(request.age.new.into(), Ordering::Relaxed);
        match (timing.t, outcome) {
            (Some(_), _) => {
                add(&stage.recorder.counts.created_blocks, if record.failed { 0 } else { request.age.new });
                stage.recorder.turn(record);
            }
            (None, Err(error)) => stage.abort(BenchError::Setup { what: "a request".into(), error }),
            (None, Ok(())) => {}
        }
    }

    fn attempt<'a>(&'a self, request: &'a Request, host: Host, request_id: u64) -> Attempt<'a> {
        Attempt {
            request,
            cache: self.stage.engines[host].cache.traced(request_id),
            history: &self.histories[host],
            contents: &self.stage.contents,
            checker: &self.stage.checker,
            counts: &self.stage.recorder.counts,
            puts: Some(&self.puts),
            withhold_after: self.withhold_after,
        }
    }
}

fn serial(key: u64) -> KeySerial {
    KeySerial(key ^ KEY_MARK)
}
