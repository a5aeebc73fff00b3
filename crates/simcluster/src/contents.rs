//! Blocks whose bytes follow from their number, and can be recognised on a drive.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tensorkeel_client::{Bytes, Key};

use crate::files;

/// The namespace of [`Sim::cache`](crate::Sim::cache).
pub const NAMESPACE: &str = "sim@1/bf16/tp0";
const MAGIC: &[u8; 8] = b"simblock";
/// A block has a mark this often, so that every fragment of its chunk has some.
const MARK_GAP: usize = 128;

/// The key of the block with this number.
pub fn key(number: u64) -> Key {
    Key::new(&number.to_le_bytes()).expect("eight bytes are a key")
}

/// The block with this number, at least 24 bytes long.
pub fn block(number: u64, len: usize) -> (Key, Bytes) {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
    let mark = [*MAGIC, number.to_le_bytes(), check(number)].concat();
    for part in bytes.chunks_mut(MARK_GAP).filter(|part| part.len() >= mark.len()) {
        part[..mark.len()].copy_from_slice(&mark);
    }
    (key(number), bytes.into())
}

/// Blocks of 4 KiB.
pub fn blocks(numbers: Range<u64>) -> Vec<(Key, Bytes)> {
    numbers.map(|number| block(number, 4096)).collect()
}

/// It is not linear, so the parity of several marks is none.
fn check(number: u64) -> [u8; 8] {
    SmallRng::seed_from_u64(!number).next_u64().to_le_bytes()
}

/// The numbers of the blocks of which some bytes are in a file below `directory`.
pub(crate) fn numbers_below(directory: &Path) -> io::Result<BTreeSet<u64>> {
    let mut numbers = BTreeSet::new();
    for path in files::below(directory)? {
        for (_, bytes) in files::written_parts(&path)? {
            let number_at = |at: usize| {
                let (number, rest) = bytes[at + MAGIC.len()..].split_first_chunk()?;
                Some(u64::from_le_bytes(*number)).filter(|&number| rest.starts_with(&check(number)))
            };
            numbers.extend(memchr::memmem::find_iter(&bytes, MAGIC).filter_map(number_at));
        }
    }
    Ok(numbers)
}
