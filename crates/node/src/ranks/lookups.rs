//! Gives an engine's other ranks what its first has found for a request.
//!
//! Only that rank ever chooses versions. So whatever this forgets, by age, by its bound or in a restart, costs the
//! others an error and never gives them another version. It pins nothing: a chunk that has left memory is missed.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use tensorkeel_core::engine::{Found, MAX_LAG, Part, Provenance, RankGroup, Response, Step};
use tensorkeel_core::{Digest, Error, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::engines::{Engine, WeakView};

/// Beyond this the oldest are forgotten early. It holds a thousand views of a thousand chunks.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Lookups {
    table: RefCell<Table>,
    /// For each request of which a rank is waiting.
    changed: RefCell<HashMap<(RankGroup, Digest), Weak<Notify>>>,
}

#[derive(Default)]
struct Table {
    answers: HashMap<(RankGroup, Subject), Answer>,
    /// When each was added, and its size. The oldest is the first.
    order: VecDeque<(Instant, (RankGroup, Subject), usize)>,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Step(Step),
    /// The steps of this request that the first rank has left out.
    Rest(Digest),
}

struct Answer {
    outcome: Result<(WeakView, Provenance)>,
    /// A bit for each rank that has had it.
    takers: u64,
}

impl Lookups {
    /// The pins that `outcome` names are those of `engine`.
    pub(super) fn share(&self, engine: &Engine, part: Part, step: Step, outcome: Result<Found>) {
        let outcome = outcome.and_then(|it| Ok((engine.weak_view(it.view, &it.pins)?, it.provenance)));
        self.add(part, step.request, Subject::Step(step), outcome);
    }

    /// The first rank will share nothing more of `request`.
    pub(super) fn end(&self, part: Part, request: Digest) {
        let text = "rank 0 has ended this request without looking for these blocks";
        self.add(part, request, Subject::Rest(request), Err(Error::Unavailable(text.into())));
    }

    /// Waits for the first rank's answer, and pins it for `engine`. A rank may have any number of replicas.
    pub(super) async fn take(
        &self,
        engine: &Engine,
        (part, is_replica): (Part, bool),
        step: Step,
        deadline: Instant,
    ) -> Result<Response> {
        let (group, taker) = (part.group(), u64::from(!is_replica) << part.rank());
        loop {
            if let Some(outcome) = self.table.borrow_mut().take(group, step, taker) {
                let (view, provenance) = outcome?;
                return Ok(Response::Taken(engine.pin_again(view)?, *provenance));
            }
            let late = |_| Error::Unavailable("rank 0 has not looked for these blocks".into());
            timeout_at(deadline, self.changes(group, step.request).notified()).await.map_err(late)?;
        }
    }

    fn add(&self, part: Part, request: Digest, subject: Subject, outcome: Result<(WeakView, Provenance)>) {
        self.table.borrow_mut().add((part.group(), subject), outcome);
        let changed = self.changed.borrow_mut().remove(&(part.group(), request));
        changed.and_then(|it| it.upgrade()).into_iter().for_each(|it| it.notify_waiters());
    }

    fn changes(&self, group: RankGroup, request: Digest) -> Rc<Notify> {
        let mut all = self.changed.borrow_mut();
        if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
        }
        let known = all.entry((group, request)).or_default();
        let changed = known.upgrade().unwrap_or_default();
        *known = Rc::downgrade(&changed);
        changed
    }
}

impl Table {
    fn add(&mut self, key: (RankGroup, Subject), outcome: Result<(WeakView, Provenance)>) {
        self.expire();
        let bytes = 2 * size_of::<(Subject, Answer)>() + outcome.as_ref().map_or(0, |it| it.0.footprint());
        match self.answers.entry(key) {
            Entry::Occupied(mut earlier) => earlier.get_mut().outcome = Err(named_twice()),
            Entry::Vacant(place) => {
                place.insert(Answer { outcome, takers: 0 });
                self.order.push_back((Instant::now(), key, bytes));
                self.bytes += bytes;
            }
        }
    }

    fn take(&mut self, group: RankGroup, step: Step, taker: u64) -> Option<Result<&(WeakView, Provenance)>> {
        self.expire();
        let key = (group, Subject::Step(step));
        if let Some(answer) = self.answers.get_mut(&key) {
            if answer.takers & taker != 0 {
                return Some(Err(named_twice()));
            }
            answer.takers |= taker;
        }
        let answer =
            self.answers.get(&key).or_else(|| self.answers.get(&(group, Subject::Rest(step.request))))?;
        Some(answer.outcome.as_ref().map_err(Error::clone))
    }

    fn expire(&mut self) {
        while let Some((_, key, bytes)) =
            self.order.pop_front_if(|(added, ..)| self.bytes > MAX_BYTES || added.elapsed() > MAX_LAG)
        {
            self.answers.remove(&key);
            self.bytes -= bytes;
        }
    }
}

fn named_twice() -> Error {
    Error::Invalid("two requests have one name: call `for_request` once for each, with a new name".into())
}
