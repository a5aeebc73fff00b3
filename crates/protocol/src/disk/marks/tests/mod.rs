//! Stories of one holder and a directory of a few shards, without drives or links.

mod campaign;
mod eviction;
mod full_size;

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{
    ChunkRef, ConfigId, Digest, Incarnation, KeyId, Namespace, NodeId, NodeKey, ShardConfig, ShardId, Stamp,
    Token,
};

use super::*;
use crate::Time;
use crate::directory::Topology;
use crate::disk::{Fragment, FragmentId, Holdings, stripe_of};
use crate::state::{Session, ShardTime};

const SHARDS: u64 = 4;
const BYTES: u64 = 10;

/// A record's number says its shard, as its remainder by [`SHARDS`].
type Records = BTreeMap<u64, Record>;

#[derive(Clone, Default)]
struct Record {
    chunks: Vec<u32>,
    is_pinned: bool,
    used: Time,
}

/// How the holder's questions to a shard end.
#[derive(Clone)]
enum Health {
    Up,
    Silent,
    /// They reach a deposed owner, which has these records.
    Deposed(Records),
}

struct World {
    now: Time,
    topology: Topology,
    records: Records,
    health: [Health; SHARDS as usize],
    holder: Inventory,
    eviction: Eviction,
    /// How many questions have been asked, and how many chunks their answers have named.
    traffic: (usize, usize),
}

fn config(shard: u64) -> ShardConfig {
    let (first, owner) = ((shard << 30) as u32, NodeId { key: NodeKey(shard), incarnation: Incarnation(1) });
    let token = Token { generation: 1, epoch: 1, config: ConfigId(shard) };
    let (shard, last) = (ShardId(Slot(first)), Slot(first + (u32::MAX >> 2)));
    ShardConfig { shard, last, token, owner, backups: Default::default() }
}

fn shard_time(time: Time) -> ShardTime {
    ShardTime::default() + time.0
}

fn namespace() -> Namespace {
    Namespace::new("model").unwrap()
}

fn key(record: u64) -> RecordKey {
    RecordKey((record % SHARDS) << 62 | record)
}

fn chunk(number: u32) -> ChunkId {
    ChunkId(Digest::of(&number.to_le_bytes()))
}

fn stored(number: u32) -> Stored {
    let (id, stripe) =
        (FragmentId { chunk: chunk(number), fragment: Fragment::FIRST }, stripe_of(NodeKey(0)));
    Stored { id, stripe, bytes: BYTES as u32, namespace: namespace(), position: number }
}

impl World {
    fn new() -> Self {
        let mut topology = Topology::default();
        (0..SHARDS).for_each(|shard| _ = topology.learn_config(&config(shard)));
        let (holder, health) =
            (Inventory::starting_at(Duration::from_secs(1000)), std::array::from_fn(|_| Health::Up));
        Self {
            now: Time::default(),
            topology,
            records: Records::new(),
            health,
            holder,
            eviction: Eviction::default(),
            traffic: (0, 0),
        }
    }

    fn wait(&mut self, seconds: u64) {
        self.now = self.now + Duration::from_secs(seconds);
    }

    /// Commits and writes them, and lets a second pass.
    fn append(&mut self, record: u64, chunks: impl IntoIterator<Item = u32>) {
        for number in chunks {
            self.records.entry(record).or_default().chunks.push(number);
            let is_pinned = self.records[&record].is_pinned;
            self.holder.add(self.now, &stored(number), Claim { is_pinned, ..Claim::of(key(record)) });
        }
        self.wait(1);
    }

    /// The holder is not told.
    fn fork(&mut self, parent: u64, child: u64, len: usize) {
        let chunks = self.records[&parent].chunks[..len].to_vec();
        self.records.insert(child, Record { chunks, ..Record::default() });
    }

    fn claim(&mut self, record: u64) {
        let Record { chunks, is_pinned, .. } = &self.records[&record];
        let chunks = Vec::from_iter(chunks.iter().copied().map(chunk));
        self.holder.claim(self.now, &chunks, Claim { is_pinned: *is_pinned, ..Claim::of(key(record)) });
    }

    fn pin(&mut self, record: u64, is_pinned: bool) {
        self.records.entry(record).or_default().is_pinned = is_pinned;
    }

    fn free(&mut self, record: u64) {
        self.records.remove(&record);
    }

    fn restart(&mut self, labels: &[(u32, u64)]) {
        self.holder = Inventory::starting_at(Duration::from_secs(1000));
        let found = |&(number, witness): &(u32, u64)| (stored(number), key(witness), Age(number.into()));
        self.holder.found(self.now, labels.iter().map(found));
        self.wait(1);
    }

    fn listings(&self, shard: u64) -> Option<Listings> {
        let (records, is_confirmed) = match &self.health[shard as usize] {
            Health::Up => (&self.records, true),
            Health::Silent => return None,
            Health::Deposed(records) => (records, false),
        };
        let mut listings = Listings::new(&config(shard), is_confirmed);
        for (&number, record) in records.iter().filter(|(number, _)| *number % SHARDS == shard) {
            let listed =
                |&it| ChunkRef { stripe: Some(stored(it).stripe), ..ChunkRef::bare(chunk(it), 1, 1) };
            let chunks = record.chunks.iter().map(listed).collect();
            let mut session = Session::new(Stamp::default(), config(shard).owner, chunks);
            session.retention = if record.is_pinned { Retention::Pinned } else { Retention::default() };
            session.used = shard_time(record.used);
            listings.add(&SessionId::chain(&namespace(), KeyId(key(number).0)), &session);
        }
        Some(listings)
    }

    fn begin(&self) -> Round {
        Round::begin(self.now, Duration::ZERO, &self.holder, &self.topology)
    }

    fn ask(&mut self, round: &mut Round, shard: u64) {
        self.ask_with(round, shard, self.listings(shard).as_ref());
    }

    fn ask_with(&mut self, round: &mut Round, shard: u64, listings: Option<&Listings>) {
        self.hear(round, shard, listings);
        while round.apply(self.now, &mut self.holder) {}
    }

    /// The answers are not applied.
    fn hear(&mut self, round: &mut Round, shard: u64, listings: Option<&Listings>) {
        while let Some(question) = round.question(self.now, config(shard).owner, &self.holder) {
            let reply =
                |listings: &Listings, ask| listings.reply(shard_time(self.now), &question.stripes, ask);
            let replies = listings.iter().flat_map(|it| question.asks.iter().map(|ask| reply(it, ask)));
            let replies = Vec::from_iter(replies);
            let changes = replies.iter().flatten().flat_map(|reply| &reply.changes);
            self.traffic.0 += 1;
            self.traffic.1 += changes.flat_map(|it| &it.marks).map(|mark| mark.chunks.len()).sum::<usize>();
            round.answered(self.now, config(shard).owner, &question, replies, &mut self.holder);
        }
    }

    fn end(&mut self, mut round: Round) {
        (0..SHARDS).for_each(|shard| self.ask(&mut round, shard));
        while round.sweep(self.now, &mut self.holder) {}
        self.wait(1);
    }

    /// Returns their traffic.
    fn rounds(&mut self, count: usize) -> (usize, usize) {
        self.traffic = (0, 0);
        (0..count).for_each(|_| self.end(self.begin()));
        self.traffic
    }

    /// Returns how much has gone, and in how many slices.
    fn evict(&mut self, bytes: u64, within: Option<&Namespace>) -> (u64, usize) {
        let mut for_quota = within.cloned().map(Eviction::within);
        let eviction = for_quota.as_mut().unwrap_or(&mut self.eviction);
        eviction.begin(bytes, &self.holder);
        let slices = (1..).find(|_| !eviction.slice(&mut self.holder)).unwrap();
        (eviction.released_bytes(), slices)
    }

    fn witnesses(&self) -> impl Iterator<Item = Witness> {
        let mut witnesses = Witnesses::default();
        while witnesses.gather(&self.holder) {}
        witnesses.in_order()
    }

    /// The chunks among the first ten that a reader is told of.
    fn shown(&self) -> Vec<u32> {
        let holdings = self.holder.holdings(&Vec::from_iter((0..10).map(chunk)));
        holdings.fragments.into_iter().map(|(index, _)| index).collect()
    }
}

#[test]
fn what_is_cut_off_or_freed_is_erased_by_the_second_census_and_leaves_nothing() {
    let mut world = World::new();
    world.append(0, 0..3);
    world.rounds(1);

    world.records.get_mut(&0).unwrap().chunks.truncate(1);
    world.rounds(2);
    assert_eq!(world.shown(), [0, 1, 2], "the first round was no census");
    world.rounds(1);
    assert_eq!(world.shown(), [0]);

    world.free(0);
    world.rounds(3);
    assert_eq!(world.holder.take_released().len(), 3);
    assert!(
        world.holder.mark_count() == 0 && !world.holder.has_doubts() && world.holder.stripes().count() == 0
    );
    assert_eq!(world.holder.bytes_in(&namespace()), 0);
}

#[test]
fn a_fork_of_which_the_holder_was_never_told_keeps_the_fragments_of_its_freed_parent() {
    let mut world = World::new();
    world.append(0, 0..2);
    world.rounds(1);

    world.fork(0, 1, 1);
    world.free(0);
    world.rounds(5);

    assert_eq!(world.shown(), [0]);
}

#[test]
fn a_fragment_that_comes_after_the_mark_of_a_fork_is_kept_for_that() {
    let mut world = World::new();
    world.append(0, [0]);
    world.records.entry(1).or_default().chunks.push(1);
    world.rounds(1);

    world.holder.add(world.now, &stored(1), Claim::of(key(2)));
    world.rounds(5);

    assert_eq!(world.shown(), [0, 1]);
}

#[test]
fn a_holder_without_doubts_asks_only_the_owners_of_its_marks_and_hears_only_of_changes() {
    let mut world = World::new();
    (0..3000).for_each(|record| world.append(record * SHARDS, (0..4).map(|it| 4 * record as u32 + it)));
    assert_eq!(world.rounds(1).1, 12_000);

    assert_eq!(world.rounds(1), (3, 0), "a question has about a thousand marks");

    world.append(0, [12_000]);
    assert_eq!(world.rounds(1), (3 + 1 + 3, 5));
    assert!(!world.holder.has_doubts() && world.holder.fragment_count() == 12_001);
}

#[test]
fn a_chunk_outlasts_a_census_during_which_it_changes_shards_and_any_number_if_its_claims_arrive() {
    for (hops, are_claimed) in [(1, false), (5, true)] {
        let mut world = World::new();
        world.append(0, [0]);
        world.rounds(1);
        world.fork(0, 1, 1);
        world.free(0);
        world.rounds(1);

        for parent in 1..=hops {
            let mut round = world.begin();
            world.ask(&mut round, (parent + 1) % SHARDS);
            world.fork(parent, parent + 1, 1);
            are_claimed.then(|| world.claim(parent + 1));
            world.free(parent);
            world.end(round);
        }

        world.rounds(3);
        assert_eq!(world.shown(), [0]);
    }
}

#[test]
fn a_deposed_owner_s_word_erases_nothing_that_was_written_since() {
    let mut world = World::new();
    world.health[0] = Health::Deposed(Records::new());
    world.append(0, [0]);

    world.rounds(100);

    assert_eq!(world.shown(), [0]);
}

#[test]
fn a_dead_shard_holds_up_erasure_only_for_a_while_and_keeps_the_forks_that_were_marked_or_claimed() {
    let mut world = World::new();
    world.append(0, 0..3);
    world.fork(0, 1, 1);
    world.rounds(1);
    world.records.entry(2).or_default().chunks.push(1);
    world.claim(2);
    (world.health[1], world.health[2]) = (Health::Silent, Health::Silent);

    world.free(0);
    world.rounds(20);
    assert_eq!(world.shown(), [0, 1, 2]);

    world.rounds(20);
    assert_eq!(world.shown(), [0, 1]);
}

#[test]
fn what_a_restart_finds_counts_once_it_is_marked_and_is_erased_only_once_every_shard_has_been_heard() {
    let mut world = World::new();
    world.records.extend(
        [(0, 0), (1, 1)].map(|(record, it)| (record, Record { chunks: vec![it], ..Record::default() })),
    );
    world.health[1] = Health::Silent;
    world.restart(&[(0, 0), (1, 4), (2, 4)]);
    assert_eq!(world.holder.holdings(&[chunk(0)]), Holdings { may_grow: true, ..Holdings::default() });

    world.rounds(100);
    assert!(world.shown() == [0] && world.holder.awaits_shards() && world.holder.fragment_count() == 3);

    world.health[1] = Health::Up;
    world.rounds(2);
    assert!(world.shown() == [0, 1] && !world.holder.awaits_shards() && world.holder.fragment_count() == 2);
}

#[test]
fn a_fragment_that_is_written_again_for_another_stripe_is_kept_for_that() {
    let (mut world, other) = (World::new(), Stored { stripe: stripe_of(NodeKey(u64::MAX)), ..stored(0) });
    world.holder.add(world.now, &other, Claim::of(key(1)));
    assert!(world.holder.needs_alias(&stored(0)));

    world.append(0, [0]);
    world.rounds(5);

    assert!(world.shown() == [0] && !world.holder.needs_alias(&stored(0)));
}

#[test]
fn repairs_see_each_chunk_that_is_alive_and_none_that_a_census_has_missed() {
    let mut world = World::new();
    (0..3).for_each(|record| world.append(record, [record as u32]));
    world.free(1);
    world.rounds(1);
    world.append(3, [3]);

    let kept = world.witnesses().flat_map(|it| world.holder.kept_for(&it));

    let kept = BTreeSet::from_iter(kept.map(|(stored, record)| (stored.position, record)));
    assert_eq!(kept, [0, 2, 3].map(|it| (it, key(it.into()))).into());
}

#[test]
fn a_chunk_that_a_census_has_missed_calls_for_a_repair_once_it_is_marked_or_claimed() {
    for is_claimed in [false, true] {
        let mut world = World::new();
        world.append(0, [0]);
        world.rounds(1);
        world.fork(0, 1, 1);
        world.free(0);
        world.health[1] = Health::Silent;
        world.rounds(2);
        assert!(world.witnesses().all(|it| world.holder.kept_for(&it).is_empty()));
        assert_eq!(world.holder.take_revived(), [].into());

        world.health[1] = Health::Up;
        if is_claimed {
            world.claim(1)
        } else {
            _ = world.rounds(1)
        }

        assert_eq!(world.holder.take_revived(), [(stored(0).stripe, stored(0).id.chunk)].into());
    }
}

#[test]
fn a_walk_by_chunks_sees_those_that_have_changed_records_meanwhile() {
    let mut world = World::new();
    world.append(0, 0..3000);
    world.rounds(1);
    let mut next = world.holder.witness_after(None);
    world.fork(0, 1, 3000);
    world.free(0);
    world.claim(1);
    world.rounds(2);

    let mut seen = Vec::new();
    while let Some(witness) = next {
        seen.extend(world.holder.kept_for(&witness).into_iter().map(|(stored, _)| stored.position));
        next = world.holder.witness_after(Some(&witness));
    }

    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..3000));
}

#[test]
fn a_chunk_counts_as_used_by_others_only_while_the_record_that_used_it_lists_it() {
    let mut world = World::new();
    world.append(0, [0]);
    (1..3).for_each(|twin| world.fork(0, twin, 1));
    world.wait(100);
    world.records.get_mut(&0).unwrap().used = world.now;
    let is_used =
        |world: &World| world.holder.is_shared_and_used(world.now, chunk(0), Duration::from_secs(50));
    world.rounds(1);
    assert!(is_used(&world));

    world.free(0);
    world.rounds(1);

    assert!(!is_used(&world));
}

#[cfg(feature = "safeguard-switches")]
#[test]
fn what_was_freed_while_a_holder_was_away_is_shown_to_no_reader() {
    let shown = || {
        let mut world = World::new();
        world.restart(&[(0, 0)]);
        world.shown()
    };
    assert_eq!(shown(), []);
    assert_eq!(crate::Safeguard::ConfirmFoundFragments.turned_off(shown), [0]);
}

#[test]
fn the_free_of_many_long_records_comes_in_several_answers() {
    let mut world = World::new();
    (0..8).for_each(|record| world.append(record * SHARDS, (0..8192).map(|it| 8192 * record as u32 + it)));
    world.rounds(1);

    world.records.clear();

    assert!(world.rounds(1).0 >= 4 && world.holder.mark_count() == 0);
}

#[test]
fn a_later_claim_leaves_a_fork_in_a_silent_shard_its_chunks_also_after_a_restart() {
    for is_restarted in [false, true] {
        let mut world = World::new();
        world.append(0, [0]);
        world.rounds(1);
        world.fork(0, 1, 1);
        world.claim(1);
        world.health[1] = Health::Silent;
        is_restarted.then(|| world.restart(&[(0, 0)]));

        world.fork(0, 2, 1);
        world.claim(2);
        world.rounds(2);
        [0, 2].into_iter().for_each(|record| world.free(record));
        world.rounds(100);

        assert_eq!(world.shown(), [0]);
    }
}

#[test]
fn a_copy_that_is_not_listed_yet_stays_while_any_record_that_has_claimed_it_lists_its_original() {
    let mut world = World::new();
    world.append(0, [0]);
    (1..3).for_each(|child| world.fork(0, child, 1));
    for record in [1, 2] {
        let claim = Claim { replaces: Some(chunk(0)), ..Claim::of(key(record)) };
        world.holder.add(world.now, &stored(1), claim);
    }

    for record in [2, 1] {
        world.wait(600);
        world.rounds(5);
        assert_eq!(world.shown(), [0, 1]);
        world.free(record);
    }
    world.rounds(2);

    assert!(world.shown() == [0] && !world.holder.has_doubts());
}

#[test]
fn a_restarted_holder_serves_what_an_answer_confirms_at_once_and_takes_the_answers_in_by_slices() {
    let mut world = World::new();
    (0..1000).for_each(|record| world.append(record * SHARDS, (0..8).map(|it| 8 * record as u32 + it)));
    world.restart(&Vec::from_iter((0..8000).map(|it| (it, u64::from(it / 8) * SHARDS))));
    world.records.get_mut(&0).unwrap().chunks.truncate(3);
    let mut round = world.begin();

    (0..SHARDS).for_each(|shard| world.hear(&mut round, shard, world.listings(shard).as_ref()));

    assert_eq!((world.shown(), world.holder.mark_count()), (vec![0, 1, 2, 8, 9], 0));
    let mut before = 0;
    while round.apply(world.now, &mut world.holder) {
        assert!(world.holder.awaits_pins() && world.holder.mark_count() <= before + 32);
        before = world.holder.mark_count();
    }
    assert_eq!((world.shown(), world.holder.mark_count()), (vec![0, 1, 2, 8, 9], 1000));
    assert!(!world.holder.awaits_pins() && world.witnesses().count() == 1001);
}

#[test]
fn a_namespace_is_cleared_by_slices() {
    let (mut world, other) = (World::new(), Namespace::new("other").unwrap());
    world.append(0, 0..3000);
    world.holder.add(world.now, &Stored { namespace: other, ..stored(3000) }, Claim::of(key(1)));

    let mut last = None;
    while let next @ Some(_) = world.holder.clear_within(&namespace(), last) {
        assert!(world.holder.take_released().len() <= 256);
        last = next;
    }

    assert!(world.holder.fragment_count() == 1 && world.holder.has(stored(3000).id));
}
