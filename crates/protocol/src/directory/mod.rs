//! One node's part in the cache directory: as a requester, an owner, a backup and a successor.
//!
//! [`Directory`] only routes. Each rule lives in the module named after it, and `journal/fencing.md` says why
//! they hold together.

mod checkpoint;
mod group;
mod handover;
mod lease;
mod log;
mod message;
mod needs;
mod patience;
mod recovery;
mod replica;
mod replicas;
mod requester;
mod seats;
mod succession;
mod tail;
mod topology;
mod transfers;
mod withheld;

use std::collections::BTreeSet;
use std::time::Duration;

pub use checkpoint::Checkpoint;
use checkpoint::Checkpoints;
use group::Group;
use handover::Plan;
use lease::Leases;
use message::Outbox;
pub use message::{Action, Message, ReplicaId};
use needs::Situation;
pub use patience::MAX_LEASE_STRETCH;
pub use recovery::RECOVERY_TERMS;
use replica::Role;
use replicas::Replicas;
pub use requester::Doubt;
use requester::Requester;
use succession::Succession;
pub use tail::Tail;
use tensorkeel_core::{Member, NodeId, NodeKey, ShardConfig, ShardId, Slot, Tenant};
pub use topology::Topology;
pub use transfers::{Part, Subject, TransferId};

use crate::state::{Command, Entry, RequestId, ShardState, ShardTime};
use crate::{Safeguard, Time};

/// The [`Settings::hedge`] of a node: many round trips in a data centre, and little for a turn to lose.
pub const HEDGE: Duration = Duration::from_millis(2);
const TICKS_PER_TERM: u32 = 5;
/// Each handover begins at a tick, and a host that stops has only seconds for several in a row, however long the lease is.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(400);
/// Terms for which a node without a seat keeps its backups ready, once it has been told of a shard to come.
const CANDIDACY_TERMS: u32 = 100;

/// The directory on one node. After any call, carry out what [`Directory::poll_action`] yields.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Directory {
    settings: Settings,
    topology: Topology,
    leases: Leases,
    replicas: Replicas,
    checkpoints: Checkpoints,
    succession: Succession,
    requester: Requester,
    out: Outbox,
    next_tick: Time,
    /// It has no part in the directory and no open request, and needs no tick until that changes.
    is_asleep: bool,
    candidate_until: Time,
}

/// What a directory needs to know of its node and its cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Settings {
    /// This process.
    pub me: NodeId,
    /// The term of a lease while no peer is late. Every timeout is a multiple of it.
    pub lease: Duration,
    /// The least that an owner waits for one backup before it turns to the other. With zero it sends to both at once.
    pub hedge: Duration,
    /// The first shards are founded once this many members have joined. It is the same on all nodes.
    pub initial_hosts: u32,
    /// For how many owners they are made. It is the same on all nodes.
    pub first_owners: u32,
    /// How many members own shards at most. It is the same on all nodes.
    pub max_owners: u32,
    /// The generation of those shards.
    pub generation: u32,
}

/// The load on one shard that this node owns.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct OwnedShard {
    /// The shard and its configuration.
    pub replica: ReplicaId,
    /// Its last slot.
    pub last: Slot,
    /// Requests since that configuration was issued.
    pub requests: u64,
    /// The share of the latest ones that concern its busiest name.
    pub hottest_share: f64,
    /// Names listed.
    pub entries: usize,
    /// Those and their chunks together.
    pub size: usize,
    /// Entries that its log still keeps.
    pub log_entries: usize,
}

/// One replica on this node, whether or not its configuration has been issued.
#[derive(Debug, Clone, Copy)]
pub struct ReplicaView<'a> {
    /// Its configuration.
    pub config: &'a ShardConfig,
    /// What it has applied.
    pub state: &'a ShardState,
    /// It accepts nothing any more.
    pub sealed: bool,
}

/// Borrows the parts that a judgement reads, and leaves the others free to be changed.
macro_rules! situation {
    ($directory:ident, $now:expr) => {
        &Situation {
            now: $now,
            settings: &$directory.settings,
            topology: &$directory.topology,
            leases: &$directory.leases,
            replicas: &$directory.replicas,
            checkpoints: &$directory.checkpoints,
            group: $directory.group($now),
        }
    };
}

impl Directory {
    /// A directory that knows nothing and is in no group.
    pub fn new(now: Time, settings: Settings) -> Self {
        Self {
            settings,
            topology: Topology::with_max_owners(settings.max_owners),
            leases: Leases::new(settings.lease),
            replicas: Replicas::new(&settings),
            checkpoints: Checkpoints::default(),
            succession: Succession::new(settings.me),
            requester: Requester::new(settings.lease),
            out: Outbox::new(settings.me),
            next_tick: now,
            is_asleep: false,
            candidate_until: now,
        }
    }

    /// Takes what an earlier life saved of [`Directory::checkpoints`], however long ago. Call it before any input.
    pub fn load(&mut self, now: Time, checkpoints: impl IntoIterator<Item = Checkpoint>) {
        checkpoints.into_iter().for_each(|checkpoint| self.checkpoints.keep(now, checkpoint));
    }

    /// Has states travel in pieces of about so many chunks. Tests want smaller ones than a node does.
    pub fn set_piece_size(&mut self, chunks: usize) {
        self.out.transfers.piece_size = chunks;
    }

    /// The operators' rules have come to `version`, and tell of new erasures of these tenants.
    ///
    /// This must come before the news of any later death.
    pub fn note_rules(&mut self, version: u64, erased: &[Tenant]) {
        self.requester.rules = version;
        for tenant in erased {
            self.requester.erased.insert(tenant.to_string());
            self.topology.last_erasure = version;
        }
    }

    /// This node has nothing left of what `tenant` had before its last erasure, so shards may take its writes again.
    pub fn note_followed(&mut self, tenant: &Tenant) {
        self.requester.erased.remove(tenant.as_str());
    }

    /// Whether this node has followed every erasure of `tenant` that it has heard of.
    pub fn has_followed(&self, tenant: &Tenant) -> bool {
        !self.requester.erased.contains(tenant.as_str())
    }

    /// Whether a large state is on its way to or from this node.
    pub fn is_transferring(&self) -> bool {
        !self.out.transfers.is_idle()
    }

    /// Seals every replica for good, because the process is about to end. Then save [`Directory::checkpoints`].
    pub fn stop(&mut self, now: Time) {
        for checkpoint in self.replicas.stop(now, &self.topology) {
            self.checkpoints.share(now, checkpoint, &mut self.out);
        }
    }

    /// Whether waiting after [`Directory::stop`] would make no checkpoint here or on a backup more useful.
    pub fn has_shared_checkpoints(&self) -> bool {
        self.checkpoints.are_shared(&self.topology)
    }

    /// The checkpoints that may still be needed, those of earlier lives included.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.checkpoints.iter()
    }

    /// Sends `command` to the shard of `slot`. An [`Action::Answer`] follows once it has committed.
    pub fn submit(&mut self, now: Time, slot: Slot, command: Command) -> RequestId {
        let id = self.requester.submit(now, &self.topology, slot, command, &mut self.out);
        self.deliver_to_self(now);
        id
    }

    /// The caller of an unanswered request has stopped waiting.
    pub fn give_up(&mut self, id: RequestId) -> Doubt {
        self.requester.give_up(id)
    }

    /// Begins to look for backups, if this node has no seat, because it is about to be given a shard.
    ///
    /// That has been issued as `config`, which this node's watch may not have shown yet.
    pub fn stand_for_seat(&mut self, now: Time, config: &ShardConfig) {
        self.learn(now, std::slice::from_ref(config));
        let takes_part = self.takes_part(now);
        self.candidate_until = now + self.settings.lease * CANDIDACY_TERMS;
        if !takes_part {
            self.handle_timeout(now);
        }
        self.deliver_to_self(now);
    }

    /// Whether it has yet to hear from a node that it would choose as a backup.
    pub fn is_choosing_backups(&self, now: Time) -> bool {
        !self.group(now).decided
    }

    /// Tries once to become the owner of `shard`.
    pub fn adopt(&mut self, shard: ShardId) {
        self.succession.wish(shard, Plan::Replace);
    }

    /// Tries once to become the owner of both halves of `shard`.
    pub fn split(&mut self, shard: ShardId) {
        self.succession.wish(shard, Plan::Split);
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.notice_own_pause(now);
        self.route(now, from, message);
        self.deliver_to_self(now);
    }

    /// The time given by [`Directory::poll_timeout`] has come.
    pub fn handle_timeout(&mut self, now: Time) {
        self.notice_own_pause(now);
        self.next_tick = now + self.tick_interval();
        self.renew_leases(now);
        self.tick_transfers();
        self.replicas.tick(now, &self.leases, &self.topology, &mut self.out);
        self.requester.tick(now, &self.topology, &mut self.out);
        self.succession.tick(situation!(self, now), &mut self.out);
        self.is_asleep = self.may_sleep(now);
        self.deliver_to_self(now);
    }

    /// The time given by [`Directory::poll_hedge`] has come.
    pub fn handle_hedge(&mut self, now: Time) {
        self.replicas.hedge_all(now, &mut self.out);
    }

    /// The link to `peer` broke, so messages in either direction may have been lost.
    pub fn handle_reset(&mut self, peer: NodeId) {
        self.requester.link_broke(&self.topology, peer);
        for config in self.topology.shards().filter(|config| config.owner == peer) {
            self.out.act(Action::Recheck(config.clone()));
        }
        // If the process has ended, trying to reach it shows that long before a lease would.
        if self.leases.involves(peer) {
            self.out.send(peer, Message::Beat);
        }
    }

    /// `peer` refuses connections, so its process has ended.
    pub fn handle_gone(&mut self, now: Time, peer: NodeId) {
        if self.leases.gone(peer) {
            self.handle_timeout(now);
        }
    }

    /// The metadata store's watch has news. The first call gives all that it holds.
    pub fn handle_update(
        &mut self,
        now: Time,
        members: Vec<Member>,
        forgotten: &[NodeKey],
        shards: &[ShardConfig],
    ) {
        let have_members_changed = !members.is_empty() || !forgotten.is_empty();
        forgotten.iter().for_each(|key| self.topology.forget_member(*key));
        members.into_iter().for_each(|member| self.topology.learn_member(member));
        self.succession.members_changed();
        for config in shards {
            let strangers = self.replicas.get(config.into()).into_iter().flat_map(|it| &it.strangers);
            self.topology.infer_forgotten(config, strangers.copied());
        }
        self.learn(now, shards);
        if have_members_changed && self.topology.members().len() >= self.settings.initial_hosts as usize {
            self.topology.review_founders();
        }
        self.deliver_to_self(now);
    }

    /// An [`Action::DeclareIntent`] has ended, with the shards' records if it succeeded.
    pub fn intent_finished(&mut self, now: Time, records: Option<&[ShardConfig]>) {
        self.notice_own_pause(now);
        self.learn(now, records.unwrap_or_default());
        self.succession.intent_finished(situation!(self, now), records.is_some(), &mut self.out);
        self.deliver_to_self(now);
    }

    /// An [`Action::Swap`] has ended, with the records as they then stood, or none if that is not known.
    pub fn swap_finished(&mut self, now: Time, records: &[ShardConfig]) {
        self.learn(now, records);
        self.succession.swap_finished(&mut self.out);
        self.deliver_to_self(now);
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.actions.pop_front()
    }

    /// When to call [`Directory::handle_timeout`].
    pub fn poll_timeout(&self) -> Time {
        self.next_tick
    }

    /// Whether that call can be left out. Any other input may end this.
    pub fn is_asleep(&self) -> bool {
        self.is_asleep
    }

    /// When to call [`Directory::handle_hedge`]. Nearly always a backup answers first, and this is withdrawn.
    pub fn poll_hedge(&self) -> Option<Time> {
        self.replicas.next_hedge()
    }

    /// What this node knows of the cluster.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Whether every slot has an owner, this node is not isolated, and nothing that this node takes part in should change.
    ///
    /// That includes its former lives' groups. They are a member short, so the next restart could lose their shards.
    /// So could that of an owner which has gone on alone. While the store fails, only its awaited backup is unsettled.
    pub fn is_settled(&self, now: Time) -> bool {
        let situation = situation!(self, now);
        let has_its_group = |config: &ShardConfig| {
            config.owner != self.settings.me || config.backups == situation.group.backups
        };
        let is_former_life = |node: NodeId| node.key == self.settings.me.key && node != self.settings.me;
        self.topology.is_complete()
            && !self.topology.shards().flat_map(ShardConfig::members).any(is_former_life)
            && !self.replicas.issued(&self.topology).any(|replica| replica.is_bare)
            && !situation.is_isolated()
            && !situation.is_awaited_as_backup()
            && self.checkpoints.issued(&self.topology).next().is_none()
            && (self.topology.shards().all(has_its_group) && self.succession.is_idle(situation)
                || self.succession.is_left_alone(situation))
    }

    /// Whether this node hears no other host, although it needs one.
    pub fn is_isolated(&self, now: Time) -> bool {
        situation!(self, now).is_isolated()
    }

    /// Whether it has found all other hosts silent, although it needs one or one may serve a shard without it.
    pub fn hears_nobody(&self, now: Time) -> bool {
        let situation = situation!(self, now);
        (situation.is_isolated() || situation.shares_shards_with_the_silent())
            && (situation.group.decided || situation.group.probed.is_empty())
    }

    /// Whether a shard has dropped a request because it knows of another life of this node. Only a restart mends that.
    pub fn is_superseded(&self) -> bool {
        self.requester.is_superseded
    }

    /// Whether this node could own the shard of `config` with as many backups as that has without the draining.
    pub fn could_keep(&self, now: Time, config: &ShardConfig) -> bool {
        let stays =
            |node: &NodeId| self.topology.member(node.key).is_some_and(|member| member.may_keep_shards());
        let stays = |node: &NodeId| stays(node) && !self.topology.is_degraded(*node);
        let situation = situation!(self, now);
        stays(&self.settings.me)
            && !situation.is_stopping()
            && situation.group.decided
            && !situation.group.is_cut_off
            && situation.group.backups.len() + 1 >= config.members().filter(stays).count()
    }

    /// How many shards this node owns, or has set out to take.
    pub fn claimed_shards(&self) -> usize {
        let owned = self.topology.shards().filter(|config| config.owner == self.settings.me);
        BTreeSet::from_iter(owned.map(|config| config.shard).chain(self.succession.sought())).len()
    }

    /// How many shards it may be a backup of. One that is only staged here may have been issued, or may yet be.
    pub fn backup_seats(&self) -> usize {
        let is_new = |config: &&ShardConfig| {
            config.owner != self.settings.me
                && self.topology.shard(config.shard).is_none_or(|it| !it.backups.contains(&self.settings.me))
        };
        let staged = self.replicas.iter().map(|replica| &replica.config).filter(is_new);
        self.topology.backup_seats(self.settings.me) + staged.count()
    }

    /// Whether this node drains and has left every group. It may then be stopped at any moment, so it joins no other.
    pub fn has_retired(&self) -> bool {
        self.topology.member(self.settings.me.key).is_some_and(|member| !member.may_keep_shards())
            && self.replicas.iter().next().is_none()
            && self.claimed_shards() + self.backup_seats() == 0
    }

    /// For how long the shard of `slot` has left a request of this node unanswered.
    pub fn stalled_for(&self, now: Time, slot: Slot) -> Duration {
        self.requester.stalled_for(now, &self.topology, slot)
    }

    /// The owner of each shard that has left an open request of this node unanswered for a while.
    pub fn stalled_owners(&self) -> impl Iterator<Item = NodeId> {
        self.requester.stalled(&self.topology).map(|config| config.owner)
    }

    /// For how long a request of this node has waited for a backup of the shard of `slot` to hear of a removal.
    pub fn withheld_for(&self, now: Time, slot: Slot) -> Duration {
        let since = self.topology.shard_at(slot).and_then(|config| self.requester.withheld_since(config));
        now.since(since.unwrap_or(now))
    }

    /// The shards that this node owns.
    pub fn owned(&self) -> impl Iterator<Item = OwnedShard> {
        self.replicas.issued(&self.topology).filter_map(|replica| {
            let Role::Owner(log) = &replica.role else { return None };
            Some(OwnedShard {
                replica: (&replica.config).into(),
                requests: log.requests,
                last: replica.config.last,
                hottest_share: log.hottest_share(),
                entries: replica.state.entries(),
                size: crate::state::MAX_ENTRIES - replica.state.room(),
                log_entries: log.len(),
            })
        })
    }

    /// Every replica on this node.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaView<'_>> {
        self.replicas.iter().map(|replica| ReplicaView {
            config: &replica.config,
            state: &replica.state,
            sealed: matches!(replica.role, Role::Sealed { .. }),
        })
    }

    /// What this node has applied of `config`, if it is in that group and has its contents.
    pub fn state_of(&self, config: &ShardConfig) -> Option<&ShardState> {
        self.replicas.get(config.into()).filter(|replica| !replica.is_bare).map(|replica| &replica.state)
    }

    /// The committed state of the shard of `slot`, if this node is in its group. It may be a moment behind.
    ///
    /// An owner that has sealed has none: it has applied entries that no backup had, and a rival's cut may lack them.
    pub fn state_at(&self, slot: Slot) -> Option<&ShardState> {
        let replica = self.replicas.get(self.topology.shard_at(slot)?.into()).filter(|it| !it.is_bare)?;
        let is_sealed_owner =
            replica.config.owner == self.settings.me && matches!(replica.role, Role::Sealed { .. });
        (!is_sealed_owner || !Safeguard::SealedOwnersDoNotAnswer.is_on()).then_some(&replica.state)
    }

    /// Whether the shard of `slot` has been lost since the cluster was founded.
    pub fn has_been_lost(&self, slot: Slot) -> bool {
        self.topology.shard_at(slot).is_some_and(|it| it.token.generation > self.settings.generation)
    }

    /// How long this node now waits for a silent peer.
    pub fn lease(&self) -> Duration {
        self.leases.term()
    }

    /// The committed state of the shard of `slot` and the shard's present time, if this node is its unsealed owner.
    pub fn owned_at(&self, now: Time, slot: Slot) -> Option<(&ShardState, ShardTime)> {
        let replica = self.replicas.get(self.topology.shard_at(slot)?.into())?;
        let Role::Owner(log) = &replica.role else { return None };
        Some((&replica.state, log.time(now)))
    }

    /// How many requests this node has logged as an owner.
    pub fn requests(&self) -> u64 {
        self.replicas.requests
    }

    /// How many shards this node has taken from an owner that had not planned it.
    pub fn takeovers(&self) -> u64 {
        self.succession.takeovers
    }

    fn route(&mut self, now: Time, from: NodeId, message: Message) {
        match message {
            Message::Request { replica, id, oldest_open, followed, command } => {
                self.compare_notes(now, from, replica);
                let entry = Entry { from, id, oldest_open, followed, at: ShardTime::default(), command };
                if !self.replicas.request(now, replica, entry, &self.leases, &mut self.out) {
                    self.out.send(from, Message::Refused(id));
                }
            }
            Message::Reply { id, token, reply } => {
                self.requester.replied(now, &self.topology, id, token, reply, &mut self.out)
            }
            Message::Refused(id) => self.requester.refused(now, id),
            Message::Withheld(id) => self.requester.withheld(id),
            Message::Notice(notice) => self.out.act(Action::Notice(notice)),
            Message::Locate(slot, known) => {
                if let Some(config) = self.topology.shard_at(slot).filter(|it| it.token.epoch > known) {
                    self.out.send(from, Message::Issued(config.clone()));
                }
            }
            Message::Issued(config) => self.learn(now, &[config]),
            // An owner that has not heard of the drain finds this node silent, and chooses another backup.
            Message::Beat
            | Message::Stage(..)
            | Message::StageFrom(..)
            | Message::StageBare(_)
            | Message::Part(..)
                if self.has_retired() => {}
            // It stages nothing more, so an owner that took it for a backup would wait for as long as the process lasts.
            Message::Beat if self.replicas.stopped => {}
            Message::Beat => {
                self.leases.grant(now, from);
                self.out.send(from, Message::Renewed);
            }
            Message::Renewed => self.leases.renewed(now, from),
            Message::Seal { replica, .. }
                if self.checkpoints.get(replica).is_some() || self.replicas.get(replica).is_none() =>
            {
                self.compare_notes(now, from, replica);
                let checkpoint = self.checkpoints.get(replica).cloned().map(Box::new);
                self.out.send(from, Message::Saved(replica, checkpoint));
            }
            Message::Behind(replica) if self.out.transfers.is_sending(from, &Subject::CatchUp(replica)) => {}
            Message::Replicate { replica, .. }
            | Message::Working(replica)
            | Message::CatchUp(replica, _)
            | Message::Replicated(replica, _)
            | Message::Behind(replica)
            | Message::Fenced(replica)
            | Message::Seal { replica, .. } => {
                self.compare_notes(now, from, replica);
                if matches!(message, Message::Working(_)) {
                    self.checkpoints.postpone(now, replica);
                }
                self.replicas.handle(now, from, replica, message, &mut self.leases, &mut self.out);
            }
            Message::Sealed(replica, state) => {
                self.succession.sealed(
                    situation!(self, now),
                    from,
                    replica,
                    Some((from, *state)),
                    &mut self.out,
                );
            }
            Message::SealedWith(replica, more) => {
                // If this node has more, that stands in for the sender's state. Its own seal gives no less.
                let own = self.replicas.get(replica).and_then(|own| own.with(&more, &self.out.transfers));
                if let Some((state, tail)) = own {
                    self.succession.keep_tail(replica, tail);
                    self.route(now, from, Message::Sealed(replica, Box::new(state)));
                }
            }
            Message::Saved(replica, checkpoint) => {
                let seal = checkpoint.map(|checkpoint| (checkpoint.member, checkpoint.state));
                self.succession.sealed(situation!(self, now), from, replica, seal, &mut self.out);
            }
            Message::Keep(checkpoint) => {
                self.out.send(from, Message::Kept((&checkpoint.config).into()));
                self.checkpoints.keep(now, *checkpoint);
                self.checkpoints.drop_obsolete(&self.topology);
            }
            Message::Kept(replica) => self.checkpoints.confirmed(from, replica),
            Message::Stage(config, state) if !self.topology.is_obsolete(&config) => {
                self.leases.grant(now, from);
                self.replicas.stage(config, *state, &self.topology, &mut self.out);
            }
            Message::StageFrom(config, former, more) if !self.topology.is_obsolete(&config) => {
                self.leases.grant(now, from);
                self.replicas.stage_from(config, (former, &more), &self.topology, &mut self.out);
            }
            Message::StageBare(config) if !self.topology.is_obsolete(&config) => {
                self.leases.grant(now, from);
                self.replicas.stage_bare(config, &self.topology, &mut self.out);
            }
            Message::Lacks(replica, has) => self.succession.lacks(from, replica, has, &mut self.out),
            Message::Stage(config, _) | Message::StageFrom(config, ..) | Message::StageBare(config) => {
                self.route(now, from, Message::Locate(config.shard.0, 0))
            }
            Message::Staged(replica) => self.succession.staged(from, replica, &mut self.out),
            Message::Part(id, index, part) => self.take_part(now, from, (id, index, part)),
            Message::Received(id, parts) => {
                self.leases.renewed(now, from);
                self.out.transfers.confirmed(from, id, parts, &mut self.out.actions);
            }
        }
    }

    fn take_part(&mut self, now: Time, from: NodeId, part: (TransferId, u64, Part)) {
        // The sender's beats and renewals may be waiting behind its parts.
        self.leases.grant(now, from);
        self.leases.renewed(now, from);
        if let Part::Begin(Subject::Stage(config), _) = &part.2 {
            if self.topology.is_obsolete(config) {
                self.route(now, from, Message::Locate(config.shard.0, 0));
            } else if self.replicas.get(config.into()).is_some() {
                self.out.send(from, Message::Staged(config.into()));
            }
        }
        let is_wanted = |subject: &Subject| match subject {
            _ if self.topology.has_replaced(subject.replica()) => false,
            Subject::Sealed(_) | Subject::Saved(..) => self.succession.is_sealing(subject.replica()),
            Subject::Stage(config) => self.replicas.get(config.into()).is_none() && !self.replicas.stopped,
            Subject::CatchUp(_) | Subject::Keep(..) => true,
        };
        let (whole, answer) = self.out.transfers.receive(from, part, is_wanted);
        // What follows from it must reach the sender first, or that might begin again.
        whole.into_iter().for_each(|message| self.route(now, from, message));
        self.out.send(from, answer);
    }

    fn tick_transfers(&mut self) {
        let is_needed = |to, subject: &Subject| match subject {
            Subject::Stage(config) => self.succession.awaits(to, config.into()),
            _ => !self.topology.has_replaced(subject.replica()),
        };
        self.out.transfers.tick(is_needed, &mut self.out.actions);
    }

    /// `peer` uses `replica`, which it would not if that had not been issued. Whoever is behind learns.
    fn compare_notes(&mut self, now: Time, peer: NodeId, replica: ReplicaId) {
        match self.topology.shard(replica.shard) {
            Some(known) if known.token == replica.token => {}
            Some(known) if known.token.epoch > replica.token.epoch => {
                self.out.send(peer, Message::Issued(known.clone()))
            }
            _ => {
                let staged = self.replicas.get(replica).map(|replica| replica.config.clone());
                self.learn(now, staged.as_slice());
            }
        }
    }

    fn learn(&mut self, now: Time, configs: &[ShardConfig]) {
        for config in configs {
            let former = self.topology.regrouped_by(config);
            if self.topology.learn_config(config) {
                let sealed = former.and_then(|it| self.replicas.get(it));
                for (holder, notice) in sealed.iter().flat_map(|it| &it.unsent) {
                    self.out.send(*holder, Message::Notice(notice.clone()));
                }
                self.replicas.drop_obsolete(&self.topology, self.out.transfers.large_size());
                self.checkpoints.drop_obsolete(&self.topology);
                self.succession.issued(config, &mut self.out);
                self.requester.issued(now, &self.topology, config, &mut self.out);
                let news = if former.is_some() { Action::Regrouped } else { Action::Recheck };
                self.out.act(news(config.clone()));
            }
        }
    }

    /// Whether this node keeps any of the directory, or may be about to. Only then does it exchange beats.
    fn takes_part(&self, now: Time) -> bool {
        self.topology.has_seat(self.settings.me.key)
            || now < self.candidate_until
            || self.replicas.iter().next().is_some()
            || self.checkpoints.iter().next().is_some()
            || self.succession.is_engaged()
    }

    fn may_sleep(&self, now: Time) -> bool {
        !self.takes_part(now)
            && !self.succession.has_news()
            && self.requester.is_idle()
            && self.out.transfers.is_idle()
    }

    fn group(&self, now: Time) -> Group {
        match self.takes_part(now) {
            true => Group::choose(now, self.settings.me, &self.topology, &self.leases),
            false => Group::unsought(),
        }
    }

    fn renew_leases(&mut self, now: Time) {
        let me = self.settings.me;
        let mut backups = self.group(now).probed;
        backups.extend(self.succession.veterans());
        let mut owners = Vec::new();
        for config in self.replicas.issued(&self.topology).map(|replica| &replica.config) {
            if config.owner == me { backups.extend(&config.backups) } else { owners.push(config.owner) }
        }
        self.leases.watch_owners(now, &owners);
        self.leases.beat(now, self.tick_interval() / 2, &backups, &mut self.out);
    }

    /// A tick that is long overdue means that this process was paused or starved.
    fn notice_own_pause(&mut self, now: Time) {
        let late = now.since(self.next_tick);
        if late > self.tick_interval() && !self.is_asleep {
            self.leases.excuse(now, late);
            self.next_tick = now;
        }
    }

    fn deliver_to_self(&mut self, now: Time) {
        while let Some(message) = self.out.to_self.pop_front() {
            self.route(now, self.settings.me, message);
        }
        if self.is_asleep && !self.may_sleep(now) {
            (self.is_asleep, self.next_tick) = (false, now + self.tick_interval());
        }
    }

    fn tick_interval(&self) -> Duration {
        MAX_TICK_INTERVAL.min(self.settings.lease / TICKS_PER_TERM)
    }
}
