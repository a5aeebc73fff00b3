//! Holds the views of an engine's ranks to its [`Bindings`]: it searches for the bound versions, and cuts off others.
//!
//! Two sessions may rightly have two versions of a key. So a turn's blocks, whether from its handle or by their keys,
//! are owed at their places in its session, and only those that it finds by keys are bound.

use std::cell::{Cell, RefCell, RefMut};
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::rc::Rc;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashMapExt};
use tensorkeel_core::engine::{KeyRequest, Part, PinId, Request, Response, Search, SessionRequest, View};
use tensorkeel_core::{Error, Key, Namespace, Result, SessionId, Version};
use tokio::time::Instant;

use super::bindings::{Bindings, Second, Subject};
use super::calls::{Call, Topic};
use crate::engines::Engine;

pub(super) struct Agreement {
    bindings: RefCell<Bindings>,
    began: Instant,
}

/// What lasts as long as one rank's view.
pub(super) struct Claim {
    held: Rc<Held>,
    /// What the rest of its stream is to answer.
    rest: Cell<Option<Question>>,
}

/// Keys that were given.
struct Held {
    agreement: Rc<Agreement>,
    subjects: Rc<[Subject]>,
    places: Range<usize>,
    /// Shows the debts that the view is still held.
    _view: Rc<()>,
}

/// Blocks that are asked for.
struct Question {
    agreement: Rc<Agreement>,
    /// The call that binds the `subjects`. A handle's view has neither.
    call: Option<Call>,
    subjects: Rc<[Subject]>,
    /// The resolve of a turn or handle that this is a part of, and the first block's position in it.
    turn: Option<(Call, usize)>,
    /// How many have had their answer.
    answered: usize,
    /// A search for the bound versions has ended early.
    is_gone: bool,
}

impl Agreement {
    pub(super) fn new() -> Rc<Self> {
        Rc::new(Self { bindings: RefCell::default(), began: Instant::now() })
    }

    /// Searches for the rank with `part`, and for those in `others`, which has a bit for each.
    pub(super) async fn search(
        self: &Rc<Self>,
        engine: &Engine,
        (part, others): (Part, u64),
        search: Search,
        serve: impl AsyncFn(Request) -> Result<Response>,
    ) -> Result<Response> {
        let query = search.query();
        if query.versions.is_some() || matches!(search, Search::PrefixLen(_)) {
            return serve(search.into()).await;
        }
        let (callers, subjects) = (callers(part, others), of_keys(&query.namespace, part, query.keys.iter()));
        let call = self.bindings().begin(hash((&query.turn, part.group(), &subjects)), callers);
        let turn = query.turn.clone().map(|(name, position)| {
            let topic = turns_of(&SessionId { namespace: query.namespace.clone(), name }, part);
            let count = if matches!(search, Search::Stale(..)) { Bindings::begin } else { Bindings::go_on };
            (count(&mut self.bindings(), topic, callers), position as usize)
        });
        let answered = query.keys.len().min(query.known as usize);
        let mut question = Question { call: Some(call), subjects, turn, answered, ..self.ask() };
        let find = async |search: Search| serve(search.into()).await.map(into_view);
        let mut view = question.find_bound(engine, &search, find).await?;
        // A turn that has fallen back goes on by keys, unless its view is shed.
        let sheds = !matches!(search, Search::Stale(..)) || view.shed;
        let held = question.answer(engine, &mut view, query.known as usize, sheds);
        Ok(claim(engine, view, held, question))
    }

    /// The batch of a stream that follows the view `after`.
    pub(super) async fn next(
        engine: &Engine,
        after: PinId,
        batch: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let rest = engine.tied::<Claim>(after).and_then(|claim| claim.rest.take());
        let mut question = rest.ok_or_else(|| Error::Invalid(format!("nothing follows view {}", after.0)))?;
        let mut view = into_view(batch.await?);
        let held = question.answer(engine, &mut view, 0, question.call.is_some());
        Ok(claim(engine, view, held, question))
    }

    /// As much of what a `read` of `session` finds as agrees with the other ranks' reads.
    pub(super) async fn read(
        self: &Rc<Self>,
        engine: &Engine,
        (part, session): (Part, &SessionId),
        read: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let call = self.bindings().begin(hash(("reads", session, part.group())), callers(part, 0));
        let mut view = into_view(read.await?);
        let subjects = of_positions(session, part, 0..len(&view));
        // A session has only one list.
        let mut question = Question { call: Some(call), subjects, is_gone: true, ..self.ask() };
        let held = question.answer(engine, &mut view, 0, false);
        Ok(claim(engine, view, held, question))
    }

    /// As much of a handle's `view` as agrees with what the other ranks have resolved in `session`.
    pub(super) async fn listed(
        self: &Rc<Self>,
        engine: &Engine,
        (part, session): (Part, &SessionId),
        view: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let call = self.bindings().begin(turns_of(session, part), callers(part, 0));
        let mut view = into_view(view.await?);
        let mut question = Question { turn: Some((call, 0)), ..self.ask() };
        let held = question.answer(engine, &mut view, 0, false);
        Ok(claim(engine, view, held, question))
    }

    /// Call it once all ranks have come for a write.
    pub(super) fn note_write(&self, part: Part, write: &Request) {
        let (namespace, blocks, positions) = match write {
            Request::Session(SessionRequest::Append(append)) => {
                // All ranks have one handle, and are past their resolves.
                self.bindings().forget(turns_of(&append.session, part));
                let positions = append.at as usize..append.at as usize + append.new.blocks.len();
                (
                    &append.session.namespace,
                    &append.new.blocks,
                    of_positions(&append.session, part, positions),
                )
            }
            Request::Keys(KeyRequest::Put(put)) => (&put.namespace, &put.new.blocks, Rc::default()),
            _ => return,
        };
        let mut bindings = self.bindings();
        for subjects in [of_keys(namespace, part, blocks.iter().map(|block| &block.key)), positions] {
            subjects.iter().zip(blocks).for_each(|(subject, block)| bindings.save(*subject, block.version));
        }
    }

    fn ask(self: &Rc<Self>) -> Question {
        let (agreement, subjects) = (self.clone(), Rc::default());
        Question { agreement, call: None, subjects, turn: None, answered: 0, is_gone: false }
    }

    fn bindings(&self) -> RefMut<'_, Bindings> {
        let mut bindings = self.bindings.borrow_mut();
        bindings.advance(self.began.elapsed().as_secs() as Second);
        bindings
    }
}

impl Claim {
    /// That of another `rank` for which the search was made. It goes through the rest of the stream by itself.
    pub(super) fn split_off(&self, rank: usize) -> Self {
        let rest = self.rest.take();
        self.rest.set(rest.as_ref().map(|rest| rest.of(|it| it != rank)));
        Self { held: self.held.clone(), rest: Cell::new(rest.map(|rest| rest.of(|it| it == rank))) }
    }
}

impl Question {
    /// That of some of its `ranks`.
    fn of(&self, ranks: impl Fn(usize) -> bool) -> Self {
        Self {
            agreement: self.agreement.clone(),
            call: self.call.as_ref().map(|call| call.of(&ranks)),
            subjects: self.subjects.clone(),
            turn: self.turn.as_ref().map(|(call, position)| (call.of(&ranks), *position)),
            ..*self
        }
    }

    /// The answer to `search`, with the bound versions as far as they can be had.
    async fn find_bound(
        &mut self,
        engine: &Engine,
        search: &Search,
        find: impl AsyncFn(Search) -> Result<View>,
    ) -> Result<View> {
        let first = find(search.clone()).await?;
        let found = engine.versions_in(&first);
        let Some(mut versions) = self.bound_instead(&found, first.arriving > 0) else { return Ok(first) };
        engine.release(first.pin);
        let mut exact = find(search.clone().exactly(versions.clone())).await?;
        let end = len(&exact);
        if exact.shed || end >= if first.arriving > 0 { versions.len() } else { found.len() } {
            return Ok(exact);
        }
        self.is_gone = true;
        let is_firm = |place: usize| {
            let (call, other) = (self.call.as_ref().expect("a search has one"), found.get(place).copied());
            (self.answered..self.subjects.len()).contains(&place)
                && !self.agreement.bindings().allows(
                    call,
                    self.subjects[place],
                    other.filter(|it| Some(it) != versions.get(place)),
                    true,
                )
        };
        if is_firm(end) {
            exact.shed = !matches!(search, Search::Stale(..));
            return Ok(exact);
        }
        let last_firm = (0..end).rfind(|&place| found.get(place) != Some(&versions[place]) && is_firm(place));
        engine.release(exact.pin);
        versions.truncate(last_firm.map_or(0, |place| place + 1));
        find(if versions.is_empty() { search.clone() } else { search.clone().exactly(versions) }).await
    }

    /// The versions to ask for, if others are bound than were `found`, or than may be arriving.
    fn bound_instead(&self, found: &[Version], is_arriving: bool) -> Option<Vec<Version>> {
        let mut bindings = self.agreement.bindings();
        let versions = Vec::from_iter(self.subjects.iter().enumerate().map_while(|(place, subject)| {
            let bound = bindings.version(*subject).filter(|_| place >= self.answered);
            bound.or(found.get(place).copied())
        }));
        (!versions.starts_with(found) || is_arriving && versions.len() > found.len()).then_some(versions)
    }

    /// Answers with `view`, but for its first `known` blocks. It ends where the ranks must miss, and is then marked as `sheds` says.
    fn answer(&mut self, engine: &Engine, view: &mut View, known: usize, sheds: bool) -> Held {
        let blocks = engine.blocks_in(view, |key, version| (self.turn.as_ref().map(|_| hash(key)), version));
        let (first, token, mut bindings) = (self.answered, Rc::new(()), self.agreement.bindings());
        for (place, &(key, version)) in (first..).zip(blocks.iter().skip(known)) {
            let bound = self.call.as_ref().zip(self.subjects.get(place).copied());
            let in_turn =
                self.turn.as_ref().map(|(call, from)| (call, hash((call.tally.id, from + place, key))));
            let both = bound.into_iter().chain(in_turn);
            if !both.clone().all(|(call, it)| bindings.allows(call, it, Some(version), self.is_gone)) {
                cut(view, (known + place - first) as u32);
                view.shed = sheds;
                break;
            }
            bound.into_iter().for_each(|(_, subject)| bindings.bind(subject, version));
            both.for_each(|(call, subject)| bindings.give(call, subject, version, &token));
            self.answered += 1;
        }
        let places = first.min(self.subjects.len())..self.answered.min(self.subjects.len());
        Held { agreement: self.agreement.clone(), subjects: self.subjects.clone(), places, _view: token }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut bindings = self.agreement.bindings();
        self.subjects[self.places.clone()].iter().for_each(|subject| bindings.release(*subject));
    }
}

fn claim(engine: &Engine, view: View, held: Held, rest: Question) -> Response {
    engine.tie(view.pin, Claim { held: Rc::new(held), rest: Cell::new((view.arriving > 0).then_some(rest)) });
    Response::View(view)
}

/// A session may have one key several times, with other bytes. So each repeat is a subject of its own.
fn of_keys<'a>(
    namespace: &Namespace,
    part: Part,
    keys: impl ExactSizeIterator<Item = &'a Key>,
) -> Rc<[Subject]> {
    let (scope, mut repeats) = (hash((namespace, part.group())), HashMap::with_capacity(keys.len()));
    let firsts = keys.map(|key| hash((scope, key.as_bytes())));
    firsts
        .map(|first| first.wrapping_add(*repeats.entry(first).and_modify(|it| *it += 1).or_insert(0)))
        .collect()
}

fn of_positions(session: &SessionId, part: Part, positions: Range<usize>) -> Rc<[Subject]> {
    let scope = hash((session, part.group()));
    positions.map(|position| hash((scope, position))).collect()
}

fn turns_of(session: &SessionId, part: Part) -> Topic {
    hash(("turns", session, part.group()))
}

fn callers(part: Part, others: u64) -> (u64, usize) {
    (1 << part.rank() | others, part.ranks())
}

fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

fn into_view(response: Response) -> View {
    let Response::View(view) = response else { unreachable!("a resolve is answered by a view") };
    view
}

fn len(view: &View) -> usize {
    view.spans.iter().map(|span| span.blocks as usize).sum()
}

/// Misses all but the first `len` blocks.
fn cut(view: &mut View, mut len: u32) {
    view.missed += std::mem::take(&mut view.arriving);
    view.spans.retain_mut(|span| {
        let kept = span.blocks.min(len);
        view.missed += span.blocks - kept;
        (span.blocks, len) = (kept, len - kept);
        kept > 0
    });
}
