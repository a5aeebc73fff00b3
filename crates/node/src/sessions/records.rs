//! What the members of a shard's group have applied, for a superseded handle whose shard does not answer.
//!
//! Such a record was committed, but may be behind. It says which blocks are the handle's only if it is later than all of
//! the handle's changes. Those in its own epoch precede any later epoch. After that, it may still repeat what a successor
//! has appended, and so this node remembers when it last saw a repeat. The record never becomes a copy.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::{FuturesUnordered, StreamExt};
use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkRef, Result, SessionId, Slot, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::Session;
use tensorkeel_transport::{Channel, Links};
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{Bytes, Gathered, InUse, Tiers, want};
use super::prefix::Prefix;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::store::Purpose;

const TIMEOUT: Duration = Duration::from_millis(250);
/// One member is silent, or the shard would answer.
const ENOUGH_ANSWERS: usize = 2;
/// Slots that differ only in so many low bits share their latest repeat.
const RANGE_BITS: u32 = 20;

/// Both ends of the question.
pub(super) struct Records(Rc<Calls<SessionId, Option<Applied>>>);

/// The stamp of a member's state, and a record in it.
type Applied = (Stamp, Arc<Session>);

/// When a shard last told this node that appended blocks were there already.
#[derive(Default)]
pub(super) struct Repeats(RefCell<HashMap<u32, Stamp>>);

impl Records {
    pub(super) fn start(links: Rc<Links>, directory: Rc<Directory>) -> Self {
        let calls = Calls::new(links, Channel::Records);
        calls.serve(move |session: SessionId, _| {
            let machine = directory.machine();
            let state = machine.state_at(session.slot());
            std::future::ready(Ok(state.and_then(|it| Some((it.stamp(), it.session(&session)?.clone())))))
        });
        Self(calls)
    }
}

impl Sessions {
    /// The first `limit` blocks of `handle`, as far as a member's record shows them. All its changes must have ended.
    pub(super) async fn prefix_by_record(
        self: &Rc<Self>,
        (session, handle): (&SessionId, Handle),
        limit: u32,
        purpose: Purpose,
        deadline: Instant,
        arrived: impl FnMut(u32, ChunkRef, &Chunk),
    ) -> Result<Option<Prefix>> {
        let later = self.later_record(session, handle, deadline).await;
        // One that names this life of the node is later than the repeats of its earlier lives.
        let later = later.filter(|(as_of, record)| {
            record.involves(self.me) && *as_of >= self.holdings.repeats.latest(session.slot())
        });
        let Some((_, record)) = later else { return Ok(None) };
        let mut list = SessionCopy::list_of(&record);
        list.learn_sources(self.me, &record);
        let (store, owner) = (&self.holdings.store, Arc::new(session.clone()));
        let (mut references, mut parts, mut wants, mut position) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for chunk in list.prefix(list.blocks_of(&handle).min(limit)) {
            let here = references.push_mut(store.memory().refer(&owner, chunk, Class::Spare)).get();
            wants.extend(here.is_none().then(|| want(&list, chunk, position, Tiers::All)));
            parts.push((chunk, here));
            position += chunk.blocks;
        }
        let blocks = parts.iter().map(|(chunk, here)| (chunk.blocks, here.is_some()));
        let mut arrivals = store.fetch(&session.namespace, wants, blocks, purpose).into_iter();
        let mut coming = || Bytes::Coming(arrivals.next().expect("each absent chunk was wanted"));
        let parts =
            parts.into_iter().map(|(chunk, here)| (chunk, here.map_or_else(&mut coming, Bytes::Here)));
        let mut in_use = InUse::new(&self.holdings, session);
        in_use.incarnation = Some(handle.incarnation);
        let gathered = Gathered { start: 0, parts: parts.collect(), sources: Vec::new(), in_use };
        // No copy would keep what arrives later.
        gathered.wait_showing(session, u32::MAX, deadline, arrived).await.map(Some)
    }

    /// A copy that is left from before a move may not know the home.
    pub(super) async fn learn_sources_from_members(&self, session: &SessionId, deadline: Instant) {
        let left =
            self.holdings.with_copy(session, |copy| (copy.role() != Role::Home).then(|| copy.handle()));
        if let Some(handle) = left.flatten()
            && let Some((_, record)) = self.later_record(session, handle, deadline).await
        {
            self.holdings.copies.borrow_mut().edit(session, |copy| {
                if copy.handle().epoch < record.epoch {
                    copy.learn_sources(self.me, &record);
                }
            });
        }
    }

    /// The newest record that the members have of the handle's incarnation, if it is of a later epoch.
    async fn later_record(&self, session: &SessionId, handle: Handle, deadline: Instant) -> Option<Applied> {
        let group = Vec::from_iter(self.directory.machine().topology().shard_at(session.slot())?.members());
        let now = Instant::now();
        let until = now + TIMEOUT.min(deadline.saturating_duration_since(now) / 4);
        let ask = |node| self.records.0.call(node, session.clone(), until);
        let answers = FuturesUnordered::from_iter(group.into_iter().map(ask));
        let answers: Vec<_> = answers.filter_map(std::future::ready).take(ENOUGH_ANSWERS).collect().await;
        let records = answers.into_iter().flatten().flatten();
        records
            .filter(|(_, record)| record.incarnation == handle.incarnation && record.epoch > handle.epoch)
            .max_by_key(|(as_of, _)| *as_of)
    }
}

impl Repeats {
    pub(super) fn note(&self, slot: Slot, as_of: Stamp) {
        let latest = self.latest(slot).max(as_of);
        self.0.borrow_mut().insert(slot.0 >> RANGE_BITS, latest);
    }

    fn latest(&self, slot: Slot) -> Stamp {
        self.0.borrow().get(&(slot.0 >> RANGE_BITS)).copied().unwrap_or_default()
    }
}
