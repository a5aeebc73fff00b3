//! Chooses the idle entries that are packed, so that memory holds more sessions than it has room for.
//!
//! A packed session costs its next turn processor time. So a node packs only while it *thrashes*, which is when it reads
//! more back from the drives than the sessions that return from long pauses account for. `journal/writes-beside-reads.md` has the figures.
//! Only what the drives have too is packed, so they stand in if it cannot be unpacked.

use std::time::Duration;

use super::table::Cursor;
use super::{Allocator, EntryId, Payload, Residency};
use crate::Time;

/// What was read back fades with this time constant. With a longer one, the sessions that return from long pauses are enough
/// to have active ones packed between their turns, which doubles the median wait: `journal/serving-more.md`.
const MEMORY: Duration = Duration::from_secs(5);
/// Up to so many eighths of the memory, that is no thrashing.
const TRICKLE_EIGHTHS: u64 = 3;
/// This many times the rest is kept packed.
const GAIN: u64 = 4;
/// This fraction of the memory is never packed. It has the turns in flight, and those that were announced.
const RAW_DIVISOR: u64 = 8;
/// Nothing is packed while this fraction is available. A fetch takes memory faster than packing frees it, so with less
/// than a long session here it is eviction that makes the room.
const AVAILABLE_DIVISOR: u64 = 4;
/// A batch takes room in both forms for a moment, and so is no more than this fraction.
const BATCH_DIVISOR: u64 = 128;

/// What has lately been read back.
#[derive(Default)]
pub(super) struct ReadBack {
    bytes: f64,
    updated: Time,
}

impl<A: Allocator, P: Payload, T> Residency<A, P, T> {
    /// So much has come back from the drives.
    pub fn read_back(&mut self, now: Time, bytes: u64) {
        self.read_back = ReadBack { bytes: self.read_back.at(now) + bytes as f64, updated: now };
    }

    /// What has lately been read back beyond a trickle. Drives that are behind with their writes have less time for one.
    pub(super) fn thrashed_bytes(&self, now: Time) -> u64 {
        let trickle_bytes = self.allocator.capacity_bytes() / 8 * TRICKLE_EIGHTHS;
        (self.read_back.at(now) as u64)
            .saturating_sub(trickle_bytes.saturating_sub(self.table.unwritten_bytes()))
    }

    /// How much more should be packed now, if packed entries take `packed_bytes`.
    pub fn bytes_to_pack(&self, now: Time, packed_bytes: u64) -> u64 {
        let capacity_bytes = self.allocator.capacity_bytes();
        let most = (GAIN * self.thrashed_bytes(now)).min(capacity_bytes - capacity_bytes / RAW_DIVISOR);
        let is_short = self.available_bytes() < capacity_bytes / AVAILABLE_DIVISOR;
        if is_short { most.saturating_sub(packed_bytes).min(capacity_bytes / BATCH_DIVISOR) } else { 0 }
    }

    /// The idlest entries that could be packed, up to the one that makes `bytes`. None is pinned.
    pub fn next_to_pack(&mut self, mut bytes: u64) -> Vec<EntryId> {
        let (mut cursor, mut found) = (Cursor::default(), Vec::new());
        while bytes > 0
            && let Some(id) = self.table.next_packable(&mut cursor)
        {
            if !self.table.get(id).is_pinned() {
                bytes = bytes.saturating_sub(self.table.get(id).bytes());
                found.push(id);
            }
        }
        found
    }
}

impl ReadBack {
    fn at(&self, now: Time) -> f64 {
        self.bytes * (-now.since(self.updated).div_duration_f64(MEMORY)).exp()
    }
}
