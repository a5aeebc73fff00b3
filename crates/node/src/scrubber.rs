//! Finds rot before an engine does: it slowly rehashes everything that is resident.
//!
//! A chunk that fails is quarantined, see [`Chunk::is_damaged`]. Hashing happens off the control thread in
//! slices of well under a millisecond, at a rate that costs a fraction of a percent of one core.

use std::time::Duration;

use tensorkeel_core::ChunkId;
use tensorkeel_memory::{Arena, Chunk};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// How long a pass over everything should take.
const PASS: Duration = Duration::from_secs(3600);
/// Large arenas take longer instead of exceeding this: five hours for 300 GB.
const MAX_BYTES_PER_S: f64 = 16e6;
/// A slice ends with the chunk that takes it past this.
pub(crate) const SLICE_BYTES: u64 = 4 << 20;
/// What a block costs beyond its bytes, so that many small ones are paced like a few large ones.
const BLOCK_OVERHEAD_BYTES: u64 = 1024;
/// A store that was nearly empty is looked at again after this long.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Scrubs `store` for ever, and tells `on_damage` of each chunk that it quarantines.
pub(crate) async fn scrub(store: Arena, on_damage: impl Fn(ChunkId)) {
    // The store begins empty. Nodes that share a machine and started together should not all wake together.
    sleep(MAX_PAUSE + MAX_PAUSE.mul_f64(rand::random())).await;
    let mut cursor = None;
    loop {
        let scanned = store.clone();
        let Ok(slice) = spawn_blocking(move || Slice::verify(&scanned, cursor)).await else { return };
        slice.damaged.into_iter().for_each(&on_damage);
        cursor = slice.cursor;
        let usage = store.usage();
        sleep(pause(PASS, slice.cost, cost(usage.used_bytes, usage.blocks))).await;
    }
}

/// The outcome of verifying a few chunks.
#[derive(Default)]
struct Slice {
    cost: u64,
    damaged: Vec<ChunkId>,
    /// The last chunk that was verified, unless the pass is over.
    cursor: Option<ChunkId>,
}

impl Slice {
    fn verify(store: &Arena, cursor: Option<ChunkId>) -> Self {
        let mut slice = Self { cursor, ..Self::default() };
        while slice.cost < SLICE_BYTES {
            let chunk = store.next_chunk(slice.cursor);
            slice.cursor = chunk.as_ref().map(Chunk::id);
            let Some(chunk) = chunk else { break };
            slice.cost += cost(chunk.bytes().into(), chunk.len() as u64);
            if !chunk.verify() {
                slice.damaged.push(chunk.id());
            }
        }
        slice
    }
}

fn cost(bytes: u64, blocks: u64) -> u64 {
    bytes + blocks * BLOCK_OVERHEAD_BYTES
}

/// How long to rest after a slice, for a `pass` over everything at `total_cost`.
pub(crate) fn pause(pass: Duration, slice_cost: u64, total_cost: u64) -> Duration {
    let share = (slice_cost.max(SLICE_BYTES) as f64 / total_cost.max(SLICE_BYTES) as f64).min(1.0);
    pass.mul_f64(share).min(MAX_PAUSE).max(Duration::from_secs_f64(slice_cost as f64 / MAX_BYTES_PER_S))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tensorkeel_core::{BlockInfo, Key, Namespace, Version};
    use tokio::time::timeout;

    use super::*;

    const LEN: u32 = 1 << 20;

    /// A new chunk, and where its one block lies.
    fn put(store: &Arena, byte: u8) -> (Chunk, u64) {
        let (namespace, mut draft) = (Namespace::new("model").unwrap(), store.reserve(&[LEN]).unwrap());
        draft.block_mut(0).fill(byte);
        let version = Version::of(&namespace, b"key", draft.block_mut(0));
        let (offset, key) = (draft.offsets().next().unwrap(), Key::new(b"key").unwrap());
        (draft.seal(&namespace, &[BlockInfo { key, len: LEN, version }]).unwrap(), offset)
    }

    #[tokio::test(start_paused = true)]
    async fn a_bit_that_flips_in_any_chunk_is_found_once_and_within_a_pass() {
        let store = Arena::new(16 << 20).unwrap();
        let chunks: Vec<_> = (0..16).map(|byte| put(&store, byte)).collect();
        let found = RefCell::new(Vec::new());
        let mut scrubber = Box::pin(scrub(store.clone(), |chunk| found.borrow_mut().push(chunk)));

        for (byte, (chunk, offset)) in (0u8..).zip(&chunks) {
            assert!(!chunk.is_damaged());
            rustix::io::pwrite(store.descriptors()[0], &[byte ^ 0x40], offset + 12_345).unwrap();
            timeout(PASS, &mut scrubber).await.unwrap_err();
            assert_eq!(found.take(), [chunk.id()]);
            assert!(chunk.is_damaged() && store.get(chunk.id()).is_none());
        }
    }

    #[test]
    fn the_rate_is_bounded_and_an_empty_store_is_left_alone() {
        assert_eq!(pause(PASS, 0, 0), MAX_PAUSE);
        assert_eq!(pause(PASS, 4 << 20, 4 << 30), PASS / 1024);
        assert_eq!(pause(PASS, 64_000_000, 300_000_000_000), Duration::from_secs(4));
    }
}
