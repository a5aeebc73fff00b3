//! Carries out the steps that [`Putting`] decides, and fetches and evicts the chunks of chains.
//!
//! Unlike a node, it does not first look for the put's keys in its own memory, so more puts contend.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, KeyId, NodeId, SessionId, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::chains::{Predecessor, PutStep, Putting, first_own};
use tensorkeel_protocol::copies::{Copies, Held, Role, SessionCopy};
use tensorkeel_protocol::directory::Directory;
use tensorkeel_protocol::sessions::{AppendStep, Appending};
use tensorkeel_protocol::state::{Command, LinkOp, Reply, SessionOp, Verdict};

use super::job::{Job, Machine, Stage};
use super::sessions::Sessions;
use super::{Effect, Outcome, Output, Packet, Report};
use crate::Interleaving;

/// How long a holder may be silent.
const TIMEOUT: Duration = Duration::from_millis(500);

/// A put under way.
#[derive(Debug, Clone, Hash)]
pub(super) struct Put {
    putting: Putting,
    /// What a new chain would inherit.
    before: Vec<ChunkRef>,
    new: Vec<ChunkRef>,
    /// The append under way, with its chunks.
    append: Option<(Appending, Vec<ChunkRef>)>,
    is_recovering: bool,
    has_waited: bool,
}

/// What holders are asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Seek {
    /// The bytes of absent chunks, which may come from a write that is still under way.
    Bytes,
    /// Whether they keep a chunk that begins with this key.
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

    pub(super) fn offers(&self, seek: Seek, chunk: ChunkId) -> bool {
        if seek == Seek::Bytes { self.holds(chunk) } else { self.resident().any(|here| here == chunk) }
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
        now: Time,
        job: &mut Job,
        new: &[ChunkRef],
        after: Option<KeyHash>,
        out: &mut Output,
    ) {
        let first_key = new[0].first_key;
        let lineage = after
            .and_then(|after| self.copies.iter().find_map(|(id, copy)| lineage(id, copy, after, first_key)));
        let (predecessor, before) = lineage.unwrap_or((Predecessor::None, Vec::new()));
        let (putting, step) = Putting::new(self.me, &job.session.namespace, first_key, predecessor);
        job.pins.extend(new.iter().map(|chunk| chunk.id));
        let put =
            Put { putting, before, new: new.to_vec(), append: None, is_recovering: false, has_waited: false };
        job.machine = Machine::Put(Box::new(put));
        job.follow_put(now, step, out);
    }

    /// Takes a job through a stage that only chains have.
    pub(super) fn advance_chain(
        &mut self,
        now: Time,
        job: &mut Job,
        directory: &mut Directory,
        out: &mut Output,
    ) {
        match job.stage.clone() {
            Stage::Link(op) => {
                let namespace = job.session.namespace.clone();
                let slot = job.put().new[0].first_key.within(&namespace).slot();
                job.stage = Stage::Linking(directory.submit(now, slot, Command::Link(namespace, op)));
            }
            Stage::Extend(epoch) => self.extend(now, job, epoch, out),
            Stage::Seek(seek, first) => self.seek(now, job, seek, first, out),
            Stage::Seeking(seeking) => self.sought(now, job, &seeking, out),
            _ => unreachable!("sessions have that stage too"),
        }
    }

    /// `op` is `None` for a request about a link.
    pub(super) fn put_replied(
        &mut self,
        now: Time,
        job: &mut Job,
        op: Option<&SessionOp>,
        reply: &Reply,
        out: &mut Output,
    ) {
        if job.is_answered() || reply.verdict == Verdict::Cancelled {
            return job.end(Outcome::Unconfirmed, out);
        }
        if let Some(handle) = reply.handle_for(self.me).filter(|_| op == Some(&SessionOp::Open)) {
            self.jobs.push(Job::arrival(now, job.session.clone(), handle.epoch));
        }
        let put = job.put();
        let step = match (&mut put.append, op) {
            (None, _) => put.putting.replied(now, reply),
            (Some((appending, chunks)), op) => {
                let is_append = matches!(op, Some(SessionOp::Append { .. }));
                let step =
                    if is_append { appending.replied(now, reply, || false) } else { AppendStep::Again };
                let again = appending.op(chunks.clone());
                match step {
                    AppendStep::Done(_) => put.putting.appended(true),
                    AppendStep::Refused(_) => put.putting.appended(false),
                    AppendStep::Again => return job.stage = Stage::Submit(again),
                    AppendStep::Wait(_) => return job.stage = Stage::Pausing(again),
                    AppendStep::Thaw(abort) => return job.stage = Stage::Submit(abort),
                }
            }
        };
        job.follow_put(now, step, out);
    }

    fn extend(&mut self, now: Time, job: &mut Job, epoch: Stamp, out: &mut Output) {
        let (copy, put) = (self.copies.get(&job.session), job.put());
        let place = copy.and_then(|copy| {
            Some((copy.handle(), put.putting.place(copy, epoch, |held| held.bytes.is_some())?))
        });
        let Some((handle, (at, kept))) = place else {
            let step = put.putting.appended(false);
            return job.follow_put(now, step, out);
        };
        let kept = kept.iter().map(|held| held.chunk).filter(|chunk| !put.new.contains(chunk));
        let chunks = Vec::from_iter(put.new.iter().copied().chain(kept));
        if chunks.len() > put.new.len() {
            out.reports.push(Report::Reached(Interleaving::PutReplacesInTheMiddle));
        }
        let appending =
            Appending::new(handle, at, chunks.iter().map(|chunk| chunk.blocks).sum(), at < handle.len);
        let op = appending.op(chunks.clone());
        put.append = Some((appending, chunks));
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
                    if job.pins.contains(&chunk.id) && seek == Seek::Bytes || self.offers(seek, chunk.id) {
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
            out.effects.push(Effect::Send(source, Packet::Seek(seeking.number, seek, chunks)));
        }
        job.stage = Stage::Seeking(seeking);
    }

    fn sought(&mut self, now: Time, job: &mut Job, seeking: &Seeking, out: &mut Output) {
        let winner = seeking.wanted.iter().find(|chunk| seeking.found.contains(chunk));
        match (&mut job.machine, seeking.seek, winner) {
            (Machine::Move(moving), ..) => {
                let will_do = |chunk| moving.handoff().is_none() || seeking.found.contains(&chunk);
                let step = moving.copied(now, moving.accounted_for(&job.listed, will_do));
                job.follow_move(step, out);
            }
            (Machine::Put(put), Seek::Bytes, _) => {
                job.stage = Stage::Seek(Seek::Rival(put.new[0].first_key), 0)
            }
            (Machine::Put(put), _, None) => {
                let step = put.putting.unavailable();
                job.follow_put(now, step, out);
            }
            (Machine::Put(put), _, Some(&winner)) => {
                let came_back = put.is_recovering;
                let seen = if came_back { Interleaving::LostChunkComesBack } else { Interleaving::PutLoses };
                out.reports.push(Report::Reached(seen));
                let is_restored = came_back && winner == put.new[0].id;
                job.end(if is_restored { Outcome::Restored } else { Outcome::Lost(winner) }, out);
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

    fn follow_put(&mut self, now: Time, step: PutStep, out: &mut Output) {
        let (is_late, put) = (now >= self.deadline, self.put());
        let mut reach = |is_so: bool, what| out.reports.extend(is_so.then_some(Report::Reached(what)));
        let had_waited = std::mem::replace(
            &mut put.has_waited,
            matches!(step, PutStep::Read(_, pause) if !pause.is_zero()),
        );
        (put.append, put.is_recovering) = (None, matches!(step, PutStep::Recover(..)));
        let (head, stage): (Option<KeyId>, _) = match step {
            PutStep::Stored(_) => return self.end(Outcome::Done(Vec::new()), out),
            _ if is_late => return self.end(Outcome::Unavailable, out),
            PutStep::Create(head) => {
                reach(!put.before.is_empty(), Interleaving::ChainBranches);
                (Some(head), Stage::Submit(SessionOp::Create([&put.before[..], &put.new].concat())))
            }
            PutStep::Open(head) => {
                reach(had_waited, Interleaving::PutFencesRival);
                (Some(head), Stage::Submit(SessionOp::Open))
            }
            PutStep::Link(op) => {
                reach(matches!(op, LinkOp::Remove(_)), Interleaving::PutRemovesLink);
                (None, Stage::Link(op))
            }
            PutStep::Append(head, epoch) => (Some(head), Stage::Extend(epoch)),
            PutStep::Read(head, Duration::ZERO) => {
                (Some(head), Stage::Submit(SessionOp::Read { hold: true }))
            }
            PutStep::Read(head, _) => (Some(head), Stage::Pausing(SessionOp::Read { hold: true })),
            PutStep::Probe(head) => (Some(head), Stage::Seek(Seek::Rival(put.new[0].first_key), 0)),
            PutStep::Recover(head, first) => (Some(head), Stage::Seek(Seek::Bytes, first)),
        };
        if let Some(head) = head {
            self.session = SessionId::chain(&self.session.namespace, head);
        }
        (self.stage, self.has_pass) = (stage, false);
    }
}

/// Whether a chunk of `chain` is here, apart from those that it inherited and that other copies have too.
pub(super) fn holds_own(chain: &SessionId, copies: &Copies<ChunkId>) -> bool {
    let (Some(copy), Some(head)) = (copies.get(chain), chain.as_chain()) else { return false };
    let own = first_own(&chain.namespace, head, copy.chunks().iter().map(|held| &held.chunk));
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
    Some((Predecessor::of(&id.namespace, id.as_chain()?, copy, live, first_key), before))
}
