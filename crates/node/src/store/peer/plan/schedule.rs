//! Shares a few lanes among fetches. A lane is one transfer at a time: a thread and a stream.
//!
//! Short turns go first. Long ones are served in the order in which they came, because they make the tail, and sharing
//! a link would finish them all late. A turn may open one lane beyond the limit, so that a slow source holds up only its
//! own fetch. On a link of known rate, a long turn does so only once those before it should have finished.
//! There the first two long turns each have all the lanes. The link gives the second only what the first leaves.
//! Processors keep no such order, so the second has fewer lanes where those are the limit.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_transport::Urgency;

use super::sources::Sources;
use super::wanted::{TransferId, Wanted};
use super::{Order, TICK};
use crate::store::peer::wire::{MAX_CHUNKS, MAX_INLINE_BYTES, Question};

/// The bound on transfers, counting those beyond the limit and those that wait for a suspect.
const MAX_TRANSFERS: usize = 64;
const MAX_LANES: usize = 32;
const LONG_TURNS: usize = 2;
/// Where the lanes cannot fill the link, the second of those has this fraction of them.
const SECOND_DIVISOR: usize = 4;
const BACKGROUND_LANES: usize = 2;
/// What one lane can be trusted to carry on a busy machine.
const LANE_BYTES_PER_S: u64 = 600_000_000;
const MIN_CAPPED_LANES: usize = 4;
/// What a link of unknown rate is taken to carry: 10 Gbit/s.
const ASSUMED_BYTES_PER_S: u64 = 1_250_000_000;
/// A transfer takes chunks until it has a size in this range: large while much is left, then small.
const MIN_TRANSFER_BYTES: u64 = 1 << 20;
const MAX_TRANSFER_BYTES: u64 = 8 << 20;
/// The most that a short turn takes of the link.
const SHORT_TIME: Duration = Duration::from_millis(20);

/// The fetches in progress, and their transfers.
pub(super) struct Schedule {
    limits: Limits,
    /// In the order of service.
    fetches: Vec<Fetch>,
    transfers: HashMap<TransferId, Transfer>,
    last_id: u64,
}

/// What suits a node's budget of processors and its link.
#[derive(Debug, Clone, Copy)]
pub(in crate::store::peer) struct Limits {
    pub(in crate::store::peer) lanes: usize,
    /// How many lanes fill the link.
    filling_lanes: usize,
    bytes_per_s: u64,
    is_rate_known: bool,
    /// A fetch up to this size takes its bytes over the control link.
    inline_bytes: u64,
    transfer_bytes: u64,
}

struct Fetch {
    id: u64,
    urgency: Urgency,
    is_long: bool,
    /// How much longer it leaves the link to those before it.
    yields_for: Duration,
    unstarted_bytes: u64,
    chunks: VecDeque<ChunkId>,
}

struct Transfer {
    fetch: u64,
    source: NodeId,
    urgency: Urgency,
    is_long: bool,
    chunks: Vec<ChunkId>,
}

impl Limits {
    pub(in crate::store::peer) fn new(lanes: usize, link_bytes_per_s: Option<u64>) -> Self {
        let lanes = lanes.clamp(1, MAX_LANES);
        let Some(rate) = link_bytes_per_s else {
            return Self {
                lanes,
                filling_lanes: lanes,
                bytes_per_s: ASSUMED_BYTES_PER_S,
                is_rate_known: false,
                inline_bytes: MAX_INLINE_BYTES,
                transfer_bytes: MAX_TRANSFER_BYTES,
            };
        };
        Self {
            // Lanes beyond those that fill the link would only dilute the share of a small turn.
            lanes: lanes.min(MIN_CAPPED_LANES + (rate / LANE_BYTES_PER_S) as usize),
            filling_lanes: lanes.min(rate.div_ceil(LANE_BYTES_PER_S) as usize),
            bytes_per_s: rate,
            is_rate_known: true,
            // Other control messages wait behind a reply, so it may take a millisecond of the link.
            inline_bytes: (rate / 1000).min(MAX_INLINE_BYTES),
            // On a fast link, smaller ones would keep the control thread busy.
            transfer_bytes: (rate / 1000).clamp(MIN_TRANSFER_BYTES, MAX_TRANSFER_BYTES),
        }
    }

    /// The same, with as many lanes for each of so many rails. With fewer than two, one would idle between transfers.
    pub(in crate::store::peer) fn on_rails(self, rails: usize) -> Self {
        let lanes = if rails > 1 { (self.lanes / rails).max(2) * rails } else { self.lanes };
        Self { lanes, ..self }
    }

    /// How long the link takes to carry `bytes`.
    pub(in crate::store::peer) fn wire_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64)
    }

    pub(in crate::store::peer) fn is_long(&self, bytes: u64) -> bool {
        self.wire_time(bytes) > SHORT_TIME
    }

    /// How long one lane takes to bring the transfer that has a chunk of this size.
    pub(super) fn hop_time(&self, chunk_bytes: u32) -> Duration {
        let bytes = u64::from(chunk_bytes).max(MAX_TRANSFER_BYTES / 2);
        self.wire_time(bytes).max(Duration::from_secs_f64(bytes as f64 / LANE_BYTES_PER_S as f64))
    }

    /// What a fetch of `bytes` asks its sources.
    pub(super) fn question(&self, bytes: u64, urgency: Urgency) -> Question {
        // A smaller fetch leaves its source's link idle for much of the time, so a chain would only add its hops.
        let fills_a_chain = bytes >= self.filling_lanes as u64 * MAX_TRANSFER_BYTES;
        // On a slow link, though, a hop takes less than one more copy of any long fetch.
        let is_long = self.is_rate_known && self.is_long(bytes);
        match urgency {
            _ if bytes <= self.inline_bytes => Question::Inline,
            Urgency::Turn if fills_a_chain || is_long => Question::Join,
            _ => Question::Pull,
        }
    }
}

impl Schedule {
    pub(super) fn new(limits: Limits) -> Self {
        Self { limits, fetches: Vec::new(), transfers: HashMap::default(), last_id: 0 }
    }

    pub(super) fn limits(&self) -> Limits {
        self.limits
    }

    pub(super) fn add(&mut self, chunks: VecDeque<ChunkId>, bytes: u64, urgency: Urgency) {
        let is_long = urgency == Urgency::Background || self.limits.is_long(bytes);
        let place =
            self.fetches.partition_point(|fetch| (fetch.urgency, fetch.is_long) <= (urgency, is_long));
        let bytes_before = self.fetches[..place].iter().map(|fetch| fetch.unstarted_bytes).sum();
        let yields_for =
            self.limits.wire_time(if is_long && self.limits.is_rate_known { bytes_before } else { 0 });
        self.last_id += 1;
        self.fetches.insert(
            place,
            Fetch { id: self.last_id, urgency, is_long, yields_for, unstarted_bytes: bytes, chunks },
        );
    }

    /// A [`TICK`] has passed.
    pub(super) fn tick(&mut self) {
        self.fetches.iter_mut().for_each(|fetch| fetch.yields_for = fetch.yields_for.saturating_sub(TICK));
    }

    pub(super) fn source_of(&self, id: TransferId) -> Option<NodeId> {
        self.transfers.get(&id).map(|transfer| transfer.source)
    }

    pub(super) fn transfers_where(&self, test: impl Fn(NodeId, &[ChunkId]) -> bool) -> Vec<TransferId> {
        self.transfers.iter().filter(|(_, it)| test(it.source, &it.chunks)).map(|(&id, _)| id).collect()
    }

    /// Frees a transfer's lane. Returns its source and its chunks.
    pub(super) fn remove(&mut self, id: TransferId) -> Option<(NodeId, Vec<ChunkId>)> {
        self.transfers.remove(&id).map(|transfer| (transfer.source, transfer.chunks))
    }

    /// The next transfer to start, if a lane is free and some chunk has a source that answers.
    pub(super) fn next(&mut self, chunks: &mut HashMap<ChunkId, Wanted>, sources: &Sources) -> Option<Order> {
        self.fetches.retain_mut(|fetch| {
            while fetch.chunks.pop_front_if(|chunk| !chunks.contains_key(chunk)).is_some() {}
            !fetch.chunks.is_empty()
        });
        if self.transfers.len() >= MAX_TRANSFERS {
            return None;
        }
        let (index, source) = self.fetches.iter().enumerate().find_map(|(index, fetch)| {
            let mut startable =
                fetch.chunks.iter().filter_map(|chunk| chunks.get(chunk)).filter(|it| fetch.may_start(it));
            let source = || startable.find_map(|wanted| self.least_busy_holder(wanted, sources));
            Some((index, self.has_lane_for(fetch, sources).then(source)??))
        })?;
        Some(self.start(index, source, chunks, sources))
    }

    fn has_lane_for(&self, fetch: &Fetch, sources: &Sources) -> bool {
        let live = || self.transfers.values().filter(|transfer| !sources.is_suspect(transfer.source));
        let busy = |urgency| live().filter(|transfer| transfer.urgency == urgency).count();
        let lanes = self.limits.lanes;
        let long_turns = self.fetches.iter().filter(|it| it.is_long && it.unstarted_bytes > 0);
        let place = long_turns.take(LONG_TURNS).position(|it| it.id == fetch.id);
        match fetch.urgency {
            Urgency::Turn if self.limits.is_rate_known && place.is_some() => {
                let shares_processors =
                    place > Some(0) && (lanes as u64) < self.limits.bytes_per_s / LANE_BYTES_PER_S;
                let lanes = if shares_processors { lanes.div_ceil(SECOND_DIVISOR) } else { lanes };
                live().filter(|it| it.fetch == fetch.id).count() < lanes
            }
            Urgency::Turn => {
                let competes = |it: &&Transfer| fetch.is_long || !it.is_long || !self.limits.is_rate_known;
                live().filter(|it| it.urgency == Urgency::Turn).filter(competes).count() < lanes
                    || (fetch.yields_for.is_zero() && live().all(|it| it.fetch != fetch.id))
            }
            Urgency::Background if busy(Urgency::Turn) > 0 => busy(Urgency::Background) == 0,
            Urgency::Background => busy(Urgency::Background) < BACKGROUND_LANES,
        }
    }

    /// A faster source frees its lanes sooner, and so is given more.
    fn least_busy_holder(&self, wanted: &Wanted, sources: &Sources) -> Option<NodeId> {
        let lanes = |id: &NodeId| self.transfers.values().filter(|transfer| transfer.source == *id).count();
        wanted.suppliers(sources).min_by_key(lanes)
    }

    fn start(
        &mut self,
        index: usize,
        source: NodeId,
        chunks: &mut HashMap<ChunkId, Wanted>,
        sources: &Sources,
    ) -> Order {
        self.last_id += 1;
        let fetch = &mut self.fetches[index];
        let share = fetch.unstarted_bytes / (4 * self.limits.lanes as u64);
        let mut target = share.clamp(MIN_TRANSFER_BYTES, self.limits.transfer_bytes);
        let mut order = Order {
            id: TransferId(self.last_id),
            source,
            urgency: fetch.urgency,
            // Without a known rate, the link may well be faster than the processors.
            may_use_drives: self.limits.is_rate_known
                && fetch.is_long
                && fetch.urgency == Urgency::Turn
                && self.limits.lanes >= MIN_CAPPED_LANES,
            chunks: Vec::new(),
        };
        let mut bytes = 0;
        for chunk in &fetch.chunks {
            let Some(wanted) = chunks.get_mut(chunk).filter(|wanted| fetch.may_start(wanted)) else {
                continue;
            };
            if let Some(blocks) = &wanted.blocks
                && wanted.suppliers(sources).any(|supplier| supplier == source)
            {
                order.chunks.push((*chunk, wanted.namespace.clone(), blocks.clone()));
                order.may_use_drives &= wanted.is_plain_at(source);
                if wanted.is_forwarded_by(source) {
                    // Chunks that its forwarder takes on different lanes would wait for each other.
                    target = target.min(self.limits.bytes_per_s / 1000);
                }
                wanted.transfer = Some(order.id);
                bytes += u64::from(wanted.chunk.bytes);
            }
            if bytes >= target || order.chunks.len() == MAX_CHUNKS {
                break;
            }
        }
        fetch.unstarted_bytes = fetch.unstarted_bytes.saturating_sub(bytes);
        let chunks = order.chunks.iter().map(|(chunk, ..)| *chunk).collect();
        self.transfers.insert(
            order.id,
            Transfer { fetch: fetch.id, source, urgency: fetch.urgency, is_long: fetch.is_long, chunks },
        );
        order
    }
}

impl Fetch {
    /// Fetches may share a chunk. It moves with the first to reach it, among the most urgent.
    fn may_start(&self, wanted: &Wanted) -> bool {
        wanted.transfer.is_none() && wanted.urgency == self.urgency
    }
}
