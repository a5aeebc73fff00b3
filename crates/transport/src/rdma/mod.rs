//! What all of a node's streams share of RDMA: its devices, their ports, and how each peer has fared.
//!
//! `streams::framed` moves the payloads.

mod paths;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tensorkeel_core::NodeId;
use tensorkeel_verbs::{Address, Device, Port, Registration};
use tracing::{debug, warn};

use self::paths::Paths;
pub(crate) use self::paths::{Path, Setback};

/// Ports come and go, so the list is made anew when it is older than this and a stream needs it.
const PORTS_MAX_AGE: Duration = Duration::from_secs(1);

/// A node's RDMA devices.
pub struct Rdma {
    devices: Vec<Arc<Device>>,
    pub(crate) traffic_class: u8,
    ports: RwLock<(Instant, Arc<[Port]>)>,
    paths: Mutex<Paths>,
    arenas: Mutex<Vec<Registered>>,
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) received_bytes: AtomicU64,
    pub(crate) fallbacks: AtomicU64,
}

struct Registered {
    // Dropped in this order.
    parts: Vec<Registration>,
    _owner: Arc<dyn Any + Send + Sync>,
}

/// What has gone by RDMA since the start.
#[derive(Debug, Clone, Default)]
pub struct RdmaFigures {
    /// The ports that were active when they were last needed.
    pub ports: Vec<String>,
    /// Payload that peers have confirmed.
    pub sent_bytes: u64,
    /// Payload from peers.
    pub received_bytes: u64,
    /// Payloads, either way, that were begun by RDMA and finished over TCP.
    pub fallbacks: u64,
    /// The peers with which payloads last went over TCP, and why.
    pub tcp_peers: Vec<(NodeId, String)>,
}

impl Rdma {
    /// Opens the devices with these `names`, or all if none is given. The error says why there is none to use.
    pub fn open(names: &[String]) -> io::Result<Arc<Self>> {
        Self::open_in_class(names, 0)
    }

    /// The same, for packets that have this `traffic_class` in their IP header.
    pub fn open_in_class(names: &[String], traffic_class: u8) -> io::Result<Arc<Self>> {
        let devices = Device::open_all(names)?;
        Ok(Arc::new(Self {
            ports: RwLock::new((Instant::now(), active_ports(&devices))),
            devices,
            traffic_class,
            paths: Mutex::default(),
            arenas: Mutex::default(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
            fallbacks: 0.into(),
        }))
    }

    /// Lets payloads go straight to and from `addresses`. Any others are copied through a small buffer.
    ///
    /// It locks every page, for each device, which takes a moment for each GiB.
    ///
    /// # Safety
    /// `owner` must keep the addresses mapped to the same pages, and they must not have been registered before.
    pub unsafe fn register(&self, addresses: Range<usize>, owner: impl Any + Send + Sync) -> io::Result<()> {
        let owner = Arc::new(owner);
        for device in &self.devices {
            // SAFETY: the owner is dropped after the registration.
            let parts = unsafe { device.register(addresses.clone()) }?;
            self.arenas.lock().push(Registered { parts, _owner: owner.clone() });
        }
        Ok(())
    }

    /// Injects a fault: the cards forget the keys of all that [`Self::register`] was given.
    pub fn make_keys_stale(&self) {
        self.arenas.lock().iter_mut().flat_map(|arena| &mut arena.parts).for_each(Registration::make_stale);
    }

    /// It asks no card, so any thread may call it.
    pub fn figures(&self) -> RdmaFigures {
        RdmaFigures {
            ports: self.ports.read().1.iter().map(Port::to_string).collect(),
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
            fallbacks: self.fallbacks.load(Relaxed),
            tcp_peers: self.paths.lock().reasons(),
        }
    }

    pub(crate) fn ports(&self) -> Arc<[Port]> {
        let (since, mut ports) = self.ports.read().clone();
        if since.elapsed() > PORTS_MAX_AGE {
            ports = active_ports(&self.devices);
            *self.ports.write() = (Instant::now(), ports.clone());
        }
        ports
    }

    /// A port here, and the position of the one in `theirs` that it is to talk to.
    pub(crate) fn choose(&self, peer: NodeId, theirs: &[Address]) -> io::Result<(Port, usize)> {
        let ports = self.ports();
        let ours = Vec::from_iter(ports.iter().map(|port| port.address));
        let (ours, theirs) =
            self.paths.lock().choose(Instant::now(), peer, &ours, theirs).map_err(io::Error::other)?;
        Ok((ports[ours].clone(), theirs))
    }

    pub(crate) fn is_tcp_only(&self, peer: NodeId) -> bool {
        self.paths.lock().is_tcp_only(peer)
    }

    pub(crate) fn may_offer(&self, peer: NodeId) -> bool {
        self.paths.lock().may_offer(Instant::now(), peer)
    }

    pub(crate) fn is_avoided(&self, peer: NodeId, path: Path) -> bool {
        self.paths.lock().is_avoided(Instant::now(), peer, path)
    }

    pub(crate) fn worked(&self, peer: NodeId, path: Path) {
        self.paths.lock().worked(peer, path);
    }

    /// Logs the reason, unless it is the same trouble as before.
    pub(crate) fn fall_back(&self, peer: NodeId, setback: Setback, reason: impl ToString) {
        let reason = reason.to_string();
        if self.paths.lock().record(Instant::now(), peer, setback, &reason) {
            warn!(?peer, reason, "payloads fall back from RDMA to TCP");
        }
    }
}

fn active_ports(devices: &[Arc<Device>]) -> Arc<[Port]> {
    let ports = |device: &Arc<Device>| {
        device.ports().inspect_err(|error| debug!(device = device.name(), %error, "cannot list ports"))
    };
    devices.iter().flat_map(ports).flatten().collect()
}
