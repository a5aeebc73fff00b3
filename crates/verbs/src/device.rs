//! Finds and opens the machine's RDMA devices.

use std::ffi::CStr;
use std::sync::Arc;
use std::{io, mem};

use crate::registration::Keys;
use crate::sys::{self, IBV_TRANSPORT_IB, Owned, Verbs, ibv_context, ibv_device, ibv_device_attr, ibv_pd};

/// An open device, with one protection domain.
pub struct Device {
    name: String,
    pub(crate) verbs: &'static Verbs,
    pub(crate) keys: Keys,
    /// The most that it accepts in one registration.
    pub(crate) max_region_bytes: usize,
    // Dropped in this order.
    pub(crate) domain: Owned<ibv_pd>,
    pub(crate) context: Owned<ibv_context>,
}

impl Device {
    /// Opens the devices with these `names`, or with none given, every one that can be used.
    ///
    /// Fails, with the reason, unless that leaves at least one.
    pub fn open_all(names: &[String]) -> io::Result<Vec<Arc<Self>>> {
        let verbs = sys::verbs()?;
        let (mut count, mut devices, mut reasons) = (0, Vec::new(), Vec::new());
        // SAFETY: the list is null or has `count` devices, which are valid until it is freed. Opened ones stay valid.
        unsafe {
            let list = (verbs.ibv_get_device_list)(&mut count);
            if !list.is_null() {
                for &device in std::slice::from_raw_parts(list, count as usize) {
                    let name = CStr::from_ptr((*device).name.as_ptr()).to_string_lossy().into_owned();
                    if names.is_empty() || names.contains(&name) {
                        match Self::open(verbs, device, name.clone()) {
                            Ok(device) => devices.push(Arc::new(device)),
                            Err(error) => reasons.push(format!("{name}: {error}")),
                        }
                    }
                }
                (verbs.ibv_free_device_list)(list);
            }
        }
        // Hosts that are built alike then list their cards alike.
        devices.sort_by(|a, b| a.name.cmp(&b.name));
        match (&devices[..], &reasons[..], names) {
            ([], [], []) => Err(io::Error::other("there is no RDMA device")),
            ([], [], _) => {
                Err(io::Error::other(format!("there is no RDMA device called {}", names.join(" or "))))
            }
            ([], ..) => Err(io::Error::other(reasons.join("; "))),
            _ => Ok(devices),
        }
    }

    /// # Safety
    /// `device` must be from a list that has not been freed.
    unsafe fn open(verbs: &'static Verbs, device: *mut ibv_device, name: String) -> io::Result<Self> {
        // SAFETY: the device is valid, and `Self` drops the domain before the context.
        unsafe {
            if (*device).transport_type != IBV_TRANSPORT_IB {
                return Err(io::Error::other("it is neither InfiniBand nor RoCE"));
            }
            let context = Owned::new("open it", (verbs.ibv_open_device)(device), verbs.ibv_close_device)?;
            let mut attributes: ibv_device_attr = mem::zeroed();
            sys::check("query it", (verbs.ibv_query_device)(context.as_ptr(), &mut attributes))?;
            let max_region_bytes = attributes.max_mr_size as usize;
            let domain = (verbs.ibv_alloc_pd)(context.as_ptr());
            let domain = Owned::new("allocate a protection domain", domain, verbs.ibv_dealloc_pd)?;
            Ok(Self { name, verbs, keys: Keys::default(), max_region_bytes, domain, context })
        }
    }

    /// Such as `mlx5_0`.
    pub fn name(&self) -> &str {
        &self.name
    }
}
