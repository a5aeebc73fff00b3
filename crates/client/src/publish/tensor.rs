//! Tensors by name. Each is a safetensors shard of its own, so a version does not depend on which writer had which.

use bytes::Bytes;
use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo};
use tensorkeel_core::weights::ShardName;
use tensorkeel_core::{Error, Result};

/// The data begins at a multiple of this within its shard.
const ALIGNMENT: usize = 64;

/// A tensor to publish.
#[derive(Debug, Clone)]
pub struct NewTensor {
    /// Its name, without slashes.
    pub name: String,
    /// The type of its elements.
    pub dtype: Dtype,
    /// Its size in each dimension.
    pub shape: Vec<usize>,
    /// Little-endian and in row-major order.
    pub data: Bytes,
}

impl NewTensor {
    pub(super) fn shard_name(&self) -> Result<ShardName> {
        // Engines look for shards in no subfolder, and safetensors keeps the other name for itself.
        if self.name.contains('/') || self.name == "__metadata__" {
            return Err(Error::Invalid(format!("a tensor cannot be called {:?}", self.name)));
        }
        format!("tensor-{}.safetensors", self.name).parse()
    }

    /// What comes before the data. A version's digest depends on it, so it must never change.
    pub(super) fn header(&self) -> Result<Bytes> {
        let info =
            TensorInfo { dtype: self.dtype, shape: self.shape.clone(), data_offsets: (0, self.data.len()) };
        let metadata = Metadata::new(None, vec![(self.name.clone(), info)]);
        let metadata =
            metadata.map_err(|error| Error::Invalid(format!("the tensor {}: {error}", self.name)))?;
        let mut json = serde_json::to_vec(&metadata).expect("it is plain data");
        json.resize((size_of::<u64>() + json.len()).next_multiple_of(ALIGNMENT) - size_of::<u64>(), b' ');
        Ok([&(json.len() as u64).to_le_bytes(), &json[..]].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_keeps_its_bytes_and_must_fit_its_data() {
        let tensor = NewTensor { name: "w".into(), dtype: Dtype::BF16, shape: vec![2], data: "abcd".into() };
        let json = r#"{"w":{"dtype":"BF16","shape":[2],"data_offsets":[0,4]}}"#;

        assert_eq!(tensor.header().unwrap(), format!("8\0\0\0\0\0\0\0{json:56}"));
        assert!(NewTensor { shape: vec![3], ..tensor }.header().is_err());
    }
}
