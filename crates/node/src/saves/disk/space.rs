//! Free space, which an order claims for all its new files before it writes the first.
//!
//! A part of a placement group may be the last copy of its blobs, and is not simply taken back. So orders that began
//! without room for all of it would fill a disk with parts, and none of them could ever end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tensorkeel_core::weights::Blob;

use super::Disk;

const BLOCK_BYTES: u64 = 4096;
/// For a file's entry in its directory.
const NAME_BYTES: u64 = 256;
/// Nobody waits for an order that has not advanced for this long. It keeps its claim.
const ORDER_STALL: Duration = Duration::from_secs(5);
/// Nobody waits for an order that has so many times more to write than the two have in common.
const WORTH_WAITING: u64 = 16;

/// What the orders under way have yet to write.
#[derive(Default)]
pub(super) struct Claims(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// The bytes that have ever been claimed, and those that have since been written or given up. Both wrap.
    claimed: u64,
    released: u64,
    /// How often an order has been added or removed.
    changes: u64,
    orders: BTreeMap<u64, Order>,
}

struct Order {
    /// The bytes that each of its new files does not yet take on the disk.
    left: BTreeMap<Blob, u64>,
    advanced_at: Instant,
    /// Its asker sends the bytes, at whatever pace.
    is_supplied: bool,
}

/// Space that no other order counts on until it is written, or this is dropped.
pub(in crate::saves) struct Claim {
    claims: Arc<Claims>,
    /// `None` if it is for nothing.
    number: Option<u64>,
}

/// Why there is no claim.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::saves) enum Shortage {
    /// That depends on orders that are advancing: they may end early, or be writing the same blobs.
    Contended,
    Certain {
        needed_bytes: u64,
        free_bytes: u64,
    },
}

impl Disk {
    /// Claims space for those of `blobs` of which there is no file, or a damaged one. The first is the manifest. Blocks.
    pub(in crate::saves) fn claim(&self, blobs: &[Blob], is_supplied: bool) -> Result<Claim, Shortage> {
        // An order that waits for the disk is not to blame, and the disk has a limit of its own.
        let patience = if self.is_stalled() { Duration::MAX } else { ORDER_STALL };
        let missing = blobs.iter().copied().filter(|blob| !self.has_sound(blob));
        self.claims.claim(missing, blobs.first(), is_supplied, patience, || self.free_bytes())
    }

    /// `None` if the file system does not tell.
    fn free_bytes(&self) -> Option<u64> {
        let of = |dir| self.calls.make(|| rustix::fs::statvfs(dir)).ok();
        let stat = self.root.ancestors().take(2).find_map(of).filter(|stat| stat.f_blocks > 0)?;
        Some(stat.f_bavail.saturating_mul(stat.f_frsize))
    }
}

impl Claims {
    fn claim(
        self: &Arc<Self>,
        missing: impl IntoIterator<Item = Blob>,
        manifest: Option<&Blob>,
        is_supplied: bool,
        patience: Duration,
        free_bytes: impl FnOnce() -> Option<u64>,
    ) -> Result<Claim, Shortage> {
        // Read first, because what is released from here on may have been written after the measurement.
        let Ledger { released, changes, .. } = *self.0.lock();
        let left = BTreeMap::from_iter(missing.into_iter().map(|blob| (blob, space_for(blob))));
        let Some(free_bytes) = (!left.is_empty()).then(free_bytes).flatten() else {
            return Ok(Claim { claims: self.clone(), number: None });
        };
        let needed_bytes = sum(left.values());
        let mut ledger = self.0.lock();
        // A file can be linked only once it is whole, and a second file of one blob takes room until it is. To wait for the
        // manifest too would have the placement groups of an upload go one by one.
        let is_worth_it = |order: &Order| {
            let shared =
                left.iter().filter(|&(blob, _)| Some(blob) != manifest && order.left.contains_key(blob));
            let shared_bytes = sum(shared.map(|(_, bytes)| bytes));
            shared_bytes > 0 && shared_bytes >= sum(order.left.values()) / WORTH_WAITING
        };
        // A second copy matters more than the space.
        let must_wait = ledger.orders.values().any(|it| {
            it.advanced_at.elapsed() < patience && (is_supplied || !it.is_supplied) && is_worth_it(it)
        });
        if !must_wait && needed_bytes <= free_bytes.saturating_sub(ledger.claimed.wrapping_sub(released)) {
            ledger.claimed = ledger.claimed.wrapping_add(needed_bytes);
            ledger.changes += 1;
            let number = ledger.changes;
            ledger.orders.insert(number, Order { left, advanced_at: Instant::now(), is_supplied });
            return Ok(Claim { claims: self.clone(), number: Some(number) });
        }

        let (advancing, stalled): (Vec<_>, Vec<_>) =
            ledger.orders.values().partition(|order| order.advanced_at.elapsed() < patience);
        let free_bytes = free_bytes.saturating_sub(sum(stalled.iter().flat_map(|order| order.left.values())));
        let own =
            left.iter().filter(|(blob, _)| !advancing.iter().any(|order| order.left.contains_key(blob)));
        // An order that has ended meanwhile may have brought some of what was missing.
        if ledger.changes != changes || sum(own.map(|(_, bytes)| bytes)) <= free_bytes {
            return Err(Shortage::Contended);
        }
        Err(Shortage::Certain { needed_bytes, free_bytes })
    }
}

impl Claim {
    /// Takes in that the order has advanced, and that its file of `blob` now takes `bytes` on the disk.
    ///
    /// It is told after a file has grown and before one is removed, so that no space ever looks free when it is not.
    pub(super) fn note_written(&self, blob: Blob, bytes: u64) {
        let ledger = &mut *self.claims.0.lock();
        let Some(order) = self.number.and_then(|number| ledger.orders.get_mut(&number)) else { return };
        order.advanced_at = Instant::now();
        if let Some(left) = order.left.get_mut(&blob) {
            let before = std::mem::replace(left, space_for(blob).saturating_sub(bytes));
            ledger.released = ledger.released.wrapping_add(before.saturating_sub(*left));
            ledger.claimed = ledger.claimed.wrapping_add(left.saturating_sub(before));
        }
    }

    /// Takes in that the order has advanced without writing.
    pub(super) fn note_progress(&self) {
        let mut ledger = self.claims.0.lock();
        if let Some(order) = self.number.and_then(|number| ledger.orders.get_mut(&number)) {
            order.advanced_at = Instant::now();
        }
    }

    /// Takes in that the file of `blob` will take no more.
    pub(super) fn note_whole(&self, blob: Blob) {
        self.note_written(blob, u64::MAX);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut ledger = self.claims.0.lock();
        if let Some(order) = self.number.and_then(|number| ledger.orders.remove(&number)) {
            ledger.released = ledger.released.wrapping_add(sum(order.left.values()));
            ledger.changes += 1;
        }
    }
}

fn space_for(blob: Blob) -> u64 {
    (blob.len + blob.chunk_hashes_len() as u64).next_multiple_of(BLOCK_BYTES) + NAME_BYTES
}

fn sum<'a>(bytes: impl Iterator<Item = &'a u64>) -> u64 {
    bytes.copied().fold(0, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tensorkeel_core::weights::{PlacementGroupId, UploadId};

    use super::*;

    /// What each of [`blobs`] takes.
    const FILE: u64 = BLOCK_BYTES + NAME_BYTES;
    const PATIENT: Duration = Duration::MAX;

    fn blobs(numbers: Range<u8>) -> Vec<Blob> {
        numbers.map(|number| Blob::of(&[number])).collect()
    }

    fn room(files: u64) -> impl FnOnce() -> Option<u64> {
        move || Some(files * FILE)
    }

    fn certain(needed: u64, free: u64) -> Option<Shortage> {
        Some(Shortage::Certain { needed_bytes: needed * FILE, free_bytes: free * FILE })
    }

    #[test]
    fn two_orders_never_count_on_the_same_space() {
        let claims = Arc::<Claims>::default();
        let first = claims.claim(blobs(0..10), None, false, PATIENT, room(14)).unwrap();
        assert_eq!(
            claims.claim(blobs(10..20), None, false, PATIENT, room(14)).err(),
            Some(Shortage::Contended)
        );
        assert!(claims.claim(blobs(10..14), None, false, PATIENT, room(14)).is_ok());
        assert!(
            claims.claim([], None, false, PATIENT, room(0)).is_ok(),
            "a full disk still vouches for what it has"
        );

        let ends_after_the_measurement = || {
            drop(first);
            Some(14 * FILE)
        };
        let second = claims.claim(blobs(10..20), None, false, PATIENT, ends_after_the_measurement);
        assert_eq!(second.err(), Some(Shortage::Contended));

        assert_eq!(claims.claim(blobs(10..20), None, false, PATIENT, room(4)).err(), certain(10, 4));
        assert!(claims.claim(blobs(10..14), None, false, PATIENT, room(4)).is_ok());
        assert!(claims.claim(blobs(10..20), None, false, PATIENT, || None).is_ok());
    }

    #[test]
    fn a_claim_shrinks_as_it_is_written_and_grows_back_if_that_is_discarded() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::load(dir.path()).unwrap();
        let mut lock = disk.try_lock(PlacementGroupId { upload: UploadId(1), index: 0 }).unwrap();
        let (bytes, fits) = ([7; 3 * FILE as usize], |files, free| {
            disk.claims.claim(blobs(0..files), None, false, PATIENT, room(free)).is_ok()
        });
        let blob = Blob::of(&bytes);
        lock.spend(disk.claims.claim([blob], None, false, PATIENT, room(4)).unwrap());
        lock.prepare().unwrap();
        assert!(!fits(1, 4));

        let mut writer = lock.writer(blob);
        writer.write(&bytes[..2 * FILE as usize]);
        assert!(fits(1, 3) && !fits(2, 3));
        assert!(!lock.put(writer).unwrap());
        assert!(!fits(1, 4));

        let mut writer = lock.writer(blob);
        writer.write(&bytes);
        assert!(lock.put(writer).unwrap() && fits(1, 1));
        lock.sync().unwrap();
        assert!(fits(1, 1));
    }

    #[test]
    fn nobody_waits_for_an_order_that_has_stalled_or_takes_its_space() {
        let claims = Arc::<Claims>::default();
        let _first = claims.claim(blobs(0..10), None, false, PATIENT, room(14)).unwrap();
        assert_eq!(claims.claim(blobs(10..15), None, false, Duration::ZERO, room(14)).err(), certain(5, 4));
        assert_eq!(claims.claim(blobs(0..10), None, false, Duration::ZERO, room(14)).err(), certain(10, 4));
        assert!(claims.claim(blobs(10..14), None, false, Duration::ZERO, room(14)).is_ok());
    }

    #[test]
    fn a_shard_is_brought_by_one_order_at_a_time_however_much_room_there_is() {
        let (claims, manifest) = (Arc::<Claims>::default(), Blob::of(&[0]));
        let claim =
            |numbers, patience| claims.claim(blobs(numbers), Some(&manifest), false, patience, room(1000));
        let first = claim(0..3, PATIENT).unwrap();
        first.note_whole(Blob::of(&[2]));

        assert_eq!(claim(2..5, PATIENT).err(), Some(Shortage::Contended));
        assert!(claim(0..1, PATIENT).is_ok() && claim(3..5, PATIENT).is_ok());
        assert!(claim(2..5, Duration::ZERO).is_ok());

        drop(first);
        assert!(claim(2..5, PATIENT).is_ok());
    }

    #[test]
    fn nobody_waits_for_a_large_order_because_of_a_small_file() {
        let (claims, large) = (Arc::<Claims>::default(), Blob::of(&[0; 100 * FILE as usize]));
        let claim = |blobs: Vec<Blob>| claims.claim(blobs, None, false, PATIENT, room(1000));
        let _first = claim([vec![large], blobs(0..1)].concat()).unwrap();

        assert!(claim(blobs(0..3)).is_ok());
        assert_eq!(claim(vec![large]).err(), Some(Shortage::Contended));
    }

    #[test]
    fn a_repair_does_not_wait_for_a_publisher() {
        let claims = Arc::<Claims>::default();
        let claim = |is_supplied| claims.claim(blobs(0..3), None, is_supplied, PATIENT, room(1000));
        let _publish = claim(true).unwrap();

        assert_eq!(claim(true).err(), Some(Shortage::Contended));
        assert!(claim(false).is_ok());
    }

    #[test]
    fn an_order_waits_for_blobs_that_another_is_writing() {
        let claims = Arc::<Claims>::default();
        let first = claims.claim(blobs(0..10), None, false, PATIENT, room(14)).unwrap();
        blobs(0..5).into_iter().for_each(|blob| first.note_whole(blob));
        assert_eq!(
            claims.claim(blobs(0..11), None, false, PATIENT, room(9)).err(),
            Some(Shortage::Contended)
        );
        assert_eq!(claims.claim(blobs(0..20), None, false, PATIENT, room(9)).err(), certain(20, 9));

        let ends_before_the_measurement = || {
            drop(first);
            Some(4 * FILE)
        };
        let second = claims.claim(blobs(0..11), None, false, PATIENT, ends_before_the_measurement);
        assert_eq!(second.err(), Some(Shortage::Contended));
    }
}
