//! Evens out the owners of shards: by measured requests where those are clearly uneven, and otherwise by range.
//!
//! Each rule starts far from the mean and stops close to it, so noise starts nothing. The rule for ranges never
//! loads a node enough to wake the rule for requests, so the two do not undo each other. Both concern only the nodes with a
//! seat in the directory, and wait until the others have handed over all that they own.

use tensorkeel_core::policy::{Action, Load, NodeLoad, Proposal, ShardLoad};

use super::{Policy, descending, least, mean};

/// An owner is relieved once it serves this many times the mean, and this many requests a second more.
const OVERLOADED: (f64, f64) = (1.5, 100.0);
/// Each host without a seat adds this to that margin. All of them hear of a handover, and then ask the new owner about
/// their sessions, which would make that the next to be relieved.
const MARGIN_PER_UNSEATED: f64 = 1.0;
/// It is relieved down to this, and nobody is loaded beyond it.
const COMFORTABLE: (f64, f64) = (1.2, 30.0);
/// A shard with less than this share of a mean node's requests is not worth a handover.
const TRIFLE: f64 = 0.05;
/// Splits aim at parts of at most this share of a mean node's requests or range.
const PART: f64 = 0.5;
/// A node with less than this share of a fair range is given more.
const POOR: f64 = 0.55;
/// A node with more gives some away. One that has taken over from a dead neighbour has 2, and keeps that.
const RICH: f64 = 2.3;
/// Shards never merge, so load alone makes no more than this many for each node.
const MAX_SHARDS_PER_NODE: usize = 32;
/// Nor is one split, or split further, for fewer requests a second than this, which the aftermath of a failover can
/// come to.
const MIN_SPLIT_RATE: f64 = 100.0;
/// A larger shard is split, up to twice that many. It would take long to hand over, and is full at four times this.
const MAX_SHARD_ENTRIES: u64 = 1 << 20;
/// So many are split at once. Shards grow alike, and each split holds its shard up for a moment.
const MAX_SPLITS_BY_SIZE: usize = 4;
const MAX_PROPOSALS: usize = 64;

/// The default policy for shards.
#[derive(Debug, Clone, Copy)]
pub struct SpreadShards;

/// The cluster as it will be once the proposals so far are carried out.
struct Plan<'a> {
    load: &'a Load,
    requests: Vec<f64>,
    /// In fair shares.
    ranges: Vec<f64>,
    fair_range: f64,
    mean_requests: f64,
    /// Each node's shards that no proposal concerns yet.
    shards: Vec<Vec<ShardLoad>>,
    proposals: Vec<Proposal>,
}

impl Policy for SpreadShards {
    fn name(&self) -> &'static str {
        "shards"
    }

    fn purpose(&self) -> &'static str {
        "evens out the directory's owners by load and by range, and splits shards that are too large"
    }

    fn rounds_to_act(&self) -> u32 {
        2
    }

    fn propose(&self, load: &Load) -> Vec<Proposal> {
        let (seated, others): (Vec<_>, Vec<_>) = load.nodes.iter().partition(|node| node.has_seat);
        let load = &Load { nodes: seated.into_iter().cloned().collect(), ..*load };
        let retirements = retire(&others, load);
        if !retirements.is_empty() {
            return retirements;
        }
        let mut plan = Plan::new(load);
        plan.split_largest();
        if !plan.proposals.is_empty() {
            return plan.proposals;
        }
        let overloaded = (OVERLOADED.0, OVERLOADED.1 + MARGIN_PER_UNSEATED * others.len() as f64);
        for node in descending(&plan.requests) {
            if plan.requests[node] > plan.limit(overloaded) {
                plan.relieve(node);
            }
        }
        if plan.proposals.is_empty() && plan.fair_range > 0.0 {
            plan.even_out_ranges();
        }
        plan.proposals.truncate(MAX_PROPOSALS);
        plan.proposals
    }
}

impl<'a> Plan<'a> {
    fn new(load: &'a Load) -> Self {
        let requests: Vec<_> = load.nodes.iter().map(|node| node.requests_per_s()).collect();
        let ranges: Vec<f64> = load.nodes.iter().map(|node| node.range()).collect();
        let fair_range = mean(&ranges);
        Self {
            load,
            mean_requests: mean(&requests),
            requests,
            ranges: ranges.iter().map(|range| range / fair_range).collect(),
            fair_range,
            shards: load.nodes.iter().map(|node| node.shards.clone()).collect(),
            proposals: Vec::new(),
        }
    }

    fn limit(&self, (factor, margin): (f64, f64)) -> f64 {
        (self.mean_requests * factor).max(self.mean_requests + margin)
    }

    fn split_largest(&mut self) {
        let all = self.load.nodes.iter().flat_map(|node| &node.shards);
        // No shard needs more than four parts.
        if all.clone().count() + 3 * MAX_SPLITS_BY_SIZE > 2 * MAX_SHARDS_PER_NODE * self.load.nodes.len() {
            return;
        }
        let is_divisible =
            |shard: &&ShardLoad| shard.records > 1 && shard.last.0 - shard.shard.0.0 >= Action::MAX_PARTS;
        let mut large = Vec::from_iter(all.filter(|it| it.entries > MAX_SHARD_ENTRIES).filter(is_divisible));
        large.sort_by_key(|shard| std::cmp::Reverse(shard.entries));
        for shard in large.into_iter().take(MAX_SPLITS_BY_SIZE) {
            let excess = shard.entries as f64 / MAX_SHARD_ENTRIES as f64;
            self.split(shard, excess, format!("it lists {} records and chunks", shard.entries));
        }
    }

    fn relieve(&mut self, from: usize) {
        let mut shards = self.shards[from].clone();
        if shards.iter().any(|shard| shard.requests_per_s.is_none()) {
            return;
        }
        shards.sort_by(|a, b| rate(b).total_cmp(&rate(a)));
        let (mean, comfortable) = (self.mean_requests, self.limit(COMFORTABLE));
        let part_rate = (mean * PART).max(MIN_SPLIT_RATE);
        let count: usize = self.load.nodes.iter().map(|node| node.shards.len()).sum();
        let may_split = count < MAX_SHARDS_PER_NODE * self.load.nodes.len();
        let owner = format!(
            "{} serves {:.0} requests a second against a mean of {mean:.0}",
            self.load.nodes[from].name, self.requests[from]
        );
        for shard in shards.iter().filter(|shard| rate(shard) >= mean * TRIFLE) {
            let Some(to) = least(self.requests.iter().copied().enumerate()) else { return };
            let reason = format!("{owner}, {:.0} of them for this shard", rate(shard));
            let afterwards = self.requests[to] + rate(shard);
            if self.requests[from] <= comfortable {
                return;
            } else if afterwards <= comfortable {
                self.give(shard, from, to, reason);
            } else if may_split && shard.hottest_share < 0.5 && rate(shard) > part_rate {
                // Its parts will go once they have been measured, so the owner's other shards may stay.
                self.requests[from] -= rate(shard);
                self.split(shard, rate(shard) / part_rate, reason);
            } else if afterwards < self.requests[from] * 0.8 {
                self.give(shard, from, to, reason);
            }
        }
    }

    fn even_out_ranges(&mut self) {
        let by_range = descending(&self.ranges);
        // One that does its part with a small range has probably just been relieved of the rest.
        let is_poor = |node: &usize| {
            self.ranges[*node] < POOR && self.requests[*node] < (self.mean_requests * POOR).max(COMFORTABLE.1)
        };
        let poor: Vec<_> = by_range.iter().rev().copied().filter(is_poor).collect();
        for &to in &poor {
            while self.ranges[to] < 1.0
                && self.proposals.len() < MAX_PROPOSALS
                && let Some(from) = least(self.ranges.iter().map(|range| -range).enumerate())
                && self.pass_one(from, to)
            {}
        }
        let rich: Vec<_> = by_range.iter().copied().filter(|node| self.ranges[*node] > RICH).collect();
        for &from in &rich {
            while self.ranges[from] > COMFORTABLE.0
                && let Some(to) = least(self.ranges.iter().copied().enumerate())
                && self.pass_one(from, to)
            {}
        }
        if rich.is_empty() && poor.is_empty() {
            return;
        }
        for shard in std::mem::take(&mut self.shards)
            .iter()
            .flatten()
            .filter(|shard| self.size(shard) > PART)
            .collect::<Vec<_>>()
        {
            let size = self.size(shard);
            self.split(
                shard,
                size / PART,
                format!("it covers {size:.2} of a fair range, too much to hand over"),
            );
        }
    }

    /// Gives `to` the largest shard of `from` that narrows the gap between them. Returns whether there was one.
    fn pass_one(&mut self, from: usize, to: usize) -> bool {
        let most = PART.min((self.ranges[from] - self.ranges[to]) / 1.5);
        let room = self.limit(COMFORTABLE) - self.requests[to];
        let fits = |shard: &&ShardLoad| (TRIFLE..=most).contains(&self.size(shard)) && rate(shard) <= room;
        let largest =
            self.shards[from].iter().filter(fits).max_by_key(|shard| shard.last.0 - shard.shard.0.0);
        let Some(shard) = largest.copied() else { return false };
        let [giver, taker] = [from, to].map(|node| &self.load.nodes[node].name);
        let reason = format!(
            "{taker} owns {:.2} of a fair range and {giver} {:.2}",
            self.ranges[to], self.ranges[from]
        );
        self.give(&shard, from, to, reason);
        true
    }

    fn give(&mut self, shard: &ShardLoad, from: usize, to: usize, reason: String) {
        let size = self.size(shard);
        self.shards[from].retain(|other| other.shard != shard.shard);
        for (node, sign) in [(from, -1.0), (to, 1.0)] {
            self.requests[node] += sign * rate(shard);
            self.ranges[node] += sign * size;
        }
        let action = Action::MoveShard { shard: shard.shard, to: self.load.nodes[to].name.clone() };
        self.proposals.push(Proposal { action, reason });
    }

    /// Splits a shard that is `excess` times what a part should be.
    fn split(&mut self, shard: &ShardLoad, excess: f64, reason: String) {
        let parts = (excess.ceil() as u32).clamp(2, Action::MAX_PARTS).next_power_of_two();
        self.proposals.push(Proposal { action: Action::SplitShard { shard: shard.shard, parts }, reason });
    }

    /// In fair shares, rounded so that a slot more or less decides nothing.
    fn size(&self, shard: &ShardLoad) -> f64 {
        (shard.range() / self.fair_range * 1e3).round() / 1e3
    }
}

/// Gives each shard of those that have no seat to the seated node that has the least range by then.
fn retire(unseated: &[&NodeLoad], seated: &Load) -> Vec<Proposal> {
    let mut ranges = Vec::from_iter(seated.nodes.iter().map(NodeLoad::range));
    let shards = unseated.iter().flat_map(|node| node.shards.iter().map(|shard| (&node.name, shard)));
    let give = |(owner, shard): (_, &ShardLoad)| {
        let to = least(ranges.iter().copied().enumerate())?;
        ranges[to] += shard.range();
        let action = Action::MoveShard { shard: shard.shard, to: seated.nodes[to].name.clone() };
        Some(Proposal { action, reason: format!("{owner} has no seat in the directory") })
    };
    shards.take(MAX_PROPOSALS).filter_map(give).collect()
}

fn rate(shard: &ShardLoad) -> f64 {
    shard.requests_per_s.unwrap_or(0.0)
}
