//! What a process does with other nodes' drives: it writes, tells them of forks, reads back and rebuilds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, NodeId, NodeKey, SessionId, Stamp, Stripe};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::chains::first_own;
use tensorkeel_protocol::disk::{
    Fragment, FragmentId, Goal, Holdings, Inventory, Layout, Locations, ReadAction, ReadLimits, ReadPlan,
    RecordKey, Reference, Search, Siblings, Stored, WriteQueue, members, stripe_of, to_rebuild, writable,
};
use tensorkeel_protocol::state::SessionOp;

use super::{Context, Message, Put, Reader};
use crate::Interleaving;
use crate::host::Report;

/// For a write to be taken, for the reads of a rebuild, and between the attempts of a fork.
const TIMEOUT: Duration = Duration::from_secs(1);
const FORK_ATTEMPTS: u32 = 4;
const REPAIR_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Tasks {
    me: NodeId,
    layout: Layout,
    pub(super) is_hurried: bool,
    queue: WriteQueue<()>,
    plan: ReadPlan<()>,
    siblings: Siblings,
    searches: BTreeMap<u64, (Search, Asking)>,
    /// Those that begin at a later time.
    planned: Vec<(Time, Asking)>,
    /// Each with its deadline, and who stands in after that.
    writes: BTreeMap<u64, (Time, Vec<Put>, VecDeque<NodeId>)>,
    rebuilds: BTreeMap<u64, Rebuild>,
    /// The chunks in the plan, and whether this is the second try.
    reading: BTreeMap<ChunkId, (ChunkRef, bool)>,
    /// Whether each chunk that has been read could be restored.
    pub(super) restored: BTreeMap<ChunkId, bool>,
    counter: u64,
}

struct Asking {
    chunks: Vec<ChunkRef>,
    references: Vec<Reference>,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read(Goal),
    /// With the number of the attempt.
    Fork(u32),
    Repair,
}

struct Rebuild {
    until: Time,
    put: Put,
    awaited: usize,
    /// Its reads are in the background, and so begin only at the next tick.
    unasked: Vec<(NodeId, Fragment)>,
    have: Vec<NodeId>,
}

impl Tasks {
    pub(super) fn new(me: NodeId, layout: Layout) -> Self {
        let (queue, plan) = (WriteQueue::new(u64::MAX), ReadPlan::new(me, ReadLimits::new(None)));
        let (siblings, searches, planned, writes, rebuilds, reading, restored) = Default::default();
        Self {
            me,
            layout,
            is_hurried: false,
            queue,
            plan,
            siblings,
            searches,
            planned,
            writes,
            rebuilds,
            reading,
            restored,
            counter: 0,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.queue.queued_bytes() == 0
            && self.searches.len() + self.planned.len() + self.writes.len() + self.rebuilds.len() == 0
            && self.plan.is_idle()
    }

    pub(super) fn committed(
        &mut self,
        session: &SessionId,
        op: &SessionOp,
        stamp: Stamp,
        context: &mut Context,
    ) {
        let (at, own) = match op {
            SessionOp::Append { at, chunks, .. } => (*at, &chunks[..]),
            SessionOp::Create(chunks) => {
                let own = session.as_chain().map(|head| first_own(&session.namespace, head, chunks.iter()));
                let (inherited, own) = chunks.split_at(own.unwrap_or(chunks.len()));
                let (chunks, references) = Reference::to_each(session, stamp, 0, inherited).unzip();
                self.search(Asking { chunks, references, purpose: Purpose::Fork(1) }, context);
                (inherited.iter().map(|chunk| chunk.blocks).sum(), own)
            }
            SessionOp::Free(_) | SessionOp::Expire(_) => (0, &[][..]),
            _ => return,
        };
        self.cut(session, stamp, at, context);
        for (chunk, reference) in Reference::to_each(session, stamp, at, own) {
            self.queue.push(context.now, chunk, reference, ());
        }
    }

    pub(super) fn cut(&mut self, session: &SessionId, as_of: Stamp, blocks: u32, context: &mut Context) {
        let is_cut = |(stored, of): &Put| of == session && stored.position >= blocks;
        context.reach(
            self.writes.values().any(|(_, puts, _)| puts.iter().any(is_cut)),
            Interleaving::CutDuringWrite,
        );
        context.reach(self.rebuilds.values().any(|it| is_cut(&it.put)), Interleaving::CutDuringRebuild);
        self.queue.cut(session, as_of, blocks);
    }

    pub(super) fn read(&mut self, chunks: Vec<ChunkRef>, context: &mut Context) {
        chunks.iter().for_each(|chunk| _ = self.restored.remove(&chunk.id));
        self.search(
            Asking { chunks, references: Vec::new(), purpose: Purpose::Read(Goal::Readable) },
            context,
        );
    }

    pub(super) fn repair(&mut self, held: &Inventory, context: &mut Context) {
        if !self
            .siblings
            .review(context.now, context.topology(), held.stripes(), self.layout, REPAIR_AFTER, |node| {
                context.topology().is_deposed(node)
            })
            .hit
            .is_empty()
        {
            for kept in held.witnesses().iter().map(|witness| held.kept_for(witness)) {
                // Only the traps and the checkers need a session's name.
                let named = kept.into_iter().filter_map(|(Stored { id, position, .. }, record)| {
                    let session =
                        context.drive.records[&id].1.iter().find(|it| RecordKey::of(it) == record)?;
                    let reference = Reference { session: session.clone(), stamp: Stamp::default(), position };
                    Some((ChunkRef::bare(id.chunk, 1, 1), reference))
                });
                let (chunks, references) = named.unzip();
                self.planned.push((
                    context.now + 2 * TIMEOUT,
                    Asking { chunks, references, purpose: Purpose::Repair },
                ));
            }
        }
    }

    pub(super) fn gone(&mut self, node: NodeId) {
        self.searches.values_mut().for_each(|(search, _)| search.gone(node));
    }

    pub(super) fn located(&mut self, number: u64, from: NodeId, holdings: Holdings) {
        self.searches.entry(number).and_modify(|(search, _)| search.answered(from, holdings));
    }

    pub(super) fn written(&mut self, number: u64) {
        self.writes.remove(&number);
    }

    pub(super) fn pulled(&mut self, reader: Reader, found: &[bool], context: &mut Context) {
        match reader {
            Reader::Pull(id) => self.plan.pulled(id, found.iter().map(|found| found.then_some(())).collect()),
            Reader::Rebuild(number) => match self.rebuilds.remove(&number).filter(|_| found == [true]) {
                Some(Rebuild { awaited: 1, put, have, .. }) => {
                    context.reach(true, Interleaving::FragmentRebuilt);
                    self.write(
                        vec![put],
                        writable(context.topology(), stripe(), &have, |_| true).into(),
                        context,
                    );
                }
                Some(rest) => _ = self.rebuilds.insert(number, Rebuild { awaited: rest.awaited - 1, ..rest }),
                None => {}
            },
        }
    }

    pub(super) fn tick(&mut self, context: &mut Context) {
        let (now, topology) = (context.now, context.topology());
        self.searches
            .values_mut()
            .for_each(|(search, _)| search.tick(|_| 0, |node| topology.is_deposed(node)));
        self.plan.tick();
        self.rebuilds.retain(|_, rebuild| now < rebuild.until);
        for (number, Rebuild { put, unasked, .. }) in &mut self.rebuilds {
            for (holder, fragment) in unasked.drain(..) {
                context.send(
                    holder,
                    Message::Read(Reader::Rebuild(*number), vec![FragmentId { fragment, ..put.0.id }]),
                );
            }
        }
        for (_, (_, puts, others)) in
            Vec::from_iter(self.writes.extract_if(.., |_, (until, ..)| *until <= now))
        {
            self.write(puts, others, context);
        }
        for (_, asking) in Vec::from_iter(self.planned.extract_if(.., |(at, _)| *at <= now)) {
            self.search(asking, context);
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context) {
        self.write_behind(context);
        for (number, (search, Asking { chunks, references, purpose })) in &mut self.searches {
            while let Some(member) = search.poll_question() {
                let chunks = chunks.iter().map(|chunk| chunk.id).collect();
                let claimant = references.first().filter(|_| *purpose != Purpose::Repair);
                context.send(member, Message::Locate(*number, chunks, claimant.map(|it| it.session.clone())));
            }
        }
        for (_, (search, asking)) in Vec::from_iter(self.searches.extract_if(.., |_, (it, _)| it.is_over())) {
            self.found(asking, search.into_found(), context);
        }
        while let Some(action) = self.plan.poll_action() {
            match action {
                ReadAction::Pull { id, holder, fragments, .. } => {
                    context.send(holder, Message::Read(Reader::Pull(id), fragments))
                }
                ReadAction::Cancel(_) => {}
                ReadAction::Restore(chunk, fragments) => {
                    let fragments = BTreeSet::from_iter(fragments.into_iter().map(|(fragment, ())| fragment));
                    context.reach(fragments.iter().any(|it| it.is_parity()), Interleaving::ReadThroughParity);
                    context.out.reports.push(Report::Restored(chunk, fragments));
                    self.plan.forget(chunk);
                    self.reading.remove(&chunk);
                    self.restored.insert(chunk, true);
                }
                ReadAction::Miss(id) => match self.reading.remove(&id) {
                    Some((chunk, false)) => {
                        let purpose = Purpose::Read(Goal::Whole);
                        self.search(Asking { chunks: vec![chunk], references: Vec::new(), purpose }, context);
                    }
                    _ => _ = self.restored.insert(id, false),
                },
            }
        }
    }

    fn write_behind(&mut self, context: &mut Context) {
        while let Some(mut batch) = self.queue.take(context.now, self.is_hurried) {
            self.queue.done(batch.iter().map(|it| u64::from(it.chunk.bytes)).sum());
            batch.retain(|it| context.host.sessions.held().any(|held| held == it.chunk.id));
            let mut holders = writable(context.topology(), stripe(), &[], |_| true);
            let layout = self.layout.among(context.topology(), &holders);
            let stand_ins = holders.split_off(layout.fragments().len().min(holders.len()));
            for (fragment, holder) in layout.fragments().zip(holders).filter(|_| !batch.is_empty()) {
                let puts = batch.iter().map(|it| put(it.chunk.id, fragment, &it.reference));
                self.write(
                    puts.collect(),
                    [holder].into_iter().chain(stand_ins.iter().copied()).collect(),
                    context,
                );
            }
        }
    }

    fn write(&mut self, puts: Vec<Put>, mut holders: VecDeque<NodeId>, context: &mut Context) {
        if let Some(holder) = holders.pop_front() {
            self.counter += 1;
            context.send(holder, Message::Write(self.counter, puts.clone()));
            self.writes.insert(self.counter, (context.now + TIMEOUT, puts, holders));
        }
    }

    fn search(&mut self, asking: Asking, context: &mut Context) {
        if !asking.chunks.is_empty() {
            let goal = if let Purpose::Read(goal) = asking.purpose { goal } else { Goal::Whole };
            let members = members(context.topology(), stripe()).into_iter().map(|member| member.id);
            self.counter += 1;
            self.searches
                .insert(self.counter, (Search::new(goal, self.layout, members, asking.chunks.len()), asking));
        }
    }

    fn found(&mut self, asking: Asking, found: Vec<Locations>, context: &mut Context) {
        let Asking { chunks, references, purpose } = asking;
        if let Purpose::Read(goal) = purpose {
            self.reading.extend(chunks.iter().map(|chunk| (chunk.id, (*chunk, goal == Goal::Whole))));
            return self.plan.want(chunks.into_iter().zip(found).collect(), true);
        }
        let (mut lacking, parity) = (Vec::new(), usize::from(self.layout.has_parity()));
        for ((chunk, reference), locations) in chunks.into_iter().zip(references).zip(found) {
            match purpose {
                Purpose::Fork(FORK_ATTEMPTS) if !locations.is_readable() => {
                    context.reach(true, Interleaving::ForkWritesForItsParent);
                    self.queue.push(context.now, chunk, reference, ());
                }
                Purpose::Fork(..FORK_ATTEMPTS) if locations.surplus() < Some(parity) => {
                    lacking.push((chunk, reference))
                }
                Purpose::Repair if parity > 0 => self.rebuild(chunk.id, reference, &locations, context),
                _ => {}
            }
        }
        if let Purpose::Fork(attempt) = purpose {
            let ((chunks, references), purpose) = (lacking.into_iter().unzip(), Purpose::Fork(attempt + 1));
            self.planned.push((context.now + TIMEOUT, Asking { chunks, references, purpose }));
        }
    }

    fn rebuild(
        &mut self,
        chunk: ChunkId,
        reference: Reference,
        locations: &Locations,
        context: &mut Context,
    ) {
        let Some((lost, left)) = to_rebuild(self.me, locations) else { return };
        self.counter += 1;
        context.out.reports.push(Report::Rebuilding(reference.session.clone()));
        let (put, have) =
            (put(chunk, lost, &reference), locations.0.iter().map(|(holder, _)| *holder).collect());
        self.rebuilds.insert(
            self.counter,
            Rebuild { until: context.now + TIMEOUT, put, awaited: left.len(), unasked: left, have },
        );
    }
}

pub(crate) fn stripe() -> Stripe {
    stripe_of(NodeKey(0))
}

fn put(chunk: ChunkId, fragment: Fragment, Reference { session, position, .. }: &Reference) -> Put {
    let (id, namespace) = (FragmentId { chunk, fragment }, session.namespace.clone());
    (Stored { id, stripe: stripe(), bytes: 1, namespace, position: *position }, session.clone())
}
