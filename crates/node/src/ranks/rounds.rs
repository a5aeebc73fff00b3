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
//! An open that has failed for only some may have been repeated by those, so the count then proves nothing.

use std::collections::VecDeque;
use std::mem::take;
use std::num::NonZeroU64;
use std::ops::Range;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use tensorkeel_core::Stamp;

use super::agreement::hash;
use super::bindings::{LAG, Second};

/// How many rounds of a session are told apart, and how many handles in each. Any other handle is of the latest round.
const MAX_HANDLES: usize = 64;
/// How many rounds keep blocks that nobody holds apart. Those of earlier ones are pooled.
const MAX_FILLED: usize = 4;
/// Stands for several versions, and so is the rival of each. No block has it, since it is even.
const SEVERAL: NonZeroU64 = NonZeroU64::new(2).unwrap();

pub(super) struct Rounds {
    /// The latest is the last.
    all: VecDeque<Round>,
    /// What earlier rounds have given. A rank that is still in one of them keeps to all of it.
    pool: Round,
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

/// The hashes of a block's key and version. The latter is odd.
#[derive(Clone, Copy)]
pub(super) struct Block {
    pub(super) key: u32,
    pub(super) version: NonZeroU64,
}

/// The positions of one view. They are held until it is dropped.
pub(super) type Hold = Rc<Range<u32>>;

/// One rank's open that is under way.
pub(super) struct Begun {
    rank: usize,
    /// Its place among that rank's opens.
    ordinal: u64,
    round: u64,
}

#[derive(Clone, Copy, Default)]
struct Opener {
    opens: u64,
    /// Stands for which of them have failed.
    failures: u64,
    /// The round of the latest.
    round: u64,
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
    /// Some of what it has given is in the pool.
    is_pooled: bool,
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
        let openers = vec![Opener::default(); ranks];
        Self { all: [Round::default()].into(), pool: Round::default(), openers, used: now }
    }

    /// Notes that `rank` has asked for a handle.
    pub(super) fn begin_open(&mut self, rank: usize, now: Second) -> Begun {
        let (latest, first) = (self.all.back().expect("there is a round"), self.openers[0]);
        if self.openers.iter().all(|it| (it.opens, it.failures) == (first.opens, first.failures)) {
            self.all.push_back(Round { number: latest.number + 1, ..Round::default() });
            self.trim(now);
        }
        let (opener, round) = (&mut self.openers[rank], self.all[self.all.len() - 1].number);
        *opener = Opener { opens: opener.opens + 1, round, epoch: None, ..*opener };
        self.used = now;
        Begun { rank, ordinal: opener.opens, round }
    }

    /// Notes the `epoch` of the handle that this open has given, if it has.
    pub(super) fn end_open(
        &mut self,
        Begun { rank, ordinal, round }: Begun,
        epoch: Option<Stamp>,
        now: Second,
    ) {
        (self.openers[rank].epoch, self.used) = (epoch, now);
        match (epoch, self.all.iter_mut().find(|it| it.number == round)) {
            (Some(epoch), Some(round)) => round.add_handle(epoch, 1 << rank),
            (Some(_), None) => {}
            (None, _) => self.openers[rank].failures ^= hash(ordinal),
        }
    }

    /// Gives `reader` as many of the first `blocks` as it may have, from position `from` on.
    pub(super) fn give(&mut self, reader: Reader, from: u32, blocks: &[Block], now: Second) -> Hold {
        let own = self.place_of(reader);
        // Only a handle tells for certain which round a turn is of.
        let possible = if reader.epoch.is_some() { own..own + 1 } else { 0..self.all.len() };
        let pool = (reader.epoch.is_none() || self.all[own].is_pooled).then_some(&self.pool);
        let binds = |&(place, round): &(usize, &Round)| place != own && round.binds_others();
        let others = Vec::from_iter(self.all.iter().enumerate().filter(binds).map(|(_, round)| round));
        let is_allowed = |&(position, &block): &(u32, &Block)| {
            let covers = |view: &Viewed| view.positions.contains(&position);
            let forbids = |round: &Round| {
                let stands = |given: Given| given.is_recent(now) || round.held().any(covers);
                round.rivals(position, block, !reader.is_by_keys).any(stands)
            };
            let objects = |other: &&Round| {
                other.rivals(position, block, false).next().is_some()
                    && other.held().any(|view| !view.is_settled && covers(view))
            };
            !self.all.range(possible.clone()).chain(pool).any(forbids) && !others.iter().any(objects)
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
            round.views.iter_mut().for_each(|view| view.is_settled |= is_confirmed);
            // A rank may yet resolve an earlier turn.
            if has_handle(round) {
                round.keep_before(at);
                if is_confirmed && !round.is_held() {
                    (round.listed, round.found, round.views, round.is_pooled) = Default::default();
                }
            }
        }
        if is_confirmed && self.openers.iter().all(|it| it.epoch == Some(epoch)) {
            self.openers.iter_mut().for_each(|it| (it.opens, it.failures) = (0, 0));
        }
    }

    /// Whether no rank has asked for too long to be still behind.
    pub(super) fn is_idle(&self, now: Second) -> bool {
        now >= self.used + LAG
    }

    /// How many blocks it remembers.
    pub(super) fn size(&self) -> usize {
        self.all.iter().chain([&self.pool]).map(Round::size).sum()
    }

    fn place_of(&mut self, Reader { rank, epoch, .. }: Reader) -> usize {
        // A turn that has fallen back has no handle, and is taken for the rank's latest.
        let is_own = |round: &Round| match epoch {
            Some(epoch) => round.handles.iter().any(|it| it.0 == epoch && it.1 >> rank & 1 == 1),
            None => round.number == self.openers[rank].round,
        };
        self.all.iter().rposition(is_own).unwrap_or_else(|| {
            let latest = self.all.len() - 1;
            if let Some(epoch) = epoch {
                self.all[latest].add_handle(epoch, u64::MAX);
                self.all[latest].is_pooled = true;
            }
            latest
        })
    }

    fn trim(&mut self, now: Second) {
        self.pool.found.retain(|_, given| given.is_recent(now));
        let filled = self.all.iter_mut().rev().filter(|round| round.size() > 0);
        filled
            .skip(MAX_FILLED)
            .filter(|round| !round.is_held())
            .for_each(|round| self.pool.absorb(round, now));
        let surplus = self.all.len().saturating_sub(MAX_HANDLES);
        if let Some(first) = self.all.range(..surplus).position(|round| !round.binds_others()) {
            self.pool.absorb(&mut self.all[first], now);
            self.all.remove(first);
        }
    }
}

impl Given {
    fn is_recent(self, now: Second) -> bool {
        now < self.at + LAG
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

    /// Takes over what `other` has lately given. Where the two differ, all versions are missed.
    fn absorb(&mut self, other: &mut Self, now: Second) {
        let mut add = |position: u32, new: Given| {
            let known = self.found.entry((position, new.key)).or_insert(new);
            let version = if known.version == new.version { new.version } else { SEVERAL };
            *known = Given { version, at: known.at.max(new.at), ..new };
        };
        let listed = (0..).zip(take(&mut other.listed)).filter_map(|(position, it)| Some((position, it?)));
        let found = take(&mut other.found).into_iter().map(|((position, _), it)| (position, it));
        listed.chain(found).filter(|(_, it)| it.is_recent(now)).for_each(|(position, it)| add(position, it));
        (other.views, other.is_pooled) = (Vec::new(), true);
    }

    fn is_held(&self) -> bool {
        self.held().next().is_some()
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
