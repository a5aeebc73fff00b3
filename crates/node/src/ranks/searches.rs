//! Makes one search by keys for the ranks that ask the same at about the same moment, and gives all its answer.
//!
//! The search begins only after the last of those calls, so no answer is older than its call. A rank that comes later
//! has a search of its own.

use std::cell::RefCell;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{KeyRequest, Part, Request, Response, Search};
use tensorkeel_core::{Key, Namespace, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::engines::{Engine, ViewCopy, Viewer};

/// How long a search waits for the other ranks. A rank's thread may wait as long for Python's interpreter.
const MAX_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Searches(RefCell<HashMap<Subject, Gathering>>);

/// What tells nearly all searches apart: their kind, namespace, last key and length, and the number of ranks.
type Subject = (Discriminant<Search>, Namespace, Option<Key>, usize, usize);

struct Gathering {
    search: Search,
    /// A bit for each rank that has come.
    present: u64,
    calls: Vec<Waiting>,
}

struct Waiting {
    rank: usize,
    viewer: Viewer,
    deadline: Instant,
    waker: oneshot::Sender<Woken>,
}

enum Woken {
    ToLead(Search, Vec<Waiting>),
    WithView(ViewCopy),
    With(Result<Response>),
}

impl Searches {
    pub(super) async fn search(
        &self,
        engine: &Engine,
        part: Part,
        search: Search,
        deadline: Instant,
        serve: impl AsyncFnOnce(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let (search, others) = match self.wait(engine.viewer(), part, search, deadline).await {
            Woken::ToLead(search, others) => (search, others),
            Woken::WithView(copy) => return engine.pin_copy(copy).map(Response::View),
            Woken::With(outcome) => return outcome,
        };
        let deadline = others.iter().map(|other| other.deadline).fold(deadline, Instant::min);
        let outcome = serve(Request::Keys(KeyRequest::from(search)), deadline).await;
        for Waiting { viewer, waker, .. } in others {
            drop(waker.send(match &outcome {
                Ok(Response::View(view)) => Woken::WithView(engine.copy_view(view, viewer)),
                outcome => Woken::With(outcome.clone()),
            }));
        }
        outcome
    }

    async fn wait(&self, viewer: Viewer, part: Part, search: Search, deadline: Instant) -> Woken {
        let query = search.query();
        let subject = (
            discriminant(&search),
            query.namespace.clone(),
            query.keys.last().cloned(),
            query.keys.len(),
            part.ranks(),
        );
        if self.0.borrow().get(&subject).is_some_and(|gathering| gathering.search != search) {
            return Woken::ToLead(search, Vec::new());
        }
        let (waker, mut woken) = oneshot::channel();
        let present =
            self.arrive(subject.clone(), search, Waiting { rank: part.rank(), viewer, deadline, waker });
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
    fn arrive(&self, subject: Subject, search: Search, call: Waiting) -> usize {
        let mut gatherings = self.0.borrow_mut();
        let gathering =
            gatherings.entry(subject).or_insert(Gathering { search, present: 0, calls: Vec::new() });
        gathering.present |= 1 << call.rank;
        gathering.calls.push(call);
        gathering.present.count_ones() as usize
    }

    /// Has the lowest rank search for all that have come, so that one rank's gate sees the engine's whole load.
    fn begin(&self, subject: &Subject) {
        let Some(Gathering { search, mut calls, .. }) = self.0.borrow_mut().remove(subject) else { return };
        calls.sort_by_key(|call| call.rank);
        drop(calls.remove(0).waker.send(Woken::ToLead(search, calls)));
    }
}
