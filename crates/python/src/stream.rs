//! Blocks in batches, each as soon as it is local.

use std::sync::Arc;

use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::blocks::Pin;
use crate::call::Call;
use crate::process::Local;

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Stream(Local<Arc<Mutex<Source>>>);

pub(crate) enum Source {
    Resolve(Box<tensorkeel_client::Stream>),
    Turn(Box<tensorkeel_client::TurnStream>),
}

impl Stream {
    pub(crate) fn new(source: Source) -> Self {
        Self(Local::new(Arc::new(Mutex::new(source))))
    }
}

#[pymethods]
impl Stream {
    fn next(&self) -> PyResult<Call> {
        let stream = self.0.get()?.clone();
        Ok(Call::new(async move {
            let batch = match &mut *stream.lock().await {
                Source::Resolve(stream) => stream.next().await?,
                Source::Turn(stream) => stream.next().await?,
            };
            match batch {
                Some(blocks) => Pin::new(blocks, None).await.map(Some),
                None => Ok(None),
            }
        }))
    }
}
