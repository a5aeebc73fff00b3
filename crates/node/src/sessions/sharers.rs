//! Finds the sessions that have to migrate together, since a chunk is freed only when all that list it have gone.

use tensorkeel_core::SessionId;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::residency::{Sharer, followers};

use super::Sessions;

impl Sessions {
    /// The idle sessions at home here that should follow `leader`, which may have left or been freed already.
    pub(crate) fn followers_of(&self, leader: &SessionId) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        let others = copies.iter().filter(|(id, copy)| {
            copy.role() == Role::Home
                && id.as_chain().is_none()
                && *id != leader
                && !self.holdings.is_in_use(id)
        });
        let sharers = others.filter_map(|(session, copy)| {
            let chunks = || copy.chunks().iter().flat_map(|held| &held.bytes);
            // Sessions share from their first block on, so most are ruled out here.
            chunks().next().filter(|first| first.is_shared() || first.counts_for(leader))?;
            let bytes_of = |user| {
                chunks()
                    .filter(|it| it.counts_for(user))
                    .flat_map(|it| it.kept_bytes())
                    .map(u64::from)
                    .sum::<u64>()
            };
            let shared_bytes @ 1.. = bytes_of(leader) else { return None };
            Some(Sharer { session, shared_bytes, own_bytes: bytes_of(session) })
        });
        followers(sharers.collect()).cloned().collect()
    }
}
