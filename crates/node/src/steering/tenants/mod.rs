//! One node's part in keeping tenants: what they hold here, and letting go of one that is erased.

mod erasure;
mod quotas;
mod usage;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::TenantInfo;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{ByteHours, Name, Result, Tenant};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::Rulebook;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::sessions::Sessions;
use crate::store::Store;

const AT_ONCE: usize = 256;
/// A listing goes on without the byte-hours after this long.
const ETCD_TIMEOUT: Duration = Duration::from_secs(3);

/// Both ends of the questions about tenants.
pub(crate) struct Tenants {
    pub(super) calls: Rc<Calls<Question, Answer>>,
    pub(super) catalog: Catalog,
    pub(super) directory: Rc<Directory>,
    pub(super) sessions: Rc<Sessions>,
    pub(super) store: Rc<Store>,
    pub(super) rules: Rc<Rulebook>,
    /// How many calls are under way here that may make a record, for each tenant that has any.
    pub(super) writes: RefCell<BTreeMap<Tenant, usize>>,
    /// What nodes have reported to this one, and etcd does not have yet.
    pub(super) unwritten: RefCell<BTreeMap<Tenant, ByteHours>>,
    /// Of two writes of those at once, one would be lost.
    pub(super) writing: tokio::sync::Mutex<()>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// What tenants hold on this node.
    Held,
    /// Answer once etcd has the byte-hours that were counted here.
    Write,
    /// Adopt these rules, and if the tenant is being erased, answer once its writes have ended.
    Adopt(Tenant, Rules),
    /// Its records have been freed. Answer once nothing of it is left, or say where some may be.
    Purge(Tenant),
    /// Add these to the totals.
    Count(BTreeMap<Tenant, ByteHours>),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Answer {
    held: Vec<TenantInfo>,
    /// After a purge, a drive may keep some of the tenant's blocks.
    has_faulty_drive: bool,
    /// So may these former folders of the cache.
    unreached_folders: Vec<String>,
}

impl Tenants {
    pub(super) fn start(self) -> Rc<Self> {
        let this = Rc::new(self);
        let tenants = this.clone();
        this.calls.serve(move |question, deadline| tenants.clone().answer(question, deadline));
        spawn_local(this.clone().follow_erasures());
        spawn_local(this.clone().report_usage());
        spawn_local(this.clone().write_usage());
        this
    }

    /// Every tenant that holds anything on the members that answer, or has rules or byte-hours.
    pub(super) async fn list(&self, deadline: Instant) -> Result<Vec<TenantInfo>> {
        let mut all = BTreeMap::new();
        for (tenant, rules) in self.rules.current().tenants {
            entry(&mut all, tenant).rules = rules;
        }
        // Only what etcd has is listed, so no reading is below an earlier one, whoever fails in between.
        let usage = async {
            let patience = ETCD_TIMEOUT.min(deadline.saturating_duration_since(Instant::now()) / 3);
            if let Some(counter) = self.counter() {
                self.calls.call(counter, Question::Write, Instant::now() + patience).await;
            }
            timeout(patience, self.catalog.usage()).await.ok().and_then(|it| it.ok())
        };
        let (usage, answers) = tokio::join!(usage, self.ask_all(Question::Held, deadline));
        for held in answers.into_iter().filter_map(|(_, answer)| answer?.ok()).flat_map(|it| it.held) {
            let total = entry(&mut all, held.tenant);
            total.memory_bytes += held.memory_bytes;
            total.disk_bytes += held.disk_bytes;
        }
        if let Some(usage) = usage {
            all.values_mut().for_each(|it| it.byte_hours = Some(ByteHours::default()));
            set_byte_hours(&mut all, &usage);
        }
        Ok(all.into_values().collect())
    }

    async fn answer(self: Rc<Self>, question: Question, deadline: Instant) -> Result<Answer> {
        match question {
            Question::Held => {
                return Ok(Answer { held: self.held().into_values().collect(), ..Answer::default() });
            }
            // In a task, because a write that is given up loses its counts.
            Question::Write => _ = spawn_local(async move { self.write_counts().await }).await,
            Question::Count(used) => self.count(used),
            Question::Adopt(tenant, rules) => self.adopt(&tenant, rules, deadline).await?,
            Question::Purge(tenant) => return self.purge(&tenant, deadline).await,
        }
        Ok(Answer::default())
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
    async fn ask_all(&self, question: Question, deadline: Instant) -> Vec<(Name, Option<Result<Answer>>)> {
        let members =
            Vec::from_iter(self.directory.machine().topology().members().map(|it| (it.name.clone(), it.id)));
        let ask = async |(name, node)| (name, self.calls.call(node, question.clone(), deadline).await);
        stream::iter(members).map(ask).buffer_unordered(AT_ONCE).collect().await
    }
}

fn entry(all: &mut BTreeMap<Tenant, TenantInfo>, tenant: Tenant) -> &mut TenantInfo {
    all.entry(tenant.clone()).or_insert_with(|| TenantInfo::new(tenant))
}

fn set_byte_hours(all: &mut BTreeMap<Tenant, TenantInfo>, usage: &BTreeMap<Tenant, ByteHours>) {
    usage.iter().for_each(|(tenant, used)| entry(all, tenant.clone()).byte_hours = Some(*used));
}
