//! Brings back the chunks that are kept packed, on several threads, and verifies each block as a fetch would.
//!
//! A chunk that has rotted, or for whose two forms there is no room, is fetched like any that was evicted.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use tensorkeel_core::{ChunkId, Namespace};
use tensorkeel_memory::PackedChunk;
use tensorkeel_transport::unpack_pieces;
use tokio::task::spawn_local;

use super::arrival::Promise;
use super::blocking::spawn_blocking;
use super::incoming::{Buffer, IncomingChunk, Outcome};
use super::memory::BATCH_BYTES;
use super::peer::Fetcher;
use super::{Arrival, Memory, Need, Purpose, Want};
use crate::waits::Cause;

/// A node's chunks that are being unpacked.
pub(super) struct Unpacking {
    memory: Rc<Memory>,
    fetcher: Rc<Fetcher>,
    promises: RefCell<HashMap<ChunkId, Promise>>,
    /// What is left of each call, by its size and number. So a short session does not wait for a long one.
    calls: RefCell<BTreeMap<(u64, u64), Call>>,
    last_call: Cell<u64>,
    idle_lanes: Cell<usize>,
}

struct Call {
    namespace: Namespace,
    purpose: Purpose,
    /// They are pinned, or the room for the first would be taken from the last.
    chunks: Vec<(Want, Arc<PackedChunk>)>,
}

impl Unpacking {
    pub(super) fn new(memory: Rc<Memory>, fetcher: Rc<Fetcher>, lanes: usize) -> Rc<Self> {
        let (promises, calls, last_call) = Default::default();
        Rc::new(Self { memory, fetcher, promises, calls, last_call, idle_lanes: Cell::new(lanes) })
    }

    /// Takes those of `wants` that are kept packed. It gives an arrival in the place of each of them.
    pub(super) fn take(
        self: &Rc<Self>,
        namespace: &Namespace,
        wants: &mut Vec<Want>,
        purpose: Purpose,
    ) -> Vec<Option<Arrival>> {
        let (mut arrivals, mut chunks) = (Vec::with_capacity(wants.len()), Vec::new());
        wants.retain(|want| {
            let arrival = self.memory.packed(want.chunk.id).map(|packed| {
                let mut promises = self.promises.borrow_mut();
                chunks.extend((!promises.contains_key(&want.chunk.id)).then(|| (want.clone(), packed)));
                promises.entry(want.chunk.id).or_default().arrival(purpose.is_turn())
            });
            arrivals.push_mut(arrival).is_none()
        });
        if !chunks.is_empty() {
            let bytes = chunks.iter().map(|(want, _)| u64::from(want.chunk.bytes)).sum();
            self.last_call.update(|number| number + 1);
            let call = Call { namespace: namespace.clone(), purpose, chunks };
            self.calls.borrow_mut().insert((bytes, self.last_call.get()), call);
            (0..self.idle_lanes.take()).for_each(|_| drop(spawn_local(self.clone().work())));
        }
        arrivals
    }

    async fn work(self: Rc<Self>) {
        while let Some((place, batch)) = self.next_batch() {
            self.unpack(place, batch).await;
        }
        self.idle_lanes.update(|lanes| lanes + 1);
    }

    fn next_batch(&self) -> Option<((u64, u64), Call)> {
        let mut calls = self.calls.borrow_mut();
        let (mut first, mut bytes) = (calls.first_entry()?, 0);
        let is_beyond = |(want, _): &(Want, _)| {
            bytes += want.chunk.bytes as usize;
            bytes - want.chunk.bytes as usize >= BATCH_BYTES
        };
        let Some(count) = first.get().chunks.iter().position(is_beyond) else {
            return Some(first.remove_entry());
        };
        let chunks = first.get_mut().chunks.drain(..count).collect();
        Some((
            *first.key(),
            Call { namespace: first.get().namespace.clone(), purpose: first.get().purpose, chunks },
        ))
    }

    async fn unpack(&self, place: (u64, u64), Call { namespace, purpose, chunks }: Call) {
        let (mut wants, mut jobs, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        for (want, packed) in chunks {
            let room = if failed.is_empty() { self.reserve(&namespace, &packed).await } else { None };
            if room.is_some() { &mut wants } else { &mut failed }.push(want);
            jobs.extend(room.map(|room| (room, packed)));
        }
        // The rest of the call would wait in vain too, and its pins may be what takes the room.
        if !failed.is_empty() {
            let rest = self.calls.borrow_mut().remove(&place);
            failed.extend(rest.into_iter().flat_map(|it| it.chunks).map(|(want, _)| want));
        }
        let fill = jobs.into_iter().map(|(room, packed)| fill(room, &packed));
        let mut outcomes = spawn_blocking(|| Vec::from_iter(fill)).await.unwrap_or_default().into_iter();
        for want in wants {
            match outcomes.next() {
                Some(Outcome::Arrived(chunk)) => {
                    self.memory.admit(&chunk);
                    let promise = self.take_promise(chunk.id());
                    promise.note_supplier((Cause::Processor, None));
                    promise.keep(Ok(chunk));
                    continue;
                }
                Some(Outcome::Corrupt) => self.memory.discard_packed(want.chunk.id),
                _ => {}
            }
            failed.push(want);
        }
        self.fetch_instead(&namespace, failed, purpose);
    }

    /// An only copy is evicted for it only while a turn waits.
    async fn reserve(&self, namespace: &Namespace, packed: &PackedChunk) -> Option<IncomingChunk> {
        let (id, blocks) = (packed.whole().id, packed.blocks().clone());
        let while_held = self.promises.borrow()[&id].insistence();
        let need = Need { is_urgent: while_held.is_some(), while_held, ..Need::default() };
        IncomingChunk::reserve(&self.memory, id, namespace.clone(), blocks, need).await
    }

    fn fetch_instead(&self, namespace: &Namespace, mut wants: Vec<Want>, purpose: Purpose) {
        let promises = Vec::from_iter(wants.iter().map(|want| self.take_promise(want.chunk.id)));
        // A turn may have joined a call that was less urgent, or that would not have turned to the drives.
        let purpose =
            if promises.iter().any(|it| it.insistence().is_some()) { Purpose::Turn } else { purpose };
        for Want { chunk, .. } in &mut wants {
            chunk.stripe = chunk.stripe.or_else(|| self.memory.striped(namespace, chunk.id)?.stripe);
        }
        for (promise, arrival) in promises.into_iter().zip(self.fetcher.fetch(namespace, wants, purpose)) {
            spawn_local(async move { promise.keep(arrival.await) });
        }
    }

    fn take_promise(&self, chunk: ChunkId) -> Promise {
        self.promises.borrow_mut().remove(&chunk).expect("a chunk is in one call")
    }
}

fn fill(room: IncomingChunk, packed: &PackedChunk) -> Outcome {
    let (mut parts, mut part) = (packed.parts(), &[][..]);
    let mut read = |mut gap: &mut [u8]| {
        while !gap.is_empty() {
            if part.is_empty() {
                part = parts.next().ok_or(io::ErrorKind::UnexpectedEof)?;
            }
            let count = part.read(gap)?;
            gap = &mut gap[count..];
        }
        Ok(())
    };
    room.fill(&mut Buffer::new(), |raw| unpack_pieces(raw, &mut read)).unwrap_or(Outcome::Corrupt)
}
