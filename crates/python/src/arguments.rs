//! Python's values as the client's, with `TypeError` or `ValueError` for those that do not fit.

use std::time::Duration;

use bytes::Bytes;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::{PyBufferError, PyOverflowError, PyTypeError, PyValueError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyMemoryView, PyString};
use tensorkeel_client::DEFAULT_TIMEOUT;
use tensorkeel_core::{Digest, Key, KeyList, KeyListBuilder, Version};

use crate::errors::OrRaise;
use crate::keys::Keys;
use crate::process::release;

/// Seconds, or `None` for the default.
pub(crate) struct Timeout(pub(crate) Duration);

impl FromPyObject<'_, '_> for Timeout {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        match object.extract::<Option<f64>>()? {
            None => Ok(Self(DEFAULT_TIMEOUT)),
            Some(seconds) if seconds >= 0.0 => {
                Ok(Self(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)))
            }
            Some(seconds) => Err(PyValueError::new_err(format!("a timeout cannot be {seconds} seconds"))),
        }
    }
}

/// A `tensorkeel.FetchLimit`.
#[derive(FromPyObject)]
pub(crate) struct FetchLimit {
    base: Timeout,
    per_block: Timeout,
    max: Timeout,
}

impl From<FetchLimit> for tensorkeel_client::FetchLimit {
    fn from(FetchLimit { base, per_block, max }: FetchLimit) -> Self {
        Self { base: base.0, per_block: per_block.0, max: max.0 }
    }
}

/// A count or a position.
#[derive(Clone, Copy)]
pub(crate) struct Count(pub(crate) u32);

impl Count {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

impl FromPyObject<'_, '_> for Count {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        object.extract().map(Self).map_err(|error: PyErr| {
            if error.is_instance_of::<PyOverflowError>(object.py()) {
                PyValueError::new_err(format!("expected a number from 0 to {}, not {}", u32::MAX, *object))
            } else {
                error
            }
        })
    }
}

/// Blocks as the client takes them.
type NewBlocks = Vec<(Key, Bytes)>;

/// Pairs keys with buffers. The second result is for [`crate::call::Call::borrowing`].
pub(crate) fn new_blocks(
    key_list: &Bound<'_, PyAny>,
    buffers: &Bound<'_, PyAny>,
) -> PyResult<(NewBlocks, Vec<Bytes>)> {
    let (keys, buffers) = (each(key_list, "keys", key)?, each(buffers, "buffers", bytes_of)?);
    if keys.len() != buffers.len() {
        return Err(PyValueError::new_err(format!("{} keys for {} buffers", keys.len(), buffers.len())));
    }
    Ok((keys.into_iter().zip(buffers.iter().cloned()).collect(), buffers))
}

pub(crate) fn keys(list: &Bound<'_, PyAny>) -> PyResult<KeyList> {
    if let Ok(keys) = list.cast::<Keys>() {
        return Ok(keys.get().0.clone());
    }
    // A context has tens of thousands of keys, and going through an iterator would take most of its turn.
    let Ok(list) = list.cast_exact::<PyList>() else { return each(list, "keys", key).map(KeyList::from) };
    let mut keys = KeyListBuilder::with_capacity(list.len());
    for position in 0..list.len() {
        let (mut start, mut len) = (std::ptr::null_mut(), 0);
        // SAFETY: this thread has the interpreter, and runs no Python while it borrows the item and its bytes.
        let bytes = unsafe {
            let key = ffi::PyList_GetItem(list.as_ptr(), position as ffi::Py_ssize_t);
            if key.is_null() {
                return Err(PyErr::fetch(list.py()));
            }
            (ffi::PyBytes_CheckExact(key) != 0
                && ffi::PyBytes_AsStringAndSize(key, &mut start, &mut len) == 0)
                .then(|| std::slice::from_raw_parts(start.cast(), len as usize))
        };
        match bytes {
            Some(key) => keys.push(key).or_raise()?,
            None => keys.push(&bytes_of(&list.get_item(position)?)?).or_raise()?,
        }
    }
    Ok(keys.finish())
}

pub(crate) fn key(key: &Bound<'_, PyAny>) -> PyResult<Key> {
    match key.cast::<PyBytes>() {
        Ok(key) => Key::new(key.as_bytes()).or_raise(),
        Err(_) => Key::new(&bytes_of(key)?).or_raise(),
    }
}

pub(crate) fn versions(list: &Bound<'_, PyAny>) -> PyResult<Vec<Version>> {
    each(list, "versions", |version| {
        let bytes = version.extract::<&[u8]>()?;
        let wrong = |_| PyValueError::new_err(format!("a version has 16 bytes, not {}", bytes.len()));
        Ok(Version(Digest(bytes.try_into().map_err(wrong)?)))
    })
}

/// The bytes of any buffer, in C order. They are copied only if they do not already lie that way.
pub(crate) fn bytes_of(object: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    let buffer = match PyUntypedBuffer::get(object) {
        // It has no strides or no dimensions. A view of it as bytes has both.
        Err(error) if error.is_instance_of::<PyBufferError>(object.py()) => {
            let view = PyMemoryView::from(object)?;
            PyUntypedBuffer::get(
                &view.call_method1("cast", ("B",)).or_else(|_| view.call_method0("tobytes"))?,
            )?
        }
        buffer => buffer?,
    };
    if !buffer.is_c_contiguous() {
        return bytes_of(&PyMemoryView::from(object)?.call_method0("tobytes")?);
    }
    Ok(if buffer.len_bytes() == 0 { Bytes::new() } else { Bytes::from_owner(Contiguous(Some(buffer))) })
}

/// It is empty only while it is being dropped.
struct Contiguous(Option<PyUntypedBuffer>);

impl Drop for Contiguous {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(release);
    }
}

impl AsRef<[u8]> for Contiguous {
    fn as_ref(&self) -> &[u8] {
        let Some(buffer) = &self.0 else { return &[] };
        // SAFETY: an exported buffer is neither moved nor freed, and this one is contiguous and not empty.
        // Python may still write to it, so the client only ever copies it, and hashes the copy.
        unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) }
    }
}

fn each<T>(
    list: &Bound<'_, PyAny>,
    what: &str,
    item: impl Fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    if list.is_instance_of::<PyBytes>() || list.is_instance_of::<PyString>() {
        return Err(PyTypeError::new_err(format!(
            "expected a list of {what}, not one {}",
            list.get_type().name()?
        )));
    }
    list.try_iter()?.map(|object| item(&object?)).collect()
}
