//! Runs the policies, turns their proposals into orders, and keeps a log of what came of them.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use tensorkeel_core::engine::{PolicyRequest, PolicyResponse};
use tensorkeel_core::policy::{Action, Decision, Load, PolicyInfo, Proposal, Rules};
use tensorkeel_core::{Error, Name, NodeId, NodeKey, Result, ShardConfig, ShardId};
use tensorkeel_protocol::policy::{DEFAULTS, Damper, Observer, Policy, Report};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::steering::migration::{MEMORY, MEMORY_PURPOSE};
use crate::steering::orders::{Order, Orders};
use crate::steering::rules::Rulebook;

/// The policy that each node runs for itself, since it needs to know nothing of the others.
pub(crate) const WEIGHTS: &str = "weights";
const WEIGHTS_PURPOSE: &str = "loads rollouts again after their node has restarted";
/// A little longer than between reports, so that each round sees what the last one did.
const ROUND: Duration = Duration::from_millis(1100);
const ROUND_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_PROPOSALS: usize = 256;
const MAX_REASON_BYTES: usize = 1024;
const MAX_DECISIONS: usize = 1024;
/// Shards never merge, and each makes a failover longer. The default policy stops at about half of this.
const MAX_SHARDS_PER_MEMBER: usize = 64;

/// What a node does while it is the coordinator. Otherwise this sleeps.
pub(super) struct Coordinator {
    clock: Clock,
    directory: Rc<Directory>,
    orders: Rc<Orders>,
    rules: Rc<Rulebook>,
    acting: watch::Sender<bool>,
    observer: RefCell<Observer>,
    log: RefCell<VecDeque<Decision>>,
    /// How many shards each split that is under way will add.
    splits: RefCell<Vec<Weak<usize>>>,
}

impl Coordinator {
    pub(super) fn start(
        clock: Clock,
        directory: Rc<Directory>,
        orders: Rc<Orders>,
        rules: Rc<Rulebook>,
    ) -> Rc<Self> {
        let (observer, log, splits) = Default::default();
        let this = Rc::new(Self {
            clock,
            directory,
            orders,
            rules,
            acting: watch::Sender::new(false),
            observer,
            log,
            splits,
        });
        for policy in DEFAULTS {
            spawn_local(this.clone().run(policy));
        }
        this
    }

    pub(super) fn set_acting(&self, acting: bool) {
        self.acting.send_if_modified(|before| std::mem::replace(before, acting) != acting);
    }

    pub(super) fn hear(&self, from: NodeId, report: Report) {
        self.observer.borrow_mut().hear(self.clock.now(), from, report);
    }

    pub(super) fn forget(&self, node: NodeId) {
        self.observer.borrow_mut().forget(node);
    }

    pub(super) async fn serve(&self, request: PolicyRequest, deadline: Instant) -> Result<PolicyResponse> {
        Ok(match request {
            PolicyRequest::List => PolicyResponse::Policies(self.list(&self.rules.current())),
            PolicyRequest::Switch { policy, enabled } => {
                let switch = |rules: &mut Rules| {
                    _ = if enabled {
                        rules.disabled.remove(&policy)
                    } else {
                        rules.disabled.insert(policy.clone())
                    }
                };
                PolicyResponse::Policies(self.list(&self.rules.change(switch).await?))
            }
            PolicyRequest::Observe => PolicyResponse::Load(self.load()),
            PolicyRequest::Log => PolicyResponse::Decisions(self.log.borrow().iter().cloned().collect()),
            PolicyRequest::Propose(policy, _) if !self.rules.allows(policy.as_str()) => {
                return Err(Error::Unavailable(format!("the policy {policy} is turned off")));
            }
            PolicyRequest::Propose(_, proposals) if proposals.len() > MAX_PROPOSALS => {
                return Err(Error::Invalid(format!("a round has at most {MAX_PROPOSALS} proposals")));
            }
            PolicyRequest::Propose(policy, proposals) => {
                PolicyResponse::Decisions(self.decide(&policy, proposals, deadline).await)
            }
        })
    }

    /// Each policy has a task of its own, so that a long move of a session holds up no shard.
    async fn run(self: Rc<Self>, policy: &'static dyn Policy) {
        let (mut acting, mut damper) = (self.acting.subscribe(), Damper::default());
        while acting.wait_for(|acting| *acting).await.is_ok() {
            sleep(ROUND).await;
            let is_founded = self.directory.machine().topology().is_complete();
            if *acting.borrow() && is_founded && self.rules.allows(policy.name()) {
                let proposals = damper.round(policy, &self.load());
                self.decide(&name(policy.name()), proposals, Instant::now() + ROUND_TIMEOUT).await;
            } else {
                damper = Damper::default();
            }
        }
    }

    fn load(&self) -> Load {
        self.observer.borrow_mut().load(self.clock.now(), self.directory.machine().topology())
    }

    async fn decide(&self, policy: &Name, proposals: Vec<Proposal>, deadline: Instant) -> Vec<Decision> {
        join_all(proposals.into_iter().map(async |Proposal { action, mut reason }| {
            reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
            let error = self.carry_out(&action, deadline).await.err().map(|error| error.to_string());
            tracing::info!(%policy, %action, reason, error, "decided");
            let unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64);
            let decision = Decision { unix_ms, policy: policy.clone(), action, reason, error };
            let mut log = self.log.borrow_mut();
            if log.len() == MAX_DECISIONS {
                log.pop_front();
            }
            log.push_back(decision.clone());
            decision
        }))
        .await
    }

    async fn carry_out(&self, action: &Action, deadline: Instant) -> Result<()> {
        let (node, order) = self.order_for(action)?;
        let _split = match &order {
            Order::Split(config, parts) => Some(self.admit_split(config, *parts)?),
            _ => None,
        };
        let Some(outcome) = self.orders.give(node, order, deadline).await else {
            self.forget(node);
            return Err(Error::Unconfirmed("the node that was to do it does not answer".into()));
        };
        if outcome.is_ok() && matches!(action, Action::MoveSession { .. }) {
            self.observer.borrow_mut().moved();
        }
        outcome
    }

    /// The new shards count against the limit for as long as the result lives.
    fn admit_split(&self, config: &ShardConfig, parts: u32) -> Result<Rc<usize>> {
        let (directory, mut splits) = (self.directory.machine(), self.splits.borrow_mut());
        let (shards, members) = (directory.topology().shards().len(), directory.topology().seats());
        splits.retain(|split| split.strong_count() > 0);
        let pending: usize = splits.iter().filter_map(Weak::upgrade).map(|added| *added).sum();
        let added = Rc::new(parts.clamp(1, Action::MAX_PARTS) as usize - 1);
        // Only a few can have more than half of a fair range, and they cannot be handed over whole.
        let is_large = u64::from(config.last.0 - config.shard.0.0) * 2 * members as u64 > u32::MAX.into();
        if !is_large && shards + pending + *added > MAX_SHARDS_PER_MEMBER * members {
            return Err(Error::Full(format!(
                "a cluster has at most {MAX_SHARDS_PER_MEMBER} shards for each node that may own any"
            )));
        }
        splits.push(Rc::downgrade(&added));
        Ok(added)
    }

    fn order_for(&self, action: &Action) -> Result<(NodeId, Order)> {
        let directory = self.directory.machine();
        let node = |name: &Name| {
            let member = directory.topology().member(NodeKey::of(name)).map(|member| member.id);
            member.ok_or_else(|| Error::Invalid(format!("the cluster has no node called {name:?}")))
        };
        let config = |shard: &ShardId| {
            let config = directory.topology().shard(*shard).cloned();
            config.ok_or_else(|| Error::Invalid(format!("there is no shard {shard}")))
        };
        match action {
            Action::MoveShard { shard, to } => Ok((node(to)?, Order::Adopt(config(shard)?))),
            Action::SplitShard { shard, parts } => {
                config(shard).map(|config| (config.owner, Order::Split(config, *parts)))
            }
            Action::MoveSession { session, to } => {
                Ok((node(to)?, Order::Receive(session.clone(), self.observer.borrow().turns_per_s(session))))
            }
        }
    }

    fn list(&self, rules: &Rules) -> Vec<PolicyInfo> {
        let log = self.log.borrow();
        let others = log.iter().map(|decision| &decision.policy).chain(&rules.disabled);
        let mut purposes: BTreeMap<_, _> = others.map(|name| (name.clone(), "an operator's own")).collect();
        purposes.extend(DEFAULTS.map(|policy| (name(policy.name()), policy.purpose())));
        purposes.extend([(name(WEIGHTS), WEIGHTS_PURPOSE), (name(MEMORY), MEMORY_PURPOSE)]);
        let info = |(name, purpose): (Name, &str)| PolicyInfo {
            enabled: !rules.disabled.contains(&name),
            name,
            purpose: purpose.into(),
        };
        purposes.into_iter().map(info).collect()
    }
}

fn name(built_in: &'static str) -> Name {
    Name::new(built_in).expect("built-in policies have names")
}
