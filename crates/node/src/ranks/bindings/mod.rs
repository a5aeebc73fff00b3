//! Decides which version of a block a rank may be given.
//!
//! A key has several versions if several hosts have computed it, or if it was stored anew. The rule:
//!
//! **What one rank is given, the others are owed. A rank that is owed a version gets that, or a miss.**
//!
//! The debt is paid when the rank is given that version in the same [`Call`]. It lapses when the rank is past that call
//! and those that got the version have asked again, or [`MAX_LAG`] after the gift once its view is released.
//! So nothing that a rank does alone ends it.
//!
//! A key is also *bound* to the version that was last given: always while a view of it is held, and for [`MAX_LAG`]
//! if it can still be had. Nothing here keeps bytes alive, since a free must hide them at once.

use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use tensorkeel_core::Version;

use super::MAX_LAG;
use super::calls::{Call, Calls, Tally, Topic};

/// Beyond so many blocks, further ones are missed.
const MAX_BINDINGS: usize = 900_000;
/// A block's debts beyond so many are merged, and lapse only with time.
const MAX_DEBTS: usize = 16;
/// One more, since times are rounded down.
pub(super) const LAG: Second = MAX_LAG.as_secs() as Second + 1;

/// Stands for an engine, and for a key or a place in a session.
pub(super) type Subject = u64;
/// A time, from any fixed start.
pub(super) type Second = u32;

#[derive(Default)]
pub(super) struct Bindings {
    all: HashMap<Subject, Binding>,
    calls: Calls,
    now: Second,
    swept: Second,
}

#[derive(Default)]
struct Binding {
    version: Option<Version>,
    /// How many answers with it are still pinned.
    views: u32,
    given: Second,
    debts: Vec<Debt>,
}

/// A version that calls about one topic have given to some ranks, and not alike to all.
struct Debt {
    version: Version,
    /// `None` if it is merged from several topics.
    tally: Option<Rc<Tally>>,
    /// The number of the last call in which each rank was given it, or 0.
    last: SmallVec<[u64; 4]>,
    given: Second,
    /// The view in which it was last given.
    view: Weak<()>,
    /// All ranks have stored another version since, so it holds only calls about the same topic.
    is_outdated: bool,
}

impl Bindings {
    /// Call it before the others.
    pub(super) fn advance(&mut self, now: Second) {
        self.now = now;
        if now >= self.swept + if self.all.len() < MAX_BINDINGS { LAG } else { 1 } {
            self.swept = now;
            self.all.retain(|_, it| !it.aged(now).is_empty());
            self.all.shrink_to(2 * self.all.len());
            self.calls.sweep(now);
        }
    }

    /// See [`Calls::begin`].
    pub(super) fn begin(&mut self, topic: Topic, callers: (u64, usize)) -> Call {
        self.calls.begin(topic, callers, self.now)
    }

    /// See [`Calls::go_on`].
    pub(super) fn go_on(&mut self, topic: Topic, callers: (u64, usize)) -> Call {
        self.calls.go_on(topic, callers, self.now)
    }

    /// See [`Calls::forget`].
    pub(super) fn forget(&mut self, topic: Topic) {
        self.calls.forget(topic);
    }

    /// The version that is bound.
    pub(super) fn version(&mut self, subject: Subject) -> Option<Version> {
        self.get(subject)?.version
    }

    /// Whether `call` may be given `version`, or with `None` one that is new.
    ///
    /// `is_gone` says that the bound versions of this search could not all be had.
    pub(super) fn allows(
        &mut self,
        call: &Call,
        subject: Subject,
        version: Option<Version>,
        is_gone: bool,
    ) -> bool {
        let has_room = self.all.len() < MAX_BINDINGS;
        self.get(subject).map_or(has_room, |it| {
            (it.version.is_none() || it.version == version || is_gone && it.views == 0)
                && !it.debts.iter().any(|debt| Some(debt.version) != version && debt.is_owed_to(call))
        })
    }

    /// Notes that `call` is given a version that it is [allowed](Self::allows), in `view`.
    pub(super) fn give(&mut self, call: &Call, subject: Subject, version: Version, view: &Rc<()>) {
        let mut binding = match self.all.entry(subject) {
            Entry::Occupied(known) => known,
            Entry::Vacant(place) => place.insert_entry(Binding::default()),
        };
        binding.get_mut().give(call, version, view, self.now);
        if binding.get().is_empty() {
            binding.remove();
        }
    }

    /// Binds a version that is [allowed](Self::allows), firmly until [`Self::release`].
    pub(super) fn bind(&mut self, subject: Subject, version: Version) {
        let binding = self.all.entry(subject).or_default();
        assert!(
            binding.views == 0 || binding.version == Some(version),
            "an engine's views of a key have one version"
        );
        (binding.version, binding.views, binding.given) = (Some(version), binding.views + 1, self.now);
    }

    /// Ends one [`Self::bind`].
    pub(super) fn release(&mut self, subject: Subject) {
        self.all.get_mut(&subject).expect("a view keeps its bindings").views -= 1;
    }

    /// Notes that all ranks are storing this version together.
    pub(super) fn save(&mut self, subject: Subject, version: Version) {
        let debts = self.get(subject).into_iter().flat_map(|it| &mut it.debts);
        for debt in debts.filter(|it| it.version != version) {
            debt.is_outdated = true;
            debt.tally.iter().for_each(|tally| tally.close_up());
        }
    }

    fn get(&mut self, subject: Subject) -> Option<&mut Binding> {
        Some(self.all.get_mut(&subject)?.aged(self.now))
    }
}

impl Binding {
    fn aged(&mut self, now: Second) -> &mut Self {
        if now >= self.given + LAG && self.views == 0 {
            self.version = None;
        }
        self.debts.retain(|debt| now < debt.given + LAG || debt.view.strong_count() > 0);
        self
    }

    fn is_empty(&self) -> bool {
        self.version.is_none() && self.debts.is_empty()
    }

    fn give(&mut self, call: &Call, version: Version, view: &Rc<()>, now: Second) {
        let find = |id| {
            self.debts.iter().position(|it| it.version == version && it.tally.as_ref().map(|it| it.id) == id)
        };
        let is_full = self.debts.len() >= MAX_DEBTS;
        let known = find(Some(call.tally.id)).or_else(|| find(None).filter(|_| is_full));
        let place = known.unwrap_or_else(|| {
            let (tally, last) =
                ((!is_full).then(|| call.tally.clone()), smallvec![0; call.tally.counts.len()]);
            self.debts.reserve_exact(1);
            self.debts.push(Debt { version, tally, last, given: now, view: Weak::new(), is_outdated: false });
            self.debts.len() - 1
        });
        let debt = &mut self.debts[place];
        (debt.given, debt.view, debt.is_outdated) = (now, Rc::downgrade(view), false);
        call.numbers.iter().for_each(|&(rank, number)| debt.last[rank] = debt.last[rank].max(number));
        if debt.is_paid() {
            self.debts.swap_remove(place);
            self.debts.shrink_to_fit();
        }
    }
}

impl Debt {
    fn is_owed_to(&self, call: &Call) -> bool {
        call.numbers.iter().any(|&(rank, number)| {
            let mut others = self.last.iter().enumerate().filter(|&(other, last)| other != rank && *last > 0);
            let Some(tally) = &self.tally else { return others.next().is_some() };
            let number = match tally.id == call.tally.id {
                true => number,
                false if self.is_outdated => return false,
                false => tally.counts[rank].get() + 1,
            };
            others.any(|(other, &last)| last >= number || last >= tally.counts[other].get())
        })
    }

    /// A rank that has asked again since may have been alone the first time, and be making this call only now.
    fn is_paid(&self) -> bool {
        let number = self.last[0];
        self.tally.as_ref().is_some_and(|tally| {
            self.last.iter().zip(&tally.counts).all(|(last, count)| *last == number && count.get() <= number)
                && tally.has_finished_before(number)
        })
    }
}

#[cfg(test)]
mod tests;
