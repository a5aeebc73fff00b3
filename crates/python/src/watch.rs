//! Following what the node holds.

use pyo3::prelude::*;
use tensorkeel_client::Tier;

use crate::arguments::Timeout;
use crate::call::Call;
use crate::client::Cache;
use crate::process::Local;

#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Watch(Local<tensorkeel_client::Watch>);

#[pymethods]
impl Cache {
    fn watch(&self) -> PyResult<Watch> {
        Ok(Watch(Local::new(self.within(Timeout(tensorkeel_client::DEFAULT_TIMEOUT))?.watch())))
    }
}

#[pymethods]
impl Watch {
    #[getter]
    fn is_down(&self) -> PyResult<bool> {
        Ok(self.0.get()?.is_down())
    }

    fn changes(&self, timeout: Timeout) -> PyResult<Call> {
        let watch = self.0.get()?.with_timeout(timeout.0);
        Ok(Call::taking(async move {
            let (keys, tiers): (Vec<_>, Vec<_>) = watch.changes().await.into_iter().unzip();
            let changes = keys.iter().zip(tiers).map(|(key, tier)| (key.as_bytes().to_vec(), tier.map(name)));
            (Vec::from_iter(changes), move || watch.repeat(keys))
        }))
    }
}

fn name(tier: Tier) -> &'static str {
    match tier {
        Tier::Home => "home",
        Tier::Spare => "spare",
        Tier::Disk => "disk",
    }
}
