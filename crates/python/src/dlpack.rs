//! Exports bytes as a DLPack tensor. The layouts are those of `dlpack.h` 1.0.
//!
//! Only the versioned form can say "read-only", and even there it is advice. What protects a block is
//! that engines map it without write permission: writing to such a tensor faults.

use std::ffi::{CStr, c_void};

use bytes::Bytes;
use pyo3::ffi;
use pyo3::prelude::*;

use crate::process::Local;

/// The device type and number of host memory.
pub(crate) const CPU: (i32, i32) = (1, 0);
const READ_ONLY: u64 = 1;
const COPIED: u64 = 2;

/// What a tensor's data belongs to.
pub(crate) enum Source {
    Shared(Local<Bytes>),
    Copy(Vec<u8>),
}

/// How bytes are to be read: in row-major order, without gaps.
#[derive(Debug, Clone)]
pub(crate) struct Layout {
    pub(crate) element: Element,
    pub(crate) shape: Vec<usize>,
}

/// A `DLDataType`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Element {
    pub(crate) code: u8,
    pub(crate) bits: u8,
    pub(crate) lanes: u16,
}

impl Layout {
    /// One dimension of `uint8`.
    pub(crate) fn bytes(len: usize) -> Self {
        Self { element: Element { code: 1, bits: 8, lanes: 1 }, shape: vec![len] }
    }
}

/// Makes the capsule that `__dlpack__` returns.
pub(crate) fn export<'py>(
    py: Python<'py>,
    mut source: Source,
    layout: &Layout,
    versioned: bool,
) -> PyResult<Bound<'py, PyAny>> {
    let (data, flags) = match &mut source {
        Source::Shared(bytes) => (bytes.get()?.as_ptr().cast_mut(), READ_ONLY),
        Source::Copy(bytes) => (bytes.as_mut_ptr(), COPIED),
    };
    let dimensions = layout.shape.len();
    let strides = (0..dimensions).map(|axis| layout.shape[axis + 1..].iter().product());
    let mut extent: Vec<i64> = layout.shape.iter().copied().chain(strides).map(|size| size as i64).collect();
    let shape = extent.as_mut_ptr();
    let tensor = Tensor {
        data: data.cast(),
        device: [CPU.0, CPU.1],
        dimensions: dimensions as i32,
        type_code: layout.element.code,
        bits: layout.element.bits,
        lanes: layout.element.lanes,
        shape,
        strides: shape.wrapping_add(dimensions),
        byte_offset: 0,
    };
    let owner = Box::new(Owner { _source: source, _extent: extent });
    if versioned {
        capsule(py, Versioned { version: [1, 0], owner, delete, flags, tensor })
    } else {
        capsule(py, Unversioned { tensor, owner, delete })
    }
}

struct Owner {
    _source: Source,
    /// The shape, then the strides.
    _extent: Vec<i64>,
}

#[repr(C)]
struct Tensor {
    data: *mut c_void,
    device: [i32; 2],
    dimensions: i32,
    type_code: u8,
    bits: u8,
    lanes: u16,
    shape: *mut i64,
    strides: *mut i64,
    byte_offset: u64,
}

#[repr(C)]
struct Versioned {
    version: [u32; 2],
    owner: Box<Owner>,
    delete: unsafe extern "C" fn(*mut Self),
    flags: u64,
    tensor: Tensor,
}

#[repr(C)]
struct Unversioned {
    tensor: Tensor,
    owner: Box<Owner>,
    delete: unsafe extern "C" fn(*mut Self),
}

trait Managed {
    /// The capsule's name until a consumer takes the tensor.
    const NAME: &'static CStr;
}

impl Managed for Versioned {
    const NAME: &'static CStr = c"dltensor_versioned";
}

impl Managed for Unversioned {
    const NAME: &'static CStr = c"dltensor";
}

fn capsule<T: Managed>(py: Python<'_>, managed: T) -> PyResult<Bound<'_, PyAny>> {
    let managed = Box::into_raw(Box::new(managed));
    // SAFETY: the name is static. The capsule owns `managed` if it was made, and nothing does otherwise.
    unsafe {
        let capsule = ffi::PyCapsule_New(managed.cast(), T::NAME.as_ptr(), Some(delete_unless_taken::<T>));
        Bound::from_owned_ptr_or_err(py, capsule).inspect_err(|_| delete(managed))
    }
}

unsafe extern "C" fn delete_unless_taken<T: Managed>(capsule: *mut ffi::PyObject) {
    // SAFETY: a consumer renames the capsule when it takes the tensor, so under our name it is still ours.
    unsafe {
        if ffi::PyCapsule_IsValid(capsule, T::NAME.as_ptr()) == 1 {
            delete(ffi::PyCapsule_GetPointer(capsule, T::NAME.as_ptr()).cast::<T>());
        }
    }
}

/// Needs no GIL, since consumers call it from any thread.
unsafe extern "C" fn delete<T>(managed: *mut T) {
    // SAFETY: it came from `Box::into_raw`, and DLPack has its one owner delete it once.
    drop(unsafe { Box::from_raw(managed) });
}
