//! Operators' calls: listings, retention, quotas, drains and policies.

use std::time::Duration;

use pyo3::exceptions::{PyOverflowError, PyValueError};
use pyo3::prelude::*;
use serde::Serialize;
use tensorkeel_client::{Remains, Retention};

use crate::arguments::Timeout;
use crate::call::Call;
use crate::client::{Cache, Client, Json};

#[derive(Serialize)]
struct Progress {
    drained: bool,
    #[serde(flatten)]
    remains: Remains,
}

#[pymethods]
impl Client {
    fn sessions(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.sessions().await.map(Json) }))
    }

    fn namespaces(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.namespaces().await.map(Json) }))
    }

    fn tenants(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.tenants().await.map(Json) }))
    }

    fn set_draining(&self, node: String, draining: bool, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::done(async move { client.set_draining(&node, draining).await }))
    }

    fn remains(&self, node: String, timeout: Timeout) -> PyResult<Call> {
        let (client, progress) = (self.within(timeout)?, |remains: Remains| {
            Json(Progress { drained: remains.is_drained(), remains })
        });
        Ok(Call::new(async move { client.remains(&node).await.map(progress) }))
    }

    fn policies(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.policies().await.map(Json) }))
    }

    fn switch_policy(&self, policy: String, enabled: bool, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::done(async move { client.switch_policy(&policy, enabled).await.map(drop) }))
    }

    fn observe(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.observe().await.map(Json) }))
    }

    fn propose(&self, policy: String, proposals: &str, timeout: Timeout) -> PyResult<Call> {
        let proposals = serde_json::from_str(proposals);
        let proposals =
            proposals.map_err(|error| PyValueError::new_err(format!("a bad proposal: {error}")))?;
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.propose(&policy, proposals).await.map(Json) }))
    }

    fn decisions(&self, timeout: Timeout) -> PyResult<Call> {
        let client = self.within(timeout)?;
        Ok(Call::new(async move { client.decisions().await.map(Json) }))
    }
}

#[pymethods]
impl Cache {
    fn sessions(&self, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::new(async move { cache.sessions().await.map(Json) }))
    }

    fn retain(&self, name: String, pinned: bool, idle: Option<f64>, timeout: Timeout) -> PyResult<Call> {
        let retention = match idle.map(Duration::try_from_secs_f64) {
            Some(Ok(idle)) => Retention::WhileUsed(idle),
            Some(Err(error)) => return Err(PyValueError::new_err(format!("a bad lifetime: {error}"))),
            None if pinned => Retention::Pinned,
            None => Retention::Evictable,
        };
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.retain(&name, retention).await }))
    }

    fn set_quota(&self, bytes: Option<Bound<'_, PyAny>>, timeout: Timeout) -> PyResult<Call> {
        let in_range = |bytes: Bound<'_, PyAny>| match bytes.extract::<i64>() {
            Ok(bytes) => u64::try_from(bytes).map_err(|_| PyValueError::new_err("a quota is negative")),
            Err(error) if error.is_instance_of::<PyOverflowError>(bytes.py()) => {
                Err(PyValueError::new_err(format!("a quota must be from 0 to {}, not {bytes}", i64::MAX)))
            }
            Err(error) => Err(error),
        };
        let bytes = bytes.map(in_range).transpose()?;
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.set_quota(bytes).await }))
    }

    fn describe(
        &self,
        model: String,
        settings: std::collections::BTreeMap<String, String>,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.describe(&model, settings).await }))
    }

    fn leave(&self, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::done(async move { cache.leave().await }))
    }

    fn drop(&self, timeout: Timeout) -> PyResult<Call> {
        let cache = self.within(timeout)?;
        Ok(Call::new(async move { cache.drop_all().await }))
    }
}
