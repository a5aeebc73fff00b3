//! Seeded runs in which chunks hop between shards during censuses, claims are lost, and shards fail beside full drives.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 300;
const STEPS: usize = 400;
/// In fragments.
const CAPACITY: usize = 12;
/// A shard that is down for longer is dead. A holder waits for 30 s.
const MAX_OUTAGE: Duration = Duration::from_secs(20);

/// What a run has reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reached {
    UntoldHopDuringCensus,
    CensusOfDeposedOwner,
    EvictionBesideDeadShard,
    ErasureBesideDeadShard,
}

struct Run {
    world: World,
    rng: SmallRng,
    round: Option<Round>,
    /// How many have begun.
    censuses: u32,
    counter: u32,
    /// For each fragment on the drives, the witness in its label.
    labels: BTreeMap<u32, u64>,
    /// The censuses during which each chunk has hopped without a claim.
    untold_hops: BTreeSet<(u32, u32)>,
    /// The records of which the holder has had no mark in this life.
    unmarked: BTreeSet<u64>,
    /// Since when some shard has been down, and during which census the last long outage ended.
    outage: (Option<Time>, Option<u32>),
    reached: BTreeSet<Reached>,
}

impl Run {
    fn of(seed: u64) -> Result<BTreeSet<Reached>, String> {
        let (labels, untold_hops, unmarked, outage, reached) = Default::default();
        let (world, rng) = (World::new(), SmallRng::seed_from_u64(seed));
        let mut run = Self {
            world,
            rng,
            round: None,
            censuses: 0,
            counter: 0,
            labels,
            untold_hops,
            unmarked,
            outage,
            reached,
        };
        (0..STEPS)
            .try_for_each(|_| run.step())
            .and_then(|()| run.heal())
            .map_err(|it| format!("seed {seed}: {it}"))?;
        Ok(run.reached)
    }

    fn step(&mut self) -> Result<(), String> {
        let any = self.world.records.keys().copied().choose(&mut self.rng);
        self.world.now = self.world.now + Duration::from_millis(self.rng.random_range(1..500));
        match (self.rng.random_range(0..100), any) {
            (0..8, _) => return self.append(any),
            (8..28, Some(parent)) => self.hop(parent),
            (28..31, Some(record)) => self.world.free(record),
            (31..33, Some(record)) => {
                self.world.pin(record, self.world.records.values().all(|it| !it.is_pinned));
                self.world.claim(record);
            }
            (33..37, _) => self.change_health(),
            (37, _) if self.rng.random_ratio(1, 4) => {
                self.world.restart(&Vec::from_iter(self.labels.clone()));
                (self.round, self.unmarked) = (None, self.world.records.keys().copied().collect());
            }
            _ => return self.advance_round(),
        }
        Ok(())
    }

    fn fresh(&mut self) -> u32 {
        self.counter += 1;
        self.counter
    }

    fn fresh_record(&mut self) -> u64 {
        let record = u64::from(self.fresh()) * SHARDS + self.rng.random_range(0..SHARDS);
        self.unmarked.insert(record);
        record
    }

    fn append(&mut self, record: Option<u64>) -> Result<(), String> {
        let record = record.filter(|_| self.rng.random()).unwrap_or_else(|| self.fresh_record());
        if self.labels.len() >= CAPACITY {
            let (holder, now) = (&self.world.holder, self.world.now);
            let is_shown = |number: u32| !holder.holdings(&[chunk(number)]).fragments.is_empty();
            let is_victim = |it: &u32| is_shown(*it) && !holder.passed_on(now, chunk(*it), key(0)).is_pinned;
            let has_victim = !holder.awaits_pins() && self.labels.keys().any(is_victim);
            if self.world.evict(1, None).0 == 0 {
                return if has_victim { Err("full drives took no write".into()) } else { Ok(()) };
            }
            self.reached.extend(self.is_dead().then_some(Reached::EvictionBesideDeadShard));
            for number in self.released() {
                // A restart forgets the claim of a pin, and the record's shard may be down.
                let is_known = |record: &u64| !self.unmarked.contains(record);
                if self.listers(number).any(|it| self.world.records[&it].is_pinned && is_known(&it)) {
                    return Err(format!("chunk {number} was evicted although it is pinned"));
                }
            }
        }
        let number = self.fresh();
        self.labels.insert(number, record);
        self.unmarked.insert(record);
        self.world.append(record, [number]);
        Ok(())
    }

    /// A fork, whose parent is mostly freed at once.
    fn hop(&mut self, parent: u64) {
        let (child, len) = (self.fresh_record(), self.world.records[&parent].chunks.len());
        self.world.fork(parent, child, if self.rng.random_ratio(1, 4) { len.div_ceil(2) } else { len });
        if self.rng.random() {
            self.world.claim(child);
        } else if self.round.as_ref().is_some_and(Round::is_census) {
            self.untold_hops.extend(self.world.records[&child].chunks.iter().map(|it| (*it, self.censuses)));
            self.reached.insert(Reached::UntoldHopDuringCensus);
        }
        if self.rng.random_ratio(7, 8) {
            self.world.free(parent);
        }
    }

    fn change_health(&mut self) {
        if self.outage.0.is_some() {
            self.outage = (None, if self.is_dead() { Some(self.censuses) } else { self.outage.1 });
            self.world.health.fill(Health::Up);
        } else {
            let health = [Health::Silent, Health::Deposed(self.world.records.clone())];
            self.world.health[self.rng.random_range(0..SHARDS) as usize] =
                health.choose(&mut self.rng).unwrap().clone();
            self.outage.0 = Some(self.world.now);
            self.world.wait(if self.rng.random_ratio(1, 8) { 30 } else { 0 });
        }
    }

    fn is_dead(&self) -> bool {
        self.outage.0.is_some_and(|since| self.world.now.since(since) > MAX_OUTAGE)
    }

    /// Begins a round, asks one owner, or ends the round.
    fn advance_round(&mut self) -> Result<(), String> {
        let Some(mut round) = self.round.take() else {
            let round = self.round.insert(self.world.begin());
            self.censuses += u32::from(round.is_census());
            return Ok(());
        };
        if let Some(shard) = round.owners().choose(&mut self.rng).map(|owner| owner.key.0) {
            self.world.ask(&mut round, shard);
            match self.world.health[shard as usize] {
                Health::Up => self.unmarked.retain(|record| record % SHARDS != shard),
                Health::Deposed(_) if round.is_census() => {
                    _ = self.reached.insert(Reached::CensusOfDeposedOwner)
                }
                _ => {}
            }
            self.round = Some(round);
            return Ok(());
        }
        while round.sweep(self.world.now, &mut self.world.holder) {}
        for number in self.released() {
            self.reached.extend(self.is_dead().then_some(Reached::ErasureBesideDeadShard));
            let hops = self.untold_hops.range((number, 0)..=(number, u32::MAX)).count();
            let has_died = self.is_dead() || self.outage.1.is_some_and(|it| it + 2 >= self.censuses);
            // These are the two ways to lose a fragment that the design accepts.
            let is_excused =
                hops >= 2 || has_died && self.listers(number).all(|it| self.unmarked.contains(&it));
            if self.listers(number).next().is_some() && !is_excused {
                return Err(format!("chunk {number} was erased although it is listed"));
            }
        }
        Ok(())
    }

    fn heal(&mut self) -> Result<(), String> {
        self.world.health.fill(Health::Up);
        (0..4 * (SHARDS + 2)).try_for_each(|_| {
            self.world.wait(1);
            self.advance_round()
        })?;
        let is_shown = |number: u32| !self.world.holder.holdings(&[chunk(number)]).fragments.is_empty();
        match self.labels.keys().find(|it| !is_shown(**it) || self.listers(**it).next().is_none()) {
            Some(number) => Err(format!("chunk {number} has stayed although it is freed, or does not count")),
            None if self.world.holder.has_doubts() => Err("censuses go on".into()),
            None => Ok(()),
        }
    }

    fn released(&mut self) -> Vec<u32> {
        let released = self.world.holder.take_released();
        let is_released = |number: &u32, _: &mut _| released.iter().any(|id| id.chunk == chunk(*number));
        self.labels.extract_if(.., is_released).map(|(number, _)| number).collect()
    }

    fn listers(&self, number: u32) -> impl Iterator<Item = u64> {
        self.world
            .records
            .iter()
            .filter(move |(_, it)| it.chunks.contains(&number))
            .map(|(record, _)| *record)
    }
}

fn campaign() -> Result<BTreeSet<Reached>, String> {
    (0..SEEDS).try_fold(BTreeSet::new(), |reached, seed| Ok(&reached | &Run::of(seed)?))
}

#[test]
fn nothing_listed_is_erased_and_nothing_freed_stays() {
    assert_eq!(campaign().map(|reached| reached.len()), Ok(4));
}

#[cfg(feature = "safeguard-switches")]
#[test]
fn each_rule_is_needed() {
    use crate::Safeguard::*;
    for rule in [SweepsEraseUnlisted, SecondCensus, CensusIsConfirmed, ClaimsAwaitTheirShard, CountListers] {
        assert!(rule.turned_off(campaign).is_err(), "{rule:?}");
    }
}
