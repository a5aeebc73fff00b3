//! The groups' records as this node knows them, and the [`Health`] of their nodes.
//!
//! While the metadata store is down, a node goes by an *interim* group in place of a record whose holder is gone. That has
//! the record's epoch and layout, and names all of its nodes. Nodes may differ on it, so nothing is erased on its word.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{ChunkRef, DriveGroup, Incarnation, Member, NodeId, NodeKey, Stripe};
use tensorkeel_packing::Codes;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::Topology;
use tensorkeel_protocol::disk::{
    Condition, Debt, Fill, Health, Layout, PING_INTERVAL, Planner, Standing, layout_of, provisional_group,
    ring_from, stripe_of,
};
use tokio::sync::watch;

use crate::clock::Clock;
use crate::directory::{Directory, News};

/// A writer whose own group is full or hurt looks at those of this many members.
const NEIGHBOURS: usize = 8;
/// Each turn of a spokesman takes a new link, which should serve several questions.
const SPOKESMAN_SECONDS: u64 = 300;

/// What this node knows of all groups.
pub(super) struct Groups {
    pub(super) me: NodeId,
    pub(super) clock: Clock,
    /// Those with which every writer of the cluster packs.
    pub(super) codes: Codes,
    pub(super) health: RefCell<Health>,
    /// Wakes the loops when a record or a member has changed, or a node is back.
    pub(super) changed: watch::Sender<()>,
    wanted: Option<Layout>,
    directory: Rc<Directory>,
    records: RefCell<BTreeMap<Stripe, Rc<DriveGroup>>>,
    interim: RefCell<BTreeMap<Stripe, Rc<DriveGroup>>>,
    /// The stripes whose records name this node.
    named: RefCell<BTreeSet<Stripe>>,
    /// Counts the changes of members and of records.
    pub(super) news: Rc<Cell<u64>>,
    /// When each node was last heard to have lost or evicted fragments, came back or got a place.
    pub(super) doubted: RefCell<BTreeMap<NodeKey, Time>>,
}

/// What speaks against writing to a group, the least first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Drawback {
    Evicts,
    /// One is away, or much slower than the others.
    LacksAHolder,
}

impl Groups {
    pub(super) fn new(
        me: NodeId,
        clock: Clock,
        codes: Codes,
        wanted: Option<Layout>,
        grace: Duration,
        directory: Rc<Directory>,
    ) -> Rc<Self> {
        let (health, (changed, records, interim, named, news, doubted)) =
            (RefCell::new(Health::new(grace)), Default::default());
        let this = Rc::new(Self {
            me,
            clock,
            codes,
            health,
            changed,
            wanted,
            directory,
            records,
            interim,
            named,
            news,
            doubted,
        });
        let (changed, count) = (this.changed.clone(), this.news.clone());
        this.directory.listen(move |news| {
            if matches!(news, News::Members) {
                count.update(|it| it + 1);
                changed.send_replace(());
            }
        });
        this
    }

    /// The metadata store or a peer has told of `group`. The later epoch stands.
    pub(super) fn learn(&self, stripe: Stripe, group: DriveGroup) {
        let known = self.records.borrow().get(&stripe).cloned().unwrap_or_default();
        if group.epoch <= known.epoch {
            return;
        }
        self.news.update(|it| it + 1);
        let newcomers = group.holders.iter().filter(|it| !known.holders.contains(it));
        for node in newcomers {
            self.health.borrow_mut().reprieve(*node);
            self.doubted.borrow_mut().extend((known.epoch > 0).then(|| (*node, self.clock.now())));
        }
        let concerns_me = self.named.borrow_mut().remove(&stripe) || group.names(self.me.key);
        self.named.borrow_mut().extend(group.names(self.me.key).then_some(stripe));
        self.records.borrow_mut().insert(stripe, Rc::new(group));
        self.interim.borrow_mut().remove(&stripe);
        if concerns_me {
            self.changed.send_replace(());
        }
    }

    /// The group of `stripe`, if it has a record.
    pub(super) fn recorded(&self, stripe: Stripe) -> Option<Rc<DriveGroup>> {
        self.records.borrow().get(&stripe).filter(|it| !it.holders.is_empty()).cloned()
    }

    /// Whether any group has, as it does in a cluster with drives.
    pub(super) fn are_any_recorded(&self) -> bool {
        self.records.borrow().values().any(|it| !it.holders.is_empty())
    }

    /// What stands in for that record, if anything.
    pub(super) fn interim(&self, stripe: Stripe) -> Option<Rc<DriveGroup>> {
        self.interim.borrow().get(&stripe).cloned()
    }

    /// Until its record changes, this node goes by the holders of `group` if it has planned them, and asks its nodes in any case.
    pub(super) fn learn_interim(&self, stripe: Stripe, group: &DriveGroup, is_own: bool) {
        let Some(known) = self.in_force(stripe).filter(|it| it.epoch == group.epoch) else { return };
        let mut next = DriveGroup { previous: Vec::new(), ..DriveGroup::clone(&known) };
        if is_own && layout_of(group) == layout_of(&known) {
            next.holders.clone_from(&group.holders);
        }
        for node in known.nodes().chain(group.nodes()) {
            next.previous.extend((!next.names(node)).then_some(node));
        }
        if next != *known {
            self.interim.borrow_mut().insert(stripe, Rc::new(next));
        }
    }

    /// The interim group, or else the recorded one.
    pub(super) fn in_force(&self, stripe: Stripe) -> Option<Rc<DriveGroup>> {
        self.interim(stripe).or_else(|| self.recorded(stripe))
    }

    /// The same, or else the [`provisional_group`].
    pub(super) fn of(&self, stripe: Stripe) -> Rc<DriveGroup> {
        self.in_force(stripe)
            .unwrap_or_else(|| Rc::new(provisional_group(&self.topology(), self.wanted, stripe)))
    }

    /// How many bytes of `chunks` the drives of each node are meant to stand for.
    pub(super) fn shares(&self, chunks: &[ChunkRef]) -> BTreeMap<NodeKey, u64> {
        let mut shares = BTreeMap::new();
        for run in chunks.chunk_by(|one, next| one.stripe == next.stripe) {
            let Some(group) = run[0].stripe.and_then(|stripe| self.recorded(stripe)) else { continue };
            let share = run.iter().map(|it| u64::from(it.bytes)).sum::<u64>() / u64::from(group.data.max(1));
            group.holders.iter().for_each(|holder| *shares.entry(*holder).or_default() += share);
        }
        shares
    }

    pub(super) fn epoch(&self, stripe: Stripe) -> u64 {
        self.recorded(stripe).map_or(0, |it| it.epoch)
    }

    /// The stripes whose records name this node, and those of the forgotten members that came just before it on the ring.
    pub(super) fn concerns(&self) -> BTreeSet<Stripe> {
        let (records, topology, own) = (self.records.borrow(), self.topology(), stripe_of(self.me.key));
        let before = records.range(..own).rev().chain(records.range(own..).rev());
        let is_next = |stripe| ring_from(&topology, stripe).next().is_some_and(|it| it.id == self.me);
        let inherited =
            before.take_while(|(stripe, _)| is_next(**stripe)).filter(|(_, it)| !it.holders.is_empty());
        inherited.map(|(stripe, _)| stripe).chain(&*self.named.borrow()).copied().collect()
    }

    /// See [`Directory::rest`].
    pub(super) async fn rest(&self, pause: Duration) {
        self.directory.rest(pause).await;
    }

    /// Waits for a change, or until the next round of pings.
    pub(super) async fn until_next_look(&self, changed: &mut watch::Receiver<()>) {
        self.directory.rest_unless(PING_INTERVAL, changed.changed()).await;
    }

    pub(super) fn topology(&self) -> Ref<'_, Topology> {
        Ref::map(self.directory.machine(), |it| it.topology())
    }

    /// The newest life of a node. One that is no member gets a life that never answers.
    pub(super) fn life(&self, key: NodeKey) -> NodeId {
        self.topology().member(key).map_or(NodeId { key, incarnation: Incarnation(0) }, |it| it.id)
    }

    /// See [`Health::standing`].
    pub(super) fn standing(&self, member: &Member) -> Standing {
        self.health.borrow_mut().standing(self.clock.now(), member)
    }

    pub(super) fn standing_of(&self, node: NodeKey) -> Option<Standing> {
        self.topology().member(node).map(|it| self.standing(it))
    }

    pub(super) fn plan(&self, stripe: Stripe, group: &DriveGroup) -> DriveGroup {
        let capacity_bytes = &|it: &Member| self.health.borrow().capacity_bytes(it.id.key);
        Planner {
            topology: &self.topology(),
            wanted: self.wanted,
            standing: &|it| self.standing(it),
            capacity_bytes,
        }
        .plan(stripe, group)
    }

    /// Whether the founder of `stripe` is still a member. Otherwise its group gets no new chunks, and ends with its last.
    pub(super) fn has_founder(&self, stripe: Stripe) -> bool {
        ring_from(&self.topology(), stripe).next().is_some_and(|it| stripe_of(it.id.key) == stripe)
    }

    /// The stripe for chunks that follow one of `last`. A session that keeps to one group is lost only with that group.
    pub(super) fn choose(&self, last: Option<Stripe>, is_usable: &dyn Fn(NodeId) -> bool) -> Stripe {
        let (topology, own, mut best) = (self.topology(), stripe_of(self.me.key), None);
        let usual = last.filter(|it| self.has_founder(*it)).into_iter().chain([own]).map(|it| (it, true));
        let neighbours = || ring_from(&topology, own).skip(1).take(NEIGHBOURS).map(|it| stripe_of(it.id.key));
        for (stripe, is_usual) in usual.chain(neighbours().map(|it| (it, false))) {
            let group = self.of(stripe);
            // Only a group that is known to be better is worth the change. Asking has its holders pinged.
            let unknown =
                || group.holders.iter().filter(|it| !matches!(self.standing_of(**it), Some(Standing::Up(_))));
            // A new cluster's groups are recorded only after a moment.
            let may_be_provisional = matches!(best, Some((Drawback::Evicts, _))) && topology.is_complete();
            if !is_usual && (group.epoch == 0 && !may_be_provisional || unknown().count() > 0) {
                continue;
            }
            let Some(drawback) = self.drawback(&group, is_usable) else {
                if group.holders.iter().any(|it| self.standing_of(*it) == Some(Standing::Up(Fill::High))) {
                    // So they are known before their room is needed.
                    neighbours()
                        .for_each(|it| self.of(it).holders.iter().for_each(|it| _ = self.standing_of(*it)));
                }
                return stripe;
            };
            best = best.filter(|(least, _)| *least <= drawback).or(Some((drawback, stripe)));
        }
        best.map_or(own, |(_, stripe)| stripe)
    }

    /// The greatest among the holders of `stripe`, which are pinged from now on.
    pub(super) fn debt(&self, stripe: Stripe) -> Debt {
        let of_holder = |key: &NodeKey| {
            self.standing_of(*key)?;
            self.health.borrow().report(self.life(*key))?.debt
        };
        self.of(stripe).holders.iter().filter_map(of_holder).max().unwrap_or_default()
    }

    /// Whether this node has the holders of `stripe` pinged to learn of their losses.
    ///
    /// In a large cluster only a group's own nodes do, or the holders of a shared prompt would hear from every host.
    pub(super) fn follows(&self, stripe: Stripe) -> bool {
        !self.topology().is_large() || self.of(stripe).names(self.me.key)
    }

    /// Whether the holders of `stripe` are known to have kept all that they had `then`, as of their last reports.
    pub(super) fn is_intact_since(&self, stripe: Stripe, then: Time) -> bool {
        self.follows(stripe)
            && self.of(stripe).holders.iter().all(|key| {
                matches!(self.standing_of(*key), Some(Standing::Up(_)))
                    && self.doubted.borrow().get(key).is_some_and(|at| *at < then)
            })
    }

    /// One holder to stand for all. They take turns, slowly if this node has no other business with them, since each needs a link.
    pub(super) fn spokesman(&self, group: &DriveGroup) -> Option<NodeKey> {
        let is_pinged = |key: &NodeKey| self.health.borrow().report(self.life(*key)).is_some();
        let turn = match group.holders.iter().all(is_pinged) {
            true => rand::random(),
            false => self.me.key.0.wrapping_add(self.clock.now().0.as_secs()) / SPOKESMAN_SECONDS,
        };
        group.holders.get(turn.checked_rem(group.holders.len() as u64)? as usize).copied()
    }

    /// See [`Health::straggler`].
    pub(super) fn straggler(&self, group: &DriveGroup) -> Option<NodeId> {
        self.health.borrow().straggler(group)
    }

    fn drawback(&self, group: &DriveGroup, is_usable: &dyn Fn(NodeId) -> bool) -> Option<Drawback> {
        let (topology, health) = (self.topology(), self.health.borrow());
        let of_holder = |key: &NodeKey| match topology.member(*key) {
            Some(it) if (!it.stopping || it.id == self.me) && is_usable(it.id) => {
                (health.report(it.id)?.condition == Condition::Working(Fill::Full))
                    .then_some(Drawback::Evicts)
            }
            _ => Some(Drawback::LacksAHolder),
        };
        group
            .holders
            .iter()
            .filter_map(of_holder)
            .chain(health.straggler(group).map(|_| Drawback::LacksAHolder))
            .max()
    }
}
