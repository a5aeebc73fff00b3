//! Blocks in batches, each as soon as it is local.

use std::sync::Arc;

use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::blocks::Pin;
use crate::call::Call;
use crate::process::Local;

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Stream(Local<Arc<Mutex<tensorkeel_client::Stream>>>);

impl Stream {
    pub(crate) fn new(stream: tensorkeel_client::Stream) -> Self {
        Self(Local::new(Arc::new(Mutex::new(stream))))
    }
}

#[pymethods]
impl Stream {
    fn next(&self) -> PyResult<Call> {
        let stream = self.0.get()?.clone();
        Ok(Call::new(async move {
            match stream.lock().await.next().await? {
                Some(blocks) => Pin::new(blocks, false).await.map(Some),
                None => Ok(None),
            }
        }))
    }
}
