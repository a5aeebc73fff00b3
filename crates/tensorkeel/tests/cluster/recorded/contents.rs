//! Blocks that look like an engine's bf16 numbers, and whose bytes can be told from their keys.

use tensorkeel_client::{Bytes, Key};

pub(super) fn key(number: u32) -> Key {
    Key::new(&number.to_le_bytes()).unwrap()
}

pub(super) fn blocks(numbers: &[u32]) -> Vec<(Key, Bytes)> {
    numbers.iter().map(|number| (key(*number), contents(*number).into())).collect()
}

/// Some lengths are odd, which shifts the numbers of a chunk's later blocks, and some blocks do not pack at all.
pub(super) fn contents(number: u32) -> Vec<u8> {
    let choice = mix(number.into());
    let len = [4096, 65_536, 98_306, 131_072, 131_072, 262_144, 262_144, 393_216][choice as usize % 8];
    let (is_odd, is_noise) = ((choice >> 8).is_multiple_of(16), (choice >> 16).is_multiple_of(16));
    let mut bytes = Vec::with_capacity(len + 8);
    while bytes.len() <= len {
        let random = mix(choice ^ bytes.len() as u64);
        let is_outlier = is_noise || (random >> 10).is_multiple_of(256);
        let numbers =
            if is_outlier { random } else { random & 0x83ff_83ff_83ff_83ff | 0x3c00_3c00_3c00_3c00 };
        bytes.extend_from_slice(&numbers.to_le_bytes());
    }
    bytes.truncate(len + usize::from(is_odd));
    bytes
}

fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(27)
}
