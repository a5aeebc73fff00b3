//! Erases a tenant: closes it, frees its records, has every node let go, and opens it again.
//!
//! Freeing alone would not do, since a fork or a turn passes blocks from a listed record to a new one. So the rules say that
//! the tenant is being erased, and every node refuses its calls. If the erasure fails midway, the tenant stays closed.
//!
//! A node that is away needs no message. The rules have it ask about its copies again, and the marks no longer list its fragments.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::{Append, Erasure, Fork, KeyRequest, Request, SessionRequest};
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Error, Name, Namespace, Result, Tenant, TenantRules};
use tokio::time::{Instant, sleep};

use super::{Question, Tenants};

const POLL: Duration = Duration::from_millis(50);

/// A call that may make a record. An erasure waits until this is dropped.
pub(crate) struct Write<'a>(&'a Tenants, Tenant);

impl Tenants {
    /// Refuses a request for the blocks of a tenant that is being erased. Hold the result until it is answered.
    pub(crate) fn admit(&self, request: &Request) -> Result<Option<Write<'_>>> {
        let Some((namespace, writes)) = access(request) else { return Ok(None) };
        let Some(tenant) = Tenant::of(namespace) else { return Ok(None) };
        if self.rules.of_tenant(&tenant).is_erasing {
            return Err(Error::Unavailable(format!("the tenant {tenant} is being erased")));
        }
        Ok(writes.then(|| {
            *self.writes.borrow_mut().entry(tenant.clone()).or_default() += 1;
            Write(self, tenant)
        }))
    }

    /// `free_listed` frees the tenant's records and counts the sessions among them, or finds that there is none.
    pub(in crate::steering) async fn erase(
        &self,
        tenant: &Tenant,
        free_listed: impl AsyncFn() -> Result<Option<u64>>,
        deadline: Instant,
    ) -> Result<Erasure> {
        let steps = async {
            let begin =
                |it: &mut TenantRules| it.erasures += u64::from(!std::mem::replace(&mut it.is_erasing, true));
            let rules = self.rules.change_tenant(tenant, begin).await?;
            let (number, mut freed_sessions) = (rules.tenants[tenant].erasures, 0);
            let mut unreachable = self.tell_all(Question::Adopt(tenant.clone(), rules), deadline).await?;
            // Another call may end the same erasure, and what is written after that is to stay.
            while self.rules.of_tenant(tenant).is_erasing {
                let Some(sessions) = free_listed().await? else {
                    unreachable = self.tell_all(Question::Purge(tenant.clone()), deadline).await?;
                    break;
                };
                freed_sessions += sessions;
            }
            let rules = self.rules.change_tenant(tenant, |it| it.is_erasing &= it.erasures != number).await?;
            // Without this, a call that follows at once could be refused by a node whose watch is late.
            self.ask_all(Question::Adopt(tenant.clone(), rules), deadline).await;
            Ok(Erasure { freed_sessions, unreachable })
        };
        steps.await.map_err(|error: Error| {
            Error::Unconfirmed(format!(
                "{tenant} may be partly erased, and then has no cache until this is repeated: {error}"
            ))
        })
    }

    /// Returns the members that do not answer.
    async fn tell_all(&self, question: Question, deadline: Instant) -> Result<Vec<Name>> {
        let mut silent = Vec::new();
        for (name, answer) in self.ask_all(question, deadline).await {
            silent.extend(answer.transpose()?.is_none().then_some(name));
        }
        silent.sort();
        Ok(silent)
    }

    pub(super) async fn adopt(&self, tenant: &Tenant, rules: Rules, deadline: Instant) -> Result<()> {
        self.rules.update(Some(rules));
        self.clear_drives_after(tenant, async || self.writes.borrow().contains_key(tenant), deadline).await
    }

    pub(super) async fn purge(&self, tenant: &Tenant, deadline: Instant) -> Result<()> {
        self.clear_drives_after(tenant, async || self.sessions.doubt_within(tenant.root()).await, deadline)
            .await
    }

    /// It does nothing once the erasure has ended. A fragment that arrives later is left to the marks.
    async fn clear_drives_after(
        &self,
        tenant: &Tenant,
        is_busy: impl AsyncFn() -> bool,
        deadline: Instant,
    ) -> Result<()> {
        let is_erasing = || self.rules.of_tenant(tenant).is_erasing;
        while is_erasing() && is_busy().await {
            if Instant::now() + POLL >= deadline {
                return Err(Error::Unavailable("a node has yet to let go of its blocks".into()));
            }
            sleep(POLL).await;
        }
        if is_erasing() {
            self.store.disks().erase_within(tenant.root());
        }
        Ok(())
    }

    /// Asks about the copies of each tenant whose erasure has ended, in case this node has missed it.
    pub(super) async fn follow_erasures(self: Rc<Self>) {
        let (mut news, mut seen) = (self.rules.subscribe(), BTreeMap::new());
        while news.changed().await.is_ok() {
            for (tenant, rules) in self.rules.current().tenants {
                if !rules.is_erasing
                    && seen.insert(tenant.clone(), rules.erasures).unwrap_or(0) != rules.erasures
                {
                    self.sessions.doubt_within(tenant.root()).await;
                }
            }
        }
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
