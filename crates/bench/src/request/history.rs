//! What one host's engine has put and read by keys, in two bytes a key.

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_client::Block;

use crate::contents::mix;
use crate::keys::Keys;

const PAGE_KEYS: usize = 32;
const NEVER_HELD: u16 = 0;
const UNREAD: u16 = 1;

/// For each key: never held, put and not read since, or a fingerprint of the block that was last read.
#[derive(Default)]
pub(crate) struct History(Mutex<HashMap<u64, [u16; PAGE_KEYS]>>);

/// How an answer compares with what the engine had before.
pub(super) struct Seen {
    /// How many of the first blocks it has read before, in the place where they now lie.
    pub(super) known: u32,
    pub(super) never_held: u32,
}

impl History {
    /// Notes that the engine reads `blocks`, one for each of `keys`.
    pub(super) fn read<'a>(&self, keys: &Keys, mut blocks: impl Iterator<Item = Block<'a>>) -> Seen {
        let mut seen = Seen { known: 0, never_held: 0 };
        self.visit(keys, |position, mark| {
            let now = fingerprint(&blocks.next().expect("there is a block for each key"));
            seen.known += u32::from(seen.known == position && *mark == now);
            seen.never_held += u32::from(*mark == NEVER_HELD);
            *mark = now;
        });
        seen
    }

    /// Notes that the engine puts `keys`, and calls `never_held` with the position of each that is new to it.
    pub(super) fn put(&self, keys: &Keys, mut never_held: impl FnMut(u32)) {
        self.visit(keys, |position, mark| {
            if std::mem::replace(mark, UNREAD) == NEVER_HELD {
                never_held(position);
            }
        });
    }

    fn visit(&self, keys: &Keys, mut visit: impl FnMut(u32, &mut u16)) {
        let (mut pages, page_keys) = (self.0.lock(), PAGE_KEYS as u64);
        for (at, span) in keys.pages(page_keys) {
            let marks =
                &mut pages.entry(span.start / page_keys).or_default()[(span.start % page_keys) as usize..];
            (at..).zip(marks).take(span.count()).for_each(|(position, mark)| visit(position, mark));
        }
    }
}

/// A block that was evicted and came back lies elsewhere, and is then checked in full again.
fn fingerprint(block: &Block) -> u16 {
    let version = u64::from_ne_bytes(*block.version().0.0.first_chunk().expect("a digest has 16 bytes"));
    (mix(version ^ block.data().as_ptr().addr() as u64) as u16).max(UNREAD + 1)
}
