//! A forwarder's side of a broadcast chain: it offers each chunk to the nodes behind it as its own transfer begins.
//!
//! They then pull the chunk as from any source, and get each block as soon as it has been verified here. A pull waits
//! only for the transfer that it was offered, which is older than the pull, so pulls cannot wait for each other in a cycle.
//! Nothing is fetched or kept for the sake of others.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_memory::Arena;
use tensorkeel_transport::{Channel, Links};

use super::serve::describe;
use super::wire::{Description, MAX_CHUNKS, Message};
use crate::store::incoming::IncomingChunk;
use crate::store::partial::Partial;

type Nodes = SmallVec<[NodeId; 1]>;

/// Answers the nodes that were referred to this one.
pub(super) struct Forwarding {
    links: Rc<Links>,
    arena: Arena,
    /// Those that wait for a transfer to begin.
    askers: RefCell<HashMap<ChunkId, Nodes>>,
    offers: Offers,
}

/// The chunks that are arriving, as the serving threads see them.
#[derive(Clone, Default)]
pub(super) struct Offers(Arc<Mutex<HashMap<ChunkId, Offer>>>);

struct Offer {
    partial: Weak<Partial>,
    to: Nodes,
}

impl Forwarding {
    pub(super) fn new(links: Rc<Links>, arena: Arena, offers: Offers) -> Self {
        Self { links, arena, askers: RefCell::default(), offers }
    }

    /// A chunk that is wanted is answered for once it has [`Self::begun`] or [`Self::ended`], and any other at once.
    pub(super) fn ask(&self, asker: NodeId, chunks: Vec<ChunkId>, is_wanted: impl Fn(ChunkId) -> bool) {
        let (wanted, others): (Vec<_>, Vec<_>) =
            chunks.into_iter().take(MAX_CHUNKS).partition(|&it| is_wanted(it));
        let mut answer = Vec::from_iter(describe(&self.arena, &others, false).flatten());
        for chunk in wanted {
            match self.offers.make(asker, chunk) {
                Some(offer) => answer.push(offer),
                None => add(self.askers.borrow_mut().entry(chunk).or_default(), asker),
            }
        }
        self.send(asker, answer);
    }

    /// A transfer is about to fill `batch`.
    pub(super) fn begun(&self, batch: &[IncomingChunk]) {
        self.offers.open(batch);
        let mut answers = HashMap::<NodeId, Vec<_>>::default();
        for incoming in batch {
            for asker in self.askers.borrow_mut().remove(&incoming.id).unwrap_or_default() {
                answers.entry(asker).or_default().extend(self.offers.make(asker, incoming.id));
            }
        }
        answers.into_iter().for_each(|(asker, answer)| self.send(asker, answer));
    }

    /// `chunk` has arrived, or is no longer expected from peers.
    pub(super) fn ended(&self, chunk: ChunkId) {
        for asker in self.askers.borrow_mut().remove(&chunk).unwrap_or_default() {
            self.send(asker, describe(&self.arena, &[chunk], false).flatten().collect());
        }
    }

    fn send(&self, asker: NodeId, answer: Vec<Description>) {
        if !answer.is_empty() {
            self.links.send(asker, Channel::Fetch, &Message::Forwarding(answer));
        }
    }
}

impl Offers {
    /// What `node` was offered of `chunk`, if that is still arriving.
    pub(super) fn made_to(&self, node: NodeId, chunk: ChunkId) -> Option<Arc<Partial>> {
        self.0.lock().get(&chunk).filter(|offer| offer.to.contains(&node))?.partial.upgrade()
    }

    fn open(&self, batch: &[IncomingChunk]) {
        let mut all = self.0.lock();
        all.retain(|_, offer| offer.partial.strong_count() > 0);
        all.extend(
            batch.iter().map(|incoming| (incoming.id, Offer { partial: incoming.watch(), to: Nodes::new() })),
        );
    }

    fn make(&self, node: NodeId, chunk: ChunkId) -> Option<Description> {
        let mut all = self.0.lock();
        let offer = all.get_mut(&chunk)?;
        let partial = offer.partial.upgrade().filter(|partial| !partial.is_abandoned())?;
        add(&mut offer.to, node);
        Some(Description { chunk, blocks: partial.blocks.to_vec(), bytes: Bytes::new(), referral: None })
    }
}

fn add(nodes: &mut Nodes, node: NodeId) {
    if !nodes.contains(&node) {
        nodes.push(node);
    }
}
