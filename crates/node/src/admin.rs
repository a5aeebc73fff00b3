//! Answers operators and harnesses: the node's figures, its view of the cluster, and injected partitions.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::{AdminRequest, ClusterMap, NodeStatus, Response, Timings};
use tensorkeel_core::{Error, NodeId, Result};
use tensorkeel_transport::{Links, connections};

use crate::certificates::Certificates;
use crate::directory::Directory;
use crate::engines::Engines;
use crate::prefixes::Prefixes;
use crate::rdma::Cards;
use crate::saves::Saves;
use crate::sessions::Sessions;
use crate::store::Store;
use crate::waits;

/// Looks at the node's parts, and owns none of their state.
pub(crate) struct Admin {
    pub(crate) allow_faults: bool,
    pub(crate) url: Option<String>,
    pub(crate) certificates: Certificates,
    pub(crate) damaged_chunks: Rc<Cell<u64>>,
    pub(crate) catalog: Catalog,
    pub(crate) links: Rc<Links>,
    pub(crate) cards: Option<Arc<Cards>>,
    pub(crate) store: Rc<Store>,
    pub(crate) engines: Rc<Engines>,
    pub(crate) directory: Rc<Directory>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) saves: Rc<Saves>,
}

impl Admin {
    pub(crate) fn serve(&self, request: AdminRequest) -> Result<Response> {
        match request {
            AdminRequest::Status => Ok(Response::Status(Box::new(self.status()))),
            AdminRequest::Map => Ok(Response::Map(self.map())),
            AdminRequest::Timings => Ok(Response::Timings(Box::new(self.timings()))),
            AdminRequest::Calls => Ok(Response::Calls(waits::calls())),
            AdminRequest::Partition(partition) if self.allow_faults => {
                self.catalog.set_cut_off(partition.metadata);
                self.links.set_partition(partition);
                Ok(Response::Done)
            }
            AdminRequest::Partition(_) => {
                Err(Error::Invalid("this node was not started with --allow-faults".into()))
            }
        }
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let (usage, directory) = (self.store.memory().arena().usage(), self.directory.machine());
        let (copies, memory) = (self.sessions.counts(), self.store.memory().figures());
        let (disk_written_bytes, disk_read_bytes) = self.store.disks().written_and_read_bytes();
        let (refusal, tally) = (self.refusal(), self.saves.cautious_tally());
        let name_of =
            |id: NodeId| Some(directory.topology().member(id.key).filter(|it| it.id == id)?.name.clone());
        NodeStatus {
            ready: refusal.is_none() && self.directory.is_ready(),
            refusal,
            capacity_bytes: usage.capacity_bytes,
            used_bytes: usage.used_bytes,
            blocks: usage.blocks,
            chunks: usage.chunks,
            heap_bytes: crate::heap::live_bytes(),
            home_sessions: copies.homes,
            home_chains: copies.chains,
            spare_sessions: copies.spares,
            pins: self.engines.pins(),
            owned_shards: directory.owned().count() as u64,
            directory_entries: directory.owned().map(|load| load.entries as u64).sum(),
            log_entries: directory.owned().map(|load| load.log_entries as u64).sum(),
            indexed_keys: self.prefixes.indexed_keys(),
            directory_requests: directory.requests() + self.prefixes.lookups(),
            takeovers: directory.takeovers(),
            saved_shards: tally.saved_shards,
            unsettled_shards: tally.unsettled_shards,
            metadata_requests: self.catalog.requests(),
            sent_bytes: self.links.sent_bytes(),
            sent_messages: self.links.sent_messages().total(),
            fetched_bytes: self.store.peers().fetched_bytes(),
            disk_written_bytes,
            disk_read_bytes,
            disk: self.store.disks().status(),
            damaged_chunks: self.damaged_chunks.get() + self.store.memory().damaged_chunks(),
            url: self.url.clone(),
            rdma: self.cards.as_ref().map(|cards| cards.status(name_of)),
            evicted_bytes: memory.evicted_bytes,
            waiting_reservations: memory.waiters,
            capacity_surveys: memory.surveys,
        }
    }

    pub(crate) fn timings(&self) -> Timings {
        let (sent_messages, connections) = (self.links.sent_messages().by_kind(), connections());
        Timings { sent_messages, connections, ..waits::timings() }
    }

    fn refusal(&self) -> Option<String> {
        let directory = self.directory.machine();
        let member = |node: NodeId| directory.topology().member(node.key).filter(|member| member.id == node);
        let by_peer = self.links.refusal(|peer| member(peer).is_some()).and_then(|(peer, reason)| {
            Some(format!("its peers refuse it, {} among them ({reason})", member(peer)?.name))
        });
        by_peer.or_else(|| self.directory.refusal().map(String::from))
    }

    fn map(&self) -> ClusterMap {
        let directory = self.directory.machine();
        let topology = directory.topology();
        ClusterMap {
            members: topology.members().cloned().collect(),
            shards: topology.shards().cloned().collect(),
            silent: self.directory.silent_members().iter().map(|node| node.key).collect(),
            degraded: topology.degraded().map(|node| node.key).collect(),
        }
    }
}
