//! The processor time that a byte takes over TCP, in seconds for each GB, on a Zen 5.
//!
//! Each is a measured time over measured bytes. `journal/sizing.md` names its source.

use crate::Numbers;

/// The control thread of a busy node.
pub(crate) const CONTROL_CORES: f64 = 0.05;
/// Opening a session and committing an append.
pub(crate) const ROUND_TRIPS_S: f64 = 0.003;

const RECEIVE: f64 = 0.33;
const SEND: f64 = 0.14;
const CHECK: f64 = 0.08;
const APPEND: f64 = 0.15;
/// More with TLS, at the receiver and at the sender.
const OPEN: f64 = 0.10;
const SEAL: f64 = 0.20;
/// At the holders of fragments, and at all nodes together.
const DRIVE_READ: f64 = 0.25;
const DRIVE_WRITE: f64 = 1.0;

/// For each byte of cache: seconds of a core, except where it says otherwise.
pub(crate) struct Costs {
    pub(crate) receive: f64,
    pub(crate) send: f64,
    /// The ranks' check of what they load from their own host.
    pub(crate) check: f64,
    pub(crate) append: f64,
    pub(crate) receive_from_drives: f64,
    pub(crate) send_from_drives: f64,
    pub(crate) write: f64,
    /// Bytes on the link.
    pub(crate) sent_size: f64,
    /// Bytes on the drives without parity, and so on the link when they are read.
    pub(crate) stored_size: f64,
}

impl Costs {
    pub(crate) fn new(numbers: Numbers, cores: f64, link_bytes_per_s: f64, encrypts: bool) -> Self {
        // The packed size, what packing and unpacking cost, and the link that a core can pack for under `auto`.
        let (stored_size, pack, unpack, link_per_core) = match numbers {
            Numbers::Bf16 => (0.69, 0.28, 0.08, 12.5e9 / 8.),
            Numbers::Fp8 => (0.87, 0.35, 0.08, 6.25e9 / 8.),
            Numbers::Fp16 => (1., 0., 0., 0.),
        };
        let packs = cores * link_per_core >= link_bytes_per_s;
        let (open, seal) = if encrypts { (OPEN, SEAL) } else { (0., 0.) };
        Self {
            receive: (RECEIVE + open + if packs { unpack } else { 0. }) / 1e9,
            send: (SEND + seal + if packs { pack } else { 0. }) / 1e9,
            check: CHECK / 1e9,
            append: APPEND / 1e9,
            receive_from_drives: (RECEIVE + open + unpack) / 1e9,
            send_from_drives: (DRIVE_READ + seal) / 1e9,
            write: (DRIVE_WRITE + open + seal) / 1e9,
            sent_size: if packs { stored_size } else { 1. },
            stored_size,
        }
    }
}
