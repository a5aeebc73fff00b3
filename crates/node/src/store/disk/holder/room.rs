//! How a holder makes room: for writes, under quotas, and in files that shrink.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tensorkeel_core::Namespace;
use tensorkeel_disk::{Drives, Record, Usage, WriteError};
use tensorkeel_protocol::disk::Eviction;
use tracing::warn;

use super::Holder;
use super::quotas::Sizes;
use crate::store::disk::wire::{Receipt, Refusal};

/// Eviction begins when less than one part in this many would be free, and frees up to half as much again.
pub(super) const HEADROOM: u64 = 32;
/// A write that has its own room evicts for those that follow, for at most this many slices.
const MAX_FURTHER_SLICES: usize = 16;
/// How often a write evicts before it is refused.
const MAX_ATTEMPTS: usize = 3;
/// For how long records are moved before the task that drives it gets a turn.
const SHRINK_STEP: Duration = Duration::from_millis(100);

impl Holder {
    /// Evicts nothing. What an eviction has just freed is no room: it is for the writes that follow.
    pub(super) fn write_if_room(&self, drives: &Drives, records: &[Record]) -> Receipt {
        let absent = records.iter().filter(|it| drives.len_of(it.id).is_none() || drives.is_stuck(it.id));
        let sizes = absent.map(|it| it.label.len() + it.parts.iter().map(|part| part.len()).sum::<usize>());
        let bytes = sizes.sum::<usize>() as u64;
        let arriving = self.arriving_bytes.fetch_add(bytes, Ordering::SeqCst) + bytes;
        let Usage { used_bytes, capacity_bytes, .. } = drives.usage();
        let fits = bytes == 0 || used_bytes + arriving + 2 * (capacity_bytes / HEADROOM) <= capacity_bytes;
        let written = if fits { drives.write(records) } else { Err(WriteError::Full) };
        self.arriving_bytes.fetch_sub(bytes, Ordering::SeqCst);
        written.map_err(|error| match error {
            WriteError::Full => Refusal::NoRoom,
            WriteError::Io(error) => {
                warn!(%error, "cannot write fragments");
                Refusal::Unable
            }
        })
    }

    pub(super) fn evict_and_write(&self, drives: &Drives, records: &[Record]) -> Receipt {
        let size =
            |record: &Record| record.label.len() + record.parts.iter().map(|it| it.len()).sum::<usize>();
        let (bytes, usage) = (records.iter().map(size).sum::<usize>() as u64, drives.usage());
        let headroom = usage.capacity_bytes / HEADROOM;
        if bytes + headroom > usage.capacity_bytes {
            return Err(Refusal::NoRoom);
        }
        let (mut attempts, mut full_since) = (0, None);
        while attempts < MAX_ATTEMPTS {
            let (evictions, freed) = {
                // Under this lock, or each write that arrives during an eviction would repeat it.
                let mut eviction = self.eviction.lock();
                let lack =
                    (drives.usage().used_bytes + bytes + headroom).saturating_sub(usage.capacity_bytes);
                // If room lacks, another write has taken what was freed. Otherwise it is only too scattered.
                let is_still_full = lack == 0 && full_since == Some(self.evictions.load(Ordering::Relaxed));
                // Files that shrink may lack far more than should be evicted at once.
                let shortfall = if is_still_full { bytes } else { lack.min(bytes + headroom) };
                let freed = (shortfall > 0).then(|| self.evict(&mut eviction, shortfall, headroom / 2));
                let count = u32::from(freed > Some(0));
                (self.evictions.fetch_add(count, Ordering::Relaxed).wrapping_add(count), freed)
            };
            if freed == Some(0) && full_since.is_some() {
                break;
            }
            attempts += usize::from(freed.is_some());
            match drives.write(records) {
                Ok(()) => return Ok(()),
                Err(WriteError::Full) => full_since = Some(evictions),
                Err(WriteError::Io(error)) => {
                    warn!(%error, "cannot write fragments");
                    break;
                }
            }
        }
        Err(Refusal::Unable)
    }

    /// Releases `bytes`, and as much of `further_bytes` as takes little time. Returns how much that was. It blocks.
    pub(super) fn evict(&self, eviction: &mut Eviction, bytes: u64, further_bytes: u64) -> u64 {
        self.look(|inventory| eviction.begin(bytes + further_bytes, inventory));
        let mut further_slices = 0;
        while further_slices < MAX_FURTHER_SLICES && self.change(|inventory| eviction.slice(inventory)) {
            further_slices += usize::from(eviction.released_bytes() >= bytes);
        }
        eviction.released_bytes()
    }

    /// Drops some duplicates, or else brings files that are longer than their share a little closer to it.
    /// Returns whether to go on at once. It blocks.
    pub(in crate::store::disk) fn shrink(&self) -> bool {
        let Some(drives) = self.drives() else { return false };
        let (began, headroom) = (Instant::now(), drives.usage().capacity_bytes / HEADROOM);
        if drives.has_duplicates() {
            while drives.has_duplicates() && began.elapsed() < SHRINK_STEP {
                drives.drop_duplicate();
            }
            return true;
        }
        let evict = || self.evict(&mut self.eviction.lock(), 1, headroom / 2) > 0;
        if drives.usage().used_bytes + headroom > drives.usage().capacity_bytes && evict() {
            return true;
        }
        while drives.is_shrinking() && began.elapsed() < SHRINK_STEP {
            match drives.shrink() {
                Ok(()) => {}
                Err(WriteError::Full) => return evict(),
                Err(WriteError::Io(_)) => return false,
            }
        }
        true
    }

    pub(in crate::store::disk) fn set_quotas(&self, bytes: Sizes) {
        self.state.lock().quotas.set(bytes);
    }

    /// The namespaces that are over their quotas, each with its count of written bytes for [`Self::enforce_quota`].
    pub(in crate::store::disk) fn over_quota(&self) -> Vec<(Namespace, u64)> {
        let state = self.state.lock();
        state.quotas.exceeded(&state.inventory)
    }

    /// Evicts what `namespace` has beyond its quota. What has been written since that count was `before` may have been freed, and does not count yet.
    /// It blocks.
    pub(in crate::store::disk) fn enforce_quota(&self, namespace: &Namespace, before: u64) {
        let state = self.state.lock();
        let excess = state.quotas.excess(namespace, before, &state.inventory);
        drop(state);
        if excess > 0 {
            self.evict(&mut Eviction::within(namespace.clone()), excess, 0);
        }
    }
}
