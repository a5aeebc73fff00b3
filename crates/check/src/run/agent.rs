//! An agent with a session of its own. Nobody else changes it, so the agent knows which blocks it is owed.
//!
//! Its blocks have very mixed sizes, and it changes hosts, rewinds, and comes back to its handles late.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tensorkeel_client::Result;
use tokio::time::sleep;

use super::caller::{Change, Handle, View};
use super::contents::Size;
use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use crate::record::{Expectation, Host, Micros, SessionNo};

/// Replacing a session keeps its history short enough to search.
const TURNS: u32 = 300;
/// An unconfirmed call counts as this many turns.
const DOUBT: u32 = 75;
const MAX_APPEND: u32 = 8;
/// How long a view is kept where memory is tight. Blocks around it are evicted and moved meanwhile.
const VIEW_KEPT: Micros = 9_000_000;

/// How many agents there are, and what each does.
#[derive(Clone, Copy)]
pub(super) struct Habits {
    pub(super) agents: usize,
    blocks: u32,
    longest_gap_ms: u64,
}

struct Agent<'a> {
    stage: &'a Stage,
    habits: Habits,
    rng: SmallRng,
    session: SessionNo,
    host: Host,
    turns: u32,
    /// When it last asked for its blocks and then wrote all that were missing.
    whole_since: Micros,
    /// Where it has been since.
    holders: BTreeSet<Host>,
    /// The last turn's, if that turn went well.
    last_handle: Option<Handle>,
    kept: Option<View>,
}

impl Habits {
    /// A block has 37 KiB on average.
    pub(super) fn with(memory: Memory) -> Self {
        match memory {
            Memory::Tight | Memory::Roomy => Self { agents: 8, blocks: 24, longest_gap_ms: 300 },
            Memory::Snug => Self { agents: 44, blocks: 56, longest_gap_ms: 2000 },
        }
    }
}

/// Takes turns until the load ends.
pub(super) async fn converse(stage: Arc<Stage>, habits: Habits, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    while !stage.is_ending() {
        let mut agent = Agent {
            stage: &stage,
            habits,
            session: stage.new_session(),
            host: rng.random_range(0..HOSTS),
            turns: 0,
            whole_since: stage.now(),
            holders: BTreeSet::new(),
            last_handle: None,
            kept: None,
            rng: SmallRng::seed_from_u64(rng.random()),
        };
        while agent.turns < TURNS && !stage.is_ending() {
            sleep(Duration::from_millis(rng.random_range(0..habits.longest_gap_ms))).await;
            agent.turns += match agent.turn().await {
                Err(tensorkeel_client::Error::Unconfirmed(_)) => DOUBT,
                _ => 1,
            };
        }
        agent.kept.into_iter().for_each(|view| stage.on(agent.host).recheck(view));
        while !stage.is_ending() && stage.on(rng.random_range(0..HOSTS)).free(agent.session).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Agent<'_> {
    async fn turn(&mut self) -> Result<()> {
        let (stage, last_host, last_handle) = (self.stage, self.host, self.last_handle.take());
        self.host = stage.route(self.host, last_handle.is_some(), &mut self.rng);
        self.holders.insert(self.host);
        let caller = stage.on(self.host);
        let handle = caller.open(self.session).await?;
        if self.rng.random_ratio(1, 30) {
            // Whoever held its blocks at the open may have left by the time that they are asked for.
            sleep(Duration::from_millis(self.rng.random_range(0..4000))).await;
        }
        if let Some(superseded) = last_handle.filter(|_| self.rng.random_ratio(1, 8))
            && let Ok(view) = stage.on(last_host).resolve(&superseded, u32::MAX).await
        {
            self.expect("its last handle", &superseded, &view);
        }

        let asked = stage.now();
        let view = caller.resolve(&handle, u32::MAX).await?;
        self.expect("its handle", &handle, &view);
        let mut len = view.pinned.len();
        self.hold(view);
        len = len.min(self.habits.blocks - self.rng.random_range(1..=MAX_APPEND));
        loop {
            let count = self.rng.random_range(1..=MAX_APPEND);
            let blocks = stage.new_blocks_of(Size::Mixed, count);
            caller.change(&handle, &Change { at: len, truncate: true, blocks }).await?;
            len += count;
            if len + MAX_APPEND >= self.habits.blocks {
                break;
            }
        }
        (self.whole_since, self.holders, self.last_handle) = (asked, [self.host].into(), Some(handle));
        Ok(())
    }

    fn expect(&self, through: &str, handle: &Handle, view: &View) {
        let what = format!("host-{} to find all of {} through {through}", self.host, self.session.name());
        let failure = (view.pinned.missed() > 0).then(|| format!("it gave {:?}", view.pinned));
        let (holders, since) = (self.holders.iter().copied().collect(), self.whole_since);
        let handle = Some((self.session, handle.inner.handle().epoch));
        self.stage.expect(Expectation { what, holders, handle, since, failure, ..Expectation::default() });
    }

    fn hold(&mut self, view: View) {
        if self.stage.memory == Memory::Tight && self.kept.is_none() && self.rng.random_ratio(1, 40) {
            self.kept = Some(view);
        }
        if let Some(view) = self.kept.take_if(|view| view.taken + VIEW_KEPT < self.stage.now()) {
            self.stage.on(self.host).recheck(view);
        }
    }
}
