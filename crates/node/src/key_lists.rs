//! Keeps the keys of recent long searches, so that a conversation's next one sends only what it adds.
//!
//! These are questions and not answers: every search is made afresh. Forgetting one costs the engine one more call.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::engine::{LongSearch, MAX_CALL_BLOCKS, Part, Request};
use tensorkeel_core::{Digest, Error, Key, KeyList, RUN_KEYS, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The lists take at most one part in this many of the size of the arena,
const SHARE_DIVISOR: u64 = 16;
/// and at most this much. The latest is kept whatever its size.
const MAX_BYTES: u64 = 128 << 20;
/// Each search looks at all of them.
const MAX_LISTS: usize = 512;
/// How long ranks wait for the keys that one of them has been asked for, before they send theirs.
const MAX_WAIT: Duration = Duration::from_millis(50);

pub(crate) struct KeyLists {
    lists: RefCell<Lists>,
    /// The last digest of the keys that were asked for last, and until when they are waited for.
    awaited: Cell<Option<(Digest, Instant)>>,
    added: Notify,
}

struct Lists {
    /// The least recently used first.
    lists: VecDeque<List>,
    max_bytes: usize,
}

#[derive(Default)]
struct List {
    runs: Vec<Digest>,
    /// As they are stored. Less than a run follows the last digest.
    keys: Arc<Vec<Key>>,
    /// The number of ranks with which they end, if they do.
    tag: Option<usize>,
    /// For each run, the memory of all keys up to its end.
    bytes: Vec<usize>,
}

impl KeyLists {
    pub(crate) fn new(arena_bytes: u64) -> Self {
        Self { lists: Lists::new(arena_bytes).into(), awaited: Cell::new(None), added: Notify::new() }
    }

    /// The ordinary request that `long` stands for, or else how many of its runs are known.
    pub(crate) async fn expand(&self, long: &LongSearch, deadline: Instant) -> Result<Result<Request, u32>> {
        loop {
            let outcome = self.lists.borrow_mut().expand(long.clone())?;
            let (Err(_), Some(&last)) = (&outcome, long.runs.last()) else {
                self.added.notify_waiters();
                return Ok(outcome);
            };
            let now = Instant::now();
            match self.awaited.get() {
                Some((awaited, until)) if awaited == last && now < until && until < deadline => {
                    _ = timeout_at(until, self.added.notified()).await;
                }
                _ => {
                    self.awaited.set(Some((last, now + MAX_WAIT)));
                    return Ok(outcome);
                }
            }
        }
    }
}

impl Lists {
    fn new(arena_bytes: u64) -> Self {
        Self { lists: VecDeque::new(), max_bytes: MAX_BYTES.min(arena_bytes / SHARE_DIVISOR) as usize }
    }

    fn expand(&mut self, long: LongSearch) -> Result<Result<Request, u32>> {
        let LongSearch { part, is_alone, search, mut runs, rest } = long;
        let left_out = runs.len();
        if left_out * RUN_KEYS + rest.len() > MAX_CALL_BLOCKS {
            return Err(Error::Invalid(format!("a call has at most {MAX_CALL_BLOCKS} blocks")));
        }
        runs.extend(rest.run_digests(runs.last().copied()));
        let candidates = self.lists.iter().enumerate().filter(|(_, list)| list.tag == part.key_tag());
        let best = candidates.map(|(place, list)| (list.common_runs(&runs), place)).max();
        let (common, place) = best.unwrap_or_default();
        if common < left_out {
            return Ok(Err(common as u32));
        }
        let mut list = match common {
            0 => List { tag: part.key_tag(), ..List::default() },
            _ if common == self.lists[place].runs.len() => {
                self.lists.remove(place).expect("it was found there")
            }
            // That is another conversation with the same beginning, or this one before a rewind.
            _ => self.lists[place].front(common),
        };
        list.continue_with(part, &rest.slice((common - left_out) * RUN_KEYS..rest.len()), runs)?;
        let request = search.by(list.keys.clone(), part, is_alone);
        let mut bytes = list.bytes() + self.lists.iter().map(List::bytes).sum::<usize>();
        while (bytes > self.max_bytes || self.lists.len() >= MAX_LISTS)
            && let Some(oldest) = self.lists.pop_front()
        {
            bytes -= oldest.bytes();
        }
        self.lists.push_back(list);
        Ok(Ok(request))
    }
}

impl List {
    fn common_runs(&self, runs: &[Digest]) -> usize {
        self.runs.iter().zip(runs).take_while(|(own, other)| own == other).count()
    }

    fn front(&self, runs: usize) -> Self {
        let keys = Arc::new(self.keys[..runs * RUN_KEYS].to_vec());
        Self { runs: self.runs[..runs].to_vec(), keys, tag: self.tag, bytes: self.bytes[..runs].to_vec() }
    }

    /// Has `rest` follow its runs. `runs` are then all of its digests.
    fn continue_with(&mut self, part: Part, rest: &KeyList, runs: Vec<Digest>) -> Result<()> {
        let (kept, rest) = (self.runs.len() * RUN_KEYS, part.stored_keys(rest)?);
        // Ranks that ask the same then share one list, and comparing theirs takes no pass over it.
        if self.keys[kept..] != rest {
            let keys = Arc::make_mut(&mut self.keys);
            keys.truncate(kept);
            keys.extend(rest);
        }
        for run in self.keys[kept..].chunks_exact(RUN_KEYS) {
            self.bytes.push(self.bytes() + run.iter().map(Key::footprint).sum::<usize>());
        }
        self.runs = runs;
        Ok(())
    }

    fn bytes(&self) -> usize {
        self.bytes.last().copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Namespace;
    use tensorkeel_core::engine::{Query, Search};

    use super::*;

    /// Checks the request, and gives how many runs had to be sent.
    fn ask(lists: &mut Lists, part: Part, numbers: impl Iterator<Item = usize>) -> usize {
        let keys =
            KeyList::from(Vec::from_iter(numbers.map(|it| Key::new(it.to_string().as_bytes()).unwrap())));
        let query = Query {
            namespace: Namespace::new("model").unwrap(),
            keys: Arc::default(),
            versions: None,
            known: 0,
        };
        let (search, all) = (Search::PrefixLen(query), Vec::from_iter(keys.run_digests(None)));
        let mut attempt = |known: usize| {
            let (runs, rest) = (all[..known].to_vec(), keys.slice(known * RUN_KEYS..keys.len()));
            lists.expand(LongSearch { part, is_alone: false, search: search.clone(), runs, rest }).unwrap()
        };
        let (request, sent) = match attempt(all.len()) {
            Ok(request) => (request, 0),
            Err(known) => (attempt(known as usize).unwrap(), all.len() - known as usize),
        };
        assert!(request == search.by(part.stored_keys(&keys).unwrap().into(), part, false));
        sent
    }

    #[test]
    fn a_search_sends_only_the_runs_that_no_earlier_one_had() {
        let (mut lists, one, run) = (Lists::new(1 << 30), Part::WHOLE, RUN_KEYS);
        assert_eq!(ask(&mut lists, one, 0..4 * run + 9), 4);
        assert_eq!(ask(&mut lists, one, (0..4 * run).chain(7..30)), 0);
        assert_eq!(ask(&mut lists, one, 0..5 * run), 1);
        assert_eq!(lists.lists.len(), 1);
        assert_eq!(ask(&mut lists, one, (0..2 * run + 1).chain(0..2 * run)), 2);
        assert_eq!(ask(&mut lists, one, 0..5 * run + 1), 0);
        assert_eq!(ask(&mut lists, Part::new(1, 2).unwrap(), 0..5 * run), 5);
        assert_eq!(ask(&mut lists, Part::new(1, 4).unwrap(), 0..5 * run), 5);
        assert_eq!(ask(&mut lists, Part::new(0, 2).unwrap(), 0..5 * run), 0);
    }

    #[test]
    fn the_least_recent_list_makes_room() {
        let mut lists = Lists::new((2 * RUN_KEYS * size_of::<Key>()) as u64 * SHARE_DIVISOR);
        let sent = [0, 1, 0, 2, 0, 1].map(|first| ask(&mut lists, Part::WHOLE, first..first + RUN_KEYS));
        assert_eq!(sent, [1, 1, 0, 1, 0, 1]);
    }
}
