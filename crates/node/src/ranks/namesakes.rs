//! Refuses writes while a second engine seems to have the writers' name.
//!
//! That is so if each of their processes has a double: another process with the same ranks of that name. Nothing then
//! tells which belong together. Ranks that are all in one process do.

use std::cell::RefCell;
use std::num::NonZeroU32;

use foldhash::HashMap;
use tensorkeel_core::engine::{Part, RankGroup};
use tensorkeel_core::{Error, Namespace, Result};
use tokio::task::yield_now;

use crate::engines::Presence;

/// With so many it begins again, and the ranks' next calls enlist them.
const MAX_GROUPS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Namesakes(RefCell<HashMap<(Namespace, RankGroup), Vec<Member>>>);

#[derive(PartialEq)]
struct Member {
    connection: Presence,
    process: NonZeroU32,
    rank: usize,
}

impl Namesakes {
    /// A rank enlists when it makes its cache, and with every call.
    pub(super) fn enlist(&self, namespace: Namespace, part: Part, connection: Presence) {
        let Some(process) = part.process() else { return };
        let (mut all, key) = (self.0.borrow_mut(), (namespace, part.group()));
        if all.len() >= all.capacity() && !all.contains_key(&key) {
            all.retain(|_, members| members.iter().any(|it| !it.connection.has_left()));
            if all.len() >= MAX_GROUPS {
                all.clear();
            }
        }
        let (members, member) =
            (all.entry(key).or_default(), Member { connection, process, rank: part.rank() });
        if !members.contains(&member) {
            members.retain(|it| !it.connection.has_left());
            members.push(member);
        }
    }

    /// Checks that `writers`, one for each rank, can only be of one engine.
    pub(super) async fn check(&self, namespace: &Namespace, writers: &[Part]) -> Result<()> {
        if writers.iter().all(|it| it.process() == writers[0].process()) {
            return Ok(());
        }
        // Ranks that enlisted or left before these wrote may still lie unread in their sockets.
        yield_now().await;
        let (all, mut ranks_of) = (self.0.borrow(), HashMap::<_, u64>::default());
        let members = all.get(&(namespace.clone(), writers[0].group())).into_iter().flatten();
        for member in members.filter(|it| !it.connection.has_left()) {
            *ranks_of.entry(member.process).or_default() |= 1 << member.rank;
        }
        let has_double =
            |process| ranks_of.values().filter(|it| Some(*it) == ranks_of.get(&process)).count() > 1;
        match writers.iter().all(|it| it.process().is_some_and(has_double)) {
            false => Ok(()),
            true => Err(Error::Unavailable(format!(
                "two engines on this host use {namespace} under one name: give each its own with `engine=`"
            ))),
        }
    }
}
