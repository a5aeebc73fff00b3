//! Erases a tenant: closes it, frees its records, has every node let go, and opens it again.
//!
//! Freeing alone would not do, since a fork or a turn passes blocks from a listed record to a new one. So the rules say that
//! the tenant is being erased, and every node refuses its calls. If the erasure fails midway, the tenant stays closed.
//!
//! A node that is away needs no message. The shards take none of its writes for the tenant until it has seen the rules and asked
//! about its copies again, and the marks no longer list its fragments.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::{Append, Erasure, Fork, KeyRequest, Request, SessionRequest};
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Error, Name, Namespace, Result, Tenant, TenantRules};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::{Answer, Question, Tenants};
use crate::waits;

const POLL: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// By then a drive that hangs is known to.
const DRIVES_PATIENCE: Duration = Duration::from_secs(6);

/// A call that may make a record. An erasure waits until this is dropped.
pub(crate) struct Write<'a>(&'a Tenants, Tenant);

impl Tenants {
    /// Refuses a request for the blocks of a tenant that is being erased. Hold the result until it is answered.
    pub(crate) fn admit(&self, request: &Request) -> Result<Option<Write<'_>>> {
        let Some((namespace, writes)) = access(request) else { return Ok(None) };
        let Some(tenant) = Tenant::of(namespace) else { return Ok(None) };
        if self.rules.of_tenant(&tenant).is_erasing || !self.has_followed(&tenant) {
            return Err(Error::Unavailable(format!("the tenant {tenant} is being erased")));
        }
        Ok(writes.then(|| {
            *self.writes.borrow_mut().entry(tenant.clone()).or_default() += 1;
            Write(self, tenant)
        }))
    }

    /// `fence` has every shard refuse the nodes that have yet to follow the rules of a version.
    /// `free_listed` frees the tenant's records and counts the sessions among them, or finds that there is none.
    pub(in crate::steering) async fn erase(
        &self,
        tenant: &Tenant,
        fence: impl AsyncFn(u64) -> Result<()>,
        free_listed: impl AsyncFn() -> Result<Option<u64>>,
        deadline: Instant,
    ) -> Result<Erasure> {
        let steps = async {
            let begin =
                |it: &mut TenantRules| it.erasures += u64::from(!std::mem::replace(&mut it.is_erasing, true));
            let rules = self.rules.change_tenant(tenant, begin).await?;
            let (number, version, mut freed_sessions) = (rules.tenants[tenant].erasures, rules.version, 0);
            let (mut unreachable, mut unreached_folders) =
                self.tell_all(Question::Adopt(tenant.clone(), rules), deadline).await?;
            fence(version).await?;
            // Another call may end the same erasure, and what is written after that is to stay.
            while self.rules.of_tenant(tenant).is_erasing {
                let Some(sessions) = free_listed().await? else {
                    let (nodes, folders) = self.tell_all(Question::Purge(tenant.clone()), deadline).await?;
                    unreachable.extend(nodes);
                    unreached_folders.extend(folders);
                    break;
                };
                freed_sessions += sessions;
            }
            let rules = self.rules.change_tenant(tenant, |it| it.is_erasing &= it.erasures != number).await?;
            // Without this, a call that follows at once could be refused by a node whose watch is late.
            self.ask_all(Question::Adopt(tenant.clone(), rules), deadline).await;
            Ok(Erasure { freed_sessions, unreachable: Vec::from_iter(unreachable), unreached_folders })
        };
        steps.await.map_err(|error: Error| {
            Error::Unconfirmed(format!(
                "{tenant} may be partly erased, and then has no cache until this is repeated: {error}"
            ))
        })
    }

    /// Returns the members that do not answer or may have something left, and the former ones, which cannot be asked.
    /// Beside them come the folders that members cannot reach.
    async fn tell_all(
        &self,
        question: Question,
        deadline: Instant,
    ) -> Result<(BTreeSet<Name>, Vec<(Name, String)>)> {
        let (mut silent, mut folders) = (BTreeSet::new(), Vec::new());
        for (name, answer) in self.ask_all(question, deadline).await {
            let answer = answer.transpose()?;
            silent.extend(answer.as_ref().is_none_or(|it| it.has_faulty_drive).then(|| name.clone()));
            folders
                .extend(answer.into_iter().flat_map(|it| it.unreached_folders).map(|it| (name.clone(), it)));
        }
        folders.sort();
        silent.extend(self.catalog.departed().await.map_err(|it| Error::Unavailable(it.to_string()))?);
        Ok((silent, folders))
    }

    pub(super) async fn adopt(&self, tenant: &Tenant, rules: Rules, deadline: Instant) -> Result<()> {
        self.rules.update(Some(rules));
        let until = deadline.min(Instant::now() + RETRY_PAUSE * 4);
        while !self.rules.of_tenant(tenant).is_erasing && !self.has_followed(tenant) && Instant::now() < until
        {
            sleep(POLL).await;
        }
        if self.is_erasing_after(tenant, async || self.writes.borrow().contains_key(tenant), deadline).await?
        {
            self.store.disks().erase_within(tenant.root(), || self.rules.of_tenant(tenant).is_erasing).await;
        }
        Ok(())
    }

    /// Says where some of it may be left. A fragment that arrives later is left to the marks.
    pub(super) async fn purge(&self, tenant: &Tenant, deadline: Instant) -> Result<Answer> {
        self.is_erasing_after(tenant, async || self.sessions.doubt_within(tenant.root()).await, deadline)
            .await?;
        let (now, is_erasing) = (Instant::now(), || self.rules.of_tenant(tenant).is_erasing);
        let until = now + DRIVES_PATIENCE.min(deadline.saturating_duration_since(now) / 2);
        let disks = self.store.disks();
        let is_gone = disks.purge(tenant.root(), is_erasing, until).await;
        let folders = disks
            .unreached_folders(until + deadline.saturating_duration_since(until).min(DRIVES_PATIENCE) / 2)
            .await;
        Ok(Answer {
            has_faulty_drive: !is_gone || folders.is_none(),
            unreached_folders: folders.iter().flatten().map(|it| it.display().to_string()).collect(),
            ..Answer::default()
        })
    }

    /// Whether the erasure is still under way once this node is not busy. What is written after its end is to stay.
    async fn is_erasing_after(
        &self,
        tenant: &Tenant,
        is_busy: impl AsyncFn() -> bool,
        deadline: Instant,
    ) -> Result<bool> {
        let is_erasing = || self.rules.of_tenant(tenant).is_erasing;
        while is_erasing() && is_busy().await {
            if Instant::now() + POLL >= deadline {
                return Err(Error::Unavailable("a node has yet to let go of its blocks".into()));
            }
            sleep(POLL).await;
        }
        Ok(is_erasing())
    }

    /// Opens each erased tenant again on this node, once that is safe.
    pub(super) async fn follow_erasures(self: Rc<Self>) {
        let (mut news, mut seen) = (self.rules.subscribe(), BTreeMap::new());
        news.mark_changed();
        while news.changed().await.is_ok() {
            for (tenant, rules) in self.rules.current().tenants {
                if !rules.is_erasing
                    && !self.has_followed(&tenant)
                    && seen.insert(tenant.clone(), rules.erasures) != Some(rules.erasures)
                {
                    spawn_local(self.clone().follow(tenant, rules.erasures));
                }
            }
        }
    }

    /// Waits for the writes from before the erasure, and then has the directory confirm or remove every copy.
    async fn follow(self: Rc<Self>, tenant: Tenant, number: u64) {
        waits::forget(&tenant);
        let is_latest = || self.rules.of_tenant(&tenant).erasures == number;
        while is_latest() {
            if !self.writes.borrow().contains_key(&tenant)
                && self.sessions.recheck_within(tenant.root()).await
                && is_latest()
            {
                return self.directory.drive(|machine, _| machine.note_followed(&tenant));
            }
            self.sessions.doubt_within(tenant.root()).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    fn has_followed(&self, tenant: &Tenant) -> bool {
        self.directory.machine().has_followed(tenant)
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.writes.borrow_mut();
        match writes.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = writes.remove(&self.1),
        }
    }
}

/// The namespace whose blocks `request` reads or writes, and whether it writes.
fn access(request: &Request) -> Option<(&Namespace, bool)> {
    match request {
        Request::Session(
            SessionRequest::Open(session, ..)
            | SessionRequest::Append(Append { session, .. })
            | SessionRequest::Fork(Fork { parent: session, .. }),
        ) => Some((&session.namespace, true)),
        Request::Keys(KeyRequest::Put(put)) => Some((&put.namespace, true)),
        Request::Session(
            SessionRequest::Read(session, _)
            | SessionRequest::Resolve { session, .. }
            | SessionRequest::Stream { session, .. },
        ) => Some((&session.namespace, false)),
        Request::Session(SessionRequest::ResolveStale(_, query, _))
        | Request::Keys(
            KeyRequest::Resolve(query, _) | KeyRequest::Stream(query, _) | KeyRequest::PrefixLen(query),
        ) => Some((&query.namespace, false)),
        _ => None,
    }
}
