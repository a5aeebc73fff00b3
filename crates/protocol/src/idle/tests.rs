//! A small world in which two shards' collectors run against holders and drives that know the truth.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tensorkeel_core::{
    ChunkId, ChunkRef, Digest, Incarnation, KeyId, Member, Name, Namespace, NodeId, SessionId, Stripe,
};

use super::*;
use crate::Time;
use crate::directory::Topology;
use crate::state::{
    Command, Entry, MAX_ENTRIES, RECOVERED_FOR, RequestId, Seen, Session, SessionOp, ShardState, ShardTime,
    Usage, Verdict,
};

const TICK: Duration = Duration::from_secs(1);
const FORGET: Duration = Duration::from_secs(100);
const HOUR: u64 = 3600;

struct Shard {
    state: ShardState,
    time: ShardTime,
    collector: Collector,
    looks: Vec<(Look, Step, Time)>,
}

struct World {
    now: Time,
    topology: Topology,
    /// The home of every session, and the host that has the drives.
    nodes: [NodeId; 2],
    /// Which of them is silent.
    silent: Option<NodeId>,
    shards: [Shard; 2],
    memory: BTreeSet<ChunkId>,
    drives: BTreeSet<ChunkId>,
    /// Each session's last use, and the last that its home made while it answered.
    used: BTreeMap<SessionId, (Time, Time)>,
    /// When a living session last used each chunk, and when each chunk was lost.
    read: BTreeMap<ChunkId, Time>,
    lost: BTreeMap<ChunkId, Time>,
    serial: u64,
    looks: usize,
}

#[test]
fn nothing_is_freed_that_is_in_use_or_keeps_a_chunk_and_all_else_goes_in_the_end() {
    for seed in 0..60 {
        let (mut world, mut rng) = (World::new(), SmallRng::seed_from_u64(seed));
        println!("seed {seed}");
        let prompt = world.create(None);
        for _ in 0..1500 {
            world.disturb(&mut rng, &prompt);
            world.tick();
        }
        world.silent = None;
        let kept = world.record(&prompt).map(|it| ids(&it.chunks)).unwrap_or_default();
        Vec::from_iter(&(&world.memory | &world.drives) - &kept).into_iter().for_each(|it| world.lose(it));

        // No hint comes.
        for _ in 0..HOUR {
            world.touch(&prompt);
            world.tick();
        }

        assert!(world.listed().iter().all(|id| *id == prompt), "{:?} are left", world.listed());
    }
}

#[test]
fn twins_keep_what_they_share_although_their_parent_was_in_use_until_it_was_freed() {
    let mut world = World::new();
    let parent = world.create(None);
    let twins = [(); 2].map(|()| world.create(Some(&parent)));
    world.drives = std::mem::take(&mut world.memory);
    for _ in 0..1000 {
        world.touch(&parent);
        world.tick();
    }
    world.free(&parent);

    twins.iter().for_each(|twin| world.evict_own(twin));
    world.run(HOUR);

    assert_eq!(world.listed(), BTreeSet::from(twins));
}

#[test]
fn an_idle_record_is_looked_at_only_as_often_as_its_age_doubles() {
    let mut world = World::new();
    world.create(None);

    world.run(64 * FORGET.as_secs() + 5);

    assert_eq!((world.looks, world.listed().len()), (7, 1));
}

#[test]
fn a_silent_host_keeps_the_records_that_are_older_than_its_silence_and_no_others() {
    let mut world = World::new();
    let older = world.create(None);
    world.silent = Some(world.nodes[1]);
    world.run(2);
    let newer = world.create(None);

    [&older, &newer].into_iter().for_each(|id| world.evict_own(id));
    world.run(HOUR);
    assert_eq!(world.listed(), BTreeSet::from([older]));

    world.silent = None;
    world.run(10);
    assert!(world.listed().is_empty());
}

#[test]
fn a_snapshot_stays_although_snapshots_crowd_its_shard_and_eviction_has_ended_a_later_session() {
    let mut world = World::new();
    let (parent, fork, empty) = (world.create(None), world.name(), world.name());
    world.commit(&fork, SessionOp::Create(world.record(&parent).unwrap().chunks));
    world.commit(&empty, SessionOp::Open);
    let use_parent = |world: &mut World| {
        for _ in 0..2 * HOUR {
            world.touch(&parent);
            world.tick();
        }
    };
    use_parent(&mut world);
    assert!(world.listed().contains(&empty));

    let later = [(); 8].map(|()| world.create(None));
    later.iter().for_each(|id| world.evict_own(id));
    use_parent(&mut world);
    use_parent(&mut world);
    assert_eq!(world.listed(), BTreeSet::from([parent.clone(), fork.clone()]));

    // It has a chunk that nobody else uses, and so stays.
    let (crowd, chunk) = (world.name(), ChunkRef::bare(ChunkId(Digest::from(0)), 1, 1));
    assert_eq!(shard_of(&crowd), shard_of(&fork));
    world.memory.insert(chunk.id);
    world.commit(&crowd, SessionOp::Create(vec![chunk; MAX_ENTRIES / 2]));
    use_parent(&mut world);
    assert!(world.listed().contains(&fork));
    world.free(&crowd);
    world.commit(&crowd, SessionOp::Create(vec![chunk; MAX_ENTRIES / 4 * 3]));
    (0..3).for_each(|_| use_parent(&mut world));
    use_parent(&mut world);

    assert_eq!(world.listed(), BTreeSet::from([parent, fork, crowd]));
}

#[test]
fn a_record_waits_for_expired_hosts_until_the_drives_evict_it_or_its_shard_is_half_full() {
    let waits = |disturb: fn(&mut World, &SessionId)| {
        let mut world = World::new();
        let id = world.create(None);
        disturb(&mut world, &id);
        for _ in 0..HOUR {
            world.tick();
            if let Some((look, ..)) = world.shards[shard_of(&id)].looks.iter().find(|it| it.0.id == id) {
                return look.waits_for_expired;
            }
        }
        panic!("it is never looked at");
    };

    assert!(waits(|_, _| ()));
    assert!(!waits(World::evict_own));
    assert!(!waits(|world, id| {
        let crowd = std::iter::repeat_with(|| world.name()).find(|it| shard_of(it) == shard_of(id)).unwrap();
        let chunk = ChunkRef::bare(ChunkId(Digest::from(0)), 1, 1);
        world.memory.insert(chunk.id);
        world.commit(&crowd, SessionOp::Create(vec![chunk; MAX_ENTRIES / 2]));
    }));
}

#[test]
fn a_recovered_list_goes_after_its_time_however_much_it_is_used() {
    let mut world = World::new();
    let lost = world.create(None);
    world.retain(&lost, Retention::Pinned);
    world.run(500);
    let (id, shard) = (lost.recovered(), shard_of(&lost));
    world.shards[shard].state = world.shards[shard].state.recovered(2);
    world.take_over(shard);

    for _ in 0..RECOVERED_FOR.as_secs() {
        assert_eq!(world.commit(&id, SessionOp::Open), Verdict::Applied);
        world.touch(&id);
        world.tick();
    }
    world.run(5);

    assert_eq!(world.commit(&id, SessionOp::Open), Verdict::Missing);
}

#[test]
fn a_record_is_looked_at_if_its_home_s_death_was_known_before_it_or_a_holder_s_is_hidden_by_its_next_life() {
    let life = |name, life| Member::new(Name::new(name).unwrap(), Incarnation(life), String::new());
    let (mut topology, mut state, mut collector) =
        (Topology::default(), ShardState::empty(1), Collector::new(FORGET));
    topology.learn_member(life("home", 2));
    let mut is_looked_at_after = |from: Member, head, op| {
        let (now, at, id) = (Time::default(), ShardTime::default(), RequestId(state.index() + 1));
        let command = Command::Session(SessionId::chain(&Namespace::new("m").unwrap(), KeyId(head)), op);
        state.apply(&Entry { from: from.id, id, oldest_open: id, followed: 0, at, command }, &mut |_, _| {});
        topology.learn_member(from);
        let mut pass = collector.begin_pass(now, (&state, at), TICK, &BTreeMap::new());
        state.sessions().for_each(|(id, record)| collector.visit(&mut pass, &topology, id, record));
        collector.end_pass(pass);
        let Some(mut look) = collector.poll_look(now, (&state, at), &topology) else { return false };
        let kept = Answer { idle: None, is_at_home: false, is_busy: false, remains: Remains::Kept };
        look.holders_answered(now, &[Some(kept)]);
        collector.finish(now, look, false);
        true
    };
    let create = SessionOp::Create(vec![ChunkRef::bare(ChunkId(Digest::from(1)), 1, 1)]);

    assert!(is_looked_at_after(life("home", 1), 1, create.clone()));
    assert!(is_looked_at_after(life("home", 1), 2, create));

    assert!(!is_looked_at_after(life("reader", 1), 2, SessionOp::Read { hold: true }));
    assert!(is_looked_at_after(life("reader", 2), 2, SessionOp::Read { hold: true }));
    assert!(!is_looked_at_after(life("reader", 2), 2, SessionOp::Read { hold: true }));
}

#[test]
fn a_free_is_refused_after_a_later_use() {
    let mut world = World::new();
    let id = world.create(None);
    let seen = Seen::unused(&world.record(&id).unwrap());

    world.retain(&id, Retention::Pinned);

    assert_eq!(world.commit(&id, SessionOp::Expire(seen)), Verdict::Superseded);
    let seen = Seen::unused(&world.record(&id).unwrap());
    assert_eq!(world.commit(&id, SessionOp::Expire(seen)), Verdict::Applied);
}

#[test]
fn a_pinned_fork_of_a_prompt_in_use_outlasts_its_home() {
    let mut world = World::new();
    let parent = world.create(None);
    let fork = world.create(Some(&parent));
    world.retain(&fork, Retention::Pinned);
    world.evict_own(&fork);

    let restarted = Member::new(Name::new("home").unwrap(), Incarnation(2), String::new());
    world.nodes[0] = restarted.id;
    world.topology.learn_member(restarted);
    for _ in 0..HOUR {
        world.touch(&parent);
        world.tick();
    }

    assert!(world.listed().contains(&fork));
}

#[test]
fn a_takeover_adds_little_to_a_lifetime_and_a_silent_home_only_the_patience() {
    let retention = Retention::WhileUsed(Duration::from_secs(400));
    for (is_silent, most) in [(false, slack(retention)), (true, slack(retention) + patience(retention))] {
        let mut world = World::new();
        let id = world.create(None);
        world.retain(&id, retention);
        world.run(200);
        world.take_over(shard_of(&id));
        world.silent = is_silent.then_some(world.nodes[0]);

        world.run(199);
        assert_eq!(world.listed().len(), 1);
        world.run(most.as_secs() + 5);
        assert!(world.listed().is_empty());
    }
}

impl World {
    fn new() -> Self {
        let members =
            ["home", "drives"].map(|it| Member::new(Name::new(it).unwrap(), Incarnation(1), String::new()));
        let mut topology = Topology::default();
        members.iter().for_each(|member| topology.learn_member(member.clone()));
        let shard = |()| Shard {
            state: ShardState::empty(1),
            time: ShardTime::default(),
            collector: Collector::new(FORGET),
            looks: Vec::new(),
        };
        let (now, silent, memory, drives, used, read, lost, serial, looks) = Default::default();
        let (nodes, shards) = (members.map(|it| it.id), [(); 2].map(shard));
        Self { now, topology, nodes, silent, shards, memory, drives, used, read, lost, serial, looks }
    }

    fn disturb(&mut self, rng: &mut SmallRng, prompt: &SessionId) {
        let id = self.listed().into_iter().choose(rng).unwrap_or(prompt.clone());
        let chunk = (&self.memory | &self.drives).into_iter().choose(rng);
        match (rng.random_range(0..200), chunk) {
            (0..2, _) => drop(self.create(None)),
            (2..6, _) => drop(self.create(Some(&id))),
            (6..12, _) => self.touch(&id),
            (12..14, _) if id != *prompt => self.free(&id),
            (14..16, _) if id != *prompt => {
                self.retain(&id, Retention::WhileUsed(Duration::from_secs(rng.random_range(1..200))))
            }
            (16..22, _) if id != *prompt => self.evict_own(&id),
            (22..24, Some(chunk)) => self.lose(chunk),
            (24..26, _) => self.take_over(rng.random_range(0..2)),
            (26, _) => self.silent = Some(self.nodes[rng.random_range(0..2)]),
            (27..31, _) => self.silent = None,
            (31..60, Some(chunk)) if self.silent.is_none() => self.change_tier(chunk),
            (60..90, _) => self.shards[shard_of(&id)].collector.suspect(self.now, &id),
            _ => {}
        }
    }

    /// A chunk does so once at most during a look.
    fn change_tier(&mut self, chunk: ChunkId) {
        let began = self.shards.iter().flat_map(|it| &it.looks).map(|(.., began)| *began).min();
        if began.is_none_or(|began| {
            self.now.since(began) == Duration::ZERO || self.now.0.as_secs().is_multiple_of(8)
        }) {
            let (from, to) = match self.memory.contains(&chunk) {
                true => (&mut self.memory, &mut self.drives),
                false => (&mut self.drives, &mut self.memory),
            };
            from.remove(&chunk);
            to.insert(chunk);
        }
    }

    fn name(&mut self) -> SessionId {
        self.serial += 1;
        SessionId {
            name: Name::new(&self.serial.to_string()).unwrap(),
            namespace: Namespace::new("m").unwrap(),
        }
    }

    /// A session with one chunk of its own.
    fn create(&mut self, parent: Option<&SessionId>) -> SessionId {
        let inherited = parent.and_then(|it| self.record(it)).map(|it| it.chunks).unwrap_or_default();
        parent.into_iter().for_each(|parent| self.touch(parent));
        let id = self.name();
        let own = ChunkRef::bare(ChunkId(Digest::from(u128::from(self.serial))), 1, 1);
        let chunks = vec![ChunkRef { stripe: Some(Stripe(1.try_into().unwrap())), ..own }];
        let at = inherited.len() as u32;
        self.commit(&id, SessionOp::Create(inherited));
        let epoch = self.record(&id).unwrap().epoch;
        self.commit(&id, SessionOp::Append { epoch, at, truncate: false, chunks });
        self.memory.insert(own.id);
        self.touch(&id);
        id
    }

    fn retain(&mut self, id: &SessionId, retention: Retention) {
        let record = self.record(id).unwrap();
        let retaining =
            crate::state::Retaining { retention, replaces: record.retained_at, is_home_dead: false };
        self.commit(id, SessionOp::Retain(record.epoch, retaining.into()));
        self.touch(id);
    }

    fn free(&mut self, id: &SessionId) {
        self.commit(id, SessionOp::Free(self.record(id).map(|it| it.incarnation)));
    }

    /// A local use, which the shard hears of only later.
    fn touch(&mut self, id: &SessionId) {
        let Some(record) = self.record(id) else { return };
        let used = self.used.entry(id.clone()).or_default();
        *used = (self.now, if self.silent == Some(self.nodes[0]) { used.1 } else { self.now });
        self.read.extend(record.chunks.iter().map(|chunk| (chunk.id, self.now)));
    }

    fn evict_own(&mut self, id: &SessionId) {
        own(&self.record(id).unwrap()).into_iter().for_each(|chunk| self.lose(chunk));
        self.shards[shard_of(id)].collector.note_eviction(id.slot());
    }

    fn lose(&mut self, chunk: ChunkId) {
        self.memory.remove(&chunk);
        self.drives.remove(&chunk);
        self.lost.entry(chunk).or_insert(self.now);
    }

    /// The former owner's looks go on, and its frees may still land.
    fn take_over(&mut self, shard: usize) {
        let shard = &mut self.shards[shard];
        (shard.collector, shard.time) = (Collector::new(FORGET), shard.state.time());
    }

    fn run(&mut self, ticks: u64) {
        (0..ticks).for_each(|_| self.tick());
    }

    /// Each look takes one step, so that anything can happen in between.
    fn tick(&mut self) {
        self.now = self.now + TICK;
        self.shards.iter_mut().for_each(|shard| shard.time = shard.time + TICK);
        self.report();
        for index in 0..self.shards.len() {
            let (now, topology, Shard { state, time, collector, looks }) =
                (self.now, &self.topology, &mut self.shards[index]);
            let silent = BTreeMap::from_iter(self.silent.map(|node| (node, 0)));
            let mut pass = collector.begin_pass(now, (state, *time), TICK, &silent);
            state.sessions().for_each(|(id, record)| collector.visit(&mut pass, topology, id, record));
            let is_time_due = time.since(state.time()) >= collector.end_pass(pass);
            while collector.poll_timeout().is_some_and(|due| due <= now) {
                let look = collector.poll_look(now, (state, *time), topology);
                self.looks += usize::from(look.is_some());
                looks.extend(look.map(|look| (look, Step::AskHolders, now)));
            }
            for (look, step, began) in std::mem::take(looks) {
                self.advance(index, look, step, began);
            }
            if is_time_due {
                self.apply(index, Command::Used(Vec::new()));
            }
        }
    }

    /// The home reports as late as it may.
    fn report(&mut self) {
        let (now, ticks) = (self.now, self.now.0.as_secs());
        for index in (0..self.shards.len()).filter(|_| self.silent != Some(self.nodes[0])).collect::<Vec<_>>()
        {
            let Shard { state, time, .. } = &self.shards[index];
            let uses = Vec::from_iter(state.sessions().filter_map(|(id, record)| {
                let (ago, slack) = (now.since(self.used.get(id)?.0), slack(record.retention));
                let usage = Usage { incarnation: record.incarnation, ago, is_at_home: true };
                (ticks % slack.as_secs() == 0 && time.since(record.used) >= ago + slack)
                    .then(|| (id.clone(), usage))
            }));
            if !uses.is_empty() {
                self.apply(index, Command::Used(uses));
            }
        }
    }

    fn advance(&mut self, shard: usize, mut look: Look, step: Step, began: Time) {
        let is_unheard =
            self.silent == Some(self.nodes[1]) && !look.excused_for_own().contains(&self.nodes[1]);
        let on_drives = &self.drives & &ids(look.own());
        let can_see = self.silent != Some(self.nodes[1]);
        let next = match step {
            Step::AskHolders => {
                assert_eq!(look.holders(&self.topology), [self.nodes[0]]);
                let answer = (self.silent != Some(self.nodes[0])).then(|| self.answer(&look));
                look.holders_answered(self.now, &[answer])
            }
            Step::AskDrivesForOwn if can_see && !on_drives.is_empty() => look.found_on_drives(),
            Step::AskDrivesForOwn => look.own_answered(is_unheard),
            Step::AskDrivesForInherited(within) => {
                // The drives go by the ages that they were told, also those of sessions that have been freed since.
                let is_unused = |chunk: &ChunkId| self.now.since(self.read[chunk]) >= within;
                let has = can_see && (&self.drives & &ids(look.inherited())).iter().any(is_unused);
                look.inherited_answered(has || !can_see && !look.inherited().is_empty())
            }
            Step::Free(seen) => {
                let is_freed = self.commit(&look.id, SessionOp::Expire(seen)) == Verdict::Applied;
                is_freed.then(|| self.require_idle(&look, began));
                return self.shards[shard].collector.finish(self.now, look, is_freed);
            }
            Step::Keep => return self.shards[shard].collector.finish(self.now, look, false),
        };
        self.shards[shard].looks.push((look, next, began));
    }

    fn answer(&self, look: &Look) -> Answer {
        let (idle, within) = (|id| Some(self.now.since(self.used.get(id)?.0)), look.question().within);
        let records = || self.shards.iter().flat_map(|it| it.state.sessions());
        let is_used = |chunk: &ChunkId| {
            records().any(|(id, it)| {
                *id != look.id && ids(&it.chunks).contains(chunk) && idle(id).is_some_and(|it| it < within)
            })
        };
        let remains = match () {
            () if !self.memory.is_disjoint(&ids(look.own())) => Remains::Kept,
            () if !(&self.memory & &ids(look.inherited())).iter().all(is_used) => Remains::Shared,
            () => Remains::Nothing,
        };
        Answer { idle: idle(&look.id), is_at_home: true, is_busy: false, remains }
    }

    fn require_idle(&self, look: &Look, began: Time) {
        let (Look { id, record, .. }, exists) = (look, &self.memory | &self.drives);
        if !look.progress.is_emptied {
            // A use that came during the look came after the lifetime had ended.
            let heard = self.used[id].1;
            return assert!(
                record.is_recovered || heard >= began || self.now.since(heard) >= record.lifetime().unwrap(),
                "{id} is in use"
            );
        }
        assert!(exists.is_disjoint(&own(record)), "{id} has a chunk");
        let bare_since = own(record).iter().map(|chunk| self.lost[chunk]).max().unwrap_or_default();
        for chunk in &(&exists & &ids(&record.chunks)) {
            assert!(self.read[chunk] > bare_since, "{id} has inherited a chunk that nobody else uses");
        }
    }

    fn commit(&mut self, id: &SessionId, op: SessionOp) -> Verdict {
        self.apply(shard_of(id), Command::Session(id.clone(), op))
    }

    fn apply(&mut self, shard: usize, command: Command) -> Verdict {
        let Shard { state, time, .. } = &mut self.shards[shard];
        let id = RequestId(state.index() + 1);
        state
            .apply(
                &Entry { from: self.nodes[0], id, oldest_open: id, followed: 0, at: *time, command },
                &mut |_, _| {},
            )
            .verdict
    }

    fn record(&self, id: &SessionId) -> Option<Session> {
        self.shards[shard_of(id)].state.session(id).map(|it| Session::clone(it))
    }

    fn listed(&self) -> BTreeSet<SessionId> {
        self.shards.iter().flat_map(|it| it.state.sessions()).map(|(id, _)| id.clone()).collect()
    }
}

fn shard_of(id: &SessionId) -> usize {
    id.slot().0 as usize % 2
}

fn ids(chunks: &[ChunkRef]) -> BTreeSet<ChunkId> {
    chunks.iter().map(|chunk| chunk.id).collect()
}

fn own(record: &Session) -> BTreeSet<ChunkId> {
    ids(&record.chunks[record.inherited as usize..])
}
