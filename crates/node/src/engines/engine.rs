//! One engine's share of the node's memory: the drafts that it may write and the pins that it may read.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use futures::FutureExt;
use tensorkeel_core::engine::{
    DraftId, MAX_CALL_BLOCKS, MAX_INLINE_BYTES, NewBlocks, Part, Payload, PinId, Request, Response, Span,
    View,
};
use tensorkeel_core::{BlockInfo, ChunkId, Error, Namespace, Result, SessionId, Version};
use tensorkeel_memory::{Chunk, Draft, WeakChunk};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use super::account::{Charge, Permit};
use super::fate::{FateReport, Recipient};
use super::feed::{Backlog, Batch, Feed};
use super::gate::Gate;
use super::outbox::{Outbox, Presence};
use super::pace::Pace;
use super::places::Places;
use super::reservation::{Reservation, Share, SharedDraft, check_fit};
use crate::store::{Allowance, Memory, Need, Ticket, reading};
use crate::waits;

/// The most views that one engine may hold.
const MAX_PINS: usize = 65_536;
/// The most reservations that one engine may hold.
const MAX_DRAFTS: usize = 16_384;

/// The caller of a request.
pub struct Engine {
    memory: Rc<Memory>,
    permit: Rc<Permit>,
    grants: RefCell<Grants>,
    /// Ids are never reused, so a repeated release cannot end somebody else's view.
    last_id: Cell<u64>,
    /// The count for the whole node.
    pins: Rc<Cell<u64>>,
    pub(super) pace: Rc<Pace>,
    /// For its resolves and streams that wait for chunks.
    pub(crate) waits: Rc<Places>,
    /// For its calls that make other nodes work.
    pub(crate) gate: Rc<Gate>,
    outbox: Rc<Outbox>,
    /// By call, the reports of the changes that it is about to make for all ranks.
    joint_reports: RefCell<HashMap<u64, Rc<FateReport>>>,
}

/// Memory that an engine may be using. Dropping it frees that memory.
#[derive(Default)]
pub(super) struct Grants {
    pins: HashMap<PinId, Pin>,
    drafts: HashMap<DraftId, (Draft, (Charge, Option<Allowance>))>,
    /// Those of large puts. Each lasts from its draft's reservation to the end of the call that uses it.
    tickets: HashMap<DraftId, Ticket>,
    shares: HashMap<DraftId, Share>,
}

/// See [`Engine::share_fate`].
pub(crate) struct SharedFate<'a>(&'a Engine, u64);

/// A view that keeps nothing, and that any engine can pin as far as its chunks are still in memory.
pub(crate) struct WeakView {
    view: View,
    /// One for each span.
    chunks: Vec<WeakChunk>,
    guards: Vec<Weak<dyn Any>>,
}

struct Pin {
    chunks: Vec<Chunk>,
    guard: Rc<dyn Any>,
    _charge: Charge,
    count: Rc<Cell<u64>>,
    /// What follows, if this is the last view so far of a stream.
    backlog: Option<Rc<Backlog>>,
    /// See [`Engine::on_release`].
    on_release: Option<Box<dyn FnOnce(u32)>>,
}

impl Engine {
    pub(super) fn new(
        memory: Rc<Memory>,
        permit: Rc<Permit>,
        pins: Rc<Cell<u64>>,
        outbox: Rc<Outbox>,
    ) -> Self {
        let (pace, waits, gate) = (Pace::new(), Places::new(outbox.clone()), Gate::new(outbox.clone()));
        Self {
            memory,
            permit,
            grants: RefCell::default(),
            last_id: Cell::new(0),
            pins,
            pace,
            waits,
            gate,
            outbox,
            joint_reports: RefCell::default(),
        }
    }

    /// Has the engine told what comes of its change `call`.
    pub(crate) fn report_fate(&self, call: u64) -> Rc<FateReport> {
        let joint = self.joint_reports.borrow_mut().remove(&call);
        joint.unwrap_or_else(|| FateReport::new(Recipient::Engine(self.outbox.clone(), call)))
    }

    pub(crate) fn presence(&self) -> Presence {
        Presence(Rc::downgrade(&self.outbox))
    }

    /// Has the fate of `call` go to `reports` instead, if that change begins before the result is dropped.
    pub(crate) fn share_fate(
        &self,
        call: u64,
        reports: impl Iterator<Item = Rc<FateReport>>,
    ) -> SharedFate<'_> {
        self.joint_reports.borrow_mut().insert(call, FateReport::new(Recipient::Ranks(reports.collect())));
        SharedFate(self, call)
    }

    /// Keeps `guard`, which holds `bytes`, until the engine releases the pin or dies. The answer must name the pin.
    pub fn pin(&self, guard: impl Any, bytes: u64) -> Result<PinId> {
        self.pin_chunks(Vec::new(), guard, bytes)
    }

    /// The guard that was given to [`Self::pin`].
    pub(crate) fn pinned<T: Any + Clone>(&self, id: PinId) -> Result<T> {
        let guard = self.grants.borrow().pins.get(&id).and_then(|pin| pin.guard.downcast_ref().cloned());
        guard.ok_or_else(|| Error::Invalid(format!("pin {} is not for this call", id.0)))
    }

    fn pin_chunks(&self, chunks: Vec<Chunk>, guard: impl Any, bytes: u64) -> Result<PinId> {
        if self.grants.borrow().pins.len() >= MAX_PINS {
            return Err(Error::Full(format!("this engine holds {MAX_PINS} views: release some")));
        }
        let (_charge, id) = (self.permit.charge(bytes)?, PinId(self.next_id()));
        self.pins.update(|pins| pins + 1);
        self.grants.borrow_mut().pins.insert(
            id,
            Pin {
                chunks,
                guard: Rc::new(guard),
                _charge,
                count: self.pins.clone(),
                backlog: None,
                on_release: None,
            },
        );
        Ok(id)
    }

    /// Pins these blocks of these chunks, as a view that is complete and current. `guard` lasts as long.
    pub fn view(
        &self,
        parts: impl IntoIterator<Item = (Chunk, Range<u32>)>,
        guard: impl Any,
    ) -> Result<View> {
        let (spans, chunks): (_, Vec<Chunk>) = parts
            .into_iter()
            .map(|(chunk, blocks)| (chunk.span(blocks.start, blocks.len() as u32), chunk))
            .unzip();
        let bytes = chunks.iter().map(|chunk| u64::from(chunk.bytes())).sum();
        Ok(View {
            pin: self.pin_chunks(chunks, guard, bytes)?,
            spans,
            bytes,
            missed: 0,
            arriving: 0,
            shed: false,
            stale: false,
            recovered: false,
        })
    }

    /// What a call that begins now must pass to [`Self::name_checked`].
    pub(super) fn checks(&self) -> u64 {
        self.memory.arena().checks()
    }

    /// Has `view` name the chunks that the node has checked `since`, so that the engine does not hash them again.
    pub(super) fn name_checked(&self, view: &mut View, since: u64) {
        let grants = self.grants.borrow();
        let chunks = grants.pins.get(&view.pin).map_or(&[][..], |pin| &pin.chunks);
        for (chunk, span) in chunks.iter().zip(&mut view.spans) {
            span.is_checked |= chunk.span(0, 0).manifest == span.manifest && chunk.is_checked_since(since);
        }
    }

    /// How many blocks of `view` come from each origin.
    pub(crate) fn take_origins(&self, view: &View) -> [u64; 3] {
        let (grants, mut blocks) = (self.grants.borrow(), [0; 3]);
        let chunks = grants.pins.get(&view.pin).map_or(&[][..], |pin| &pin.chunks);
        for (chunk, span) in chunks.iter().zip(&view.spans) {
            blocks[chunk.take_origin()] += u64::from(span.blocks);
        }
        blocks
    }

    /// Follows a `view` whose spans lie in these `pins` of this engine.
    pub(crate) fn weak_view(&self, view: View, pins: &[PinId]) -> Result<WeakView> {
        let (grants, unpinned) =
            (self.grants.borrow(), || Error::Unavailable("rank 0 has lost its view".into()));
        let pins = Vec::from_iter(pins.iter().filter_map(|pin| grants.pins.get(pin)));
        let pinned = pins.iter().flat_map(|pin| &pin.chunks).map(|chunk| (chunk.span(0, 0).manifest, chunk));
        let pinned = HashMap::from_iter(pinned);
        let chunks = view.spans.iter().map(|span| {
            let chunk = pinned.get(&span.manifest)?;
            (span.first as usize + span.blocks as usize <= chunk.len()).then(|| chunk.downgrade())
        });
        let chunks = chunks.collect::<Option<_>>().ok_or_else(unpinned)?;
        Ok(WeakView { view, chunks, guards: pins.iter().map(|pin| Rc::downgrade(&pin.guard)).collect() })
    }

    /// Pins `weak`, up to the first chunk that has left memory or has been found rotten.
    pub(crate) fn pin_again(&self, WeakView { view, chunks, guards }: &WeakView) -> Result<View> {
        let chunks = Vec::from_iter(chunks.iter().map_while(|it| it.upgrade().filter(|it| !it.is_damaged())));
        let guards = Vec::from_iter(guards.iter().map(Weak::upgrade));
        // The node's check counts for as long as the view that it was made for.
        let is_held = guards.iter().all(Option::is_some);
        let spans =
            view.spans[..chunks.len()].iter().map(|it| Span { is_checked: it.is_checked && is_held, ..*it });
        let (spans, bytes) = (Vec::from_iter(spans), chunks.iter().map(|it| u64::from(it.bytes())).sum());
        let pin = match chunks.is_empty() {
            true => PinId::NONE,
            false => self.pin_chunks(chunks, guards, bytes)?,
        };
        let gone: u32 = view.spans[spans.len()..].iter().map(|span| span.blocks).sum();
        let found = View { pin, spans, bytes, ..*view };
        let missed = gone.saturating_add(view.missed).saturating_add(view.arriving);
        Ok(if gone == 0 { found } else { View { missed, arriving: 0, shed: false, ..found } })
    }

    fn follow_with(&self, pin: PinId, backlog: Option<Rc<Backlog>>) {
        self.grants.borrow_mut().pins.get_mut(&pin).expect("it was just pinned").backlog = backlog;
    }

    /// Runs `fetch`, which gives up by a deadline of its own, and pins the first blocks that it pushes.
    pub(crate) async fn stream(&self, wanted: u32, fetch: impl AsyncFnOnce(Feed) + 'static) -> Result<View> {
        let (backlog, feed) = Backlog::new(self.permit.clone(), wanted, self.checks());
        let mut fetch = Box::pin(waits::continued(async move { fetch(feed).await }));
        if fetch.as_mut().now_or_never().is_none() {
            self.pace.spawn(fetch);
        }
        self.view_from(backlog).await
    }

    /// Pins the blocks that follow a view of [`Self::stream`].
    pub(crate) async fn next(&self, after: PinId) -> Result<View> {
        let backlog = self.grants.borrow_mut().pins.get_mut(&after).and_then(|pin| pin.backlog.take());
        self.view_from(backlog.ok_or_else(|| Error::Invalid(format!("nothing follows view {}", after.0)))?)
            .await
    }

    /// Seals new blocks, cut into chunks. The last `state` of them begin a chunk.
    ///
    /// Inline bytes are checked against their versions. A draft's are too many for the control thread: the
    /// client hashed them where they lie, and each transfer and the scrubber do so again.
    pub async fn take_payload(
        &self,
        namespace: &Namespace,
        new: NewBlocks,
        session: Option<&SessionId>,
        state: u32,
        deadline: Instant,
    ) -> Result<Vec<Chunk>> {
        let pinned = self.pinned_parts(namespace, &new)?;
        let rest = &new.blocks[pinned.iter().map(|(_, blocks)| blocks.len()).sum()..];
        let (resident, rest) = match new.payload {
            Payload::Repeated(count, _) => {
                let (repeated, rest) = rest.split_at(rest.len().min(count as usize));
                let state = state.saturating_sub(rest.len() as u32);
                (Box::pin(self.resident(namespace, repeated, state, deadline)).await?, rest)
            }
            _ => (Vec::new(), rest),
        };
        let (mut draft, allowance) = self.draft_of(namespace, rest, &new.payload, session, deadline).await?;
        let mut chunks = Vec::new();
        for (chunk, blocks) in pinned {
            chunks.push(Box::pin(self.part_of(namespace, chunk, blocks, session, deadline)).await?);
        }
        // The copies may have waited at the quota. From here on the blocks count as they are sealed.
        drop(allowance);
        chunks.extend(resident);
        for blocks in self.memory.chunk_size().split_before_state(rest, state) {
            chunks.push(self.memory.seal(draft.take_front(blocks.len()), namespace, blocks).await?);
        }
        Ok(chunks)
    }

    /// The chunks that sealing `blocks` would give, if all of them are here already and sound.
    async fn resident(
        &self,
        namespace: &Namespace,
        blocks: &[BlockInfo],
        state: u32,
        deadline: Instant,
    ) -> Result<Vec<Chunk>> {
        let absent = || Error::Miss("the blocks that were to be repeated are not in memory".into());
        let find = |blocks: &[BlockInfo]| {
            let chunk = self.memory.kept(ChunkId::of(blocks.iter().map(|block| block.version)));
            chunk.filter(|chunk| chunk.is_laid_out_as(namespace, blocks)).ok_or_else(absent)
        };
        let chunks = self
            .memory
            .chunk_size()
            .split_before_state(blocks, state)
            .map(find)
            .collect::<Result<Vec<_>>>()?;
        // There is no second copy to compare with, so only this finds rot and false versions.
        let verify = async {
            for chunk in &chunks {
                self.memory.verify(chunk.clone()).await?.then_some(()).ok_or_else(absent)?;
                yield_now().await;
            }
            Ok(())
        };
        let late = |_| Error::Unavailable("the blocks could not be checked in time".into());
        timeout_at(deadline, verify).await.map_err(late)?.map(|()| chunks)
    }

    /// The first blocks of `new`, as far as they lie in this engine's views.
    fn pinned_parts(&self, namespace: &Namespace, new: &NewBlocks) -> Result<Vec<(Chunk, Range<usize>)>> {
        let (Payload::Pinned(spans, _) | Payload::Resident(spans)) = &new.payload else {
            return Ok(Vec::new());
        };
        check_lens(&Vec::from_iter(new.blocks.iter().map(|block| block.len)))?;
        let (grants, mut rest, mut chunks) = (self.grants.borrow(), &new.blocks[..], HashMap::default());
        let part = |&(pin, Span { manifest, first, blocks, .. }): &(PinId, Span)| {
            // Each part of a view is named once, so the copies take no more than the engine was charged for it.
            let unnamed = chunks.entry(pin).or_insert(grants.pins.get(&pin)?.chunks.iter());
            let chunk: &Chunk = unnamed.find(|chunk| chunk.span(0, 0).manifest == manifest)?;
            let (infos, range) = (chunk.infos(), first as usize..first as usize + blocks as usize);
            let is_same = blocks > 0 && infos.get(range.clone())? == rest.split_off(..range.len())?;
            (is_same && chunk.is_laid_out_as(namespace, &infos)).then(|| (chunk.clone(), range))
        };
        let parts: Option<Vec<_>> = spans.iter().map(part).collect();
        parts.ok_or_else(|| Error::Invalid("the blocks are not in the views that were named".into()))
    }

    /// These blocks of `chunk` as a chunk. They are copied unless they are all of it.
    async fn part_of(
        &self,
        namespace: &Namespace,
        chunk: Chunk,
        blocks: Range<usize>,
        session: Option<&SessionId>,
        deadline: Instant,
    ) -> Result<Chunk> {
        if chunk.is_damaged() {
            return Err(Error::Miss(
                "a block that was found by its key shares its chunk with a rotten one".into(),
            ));
        }
        if blocks.len() == chunk.len() {
            return Ok(chunk);
        }
        let infos = &chunk.infos()[blocks.clone()];
        let lens = Vec::from_iter(infos.iter().map(|block| block.len));
        let bytes = lens.iter().copied().map(u64::from).sum();
        let _allowance = self.memory.allow(namespace, bytes, &Need::of_call(session, deadline)).await?;
        let mut draft = self.new_draft(&lens, session, deadline).await?;
        let copy = move || {
            draft.copy_from(&chunk, blocks);
            draft
        };
        let draft = reading(bytes as u32, copy).await?;
        // There may be many such parts, and this is the control thread.
        yield_now().await;
        self.memory.seal(draft, namespace, infos).await
    }

    /// Hashes the chunk of a view that has this manifest, and quarantines it unless it is sound.
    pub(super) async fn verify(&self, pin: PinId, manifest: u64) -> Result<Response> {
        let is_meant = |chunk: &&Chunk| chunk.span(0, 0).manifest == manifest;
        let chunk =
            self.grants.borrow().pins.get(&pin).and_then(|pin| pin.chunks.iter().find(is_meant).cloned());
        let chunk = chunk.ok_or_else(|| Error::Invalid(format!("view {} has no such chunk", pin.0)))?;
        self.memory.verify(chunk).await.map(|_| Response::Done)
    }

    pub(super) fn authorise(&self, request: &Request) -> Result<()> {
        if request.is_administrative() { self.permit.caller.check_admin() } else { Ok(()) }
    }

    pub(super) async fn reserve(
        &self,
        lens: &[u32],
        session: Option<&SessionId>,
        namespace: Option<&Namespace>,
        deadline: Instant,
    ) -> Result<Response> {
        let reservation = self.set_aside(lens, session, namespace, deadline).await?;
        let offsets = reservation.draft.offsets().collect();
        Ok(Response::Reserved { draft: self.grant(reservation), offsets })
    }

    /// Room that counts against this engine, and that nobody may write yet.
    pub(crate) async fn set_aside(
        &self,
        lens: &[u32],
        session: Option<&SessionId>,
        namespace: Option<&Namespace>,
        deadline: Instant,
    ) -> Result<Reservation> {
        check_lens(lens)?;
        self.grants.borrow().check_drafts()?;
        // First, so that nothing is evicted for an engine that may not have the room.
        let bytes = lens.iter().copied().map(u64::from).sum();
        let charge = self.permit.charge(bytes)?;
        let refusal = |error| if session.is_none() { self.memory.shed_if_overloaded(error) } else { error };
        let ticket = match session {
            None => Box::pin(self.memory.admit_put(bytes, deadline)).await.map_err(refusal)?,
            Some(_) => None,
        };
        let allowance = match namespace {
            Some(namespace) => {
                Some(self.memory.allow(namespace, bytes, &Need::of_call(session, deadline)).await?)
            }
            None => None,
        };
        let draft = self.new_draft(lens, session, deadline).await.map_err(refusal)?;
        ticket.iter().for_each(Ticket::fetched);
        Ok(Reservation { draft, charge, allowance, ticket })
    }

    /// Makes `reservation` a draft of this engine.
    pub(crate) fn grant(&self, Reservation { draft, charge, allowance, ticket }: Reservation) -> DraftId {
        let (id, mut grants) = (DraftId(self.next_id()), self.grants.borrow_mut());
        grants.drafts.insert(id, (draft, (charge, allowance)));
        grants.tickets.extend(ticket.map(|ticket| (id, ticket)));
        id
    }

    /// Lets this rank write its parts into `draft`.
    pub(crate) fn grant_share(&self, draft: Rc<SharedDraft>, part: Part) -> Result<Response> {
        let (id, offsets, share) = (DraftId(self.next_id()), draft.offsets.clone(), Share { draft, part });
        self.grants.borrow().check_drafts()?;
        self.grants.borrow_mut().shares.insert(id, share);
        Ok(Response::Reserved { draft: id, offsets })
    }

    /// Checks a rank's parts. If they lie in a draft, it takes the rank's share of that back.
    pub(crate) fn take_part(&self, new: &NewBlocks, part: Part) -> Result<Option<Share>> {
        if let Payload::Inline(bytes) = &new.payload {
            return check_inline(&Vec::from_iter(new.blocks.iter().map(|it| it.len)), bytes).map(|()| None);
        }
        let share = new.draft().and_then(|id| self.grants.borrow_mut().shares.remove(&id));
        let unknown = || Error::Invalid("this rank has no such reservation".into());
        share.filter(|share| share.part == part).map(Some).ok_or_else(unknown)
    }

    pub(crate) fn discard(&self, id: DraftId) {
        self.grants.borrow_mut().shares.remove(&id);
        self.grants.borrow_mut().drafts.remove(&id);
        self.grants.borrow_mut().tickets.remove(&id);
    }

    /// Has `tell` told at most how many blocks the engine has loaded, if it ever releases this view.
    pub(crate) fn on_release(&self, id: PinId, tell: impl FnOnce(u32) + 'static) {
        if let Some(pin) = self.grants.borrow_mut().pins.get_mut(&id) {
            pin.on_release = Some(Box::new(tell));
        }
    }

    pub(crate) fn release(&self, id: PinId, loaded_blocks: u32) {
        // A guard may run anybody's destructor, so it is dropped only after the borrow has ended.
        let pin = self.grants.borrow_mut().pins.remove(&id);
        pin.and_then(|mut pin| pin.on_release.take()).into_iter().for_each(|tell| tell(loaded_blocks));
    }

    pub(super) fn take_grants(&self) -> Grants {
        self.grants.take()
    }

    async fn view_from(&self, backlog: Rc<Backlog>) -> Result<View> {
        let Batch { parts, missed, arriving, is_stale, is_recovered, guard } = backlog.take().await?;
        let mut view = self.view(parts, guard)?;
        self.name_checked(&mut view, backlog.checks);
        self.follow_with(view.pin, (arriving > 0).then_some(backlog));
        Ok(View {
            missed: missed.blocks,
            shed: missed.is_shed,
            arriving,
            stale: is_stale,
            recovered: is_recovered,
            ..view
        })
    }

    async fn draft_of(
        &self,
        namespace: &Namespace,
        blocks: &[BlockInfo],
        payload: &Payload,
        session: Option<&SessionId>,
        deadline: Instant,
    ) -> Result<(Draft, Allowance)> {
        let lens: Vec<u32> = blocks.iter().map(|block| block.len).collect();
        let draft = match payload {
            Payload::Draft(id) | Payload::Pinned(_, id) | Payload::Repeated(_, Some(id)) => {
                self.take_draft(*id, &lens)?
            }
            Payload::Resident(_) | Payload::Repeated(_, None) if blocks.is_empty() => {
                self.new_draft(&[], session, deadline).await?
            }
            Payload::Resident(_) | Payload::Repeated(_, None) => {
                return Err(Error::Invalid("some blocks came without bytes".into()));
            }
            Payload::Inline(bytes) => {
                check_inline(&lens, bytes)?;
                // First, so that other namespaces lose nothing to a call that its quota refuses.
                let _allowance = self
                    .memory
                    .allow(namespace, bytes.len() as u64, &Need::of_call(session, deadline))
                    .await?;
                copy_in(self.new_draft(&lens, session, deadline).await?, namespace, blocks, bytes)?
            }
        };
        let bytes = lens.into_iter().map(u64::from).sum();
        Ok((draft, self.memory.allow(namespace, bytes, &Need::of_call(session, deadline)).await?))
    }

    async fn new_draft(&self, lens: &[u32], session: Option<&SessionId>, deadline: Instant) -> Result<Draft> {
        self.memory.reserve(lens, Need::of_call(session, deadline)).await
    }

    fn take_draft(&self, id: DraftId, lens: &[u32]) -> Result<Draft> {
        self.grants.borrow().tickets.get(&id).into_iter().for_each(Ticket::resume);
        match self.grants.borrow_mut().drafts.remove(&id) {
            Some((draft, _)) => check_fit(&draft, lens.iter().copied()).map(|()| draft),
            None => Err(Error::Invalid(format!("reservation {} does not exist, or was used up", id.0))),
        }
    }

    fn next_id(&self) -> u64 {
        self.last_id.update(|id| id + 1);
        self.last_id.get()
    }
}

impl WeakView {
    /// The memory that it has on the heap.
    pub(crate) fn footprint(&self) -> usize {
        size_of_val(&self.view.spans[..]) + size_of_val(&self.chunks[..]) + size_of_val(&self.guards[..])
    }
}

impl Grants {
    pub(super) fn is_empty(&self) -> bool {
        self.pins.is_empty() && self.drafts.is_empty() && self.shares.is_empty()
    }

    fn check_drafts(&self) -> Result<()> {
        match self.drafts.len() + self.shares.len() < MAX_DRAFTS {
            true => Ok(()),
            false => Err(Error::Full(format!("this engine holds {MAX_DRAFTS} reservations"))),
        }
    }
}

impl Drop for SharedFate<'_> {
    fn drop(&mut self) {
        self.0.joint_reports.borrow_mut().remove(&self.1);
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.count.update(|pins| pins - 1);
    }
}

fn copy_in(mut draft: Draft, namespace: &Namespace, blocks: &[BlockInfo], mut bytes: &[u8]) -> Result<Draft> {
    let namespace = namespace.digest();
    for (copy, block) in draft.blocks_mut().zip(blocks) {
        copy.copy_from_slice(bytes.split_off(..copy.len()).expect("the lengths add up"));
        if Version::under(namespace, block.key.as_bytes(), copy) != block.version {
            return Err(Error::Invalid(format!(
                "the bytes that were sent are not version {}",
                block.version
            )));
        }
    }
    Ok(draft)
}

fn check_inline(lens: &[u32], bytes: &[u8]) -> Result<()> {
    check_lens(lens)?;
    let (expected, sent) = (lens.iter().map(|&len| len as usize).sum::<usize>(), bytes.len());
    if sent != expected {
        return Err(Error::Invalid(format!("the blocks have {expected} bytes, but {sent} were sent")));
    }
    if sent > MAX_INLINE_BYTES {
        return Err(Error::Invalid(format!("more than {MAX_INLINE_BYTES} bytes need a reservation")));
    }
    Ok(())
}

fn check_lens(lens: &[u32]) -> Result<()> {
    if lens.len() > MAX_CALL_BLOCKS {
        return Err(Error::Invalid(format!(
            "a call has at most {MAX_CALL_BLOCKS} blocks, not {}",
            lens.len()
        )));
    }
    lens.iter().try_for_each(|&len| BlockInfo::check_len(len as usize).map(drop))
}
