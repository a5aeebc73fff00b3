//! An open session.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tensorkeel_client::Position;

use crate::arguments::{self, Count, Timeout};
use crate::blocks::Pin;
use crate::call::Call;
use crate::errors::OrRaise;
use crate::process::Local;
use crate::stream::{Source, Stream};

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Session(Local<tensorkeel_client::Session>);

impl Session {
    pub(crate) fn new(session: tensorkeel_client::Session) -> Self {
        Self(Local::new(session))
    }

    fn within(&self, timeout: Timeout) -> PyResult<tensorkeel_client::Session> {
        Ok(self.0.get()?.with_timeout(timeout.0))
    }
}

#[pymethods]
impl Session {
    #[getter]
    fn name(&self) -> PyResult<&str> {
        Ok(self.0.get()?.name().as_str())
    }

    fn __len__(&self) -> PyResult<usize> {
        Ok(self.0.get()?.len() as usize)
    }

    fn for_request(&self, name: &str) -> PyResult<Self> {
        Ok(Self::new(self.0.get()?.for_request(name).or_raise()?))
    }

    fn append(
        &self,
        keys: &Bound<'_, PyAny>,
        buffers: &Bound<'_, PyAny>,
        at: Option<Count>,
        truncate: bool,
        state: Count,
        timeout: Timeout,
    ) -> PyResult<Call> {
        if truncate && at.is_none() {
            return Err(PyValueError::new_err("truncate=True needs at= to say where"));
        }
        let (session, (blocks, borrowed)) =
            (self.within(timeout)?.with_state(state.0), arguments::new_blocks(keys, buffers)?);
        let position = match at {
            Some(Count(at)) if truncate => Position::Replacing(at),
            Some(Count(at)) => Position::At(at),
            None => Position::End,
        };
        Ok(Call::change(async move { session.commit(position, blocks).await }).borrowing(borrowed))
    }

    fn truncate(&self, blocks: Count, timeout: Timeout) -> PyResult<Call> {
        let session = self.within(timeout)?;
        Ok(Call::change(async move { session.commit(Position::Replacing(blocks.0), Vec::new()).await }))
    }

    fn stream(&self, limit: Option<Count>, timeout: Timeout) -> PyResult<Stream> {
        Ok(Stream::new(Source::Resolve(Box::new(
            self.within(timeout)?.stream(limit.map_or(u32::MAX, |count| count.0)),
        ))))
    }

    fn prefix_len(&self, keys: &Bound<'_, PyAny>, timeout: Timeout) -> PyResult<Call> {
        let (session, keys) = (self.within(timeout)?, arguments::keys(keys)?);
        Ok(Call::new(async move { session.prefix_len(keys).await }))
    }

    fn resolve(
        &self,
        limit: Option<Count>,
        at_least: Option<Count>,
        verify: Option<bool>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let session = self.within(timeout)?;
        let [limit, at_least] = [limit, at_least].map(|count| count.map_or(u32::MAX, |count| count.0));
        let session = if verify.is_some() { session.unverified() } else { session };
        Ok(Call::new(async move { Pin::new(session.resolve_early(limit, at_least).await?, verify).await }))
    }
}
