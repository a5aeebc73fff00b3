//! One node's measurements of itself. A turn costs one lookup here; the rest is done once a report.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::policy::{SessionLoad, ShardLoad};
use tensorkeel_core::{SessionId, ShardId, Slot, Token};

use super::CommitTimes;
use crate::Time;
use crate::directory::OwnedShard;

/// A turn counts 1/e as much after this long.
pub(super) const TURN_WINDOW: Duration = Duration::from_secs(10);
const REQUEST_WINDOW: Duration = Duration::from_secs(2);
/// A rate is never taken over less than this, and a younger session is not offered for a move.
const MIN_AGE: Duration = Duration::from_secs(2);
/// By this age a busy session could have been moved. Its turns until then fall to its first host, come what may.
const NEWCOMER_AGE: Duration = Duration::from_secs(4);
/// For this long after a move, a session is not offered for another.
const COOLING_OFF: Duration = Duration::from_secs(10);
const MAX_REPORTED_SESSIONS: usize = 12;
/// A session with this share of a node's turns since the last report, if those are so many, shows the node's load.
const DOMINANT_SHARE: f64 = 0.75;
const MIN_TELLING_TURNS: f64 = 4.0;
/// Sessions slower than this are forgotten.
const MIN_TURNS_PER_S: f64 = 0.01;
/// The directory's own upkeep stays below this.
const RESTING_REQUESTS_PER_S: f64 = 10.0;

/// Counts a node's turns and requests.
#[derive(Debug, Default)]
pub struct Meter {
    sessions: BTreeMap<SessionId, Pace>,
    shards: BTreeMap<(ShardId, Slot), Counter>,
    pulls: f64,
    newcomers_turns: f64,
    /// All since the last report.
    latest_turns: f64,
    lookups: (u64, f64),
    reported: Time,
}

/// What a node tells the coordinator. See [`tensorkeel_core::policy::NodeLoad`].
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub(super) turns_per_s: f64,
    pub(super) pulls_per_s: f64,
    pub(super) lookups_per_s: f64,
    /// How much the node could take without evicting an only copy.
    pub available_bytes: u64,
    pub(super) shards: Vec<ShardLoad>,
    pub(super) sessions: Vec<SessionLoad>,
    /// Moves to this node that were undone since the last report.
    pub(super) undone_moves: u32,
    /// Since the last report.
    pub commit_times: CommitTimes,
    /// The node is idle and its shards are as before, so this report can wait and the next may take long.
    pub resting: bool,
}

/// Where a session is, seen from one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Whereabouts {
    /// At home here.
    Here,
    /// At home elsewhere.
    Away,
    /// There is no copy here, so it has probably been freed.
    Gone,
}

#[derive(Debug)]
struct Pace {
    /// Faded turns, over faded seconds.
    turns: f64,
    seconds: f64,
    /// Those since the last report.
    latest_turns: f64,
    counted_until: Time,
    movable_from: Time,
    newcomer_until: Time,
    /// A policy has moved it here, and it has had no turn since.
    on_trial: bool,
}

#[derive(Debug)]
struct Counter {
    token: Token,
    requests: u64,
    /// How many of them came between the last two reports.
    latest: Option<u64>,
    per_s: Option<f64>,
}

impl Meter {
    /// An engine has appended to `session`.
    pub fn turn(&mut self, now: Time, session: &SessionId) {
        self.latest_turns += 1.0;
        if let Some(pace) = self.sessions.get_mut(session) {
            pace.latest_turns += 1.0;
            pace.turns += 1.0;
            pace.on_trial = false;
            self.newcomers_turns += f64::from(now < pace.newcomer_until);
        } else {
            // The first turn only starts the clock: a session that is written once has no pace.
            let pace = Pace {
                turns: 0.0,
                seconds: 0.0,
                latest_turns: 0.0,
                counted_until: now,
                movable_from: now + MIN_AGE,
                newcomer_until: now + NEWCOMER_AGE,
                on_trial: false,
            };
            self.sessions.insert(session.clone(), pace);
            self.newcomers_turns += 1.0;
        }
    }

    /// An engine has opened a session that was at home elsewhere.
    pub fn pull(&mut self) {
        self.pulls += 1.0;
    }

    /// A policy has moved `session` here. Its pace comes along, or this node would look idle and be sent more.
    pub fn received(&mut self, now: Time, session: SessionId, turns_per_s: f64) {
        let (seconds, on_trial) = (TURN_WINDOW.as_secs_f64() / 2.0, !self.sessions.contains_key(&session));
        let movable_from = now + COOLING_OFF;
        let pace = Pace {
            turns: turns_per_s * seconds,
            seconds,
            latest_turns: 0.0,
            counted_until: now,
            movable_from,
            newcomer_until: now,
            on_trial,
        };
        self.sessions.insert(session, pace);
    }

    /// The load since the last call. `lookups` counts from the node's start.
    pub fn report(
        &mut self,
        now: Time,
        owned: impl Iterator<Item = OwnedShard>,
        lookups: u64,
        whereabouts: impl Fn(&SessionId) -> Whereabouts,
        bytes: impl Fn(&SessionId) -> u64,
    ) -> Report {
        let span = now.since(std::mem::replace(&mut self.reported, now)).max(Duration::from_millis(1));
        let mut report = Report::default();
        let same_shards = self.report_shards(span, owned, &mut report);
        self.report_sessions(now, whereabouts, bytes, &mut report);
        self.lookups = (lookups, smooth(Some(self.lookups.1), lookups - self.lookups.0, span));
        report.lookups_per_s = self.lookups.1;
        report.pulls_per_s = self.pulls / TURN_WINDOW.as_secs_f64();
        self.pulls *= fade(span, TURN_WINDOW);
        self.newcomers_turns *= fade(span, TURN_WINDOW);
        let requests: f64 = report.shards.iter().filter_map(|shard| shard.requests_per_s).sum();
        report.resting = same_shards
            && self.sessions.is_empty()
            && report.undone_moves == 0
            && requests + report.lookups_per_s < RESTING_REQUESTS_PER_S;
        report
    }

    /// Returns whether the shards are those of the last report, and were measured then.
    fn report_shards(
        &mut self,
        span: Duration,
        owned: impl Iterator<Item = OwnedShard>,
        report: &mut Report,
    ) -> bool {
        let before = std::mem::take(&mut self.shards);
        for OwnedShard { replica, last, requests, hottest_share, entries, size, .. } in owned {
            let (shard, token) = (replica.shard, replica.token);
            let earlier = before.get(&(shard, last));
            let latest = earlier.map(|counter| {
                requests.saturating_sub(if counter.token == token { counter.requests } else { 0 })
            });
            // Only load that lasts is counted. After each change of a group all holders ask about their copies
            // at once, and a split for that would be for ever.
            let per_s = earlier.zip(latest).map(|(counter, latest)| {
                smooth(counter.per_s, latest.min(counter.latest.unwrap_or(latest)) * request_weight(), span)
            });
            self.shards.insert((shard, last), Counter { token, requests, latest, per_s });
            let (records, entries) = (entries as u64, size as u64);
            report.shards.push(ShardLoad {
                shard,
                last,
                requests_per_s: per_s,
                hottest_share,
                records,
                entries,
            });
        }
        before.keys().eq(self.shards.keys()) && before.values().all(|counter| counter.per_s.is_some())
    }

    fn report_sessions(
        &mut self,
        now: Time,
        whereabouts: impl Fn(&SessionId) -> Whereabouts,
        bytes: impl Fn(&SessionId) -> u64,
        report: &mut Report,
    ) {
        self.sessions.retain(|session, pace| {
            let whereabouts = whereabouts(session);
            report.undone_moves += u32::from(pace.on_trial && whereabouts == Whereabouts::Away);
            pace.advance(now);
            whereabouts == Whereabouts::Here
                && (pace.per_s() >= MIN_TURNS_PER_S || now.since(pace.movable_from) < TURN_WINDOW)
        });
        // A host on which many sessions begin will go on having newcomers, however quickly they are moved away.
        let settled =
            self.sessions.values().filter(|pace| now + (NEWCOMER_AGE - MIN_AGE) >= pace.newcomer_until);
        report.turns_per_s =
            self.newcomers_turns / TURN_WINDOW.as_secs_f64() + settled.map(Pace::per_s).sum::<f64>();
        // Conversations that have ended fade slowly. Beside them, one that is alone would seem worth moving.
        let all = std::mem::take(&mut self.latest_turns);
        let awaited: f64 = self.sessions.values().filter(|pace| pace.on_trial).map(Pace::per_s).sum();
        for pace in self.sessions.values_mut() {
            let share = std::mem::take(&mut pace.latest_turns) / all.max(1.0);
            if all >= MIN_TELLING_TURNS && share > DOMINANT_SHARE && now >= pace.movable_from {
                report.turns_per_s = report.turns_per_s.min(pace.per_s() / share + awaited);
            }
        }
        let mut movable: Vec<_> =
            self.sessions.iter().filter(|(_, pace)| now >= pace.movable_from && pace.turns > 1.0).collect();
        movable.sort_unstable_by(|a, b| b.1.per_s().total_cmp(&a.1.per_s()));
        report.sessions.extend(movable.into_iter().take(MAX_REPORTED_SESSIONS).map(|(session, pace)| {
            SessionLoad { session: session.clone(), turns_per_s: pace.per_s(), bytes: bytes(session) }
        }));
    }
}

impl Pace {
    fn advance(&mut self, now: Time) {
        let span = now.since(std::mem::replace(&mut self.counted_until, now));
        self.seconds = (self.seconds + span.as_secs_f64()) * fade(span, TURN_WINDOW);
        self.turns *= fade(span, TURN_WINDOW);
    }

    fn per_s(&self) -> f64 {
        self.turns / self.seconds.max(MIN_AGE.as_secs_f64())
    }
}

// With a weight of 50 the test of a split passes beside 45 busy loops:
// journal/bugs/tests-on-a-starved-machine.md. Unset because it falsifies the load. Set it only in such a test.
/// For how many a shard's request counts. With it a test on real processes makes a shard busy, however slow its machine.
fn request_weight() -> u64 {
    #[cfg(feature = "safeguard-switches")]
    if let Ok(weight) = std::env::var("TENSORKEEL_TEST_REQUEST_WEIGHT") {
        return weight.parse().expect("it is a number");
    }
    1
}

/// How much of an event's weight is left after `span`.
pub(super) fn fade(span: Duration, window: Duration) -> f64 {
    (-span.div_duration_f64(window)).exp()
}

fn smooth(before: Option<f64>, requests: u64, span: Duration) -> f64 {
    let latest = requests as f64 / span.as_secs_f64();
    before.map_or(latest, |before| latest + (before - latest) * fade(span, REQUEST_WINDOW))
}
