//! A shard that Python may write to, without changing the node's copy.

use std::ffi::c_int;
use std::ptr;

use parking_lot::Mutex;
use pyo3::exceptions::PyOSError;
use pyo3::ffi;
use pyo3::prelude::*;

use crate::process::Local;

/// A writable buffer, mapped copy-on-write. It keeps its model pinned until it is detached or dropped.
#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct PrivateShard(Local<Mutex<tensorkeel_client::PrivateShard>>);

impl PrivateShard {
    pub(crate) fn new(shard: tensorkeel_client::PrivateShard) -> Self {
        Self(Local::new(Mutex::new(shard)))
    }
}

#[pymethods]
impl PrivateShard {
    unsafe fn __getbuffer__(this: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let addresses = this.get().0.get()?.lock().addresses();
        let (data, len) = (ptr::with_exposed_provenance_mut(addresses.start), addresses.len() as isize);
        // SAFETY: Python passes a view to fill. The view takes a reference to `this`, which keeps the range mapped.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), data, len, 0, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }

    /// Copies the bytes from each start to each end, zeroes the others, and lets go of the pin.
    fn detach(&self, py: Python<'_>, kept: Vec<(usize, usize)>) -> PyResult<()> {
        let (shard, kept) = (self.0.get()?, Vec::from_iter(kept.into_iter().map(|(start, end)| start..end)));
        py.detach(|| shard.lock().detach(&kept)).map_err(|error| PyOSError::new_err(error.to_string()))
    }
}
