//! What an engine's ranks were given of one session, in the turns that may be one and the same to them.
//!
//! Two sessions may rightly have two versions of a key, so the engine's bindings cannot cover a session's own blocks.
//! A *round* does: it has the handles that the ranks may have been given for one turn. The invariant:
//!
//! 1. Within a round a position has one block, by whichever handle or search and however often a rank asks. That lasts
//!    while a view of it is held, for [`LAG`] after it was last given, and until the ranks have replaced it together.
//! 2. A view that is held also keeps all other rounds to its versions, until the ranks have appended together.
//!
//! A round ends only once all ranks have opened the session equally often, or have appended with their latest handles.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use tensorkeel_core::Stamp;

use super::bindings::{LAG, Second};

/// How many rounds of a session are told apart, and how many handles in each. Any other handle is of the latest round.
const MAX_HANDLES: usize = 64;
/// How many rounds keep blocks that nobody holds.
const MAX_FILLED: usize = 4;

pub(super) struct Rounds {
    /// The latest is the last.
    all: VecDeque<Round>,
    openers: Vec<Opener>,
    used: Second,
}

/// Who asks, and by what means.
#[derive(Clone, Copy)]
pub(super) struct Reader {
    pub(super) rank: usize,
    /// That of its handle, unless its turn has fallen back.
    pub(super) epoch: Option<Stamp>,
    pub(super) is_by_keys: bool,
}

/// The hashes of a block's key and version.
#[derive(Clone, Copy)]
pub(super) struct Block {
    pub(super) key: u32,
    pub(super) version: NonZeroU64,
}

/// The positions of one view. They are held until it is dropped.
pub(super) type Hold = Rc<Range<u32>>;

#[derive(Clone, Copy, Default)]
struct Opener {
    opens: u64,
    /// That of the handle which its latest open has given.
    epoch: Option<Stamp>,
}

#[derive(Default)]
struct Round {
    number: u64,
    /// Epochs, each with a bit for the ranks that were given it in this round.
    handles: VecDeque<(Stamp, u64)>,
    /// By position, what handles have given,
    listed: Vec<Option<Given>>,
    /// and by position and key, what searches have. A turn searches where its session has another key.
    found: HashMap<(u32, u32), Given>,
    views: Vec<Viewed>,
    /// An open has failed, which a rank may have repeated alone. So equal numbers of opens prove nothing.
    is_in_doubt: bool,
}

struct Viewed {
    hold: Weak<Range<u32>>,
    /// As far as the ranks have not replaced them since.
    positions: Range<u32>,
    /// The ranks have appended since.
    is_settled: bool,
}

#[derive(Clone, Copy)]
struct Given {
    version: NonZeroU64,
    key: u32,
    at: Second,
}

impl Rounds {
    pub(super) fn new(ranks: usize, now: Second) -> Self {
        Self { all: [Round::default()].into(), openers: vec![Opener::default(); ranks], used: now }
    }

    /// Notes that `rank` has asked for a handle. Gives the number of its round.
    pub(super) fn begin_open(&mut self, rank: usize, now: Second) -> u64 {
        let latest = self.all.back().expect("there is a round");
        if !latest.is_in_doubt && self.openers.iter().all(|it| it.opens == self.openers[0].opens) {
            self.all.push_back(Round { number: latest.number + 1, ..Round::default() });
            self.trim();
        }
        self.openers[rank] = Opener { opens: self.openers[rank].opens + 1, epoch: None };
        self.used = now;
        self.all[self.all.len() - 1].number
    }

    /// Notes the `epoch` of the handle that this open has given, if it has.
    pub(super) fn end_open(&mut self, rank: usize, number: u64, epoch: Option<Stamp>, now: Second) {
        (self.openers[rank].epoch, self.used) = (epoch, now);
        if let Some(round) = self.all.iter_mut().find(|it| it.number == number) {
            round.is_in_doubt |= epoch.is_none();
            epoch.into_iter().for_each(|epoch| round.add_handle(epoch, 1 << rank));
        }
    }

    /// Gives `reader` as many of the first `blocks` as it may have, from position `from` on.
    pub(super) fn give(&mut self, reader: Reader, from: u32, blocks: &[Block], now: Second) -> Hold {
        let own = self.place_of(reader);
        let binds = |&(place, round): &(usize, &Round)| place != own && round.binds_others();
        let others = Vec::from_iter(self.all.iter().enumerate().filter(binds).map(|(_, round)| round));
        let is_allowed = |&(position, &block): &(u32, &Block)| {
            let (round, covers) = (&self.all[own], |view: &Viewed| view.positions.contains(&position));
            let stands = |given: Given| now < given.at + LAG || round.held().any(covers);
            let objects = |other: &&Round| {
                other.rivals(position, block, false).next().is_some()
                    && other.held().any(|view| !view.is_settled && covers(view))
            };
            !round.rivals(position, block, !reader.is_by_keys).any(stands) && !others.iter().any(objects)
        };
        let count = (from..u32::MAX).zip(blocks).take_while(is_allowed).count();
        self.used = now;
        self.all[own].note(reader, from, &blocks[..count], now)
    }

    /// Notes that the ranks may have replaced all from position `at` on, with the handle of this `epoch`.
    pub(super) fn note_append(&mut self, epoch: Stamp, at: u32, is_confirmed: bool) {
        let has_handle = |round: &Round| round.handles.iter().any(|it| it.0 == epoch);
        let Some(last) = self.all.iter().rposition(has_handle) else { return };
        for round in self.all.range_mut(..=last) {
            if has_handle(round) {
                round.keep_before(at);
            }
            if is_confirmed {
                round.views.iter_mut().for_each(|view| view.is_settled = true);
                round.forget_unless_held();
            }
        }
        if is_confirmed && self.openers.iter().all(|it| it.epoch == Some(epoch)) {
            self.openers.iter_mut().for_each(|it| it.opens = 0);
            self.all[last].is_in_doubt = false;
        }
    }

    /// Whether no rank has asked for too long to be still behind.
    pub(super) fn is_idle(&self, now: Second) -> bool {
        now >= self.used + LAG
    }

    /// How many blocks it remembers.
    pub(super) fn size(&self) -> usize {
        self.all.iter().map(Round::size).sum()
    }

    fn place_of(&mut self, Reader { rank, epoch, .. }: Reader) -> usize {
        let is_own = |it: &(Stamp, u64)| Some(it.0) == epoch && it.1 >> rank & 1 == 1;
        self.all.iter().rposition(|round| round.handles.iter().any(is_own)).unwrap_or_else(|| {
            let latest = self.all.len() - 1;
            epoch.into_iter().for_each(|epoch| self.all[latest].add_handle(epoch, u64::MAX));
            latest
        })
    }

    fn trim(&mut self) {
        let filled = self.all.iter_mut().rev().filter(|round| round.size() > 0);
        filled.skip(MAX_FILLED).for_each(Round::forget_unless_held);
        let surplus = self.all.len().saturating_sub(MAX_HANDLES);
        if let Some(first) = self.all.range(..surplus).position(|round| !round.binds_others()) {
            self.all.remove(first);
        }
    }
}

impl Round {
    fn add_handle(&mut self, epoch: Stamp, ranks: u64) {
        match self.handles.iter_mut().find(|it| it.0 == epoch) {
            Some(known) => known.1 |= ranks,
            None => self.handles.push_back((epoch, ranks)),
        }
        self.handles.drain(..self.handles.len().saturating_sub(MAX_HANDLES));
    }

    /// What it has given at `position` that cannot be combined with `block`. `of_any_key` is for a handle's list.
    fn rivals(&self, position: u32, block: Block, of_any_key: bool) -> impl Iterator<Item = Given> {
        let listed = self.listed.get(position as usize).copied().flatten();
        let listed = listed.filter(|it| of_any_key || it.key == block.key);
        let found = self.found.get(&(position, block.key)).copied();
        listed.into_iter().chain(found).filter(move |it| it.version != block.version)
    }

    fn note(&mut self, reader: Reader, from: u32, blocks: &[Block], at: Second) -> Hold {
        let hold = Rc::new(from..from + blocks.len() as u32);
        if blocks.is_empty() {
            return hold;
        }
        let given = blocks.iter().map(|&Block { key, version }| Given { version, key, at });
        if reader.is_by_keys {
            self.found.extend((from..).zip(given).map(|(position, it)| ((position, it.key), it)));
        } else {
            self.listed.resize(self.listed.len().max(hold.end as usize), None);
            self.listed[from as usize..].iter_mut().zip(given).for_each(|(place, it)| *place = Some(it));
        }
        if self.views.len() == self.views.capacity() {
            self.views.retain(|view| view.hold.strong_count() > 0);
        }
        self.views.push(Viewed { hold: Rc::downgrade(&hold), positions: (*hold).clone(), is_settled: false });
        hold
    }

    fn keep_before(&mut self, end: u32) {
        self.listed.truncate(end as usize);
        self.found.retain(|&(position, _), _| position < end);
        self.views.iter_mut().for_each(|view| view.positions.end = view.positions.end.min(end));
    }

    fn forget_unless_held(&mut self) {
        if self.held().next().is_none() {
            (self.listed, self.found, self.views) = Default::default();
        }
    }

    fn held(&self) -> impl Iterator<Item = &Viewed> {
        self.views.iter().filter(|view| view.hold.strong_count() > 0)
    }

    fn binds_others(&self) -> bool {
        self.held().any(|view| !view.is_settled)
    }

    fn size(&self) -> usize {
        self.listed.len() + self.found.len()
    }
}
