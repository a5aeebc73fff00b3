//! Decides how much of a turn's fetch can arrive within its caller's limit. The rest is *shed*: it is missed at once.
//!
//! Fetches are served in the order in which they would finish if they shared equally. So one waits for its own bytes,
//! and for as many again of each other fetch. Only the link's cap is trusted to foresee a miss. The rate of recent
//! fetches says little about the next, and a needless miss costs many times the wait: `journal/serving-more.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::engine::FetchLimit;

/// The bytes that a node's turns are waiting for.
#[derive(Debug)]
pub struct Backlog {
    link_bytes_per_s: Option<u64>,
    /// What is left of each fetch.
    fetches: BTreeMap<FetchId, u64>,
    last_id: u64,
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
        Self { link_bytes_per_s, fetches: BTreeMap::new(), last_id: 0 }
    }

    /// A name for the next fetch.
    pub fn next_id(&mut self) -> FetchId {
        self.last_id += 1;
        FetchId(self.last_id)
    }

    /// `fetch` has one more chunk to bring.
    pub fn add(&mut self, fetch: FetchId, bytes: u64) {
        *self.fetches.entry(fetch).or_default() += bytes.max(1);
    }

    /// That chunk has arrived, or never will.
    pub fn remove(&mut self, fetch: FetchId, bytes: u64) {
        let left = self.fetches.get_mut(&fetch).expect("a chunk is removed once");
        *left -= bytes.max(1);
        if *left == 0 {
            self.fetches.remove(&fetch);
        }
    }

    /// How many of the first of `absent` can arrive in the time that they are worth, and that time.
    pub fn admit(&self, absent: &[Absent], limit: FetchLimit) -> (usize, Duration) {
        let mut blocks = absent.iter().map(|chunk| chunk.blocks).sum();
        if limit.worth(blocks).is_zero() {
            return (0, Duration::ZERO);
        }
        let Some(bytes_per_s) = self.link_bytes_per_s else { return (absent.len(), limit.worth(blocks)) };
        let mut others = self.fetches.clone();
        for chunk in absent {
            if let Some(left) = chunk.fetch.and_then(|fetch| others.get_mut(&fetch)) {
                *left = left.saturating_sub(chunk.bytes);
            }
        }
        let mut bytes: u64 = absent.iter().map(|chunk| chunk.bytes).sum();
        for (index, last) in absent.iter().enumerate().rev() {
            let ahead: u64 = others.values().map(|left| bytes.min(*left)).sum();
            if (ahead + bytes) as f64 <= bytes_per_s as f64 * limit.worth(blocks).as_secs_f64() {
                return (index + 1, limit.worth(blocks));
            }
            (bytes, blocks) = (bytes - last.bytes, blocks - last.blocks);
        }
        (0, Duration::ZERO)
    }

    /// How long all fetches will take, and `more_bytes` after them.
    pub fn time_to_fetch(&self, more_bytes: u64) -> Duration {
        let bytes = self.fetches.values().sum::<u64>() + more_bytes;
        self.link_bytes_per_s
            .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;
    const SECOND: FetchLimit = FetchLimit::fixed(Duration::from_secs(1));

    /// Chunks of a megabyte and one block.
    fn chunks(count: usize) -> Vec<Absent> {
        vec![Absent { bytes: MB, blocks: 1, fetch: None }; count]
    }

    fn begin(backlog: &mut Backlog, megabytes: u64) -> FetchId {
        let fetch = backlog.next_id();
        backlog.add(fetch, megabytes * MB);
        fetch
    }

    #[test]
    fn an_idle_node_takes_the_prefix_that_its_link_can_carry() {
        assert_eq!(Backlog::new(Some(100 * MB)).admit(&chunks(300), SECOND), (100, SECOND.max));
        assert_eq!(Backlog::new(None).admit(&chunks(300), SECOND).0, 300);
    }

    #[test]
    fn a_small_fetch_passes_large_ones() {
        let mut backlog = Backlog::new(Some(100 * MB));
        (0..3).for_each(|_| _ = begin(&mut backlog, 1000));

        assert_eq!([20, 300].map(|count| backlog.admit(&chunks(count), SECOND).0), [20, 25]);
    }

    #[test]
    fn a_fetch_does_not_wait_behind_itself() {
        let mut backlog = Backlog::new(Some(100 * MB));
        let fetch = Some(begin(&mut backlog, 90));

        let again = Vec::from_iter(chunks(90).into_iter().map(|chunk| Absent { fetch, ..chunk }));

        assert_eq!(backlog.admit(&again, SECOND).0, 90);
    }

    #[test]
    fn a_chunk_is_worth_the_blocks_that_follow_it_in_memory() {
        let limit = FetchLimit { base: Duration::ZERO, per_block: Duration::from_millis(2), ..SECOND };
        let admit =
            |blocks| Backlog::new(Some(100 * MB)).admit(&[Absent { bytes: MB, blocks, fetch: None }], limit);

        assert_eq!([admit(4), admit(6)], [(0, Duration::ZERO), (1, Duration::from_millis(12))]);
    }
}
