//! Keeps the bytes that sessions, prefixes and weights name, and brings them into memory.
//!
//! Its users say which chunks they refer to and which they need now. They never evict, wait for memory or choose a
//! source, and the store never calls them: a chunk that was evicted is simply absent when it is next asked for.
//!
//! [`Memory`] is the tier that engines read. `peer` fetches from other nodes' memory into it.

mod memory;
pub mod peer;

use std::rc::Rc;
use std::sync::Arc;

use tensorkeel_core::{BlockInfo, ChunkId, Namespace};
use tensorkeel_transport::Transport;

pub use self::memory::{Allowance, Cached, Memory, Need};
pub use self::peer::{Arrival, FetchError, Purpose, Want};
use self::peer::{Fetcher, Manifests};

/// All of a node's tiers.
pub(crate) struct Store {
    memory: Rc<Memory>,
    fetcher: Rc<Fetcher>,
    manifests: Manifests,
}

impl Store {
    /// Starts to serve `memory` to peers.
    pub(crate) fn start(transport: &Transport, memory: Rc<Memory>) -> Rc<Self> {
        let fetcher = Fetcher::new(transport, memory.clone());
        let manifests = Manifests::start(transport.links.clone(), memory.arena().clone(), fetcher.clone());
        Rc::new(Self { memory, fetcher, manifests })
    }

    pub(crate) fn memory(&self) -> &Rc<Memory> {
        &self.memory
    }

    pub(crate) fn peers(&self) -> &Fetcher {
        &self.fetcher
    }

    /// Brings chunks into memory, with one arrival for each want. Earlier wants tend to arrive first.
    ///
    /// A chunk keeps coming for as long as its arrival or a [`Cached`] reference to it lives.
    pub(crate) fn fetch(&self, namespace: &Namespace, wants: Vec<Want>, purpose: Purpose) -> Vec<Arrival> {
        self.fetcher.fetch(namespace, wants, purpose)
    }

    /// Whether a chunk is on its way.
    pub(crate) fn is_fetching(&self, chunk: ChunkId) -> bool {
        self.fetcher.is_fetching(chunk)
    }

    /// The blocks of each chunk that could be fetched now. It moves no payload.
    pub(crate) async fn describe(&self, wants: &[Want]) -> Vec<Option<Arc<[BlockInfo]>>> {
        self.manifests.ask(wants).await
    }

    /// How much more this node could take without evicting more than spares and replicas.
    pub(crate) fn available_bytes(&self) -> u64 {
        self.memory.available_bytes().saturating_sub(self.fetcher.incoming_bytes())
    }
}
