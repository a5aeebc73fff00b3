//! Records what each of an engine's calls waits for.
//!
//! A call runs in a [`scope`], and whatever may keep it waiting holds a [`Waiting`] meanwhile. Outside a call that does nothing.
//! Of waits that overlap, the first to end counts in full and the others from then on, so their sum is at most the call's time.
//!
//! All calls add to the totals. Of those that have waited, the latest are kept, apart by their length, so that many quick
//! calls do not push out a slow one. All of it belongs to the control thread: it takes no lock, sets no timer and sends nothing.
//!
//! A call with a trace also adds to its [request](requests), and may be [exported](exports).

pub(crate) mod exports;
pub(crate) mod requests;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::{Duration, SystemTime};

use smallvec::SmallVec;
pub(crate) use tensorkeel_core::engine::Cause;
use tensorkeel_core::engine::{CallRecord, Miss, Outcome, Request, Response, Timings, Trace, Wait};
use tensorkeel_core::inspect::Histogram;
use tensorkeel_core::{Namespace, NodeId, Result, Slot, Tenant};
use tokio::time::Instant;

use self::requests::{Role, Story};

/// The kind of a call that nothing describes.
const OTHER: &str = "other";
/// The calls that took under 1 ms, under 4 ms and so on are kept apart. The last class begins at about a second.
const CLASSES: usize = 7;
const KEPT_OF_EACH_CLASS: usize = 128;
/// A call that has so many waits names no further nodes.
const MAX_NAMED_WAITS: usize = 8;
/// Anything shorter was no wait. It was ready at once.
const LEAST_WAIT: Duration = Duration::from_micros(5);
/// Every call spends less than this in its socket.
const LEAST_SOCKET_WAIT: Duration = Duration::from_millis(1);

tokio::task_local!(static CURRENT: Option<Rc<Call>>);
thread_local!(static LOG: RefCell<Log> = RefCell::new(Log::new()));

/// Ends a wait when it is dropped.
#[derive(Debug, Clone)]
#[must_use]
pub(crate) struct Waiting {
    call: Option<(Weak<Call>, Instant)>,
    /// It may be learnt only at the end.
    pub(crate) reason: Reason,
}

/// What is waited for, and on which node.
pub(crate) type Reason = (Cause, Option<NodeId>);

/// A call under way. It ends with the last of its scopes.
struct Call {
    record: RefCell<Record>,
    trace: Option<Trace>,
    role: Cell<Role>,
    outcome: RefCell<Outcome>,
}

#[derive(Clone)]
struct Record {
    /// A request is remembered for as long as any of its calls is.
    request: Option<Rc<Story>>,
    kind: &'static str,
    session: Option<Slot>,
    began: Instant,
    /// The end of its last wait, and in the log its own.
    until: Instant,
    waits: SmallVec<[Wait; 1]>,
}

struct Log {
    waited_us: BTreeMap<Cause, u64>,
    control_lag: Histogram,
    calls: [VecDeque<Record>; CLASSES],
}

/// Runs `work` as a new call. With its `trace` comes how long ago the engine made it.
pub(crate) fn scope<F: Future>(trace: Option<(Trace, Duration)>, work: F) -> impl Future<Output = F::Output> {
    let now = Instant::now();
    let late = trace.map(|(_, late)| late).filter(|late| *late >= LEAST_SOCKET_WAIT);
    let began = late.and_then(|late| now.checked_sub(late)).unwrap_or(now);
    let waits =
        late.map(|_| Wait { cause: Cause::Socket, node: None, after_us: 0, took_us: us(now - began) });
    let record = Record {
        request: None,
        kind: OTHER,
        session: None,
        began,
        until: now,
        waits: waits.into_iter().collect(),
    };
    let (role, outcome) = Default::default();
    CURRENT.scope(
        Some(Rc::new(Call { record: record.into(), trace: trace.map(|it| it.0), role, outcome })),
        work,
    )
}

/// Runs `work` as a part of the present call, even after that has been answered.
pub(crate) fn continued<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CURRENT.scope(current(), work)
}

/// Says what the present call is.
pub(crate) fn describe(kind: &'static str, session: Option<Slot>) {
    if let Some(call) = current() {
        let mut record = call.record.borrow_mut();
        (record.kind, record.session) = (kind, session);
    }
}

/// Says what the present call asks.
pub(crate) fn concerns(request: &Request) {
    let Some(call) = current().filter(|call| call.trace.is_some()) else { return };
    call.role.set(Role::of(request));
    if let Some((namespace, session)) = requests::subject_of(request) {
        belongs_to(&namespace);
        self::request().zip(session).into_iter().for_each(|(story, session)| story.note_session(session));
    }
}

/// Says the present call's namespace. Only then does it join its request, since two tenants may choose one id.
pub(crate) fn belongs_to(namespace: &Namespace) {
    if let Some(call) = current()
        && let Some(trace) = &call.trace
    {
        call.record.borrow_mut().request.get_or_insert_with(|| Story::join(trace, namespace));
    }
}

/// The request that the present call has joined.
pub(crate) fn request() -> Option<Rc<Story>> {
    current()?.record.borrow().request.clone()
}

/// The present call gives so many blocks from each origin.
pub(crate) fn note_found(found: [u32; 3], missed: Option<(u32, Miss)>) {
    if let Some((call, story)) = current().zip(request()) {
        story.note_given(found.iter().sum());
        let missed = missed.map(|(blocks, why)| (blocks, story.explain(why)));
        call.outcome.borrow_mut().add(&Outcome { found, missed, error: None });
    }
}

/// The present call is answered thus.
pub(crate) fn note_answer(answer: &Result<Response>) {
    let Some(call) = current().filter(|call| call.trace.is_some()) else { return };
    match (answer, call.role.get()) {
        (Err(error), _) => call.outcome.borrow_mut().error = Some(error.clone()),
        (&Ok(Response::Count(found)), Role::Counts(keys)) if found < keys => {
            note_found([0; 3], Some((keys - found, Miss::Unknown)));
        }
        _ => {}
    }
}

/// Drops all that is remembered of a tenant's requests.
pub(crate) fn forget(tenant: &Tenant) {
    let is_its = |story: &Story| Tenant::of(&story.namespace).as_ref() == Some(tenant);
    requests::forget(is_its);
    let is_kept = |call: &Record| !call.request.as_deref().is_some_and(is_its);
    LOG.with_borrow_mut(|log| log.calls.iter_mut().for_each(|calls| calls.retain(is_kept)));
}

/// The present call waits from now on.
pub(crate) fn begin(cause: Cause, node: Option<NodeId>) -> Waiting {
    Waiting { call: current().map(|call| (Rc::downgrade(&call), Instant::now())), reason: (cause, node) }
}

/// The control thread has just got to a timer that was `due` then.
pub(crate) fn note_timer(due: Instant) {
    LOG.with_borrow_mut(|log| log.control_lag.record(due.elapsed()));
}

/// The counters that are kept here.
pub(crate) fn timings() -> Timings {
    LOG.with_borrow(|Log { waited_us, control_lag, .. }| Timings {
        waited_us: waited_us.clone(),
        control_lag: control_lag.clone(),
        ..Timings::default()
    })
}

/// The calls that are remembered.
pub(crate) fn calls() -> Vec<CallRecord> {
    let show = |record: &Record| CallRecord {
        request_id: record.request.as_ref().map(|it| it.id.to_string()),
        call: record.kind.into(),
        session: record.session,
        began_us: unix_us(record.began),
        took_us: us(record.until - record.began),
        waits: record.waits.to_vec(),
    };
    LOG.with_borrow(|log| log.calls.iter().flatten().map(show).collect())
}

impl Log {
    /// It has all its room from the start, so that the heap follows only what is stored.
    fn new() -> Self {
        let calls = std::array::from_fn(|_| VecDeque::with_capacity(KEPT_OF_EACH_CLASS));
        Self { waited_us: BTreeMap::new(), control_lag: Histogram::default(), calls }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Some((call, since)) = self.call.take().and_then(|(call, since)| Some((call.upgrade()?, since)))
        else {
            return;
        };
        let (Record { began, until, waits, .. }, now) = (&mut *call.record.borrow_mut(), Instant::now());
        let ((cause, node), since) = (self.reason, since.max(*until));
        if now - since < LEAST_WAIT {
            return;
        }
        let node = node.map(|it| it.key);
        add(waits, Wait { cause, node, after_us: us(since - *began), took_us: us(now - since) });
        *until = now;
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let (record, outcome) = (self.record.get_mut(), self.outcome.get_mut());
        if record.waits.is_empty() && record.request.is_none() {
            return;
        }
        let (request, waits) = (record.request.take(), std::mem::take(&mut record.waits));
        let record = Record { request, until: Instant::now(), waits, ..*record };
        record.request.iter().for_each(|story| story.end_call(&record, self.role.get(), outcome));
        if record.waits.is_empty() {
            return;
        }
        let class = (record.until - record.began).as_millis().checked_ilog(4).map_or(0, |power| power + 1);
        // A thread that ends may have dropped its log before its calls.
        let _ = LOG.try_with(|log| {
            let log = &mut *log.borrow_mut();
            record
                .waits
                .iter()
                .for_each(|wait| *log.waited_us.entry(wait.cause).or_default() += wait.took_us);
            let kept = &mut log.calls[(class as usize).min(CLASSES - 1)];
            if kept.len() == KEPT_OF_EACH_CLASS {
                kept.pop_front();
            }
            kept.push_back(record);
        });
    }
}

/// Adds `wait` to the one for the same thing, if there is one.
fn add(waits: &mut SmallVec<[Wait; 1]>, wait: Wait) {
    let place_of = |node| waits.iter().position(|it| (it.cause, it.node) == (wait.cause, node));
    let node = wait.node.filter(|&it| waits.len() < MAX_NAMED_WAITS || place_of(Some(it)).is_some());
    match place_of(node) {
        Some(place) => waits[place].took_us += wait.took_us,
        None => waits.push(Wait { node, ..wait }),
    }
}

/// When that was, in microseconds since 1970.
fn unix_us(time: Instant) -> u64 {
    us(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time.elapsed()))
}

fn current() -> Option<Rc<Call>> {
    CURRENT.try_with(Clone::clone).ok().flatten()
}

fn us(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, NodeKey};
    use tokio::time::sleep;

    use super::*;

    pub(super) async fn wait(cause: Cause, node: u64, ms: u64) {
        let _wait = begin(cause, Some(NodeId { key: NodeKey(node), incarnation: Incarnation(1) }));
        sleep(Duration::from_millis(ms)).await;
    }

    /// Runs `work` as a call of this request.
    pub(super) fn scope<F: Future>(request: u64, work: F) -> impl Future<Output = F::Output> {
        super::scope(Some((Trace::new(&request.to_string(), None), Duration::ZERO)), async {
            belongs_to(&Namespace::new("model").unwrap());
            work.await
        })
    }

    fn waits_of(call: &CallRecord) -> Vec<(Cause, Option<u64>, u64)> {
        call.waits.iter().map(|it| (it.cause, it.node.map(|key| key.0), it.took_us / 1000)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn waits_that_overlap_count_once_and_those_outside_a_call_not_at_all() {
        let call = async {
            wait(Cause::Owner, 1, 10).await;
            tokio::join!(wait(Cause::Source, 2, 20), wait(Cause::Drive, 3, 50));
            sleep(Duration::from_millis(7)).await;
            wait(Cause::Owner, 1, 5).await;
        };

        tokio::join!(scope(7, call), wait(Cause::Peer, 4, 30), scope(8, async {}));

        let [call] = &calls()[..] else { panic!("{:?}", calls()) };
        assert_eq!((call.request_id.as_deref(), call.took_us), (Some("7"), 72_000));
        assert_eq!(
            waits_of(call),
            [(Cause::Owner, Some(1), 15), (Cause::Source, Some(2), 20), (Cause::Drive, Some(3), 30)]
        );
        assert_eq!(timings().waited_us.values().sum::<u64>(), 65_000);
    }

    #[tokio::test(start_paused = true)]
    #[expect(clippy::async_yields_async, reason = "the rest is to outlast the call")]
    async fn a_call_lasts_until_what_it_has_left_running_ends() {
        let rest = scope(7, async { continued(wait(Cause::Source, 2, 20)) }).await;
        assert!(calls().is_empty());

        rest.await;

        assert_eq!(waits_of(&calls()[0]), [(Cause::Source, Some(2), 20)]);
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_bounded_and_quick_calls_push_out_no_slow_one() {
        let slow = async {
            for node in 0..100 {
                wait(Cause::Source, node, 10).await;
            }
        };
        scope(7, slow).await;
        for _ in 0..3 * KEPT_OF_EACH_CLASS {
            scope(8, wait(Cause::Owner, 1, 2)).await;
        }

        let calls = calls();
        let waits = waits_of(calls.iter().find(|call| call.request_id.as_deref() == Some("7")).unwrap());
        assert_eq!((calls.len(), waits.len()), (KEPT_OF_EACH_CLASS + 1, MAX_NAMED_WAITS + 1));
        assert_eq!(waits.last(), Some(&(Cause::Source, None, 920)));
    }
}
