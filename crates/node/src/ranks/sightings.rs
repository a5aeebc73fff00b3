//! Remembers which version of each key an engine's ranks have lately found, so that a later rank is given no other.
//!
//! A key has several versions if several hosts have computed it. Which one a search finds depends on what is local, and
//! the first rank's search changes that. Nothing here pins a block or answers a search.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use tensorkeel_core::engine::Part;
use tensorkeel_core::{KeyHash, Namespace, Version};
use tokio::time::Instant;

use super::MAX_LAG;

/// The most keys of one generation. Its table then takes about 40 MB.
const MAX_KEYS: usize = 300_000;

/// In two generations, so that forgetting costs nothing for each key.
#[derive(Default)]
pub(super) struct Sightings {
    young: HashMap<(u64, KeyHash), Sighting>,
    old: HashMap<(u64, KeyHash), Sighting>,
    young_since: Option<Instant>,
}

/// The ranks that are given one answer.
#[derive(Clone, Copy)]
pub(super) struct Readers {
    /// Stands for their namespace and their engine.
    scope: u64,
    /// A bit for each of them,
    ranks: u64,
    /// and for each rank of their engine.
    all: u64,
}

#[derive(Clone, Copy)]
struct Sighting {
    version: Version,
    leads: Leads,
    /// How many of the foremost rank's last answers had this version.
    answers: u8,
}

/// How many more answers each rank has had than the slowest, up to 15. Word `n` has bit `n` of every rank's number.
#[derive(Clone, Copy, Default)]
struct Leads([u64; 4]);

impl Leads {
    fn count(&mut self, readers: Readers) {
        let mut carry = readers.ranks & !self.0.iter().fold(u64::MAX, |full, word| full & word);
        for word in &mut self.0 {
            (*word, carry) = (*word ^ carry, *word & carry);
        }
        if self.ahead() == readers.all {
            let mut borrow = readers.all;
            for word in &mut self.0 {
                (*word, borrow) = (*word ^ borrow, !*word & borrow);
            }
        }
    }

    /// A bit for each rank that has a lead.
    fn ahead(self) -> u64 {
        self.0.iter().fold(0, |ahead, word| ahead | word)
    }

    /// How many answers the slowest of `readers` is behind the foremost rank.
    fn lag(self, readers: Readers) -> u8 {
        let most = |mut ranks: u64, words: [u64; 4]| {
            words.iter().rfold(0, |number, word| {
                let is_set = ranks & word != 0;
                ranks = if is_set { ranks & word } else { ranks };
                2 * number + u8::from(is_set)
            })
        };
        let least = 15 - most(readers.ranks, self.0.map(|word| !word));
        most(readers.all, self.0) - least
    }
}

impl Sightings {
    /// The version that the engine has last found.
    pub(super) fn version(&mut self, readers: Readers) -> impl Fn(KeyHash) -> Option<Version> {
        self.age();
        let this = &*self;
        move |key| this.get(readers, key).map(|it| it.version)
    }

    /// Notes that `readers` are answered with `blocks`. Gives the place of the first that they must miss, if any.
    ///
    /// They must if ranks that are ahead have another version. A rank that asks again is given the new one.
    pub(super) fn note(&mut self, readers: Readers, blocks: &[(KeyHash, Version)]) -> Option<usize> {
        self.age();
        let mut end = None;
        for (place, &(key, version)) in blocks.iter().enumerate() {
            let mut sighting = match self.get(readers, key) {
                Some(known) if known.version == version && known.leads.lag(readers) <= known.answers => known,
                Some(known) if known.leads.lag(readers) > 0 => {
                    end.get_or_insert(place);
                    known
                }
                _ if end.is_some() => continue,
                Some(known) => Sighting { version, answers: 0, ..known },
                None => Sighting { version, leads: Leads::default(), answers: 0 },
            };
            if readers.each().any(|reader| sighting.leads.lag(reader) == 0) {
                sighting.answers = sighting.answers.saturating_add(1);
            }
            sighting.leads.count(readers);
            self.young.insert((readers.scope, key), sighting);
        }
        end
    }

    /// Whether `readers` are still to find what another rank has found for `key`.
    pub(super) fn are_behind(&self, readers: Readers, key: KeyHash) -> bool {
        self.get(readers, key).is_some_and(|it| it.leads.lag(readers) > 0)
    }

    /// For keys that the engine has stored anew. Those stay that some rank is still to find.
    pub(super) fn forget(&mut self, readers: Readers, keys: impl Iterator<Item = KeyHash>) {
        for key in keys {
            if self.get(readers, key).is_some_and(|it| it.leads.ahead() == 0) {
                self.young.remove(&(readers.scope, key));
                self.old.remove(&(readers.scope, key));
            }
        }
    }

    fn get(&self, readers: Readers, key: KeyHash) -> Option<Sighting> {
        self.young.get(&(readers.scope, key)).or_else(|| self.old.get(&(readers.scope, key))).copied()
    }

    fn age(&mut self) {
        let age = self.young_since.get_or_insert_with(Instant::now).elapsed();
        if age >= MAX_LAG || self.young.len() >= MAX_KEYS {
            let young = std::mem::take(&mut self.young);
            self.old = if age < 2 * MAX_LAG { young } else { HashMap::default() };
            self.young_since = Some(Instant::now());
        }
    }
}

impl Readers {
    /// The rank with `part` alone.
    pub(super) fn new(namespace: &Namespace, part: Part) -> Self {
        let scope = FixedState::default().hash_one((namespace, part.group()));
        Self { scope, ranks: 1 << part.rank(), all: u64::MAX >> (64 - part.ranks()) }
    }

    pub(super) fn and(self, rank: usize) -> Self {
        Self { ranks: self.ranks | 1 << rank, ..self }
    }

    fn each(self) -> impl Iterator<Item = Self> {
        let bits = (self.ranks.trailing_zeros()..=self.ranks.ilog2()).map(|rank| 1_u64 << rank);
        bits.filter(move |bit| self.ranks & bit != 0).map(move |ranks| Self { ranks, ..self })
    }

    pub(super) fn are_all(self) -> bool {
        self.ranks == self.all
    }
}
