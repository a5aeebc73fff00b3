//! Packs the idle chunks that residency chooses. `store::unpacking` brings them back.
//!
//! They are kept as a stream would carry them, so a peer's fetch costs this node no unpacking.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::{BlockInfo, ChunkId, Namespace};
use tensorkeel_memory::{Chunk, Draft, PackedChunk};
use tensorkeel_packing::pays;
use tensorkeel_protocol::residency::Payload;
use tensorkeel_transport::pack_pieces;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::content::Content;
use super::{BATCH_BYTES, Memory, Need};
use crate::store::blocking::spawn_blocking;

/// A chunk stays as it is unless packing frees this fraction of it.
const LEAST_GAIN_DIVISOR: u64 = 16;
/// How long a lane rests if it has found no room for what it has packed.
const REST: Duration = Duration::from_millis(100);

/// A chunk that is being packed.
struct Idle {
    id: ChunkId,
    namespace: Namespace,
    /// It is left as it is if it has been used since.
    last_use: u64,
}

impl Memory {
    /// Begins to pack on up to so many threads, whenever that is called for.
    pub(in crate::store) fn start_packing(self: &Rc<Self>, lanes: usize) {
        (0..lanes).for_each(|_| drop(spawn_local(self.clone().keep_packing())));
    }

    /// So much has come back from the drives.
    pub(in crate::store) fn note_read_back(&self, bytes: u32) {
        self.residency.borrow_mut().read_back(self.clock.now(), bytes.into());
    }

    /// The chunk, pinned, if it is kept packed.
    pub(in crate::store) fn packed(&self, chunk: ChunkId) -> Option<Arc<PackedChunk>> {
        self.with_content(chunk, |content| content.packed().cloned())
    }

    /// Evicts the packed form of a chunk, which has not given its bytes back.
    pub(in crate::store) fn discard_packed(&self, chunk: ChunkId) {
        if let Some(&entry) = self.entries.borrow().get(&chunk).filter(|_| self.packed(chunk).is_some()) {
            self.residency.borrow_mut().table.update(entry, |_, content| *content = None);
            self.note_damaged(chunk);
        }
    }

    pub(super) fn bytes_to_pack(&self) -> u64 {
        self.residency.borrow().bytes_to_pack(self.clock.now(), self.arena.packed_bytes())
    }

    async fn keep_packing(self: Rc<Self>) {
        loop {
            let (idle, chunks) = self.next_to_pack();
            if idle.is_empty() {
                self.may_pack.notified().await;
            } else if self.pack(idle, chunks).await.is_none() {
                sleep(REST).await;
            }
        }
    }

    /// The chunks are pinned, so that no other lane takes them.
    fn next_to_pack(&self) -> (Vec<Idle>, Vec<Chunk>) {
        let bytes = self.bytes_to_pack().min(BATCH_BYTES as u64);
        let mut residency = self.residency.borrow_mut();
        let entries = residency.next_to_pack(bytes).into_iter().map(|entry| residency.table.get(entry));
        let idle = entries.filter_map(|entry| {
            let (chunk, namespace) = (entry.payload()?.chunk()?.clone(), entry.session()?.namespace.clone());
            Some((Idle { id: chunk.id(), namespace, last_use: entry.last_use() }, chunk))
        });
        idle.collect()
    }

    /// `None` if there is no room, or no thread.
    async fn pack(self: &Rc<Self>, idle: Vec<Idle>, chunks: Vec<Chunk>) -> Option<()> {
        let (forms, pins) =
            spawn_blocking(|| (Vec::from_iter(chunks.iter().map(pack)), chunks)).await.ok()?;
        let (mut placed, arena) = (Vec::new(), self.arena.clone());
        for (idle, form) in idle.into_iter().zip(forms) {
            if let Some((blocks, bytes)) = form {
                placed.push((self.room_for(&blocks, &bytes).await?, idle, blocks, bytes));
            } else if let Some(&entry) = self.entries.borrow().get(&idle.id) {
                self.residency.borrow_mut().table.mark_dense(entry);
            }
        }
        let copy = placed.into_iter().map(move |(room, idle, blocks, bytes)| {
            (arena.keep_packed(idle.namespace, blocks, &bytes, room), idle.last_use)
        });
        let packed = spawn_blocking(|| Vec::from_iter(copy)).await.ok()?;
        drop(pins);
        packed.into_iter().for_each(|(packed, last_use)| self.replace_if_idle(packed, last_use));
        Some(())
    }

    async fn room_for(self: &Rc<Self>, blocks: &[BlockInfo], packed: &[u8]) -> Option<Draft> {
        let mut room = self.arena.reserve(&[]).ok()?;
        for shape in PackedChunk::shapes(packed.len(), blocks[0].len) {
            room.append(self.reserve(&shape, Need::default()).await.ok()?);
        }
        Some(room)
    }

    pub(in crate::store) fn replace_if_idle(&self, packed: Arc<PackedChunk>, last_use: u64) {
        let Some(&id) = self.entries.borrow().get(&packed.whole().id) else { return };
        let table = &mut self.residency.borrow_mut().table;
        let entry = table.get(id);
        let is_free = |it: &Content| it.sound_chunk().is_some() && !it.is_pinned();
        if entry.last_use() == last_use && entry.is_packable() && entry.payload().is_some_and(is_free) {
            table.update(id, |_, content| *content = Some(Content::Packed(packed)));
        }
    }
}

/// The blocks of `chunk` and their packed bytes, if those take clearly less memory.
fn pack(chunk: &Chunk) -> Option<(Arc<[BlockInfo]>, Vec<u8>)> {
    pays(chunk.blocks()).then_some(())?;
    let mut packed = Vec::with_capacity(chunk.bytes() as usize);
    pack_pieces(chunk.blocks(), |piece| {
        piece.into_iter().for_each(|bytes| packed.extend_from_slice(bytes));
        Ok(())
    })
    .ok()?;
    let room = PackedChunk::shapes(packed.len(), chunk.data(0).len() as u32).into_iter().flatten();
    let gain = chunk.footprint().saturating_sub(room.map(u64::from).sum());
    (gain >= chunk.footprint() / LEAST_GAIN_DIVISOR).then(|| (chunk.infos().into(), packed))
}
