//! An engine that knows no sessions, with conversations of its own. It knows which keys it is owed.
//!
//! It extends them, rewinds them, has two hosts extend one at once, and asks for keys from their middle.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_client::Result;
use tokio::time::sleep;

use super::contents::{self, Size};
use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use crate::record::{BlockNo, Expectation, Host, Micros};

pub(super) const ENGINES: usize = 4;
const CONVERSATIONS: usize = 6;
const LONGEST_GAP_MS: u64 = 100;
/// A conversation ends once it has had this many keys, those that were rewound included.
const KEYS: u32 = 200;
/// How long after its put a key may be missed, if it is asked for without the keys before it.
const INDEXED_AFTER: Micros = 1_000_000;

struct Conversation<'a> {
    stage: &'a Stage,
    chain: u32,
    given: u32,
    /// Each key, with the times at which its put began and returned.
    keys: Vec<(u64, Micros, Micros)>,
    host: Host,
    went_well: bool,
    /// When it last asked for its keys and then put more.
    whole_since: Micros,
    /// A wrong `after` may cost a miss.
    has_lied: bool,
}

/// Takes turns until the load ends.
pub(super) async fn converse(stage: Arc<Stage>, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut all = Vec::from_iter((0..CONVERSATIONS).map(|_| Conversation::new(&stage, &mut rng)));
    while !stage.is_ending() {
        sleep(Duration::from_millis(rng.random_range(0..LONGEST_GAP_MS))).await;
        let conversation = &mut all[rng.random_range(0..CONVERSATIONS)];
        // Nothing frees keys, and snug memory has no room for those of ended conversations.
        if conversation.given >= KEYS && stage.memory != Memory::Snug {
            *conversation = Conversation::new(&stage, &mut rng);
        }
        conversation.went_well = conversation.turn(&mut rng).await.is_ok();
    }
}

impl<'a> Conversation<'a> {
    fn new(stage: &'a Stage, rng: &mut SmallRng) -> Self {
        let (chain, host, keys) = (stage.new_chain(), rng.random_range(0..HOSTS), Vec::new());
        Self { stage, chain, given: 0, keys, host, went_well: true, whole_since: 0, has_lied: false }
    }

    async fn turn(&mut self, rng: &mut SmallRng) -> Result<()> {
        if rng.random_ratio(1, 4) {
            return self.ask_from_the_middle(rng).await;
        }
        self.host = self.stage.route(self.host, self.went_well, rng);
        let (caller, asked, keys) = (self.stage.on(self.host), self.stage.now(), self.numbers());
        if rng.random_ratio(1, 4) {
            let counted = caller.prefix_len(&keys).await?;
            self.expect("count", self.host, &keys, counted as usize, self.whole_since);
        }
        if rng.random_ratio(1, 8) {
            // Shedding deletes no copy.
            caller.impatient(rng).find(&keys, None).await?;
        }
        let found = caller.find(&keys, None).await?.blocks.len();
        self.expect("find", self.host, &keys, found, self.whole_since);
        self.keys.truncate(found);
        if self.given >= KEYS {
            return Ok(());
        }
        if rng.random_ratio(1, 8) {
            let back = if rng.random() { 4 } else { found };
            self.keys.truncate(found - rng.random_range(0..=back.min(found)));
        }
        match rng.random_range(0..10) {
            0 => self.race_for_the_same_keys(rng).await?,
            1 => self.branch_on_two_hosts(rng).await?,
            _ => self.extend(rng).await?,
        }
        self.whole_since = asked;
        Ok(())
    }

    async fn extend(&mut self, rng: &mut SmallRng) -> Result<()> {
        let ((keys, blocks), began) = (self.draw(rng), self.stage.now());
        let after = match rng.random_range(0..200) {
            0 => Some(contents::put_key(self.chain, KEYS * 2)),
            1 => self.keys.first().map(|key| key.0),
            2..50 => None,
            _ => self.last(),
        };
        self.has_lied |= after.is_some() && after != self.last();
        self.stage.on(self.host).put(after, &keys, blocks).await?;
        self.note(keys, began);
        Ok(())
    }

    /// With the same bytes or with others.
    async fn race_for_the_same_keys(&mut self, rng: &mut SmallRng) -> Result<()> {
        let ((keys, ours), rival) = (self.draw(rng), self.rival(rng).await?);
        let theirs = if rng.random() {
            ours.clone()
        } else {
            self.stage.new_blocks_of(Size::Small, ours.len() as u32)
        };
        let (here, there, began) = (self.stage.on(self.host), self.stage.on(rival), self.stage.now());
        let (one, other) =
            tokio::join!(here.put(self.last(), &keys, ours), there.put(self.last(), &keys, theirs));
        let (versions, what) = (one?, format!("host-{} and host-{rival} to agree on {keys:?}", self.host));
        let failure = (versions != other?).then(|| "each was told other versions".into());
        self.stage.expect(Expectation { what, since: began, failure, ..Expectation::default() });
        self.note(keys.clone(), began);

        let third = rng.random_range(0..HOSTS);
        let found = self.stage.on(third).find(&keys, Some(&versions)).await?.blocks.len();
        self.expect("find the winners of", third, &keys, found, began);
        Ok(())
    }

    /// Both branches must be found. It goes on with one.
    async fn branch_on_two_hosts(&mut self, rng: &mut SmallRng) -> Result<()> {
        let (ours, theirs, rival) = (self.draw(rng), self.draw(rng), self.rival(rng).await?);
        let (here, there, began) = (self.stage.on(self.host), self.stage.on(rival), self.stage.now());
        let (one, other) =
            tokio::join!(here.put(self.last(), &ours.0, ours.1), there.put(self.last(), &theirs.0, theirs.1));
        one.and(other)?;
        let (branch, third) = ([self.numbers(), theirs.0].concat(), rng.random_range(0..HOSTS));
        self.note(ours.0, began);

        let found = self.stage.on(third).find(&branch, None).await?.blocks.len();
        let since = if self.whole_since == 0 { began } else { self.whole_since };
        self.expect("find the other branch", third, &branch, found, since);
        Ok(())
    }

    async fn ask_from_the_middle(&mut self, rng: &mut SmallRng) -> Result<()> {
        let now = self.stage.now();
        let indexed = self.keys.iter().take_while(|(.., stored)| stored + INDEXED_AFTER < now).count();
        if indexed == 0 || !contents::is_indexed_alone(contents::put_key(self.chain, 0)) {
            return Ok(());
        }
        // Mostly the latest, which have had the least time.
        let first = indexed - 1 - super::names::uneven(rng, indexed as u32) as usize;
        let end = if rng.random() { first + 1 } else { rng.random_range(first + 1..=indexed) };
        let (keys, host) = (&self.numbers()[first..end], rng.random_range(0..HOSTS));
        let found = self.stage.on(host).find(keys, None).await?.blocks.len();
        self.expect("find, without their prefix,", host, keys, found, self.keys[first].1);
        Ok(())
    }

    /// Another host, which has usually resolved the prefix as an engine would.
    async fn rival(&self, rng: &mut SmallRng) -> Result<Host> {
        let rival = (self.host + rng.random_range(1..HOSTS)) % HOSTS;
        if rng.random_ratio(3, 4) {
            self.stage.on(rival).find(&self.numbers(), None).await?;
        }
        Ok(rival)
    }

    /// New keys and their blocks. Sometimes there are more than one chunk holds.
    fn draw(&mut self, rng: &mut SmallRng) -> (Vec<u64>, Vec<BlockNo>) {
        let count = if rng.random_ratio(1, 100) { 70 } else { rng.random_range(1..6) };
        self.given += count;
        let keys = (self.given - count..self.given).map(|position| contents::put_key(self.chain, position));
        (keys.collect(), self.stage.new_blocks_of(Size::Small, count))
    }

    fn note(&mut self, keys: Vec<u64>, began: Micros) {
        let stored = self.stage.now();
        self.keys.extend(keys.into_iter().map(|key| (key, began, stored)));
    }

    fn expect(&self, verb: &str, host: Host, keys: &[u64], found: usize, since: Micros) {
        if let Some(first) = keys.first().filter(|_| !self.has_lied) {
            let failure = keys.get(found).map(|key| format!("it ended after {found}, at {key}"));
            let what = format!("host-{host} to {verb} {} keys from {first}", keys.len());
            self.stage.expect(Expectation { what, since, failure, ..Expectation::default() });
        }
    }

    fn numbers(&self) -> Vec<u64> {
        self.keys.iter().map(|key| key.0).collect()
    }

    fn last(&self) -> Option<u64> {
        self.keys.last().map(|key| key.0)
    }
}
