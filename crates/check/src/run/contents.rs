//! Bytes that say which block they are, so that any reader can compare all of them without shared state.
//!
//! A key does not fix the bytes: the same keys are written again and again with other blocks.

use tensorkeel_client::{Blocks, Bytes, Key, Namespace, Version};

use crate::record::BlockNo;

/// Keys of sessions' blocks lie below this, and keys that are put above it.
const PUT_KEYS: u64 = 1 << 48;

pub(super) fn put_key(chain: u32, position: u32) -> u64 {
    PUT_KEYS | u64::from(chain) << 16 | u64::from(position)
}

pub(super) fn key(number: u64) -> Key {
    Key::new(&number.to_le_bytes()).expect("eight bytes are a key")
}

/// Most blocks are small, for the sake of many calls a second. One in a thousand has up to half a megabyte.
/// All are `scale` times that.
pub(super) fn block(key_number: u64, block: BlockNo, scale: u32) -> (Key, Bytes) {
    let draw = mix(block.0.into());
    let most = match draw % 1000 {
        0 => 512 << 10,
        1..10 => 64 << 10,
        10..100 => 8 << 10,
        _ => 512,
    };
    sized_block(key_number, block, 16 + (draw >> 32) as usize % (most * scale as usize))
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
    let (mut word, stride) = (header, mix(header ^ mix(salt)) | 1);
    let mut bytes = vec![0; len.next_multiple_of(8)];
    for chunk in bytes.chunks_exact_mut(8) {
        chunk.copy_from_slice(&word.to_le_bytes());
        word = word.wrapping_add(stride);
    }
    bytes.truncate(len);
    bytes.into()
}

/// SplitMix64.
fn mix(seed: u64) -> u64 {
    let x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
