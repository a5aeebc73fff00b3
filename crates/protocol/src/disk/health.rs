//! The disk tier's one judge of which nodes can keep fragments.
//!
//! A node is pinged only for as long as somebody asks for its [`Standing`], so the work follows the groups and not the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{DriveGroup, Member, NodeId, NodeKey, Stripe};

use super::{Debt, Tally};
use crate::Time;

/// The time between two [`Health::pings`].
pub const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A node is silent once it has left more pings than this unanswered. The last of them may still be on its way.
const SILENT_PINGS: u32 = 2;
/// And absent after this many. One that was only late has lost nothing, so its return needs no pass over its groups.
const ABSENT_PINGS: u32 = 4 * SILENT_PINGS;
/// A node is no longer pinged once nobody has asked about it for this many.
const UNASKED_PINGS: u32 = 10;
/// A node that works is left out of so many rounds after each answer, if its watcher would mark its silence.
const WATCHED_RESTS: u32 = 3;
/// A node that went without a word gets one part in this many of the grace. Few come back that soon, a further
/// loss meanwhile may cost whole sessions, and a repair that was not needed costs only what it has written by then.
const SILENCE_DIVISOR: u32 = 6;
/// A holder straggles if its writes take this long, and so many times as long as those of any other in its group.
pub const STRAGGLER_TIME: Duration = Duration::from_millis(200);
const STRAGGLER_FACTOR: u32 = 8;

/// What one node knows of the others' drives.
#[derive(Debug, Clone)]
pub struct Health {
    grace: Duration,
    nodes: BTreeMap<NodeKey, Seen>,
    /// How many reports it has had.
    reports: u64,
}

/// What can be expected of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It has only just been asked.
    Unknown,
    /// It takes fragments.
    Up(Fill),
    /// It stops, starts or is silent, and may be back in a moment.
    Away,
    /// That has lasted so long that another should take its place, or its drives have failed.
    Out,
    /// That has lasted for the whole grace, or for part of it if they have failed, so its groups may do without the place.
    Gone,
    /// It has no drives in this life.
    Driveless,
}

/// How much of a node's drives, or of a namespace's quota there, is used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fill {
    /// Less than half.
    Low,
    /// More.
    High,
    /// So much that it evicts, or soon will.
    Full,
}

/// The answer to a ping.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The state of the drives.
    pub condition: Condition,
    /// Their size, or zero if none is open.
    pub capacity_bytes: u64,
    /// Changes when fragments have become unreadable, or readable again.
    pub losses: u32,
    /// Changes when some have been evicted.
    pub evictions: u32,
    /// The longest that most of a few writes in a row have taken lately.
    pub write_time: Duration,
    /// That of their write budget, if they have one.
    pub debt: Option<Debt>,
    /// What the drives have.
    pub tallies: BTreeMap<Stripe, Tally>,
}

/// What a node says of its drives.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It does not know yet.
    #[default]
    Opening,
    /// They take fragments.
    Working(Fill),
    /// They hang or take no writes, or some do and the others have no room for what those had.
    Failed,
    /// It has none, or could open none.
    Absent,
}

#[derive(Debug, Clone)]
struct Seen {
    id: NodeId,
    report: Report,
    unanswered: u32,
    unasked: u32,
    /// Of how many more rounds it may be left out.
    rests: u32,
    /// Its last report came with a ping of its own, so the next is expected in the same way.
    is_asking: bool,
    has_reported: bool,
    /// The numbers of its last report, and of the one with which its writes became slow.
    last_report: u64,
    slow_since: u64,
    useless_since: Option<Time>,
}

impl Health {
    /// `grace` is for how long a node may be stopped before it is replaced.
    pub fn new(grace: Duration) -> Self {
        Self { grace, nodes: BTreeMap::new(), reports: 0 }
    }

    /// That of `member`, which is pinged from now on.
    pub fn standing(&mut self, now: Time, member: &Member) -> Standing {
        let new = |useless_since, capacity_bytes| Seen {
            id: member.id,
            report: Report { capacity_bytes, ..Report::default() },
            unanswered: 0,
            unasked: 0,
            rests: 0,
            is_asking: false,
            has_reported: false,
            last_report: 0,
            slow_since: 0,
            useless_since,
        };
        let seen = self.nodes.entry(member.id.key).or_insert_with(|| new(None, 0));
        if seen.id != member.id {
            // A node that keeps restarting must not stay in its groups by that.
            *seen = new(seen.useless_since, seen.report.capacity_bytes);
        }
        seen.unasked = 0;
        // The mark stands for the first of the pings that were left out.
        if member.silent && std::mem::take(&mut seen.rests) > 0 {
            seen.unanswered = 1;
        }
        let (condition, is_silent) = (seen.report.condition, seen.is_silent());
        let patience = match condition {
            Condition::Absent => return Standing::Driveless,
            Condition::Failed => Duration::ZERO,
            _ if member.stopping => self.grace,
            _ if is_silent => self.grace / SILENCE_DIVISOR,
            Condition::Opening => self.grace,
            Condition::Working(fill) => {
                seen.useless_since = None;
                return Standing::Up(fill);
            }
        };
        let grace = if condition == Condition::Failed { self.grace / SILENCE_DIVISOR } else { self.grace };
        let is_new = condition == Condition::Opening && !is_silent && !member.stopping;
        match now.since(*seen.useless_since.get_or_insert(now)) {
            time if is_new && time < PING_INTERVAL * SILENT_PINGS => Standing::Unknown,
            time if time >= grace => Standing::Gone,
            time if time >= patience => Standing::Out,
            _ => Standing::Away,
        }
    }

    /// Whom to ping now. It counts calls and not time, so that a pause of this node is blamed on nobody.
    ///
    /// In a large cluster the members `are_watched` anyway, and these pings would be a third of a busy node's messages.
    pub fn pings(&mut self, are_watched: bool) -> Vec<NodeId> {
        self.nodes.retain(|_, seen| {
            seen.unasked += 1;
            seen.unasked <= UNASKED_PINGS
        });
        let with_drives = self.nodes.values_mut().filter(|seen| seen.report.condition != Condition::Absent);
        let ping = |seen: &mut Seen| {
            if are_watched && seen.rests > 0 {
                seen.rests -= 1;
                return None;
            }
            seen.unanswered = seen.unanswered.saturating_add(1);
            (!std::mem::take(&mut seen.is_asking)).then_some(seen.id)
        };
        with_drives.filter_map(ping).collect()
    }

    /// Those that have yet to report on their drives in this life, and may do so at any moment.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        let is_awaited = |seen: &&Seen| seen.report.condition == Condition::Opening && !seen.is_silent();
        self.nodes.values().filter(is_awaited).map(|seen| seen.id)
    }

    /// `node` has answered a ping. Returns whether it is back, from silence or from opening its drives.
    pub fn heard(&mut self, node: NodeId, report: Report) -> bool {
        let Some(seen) = self.nodes.get_mut(&node.key).filter(|seen| seen.id == node) else { return false };
        let is_back = seen.unanswered > 1 || seen.report.condition == Condition::Opening;
        let capacity_bytes =
            Some(report.capacity_bytes).filter(|it| *it > 0).unwrap_or(seen.report.capacity_bytes);
        let has_slowed = report.write_time >= STRAGGLER_TIME.max(seen.report.write_time.saturating_mul(2));
        self.reports += 1;
        seen.last_report = self.reports;
        if seen.report.write_time < STRAGGLER_TIME {
            seen.slow_since = self.reports;
        }
        (seen.report, seen.unanswered, seen.is_asking) = (Report { capacity_bytes, ..report }, 0, false);
        seen.has_reported = true;
        let is_working = matches!(seen.report.condition, Condition::Working(_));
        seen.rests = if is_working && !is_back { WATCHED_RESTS } else { 0 };
        if has_slowed {
            // It straggles only if the others are still quick.
            let quick = self.nodes.values_mut().filter(|it| it.report.write_time < STRAGGLER_TIME);
            quick.for_each(|it| (it.rests, it.is_asking) = (0, false));
        }
        is_back
    }

    /// Whether `node` has answered all but the last of the [pings](Self::pings). That one may then bring it a report.
    pub fn has_answered(&self, node: NodeId) -> bool {
        self.seen(node).is_some_and(|it| it.unanswered <= 1 && it.report.condition != Condition::Opening)
    }

    /// As [`Self::heard`], for a report that has come so. It shows that both ways work, so one ping serves both nodes.
    pub fn was_pinged(&mut self, node: NodeId, report: Report) -> bool {
        let is_back = self.heard(node, report);
        self.nodes.entry(node.key).and_modify(|seen| seen.is_asking = seen.id == node);
        is_back
    }

    /// Another planner has just given `node` a place, and so has heard it. Two that disagree then take turns slowly.
    pub fn reprieve(&mut self, node: NodeKey) {
        self.nodes.entry(node).and_modify(|seen| seen.useless_since = None);
    }

    /// What `node` has last said, if it is pinged and is not silent.
    pub fn report(&self, node: NodeId) -> Option<&Report> {
        self.seen(node).filter(|seen| !seen.is_silent()).map(|seen| &seen.report)
    }

    /// What `node` has last said of its open drives, unless it has been silent for long.
    pub fn report_if_present(&self, node: NodeId) -> Option<&Report> {
        let seen = self.seen(node).filter(|seen| seen.unanswered <= ABSENT_PINGS)?;
        Some(&seen.report).filter(|it| it.condition != Condition::Opening)
    }

    /// The size of the drives that `node` has last had open, in any life. So a restart changes no group.
    pub fn capacity_bytes(&self, node: NodeKey) -> Option<u64> {
        self.nodes.get(&node).map(|seen| seen.report.capacity_bytes).filter(|it| *it > 0)
    }

    /// Whether the drives of any node that is pinged have a write budget.
    pub fn knows_a_budget(&self) -> bool {
        self.nodes.values().any(|seen| seen.report.debt.is_some())
    }

    /// Whether `node` is known to take no fragment now.
    pub fn is_unable(&self, node: NodeId) -> bool {
        let has_no_drive =
            |seen: &Seen| matches!(seen.report.condition, Condition::Failed | Condition::Absent);
        self.seen(node).is_some_and(|seen| seen.is_silent() || has_no_drive(seen))
    }

    /// Whether `node` has said that it is opening its drives. Writes wait for that, however long it takes.
    pub fn is_opening(&self, node: NodeId) -> bool {
        self.seen(node).is_some_and(|seen| seen.has_reported && seen.report.condition == Condition::Opening)
    }

    /// The one holder whose drives would hold up the writes of all the others, if chunks have parity without it.
    ///
    /// The others must have reported since it became slow, since they may have slowed at the same time.
    pub fn straggler(&self, group: &DriveGroup) -> Option<NodeId> {
        let holders = || group.holders.iter().filter_map(|key| self.nodes.get(key));
        let slowest = holders().max_by_key(|it| it.report.write_time)?;
        let is_quick = |it: &&Seen| {
            it.report.write_time.saturating_mul(STRAGGLER_FACTOR) <= slowest.report.write_time
                && it.last_report > slowest.slow_since
                && !self.is_unable(it.id)
        };
        let is_slow = slowest.report.write_time >= STRAGGLER_TIME && group.holders.len() > 2;
        (is_slow && holders().filter(is_quick).count() + 1 == group.holders.len()).then_some(slowest.id)
    }

    fn seen(&self, node: NodeId) -> Option<&Seen> {
        self.nodes.get(&node.key).filter(|seen| seen.id == node)
    }
}

impl Fill {
    /// That of `bytes` in a space of `capacity_bytes`.
    pub fn of(bytes: u64, capacity_bytes: u64) -> Self {
        match capacity_bytes.saturating_sub(bytes) {
            free if free <= capacity_bytes / 8 => Self::Full,
            free if free <= capacity_bytes / 2 => Self::High,
            _ => Self::Low,
        }
    }
}

impl Seen {
    fn is_silent(&self) -> bool {
        self.unanswered > SILENT_PINGS
    }
}
