//! Counts a prefix once for the ranks that ask about it at the same moment. That only saves work.
//!
//! The count begins after the last of those calls, so no answer is older than its call.

use std::cell::RefCell;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{KeyRequest, Part, Query, RankGroup, Request, Response};
use tensorkeel_core::{Key, Namespace, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// How long a count waits for the other ranks. A rank's thread may wait as long for Python's interpreter.
const MAX_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Counts(RefCell<HashMap<Subject, Gathering>>);

/// What tells nearly all counts apart: their namespace, last key and length, and the engine.
type Subject = (Namespace, Option<Key>, usize, RankGroup);

struct Gathering {
    query: Query,
    /// A bit for each rank that has come.
    present: u64,
    calls: Vec<Waiting>,
}

struct Waiting {
    rank: usize,
    deadline: Instant,
    waker: oneshot::Sender<Woken>,
}

enum Woken {
    ToLead(Query, Vec<Waiting>),
    With(Result<Response>),
}

impl Counts {
    pub(super) async fn count(
        &self,
        part: Part,
        query: Query,
        deadline: Instant,
        serve: impl AsyncFn(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let (query, others) = match self.wait(part, query, deadline).await {
            Woken::ToLead(query, others) => (query, others),
            Woken::With(outcome) => return outcome,
        };
        let deadline = others.iter().map(|other| other.deadline).fold(deadline, Instant::min);
        let outcome = serve(Request::Keys(KeyRequest::PrefixLen(query)), deadline).await;
        others.into_iter().for_each(|other| drop(other.waker.send(Woken::With(outcome.clone()))));
        outcome
    }

    async fn wait(&self, part: Part, query: Query, deadline: Instant) -> Woken {
        let subject = (query.namespace.clone(), query.keys.last().cloned(), query.keys.len(), part.group());
        let suits = |it: &Gathering| {
            it.query == query && it.calls.iter().all(|call| are_close(call.deadline, deadline))
        };
        if !self.0.borrow().get(&subject).is_none_or(suits) {
            return Woken::ToLead(query, Vec::new());
        }
        let (waker, mut woken) = oneshot::channel();
        let present = self.arrive(subject.clone(), query, Waiting { rank: part.rank(), deadline, waker });
        let patience = MAX_WAIT.min(deadline.saturating_duration_since(Instant::now()) / 4);
        if present < part.ranks()
            && let Ok(woken) = timeout(patience, &mut woken).await
        {
            return woken.expect("every call is woken");
        }
        self.begin(&subject);
        woken.await.expect("every call is woken")
    }

    /// Gives how many ranks have come.
    fn arrive(&self, subject: Subject, query: Query, call: Waiting) -> usize {
        let mut gatherings = self.0.borrow_mut();
        let gathering =
            gatherings.entry(subject).or_insert(Gathering { query, present: 0, calls: Vec::new() });
        gathering.present |= 1 << call.rank;
        gathering.calls.push(call);
        gathering.present.count_ones() as usize
    }

    /// Has the lowest rank count for all that have come, so that one rank's gate sees the engine's whole load.
    fn begin(&self, subject: &Subject) {
        let Some(Gathering { query, mut calls, .. }) = self.0.borrow_mut().remove(subject) else { return };
        calls.sort_by_key(|call| call.rank);
        drop(calls.remove(0).waker.send(Woken::ToLead(query, calls)));
    }
}

/// Whether a count that ends at the earlier of two deadlines takes less than a quarter from the other call's time.
fn are_close(one: Instant, other: Instant) -> bool {
    one.max(other) - one.min(other) <= one.max(other).saturating_duration_since(Instant::now()) / 4
}
