//! Truncates and forks that end inside a chunk which is meant for the drives.
//!
//! The drives keep a chunk whole for as long as any session lists a part of it. So the blocks that stay are copied to a chunk of
//! their own, which is listed instead. Neither call may fail for want of those bytes or of room, so it then lists the part.
//! The session's home replaces that with a copy as soon as it can.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::disk::Reference;
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::{SessionOp, Verdict};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::Sessions;
use super::holdings::{Tiers, is_resident};
use crate::store::{Cached, Need, Purpose};

/// For one attempt to replace a part, and between the passes over all.
const ATTEMPT_TIME: Duration = Duration::from_secs(2);

/// The chunks of which sessions at home here may list only a part.
#[derive(Default)]
pub(super) struct Parts {
    left: RefCell<BTreeSet<(SessionId, ChunkId)>>,
    has_more: Notify,
}

impl Parts {
    /// `session` lists `part` of `chunk`, which may be all of it.
    pub(super) fn check(&self, session: &SessionId, part: ChunkRef, chunk: &Chunk) {
        if is_part(part, chunk) {
            self.note(session, part.id);
        }
    }

    fn note(&self, session: &SessionId, chunk: ChunkId) {
        if session.as_chain().is_none() {
            self.left.borrow_mut().insert((session.clone(), chunk));
            self.has_more.notify_one();
        }
    }
}

impl Sessions {
    /// The blocks before position `at` of the chunk that a truncate there would cut.
    pub(super) async fn kept_by_truncate(
        &self,
        session: &SessionId,
        at: u32,
        deadline: Instant,
    ) -> Option<(ChunkRef, Chunk)> {
        let (index, id) = self.holdings.with_copy(session, |copy| {
            let (index, part) = copy.prefix(at).enumerate().last()?;
            (part.stripe.is_some() && part.blocks < copy.chunks()[index].chunk.blocks)
                .then_some((index, part.id))
        })??;
        let kept = self.fetch_and_copy(session, at, index, deadline).await;
        if kept.is_none() {
            self.parts.note(session, id);
        }
        kept.flatten()
    }

    /// Runs as long as the node.
    pub(super) async fn replace_parts(self: Rc<Self>) {
        loop {
            if self.parts.left.borrow().is_empty() {
                self.parts.has_more.notified().await;
            }
            sleep(ATTEMPT_TIME).await;
            for (session, chunk) in self.parts.left.take() {
                if self.replace_part(&session, chunk, Instant::now() + ATTEMPT_TIME).await.is_none() {
                    self.parts.note(&session, chunk);
                }
            }
        }
    }

    /// It is `None` if that should be tried again. The next home of a session finds its parts as it fetches them.
    async fn replace_part(&self, session: &SessionId, id: ChunkId, deadline: Instant) -> Option<()> {
        let find = |copy: &SessionCopy<Cached>| {
            let index = copy.chunks().iter().position(|it| it.chunk.id == id && copy.role() == Role::Home)?;
            let at = copy.chunks()[..index].iter().map(|held| held.chunk.blocks).sum::<u32>();
            Some((index, at, copy.chunks()[index].chunk))
        };
        // The call that has noted it may still be under way.
        let lock = self.lock(session, deadline).await.ok()?;
        let Some(place @ (index, at, part)) = self.holdings.with_copy(session, find).flatten() else {
            return Some(());
        };
        drop(lock);
        let Some(kept) = self.fetch_and_copy(session, at + part.blocks, index, deadline).await else {
            return (!self.holdings.store.disks().may_have_any(&[part]).await).then_some(());
        };
        let Some((kept, chunk)) = kept else { return Some(()) };
        // The drives have the part, so they get the copy before it is listed.
        let (store, stamp) =
            (&self.holdings.store, self.holdings.with_copy(session, SessionCopy::last_reply)?);
        let _kept = store.memory().refer(&Arc::new(session.clone()), kept, Class::Unwritten);
        store.memory().admit(&chunk);
        let reference = Reference { session: session.clone(), stamp, position: at };
        store.disks().secure_copy(kept, Some(reference), Instant::now() + ATTEMPT_TIME).await;

        let deadline = Instant::now() + ATTEMPT_TIME;
        let lock = self.lock(session, deadline).await.ok()?;
        let op = self.holdings.with_copy(session, |copy| {
            let rest = copy.chunks().get(index + 1..).filter(|_| find(copy) == Some(place))?;
            // Other copies take this for a truncate, and a former home may have the only bytes of what follows.
            let is_safe =
                !copy.owes_settlement() || rest.iter().all(|it| it.chunk.stripe.is_some() || is_resident(it));
            let (epoch, chunks) =
                (copy.handle().epoch, [kept].into_iter().chain(rest.iter().map(|it| it.chunk)));
            is_safe.then(|| SessionOp::Append {
                epoch,
                at,
                truncate: true,
                chunks: chunks.collect(),
                only_cuts: true,
            })
        })??;
        let (reply, _) = self.commit(lock, op, Vec::new(), deadline).await.ok()?;
        (reply.verdict == Verdict::Applied).then_some(())
    }

    /// A copy of what the first `blocks` of `session` use of its chunk at `index`, unless they use all of that.
    ///
    /// It is `None` for want of the bytes or of room.
    async fn fetch_and_copy(
        &self,
        session: &SessionId,
        blocks: u32,
        index: usize,
        deadline: Instant,
    ) -> Option<Option<(ChunkRef, Chunk)>> {
        // One that has rotted here is fetched anew.
        for _ in 0..2 {
            let gathered =
                self.holdings.fetch(session, blocks, |it, _| it == index, Purpose::Turn, Tiers::All);
            let fetched = gathered.wait_for_any(session, halfway_to(deadline)).await.ok()?;
            let (part, chunk) = fetched.chunks.first()?;
            let kept = self.copy_part(session, *part, chunk, deadline).await;
            if kept.is_some() || !chunk.is_damaged() {
                return (kept.is_some() || !is_part(*part, chunk)).then_some(kept);
            }
        }
        None
    }

    /// A chunk with only the blocks that `part` uses, if it uses some of one that is meant for the drives.
    pub(super) async fn copy_part(
        &self,
        session: &SessionId,
        part: ChunkRef,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Option<(ChunkRef, Chunk)> {
        if !is_part(part, chunk) {
            return None;
        }
        let (memory, until) = (self.holdings.store.memory(), halfway_to(deadline));
        let copy = memory.copy_front(
            chunk,
            part.blocks as usize,
            &session.namespace,
            Need::of_call(Some(session), until),
        );
        let copy = timeout_at(until, copy).await.ok()?.ok()?;
        // All copies of these blocks choose the same drives, and so share the fragments.
        Some((ChunkRef { stripe: part.stripe, ..copy.whole() }, copy))
    }
}

/// Whether `part` uses only some of a chunk that is meant for the drives.
fn is_part(part: ChunkRef, chunk: &Chunk) -> bool {
    // One that was listed under false versions may have a namesake of another size.
    part.stripe.is_some() && (part.blocks as usize) < chunk.len() && part.bytes == chunk.bytes()
}

/// The rest of the time is for the commit.
fn halfway_to(deadline: Instant) -> Instant {
    let now = Instant::now();
    now + deadline.saturating_duration_since(now) / 2
}
