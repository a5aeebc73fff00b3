//! Blocks on their way to a device, in calls that cost Python nothing for each block.
//!
//! This gives out bytes that are unchecked, so it is private to `tensorkeel.engines.pages`.

use std::ops::Range;

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tensorkeel_client::{Blocks, Error, Share};

use crate::blocks::runs_of;
use crate::errors::OrRaise;
use crate::process::Local;

/// So much is checked and then copied, the second time from a core's own cache.
const STEP_BYTES: usize = 256 << 10;

/// Blocks of one size. It keeps them pinned.
#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Batch {
    runs: Local<Vec<(Blocks, Range<u32>)>>,
    size: usize,
}

#[pymethods]
impl Batch {
    #[new]
    fn new(blocks: &Bound<'_, PyAny>, size: usize) -> PyResult<Self> {
        let runs = runs_of(blocks)?;
        if runs.iter().flat_map(|(view, run)| view.iter_within(run.clone())).any(|it| it.size() != size) {
            return Err(PyValueError::new_err(format!(
                "these are not {} blocks of {size} bytes",
                blocks.len()?
            )));
        }
        Ok(Self { runs: Local::new(runs), size })
    }

    /// Raises `Miss` if a block of this share is damaged.
    fn check(&self, py: Python<'_>, share: (u32, u32)) -> PyResult<()> {
        let (runs, share) = (self.runs.get()?, Share::new(share.0, share.1).or_raise()?);
        sound(py.detach(|| runs.iter().all(|(view, run)| view.checked(run.clone(), share).missed() == 0)))
    }

    /// The addresses and sizes of the fewest ranges that have these blocks, and span no multiple of `part_bytes`.
    fn stretches(&self, part_bytes: usize) -> PyResult<(Vec<usize>, Vec<usize>)> {
        let (mut addresses, mut sizes, mut end) = (Vec::new(), Vec::new(), 0);
        for (view, run) in self.runs.get()? {
            for block in view.unverified().iter_within(run.clone()) {
                let mut at = block.data().as_ptr().expose_provenance();
                let block_end = at + self.size;
                while at < block_end {
                    let size = (block_end - at).min(part_bytes - at % part_bytes);
                    if at != end || at.is_multiple_of(part_bytes) {
                        addresses.push(at);
                        sizes.push(0);
                    }
                    *sizes.last_mut().expect("no block lies at zero") += size;
                    at += size;
                    end = at;
                }
            }
        }
        Ok((addresses, sizes))
    }

    /// Fills `target` with the blocks from the `first` on. With a share it checks them as it goes, and may raise `Miss`.
    fn copy(
        &self,
        py: Python<'_>,
        first: usize,
        target: PyBuffer<u8>,
        share: Option<(u32, u32)>,
    ) -> PyResult<()> {
        if target.readonly() || !target.is_c_contiguous() {
            return Err(PyValueError::new_err("the target must be writable and contiguous"));
        }
        let (runs, size) = (self.runs.get()?, self.size.max(1));
        let share = share.map(|(index, among)| Share::new(index, among)).transpose().or_raise()?;
        // SAFETY: The buffer keeps these bytes allocated, and the caller gives each thread a target of its own.
        let target = unsafe { std::slice::from_raw_parts_mut(target.buf_ptr().cast(), target.len_bytes()) };
        let (mut rows, mut skipped) = (target.chunks_exact_mut(size), first);
        sound(py.detach(|| {
            for (view, run) in runs {
                let mut at = run.start + skipped.min(run.len()) as u32;
                skipped = skipped.saturating_sub(run.len());
                while at < run.end && rows.len() > 0 {
                    let step = at..run.end.min(at + (STEP_BYTES / size).clamp(1, rows.len()) as u32);
                    at = step.end;
                    let (readable, step) = match share {
                        Some(share) => (view.checked(step.clone(), share), 0..step.len() as u32),
                        None => (view.unverified(), step),
                    };
                    if readable.len() < step.end {
                        return false;
                    }
                    readable
                        .iter_within(step)
                        .zip(&mut rows)
                        .for_each(|(it, row)| row.copy_from_slice(it.data()));
                }
            }
            true
        }))
    }

    /// Into how many equal pieces the copy of each block is cut for `confirm`.
    #[getter]
    fn pieces(&self) -> PyResult<usize> {
        Ok(self.runs.get()?.first().map_or(1, |(view, _)| view.pieces()))
    }

    /// Raises `Miss` unless these are the digests of all pieces, one after another.
    fn confirm(&self, py: Python<'_>, digests: &[u8]) -> PyResult<()> {
        let (runs, (mut left, odd)) = (self.runs.get()?, digests.as_chunks());
        let count = |(view, run): &(Blocks, Range<u32>)| run.len() * view.pieces();
        if !odd.is_empty() || left.len() != runs.iter().map(count).sum::<usize>() {
            return Err(PyValueError::new_err("there must be a digest of 16 bytes for each piece"));
        }
        sound(py.detach(|| {
            runs.iter()
                .all(|it| it.0.confirm(it.1.clone(), left.split_off(..count(it)).expect("they were counted")))
        }))
    }
}

fn sound(is_sound: bool) -> PyResult<()> {
    is_sound.then_some(()).ok_or_else(|| Error::Miss("a block does not match its checksum".into())).or_raise()
}
