//! The operators' rules for the whole cluster, as this node last saw them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tensorkeel_catalog::Catalog;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Error, Namespace, Result, Tenant, TenantRules};
use tokio::sync::watch;

use super::migration::MEMORY;
use crate::directory::Directory;
use crate::store::Store;

/// Follows the rules, and changes them. Reading them asks nobody.
pub(crate) struct Rulebook {
    catalog: Catalog,
    directory: Rc<Directory>,
    store: Rc<Store>,
    /// This node's part of the tenants' quotas, in memory and on the drives.
    shares: RefCell<[BTreeMap<Namespace, u64>; 2]>,
    /// `None` until the metadata store's watch has first answered.
    rules: watch::Sender<Option<Rules>>,
}

impl Rulebook {
    pub(crate) fn new(catalog: Catalog, directory: Rc<Directory>, store: Rc<Store>) -> Self {
        Self { catalog, directory, store, shares: RefCell::default(), rules: watch::Sender::new(None) }
    }

    /// The watch has news. Without a record, its first answer means that there are no rules.
    pub(crate) fn update(&self, rules: Option<Rules>) {
        let known = self.rules.borrow().as_ref().map(|rules| rules.version);
        if known < Some(rules.as_ref().map_or(0, |rules| rules.version)) {
            let rules = rules.unwrap_or_default();
            let erased =
                rules.tenants.iter().filter(|(tenant, it)| it.erasures != self.of_tenant(tenant).erasures);
            let erased = Vec::from_iter(erased.map(|(tenant, _)| tenant.clone()));
            self.directory.drive(|machine, _| {
                machine.note_rules(rules.version, &erased);
                // A node that starts has no copy.
                erased.iter().filter(|_| known.is_none()).for_each(|tenant| machine.note_followed(tenant));
            });
            self.store.set_quotas(&rules.quotas, self.shares.borrow().clone());
            self.rules.send_replace(Some(rules));
            self.store.memory().allow_migration(self.allows(MEMORY));
        }
    }

    pub(crate) fn set_shares(&self, shares: [BTreeMap<Namespace, u64>; 2]) {
        // Loans end while a share stays the same, so each round trims.
        if self.shares.replace(shares.clone()) != shares || !shares[0].is_empty() {
            self.store.set_quotas(&self.current().quotas, shares);
        }
    }

    pub(crate) fn current(&self) -> Rules {
        self.rules.borrow().clone().unwrap_or_default()
    }

    /// Looks at them without a copy.
    pub(crate) fn with<T>(&self, look: impl FnOnce(&Rules) -> T) -> T {
        look(self.rules.borrow().as_ref().unwrap_or(&Rules::default()))
    }

    pub(crate) fn of_tenant(&self, tenant: &Tenant) -> TenantRules {
        self.rules.borrow().as_ref().and_then(|rules| rules.tenants.get(tenant).copied()).unwrap_or_default()
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<Rules>> {
        self.rules.subscribe()
    }

    pub(crate) fn allows(&self, policy: &str) -> bool {
        allows(&self.rules.borrow(), policy)
    }

    /// Waits until `policy` is known to be on.
    pub(crate) async fn until_allowed(&self, policy: &str) {
        drop(self.rules.subscribe().wait_for(|rules| allows(rules, policy)).await);
    }

    /// Records a change, which must be safe to repeat. It holds here at once, and elsewhere within moments.
    pub(crate) async fn change(&self, change: impl Fn(&mut Rules)) -> Result<Rules> {
        let rules =
            self.catalog.change_rules(change).await.map_err(|error| Error::Unconfirmed(error.to_string()))?;
        self.update(Some(rules.clone()));
        Ok(rules)
    }

    /// As [`Self::change`], for one tenant's rules.
    pub(crate) async fn change_tenant(
        &self,
        tenant: &Tenant,
        change: impl Fn(&mut TenantRules),
    ) -> Result<Rules> {
        self.change(|rules| {
            change(rules.tenants.entry(tenant.clone()).or_default());
            rules.tenants.retain(|_, rules| *rules != TenantRules::default());
        })
        .await
    }
}

fn allows(rules: &Option<Rules>, policy: &str) -> bool {
    rules.as_ref().is_some_and(|rules| rules.disabled.iter().all(|name| name.as_str() != policy))
}
