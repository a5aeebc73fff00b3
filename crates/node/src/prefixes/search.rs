//! Finds the longest prefix of some keys: its blocks, or only its length.
//!
//! It takes what is in memory here, which asks nobody. At the first key that is not, it asks the index for
//! records that go on (`leads`), takes their chunks, and starts again from there. Whatever cannot be had is a
//! miss and ends the prefix. It is marked as shed if the block may exist: after a timeout or in overload. A silent shard has nothing. Memory that others have pinned is no
//! miss: the search waits for it, and then fails as `Full`, unless that too is overload.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tensorkeel_core::engine::{Query, Rank, View};
use tensorkeel_core::{Error, Key, KeyHash, KeyId, Result};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::Kind;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Prefixes;
use super::follow::Followed;
use super::message::Listing;
use super::recent::Found;
use crate::engines::{Engine, Feed, Gate, Missed, Refusal, Seat};
use crate::history::Note;
use crate::sessions::{Confirmations, InUse, Part};
use crate::store::{Purpose, Ticket};

/// The most chunks that are confirmed at once.
const MAX_CONFIRMED: usize = 1024;
/// How long a search keeps the control thread before it lets others run.
const SLICE: Duration = Duration::from_millis(1);
/// How long it waits for room for its next block,
const ROOM_WAIT: Duration = Duration::from_secs(4);
/// and between two attempts.
const ROOM_RETRY: Duration = Duration::from_millis(100);
/// How long it waits at its start for a reservation that needs the memory of views.
const YIELD_WAIT: Duration = Duration::from_secs(2);
/// A count whose caller has over this many blocks for each that it would miss is that of an ordinary turn,
const FOUND_PER_MISSED: usize = 4;
/// and waits only so long for other hosts, which may have nothing to do with it.
const BRIEF_COUNT: Duration = Duration::from_millis(15);
/// It leaves this fraction of its time for the answer, if turns are waiting to be admitted.
const EARLY_DIVISOR: u32 = 16;
/// Checking or fetching so many full chunks keeps a processor busy for a tenth of a second.
const LONG_CHUNKS: u64 = 32;
/// A stream that follows such a fetch gives nothing before that ends, for up to this long.
const LONGEST_HOLD: Duration = Duration::from_secs(3);

/// What lasts as long as the views of a search: the named sessions that some blocks are from, and its own record.
type Guard = (Vec<InUse>, Option<Ticket>);

/// A search under way.
pub(super) struct Search<'a> {
    pub(super) prefixes: &'a Prefixes,
    pub(super) query: &'a Query,
    pub(super) deadline: Instant,
    /// Otherwise the blocks are only counted.
    pub(super) will_fetch: bool,
    /// Gets each block as soon as it is found.
    feed: Option<&'a Feed>,
    pub(super) purpose: Purpose,
    /// The next block may exist, but is not worth waiting for, or nobody has said in time.
    pub(super) is_shed: bool,
    /// The next block exists, but there was no room for it.
    pub(super) is_full: bool,
    /// It has waited for that in vain already, to be admitted.
    pub(super) was_kept_out: bool,
    /// How many have been found.
    pub(super) len: usize,
    /// Those blocks, pinned, if they are fetched.
    pub(super) parts: Vec<Part>,
    /// The named sessions that some are from.
    pub(super) sessions: Vec<InUse>,
    /// What has been looked up, by position.
    pub(super) listings: BTreeMap<usize, Listing>,
    pub(super) followed: Followed,
    confirmations: Confirmations,
    /// Some of its blocks were put for a session that may have been freed.
    is_stale: bool,
    /// Some are from a list that a lost shard has recovered.
    is_recovered: bool,
    /// The positions of each key that was not here at first, in order.
    positions: OnceCell<HashMap<KeyHash, SmallVec<[usize; 1]>>>,
}

impl Prefixes {
    pub(super) async fn resolve(
        &self,
        engine: &Engine,
        query: &Query,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (parts, missed, (stale, recovered), guard) =
            self.fetch(&engine.gate, query, None, purpose, deadline).await?;
        Ok(View {
            missed: missed.blocks,
            shed: missed.is_shed,
            stale,
            recovered,
            ..engine.view(parts, guard)?
        })
    }

    /// The first view of what [`Self::resolve`] would give in one.
    pub(super) async fn stream(
        self: Rc<Self>,
        engine: &Engine,
        query: Query,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (wanted, gate) = (query.keys.len() as u32, engine.gate.clone());
        let fetch = async move |feed| {
            let fetched = self.fetch(&gate, &query, Some(&feed), purpose, deadline).await;
            feed.end(fetched.map(|(_, missed, _, guard)| (missed, guard)));
        };
        engine.stream(wanted, fetch).await
    }

    pub(super) async fn prefix_len(&self, engine: &Engine, query: &Query, deadline: Instant) -> u32 {
        self.search(&engine.gate, query, false, None, Purpose::Turn, deadline).await.len as u32
    }

    /// The blocks, how many were missed, and whether they are stale or recovered.
    async fn fetch(
        &self,
        gate: &Rc<Gate>,
        query: &Query,
        feed: Option<&Feed>,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<(Vec<Part>, Missed, (bool, bool), Guard)> {
        let memory = self.store.memory();
        if memory.holds_views_back() {
            let now = Instant::now();
            let until = now + YIELD_WAIT.min(deadline.saturating_duration_since(now) / 4);
            Box::pin(memory.yield_to_reservations(until)).await;
        }
        let Search { len, parts, sessions, followed, is_shed, is_full, is_stale, is_recovered, .. } =
            self.search(gate, query, true, feed, purpose, deadline).await;
        let chunks = || parts.iter().map(|(chunk, _)| chunk.id());
        memory.touch_read(chunks());
        // A tenant's retention would otherwise end the chains of a prefix that is in use.
        let used = if query.namespace.tenant().is_some() { parts.len() } else { 1 };
        chunks().rev().take(used).for_each(|chunk| self.sessions.note_hit(chunk));
        let is_shed = is_shed || is_full && memory.is_overloaded();
        if is_full && !is_shed && len < query.keys.len() {
            return Err(Error::Full(format!("there is no room here for more than {len} of these blocks")));
        }
        if let Some((missed, (_, last))) = query.keys.get(len).zip(parts.last()) {
            let found = Found { chunks: chunks().collect(), last_block: last.end - 1 };
            self.recent.borrow_mut().insert(KeyId::of(&query.namespace, missed.as_bytes()), found);
        }
        let bytes = parts.iter().map(|(chunk, _)| u64::from(chunk.bytes())).sum();
        let record = (bytes > 0 && !followed.has_ticket()).then(|| memory.note_view(bytes));
        Ok((
            parts,
            Missed::new((query.keys.len() - len) as u32, is_shed),
            (is_stale, is_recovered),
            (sessions, record),
        ))
    }

    /// Whatever has been found by `deadline` is still a prefix.
    async fn search<'a>(
        &'a self,
        gate: &Rc<Gate>,
        query: &'a Query,
        will_fetch: bool,
        feed: Option<&'a Feed>,
        purpose: Purpose,
        deadline: Instant,
    ) -> Search<'a> {
        let (parts, sessions, listings, followed, positions) = Default::default();
        let mut search = Search {
            prefixes: self,
            query,
            deadline,
            will_fetch,
            feed,
            purpose,
            is_shed: false,
            is_full: false,
            was_kept_out: false,
            len: 0,
            parts,
            sessions,
            listings,
            followed,
            confirmations: Confirmations::default(),
            is_stale: false,
            is_recovered: false,
            positions,
        };
        if !will_fetch && query.known > 0 {
            search.len = query.keys.len().min(query.known as usize);
        }
        search.walk().await;
        if search.is_done() {
            return search;
        }
        if let Some(feed) = feed.filter(|_| search.follows_a_long_fetch()) {
            // Checking what is here would take processors from the fetch that both requests wait for.
            let now = Instant::now();
            feed.hold_until(now + LONGEST_HOLD.min(deadline.saturating_duration_since(now) / 2));
        }
        let rank = Rank::of_keys(&query.keys);
        let seat = search.take_seat(gate, rank).await;
        let is_overloaded = || self.store.memory().keeps_turns_waiting();
        if seat.is_none() {
            search.is_shed = true;
        } else if !search.is_done()
            && !ends_in_time(deadline, is_overloaded, Box::pin(search.look_elsewhere())).await
        {
            search.walk().await;
            search.is_shed = true;
        }
        if !search.is_done() {
            self.ranks.borrow_mut().insert(search.key_at(search.len), rank);
            search.note_miss();
        }
        search
    }
}

impl Search<'_> {
    /// Whether it has found much, and more of that chain is on its way for an earlier request.
    fn follows_a_long_fetch(&self) -> bool {
        let memory = self.prefixes.store.memory();
        let bytes: u64 = self.parts.iter().map(|(chunk, _)| u64::from(chunk.bytes())).sum();
        let long_bytes = LONG_CHUNKS * memory.chunk_size().bytes() as u64;
        let chain = || memory.last_user(self.parts.last()?.0.id());
        bytes >= long_bytes
            && chain().is_some_and(|it| self.prefixes.sessions.arriving_bytes(&it) >= long_bytes)
    }

    /// `None` if it is shed, and must do with what is here. It pins nothing while it waits, if it can help it.
    async fn take_seat(&mut self, gate: &Rc<Gate>, rank: Rank) -> Option<Seat> {
        match gate.try_enter(&self.prefixes.directory, rank) {
            Ok(seat) => Some(seat),
            Err(Refusal::Shed) => None,
            Err(Refusal::MustWait) => {
                self.let_go();
                let seat = Box::pin(gate.wait(rank, self.deadline)).await;
                self.walk().await;
                seat
            }
        }
    }

    async fn look_elsewhere(&mut self) {
        let mut stuck: Option<(usize, Instant)> = None;
        loop {
            self.follow_leads().await;
            // What could not fit even alone cannot be had, however long it waits.
            self.is_full &= !self.is_done() && !self.fills_its_room();
            if !self.is_full || self.was_kept_out {
                return;
            }
            let now = Instant::now();
            let until = now + ROOM_WAIT.min(self.deadline.saturating_duration_since(now) / 2);
            let (_, until) =
                *stuck.insert(stuck.filter(|(len, _)| *len >= self.len).unwrap_or((self.len, until)));
            if now + ROOM_RETRY >= until {
                return;
            }
            sleep(ROOM_RETRY).await;
            self.is_full = false;
        }
    }

    /// Goes on until nothing leads further, or the next block is shed or finds no room.
    async fn follow_leads(&mut self) {
        self.go_on_here().await;
        let (known, len) = (self.query.known as usize, self.query.keys.len());
        if !self.will_fetch && known > FOUND_PER_MISSED * len.saturating_sub(known) {
            drop(timeout(BRIEF_COUNT, Box::pin(self.follow_hints())).await);
        } else {
            self.follow_hints().await;
        }
    }

    async fn follow_hints(&mut self) {
        while self.is_open() {
            self.look_around().await;
            let may_go_further = self.follow_chains().await
                || self.is_open() && Box::pin(self.follow_sessions(self.session_leads())).await
                || self.is_open() && Box::pin(self.look_further()).await;
            if !may_go_further {
                return;
            }
            self.go_on_here().await;
        }
    }

    /// Goes as far as it can without a hint.
    async fn go_on_here(&mut self) {
        self.walk().await;
        while self.is_open() && self.follow_copies().await {
            self.walk().await;
        }
    }

    /// Whether its own blocks, with one more chunk like them, take nearly all that its namespace can have here.
    fn fills_its_room(&self) -> bool {
        let own = self.parts.iter().map(|(chunk, _)| chunk.clone()).chain(self.followed.arrived());
        let sizes: HashMap<_, _> = own.map(|chunk| (chunk.id(), chunk.footprint())).collect();
        let bytes = sizes.values().sum::<u64>() + sizes.values().max().unwrap_or(&0);
        bytes > self.prefixes.store.memory().limit_bytes(&self.query.namespace) / 8 * 7
    }

    /// Goes on through the blocks of chains that are here or have been described.
    ///
    /// After the deadline it goes on for one slice only.
    pub(super) async fn walk(&mut self) {
        let (query, memory) = (self.query, self.prefixes.store.memory());
        let sessions = &self.prefixes.sessions;
        let (mut began, is_cut_off) = (Instant::now(), OnceCell::new());
        while let Some(key) = query.keys.get(self.len) {
            if began.elapsed() >= SLICE {
                yield_now().await;
                began = Instant::now();
                if began >= self.deadline {
                    return;
                }
            }
            let score = |chunk: &_, first| accepted(query, self.len as u32, chunk, first..u32::MAX);
            if let Some((chunk, first, count)) = memory.find_key(&query.namespace, key.as_bytes(), score) {
                let is_cut_off = *is_cut_off.get_or_init(|| sessions.is_cut_off());
                if !is_cut_off && let Some(entering) = sessions.suspect_chains() {
                    drop(chunk);
                    Box::pin(entering).await;
                    continue;
                }
                let Some(is_stale) =
                    sessions.is_stale(chunk.id(), &self.confirmations).or(is_cut_off.then_some(true))
                else {
                    drop(chunk);
                    Box::pin(self.confirm_ahead()).await;
                    began = Instant::now();
                    continue;
                };
                let is_stale = is_stale || is_cut_off;
                // A turn refuses a view with unconfirmed blocks, and would lose the recovered ones with them.
                if is_stale && self.is_recovered && !self.is_stale {
                    self.is_shed = true;
                    return;
                }
                if is_stale {
                    self.is_stale = true;
                    self.feed.into_iter().for_each(Feed::mark_stale);
                }
                if self.prefixes.sessions.is_recovered_hit(chunk.id()) {
                    self.mark_recovered();
                }
                self.push(chunk, first..first + count);
            } else if self.followed.is_described(query, self.len) {
                self.len += 1;
            } else {
                return;
            }
        }
    }

    /// Confirms the attached chains of the resident chunks that come next, all at once.
    async fn confirm_ahead(&mut self) {
        let (query, memory, mut position) = (self.query, self.prefixes.store.memory(), self.len);
        let chunks = std::iter::from_fn(|| {
            let score = |chunk: &_, first| accepted(query, position as u32, chunk, first..u32::MAX);
            let (chunk, _, count) =
                memory.find_key(&query.namespace, query.keys.get(position)?.as_bytes(), score)?;
            position += count as usize;
            Some(chunk.id())
        });
        let chunks = Vec::from_iter(chunks.take(MAX_CONFIRMED));
        self.prefixes.sessions.confirm(&chunks, &mut self.confirmations, self.deadline).await;
    }

    /// Unpins and forgets all that it has found, if a walk can find that again and nobody has seen it. Says whether so.
    pub(super) fn let_go(&mut self) -> bool {
        let can = self.feed.is_none() && self.sessions.is_empty();
        if can {
            (self.len, self.parts, self.listings, self.followed, self.positions) = Default::default();
        }
        can
    }

    /// The next blocks are from a recovered list.
    pub(super) fn mark_recovered(&mut self) {
        self.is_recovered = true;
        self.feed.into_iter().for_each(Feed::mark_recovered);
    }

    /// These blocks continue the prefix.
    pub(super) fn push(&mut self, chunk: Chunk, blocks: Range<u32>) {
        if let Some(feed) = self.feed {
            feed.push(&chunk, blocks.clone());
        }
        self.len += blocks.len();
        self.parts.push((chunk, blocks));
    }

    /// Nearly every search ends at a key that nobody has stored, which is not worth a note.
    fn note_miss(&self) {
        let has_chain = |it: &Listing| it.chain.is_some() || it.of(Kind::Chain).next().is_some();
        let is_listed = self.listings.get(&self.len).is_some_and(has_chain);
        if self.is_shed || is_listed && !self.is_full && self.query.versions.is_none() {
            self.prefixes.directory.history().note(Note::MissedKeys {
                namespace: self.query.namespace.clone(),
                at: self.len as u32,
                blocks: (self.query.keys.len() - self.len) as u32,
                is_shed: self.is_shed,
            });
        }
    }

    pub(super) fn is_open(&self) -> bool {
        !self.is_done() && !self.is_shed && !self.is_full
    }

    pub(super) fn is_done(&self) -> bool {
        self.len == self.query.keys.len()
    }

    pub(super) fn key_at(&self, position: usize) -> KeyId {
        KeyId::of(&self.query.namespace, self.query.keys[position].as_bytes())
    }

    /// Where the query next has `key`, beyond what has been found.
    pub(super) fn position_of(&self, key: KeyHash) -> Option<usize> {
        let all = self.positions.get_or_init(|| {
            let mut all = HashMap::<_, SmallVec<_>>::default();
            for (at, key) in self.query.keys.iter().enumerate().skip(self.len) {
                all.entry(KeyHash::of(key.as_bytes())).or_default().push(at);
            }
            all
        });
        let positions = all.get(&key)?;
        positions.get(positions.partition_point(|at| *at < self.len)).copied()
    }

    /// Looks up those of `positions` that have not been looked up.
    pub(super) async fn look_up(&mut self, positions: impl Iterator<Item = usize>) {
        let open = BTreeSet::from_iter(positions.filter(|at| !self.listings.contains_key(at)));
        if open.is_empty() {
            return;
        }
        let keys = Vec::from_iter(open.iter().map(|&at| self.key_at(at)));
        let found = self.prefixes.look_up(&self.query.namespace, &keys).await;
        self.listings.extend(open.into_iter().zip(found));
    }
}

/// How many of the first of these blocks of `chunk` the query accepts, from `position` on.
pub(super) fn accepted(query: &Query, position: u32, chunk: &Chunk, blocks: Range<u32>) -> u32 {
    let wanted = query.keys.iter().enumerate().skip(position as usize);
    let has_version = |block: u32, position: usize| {
        let wanted = query.versions.as_ref().and_then(|all| all.get(position));
        position < query.known as usize
            || wanted.is_none_or(|wanted| *wanted == chunk.version(block as usize))
    };
    let pairs = chunk.keys_from(blocks.start as usize).zip(blocks).zip(wanted);
    pairs
        .take_while(|&((key, block), (position, wanted))| {
            Key::same(key, wanted.as_bytes()) && has_version(block, position)
        })
        .count() as u32
}

/// Runs `work` until `deadline`, or a little less if the node `is_overloaded` then. Its answer would come too late.
async fn ends_in_time(
    deadline: Instant,
    is_overloaded: impl FnOnce() -> bool,
    mut work: impl Future<Output = ()> + Unpin,
) -> bool {
    let early = deadline - deadline.saturating_duration_since(Instant::now()) / EARLY_DIVISOR;
    timeout_at(early, &mut work).await.is_ok() || !is_overloaded() && timeout_at(deadline, work).await.is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_overloaded_node_leaves_time_for_its_answer() {
        for (is_overloaded, seconds) in [(true, 15), (false, 16)] {
            let began = Instant::now();
            let deadline = began + Duration::from_secs(16);

            assert!(!ends_in_time(deadline, || is_overloaded, std::future::pending()).await);

            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }
}
