//! The client, and a namespace's sessions by name.

use std::path::PathBuf;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyString;
use tensorkeel_core::engine::default_socket;

use crate::arguments::{self, Count, FetchLimit, Timeout};
use crate::blocks::{Pin, version_bytes};
use crate::call::Call;
use crate::errors::OrRaise;
use crate::process::Local;
use crate::session::Session;
use crate::stream::{Source, Stream};
use crate::turn::Turn;

#[pyfunction]
pub(crate) fn draw_engine_name() -> String {
    tensorkeel_client::draw_engine_name()
}

#[pyfunction]
pub(crate) fn connect(socket: Option<PathBuf>, lightly: bool, timeout: Timeout) -> Call {
    let socket = socket.unwrap_or_else(default_socket);
    Call::new(async move {
        match lightly {
            true => tensorkeel_client::Client::connect_lightly(socket, timeout.0).await,
            false => tensorkeel_client::Client::connect_within(socket, timeout.0).await,
        }
        .map(|client| Client(Local::new(client)))
    })
}

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Client(Local<tensorkeel_client::Client>);

impl Client {
    pub(crate) fn within(&self, timeout: Timeout) -> PyResult<tensorkeel_client::Client> {
        Ok(self.0.get()?.with_timeout(timeout.0))
    }
}

#[pymethods]
impl Client {
    #[getter]
    fn node(&self) -> PyResult<String> {
        Ok(self.0.get()?.node().to_string())
    }

    fn cache(
        &self,
        namespace: &str,
        part: (Count, Count),
        engine: &str,
        replica: bool,
        any_ranks: bool,
        tenant: Option<&str>,
    ) -> PyResult<Cache> {
        let mut cache = self.0.get()?.cache(namespace).or_raise()?;
        if let Some(tenant) = tenant {
            cache = cache.for_tenant(tenant).or_raise()?;
        }
        let (rank, ranks) = part;
        let cache = cache.for_rank_of(engine, rank.0, ranks.0).or_raise()?;
        let cache = if replica { cache.for_replica() } else { cache };
        Ok(Cache(Local::new(if any_ranks { cache.for_any_ranks() } else { cache })))
    }

    fn status(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.status().await.map(Json) }))
    }
}

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Cache(Local<tensorkeel_client::Cache>);

impl Cache {
    pub(crate) fn within(&self, timeout: Timeout) -> PyResult<tensorkeel_client::Cache> {
        Ok(self.0.get()?.with_timeout(timeout.0))
    }
}

#[pymethods]
impl Cache {
    #[getter]
    fn namespace(&self) -> PyResult<String> {
        Ok(self.0.get()?.namespace().to_string())
    }

    fn with_fetch_limit(&self, limit: Option<FetchLimit>) -> PyResult<Self> {
        Ok(Self(Local::new(self.0.get()?.with_fetch_limit(limit.map(Into::into)))))
    }

    fn checked_on_load(&self) -> PyResult<Self> {
        Ok(Self(Local::new(self.0.get()?.checked_on_load())))
    }

    fn by_progress(&self) -> PyResult<Self> {
        Ok(Self(Local::new(self.0.get()?.by_progress())))
    }

    fn for_request(&self, name: &str) -> PyResult<Self> {
        Ok(Self(Local::new(self.0.get()?.for_request(name).or_raise()?)))
    }

    fn traced(
        &self,
        request_id: &Bound<'_, PyString>,
        traceparent: Option<&Bound<'_, PyString>>,
    ) -> PyResult<Self> {
        let traceparent = traceparent.map(|it| it.to_string_lossy());
        Ok(Self(Local::new(self.0.get()?.traced(&request_id.to_string_lossy(), traceparent.as_deref()))))
    }

    fn open(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::new(async move { cache.open(&name).await.map(Session::new) }))
    }

    fn turn(&self, name: String, branches: bool, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        let begin =
            move |turn: tensorkeel_client::Turn| Turn::new(if branches { turn.branching() } else { turn });
        Ok(Call::new(async move { cache.turn(&name).await.map(begin) }))
    }

    fn read(&self, name: String, verify: Option<bool>, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        let cache = if verify.is_some() { cache.unverified() } else { cache };
        Ok(Call::new(async move { Pin::new(cache.read(&name).await?, verify).await }))
    }

    fn fork(
        &self,
        parent: String,
        child: String,
        blocks: Option<Count>,
        versions: Option<&Bound<'_, PyAny>>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        if blocks.is_some() && versions.is_some() {
            return Err(PyValueError::new_err("give blocks or versions, not both"));
        }
        let (cache, versions) = (self.within(timeout)?, versions.map(arguments::versions).transpose()?);
        Ok(Call::new(async move {
            match versions {
                Some(versions) => cache.fork_exact(&parent, &child, &versions).await,
                None => cache.fork(&parent, &child, blocks.map(|count| count.0)).await,
            }
            .map(Session::new)
        }))
    }

    fn put(
        &self,
        keys: &Bound<'_, PyAny>,
        buffers: &Bound<'_, PyAny>,
        after: Option<&Bound<'_, PyAny>>,
        freed_with: Option<(String, String)>,
        each_key: bool,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let after = after.map(arguments::key).transpose()?;
        let (cache, (blocks, borrowed)) = (self.within(timeout)?, arguments::new_blocks(keys, buffers)?);
        let cache = if each_key { cache.with_each_key() } else { cache };
        let put = async move {
            match freed_with {
                Some((namespace, name)) => cache.put_for(&namespace, &name, blocks).await,
                None => cache.put_after(after, blocks).await,
            }
            .map(version_bytes)
        };
        Ok(Call::new(put).borrowing(borrowed))
    }

    fn resolve(
        &self,
        keys: &Bound<'_, PyAny>,
        versions: Option<&Bound<'_, PyAny>>,
        verify: Option<bool>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let (cache, keys) = (self.within(timeout)?, arguments::keys(keys)?);
        let versions = versions.map(arguments::versions).transpose()?;
        let cache = if verify.is_some() { cache.unverified() } else { cache };
        Ok(Call::new(async move {
            let blocks = match versions {
                Some(versions) => cache.resolve_exact(keys, &versions).await,
                None => cache.resolve(keys).await,
            };
            Pin::new(blocks?, verify).await
        }))
    }

    fn stream(
        &self,
        keys: &Bound<'_, PyAny>,
        versions: Option<&Bound<'_, PyAny>>,
        timeout: Timeout,
    ) -> PyResult<Stream> {
        let (keys, versions) = (arguments::keys(keys)?, versions.map(arguments::versions).transpose()?);
        self.within(timeout)?
            .stream(keys, versions.as_deref())
            .or_raise()
            .map(|stream| Source::Resolve(Box::new(stream)))
            .map(Stream::new)
    }

    fn prefix_len(&self, keys: &Bound<'_, PyAny>, timeout: Timeout) -> PyResult<Call> {
        let (cache, keys) = (self.within(timeout)?, arguments::keys(keys)?);
        Ok(Call::new(async move { cache.prefix_len(keys).await }))
    }

    fn free(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.free(&name).await }))
    }

    fn home(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::new(async move { cache.home(&name).await.map(|home| home.to_string()) }))
    }

    fn costs(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::new(async move { cache.costs(&name).await.map(Json) }))
    }

    fn prepare(&self, name: String, on: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.prepare(&name, &on).await }))
    }

    fn move_to(&self, name: String, to: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.move_to(&name, &to).await }))
    }

    fn prefetch(&self, name: String, to: String, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.prefetch(&name, &to).await }))
    }
}

/// A report that Python receives as plain dictionaries and lists.
pub(crate) struct Json<T>(pub(crate) T);

impl<'py, T: serde::Serialize> IntoPyObject<'py> for Json<T> {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let text = serde_json::to_string(&self.0).expect("reports have only text keys");
        py.import("json")?.call_method1("loads", (text,))
    }
}
