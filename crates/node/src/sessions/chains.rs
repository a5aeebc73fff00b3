//! The sessions that hold blocks which were put. [`tensorkeel_protocol::chains`] says what they are.
//!
//! A chain is not read by position, and may list chunks that nobody needs any more. So a chunk that cannot be had
//! makes no other useless, and a chain has arrived on a node once its former homes have said that they lack the rest.

use std::num::NonZeroU32;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tensorkeel_core::{ChunkId, ChunkRef, Error, KeyId, Namespace, NodeId, Result, SessionId, Stamp};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::chains::{Predecessor, Putting};
use tensorkeel_protocol::copies::{Held, Role, SessionCopy};
use tensorkeel_protocol::sessions::Appending;
use tensorkeel_protocol::state::{
    Branching, ChunkKeys, Command, Fingerprint, Origin, PutFor, Reply, SessionOp, Verdict,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::Sessions;
use super::holdings::{Bytes, Tiers, first_own_chunk, is_in_memory, resident, want};
use super::prefix::Prefix;
use crate::store::{Arrival, Cached, Patience, Possession, Purpose, Want};

/// For how long a put goes on asking drives that may have a chunk, before it drops that.
const DRIVES_PATIENCE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// How often in a row a put fetches in vain what a holder says that it has.
const MAX_FRUITLESS_FETCHES: u32 = 6;

/// What comes before a put in its conversation.
pub(crate) struct Lineage {
    pub(crate) predecessor: Predecessor,
    pub(crate) chunks: Vec<ChunkRef>,
    /// The chain whose local copy lists them. That may be out of date.
    pub(crate) chain: Option<SessionId>,
    /// The other node at which they are at home, if any.
    pub(crate) home: Option<NodeId>,
}

/// A put in a local copy, whose link may have been lost with the shard of its first key.
pub(crate) struct Unlinked {
    /// The indices of its chunks.
    pub(crate) chunks: Range<usize>,
    pub(crate) first: ChunkRef,
    /// The generation that the shard has now.
    generation: u32,
}

impl Sessions {
    /// What a put that begins with `next` follows, if its predecessor is `block` of `chunk` in `chain`.
    ///
    /// `read` are the chunks that its engine has just found, if that is known. Any between them are not in use.
    pub(crate) fn lineage(
        &self,
        chain: &SessionId,
        (chunk, block): (ChunkId, u32),
        read: &[ChunkId],
        next: &Chunk,
    ) -> Option<Lineage> {
        let (copies, head) = (self.holdings.copies.borrow(), chain.as_chain()?);
        // Whatever extended or inherited a session's own chain would keep it beyond that session's free.
        let copy = copies.get(chain).filter(|copy| copy.attached_to().is_none())?;
        let listed = || copy.chunks().iter().map(|held| held.chunk);
        let end = listed().rposition(|listed| listed.id == chunk)? + 1;
        let read: HashSet<_> = read.iter().collect();
        let first_read = listed().position(|chunk| read.contains(&chunk.id)).unwrap_or(end);
        let in_use =
            listed().take(end).enumerate().filter(|(at, chunk)| *at < first_read || read.contains(&chunk.id));
        let mut chunks: Vec<_> = in_use.map(|(_, chunk)| chunk).collect();
        let live = chunks.iter().rev().skip(1).map(|chunk| chunk.blocks).sum::<u32>() + block + 1;
        let first_key = next.whole().first_key;
        chunks.retain(|chunk| chunk.first_key != first_key);
        let predecessor = Predecessor::of(&chain.namespace, head, copy, live, first_key);
        let home = copy.holders().first().filter(|_| copy.role() != Role::Home).map(|holder| holder.node);
        Some(Lineage { predecessor, chunks, chain: Some(chain.clone()), home })
    }

    /// Keeps those of `chunks` that the directory lists for `origin` now, and none if it does not say. `heir` may inherit them.
    ///
    /// A node that has not heard of a drop would otherwise bring the dropped blocks back. A drop that frees `origin` after
    /// this fences the shard of `heir` next, and so either finds that chain or has it refused.
    pub(crate) async fn prepare_branch(
        &self,
        origin: &SessionId,
        heir: &SessionId,
        chunks: &mut Vec<ChunkRef>,
        deadline: Instant,
    ) -> Result<Option<Branching>> {
        let may_answer =
            !self.directory.is_down(origin.slot()) && self.wait_limit(origin, deadline).is_some();
        if chunks.is_empty() || !may_answer {
            chunks.clear();
            return Ok(None);
        }
        let read = Command::Session(heir.clone(), SessionOp::Read { hold: false });
        let since = self.directory.commit(heir.slot(), read, deadline, |reply| reply.as_of).await?;
        let record = match self.wait_limit(origin, deadline) {
            Some(until) => self.peek_record(origin, until).await.ok(),
            None => None,
        };
        // A prompt is only ever branched from, so nothing else would adopt it.
        if record.as_ref().is_some_and(|it| it.is_recovered) {
            let adopt = Command::Session(origin.clone(), SessionOp::Share(None));
            self.directory.commit(origin.slot(), adopt, deadline, drop).await?;
        }
        let listed: HashSet<_> = record.iter().flat_map(|it| &it.chunks).map(|chunk| chunk.id).collect();
        chunks.retain(|chunk| listed.contains(&chunk.id));
        let origin = origin.as_chain().zip(record).map(|(head, record)| Origin::of(head, record.incarnation));
        Ok(origin.filter(|_| !chunks.is_empty()).map(|origin| Branching { origin, since }))
    }

    /// Creates `chain`, which inherits some chunks and then has `new`.
    #[expect(clippy::too_many_arguments, reason = "each is a part of the record that it makes")]
    pub(crate) async fn create_chain(
        &self,
        chain: &SessionId,
        inherited: &[ChunkRef],
        branching: Option<Branching>,
        new: &[Chunk],
        claimed_in: Option<NonZeroU32>,
        attached_to: Option<Arc<PutFor>>,
        deadline: Instant,
    ) -> Result<Reply> {
        let lock = self.lock(chain, deadline).await?;
        // A branch begins in this node's group, or all that follow one prompt would write to the same.
        let mut listing = self.listing_of(new, 0, inherited.last().map(|it| it.stripe.is_some()), None);
        listing[0].claimed_in = claimed_in;
        let chunks = [inherited, &listing].concat();
        let op = match attached_to {
            Some(session) => SessionOp::CreateAttached(chunks.clone(), session),
            None => SessionOp::Create(chunks.clone()),
        };
        let keys = keys_of(&chain.namespace, new);
        let command = match branching {
            Some(branching) => Command::Branch(chain.clone(), chunks, branching, keys),
            None => Command::Keyed(chain.clone(), op.clone(), keys),
        };
        let reply = self.commit_as(lock, command, op, new.to_vec(), None, deadline).await?.0;
        if reply.verdict == Verdict::Applied {
            self.throttle(chain, &listing, deadline).await;
        }
        Ok(reply)
    }

    /// Makes this node the home of `chain`, if that exists.
    pub(crate) async fn open_chain(self: &Rc<Self>, chain: &SessionId, deadline: Instant) -> Result<Reply> {
        let lock = self.lock(chain, deadline).await?;
        let (reply, _lock) = self.commit(lock, SessionOp::Open, Vec::new(), deadline).await?;
        if reply.handle_for(self.me).is_some() {
            // Its other branches come too, since the former home is about to let go of them.
            let others = self.holdings.fetch(chain, u32::MAX, |_, _| true, Purpose::Turn, Tiers::Memory);
            self.settle_after(chain, others.finish());
        }
        Ok(reply)
    }

    /// Waits for whatever can be had of `chain`, from the chunk at index `first` on, and pins it.
    ///
    /// A put is about to drop the rest. So each holder has denied having that, or has been asked in vain for half a second.
    pub(crate) async fn recover_chain(
        &self,
        chain: &SessionId,
        first: usize,
        deadline: Instant,
    ) -> Result<Prefix> {
        let (mut fewest, mut fruitless, mut failed_at) = (usize::MAX, 0, None);
        let unsure =
            || Error::Unavailable(format!("the holders of {chain} neither give its blocks nor lack them"));
        while fruitless < MAX_FRUITLESS_FETCHES && Instant::now() < deadline {
            let wanted = |index, chunk: &ChunkRef| index >= first && !self.is_given_up(chain, index, chunk);
            let gathered = self.holdings.fetch(chain, u32::MAX, wanted, Purpose::Turn, Tiers::All);
            let pinned = gathered.wait_for_any(chain, deadline).await?;
            let absent = self.absent(chain, first);
            if absent.is_empty() {
                return Ok(pinned);
            }
            let is_early = failed_at.get_or_insert_with(Instant::now).elapsed() < DRIVES_PATIENCE;
            if is_early && self.holdings.store.disks().may_have_any(&absent).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            match timeout_at(deadline, self.census(chain, &absent, |_| true, Patience::Full)).await {
                Ok(Some(Possession::Has)) => {}
                Ok(Some(Possession::Lacks | Possession::Unknown)) => return Ok(pinned),
                Ok(None) | Err(_) => break,
            }
            fruitless = if absent.len() < fewest { 0 } else { fruitless + 1 };
            fewest = fewest.min(absent.len());
            sleep(RETRY_PAUSE * fruitless).await;
        }
        Err(unsure())
    }

    /// The chunks of the local copy that are not here and not given up, from the one at index `first` on.
    pub(super) fn absent(&self, session: &SessionId, first: usize) -> Vec<ChunkRef> {
        let absent = self.holdings.with_copy(session, |copy| {
            copy.chunks()
                .iter()
                .enumerate()
                .skip(first)
                .filter(|(index, held)| {
                    !is_in_memory(held) && !self.is_given_up(session, *index, &held.chunk)
                })
                .map(|(_, held)| held.chunk)
                .collect()
        });
        absent.unwrap_or_default()
    }

    /// Waits until the copy of `chain` shows the outcome of this node's earlier requests about it.
    pub(crate) async fn await_requests(&self, chain: &SessionId, deadline: Instant) -> Result<()> {
        self.lock(chain, deadline).await.map(drop)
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
            match self.census(chain, &absent, |holder| holder.needed, Patience::Once).await {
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

    /// Appends `new` where `putting` says. Returns whether that has landed.
    pub(crate) async fn extend_chain(
        self: &Rc<Self>,
        chain: &SessionId,
        epoch: Stamp,
        putting: &Putting,
        new: &[Chunk],
        claimed_in: Option<NonZeroU32>,
        deadline: Instant,
    ) -> Result<bool> {
        let lock = self.lock(chain, deadline).await?;
        let place = self.holdings.with_copy(chain, |copy| {
            // A chunk that was listed under false versions has no bytes, even if their true chunk is resident.
            let is_here = |held: &Held<Cached>| {
                resident(held).is_some_and(|it| it.whole().first_key == held.chunk.first_key)
            };
            let (at, kept) = putting.place(copy, epoch, is_here)?;
            let kept = kept.into_iter().filter_map(|held| Some((resident(held)?, held.chunk.claimed_in)));
            Some((copy.handle(), at, Vec::from_iter(kept)))
        });
        let Some((handle, at, mut kept)) = place.flatten() else { return Ok(false) };
        kept.retain(|(kept, _)| new.iter().all(|chunk| chunk.id() != kept.id()));
        let mut claims = vec![None; new.len()];
        claims[0] = claimed_in;
        claims.extend(kept.iter().map(|(_, claim)| *claim));
        let kept = Vec::from_iter(kept.into_iter().map(|(chunk, _)| chunk));
        let chunks = [new, &kept].concat();
        let blocks = chunks.iter().map(|chunk| chunk.len() as u32).sum();
        let appending = Appending::new(handle, at, blocks, at < handle.len);
        Ok(self.drive_append(lock, appending, &chunks, 0, &claims, || false, None, deadline).await?.is_ok())
    }

    /// A put has stored `new` in `chain`, after the chunks `before`. Returns the position of its first block there.
    pub(crate) fn note_put(&self, chain: &SessionId, before: &[ChunkRef], new: &[Chunk]) -> Option<u32> {
        let used: HashSet<_> = before.iter().map(|chunk| chunk.id).chain(new.iter().map(Chunk::id)).collect();
        self.holdings.touch(chain, |_, chunk| used.contains(&chunk.id));
        self.holdings.with_copy(chain, |copy| {
            let index = copy.chunks().iter().rposition(|held| held.chunk.id == new[0].id())?;
            Some(copy.chunks()[..index].iter().map(|held| held.chunk.blocks).sum())
        })?
    }

    /// The chains that have a copy here.
    pub(crate) fn chains(&self) -> Vec<SessionId> {
        let copies = self.holdings.copies.borrow();
        copies.iter().map(|(id, _)| id).filter(|id| id.as_chain().is_some()).cloned().collect()
    }

    /// Inherited chunks that are here and to which no hint leads, each with a chain that lists it. They have
    /// about `most` blocks at most, and count as announced from now on.
    pub(crate) fn take_unannounced(&self, most: usize) -> Vec<(SessionId, Chunk)> {
        let (copies, mut taken, mut blocks) = (self.holdings.copies.borrow(), Vec::new(), 0);
        for (chain, copy) in copies.iter().filter(|(id, _)| id.as_chain().is_some()) {
            for held in &copy.chunks()[..first_own_chunk(chain, copy)] {
                if let Some(bytes) = held.bytes.as_ref().filter(|bytes| bytes.is_unannounced())
                    && let Some(chunk) = bytes.get()
                {
                    bytes.mark_announced();
                    blocks += chunk.len();
                    taken.push((chain.clone(), chunk));
                }
            }
            if blocks >= most {
                break;
            }
        }
        taken
    }

    /// All that `chain` has inherited, if the hints of any of it that is here lead to this chain.
    pub(crate) fn inheritance(&self, chain: &SessionId) -> Vec<ChunkRef> {
        let is_served =
            |held: &Held<Cached>| held.bytes.as_ref().is_some_and(Cached::is_announced) && is_in_memory(held);
        let chunks = self.holdings.with_copy(chain, |copy| {
            let inherited = &copy.chunks()[..first_own_chunk(chain, copy)];
            inherited.iter().any(is_served).then(|| inherited.iter().map(|held| held.chunk).collect())
        });
        chunks.flatten().unwrap_or_default()
    }

    /// The chunks of the copy of `chain`, and how many of them it has inherited.
    pub(crate) fn parts_of(&self, chain: &SessionId) -> (Vec<ChunkRef>, usize) {
        let parts = self.holdings.with_copy(chain, |copy| {
            (copy.chunks().iter().map(|held| held.chunk).collect(), first_own_chunk(chain, copy))
        });
        parts.unwrap_or_default()
    }

    /// The chains that have inherited these chunks let go of them, and fetch them for no engine again.
    pub(crate) fn disinherit(&self, replaced: &HashSet<ChunkId>) {
        self.give_up_within(replaced, first_own_chunk);
    }

    /// The same for all chains that list them.
    pub(crate) fn give_up(&self, replaced: &HashSet<ChunkId>) {
        self.give_up_within(replaced, |_, copy| copy.chunks().len());
    }

    fn is_given_up(&self, chain: &SessionId, index: usize, chunk: &ChunkRef) -> bool {
        self.holdings.is_given_up(chain, index, chunk)
    }

    /// The puts in the copy of `chain` that have been neither given up nor [confirmed](Self::note_linked) since their loss.
    ///
    /// A chain whose own shard was lost has none. It has ended, and its copies go anyway.
    pub(crate) fn unlinked(&self, chain: &SessionId) -> Vec<Unlinked> {
        let (machine, linked) = (self.directory.machine(), self.holdings.linked.borrow());
        let generation_at = |slot| machine.topology().shard_at(slot).map_or(0, |it| it.token.generation);
        let puts = self.holdings.with_copy(chain, |copy| {
            let (mut puts, mut end) = (Vec::new(), copy.chunks().len());
            if copy.handle().epoch.generation < generation_at(chain.slot()) {
                return puts;
            }
            for (index, first) in copy.chunks().iter().map(|held| held.chunk).enumerate().rev() {
                let Some(claimed_in) = first.claimed_in else { continue };
                let chunks = index..std::mem::replace(&mut end, index);
                let generation = generation_at(first.first_key.within(&chain.namespace).slot());
                if claimed_in.get() < generation
                    && !self.is_given_up(chain, index, &first)
                    && linked.get(chain).and_then(|all| all.get(&(index, first.id))) != Some(&generation)
                {
                    puts.push(Unlinked { chunks, first, generation });
                }
            }
            puts
        });
        puts.unwrap_or_default()
    }

    /// No other version has won the first key of `put`.
    pub(crate) fn note_linked(&self, chain: &SessionId, put: &Unlinked) {
        if self.role(chain).is_some() {
            let mut linked = self.holdings.linked.borrow_mut();
            linked.entry(chain.clone()).or_default().insert((put.chunks.start, put.first.id), put.generation);
        }
    }

    /// The epoch of the copy of `chain`, and its chunks.
    pub(crate) fn listing(&self, chain: &SessionId) -> Option<(Stamp, Vec<ChunkRef>)> {
        let chunks = |copy: &SessionCopy<Cached>| copy.chunks().iter().map(|held| held.chunk).collect();
        self.holdings.with_copy(chain, |copy| (copy.handle().epoch, chunks(copy)))
    }

    fn give_up_within(
        &self,
        replaced: &HashSet<ChunkId>,
        end: fn(&SessionId, &SessionCopy<Cached>) -> usize,
    ) {
        for chain in self.chains() {
            self.holdings.copies.borrow_mut().edit(&chain, |copy| {
                for index in 0..end(&chain, copy) {
                    let chunk = copy.chunks()[index].chunk.id;
                    if replaced.contains(&chunk) {
                        copy.set_bytes(index, None);
                        self.holdings
                            .given_up
                            .borrow_mut()
                            .entry(chain.clone())
                            .or_default()
                            .insert((index, chunk));
                    }
                }
            });
        }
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
        mut wanted: impl FnMut(usize, &ChunkRef) -> bool,
        purpose: Purpose,
    ) -> Vec<(ChunkRef, Arrival)> {
        let wanted = |index, chunk: &ChunkRef| !self.is_given_up(chain, index, chunk) && wanted(index, chunk);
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
                (!self.is_given_up(session, index, &held.chunk) && wanted(index, &held.chunk))
                    .then(|| want(copy, held.chunk, end - held.chunk.blocks, Tiers::All))
            });
            located.collect()
        });
        wants.unwrap_or_default()
    }
}

/// The keys of `chunks`, as a chain's shard keeps them.
pub(crate) fn keys_of(namespace: &Namespace, chunks: &[Chunk]) -> ChunkKeys {
    let fingerprint = |key| Fingerprint::of(KeyId::of(namespace, key));
    chunks.iter().map(|chunk| (chunk.id(), chunk.keys_from(0).map(fingerprint).collect())).collect()
}
