//! Publishing, and the catalog of saved models.

use std::path::PathBuf;

use futures::channel::oneshot;
use futures::future::{Either, select};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyMapping, PyString};
use serde_json::{Value, json};
use tensorkeel_client::{Bytes, Name, NewTensor, Progress, PublishOptions, Source, Writer};
use tensorkeel_core::weights::{Upload, UploadState};

use crate::arguments::{Count, Timeout, bytes_of};
use crate::call::Call;
use crate::client::{Client, Json};
use crate::errors::OrRaise;

/// A name, a dtype of safetensors, a shape and a buffer.
type GivenTensor<'py> = (String, String, Vec<usize>, Bound<'py, PyAny>);

#[pymethods]
impl Client {
    fn publish(
        &self,
        model: String,
        version: String,
        source: (Bound<'_, PyAny>, Vec<GivenTensor<'_>>),
        options: (Option<(Count, Count, String)>, Option<String>),
        progress: Option<Py<PyAny>>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let (client, (source, borrowed)) = (self.within(timeout)?, source_of(&source.0, source.1)?);
        let (writer, base) = options;
        let writer = writer.map(|(Count(index), Count(count), attempt)| {
            Name::new(&attempt).map(|attempt| Writer { index, count, attempt })
        });
        let options = PublishOptions { writer: writer.transpose().or_raise()?, base };
        let (abort, aborted) = oneshot::channel();
        let mut abort = Some(abort);
        // A call is polled by the thread that made it, so the callback runs there too.
        let observer = move |Progress { stage, done_bytes, total_bytes }| {
            let Some(progress) = progress.as_ref().filter(|_| abort.is_some()) else { return };
            let arguments = (stage.as_str(), done_bytes, total_bytes);
            if let Err(error) = Python::attach(|py| progress.call1(py, arguments).map(drop)) {
                abort.take().map(|abort| abort.send(error));
            }
        };
        let publish = async move {
            let publishing = Box::pin(client.publish_as(options, &model, &version, source, observer));
            let published = match select(aborted, publishing).await {
                Either::Left((Ok(error), _)) => return Err(error),
                Either::Left((Err(_), publishing)) => publishing.await,
                Either::Right((published, _)) => published,
            };
            let published = published.or_raise()?;
            Ok(Json(describe(&published.upload, [("sent_bytes", published.sent_bytes.into())])))
        };
        Ok(Call::new(publish).borrowing(borrowed))
    }

    fn models(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move {
            let (models, lost) = futures::try_join!(client.models(), client.lost_versions())?;
            let mut versions = Vec::new();
            for model in models.values() {
                versions.extend(model.versions.values().map(|upload| {
                    let aliases = model.aliases_of(&upload.version).map(|alias| alias.as_str()).collect();
                    let is_lost = lost.contains(upload);
                    let is_saved = upload.state == UploadState::Saved && !is_lost;
                    describe(
                        upload,
                        [("aliases", aliases), ("saved", is_saved.into()), ("lost", is_lost.into())],
                    )
                }));
            }
            Ok::<_, tensorkeel_client::Error>(Json(versions))
        }))
    }

    fn alias(
        &self,
        model: String,
        alias: String,
        version: Option<String>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::done(async move { client.alias(&model, &alias, version.as_deref()).await }))
    }

    fn delete_version(&self, model: String, version: String, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::done(async move { client.delete_version(&model, &version).await }))
    }

    fn prune(&self, model: String, keep_last: Count, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        let keep_last =
            keep_last.0.try_into().map_err(|_| PyValueError::new_err("keep_last must be at least 1"))?;
        Ok(Call::new(async move { client.prune(&model, keep_last).await.map(Json) }))
    }
}

/// The second result is for [`Call::borrowing`].
fn source_of(object: &Bound<'_, PyAny>, given: Vec<GivenTensor<'_>>) -> PyResult<(Source, Vec<Bytes>)> {
    if let Ok(text) = object.cast::<PyString>() {
        return Ok((Source::parse(text.to_str()?), Vec::new()));
    }
    let Ok(mapping) = object.cast::<PyMapping>() else {
        let wrong = |_| {
            PyTypeError::new_err("a source is a path, a URL, or a mapping from names to buffers or tensors")
        };
        return Ok((Source::Path(object.extract::<PathBuf>().map_err(wrong)?), Vec::new()));
    };
    let mut buffers = Vec::new();
    for item in mapping.items()? {
        let (name, buffer): (String, Bound<'_, PyAny>) = item.extract()?;
        buffers.push((name, bytes_of(&buffer)?));
    }
    let mut tensors = Vec::new();
    for (name, dtype, shape, data) in given {
        let dtype = serde_json::from_value(dtype.as_str().into());
        let dtype = dtype.map_err(|error| PyTypeError::new_err(format!("the dtype of {name}: {error}")))?;
        tensors.push(NewTensor { name, dtype, shape, data: bytes_of(&data)? });
    }
    let borrowed =
        buffers.iter().map(|(_, bytes)| bytes).chain(tensors.iter().map(|it| &it.data)).cloned().collect();
    Ok((Source::Tensors(tensors, buffers), borrowed))
}

fn describe<const N: usize>(upload: &Upload, more: [(&str, Value); N]) -> Value {
    let Upload { model, version, shards, bytes, .. } = upload;
    let digest = upload.manifest.hash.to_string();
    let mut report = json!({"model": model, "version": version, "digest": digest, "reference": upload.reference().to_string(), "shards": shards, "bytes": bytes});
    more.into_iter().for_each(|(key, value)| report[key] = value);
    report
}
