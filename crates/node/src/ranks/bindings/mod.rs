//! Binds each key, for one engine, to the version that any of its ranks was given. Every rank gets that, or a miss.
//!
//! A key has several versions if several hosts have computed it, or if it was stored anew. The invariant:
//!
//! 1. A binding stands while any rank holds a view of it, and for [`MAX_LAG`] after it was last given unless its
//!    prefix can no longer be had. Neither depends on which searches belong together.
//! 2. One that is gone and released yields only to a rank that owes it no search. So ranks that make the same searches
//!    in the same order never get two versions in one of them, however they lag.
//! 3. A turn's searches neither count nor owe, since ranks that make the same turn may make different ones.
//!    Its [rounds](super::rounds) keep it to one version.
//!
//! Misses end once the ranks have asked equally often, once they search again after storing the key together, and
//! at the latest [`MAX_LAG`] after the last view. Nothing here keeps bytes alive, since a free must hide them at once.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use tensorkeel_core::Version;

use super::MAX_LAG;

/// Beyond so many keys, which take about 140 MB, further ones are missed. Half may be keys that nobody has found.
const MAX_BINDINGS: usize = 900_000;
/// One more, since times are rounded down.
pub(super) const LAG: Second = MAX_LAG.as_secs() as Second + 1;

/// Stands for an engine, a namespace and a key.
pub(super) type Subject = u64;
/// A time, from any fixed start.
pub(super) type Second = u32;

#[derive(Default)]
pub(super) struct Bindings {
    all: HashMap<Subject, Binding>,
    now: Second,
    swept: Second,
}

/// The ranks that are given one answer.
#[derive(Clone, Copy)]
pub(super) struct Readers {
    /// A bit for each of them whose search counts.
    pub(super) bits: u64,
    /// How many their engine has.
    pub(super) ranks: usize,
}

struct Binding {
    version: Option<Version>,
    /// How many answers with it are still pinned.
    views: u32,
    debts: SmallVec<[Debt; 8]>,
    asked: Second,
    given: Second,
    /// When the version before this one was last given.
    former_given: Second,
    saved: Option<Box<Saved>>,
}

/// Numbers of one rank's coming searches.
#[derive(Clone, Copy, Default)]
struct Debt {
    /// Those that the foremost rank has made, whatever it has found.
    behind: u16,
    /// Those whose answers may be combined with the bound version,
    to_bound: u16,
    /// and with a former one.
    to_former: u16,
}

/// What all ranks have stored together. It clears the debts that searches of a single rank have left.
struct Saved {
    version: Version,
    /// A bit for each rank that has missed the key since,
    missed: u64,
    /// and for each of those after which the foremost has searched again.
    cleared: u64,
}

impl Bindings {
    /// Call it before the others.
    pub(super) fn advance(&mut self, now: Second) {
        self.now = now;
        if now >= self.swept + if self.all.len() < MAX_BINDINGS { LAG } else { 1 } {
            self.swept = now;
            self.all.retain(|_, it| it.views > 0 || now < it.asked.max(it.given) + LAG);
            self.all.shrink_to(2 * self.all.len());
        }
    }

    /// The version that is bound.
    pub(super) fn version(&mut self, subject: Subject) -> Option<Version> {
        self.get(subject)?.version
    }

    /// Whether the binding may yield to these `readers` if its version is gone.
    pub(super) fn is_loose(&mut self, readers: Readers, subject: Subject) -> bool {
        self.get(subject)
            .is_none_or(|it| it.yields(readers.but(it.saved.as_ref().map_or(0, |it| it.cleared))))
    }

    /// Gives `readers` this version until [`Self::release`], if they may have it. Otherwise nothing changes.
    ///
    /// `is_gone` says that the bound versions of this search could not all be had.
    pub(super) fn give(
        &mut self,
        readers: Readers,
        subject: Subject,
        version: Version,
        is_gone: bool,
    ) -> bool {
        let now = self.now;
        let Some(binding) = self.get_or_add(readers, subject, MAX_BINDINGS) else { return false };
        let is_allowed = binding.allows(readers, version, is_gone);
        if is_allowed {
            binding.give(readers, version, now);
        }
        is_allowed
    }

    /// Notes that `readers` have asked, and were given nothing.
    pub(super) fn miss(&mut self, readers: Readers, subject: Subject) {
        let (now, room) = (self.now, if readers.are_all() { 0 } else { MAX_BINDINGS / 2 });
        if readers.bits != 0
            && let Some(binding) = self.get_or_add(readers, subject, room)
        {
            binding.saved.iter_mut().for_each(|saved| saved.missed |= readers.bits);
            binding.count(readers, now);
        }
    }

    /// Has `subject` count on from the searches for `model`, if it is new.
    pub(super) fn follow(&mut self, readers: Readers, subject: Subject, model: Subject) {
        if self.has(subject) {
            return;
        }
        let Some((debts, asked)) = self.get(model).map(|it| (it.debts.clone(), it.asked)) else { return };
        if let Some(binding) = self.get_or_add(readers, subject, MAX_BINDINGS) {
            (binding.debts, binding.asked) = (debts, asked);
        }
    }

    /// Whether it counts the searches for `subject`.
    pub(super) fn has(&self, subject: Subject) -> bool {
        self.all.contains_key(&subject)
    }

    /// Ends one [`Self::give`].
    pub(super) fn release(&mut self, subject: Subject) {
        self.all.get_mut(&subject).expect("a view keeps its bindings").views -= 1;
    }

    /// Notes that all ranks are storing this version together.
    pub(super) fn save(&mut self, subject: Subject, version: Version) {
        if let Some(binding) = self.get(subject)
            && binding.saved.as_ref().is_none_or(|saved| saved.version != version)
        {
            binding.saved = Some(Box::new(Saved { version, missed: 0, cleared: 0 }));
        }
    }

    fn get(&mut self, subject: Subject) -> Option<&mut Binding> {
        Some(self.all.get_mut(&subject)?.aged(self.now))
    }

    fn get_or_add(&mut self, readers: Readers, subject: Subject, room: usize) -> Option<&mut Binding> {
        let has_room = self.all.len() < room;
        match self.all.entry(subject) {
            Entry::Occupied(known) => Some(known.into_mut().aged(self.now)),
            Entry::Vacant(place) => has_room.then(|| place.insert(Binding::new(readers.ranks))),
        }
    }
}

impl Binding {
    fn new(ranks: usize) -> Self {
        let debts = smallvec![Debt::default(); ranks];
        Self { version: None, views: 0, debts, asked: 0, given: 0, former_given: 0, saved: None }
    }

    fn aged(&mut self, now: Second) -> &mut Self {
        let is_over = |since| now >= since + LAG;
        if is_over(self.given) && self.views == 0 {
            self.version = None;
        }
        for debt in &mut self.debts {
            debt.behind *= u16::from(!is_over(self.asked));
            debt.to_bound *= u16::from(!is_over(self.given));
            debt.to_former *= u16::from(!is_over(self.former_given));
        }
        self
    }

    fn allows(&self, readers: Readers, version: Version, is_gone: bool) -> bool {
        let saved = self.saved.as_ref().filter(|saved| saved.version == version);
        let debtors = readers.but(saved.map_or(0, |saved| saved.cleared));
        match self.version {
            Some(bound) if bound != version => is_gone && self.yields(debtors),
            _ => debtors.each().all(|rank| self.debts[rank].to_former == 0),
        }
    }

    fn yields(&self, debtors: Readers) -> bool {
        let mut debts = debtors.each().map(|rank| self.debts[rank]);
        self.views == 0 && debts.all(|debt| debt.to_bound == 0 && debt.to_former == 0)
    }

    fn give(&mut self, readers: Readers, version: Version, now: Second) {
        if self.version.replace(version).is_some_and(|former| former != version) {
            assert_eq!(self.views, 0, "an engine's views of a key have one version");
            self.former_given = self.given;
            for debt in &mut self.debts {
                debt.to_former = debt.to_former.max(std::mem::take(&mut debt.to_bound));
            }
        }
        self.saved.take_if(|saved| saved.version != version);
        (self.views, self.given) = (self.views + 1, now);
        if readers.bits == 0 || self.count(readers, now) {
            return;
        }
        let own = readers.each().map(|rank| self.debts[rank].behind).min().expect("somebody has asked");
        for (rank, debt) in self.debts.iter_mut().enumerate() {
            // A rank that seems to be ahead may only have searched alone, and be about to make this search.
            let least = u16::from(!readers.has(rank));
            debt.to_bound = debt.to_bound.max(debt.behind.saturating_sub(own)).max(least);
            debt.to_former *= least;
        }
    }

    /// Counts a search. Returns whether all ranks have now made equally many.
    fn count(&mut self, readers: Readers, now: Second) -> bool {
        self.asked = now;
        let is_foremost = readers.each().any(|rank| self.debts[rank].behind == 0);
        if let Some(saved) = self.saved.as_mut().filter(|_| is_foremost) {
            saved.cleared |= saved.missed;
        }
        for (rank, debt) in self.debts.iter_mut().enumerate() {
            debt.behind = debt.behind.saturating_add(is_foremost.into());
            for searches in [&mut debt.behind, &mut debt.to_bound, &mut debt.to_former] {
                *searches = searches.saturating_sub(readers.has(rank).into());
            }
        }
        let is_even = self.debts.iter().all(|debt| debt.behind == 0);
        if is_even {
            self.debts.fill(Debt::default());
        }
        is_even
    }
}

impl Readers {
    fn has(self, rank: usize) -> bool {
        self.bits >> rank & 1 == 1
    }

    fn but(self, bits: u64) -> Self {
        Self { bits: self.bits & !bits, ..self }
    }

    fn each(self) -> impl Iterator<Item = usize> {
        (0..self.ranks).filter(move |&rank| self.has(rank))
    }

    fn are_all(self) -> bool {
        self.bits.count_ones() as usize == self.ranks
    }
}

#[cfg(test)]
mod tests;
