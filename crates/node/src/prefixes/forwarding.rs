//! Brings hints to the owners of their keys in few messages.
//!
//! The keys of one put belong to as many owners. So they go in two steps, each in batches: a writer sends them to a few
//! *forwarders*, each of which stands for a part of the owners and passes on what all writers have sent. A part's
//! forwarder is the owner of one fixed key. A writer keeps each batch until the forwarder has outlived it.
//! A node that is being drained may end at any moment, so it holds nothing back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{KeyId, Namespace, ShardConfig};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::key_index::{KeyIndex, MAX_BATCH};
use super::message::{Hints, Place, Question};
use super::peers::Peers;
use crate::directory::Directory;

const PARTS: usize = 4;
/// A hint waits this long at its writer and at its forwarder for others to share its message. It is promised in a second.
const WRITER_DELAY: Duration = Duration::from_millis(400);
const FORWARDER_DELAY: Duration = Duration::from_millis(200);
/// A forwarder that has this many hints for a namespace waits no longer.
const MAX_WAITING: usize = 4 * MAX_BATCH;
/// How often a writer asks whether its forwarders still answer, and how long it waits.
const PING_INTERVAL: Duration = Duration::from_secs(3);
/// A forwarder that answers has passed on what was sent this long before.
const PASSED_ON_AFTER: Duration = Duration::from_secs(1);
/// Beyond this many batches for one forwarder, the oldest is forgotten.
const MAX_UNCONFIRMED: usize = 256;

/// The hints that are on their way, from this node or through it.
pub(super) struct Forwarding {
    directory: Rc<Directory>,
    index: Rc<KeyIndex>,
    peers: Rc<Peers>,
    /// Its own, for each part.
    unsent: RefCell<BTreeMap<Namespace, [Hints; PARTS]>>,
    is_flush_due: Cell<bool>,
    unconfirmed: RefCell<[VecDeque<Sent>; PARTS]>,
    is_confirming: Cell<bool>,
    /// Those that it is to pass on.
    waiting: RefCell<BTreeMap<Namespace, Hints>>,
    is_passing_on_due: Cell<bool>,
}

struct Sent {
    at: Instant,
    namespace: Namespace,
    hints: Hints,
}

impl Forwarding {
    pub(super) fn new(directory: Rc<Directory>, index: Rc<KeyIndex>, peers: Rc<Peers>) -> Rc<Self> {
        let (unsent, is_flush_due, unconfirmed, is_confirming, waiting, is_passing_on_due) =
            Default::default();
        Rc::new(Self {
            directory,
            index,
            peers,
            unsent,
            is_flush_due,
            unconfirmed,
            is_confirming,
            waiting,
            is_passing_on_due,
        })
    }

    /// Has `hints` with their owners within a second.
    pub(super) fn enqueue(
        self: &Rc<Self>,
        namespace: &Namespace,
        hints: impl Iterator<Item = (KeyId, Place)>,
    ) {
        let mut unsent = self.unsent.borrow_mut();
        let parts = unsent.entry(namespace.clone()).or_default();
        for (key, place) in hints {
            let part = self.index.owner_of(key).map_or(0, |owner| owner.key.0 as usize % PARTS);
            parts[part].push((key, place));
            if parts[part].len() == MAX_BATCH {
                self.send(part, namespace.clone(), std::mem::take(&mut parts[part]));
            }
        }
        drop(unsent);
        self.flush_if_draining();
        if !self.is_flush_due.replace(true) {
            spawn_local(self.clone().flush());
        }
    }

    /// Takes `hints` from a writer, to pass them on.
    pub(super) fn forward(self: &Rc<Self>, namespace: Namespace, hints: Hints) {
        let mut waiting = self.waiting.borrow_mut();
        let batch = waiting.entry(namespace.clone()).or_default();
        batch.extend(hints);
        if batch.len() >= MAX_WAITING {
            self.pass_on(&namespace, std::mem::take(batch));
        }
        drop(waiting);
        self.flush_if_draining();
        if !self.is_passing_on_due.replace(true) {
            spawn_local(self.clone().flush_waiting());
        }
    }

    /// What was sent to the last owner of `shard` may be lost.
    pub(super) fn send_again(self: &Rc<Self>, shard: &ShardConfig) {
        for part in (0..PARTS).filter(|part| shard.covers(forwarder_key(*part).slot())) {
            let batches = std::mem::take(&mut self.unconfirmed.borrow_mut()[part]);
            batches.into_iter().for_each(|sent| self.send(part, sent.namespace, sent.hints));
        }
    }

    pub(super) fn flush_if_draining(self: &Rc<Self>) {
        if self.directory.machine().topology().member(self.peers.me().key).is_some_and(|me| me.draining) {
            self.send_unsent();
            self.pass_on_waiting();
        }
    }

    async fn flush(self: Rc<Self>) {
        sleep(WRITER_DELAY).await;
        self.is_flush_due.set(false);
        self.send_unsent();
    }

    fn send_unsent(self: &Rc<Self>) {
        for (namespace, parts) in self.unsent.take() {
            for (part, hints) in parts.into_iter().enumerate().filter(|(_, hints)| !hints.is_empty()) {
                self.send(part, namespace.clone(), hints);
            }
        }
    }

    fn send(self: &Rc<Self>, part: usize, namespace: Namespace, hints: Hints) {
        if let Some(forwarder) = self.index.owner_of(forwarder_key(part)) {
            self.peers.tell(forwarder, Question::Forward(namespace.clone(), hints.clone()));
        }
        let unconfirmed = &mut self.unconfirmed.borrow_mut()[part];
        if unconfirmed.len() == MAX_UNCONFIRMED {
            unconfirmed.pop_front();
        }
        unconfirmed.push_back(Sent { at: Instant::now(), namespace, hints });
        if !self.is_confirming.replace(true) {
            spawn_local(self.clone().confirm());
        }
    }

    async fn confirm(self: Rc<Self>) {
        while self.unconfirmed.borrow().iter().any(|batches| !batches.is_empty()) {
            sleep(PING_INTERVAL).await;
            for part in (0..PARTS).filter(|part| !self.unconfirmed.borrow()[*part].is_empty()) {
                let asked = Instant::now();
                if let Some(forwarder) = self.index.owner_of(forwarder_key(part))
                    && self.peers.ask(forwarder, Question::Ping, PING_INTERVAL).await.is_ok()
                {
                    self.unconfirmed.borrow_mut()[part].retain(|sent| sent.at + PASSED_ON_AFTER > asked);
                }
            }
        }
        self.is_confirming.set(false);
    }

    async fn flush_waiting(self: Rc<Self>) {
        sleep(FORWARDER_DELAY).await;
        self.is_passing_on_due.set(false);
        self.pass_on_waiting();
    }

    fn pass_on_waiting(&self) {
        self.waiting.take().into_iter().for_each(|(namespace, hints)| self.pass_on(&namespace, hints));
    }

    fn pass_on(&self, namespace: &Namespace, hints: Hints) {
        let mut by_owner = BTreeMap::new();
        self.index.address(hints.into_iter(), &mut by_owner);
        for (owner, hints) in by_owner {
            hints.chunks(MAX_BATCH).for_each(|batch| self.index.deliver(owner, namespace, batch.to_vec()));
        }
    }
}

/// The key whose owner forwards `part`. Shards are dealt in turn, so keys at equal distances would share an owner.
fn forwarder_key(part: usize) -> KeyId {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    KeyId((part as u64).wrapping_mul(GOLDEN_RATIO))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_part_has_its_own_forwarder_in_a_cluster_as_it_is_founded() {
        for hosts in [7, 25, 100, 400, 1000] {
            let host = |part| ((u64::from(forwarder_key(part).slot().0) * 4 * hosts) >> u32::BITS) % hosts;
            assert_eq!(BTreeSet::from_iter((0..PARTS).map(host)).len(), PARTS, "{hosts} hosts");
        }
    }
}
