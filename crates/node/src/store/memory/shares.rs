//! What this node may have of tenants' quotas, what its calls need of them, and the room that sessions bring along.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{Namespace, SessionId};
use tensorkeel_protocol::shares::{MemoryShare, Needs};
use tokio::time::Instant;

use super::Memory;

/// One tenant with a quota.
#[derive(Default)]
pub(super) struct Tenancy {
    pub(super) share: MemoryShare,
    /// Since they were last taken.
    pub(super) needs: Needs,
    loans: BTreeMap<SessionId, Lent>,
}

struct Lent {
    bytes: u64,
    loan: Loan,
    /// When it was last seen to be held.
    held_at: Instant,
}

/// Room beyond this node's share, for a session that is counted where it comes from.
#[derive(Clone, Default)]
pub(crate) struct Loan(Rc<()>);

impl Tenancy {
    /// The most that the tenant may have with this `share`.
    pub(super) fn with_loans(&self, share: u64) -> u64 {
        self.share.quota_bytes.min(share + self.loans.values().map(|it| it.bytes).sum::<u64>())
    }
}

impl Memory {
    /// Replaces the shares, by the tenants' roots. [`Self::set_quotas`] puts them in force.
    pub(crate) fn set_shares(&self, shares: BTreeMap<Namespace, MemoryShare>) {
        let mut old = self.tenancies.take();
        let renew = |(root, share)| {
            let tenancy = Tenancy { share, ..old.remove(&root).unwrap_or_default() };
            (root, tenancy)
        };
        self.tenancies.replace(shares.into_iter().map(renew).collect());
    }

    /// What calls have needed of a tenant's share since this was last asked.
    pub(crate) fn take_needs(&self, root: &Namespace) -> Needs {
        self.tenancies.borrow_mut().get_mut(root).map(|it| std::mem::take(&mut it.needs)).unwrap_or_default()
    }

    /// What a tenant's spares and replicas count against its quota.
    pub(crate) fn spare_bytes_of(&self, root: &Namespace) -> u64 {
        self.residency.borrow().table.spare_bytes_of(root)
    }

    /// The same for its pinned sessions.
    pub(crate) fn pinned_bytes_of(&self, root: &Namespace) -> u64 {
        self.residency.borrow().table.pinned_bytes_of(root)
    }

    /// Evicts about `bytes` of its spares and replicas.
    pub(crate) fn shed_spares(&self, root: &Namespace, bytes: u64) {
        self.residency.borrow_mut().shed_spares(root, bytes);
    }

    /// Evicts those that are beyond their room, so that a tenant whose turns keep leaving spares behind does not grow.
    ///
    /// A session that is being moved here is a spare until it has arrived.
    pub(super) fn trim_spares(&self, root: &Namespace) {
        let room = self.tenancies.borrow().get(root).map(|tenancy| {
            let arriving = tenancy.loans.values().filter(|it| Rc::strong_count(&it.loan.0) > 1);
            tenancy.share.spare_bytes + arriving.map(|it| it.bytes).sum::<u64>()
        });
        room.into_iter()
            .for_each(|room| self.shed_spares(root, self.spare_bytes_of(root).saturating_sub(room)));
    }

    /// Makes room for `bytes` of a session that is being moved here.
    pub(crate) fn lend(&self, session: &SessionId, bytes: u64) -> Option<Loan> {
        let mut tenancies = self.tenancies.borrow_mut();
        let loans = &mut tenancies.get_mut(&session.namespace.quota_scope())?.loans;
        let loan = loans.remove(session).map(|it| it.loan).unwrap_or_default();
        loans.insert(session.clone(), Lent { bytes, loan: loan.clone(), held_at: Instant::now() });
        Some(loan)
    }

    /// The same for one that an engine has opened here, while its tenant is within its quota.
    ///
    /// Sessions whose every turn is on another host would otherwise never count.
    pub(crate) fn lend_for_turn(&self, session: &SessionId, bytes: impl FnOnce() -> u64) -> Option<Loan> {
        session.namespace.tenant()?;
        let is_exceeded = self.tenancies.borrow().get(&session.namespace.quota_scope())?.share.is_exceeded;
        if is_exceeded { None } else { self.lend(session, bytes()) }
    }

    /// Goes through a tenant's loans, and gives what is lent to sessions that are at home here, and to those on their way.
    ///
    /// One lasts while it is held, and for `linger` more at the session's home. The others are due, and are listed too.
    pub(crate) fn review_loans(
        &self,
        root: &Namespace,
        linger: Duration,
        is_home: impl Fn(&SessionId) -> bool,
    ) -> ([u64; 2], Vec<(SessionId, Instant)>) {
        let (mut lent, mut due) = ([0; 2], Vec::new());
        for (session, it) in
            self.tenancies.borrow_mut().get_mut(root).into_iter().flat_map(|it| &mut it.loans)
        {
            let (is_held, is_home) = (Rc::strong_count(&it.loan.0) > 1, is_home(session));
            if is_held {
                it.held_at = Instant::now();
            }
            match is_held || is_home && it.held_at.elapsed() < linger {
                true => lent[usize::from(!is_home)] += it.bytes,
                false => due.push((session.clone(), it.held_at)),
            }
        }
        (lent, due)
    }

    /// Ends the loans that were `due`, unless they have been renewed. The shares must count their sessions by now.
    pub(crate) fn end_loans(&self, due: Vec<(SessionId, Instant)>) {
        for (session, held_at) in due {
            if let Some(Tenancy { loans, .. }) =
                self.tenancies.borrow_mut().get_mut(&session.namespace.quota_scope())
                && loans.get(&session).is_some_and(|it| it.held_at == held_at)
            {
                loans.remove(&session);
            }
        }
    }
}
