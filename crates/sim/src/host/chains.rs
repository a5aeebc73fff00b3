//! Puts chunks into chains, and fetches and evicts them.
//!
//! Unlike a node, it neither looks for the put's keys in its own memory nor tells their owners, so more puts meet in the shards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, KeyId, NodeId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::chains::Predecessor;
use tensorkeel_protocol::copies::{Copies, Held, Role, SessionCopy};
use tensorkeel_protocol::sessions::{AppendStep, Appending};
use tensorkeel_protocol::state::{NewChain, Reply, SessionOp, Verdict};

use super::job::{Job, Machine, Stage};
use super::sessions::Sessions;
use super::{Effect, Outcome, Output, Packet, Report};
use crate::Interleaving;

/// How long a holder may be silent.
const TIMEOUT: Duration = Duration::from_millis(500);

/// A put under way.
#[derive(Debug, Clone, Hash)]
pub(super) struct Put {
    /// What a new chain would inherit.
    before: Vec<ChunkRef>,
    new: Vec<ChunkRef>,
    append: Option<Appending>,
    /// How many chains it has tried to create.
    creations: u64,
}

/// What holders are asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Seek {
    /// The bytes of absent chunks, which may come from a write that is still under way.
    Bytes,
    /// Whether they have a chunk that begins with this key. A node asks again, if that may still be under way.
    Rival(KeyHash),
}

/// One round of questions to holders.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Seeking {
    number: u64,
    seek: Seek,
    /// In the order of the list.
    wanted: Vec<ChunkId>,
    found: BTreeSet<ChunkId>,
    silent: BTreeSet<NodeId>,
    until: Time,
}

impl Seeking {
    pub(super) fn has_ended(&self) -> bool {
        self.silent.is_empty() || self.lacking().next().is_none()
    }

    pub(super) fn tick(mut self, now: Time, out: &mut Output) -> Self {
        if now >= self.until {
            out.reports.push(Report::Shaken(self.lacking().collect()));
            self.silent.clear();
        }
        self
    }

    fn lacking(&self) -> impl Iterator<Item = ChunkId> {
        self.wanted.iter().copied().filter(|chunk| !self.found.contains(chunk))
    }
}

impl Sessions {
    /// The chunks that chains have here.
    pub(crate) fn resident(&self) -> impl Iterator<Item = ChunkId> {
        let chains = self.copies.iter().filter(|(id, _)| id.as_chain().is_some());
        chains.flat_map(|(_, copy)| copy.chunks()).filter_map(|held| held.bytes)
    }

    pub(crate) fn is_putting_in(&self, chain: &SessionId) -> bool {
        self.jobs.iter().any(|job| job.session == *chain && matches!(job.machine, Machine::Put(_)))
    }

    pub(super) fn evict(&mut self, chunk: ChunkId, out: &mut Output) {
        if self.pinned().any(|pinned| pinned == chunk) {
            return;
        }
        if self.kept().any(|kept| kept == chunk) {
            out.reports.push(Report::Shaken(vec![chunk]));
        }
        for id in Vec::from_iter(self.copies.iter().map(|(id, _)| id.clone())) {
            self.set_bytes(&id, |listed| listed == chunk, false);
        }
    }

    /// Of the chunks that a request has `brought`, only those `here` have bytes.
    pub(super) fn drop_absent(&mut self, chain: &SessionId, brought: &[ChunkRef], here: &BTreeSet<ChunkId>) {
        self.set_bytes(chain, |id| brought.iter().any(|chunk| chunk.id == id) && !here.contains(&id), false);
    }

    pub(super) fn forget_empty_chains(&mut self) {
        let others =
            self.copies.iter().filter(|(id, copy)| id.as_chain().is_some() && copy.role() != Role::Home);
        let unused = others.map(|(id, _)| id).filter(|id| self.jobs.iter().all(|job| job.session != **id));
        for id in Vec::from_iter(unused.filter(|id| !holds_own(id, &self.copies)).cloned()) {
            self.copies.remove(&id);
        }
    }

    pub(super) fn fetch_before_settling(&mut self, now: Time) {
        let unfetched = self.upkeep.take_unfetched(&self.copies, &self.jobs);
        self.jobs.extend(unfetched.into_iter().map(|(chain, epoch)| Job::arrival(now, chain, epoch)));
    }

    pub(super) fn found(&mut self, source: NodeId, number: u64, chunks: &[ChunkId]) {
        let asker = self.jobs.iter_mut().find_map(|job| match &mut job.stage {
            Stage::Seeking(seeking) if seeking.number == number => Some((&job.session, seeking)),
            _ => None,
        });
        let Some((chain, seeking)) = asker else { return };
        seeking.silent.remove(&source);
        seeking.found.extend(chunks);
        if seeking.seek == Seek::Bytes {
            let chain = chain.clone();
            self.set_bytes(&chain, |chunk| chunks.contains(&chunk), true);
        }
    }

    pub(super) fn begin_put(
        &mut self,
        job: &mut Job,
        new: &[ChunkRef],
        after: Option<KeyHash>,
        out: &mut Output,
    ) {
        let first_key = new[0].first_key;
        let lineage = after.and_then(|after| {
            self.copies.iter().find_map(|(id, copy)| Some((id.clone(), lineage(id, copy, after, first_key)?)))
        });
        let (chain, (predecessor, before)) =
            lineage.unwrap_or((job.session.clone(), (Predecessor::Passed, Vec::new())));
        job.pins.extend(new.iter().map(|chunk| chunk.id));
        job.machine = Machine::Put(Box::new(Put { before, new: new.to_vec(), append: None, creations: 0 }));
        job.session = chain;
        match predecessor {
            Predecessor::Passed => job.create(self.me, out),
            Predecessor::Home => job.stage = Stage::Extend,
            Predecessor::Away => job.stage = Stage::Submit(SessionOp::Open),
            Predecessor::Rival => job.stage = Stage::Submit(SessionOp::Read { hold: true }),
        }
    }

    /// Takes a job through a stage that only chains have.
    pub(super) fn advance_chain(&mut self, now: Time, job: &mut Job, out: &mut Output) {
        match job.stage.clone() {
            Stage::Extend => self.extend(job),
            Stage::Seek(seek, first) => self.seek(now, job, seek, first, out),
            Stage::Seeking(seeking) => self.sought(now, job, &seeking, out),
            _ => unreachable!("sessions have that stage too"),
        }
    }

    pub(super) fn put_replied(
        &mut self,
        now: Time,
        job: &mut Job,
        op: &SessionOp,
        reply: &Reply,
        out: &mut Output,
    ) {
        if job.is_answered() || reply.verdict == Verdict::Cancelled {
            return job.end(Outcome::Unconfirmed, out);
        }
        if let Some(handle) = reply.handle_for(self.me).filter(|_| *op == SessionOp::Open) {
            self.jobs.push(Job::arrival(now, job.session.clone(), handle.epoch));
        }
        let (put, read) = (job.put(), Stage::Submit(SessionOp::Read { hold: true }));
        job.stage = match (&mut put.append, op) {
            (None, SessionOp::Open) => Stage::Extend,
            (None, SessionOp::Read { .. }) => Stage::Seek(Seek::Rival(put.new[0].first_key), 0),
            (None, _) if reply.verdict == Verdict::Applied => return job.end(Outcome::Done(Vec::new()), out),
            (None, _) => read,
            (Some(appending), op) => {
                let is_append = matches!(op, SessionOp::Append { .. });
                let step =
                    if is_append { appending.replied(now, reply, || false) } else { AppendStep::Again };
                match step {
                    AppendStep::Done(_) => return job.end(Outcome::Done(Vec::new()), out),
                    AppendStep::Refused(_) => {
                        out.reports.push(Report::Reached(Interleaving::PutIsOvertaken));
                        put.append = None;
                        read
                    }
                    AppendStep::Again => Stage::Submit(appending.op(put.new.clone())),
                    AppendStep::Wait(_) => Stage::Pausing(appending.op(put.new.clone())),
                    AppendStep::Thaw(abort) => Stage::Submit(abort),
                }
            }
        };
        job.has_pass = !matches!(job.stage, Stage::Seek(..));
    }

    fn extend(&mut self, job: &mut Job) {
        let (copy, put) = (self.copies.get(&job.session), job.put());
        let is_open = |copy: &&SessionCopy<_>| {
            Predecessor::of(copy, u32::MAX, put.new[0].first_key) == Predecessor::Home
        };
        let blocks = put.new.iter().map(|chunk| chunk.blocks).sum();
        put.append =
            copy.filter(is_open).map(|it| Appending::new(it.handle(), it.handle().len, blocks, false));
        let op = put.append.as_ref().map_or(SessionOp::Read { hold: true }, |it| it.op(put.new.clone()));
        (job.stage, job.has_pass) = (Stage::Submit(op), true);
    }

    fn seek(&mut self, now: Time, job: &mut Job, seek: Seek, first: usize, out: &mut Output) {
        self.seeks += 1;
        let (wanted, found, silent) = Default::default();
        let mut seeking = Seeking { number: self.seeks, seek, wanted, found, silent, until: now + TIMEOUT };
        let (mut questions, mut position) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for copy in self.copies.get(&job.session).into_iter() {
            for (index, Held { chunk, .. }) in copy.chunks().iter().enumerate() {
                if index >= first && [Seek::Bytes, Seek::Rival(chunk.first_key)].contains(&seek) {
                    seeking.wanted.push(chunk.id);
                    if job.pins.contains(&chunk.id) && seek == Seek::Bytes || self.holds(chunk.id) {
                        seeking.found.insert(chunk.id);
                    } else {
                        copy.sources(position + 1)
                            .for_each(|source| questions.entry(source).or_default().push(chunk.id));
                    }
                }
                position += chunk.blocks;
            }
        }
        if seek == Seek::Bytes {
            self.set_bytes(&job.session, |chunk| seeking.found.contains(&chunk), true);
        }
        for (source, chunks) in questions {
            seeking.silent.insert(source);
            out.effects.push(Effect::Send(source, Packet::Seek(seeking.number, chunks)));
        }
        job.stage = Stage::Seeking(seeking);
    }

    fn sought(&mut self, now: Time, job: &mut Job, seeking: &Seeking, out: &mut Output) {
        let winner = seeking.wanted.iter().find(|chunk| seeking.found.contains(chunk));
        match (&mut job.machine, winner) {
            (Machine::Move(moving), ..) => {
                let will_do = |chunk| moving.handoff().is_none() || seeking.found.contains(&chunk);
                let step = moving.copied(now, moving.accounted_for(&job.listed, will_do));
                job.follow_move(step, out);
            }
            (Machine::Put(_), None) if now >= job.deadline => job.end(Outcome::Unavailable, out),
            (Machine::Put(_), None) => job.create(self.me, out),
            (Machine::Put(_), Some(&winner)) => {
                out.reports.push(Report::Reached(Interleaving::PutLoses));
                job.end(Outcome::Lost(winner), out);
            }
            (machine, ..) => {
                if let Machine::Arrival(epoch) = machine {
                    self.upkeep.fetched.insert((job.session.clone(), *epoch));
                }
                job.succeed(out);
            }
        }
    }

    fn set_bytes(&mut self, id: &SessionId, is_meant: impl Fn(ChunkId) -> bool, is_here: bool) {
        self.copies.edit(id, |copy| {
            for index in 0..copy.chunks().len() {
                let chunk = copy.chunks()[index].chunk.id;
                if is_meant(chunk) {
                    copy.set_bytes(index, is_here.then_some(chunk));
                }
            }
        });
    }
}

impl Job {
    fn put(&mut self) -> &mut Put {
        let Machine::Put(put) = &mut self.machine else { unreachable!("it is a put") };
        put
    }

    /// Begins a chain: at first the one that is named after the first key.
    fn create(&mut self, me: NodeId, out: &mut Output) {
        let (namespace, put) = (self.session.namespace.clone(), self.put());
        let mut reach = |is_so: bool, what| out.reports.extend(is_so.then_some(Report::Reached(what)));
        reach(!put.before.is_empty(), Interleaving::ChainBranches);
        reach(put.creations > 0, Interleaving::PutPassesLostChunk);
        let head = match put.creations {
            0 => put.new[0].first_key.within(&namespace),
            tries => {
                KeyId::of(&namespace, &[&put.new[0].id.0.0[..], &(me.key.0 ^ tries).to_le_bytes()].concat())
            }
        };
        put.creations += 1;
        let (chunks, inherited) =
            ([&put.before[..], &put.new].concat(), put.before.iter().map(|it| it.blocks).sum());
        let op = SessionOp::CreateChain(Box::new(NewChain { chunks, inherited, ..NewChain::default() }));
        (self.session, self.stage, self.has_pass) =
            (SessionId::chain(&namespace, head), Stage::Submit(op), false);
    }
}

/// Whether a chunk of `chain` is here, apart from those that it inherited and that other copies have too.
pub(super) fn holds_own(chain: &SessionId, copies: &Copies<ChunkId>) -> bool {
    let Some(copy) = copies.get(chain) else { return false };
    let own = copy.prefix(copy.inherited()).count();
    let holders = |chunk| {
        copies.iter().filter(move |(_, copy)| copy.chunks().iter().any(|held| held.bytes == Some(chunk)))
    };
    let mut here = copy.chunks().iter().enumerate().filter_map(|(index, held)| Some((index, held.bytes?)));
    here.any(|(index, chunk)| index >= own || holders(chunk).count() == 1)
}

/// What a put that begins at `first_key` follows, if `copy` has the chunk that begins at `after`.
fn lineage(
    id: &SessionId,
    copy: &SessionCopy<ChunkId>,
    after: KeyHash,
    first_key: KeyHash,
) -> Option<(Predecessor, Vec<ChunkRef>)> {
    let end =
        copy.chunks().iter().rposition(|held| held.chunk.first_key == after && held.bytes.is_some())? + 1;
    let before =
        copy.chunks()[..end].iter().map(|held| held.chunk).filter(|chunk| chunk.first_key != first_key);
    let before = Vec::from_iter(before);
    let live = before.iter().map(|chunk| chunk.blocks).sum();
    id.as_chain().map(|_| (Predecessor::of(copy, live, first_key), before))
}
