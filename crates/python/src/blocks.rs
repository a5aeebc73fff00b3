//! Pinned blocks. Each `Block`, and each view of one, shares the pin and so keeps its bytes.

use std::ops::Range;

use parking_lot::Mutex;
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyMemoryView};
use tensorkeel_client::{Blocks, Error, Share, Version};

use crate::arguments::Count;
use crate::dlpack;
use crate::errors::OrRaise;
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

    fn memory(&self, py: Python<'_>) -> PyResult<Memory> {
        let (blocks, position) = (self.blocks.get()?, self.position);
        let bytes = match blocks.is_readable() {
            true => blocks.bytes(position),
            false => py.detach(|| blocks.checked(position..position + 1, Share::ALL).bytes(0)),
        };
        let damaged = || Error::Miss(format!("block {position} does not match its checksum"));
        bytes.map(Memory::new).ok_or_else(damaged).or_raise()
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

    /// How many bytes `data` has.
    #[getter]
    fn nbytes(&self) -> PyResult<usize> {
        Ok(self.get()?.size())
    }

    /// Its bytes: read-only, and not copied. If they are still unchecked, it checks them first, and may raise `Miss`.
    #[getter]
    fn data<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyMemoryView>> {
        self.memory(py)?.view(py)
    }

    #[pyo3(signature = (**options))]
    fn __dlpack__<'py>(
        &self,
        py: Python<'py>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        Bound::new(py, self.memory(py)?)?.call_method("__dlpack__", (), options)
    }

    fn __dlpack_device__(&self) -> (i32, i32) {
        dlpack::CPU
    }

    fn __repr__(&self) -> PyResult<String> {
        let block = self.get()?;
        Ok(format!("<Block {} of {} bytes>", block.version(), block.size()))
    }
}

/// The same blocks with their bytes checked, up to the first chunk that is damaged. The node is told to drop that.
///
/// With ``share=(i, n)`` it hashes only about every n-th, for rank ``i`` of ``n`` that all load the same bytes.
/// Their load then counts only if it has succeeded on all of them, with equal `places`.
#[pyfunction]
#[pyo3(signature = (blocks, share = (Count(0), Count(1))), text_signature = "(blocks, share=(0, 1))")]
pub(crate) fn checked(blocks: &Bound<'_, PyAny>, share: (Count, Count)) -> PyResult<Vec<Block>> {
    let share = Share::new(share.0.0, share.1.0).or_raise()?;
    let runs = runs_of(blocks)?;
    Ok(blocks.py().detach(|| {
        let mut found = Vec::new();
        for (view, run) in runs {
            let sound = view.checked(run, share);
            found.extend(
                (0..sound.len()).map(|position| Block { blocks: Local::new(sound.clone()), position }),
            );
            if sound.missed() > 0 {
                break;
            }
        }
        found
    }))
}

/// The views that these blocks are of, each with consecutive positions.
pub(crate) fn runs_of(blocks: &Bound<'_, PyAny>) -> PyResult<Vec<(Blocks, Range<u32>)>> {
    let mut runs = Vec::<(Blocks, Range<u32>)>::new();
    for block in blocks.try_iter()? {
        let block = block?.cast_into::<Block>()?;
        let (view, position) = (block.get().blocks.get()?, block.get().position);
        match runs.last_mut() {
            Some((last, run)) if last.is_same(view) && run.end == position => run.end += 1,
            _ => runs.push((view.clone(), position..position + 1)),
        }
    }
    Ok(runs)
}

/// A number that tells apart the memory in which these blocks lie. Those of batches add up, modulo ``2**64``.
#[pyfunction]
pub(crate) fn places(blocks: &Bound<'_, PyAny>) -> PyResult<u64> {
    let add = |sum: u64, block: PyResult<Bound<'_, PyAny>>| {
        Ok(sum.wrapping_add(block?.cast::<Block>()?.get().get()?.place()))
    };
    blocks.try_iter()?.try_fold(0, add)
}

/// Versions in the form that becomes a list of `bytes`.
pub(crate) fn version_bytes(versions: Vec<Version>) -> Vec<[u8; 16]> {
    versions.into_iter().map(|version| version.0.0).collect()
}
