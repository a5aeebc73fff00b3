//! Agents that take turns while a test does planned work on the cluster, and that excuse nothing but its absent hosts.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::Error;

use crate::fixture::{Fixture, blocks, eventually, numbers};

const AGENTS: usize = 8;
/// Every fourth block is as large as this, so that each change of host needs a stream.
const LARGE_BYTES: usize = 300 << 10;
/// An agent then frees its session and begins another, which bounds the memory.
const SESSION_TURNS: u32 = 24;

pub(crate) struct Agents<'a> {
    cluster: &'a Fixture,
    /// For each host, how often it has left or come back.
    changes: RefCell<Vec<u32>>,
    /// For each host, the turns that it has served.
    turns: RefCell<Vec<u32>>,
    stop: Cell<bool>,
}

impl<'a> Agents<'a> {
    /// Takes turns for as long as `work` lasts, and returns how many. It fails if a turn fails or misses a block.
    pub(crate) async fn during(
        cluster: &'a Fixture,
        work: impl AsyncFnOnce(&Self) -> Result<()>,
    ) -> Result<u32> {
        let zeros = RefCell::new(vec![0; cluster.caches.len()]);
        let this = Self { cluster, changes: zeros.clone(), turns: zeros, stop: Cell::new(false) };
        let work = async {
            this.advance().await?;
            work(&this).await?;
            this.advance().await.map(|()| this.stop.set(true))
        };
        tokio::try_join!(try_join_all((0..AGENTS).map(|agent| this.run(agent))), work)?;
        Ok(this.turns.take().iter().sum())
    }

    /// Sends `host` no new turn, or does so again. Those that it has when it leaves may be sent elsewhere.
    pub(crate) fn toggle(&self, host: usize) {
        self.changes.borrow_mut()[host] += 1;
    }

    /// Waits until every host that is present has served some more turns.
    pub(crate) async fn advance(&self) -> Result<()> {
        let before = self.turns.borrow().clone();
        let has_served =
            |host: usize| !self.is_present(host) || self.turns.borrow()[host] >= before[host] + 20;
        eventually("turns go on", async || Ok((0..before.len()).all(has_served))).await
    }

    fn is_present(&self, host: usize) -> bool {
        self.changes.borrow()[host].is_multiple_of(2)
    }

    async fn run(&self, agent: usize) -> Result<()> {
        let (mut turn, mut host) = (0, agent);
        while !self.stop.get() {
            tokio::time::sleep(Duration::from_millis(10)).await;
            host %= self.cluster.caches.len();
            let (name, changes) = (name_of(agent, turn), self.changes.borrow()[host]);
            if !self.is_present(host) {
                host += 1;
                continue;
            }
            let len = turn % SESSION_TURNS;
            match self.take_turn(host, agent, turn).await {
                Ok(found) => {
                    ensure!(
                        found == Vec::from_iter(0..len),
                        "{name} had {found:?} of {len} blocks on host {host}"
                    );
                    self.turns.borrow_mut()[host] += 1;
                    turn += 1;
                    host += usize::from(turn % 3 == 0);
                }
                // The layer has moved the session since it was opened, and the engine opens it again.
                Err(Error::Moved(_)) => {}
                Err(Error::Unavailable(_) | Error::Unconfirmed(_))
                    if self.changes.borrow()[host] != changes => {}
                Err(error) => return Err(error).context(format!("a turn of {name} on host {host}")),
            }
        }
        Ok(())
    }

    async fn take_turn(&self, host: usize, agent: usize, turn: u32) -> tensorkeel_client::Result<Vec<u32>> {
        let (cache, len) = (&self.cluster.caches[host], turn % SESSION_TURNS);
        let session = cache.open(&name_of(agent, turn)).await?;
        let found = numbers(&session.resolve_first(len).await?);
        session
            .append_at(len, blocks(len..len + 1, if len.is_multiple_of(4) { LARGE_BYTES } else { 4096 }))
            .await?;
        // One turn later than its last, so that a repeated turn never meets a freed session.
        if len == 0 && turn > 0 {
            cache.free(&name_of(agent, turn - 1)).await?;
        }
        Ok(found)
    }
}

fn name_of(agent: usize, turn: u32) -> String {
    format!("agent-{agent}-{}", turn / SESSION_TURNS)
}
