//! Refuses writes while a second engine seems to have the writers' name.
//!
//! That is so if each of their processes has a double: another process with the same ranks of that name. Nothing then
//! tells which belong together. Ranks that are all in one process do.
//!
//! A process has a rank while it has a cache of it. Since it may make a cache for each call, it keeps the rank for
//! [`MAX_LAG`] after that, unless it has gone over to another.

use std::cell::RefCell;
use std::num::NonZeroU32;

use foldhash::HashMap;
use tensorkeel_core::engine::{Part, RankGroup};
use tensorkeel_core::{Error, Namespace, Result};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::MAX_LAG;
use crate::engines::Presence;

/// With so many it begins again, and the ranks' next calls enlist them.
const MAX_GROUPS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Namesakes(RefCell<HashMap<(Namespace, RankGroup), Vec<Member>>>);

/// What shows that a process has a rank, or has had it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sign {
    NewCache,
    /// This node may have restarted since the cache was made.
    Call,
    DroppedCache,
}

struct Member {
    connection: Presence,
    process: NonZeroU32,
    rank: usize,
    caches: u64,
    joined: Instant,
    /// When it last made a cache or a call.
    seen: Instant,
    /// Since when it has had no cache.
    resigned: Option<Instant>,
}

impl Namesakes {
    pub(super) fn note(&self, namespace: Namespace, part: Part, connection: Presence, sign: Sign) {
        let Some(process) = part.process() else { return };
        let (mut all, key) = (self.0.borrow_mut(), (namespace, part.group()));
        if all.len() >= all.capacity() && !all.contains_key(&key) {
            all.retain(|_, members| members.iter().any(Member::counts));
            if all.len() >= MAX_GROUPS {
                all.clear();
            }
        }
        let (members, rank, now) = (all.entry(key).or_default(), part.rank(), Instant::now());
        let is_caller = |it: &Member| it.connection == connection && (it.process, it.rank) == (process, rank);
        let known = members.iter().position(is_caller);
        let member = match known {
            Some(place) => &mut members[place],
            None if sign == Sign::DroppedCache => return,
            None => members.push_mut(Member {
                connection,
                process,
                rank,
                caches: 0,
                joined: now,
                seen: now,
                resigned: None,
            }),
        };
        if sign == Sign::DroppedCache {
            member.caches = member.caches.saturating_sub(1);
            member.resigned = (member.caches == 0).then_some(now);
        } else {
            member.caches += u64::from(sign == Sign::NewCache);
            (member.seen, member.resigned) = (now, None);
        }
        if known.is_none() || sign == Sign::DroppedCache {
            forget_former(members);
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
        for member in members.filter(|it| it.counts()) {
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

impl Member {
    fn counts(&self) -> bool {
        !self.connection.has_left() && self.resigned.is_none_or(|since| since.elapsed() < MAX_LAG)
    }
}

/// Forgets those that no longer count, and the dropped ranks that a process has not used since it took another.
fn forget_former(members: &mut Vec<Member>) {
    let mut latest = HashMap::<_, &Member>::default();
    // They are in the order in which they have joined.
    latest.extend(members.iter().map(|it| (it.process, it)));
    let is_former = |it: &Member| {
        let latest = latest[&it.process];
        it.resigned.is_some() && latest.rank != it.rank && latest.joined >= it.seen
    };
    let mut stays = Vec::from_iter(members.iter().map(|it| it.counts() && !is_former(it))).into_iter();
    members.retain(|_| stays.next() == Some(true));
}
