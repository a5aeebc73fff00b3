//! Bytes that say which block they are, so that any reader can compare all of them without shared state.
//!
//! A key does not fix the bytes: the same keys are written again and again with other blocks.

use tensorkeel_client::{Blocks, Bytes, Key, Namespace, Version};

use crate::record::BlockNo;

/// Keys of sessions' blocks lie below this, and keys that are put above it.
const PUT_KEYS: u64 = 1 << 48;
const BALLAST_KEYS: u64 = 1 << 49;
const LARGE_VIEW_BYTES: usize = 256 << 10;

/// The highest two bits of a block's number, which say how its length is drawn.
#[derive(Clone, Copy)]
pub(super) enum Size {
    /// Most are small, for the sake of many calls a second. One in a thousand has up to half a megabyte.
    Usual,
    /// Up to 256 bytes.
    Small,
    /// Up to a power of two from 64 bytes to 512 KiB, each as likely as any other.
    Mixed,
    /// As usual, for a block that every writer of its key offers.
    Common,
}

impl Size {
    pub(super) fn block(self, serial: u32) -> BlockNo {
        BlockNo((self as u32) << 30 | serial)
    }
}

pub(super) fn put_key(chain: u32, position: u32) -> u64 {
    PUT_KEYS | u64::from(chain) << 16 | u64::from(position)
}

/// Whether the puts of this key's conversation index each of their keys. Half do.
pub(super) fn is_indexed_alone(put_key: u64) -> bool {
    put_key >> 16 & 1 == 1
}

/// A key that no session or chain has.
pub(super) fn ballast_key(host: usize, position: u32) -> u64 {
    BALLAST_KEYS | (host as u64) << 32 | u64::from(position)
}

pub(super) fn key(number: u64) -> Key {
    Key::new(&number.to_le_bytes()).expect("eight bytes are a key")
}

/// Its length is `scale` times what its [`Size`] says.
pub(super) fn block(key_number: u64, block: BlockNo, scale: u32) -> (Key, Bytes) {
    sized_block(key_number, block, len(block, scale))
}

/// What any four words in a row of this block show, and no other block's.
pub(super) fn mark(key_number: u64, block: BlockNo, scale: u32) -> u64 {
    stride(header(block, len(block, scale)), key_number)
}

/// The marks of the blocks of which `bytes` hold a hundred in a row, wherever those begin, among numbers that are no marks.
pub(super) fn marks_in(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let windows = (0..bytes.len().saturating_sub(40)).step_by(56).map(|at| &bytes[at..at + 40]);
    windows.filter(|window| **window != [0; 40]).flat_map(|window| {
        (0..8).filter_map(move |shift| {
            let word = |index: usize| {
                u64::from_le_bytes(*window[shift + 8 * index..].first_chunk().expect("it fits"))
            };
            let step = |index: usize| word(index + 1).wrapping_sub(word(index));
            Some(step(0)).filter(|&stride| stride & 1 == 1 && step(1) == stride && step(2) == stride)
        })
    })
}

fn len(block: BlockNo, scale: u32) -> usize {
    let (draw, size) = (mix(block.0.into()), block.0 >> 30);
    let most = match draw % 1000 {
        _ if size == Size::Small as u32 => 240,
        _ if size == Size::Mixed as u32 => 64 << (draw % 14),
        0 => 512 << 10,
        1..10 => 64 << 10,
        10..100 => 8 << 10,
        _ => 512,
    };
    16 + (draw >> 32) as usize % (most * scale as usize)
}

pub(super) fn sized_block(key_number: u64, block: BlockNo, len: usize) -> (Key, Bytes) {
    (key(key_number), noise(header(block, len), key_number, len))
}

/// Which blocks these are, or the first that is not intact under its key and version.
pub(super) fn identify(namespace: &Namespace, view: &Blocks) -> Result<Vec<BlockNo>, String> {
    let one = |(position, found): (usize, tensorkeel_client::Block<'_>)| {
        let (key, data) = (found.key(), found.data());
        let intact = || {
            let block = BlockNo(u32::from_le_bytes(*data.first_chunk()?));
            let expected =
                noise(header(block, data.len()), u64::from_le_bytes(key.try_into().ok()?), data.len());
            (expected == data && Version::of(namespace, key, data) == found.version()).then_some(block)
        };
        intact().ok_or_else(|| format!("the bytes at position {position} are not those of {found:?}"))
    };
    view.iter().enumerate().map(one).collect()
}

/// The same, with a large view compared on another thread. The calls that share this task would otherwise seem late.
pub(super) async fn identify_aside(namespace: &Namespace, view: &Blocks) -> Result<Vec<BlockNo>, String> {
    let (namespace, view) = (namespace.clone(), view.clone());
    aside(view.iter().map(|block| block.data().len()).sum(), move || identify(&namespace, &view)).await
}

async fn aside<T: Send + 'static>(bytes: usize, compare: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < LARGE_VIEW_BYTES {
        return compare();
    }
    tokio::task::spawn_blocking(compare).await.expect("it does not panic")
}

/// The shards of a version of the weights: one to three, of which some take several chunks.
pub(super) fn shards(version: u32, rival: bool) -> Vec<(String, Bytes)> {
    let shard = |index: u32| {
        let name = u64::from(version) << 8 | u64::from(index);
        let most = if index == 1 { 700 << 10 } else { 20 << 10 };
        (format!("shard-{index}"), noise(name, rival.into(), 16 + mix(name) as usize % most))
    };
    (0..=version % 3).map(shard).collect()
}

pub(super) fn fingerprint(version: &Version) -> u64 {
    u64::from_le_bytes(*version.0.0.first_chunk().expect("a digest has sixteen bytes"))
}

fn header(block: BlockNo, len: usize) -> u64 {
    (len as u64) << 32 | u64::from(block.0)
}

/// `header`, then words that depend on it, on `salt` and on their place.
fn noise(header: u64, salt: u64, len: usize) -> Bytes {
    let (mut word, stride) = (header, stride(header, salt));
    let mut bytes = vec![0; len.next_multiple_of(8)];
    for chunk in bytes.chunks_exact_mut(8) {
        chunk.copy_from_slice(&word.to_le_bytes());
        word = word.wrapping_add(stride);
    }
    bytes.truncate(len);
    bytes.into()
}

fn stride(header: u64, salt: u64) -> u64 {
    mix(header ^ mix(salt)) | 1
}

/// SplitMix64.
fn mix(seed: u64) -> u64 {
    let x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_bytes_of_a_block_are_recognised_wherever_they_lie() {
        let number = (0..).map(|serial| Size::Mixed.block(serial)).find(|&it| len(it, 1) > 200).unwrap();
        let bytes = block(7, number, 1).1;
        for (before, from) in (0..64).flat_map(|before| (0..8).map(move |from| (before, from))) {
            let disk = [&vec![0; before][..], &bytes[from..from + 100], &[0; 64]].concat();
            assert!(marks_in(&disk).any(|found| found == mark(7, number, 1)));
        }
        assert_eq!(marks_in(&[0; 4096]).count(), 0);
    }

    #[tokio::test]
    async fn a_large_view_is_compared_without_holding_up_its_task() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let compare = move || receiver.recv_timeout(std::time::Duration::from_secs(60));

        let (compared, sent) = futures::join!(aside(LARGE_VIEW_BYTES, compare), async { sender.send(()) });

        assert_eq!((compared, sent), (Ok(()), Ok(())));
    }
}
