//! Keeps this node's disclaimers true: the records in etcd that list old versions which it does not use.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tensorkeel_catalog::{Catalog, CatalogError};
use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{ModelName, VersionName};
use tokio::sync::Mutex;

/// One for each model.
pub(super) struct Disclaimers {
    me: NodeId,
    catalog: Catalog,
    by_model: RefCell<BTreeMap<ModelName, Rc<Disclaimer>>>,
}

#[derive(Default)]
struct Disclaimer {
    /// All that etcd may list, now or once a delayed request has arrived.
    may_list: RefCell<BTreeSet<VersionName>>,
    /// What was last written with success. It is locked during each change.
    written: Mutex<BTreeSet<VersionName>>,
}

impl Disclaimers {
    pub(super) fn new(me: NodeId, catalog: Catalog) -> Self {
        Self { me, catalog, by_model: RefCell::default() }
    }

    /// Lists `versions`, unless another change is under way. They must be unused at the moment of the call.
    pub(super) async fn write(
        &self,
        name: &ModelName,
        versions: BTreeSet<VersionName>,
    ) -> Result<(), CatalogError> {
        let disclaimer = self.by_model.borrow_mut().entry(name.clone()).or_default().clone();
        let Ok(mut written) = disclaimer.written.try_lock() else { return Ok(()) };
        if *written != versions {
            written.clear();
            disclaimer.may_list.borrow_mut().extend(versions.iter().cloned());
            self.catalog.disclaim(name, self.me, &versions).await?;
            disclaimer.may_list.replace(versions.clone());
            *written = versions;
        }
        Ok(())
    }

    /// Returns once etcd cannot list `version`. It is asked only if it may.
    pub(super) async fn retract(&self, name: &ModelName, version: &VersionName) -> Result<(), CatalogError> {
        let is_listed = |it: &Rc<Disclaimer>| it.may_list.borrow().contains(version);
        let Some(disclaimer) = self.by_model.borrow().get(name).cloned().filter(is_listed) else {
            return Ok(());
        };
        let mut written = disclaimer.written.lock().await;
        if is_listed(&disclaimer) {
            written.clear();
            self.catalog.remove_disclaimer(name, self.me).await?;
            disclaimer.may_list.take();
        }
        Ok(())
    }
}
