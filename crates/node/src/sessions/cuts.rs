//! Gets blocks off the drives that a truncate or a fork has cut off inside a chunk.
//!
//! Such a call lists a *part* of the chunk, and waits for nothing: the drives keep a chunk whole while any session lists
//! a part of it. Soon after, the session's home copies the part to a chunk of its own, sees that on the drives, and has it
//! listed instead. The shard's owner does the same for the parts that a home leaves.
//!
//! If that takes too long, the holders erase the chunk all the same. The copy is then still made while any memory has the bytes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::iter::once;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::disk::{Claim, Reference};
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::{Replacement, SessionOp, Verdict};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Sessions;
use super::holdings::{MAX_SOURCES, Tiers, want};
use crate::directory::walk;
use crate::store::{Cached, Need, Purpose, Want};

/// For each step of an attempt, and before the first. The turn that has cut the chunk has usually ended by then.
pub(super) const STEP_TIME: Duration = Duration::from_secs(2);
/// The pauses between attempts grow to this.
pub(super) const MAX_PAUSE: Duration = STEP_TIME.saturating_mul(8);
/// An owner leaves a record to its home until it has been idle for this long, and looks for parts as often.
const PATIENCE: Duration = STEP_TIME.saturating_mul(4);
/// Or until it has seen the part for this long. A busy session may never rest on one host.
const MAX_PATIENCE: Duration = PATIENCE.saturating_mul(3);
/// Its passes are this much further apart for each record, which takes about a thousandth of that to visit.
const PAUSE_PER_RECORD: Duration = Duration::from_micros(200);
/// Each pins a chunk and its copy.
const ATTEMPTS_AT_ONCE: usize = 8;

/// The parts that this node is about to replace.
pub(super) struct Parts {
    noted: RefCell<BTreeSet<(SessionId, ChunkId)>>,
    attempts: Semaphore,
}

/// Where a session lists a chunk.
struct Place {
    epoch: Stamp,
    index: u32,
    want: Want,
    reference: Reference,
}

impl Default for Parts {
    fn default() -> Self {
        Self { noted: RefCell::default(), attempts: Semaphore::new(ATTEMPTS_AT_ONCE) }
    }
}

impl Sessions {
    /// `session` lists `listed`, or is about to. Only the `chunk` itself shows a part that format 9 has stored.
    pub(super) fn replace_if_part(
        self: &Rc<Self>,
        session: &SessionId,
        listed: ChunkRef,
        chunk: Option<&Chunk>,
    ) {
        if (listed.cut.is_part() || chunk.is_some_and(|chunk| is_part(listed, chunk)))
            && listed.stripe.is_some()
            && session.as_chain().is_none()
            && self.parts.noted.borrow_mut().insert((session.clone(), listed.id))
        {
            spawn_local(self.clone().replace_part(session.clone(), listed.id));
        }
    }

    /// Finds the parts in the shards that this node owns, since their homes may have ended. It runs as long as the node.
    pub(super) async fn find_parts(self: Rc<Self>) {
        let mut records = 0;
        loop {
            self.directory.rest(PATIENCE.max(PAUSE_PER_RECORD * std::mem::take(&mut records))).await;
            for (_, state) in self.directory.owned_states() {
                walk(state.sessions(), |(id, record)| {
                    records += 1;
                    let chunks = if id.as_chain().is_none() { &record.chunks[..] } else { &[] };
                    chunks.iter().for_each(|chunk| self.replace_if_part(id, *chunk, None));
                })
                .await;
            }
        }
    }

    async fn replace_part(self: Rc<Self>, session: SessionId, chunk: ChunkId) {
        let (noted, mut pause) = (Instant::now(), STEP_TIME);
        loop {
            sleep(pause).await;
            let _permit = self.parts.attempts.acquire().await;
            let at_home = self.holdings.with_copy(&session, |copy| place_at_home(&session, copy, chunk));
            let at_home = at_home.flatten().map(|place| (place, true));
            let Some((place, is_due)) = at_home.or_else(|| self.place_in_record(&session, chunk)) else {
                break;
            };
            if (is_due || noted.elapsed() >= MAX_PATIENCE)
                && Box::pin(self.attempt_replacement(&session, place, pause > STEP_TIME)).await.is_some()
            {
                break;
            }
            pause = MAX_PAUSE.min(2 * pause);
        }
        self.parts.noted.borrow_mut().remove(&(session, chunk));
    }

    /// If this node owns the record. It also says whether that is idle.
    fn place_in_record(&self, session: &SessionId, chunk: ChunkId) -> Option<(Place, bool)> {
        let machine = self.directory.machine();
        let (state, time) = machine.owned_at(self.now(), session.slot())?;
        let record = state.session(session)?;
        let (index, chunk, reference) = find(session, state.stamp(), &record.chunks, chunk)?;
        let holders =
            record.holders.iter().rev().filter(|it| it.blocks > reference.position).map(|it| it.node);
        let sources = once(record.home).chain(holders).filter(|it| it.key != self.me.key).take(MAX_SOURCES);
        let want = Want { chunk, sources: sources.collect() };
        Some((Place { epoch: record.epoch, index, want, reference }, time.since(record.used) >= PATIENCE))
    }

    /// It is `None` if that should be tried again.
    async fn attempt_replacement(
        self: &Rc<Self>,
        session: &SessionId,
        place: Place,
        is_repeat: bool,
    ) -> Option<()> {
        let (Place { epoch, index, want, reference }, store) = (place, &self.holdings.store);
        let (part, memory) = (want.chunk, store.memory());
        let arrival =
            store.fetch(&session.namespace, vec![want], once((part.blocks, false)), Purpose::Turn).pop()?;
        let original = timeout(MAX_PAUSE, arrival.wait()).await.ok()?.ok()?;
        if !is_part(part, &original) {
            return Some(());
        }
        let began = Instant::now();
        let until = began + STEP_TIME;
        let need = Need::of_call(Some(session), until);
        let copying = memory.copy_blocks(vec![original], 0..part.blocks as usize, &session.namespace, need);
        let chunk = timeout_at(until, copying).await.ok()?.ok()?;
        let copy = chunk.whole().replacing(part);
        let _kept = memory.refer(&Arc::new(session.clone()), copy, Class::Unwritten);
        memory.admit(&chunk);
        drop(chunk);
        // The original is erased once it is not listed, so the copy must be on the drives before.
        timeout(MAX_PAUSE, store.disks().secure(copy, part, reference, is_repeat))
            .await
            .ok()
            .filter(|is_there| *is_there)?;
        self.commit_replacement(
            session,
            Replacement { epoch, index, originals: vec![part], copy },
            None,
            began,
        )
        .await
    }

    /// The copy was written after `began`. Its `bytes` stay here, however late this lands. It is `None` unless it is known to have.
    pub(super) async fn commit_replacement(
        self: &Rc<Self>,
        session: &SessionId,
        replacement: Replacement,
        bytes: Option<Chunk>,
        began: Instant,
    ) -> Option<()> {
        let deadline = Instant::now() + STEP_TIME;
        // After a pause of this node, the holders may be about to give a merged chunk up.
        let lock =
            self.lock(session, deadline).await.ok().filter(|_| began.elapsed() < Claim::MERGE_TIME / 4)?;
        let (op, bytes) = (SessionOp::Replace(Box::new(replacement)), Vec::from_iter(bytes));
        let is_applied = self.commit(lock, op, bytes, deadline).await.ok()?.0.verdict == Verdict::Applied;
        // The copy here may have missed the notice of another's replacement.
        self.doubt((!is_applied).then_some(session));
        is_applied.then_some(())
    }
}

fn place_at_home(session: &SessionId, copy: &SessionCopy<Cached>, chunk: ChunkId) -> Option<Place> {
    let chunks = (copy.role() == Role::Home).then(|| Vec::from_iter(copy.prefix(u32::MAX)))?;
    let (index, chunk, reference) = find(session, copy.last_reply(), &chunks, chunk)?;
    let want = want(copy, chunk, reference.position, Tiers::All);
    Some(Place { epoch: copy.handle().epoch, index, want, reference })
}

/// The place in `chunks` that uses the least of `id`.
fn find(
    session: &SessionId,
    stamp: Stamp,
    chunks: &[ChunkRef],
    id: ChunkId,
) -> Option<(u32, ChunkRef, Reference)> {
    let places = (0..).zip(Reference::to_each(session, stamp, 0, chunks));
    let uses = places.filter(|(_, (chunk, _))| chunk.id == id && chunk.stripe.is_some());
    uses.map(|(index, (chunk, reference))| (index, chunk, reference)).min_by_key(|(_, chunk, _)| chunk.blocks)
}

/// Whether `listed` uses only some of `chunk`.
fn is_part(listed: ChunkRef, chunk: &Chunk) -> bool {
    // One that was listed under false versions may have a namesake of another size.
    (listed.blocks as usize) < chunk.len() && listed.bytes == chunk.bytes()
}
