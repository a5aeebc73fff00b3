//! Decides which fragments to read from whom, and when to give up.
//!
//! Only so many bytes are under way at once: enough to keep a link and several drives busy. Turns are served in the
//! order in which they would finish if they shared that equally, so a small one goes first. Of a chunk's fragments,
//! those of the least busy holders are read. If one is late or lacking, a fragment that was left out takes its place.
//!
//! Bytes appear only as a handle `B`.

use std::collections::{BTreeMap, VecDeque};

use tensorkeel_core::{ChunkId, ChunkRef, NodeId};

use super::{Fragment, FragmentId, Locations, TICK};

/// A pull is late after this many ticks, and three times as many more as pulls usually take.
const LATE_TICKS: u32 = 4;
/// It is given up after this many, and the time that its bytes need at the least rate. Recomputing is quicker then.
const TIMEOUT_TICKS: u32 = 200;
/// What it brings, or what its holder has read for it, earns its share of this many more. So one that is on course to end by then is waited for.
const EARNED_TICKS: u64 = 800;
/// As [`TIMEOUT_TICKS`], for one that every turn may pass.
const BACKGROUND_TIMEOUT_TICKS: u32 = 3000;
/// For how long a holder that was given up is left alone.
const SHUN_TICKS: u32 = 300;
/// A batch has at most this many chunks.
const BATCH_CHUNKS: u64 = 16;
/// How often a stream may break under a fragment before that counts as lacking.
const MAX_BREAKS: u8 = 3;

/// All of a node's reads. Call [`Self::poll_action`] until it is empty after each change.
#[derive(Debug, Clone)]
pub struct ReadPlan<B> {
    me: NodeId,
    limits: ReadLimits,
    chunks: BTreeMap<ChunkId, Wanted<B>>,
    /// In the order of service.
    reads: Vec<Read>,
    pulls: BTreeMap<PullId, Pull>,
    /// The pulls that may still grow, because they have not been handed out.
    open: Vec<PullId>,
    /// Each with the ticks that are left.
    shunned: BTreeMap<NodeId, u32>,
    /// The weight of the chunks that each read has under way.
    under_way: BTreeMap<u64, u64>,
    /// How many bytes a turn would have had by now, had it always been there and shared equally.
    fair_bytes: u64,
    /// In sixteenths.
    usual_ticks: u32,
    last_id: u64,
    actions: VecDeque<ReadAction<B>>,
}

/// What suits a node's link.
#[derive(Debug, Clone, Copy)]
pub struct ReadLimits {
    window_bytes: u64,
    batch_bytes: u64,
    least_bytes_per_tick: u64,
}

/// Something for the driver to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReadAction<B> {
    /// Read these, and report them as [`ReadPlan::pulled`] or [`ReadPlan::broke`].
    Pull {
        /// Names it in the report.
        id: PullId,
        /// It may be this node.
        holder: NodeId,
        /// An engine waits.
        is_urgent: bool,
        /// What to read.
        fragments: Vec<FragmentId>,
    },
    /// Stop a pull.
    Cancel(PullId),
    /// These are enough. Verify the chunk, and then [`ReadPlan::forget`] it or say that it was [`ReadPlan::corrupt`].
    Restore(ChunkId, Vec<(Fragment, B)>),
    /// Too few fragments are left.
    Miss(ChunkId),
}

/// Names a pull. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PullId(u64);

#[derive(Debug, Clone)]
struct Wanted<B> {
    bytes: u64,
    is_urgent: bool,
    needed: usize,
    offers: Vec<Offer<B>>,
    /// The read that has begun it.
    begun_by: Option<u64>,
    is_restoring: bool,
    /// The chunk was wrong, so each offer in turn is left out. This is the present one.
    suspect: Option<usize>,
}

#[derive(Debug, Clone)]
struct Offer<B> {
    holder: NodeId,
    fragment: Fragment,
    progress: Progress<B>,
    breaks: u8,
}

#[derive(Debug, Clone)]
enum Progress<B> {
    Unread,
    Reading(PullId),
    Read(B),
    Lacking,
}

/// The chunks that one caller has asked for, and that have yet to begin.
#[derive(Debug, Clone)]
struct Read {
    id: u64,
    is_urgent: bool,
    /// The value of `fair_bytes` at which it would finish.
    finish: u64,
    chunks: VecDeque<ChunkId>,
}

#[derive(Debug, Clone)]
struct Pull {
    holder: NodeId,
    is_urgent: bool,
    fragments: Vec<FragmentId>,
    bytes: u64,
    /// How many of the fragments have come.
    arrived: usize,
    /// How much its holder has read.
    read_bytes: u64,
    ticks: u32,
    is_late: bool,
}

impl ReadLimits {
    /// For a link with this cap.
    pub fn new(link_bytes_per_s: Option<u64>) -> Self {
        let bytes_per_tick = link_bytes_per_s.map_or(u64::MAX, |rate| rate * TICK.as_millis() as u64 / 1000);
        let window_bytes = bytes_per_tick.saturating_mul(3).clamp(2 << 20, 128 << 20);
        Self {
            window_bytes,
            // Each batch costs the control thread a pull for every holder.
            batch_bytes: (window_bytes / 8).max(1 << 20),
            least_bytes_per_tick: (bytes_per_tick / 16).clamp(1, 100_000),
        }
    }

    /// What a chunk takes of the window.
    fn weight(self, bytes: u64) -> u64 {
        bytes.max(self.batch_bytes / BATCH_CHUNKS)
    }
}

impl<B> ReadPlan<B> {
    /// Nothing is wanted yet.
    pub fn new(me: NodeId, limits: ReadLimits) -> Self {
        Self {
            me,
            limits,
            chunks: BTreeMap::new(),
            reads: Vec::new(),
            pulls: BTreeMap::new(),
            open: Vec::new(),
            shunned: BTreeMap::new(),
            under_way: BTreeMap::new(),
            fair_bytes: 0,
            usual_ticks: 0,
            last_id: 0,
            actions: VecDeque::new(),
        }
    }

    /// Begins a read. Chunks that are wanted already gain its urgency.
    pub fn want(&mut self, chunks: Vec<(ChunkRef, Locations)>, is_urgent: bool) {
        let bytes: u64 = chunks.iter().map(|(chunk, _)| u64::from(chunk.bytes)).sum();
        let finish = if is_urgent { self.fair_bytes + bytes } else { 0 };
        let place = self.reads.partition_point(|it| (!it.is_urgent, it.finish) <= (!is_urgent, finish));
        let (id, ids) = (self.next_id(), chunks.iter().map(|(chunk, _)| chunk.id).collect());
        self.reads.insert(place, Read { id, is_urgent, finish, chunks: ids });
        for (chunk, mut locations) in chunks {
            locations.0.retain(|(holder, _)| !self.shunned.contains_key(holder));
            let new = || Wanted::new(chunk, &locations, is_urgent);
            let wanted = self.chunks.entry(chunk.id).or_insert_with(new);
            if is_urgent && !std::mem::replace(&mut wanted.is_urgent, true) {
                // Links and drives let everything pass a background pull, so it is not waited for.
                let pulled =
                    wanted.offers.iter_mut().filter(|it| matches!(it.progress, Progress::Reading(_)));
                pulled.for_each(|offer| offer.progress = Progress::Unread);
            }
            self.review(chunk.id);
        }
    }

    /// So many fragments of a pull have `arrived`, and it goes on.
    pub fn progressed(&mut self, id: PullId, arrived: usize) {
        self.pulls.entry(id).and_modify(|pull| pull.arrived = arrived);
    }

    /// The holder has read so many `bytes` for a pull, though perhaps no whole fragment yet.
    pub fn holder_has_read(&mut self, id: PullId, bytes: u64) {
        self.pulls.entry(id).and_modify(|pull| pull.read_bytes = bytes.min(pull.bytes));
    }

    /// A pull has ended, with the bytes of each fragment that its holder had.
    pub fn pulled(&mut self, id: PullId, bytes: Vec<Option<B>>) {
        if let Some(pull) = self.pulls.get(&id).filter(|pull| pull.is_urgent && !pull.is_late) {
            self.usual_ticks = self.usual_ticks - self.usual_ticks.div_ceil(16) + pull.ticks;
        }
        let mut bytes = bytes.into_iter();
        self.end_pull(id, |offer| {
            let progress = bytes.next().flatten().map_or(Progress::Lacking, Progress::Read);
            if let Some(offer) = offer {
                offer.progress = progress;
            }
        });
    }

    /// A pull's stream has failed. The holder `is_gone` if its process no longer exists.
    pub fn broke(&mut self, id: PullId, is_gone: bool) {
        match self.pulls.get(&id) {
            Some(pull) if is_gone => self.give_up(pull.holder),
            _ => self.end_pull(id, |offer| {
                if let Some(offer) = offer {
                    offer.breaks += 1;
                    offer.progress =
                        if offer.breaks < MAX_BREAKS { Progress::Unread } else { Progress::Lacking };
                }
            }),
        }
    }

    /// The fragments did not make up the chunk. Other choices of them are tried.
    pub fn corrupt(&mut self, chunk: ChunkId) {
        if let Some(wanted) = self.chunks.get_mut(&chunk) {
            wanted.is_restoring = false;
            wanted.suspect = Some(wanted.suspect.map_or(0, |index| index + 1));
            self.review(chunk);
        }
    }

    /// `chunk` is settled, or nobody waits for it any more.
    pub fn forget(&mut self, chunk: ChunkId) {
        let Some(Wanted { begun_by: Some(read), bytes, .. }) = self.chunks.remove(&chunk) else { return };
        self.under_way.entry(read).and_modify(|weight| *weight -= self.limits.weight(bytes));
        self.under_way.retain(|_, weight| *weight > 0);
    }

    /// The chunks that are wanted, each with its size if it has yet to be given memory.
    pub fn wanted(&self) -> impl Iterator<Item = (ChunkId, u64)> {
        self.chunks.iter().map(|(id, wanted)| (*id, if wanted.is_restoring { 0 } else { wanted.bytes }))
    }

    /// Call it every [`TICK`] unless the plan is idle.
    pub fn tick(&mut self) {
        self.shunned.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
        let (mut hedged, mut timed_out) = (Vec::new(), Vec::new());
        for pull in self.pulls.values_mut() {
            pull.ticks += 1;
            let is_late = pull.is_urgent && pull.ticks > LATE_TICKS + 3 * self.usual_ticks / 16;
            if is_late && !std::mem::replace(&mut pull.is_late, true) {
                hedged.extend(pull.fragments.iter().map(|id| id.chunk));
            }
            let timeout = if pull.is_urgent { TIMEOUT_TICKS } else { BACKGROUND_TIMEOUT_TICKS };
            let allowed = u64::from(timeout) + pull.bytes / self.limits.least_bytes_per_tick;
            let earned = (EARNED_TICKS * pull.arrived as u64 / pull.fragments.len() as u64)
                .max(EARNED_TICKS * pull.read_bytes / pull.bytes.max(1));
            let is_needed = || pull.fragments.iter().any(|id| self.chunks.contains_key(&id.chunk));
            let overdue = u64::from(pull.ticks).saturating_sub(allowed);
            if overdue > earned || overdue > 0 && !is_needed() {
                timed_out.push(pull.holder);
            }
        }
        timed_out.into_iter().for_each(|holder| self.give_up(holder));
        hedged.into_iter().for_each(|chunk| self.review(chunk));
    }

    /// Whether it needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.chunks.is_empty() && self.pulls.is_empty() && self.shunned.is_empty()
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<ReadAction<B>> {
        if self.actions.is_empty() && self.open.is_empty() {
            self.begin_batch();
        }
        while let Some(id) = self.open.pop() {
            if let Some(Pull { holder, is_urgent, fragments, .. }) = self.pulls.get(&id).cloned() {
                return Some(ReadAction::Pull { id, holder, is_urgent, fragments });
            }
        }
        self.actions.pop_front()
    }

    /// The first turn may have one batch beyond the window, so that it never waits for another's to end. The others may
    /// not, or in overload they would all fill memory together and none would finish.
    fn begin_batch(&mut self) {
        let is_waiting = |chunk: &ChunkId| self.chunks.get(chunk).is_some_and(|it| it.begun_by.is_none());
        self.reads.retain_mut(|read| {
            while read.chunks.pop_front_if(|chunk| !is_waiting(chunk)).is_some() {}
            !read.chunks.is_empty()
        });
        let (weight, window) = (self.under_way.values().sum::<u64>(), self.limits.window_bytes);
        let first = self.reads.first().map(|read| read.id).filter(|id| !self.under_way.contains_key(id));
        let may_begin = |read: &Read| match read.is_urgent {
            true => weight < window || (weight < 4 * window && first == Some(read.id)),
            false => weight < window / 2,
        };
        let Some(index) = self.reads.iter().position(may_begin) else { return };
        let (id, turns) = (self.reads[index].id, self.reads.partition_point(|read| read.is_urgent));
        let mut batch = 0;
        while batch < self.limits.batch_bytes
            && let Some(chunk) = self.reads[index].chunks.pop_front()
        {
            if let Some(wanted) = self.chunks.get_mut(&chunk).filter(|wanted| wanted.begun_by.is_none()) {
                wanted.begun_by = Some(id);
                batch += self.limits.weight(wanted.bytes);
                *self.under_way.entry(id).or_default() += self.limits.weight(wanted.bytes);
                self.fair_bytes += if index < turns { wanted.bytes / turns as u64 } else { 0 };
                self.review(chunk);
            }
        }
    }

    /// Restores a chunk if it can be, pulls what it still needs, or misses it.
    fn review(&mut self, chunk: ChunkId) {
        let Some(wanted) = self.chunks.get_mut(&chunk).filter(|wanted| !wanted.is_restoring) else { return };
        if wanted.is_unrecoverable() {
            self.forget(chunk);
            return self.actions.push_back(ReadAction::Miss(chunk));
        }
        if let Some(fragments) = wanted.take_if_enough() {
            return self.actions.push_back(ReadAction::Restore(chunk, fragments));
        }
        while let Some(offer) = self.next_offer(chunk) {
            self.pull(chunk, offer);
        }
    }

    /// The best offer to take up, if a chunk that has begun has too few that can be counted on.
    fn next_offer(&self, chunk: ChunkId) -> Option<usize> {
        let wanted = self.chunks.get(&chunk).filter(|wanted| wanted.begun_by.is_some())?;
        let coming = wanted.fragments(|offer| match offer.progress {
            Progress::Read(_) => true,
            Progress::Reading(pull) => self.pulls.get(&pull).is_some_and(|pull| !pull.is_late),
            Progress::Unread | Progress::Lacking => false,
        });
        let is_new = |offer: &Offer<B>| {
            matches!(offer.progress, Progress::Unread) && coming & 1 << offer.fragment.index() == 0
        };
        let cost = |offer: &Offer<B>| {
            let pulls = self.pulls.values().filter(|pull| pull.holder == offer.holder);
            let load = pulls.clone().map(|pull| pull.bytes).sum::<u64>() + wanted.fragment_bytes();
            // This node's own drives leave its link free.
            let load = if offer.holder == self.me { load / 2 } else { load };
            (pulls.into_iter().any(|pull| pull.is_late), load, offer.fragment.is_parity())
        };
        let best = wanted.usable().filter(|(_, offer)| is_new(offer)).min_by_key(|(_, offer)| cost(offer));
        best.filter(|_| (coming.count_ones() as usize) < wanted.needed).map(|(index, _)| index)
    }

    fn pull(&mut self, chunk: ChunkId, offer: usize) {
        let fresh = PullId(self.next_id());
        let Some(wanted) = self.chunks.get_mut(&chunk) else { return };
        let (Offer { holder, fragment, .. }, is_urgent) = (&wanted.offers[offer], wanted.is_urgent);
        let fits = |pull: &Pull| {
            (pull.holder, pull.is_urgent) == (*holder, is_urgent)
                && pull.fragments.len() < BATCH_CHUNKS as usize
        };
        let id = self.open.iter().copied().find(|id| self.pulls.get(id).is_some_and(fits)).unwrap_or(fresh);
        let pull = self.pulls.entry(id).or_insert_with(|| {
            self.open.push(id);
            Pull {
                holder: *holder,
                is_urgent,
                fragments: Vec::new(),
                bytes: 0,
                arrived: 0,
                read_bytes: 0,
                ticks: 0,
                is_late: false,
            }
        });
        pull.fragments.push(FragmentId { chunk, fragment: *fragment });
        pull.bytes += wanted.fragment_bytes();
        wanted.offers[offer].progress = Progress::Reading(id);
    }

    /// Calls `settle` for each fragment of a pull, with the offer that still waits for it, if any.
    fn end_pull(&mut self, id: PullId, mut settle: impl FnMut(Option<&mut Offer<B>>)) {
        let Some(Pull { fragments, .. }) = self.pulls.remove(&id) else { return };
        for FragmentId { chunk, fragment } in &fragments {
            let mut offers = self.chunks.get_mut(chunk).into_iter().flat_map(|wanted| &mut wanted.offers);
            settle(offers.find(|offer| {
                offer.fragment == *fragment && matches!(offer.progress, Progress::Reading(pull) if pull == id)
            }));
        }
        fragments.into_iter().for_each(|id| self.review(id.chunk));
    }

    fn give_up(&mut self, holder: NodeId) {
        self.shunned.insert(holder, SHUN_TICKS);
        let cancelled = self.pulls.extract_if(.., |_, pull| pull.holder == holder);
        self.actions.extend(cancelled.map(|(id, _)| ReadAction::Cancel(id)));
        for offer in self.chunks.values_mut().flat_map(|wanted| &mut wanted.offers) {
            if offer.holder == holder && !matches!(offer.progress, Progress::Read(_)) {
                offer.progress = Progress::Lacking;
            }
        }
        let chunks: Vec<_> = self.chunks.keys().copied().collect();
        chunks.into_iter().for_each(|chunk| self.review(chunk));
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl<B> Wanted<B> {
    fn new(chunk: ChunkRef, locations: &Locations, is_urgent: bool) -> Self {
        let offer = |(holder, fragment)| Offer { holder, fragment, progress: Progress::Unread, breaks: 0 };
        let offers: Vec<_> = locations.usable().map(offer).collect();
        let (bytes, needed) = (chunk.bytes.into(), offers.first().map_or(1, |it| it.fragment.needed()));
        Self { bytes, is_urgent, needed, offers, begun_by: None, is_restoring: false, suspect: None }
    }

    fn fragment_bytes(&self) -> u64 {
        self.bytes.div_ceil(self.needed as u64)
    }

    fn usable(&self) -> impl Iterator<Item = (usize, &Offer<B>)> {
        self.offers.iter().enumerate().filter(|(index, _)| Some(*index) != self.suspect)
    }

    /// A bit for each fragment that has a usable offer which `counts`.
    fn fragments(&self, counts: impl Fn(&Offer<B>) -> bool) -> u32 {
        self.usable().filter(|(_, it)| counts(it)).fold(0, |bits, (_, it)| bits | 1 << it.fragment.index())
    }

    fn is_unrecoverable(&self) -> bool {
        let left = self.fragments(|offer| !matches!(offer.progress, Progress::Lacking)).count_ones();
        (left as usize) < self.needed || self.suspect >= Some(self.offers.len())
    }

    fn take_if_enough(&mut self) -> Option<Vec<(Fragment, B)>> {
        let read = self.fragments(|offer| matches!(offer.progress, Progress::Read(_))).count_ones();
        self.is_restoring = read as usize >= self.needed;
        let take = |offer: &mut Offer<B>| match std::mem::replace(&mut offer.progress, Progress::Unread) {
            Progress::Read(bytes) => Some((offer.fragment, bytes)),
            Progress::Lacking => {
                offer.progress = Progress::Lacking;
                None
            }
            Progress::Unread | Progress::Reading(_) => None,
        };
        self.is_restoring.then(|| self.offers.iter_mut().filter_map(take).collect())
    }
}
