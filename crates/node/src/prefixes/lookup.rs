//! Asks what the shards know of some keys. Lookups are not logged.
//!
//! Only an owner that still takes writes is sure to know of the latest put, and only an owner has hints. So a lookup that
//! meets a handover waits for its end. Backups are asked if the owner fails, and a key that nobody answers for is absent.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{KeyId, Namespace, NodeId, SessionId};
use tensorkeel_protocol::state::{Command, SessionOp};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::Prefixes;
use super::message::{Answer, Listing, Question};

/// How long each member of a shard's group is waited for, and a handover since it first held this node up.
const TIMEOUT: Duration = Duration::from_millis(250);
/// The read that waits for a handover stays open for this long. Until then, no other lookup waits again.
const READ_LIFETIME: Duration = Duration::from_secs(5);
/// How many handovers in a row are waited for.
const MAX_HANDOVERS: usize = 3;

/// One lookup under way.
struct Lookup<'a> {
    prefixes: &'a Prefixes,
    namespace: &'a Namespace,
    keys: &'a [KeyId],
    /// The best answer so far for each key.
    listings: Vec<Option<Listing>>,
}

impl Prefixes {
    /// One question for each node concerned.
    pub(super) async fn look_up(&self, namespace: &Namespace, keys: &[KeyId]) -> Vec<Listing> {
        let mut lookup = Lookup { prefixes: self, namespace, keys, listings: vec![None; keys.len()] };
        let mut outdated = lookup.ask(0, 0..keys.len()).await;
        for _ in 0..MAX_HANDOVERS {
            if outdated.is_empty() {
                break;
            }
            Box::pin(lookup.await_handovers(&outdated)).await;
            outdated = Box::pin(lookup.ask(0, outdated)).await;
        }
        for seat in 1.. {
            let is_open = |at: &usize| lookup.listings[*at].is_none() && lookup.member(*at, seat).is_some();
            let open = Vec::from_iter((0..keys.len()).filter(is_open));
            if open.is_empty() {
                break;
            }
            Box::pin(lookup.ask(seat, open)).await;
        }
        lookup.listings.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// What this node knows about `key`, if it keeps that shard.
    ///
    /// An owner that has sealed may have applied more than was committed. That does no harm, since a listing is only a lead.
    pub(super) fn listing(&self, namespace: &Namespace, key: KeyId) -> Option<Listing> {
        let machine = self.directory.machine();
        let shard = machine.topology().shard_at(key.slot())?;
        let chain = machine.state_of(shard)?.chain_of(namespace, key);
        let is_current = shard.owner == self.peers.me() && machine.state_at(key.slot()).is_some();
        let (nodes, is_crowded) = self.prefix_index.borrow().get(key);
        Some(Listing { chain, places: self.key_index.get(namespace, key), nodes, is_crowded, is_current })
    }
}

impl Lookup<'_> {
    /// Asks the members in `seat` for the keys at `places`. Returns those whose answers may be out of date.
    async fn ask(&mut self, seat: usize, places: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let Self { prefixes, namespace, keys, .. } = *self;
        let mut by_member: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for place in places {
            self.member(place, seat)
                .into_iter()
                .for_each(|member| by_member.entry(member).or_default().push(place));
        }
        let questions = by_member.into_iter().map(async |(member, places)| {
            let question = Question::LookUp(namespace.clone(), places.iter().map(|at| keys[*at]).collect());
            (places, prefixes.peers.ask(member, question, TIMEOUT).await)
        });
        let mut outdated = Vec::new();
        for (places, answer) in join_all(questions).await {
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

    /// A logged read follows its shard to the next owner, and this node then knows who that is.
    async fn await_handovers(&self, places: &[usize]) {
        let (directory, now) = (&self.prefixes.directory, self.prefixes.sessions.now());
        let shard = |key: KeyId| directory.machine().topology().shard_at(key.slot()).map(|it| it.shard);
        let keys = BTreeMap::from_iter(places.iter().map(|&at| (shard(self.keys[at]), self.keys[at])));
        let reads = keys.into_values().filter_map(|key| {
            let left = TIMEOUT.checked_sub(directory.machine().stalled_for(now, key.slot()))?;
            let read =
                Command::Session(SessionId::chain(self.namespace, key), SessionOp::Read { hold: false });
            let (directory, deadline) = (directory.clone(), Instant::now() + READ_LIFETIME);
            Some(timeout(
                left,
                spawn_local(async move { directory.commit(key.slot(), read, deadline, drop).await }),
            ))
        });
        join_all(reads).await;
    }
}
