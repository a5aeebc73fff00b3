//! A model's shards and tensors. Each view of one shares the pin and so keeps its bytes.

use bytes::Bytes;
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tensorkeel_client::{Claim, Claims, Dtype, Error, Shard};

use crate::arguments::Timeout;
use crate::call::Call;
use crate::client::Client;
use crate::dlpack::{Element, Layout};
use crate::memory::Memory;
use crate::private_shard::PrivateShard;
use crate::process::Local;

/// Locked only under the GIL, so never at the moment of a fork.
static CLAIMS: Mutex<Option<Local<Claims>>> = Mutex::new(None);

#[pymethods]
impl Client {
    fn weights(
        &self,
        model: String,
        version: String,
        shards: Option<Vec<String>>,
        wait: bool,
        upcoming: bool,
        timeout: Timeout,
    ) -> PyResult<Call> {
        let (limit, client) = (timeout.0, self.within(timeout)?);
        let claims = claims();
        Ok(Call::new(async move {
            let start = std::time::Instant::now();
            let shards: Option<Vec<&str>> =
                shards.as_ref().map(|names| names.iter().map(String::as_str).collect());
            let weights = match upcoming {
                true => client.open_upcoming_weights(&model, &version, shards.as_deref()).await?,
                false => client.open_weights(&model, &version, shards.as_deref()).await?,
            };
            let in_time = || weights.with_timeout(limit.saturating_sub(start.elapsed()));
            if wait {
                in_time().shards().await?;
            }
            let claim = claims.claim(&in_time()).await?;
            Ok::<_, Error>(Weights {
                version: weights.version().to_string(),
                digest: weights.digest().to_string(),
                stale: weights.stale(),
                names: weights.names().map(String::from).collect(),
                weights: Local::new(Mutex::new(Some(weights))),
                claim: Local::new(Mutex::new(Some(claim))),
            })
        }))
    }
}

/// What is behind `tensorkeel.Weights`.
#[pyclass(module = "tensorkeel._native", frozen)]
pub(crate) struct Weights {
    weights: Local<Mutex<Option<tensorkeel_client::Weights>>>,
    claim: Local<Mutex<Option<Claim>>>,
    #[pyo3(get)]
    version: String,
    #[pyo3(get)]
    digest: String,
    #[pyo3(get)]
    stale: bool,
    #[pyo3(get)]
    names: Vec<String>,
}

impl Weights {
    fn within(&self, timeout: Timeout) -> PyResult<tensorkeel_client::Weights> {
        let weights = self.weights.get()?.lock().as_ref().map(|weights| weights.with_timeout(timeout.0));
        weights.ok_or_else(|| PyValueError::new_err("these weights have been released"))
    }
}

#[pymethods]
impl Weights {
    fn shard(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let weights = self.within(timeout)?;
        Ok(Call::new(
            async move { Ok::<_, Error>(Memory::new(Bytes::from_owner(weights.shard(&name).await?))) },
        ))
    }

    fn private_shard(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let weights = self.within(timeout)?;
        Ok(Call::new(async move { weights.shard(&name).await?.map_privately().map(PrivateShard::new) }))
    }

    /// Gives the tensor's memory, its dtype's name and its shape.
    fn tensor(&self, name: String, timeout: Timeout) -> PyResult<Call> {
        let weights = self.within(timeout)?;
        Ok(Call::new(async move {
            let tensor = weights.tensor(&name).await?;
            let (dtype, shape) = (tensor.dtype(), tensor.shape().to_vec());
            let layout = layout(dtype, shape.clone());
            Ok::<_, Error>((Memory::with_layout(Bytes::from_owner(tensor), layout), dtype.to_string(), shape))
        }))
    }

    fn tensor_names(&self, timeout: Timeout) -> PyResult<Call> {
        let weights = self.within(timeout)?;
        Ok(Call::new(async move { weights.tensor_names().await }))
    }

    fn wait(&self, verify: bool, timeout: Timeout) -> PyResult<Call> {
        let weights = self.within(timeout)?;
        Ok(Call::done(async move {
            let shards = weights.shards().await?;
            if !verify {
                return Ok(());
            }
            let hashing = tokio::task::spawn_blocking(move || shards.iter().try_for_each(Shard::verify));
            hashing.await.expect("hashing does not panic")
        }))
    }

    fn release(&self, has_failed: bool) {
        let claim = self.claim.here().and_then(|claim| claim.lock().take());
        claim.filter(|_| has_failed).into_iter().for_each(Claim::withdraw);
        drop(self.weights.here().map(|weights| weights.lock().take()));
    }
}

/// This process's claims. An engine copies its weights, and goes on serving them without any client.
fn claims() -> Claims {
    let mut current = CLAIMS.lock();
    let claims = current.as_ref().and_then(Local::here).cloned().unwrap_or_default();
    *current = Some(Local::new(claims.clone()));
    claims
}

/// What DLPack is told of a tensor, unless its elements cannot be grouped into bytes.
fn layout(dtype: Dtype, mut shape: Vec<usize>) -> Option<Layout> {
    let code = match dtype {
        Dtype::I8 | Dtype::I16 | Dtype::I32 | Dtype::I64 => 0,
        Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64 => 1,
        Dtype::F16 | Dtype::F32 | Dtype::F64 => 2,
        Dtype::BF16 => 4,
        Dtype::C64 => 5,
        Dtype::BOOL => 6,
        Dtype::F8_E4M3 => 10,
        Dtype::F8_E4M3FNUZ => 11,
        Dtype::F8_E5M2 => 12,
        Dtype::F8_E5M2FNUZ => 13,
        Dtype::F8_E8M0 => 14,
        Dtype::F4 => 17,
        _ => return None,
    };
    // safetensors counts single 4-bit floats, and PyTorch knows them only as pairs along the last dimension.
    let lanes = if dtype == Dtype::F4 { 2 } else { 1 };
    if lanes == 2 {
        *shape.last_mut().filter(|len| len.is_multiple_of(2))? /= 2;
    }
    Some(Layout { element: Element { code, bits: dtype.bitsize() as u8, lanes }, shape })
}
