//! Fetches the chunks that a search needs of the chains to which it has been led.
//!
//! A conversation's latest chain lists all that came before it. It lists each chunk's first key, so what is needed shows
//! without asking a holder. Only a chunk that the query enters midway needs the position in a hint.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{ChunkId, ChunkRef, Error, Key, KeyHash, KeyId, SessionId, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::is_sampled;
use tokio::time::sleep;

use super::leads::Lead;
use super::search::Search;
use crate::sessions::Fetching;
use crate::store::{Arrival, FetchError};

/// A chain's shard has so long to list it, before its group is asked for signs of life.
const LATE_LIST: Duration = Duration::from_secs(1);

/// What a search has tried.
#[derive(Default)]
pub(super) struct Followed {
    /// How often chains have taken it further.
    pub(super) rounds: u32,
    /// The chains to which its blocks were put have failed it, so it tries those that have inherited them too.
    pub(super) wants_heirs: bool,
    /// The position for which it has asked for more sessions than a lookup names.
    pub(super) crowd_at: Option<usize>,
    /// That for whose key's owner it has waited.
    pub(super) insisted_at: Option<usize>,
    /// The keys of sessions, each with a position from which it does not go on.
    pub(super) tried: HashSet<(KeyId, usize)>,
    /// Its place among the turns in flight. The deepest chain of its first round stands for the conversation.
    admitted: Option<Fetching>,
    /// It has found more than the chains here had.
    pub(super) has_gone_on: bool,
    /// The chunks that have been asked whether they have the key at a position, and their answers.
    guesses: BTreeMap<(ChunkId, usize), bool>,
    listed: HashSet<KeyId>,
    /// Those of them that had a copy here then. One without bytes is cleared away after a second.
    copied: HashSet<KeyId>,
    /// The chunk that has been asked for at each position, and its arrival, which keeps it here.
    requested: BTreeMap<usize, (ChunkId, Option<Arrival>)>,
    /// Chunks that could not be had from a chain, or were not what the query accepts.
    failed: HashSet<(KeyId, ChunkId)>,
    /// Those for which all of the chain's holders have been asked.
    sought: HashSet<(KeyId, ChunkId)>,
    /// The blocks that chunks elsewhere have, if nothing is fetched. They have versions if the query has.
    described: HashSet<(Key, Option<Version>)>,
}

impl Followed {
    pub(super) fn has_ticket(&self) -> bool {
        self.admitted.is_some()
    }

    /// The chunks that it keeps here.
    pub(super) fn arrived(&self) -> impl Iterator<Item = Chunk> {
        self.requested.values().filter_map(|(_, arrival)| arrival.as_ref()?.peek()?.ok())
    }

    pub(super) fn is_described(&self, query: &Query, position: usize) -> bool {
        let version = query.versions.as_ref().and_then(|all| all.get(position).copied());
        self.described.contains(&(query.keys[position].clone(), version))
    }
}

impl Search<'_> {
    /// One round. Returns whether another may find more.
    pub(super) async fn follow_chains(&mut self) -> bool {
        let (start, leads) = (self.len, self.chain_leads());
        if leads.is_empty() {
            return false;
        }
        let chain = |head| SessionId::chain(&self.query.namespace, head);
        let unlisted = leads.iter().filter(|lead| self.followed.listed.insert(lead.chain));
        let unlisted = Vec::from_iter(unlisted.map(|lead| chain(lead.chain)));
        let list = async |chain: &SessionId| {
            // If the shard does not answer, an earlier copy here may still do.
            self.list(chain).await;
            // At once, since it may be cleared away while another chain is being listed.
            chain.as_chain().filter(|_| self.prefixes.sessions.lists(chain, |_| true))
        };
        let copied = join_all(unlisted.iter().map(list)).await;
        self.followed.copied.extend(copied.into_iter().flatten());

        if self.will_fetch && self.followed.admitted.is_none() {
            let (fetching, in_use) =
                self.prefixes.sessions.enter_search(&chain(leads[0].chain), self.reach() as u32);
            let has_let_go = fetching.is_waiting() && self.let_go();
            let admitted = self.prefixes.sessions.admit_search(&fetching, self.purpose, self.deadline).await;
            let Some(purpose) = admitted else {
                (self.is_full, self.was_kept_out) = (true, true);
                return false;
            };
            self.prefixes.sessions.list_if_handed_over(&fetching, self.deadline).await;
            self.purpose = purpose;
            self.followed.admitted = Some(fetching);
            self.sessions.push(in_use);
            if has_let_go {
                return true;
            }
        }

        let mut tried = Vec::new();
        for lead in &leads {
            self.list_again_if_cleared(lead.chain).await;
            tried.extend(self.request(lead).await.into_iter().map(|chunk| (lead.chain, chunk)));
        }
        self.walk().await;
        while let Some((_, (_, arrival))) = self.followed.requested.range(start..=self.len).next_back()
            && let Some(arrival) =
                arrival.clone().filter(|it| matches!(it.peek(), None | Some(Err(FetchError::Shed))))
            && !self.is_shed
        {
            self.is_shed = matches!(arrival.wait().await, Err(FetchError::Shed));
            self.walk().await;
        }
        self.followed.rounds += u32::from(self.len > start);
        self.followed.has_gone_on |= self.len > start;
        let last = self.followed.requested.range(start..=self.len).next_back();
        if let Some(Err(FetchError::Full)) = last.and_then(|(_, (_, arrival))| arrival.as_ref()?.peek()) {
            self.is_full = true;
            // The next round asks again for those that it still needs.
            let is_refused = |it: &Arrival| matches!(it.peek(), Some(Err(FetchError::Full)));
            self.followed.requested.retain(|_, (_, arrival)| !arrival.as_ref().is_some_and(is_refused));
            return false;
        }
        // What was asked for at the place where it has ended is of no use, but another chain's chunk may be.
        let stuck = self.followed.requested.remove(&self.len).map(|(chunk, _)| chunk);
        let failed = Vec::from_iter(tried.into_iter().filter(|(_, chunk)| Some(*chunk) == stuck));
        for &(head, chunk) in failed.iter().filter(|_| !self.is_shed) {
            let (sessions, chain) = (&self.prefixes.sessions, chain(head));
            if self.followed.sought.insert((head, chunk))
                && (Box::pin(sessions.has_dropped(&chain, chunk, self.deadline)).await
                    || sessions.find_further_source(&chain, &[chunk]).await)
            {
                return true;
            }
        }
        let known_failures = self.followed.failed.len();
        self.followed.failed.extend(failed);
        self.len > start || self.followed.failed.len() > known_failures
    }

    /// Brings the copy of `chain` up to date. Returns whether its shard has answered.
    async fn list(&self, chain: &SessionId) -> bool {
        let (prefixes, head) = (self.prefixes, chain.as_chain().expect("it is a chain"));
        let down = async {
            if !prefixes.directory.is_down(chain.slot()) {
                sleep(LATE_LIST).await;
            }
            Box::pin(prefixes.until_down(&chain.namespace, head)).await;
        };
        tokio::select! {
            biased;
            () = down => false,
            listed = prefixes.sessions.list(chain, self.deadline) => matches!(listed, Ok(_) | Err(Error::Miss(_))),
        }
    }

    async fn list_again_if_cleared(&mut self, head: KeyId) {
        let (prefixes, chain) = (self.prefixes, SessionId::chain(&self.query.namespace, head));
        let is_gone = || !prefixes.sessions.lists(&chain, |_| true);
        if self.followed.copied.contains(&head) && is_gone() && Box::pin(self.list(&chain)).await && is_gone()
        {
            self.followed.copied.remove(&head);
        }
    }

    /// The furthest that it can get, as far as its lookups show.
    fn reach(&self) -> usize {
        let later = self.listings.range(self.len..).rev();
        // Only a sampled key is sure to have a hint if it has been put.
        let unknown = later.take_while(|(_, listing)| listing.chain.is_none() && listing.places.is_empty());
        let unknown = unknown.filter(|(position, _)| is_sampled(self.key_at(**position)));
        unknown.last().map_or(self.query.keys.len(), |(position, _)| *position)
    }

    /// Whether a chunk in the copy of `chain` begins with the next key.
    pub(super) fn lists_next(&self, chain: &SessionId) -> bool {
        let next = KeyHash::of(self.query.keys[self.len].as_bytes());
        self.prefixes.sessions.lists(chain, |chunk| chunk.first_key == next)
    }

    /// The index of the chunk of `chain` that has the next key after its first, if `lead` shows one.
    async fn middle(&mut self, chain: &SessionId, lead: &Lead) -> Option<usize> {
        let (sessions, next) = (&self.prefixes.sessions, self.len);
        let index = sessions.chunk_at(chain, lead.position?)?;
        if !lead.is_guess {
            return Some(index);
        } else if self.lists_next(chain) {
            return None;
        }
        // The chain may have gone another way, and a chunk is too large to fetch in vain.
        let wants = sessions.locate(chain, |at, _| at == index);
        let guess = (wants.first()?.chunk.id, next);
        if self.will_fetch && !self.followed.guesses.contains_key(&guess) {
            let blocks = self.prefixes.store.describe(&wants).await.pop().flatten();
            let has_next = blocks.is_some_and(|all| all.iter().any(|it| it.key == self.query.keys[next]));
            self.followed.guesses.insert(guess, has_next);
        }
        (self.followed.guesses.get(&guess) != Some(&false)).then_some(index)
    }

    /// Fetches or describes the chunks of a chain that the query needs, and says which those were.
    async fn request(&mut self, lead: &Lead) -> Vec<ChunkId> {
        let (prefixes, head, mut positions) = (self.prefixes, lead.chain, Vec::new());
        let chain = SessionId::chain(&self.query.namespace, head);
        let middle = Box::pin(self.middle(&chain, lead)).await;
        let is_needed = |index, chunk: &ChunkRef| {
            let position =
                if middle == Some(index) { Some(self.len) } else { self.position_of(chunk.first_key) };
            // The same chunk is asked for again, since this chain may know other holders.
            let is_open = |position: &usize| {
                self.followed.requested.get(position).is_none_or(|(id, _)| *id == chunk.id)
            };
            let position =
                position.filter(is_open).filter(|_| !self.followed.failed.contains(&(head, chunk.id)));
            positions.extend(position);
            position.is_some()
        };
        let requests: Vec<_> = if self.will_fetch {
            let taken = prefixes.sessions.take_chunks(&chain, is_needed, self.purpose);
            taken.into_iter().map(|(chunk, arrival)| (chunk.id, Some(arrival))).collect()
        } else {
            let wants = prefixes.sessions.locate(&chain, is_needed);
            for block in
                prefixes.store.describe(&wants).await.iter().flatten().flat_map(|blocks| blocks.iter())
            {
                let version = self.query.versions.as_ref().map(|_| block.version);
                self.followed.described.insert((block.key.clone(), version));
            }
            wants.iter().map(|want| (want.chunk.id, None)).collect()
        };
        let chunks = requests.iter().map(|(chunk, _)| *chunk).collect();
        self.followed.requested.extend(positions.into_iter().zip(requests));
        chunks
    }
}
