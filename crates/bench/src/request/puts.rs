//! Everything that was put, and so what a key's block may be.
//!
//! A key may be stored many times, each time with other bytes, and only the layer knows which version stands.
//! So a block is right if it is one that was put under its key and was told neither that it had lost nor that nothing
//! was written.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rangemap::RangeMap;
use smallvec::{SmallVec, smallvec};
use tensorkeel_core::{Digest, Version};

use super::serial;
use crate::contents::{BytesSerial, Contents, mix};
use crate::keys::Keys;
use crate::verify::Expected;

/// Keys are spread over this many locks, a page at a time, so that engines' threads rarely meet.
const LOCKS: usize = 1024;
const PAGE_KEYS: u64 = 4096;
/// This many first bytes tell apart the blocks that were put under one key.
const TELLING_BYTES: usize = 16;
const NO_VERSION: Version = Version(Digest([0; 16]));
/// What is expected of a block that no put accounts for.
const IMPOSSIBLE: (BytesSerial, Option<Version>) = (BytesSerial(0), Some(NO_VERSION));

/// For each span of keys, the puts that included all of it.
pub(crate) struct Puts(Vec<RwLock<RangeMap<u64, Claims>>>);

type Claims = SmallVec<[Claim; 1]>;

/// One call. Its blocks' bytes have consecutive serial numbers.
#[derive(PartialEq, Eq)]
pub(super) struct Put {
    pub(super) first_bytes: u64,
    /// The versions that the layer answered.
    pub(super) winners: OnceLock<Vec<Version>>,
}

/// A put, as it bears on one span.
#[derive(Clone, PartialEq, Eq)]
struct Claim {
    put: Arc<Put>,
    /// What a key exceeds its position in the put by, wrapping around.
    offset: u64,
}

impl Puts {
    pub(super) fn new() -> Self {
        Self((0..LOCKS).map(|_| RwLock::default()).collect())
    }

    /// Notes a put before it is sent, since another host may read a block before its writer has been answered.
    pub(super) fn begin(&self, keys: &Keys, contents: &Contents) -> Arc<Put> {
        let put = Arc::new(Put { first_bytes: contents.serials(keys.len()), winners: OnceLock::new() });
        for (at, span) in keys.pages(PAGE_KEYS) {
            let claim = Claim { put: put.clone(), offset: span.start.wrapping_sub(at.into()) };
            let mut claims = self.lock(&span).write();
            let earlier: Vec<_> = claims
                .overlapping(&span)
                .map(|(range, rivals)| (clip(range, &span), rivals.clone()))
                .collect();
            claims.insert(span, smallvec![claim.clone()]);
            for (range, mut rivals) in earlier {
                rivals.push(claim.clone());
                claims.insert(range, rivals);
            }
        }
        put
    }

    /// What the blocks of `keys` must be. `found` gives the version and bytes that the layer has at a position.
    pub(super) fn expected<'a>(
        &self,
        keys: &Keys,
        contents: &Contents,
        found: impl Fn(u32) -> (Version, &'a [u8]),
    ) -> Vec<Expected> {
        let (bytes, version) = IMPOSSIBLE;
        let mut expected = Vec::with_capacity(keys.len() as usize);
        expected.extend(keys.iter().map(|key| Expected { key: serial(key), bytes, version }));
        for (at, span) in keys.pages(PAGE_KEYS) {
            for (range, claims) in self.lock(&span).read().overlapping(&span) {
                for key in clip(range, &span) {
                    let position = at + (key - span.start) as u32;
                    let block = &mut expected[position as usize];
                    (block.bytes, block.version) = match &claims[..] {
                        [only] => only.block(key),
                        rivals => choose(rivals, key, found(position), contents),
                    };
                }
            }
        }
        expected
    }

    fn lock(&self, span: &Range<u64>) -> &RwLock<RangeMap<u64, Claims>> {
        &self.0[mix(span.start / PAGE_KEYS) as usize % LOCKS]
    }
}

impl Put {
    /// The layer has said that none of its `keys` was written.
    pub(super) fn refuse(&self, keys: u32) {
        self.winners.get_or_init(|| vec![NO_VERSION; keys as usize]);
    }
}

impl Claim {
    /// The bytes that were put under `key`, and the version that the layer answered, if it has.
    fn block(&self, key: u64) -> (BytesSerial, Option<Version>) {
        let position = key.wrapping_sub(self.offset);
        let winner = self.put.winners.get().map(|winners| winners[position as usize]);
        (BytesSerial(self.put.first_bytes + position), winner)
    }
}

/// Which of several puts a block must be from.
fn choose(
    rivals: &[Claim],
    key: u64,
    (version, data): (Version, &[u8]),
    contents: &Contents,
) -> (BytesSerial, Option<Version>) {
    let blocks = rivals.iter().map(|claim| claim.block(key));
    let possible: SmallVec<[_; 4]> =
        blocks.filter(|(_, winner)| winner.is_none_or(|it| it == version)).collect();
    if let [only] = possible[..] {
        return only;
    }
    // A loser was told the winner's version too, so the version must be worked out from the bytes.
    let head = &data[..data.len().min(TELLING_BYTES)];
    let source = possible.into_iter().find(|(bytes, _)| contents.bytes(*bytes).starts_with(head));
    source.map_or(IMPOSSIBLE, |(bytes, _)| (bytes, None))
}

fn clip(range: &Range<u64>, to: &Range<u64>) -> Range<u64> {
    range.start.max(to.start)..range.end.min(to.end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contents::Values;

    #[test]
    fn a_block_is_right_only_if_it_was_put_under_its_key_and_did_not_lose() {
        let (puts, contents) = (Puts::new(), Contents::new(64, Values::Random));
        let keys = |text| serde_json::from_str::<Keys>(text).unwrap();
        let block = |key, bytes| {
            (contents.version(serial(key), BytesSerial(bytes)), contents.bytes(BytesSerial(bytes)))
        };
        let is_right = |key: u64, (version, data): (Version, &[u8])| {
            let alone = serde_json::from_str(&format!("[{key}]")).unwrap();
            let it = puts.expected(&alone, &contents, |_| (version, data))[0];
            data == contents.bytes(it.bytes)
                && version == it.version.unwrap_or_else(|| contents.version(it.key, it.bytes))
        };
        // The first crosses a page. The second loses one key, stores one again, and adds one.
        let (first, second) =
            (puts.begin(&keys("[[4095, 3]]"), &contents), puts.begin(&keys("[4096, 4097, 9]"), &contents));
        let (winner, loser) = (block(4096, 1), block(4096, 3));
        first.winners.set(vec![block(4095, 0).0, winner.0, block(4097, 2).0]).unwrap();
        assert!(is_right(4096, loser), "it may be read before its writer is answered");
        second.winners.set(vec![winner.0, block(4097, 4).0, block(9, 5).0]).unwrap();

        for (key, bytes) in [(4095, 0), (4096, 1), (4097, 2), (4097, 4), (9, 5)] {
            assert!(is_right(key, block(key, bytes)), "{key} with bytes {bytes}");
        }
        assert!(!is_right(4096, loser) && !is_right(4096, (winner.0, loser.1)));
        assert!(!is_right(4095, block(4095, 1)) && !is_right(10, block(10, 0)));

        puts.begin(&keys("[9, 10]"), &contents).refuse(2);
        assert!(is_right(9, block(9, 5)) && !is_right(9, block(9, 6)) && !is_right(10, block(10, 7)));
    }
}
