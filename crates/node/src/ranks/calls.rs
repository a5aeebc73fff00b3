//! Tells which calls of an engine's ranks belong together: each rank's nth about one topic.
//!
//! A call is counted when it comes, whatever becomes of it. Calls about other topics do not disturb the count.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use foldhash::HashMap;

use super::bindings::{LAG, Second};

/// Stands for an engine, and for a list of keys, the reads of a session, or its turns.
pub(super) type Topic = u64;

#[derive(Default)]
pub(super) struct Calls {
    tallies: HashMap<Topic, (Rc<Tally>, Second)>,
    last_id: u64,
}

/// How often each rank has asked about one topic.
pub(super) struct Tally {
    pub(super) id: u64,
    pub(super) counts: Box<[Cell<u64>]>,
    /// The numbers of the calls that may still be given blocks.
    unfinished: RefCell<Vec<u64>>,
}

/// The calls of the ranks that are given one answer.
pub(super) struct Call {
    pub(super) tally: Rc<Tally>,
    /// Each of those ranks, and which of its calls this is. The first is 1.
    pub(super) numbers: Vec<(usize, u64)>,
}

impl Calls {
    /// Counts a call of each rank that has a bit in `callers`.
    pub(super) fn begin(&mut self, topic: Topic, (callers, ranks): (u64, usize), now: Second) -> Call {
        let tally = self.tally(topic, ranks, now);
        each(callers).for_each(|rank| tally.counts[rank].update(|count| count + 1));
        self.go_on(topic, (callers, ranks), now)
    }

    /// A further step of their latest calls.
    pub(super) fn go_on(&mut self, topic: Topic, (callers, ranks): (u64, usize), now: Second) -> Call {
        let tally = self.tally(topic, ranks, now);
        let numbers = each(callers).map(|rank| (rank, tally.counts[rank].get().max(1))).collect();
        Call::new(tally, numbers)
    }

    /// Has the next call begin a tally with another id.
    pub(super) fn forget(&mut self, topic: Topic) {
        self.tallies.remove(&topic);
    }

    pub(super) fn sweep(&mut self, now: Second) {
        self.tallies.retain(|_, (tally, asked)| Rc::strong_count(tally) > 1 || now < *asked + LAG);
        self.tallies.shrink_to(2 * self.tallies.len());
    }

    fn tally(&mut self, topic: Topic, ranks: usize, now: Second) -> Rc<Tally> {
        let (tally, asked) = self.tallies.entry(topic).or_insert_with(|| {
            self.last_id += 1;
            let counts = vec![Cell::new(0); ranks].into();
            (Rc::new(Tally { id: self.last_id, counts, unfinished: RefCell::default() }), now)
        });
        *asked = now;
        tally.clone()
    }
}

impl Tally {
    pub(super) fn has_finished_before(&self, number: u64) -> bool {
        self.unfinished.borrow().iter().all(|it| *it >= number)
    }

    /// Takes a lead of more than one call for calls that the other ranks will not make.
    pub(super) fn close_up(&self) {
        let most = self.counts.iter().map(Cell::get).max().unwrap_or(0);
        self.counts.iter().for_each(|it| it.update(|count| count.max(most.saturating_sub(1))));
    }
}

impl Call {
    fn new(tally: Rc<Tally>, numbers: Vec<(usize, u64)>) -> Self {
        tally.unfinished.borrow_mut().extend(numbers.iter().map(|(_, number)| number));
        Self { tally, numbers }
    }

    /// That of some of its `ranks`.
    pub(super) fn of(&self, ranks: impl Fn(usize) -> bool) -> Self {
        Self::new(self.tally.clone(), self.numbers.iter().copied().filter(|it| ranks(it.0)).collect())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut unfinished = self.tally.unfinished.borrow_mut();
        for (_, number) in &self.numbers {
            let place = unfinished.iter().position(|it| it == number).expect("it was listed when it began");
            unfinished.swap_remove(place);
        }
    }
}

fn each(ranks: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS as usize).filter(move |rank| ranks >> rank & 1 == 1)
}
