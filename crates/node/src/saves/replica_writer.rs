//! The holder's side of a save: it makes its copy of a placement group whole and durable, and says so.
//!
//! One order serves publishing, sharing between versions, repair, reconciliation and scrubbing. The replica writer
//! verifies what it has, takes what it lacks from its peers, and turns to whoever asked only for what is left. Its
//! `Ok` is a *receipt*: every blob was verified during this very call, and would survive a power cut.
//! Everything here blocks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, Delta};
use tensorkeel_protocol::saving::{Holding, Question};
use tensorkeel_transport::{Stream, Streams};

use super::disk::{Claim, Disk, PlacementGroupLock, Shortage, each_chunk};
use super::order::{Asker, Keep, Patient, Refusal};
use super::salvage::salvage;
use super::wire;

/// How often a replica writer that waits for a lock or for space looks again.
const LOCK_WAIT: Duration = Duration::from_millis(20);
/// After so many pauses in a row, a supply makes way for whoever wants its placement group.
const MAX_PAUSES: u32 = 3;

/// This node's disk and its way to the others'.
#[derive(Clone)]
pub(super) struct ReplicaWriter {
    pub(super) me: NodeId,
    pub(super) disk: Arc<Disk>,
    pub(super) streams: Streams,
    pub(super) arrivals: Arc<OnceLock<Arc<dyn Arrivals>>>,
}

/// The shards that this node is loading into memory.
pub(crate) trait Arrivals: Send + Sync {
    /// Passes each chunk of `blob` to `sink` once it is here. It fails if none comes for a while. Blocks.
    fn read(&self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()>;

    /// Whether all of `blob` is here.
    fn is_whole(&self, blob: &Blob) -> bool;
}

impl ReplicaWriter {
    /// Has `holder`, which may be this node, carry out `order`.
    pub(super) fn ask(&self, holder: NodeId, order: &Keep, asker: &mut dyn Asker) -> Result<(), Refusal> {
        if holder == self.me {
            return self.keep(order, asker);
        }
        wire::keep(&self.streams, holder, order, asker).map_err(silent)?
    }

    /// The same for an order whose bytes this node should have. It supplies them if `holder` cannot fetch them.
    ///
    /// A refusal comes with the node that is to blame, which is this one if it lacks them too.
    pub(super) fn ask_or_supply(&self, holder: NodeId, order: &Keep) -> Result<(), (NodeId, Refusal)> {
        match self.ask(holder, order, &mut Patient) {
            Err(Refusal::Lacking(_)) if holder != self.me => {
                self.keep(order, &mut Patient).map_err(|refusal| (self.me, refusal))?;
                let order = Keep {
                    supplied: order.blobs.iter().copied().collect(),
                    sources: Vec::new(),
                    ..order.clone()
                };
                self.ask(holder, &order, &mut FromDisk(&self.disk))
            }
            outcome => outcome,
        }
        .map_err(|refusal| (holder, refusal))
    }

    /// Serves one exchange with another node.
    pub(super) fn serve(&self, stream: &mut Stream) -> io::Result<()> {
        wire::serve(stream, self)
    }

    /// What this node has, on its disk and in memory.
    pub(super) fn holding(&self, question: &Question) -> Holding {
        let is_loaded = |blob| self.arrivals.get().is_some_and(|arrivals| arrivals.is_whole(blob));
        Holding { loaded: question.shards.iter().map(is_loaded).collect(), ..self.disk.holding(question) }
    }

    pub(super) fn keep(&self, order: &Keep, asker: &mut dyn Asker) -> Result<(), Refusal> {
        let mut lock = self.wait_for(order, asker, || {
            let holds_back = order.has_made_way && self.disk.is_taken(order.placement_group);
            if holds_back { None } else { self.disk.try_lock(order.placement_group) }
        })?;
        let claim = self.claim(order, asker).map(|claim| lock.spend(claim));
        // Without room, what is here is still linked and mended. The manifest alone is not worth a directory.
        if let Err(refusal) = &claim
            && !order.blobs.iter().skip(1).any(|blob| self.disk.has(blob))
            && !self.disk.is_hung()
            && lock.forget_if_empty()
        {
            return Err(refusal.clone());
        }
        let no_room = match &claim {
            Ok(()) => None,
            Err(refusal @ Refusal::NoRoom { .. }) => Some(refusal),
            Err(refusal) => return Err(refusal.clone()),
        };
        lock.prepare().map_err(from_disk)?;
        let filled = self.fill(&mut lock, order, no_room, asker);
        // Even after a failure: what has arrived lets an interrupted publish resume.
        let synced = lock.sync().map_err(from_disk);
        let outcome = filled.and(synced);
        // An asker that has left says nothing about the files.
        if !matches!(outcome, Err(Refusal::Silent(_))) {
            lock.note_verified(outcome.is_ok());
        }
        outcome.and_then(|()| order.unproven.iter().try_for_each(|delta| self.prove(delta, asker)))
    }

    /// Rebuilds the shard of `delta` from the files here, and checks it against its hash.
    fn prove(&self, delta: &Delta, asker: &mut dyn Asker) -> Result<(), Refusal> {
        let rebuilt = self.disk.open_delta(delta).and_then(|file| {
            each_chunk(delta.shard(), |index, chunk| file.read_chunk(index, chunk), |_| asker.advanced(0))
        });
        asker.advanced(0).map_err(silent)?;
        rebuilt.map_err(|_| Refusal::Lacking(delta.shard()))
    }

    /// Whoever has a claim waits for no lock and no other claim, and is waited for only while it advances.
    fn claim(&self, order: &Keep, asker: &mut dyn Asker) -> Result<Claim, Refusal> {
        self.wait_for(order, asker, || match self.disk.claim(&order.blobs, !order.supplied.is_empty()) {
            Ok(claim) => Some(Ok(claim)),
            Err(Shortage::Contended) => None,
            Err(Shortage::Certain { needed_bytes, free_bytes }) => {
                Some(Err(Refusal::NoRoom { needed_bytes, free_bytes }))
            }
        })?
    }

    /// Waits for something that other orders have.
    fn wait_for<T>(
        &self,
        order: &Keep,
        asker: &mut dyn Asker,
        take: impl Fn() -> Option<T>,
    ) -> Result<T, Refusal> {
        loop {
            if self.disk.is_hung() {
                return Err(Refusal::Disk("it hangs".into()));
            }
            match take() {
                Some(taken) => return Ok(taken),
                // Whoever has it may be waiting for the disk, and the asker must not take that for progress.
                None if self.disk.is_stalled() => {}
                // Or for a publisher that is frozen.
                None if self.disk.is_starved(order.placement_group) => asker.waiting().map_err(silent)?,
                None => asker.advanced(0).map_err(silent)?,
            }
            thread::sleep(LOCK_WAIT);
        }
    }

    fn fill(
        &self,
        lock: &mut PlacementGroupLock,
        order: &Keep,
        no_room: Option<&Refusal>,
        asker: &mut dyn Asker,
    ) -> Result<(), Refusal> {
        let mut sources: Vec<_> = order.sources.iter().copied().filter(|&source| source != self.me).collect();
        let (mut outcome, mut are_arriving, all_sources) = (Ok(()), order.are_arriving, sources.len());
        for &blob in &order.blobs {
            asker.advanced(0).map_err(silent)?;
            let may_write = no_room.is_none() || self.disk.has(&blob);
            let kept = lock.adopt(blob, |bytes| asker.advanced(bytes as u64)).map_err(from_disk)?
                || may_write
                    && (self.take_arriving(lock, blob, &mut are_arriving, asker)?
                        || self.pull(lock, blob, &mut sources, asker)?
                        || (order.supplied.contains(&blob) && take_supply(lock, blob, asker)?)
                        || self.piece_together(lock, blob, &mut sources, asker)?);
            if !kept && sources.len() == all_sources {
                lock.note_beyond_repair(blob);
            }
            // One blob that is lost must not keep the others from being mended. A wrong supply is what its asker must hear of.
            if !kept && (outcome.is_ok() || order.supplied.contains(&blob)) {
                outcome = Err(no_room.cloned().unwrap_or(Refusal::Lacking(blob)));
            }
        }
        outcome
    }

    /// Takes `blob` from memory. A load that has failed once is not waited for again.
    fn take_arriving(
        &self,
        lock: &mut PlacementGroupLock,
        blob: Blob,
        are_arriving: &mut bool,
        asker: &mut dyn Asker,
    ) -> Result<bool, Refusal> {
        let Some(arrivals) = self.arrivals.get().filter(|_| *are_arriving) else { return Ok(false) };
        let mut writer = lock.writer(blob);
        let read = arrivals.read(blob, &mut |bytes| {
            writer.write(bytes);
            asker.advanced(bytes.len() as u64)
        });
        *are_arriving = read.is_ok() && lock.put(writer).map_err(from_disk)?;
        Ok(*are_arriving)
    }

    /// Tries each source in turn, and strikes off those that are dead or silent.
    fn pull(
        &self,
        lock: &mut PlacementGroupLock,
        blob: Blob,
        sources: &mut Vec<NodeId>,
        asker: &mut dyn Asker,
    ) -> Result<bool, Refusal> {
        for source in sources.clone() {
            let mut writer = lock.writer(blob);
            let fetched = wire::fetch(&self.streams, source, blob, |bytes| {
                writer.write(bytes);
                asker.advanced(bytes.len() as u64)
            });
            match fetched {
                Ok(true) if lock.put(writer).map_err(from_disk)? => return Ok(true),
                Err(error) if wire::is_absent(&error) => sources.retain(|&other| other != source),
                Ok(_) | Err(_) => {}
            }
            asker.advanced(0).map_err(silent)?;
        }
        Ok(false)
    }

    fn piece_together(
        &self,
        lock: &mut PlacementGroupLock,
        blob: Blob,
        sources: &mut Vec<NodeId>,
        asker: &mut dyn Asker,
    ) -> Result<bool, Refusal> {
        let mut writer = lock.writer(blob);
        Ok(salvage(self, sources, blob, &mut writer, asker).map_err(silent)?
            && lock.put(writer).map_err(from_disk)?)
    }
}

/// An asker that supplies what this node has saved.
struct FromDisk<'a>(&'a Arc<Disk>);

impl Asker for FromDisk<'_> {
    fn advanced(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn supply(&mut self, blob: Blob, sink: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        self.0.open(blob)?.read_all(sink)
    }
}

fn take_supply(lock: &mut PlacementGroupLock, blob: Blob, asker: &mut dyn Asker) -> Result<bool, Refusal> {
    let mut writer = lock.writer(blob);
    let mut pauses = 0;
    let mut sink = |bytes: &[u8]| {
        if bytes.is_empty() {
            pauses += 1;
            let makes_way = pauses >= MAX_PAUSES && lock.is_wanted();
            return if makes_way { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) };
        }
        pauses = 0;
        writer.write(bytes);
        lock.note_awaiting_supply(true);
        Ok(())
    };
    lock.note_awaiting_supply(true);
    let supplied = asker.supply(blob, &mut sink);
    lock.note_awaiting_supply(false);
    supplied.map_err(silent)?;
    lock.put(writer).map_err(from_disk)
}

fn silent(error: io::Error) -> Refusal {
    Refusal::Silent(error.to_string())
}

fn from_disk(error: io::Error) -> Refusal {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    match error.kind() {
        StorageFull | QuotaExceeded | FileTooLarge => Refusal::Full(error.to_string()),
        _ => Refusal::Disk(error.to_string()),
    }
}
