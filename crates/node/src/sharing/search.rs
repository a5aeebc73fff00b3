//! Finds where the longest prefix of some keys is, without moving any payload.
//!
//! For each key it tries, in this order: the shelf, the sessions here, the key's record, and sessions elsewhere.
//! Lookups are answered from a replica's committed state and are not logged. The owner is asked, and its backups
//! if it is silent, so a shard that is changing hands can still be read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::Query;
use tensorkeel_core::{NodeId, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::{KeyId, Record};
use tokio::time::{Instant, timeout_at};

use super::Sharing;
use super::message::{Answer, Listing, Question};

/// The most keys that are looked up at once. The first goes alone, because most searches end there.
pub(super) const MAX_LOOKUP_KEYS: usize = 1024;
/// How long each member of a shard's group is waited for.
const MEMBER_PATIENCE: Duration = Duration::from_millis(250);

/// A search under way.
pub(super) struct Search<'a> {
    pub(super) sharing: &'a Sharing,
    pub(super) query: &'a Query,
    /// Sessions that are found are listed here, so that their blocks can be taken.
    pub(super) will_fetch: bool,
    pub(super) trail: Trail,
    /// What has been looked up, by position.
    pub(super) listings: BTreeMap<usize, Listing>,
    /// A session here has carried the trail past keys that were never looked up.
    pub(super) has_skipped_head: bool,
}

/// A prefix of a query, as far as it has been found.
pub(super) struct Trail {
    /// Of all the keys in the query.
    pub(super) keys: Vec<KeyId>,
    /// Each with the position at which it begins.
    pub(super) places: Vec<(usize, Place)>,
    pub(super) len: usize,
}

/// Where the next blocks of a prefix are.
pub(super) enum Place {
    /// One block, on the shelf.
    Here(Chunk),
    /// One block, on other nodes' shelves.
    Listed(Record),
    /// A session's blocks up to this position.
    Session(SessionId, u32),
}

impl Sharing {
    /// Whatever has been found by `deadline` is still a prefix.
    pub(super) async fn search(&self, query: &Query, will_fetch: bool, deadline: Instant) -> Trail {
        let keys = query.keys.iter().map(|key| KeyId::of(&query.namespace, key.as_bytes())).collect();
        let trail = Trail { keys, places: Vec::new(), len: 0 };
        let mut search = Search {
            sharing: self,
            query,
            will_fetch,
            trail,
            listings: BTreeMap::new(),
            has_skipped_head: false,
        };
        _ = timeout_at(deadline, search.run()).await;
        search.trail
    }

    /// What this node knows about `key`, if it keeps that shard.
    pub(super) fn listing(&self, key: KeyId) -> Option<Listing> {
        let put = self.directory.machine().keys_at(key.slot())?.listing(key);
        let (nodes, is_crowded) = self.hints.borrow().get(key);
        // The asker will keep this block, and from then on pass the key without a lookup.
        if put.is_some() {
            nodes.iter().for_each(|node| self.peers.tell(*node, Question::Crowded(vec![key])));
        }
        Some(Listing { put, nodes, is_crowded })
    }

    /// One question for each node concerned. A key that nobody answers for counts as absent.
    async fn look_up(&self, keys: Vec<KeyId>) -> Vec<Listing> {
        let mut listings = vec![None; keys.len()];
        for seat in 0.. {
            let mut by_member: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
            for place in (0..keys.len()).filter(|place| listings[*place].is_none()) {
                let machine = self.directory.machine();
                let shard = machine.topology().shard_at(keys[place].slot());
                if let Some(member) = shard.and_then(|config| config.members().nth(seat)) {
                    by_member.entry(member).or_default().push(place);
                }
            }
            if by_member.is_empty() {
                break;
            }
            let questions = by_member.into_iter().map(|(member, places)| {
                let question = Question::LookUp(places.iter().map(|place| keys[*place]).collect());
                async move { (places, self.peers.ask(member, question, MEMBER_PATIENCE).await) }
            });
            for (places, answer) in join_all(questions).await {
                if let Ok(Answer::Listings(found)) = answer {
                    places.into_iter().zip(found).for_each(|(place, listing)| listings[place] = listing);
                }
            }
        }
        listings.into_iter().map(Option::unwrap_or_default).collect()
    }
}

impl Search<'_> {
    async fn run(&mut self) {
        let (query, mut batch, mut has_tried_local) = (self.query, 1, false);
        while self.trail.len < self.trail.keys.len() {
            let position = self.trail.len;
            if let Some(chunk) = self.on_shelf(position) {
                self.trail.push_block(Place::Here(chunk));
            } else if !std::mem::replace(&mut has_tried_local, true) {
                let matches = self.sharing.local_matches(query);
                self.has_skipped_head = self.follow_best(matches).await;
            } else if let Some(record) = self.listing(position, batch).await.put.clone()
                && query.accepts(position, query.keys[position].as_bytes(), record.version)
            {
                self.trail.push_block(Place::Listed(record));
                batch = MAX_LOOKUP_KEYS;
            } else {
                let matches = self.remote_matches().await;
                if !self.follow_best(matches).await {
                    return;
                }
            }
        }
    }

    /// The listing of the key at `position`. If that is not known, up to `batch` keys from there on are looked up.
    pub(super) async fn listing(&mut self, position: usize, batch: usize) -> &Listing {
        if !self.listings.contains_key(&position) {
            self.look_up(position..self.trail.keys.len(), batch).await;
        }
        &self.listings[&position]
    }

    /// Looks up the first of `positions`, and further ones that are neither known nor here, up to `batch` in all.
    pub(super) async fn look_up(&mut self, mut positions: Range<usize>, batch: usize) {
        let is_open = |at: &usize| !self.listings.contains_key(at) && self.on_shelf(*at).is_none();
        let positions: Vec<_> =
            positions.next().into_iter().chain(positions.filter(is_open)).take(batch).collect();
        let found = self.sharing.look_up(positions.iter().map(|&at| self.trail.keys[at]).collect()).await;
        self.listings.extend(positions.into_iter().zip(found));
    }

    fn on_shelf(&self, position: usize) -> Option<Chunk> {
        let chunk = self.sharing.shelf.get(self.trail.keys[position])?;
        self.query.accepts(position, chunk.key(0), chunk.version(0)).then_some(chunk)
    }
}

impl Trail {
    pub(super) fn push_session(&mut self, session: SessionId, end: u32) {
        self.places.push((self.len, Place::Session(session, end)));
        self.len = end as usize;
    }

    /// The blocks that other nodes' shelves have, with their positions.
    pub(super) fn listed(&self) -> impl Iterator<Item = (usize, &Record)> {
        self.places.iter().filter_map(|(position, place)| match place {
            Place::Listed(record) => Some((*position, record)),
            _ => None,
        })
    }

    fn push_block(&mut self, place: Place) {
        self.places.push((self.len, place));
        self.len += 1;
    }
}
