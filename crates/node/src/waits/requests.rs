//! Adds up the calls of each of an engine's requests, by their kind.
//!
//! A request is remembered while it is among the latest, among the latest that were denied something, or has a call
//! that [`super`] keeps for its length. Its size does not grow with its calls. It has no key and no payload.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use smallvec::SmallVec;
use tensorkeel_core::engine::{
    Fork, JointRequest, KeyRequest, Miss, Outcome, Outline, ParentSpan, Request, RequestId, RequestStep,
    RequestStory, SessionRequest, Trace, Wait,
};
use tensorkeel_core::{Name, Namespace, NodeKey};
use tokio::time::Instant;

use super::exports::{self, Span};
use super::{OTHER, Record, add, unix_us, us};

const KEPT_LATEST: usize = 2048;
const KEPT_DENIED: usize = 256;

thread_local!(static STORIES: RefCell<Stories> = RefCell::default());

#[derive(Default)]
struct Stories {
    /// By the hash of id and namespace.
    all: HashMap<u64, Weak<Story>>,
    latest: VecDeque<Rc<Story>>,
    /// Those that lost blocks, were shed or had a call fail.
    denied: VecDeque<Rc<Story>>,
    count: u64,
}

/// One request, in one namespace.
pub(crate) struct Story {
    /// From 1 on, in the order of their first calls.
    pub(crate) number: u64,
    pub(crate) id: Box<str>,
    pub(crate) namespace: Namespace,
    pub(crate) parent: Option<ParentSpan>,
    began: Instant,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    session: Option<Name>,
    steps: Vec<Step>,
    open_calls: u32,
    loaded_blocks: u32,
    held_blocks: u32,
    /// How many blocks it first asked of its session, and how many keys it first sought.
    sought: (Option<u32>, Option<u32>),
    has_lost_keys: bool,
    is_denied: bool,
}

struct Step {
    kind: &'static str,
    calls: u32,
    began: Instant,
    /// Up to here its time has been counted.
    until: Instant,
    took_us: u64,
    outcome: Outcome,
    waits: SmallVec<[Wait; 1]>,
}

/// What a call is to its request.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Role {
    /// It asks for so many blocks of a session.
    Resolves(u32),
    /// It seeks so many keys.
    Searches(u32),
    /// It seeks the whole prompt again, of which the request has so many blocks already.
    Repeats(u32),
    /// It counts among so many keys.
    Counts(u32),
    /// It takes more of a stream, whose first call lasts until the last block has arrived.
    Follows,
    #[default]
    Other,
}

/// The requests whose ids contain `id`, of one `tenant` or of all.
pub(crate) fn matching(id: &RequestId, tenant: Option<&Name>) -> Vec<Rc<Story>> {
    let is_wanted = |it: &Rc<Story>| {
        it.id.contains(id.as_str()) && tenant.is_none_or(|name| it.namespace.tenant() == Some(name.as_str()))
    };
    STORIES.with_borrow(|stories| stories.all.values().filter_map(Weak::upgrade).filter(is_wanted).collect())
}

pub(super) fn forget(is_meant: impl Fn(&Story) -> bool) {
    STORIES.with_borrow_mut(|Stories { all, latest, denied, .. }| {
        all.retain(|_, story| story.upgrade().is_some_and(|story| !is_meant(&story)));
        [latest, denied].into_iter().for_each(|kept| kept.retain(|story| !is_meant(story)));
    });
}

/// The namespace of `request`, and its session.
pub(super) fn subject_of(request: &Request) -> Option<(Namespace, Option<&Name>)> {
    use SessionRequest as S;
    let session = match request {
        Request::Session(S::Open(session, _) | S::Read(session, _) | S::Next(session, _))
        | Request::Session(S::Resolve { session, .. } | S::Stream { session, .. })
        | Request::Session(S::PrefixLen { session, .. } | S::Agreeing { session, .. })
        | Request::Session(S::Fork(Fork { parent: session, .. }) | S::Overlap(Outline { session, .. }))
        | Request::Reserve(_, Some(session), _) => session,
        Request::Session(S::Append(append)) => &append.session,
        Request::Session(S::ResolveStale(name, query, _)) => {
            return Some((query.namespace.clone(), Some(name)));
        }
        Request::Keys(
            KeyRequest::Resolve(query, _) | KeyRequest::Stream(query, _) | KeyRequest::PrefixLen(query),
        ) => {
            return Some((query.namespace.clone(), None));
        }
        Request::Keys(KeyRequest::Put(put)) => return Some((put.namespace.clone(), None)),
        Request::Reserve(_, None, Some(namespace)) => return Some((namespace.clone(), None)),
        Request::Joint(_, JointRequest::Write(write)) => {
            return Some((write.destination().namespace().clone(), None));
        }
        _ => return None,
    };
    Some((session.namespace.clone(), Some(&session.name)))
}

impl Story {
    /// That to which a call belongs which is under way from now on.
    pub(super) fn join(trace: &Trace, namespace: &Namespace) -> Rc<Self> {
        let id = trace.id.as_str();
        let key = FixedState::default().hash_one((id, namespace));
        let story = STORIES.with_borrow_mut(|Stories { all, latest, count, .. }| {
            let known = all.get(&key).and_then(Weak::upgrade);
            known.filter(|it| *it.id == *id && it.namespace == *namespace).unwrap_or_else(|| {
                *count += 1;
                if count.is_multiple_of(KEPT_DENIED as u64) {
                    all.retain(|_, story| story.strong_count() > 0);
                }
                let story = Rc::new(Self {
                    number: *count,
                    id: id.into(),
                    namespace: namespace.clone(),
                    parent: trace.parent,
                    began: Instant::now(),
                    state: RefCell::default(),
                });
                all.insert(key, Rc::downgrade(&story));
                keep(latest, KEPT_LATEST, &story);
                story
            })
        });
        story.state.borrow_mut().open_calls += 1;
        story
    }

    pub(super) fn note_session(&self, session: &Name) {
        self.state.borrow_mut().session.get_or_insert_with(|| session.clone());
    }

    /// A search has ended at a block that is listed.
    pub(crate) fn note_lost_keys(&self) {
        self.state.borrow_mut().has_lost_keys = true;
    }

    /// A view cannot tell an unknown key from a lost one.
    pub(super) fn explain(&self, miss: Miss) -> Miss {
        if miss == Miss::Unknown && self.state.borrow().has_lost_keys { Miss::Lost } else { miss }
    }

    pub(super) fn note_given(&self, blocks: u32) {
        let held = &mut self.state.borrow_mut().held_blocks;
        *held = held.saturating_add(blocks);
    }

    /// The engine has released a view of `given` blocks, and has loaded so many `blocks` of them.
    pub(crate) fn note_loaded(self: &Rc<Self>, given: u32, blocks: u32) {
        let State { loaded_blocks, held_blocks, .. } = &mut *self.state.borrow_mut();
        (*loaded_blocks, *held_blocks) =
            (loaded_blocks.saturating_add(blocks), held_blocks.saturating_sub(given));
        exports::offer(self, || Span {
            kind: "release",
            began_us: unix_us(Instant::now()),
            loaded_blocks: Some(blocks),
            ..Span::default()
        });
    }

    pub(super) fn end_call(self: &Rc<Self>, call: &Record, role: Role, outcome: &Outcome) {
        let (&Record { kind, began, until, .. }, state) = (call, &mut *self.state.borrow_mut());
        state.open_calls -= 1;
        if kind == OTHER && call.waits.is_empty() && outcome.error.is_none() {
            return;
        }
        match role {
            Role::Resolves(blocks) => _ = state.sought.0.get_or_insert(blocks),
            Role::Searches(keys) => _ = state.sought.1.get_or_insert(keys),
            _ => {}
        }
        let place = state.steps.iter().position(|step| step.kind == kind).unwrap_or_else(|| {
            let (outcome, waits) = Default::default();
            state.steps.push(Step {
                kind,
                calls: 0,
                began,
                until: self.began.min(began),
                took_us: 0,
                outcome,
                waits,
            });
            state.steps.len() - 1
        });
        state.steps[place].add(call, role, outcome);
        let is_denied =
            outcome.error.is_some() || outcome.missed.is_some_and(|(_, why)| why != Miss::Unknown);
        if is_denied && !std::mem::replace(&mut state.is_denied, true) {
            // A thread that ends may have dropped them before its calls.
            let _ = STORIES.try_with(|stories| keep(&mut stories.borrow_mut().denied, KEPT_DENIED, self));
        }
        exports::offer(self, || Span {
            kind,
            began_us: unix_us(began),
            took_us: us(until - began),
            outcome: outcome.clone(),
            waits: call.waits.to_vec(),
            loaded_blocks: None,
        });
    }

    pub(crate) fn took_us(&self) -> u64 {
        self.state.borrow().steps.iter().map(|step| step.took_us).sum()
    }

    /// All but its events.
    pub(crate) fn tell(&self, node: &Name, name_of: impl Fn(NodeKey) -> String) -> RequestStory {
        let state = self.state.borrow();
        let mut steps = Vec::from_iter(&state.steps);
        steps.sort_by_key(|step| step.began);
        let step = |step: &Step| RequestStep {
            call: step.kind.into(),
            calls: step.calls,
            took_us: step.took_us,
            outcome: step.outcome.clone(),
            waits: step.waits.iter().map(|it| (it.cause, it.node.map(&name_of), it.took_us)).collect(),
        };
        RequestStory {
            id: RequestId::new(&self.id),
            node: node.clone(),
            namespace: self.namespace.clone(),
            session: state.session.clone(),
            trace_id: self.parent.as_ref().map(ParentSpan::trace_id),
            unix_ms: unix_us(self.began) / 1000,
            steps: steps.into_iter().map(step).collect(),
            open_calls: state.open_calls,
            diverged_at: state.diverged_at(),
            loaded_blocks: state.loaded_blocks,
            held_blocks: state.held_blocks,
            events: Vec::new(),
        }
    }
}

impl State {
    /// A turn asks its session for as many blocks as its prompt has, and then seeks the keys from where the two part.
    fn diverged_at(&self) -> Option<u32> {
        let agreed = self.sought.0?.checked_sub(self.sought.1?)?;
        let given: u32 = self.steps.iter().find(|step| step.kind == "resolve")?.outcome.found.iter().sum();
        (agreed < given).then_some(agreed)
    }
}

impl Step {
    fn add(&mut self, call: &Record, role: Role, outcome: &Outcome) {
        self.outcome.add(outcome);
        if let Role::Repeats(known) = role {
            self.outcome.found[0] = self.outcome.found[0].saturating_sub(known);
            self.outcome.missed = outcome.missed;
        }
        self.began = self.began.min(call.began);
        if role == Role::Follows {
            return;
        }
        // Calls may run side by side, so one counts only for the share of its time that no earlier one covers.
        let (own_us, all_us) = (us(call.until - call.began.max(self.until)), us(call.until - call.began));
        (self.calls, self.until, self.took_us) = (self.calls + 1, call.until, self.took_us + own_us);
        for &wait in &call.waits {
            let took_us = u128::from(wait.took_us) * u128::from(own_us) / u128::from(all_us.max(1));
            add(&mut self.waits, Wait { took_us: took_us as u64, ..wait });
        }
    }
}

impl Role {
    pub(super) fn of(request: &Request) -> Self {
        match request {
            Request::Session(
                SessionRequest::Resolve { limit, .. } | SessionRequest::Stream { limit, .. },
            ) => Self::Resolves(*limit),
            Request::Keys(KeyRequest::Resolve(query, _) | KeyRequest::Stream(query, _)) => {
                match query.known {
                    0 => Self::Searches(query.keys.len() as u32),
                    known => Self::Repeats(known),
                }
            }
            Request::Keys(KeyRequest::PrefixLen(query)) => Self::Counts(query.keys.len() as u32),
            Request::Session(SessionRequest::Next(..)) | Request::Keys(KeyRequest::Next(_)) => Self::Follows,
            _ => Self::Other,
        }
    }
}

fn keep(kept: &mut VecDeque<Rc<Story>>, most: usize, story: &Rc<Story>) {
    if kept.len() == most {
        kept.pop_front();
    }
    kept.push_back(story.clone());
}

#[cfg(test)]
mod tests {
    use super::super::tests::{scope, wait};
    use super::super::{Cause, describe, note_found};
    use super::*;

    fn told(id: &str) -> Vec<RequestStory> {
        let exact = matching(&RequestId::new(id), None).into_iter().filter(|it| *it.id == *id);
        exact.map(|it| it.tell(&Name::new("me").unwrap(), |key| key.0.to_string())).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn calls_side_by_side_count_once() {
        let append = async |ms| {
            describe("append", None);
            wait(Cause::Owner, 1, ms).await;
        };

        tokio::join!(scope(7, append(10)), scope(7, append(30)));
        scope(7, append(5)).await;

        let [step] = &told("7")[0].steps[..] else { panic!() };
        assert_eq!((step.calls, step.took_us), (3, 35_000));
        assert_eq!(step.waits, [(Cause::Owner, Some("1".into()), 35_000)]);
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_bounded_and_a_flood_spares_all_of_a_slow_request_and_of_one_that_lost_blocks() {
        let lookup = async |missed| {
            describe("lookup", None);
            note_found([1, 0, 0], missed);
        };
        scope(1, lookup(None)).await;
        scope(1, wait(Cause::Source, 2, 500)).await;
        scope(2, lookup(Some((3, Miss::Lost)))).await;

        for request in 3..5 * KEPT_LATEST as u64 {
            scope(request, lookup(Some((3, Miss::Unknown)))).await;
        }

        assert_eq!((told("1")[0].steps.len(), told("2").len(), told("3").len()), (2, 1, 0));
        assert_eq!(matching(&RequestId::new(""), None).len(), KEPT_LATEST + 2);
        assert!(STORIES.with_borrow(|stories| stories.all.len()) <= KEPT_LATEST + KEPT_DENIED + 2);
    }
}
