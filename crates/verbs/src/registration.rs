//! Memory that a device may use for its own process's sends and receives. No peer can address it.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::{io, ptr};

use memmap2::MmapMut;
use parking_lot::RwLock;

use crate::Device;
use crate::sys::{IBV_ACCESS_LOCAL_WRITE, IBV_ACCESS_RELAXED_ORDERING, Owned, ibv_mr, ibv_sge};

/// The end and the local key of each registered range, by its start.
pub(crate) type Keys = RwLock<BTreeMap<usize, (usize, u32)>>;

/// Keeps a range of memory registered with a device, and so locked.
pub struct Registration {
    start: usize,
    pub(crate) region: Option<Owned<ibv_mr>>,
    device: Arc<Device>,
}

/// Bytes that are registered with one device.
pub struct Buffer {
    // Dropped in this order.
    pub(crate) _registration: Registration,
    bytes: MmapMut,
}

impl Device {
    /// Registers `addresses` in as few parts as the card accepts, which faults them in and locks them.
    ///
    /// # Safety
    /// They must stay mapped to the same pages until the result is dropped, and overlap no other registration.
    pub unsafe fn register(self: &Arc<Self>, addresses: Range<usize>) -> io::Result<Vec<Registration>> {
        // A power of two, so that no part ends within a page.
        let (most, end) = (1 << self.max_region_bytes.max(1).ilog2(), addresses.end);
        // SAFETY: the caller vouches for the range.
        addresses
            .step_by(most)
            .map(|at| unsafe { self.register_part(at..end.min(at.saturating_add(most))) })
            .collect()
    }

    /// # Safety
    /// As for [`Self::register`].
    unsafe fn register_part(self: &Arc<Self>, addresses: Range<usize>) -> io::Result<Registration> {
        let (start, len) = (ptr::with_exposed_provenance_mut(addresses.start), addresses.len());
        // Nothing reads a payload before its completion, so the card may write its bytes in any order.
        let access = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_RELAXED_ORDERING;
        // SAFETY: the caller vouches for the range, and the registration keeps the device.
        let (key, region) = unsafe {
            let region = (self.verbs.ibv_reg_mr_iova2)(
                self.domain.as_ptr(),
                start,
                len,
                addresses.start as u64,
                access,
            );
            let what = "register memory, for which the limit on locked memory may be too low";
            let region = Owned::new(what, region, self.verbs.ibv_dereg_mr)?;
            ((*region.as_ptr()).lkey, region)
        };
        self.keys.write().insert(addresses.start, (addresses.end, key));
        Ok(Registration { start: addresses.start, region: Some(region), device: self.clone() })
    }

    /// How many of the first of `bytes` lie in one registration, and so can be one message.
    pub fn registered_bytes(&self, bytes: &[u8]) -> usize {
        let start = bytes.as_ptr().addr();
        let end = self.keys.read().range(..=start).next_back().map_or(0, |(_, (end, _))| *end);
        end.saturating_sub(start).min(bytes.len())
    }

    pub(crate) fn describe(&self, bytes: *const [u8]) -> io::Result<ibv_sge> {
        let start = bytes.expose_provenance();
        match (self.keys.read().range(..=start).next_back(), u32::try_from(bytes.len())) {
            (Some((_, &(end, lkey))), Ok(length)) if start + bytes.len() <= end => {
                Ok(ibv_sge { addr: start as u64, length, lkey })
            }
            _ => Err(io::ErrorKind::InvalidInput.into()),
        }
    }
}

impl Registration {
    /// Injects a fault: the card forgets the key, but the process goes on using it.
    pub fn make_stale(&mut self) {
        self.region = None;
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.device.keys.write().remove(&self.start);
    }
}

impl Buffer {
    /// `len` zeroes.
    pub fn new(device: &Arc<Device>, len: usize) -> io::Result<Self> {
        let mut bytes = MmapMut::map_anon(len)?;
        let start = bytes.as_mut_ptr().expose_provenance();
        // SAFETY: the mapping is new, and is dropped after the registration.
        Ok(Self { _registration: unsafe { device.register_part(start..start + len) }?, bytes })
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}
