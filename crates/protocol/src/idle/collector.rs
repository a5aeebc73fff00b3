//! Which of a shard's records its owner looks at, and when.
//!
//! It keeps nothing for a record that is simply idle. All that it does keep can be lost: the next owner's passes derive
//! it again, and until then no record is freed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{Namespace, NodeId, SessionId, Slot, Stamp, Tenant, TenantRules};

use super::departures::Departures;
use super::look::{Look, Progress};
use super::{MIN_SLACK, MISSED_FOR, slack};
use crate::Time;
use crate::directory::Topology;
use crate::state::{MAX_ENTRIES, Session, ShardState, ShardTime};

/// The age of a record's first look without a hint, unless `forget_lost_after` is shorter.
const FIRST_LOOK: Duration = Duration::from_secs(600);
/// A namespace that has lost no session to eviction for this long is forgotten.
const HORIZON_KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

/// One shard's.
#[derive(Debug, Clone)]
pub struct Collector {
    forget_lost_after: Duration,
    /// By the names of the tenants that have one.
    retentions: BTreeMap<String, Duration>,
    watches: BTreeMap<SessionId, Watch>,
    /// Those of them that are not being looked at, by when that is due.
    queue: BTreeSet<(Time, SessionId)>,
    /// The slots of which the drives have evicted something since the last pass.
    evicted: BTreeSet<Slot>,
    /// When this owner first knew of the proved deaths that its records name.
    deaths: BTreeMap<NodeId, Time>,
    /// The members that are silent, each with its pulse and with the shard's stamp when that was first seen.
    outages: BTreeMap<NodeId, (u32, Stamp)>,
    /// The latest use of any named session that eviction has ended in each namespace, and when that was noted.
    horizons: BTreeMap<Namespace, (ShardTime, Time)>,
    last_pass: Option<(Time, ShardTime, Stamp)>,
    /// The processes that the shard knew of then.
    lives: BTreeSet<NodeId>,
    /// A pass schedules the lifetimes that end within this time.
    reach: Duration,
    departures: Departures,
}

/// A pass over all of the shard's records. It sends nothing.
#[derive(Debug)]
pub struct Pass {
    now: Time,
    time: ShardTime,
    /// The same at the last pass, and the shard's stamp then.
    before: (Time, ShardTime, Stamp),
    /// The processes that have succeeded an earlier life since. As holders they take its place, which hides its death.
    restarted: BTreeSet<NodeId>,
    evicted: BTreeSet<Slot>,
    deaths: BTreeMap<NodeId, Time>,
    least_slack: Option<Duration>,
}

/// What is remembered of a record from one look to the next.
#[derive(Debug, Clone, Default)]
pub(super) struct Watch {
    /// It may be empty, and this is when to ask.
    pub(super) suspect_from: Option<Time>,
    /// Its lifetime does not end before this.
    pub(super) lasts_until: Time,
    /// Since when a holder has been silent beyond its lifetime.
    pub(super) silent_since: Option<Time>,
    /// Since when nobody has been able to say whether its own chunks are gone.
    pub(super) doubted_since: Option<Time>,
    /// Since when they are.
    pub(super) bare_since: Option<Time>,
    /// Eviction is known to have taken some of it. A crash empties records too, and says nothing of what is scarce.
    pub(super) was_evicted: bool,
    /// The drives are known to have evicted some of it.
    pub(super) has_left_drives: bool,
    /// The record's incarnation and last use, for which all that holds.
    of: Option<(Stamp, ShardTime)>,
    /// Its place in the queue, unless it is being looked at.
    due: Option<Time>,
    /// It was suspected again during that look.
    is_suspected_again: bool,
}

impl Collector {
    /// A dead home's named sessions are kept for `forget_lost_after`, whatever is left of them.
    pub fn new(forget_lost_after: Duration) -> Self {
        let (watches, queue, evicted, deaths, outages, horizons, last_pass, lives, reach) =
            Default::default();
        Self {
            forget_lost_after,
            watches,
            queue,
            evicted,
            deaths,
            outages,
            horizons,
            retentions: BTreeMap::new(),
            last_pass,
            lives,
            reach,
            departures: Departures::default(),
        }
    }

    /// Has each tenant's retention limit the lifetimes of all its records, pinned or not.
    pub fn set_retentions(&mut self, tenants: &BTreeMap<Tenant, TenantRules>) {
        self.retentions =
            tenants.iter().filter_map(|(it, rules)| Some((it.to_string(), rules.retention?))).collect();
    }

    fn lifetime(&self, id: &SessionId, record: &Session) -> Option<Duration> {
        let of_tenant = id.namespace.tenant().and_then(|it| self.retentions.get(it));
        of_tenant.copied().into_iter().chain(record.lifetime()).min()
    }

    /// A hint that a holder has nothing left of `id`.
    pub fn suspect(&mut self, now: Time, id: &SessionId) {
        self.schedule(id, now).suspect_from = Some(now);
        self.watches.entry(id.clone()).and_modify(|it| it.is_suspected_again = it.due.is_none());
    }

    /// The same, where eviction is the cause.
    pub fn suspect_evicted(&mut self, now: Time, id: &SessionId) {
        self.suspect(now, id);
        self.watches.entry(id.clone()).and_modify(|it| it.was_evicted = true);
    }

    /// A hint that `id` has been given a lifetime.
    pub fn note_lifetime(&mut self, now: Time, id: &SessionId) {
        self.schedule(id, now);
    }

    /// A hint that the drives have evicted a chunk of a record in `slot`. The next pass finds that record.
    pub fn note_eviction(&mut self, slot: Slot) {
        self.evicted.insert(slot);
    }

    /// Begins a pass over `state`, whose shard's time is `time`. The next follows within `pause`.
    ///
    /// `silent` are the members that seem dead, each with a number that changes whenever anything comes from it.
    pub fn begin_pass(
        &mut self,
        now: Time,
        (state, time): (&ShardState, ShardTime),
        pause: Duration,
        silent: &BTreeMap<NodeId, u32>,
    ) -> Pass {
        if self.outages.keys().any(|node| !silent.contains_key(node)) {
            self.ask_doubted_again(now);
        }
        self.outages.retain(|node, (pulse, _)| silent.get(node) == Some(pulse));
        self.reach = 2 * pause;
        for (node, pulse) in silent {
            self.outages.entry(*node).or_insert((*pulse, state.stamp()));
        }
        self.horizons.retain(|_, (_, noted)| now.since(*noted) < HORIZON_KEPT_FOR);
        let this_pass = (now, time, state.stamp());
        let before = self.last_pass.replace(this_pass).unwrap_or(this_pass);
        let mut restarted = BTreeSet::new();
        if state.processes().any(|node| !self.lives.contains(&node)) {
            let known = std::mem::replace(&mut self.lives, state.processes().collect());
            let hosts = BTreeSet::from_iter(known.iter().map(|node| node.key));
            restarted.extend(self.lives.difference(&known).filter(|node| hosts.contains(&node.key)));
        }
        let (evicted, deaths) = (std::mem::take(&mut self.evicted), BTreeMap::new());
        Pass { now, time, before, restarted, evicted, deaths, least_slack: None }
    }

    /// Has the pass that has just begun look for records that name departed hosts.
    pub fn note_departures(&mut self, pass: &Pass, state: &ShardState, topology: &Topology) {
        self.departures.begin_pass(pass.now, state, topology);
    }

    /// After a pass, those whose receipts the shard may [forget](crate::state::Command::Forget).
    pub fn departed(&self, now: Time) -> Vec<NodeId> {
        self.departures.due(now)
    }

    /// Shows the pass one record.
    pub fn visit(&mut self, pass: &mut Pass, topology: &Topology, id: &SessionId, record: &Session) {
        self.departures.visit(record);
        let (now, idle) = (pass.now, pass.time.since(record.used));
        let slack = slack(record.retention);
        pass.least_slack = Some(pass.least_slack.map_or(slack, |least| least.min(slack)));
        if let Some(left) =
            self.lifetime(id, record).map(|it| it.saturating_sub(idle)).filter(|it| *it <= self.reach)
            && self.watches.get(id).is_none_or(|it| it.of != Some((record.incarnation, record.used)))
        {
            self.schedule(id, now + left);
        }
        let first_look = self.forget_lost_after.clamp(MIN_SLACK, FIRST_LOOK);
        let doublings = |idle: Duration| (idle.as_micros() / first_look.as_micros()).checked_ilog2();
        let has_doubled = doublings(idle) > doublings(pass.before.1.since(record.used));
        // No hint comes from a dead node.
        let mut death = |node: NodeId| {
            let known = || self.deaths.get(&node).copied();
            topology.is_proved_dead(node).then(|| {
                pass.deaths.entry(node).or_insert(known().unwrap_or(now));
                known()
            })
        };
        let holders = record.holders.iter().map(|it| it.node).filter(|_| !has_stripe(record));
        let is_lost = |node: &NodeId| death(*node) == Some(None) || pass.restarted.contains(node);
        let has_lost_holder = holders.filter(is_lost).count() > 0;
        let is_orphan_due = match death(record.home) {
            None => false,
            // A dead node's last request may land after its death is known.
            Some(Some(at)) if record.epoch <= pass.before.2 => {
                (pass.before.0.since(at)..now.since(at)).contains(&self.forget_lost_after)
            }
            Some(_) => !has_stripe(record) || self.forget_lost_after.is_zero(),
        };
        let is_hinted = !pass.evicted.is_empty() && pass.evicted.contains(&id.slot());
        let is_watched = || self.watches.get(id).is_some_and(|it| it.suspect_from.is_some());
        if is_hinted {
            self.suspect_evicted(now, id);
            self.watches.entry(id.clone()).and_modify(|it| it.has_left_drives = true);
        } else if has_lost_holder || is_orphan_due || has_doubled && !is_watched() {
            self.suspect(now, id);
        }
    }

    /// Ends it. Returns by how much the time in the shard's log may lag, which is what a takeover adds to a lifetime.
    pub fn end_pass(&mut self, pass: Pass) -> Duration {
        self.deaths = pass.deaths;
        pass.least_slack.unwrap_or(Duration::MAX)
    }

    /// When [`Self::poll_look`] may next have something.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.queue.first().map(|(due, _)| *due)
    }

    /// Takes the next record that is due, and gives a look at it if that is still called for.
    pub fn poll_look(
        &mut self,
        now: Time,
        (state, time): (&ShardState, ShardTime),
        topology: &Topology,
    ) -> Option<Look> {
        self.poll_timeout().filter(|due| *due <= now)?;
        let (_, id) = self.queue.pop_first()?;
        let mut watch = Watch { due: None, is_suspected_again: false, ..self.watches.remove(&id)? };
        let mut record = state.session(&id)?.clone();
        let of = Some((record.incarnation, record.used));
        if watch.of != of {
            let suspect_from = watch.suspect_from.map(|it| it.min(now));
            let Watch { was_evicted, has_left_drives, .. } = watch;
            watch = Watch { of, suspect_from, was_evicted, has_left_drives, ..Watch::default() };
        }
        let idle = time.since(record.used);
        let is_orphan = topology.is_proved_dead(record.home);
        let dead_for = self.deaths.get(&record.home).map_or(Duration::ZERO, |at| now.since(*at));
        // Nobody comes back for a chain.
        let (min_idle, wait) = match id.as_chain() {
            Some(_) => (Duration::ZERO, Duration::ZERO),
            None if is_orphan => (Duration::ZERO, self.forget_lost_after.saturating_sub(dead_for)),
            None => (MISSED_FOR, MISSED_FOR.saturating_sub(idle)),
        };
        let own = self.own(&id, &record, idle, is_orphan);
        watch.suspect_from = watch.suspect_from.filter(|_| own.is_some()).map(|from| from.max(now + wait));
        let own = own.filter(|_| watch.suspect_from.is_some_and(|from| from <= now));
        if let Some(lifetime) = self.lifetime(&id, &record).filter(|it| Some(*it) != record.lifetime()) {
            Arc::make_mut(&mut record).retention = Retention::WhileUsed(lifetime);
        }
        let is_older = |since: &Stamp| *since < record.incarnation;
        let excused = self.outages.iter().filter(|(_, (_, since))| is_older(since)).map(|(node, _)| *node);
        let (excused, progress) = (excused.collect(), Progress::default());
        let waits_for_expired = !watch.has_left_drives && state.room() > MAX_ENTRIES / 2;
        let look =
            Look { id, record, excused, waits_for_expired, watch, began: now, idle, own, min_idle, progress };
        if look.own.is_none() && !(look.has_outlived() && look.watch.lasts_until <= now) {
            self.requeue(now, look);
            return None;
        }
        self.watches.insert(look.id.clone(), look.watch.clone());
        Some(look)
    }

    /// `look` has ended. `is_freed` if its free was committed and applied.
    pub fn finish(&mut self, now: Time, mut look: Look, is_freed: bool) {
        let watch = self.watches.remove(&look.id).unwrap_or_default();
        if watch.is_suspected_again {
            (look.watch.suspect_from, look.watch.was_evicted) = (Some(now), watch.was_evicted);
            look.watch.has_left_drives = watch.has_left_drives;
        } else {
            look.watch.suspect_from = look.watch.suspect_from.filter(|_| !is_freed);
        }
        let was_evicted = look.progress.is_emptied && look.watch.was_evicted;
        if is_freed && was_evicted && !look.min_idle.is_zero() && !look.own().is_empty() {
            let horizon = self.horizons.entry(look.id.namespace.clone()).or_default();
            *horizon = (horizon.0.max(look.record.used), now);
        }
        if !is_freed || watch.is_suspected_again {
            self.requeue(now + MIN_SLACK / 4, look);
        }
    }

    /// The chunks that keep a record listed wherever they are, or `None` if it stays without any.
    ///
    /// An empty session loses nothing to eviction. So it counts as evicted once eviction has ended one that was used later.
    /// A snapshot is kept by what it inherited, whoever uses that, and so is a pinned fork.
    fn own(&self, id: &SessionId, record: &Session, idle: Duration, is_orphan: bool) -> Option<Range<usize>> {
        let all = record.chunks.len();
        let first = record.first_own();
        let is_overtaken = idle >= self.forget_lost_after
            && (id.as_chain().is_some() || !is_snapshot(record))
            && self.horizons.get(&id.namespace).is_some_and(|(used, _)| *used > record.used);
        match () {
            () if record.retention == Retention::Pinned && !is_orphan => None,
            () if record.retention == Retention::Pinned => Some(0..all),
            () if first < all || is_overtaken => Some(first..all),
            () if all == 0 && !is_orphan && id.as_chain().is_none() => None,
            () => Some(0..all),
        }
    }

    /// Queues the record of `look` for when it is next in question, but not before `earliest`.
    fn requeue(&mut self, earliest: Time, Look { id, record, mut watch, began, idle, .. }: Look) {
        let left = record.lifetime().map(|it| it.saturating_sub(idle));
        let left = left.filter(|left| *left <= self.reach || watch.suspect_from.is_some());
        let end = left.map(|left| (began + left.min(FIRST_LOOK)).max(watch.lasts_until));
        if let Some(due) = end.into_iter().chain(watch.suspect_from).min().map(|due| due.max(earliest)) {
            watch.due = Some(due);
            self.queue.insert((due, id.clone()));
            self.watches.insert(id, watch);
        }
    }

    /// Makes `id` due no later than `at`, unless it is being looked at.
    fn schedule(&mut self, id: &SessionId, at: Time) -> &mut Watch {
        let watch = self.watches.entry(id.clone()).or_insert(Watch { due: Some(at), ..Watch::default() });
        if let Some(due) = &mut watch.due {
            self.queue.remove(&(*due, id.clone()));
            *due = at.min(*due);
            self.queue.insert((*due, id.clone()));
        }
        watch
    }

    /// A member that was silent is back, or has been forgotten.
    fn ask_doubted_again(&mut self, now: Time) {
        let doubted =
            self.watches.iter_mut().filter_map(|(id, it)| it.doubted_since.take().map(|_| id.clone()));
        Vec::from_iter(doubted).iter().for_each(|id| self.suspect(now, id));
    }
}

/// Whether it is a fork that has appended nothing.
fn is_snapshot(record: &Session) -> bool {
    record.len > 0 && record.inherited == record.len
}

fn has_stripe(record: &Session) -> bool {
    record.chunks.last().is_some_and(|chunk| chunk.stripe.is_some())
}
