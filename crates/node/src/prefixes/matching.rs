//! Finds the named sessions that begin with a query's keys, by following hints to the nodes that have them.
//!
//! Hints and matches may be out of date. A session counts only once its own shard has confirmed it, so one
//! whose free was acknowledged before the search began is never found.
//!
//! Of a chunk on disk, a copy lists only the first key. So the node reads the manifest of the chunk in which a query parts
//! from a session, and until it has that the match is a guess. Sessions in memory, those on disk and guesses are proposed
//! apart, so that none displaces a surer one. The searcher compares every key.
//!
//! Nothing tells a node what the drives have evicted. If enough matches on disk fall short to have displaced another,
//! those who proposed them ask the drives about all of their sessions at once, and propose again.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::iter::once;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{ChunkId, ChunkRef, Error, KeyHash, KeyId, Name, NodeId, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::{Session, prefix};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout, timeout_at};

use super::Prefixes;
use super::message::{Answer, Match, Question};
use super::search::{MAX_LOOKUP_KEYS, SLICE, Search, accepted};
use crate::sessions::LocalCopy;
use crate::store::Want;

/// The most sessions that a node proposes. The best may have been freed a moment ago.
const MAX_MATCHES: usize = 3;
/// Searches among more sessions than this wait for each other.
const FEW_CANDIDATES: usize = 16;
/// The most nodes that are asked before all that may have the next key.
const MAX_ASKED: usize = 8;
/// The most matches that are tried for one stretch of a prefix.
const MAX_CONFIRMATIONS: usize = 6;
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
/// The most chunks that a node asks the drives about for one search, and for how long.
const MAX_CHECKED: usize = 1 << 14;
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for a shard to change hands.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a first key at which no session was indexed is not looked up again.
const QUIET_TIME: Duration = Duration::from_secs(5);

/// The first keys of queries that have lately been looked up in vain. Otherwise a popular prompt that was put would
/// cost its owner a lookup for each request.
#[derive(Default)]
pub(super) struct QuietHeads {
    heads: HashSet<KeyId>,
    since: Option<Instant>,
}

/// What one look at the sessions here has found.
#[derive(Default)]
struct Candidates {
    in_memory: Ranking,
    on_disk: Ranking,
    guesses: Ranking,
    /// As far as the keys that are known show, some session has this many blocks in common with the query.
    assured: u32,
    /// The last chunks of the guesses, with how far each might reach.
    unread: Vec<(u32, SessionId, ChunkRef)>,
}

impl Prefixes {
    /// The best matches among the sessions here. Of equals the shortest comes first: a prompt outlives its forks.
    pub(super) async fn local_matches(&self, query: &Query, deadline: Instant) -> Vec<Match> {
        self.matches_without(query, &HashSet::default(), deadline).await
    }

    /// The best of those that the drives can still give from position `from` on.
    pub(super) async fn readable_matches(&self, query: &Query, from: u32) -> Vec<Match> {
        let lacking = async { self.store.disks().lacking(&self.chunks_on_disk(query, from).await).await };
        let Ok(lost) = timeout(CHECK_TIMEOUT, lacking).await else { return Vec::new() };
        let (lost, deadline) = (lost.iter().map(|chunk| chunk.id).collect(), Instant::now() + NODE_TIMEOUT);
        timeout_at(deadline, self.matches_without(query, &lost, deadline)).await.unwrap_or_default()
    }

    /// The chunks that are left to the drives, and that may have keys of `query` from position `from` on.
    async fn chunks_on_disk(&self, query: &Query, from: u32) -> Vec<ChunkRef> {
        let Some(head) = query.keys.first() else { return Vec::new() };
        let mut chunks = HashMap::default();
        let mut gather = |copy: Option<LocalCopy>| {
            let mut end = 0;
            for (chunk, bytes) in copy.into_iter().flat_map(LocalCopy::chunks) {
                let key = query.keys.get(end as usize).map(|key| KeyHash::of(key.as_bytes()));
                if key != Some(chunk.first_key) || chunks.len() == MAX_CHECKED {
                    return;
                }
                end += chunk.blocks;
                chunks.extend((end > from && bytes.is_none()).then_some((chunk.id, chunk)));
            }
        };
        let mut began = Instant::now();
        for id in self.index_entries.sessions_from(KeyId::of(&query.namespace, head.as_bytes())) {
            self.sessions.look_at(&id, &mut gather);
            self.orphans.look_at(&id, &mut gather);
            if began.elapsed() >= SLICE {
                yield_now().await;
                began = Instant::now();
            }
        }
        chunks.into_values().filter(|chunk| chunk.stripe.is_some()).collect()
    }

    async fn matches_without(&self, query: &Query, lost: &HashSet<ChunkId>, deadline: Instant) -> Vec<Match> {
        let mut found = self.candidates(query, lost).await;
        let unread = found.unread.drain(..).filter(|(blocks, ..)| *blocks > found.assured);
        let unread = Vec::from_iter(unread.map(|(_, session, chunk)| (session, chunk)));
        if !unread.is_empty() {
            let now = Instant::now();
            let until = now + deadline.saturating_duration_since(now) / 2;
            if Box::pin(self.manifests.read(&unread, until)).await {
                found = Box::pin(self.candidates(query, lost)).await;
            }
        }
        let Candidates { in_memory, mut on_disk, mut guesses, .. } = found;
        for ranking in [&mut on_disk, &mut guesses] {
            ranking.0.retain(|(Reverse(blocks), ..)| *blocks > in_memory.most_blocks());
        }
        let on_disk = on_disk.into_matches(true, false).chain(guesses.into_matches(true, true));
        in_memory.into_matches(false, false).chain(on_disk).collect()
    }

    async fn candidates(&self, query: &Query, lost: &HashSet<ChunkId>) -> Candidates {
        let Some(head) = query.keys.first() else { return Candidates::default() };
        let head = KeyId::of(&query.namespace, head.as_bytes());
        // However many such searches there are, they then take one slice between two turns of everything else.
        let mut _alone = None;
        if self.index_entries.count_from(head) > FEW_CANDIDATES {
            _alone = Some(self.long_matching.lock().await);
            yield_now().await;
        }
        // Forks share their chunks, so each is compared once.
        let mut compared = HashMap::default();
        let mut common_blocks = |copy: LocalCopy| {
            let mut position = 0;
            for part in copy.parts_from(0) {
                let (id, len) = (part.0.id(), part.1.end);
                let accepted = *compared
                    .entry((id, position, len))
                    .or_insert_with(|| accepted(query, position, &part.0, part.1.clone()));
                position += accepted;
                if accepted < len {
                    break;
                }
            }
            position
        };
        let agrees_at = |copy: LocalCopy, position| {
            let part = copy.parts_from(position).next();
            part.is_some_and(|(chunk, blocks)| {
                accepted(query, position, &chunk, blocks.start..blocks.start + 1) > 0
            })
        };
        let has_key_at = |key: KeyHash, position: u32| {
            query.keys.get(position as usize).is_some_and(|wanted| KeyHash::of(wanted.as_bytes()) == key)
        };
        let may_begin_at = |chunk: ChunkRef, position| {
            chunk.stripe.is_some() && !lost.contains(&chunk.id) && has_key_at(chunk.first_key, position)
        };
        let may_agree_at = |copy: LocalCopy, position| match copy.on_disk_at(position) {
            Some((chunk, block)) => match self.manifests.keys(chunk.id) {
                Some(keys) => keys.get(block as usize).is_some_and(|key| has_key_at(*key, position)),
                None => (position as usize) < query.keys.len() && may_begin_at(chunk, position - block),
            },
            None => agrees_at(copy, position),
        };
        // How many blocks may be in common. If that is a guess, also the chunk that would tell, and its position.
        let possible_blocks = |copy: LocalCopy| {
            let (mut position, mut last) = (0, None);
            for (chunk, bytes) in copy.chunks() {
                let common = match &bytes {
                    Some(bytes) => accepted(query, position, bytes, 0..chunk.blocks),
                    None if may_begin_at(chunk, position) => chunk.blocks,
                    None => 0,
                };
                // A key stands for all that precedes it, so only the last chunk is in doubt.
                if common > 0 {
                    last = bytes.is_none().then_some((chunk, position));
                }
                position += common;
                if common < chunk.blocks {
                    break;
                }
            }
            let end = position.min(query.keys.len() as u32);
            let Some((chunk, start)) = last.filter(|(_, start)| start + 1 < end) else { return (end, None) };
            let Some(keys) = self.manifests.keys(chunk.id) else { return (end, Some((chunk, start))) };
            let common = (start..end).zip(keys.iter()).take_while(|(at, key)| has_key_at(**key, *at));
            (start + common.count() as u32, None)
        };
        let offer_on_disk = |found: &mut Candidates, id: &SessionId, copy: LocalCopy| {
            let admits =
                |ranking: &Ranking| ranking.admits(&id.name, copy.len(), |at| may_agree_at(copy, at));
            if !(may_agree_at(copy, found.assured) || admits(&found.on_disk) && admits(&found.guesses)) {
                return;
            }
            let (blocks, unread) = possible_blocks(copy);
            let ranking = if unread.is_some() { &mut found.guesses } else { &mut found.on_disk };
            ranking.insert(&id.name, copy.len(), blocks);
            found.assured = found.assured.max(unread.map_or(blocks, |(_, start)| start + 1));
            found.unread.extend(unread.map(|(chunk, _)| (blocks, id.clone(), chunk)));
        };
        let (mut found, mut began) = (Candidates::default(), Instant::now());
        for id in self.index_entries.sessions_from(head) {
            self.sessions.look_at(&id, |copy| {
                if let Some(copy) = copy {
                    let ranking = &mut found.in_memory;
                    ranking.offer(&id.name, copy.len(), |at| agrees_at(copy, at), || common_blocks(copy));
                    found.assured = found.assured.max(ranking.most_blocks());
                }
                self.orphans.look_at(&id, |orphan| {
                    let orphan = orphan.filter(|list| !self.has_outlasted(&id, *list));
                    if let Some(copy) = orphan.or(copy).filter(|copy| copy.needs_drives()) {
                        offer_on_disk(&mut found, &id, copy);
                    }
                });
            });
            if began.elapsed() >= SLICE {
                yield_now().await;
                began = Instant::now();
            }
        }
        found
    }

    /// All the nodes that are indexed at `key`, the earliest first.
    async fn crowd_at(&self, key: KeyId) -> Vec<NodeId> {
        let owner = self.directory.machine().topology().shard_at(key.slot()).map(|shard| shard.owner);
        let Some(owner) = owner else { return Vec::new() };
        match self.peers.ask(owner, Question::Crowd(key), NODE_TIMEOUT).await {
            Ok(Answer::Crowd(nodes)) => nodes,
            _ => Vec::new(),
        }
    }

    /// [`Self::local_matches`] for another node, which does not wait for long.
    pub(super) async fn matches_for_peer(&self, query: &Query) -> Vec<Match> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        timeout_at(deadline, self.local_matches(query, deadline)).await.unwrap_or_default()
    }
}

/// The best sessions so far, in order: how many blocks each has in common with the query, its length and its name.
#[derive(Default)]
struct Ranking(Vec<(Reverse<u32>, u32, Name)>);

impl Ranking {
    fn into_matches(self, is_on_disk: bool, is_guess: bool) -> impl Iterator<Item = Match> {
        self.0.into_iter().map(move |(Reverse(blocks), _, session)| Match {
            session,
            blocks,
            is_on_disk,
            is_guess,
        })
    }

    fn most_blocks(&self) -> u32 {
        self.0.first().map_or(0, |(Reverse(blocks), ..)| *blocks)
    }

    /// Compares a session in full only if it might get in.
    fn offer(
        &mut self,
        name: &Name,
        len: u32,
        agrees_at: impl FnOnce(u32) -> bool,
        common_blocks: impl FnOnce() -> u32,
    ) {
        if self.admits(name, len, agrees_at) {
            self.insert(name, len, common_blocks());
        }
    }

    /// Whether a session agrees at the last position that it needs to get in.
    fn admits(&self, name: &Name, len: u32, agrees_at: impl FnOnce(u32) -> bool) -> bool {
        self.0.get(MAX_MATCHES - 1).is_none_or(|(Reverse(blocks), last_len, last_name)| {
            let wins_a_tie = (len, name) < (*last_len, last_name);
            blocks.checked_sub(wins_a_tie.into()).is_none_or(agrees_at)
        })
    }

    fn insert(&mut self, name: &Name, len: u32, blocks: u32) {
        self.0.push((Reverse(blocks), len, name.clone()));
        self.0.sort_unstable();
        self.0.truncate(MAX_MATCHES);
    }
}

impl Search<'_> {
    /// Takes the longest of `matches` that goes further and still exists. Returns whether there was one.
    pub(super) async fn follow_best(&mut self, matches: Vec<Match>) -> bool {
        let from = self.len;
        let (on_disk, in_memory): (Vec<_>, _) = matches.into_iter().partition(|found| found.is_on_disk);
        self.follow_in_memory(in_memory).await;
        let (guesses, on_disk): (Vec<_>, _) = on_disk.into_iter().partition(|found| found.is_guess);
        for matches in [on_disk, guesses].into_iter().filter(|matches| !matches.is_empty()) {
            Box::pin(self.follow_on_disk(matches)).await;
        }
        self.followed.has_counted |= !self.will_fetch && self.len > from;
        self.len > from
    }

    /// Tries each of the best that may still go further, since none is sure to.
    async fn follow_on_disk(&mut self, mut matches: Vec<Match>) {
        matches.sort_by_key(|found| Reverse(found.blocks));
        matches.dedup_by(|one, other| one.session == other.session);
        let sessions = &self.prefixes.sessions;
        for Match { session, blocks, .. } in matches.into_iter().take(MAX_MATCHES) {
            let session = SessionId { name: session, namespace: self.query.namespace.clone() };
            let may_help = blocks as usize > self.len && !self.is_shed && !self.is_full;
            if !may_help || self.prefixes.directory.is_down(session.slot()) {
                continue;
            }
            let deadline = Instant::now() + CONFIRM_TIMEOUT;
            if !self.will_fetch {
                if let Ok(record) = sessions.look_up(&session, deadline).await {
                    self.count(&record, blocks).await;
                }
            } else if let Ok(record) = sessions.list(&session, deadline).await
                && record.len as usize > self.len
            {
                self.take(&session, record.len.min(blocks)).await;
            }
        }
    }

    /// Counts the blocks of `record` up to `end` that can be had, for as long as they are what was asked for.
    async fn count(&mut self, record: &Session, end: u32) {
        let holders = once(record.home).chain(record.holders.iter().rev().map(|holder| holder.node));
        let sources = holders.filter(|node| node.key != self.prefixes.peers.me().key).take(MAX_ASKED);
        let (mut position, mut starts, mut wants) = (0, Vec::new(), Vec::new());
        for chunk in prefix(record.chunks.iter().copied(), end) {
            let start = position;
            position += chunk.blocks as usize;
            if position > self.len {
                starts.push(start);
                wants.push(Want { chunk, sources: sources.clone().collect() });
            }
        }
        let manifests = self.prefixes.store.describe(&wants).await;
        for ((start, want), manifest) in starts.into_iter().zip(wants).zip(manifests) {
            let blocks = manifest.iter().flat_map(|it| it.iter()).take(want.chunk.blocks as usize);
            for (position, block) in (start..).zip(blocks) {
                let has_version = |all: &Vec<_>| all.get(position) == Some(&block.version);
                let is_wanted = self.query.keys.get(position) == Some(&block.key)
                    && self.query.versions.as_ref().is_none_or(has_version);
                self.len += usize::from(position == self.len && is_wanted);
            }
        }
    }

    async fn follow_in_memory(&mut self, mut matches: Vec<Match>) {
        let from = self.len as u32;
        matches.retain(|found| found.blocks > from);
        matches.sort_by_key(|found| Reverse(found.blocks));
        matches.dedup_by(|one, other| one.session == other.session);
        let deadline = Instant::now() + CONFIRM_TIMEOUT;
        for Match { session, blocks, .. } in matches.into_iter().take(MAX_CONFIRMATIONS) {
            let session = SessionId { name: session, namespace: self.query.namespace.clone() };
            if self.prefixes.directory.is_down(session.slot()) {
                continue;
            }
            let record = match self.will_fetch {
                true => self.prefixes.sessions.list(&session, deadline).await,
                false => self.prefixes.sessions.look_up(&session, deadline).await,
            };
            if let Ok(len) = record.map(|record| record.len)
                && len > from
            {
                match self.will_fetch {
                    true => self.take(&session, len.min(blocks)).await,
                    false => self.len = len.min(blocks) as usize,
                }
                return;
            }
        }
    }

    /// Goes on through a session on another node. Returns whether there was one.
    pub(super) async fn follow_sessions(&mut self) -> bool {
        let mut asked = vec![self.prefixes.peers.me()];
        let matches = self.remote_matches(&mut asked).await;
        self.follow_best(matches).await
            || Box::pin(self.follow_left_out(asked)).await
            || Box::pin(self.follow_displaced()).await
    }

    /// The nodes that were indexed at the next key have not had it. Returns whether others are now, since its session has moved.
    pub(super) async fn has_session_moved(&mut self) -> bool {
        let (at, me) = (self.len, self.prefixes.peers.me());
        let listing =
            self.listings.get(&at).filter(|it| !it.is_crowded && it.nodes.iter().any(|it| *it != me));
        let Some(before) = listing.map(|it| it.nodes.clone()) else { return false };
        self.listings.remove(&at);
        self.look_up(at..at + 1).await;
        self.listings[&at].nodes.iter().any(|node| !before.contains(node))
    }

    pub(super) fn note_claims(&mut self, node: NodeId, matches: &[Match]) {
        self.claims
            .extend(matches.iter().filter(|found| found.is_on_disk).map(|found| (node, found.clone())));
    }

    /// Looks for a session on disk that lost ones have kept from being proposed, or from being tried.
    async fn follow_displaced(&mut self) -> bool {
        let (prefixes, query, from) = (self.prefixes, self.query, self.len as u32);
        self.claims.retain(|(_, found)| found.blocks > from);
        if self.claims.len() < MAX_MATCHES || self.is_shed || self.is_full {
            return false;
        }
        let claims = std::mem::take(&mut self.claims);
        let ask = async |node| {
            if node == prefixes.peers.me() {
                return prefixes.readable_matches(query, from).await;
            }
            let question = Question::MatchReadable(query.clone(), from);
            let limit = prefixes.directory.patience_with(node, CHECK_TIMEOUT + NODE_TIMEOUT);
            match prefixes.peers.ask(node, question, limit).await {
                Ok(Answer::Matches(matches)) => matches,
                _ => Vec::new(),
            }
        };
        let nodes = BTreeSet::from_iter(claims.iter().map(|(node, _)| *node));
        let answers = join_all(nodes.into_iter().map(ask)).await;
        self.follow_best(answers.into_iter().flatten().collect()).await
    }

    /// Asks the nodes that the likeliest leads have passed over: those may end early, or claim what is lost.
    async fn follow_left_out(&mut self, mut asked: Vec<NodeId>) -> bool {
        if self.is_shed || self.is_full {
            return false;
        }
        let len = self.query.keys.len();
        let crowded = self.listings.iter().find(|(_, listing)| listing.is_crowded);
        for start in (crowded.map_or(len, |(position, _)| position + 1)..len).step_by(MAX_LOOKUP_KEYS) {
            self.look_up(start..len.min(start + MAX_LOOKUP_KEYS)).await;
        }
        let deepest_first = self.listings.values().rev().flat_map(|listing| listing.nodes.iter().copied());
        let mut nodes = Vec::from_iter(deepest_first);
        // Those named for the next key have not had it. Whoever has may be named for no key of the query.
        if self.listings.get(&self.len).is_some_and(|listing| listing.is_crowded) {
            nodes.extend(self.prefixes.crowd_at(self.key_at(self.len)).await.into_iter().rev());
        }
        for most in [MAX_ASKED, usize::MAX] {
            let matches = self.ask(nodes.iter().copied(), most, &mut asked).await;
            if self.follow_best(matches).await {
                return true;
            }
            if self.is_shed || self.is_full {
                break;
            }
        }
        false
    }

    /// Asks the nodes that the hints lead to.
    async fn remote_matches(&mut self, asked: &mut Vec<NodeId>) -> Vec<Match> {
        let (len, mut matches) = (self.query.keys.len(), Vec::<Match>::new());
        let start = self.first_lead();
        let (mut position, mut is_crowded) = (start, false);
        // A fork is indexed just where its parent's match ends.
        while position < len {
            self.look_up(position..position + 1).await;
            let listing = &self.listings[&position];
            if listing.nodes.is_empty() {
                break;
            }
            is_crowded = listing.is_crowded;
            let nodes = listing.nodes.clone();
            matches.extend(self.ask(nodes, MAX_ASKED, asked).await);
            // A match on disk may reach beyond the position at which a fork begins.
            let further = matches.iter().filter(|found| found.blocks as usize > position);
            let ends = further.map(|found| (!found.is_on_disk, !found.is_guess, found.blocks as usize));
            match ends.max().map(|(.., end)| end) {
                Some(furthest) => position = furthest,
                None => break,
            }
        }
        if position < len {
            // Those whom a crowded index entry leaves out have others further on.
            if is_crowded {
                self.look_up(start + 1..len).await;
            }
            // A parent may go further than the fork that was followed, and is indexed before it.
            let deepest_first =
                self.listings.values().rev().flat_map(|listing| listing.nodes.iter().copied());
            matches.extend(self.ask(Vec::from_iter(deepest_first), MAX_ASKED, asked).await);
        }
        matches
    }

    /// The first position, if the search has passed it without a lookup and a session may be indexed there.
    pub(super) fn head_to_look_up(&self) -> Option<usize> {
        let is_open = self.len > 0 && !self.listings.contains_key(&0);
        let has_sessions = || !self.sessions.is_empty() || self.followed.has_counted;
        (is_open && (has_sessions() || self.prefixes.quiet_heads.borrow_mut().try_insert(self.key_at(0))))
            .then_some(0)
    }

    /// The position whose index entries to follow. A session that was written separately from what the search has passed
    /// may be indexed only there.
    fn first_lead(&self) -> usize {
        if self.listings.get(&0).is_some_and(|head| !head.nodes.is_empty()) {
            self.prefixes.quiet_heads.borrow_mut().forget(self.key_at(0));
        }
        let indexed = self.listings.range(..=self.len).rfind(|(_, listing)| !listing.nodes.is_empty());
        indexed.map_or(self.len, |(position, _)| *position)
    }

    /// Takes the blocks of `session` up to `end`, for as long as they are what was asked for. The match may be old.
    async fn take(&mut self, session: &SessionId, end: u32) {
        let (prefixes, blocks, purpose, deadline) =
            (self.prefixes, self.len as u32..end, self.purpose, self.deadline);
        let arrived = |position, part: ChunkRef, chunk: &Chunk| {
            if let Some(first) = (self.len as u32).checked_sub(position).filter(|first| *first < part.blocks)
            {
                let count = accepted(self.query, self.len as u32, chunk, first..part.blocks);
                if count > 0 {
                    if session.is_recovered() {
                        self.mark_recovered();
                    }
                    self.push(chunk.clone(), first..first + count);
                }
            }
        };
        match prefixes.sessions.take(session, blocks, purpose, deadline, arrived).await {
            Ok((in_use, shed_at)) => {
                self.sessions.push(in_use);
                self.is_shed = shed_at.is_some_and(|position| position as usize <= self.len);
            }
            Err(error) => self.is_full = matches!(error, Error::Full(_)),
        }
    }

    /// Asks the first `most` of `nodes` that have not been `asked`.
    async fn ask(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
        most: usize,
        asked: &mut Vec<NodeId>,
    ) -> Vec<Match> {
        let known = asked.len();
        for node in nodes {
            if asked.len() - known < most && !asked.contains(&node) {
                asked.push(node);
            }
        }
        let ask = |node: &NodeId| {
            let limit = self.prefixes.directory.patience_with(*node, NODE_TIMEOUT);
            self.prefixes.peers.ask(*node, Question::Match(self.query.clone()), limit)
        };
        let (answers, mut all) = (join_all(asked[known..].iter().map(ask)).await, Vec::new());
        for (node, answer) in asked[known..].iter().zip(answers) {
            if let Ok(Answer::Matches(matches)) = answer {
                self.note_claims(*node, &matches);
                all.extend(matches);
            }
        }
        all
    }
}

impl QuietHeads {
    /// Whether `head` is worth a lookup. If so, it is not again for a while, unless it is [forgotten](Self::forget).
    fn try_insert(&mut self, head: KeyId) -> bool {
        if self.since.is_none_or(|since| since.elapsed() >= QUIET_TIME) {
            *self = Self { heads: HashSet::default(), since: Some(Instant::now()) };
        }
        self.heads.insert(head)
    }

    fn forget(&mut self, head: KeyId) {
        self.heads.remove(&head);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_of_thousands_of_sessions_are_found_by_comparing_few_in_full() {
        // All have one prompt, and then as many more blocks in common with the query as this says.
        for spread in [1, 7, 3001] {
            let (mut ranking, mut all, mut compared) = (Ranking::default(), Vec::new(), 0);
            for number in (0..3001).map(|it| it * 1237 % 3001) {
                let (name, common) = (Name::new(&number.to_string()).unwrap(), 1024 + number % spread);
                let len = common + number % 5;
                let common_blocks = || {
                    compared += 1;
                    common
                };
                ranking.offer(&name, len, |position| position < common, common_blocks);
                all.push((Reverse(common), len, name));
            }

            all.sort_unstable();
            assert_eq!(ranking.0, all[..MAX_MATCHES]);
            assert!(compared < 100, "{compared}");
        }
    }
}
