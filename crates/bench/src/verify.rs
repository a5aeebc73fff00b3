//! Checks every answer against what was acknowledged.
//!
//! On the clock, [`Checker::probe`] compares a word in each 4 KiB of the blocks that are new to an
//! engine, so that no mapping is left lazy. After the clock and before release, [`Checker::audit`]
//! compares every byte of those, a random word of each other block, and every key and version.
//!
//! Small checks run on the caller's thread. Large ones have threads of their own, so that they hold up
//! no other turn: probes on many at once, audits at a low priority.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use smallvec::SmallVec;
use tensorkeel_client::{Bytes, Shard};
use tensorkeel_core::Version;
use tensorkeel_core::engine::Part;
use tokio::sync::oneshot;

use crate::contents::{BytesSerial, Contents, KeySerial, mix};
use crate::order::Loans;
use crate::ranks::Blocks;

const PAGE_BYTES: usize = 4096;
const WORD_BYTES: usize = 8;
/// A probe of this many words takes about as long as waking another thread and being woken by it.
const INLINE_WORDS: usize = 4096;
/// An audit of this many bytes takes about as long again.
const INLINE_BYTES: usize = 512 << 10;
/// What one random word costs, in bytes compared in sequence.
const BYTES_PER_WORD: usize = 256;
const AUDIT_BATCH: usize = 64;
const AUDIT_NICENESS: i32 = 10;

/// How much of each answer is compared after the clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verify {
    /// Every byte of the blocks that are new to the engine, and a random word of each other block.
    #[default]
    New,
    /// Every byte.
    All,
}

/// Compares answers and counts the wrong blocks.
pub(crate) struct Checker {
    findings: Arc<Findings>,
    verify: Verify,
    probers: ThreadPool,
    auditors: ThreadPool,
    audits: Arc<Loans>,
}

struct Findings {
    contents: Arc<Contents>,
    wrong_blocks: AtomicU64,
}

/// A block as it was acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Expected {
    pub(crate) key: KeySerial,
    pub(crate) bytes: BytesSerial,
    /// `None` if another machine wrote it. It is then worked out whenever every byte is compared.
    pub(crate) version: Option<Version>,
}

/// Blocks that the layer gave, pinned until they have been audited.
pub(crate) struct Answer {
    pub(crate) blocks: Blocks,
    /// How many of the first blocks the engine has read before.
    pub(crate) known: u32,
    /// Wrong blocks that probes have found and counted, which the audit will find again.
    pub(crate) counted: u32,
}

impl Checker {
    pub(crate) fn new(contents: Arc<Contents>, verify: Verify) -> Result<Self, ThreadPoolBuildError> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let pool = |name: &'static str, threads| {
            ThreadPoolBuilder::new().num_threads(threads).thread_name(move |_| name.into())
        };
        let lower_priority = |_| {
            // Where this is refused, audits merely compete with the turns.
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), AUDIT_NICENESS);
        };
        Ok(Self {
            findings: Arc::new(Findings { contents, wrong_blocks: 0.into() }),
            verify,
            probers: pool("probe", cores.min(8)).build()?,
            auditors: pool("audit", cores.div_ceil(2)).start_handler(lower_priority).build()?,
            audits: Arc::default(),
        })
    }

    /// Compares a word in each 4 KiB of the blocks in `range`, which should be `expected`.
    ///
    /// The work starts at once, and counts what it finds even if the future is dropped. The future
    /// gives the number of wrong blocks.
    pub(crate) fn probe<E: Iterator<Item = Expected>>(
        &self,
        blocks: &Blocks,
        range: Range<u32>,
        expected: E,
    ) -> impl Future<Output = u32> + use<E> {
        let (done, outcome) = oneshot::channel();
        let words_per_block = self.findings.contents.block_bytes().div_ceil(PAGE_BYTES);
        let seed = rand::random();
        if range.len() * words_per_block <= INLINE_WORDS {
            let wrong = range.zip(expected).filter(|&item| !self.findings.probe(blocks, item, seed));
            let _ = done.send(self.findings.count(wrong.count()));
        } else {
            let (findings, blocks) = (self.findings.clone(), blocks.clone());
            let items: Vec<_> = range.zip(expected).collect();
            let audit = self.audits.lend();
            self.probers.spawn(move || {
                let items = items.into_par_iter().with_min_len(INLINE_WORDS.div_ceil(words_per_block));
                let wrong = items.filter(|&item| !findings.probe(&blocks, item, seed));
                let _ = done.send(findings.count(wrong.count()));
                drop(audit);
            });
        }
        async { outcome.await.expect("a probe runs to its end") }
    }

    /// Compares `answer` with `expected` and then releases it. A large one is finished in the background.
    pub(crate) fn audit(&self, mut answer: Answer, expected: impl Iterator<Item = Expected>) {
        let len = answer.blocks.len();
        answer.known = if self.verify == Verify::All { 0 } else { answer.known.min(len) };
        let in_full = (len - answer.known) as usize * self.findings.contents.block_bytes();
        if in_full + len as usize * BYTES_PER_WORD <= INLINE_BYTES {
            return self.findings.audit(&answer, expected);
        }
        let expected: Vec<_> = expected.take(len as usize).collect();
        let (findings, audit) = (self.findings.clone(), self.audits.lend());
        self.auditors.spawn_fifo(move || {
            findings.audit(&answer, expected.into_iter());
            drop((answer, audit));
        });
    }

    /// Compares a word in each 4 KiB of `shards`. Gives the number of wrong ones, each of which counts as a block.
    pub(crate) async fn probe_shards(&self, shards: &Arc<[Shard]>, expected: &Arc<[Bytes]>) -> u32 {
        let (findings, shards, expected) = (self.findings.clone(), shards.clone(), expected.clone());
        let (done, outcome) = oneshot::channel();
        self.probers.spawn(move || {
            let word = |page: &'_ [u8]| page.first_chunk::<WORD_BYTES>().copied();
            let wrong = shards.par_iter().zip(&*expected).filter(|(found, expected)| {
                let mut pages = found.chunks(PAGE_BYTES).zip(expected.chunks(PAGE_BYTES));
                found.len() != expected.len() || pages.any(|(found, expected)| word(found) != word(expected))
            });
            let _ = done.send(findings.count(wrong.count()));
        });
        outcome.await.expect("a probe runs to its end")
    }

    /// Compares every byte of `shards` in the background. The probe has already `counted` some.
    pub(crate) fn audit_shards(&self, shards: &Arc<[Shard]>, expected: &Arc<[Bytes]>, counted: u32) {
        let (findings, shards, expected) = (self.findings.clone(), shards.clone(), expected.clone());
        let audit = self.audits.lend();
        self.auditors.spawn_fifo(move || {
            let wrong = shards.iter().zip(&*expected).filter(|(found, expected)| found[..] != expected[..]);
            findings.count(wrong.count().saturating_sub(counted as usize));
            drop((shards, audit));
        });
    }

    /// Counts blocks that are wrong by being there at all.
    pub(crate) fn count_wrong(&self, blocks: u32) {
        self.findings.count(blocks as usize);
    }

    /// Waits for the checks that are under way.
    pub(crate) async fn finish(&self) {
        self.audits.at_most(0).await;
    }

    pub(crate) fn wrong_blocks(&self) -> u64 {
        self.findings.wrong_blocks.load(Ordering::Relaxed)
    }
}

impl Findings {
    fn probe(&self, blocks: &Blocks, (position, expected): (u32, Expected), seed: u64) -> bool {
        blocks.parts().all(|(part, blocks)| {
            let got = blocks.get(position).expect("only blocks that are there are probed").data();
            same_in_each_page(got, self.bytes(part, expected), mix(seed ^ u64::from(position)))
        })
    }

    fn audit(&self, answer: &Answer, expected: impl Iterator<Item = Expected>) {
        let seed: u64 = rand::random();
        let mut ranks =
            SmallVec::<[_; 1]>::from_iter(answer.blocks.parts().map(|(part, it)| (part, it.iter())));
        let mut items = (0..answer.blocks.len()).zip(expected);
        let (mut batch, mut right) = (Vec::with_capacity(AUDIT_BATCH * ranks.len()), 0);
        loop {
            // Bytes are compared in a short loop of their own, in which the processor overlaps their cache misses.
            for (position, expected) in items.by_ref().take(AUDIT_BATCH) {
                let sampled = position < answer.known;
                let derived = || (!sampled).then(|| self.contents.version(expected.key, expected.bytes));
                let (key, version) = (self.contents.key(expected.key), expected.version.or_else(derived));
                let sample = sampled.then(|| mix(seed ^ u64::from(position)));
                for (part, blocks) in &mut ranks {
                    let block = blocks.next().expect("every rank has these blocks");
                    let is_named_right = block.key() == key && version.is_none_or(|it| block.version() == it);
                    batch.push((is_named_right, block.data(), self.bytes(*part, expected), sample));
                }
            }
            if batch.is_empty() {
                break;
            }
            for parts in batch.chunks(ranks.len()) {
                right +=
                    usize::from(parts.iter().fold(true, |all, &(is_named_right, got, bytes, sample)| {
                        all & is_named_right
                            & sample.map_or_else(|| got == bytes, |random| same_word(got, bytes, random))
                    }));
            }
            batch.clear();
        }
        let wrong = answer.blocks.len() as usize - right;
        self.count(wrong.saturating_sub(answer.counted as usize));
    }

    fn bytes(&self, part: Part, expected: Expected) -> &[u8] {
        let bytes = self.contents.bytes(expected.bytes);
        &bytes[part.within(bytes.len())]
    }

    fn count(&self, wrong: usize) -> u32 {
        if wrong > 0 {
            self.wrong_blocks.fetch_add(wrong as u64, Ordering::Relaxed);
        }
        wrong as u32
    }
}

/// Compares the lengths, and the word at a place that `random` picks.
fn same_word(got: &[u8], expected: &[u8], random: u64) -> bool {
    match got.len().checked_sub(WORD_BYTES) {
        Some(last) if got.len() == expected.len() => {
            let at = below(last + 1, random);
            word(got, at) == word(expected, at)
        }
        _ => got == expected,
    }
}

/// Compares the lengths and a word in each 4 KiB. Both ends are included, so that every page is touched
/// however the block is aligned.
fn same_in_each_page(got: &[u8], expected: &[u8], random: u64) -> bool {
    let Some(last) = got.len().checked_sub(WORD_BYTES).filter(|_| got.len() == expected.len()) else {
        return got == expected;
    };
    // No load depends on another, so the processor overlaps the cache misses without being told to.
    let differs = |at| word(got, at) ^ word(expected, at);
    let places = (below(PAGE_BYTES - WORD_BYTES + 1, random)..last).step_by(PAGE_BYTES);
    places.fold(differs(0) | differs(last), |difference, at| difference | differs(at)) == 0
}

fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_ne_bytes(*bytes[at..].first_chunk().expect("the word lies within the block"))
}

fn below(bound: usize, random: u64) -> usize {
    ((u128::from(random) * bound as u128) >> 64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_notices_any_one_wrong_page() {
        for len in [1, 8, 64, 4096, 4097, 3 * 4096 + 100] {
            let expected = vec![7; len];
            for (page, random) in
                (0..len.div_ceil(PAGE_BYTES)).flat_map(|page| (0..20).map(move |n| (page, mix(n))))
            {
                let mut got = expected.clone();
                assert!(same_in_each_page(&got, &expected, random));
                got.chunks_mut(PAGE_BYTES).nth(page).unwrap().fill(0);
                assert!(!same_in_each_page(&got, &expected, random), "page {page} of {len} bytes");
            }
        }
    }

    #[test]
    fn a_random_word_can_fall_on_any_byte() {
        for at in 0..64 {
            let mut got = [7; 64];
            got[at] = 0;
            assert!((0..2000).any(|n| !same_word(&got, &[7; 64], mix(n))), "byte {at}");
        }
    }

    #[test]
    fn a_block_of_another_length_is_wrong() {
        assert!(!same_word(&[7; 63], &[7; 64], 0));
        assert!(!same_in_each_page(&[7; 65], &[7; 64], 0));
    }
}
