//! Makes one search by keys for the ranks that ask the same at about the same moment, and gives all its answer.
//!
//! The search begins only after the last of those calls, so no answer is older than its call. A rank that comes later
//! has a search of its own. Either goes through the [`Agreement`].

use std::cell::RefCell;
use std::mem::{Discriminant, discriminant};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{Part, RankGroup, Request, Response, Search};
use tensorkeel_core::{Key, Namespace, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::agreement::{Agreement, Claim};
use crate::engines::{Engine, ViewCopy, Viewer};

/// How long a search waits for the other ranks. A rank's thread may wait as long for Python's interpreter.
const MAX_WAIT: Duration = Duration::from_millis(5);

pub(super) struct Searches {
    gatherings: RefCell<HashMap<Subject, Gathering>>,
    agreement: Rc<Agreement>,
}

/// What tells nearly all searches apart: their kind, namespace, last key and length, and the engine.
type Subject = (Discriminant<Search>, Namespace, Option<Key>, usize, RankGroup);

struct Gathering {
    search: Search,
    /// A bit for each rank that has come.
    present: u64,
    calls: Vec<Waiting>,
}

struct Waiting {
    rank: usize,
    /// The rank's bit, unless its search is a turn's.
    counted: u64,
    viewer: Viewer,
    deadline: Instant,
    waker: oneshot::Sender<Woken>,
}

enum Woken {
    ToLead(Search, Vec<Waiting>),
    WithView(ViewCopy, Option<Claim>),
    With(Result<Response>),
}

impl Searches {
    pub(super) fn new(agreement: Rc<Agreement>) -> Self {
        Self { gatherings: RefCell::default(), agreement }
    }

    pub(super) async fn search(
        &self,
        engine: &Engine,
        (part, is_in_turn): (Part, bool),
        search: Search,
        deadline: Instant,
        serve: impl AsyncFn(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let own = u64::from(!is_in_turn) << part.rank();
        let (search, others) = match self.wait(engine.viewer(), (part, own), search, deadline).await {
            Woken::ToLead(search, others) => (search, others),
            Woken::WithView(copy, claim) => {
                let view = engine.pin_copy(copy)?;
                claim.into_iter().for_each(|claim| engine.tie(view.pin, claim));
                return Ok(Response::View(view));
            }
            Woken::With(outcome) => return outcome,
        };
        let deadline = others.iter().map(|other| other.deadline).fold(deadline, Instant::min);
        let counted = others.iter().fold(own, |bits, other| bits | other.counted);
        let serve = async |request| serve(request, deadline).await;
        let outcome = self.agreement.search(engine, (part, counted), search, serve).await;
        for Waiting { counted, viewer, waker, .. } in others {
            drop(waker.send(match &outcome {
                Ok(Response::View(view)) => {
                    let claim = engine.tied::<Claim>(view.pin).map(|it| it.split_off(counted, own));
                    Woken::WithView(engine.copy_view(view, viewer), claim)
                }
                outcome => Woken::With(outcome.clone()),
            }));
        }
        outcome
    }

    async fn wait(
        &self,
        viewer: Viewer,
        (part, counted): (Part, u64),
        search: Search,
        deadline: Instant,
    ) -> Woken {
        let query = search.query();
        let subject = (
            discriminant(&search),
            query.namespace.clone(),
            query.keys.last().cloned(),
            query.keys.len(),
            part.group(),
        );
        let suits = |it: &Gathering| {
            it.search == search && it.calls.iter().all(|call| are_close(call.deadline, deadline))
        };
        if !self.gatherings.borrow().get(&subject).is_none_or(suits) {
            return Woken::ToLead(search, Vec::new());
        }
        let (waker, mut woken) = oneshot::channel();
        let present = self.arrive(
            subject.clone(),
            search,
            Waiting { rank: part.rank(), counted, viewer, deadline, waker },
        );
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
        let mut gatherings = self.gatherings.borrow_mut();
        let gathering =
            gatherings.entry(subject).or_insert(Gathering { search, present: 0, calls: Vec::new() });
        gathering.present |= 1 << call.rank;
        gathering.calls.push(call);
        gathering.present.count_ones() as usize
    }

    /// Has the lowest rank search for all that have come, so that one rank's gate sees the engine's whole load.
    fn begin(&self, subject: &Subject) {
        let Some(Gathering { search, mut calls, .. }) = self.gatherings.borrow_mut().remove(subject) else {
            return;
        };
        calls.sort_by_key(|call| call.rank);
        drop(calls.remove(0).waker.send(Woken::ToLead(search, calls)));
    }
}

/// Whether a search that ends at the earlier of two deadlines takes less than a quarter from the other call's time.
fn are_close(one: Instant, other: Instant) -> bool {
    one.max(other) - one.min(other) <= one.max(other).saturating_duration_since(Instant::now()) / 4
}
