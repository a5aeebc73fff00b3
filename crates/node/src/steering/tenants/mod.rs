//! One node's part in keeping tenants: what they hold here, and letting go of one that is erased.

mod erasure;
mod quotas;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::TenantInfo;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Name, Result, Tenant};
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::Rulebook;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::sessions::Sessions;
use crate::store::Store;

const AT_ONCE: usize = 256;

/// Both ends of the questions about tenants.
pub(crate) struct Tenants {
    pub(super) calls: Rc<Calls<Question, Vec<TenantInfo>>>,
    pub(super) directory: Rc<Directory>,
    pub(super) sessions: Rc<Sessions>,
    pub(super) store: Rc<Store>,
    pub(super) rules: Rc<Rulebook>,
    /// How many calls are under way here that may make a record, for each tenant that has any.
    pub(super) writes: RefCell<BTreeMap<Tenant, usize>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// What tenants hold on this node.
    Held,
    /// Adopt these rules, and if the tenant is being erased, answer once its writes have ended.
    Adopt(Tenant, Rules),
    /// Its records have been freed. Answer once nothing of it is left.
    Purge(Tenant),
}

impl Tenants {
    pub(super) fn start(self) -> Rc<Self> {
        let this = Rc::new(self);
        let tenants = this.clone();
        this.calls.serve(move |question, deadline| tenants.clone().answer(question, deadline));
        spawn_local(this.clone().follow_erasures());
        this
    }

    /// Every tenant that holds anything on the members that answer, or has rules.
    pub(super) async fn list(&self, deadline: Instant) -> Result<Vec<TenantInfo>> {
        let mut all = BTreeMap::new();
        for (tenant, rules) in self.rules.current().tenants {
            entry(&mut all, tenant).rules = rules;
        }
        let answers = self.ask_all(Question::Held, deadline).await;
        for held in answers.into_iter().filter_map(|(_, answer)| answer?.ok()).flatten() {
            let total = entry(&mut all, held.tenant);
            total.memory_bytes += held.memory_bytes;
            total.disk_bytes += held.disk_bytes;
        }
        Ok(all.into_values().collect())
    }

    async fn answer(self: Rc<Self>, question: Question, deadline: Instant) -> Result<Vec<TenantInfo>> {
        match question {
            Question::Held => return Ok(self.held().into_values().collect()),
            Question::Adopt(tenant, rules) => self.adopt(&tenant, rules, deadline).await?,
            Question::Purge(tenant) => self.purge(&tenant, deadline).await?,
        }
        Ok(Vec::new())
    }

    fn held(&self) -> BTreeMap<Tenant, TenantInfo> {
        let mut all = BTreeMap::new();
        let by_tenant = |(namespace, bytes)| Some((Tenant::of(&namespace)?, bytes));
        for (tenant, bytes) in self.store.memory().arena().namespaces().into_iter().filter_map(by_tenant) {
            entry(&mut all, tenant).memory_bytes += bytes;
        }
        for (tenant, bytes) in self.store.disks().namespaces().into_iter().filter_map(by_tenant) {
            entry(&mut all, tenant).disk_bytes += bytes;
        }
        all
    }

    /// Each member's name, with its answer if it gives one.
    async fn ask_all(
        &self,
        question: Question,
        deadline: Instant,
    ) -> Vec<(Name, Option<Result<Vec<TenantInfo>>>)> {
        let members =
            Vec::from_iter(self.directory.machine().topology().members().map(|it| (it.name.clone(), it.id)));
        let ask = async |(name, node)| (name, self.calls.call(node, question.clone(), deadline).await);
        stream::iter(members).map(ask).buffer_unordered(AT_ONCE).collect().await
    }
}

fn entry(all: &mut BTreeMap<Tenant, TenantInfo>, tenant: Tenant) -> &mut TenantInfo {
    all.entry(tenant.clone()).or_insert_with(|| TenantInfo::new(tenant))
}
