//! Searches for an order of a session's requests that respects real time and that the reference explains.
//!
//! This is Wing and Gong's search with Lowe's memory of visited states. The log positions in
//! replies say only what to try first.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use tensorkeel_core::{NodeId, Token};
use tensorkeel_protocol::state::{Reply, Session, SessionOp, Verdict};
use twox_hash::XxHash3_64;

use super::reference::Reference;

const NEVER: u32 = u32::MAX;

#[derive(Debug, Clone, Hash)]
pub(super) struct Request {
    pub(super) from: NodeId,
    pub(super) op: SessionOp,
    /// Even.
    pub(super) asked: u32,
    /// At an odd moment.
    pub(super) answer: Option<(u32, Reply)>,
    /// It was sent with no later token, because its sender died without having heard of one.
    pub(super) last_token: Option<Token>,
    /// That token had been superseded by then, so it comes before whatever is asked later, or never.
    pub(super) fenced: Option<u32>,
}

/// One moment's worth of a request. The answer to a retry is a verdict from one moment and a list from a later one.
struct Move<'a> {
    request: &'a Request,
    answered: u32,
    kind: Kind<'a>,
}

enum Kind<'a> {
    /// Without a verdict it may also not have happened.
    Write(Option<Verdict>),
    List {
        session: Option<&'a Session>,
        follows_write: bool,
    },
    /// The next generation has recovered this from a backup, which may have been behind by any time.
    Kept(&'a Reference),
}

struct Search<'a> {
    /// In the order in which they were asked.
    moves: Vec<Move<'a>>,
    done: Vec<bool>,
    /// For each state and set of answered moves, the sets of unanswered ones with which it has been reached.
    visited: BTreeMap<u64, Vec<Vec<usize>>>,
    /// The latest moment up to which everything has been explained.
    furthest: u32,
}

/// Fails with the moment of the first answer that no order explains.
pub(super) fn linearize<'a>(
    (start, kept): (&Reference, Option<&Reference>),
    requests: impl Iterator<Item = &'a Request>,
    generation: u32,
) -> Result<(), u32> {
    let mut moves = Vec::new();
    for request in requests {
        let is_write = !matches!(request.op, SessionOp::Read { .. });
        match &request.answer {
            Some((answered, reply)) if reply.as_of.generation == generation => {
                let mut add = |kind| moves.push(Move { request, answered: *answered, kind });
                let follows_write = is_write && reply.verdict != Verdict::Cancelled;
                if follows_write {
                    add(Kind::Write(Some(reply.verdict)));
                }
                if reply.session.is_some() || !is_write {
                    add(Kind::List { session: reply.session.as_deref(), follows_write });
                }
            }
            Some((_, reply)) if reply.as_of.generation < generation => {}
            None if request.last_token.is_some_and(|last| last.generation < generation) => {}
            // It was never answered, or only after this generation had been lost.
            _ if is_write => moves.push(Move { request, answered: NEVER, kind: Kind::Write(None) }),
            _ => {}
        }
    }
    let read =
        moves.first().map(|any| Request { asked: 0, answer: None, fenced: None, ..any.request.clone() });
    match (kept, &read) {
        (Some(kept), Some(request)) => {
            moves.push(Move { request, answered: NEVER - 1, kind: Kind::Kept(kept) })
        }
        (Some(kept), None) if !start.is_source_of(kept) => return Err(NEVER),
        _ => {}
    }
    moves.sort_by_key(|next| next.request.asked);
    let mut search = Search { done: vec![false; moves.len()], moves, visited: BTreeMap::new(), furthest: 0 };
    if search.explains_the_rest(start) { Ok(()) } else { Err(search.furthest) }
}

impl Move<'_> {
    fn is_fenced_before(&self, moment: u32) -> bool {
        self.request.fenced.is_some_and(|fenced| fenced < moment)
    }

    fn hint(&self) -> u64 {
        let answer = self.request.answer.as_ref().filter(|_| self.answered != NEVER);
        answer.map_or(u64::MAX, |(_, reply)| reply.as_of.index)
    }
}

impl Search<'_> {
    fn explains_the_rest(&mut self, state: &Reference) -> bool {
        let open = || (0..self.moves.len()).filter(|i| !self.done[*i]);
        let horizon = open().map(|i| self.moves[i].answered).min().unwrap_or(NEVER);
        if horizon == NEVER {
            return true;
        }
        self.furthest = self.furthest.max(horizon);
        let mut candidates: Vec<_> = open().take_while(|i| self.moves[*i].request.asked < horizon).collect();
        let latest = self.latest_asked();
        candidates.retain(|i| !self.moves[*i].is_fenced_before(latest));
        candidates.sort_by_key(|i| self.moves[*i].hint());
        let successors: Vec<_> =
            candidates.into_iter().filter_map(|i| Some((i, self.after(i, state)?))).collect();
        // What fits now, changes nothing and shuts nothing out loses nothing by coming first.
        let shuts_out = |i: usize| {
            let mut others = open().filter(|other| !self.moves[*other].is_fenced_before(latest));
            others.any(|other| self.moves[other].is_fenced_before(self.moves[i].request.asked))
        };
        let idle =
            successors.iter().position(|(i, next)| next == state && !self.has_effect(*i) && !shuts_out(*i));
        let tried = idle.map_or(&successors[..], |idle| &successors[idle..=idle]);
        let (unanswered, answered): (Vec<_>, Vec<_>) =
            tried.iter().partition(|(i, _)| self.moves[*i].answered == NEVER);
        if answered
            .iter()
            .any(|(i, next)| self.with(*i, |search| search.is_new(next) && search.explains_the_rest(next)))
        {
            return true;
        }
        // All are noted before any is followed, or each would be reached again through every set of the others.
        let new: Vec<_> =
            unanswered.into_iter().filter(|(i, next)| self.with(*i, |search| search.is_new(next))).collect();
        new.iter().any(|(i, next)| self.with(*i, |search| search.explains_the_rest(next)))
    }

    fn with(&mut self, done: usize, question: impl FnOnce(&mut Self) -> bool) -> bool {
        self.done[done] = true;
        let answer = question(self);
        self.done[done] = false;
        answer
    }

    /// When the latest of the answered requests that have been explained was asked.
    fn latest_asked(&self) -> u32 {
        let last = (0..self.moves.len()).rfind(|i| self.done[*i] && self.moves[*i].answered != NEVER);
        last.map_or(0, |i| self.moves[i].request.asked)
    }

    /// Unanswered requests stay available until they are fenced, so having spent more of them on the way here is no gain.
    fn is_new(&mut self, state: &Reference) -> bool {
        let latest = self.latest_asked();
        let done =
            (0..self.moves.len()).filter(|i| self.done[*i] && !self.moves[*i].is_fenced_before(latest));
        let (spent, answered): (Vec<_>, Vec<_>) = done.partition(|i| self.moves[*i].answered == NEVER);
        let mut hasher = XxHash3_64::new();
        (answered, state).hash(&mut hasher);
        let earlier = self.visited.entry(hasher.finish()).or_default();
        let is_new = !earlier.iter().any(|fewer| fewer.iter().all(|i| spent.contains(i)));
        earlier.extend(is_new.then_some(spent));
        is_new
    }

    fn has_effect(&self, i: usize) -> bool {
        matches!(self.moves[i].kind, Kind::Write(None | Some(Verdict::Applied)))
    }

    fn after(&self, i: usize, state: &Reference) -> Option<Reference> {
        let Move { request, kind, .. } = &self.moves[i];
        let mut next = state.clone();
        let fits = match kind {
            // The reference knows neither uses nor holders, and to keep a record is always safe.
            Kind::Write(Some(Verdict::Superseded)) if matches!(request.op, SessionOp::Expire(_)) => true,
            Kind::Write(Some(verdict)) => next.apply(request.from, &request.op) == *verdict,
            Kind::Write(None) => next.apply(request.from, &request.op) == Verdict::Applied && next != *state,
            Kind::Kept(kept) => next.is_source_of(kept),
            Kind::List { session, follows_write } => {
                (!follows_write || self.done[i - 1]) && next.matches(*session)
            }
        };
        fits.then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Name, Namespace, NodeKey, SessionId, Stamp};

    use super::*;

    #[test]
    fn a_dead_senders_write_explains_nothing_once_a_request_after_its_fence_has_not_seen_it() {
        let from = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let session =
            SessionId { namespace: Namespace::new("model").unwrap(), name: Name::new("agent").unwrap() };
        let request =
            |op, asked, answer, fenced| Request { from, op, asked, answer, last_token: None, fenced };
        let probe = |asked: u32, verdict| {
            let as_of = Stamp { generation: 1, index: asked.into() };
            let reply = Reply { verdict, as_of, session: None };
            request(SessionOp::BeginMove, asked, Some((asked + 1, reply)), None)
        };
        // The session is missing at 2 and there at 4, so the unanswered open must have come between them.
        let check = |fenced| {
            let open = request(SessionOp::Open, 0, None, fenced);
            linearize(
                (&Reference::of(&session), None),
                [open, probe(2, Verdict::Missing), probe(4, Verdict::Applied)].iter(),
                1,
            )
        };

        assert_eq!([None, Some(3), Some(1)].map(check), [Ok(()), Ok(()), Err(5)]);
    }
}
