//! Decides which calls of an engine's ranks belong together, and whether they agree.

use std::collections::VecDeque;

use tensorkeel_core::engine::{JointWrite, NewBlocks, Part};
use tensorkeel_core::{Error, Result};

/// The calls about one subject that wait for the other ranks. Each rank's are taken in their order.
#[derive(Debug)]
pub struct Barrier<T>(Vec<VecDeque<T>>);

/// Counts the opens of one session, so that the n-th open of every rank is the same one.
///
/// An open is no barrier: the first rank commits it, and the others take its handle whenever they come.
#[derive(Debug)]
pub struct OpenTally(Vec<u64>);

impl<T> Barrier<T> {
    /// Nobody waits yet.
    pub fn new(ranks: usize) -> Self {
        Self(std::iter::repeat_with(VecDeque::new).take(ranks).collect())
    }

    /// Adds a call. Once every rank has one, it gives those in the order of the ranks.
    pub fn arrive(&mut self, rank: usize, call: T) -> Option<Vec<T>> {
        self.0[rank].push_back(call);
        let is_complete = self.absent().next().is_none();
        is_complete.then(|| self.0.iter_mut().filter_map(VecDeque::pop_front).collect())
    }

    /// Takes back the first such call of `rank`, unless it has been given out.
    pub fn withdraw(&mut self, rank: usize, is_meant: impl FnMut(&T) -> bool) -> Option<T> {
        let place = self.0[rank].iter().position(is_meant)?;
        self.0[rank].remove(place)
    }

    /// Takes back any rank's oldest call, if it is such.
    pub fn withdraw_oldest(&mut self, is_meant: impl Fn(usize, &T) -> bool) -> Option<T> {
        self.0
            .iter_mut()
            .enumerate()
            .find_map(|(rank, calls)| calls.pop_front_if(|call| is_meant(rank, call)))
    }

    /// The ranks that have no call here.
    pub fn absent(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|&rank| self.0[rank].is_empty())
    }

    /// Whether nobody waits.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    /// All that wait.
    pub fn into_calls(self) -> impl Iterator<Item = T> {
        self.0.into_iter().flatten()
    }
}

impl OpenTally {
    /// No rank has opened it yet.
    pub fn new(ranks: usize) -> Self {
        Self(vec![0; ranks])
    }

    /// Counts an open. Returns whether another rank has made it already.
    pub fn follows(&mut self, part: Part) -> bool {
        let follows = self.is_behind(part);
        self.0[part.rank()] += 1;
        follows
    }

    /// Takes the latest open out of the count.
    pub fn strike_latest(&mut self) {
        let earlier = self.0.iter().max().map_or(0, |most| most.saturating_sub(1));
        self.0.iter_mut().for_each(|opens| *opens = earlier.min(*opens));
    }

    /// Whether another rank has made more opens.
    pub fn is_behind(&self, part: Part) -> bool {
        self.0.iter().any(|&opens| opens > self.0[part.rank()])
    }

    /// Whether every rank has made every open.
    pub fn is_even(&self) -> bool {
        self.0.iter().all(|&opens| opens == self.0[0])
    }
}

/// Checks that the call of `rank` is that of the first rank in all but its bytes.
pub fn check_agreement(first: &JointWrite, other: &JointWrite, rank: usize) -> Result<()> {
    let about = |what: &str| format!("ranks 0 and {rank} {what}");
    // Ranks that resolve at different moments may find different prefixes, so another attempt can succeed.
    let out_of_step = || Error::Unavailable(about("do not store the same stretch of blocks"));
    let uneven = || Error::Invalid(about("have parts of different lengths"));
    let (new, other) = match (first, other) {
        (JointWrite::Reserve(_, lens), JointWrite::Reserve(_, other)) if lens.len() == other.len() => {
            return if lens == other { Ok(()) } else { Err(uneven()) };
        }
        (JointWrite::Overlap(outline), JointWrite::Overlap(other)) if outline == other => return Ok(()),
        (JointWrite::Append(append), JointWrite::Append(other)) if append.session == other.session => {
            if (append.handle.incarnation, append.handle.epoch)
                != (other.handle.incarnation, other.handle.epoch)
            {
                return Err(Error::Moved(about(&format!("opened {} apart: open it again", append.session))));
            }
            if (append.at, append.truncate, append.state) != (other.at, other.truncate, other.state) {
                return Err(out_of_step());
            }
            (&append.new, &other.new)
        }
        (JointWrite::Put(put), JointWrite::Put(other))
            if (&put.namespace, &put.attachment) == (&other.namespace, &other.attachment) =>
        {
            (&put.new, &other.new)
        }
        // One rank's parts fit in its call, and the other's do not.
        (JointWrite::Reserve(_, lens), small) | (small, JointWrite::Reserve(_, lens))
            if small.new_blocks().is_some_and(|new| has_other_lens(new, lens)) =>
        {
            return Err(uneven());
        }
        _ => return Err(out_of_step()),
    };
    // What they have found by keys joins the session, so it must be the very blocks that all have read.
    if new.blocks.len() != other.blocks.len() || new.pinned() != other.pinned() {
        return Err(out_of_step());
    }
    let mut pairs = new.blocks.iter().zip(&other.blocks);
    if pairs.clone().any(|(block, other)| block.key != other.key) {
        return Err(Error::Conflict(about("have different keys")));
    }
    if pairs.any(|(block, other)| block.len != other.len) { Err(uneven()) } else { Ok(()) }
}

fn has_other_lens(new: &NewBlocks, lens: &[u32]) -> bool {
    new.blocks.len() == lens.len() && new.blocks.iter().map(|block| &block.len).ne(lens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_barrier_gives_each_ranks_calls_in_their_order() {
        let mut barrier = Barrier::new(2);
        for call in ["first", "withdrawn", "second"] {
            assert_eq!(barrier.arrive(1, call), None);
        }
        assert_eq!(barrier.withdraw(1, |call| *call == "withdrawn"), Some("withdrawn"));
        assert_eq!(barrier.arrive(0, "one"), Some(vec!["one", "first"]));
        assert_eq!(barrier.withdraw(1, |call| *call == "first"), None);
        assert_eq!(barrier.arrive(0, "two"), Some(vec!["two", "second"]));
        assert!(barrier.is_empty());
    }

    #[test]
    fn only_the_first_rank_to_make_an_open_leads_it() {
        let mut tally = OpenTally::new(3);
        let follows = [2, 2, 0, 1, 0, 0, 1, 1, 2].map(|rank| tally.follows(Part::new(rank, 3).unwrap()));
        assert_eq!(follows, [false, false, true, true, true, false, true, true, true]);
        assert!(tally.is_even());
    }
}
