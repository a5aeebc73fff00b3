//! Finds the sessions that begin with a query's keys, by following hints to the nodes that have them.
//!
//! Hints and matches may be out of date. A session counts only once its own shard has confirmed it, so one
//! whose free was acknowledged before the search began is never found.

use std::cmp::Reverse;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{NodeId, SessionId};
use tensorkeel_protocol::state::KeyId;
use tokio::time::Instant;

use super::Sharing;
use super::message::{Answer, Match, Question};
use super::search::{MAX_LOOKUP_KEYS, Search};
use crate::sessions::{LocalCopy, Part};

/// The most sessions that a node proposes. The best may have been freed a moment ago.
const MAX_MATCHES: usize = 3;
/// The most nodes that are asked at once.
const MAX_ASKED: usize = 8;
/// The most matches that are tried for one stretch of a prefix.
const MAX_CONFIRMATIONS: usize = 6;
const NODE_PATIENCE: Duration = Duration::from_millis(500);
/// Long enough for a shard to change hands.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(2);

impl Sharing {
    /// The best matches among the copies here. Of equals the shortest comes first: a prompt outlives its forks.
    pub(super) fn local_matches(&self, query: &Query) -> Vec<Match> {
        let Some(head) = query.keys.first() else { return Vec::new() };
        // Forks share their chunks, so each is compared once.
        let mut compared = HashMap::default();
        let mut common_blocks = |copy: LocalCopy| {
            let mut position = 0;
            for part in copy.parts_from(0) {
                let (id, len) = (part.0.id(), part.1.end);
                let accepted =
                    *compared.entry((id, position, len)).or_insert_with(|| accepted(query, position, &part));
                position += accepted;
                if accepted < len {
                    break;
                }
            }
            (Reverse(position), copy.len())
        };
        let candidates = self.anchors.sessions_from(KeyId::of(&query.namespace, head.as_bytes())).into_iter();
        let rank =
            |id: SessionId| Some((self.sessions.look_at(&id, |copy| copy.map(&mut common_blocks))?, id.name));
        let mut ranked: Vec<_> = candidates.filter_map(rank).collect();
        ranked.sort_unstable();
        let best = ranked.into_iter().take(MAX_MATCHES);
        best.map(|((Reverse(blocks), _), session)| Match { session, blocks }).collect()
    }
}

impl Search<'_> {
    /// Takes the longest of `matches` that goes beyond the trail and still exists. Returns whether there was one.
    pub(super) async fn follow_best(&mut self, mut matches: Vec<Match>) -> bool {
        let from = self.trail.len as u32;
        matches.retain(|found| found.blocks > from);
        matches.sort_by_key(|found| Reverse(found.blocks));
        matches.dedup_by(|one, other| one.session == other.session);
        let deadline = Instant::now() + CONFIRM_PATIENCE;
        for Match { session, blocks } in matches.into_iter().take(MAX_CONFIRMATIONS) {
            let session = SessionId { name: session, namespace: self.query.namespace.clone() };
            let record = match self.will_fetch {
                true => self.sharing.sessions.list(&session, deadline).await,
                false => self.sharing.sessions.look_up(&session, deadline).await,
            };
            if let Ok(len) = record.map(|record| record.len)
                && len > from
            {
                self.trail.push_session(session, len.min(blocks));
                return true;
            }
        }
        false
    }

    /// Asks the nodes that the hints lead to.
    pub(super) async fn remote_matches(&mut self) -> Vec<Match> {
        let len = self.trail.keys.len();
        let (mut matches, mut asked) = (Vec::<Match>::new(), vec![self.sharing.peers.me()]);
        let start = self.first_lead().await;
        let (mut position, mut is_crowded) = (start, false);
        // A fork is anchored just where its parent's match ends.
        while position < len {
            let listing = self.listing(position, 1).await;
            if listing.nodes.is_empty() {
                break;
            }
            is_crowded = listing.is_crowded;
            let nodes = listing.nodes.clone();
            matches.extend(self.ask(nodes, &mut asked).await);
            let furthest = matches.iter().map(|found| found.blocks as usize).max();
            match furthest.filter(|furthest| *furthest > position) {
                Some(furthest) => position = furthest,
                None => break,
            }
        }
        // Those whom a crowded anchor leaves out have others further on.
        if is_crowded && position < len {
            self.look_up(start + 1..len, MAX_LOOKUP_KEYS).await;
            let deepest_first =
                self.listings.values().rev().flat_map(|listing| listing.nodes.iter().copied());
            matches.extend(self.ask(deepest_first, &mut asked).await);
        }
        matches
    }

    /// The position whose hints to follow. A session that was written separately from what the trail has passed
    /// may be anchored only there.
    async fn first_lead(&mut self) -> usize {
        let (next, has_skipped_head) = (self.trail.len, std::mem::take(&mut self.has_skipped_head));
        if !self.listing(next, 1).await.nodes.is_empty() {
            return next;
        }
        let passed = self
            .listings
            .range(..next)
            .rfind(|(_, listing)| listing.put.is_some() && !listing.nodes.is_empty());
        passed.map_or(if has_skipped_head { 0 } else { next }, |(position, _)| *position)
    }

    async fn ask(&self, nodes: impl IntoIterator<Item = NodeId>, asked: &mut Vec<NodeId>) -> Vec<Match> {
        let known = asked.len();
        for node in nodes {
            if asked.len() < known + MAX_ASKED && !asked.contains(&node) {
                asked.push(node);
            }
        }
        let ask =
            |node: &NodeId| self.sharing.peers.ask(*node, Question::Match(self.query.clone()), NODE_PATIENCE);
        let answers = join_all(asked[known..].iter().map(ask)).await.into_iter();
        answers
            .flat_map(|answer| if let Ok(Answer::Matches(matches)) = answer { matches } else { Vec::new() })
            .collect()
    }
}

/// How many of the first blocks of `part` the query accepts, from `position` on.
pub(super) fn accepted(query: &Query, position: u32, (chunk, blocks): &Part) -> u32 {
    let blocks = blocks.clone().map(|block| block as usize).zip(position as usize..);
    blocks
        .take_while(|&(block, position)| query.accepts(position, chunk.key(block), chunk.version(block)))
        .count() as u32
}
