//! The sessions that hold blocks which were put. [`tensorkeel_protocol::chains`] says what they are.
//!
//! A chain is not read by position, and may list chunks that nobody needs any more. So a chunk that cannot be had
//! makes no other useless, and a chain has arrived on a node once its former homes have said that they lack the rest.

use std::rc::Rc;

use foldhash::HashSet;
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, Result, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::chains::Predecessor;
use tensorkeel_protocol::copies::{Role, SessionCopy};
use tensorkeel_protocol::sessions::Appending;
use tensorkeel_protocol::state::{Command, NewChain, Origin, SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use super::holdings::{Bytes, Tiers, is_in_memory, want};
use super::marks::marks_of;
use crate::store::{Arrival, Possession, Purpose, Want};

/// What comes before a put in its conversation.
pub(crate) struct Lineage {
    /// The chain whose local copy lists that. It may be out of date.
    pub(crate) chain: SessionId,
    pub(crate) predecessor: Predecessor,
    pub(crate) chunks: Vec<ChunkRef>,
    /// The other node at which they are at home, if any.
    pub(crate) home: Option<NodeId>,
}

impl Sessions {
    /// What a put that begins with `next` follows, if its engine has just `read` these chunks of `chain`, the last up to `block`.
    ///
    /// Any chunks between those are not in use.
    pub(crate) fn lineage(
        &self,
        chain: &SessionId,
        read: &[ChunkId],
        block: u32,
        next: &Chunk,
    ) -> Option<Lineage> {
        let (copies, last) = (self.holdings.copies.borrow(), read.last()?);
        // Whatever extended or inherited a session's own chain would keep it beyond that session's free.
        let copy =
            copies.get(chain).filter(|copy| chain.as_chain().is_some() && copy.attached_to().is_none())?;
        let listed = || copy.chunks().iter().map(|held| held.chunk);
        let end = listed().rposition(|listed| listed.id == *last)? + 1;
        let read: HashSet<_> = read.iter().collect();
        let first_read = listed().position(|chunk| read.contains(&chunk.id)).unwrap_or(end);
        let in_use =
            listed().take(end).enumerate().filter(|(at, chunk)| *at < first_read || read.contains(&chunk.id));
        let mut chunks: Vec<_> = in_use.map(|(_, chunk)| chunk).collect();
        let first_key = next.whole().first_key;
        // A put that leaves a long chunk branches, once. After that the whole chunk counts as in use.
        let live = chunks.iter().rev().skip(1).map(|chunk| chunk.blocks).sum::<u32>() + block + 1;
        let predecessor = Predecessor::of(copy, live, first_key);
        chunks.retain(|chunk| chunk.first_key != first_key);
        let home = copy.holders().first().filter(|_| copy.role() != Role::Home).map(|holder| holder.node);
        Some(Lineage { chain: chain.clone(), predecessor, chunks, home })
    }

    /// What a new chain may inherit of `lineage`: that which the directory lists now, and nothing if it does not say.
    ///
    /// A node that has not heard of a drop would otherwise bring the dropped blocks back. A drop that frees `origin` after
    /// this fences every shard next, and so either finds that chain or has it refused. Take its [`NewChain::since`] first.
    pub(crate) async fn prepare_branch(&self, lineage: &Lineage, deadline: Instant) -> Result<NewChain> {
        let (origin, mut chunks) = (&lineage.chain, lineage.chunks.clone());
        if chunks.is_empty() || self.directory.is_down(origin.slot()) {
            return Ok(NewChain::default());
        }
        let record = self.unless_silent(origin, deadline, |until| self.peek_record(origin, until)).await;
        // A prompt is only ever branched from, so nothing else would adopt it.
        if record.as_ref().is_some_and(|it| it.is_recovered) {
            let adopt = Command::Session(origin.clone(), SessionOp::Adopt);
            self.directory.commit(origin.slot(), adopt, deadline, drop).await?;
        }
        let listed: HashSet<_> = record.iter().flat_map(|it| &it.chunks).map(|chunk| chunk.id).collect();
        chunks.retain(|chunk| listed.contains(&chunk.id));
        let origin = origin.as_chain().zip(record).map(|(head, record)| Origin::of(head, record.incarnation));
        Ok(NewChain { origin: origin.filter(|_| !chunks.is_empty()), chunks, ..NewChain::default() })
    }

    /// Creates `chain` as `record` says, with `new` after what it inherits.
    pub(crate) async fn create_chain(
        &self,
        chain: &SessionId,
        mut record: NewChain,
        new: &[Chunk],
        each_key: bool,
        deadline: Instant,
    ) -> Result<Verdict> {
        let lock = self.lock(chain, deadline).await?;
        // A branch begins in this node's group, or all that follow one prompt would write to the same.
        let listing = self.listing_of(new, 0, record.chunks.last().map(|it| it.stripe.is_some()), None);
        record.chunks.extend(&listing);
        let marks = marks_of(&chain.namespace, record.inherited, new, |_| each_key);
        let op = SessionOp::CreateChain(Box::new(record));
        let command = Command::Keyed(chain.clone(), op.clone(), marks);
        Ok(self.commit_as(lock, command, op, new.to_vec(), None, deadline).await?.0.verdict)
    }

    /// Appends `new` to `chain`, unless that has gone, moved on or got their first key. Returns whether they have landed.
    pub(crate) async fn extend_chain(
        self: &Rc<Self>,
        chain: &SessionId,
        new: &[Chunk],
        each_key: bool,
        deadline: Instant,
    ) -> Result<bool> {
        let mut lock = self.lock(chain, deadline).await?;
        if self.role(chain) != Some(Role::Home) {
            let reply;
            (reply, lock) = self.commit(lock, SessionOp::Open, Vec::new(), deadline).await?;
            if reply.handle_for(self.me).is_some() {
                // Its other branches come too, since the former home is about to let go of them.
                let others = self.holdings.fetch(chain, u32::MAX, |_, _| true, Purpose::Turn, Tiers::Memory);
                self.settle_after(chain, others.finish());
            }
        }
        let handle = self.holdings.with_copy(chain, |copy| {
            (Predecessor::of(copy, u32::MAX, new[0].whole().first_key) == Predecessor::Home)
                .then(|| copy.handle())
        });
        let Some(handle) = handle.flatten() else { return Ok(false) };
        let appending =
            Appending::new(handle, handle.len, new.iter().map(|chunk| chunk.len() as u32).sum(), false);
        let marks = marks_of(&chain.namespace, handle.len, new, |_| each_key);
        Ok(self.drive_append(lock, appending, (new, marks), 0, || false, None, deadline).await?.is_ok())
    }

    /// Holds up the put that has added so many chunks to `chain`, if the drives are far behind.
    pub(crate) async fn throttle_put(&self, chain: &SessionId, chunks: usize, deadline: Instant) {
        let store = &self.holdings.store;
        let last = |copy: &SessionCopy<_>| {
            Vec::from_iter(copy.chunks().iter().rev().take(chunks).map(|it| it.chunk))
        };
        // A put keeps its share of memory meanwhile, so the waits of all that queue for it would add up.
        if let Some(last) =
            self.holdings.with_copy(chain, last).filter(|_| !store.memory().keeps_puts_waiting())
        {
            store.disks().throttle(&last, deadline).await;
        }
    }

    /// A put relies on `chain`, which is then no longer a recovered one. Returns false if it turns out to have gone.
    pub(crate) async fn adopt(&self, chain: &SessionId, deadline: Instant) -> Result<bool> {
        if self.is_recovered(chain) {
            let lock = self.lock(chain, deadline).await?;
            self.commit(lock, SessionOp::Adopt, Vec::new(), deadline).await?;
        }
        Ok(self.role(chain).is_some())
    }

    /// Brings the copy of `chain` up to date, or makes one. Returns whether its shard has listed it.
    ///
    /// A shard that is not known to be down is waited for until `least`, if not longer.
    pub(crate) async fn list_unless_silent(
        &self,
        chain: &SessionId,
        least: Instant,
        deadline: Instant,
    ) -> bool {
        let reply =
            self.unless_silent(chain, deadline, |until| self.read_reply(chain, true, least.max(until))).await;
        reply.is_some_and(|reply| reply.session.is_some())
    }

    /// A position that the shard of `session` is known to have passed.
    pub(crate) fn last_heard(&self, session: &SessionId) -> Stamp {
        let incarnation = self.holdings.with_copy(session, |copy| copy.handle().incarnation);
        self.directory.last_heard(session.slot()).max(incarnation.unwrap_or_default())
    }

    /// The chunks of the local copy that are not here, from the one at index `first` on.
    pub(super) fn absent(&self, session: &SessionId, first: usize) -> Vec<ChunkRef> {
        let absent = self.holdings.with_copy(session, |copy| {
            copy.chunks()
                .iter()
                .skip(first)
                .filter(|held| !is_in_memory(held))
                .map(|held| held.chunk)
                .collect()
        });
        absent.unwrap_or_default()
    }

    /// The size of the chunks of `chain` that are on their way here.
    pub(crate) fn arriving_bytes(&self, chain: &SessionId) -> u64 {
        let arriving = |copy: &SessionCopy<_>| {
            let chunks = copy.chunks().iter().filter(|it| !is_in_memory(it) && self.holdings.may_have(it));
            chunks.map(|held| u64::from(held.chunk.bytes)).sum()
        };
        self.holdings.with_copy(chain, arriving).unwrap_or(0)
    }

    /// Fetches what the former homes of `chain` still have. Returns whether they have nothing more, if they are to be released.
    ///
    /// The put that made this node its home may have given up before it could ask, or found them silent.
    pub(super) async fn complete_chain(&self, chain: &SessionId) -> bool {
        let unsettled =
            || self.holdings.with_copy(chain, |copy| copy.owes_settlement().then(|| copy.handle().epoch));
        let Some(Some(epoch)) = unsettled() else { return true };
        let mut fewest = usize::MAX;
        loop {
            let absent = self.absent(chain, 0);
            if absent.is_empty() {
                return true;
            }
            match self.census(chain, &absent, |holder| holder.needed).await {
                Some(Possession::Lacks) => {
                    let denied: HashSet<_> = absent.iter().map(|chunk| chunk.id).collect();
                    return unsettled().flatten().is_none_or(|now| now == epoch)
                        && self.absent(chain, 0).iter().all(|chunk| denied.contains(&chunk.id));
                }
                Some(Possession::Has) if absent.len() < fewest => fewest = absent.len(),
                _ => return false,
            }
            let fetch = self.holdings.fetch(chain, u32::MAX, |_, _| true, Purpose::Background, Tiers::Memory);
            fetch.unpinned().await;
        }
    }

    /// A put has stored `new` in `chain`, after the chunks `before`, or relies on those.
    pub(crate) fn note_put(&self, chain: &SessionId, before: &[ChunkRef], new: &[Chunk]) {
        let used: HashSet<_> = before.iter().map(|chunk| chunk.id).chain(new.iter().map(Chunk::id)).collect();
        self.holdings.touch(chain, |_, chunk| used.contains(&chunk.id));
    }

    /// Looks at the chunks that the copy of `session` lists, if there is one.
    pub(crate) fn with_list<T>(
        &self,
        session: &SessionId,
        look: impl FnOnce(&mut dyn Iterator<Item = ChunkRef>) -> T,
    ) -> Option<T> {
        self.holdings.with_copy(session, |copy| look(&mut copy.prefix(u32::MAX)))
    }

    /// The index of the chunk in that list which has the block at `position`.
    pub(crate) fn chunk_at(&self, session: &SessionId, position: u32) -> Option<usize> {
        self.holdings.with_copy(session, |copy| Some(copy.locate(position)?.0))?
    }

    /// Whether the copy of `chain` lists a chunk that is `wanted`.
    pub(crate) fn lists(&self, chain: &SessionId, wanted: impl Fn(&ChunkRef) -> bool) -> bool {
        self.holdings.with_copy(chain, |copy| copy.chunks().iter().any(|held| wanted(&held.chunk)))
            == Some(true)
    }

    /// Starts to fetch the chunks of `chain` that are `wanted`, by index, for an engine that waits.
    pub(crate) fn take_chunks(
        &self,
        chain: &SessionId,
        wanted: impl FnMut(usize, &ChunkRef) -> bool,
        purpose: Purpose,
    ) -> Vec<(ChunkRef, Arrival)> {
        let gathered = self.holdings.fetch(chain, u32::MAX, wanted, purpose, Tiers::All);
        let arrival = |bytes| match bytes {
            Bytes::Here(chunk) => Arrival::ready(Ok(chunk)),
            Bytes::Coming(arrival) => arrival,
        };
        gathered.parts.into_iter().map(|(chunk, bytes)| (chunk, arrival(bytes))).collect()
    }

    /// Where the chunks of `session` that are `wanted`, by index, may be.
    pub(crate) fn locate(
        &self,
        session: &SessionId,
        mut wanted: impl FnMut(usize, &ChunkRef) -> bool,
    ) -> Vec<Want> {
        let wants = self.holdings.with_copy(session, |copy| {
            let mut end = 0;
            let located = copy.chunks().iter().enumerate().filter_map(|(index, held)| {
                end += held.chunk.blocks;
                wanted(index, &held.chunk)
                    .then(|| want(copy, held.chunk, end - held.chunk.blocks, Tiers::All))
            });
            located.collect()
        });
        wants.unwrap_or_default()
    }
}
