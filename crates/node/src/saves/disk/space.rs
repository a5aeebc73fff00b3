//! Free space, which an order claims for all its new files before it writes the first.
//!
//! A part of a placement group is never deleted, since it may be the last copy of its blobs. So orders that began
//! without room for all of it would fill a disk with parts, and none of them could ever end.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tensorkeel_core::weights::Blob;

use super::Disk;

const BLOCK_BYTES: u64 = 4096;
/// For a file's entry in its directory.
const NAME_BYTES: u64 = 256;

/// The bytes that have ever been claimed and released. Both wrap.
#[derive(Default)]
pub(super) struct Claims {
    claimed: AtomicU64,
    released: AtomicU64,
}

/// Space that no other order counts on until this is dropped.
pub(in crate::saves) struct Claim {
    claims: Arc<Claims>,
    bytes: u64,
}

/// Why there is no claim.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::saves) enum Shortage {
    /// That depends on how much the orders under way have yet to write.
    Contended,
    Certain {
        needed_bytes: u64,
        free_bytes: u64,
    },
}

impl Disk {
    /// Claims space for those of `blobs` of which there is no file. Blocks.
    pub(in crate::saves) fn claim(&self, blobs: &[Blob]) -> Result<Claim, Shortage> {
        let size = |blob: &Blob| {
            (blob.len + blob.chunk_hashes_len() as u64).next_multiple_of(BLOCK_BYTES) + NAME_BYTES
        };
        let bytes = blobs.iter().filter(|blob| !self.has(blob)).map(size).fold(0, u64::saturating_add);
        self.claims.claim(bytes, || self.free_bytes())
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
        bytes: u64,
        free_bytes: impl FnOnce() -> Option<u64>,
    ) -> Result<Claim, Shortage> {
        // Read first, because what is released from here on may have been written after the measurement.
        let released = self.released.load(SeqCst);
        let Some(free_bytes) = (bytes > 0).then(free_bytes).flatten() else {
            return Ok(Claim { claims: self.clone(), bytes: 0 });
        };
        let spare =
            free_bytes.checked_sub(bytes).ok_or(Shortage::Certain { needed_bytes: bytes, free_bytes })?;
        let add =
            |claimed: u64| (claimed.wrapping_sub(released) <= spare).then(|| claimed.wrapping_add(bytes));
        self.claimed.fetch_update(SeqCst, SeqCst, add).map_err(|_| Shortage::Contended)?;
        Ok(Claim { claims: self.clone(), bytes })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.released.fetch_add(self.bytes, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_orders_never_count_on_the_same_space() {
        let claims = Arc::<Claims>::default();
        let first = claims.claim(10, || Some(14)).unwrap();
        assert_eq!(claims.claim(10, || Some(14)).err(), Some(Shortage::Contended));
        assert!(claims.claim(4, || Some(14)).is_ok());
        assert!(claims.claim(0, || Some(0)).is_ok(), "a full disk still vouches for what it has");

        let ends_after_the_measurement = || {
            drop(first);
            Some(14)
        };
        assert_eq!(claims.claim(10, ends_after_the_measurement).err(), Some(Shortage::Contended));

        assert_eq!(
            claims.claim(10, || Some(4)).err(),
            Some(Shortage::Certain { needed_bytes: 10, free_bytes: 4 })
        );
        assert!(claims.claim(4, || Some(4)).is_ok() && claims.claim(10, || None).is_ok());
    }
}
