//! Holds the views of an engine's ranks to its [`Bindings`]: it searches for the bound versions, and cuts off others.
//!
//! What it cuts off is missed, and not shed: nothing is overloaded, and the ranks should store those blocks anew.

use std::cell::{Cell, RefCell, RefMut};
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::rc::Rc;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashMapExt};
use tensorkeel_core::engine::{KeyRequest, Part, PinId, Request, Response, Search, SessionRequest, View};
use tensorkeel_core::{Error, Key, Namespace, Result, SessionId, Version};
use tokio::time::Instant;

use super::bindings::{Bindings, Readers, Second, Subject};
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
}

/// Keys that are asked for. Those that have had no answer when it is dropped count as missed.
struct Question {
    agreement: Rc<Agreement>,
    readers: Readers,
    subjects: Rc<[Subject]>,
    /// Those without an answer.
    open: Range<usize>,
    /// A search for the bound versions has ended early.
    is_gone: bool,
}

impl Agreement {
    pub(super) fn new() -> Rc<Self> {
        Rc::new(Self { bindings: RefCell::default(), began: Instant::now() })
    }

    /// Searches for ranks of the engine of `part`. `counted` has a bit for each of them that is not in a turn.
    pub(super) async fn search(
        self: &Rc<Self>,
        engine: &Engine,
        (part, counted): (Part, u64),
        search: Search,
        serve: impl AsyncFn(Request) -> Result<Response>,
    ) -> Result<Response> {
        let query = search.query();
        if query.versions.is_some() || matches!(search, Search::PrefixLen(_)) {
            return serve(search.into()).await;
        }
        let mut question = self.ask(part, of_keys(&query.namespace, part, query.keys.iter()));
        question.readers.bits = counted;
        question.open.start = query.keys.len().min(query.known as usize);
        let find = async |search: Search| serve(search.into()).await.map(into_view);
        let mut view = question.find_bound(engine, &search, find).await?;
        let held = question.answer(engine, &mut view, query.known as usize);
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
        let held = question.answer(engine, &mut view, 0);
        Ok(claim(engine, view, held, question))
    }

    /// As much of what a read of `session` has `found` as agrees with the other ranks' reads.
    pub(super) fn read(
        self: &Rc<Self>,
        engine: &Engine,
        part: Part,
        session: &SessionId,
        found: Result<Response>,
    ) -> Result<Response> {
        let view = found.map(into_view);
        let mut question = self.ask_read(part, session, view.as_ref().map_or(0, len));
        let mut view = view?;
        let held = question.answer(engine, &mut view, 0);
        Ok(claim(engine, view, held, question))
    }

    /// Every read counts for every position, also if it has failed or the session is shorter.
    ///
    /// The last subject is no position. It is never given, and has the count with which a further position begins.
    fn ask_read(self: &Rc<Self>, part: Part, session: &SessionId, found: usize) -> Question {
        let (mut bindings, all) = (self.bindings(), hash((session, part.group())));
        let positions = of_positions(session, part, 0..usize::MAX).enumerate();
        let positions = positions.take_while(|&(position, it)| position < found || bindings.has(it));
        let mut question = self.ask(part, positions.map(|(_, it)| it).chain([all]).collect());
        question.subjects[..found].iter().for_each(|it| bindings.follow(question.readers, *it, all));
        // A session has only one list.
        question.is_gone = true;
        question
    }

    /// Call it once all ranks have come for a write.
    pub(super) fn note_write(&self, part: Part, write: &Request) {
        let (namespace, blocks, positions) = match write {
            Request::Session(SessionRequest::Append(append)) => {
                let positions = append.at as usize..append.at as usize + append.new.blocks.len();
                (
                    &append.session.namespace,
                    &append.new.blocks,
                    of_positions(&append.session, part, positions).collect(),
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

    fn ask(self: &Rc<Self>, part: Part, subjects: Rc<[Subject]>) -> Question {
        let readers = Readers { bits: 1 << part.rank(), ranks: part.ranks() };
        Question { agreement: self.clone(), readers, open: 0..subjects.len(), subjects, is_gone: false }
    }

    fn bindings(&self) -> RefMut<'_, Bindings> {
        let mut bindings = self.bindings.borrow_mut();
        bindings.advance(self.began.elapsed().as_secs() as Second);
        bindings
    }
}

impl Claim {
    /// That of another rank for which the search was made. It goes through the rest of the stream by itself.
    ///
    /// `other` and `own` are the two ranks' bits, or 0 if they do not count.
    pub(super) fn split_off(&self, other: u64, own: u64) -> Self {
        let mut rest = self.rest.take();
        let other = rest.as_mut().map(|rest| {
            rest.readers.bits = own;
            Question {
                agreement: rest.agreement.clone(),
                readers: Readers { bits: other, ..rest.readers },
                subjects: rest.subjects.clone(),
                open: rest.open.clone(),
                is_gone: rest.is_gone,
            }
        });
        self.rest.set(rest);
        Self { held: self.held.clone(), rest: Cell::new(other) }
    }
}

impl Question {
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
        let exact = find(search.clone().exactly(versions.clone())).await?;
        let end = len(&exact);
        // What a session's copies lack may yet be found by its keys, with which the turn goes on.
        let proves_nothing = exact.shed || matches!(search, Search::Stale(..));
        if proves_nothing || end >= if first.arriving > 0 { versions.len() } else { found.len() } {
            return Ok(exact);
        }
        self.is_gone = true;
        let is_firm = |place: usize| {
            self.open.contains(&place)
                && !self.agreement.bindings().is_loose(self.readers, self.subjects[place])
        };
        if is_firm(end) {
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
            let bound = bindings.version(*subject).filter(|_| self.open.contains(&place));
            bound.or(found.get(place).copied())
        }));
        (!versions.starts_with(found) || is_arriving && versions.len() > found.len()).then_some(versions)
    }

    /// Answers the next keys with `view`, but for its first `known` blocks. It ends where the readers must miss.
    fn answer(&mut self, engine: &Engine, view: &mut View, known: usize) -> Held {
        let (versions, mut bindings) = (engine.versions_in(view), self.agreement.bindings());
        let blocks = self.subjects[self.open.clone()].iter().zip(versions.iter().skip(known));
        let given = blocks
            .take_while(|(it, version)| bindings.give(self.readers, **it, **version, self.is_gone))
            .count();
        if known + given < versions.len() {
            cut(view, (known + given) as u32);
        }
        let places = self.open.start..self.open.start + given;
        self.open.start = places.end;
        Held { agreement: self.agreement.clone(), subjects: self.subjects.clone(), places }
    }
}

impl Drop for Question {
    fn drop(&mut self) {
        let mut bindings = self.agreement.bindings();
        self.subjects[self.open.clone()].iter().for_each(|subject| bindings.miss(self.readers, *subject));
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

fn of_positions(session: &SessionId, part: Part, positions: Range<usize>) -> impl Iterator<Item = Subject> {
    let scope = hash((session, part.group()));
    positions.map(move |position| hash((scope, position)))
}

pub(super) fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

pub(super) fn into_view(response: Response) -> View {
    let Response::View(view) = response else { unreachable!("a resolve is answered by a view") };
    view
}

fn len(view: &View) -> usize {
    view.spans.iter().map(|span| span.blocks as usize).sum()
}

/// Misses all but the first `len` blocks.
pub(super) fn cut(view: &mut View, mut len: u32) {
    view.missed += std::mem::take(&mut view.arriving);
    view.spans.retain_mut(|span| {
        let kept = span.blocks.min(len);
        view.missed += span.blocks - kept;
        (span.blocks, len) = (kept, len - kept);
        kept > 0
    });
}
