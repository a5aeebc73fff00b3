//! A turn that has begun.

use pyo3::prelude::*;

use crate::arguments::{self, Count, Timeout};
use crate::blocks::{Pin, version_bytes};
use crate::call::Call;
use crate::process::Local;
use crate::stream::{Source, Stream};

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Turn(Local<tensorkeel_client::Turn>);

impl Turn {
    pub(crate) fn new(turn: tensorkeel_client::Turn) -> Self {
        Self(Local::new(turn))
    }

    fn within(&self, timeout: Timeout) -> PyResult<tensorkeel_client::Turn> {
        Ok(self.0.get()?.with_timeout(timeout.0))
    }
}

#[pymethods]
impl Turn {
    #[getter]
    fn name(&self) -> PyResult<&str> {
        Ok(self.0.get()?.name().as_str())
    }

    #[getter]
    fn fell_back(&self) -> PyResult<bool> {
        Ok(self.0.get()?.fell_back())
    }

    #[getter]
    fn has_branched(&self) -> PyResult<bool> {
        Ok(self.0.get()?.has_branched())
    }

    #[getter]
    fn unsaved(&self) -> PyResult<u32> {
        Ok(self.0.get()?.unsaved())
    }

    fn resolve(
        &self,
        keys: &Bound<'_, PyAny>,
        at_least: Option<Count>,
        verify: Option<bool>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let (turn, keys) = (self.within(timeout)?, arguments::keys(keys)?);
        let at_least = at_least.map_or(u32::MAX, |count| count.0);
        let turn = if verify.is_some() { turn.unverified() } else { turn };
        Ok(Call::new(async move { Pin::new(turn.resolve_early(&keys, at_least).await?, verify).await }))
    }

    fn stream(&self, keys: &Bound<'_, PyAny>, timeout: Timeout) -> PyResult<Stream> {
        Ok(Stream::new(Source::Turn(Box::new(self.within(timeout)?.stream(arguments::keys(keys)?)))))
    }

    fn prefix_len(&self, keys: &Bound<'_, PyAny>, timeout: Timeout) -> PyResult<Call> {
        let (turn, keys) = (self.within(timeout)?, arguments::keys(keys)?);
        Ok(Call::new(async move { turn.prefix_len(keys).await }))
    }

    fn adopt(&self, timeout: Timeout) -> PyResult<Call> {
        let turn = self.within(timeout)?;
        Ok(Call::done(async move { turn.adopt().await }))
    }

    fn append(
        &self,
        keys: &Bound<'_, PyAny>,
        buffers: &Bound<'_, PyAny>,
        at: Count,
        state: Count,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let (turn, (blocks, borrowed)) =
            (self.within(timeout)?.with_state(state.0), arguments::new_blocks(keys, buffers)?);
        Ok(Call::new(async move { turn.append(at.0, blocks).await.map(version_bytes) }).borrowing(borrowed))
    }
}
