//! Tenants. Each has namespaces of its own, which begin with its name.
//!
//! A namespace enters every version, key, record and label. So tenants share no block, and every tier knows whose a block is.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Namespace, Result};

const PREFIX: &str = "~tenant/";
const MAX_TENANT_BYTES: usize = 64;

/// A name of 1 to 64 ASCII letters, digits, dots, hyphens and underscores.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Tenant(Namespace);

/// What operators have laid down for one tenant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRules {
    /// What it may have in the memory of all nodes together.
    pub memory_quota_bytes: Option<u64>,
    /// The same for their drives, parity included.
    pub disk_quota_bytes: Option<u64>,
    /// What it has not used for this long is freed.
    pub retention: Option<Duration>,
    /// How many erasures have begun.
    pub erasures: u64,
    /// The last has not ended, and the tenant's calls are refused.
    pub is_erasing: bool,
}

/// What a tenant has held, times the hours for which it has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteHours {
    /// In memory, spare copies included.
    pub memory: u64,
    /// On the drives, parity included.
    pub disk: u64,
}

impl std::ops::AddAssign for ByteHours {
    fn add_assign(&mut self, more: Self) {
        *self = Self {
            memory: self.memory.saturating_add(more.memory),
            disk: self.disk.saturating_add(more.disk),
        };
    }
}

impl Tenant {
    /// Checks `name`.
    pub fn new(name: &str) -> Result<Self> {
        if !is_name(name) {
            return Err(Error::Invalid(format!(
                "a tenant's name has 1 to {MAX_TENANT_BYTES} ASCII letters, digits, dots, hyphens and underscores"
            )));
        }
        Namespace::new(&format!("{PREFIX}{name}/")).map(Self)
    }

    /// Whose `namespace` is.
    pub fn of(namespace: &Namespace) -> Option<Self> {
        Self::new(namespace.tenant()?).ok()
    }

    /// The name.
    pub fn as_str(&self) -> &str {
        self.0.tenant().expect("it was checked")
    }

    /// The namespace that [contains](Namespace::contains) all of the tenant's.
    pub fn root(&self) -> &Namespace {
        &self.0
    }

    /// The tenant's own form of `namespace`.
    pub fn namespace(&self, namespace: &Namespace) -> Result<Namespace> {
        match namespace.tenant() {
            None => Namespace::new(&format!("{}{namespace}", self.0)),
            Some(_) => Err(Error::Invalid(format!("{namespace} has a tenant already"))),
        }
    }
}

impl Namespace {
    /// The name of its tenant, if it has one.
    pub fn tenant(&self) -> Option<&str> {
        self.split().map(|(tenant, _)| tenant)
    }

    /// The text that all tenants of a model have in common.
    pub fn without_tenant(&self) -> &str {
        self.split().map_or(self.0.as_str(), |(_, rest)| rest)
    }

    /// Whether it is `other`, or the [root](Tenant::root) of that one's tenant.
    pub fn contains(&self, other: &Self) -> bool {
        let text = self.0.as_str();
        self == other
            || text.ends_with('/') && other.0.as_str().starts_with(text) && self.without_tenant().is_empty()
    }

    /// Whether it [contains](Self::contains) `other`, or that is some tenant's form of it. Drops and leaves go so far.
    pub fn covers(&self, other: &Self) -> bool {
        self.contains(other) || self.tenant().is_none() && self.0.as_str() == other.without_tenant()
    }

    /// What a caller in this namespace means by `other`: its own tenant's form, unless that names a tenant.
    pub fn sibling(&self, other: Self) -> Result<Self> {
        match Tenant::of(self) {
            Some(tenant) if other.tenant().is_none() => tenant.namespace(&other),
            _ => Ok(other),
        }
    }

    /// The namespace against whose quota it counts: its tenant's root, or else itself.
    #[must_use]
    pub fn quota_scope(&self) -> Self {
        Tenant::of(self).map_or_else(|| self.clone(), |tenant| tenant.0)
    }

    /// Those against whose quotas it counts: its [scope](Self::quota_scope), and the plain form of a tenant's namespace.
    pub fn quota_scopes(&self) -> impl Iterator<Item = Self> {
        std::iter::once(self.quota_scope()).chain(self.split().and_then(|(_, plain)| Self::new(plain).ok()))
    }

    fn split(&self) -> Option<(&str, &str)> {
        self.0.as_str().strip_prefix(PREFIX)?.split_once('/').filter(|(tenant, _)| is_name(tenant))
    }
}

impl TryFrom<String> for Tenant {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        Self::new(&name)
    }
}

impl From<Tenant> for String {
    fn from(tenant: Tenant) -> Self {
        tenant.as_str().into()
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

fn is_name(text: &str) -> bool {
    (1..=MAX_TENANT_BYTES).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_contains_only_the_namespaces_of_its_tenant() {
        let of = |tenant, text| Tenant::new(tenant).unwrap().namespace(&Namespace::new(text).unwrap());
        let (acme, own) = (Tenant::new("acme").unwrap(), of("acme", "m/tp0").unwrap());

        assert_eq!((own.tenant(), own.without_tenant()), (Some("acme"), "m/tp0"));
        assert!(acme.root().contains(&own) && !acme.root().contains(&of("acme2", "m/tp0").unwrap()));
        assert!(!of("acme", "m/").unwrap().contains(&own));
        assert!(of("other", "~tenant/acme/m").is_err());
        assert!(["", "a/b", "a b", "é", &"a".repeat(65)].iter().all(|name| Tenant::new(name).is_err()));
    }
}
