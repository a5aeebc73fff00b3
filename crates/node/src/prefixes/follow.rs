//! Finds the chains that continue a search, and fetches the chunks of them that it needs.
//!
//! The owner of the next key's shard has been told the chain of a put that began there, and knows a moment later that of any key. If
//! much is absent, some later keys are looked up too. Those lead straight to the conversation's latest chain, which lists
//! all that came before it. A chain lists each chunk's first key, so what is needed shows without asking a holder.

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{ChunkId, ChunkRef, Error, Key, KeyHash, KeyId, SessionId, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::Place;
use tokio::time::sleep;

use super::search::Search;
use crate::sessions::Fetching;
use crate::store::{Arrival, FetchError};

/// A chain's shard has so long to list it, before its group is asked for signs of life.
const LATE_LIST: Duration = Duration::from_secs(1);
/// Where chains are short, each round looks up four times as many keys as the last, up to this many.
const MAX_WINDOW: usize = 256;
/// Later keys are looked up only if fewer than this many have been found for each that is absent.
const FOUND_PER_ABSENT: usize = 4;
/// How far before the end the last of those is. The very last keys are usually new.
const LAST_PROBE: usize = 24;

/// What a search has tried of chains.
#[derive(Default)]
pub(super) struct Followed {
    rounds: u32,
    /// Its place among the turns in flight. The deepest chain of its first round stands for the conversation.
    admitted: Option<Fetching>,
    /// It only counts, and has met a chain or a session that a fetch would have used.
    pub(super) has_counted: bool,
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

/// A chain that may continue the search, with the positions that the next key has in it and in the query.
type Leads = Vec<(KeyId, Vec<(u32, usize)>)>;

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
        let (start, leads) = (self.len, self.leads().await);
        self.followed.has_counted |= !self.will_fetch && !leads.is_empty();
        let chain = |head| SessionId::chain(&self.query.namespace, head);
        let unlisted = leads.iter().filter(|(head, _)| self.followed.listed.insert(*head));
        let unlisted = Vec::from_iter(unlisted.map(|(head, _)| chain(*head)));
        let list = async |chain: &SessionId| {
            // If the shard does not answer, an earlier copy here may still do.
            self.list(chain).await;
            // At once, since it may be cleared away while another chain is being listed.
            chain.as_chain().filter(|_| self.prefixes.sessions.lists(chain, |_| true))
        };
        let copied = join_all(unlisted.iter().map(list)).await;
        self.followed.copied.extend(copied.into_iter().flatten());

        if let Some((head, _)) = leads.first().filter(|_| self.will_fetch && self.followed.admitted.is_none())
        {
            let (fetching, in_use) = self.prefixes.sessions.enter_search(&chain(*head), self.reach() as u32);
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
        for (head, middles) in &leads {
            self.list_again_if_cleared(*head).await;
            tried.extend(self.request(*head, middles).await.into_iter().map(|chunk| (*head, chunk)));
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
            if self.followed.sought.insert((head, chunk))
                && self.prefixes.sessions.find_further_source(&chain(head), &[chunk]).await
            {
                return true;
            }
        }
        let known_failures = self.followed.failed.len();
        self.followed.failed.extend(failed);
        self.len > start || self.followed.failed.len() > known_failures
    }

    /// Nothing has led to the next key. Makes sure that its shard has said so, and returns whether it has a lead after all.
    ///
    /// If no shard says, the key is absent. A put of it needs no particular shard, and harms no version that it does not see.
    pub(super) async fn confirm_absence(&mut self) -> bool {
        if self.listings.get(&self.len).is_none_or(|listing| listing.is_current) {
            return false;
        }
        let (namespace, key) = (&self.query.namespace, self.key_at(self.len));
        let listing = Box::pin(self.prefixes.insist(namespace, key, self.deadline)).await;
        listing.map(|listing| self.listings.insert(self.len, listing)).is_ok()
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

    /// The chains to try, the deepest first.
    async fn leads(&mut self) -> Leads {
        let (next, query) = (self.len, self.query);
        let window = MAX_WINDOW.min(1 << (2 * self.followed.rounds.saturating_sub(1)).min(16));
        self.followed.rounds += 1;
        let near = next..query.keys.len().min(next + window);
        self.look_up(near.chain(self.head_to_look_up()).chain(self.probes())).await;

        let mut leads = Leads::new();
        let mut add = |chain, middle: Option<(u32, usize)>| {
            let known = leads.iter().position(|(known, _)| *known == chain).unwrap_or_else(|| {
                leads.push((chain, Vec::new()));
                leads.len() - 1
            });
            leads[known].1.extend(middle);
        };
        for (&position, listing) in self.listings.range(next..).rev() {
            for &Place { chain, position: in_chain } in &listing.places {
                add(chain, (position == next).then_some((in_chain, next)));
            }
        }
        self.listings
            .range(next..)
            .filter_map(|(_, listing)| listing.chain)
            .for_each(|chain| add(chain, None));
        // A named session has led past the first key, at which a longer put may begin.
        let memory = self.prefixes.store.memory();
        let has_passed = || memory.find_key(&query.namespace, query.keys[0].as_bytes(), |_, _| 1).is_none();
        let head = self.listings.get(&0).filter(|_| next > 0 && self.followed.rounds == 1 && has_passed());
        head.and_then(|listing| listing.chain).into_iter().for_each(|it| add(it, Some((next as u32, next))));
        self.last_chain().into_iter().for_each(|chain| add(chain, None));
        leads
    }

    /// The furthest that it can get, as far as its lookups show.
    fn reach(&self) -> usize {
        let later = self.listings.range(self.len..).rev();
        let unknown = later.take_while(|(_, listing)| listing.chain.is_none() && listing.places.is_empty());
        unknown.last().map_or(self.query.keys.len(), |(position, _)| *position)
    }

    /// Some later positions, most of them near the end. Each costs a question, so a turn at home has none.
    fn probes(&self) -> impl Iterator<Item = usize> + use<> {
        let (found, len) = (self.len, self.query.keys.len());
        let nearest = (found < FOUND_PER_ABSENT * (len - found)).then_some(LAST_PROBE);
        let distances = successors(nearest, |distance| Some(4 * distance));
        distances.take_while(move |distance| found + distance < len).map(move |distance| len - distance)
    }

    /// The chain of the last chunk that was found, if its copy here goes on with the next key.
    fn last_chain(&self) -> Option<KeyId> {
        let chain = self.prefixes.store.memory().last_user(self.parts.last()?.0.id())?;
        let next = KeyHash::of(self.query.keys[self.len].as_bytes());
        chain.as_chain().filter(|_| self.prefixes.sessions.lists(&chain, |chunk| chunk.first_key == next))
    }

    /// Fetches or describes the chunks of a chain that the query needs, and says which those were.
    async fn request(&mut self, head: KeyId, middles: &[(u32, usize)]) -> Vec<ChunkId> {
        let (prefixes, chain) = (self.prefixes, SessionId::chain(&self.query.namespace, head));
        let chunk_at = |position| prefixes.sessions.look_at(&chain, |copy| Some(copy?.locate(position)?.0));
        let by_index = middles.iter().filter_map(|&(in_chain, next)| Some((chunk_at(in_chain)?, next)));
        let (mut positions, middles) = (Vec::new(), HashMap::from_iter(by_index));
        let is_needed = |index, chunk: &ChunkRef| {
            let position = middles.get(&index).copied().or_else(|| self.position_of(chunk.first_key));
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
