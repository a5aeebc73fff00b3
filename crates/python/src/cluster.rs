//! A local cluster and its faults.

use std::path::PathBuf;
use std::sync::Arc;

use bytesize::ByteSize;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tensorkeel_cluster::{ClusterError, ClusterOptions, LocalCluster, Members};

use crate::arguments::{Count, Timeout};
use crate::call::Call;
use crate::errors::{OrRaise, Raise, raised};
use crate::process::Local;

/// The keyword arguments of `tensorkeel.LocalCluster`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub(crate) struct Options {
    hosts: Count,
    memory: String,
    disk: String,
    disk_rate: Option<String>,
    write_budget: Option<String>,
    link_rate: Option<String>,
    metadata_members: Count,
    lease: Option<Timeout>,
    secure: bool,
    http: Option<String>,
    node_args: Vec<String>,
    binary: Option<PathBuf>,
    dir: Option<PathBuf>,
    timeout: Option<Timeout>,
}

#[pyfunction]
pub(crate) fn start_cluster(options: Options) -> PyResult<Call> {
    let bytes =
        |text: String| text.parse::<ByteSize>().map(|size| size.as_u64()).map_err(PyValueError::new_err);
    let rate = |text: String| {
        tensorkeel_core::parse_rate(&text).map_err(|error| PyValueError::new_err(error.to_string()))
    };
    let start = LocalCluster::start(ClusterOptions {
        hosts: options.hosts.0 as usize,
        memory_bytes: bytes(options.memory)?,
        disk_bytes: bytes(options.disk)?,
        disk_bytes_per_s: options.disk_rate.map(rate).transpose()?,
        write_budget_bytes_per_s: options.write_budget.map(rate).transpose()?,
        link_bytes_per_s: options.link_rate.map(rate).transpose()?,
        metadata_members: options.metadata_members.0 as usize,
        lease: options.lease.map(|lease| lease.0),
        secure: options.secure,
        http: options.http,
        node_args: options.node_args,
        binary: options.binary,
        dir: options.dir,
        timeout: or_default(options.timeout),
        ..ClusterOptions::default()
    });
    Ok(Call::new(async { start.await.map(|cluster| Cluster(Local::new(Arc::new(cluster)))) }))
}

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Cluster(Local<Arc<LocalCluster>>);

impl Cluster {
    /// A call that gives up on `action` after `timeout`.
    fn call<T, F>(
        &self,
        timeout: Option<Timeout>,
        action: impl FnOnce(Arc<LocalCluster>) -> F,
    ) -> PyResult<Call>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, ClusterError>> + Send + 'static,
    {
        let (action, timeout) = (action(self.0.get()?.clone()), or_default(timeout));
        let late = move |_| tensorkeel_core::Error::Unavailable(format!("timed out after {timeout:?}"));
        Ok(Call::new(async move { tokio::time::timeout(timeout, action).await.map_err(late)? }))
    }
}

#[pymethods]
impl Cluster {
    fn hosts(&self) -> PyResult<usize> {
        Ok(self.0.get()?.hosts())
    }

    fn dir(&self) -> PyResult<PathBuf> {
        Ok(self.0.get()?.dir().to_owned())
    }

    fn socket(&self, host: Count) -> PyResult<PathBuf> {
        self.0.get()?.socket(host.index()).or_raise()
    }

    fn data_dir(&self, host: Count) -> PyResult<PathBuf> {
        self.0.get()?.data_dir(host.index()).or_raise()
    }

    fn pid(&self, host: Count) -> PyResult<u32> {
        self.0.get()?.pid(host.index()).or_raise()
    }

    fn log(&self, host: Count) -> PyResult<String> {
        self.0.get()?.log(host.index()).or_raise()
    }

    fn endpoints(&self) -> PyResult<Vec<String>> {
        Ok(self.0.get()?.metadata().endpoints())
    }

    fn close(&self, py: Python<'_>) {
        if let Some(cluster) = self.0.here() {
            py.detach(|| cluster.close());
        }
    }

    fn stop(&self, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async |cluster| cluster.stop().await)
    }

    fn start(&self, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async |cluster| cluster.start_again().await)
    }

    fn owner_of(&self, namespace: String, session: String, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.owner_of(&namespace, &session).await)
    }

    fn wait_ready(&self, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async |cluster| cluster.wait_ready().await)
    }

    fn add_host(&self, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async |cluster| cluster.add_host().await)
    }

    fn kill(&self, host: Count, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.kill(host.index()).await)
    }

    fn restart(&self, host: Count, wipe: bool, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.restart(host.index(), wipe).await)
    }

    fn pause(&self, host: Count, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.pause(host.index()))
    }

    fn resume(&self, host: Count, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.resume(host.index()).await)
    }

    fn isolate(&self, host: Count, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.isolate(host.index()).await)
    }

    fn partition(&self, sides: Vec<Vec<Count>>, one_way: bool, timeout: Option<Timeout>) -> PyResult<Call> {
        let sides: Vec<Vec<_>> =
            sides.into_iter().map(|side| side.into_iter().map(Count::index).collect()).collect();
        self.call(timeout, async move |cluster| cluster.partition(&sides, one_way).await)
    }

    fn heal(&self, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async |cluster| cluster.heal().await)
    }

    fn pause_metadata(&self, member: Option<Count>, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.metadata().pause(members(member)))
    }

    fn resume_metadata(&self, member: Option<Count>, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.metadata().resume(members(member)))
    }

    fn kill_metadata(&self, member: Option<Count>, timeout: Option<Timeout>) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.metadata().kill(members(member)).await)
    }

    fn restart_metadata(
        &self,
        member: Option<Count>,
        wipe: bool,
        timeout: Option<Timeout>,
    ) -> PyResult<Call> {
        self.call(timeout, async move |cluster| cluster.metadata().restart(members(member), wipe).await)
    }
}

impl Raise for ClusterError {
    fn raise(self) -> PyErr {
        match self {
            Self::Invalid(text) => PyValueError::new_err(text),
            Self::Node(error) => error.raise(),
            other => raised::Error::new_err(other.to_string()),
        }
    }
}

fn members(member: Option<Count>) -> Members {
    member.map_or(Members::All, |member| Members::One(member.index()))
}

/// Starting processes may take longer than a client's default allows.
fn or_default(timeout: Option<Timeout>) -> std::time::Duration {
    timeout.map_or_else(|| ClusterOptions::default().timeout, |timeout| timeout.0)
}
