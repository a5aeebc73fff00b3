//! What this node's engines have said that their namespaces stand for.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::inspect::Description;
use tensorkeel_core::{Error, Name, Namespace, Result};
use tokio::time::Instant;

/// The oldest is dropped at this many.
const MAX_NAMESPACES: usize = 256;
const MAX_SETTINGS: usize = 512;
const MAX_BYTES: usize = 32 << 10;
/// After this long, its engine is taken to have gone. The model's name stays, for the hits that it had.
const IN_USE_FOR: Duration = Duration::from_secs(60);

/// By the namespace without its tenant.
#[derive(Default)]
pub(super) struct Descriptions(RefCell<BTreeMap<String, (Instant, Description)>>);

impl Descriptions {
    pub(super) fn insert(&self, namespace: &Namespace, description: Description) -> Result<()> {
        let sizes = description.settings.iter().map(|(name, value)| name.len() + value.len());
        if sizes.len() > MAX_SETTINGS || sizes.sum::<usize>() > MAX_BYTES {
            return Err(Error::Invalid(format!(
                "give at most {MAX_SETTINGS} settings, of {MAX_BYTES} bytes together"
            )));
        }
        let mut all = self.0.borrow_mut();
        all.insert(namespace.without_tenant().into(), (Instant::now(), description));
        if all.len() > MAX_NAMESPACES {
            let oldest = all.iter().min_by_key(|(_, (at, _))| *at).map(|(name, _)| name.clone());
            oldest.and_then(|name| all.remove(&name));
        }
        Ok(())
    }

    pub(super) fn model_of(&self, namespace: &Namespace) -> Option<Name> {
        self.0.borrow().get(namespace.without_tenant()).map(|(_, it)| it.model.clone())
    }

    pub(super) fn in_use(&self) -> BTreeMap<String, Description> {
        let all = self.0.borrow();
        let fresh = all.iter().filter(|(_, (at, _))| at.elapsed() < IN_USE_FOR);
        fresh.map(|(name, (_, it))| (name.clone(), it.clone())).collect()
    }
}
