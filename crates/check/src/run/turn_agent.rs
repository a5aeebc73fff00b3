//! An agent that uses the one call for a turn. Its keys stand for their prefixes, as an engine's do.
//!
//! Its context begins with a prompt that was put. It rewinds, and goes on through fallbacks, so that put blocks rejoin.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_client::{Error, Result};
use tokio::time::sleep;

use super::contents::{self, Size};
use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use super::streams::Pace;
use crate::record::{Expectation, Host, Micros, SessionNo};

pub(super) const AGENTS: usize = 8;
const PROMPT_BLOCKS: u32 = 3;
const LONGEST: usize = 24;
const BRANCHES: u32 = 40;
/// Replacing a session after so many unconfirmed calls keeps its history short enough to search.
const DOUBTS: u32 = 8;

struct Agent<'a> {
    stage: &'a Stage,
    session: SessionNo,
    host: Host,
    branch: u32,
    doubts: u32,
    keys: Vec<u64>,
    /// So many of the keys have been stored, and when it last asked for those.
    stored: (usize, Micros),
}

/// Takes turns until the load ends.
pub(super) async fn converse(stage: Arc<Stage>, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    while !stage.is_ending() {
        let (session, host, chain) = (stage.new_session(), rng.random_range(0..HOSTS), stage.new_chain());
        let keys = Vec::from_iter((0..PROMPT_BLOCKS).map(|position| contents::put_key(chain, position)));
        let began = stage.now();
        let put = stage.on(host).put(None, &keys, stage.new_blocks_of(Size::Small, PROMPT_BLOCKS)).await;
        let stored = (put.map_or(0, |versions| versions.len()), began);
        let mut agent = Agent { stage: &stage, session, host, branch: 0, doubts: 0, keys, stored };
        let mut went_well = true;
        while agent.branch < BRANCHES && agent.doubts < DOUBTS && !stage.is_ending() {
            sleep(Duration::from_millis(rng.random_range(0..400))).await;
            agent.host = stage.route(agent.host, went_well, &mut rng);
            let outcome = agent.turn(&mut rng).await;
            agent.doubts += u32::from(matches!(outcome, Err(Error::Unconfirmed(_)) | Ok(true)));
            went_well = outcome.is_ok();
        }
        while !stage.is_ending() && stage.on(rng.random_range(0..HOSTS)).free(session).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
        // Only what was put may be found now.
        stage.on(agent.host).find(&agent.keys, None).await.ok();
    }
}

impl Agent<'_> {
    /// Whether it fell back.
    async fn turn(&mut self, rng: &mut SmallRng) -> Result<bool> {
        self.draw_prompt(rng);
        let (stage, caller, asked) = (self.stage, self.stage.on(self.host), self.stage.now());
        if rng.random_ratio(1, 4) {
            // Shedding deletes no copy, so this changes nothing about what the turn is owed.
            let (impatient, pace) = (caller.impatient(rng), Pace::draw(rng));
            let mut turn = impatient.turn(self.session).await?;
            self.doubts += u32::from(turn.fell_back());
            impatient.context(&mut turn, &self.keys, pace).await?;
        }
        let mut turn = caller.turn(self.session).await?;
        let pace = if rng.random_ratio(1, 8) { Pace::Slow } else { Pace::Eager };
        let found = caller.context(&mut turn, &self.keys, pace).await?.blocks.len();
        let (owed, since) = self.stored;
        let what = format!("host-{} to find {owed} blocks in a turn of {}", self.host, self.session.name());
        let failure = (found < owed).then(|| format!("it gave {found}"));
        stage.expect(Expectation { what, since, failure, ..Expectation::default() });

        if rng.random_ratio(1, 4) {
            caller.adopt(&mut turn).await?;
        }
        // Nothing frees what is put, and snug memory is full enough.
        let size = if turn.fell_back() || stage.memory == Memory::Snug { Size::Small } else { Size::Mixed };
        let (keys, at) = (&self.keys[found..], found as u32);
        caller.extend(&mut turn, at, keys, &stage.new_blocks_of(size, keys.len() as u32)).await?;
        self.stored = (self.keys.len(), asked);
        if rng.random_ratio(1, 4) {
            let other = stage.on(rng.random_range(0..HOSTS));
            drop(tokio::join!(other.read(self.session), other.stream_keys(&self.keys, Pace::Eager)));
        }
        Ok(turn.fell_back())
    }

    fn draw_prompt(&mut self, rng: &mut SmallRng) {
        if self.keys.len() > LONGEST || rng.random_ratio(1, 10) {
            self.keys.truncate(rng.random_range(PROMPT_BLOCKS as usize..=self.keys.len()));
            self.stored.0 = self.stored.0.min(self.keys.len());
            self.branch += 1;
        }
        let len = self.keys.len() as u32;
        self.keys.extend((len..len + rng.random_range(1..5)).map(|at| self.session.key_on(self.branch, at)));
    }
}
