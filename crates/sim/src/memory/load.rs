//! What engines ask of the nodes' memory.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tensorkeel_core::{BlockInfo, ChunkId, Digest, Key, SessionId, Version};
use tensorkeel_protocol::residency::{Claim, Class, Use};

use super::node::{CAPACITY_BYTES, Purpose, Spec};
use super::{Event, Fleet};
use crate::{Sim, Violation, key, session};

const BLOCK_LENS: [u32; 8] = [65, 1000, 4096, 5000, 8192, 16_384, 20_001, 65_536];

/// What one run is like.
pub(super) struct Load {
    pub(super) may_migrate: bool,
    block_lens: Vec<u32>,
    /// The share of new sessions that begin on node 0.
    skew: f64,
    /// The share of all memory beyond which sessions are freed.
    fill: f64,
    has_disks: bool,
    pub(super) has_keys: bool,
    pub(super) longest_gap: Duration,
    longest_view: Duration,
    pub(super) longest_write: Duration,
    /// The shares of questions that go unanswered, and of moves that fail or hang.
    pub(super) silence: f64,
    pub(super) failures: f64,
    pub(super) hangs: f64,
}

impl Load {
    pub(super) fn draw(rng: &mut impl Rng, may_migrate: bool) -> Self {
        let sizes = rng.random_range(1..=4);
        let [silence, failures, hangs] =
            [0.5, 0.5, 0.2].map(|most| if rng.random_bool(0.4) { most * rng.random::<f64>() } else { 0.0 });
        let [longest_gap, longest_view, longest_write] = [[20, 200, 2000], [10, 500, 8000], [10, 500, 5000]]
            .map(|ms| Duration::from_millis(ms[rng.random_range(0..3)]));
        Self {
            may_migrate,
            block_lens: BLOCK_LENS.choose_multiple(rng, sizes).copied().collect(),
            skew: rng.random(),
            fill: [0.5, 0.8, 0.95, 2.0][rng.random_range(0..4)],
            has_disks: rng.random_bool(0.25),
            has_keys: rng.random_bool(0.3),
            longest_gap,
            longest_view,
            longest_write,
            silence,
            failures,
            hangs,
        }
    }
}

impl Fleet {
    pub(super) fn make_call(&mut self) -> Result<(), Violation> {
        let (now, anywhere) = (self.now, self.rng.random_range(0..self.nodes.len()));
        let known = self.homes.iter().choose(&mut self.rng).map(|(session, home)| (session.clone(), *home));
        let Some((session, home)) = known.filter(|_| self.rng.random_bool(0.8)) else {
            let home = if self.rng.random_bool(self.load.skew) { 0 } else { anywhere };
            let session = self.new_session(home);
            return self.append(session, home);
        };
        let answered = self.nodes.iter().flat_map(|node| node.entries.values());
        let answered =
            answered.filter(|it| it.is_resident && it.class() >= Class::Primary).map(|it| it.spec.bytes());
        let is_full =
            answered.sum::<u64>() as f64 > self.load.fill * (CAPACITY_BYTES * self.nodes.len() as u64) as f64;
        match self.rng.random_range(0..if is_full { 200 } else { 100 }) {
            0..50 => return self.append(session, home),
            50..80 => {
                let usage = if session.as_chain().is_some() { Use::Read } else { Use::Session };
                self.nodes[home].touch(now, &session, usage);
                let view = self.pin(home, self.nodes[home].pin(&session));
                let span = self.span(self.load.longest_view, 2);
                self.schedule(span, Event::Unpin(view));
            }
            80..90 if anywhere != home => {
                let chunks = self.nodes[home].resident(&session).cloned().collect();
                self.reserve(anywhere, Claim::default(), chunks, Purpose::Replica(session))?;
            }
            90..93 => {
                let (chunks, fork) =
                    (Vec::from_iter(self.nodes[home].resident(&session).cloned()), self.new_session(home));
                self.nodes[home].extend(now, &fork, Class::Primary, &chunks);
                self.nodes[home].touch(now, &fork, Use::Session);
            }
            93..95 => self.nodes[home]
                .reclassify(&session, [Class::Pinned, Class::Primary][self.rng.random_range(0..2)]),
            _ => {
                self.homes.remove(&session);
                self.nodes.iter_mut().for_each(|node| node.forget(now, &session));
            }
        }
        Ok(())
    }

    fn new_session(&mut self, home: usize) -> SessionId {
        let number = self.next_number() as usize;
        let is_chain = self.load.has_keys && self.rng.random();
        let session = if is_chain { Sim::chain(key(number)) } else { session(number) };
        self.homes.insert(session.clone(), home);
        session
    }

    fn append(&mut self, session: SessionId, home: usize) -> Result<(), Violation> {
        let len = *self.load.block_lens.choose(&mut self.rng).expect("there are some");
        // Now and then one asks for most of the memory, or for more than all.
        let bytes = if self.rng.random_bool(0.01) { CAPACITY_BYTES as u32 * 5 / 4 } else { 40_000 };
        let blocks = self.rng.random_range(1..=(bytes / len).clamp(1, 256));
        let is_on_disk = self.load.has_disks && self.rng.random_bool(0.8);
        let infos = Vec::from_iter((0..blocks).map(|_| {
            let name = self.next_number().to_le_bytes();
            BlockInfo { key: Key::new(&name).expect("it is short"), len, version: Version(Digest::of(&name)) }
        }));
        let spec = |blocks: &[BlockInfo]| Spec {
            id: ChunkId::of(blocks.iter().map(|it| it.version)),
            blocks: blocks.into(),
            is_on_disk,
        };
        let chunks = infos.chunks((16_384 / len).clamp(1, 64) as usize).map(spec).collect();
        let timeout = Duration::from_millis(
            *[100, 2000, 30_000, 30_000].choose(&mut self.rng).expect("there are some"),
        );
        let claim = Claim {
            bytes: 0,
            is_urgent: true,
            session: Some(session.clone()),
            refuse_by: Some(self.now + timeout / 2),
            ..Claim::default()
        };
        self.nodes[home].touch(self.now, &session, Use::Session);
        let number = self.reserve(home, claim, chunks, Purpose::Append(session))?;
        if self.nodes[home].waiters.contains_key(&number) {
            self.schedule(timeout, Event::Leave(home, number));
        }
        Ok(())
    }
}
