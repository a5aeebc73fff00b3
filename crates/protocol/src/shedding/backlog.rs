//! Decides how much of a turn's fetch can arrive within its caller's limit. The rest is *shed*: it is missed at once.
//!
//! Fetches are served in the order in which they would finish if they shared equally. So one waits for its own bytes,
//! and for as many again of each other fetch. The rate is measured while the node is fetching most of the time, and so
//! takes in whatever is slow: links, drives, processors or memory. A node that is mostly idle goes by its link's cap,
//! since a few small fetches, or one that has met a dead holder, say nothing about the next.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::engine::FetchLimit;

use crate::Time;

/// Measurements fade with this time constant.
const WINDOW: Duration = Duration::from_secs(1);
/// They count once the node has been fetching for this share of the time. From idle that takes 0.9 s, which is longer
/// than a silent holder is waited for.
const BUSY_SHARE: f64 = 0.6;
/// No rate is taken to be under this share of the link's, or a fetch that is stuck would shed even the smallest.
const LEAST_SHARE: f64 = 1.0 / 32.0;
/// What that share is of, on a link without a cap: 10 Gbit/s.
const ASSUMED_BYTES_PER_S: f64 = 1.25e9;

/// The bytes that a node's turns are waiting for, and the rate at which they come.
#[derive(Debug)]
pub struct Backlog {
    link_bytes_per_s: Option<u64>,
    /// What is left of each fetch.
    fetches: BTreeMap<FetchId, u64>,
    last_id: u64,
    /// For how long there have been fetches, and what has arrived. Both fade.
    busy_s: f64,
    arrived_bytes: f64,
    updated: Time,
}

/// Names the chunks that one call has asked for. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(u64);

/// A chunk that a turn needs, and that is not in memory.
#[derive(Debug, Clone, Copy)]
pub struct Absent {
    /// Its size.
    pub bytes: u64,
    /// Its blocks, and those that follow it in memory. They are of no use without it.
    pub blocks: u32,
    /// The fetch that is bringing it already.
    pub fetch: Option<FetchId>,
}

impl Backlog {
    /// For a link with this cap.
    pub fn new(link_bytes_per_s: Option<u64>) -> Self {
        let (fetches, updated) = Default::default();
        Self { link_bytes_per_s, fetches, last_id: 0, busy_s: 0.0, arrived_bytes: 0.0, updated }
    }

    /// A name for the next fetch.
    pub fn next_id(&mut self) -> FetchId {
        self.last_id += 1;
        FetchId(self.last_id)
    }

    /// `fetch` has one more chunk to bring.
    pub fn add(&mut self, now: Time, fetch: FetchId, bytes: u64) {
        self.advance(now);
        *self.fetches.entry(fetch).or_default() += bytes.max(1);
    }

    /// That chunk has arrived, or never will.
    pub fn remove(&mut self, now: Time, fetch: FetchId, bytes: u64, has_arrived: bool) {
        self.advance(now);
        self.arrived_bytes += if has_arrived { bytes as f64 } else { 0.0 };
        let left = self.fetches.get_mut(&fetch).expect("a chunk is removed once");
        *left -= bytes.max(1);
        if *left == 0 {
            self.fetches.remove(&fetch);
        }
    }

    /// How many of the first of `absent` can arrive in the time that they are worth, and that time.
    pub fn admit(&mut self, now: Time, absent: &[Absent], limit: FetchLimit) -> (usize, Duration) {
        self.advance(now);
        let mut blocks = absent.iter().map(|chunk| chunk.blocks).sum();
        if limit.worth(blocks).is_zero() {
            return (0, Duration::ZERO);
        }
        let Some(bytes_per_s) = self.bytes_per_s() else { return (absent.len(), limit.worth(blocks)) };
        let mut others = self.fetches.clone();
        for chunk in absent {
            if let Some(left) = chunk.fetch.and_then(|fetch| others.get_mut(&fetch)) {
                *left = left.saturating_sub(chunk.bytes);
            }
        }
        let mut bytes: u64 = absent.iter().map(|chunk| chunk.bytes).sum();
        for (index, last) in absent.iter().enumerate().rev() {
            let ahead: u64 = others.values().map(|left| bytes.min(*left)).sum();
            if (ahead + bytes) as f64 <= bytes_per_s * limit.worth(blocks).as_secs_f64() {
                return (index + 1, limit.worth(blocks));
            }
            (bytes, blocks) = (bytes - last.bytes, blocks - last.blocks);
        }
        (0, Duration::ZERO)
    }

    /// How long all fetches will take, and `more_bytes` after them.
    pub fn time_to_fetch(&mut self, now: Time, more_bytes: u64) -> Duration {
        self.advance(now);
        let bytes = self.fetches.values().sum::<u64>() + more_bytes;
        self.bytes_per_s().map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate))
    }

    /// `None` if nothing is known to hold fetches back.
    fn bytes_per_s(&self) -> Option<f64> {
        let link = self.link_bytes_per_s.map(|rate| rate as f64);
        if self.busy_s < BUSY_SHARE * WINDOW.as_secs_f64() {
            return link;
        }
        Some((self.arrived_bytes / self.busy_s).max(LEAST_SHARE * link.unwrap_or(ASSUMED_BYTES_PER_S)))
    }

    fn advance(&mut self, now: Time) {
        let kept = (-now.since(self.updated).div_duration_f64(WINDOW)).exp();
        let busy_s = if self.fetches.is_empty() { 0.0 } else { (1.0 - kept) * WINDOW.as_secs_f64() };
        self.busy_s = self.busy_s * kept + busy_s;
        self.arrived_bytes *= kept;
        self.updated = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;
    const SECOND: FetchLimit = FetchLimit::fixed(Duration::from_secs(1));

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    /// Chunks of a megabyte and one block.
    fn chunks(count: usize) -> Vec<Absent> {
        vec![Absent { bytes: MB, blocks: 1, fetch: None }; count]
    }

    fn begin(backlog: &mut Backlog, now: Time, megabytes: u64) -> FetchId {
        let fetch = backlog.next_id();
        backlog.add(now, fetch, megabytes * MB);
        fetch
    }

    #[test]
    fn an_idle_node_takes_the_prefix_that_its_link_can_carry() {
        assert_eq!(Backlog::new(Some(100 * MB)).admit(at(0), &chunks(300), SECOND), (100, SECOND.max));
        assert_eq!(Backlog::new(None).admit(at(0), &chunks(300), SECOND).0, 300);
    }

    #[test]
    fn a_small_fetch_passes_large_ones() {
        let mut backlog = Backlog::new(Some(100 * MB));
        (0..3).for_each(|_| _ = begin(&mut backlog, at(0), 1000));

        assert_eq!([20, 300].map(|count| backlog.admit(at(0), &chunks(count), SECOND).0), [20, 25]);
    }

    #[test]
    fn a_fetch_does_not_wait_behind_itself() {
        let mut backlog = Backlog::new(Some(100 * MB));
        let fetch = Some(begin(&mut backlog, at(0), 90));

        let again = Vec::from_iter(chunks(90).into_iter().map(|chunk| Absent { fetch, ..chunk }));

        assert_eq!(backlog.admit(at(0), &again, SECOND).0, 90);
    }

    #[test]
    fn a_chunk_is_worth_the_blocks_that_follow_it_in_memory() {
        let limit = FetchLimit { base: Duration::ZERO, per_block: Duration::from_millis(2), ..SECOND };
        let admit = |blocks| {
            Backlog::new(Some(100 * MB)).admit(at(0), &[Absent { bytes: MB, blocks, fetch: None }], limit)
        };

        assert_eq!([admit(4), admit(6)], [(0, Duration::ZERO), (1, Duration::from_millis(12))]);
    }

    #[test]
    fn a_busy_node_goes_by_what_has_been_arriving_until_it_is_idle_again() {
        let mut backlog = Backlog::new(Some(100 * MB));
        let fetch = begin(&mut backlog, at(0), 60);

        (1..=60).for_each(|chunk| backlog.remove(at(50 * chunk), fetch, MB, true));

        assert_eq!([3000, 4000].map(|now| backlog.admit(at(now), &chunks(90), SECOND).0), [20, 90]);
    }

    #[test]
    fn a_fetch_that_is_stuck_sheds_nothing_at_first_and_never_everything() {
        let mut backlog = Backlog::new(None);
        begin(&mut backlog, at(0), 1000);

        assert_eq!([600, 10_000].map(|now| backlog.admit(at(now), &chunks(90), SECOND).0), [90, 19]);
    }
}
