//! Which session blocks go when memory is full: leftovers before planned spares before homes, the least recently used first, and
//! each from its tail, so that what remains is a prefix and still of use.

use std::cmp::Reverse;

use tensorkeel_core::{Namespace, SessionId};
use tensorkeel_protocol::copies::{Copies, Role, SessionCopy};

use super::holdings::{Bytes, Holdings};
use crate::room::{Claim, Evictor, Tier};

impl Evictor for Holdings {
    fn evictable_bytes(&self, tier: Tier, claim: Claim, enough: u64) -> u64 {
        let copies = self.copies.borrow();
        let chunks = self
            .candidates(&copies, tier, claim)
            .filter_map(|id| copies.get(id))
            .flat_map(SessionCopy::chunks);
        // A prompt that many copies list is freed only once.
        let mut sizes = chunks.filter_map(|held| match held.bytes.as_ref()? {
            Bytes::Here(chunk) => Some(u64::from(held.chunk.bytes).div_ceil(chunk.holders() as u64)),
            Bytes::Coming(_) => Some(held.chunk.bytes.into()),
        });
        let mut bytes = 0;
        while bytes < enough
            && let Some(size) = sizes.next()
        {
            bytes += size;
        }
        bytes
    }

    fn evict(&self, tier: Tier, claim: Claim) -> bool {
        let copies = self.copies.borrow();
        let earmarks = self.earmarks.borrow();
        let earmark = |id: &SessionId| earmarks.get(id).copied().unwrap_or_default();
        let is_cheap = |id: &&SessionId| {
            copies.get(id).is_some_and(|copy| match tier {
                Tier::Spare => copy.chunks_held() > earmark(id).chunks,
                // A prompt that lives on in its forks looks idle, but dropping it would free nothing.
                _ => !ends_in_shared_chunk(copy),
            })
        };
        let candidates = || self.candidates(&copies, tier, claim);
        let least_dear = || candidates().min_by_key(|id| Reverse(earmark(id).rank));
        let Some(id) = candidates().find(is_cheap).or_else(least_dear).cloned() else {
            return false;
        };
        drop((copies, earmarks));
        self.evict_tail(&id);
        true
    }

    fn shed(&self, tier: Tier, claim: Claim, namespace: &Namespace, mut bytes: u64) -> bool {
        let victim = self
            .candidates(&self.copies.borrow(), tier, claim)
            .find(|id| id.namespace == *namespace)
            .cloned();
        let Some(id) = victim else { return false };
        while bytes > 0
            && let Some(evicted) = self.evict_tail(&id)
        {
            bytes = bytes.saturating_sub(evicted.into());
        }
        true
    }
}

impl Holdings {
    /// Lets go of the last chunk of `id` that has bytes, and returns its size.
    fn evict_tail(&self, id: &SessionId) -> Option<u32> {
        let mut copies = self.copies.borrow_mut();
        let bytes = copies.get(id)?.chunks().iter().rfind(|held| held.bytes.is_some())?.chunk.bytes;
        // A home that has lost everything is kept, so that its engine gets a miss and can go on.
        if copies.edit(id, |copy| copy.drop_last_bytes() && copy.role() != Role::Home) == Some(true) {
            copies.remove(id);
        }
        drop(copies);
        self.changed(id);
        Some(bytes)
    }

    fn candidates<'a>(
        &'a self,
        copies: &'a Copies<Bytes>,
        tier: Tier,
        claim: Claim<'a>,
    ) -> impl Iterator<Item = &'a SessionId> {
        let roles: &[Role] = match tier {
            Tier::Spare => &[Role::Spare],
            Tier::Put => &[],
            Tier::Idle => &[Role::Home, Role::Needed],
        };
        let ids = roles.iter().flat_map(|role| copies.least_recently_used(*role));
        ids.filter(move |id| claim.session != Some(id) && !self.is_in_use(id))
    }
}

pub(super) fn ends_in_shared_chunk(copy: &SessionCopy<Bytes>) -> bool {
    matches!(copy.chunks().last().map(|held| &held.bytes), Some(Some(Bytes::Here(chunk))) if chunk.is_shared())
}
