//! A context's keys as one object.

use bytes::Bytes;
use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use pyo3::types::slice::PySliceIndices;
use pyo3::types::{PyBytes, PyIterator, PyList, PySlice, PyTuple, PyType};
use tensorkeel_core::KeyList;

use crate::arguments;
use crate::errors::OrRaise;

/// An immutable sequence of keys that lie end to end.
///
/// A call reads a list key by key, which takes over a millisecond for a million tokens. These are passed and sliced
/// without a copy, and pickled as one string.
#[pyclass(module = "tensorkeel", frozen, sequence, eq)]
#[derive(PartialEq)]
pub(crate) struct Keys(pub(crate) KeyList);

#[pymethods]
impl Keys {
    #[new]
    #[pyo3(signature = (keys=None))]
    fn new(keys: Option<&Bound<'_, PyAny>>) -> PyResult<Self> {
        Ok(Self(keys.map(arguments::keys).transpose()?.unwrap_or_default()))
    }

    fn __len__(&self) -> usize {
        self.0.len()
    }

    fn __getitem__<'py>(&self, index: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, len) = (index.py(), self.0.len() as isize);
        if let Ok(slice) = index.cast::<PySlice>() {
            let PySliceIndices { start, step: 1, slicelength, .. } = slice.indices(len)? else {
                let keys = PyList::new(py, self.0.iter())?.as_any().get_item(slice)?;
                return Ok(Bound::new(py, Self::new(Some(&keys))?)?.into_any());
            };
            let keys = self.0.slice(start as usize..start as usize + slicelength);
            return Ok(Bound::new(py, Self(keys))?.into_any());
        }
        let index: isize = index.extract()?;
        let position = usize::try_from(if index < 0 { index + len } else { index }).ok();
        let key = position.and_then(|position| self.0.iter_from(position).next());
        let key = key.ok_or_else(|| PyIndexError::new_err(format!("no key {index} among {len}")))?;
        Ok(PyBytes::new(py, key).into_any())
    }

    fn __iter__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyIterator>> {
        PyList::new(py, self.0.iter())?.try_iter()
    }

    fn __add__(&self, later: &Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(Self(self.0.followed_by(&arguments::keys(later)?)))
    }

    fn count(&self, value: &Bound<'_, PyAny>) -> PyResult<usize> {
        PyList::new(value.py(), self.0.iter())?.as_sequence().count(value)
    }

    #[pyo3(signature = (value, start=0, stop=isize::MAX))]
    fn index(&self, value: &Bound<'_, PyAny>, start: isize, stop: isize) -> PyResult<usize> {
        PyList::new(value.py(), self.0.iter())?.call_method1("index", (value, start, stop))?.extract()
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, Bound<'py, PyTuple>)> {
        Ok((py.get_type::<Self>().getattr("_of_parts")?, PyTuple::new(py, self.0.parts())?))
    }

    #[classmethod]
    fn _of_parts(_: &Bound<'_, PyType>, lens: &[u8], bytes: &Bound<'_, PyBytes>) -> PyResult<Self> {
        KeyList::try_from((Bytes::copy_from_slice(lens), arguments::bytes_of(bytes)?)).map(Self).or_raise()
    }

    fn __repr__(&self) -> String {
        format!("<Keys: {}>", self.0.len())
    }
}
