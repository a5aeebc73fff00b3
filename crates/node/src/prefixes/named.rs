//! Goes on through a named session that a lead points to.
//!
//! A session's blocks count only at their own positions, and once its shard has confirmed it. So one whose free was
//! acknowledged before the search began is never found. A key stands for all that precedes it, so the first keys in a
//! record show how far it may agree. Only a chunk that the query enters midway has to be asked about.

use std::cmp::Reverse;
use std::iter::once;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{ChunkRef, Error, KeyHash, KeyId, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::state::Session;
use tokio::time::Instant;

use super::search::{Search, accepted};
use crate::store::Want;

/// The first lead is tried alone, and then four times as many at once, up to this many.
const MAX_BATCH: usize = 64;
/// The most holders of a session that are asked about its chunks.
const MAX_ASKED: usize = 8;
/// Long enough for a shard to change hands.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// The chunks of a record that may continue a search.
struct Stretch {
    chunks: Range<usize>,
    /// Their positions.
    blocks: Range<usize>,
}

impl Search<'_> {
    /// Goes on through one of the sessions that have been used here last. That needs no hint. Returns whether it has.
    pub(super) async fn follow_copies(&mut self) -> bool {
        let mut sessions = self.prefixes.sessions.beginning_with(self.key_at(0));
        sessions.retain(|it| !self.followed.tried.contains(&(it.record_key(), self.len)));
        if sessions.is_empty() {
            return false;
        }
        let ends = Box::pin(join_all(sessions.iter().map(|it| self.reach_of_copy(it, false)))).await;
        Box::pin(self.follow_furthest(sessions.into_iter().zip(ends).collect())).await
    }

    /// Goes on through the first of the sessions with these keys that can. Returns whether there was one.
    pub(super) async fn follow_sessions(&mut self, mut leads: Vec<KeyId>) -> bool {
        leads.retain(|record| self.followed.tried.insert((*record, self.len)));
        let mut batch = 1;
        while !leads.is_empty() && self.is_open() {
            let sessions = self.names_of(leads.drain(..batch.min(leads.len()))).await;
            // Once a lead has failed, the next are likely to be lost too. So they are asked before they are fetched.
            let ends = join_all(sessions.iter().map(|it| self.reach_of(it, batch > 1))).await;
            if self.follow_furthest(sessions.into_iter().zip(ends).collect()).await {
                return true;
            }
            batch = MAX_BATCH.min(4 * batch);
        }
        false
    }

    async fn names_of(&self, records: impl Iterator<Item = KeyId>) -> Vec<SessionId> {
        let (namespace, mut sessions, mut unknown) = (&self.query.namespace, Vec::new(), Vec::new());
        for record in records.filter(|it| !self.prefixes.directory.is_down(it.slot())) {
            match self.prefixes.sessions.named(record) {
                Some(session) => sessions.extend((session.namespace == *namespace).then_some(session)),
                None => unknown.push(record),
            }
        }
        let names = self.prefixes.look_up(namespace, &unknown).await.into_iter().filter_map(|it| it.session);
        sessions.extend(names.map(|name| SessionId { name, namespace: namespace.clone() }));
        sessions
    }

    async fn follow_furthest(&mut self, mut sessions: Vec<(SessionId, usize)>) -> bool {
        let start = self.len;
        sessions.sort_by_key(|(_, end)| Reverse(*end));
        for (session, end) in sessions.into_iter().take_while(|(_, end)| *end > start) {
            self.go_through(&session, end).await;
            // There may be room at the next attempt.
            match self.is_full {
                true => self.followed.tried.clear(),
                false => _ = self.followed.tried.insert((session.record_key(), self.len)),
            }
            if self.len > start || !self.is_open() {
                break;
            }
        }
        self.followed.has_gone_on |= self.len > start;
        self.len > start
    }

    /// Has its shard confirm `session`, and takes or counts its blocks, which seem to agree up to `end`.
    async fn go_through(&mut self, session: &SessionId, end: usize) {
        let (sessions, deadline) = (&self.prefixes.sessions, Instant::now() + CONFIRM_TIMEOUT);
        if self.prefixes.directory.is_down(session.slot()) {
            return;
        }
        if !self.will_fetch {
            if let Ok(record) = sessions.look_up(session, deadline).await {
                self.len = self.reach_of_record(&record, true).await;
            }
        } else if let Ok(record) = sessions.list(session, deadline).await {
            let listed = self.stretch(record.chunks.iter().copied()).blocks.end;
            let end = if self.query.versions.is_some() { end.min(listed) } else { listed };
            if end > self.len {
                self.take(session, end as u32).await;
            }
        }
    }

    /// How far `session` may take the search. No copy of it is made for that.
    async fn reach_of(&self, session: &SessionId, is_doubted: bool) -> usize {
        let (sessions, end) = (&self.prefixes.sessions, self.reach_of_copy(session, is_doubted).await);
        if end > self.len || sessions.role(session) == Some(Role::Home) {
            return end;
        }
        match sessions.peek_record(session, Instant::now() + CONFIRM_TIMEOUT).await {
            Ok(record) => self.reach_of_record(&record, is_doubted).await,
            Err(_) => self.len,
        }
    }

    async fn reach_of_copy(&self, session: &SessionId, is_doubted: bool) -> usize {
        let sessions = &self.prefixes.sessions;
        let stretch = sessions.with_list(session, |chunks| self.stretch(chunks));
        let Some(Stretch { chunks, blocks }) = stretch.filter(|it| !it.chunks.is_empty()) else {
            return self.len;
        };
        self.reach_in(blocks, sessions.locate(session, |index, _| chunks.contains(&index)), is_doubted).await
    }

    async fn reach_of_record(&self, record: &Session, is_doubted: bool) -> usize {
        let Stretch { chunks, blocks } = self.stretch(record.chunks.iter().copied());
        let holders =
            record.holders.iter().rev().filter(|it| it.blocks as usize > self.len).map(|it| it.node);
        let sources = once(record.home).chain(holders).filter(|it| it.key != self.prefixes.peers.me().key);
        let want = |&chunk: &ChunkRef| Want { chunk, sources: sources.clone().take(MAX_ASKED).collect() };
        self.reach_in(blocks, record.chunks[chunks].iter().map(want).collect(), is_doubted).await
    }

    /// How far the search may get through chunks at these positions. It is exact if their holders have been asked about all.
    async fn reach_in(&self, blocks: Range<usize>, mut wants: Vec<Want>, is_doubted: bool) -> usize {
        let asks_all = is_doubted || self.query.versions.is_some();
        if !asks_all {
            wants.truncate(usize::from(blocks.start < self.len));
        }
        let (manifests, mut position, mut end) =
            (self.prefixes.store.describe(&wants).await, blocks.start, self.len);
        for (want, manifest) in wants.iter().zip(manifests) {
            let listed = manifest.iter().flat_map(|it| it.iter()).take(want.chunk.blocks as usize);
            let agreeing = (position..).zip(listed).take_while(|(at, block)| {
                let has_version = |all: &Vec<_>| *at < self.len || all.get(*at) == Some(&block.version);
                self.query.keys.get(*at) == Some(&block.key)
                    && self.query.versions.as_ref().is_none_or(has_version)
            });
            end = end.max(position + agreeing.count());
            position += want.chunk.blocks as usize;
            if end < position {
                return end;
            }
        }
        blocks.end.max(end)
    }

    /// Those of `chunks` that end beyond what has been found, for as long as each begins as the query does there.
    fn stretch(&self, chunks: impl Iterator<Item = ChunkRef>) -> Stretch {
        let (keys, mut stretch) = (&self.query.keys, Stretch { chunks: 0..0, blocks: 0..0 });
        for chunk in chunks {
            if keys.get(stretch.blocks.end).is_none_or(|key| KeyHash::of(key.as_bytes()) != chunk.first_key) {
                break;
            }
            stretch.chunks.end += 1;
            stretch.blocks.end = keys.len().min(stretch.blocks.end + chunk.blocks as usize);
            if stretch.blocks.end <= self.len {
                (stretch.chunks.start, stretch.blocks.start) = (stretch.chunks.end, stretch.blocks.end);
            }
        }
        stretch
    }

    /// Takes the blocks of `session` up to `end`, for as long as they are what was asked for.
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
}
