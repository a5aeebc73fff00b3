//! Tenants: their caches, and what operators do with them.

use std::time::Duration;

use tensorkeel_core::engine::{
    Erasure, OperatorRequest, OperatorResponse, Part, Request, Response, TenantInfo,
};
use tensorkeel_core::{Error, Result, Tenant};

use crate::connection::{Effect, answered};
use crate::{Cache, Client};

impl Client {
    /// Every tenant that has held anything or has rules. It asks every node, and etcd.
    pub async fn tenants(&self) -> Result<Vec<TenantInfo>> {
        let response = self.call(Request::Operator(OperatorRequest::Tenants), Effect::Reads).await?;
        answered!(response, Response::Operator(OperatorResponse::Tenants(tenants)) => tenants)
    }

    /// Replaces a tenant's quotas, which hold for all nodes together. At one, it evicts its own blocks.
    pub async fn set_tenant_quotas(
        &self,
        tenant: &str,
        memory_bytes: Option<u64>,
        disk_bytes: Option<u64>,
    ) -> Result<()> {
        self.operate(OperatorRequest::TenantQuotas(Tenant::new(tenant)?, memory_bytes, disk_bytes)).await
    }

    /// Has what a tenant has not used for so many whole seconds freed, pinned or not, or no longer.
    pub async fn set_tenant_retention(&self, tenant: &str, time: Option<Duration>) -> Result<()> {
        self.operate(OperatorRequest::TenantRetention(Tenant::new(tenant)?, time)).await
    }

    /// Removes all that a tenant has, pinned or not, from memory and drives. Its calls are `Unavailable` meanwhile.
    ///
    /// After `Unconfirmed` they may stay so, until this is repeated.
    pub async fn erase_tenant(&self, tenant: &str) -> Result<Erasure> {
        let request = Request::Operator(OperatorRequest::Erase(Tenant::new(tenant)?));
        let response = self.call(request, Effect::Writes).await?;
        answered!(response, Response::Operator(OperatorResponse::Erased(erasure)) => erasure)
    }
}

impl Cache {
    /// The same cache for one tenant. It shares no session and no block with another, or with calls that name none.
    ///
    /// Call it before [`Self::for_rank_of`].
    pub fn for_tenant(&self, tenant: &str) -> Result<Self> {
        if self.client.part != Part::WHOLE {
            return Err(Error::Invalid("name the tenant before the rank".into()));
        }
        Ok(Self::new(self.client.clone(), Tenant::new(tenant)?.namespace(self.namespace())?))
    }
}
