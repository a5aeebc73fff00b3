//! A model of one key, whose versions come and go while ranks search for it in a seeded order.

use std::collections::BTreeMap;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tensorkeel_core::Namespace;

use super::*;

const KEY: Subject = 7;

struct Model {
    seed: u64,
    rng: SmallRng,
    bindings: Bindings,
    stored: Vec<Version>,
    /// How many searches each rank has made.
    searches: Vec<usize>,
    views: Vec<Version>,
    last_given: Option<(Version, Second)>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (searches, (bindings, stored, views)) = (vec![0; rng.random_range(2..5)], Default::default());
        Self { seed, rng, bindings, stored, searches, views, last_given: None }
    }

    fn store(&mut self) -> Version {
        let bytes = self.rng.random::<u64>().to_le_bytes();
        *self.stored.push_mut(Version::of(&Namespace::new("model").unwrap(), b"key", &bytes))
    }

    /// Stores, evicts, replaces or releases something, or does nothing.
    fn disturb(&mut self) {
        match self.rng.random_range(0..10) {
            0 => _ = self.store(),
            1 => self.stored.retain(|_| self.rng.random()),
            2 => self.stored = vec![self.store()],
            3..8 => self.release(0.8),
            _ => {}
        }
    }

    fn release(&mut self, share: f64) {
        self.views.extract_if(.., |_| self.rng.random_bool(share)).for_each(|_| self.bindings.release(KEY));
    }

    fn some_ranks(&mut self) -> u64 {
        match self.rng.random_bool(0.7) {
            true => 1 << self.rng.random_range(0..self.searches.len()),
            false => self.rng.random_range(1..1 << self.searches.len()),
        }
    }

    /// One search, as the node makes it. It checks the first half of the invariant.
    fn search(&mut self, bits: u64) -> Option<Version> {
        let (readers, now) = (Readers { bits, ranks: self.searches.len() }, self.bindings.now);
        readers.each().for_each(|rank| self.searches[rank] += 1);
        let bound = self.bindings.version(KEY).filter(|it| self.stored.contains(it));
        // A stream's later batches come with any version.
        let found =
            bound.filter(|_| self.rng.random_bool(0.9)).or(self.stored.choose(&mut self.rng).copied());
        let Some(version) = found.filter(|it| self.bindings.give(readers, KEY, *it, bound.is_none())) else {
            self.bindings.miss(readers, KEY);
            return None;
        };
        assert!(self.views.iter().all(|held| *held == version), "seed {}", self.seed);
        if let Some((last, at)) = self.last_given.replace((version, now)) {
            assert!(last == version || !self.stored.contains(&last) || now >= at + LAG, "seed {}", self.seed);
        }
        Some(*self.views.push_mut(version))
    }

    /// Whether all ranks find a version, one after the other.
    fn all_find(&mut self) -> bool {
        let mut ranks = Vec::from_iter(0..self.searches.len());
        ranks.shuffle(&mut self.rng);
        ranks.iter().filter_map(|rank| self.search(1 << rank)).count() == ranks.len()
    }

    /// Any searches and saves. At the end no view is held, and only a new version is stored.
    fn after_chaos(seed: u64) -> Self {
        let mut model = Self::new(seed);
        for _ in 0..60 {
            model.disturb();
            if model.rng.random_bool(0.1) {
                let version = model.store();
                model.bindings.save(KEY, version);
            }
            model.bindings.advance(model.bindings.now + model.rng.random_range(0..3));
            let ranks = model.some_ranks();
            model.search(ranks);
        }
        model.release(1.0);
        model.stored = vec![model.store()];
        model
    }
}

#[test]
fn ranks_that_make_the_same_searches_get_one_version_in_each() {
    let mut changes = 0;
    for seed in 0..3000 {
        let (mut model, mut answers) = (Model::new(seed), BTreeMap::new());
        for _ in 0..80 {
            model.disturb();
            // A save waits for all ranks, but another request may be between two ranks' searches then.
            let lag = model.searches.iter().max().unwrap() - model.searches.iter().min().unwrap();
            if lag <= 1 && model.rng.random_bool(0.2) {
                let version = model.store();
                model.bindings.save(KEY, version);
            }
            let bits = model.some_ranks();
            let Some(version) = model.search(bits) else { continue };
            for rank in (Readers { bits, ranks: model.searches.len() }).each() {
                assert_eq!(*answers.entry(model.searches[rank]).or_insert(version), version, "seed {seed}");
            }
        }
        changes += answers.values().zip(answers.values().skip(1)).filter(|(one, next)| one != next).count();
    }
    assert!(changes > 10_000, "the version changed only {changes} times");
}

#[test]
fn misses_end_with_time_however_often_ranks_ask() {
    for seed in 0..3000 {
        let mut model = Model::after_chaos(seed);
        for _ in 0..LAG {
            let ranks = model.some_ranks();
            model.search(ranks);
            model.bindings.advance(model.bindings.now + 1);
        }
        assert!(model.all_find(), "seed {seed}");
    }
}

#[test]
fn misses_end_at_once_when_ranks_have_asked_equally_often() {
    for seed in 0..3000 {
        let mut model = Model::after_chaos(seed);
        let most = *model.searches.iter().max().unwrap();
        while let Some(rank) = model.searches.iter().position(|searches| *searches < most) {
            model.search(1 << rank);
        }
        assert!(model.all_find(), "seed {seed}");
    }
}

#[test]
fn misses_end_two_rounds_after_a_save() {
    for seed in 0..3000 {
        let mut model = Model::after_chaos(seed);
        model.bindings.save(KEY, model.stored[0]);
        let rounds = [(); 5].map(|()| model.all_find());
        assert_eq!(rounds[2..], [true; 3], "seed {seed}");
    }
}
