//! One node's part in one topic: it reports to the tracker, and keeps feeds open as its plan says.
//!
//! The tracker is only an adviser. A parent that keeps failing is replaced by the durable holders
//! whatever the plan says, and the search for a tracker ends at this node at the latest, so a replica
//! completes as long as it can reach one holder of each shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tensorkeel_core::NodeId;

use super::{
    Fault, GATHER, News, Place, Plan, REPORT_PERIOD, Report, SILENCE, Shape, ShardSet, Stripe, Supply, Topic,
};
use crate::Time;

/// A rate is measured for at least this long, and until a chunk has arrived, so that even the slowest
/// link makes progress between two changes of plan.
const THROUGHPUT_WINDOW: Duration = Duration::from_millis(450);
/// A feed is judged by the best of this many windows in a row, so that a burst of turns is not taken for slowness.
const BACKLOG_WINDOWS: usize = 3;
/// After this many failures, a parent that the tracker still names is passed over for the holders.
const MAX_PARENT_FAILURES: u32 = 2;

/// A node that is getting some shards of a topic.
#[derive(Debug)]
pub struct Replica {
    setup: Setup,
    wants: ShardSet,
    /// What was lacking when the wants last changed. Nothing, once all has arrived.
    missing: ShardSet,
    /// The rank of the tracker that is being followed.
    tracker: usize,
    /// Since when that tracker has owed an answer.
    unanswered: Option<Time>,
    /// Counts reports, to take the better-ranked trackers in turn.
    reports: usize,
    next_report: Time,
    plan: Option<Plan>,
    feeds: BTreeMap<FeedId, Open>,
    /// The feeds of the present plan that have brought everything.
    finished: BTreeSet<Feed>,
    next_feed: FeedId,
    failures: BTreeMap<NodeId, Failures>,
    /// When the feeds' counts were last reset.
    measuring_since: Time,
    turn_bytes: u64,
    actions: VecDeque<Action>,
}

/// What a replica is told by its node.
#[derive(Debug, Clone)]
pub struct Setup {
    /// This node.
    pub me: NodeId,
    /// What is being spread.
    pub topic: Topic,
    /// The shape to propose.
    pub shape: Shape,
    /// The rate of this node's link, if it is known.
    pub link_bytes_per_s: Option<u64>,
    /// The nodes that may track, from [`super::rank_trackers`]. This one is among them, if only as the last.
    pub trackers: Vec<NodeId>,
    /// Where the shards are saved.
    pub holders: Holders,
}

/// Groups of shards, each with the nodes that have them on disk.
pub type Holders = Vec<(ShardSet, Vec<NodeId>)>;

/// What a replica asks of its node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Send this to a tracker.
    Report(NodeId, Report),
    /// Get what is lacking of a feed's chunks, then say how it ended. The sender may be silent for this
    /// long, which grows with each failure, so that a slow one is not lost for good.
    Open(FeedId, Feed, Duration),
    /// Stop a feed. How it ends no longer matters.
    Close(FeedId),
}

/// Some chunks, and their sender.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Feed {
    /// A replica or a holder. If it is this node, the chunks are on its disk.
    pub from: NodeId,
    /// Which shards.
    pub shards: ShardSet,
    /// Which of their chunks.
    pub stripe: Stripe,
    /// See [`Supply::express`].
    pub express: bool,
}

/// Names a feed within one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedId(u64);

#[derive(Debug)]
struct Failures {
    count: u32,
    retry: Time,
}

#[derive(Debug)]
struct Open {
    feed: Feed,
    bytes: u64,
    starved: bool,
    /// For the latest windows in which the sender never waited: the rate, divided by the feed's share.
    paces: VecDeque<u64>,
}

impl Replica {
    /// A replica that wants nothing yet.
    pub fn new(now: Time, setup: Setup) -> Self {
        assert!(setup.trackers.contains(&setup.me));
        Self {
            setup,
            wants: ShardSet::default(),
            missing: ShardSet::default(),
            tracker: 0,
            unanswered: None,
            reports: 0,
            next_report: now,
            plan: None,
            feeds: BTreeMap::new(),
            finished: BTreeSet::new(),
            next_feed: FeedId(0),
            failures: BTreeMap::new(),
            measuring_since: now,
            turn_bytes: 0,
            actions: VecDeque::new(),
        }
    }

    /// Says which shards this node has room for and will relay, and which of those it lacks.
    pub fn want(&mut self, now: Time, wants: ShardSet, missing: ShardSet) {
        if wants == self.wants {
            return;
        }
        // The old plan is silent on new shards, which would send this node to their holders.
        self.plan = None;
        (self.wants, self.missing) = (wants, missing);
        self.report(now, if self.is_complete() { News::Complete } else { News::None });
        self.rewire(now);
    }

    /// Follows a change of members or of holders.
    pub fn set_peers(&mut self, now: Time, trackers: Vec<NodeId>, holders: Holders) {
        assert!(trackers.contains(&self.setup.me));
        let followed = self.setup.trackers[self.tracker];
        let rank = |key| trackers.iter().position(|node| node.key == key).unwrap_or(0);
        // This node may have risen past the one that it follows, and a search from behind it would find no end.
        self.tracker = rank(followed.key).min(rank(self.setup.me.key));
        (self.setup.trackers, self.setup.holders) = (trackers, holders);
        self.rewire(now);
    }

    /// Whether every wanted shard has arrived.
    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Takes in a tracker's word.
    pub fn handle_place(&mut self, now: Time, from: NodeId, place: Place) {
        let heeded = &self.setup.trackers[..=self.tracker];
        let Some(rank) = heeded.iter().position(|&node| node == from) else { return };
        (self.tracker, self.unanswered) = (rank, None);
        if place.plan.is_some() && place.plan != self.plan {
            self.plan = place.plan;
            self.rewire(now);
        }
    }

    /// Learns that the process `node` is gone.
    pub fn handle_death(&mut self, now: Time, node: NodeId) {
        if !self.is_complete() && node == self.setup.trackers[self.tracker] {
            self.next_tracker();
            self.report(now, News::None);
        }
    }

    /// Counts verified bytes. `starved` says that the sender had to wait for a chunk of its own.
    pub fn handle_received(&mut self, feed: FeedId, bytes: u64, starved: bool) {
        if let Some(open) = self.feeds.get_mut(&feed) {
            open.bytes += bytes;
            open.starved |= starved;
        }
    }

    /// Counts bytes of turns, which went before weights on this node's link in either direction.
    pub fn handle_turn_traffic(&mut self, bytes: u64) {
        self.turn_bytes += bytes;
    }

    /// Learns how a feed ended: with all its chunks here, or with a fault.
    pub fn handle_feed_end(&mut self, now: Time, feed: FeedId, outcome: Result<(), Fault>) {
        let Some(Open { feed, .. }) = self.feeds.remove(&feed) else { return };
        match outcome {
            Ok(()) => drop(self.finished.insert(feed)),
            Err(fault) => {
                let count = self.failures.get(&feed.from).map_or(0, |failures| failures.count) + 1;
                self.failures.insert(feed.from, Failures { count, retry: now + REPORT_PERIOD });
                self.report(now, News::Failed(feed.from, fault));
                if self.is_stranded(&feed) {
                    self.report(now, News::Stranded);
                }
            }
        }
        self.rewire(now);
    }

    /// Call at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Time) {
        if self.is_complete() || now < self.next_report {
            return;
        }
        if now >= self.next_report + REPORT_PERIOD {
            // This process was not running, so nobody else is to blame for the quiet.
            self.unanswered = None;
            self.start_measuring(now);
        }
        if self.unanswered.is_some_and(|since| now >= since + SILENCE) {
            self.next_tracker();
        }
        // Shards of which no holder is a member any more have no feed that could fail.
        let is_whole = self.planned_feeds().is_none_or(|(_, is_whole)| is_whole);
        let news = if is_whole { self.measure(now) } else { News::Stranded };
        self.report(now, news);
        self.rewire(now);
    }

    /// When [`Self::handle_timeout`] is due. A complete replica is silent.
    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_complete()).then_some(self.next_report)
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The shards that this node holds, unless its disk has failed it.
    fn on_disk(&self) -> ShardSet {
        let Setup { me, holders, .. } = &self.setup;
        let own = holders.iter().filter(|(_, nodes)| nodes.contains(me) && !self.failures.contains_key(me));
        own.fold(ShardSet::default(), |all, (shards, _)| all.union(shards))
    }

    /// Whether `failed` was a feed from a holder, and the other holders of one of its shards keep failing too.
    fn is_stranded(&self, failed: &Feed) -> bool {
        let keeps_failing = |node| self.failures.get(node).is_some_and(|it| it.count >= MAX_PARENT_FAILURES);
        self.setup.holders.iter().any(|(held, nodes)| {
            nodes.contains(&failed.from)
                && nodes.iter().all(keeps_failing)
                && !held.intersection(&failed.shards).is_empty()
        })
    }

    fn next_tracker(&mut self) {
        if self.setup.trackers[self.tracker] != self.setup.me {
            self.tracker += 1;
        }
        self.unanswered = None;
    }

    fn report(&mut self, now: Time, news: News) {
        // A tracker has no timers, so it takes a report to end a row's gathering.
        self.next_report = now + if self.plan.is_some() { REPORT_PERIOD } else { GATHER / 2 };
        // A holder's link is busy with the front of the broadcast chain, so it must not relay the same shards in a row.
        let wants = self.wants.without(&self.on_disk());
        if wants.is_empty() {
            return;
        }
        let Setup { topic, shape, link_bytes_per_s, ref trackers, .. } = self.setup;
        let ticket = self.plan.as_ref().map(|plan| plan.ticket);
        let report = Report { topic, shape, ticket, wants, link_bytes_per_s, news };
        if self.tracker > 0 {
            // Replicas meet again at the best tracker that answers, however far each had wandered.
            let better = if self.reports.is_multiple_of(2) { 0 } else { self.reports / 2 % self.tracker };
            self.actions.push_back(Action::Report(trackers[better], report.clone()));
        }
        self.actions.push_back(Action::Report(trackers[self.tracker], report));
        self.reports += 1;
        self.unanswered.get_or_insert(now);
    }

    /// Forgets all rates, which say nothing about other feeds or about a time in which this process stood still.
    fn start_measuring(&mut self, now: Time) {
        (self.measuring_since, self.turn_bytes) = (now, 0);
        for open in self.feeds.values_mut() {
            (open.bytes, open.starved) = (0, false);
            open.paces.clear();
        }
    }

    fn measure(&mut self, now: Time) -> News {
        let bytes: u64 = self.feeds.values().map(|open| open.bytes).sum();
        if now < self.measuring_since + THROUGHPUT_WINDOW || bytes + self.turn_bytes == 0 {
            return News::None;
        }
        let seconds = now.since(std::mem::replace(&mut self.measuring_since, now)).as_secs_f64();
        let mut backlogged = Vec::new();
        for Open { feed, bytes, starved, paces } in self.feeds.values_mut() {
            let share = feed.stripe.share() * f64::from(feed.shards.len()) / f64::from(self.missing.len());
            paces.push_front((std::mem::take(bytes) as f64 / seconds / share) as u64);
            paces.truncate(if std::mem::take(starved) { 0 } else { BACKLOG_WINDOWS });
            if paces.len() == BACKLOG_WINDOWS {
                backlogged.extend(paces.iter().max().map(|&pace| (feed.from, pace)));
            }
        }
        let turn_bytes_per_s = std::mem::take(&mut self.turn_bytes) as f64 / seconds;
        let turns_percent =
            self.setup.link_bytes_per_s.map_or(0.0, |link| 100.0 * turn_bytes_per_s / link as f64) as u8;
        News::Throughput { bytes_per_s: (bytes as f64 / seconds) as u64, turns_percent, backlogged }
    }

    /// Opens and closes feeds until they match [`Self::planned_feeds`].
    fn rewire(&mut self, now: Time) {
        let Some((mut planned, whole)) = self.planned_feeds().filter(|_| !self.is_complete()) else { return };
        self.finished.retain(|feed| planned.remove(feed));
        let before = self.actions.len();
        self.feeds.retain(|&id, open| {
            let kept = planned.remove(&open.feed);
            self.actions.extend((!kept).then_some(Action::Close(id)));
            kept
        });
        if whole && planned.is_empty() && self.feeds.is_empty() {
            self.missing = ShardSet::default();
            return self.report(now, News::Complete);
        }
        for feed in planned {
            let failures = self.failures.get(&feed.from);
            if failures.is_none_or(|failures| now >= failures.retry) {
                let timeout = SILENCE * (1 << failures.map_or(0, |failures| failures.count.min(4)));
                self.next_feed.0 += 1;
                self.actions.push_back(Action::Open(self.next_feed, feed.clone(), timeout));
                self.feeds
                    .insert(self.next_feed, Open { feed, bytes: 0, starved: false, paces: VecDeque::new() });
            }
        }
        if self.actions.len() > before {
            self.start_measuring(now);
        }
    }

    /// Where the missing chunks should come from, and whether that is all of them. `None` until there is a plan.
    fn planned_feeds(&self) -> Option<(BTreeSet<Feed>, bool)> {
        let me = self.setup.me;
        let failures = |node: &NodeId| self.failures.get(node).map_or(0, |failures| failures.count);
        let mut remote = self.missing.clone();
        let on_disk = remote.take(&self.on_disk());
        let mut feeds =
            BTreeSet::from([Feed { from: me, shards: on_disk, stripe: Stripe::ALL, express: false }]);

        let supplies = if remote.is_empty() { &[][..] } else { &self.plan.as_ref()?.supplies };
        let (mut covered, mut whole) = (ShardSet::default(), true);
        for &Supply { from, ref shards, stripe, express } in supplies {
            covered = covered.union(shards);
            let mut shards = shards.intersection(&remote);
            let from_parent = from.map(|from| Feed { from, shards: shards.clone(), stripe, express });
            if from.is_some_and(|parent| failures(&parent) < MAX_PARENT_FAILURES) {
                feeds.extend(from_parent);
                continue;
            }
            // One feed for each holder keeps the chunks in order, which is how the row behind asks for them.
            let mut by_holder = BTreeMap::<NodeId, ShardSet>::new();
            for (held, nodes) in &self.setup.holders {
                // Different replicas start with different holders, and each moves on after a failure.
                if let Some(&holder) = nodes.iter().min_by_key(|node| (failures(node), node.key.0 ^ me.key.0))
                {
                    let assigned = by_holder.entry(holder).or_default();
                    *assigned = assigned.union(&shards.take(held));
                }
            }
            // If the holders are no better, they and the parent are tried by turns.
            let retry = |node: &NodeId| self.failures.get(node).map(|failures| failures.retry);
            let is_no_better = |holder: &NodeId| {
                failures(holder) >= MAX_PARENT_FAILURES && retry(holder) >= from.as_ref().and_then(retry)
            };
            if from.is_some() && (!shards.is_empty() || by_holder.keys().any(is_no_better)) {
                feeds.extend(from_parent);
                continue;
            }
            feeds.extend(by_holder.into_iter().map(|(from, shards)| Feed { from, shards, stripe, express }));
            whole &= shards.is_empty();
        }
        feeds.retain(|feed| !feed.shards.is_empty());
        // A plan that was made for earlier wants may still be on its way.
        Some((feeds, whole && remote.without(&covered).is_empty()))
    }
}
