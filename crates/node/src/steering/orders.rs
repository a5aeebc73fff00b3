//! Handovers on request: a policy or a draining node asks another node to take a shard or a session.
//!
//! The taker does the work, so nothing is ever begun towards a node that does not answer. An order may arrive late
//! or twice. It names the configuration that it was meant for, and does nothing to any other.

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::policy::Action;
use tensorkeel_core::{Error, NodeId, Result, SessionId, ShardConfig, ShardId};
use tensorkeel_protocol::sessions::Handoff;
use tokio::time::{Instant, sleep};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::prefixes::Prefixes;
use crate::sessions::{Moves, Sessions};
use crate::steering::gauges::Gauges;

/// A handover takes milliseconds unless the metadata store is down.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);

/// Gives orders to other nodes, and carries out theirs.
pub(crate) struct Orders {
    pub(crate) me: NodeId,
    pub(crate) clock: Clock,
    pub(crate) directory: Rc<Directory>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) moves: Rc<Moves>,
    pub(crate) prefixes: Rc<Prefixes>,
    pub(crate) gauges: Rc<Gauges>,
    pub(crate) calls: Rc<Calls<Order, ()>>,
}

/// What a node is asked to do.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Become the owner of this shard.
    Adopt(ShardConfig),
    /// Divide this shard of yours into so many parts.
    Split(ShardConfig, u32),
    /// Become the home of this session, which has so many turns a second.
    Receive(SessionId, f64),
    /// Become the home of this session, in place of a node that is leaving or nearly full.
    TakeOver(SessionId, Handoff),
    /// Only answer.
    Answer,
}

impl Orders {
    /// Starts to take orders.
    pub(crate) fn start(self) -> Rc<Self> {
        let this = Rc::new(self);
        let orders = this.clone();
        this.calls.serve(move |order, deadline| orders.clone().obey(order, deadline));
        this
    }

    /// Returns once `node` has carried out `order`, or `None` if it does not answer.
    pub(crate) async fn give(&self, node: NodeId, order: Order, deadline: Instant) -> Option<Result<()>> {
        self.calls.call(node, order, deadline).await
    }

    async fn obey(self: Rc<Self>, order: Order, deadline: Instant) -> Result<()> {
        match order {
            Order::Adopt(config) => self.adopt(&config, deadline).await,
            Order::Split(config, parts) => self.split(config, parts, deadline).await,
            Order::Receive(session, turns_per_s) => {
                self.moves.move_here(session.clone(), None, deadline).await?;
                self.gauges.received(session, turns_per_s);
                Ok(())
            }
            Order::TakeOver(session, handoff) => self.moves.move_here(session, Some(handoff), deadline).await,
            Order::Answer => Ok(()),
        }
    }

    async fn adopt(&self, config: &ShardConfig, deadline: Instant) -> Result<()> {
        self.directory.drive(|machine, now| machine.stand_for_seat(now, config));
        // An owner that hears this node but is not heard by it would be sealed in vain.
        let silent = || Error::Unavailable(format!("the owner of shard {} does not answer", config.shard));
        self.give(config.owner, Order::Answer, deadline).await.ok_or_else(silent)??;
        let chosen_by = deadline.min(Instant::now() + HANDOVER_TIMEOUT);
        while self.directory.machine().is_choosing_backups(self.clock.now()) && Instant::now() < chosen_by {
            sleep(POLL).await;
        }
        self.check(config)?;
        self.prefixes.copy_hints(config).await?;
        self.check(config)?;
        self.directory.drive(|machine, _| machine.adopt(config.shard));
        self.replaced(config, deadline).await.map(drop)
    }

    async fn split(&self, config: ShardConfig, parts: u32, deadline: Instant) -> Result<()> {
        if !parts.is_power_of_two() || parts > Action::MAX_PARTS {
            return Err(Error::Invalid(format!("parts must be a power of two up to {}", Action::MAX_PARTS)));
        }
        let mut shards = vec![config];
        for _ in 0..parts.ilog2() {
            shards.retain(|config| config.shard.0 < config.last);
            shards.iter().try_for_each(|config| self.check(config))?;
            self.directory.drive(|machine, _| shards.iter().for_each(|config| machine.split(config.shard)));
            for whole in std::mem::take(&mut shards) {
                let lower = self.replaced(&whole, deadline).await?;
                let upper = self.directory.machine().topology().shard_at(whole.last).cloned();
                let upper =
                    upper.filter(|upper| upper.shard != lower.shard).ok_or_else(|| changed(whole.shard))?;
                shards.extend([lower, upper]);
            }
        }
        Ok(())
    }

    fn check(&self, config: &ShardConfig) -> Result<()> {
        let machine = self.directory.machine();
        if machine.topology().shard(config.shard) != Some(config) {
            return Err(changed(config.shard));
        }
        if !machine.could_keep(self.clock.now(), config) {
            return Err(Error::Unavailable(
                "the next owner is draining, or has too few backups that answer".into(),
            ));
        }
        Ok(())
    }

    /// Waits for the configuration that follows `old`, which should be this node's.
    async fn replaced(&self, old: &ShardConfig, deadline: Instant) -> Result<ShardConfig> {
        let deadline = deadline.min(Instant::now() + HANDOVER_TIMEOUT);
        while Instant::now() < deadline {
            sleep(POLL).await;
            match self.directory.machine().topology().shard(old.shard).filter(|new| *new != old) {
                Some(new) if new.owner == self.me => return Ok(new.clone()),
                Some(_) => return Err(changed(old.shard)),
                None => {}
            }
        }
        Err(Error::Unconfirmed(format!("shard {} is as it was; is the metadata store down?", old.shard)))
    }
}

fn changed(shard: ShardId) -> Error {
    Error::Unavailable(format!("shard {shard} has changed meanwhile"))
}
