//! What a version consists of. A manifest is a blob too, and is stored beside the shards that it lists.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use tensorkeel_stored::catalog as stored;

use super::{Blob, MAX_BLOB_BYTES, ShardName};
use crate::{Error, Result, frame};

/// The most shards in a version.
pub const MAX_SHARDS: usize = 16_384;
/// More than any encoded manifest takes.
pub const MAX_MANIFEST_BYTES: u64 = 10 << 20;
/// Starts an encoded manifest. The last byte is the format's version.
const MAGIC: &[u8] = b"TKm\x01";

/// A version's shards, in the order of their names. The same files always give the same manifest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Shard>")]
pub struct Manifest(Vec<Shard>);

/// One file of a version. Two shards may have the same contents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Unique in the version.
    pub name: ShardName,
    /// Its contents.
    pub blob: Blob,
}

impl Manifest {
    /// Sorts and checks `shards`.
    pub fn new(mut shards: Vec<Shard>) -> Result<Self> {
        shards.sort_by(|a, b| a.name.cmp(&b.name));
        let problem = if shards.is_empty() || shards.len() > MAX_SHARDS {
            format!("a version has 1 to {MAX_SHARDS} shards, not {}", shards.len())
        } else if let Some(pair) = shards.windows(2).find(|pair| pair[0].name == pair[1].name) {
            format!("two shards are called {}", pair[0].name)
        } else if let Some(shard) = shards.iter().find(|shard| shard.blob.len > MAX_BLOB_BYTES) {
            format!("shard {} exceeds {MAX_BLOB_BYTES} bytes", shard.name)
        } else {
            return Ok(Self(shards));
        };
        Err(Error::Invalid(problem))
    }

    /// Every shard.
    pub fn shards(&self) -> &[Shard] {
        &self.0
    }

    /// The place in [`Self::shards`] of the shard called `name`.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.0.binary_search_by(|shard| shard.name.as_str().cmp(name)).ok()
    }

    /// The size of all shards together.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|shard| shard.blob.len).sum()
    }

    /// The bytes whose [`Blob`] identifies the version.
    pub fn encode(&self) -> Vec<u8> {
        let shards = self.0.iter().map(|Shard { name, blob }| (name.to_string(), (*blob).into()));
        postcard::to_extend(&stored::Manifest::from_iter(shards), MAGIC.to_vec())
            .expect("a manifest is serialisable")
    }

    /// Reads what [`Self::encode`] wrote. The caller has checked `bytes` against their hash.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let body = bytes.strip_prefix(MAGIC);
        let body = body.ok_or_else(|| Error::Invalid("not a manifest of a known format".into()))?;
        let invalid = |error: &dyn Display| Error::Invalid(format!("not a manifest: {error}"));
        let shards: stored::Manifest = frame::decode(body).map_err(|error| invalid(&error))?;
        let shards =
            shards.into_iter().map(|(name, blob)| Ok(Shard { name: name.parse()?, blob: blob.into() }));
        shards.collect::<Result<_>>().and_then(Self::new).map_err(|error| invalid(&error))
    }
}

impl TryFrom<Vec<Shard>> for Manifest {
    type Error = Error;

    fn try_from(shards: Vec<Shard>) -> Result<Self> {
        Self::new(shards)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn manifest(names: &[&str]) -> Result<Manifest> {
        let shard = |name: &&str| Shard { name: name.parse().unwrap(), blob: Blob::of(name.as_bytes()) };
        Manifest::new(names.iter().map(shard).collect())
    }

    #[test]
    fn the_same_files_in_any_order_give_the_same_bytes() {
        let bytes = manifest(&["b", "a"]).unwrap().encode();
        assert_eq!(bytes, manifest(&["a", "b"]).unwrap().encode());
        assert_eq!(Manifest::decode(&bytes).unwrap().position("b"), Some(1));
        assert!((0..bytes.len()).all(|len| Manifest::decode(&bytes[..len]).is_err()));
    }

    #[test]
    fn a_version_has_shards_with_distinct_names() {
        assert!(manifest(&[]).is_err() && manifest(&["a", "a"]).is_err());
    }
}
