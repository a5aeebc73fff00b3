//! Which owners should give up their seats, and which hosts should get none, by the time that commits take their callers.
//!
//! A commit passes through both ends. So all of an owner's callers together measure that owner, and all of a host's calls
//! measure that host, although it has no seat. Neither costs a message. Every verdict is relative to the median, so nobody is
//! slow when all are. See `journal/seats-by-commit-times.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{Member, NodeId, NodeKey};

use crate::Time;
use crate::directory::Topology;

/// No commit counts for more. A longer one has met a fault, which is left to the leases.
const LONGEST: Duration = Duration::from_millis(250);
/// A host is measured at most this often, and once it has so many commits.
const INTERVAL: Duration = Duration::from_secs(1);
const LEAST_COMMITS: u32 = 12;
/// So many of an owner's last measurements must be slow. One stall falls into two at most.
const STRIKES: usize = 3;
const MEASUREMENTS: usize = 5;
/// A slow one is over this many times the median, and this much more than that.
const SLOW: (f64, Duration) = (2.5, Duration::from_millis(4));
/// A host gets no seat if its own calls take longer than this, on average.
const UNFIT: (f64, Duration) = (1.25, Duration::from_millis(1));
/// A median takes so many hosts.
const LEAST_HOSTS: usize = 3;
/// At most one seat in so many is taken away in this time.
const SEATS_PER_LOSS: usize = 8;
const BUDGET_TIME: Duration = Duration::from_secs(30);
/// A host that has been slow gets no seat for this long, and its rack gets one only if no other will do.
const BAN: Duration = Duration::from_mins(10);

/// How long one node has waited for each owner.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitTimes(BTreeMap<NodeId, Commits>);

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Commits {
    count: u32,
    total_us: u64,
}

/// The coordinator's judgement.
#[derive(Debug, Default)]
pub(super) struct Slowness {
    owners: BTreeMap<NodeId, Gauge>,
    callers: BTreeMap<NodeId, Gauge>,
    measured: Time,
    /// When each host lost its seat here.
    unseated: BTreeMap<NodeId, Time>,
    /// When each was last seen marked as degraded.
    marked: BTreeMap<NodeId, Time>,
}

/// One host's end of its commits.
#[derive(Debug, Default)]
struct Gauge {
    /// Those since the last measurement, by their other end.
    unmeasured: CommitTimes,
    /// The latest is the first.
    measurements: Vec<Duration>,
    /// Whether each of those was slow at its time.
    strikes: Vec<bool>,
}

impl CommitTimes {
    /// A commit with `peer` has taken this long, or has so far.
    pub fn note(&mut self, peer: NodeId, took: Duration) {
        self.add(peer, Commits { count: 1, total_us: took.min(LONGEST).as_micros() as u64 });
    }

    /// Whether there are enough to be worth a report of their own.
    pub fn is_telling(&self) -> bool {
        self.0.values().map(|it| it.count).sum::<u32>() >= LEAST_COMMITS
    }

    fn add(&mut self, peer: NodeId, more: Commits) {
        self.0.entry(peer).or_default().add(more);
    }

    /// The mean, if there are enough. It leaves out the peer that took longest in all, which may be the slow end.
    fn mean(&self) -> Option<Duration> {
        let (worst, _) = self.0.iter().max_by_key(|(_, it)| it.total_us)?;
        let mut sum = Commits::default();
        self.0.iter().filter(|(peer, _)| *peer != worst).for_each(|(_, it)| sum.add(*it));
        (sum.count >= LEAST_COMMITS).then(|| Duration::from_micros(sum.total_us / u64::from(sum.count)))
    }
}

impl Commits {
    fn add(&mut self, more: Self) {
        self.count = self.count.saturating_add(more.count);
        self.total_us = self.total_us.saturating_add(more.total_us);
    }
}

impl Slowness {
    pub(super) fn hear(&mut self, caller: NodeId, times: CommitTimes) {
        for (owner, commits) in times.0 {
            self.owners.entry(owner).or_default().unmeasured.add(caller, commits);
            self.callers.entry(caller).or_default().unmeasured.add(owner, commits);
        }
    }

    /// As [`Topology::wanted_owners`], without the owners that are slow. Only those that `have_reported` get a seat.
    pub(super) fn wanted_owners(
        &mut self,
        now: Time,
        topology: &Topology,
        has_reported: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<NodeKey> {
        if now.since(self.measured) >= INTERVAL {
            self.measure(now, topology);
        }
        let candidates = self.candidates(topology, &has_reported);
        let leaving = self.unseated.keys().filter(|it| topology.is_owner(**it)).count();
        let lately = self.unseated.values().filter(|at| now.since(**at) < BUDGET_TIME).count();
        let budget = (topology.seats() / SEATS_PER_LOSS).max(1).saturating_sub(lately);
        let is_slow = |(node, gauge): &(&NodeId, &Gauge)| {
            gauge.strikes.iter().filter(|it| **it).count() >= STRIKES && !self.unseated.contains_key(node)
        };
        let mut slow = Vec::from_iter(self.owners.iter().filter(is_slow));
        slow.sort_by_key(|(_, gauge)| std::cmp::Reverse(gauge.mean()));
        slow.truncate(budget.min(candidates.len().saturating_sub(leaving)));
        let slow = Vec::from_iter(slow.into_iter().map(|(node, _)| (*node, now)));
        self.unseated.extend(slow);

        let candidates = self.candidates(topology, &has_reported);
        let keeps = |it: &Member| !self.unseated.contains_key(&it.id);
        let wanted = topology.wanted_owners(keeps, |it| candidates.contains(&it.id));
        // A slow owner is better than an empty seat.
        match wanted.len() < topology.seats() {
            true => topology.wanted_owners(|_| true, |it| has_reported(it.id)),
            false => wanted,
        }
    }

    fn measure(&mut self, now: Time, topology: &Topology) {
        self.measured = now;
        self.owners.retain(|it, _| topology.is_owner(*it));
        self.callers.retain(|it, _| !topology.is_proved_dead(*it));
        self.marked.extend(topology.degraded().map(|it| (it, now)));
        for times in [&mut self.unseated, &mut self.marked] {
            times.retain(|_, at| now.since(*at) < BAN);
        }
        self.callers.values_mut().for_each(|gauge| _ = gauge.measure());
        let fresh = Vec::from_iter(self.owners.values_mut().map(Gauge::measure));
        let limit = limit(self.owners.values().filter_map(|it| it.measurements.first().copied()), SLOW);
        for (gauge, _) in self.owners.values_mut().zip(fresh).filter(|(_, is_fresh)| *is_fresh) {
            gauge.strikes.insert(0, gauge.measurements[0] > limit);
            gauge.strikes.truncate(MEASUREMENTS);
        }
    }

    /// The hosts without a seat that may get one.
    fn candidates(&self, topology: &Topology, is_eligible: impl Fn(NodeId) -> bool) -> BTreeSet<NodeId> {
        let limit = limit(self.callers.values().filter_map(Gauge::mean), UNFIT);
        let banned = BTreeSet::from_iter(self.unseated.keys().chain(self.marked.keys()).copied());
        let racks =
            BTreeSet::from_iter(banned.iter().filter_map(|it| topology.member(it.key)?.rack.as_ref()));
        let is_fit = |it: &&Member| {
            let is_free = it.may_keep_shards() && !it.stopping && !it.silent && !topology.is_owner(it.id);
            let is_quick = self.callers.get(&it.id).and_then(Gauge::mean).is_none_or(|mean| mean <= limit);
            is_free && is_quick && is_eligible(it.id) && !banned.contains(&it.id)
        };
        let (near, far): (Vec<_>, Vec<_>) = topology
            .members()
            .filter(is_fit)
            .partition(|it| it.rack.as_ref().is_some_and(|it| racks.contains(it)));
        if far.is_empty() { near } else { far }.into_iter().map(|it| it.id).collect()
    }
}

impl Gauge {
    /// Returns whether there were enough commits.
    fn measure(&mut self) -> bool {
        let Some(mean) = self.unmeasured.mean() else { return false };
        self.unmeasured = CommitTimes::default();
        self.measurements.insert(0, mean);
        self.measurements.truncate(MEASUREMENTS);
        true
    }

    fn mean(&self) -> Option<Duration> {
        self.measurements.iter().sum::<Duration>().checked_div(self.measurements.len() as u32)
    }
}

/// So far above the median of `times`. With too few of them, nothing is.
fn limit(times: impl Iterator<Item = Duration>, (factor, margin): (f64, Duration)) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    match times.get(times.len() / 2).filter(|_| times.len() >= LEAST_HOSTS) {
        Some(median) => median.mul_f64(factor).max(*median + margin),
        None => Duration::MAX,
    }
}
