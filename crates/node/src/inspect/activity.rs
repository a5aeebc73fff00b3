//! Counts and times engines' calls. It is on every turn's path, so it takes no lock and starts no task.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tensorkeel_core::engine::{KeyRequest, PinId, Request, Response, SessionRequest};
use tensorkeel_core::inspect::Histogram;
use tensorkeel_core::{Error, Namespace, Result, Slot};

use crate::waits;

/// Sessions that are opened and never appended to would pile up, so at this many all are dropped.
const MAX_OPEN_TURNS: usize = 1 << 14;
/// A search follows its session's resolve at once, so only the latest are kept.
const MAX_RESOLVED: usize = 64;

/// This node's counters of calls.
#[derive(Default)]
pub(crate) struct Activity {
    counts: RefCell<Counts>,
    /// How long each turn that has not yet appended has waited so far.
    open_turns: RefCell<HashMap<Slot, Duration>>,
    /// The turns that have resolved their sessions, and may go on by keys. Such a search is no turn of its own.
    resolved: RefCell<Vec<(Slot, Namespace)>>,
    /// Streams by keys that have not ended, by their engine and last view.
    streams: RefCell<HashMap<(usize, PinId), Searching>>,
}

/// Everything since the node started.
#[derive(Debug, Clone, Default)]
pub(crate) struct Counts {
    /// In the order of [`Kind::NAMES`].
    pub(crate) calls: [Histogram; Kind::NAMES.len()],
    /// In the order of [`Counts::ERRORS`].
    pub(crate) errors: [u64; Self::ERRORS.len()],
    pub(crate) turn_waits: Histogram,
    pub(crate) session_blocks: Blocks,
    pub(crate) key_blocks: Blocks,
}

/// Blocks that engines asked for.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Blocks {
    pub(crate) found: u64,
    pub(crate) missed: u64,
    pub(crate) shed: u64,
}

/// The calls that are told apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Open,
    Resolve,
    Append,
    Read,
    Move,
    Put,
    Lookup,
    Weights,
    Fallback,
    Other,
}

/// A search by keys, and the session whose turn it is part of, if any.
struct Searching {
    turn: Option<Slot>,
    waited: Duration,
}

/// A call under way.
pub(crate) struct Begun {
    kind: Kind,
    /// The session whose turn it is part of.
    turn: Option<Slot>,
    /// Whether it asks for a part of a stream, whose views have no block in common.
    is_streamed: bool,
    /// Where it seeks a prompt's blocks, if it is the first call to do so.
    sought: Option<Namespace>,
    /// The view of a stream by keys that it goes on from.
    after: Option<PinId>,
    at: Instant,
}

impl Activity {
    pub(crate) fn begin(request: &Request) -> Begun {
        let (kind, session) = match request {
            Request::Session(SessionRequest::Open(session, _)) => (Kind::Open, Some(session)),
            Request::Session(
                SessionRequest::Resolve { session, .. }
                | SessionRequest::Stream { session, .. }
                | SessionRequest::Next(session, _),
            ) => (Kind::Resolve, Some(session)),
            Request::Session(SessionRequest::Append(append)) => (Kind::Append, Some(&append.session)),
            Request::Session(SessionRequest::Read(..)) => (Kind::Read, None),
            Request::Session(SessionRequest::ResolveStale(..)) => (Kind::Fallback, None),
            Request::Session(
                SessionRequest::Move { .. } | SessionRequest::Prefetch { .. } | SessionRequest::Prepare(..),
            ) => (Kind::Move, None),
            Request::Keys(KeyRequest::Put(..)) => (Kind::Put, None),
            Request::Keys(_) => (Kind::Lookup, None),
            Request::Weights(_) => (Kind::Weights, None),
            _ => (Kind::Other, None),
        };
        let is_streamed = matches!(
            request,
            Request::Session(SessionRequest::Stream { .. } | SessionRequest::Next(..))
                | Request::Keys(KeyRequest::Stream(..) | KeyRequest::Next(_))
        );
        let sought = match request {
            Request::Session(
                SessionRequest::Resolve { session, .. } | SessionRequest::Stream { session, .. },
            ) => Some(session.namespace.clone()),
            Request::Keys(
                KeyRequest::Resolve(query, ..) | KeyRequest::Stream(query, ..) | KeyRequest::PrefixLen(query),
            ) => Some(query.namespace.clone()),
            _ => None,
        };
        let after = if let Request::Keys(KeyRequest::Next(pin)) = request { Some(*pin) } else { None };
        let turn = session.map(|session| session.slot());
        waits::describe(Kind::NAMES[kind as usize], turn);
        Begun { sought, after, kind, turn, is_streamed, at: Instant::now() }
    }

    /// `engine` is any number that tells the caller from the other engines.
    pub(crate) fn end(
        &self,
        engine: usize,
        Begun { kind, turn, is_streamed, sought, after, at }: Begun,
        result: &Result<Response>,
    ) {
        let (took, mut counts) = (at.elapsed(), self.counts.borrow_mut());
        counts.calls[kind as usize].record(took);
        match result {
            // Any other that is still arriving is followed by another, which would count its blocks again.
            Ok(Response::View(view)) if is_streamed || view.arriving == 0 => {
                let blocks = match kind {
                    Kind::Lookup => &mut counts.key_blocks,
                    _ => &mut counts.session_blocks,
                };
                blocks.found += view.spans.iter().map(|span| u64::from(span.blocks)).sum::<u64>();
                *(if view.shed { &mut blocks.shed } else { &mut blocks.missed }) += u64::from(view.missed);
            }
            Ok(_) => {}
            Err(error) => counts.errors[place_of(error)] += 1,
        }
        if kind == Kind::Lookup {
            let waited = self.end_search((engine, after), sought.as_ref(), took, result);
            waited.into_iter().for_each(|waited| counts.turn_waits.record(waited));
        }
        let Some(turn) = turn else { return };
        if sought.is_some() || kind == Kind::Append {
            let mut resolved = self.resolved.borrow_mut();
            resolved.retain(|(slot, _)| *slot != turn);
            if resolved.len() == MAX_RESOLVED {
                resolved.remove(0);
            }
            resolved.extend(sought.map(|namespace| (turn, namespace)));
        }
        let mut open_turns = self.open_turns.borrow_mut();
        if open_turns.len() == MAX_OPEN_TURNS {
            open_turns.clear();
        }
        match kind {
            Kind::Open => drop(open_turns.insert(turn, took)),
            Kind::Append => counts.turn_waits.record(open_turns.remove(&turn).unwrap_or_default() + took),
            _ => *open_turns.entry(turn).or_default() += took,
        }
    }

    /// How long a turn without a session has waited, if this call ends one.
    fn end_search(
        &self,
        (engine, after): (usize, Option<PinId>),
        sought: Option<&Namespace>,
        took: Duration,
        result: &Result<Response>,
    ) -> Option<Duration> {
        // A fetch follows a count of some blocks, and stands for the turn.
        if matches!(result, Ok(Response::Count(1..))) {
            return None;
        }
        let (mut streams, mut resolved) = (self.streams.borrow_mut(), self.resolved.borrow_mut());
        let mut search = match after {
            Some(pin) => streams.remove(&(engine, pin))?,
            None => {
                let at = resolved.iter().rposition(|(_, namespace)| Some(namespace) == sought);
                Searching { turn: at.map(|at| resolved.remove(at).0), waited: Duration::ZERO }
            }
        };
        search.waited += took;
        if let Ok(Response::View(view)) = result
            && view.arriving > 0
        {
            if streams.len() == MAX_OPEN_TURNS {
                streams.clear();
            }
            streams.insert((engine, view.pin), search);
            return None;
        }
        let Some(turn) = search.turn else { return Some(search.waited) };
        self.open_turns.borrow_mut().entry(turn).and_modify(|waited| *waited += search.waited);
        None
    }

    pub(crate) fn counts(&self) -> Counts {
        self.counts.borrow().clone()
    }
}

impl Counts {
    pub(crate) const ERRORS: [&str; 8] =
        ["miss", "moved", "unavailable", "full", "unconfirmed", "conflict", "invalid", "denied"];
}

impl Kind {
    pub(crate) const NAMES: [&str; 10] =
        ["open", "resolve", "append", "read", "move", "put", "lookup", "weights", "fallback", "other"];
}

pub(super) fn place_of(error: &Error) -> usize {
    match error {
        Error::Miss(_) => 0,
        Error::Moved(_) => 1,
        Error::Unavailable(_) => 2,
        Error::Full(_) => 3,
        Error::Unconfirmed(_) => 4,
        Error::Conflict(_) => 5,
        Error::Invalid(_) => 6,
        Error::Denied(_) => 7,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(activity: &Activity, kind: Kind, session: u32, seconds: u64) {
        let at = Instant::now() - Duration::from_secs(seconds);
        activity.end(
            0,
            Begun { sought: None, after: None, kind, turn: Some(Slot(session)), is_streamed: false, at },
            &Ok(Response::Done),
        );
    }

    #[test]
    fn a_turn_is_the_sum_of_its_own_calls() {
        let activity = Activity::default();

        call(&activity, Kind::Open, 1, 10);
        call(&activity, Kind::Open, 2, 100);
        call(&activity, Kind::Resolve, 1, 20);
        call(&activity, Kind::Append, 1, 40);

        let waits = activity.counts().turn_waits;
        assert_eq!((waits.buckets.iter().sum::<u64>(), waits.sum_us / 10_000_000), (1, 7));
    }

    #[test]
    fn turns_that_never_append_do_not_pile_up() {
        let activity = Activity::default();

        (0..3 * MAX_OPEN_TURNS as u32).for_each(|session| call(&activity, Kind::Open, session, 0));

        assert!(activity.open_turns.borrow().len() <= MAX_OPEN_TURNS);
    }
}
