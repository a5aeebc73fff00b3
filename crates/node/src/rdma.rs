//! Starts RDMA if the settings ask for it, and reports on it. Whatever goes wrong here leaves the node on TCP.

use std::sync::{Arc, OnceLock};

use tensorkeel_core::engine::RdmaStatus;
use tensorkeel_core::{Name, NodeId};
use tensorkeel_memory::Arena;
use tensorkeel_transport::Rdma;
use tracing::{info, warn};

use crate::Config;

/// This node's devices, or why it has none.
pub(crate) struct Cards {
    pub(crate) rdma: Option<Arc<Rdma>>,
    problem: OnceLock<String>,
}

impl Cards {
    /// `None` if RDMA is off.
    pub(crate) fn open(config: &Config) -> Option<Arc<Self>> {
        let names = config.rdma.as_ref()?;
        let rdma = match config.encrypts_payloads() {
            true => Err("payloads are encrypted".into()),
            false => Rdma::open_in_class(names, config.rdma_traffic_class).map_err(|error| error.to_string()),
        };
        let cards = Self { rdma: rdma.clone().ok(), problem: OnceLock::new() };
        rdma.err().into_iter().for_each(|reason| cards.note(format!("all payloads go over TCP: {reason}")));
        Some(Arc::new(cards))
    }

    /// Blocks for a moment for each GiB. Call it once the arena is faulted in, since locked pages cannot become huge.
    pub(crate) fn register(&self, arena: Arena) {
        let Some(rdma) = &self.rdma else { return };
        // SAFETY: an arena stays mapped while it has a clone, and never gives a page back. A node has only one.
        match unsafe { rdma.register(arena.addresses(), arena) } {
            Ok(()) => info!(ports = rdma.figures().ports.join(", "), "registered the arena for RDMA"),
            Err(error) => self.note(format!("payloads are copied on their way to the card: {error}")),
        }
    }

    pub(crate) fn status(&self, name_of: impl Fn(NodeId) -> Option<Name>) -> RdmaStatus {
        let figures = self.rdma.as_ref().map(|rdma| rdma.figures()).unwrap_or_default();
        let named = figures.tcp_peers.into_iter().filter_map(|(peer, reason)| Some((name_of(peer)?, reason)));
        let mut tcp_peers = Vec::from_iter(named);
        tcp_peers.sort();
        RdmaStatus {
            ports: figures.ports,
            problem: self.problem.get().cloned(),
            sent_bytes: figures.sent_bytes,
            received_bytes: figures.received_bytes,
            fallbacks: figures.fallbacks,
            tcp_peers,
        }
    }

    fn note(&self, problem: String) {
        warn!("{}", self.problem.get_or_init(|| problem));
    }
}
