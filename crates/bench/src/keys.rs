//! A request's keys, and which of them the layer has had time to store.
//!
//! A trace can name hundreds of millions of keys, so they stay in spans of consecutive numbers throughout.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use serde::Deserialize;
use smallvec::SmallVec;

/// A key that first appeared less than this long ago is not missed if it is absent.
const GRACE: Duration = Duration::from_secs(1);

/// The trace's numbers for some keys, in order. There are at most `u32::MAX`.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<Entry>")]
pub(crate) struct Keys(SmallVec<[Range<u64>; 2]>);

#[derive(Deserialize)]
#[serde(untagged)]
enum Entry {
    One(u64),
    Span(u64, u32),
}

/// How old a request's keys are when it is due.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Age {
    /// How many no earlier request has named.
    pub(crate) new: u32,
    /// The positions of those that are too young to be missed.
    young: SmallVec<[Range<u32>; 1]>,
}

/// The keys that have appeared so far, while a trace is read.
#[derive(Default)]
pub(crate) struct Appearances {
    all: RangeSet<u64>,
    old: RangeSet<u64>,
    /// Spans that are not in `old` yet, with the time at which they will be.
    young: VecDeque<(Duration, Range<u64>)>,
}

impl Keys {
    pub(crate) fn len(&self) -> u32 {
        self.0.iter().map(len).sum()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().cloned().flatten()
    }

    /// Those at `positions`, as far as there are any.
    pub(crate) fn slice(&self, positions: Range<u32>) -> Self {
        let parts = placed(self.0.iter().cloned()).map(|(at, span)| {
            let key = |position: u32| span.start + u64::from(position.saturating_sub(at).min(len(&span)));
            key(positions.start)..key(positions.end)
        });
        Self(parts.filter(|part| !part.is_empty()).collect())
    }

    /// The key that the one at `position` follows.
    pub(crate) fn before(&self, position: u32) -> Option<u64> {
        self.slice(position.checked_sub(1)?..position).iter().next()
    }

    /// Each span with the position of its first key. They are cut so that none crosses a multiple of `page`.
    pub(crate) fn pages(&self, page: u64) -> impl Iterator<Item = (u32, Range<u64>)> {
        placed(self.0.iter().flat_map(move |span| {
            let firsts = (span.start - span.start % page..span.end).step_by(page as usize);
            firsts.map(move |first| first.max(span.start)..first.saturating_add(page).min(span.end))
        }))
    }
}

impl TryFrom<Vec<Entry>> for Keys {
    type Error = &'static str;

    fn try_from(entries: Vec<Entry>) -> Result<Self, Self::Error> {
        let (mut keys, mut total) = (Self::default(), 0u32);
        for entry in entries {
            let (first, count) = match entry {
                Entry::One(key) => (key, 1),
                Entry::Span(first, count) => (first, count),
            };
            total = total.checked_add(count).ok_or("a request has too many keys")?;
            let end = first.checked_add(count.into()).ok_or("a key is too large")?;
            match keys.0.last_mut() {
                _ if count == 0 => {}
                Some(last) if last.end == first => last.end = end,
                _ => keys.0.push(first..end),
            }
        }
        Ok(keys)
    }
}

impl Age {
    /// How many of the keys at `positions` count as missed if they are absent.
    pub(crate) fn expected(&self, positions: Range<u32>) -> u32 {
        let overlap = |young: &Range<u32>| {
            young.end.min(positions.end).saturating_sub(young.start.max(positions.start))
        };
        positions.len() as u32 - self.young.iter().map(overlap).sum::<u32>()
    }
}

impl Appearances {
    /// Notes the next request of the trace, which is set-up if it has no time.
    pub(crate) fn note(&mut self, t: Option<Duration>, keys: &Keys) -> Age {
        while let Some((_, span)) = self.young.pop_front_if(|(due, _)| Some(*due) <= t) {
            self.old.insert(span);
        }
        let mut age = Age::default();
        for (at, span) in placed(keys.0.iter().cloned()) {
            let position = |key| at + len(&(span.start..key));
            age.young.extend(self.old.gaps(&span).map(|gap| position(gap.start)..position(gap.end)));
            age.new += self.all.gaps(&span).map(|gap| len(&gap)).sum::<u32>();
            self.all.insert(span.clone());
            self.young.push_back((t.map_or(Duration::ZERO, |t| t + GRACE), span));
        }
        age
    }
}

fn placed(spans: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = (u32, Range<u64>)> {
    spans.scan(0, |at, span| Some((std::mem::replace(at, *at + len(&span)), span)))
}

fn len(span: &Range<u64>) -> u32 {
    (span.end - span.start) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(text: &str) -> Keys {
        serde_json::from_str(text).unwrap()
    }

    #[test]
    fn a_pair_stands_for_that_many_keys_in_a_row() {
        let mixed = keys("[7, [8, 3], [50, 0], 2, [30, 4]]");

        assert!(mixed.iter().eq([7, 8, 9, 10, 2, 30, 31, 32, 33]) && mixed.len() == 9);
        assert!(mixed.slice(3..6).iter().eq([10, 2, 30]) && mixed.slice(8..99).iter().eq([33]));
        assert_eq!([0, 1, 4, 5].map(|at| mixed.before(at)), [None, Some(7), Some(10), Some(2)]);
        assert!(mixed.pages(8).eq([(0, 7..8), (1, 8..11), (4, 2..3), (5, 30..32), (7, 32..34)]));
        assert!(serde_json::from_str::<Keys>("[[18446744073709551615, 2]]").is_err());
    }

    #[test]
    fn a_key_is_expected_from_set_up_or_a_second_after_it_first_appeared() {
        let mut appearances = Appearances::default();
        let mut note = |ms: Option<u64>, text| appearances.note(ms.map(Duration::from_millis), &keys(text));
        assert_eq!(note(None, "[[0, 10]]").new, 10);

        let ages = [(0, "[[0, 20]]"), (999, "[[0, 25]]"), (1000, "[99, [0, 30]]")]
            .map(|(ms, text)| note(Some(ms), text));

        assert_eq!(ages.each_ref().map(|age| age.new), [10, 5, 6]);
        assert_eq!([ages[0].expected(0..20), ages[1].expected(0..25), ages[2].expected(0..31)], [10, 10, 20]);
        assert_eq!([ages[2].expected(0..1), ages[2].expected(15..31)], [0, 6]);
    }
}
