//! Asks what the shards know of some keys. Lookups are not logged.
//!
//! Only an owner that still takes writes is sure to know of the latest put, and only an owner has hints. So a lookup that
//! meets a handover waits for its end. Backups are asked if the owner fails.
//!
//! A listing that is not current gives leads, but does not show that a key is absent. A search then *insists*. It mostly
//! does not if the owner is silent: a put needs no particular shard, and harms no version that it does not see.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tensorkeel_core::{Error, KeyId, Namespace, NodeId, Result, SessionId};
use tensorkeel_protocol::state::{Command, Place, SessionOp};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Prefixes;
use super::key_index::LATEST_PLACES;
use super::message::{Answer, Listing, Question};

/// How long each member of a shard's group is waited for, and a handover since it first held this node up.
const TIMEOUT: Duration = Duration::from_millis(250);
/// The read that waits for a handover stays open for this long. Until then, no other lookup waits again.
const READ_LIFETIME: Duration = Duration::from_secs(5);
/// How long an owner that has just answered a read is waited for, by a lookup that insists.
const INSISTENT_TIMEOUT: Duration = Duration::from_secs(1);
/// How often that lookup sees whether the shard is down, while it waits for the read.
const DOWN_POLL: Duration = Duration::from_millis(20);
/// How long a shard may keep this node waiting although all of its group answer, as in a handover on a busy machine.
const PATIENCE: Duration = Duration::from_secs(3);
/// How many handovers in a row are waited for, by a lookup that does not insist.
const MAX_HANDOVERS: usize = 3;

/// One lookup under way.
struct Lookup<'a> {
    prefixes: &'a Prefixes,
    namespace: &'a Namespace,
    keys: &'a [KeyId],
    /// The best answer so far for each key.
    listings: Vec<Option<Listing>>,
    /// For each, whether its owner has answered the last question.
    has_answered: Vec<bool>,
}

impl Prefixes {
    /// One question for each node concerned. A key whose shard is down also has the chain that its stand-in names.
    pub(super) async fn look_up(&self, namespace: &Namespace, keys: &[KeyId]) -> Vec<Listing> {
        let mut listings = self.ask_shards(namespace, keys).await;
        let unanswered = (0..keys.len()).filter(|&at| !listings[at].is_current);
        let (places, names): (Vec<_>, Vec<_>) =
            unanswered.filter_map(|at| Some((at, self.directory.stand_in(namespace, keys[at])?))).unzip();
        if !names.is_empty() {
            for (at, listing) in places.into_iter().zip(Box::pin(self.ask_shards(namespace, &names)).await) {
                listings[at].places.extend(listing.chain.map(Place::somewhere_in));
            }
        }
        listings
    }

    async fn ask_shards(&self, namespace: &Namespace, keys: &[KeyId]) -> Vec<Listing> {
        let mut lookup = Lookup::new(self, namespace, keys);
        let mut outdated = lookup.ask(0, 0..keys.len(), TIMEOUT).await;
        for _ in 0..MAX_HANDOVERS {
            if outdated.is_empty() {
                break;
            }
            Box::pin(lookup.await_handovers(&outdated)).await;
            outdated = Box::pin(lookup.ask(0, outdated, TIMEOUT)).await;
        }
        for seat in 1.. {
            let is_open = |at: &usize| lookup.listings[*at].is_none() && lookup.member(*at, seat).is_some();
            let open = Vec::from_iter((0..keys.len()).filter(is_open));
            if open.is_empty() {
                break;
            }
            Box::pin(lookup.ask(seat, open, TIMEOUT)).await;
        }
        let listings = lookup.listings.into_iter().zip(lookup.has_answered);
        listings
            .map(|(it, has_answered)| Listing { is_silent: !has_answered, ..it.unwrap_or_default() })
            .collect()
    }

    /// More of the sessions that have `key` than a lookup names, the latest first.
    pub(super) async fn crowd_at(&self, key: KeyId) -> Vec<Place> {
        let Some(owner) = self.owner_of(key) else { return Vec::new() };
        match self.peers.ask(owner, Question::Crowd(key), TIMEOUT).await {
            Ok(Answer::Crowd(places)) => places,
            _ => Vec::new(),
        }
    }

    /// The current listing of `key`. It waits for a slow owner or for its successor, but not for a shard that is down.
    pub(super) async fn insist(
        &self,
        namespace: &Namespace,
        key: KeyId,
        deadline: Instant,
    ) -> Result<Listing> {
        let attempts = async {
            loop {
                self.follow_shard(namespace, key).await.ok()?.ok()?;
                let mut lookup = Lookup::new(self, namespace, std::slice::from_ref(&key));
                lookup.ask(0, [0], INSISTENT_TIMEOUT).await;
                if let Some(listing) = lookup.listings.remove(0).filter(|it| it.is_current) {
                    return Some(listing);
                }
                sleep(DOWN_POLL).await;
            }
        };
        let listing = tokio::select! {
            biased;
            () = self.until_down(namespace, key) => None,
            listing = timeout_at(deadline.min(Instant::now() + READ_LIFETIME), attempts) => listing.ok().flatten(),
        };
        listing.ok_or_else(|| Error::Unavailable(self.directory.trouble_at(key.slot())))
    }

    /// Returns once the shard of `key` is not worth waiting for.
    ///
    /// A silent second does not show that, unless a member of its group is silent too. It may only be changing hands.
    pub(super) async fn until_down(&self, namespace: &Namespace, key: KeyId) {
        let (directory, slot) = (&self.directory, key.slot());
        let is_overdue = || directory.machine().stalled_for(self.sessions.now(), slot) >= PATIENCE;
        let overdue = async {
            while !directory.is_stranded(slot) && !is_overdue() {
                sleep(DOWN_POLL).await;
            }
        };
        let ping = |member| {
            self.peers.ask(member, Question::LookUp(namespace.clone(), Vec::new()), INSISTENT_TIMEOUT)
        };
        let group = || {
            let machine = directory.machine();
            // One that stops goes as soon as etcd has its successor, of which this node may hear later.
            let stays = |it: &NodeId| machine.topology().member(it.key).is_none_or(|it| !it.stopping);
            Vec::from_iter(
                machine.topology().shard_at(slot).into_iter().flat_map(|it| it.members()).filter(stays),
            )
        };
        let silent = async {
            while try_join_all(group().into_iter().map(ping)).await.is_ok() || !directory.is_down(slot) {
                sleep(TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            () = overdue => {}
            () = silent => {}
        }
    }

    /// A logged read follows its shard to the next owner, and this node then knows who that is.
    fn follow_shard(&self, namespace: &Namespace, key: KeyId) -> JoinHandle<Result<()>> {
        let read = Command::Session(SessionId::chain(namespace, key), SessionOp::Read { hold: false });
        let (directory, deadline) = (self.directory.clone(), Instant::now() + READ_LIFETIME);
        spawn_local(async move { directory.commit(key.slot(), read, deadline, drop).await })
    }

    /// What this node knows about `key`, if it keeps that shard.
    ///
    /// An owner that has sealed may have applied more than was committed. That does no harm, since a listing is only a lead.
    pub(super) fn listing(&self, namespace: &Namespace, key: KeyId) -> Option<Listing> {
        let machine = self.directory.machine();
        let shard = machine.topology().shard_at(key.slot())?;
        let state = machine.state_of(shard)?;
        let chain = state.session(&SessionId::chain(namespace, key)).map(|_| key);
        let is_current = shard.owner == self.peers.me() && machine.state_at(key.slot()).is_some();
        let (session, places) = (state.keys().name_of(key).cloned(), self.key_index.get(key, LATEST_PLACES));
        Some(Listing { chain, session, places, is_current, is_silent: false })
    }
}

impl<'a> Lookup<'a> {
    fn new(prefixes: &'a Prefixes, namespace: &'a Namespace, keys: &'a [KeyId]) -> Self {
        Self {
            prefixes,
            namespace,
            keys,
            listings: vec![None; keys.len()],
            has_answered: vec![false; keys.len()],
        }
    }

    /// Asks the members in `seat` for the keys at `places`. Returns those whose answers may be out of date.
    async fn ask(
        &mut self,
        seat: usize,
        places: impl IntoIterator<Item = usize>,
        limit: Duration,
    ) -> Vec<usize> {
        let Self { prefixes, namespace, keys, .. } = *self;
        let mut by_member: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for place in places {
            self.member(place, seat)
                .into_iter()
                .for_each(|member| by_member.entry(member).or_default().push(place));
        }
        let questions = by_member.into_iter().map(async |(member, places)| {
            let question = Question::LookUp(namespace.clone(), places.iter().map(|at| keys[*at]).collect());
            let asked = Instant::now();
            let answer =
                prefixes.peers.ask(member, question, prefixes.directory.patience_with(member, limit)).await;
            answer.iter().for_each(|_| prefixes.directory.note_round_trip(asked));
            (places, answer)
        });
        let mut outdated = Vec::new();
        for (places, answer) in join_all(questions).await {
            if seat == 0 {
                places.iter().for_each(|place| self.has_answered[*place] = answer.is_ok());
            }
            let Ok(Answer::Listings(found)) = answer else { continue };
            for (place, listing) in places.into_iter().zip(found) {
                outdated.extend(listing.as_ref().is_none_or(|it| !it.is_current).then_some(place));
                self.listings[place] = listing.or(self.listings[place].take());
            }
        }
        outdated
    }

    fn member(&self, place: usize, seat: usize) -> Option<NodeId> {
        self.prefixes.directory.machine().topology().shard_at(self.keys[place].slot())?.members().nth(seat)
    }

    async fn await_handovers(&self, places: &[usize]) {
        let (directory, now) = (&self.prefixes.directory, self.prefixes.sessions.now());
        let shard = |key: KeyId| directory.machine().topology().shard_at(key.slot()).map(|it| it.shard);
        let keys = BTreeMap::from_iter(places.iter().map(|&at| (shard(self.keys[at]), self.keys[at])));
        let reads = keys.into_values().filter_map(|key| {
            let left = TIMEOUT.checked_sub(directory.machine().stalled_for(now, key.slot()))?;
            Some(timeout(left, self.prefixes.follow_shard(self.namespace, key)))
        });
        join_all(reads).await;
    }
}
