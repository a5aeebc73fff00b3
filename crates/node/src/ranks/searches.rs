//! Makes one search by keys for the ranks that ask the same at about the same moment, and gives all its answer.
//!
//! The search begins only after the last of those calls, so no answer is older than its call. A rank that comes later
//! has a search of its own, which gives it the versions that the others have, or else a miss.

use std::cell::RefCell;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{
    KeyRequest, Part, Query, RankGroup, Request, Response, Search, SessionRequest, View,
};
use tensorkeel_core::{Key, KeyHash, Namespace, Result, Version};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::sightings::{Readers, Sightings};
use crate::engines::{Engine, ViewCopy, Viewer};

/// How long a search waits for the other ranks. A rank's thread may wait as long for Python's interpreter.
const MAX_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Searches {
    gatherings: RefCell<HashMap<Subject, Gathering>>,
    sightings: RefCell<Sightings>,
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
        serve: impl AsyncFn(Request, Instant) -> Result<Response>,
    ) -> Result<Response> {
        let (search, others) = match self.wait(engine.viewer(), part, search, deadline).await {
            Woken::ToLead(search, others) => (search, others),
            Woken::WithView(copy) => return engine.pin_copy(copy).map(Response::View),
            Woken::With(outcome) => return outcome,
        };
        let deadline = others.iter().map(|other| other.deadline).fold(deadline, Instant::min);
        let readers =
            others.iter().map(|it| it.rank).fold(Readers::new(&search.query().namespace, part), Readers::and);
        let serve = async |search: Search| serve(Request::Keys(search.into()), deadline).await;
        let outcome = match readers.are_all() || search.query().versions.is_some() {
            true => serve(search).await,
            false => self.search_apart(engine, readers, search, serve).await,
        };
        for Waiting { viewer, waker, .. } in others {
            drop(waker.send(match &outcome {
                Ok(Response::View(view)) => Woken::WithView(engine.copy_view(view, viewer)),
                outcome => Woken::With(outcome.clone()),
            }));
        }
        outcome
    }

    /// As much of a stream's next `batch` as agrees with what the other ranks have.
    pub(super) fn agree_on_batch(
        &self,
        engine: &Engine,
        namespace: &Namespace,
        part: Part,
        batch: Response,
    ) -> Response {
        self.agree(engine, Readers::new(namespace, part), 0, batch)
    }

    /// Call it once all ranks have come for a write.
    pub(super) fn note_write(&self, namespace: &Namespace, part: Part, write: &Request) {
        let new = match write {
            Request::Session(SessionRequest::Append(append)) => &append.new,
            Request::Keys(KeyRequest::Put(put)) => &put.new,
            _ => return,
        };
        let keys = new.blocks.iter().map(|block| KeyHash::of(block.key.as_bytes()));
        self.sightings.borrow_mut().forget(Readers::new(namespace, part), keys);
    }

    /// Searches for some of an engine's ranks.
    async fn search_apart(
        &self,
        engine: &Engine,
        readers: Readers,
        search: Search,
        serve: impl AsyncFn(Search) -> Result<Response>,
    ) -> Result<Response> {
        let mut found = serve(search.clone()).await?;
        if let (Search::Resolve(query, limit) | Search::Stream(query, limit), Response::View(view)) =
            (&search, &found)
            && let Some((agreed, versions)) =
                self.earlier_versions(readers, query, &engine.versions_in(view), view.arriving > 0)
        {
            // Only a rank that is behind takes a shorter prefix for the sake of the earlier versions.
            let needed = if self.are_behind(readers, &query.keys[agreed]) { agreed + 1 } else { len(view) };
            engine.release(view.pin);
            let exact = Query { versions: Some(versions), ..query.clone() };
            found = serve(Search::Resolve(exact, *limit)).await?;
            if let Response::View(view) = &found
                && len(view) < needed
            {
                engine.release(view.pin);
                found = serve(search.clone()).await?;
            }
        }
        Ok(self.agree(engine, readers, search.query().known as usize, found))
    }

    /// If the engine has had other versions than were `found`: how many blocks agree, and the versions to ask for.
    fn earlier_versions(
        &self,
        readers: Readers,
        query: &Query,
        found: &[(KeyHash, Version)],
        is_arriving: bool,
    ) -> Option<(usize, Vec<Version>)> {
        // What another rank has had was local, so what is being fetched in its place may be another version.
        let next = query.keys.get(found.len()).filter(|_| is_arriving);
        let doubted = next.is_some_and(|key| self.are_behind(readers, key)).then_some(found.len());
        let mut sightings = self.sightings.borrow_mut();
        let earlier = sightings.version(readers);
        let differs = |&at: &usize| earlier(found[at].0).is_some_and(|version| version != found[at].1);
        let agreed = (query.known as usize..found.len()).find(differs).or(doubted)?;
        let rest = query.keys[agreed..].iter().map_while(|key| earlier(KeyHash::of(key.as_bytes())));
        Some((agreed, found[..agreed].iter().map(|(_, version)| *version).chain(rest).collect()))
    }

    fn are_behind(&self, readers: Readers, key: &Key) -> bool {
        self.sightings.borrow().are_behind(readers, KeyHash::of(key.as_bytes()))
    }

    /// Ends what was `found` where ranks that are ahead have another version. Its first `known` blocks are not used.
    fn agree(&self, engine: &Engine, readers: Readers, known: usize, mut found: Response) -> Response {
        if let Response::View(view) = &mut found
            && let Some(blocks) = engine.versions_in(view).get(known..)
            && let Some(agreed) = self.sightings.borrow_mut().note(readers, blocks)
        {
            cut(view, (known + agreed) as u32);
        }
        found
    }

    async fn wait(&self, viewer: Viewer, part: Part, search: Search, deadline: Instant) -> Woken {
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

fn len(view: &View) -> usize {
    view.spans.iter().map(|span| span.blocks as usize).sum()
}

/// Misses all but the first `len` blocks.
fn cut(view: &mut View, mut len: u32) {
    view.missed += std::mem::take(&mut view.arriving);
    view.shed = true;
    view.spans.retain_mut(|span| {
        let kept = span.blocks.min(len);
        view.missed += span.blocks - kept;
        (span.blocks, len) = (kept, len - kept);
        kept > 0
    });
}
