//! Checks every answer against what was acknowledged.
//!
//! On the clock, [`Answer::check`] has the client check what an engine loads, and compares a word in each 4 KiB of the
//! blocks that are new to it, so that no mapping is left lazy. After the clock and before release, an audit compares
//! every byte of those, a random word of each other block, and every key and version.
//!
//! Small checks run on the caller's thread. Large ones have threads of their own, so that they hold up no other turn:
//! those on the clock on the caller's processors, and audits on others, at a low priority.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use smallvec::SmallVec;
use tensorkeel_client::{Blocks as Batch, Bytes, Share};
use tensorkeel_core::Version;
use tensorkeel_core::engine::Part;
use tokio::task::spawn_blocking;

use crate::contents::{BytesSerial, Contents, KeySerial, mix};
use crate::order::Loans;
use crate::ranks::Blocks;

const PAGE_BYTES: usize = 4096;
const WORD_BYTES: usize = 8;
/// A check or an audit of this many bytes takes about as long as waking another thread and being woken by it.
const INLINE_BYTES: usize = 512 << 10;
/// What one random word costs, in bytes compared in sequence.
const BYTES_PER_WORD: usize = 256;
const AUDIT_BATCH: usize = 64;
/// So much of an answer is audited by one thread.
const AUDIT_SHARE_BYTES: usize = 128 << 20;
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

/// Blocks that the layer gave. Dropping it has them audited, and then released.
pub(crate) struct Answer<'a> {
    checker: &'a Checker,
    pub(crate) blocks: Blocks,
    /// What they must be, as far as the engine has taken them.
    pub(crate) expected: Vec<Expected>,
    /// How many of the first blocks the engine has read before.
    pub(crate) known: u32,
    wrong: Arc<Wrong>,
}

/// A model's files, as the layer gives them.
pub(crate) trait Shards: Deref<Target = [u8]> + Send + Sync + 'static {}
impl<S: Deref<Target = [u8]> + Send + Sync + 'static> Shards for S {}

/// The positions in one answer that have been counted, however many ranks and checks find each.
type Wrong = Mutex<BTreeSet<u32>>;

impl Answer<'_> {
    /// Has each rank check and probe its part of the blocks at `positions`. Gives where the sound ones end.
    ///
    /// It counts what it finds even if the future is dropped.
    pub(crate) async fn check(&self, positions: Range<u32>) -> u32 {
        let Checker { findings, audits, .. } = self.checker;
        let is_small = positions.len() * findings.contents.block_bytes() <= INLINE_BYTES;
        let first_new = self.known.clamp(positions.start, positions.end);
        let new: Arc<[Expected]> = self.expected[first_new as usize..positions.end as usize].into();
        let (mut sound, mut threads) = (positions.end, Vec::new());
        for (part, batches) in self.blocks.parts() {
            for (start, batch, own) in batches.within(positions.clone()) {
                let (findings, wrong, batch, new) =
                    (findings.clone(), self.wrong.clone(), batch.clone(), new.clone());
                let check = move || {
                    let (checked, seed) = (batch.checked(own.clone(), Share::ALL), rand::random::<u64>());
                    let (first, end) = (start + own.start, start + own.start + checked.len());
                    let read = first_new.clamp(first, end) - first;
                    let failed = (first + read..).zip(checked.iter_within(read..checked.len())).filter(
                        |(position, block)| {
                            let expected = findings.bytes(part, new[(position - first_new) as usize]);
                            !same_in_each_page(block.data(), expected, mix(seed ^ u64::from(*position)))
                        },
                    );
                    findings.note(&wrong, failed.map(|(position, _)| position));
                    (end < start + own.end)
                        .then(|| findings.note_damage(&wrong, &batch, start, end - start..own.end))
                };
                if is_small {
                    sound = sound.min(check().unwrap_or(sound));
                } else {
                    let unfinished = audits.lend();
                    threads.push(spawn_blocking(move || (check(), drop(unfinished)).0));
                }
            }
        }
        let ends = join_all(threads).await.into_iter().filter_map(|end| end.expect("a check does not panic"));
        ends.fold(sound, u32::min)
    }
}

impl Drop for Answer<'_> {
    fn drop(&mut self) {
        let Checker { findings, verify, auditors, audits } = self.checker;
        let (blocks, expected) = (std::mem::take(&mut self.blocks), std::mem::take(&mut self.expected));
        let known = if *verify == Verify::All { 0 } else { expected.len().min(self.known as usize) };
        let bytes =
            (expected.len() - known) * findings.contents.block_bytes() + expected.len() * BYTES_PER_WORD;
        if bytes <= INLINE_BYTES {
            return findings.audit(&blocks, 0, &expected, known as u32, &self.wrong);
        }
        let (findings, wrong, audit) = (findings.clone(), self.wrong.clone(), audits.lend());
        auditors.spawn_fifo(move || {
            // An answer stays pinned until its audit ends, and one thread would take seconds over a long one.
            let step = (AUDIT_SHARE_BYTES / findings.contents.block_bytes()).max(AUDIT_BATCH);
            let shares = expected.par_chunks(step).enumerate();
            shares.for_each(|(at, it)| findings.audit(&blocks, (at * step) as u32, it, known as u32, &wrong));
            drop((blocks, audit));
        });
    }
}

impl Checker {
    /// Audits run on the processors of this thread.
    pub(crate) fn new(contents: Arc<Contents>, verify: Verify) -> Result<Self, ThreadPoolBuildError> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let lower_priority = |_| {
            // Where this is refused, audits merely compete with the turns.
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), AUDIT_NICENESS);
        };
        let auditors =
            ThreadPoolBuilder::new().num_threads(cores.div_ceil(2)).thread_name(|_| "audit".into());
        Ok(Self {
            findings: Arc::new(Findings { contents, wrong_blocks: 0.into() }),
            verify,
            auditors: auditors.start_handler(lower_priority).build()?,
            audits: Arc::default(),
        })
    }

    /// One without blocks yet.
    pub(crate) fn answer(&self, known: u32) -> Answer<'_> {
        Answer {
            checker: self,
            blocks: Blocks::default(),
            expected: Vec::new(),
            known,
            wrong: Arc::default(),
        }
    }

    /// Compares a word in each 4 KiB of `shards`. Gives the number of wrong ones, each of which counts as a block.
    pub(crate) async fn probe_shards<S: Shards>(&self, shards: &Arc<[S]>, expected: &Arc<[Bytes]>) -> u32 {
        let (findings, shards, expected) = (self.findings.clone(), shards.clone(), expected.clone());
        let probe = move || {
            let pairs = shards.iter().zip(&*expected);
            findings.count(pairs.filter(|(found, expected)| !same_in_each_page(found, expected, 0)).count())
        };
        spawn_blocking(probe).await.expect("a probe does not panic")
    }

    /// Compares every byte of `shards` in the background. The probe has already `counted` some.
    pub(crate) fn audit_shards<S: Shards>(&self, shards: &Arc<[S]>, expected: &Arc<[Bytes]>, counted: u32) {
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
    /// `expected` has the blocks from position `start` on.
    fn audit(&self, blocks: &Blocks, start: u32, expected: &[Expected], known: u32, wrong: &Wrong) {
        let (seed, all) = (rand::random::<u64>(), start..start + expected.len() as u32);
        let readable =
            SmallVec::<[_; 1]>::from_iter(blocks.parts().map(|(part, it)| (part, it.readable(all.clone()))));
        let mut ranks =
            SmallVec::<[_; 1]>::from_iter(readable.iter().map(|(part, it)| (*part, it.blocks(all.clone()))));
        let mut batch = Vec::with_capacity(AUDIT_BATCH * ranks.len());
        for (first, expected) in (start..).step_by(AUDIT_BATCH).zip(expected.chunks(AUDIT_BATCH)) {
            for (position, &expected) in (first..).zip(expected) {
                let derived =
                    || (position >= known).then(|| self.contents.version(expected.key, expected.bytes));
                let (key, version) = (self.contents.key(expected.key), expected.version.or_else(derived));
                for (part, blocks) in &mut ranks {
                    let block = blocks.next().expect("every rank has these blocks");
                    let is_named_right = block.key() == key && version.is_none_or(|it| block.version() == it);
                    batch.push((position, is_named_right, block.data(), self.bytes(*part, expected)));
                }
            }
            // Bytes are compared in a short loop of their own, in which the processor overlaps their cache misses.
            let failed = batch.drain(..).filter(|&(position, is_named_right, got, bytes)| {
                let random = mix(seed ^ u64::from(position));
                !(is_named_right
                    & if position < known { same_word(got, bytes, random) } else { got == bytes })
            });
            self.note(wrong, failed.map(|(position, ..)| position));
        }
    }

    /// Counts the block of `batch` that failed the client's check, which gave up at the first of `own`. Gives that position.
    fn note_damage(&self, wrong: &Wrong, batch: &Batch, start: u32, own: Range<u32>) -> u32 {
        // The client names only the chunk.
        let is_damaged = |&at: &u32| batch.checked(at..at + 1, Share::ALL).is_empty();
        self.note(wrong, [start + own.clone().find(is_damaged).unwrap_or(own.start)]);
        start + own.start
    }

    fn note(&self, wrong: &Wrong, positions: impl IntoIterator<Item = u32>) {
        self.count(positions.into_iter().filter(|&position| wrong.lock().insert(position)).count());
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

    #[tokio::test]
    async fn a_wrong_shard_counts_once_whichever_check_finds_it() {
        let checker = Checker::new(Arc::new(Contents::new(64, Default::default())), Verify::New).unwrap();
        let expected: Arc<[Bytes]> = vec![Bytes::from(vec![7; 9000]); 3].into();
        let mut shards = [vec![7; 9000], vec![0; 9000], vec![7; 9000]];
        shards[2][777] = 6;
        let shards: Arc<[Vec<u8>]> = shards.into();

        let counted = checker.probe_shards(&shards, &expected).await;
        checker.audit_shards(&shards, &expected, counted);
        checker.finish().await;

        assert_eq!((counted, checker.wrong_blocks()), (1, 2));
    }

    #[test]
    fn a_block_of_another_length_is_wrong() {
        assert!(!same_word(&[7; 63], &[7; 64], 0));
        assert!(!same_in_each_page(&[7; 65], &[7; 64], 0));
    }
}
