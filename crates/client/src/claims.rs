//! The versions that a process serves from copies of its own. It would need them for a restart, so prunes spare them.
//!
//! A claim keeps the [`VersionLock`] of the weights that were copied, and nothing else of them or of their connection.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tensorkeel_core::weights::ModelName;
use tensorkeel_memory::VersionLock;

use crate::{Result, Weights};

/// Keeps prunes from the version of each model that was loaded last, until this and its clones are dropped.
#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<Claimed>>);

/// A version that is being loaded. Once this is dropped, it takes the place of the one that was loaded before.
pub struct Claim {
    claims: Claims,
    number: u64,
    loading: Option<(Key, Arc<VersionLock>)>,
}

#[derive(Default)]
struct Claimed {
    last_number: u64,
    loaded: BTreeMap<Key, (u64, Arc<VersionLock>)>,
}

/// A node's socket, and a model.
type Key = (PathBuf, ModelName);

impl Claims {
    /// Claims the version of `weights`, with effect at once.
    pub async fn claim(&self, weights: &Weights) -> Result<Claim> {
        let mut claimed = self.0.lock();
        claimed.last_number += 1;
        let loading = Some(((weights.socket().into(), weights.model().clone()), weights.lock().clone()));
        Ok(Claim { claims: self.clone(), number: claimed.last_number, loading })
    }
}

impl Claim {
    /// The load has failed, so the version that was loaded before keeps its place.
    pub fn withdraw(mut self) {
        self.loading = None;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let loaded = &mut self.claims.0.lock().loaded;
        // An engine may release its former version only after the next.
        if let Some((key, lock)) = self.loading.take()
            && loaded.get(&key).is_none_or(|(number, _)| *number < self.number)
        {
            loaded.insert(key, (self.number, lock));
        }
    }
}
