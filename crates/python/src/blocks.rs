//! Pinned blocks. Each `Block`, and each view of one, shares the pin and so keeps its bytes.

use parking_lot::Mutex;
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyMemoryView};
use tensorkeel_client::{Blocks, Version};

use crate::dlpack;
use crate::memory::Memory;
use crate::process::Local;

/// What a resolve returns, behind `tensorkeel.Blocks`.
#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Pin {
    blocks: Local<Mutex<Option<Blocks>>>,
    #[pyo3(get)]
    len: u32,
    #[pyo3(get)]
    missed: u32,
    #[pyo3(get)]
    arriving: u32,
    #[pyo3(get)]
    shed: bool,
    #[pyo3(get)]
    stale: bool,
}

impl Pin {
    /// With a `verify`, the client has not hashed the blocks. If that is true, damage is an error and not a shorter view.
    pub(crate) async fn new(blocks: Blocks, verify: Option<bool>) -> tensorkeel_core::Result<Self> {
        if verify == Some(true) {
            let blocks = blocks.clone();
            tokio::task::spawn_blocking(move || blocks.verify()).await.expect("hashing does not panic")?;
        }
        let (len, missed, arriving, shed, stale) =
            (blocks.len(), blocks.missed(), blocks.arriving(), blocks.shed(), blocks.stale());
        Ok(Self { blocks: Local::new(Mutex::new(Some(blocks))), len, missed, arriving, shed, stale })
    }

    fn blocks(&self) -> PyResult<Blocks> {
        let blocks = self.blocks.get()?.lock().clone();
        blocks.ok_or_else(|| PyValueError::new_err("these blocks have been released"))
    }
}

#[pymethods]
impl Pin {
    fn block(&self, position: u32) -> PyResult<Block> {
        let blocks = self.blocks()?;
        if position >= self.len {
            return Err(PyIndexError::new_err("block index out of range"));
        }
        Ok(Block { blocks: Local::new(blocks), position })
    }

    fn count_with(&self, keys: &Bound<'_, PyAny>) -> PyResult<u32> {
        Ok(tensorkeel_client::Prompt::matching(&crate::arguments::keys(keys)?, &self.blocks()?))
    }

    fn count_of_size(&self, bytes: usize) -> PyResult<u32> {
        Ok(self.blocks()?.count_of_size(bytes))
    }

    fn release(&self) {
        drop(self.blocks.here().map(|blocks| blocks.lock().take()));
    }
}

/// One block in local memory. It stays valid for as long as it, or any view of it, is referred to.
#[pyclass(module = "tensorkeel", frozen)]
pub(crate) struct Block {
    blocks: Local<Blocks>,
    position: u32,
}

impl Block {
    fn get(&self) -> PyResult<tensorkeel_client::Block<'_>> {
        Ok(self.blocks.get()?.get(self.position).expect("the position was checked"))
    }

    fn memory(&self) -> PyResult<Memory> {
        Ok(Memory::new(self.blocks.get()?.bytes(self.position).expect("the position was checked")))
    }
}

#[pymethods]
impl Block {
    /// The key under which it was stored.
    #[getter]
    fn key(&self) -> PyResult<&[u8]> {
        Ok(self.get()?.key())
    }

    /// The version that storing it returned.
    #[getter]
    fn version<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &self.get()?.version().0.0))
    }

    /// Its bytes: read-only, and not copied.
    #[getter]
    fn data<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyMemoryView>> {
        self.memory()?.view(py)
    }

    #[pyo3(signature = (**options))]
    fn __dlpack__<'py>(
        &self,
        py: Python<'py>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        Bound::new(py, self.memory()?)?.call_method("__dlpack__", (), options)
    }

    fn __dlpack_device__(&self) -> (i32, i32) {
        dlpack::CPU
    }

    fn __repr__(&self) -> PyResult<String> {
        let block = self.get()?;
        Ok(format!("<Block {} of {} bytes>", block.version(), block.data().len()))
    }
}

/// Versions in the form that becomes a list of `bytes`.
pub(crate) fn version_bytes(versions: Vec<Version>) -> Vec<[u8; 16]> {
    versions.into_iter().map(|version| version.0.0).collect()
}
