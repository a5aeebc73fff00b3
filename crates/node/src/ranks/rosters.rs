//! Keeps a [`Roster`] for each namespace whose ranks give no name of their engine.

use std::cell::RefCell;

use foldhash::HashMap;
use tensorkeel_core::engine::Part;
use tensorkeel_core::{Error, Namespace, Result};
use tensorkeel_protocol::ranks::Roster;
use tokio::task::yield_now;

use crate::engines::Presence;

const MAX_ROSTERS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Rosters(RefCell<HashMap<(Namespace, usize), Roster<Presence>>>);

impl Rosters {
    /// Every call enlists its rank, since this node may have restarted after the rank made its cache.
    pub(super) fn enlist(&self, namespace: &Namespace, part: Part, member: Presence) -> Result<()> {
        if part.is_named() {
            return Ok(());
        }
        let (mut all, key) = (self.0.borrow_mut(), (namespace.clone(), part.ranks()));
        if all.len() >= all.capacity().min(MAX_ROSTERS) && !all.contains_key(&key) {
            all.retain(|_, roster| roster.prune(Presence::has_left));
            if all.len() >= MAX_ROSTERS {
                let text =
                    format!("ranks without an engine's name use {MAX_ROSTERS} namespaces on this host");
                return Err(Error::Full(text));
            }
        }
        let roster = all.entry(key).or_default();
        roster.prune(Presence::has_left);
        roster.enlist(member, part.rank());
        Ok(())
    }

    /// Checks that `writers`, one for each rank, are of one engine.
    pub(super) async fn check(&self, namespace: &Namespace, part: Part, writers: &[Presence]) -> Result<()> {
        let key = (namespace.clone(), part.ranks());
        if part.is_named() || self.0.borrow().get(&key).is_some_and(|roster| roster.knows(writers)) {
            return Ok(());
        }
        // Ranks that enlisted or left before these wrote may still lie unread in their sockets.
        yield_now().await;
        let admit = |roster: &mut Roster<_>| roster.prune(Presence::has_left) && roster.admit(writers);
        match self.0.borrow_mut().get_mut(&key).is_some_and(|it| it.knows(writers) || admit(it)) {
            true => Ok(()),
            false => Err(Error::Unavailable(format!(
                "these ranks of {namespace} may be of several engines: give each engine a name with `engine=`"
            ))),
        }
    }
}
