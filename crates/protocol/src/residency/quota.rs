//! Evicts from a namespace that is at its quota, as a full memory does: nothing for a claim that cannot be met, and
//! what has yet to be written only after a wait. Unlike that, it moves no session away.

use tensorkeel_core::Namespace;

use super::{Allocator, CALM, Claim, Entry, OVERFLOW_DIVISOR, Payload, Residency, WRITE_WAIT};
use crate::Time;

/// A namespace at its quota gives up this fraction of it at once, since finding its blocks takes a search.
const SLACK_DIVISOR: u64 = 64;

/// What stands between a namespace and its quota.
#[derive(Debug, Clone, Copy)]
pub struct Excess<'a> {
    /// Whose it is.
    pub namespace: &'a Namespace,
    /// How much has to go.
    pub bytes: u64,
    /// The quota.
    pub quota_bytes: u64,
    /// The quota has been lowered, so it is of use to evict even a part.
    pub takes_part: bool,
}

/// What has come of [`Residency::shed`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shed {
    /// The excess has been evicted.
    Done,
    /// That much cannot be.
    Refused,
    /// Ask again as chunks are written, and at this time at the latest.
    Waits(Time),
}

impl Excess<'_> {
    /// How much is evicted for it, if that much can be.
    pub fn wanted_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.quota_bytes / SLACK_DIVISOR)
    }
}

impl<A: Allocator, P: Payload, T> Residency<A, P, T> {
    /// Evicts `excess` for `claim`, which has been waiting `since` then.
    pub fn shed(&mut self, now: Time, since: Time, excess: Excess, claim: &Claim) -> Shed {
        let (mut cursor, mut victims, mut bytes) = (claim.cursor(), Vec::new(), 0);
        // A tenant's quota is for all nodes, so what it keeps twice is at the cost of what it keeps once.
        let is_tenants = excess.namespace.tenant().is_some();
        cursor.takes_spares_first = is_tenants;
        let mut spare_bytes = 0;
        // A write pins its chunks.
        let mut pinned_unwritten = 0;
        while bytes < excess.wanted_bytes()
            && let Some(id) = self.table.next(&mut cursor)
        {
            let entry = self.table.get(id);
            if !entry.is_in(excess.namespace) || claim.spares(id, entry) {
                continue;
            }
            match (entry.is_unwritten(), entry.is_pinned()) {
                (true, _) if bytes >= excess.bytes => break,
                _ if is_tenants && spare_bytes >= excess.bytes && !entry.is_spare() => break,
                (true, true) => pinned_unwritten += entry.quota_bytes(),
                (false, true) => {}
                (is_unwritten, false) => {
                    victims.push((id, is_unwritten));
                    bytes += entry.quota_bytes();
                    spare_bytes += if entry.is_spare() { entry.quota_bytes() } else { 0 };
                }
            }
        }
        self.shed_unwritten.retain(|_, (_, last)| now.since(*last) < CALM);
        let lost_bytes = self.shed_unwritten.get(excess.namespace).map_or(0, |(bytes, _)| *bytes);
        let until = claim.refuse_by.map_or(since + WRITE_WAIT, |limit| limit.min(since + WRITE_WAIT));
        // Drives that stay behind hold up nobody who can do without them.
        let spares_unwritten = now < until
            && lost_bytes <= excess.quota_bytes / OVERFLOW_DIVISOR
            && victims.last().is_some_and(|(_, is_unwritten)| *is_unwritten);
        let outcome = match bytes >= excess.bytes {
            is_enough if spares_unwritten && (is_enough || excess.takes_part) => Shed::Waits(until),
            true => Shed::Done,
            false if now < until && pinned_unwritten > 0 && excess.takes_part => Shed::Waits(until),
            false if now < until && bytes + pinned_unwritten >= excess.bytes => Shed::Waits(until),
            false => Shed::Refused,
        };
        victims.retain(|(_, is_unwritten)| {
            outcome == Shed::Done || excess.takes_part && !(*is_unwritten && spares_unwritten)
        });
        for (id, is_unwritten) in victims {
            let bytes = self.evict(id);
            if is_unwritten {
                let lost = self.shed_unwritten.entry(excess.namespace.clone()).or_default();
                *lost = (lost.0 + bytes, now);
            }
        }
        outcome
    }

    /// How much of `namespace` could be evicted for `claim` now. It counts no further once that is `enough`.
    pub fn sheddable_bytes(&mut self, namespace: &Namespace, enough: u64, claim: &Claim) -> u64 {
        let (mut cursor, mut bytes) = (claim.cursor(), 0);
        while bytes < enough
            && let Some(id) = self.next_victim(&mut cursor, claim)
        {
            let entry = self.table.get(id);
            bytes += if entry.is_in(namespace) { entry.quota_bytes() } else { 0 };
        }
        bytes
    }

    /// Evicts `bytes` of the spares and replicas of `namespace`, as far as they are not pinned.
    pub fn shed_spares(&mut self, namespace: &Namespace, mut bytes: u64) {
        let claim = Claim::default();
        let mut cursor = claim.cursor();
        cursor.takes_spares_first = true;
        while bytes > 0
            && let Some(id) =
                self.next_victim(&mut cursor, &claim).filter(|id| self.table.get(*id).is_spare())
        {
            if self.table.get(id).is_in(namespace) {
                bytes = bytes.saturating_sub(self.table.get(id).quota_bytes());
                self.evict(id);
            }
        }
    }
}

impl<P: Payload, T> Entry<P, T> {
    pub(super) fn is_in(&self, namespace: &Namespace) -> bool {
        self.session().is_some_and(|session| namespace.covers(&session.namespace))
    }

    pub(super) fn quota_bytes(&self) -> u64 {
        self.payload().map_or(0, P::quota_bytes)
    }
}
