//! Brings parcels from the owners of records to the owners of keys in few messages.
//!
//! The keys of one put belong to as many owners. So parcels go in two steps: a publisher sends them to a few
//! *forwarders*, each of which stands for a part of the owners and passes on what all publishers have sent. A part's
//! forwarder is the owner of one fixed slot. Nothing is kept to be sent again, since checksums show what was lost.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{NodeId, ShardConfig, Slot, frame};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::key_index::MAX_BATCH;
use super::message::{Parcel, Question, Update};
use super::peers::{Peers, Unanswered};
use super::shard_map::ShardMap;
use crate::directory::Directory;

const PARTS: usize = 4;
/// A parcel waits this long at its forwarder for others to share its message.
const DELAY: Duration = Duration::from_millis(200);
/// How long parcels are sent again whenever their link breaks.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// What a publisher has yet to send.
pub(super) struct Outbox {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    updates: HashMap<NodeId, Vec<Update>>,
    len: usize,
    last_number: u64,
    last_sent: HashMap<NodeId, u64>,
}

/// This node's part as a forwarder.
pub(super) struct Forwarding {
    peers: Rc<Peers>,
    /// The parcels for each owner, and the size of their updates.
    waiting: RefCell<BTreeMap<NodeId, (Vec<Parcel>, usize)>>,
    is_due: Cell<bool>,
}

impl Outbox {
    pub(super) fn new(directory: Rc<Directory>, peers: Rc<Peers>) -> Self {
        Self {
            directory,
            peers,
            updates: HashMap::default(),
            len: 0,
            last_number: 0,
            last_sent: HashMap::default(),
        }
    }

    /// The number of the parcels that are being filled.
    pub(super) fn number(&self) -> u64 {
        self.last_number + 1
    }

    /// Adds an update for the owner of the shard `to`, and sends all once there are enough.
    pub(super) async fn push(&mut self, shards: &ShardMap, to: usize, update: Update) {
        let Some(owner) = shards.owner(to) else { return };
        self.updates.entry(owner).or_default().push(update);
        self.len += 1;
        if self.len == PARTS * MAX_BATCH {
            Box::pin(self.flush(shards)).await;
        }
    }

    /// Returns once the forwarders have everything, so a publisher never runs far ahead of them.
    pub(super) async fn flush(&mut self, shards: &ShardMap) {
        (self.len, self.last_number) = (0, self.last_number + 1);
        if self.last_sent.len() > shards.len() {
            self.last_sent.retain(|node, _| shards.is_owner(*node));
        }
        let (peers, number, mut parts) = (&self.peers, self.last_number, BTreeMap::<_, Vec<_>>::new());
        for (owner, updates) in self.updates.drain() {
            let previous = self.last_sent.insert(owner, number).unwrap_or(0);
            let forwarder = shards.owner(shards.number_at(forwarder_slot(owner.key.0 as usize % PARTS)));
            let mut encoded = Vec::new();
            frame::encode(&updates, &mut encoded);
            let parcel = Parcel { from: peers.me(), number, previous, updates: encoded.into() };
            parts.entry(forwarder.unwrap_or(owner)).or_default().push((owner, parcel));
        }
        let send = async |(forwarder, parcels): (_, Vec<_>)| {
            // One that is only slow is waited for. Overtaking it would make its parcels count as lost, and their
            // restatement would add to the load.
            let mut answer = pin!(peers.ask(forwarder, Question::Forward(parcels.clone()), DELIVERY_TIMEOUT));
            let has_taken = loop {
                match timeout(DELAY / 2, &mut answer).await {
                    Ok(answer) => break answer.is_ok(),
                    Err(_) if self.directory.seems_dead(forwarder) => break false,
                    Err(_) => {}
                }
            };
            if !has_taken {
                parcels.into_iter().for_each(|(owner, parcel)| deliver(peers, owner, vec![parcel]));
            }
        };
        join_all(parts.into_iter().map(send)).await;
    }
}

impl Forwarding {
    pub(super) fn new(peers: Rc<Peers>) -> Rc<Self> {
        Rc::new(Self { peers, waiting: RefCell::default(), is_due: Cell::new(false) })
    }

    pub(super) fn forward(self: &Rc<Self>, parcels: Vec<(NodeId, Parcel)>) {
        let mut waiting = self.waiting.borrow_mut();
        for (owner, parcel) in parcels {
            let batch = waiting.entry(owner).or_default();
            batch.1 += parcel.updates.len();
            batch.0.push(parcel);
            if batch.1 >= MAX_BATCH * size_of::<Update>() {
                deliver(&self.peers, owner, std::mem::take(batch).0);
            }
        }
        if !self.is_due.replace(true) {
            spawn_local(self.clone().deliver_later());
        }
    }

    async fn deliver_later(self: Rc<Self>) {
        sleep(DELAY).await;
        self.is_due.set(false);
        for (owner, (parcels, _)) in self.waiting.take().into_iter().filter(|(_, batch)| batch.1 > 0) {
            deliver(&self.peers, owner, parcels);
        }
    }
}

/// Whether the owner of `shard` is a forwarder.
pub(super) fn forwards(shard: &ShardConfig) -> bool {
    (0..PARTS).any(|part| shard.covers(forwarder_slot(part)))
}

fn deliver(peers: &Rc<Peers>, owner: NodeId, parcels: Vec<Parcel>) {
    let (peers, publishers) = (peers.clone(), BTreeSet::from_iter(parcels.iter().map(|parcel| parcel.from)));
    spawn_local(async move {
        // One that is gone will have a successor, of whom the publishers hear anyway.
        if let Err(Unanswered::Silent) = peers.ask(owner, Question::Deliver(parcels), DELIVERY_TIMEOUT).await
        {
            publishers.into_iter().for_each(|publisher| peers.tell(publisher, Question::Missed(owner)));
        }
    });
}

/// The slot whose owner forwards `part`. Shards are dealt in turn, so slots at equal distances would share an owner.
fn forwarder_slot(part: usize) -> Slot {
    const GOLDEN_RATIO: u32 = 0x9e37_79b9;
    Slot((part as u32).wrapping_mul(GOLDEN_RATIO))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_has_its_own_forwarder_in_a_cluster_as_it_is_founded() {
        for hosts in [7, 25, 100, 400, 1000] {
            let host = |part| ((u64::from(forwarder_slot(part).0) * 4 * hosts) >> u32::BITS) % hosts;
            assert_eq!(BTreeSet::from_iter((0..PARTS).map(host)).len(), PARTS, "{hosts} hosts");
        }
    }
}
