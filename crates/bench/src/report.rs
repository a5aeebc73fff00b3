//! The figures of a replay. `bench/README.md` defines each of them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::Serialize;

use crate::Routing;
use crate::breakdown::Breakdown;
use crate::groups::Groups;
use crate::meter::{Counter, Counters, Usage};
use crate::record::{Counts, Errors, Phases, TurnRecord};
use crate::sample::{Sample, to_microsecond};
use crate::trace::Header;
use crate::verify::Verify;
use crate::weights::Rollout;

/// The size of a real host's blocks, of which a scaled-down trace has a fraction.
const FULL_BLOCK_BYTES: usize = 2 << 20;
/// A host's load is what it serves in this many seconds.
const LOAD_WINDOW_S: f64 = 3.0;

/// What a replay showed. A figure is `None` where there was nothing to measure.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    /// The trace's name.
    pub name: String,
    /// How many hosts it ran on.
    pub hosts: usize,
    /// The size of its blocks.
    pub block_bytes: usize,
    /// How many ranks each engine had.
    pub ranks: u32,
    /// Who chose the hosts: `trace` or `picker`.
    pub router: &'static str,
    /// How long before each turn the router heard of it.
    pub hint_ms: u64,
    /// How much was compared.
    pub verify: Verify,
    /// How long the timed part took.
    pub seconds: f64,
    /// How long turns waited, and what they found.
    #[serde(flatten)]
    pub waits: Waits,
    /// Where the slowest 1% spent their time, on average.
    pub tail_phases: Phases,
    /// Where the time went.
    pub breakdown: Breakdown,
    /// Blocks with a wrong byte, key, version or length, set-up included.
    pub wrong_blocks: u64,
    /// New blocks appended.
    pub created_per_s: f64,
    /// Blocks dropped by frees and cuts.
    pub freed_per_s: f64,
    /// Blocks alive at the end. One that sessions share counts once.
    pub live_blocks: u64,
    /// All nodes' memory outside the arenas, over the live blocks.
    pub overhead_bytes_per_block: Option<f64>,
    /// All nodes' CPU time over the wall time.
    pub cpu_cores: f64,
    /// The same for the replayer, whose time includes the client library's.
    pub replayer_cpu_cores: f64,
    /// All nodes' CPU time over the turns, in microseconds.
    pub node_us_per_turn: Option<f64>,
    /// All nodes' control messages over the turns.
    pub messages_per_turn: Option<f64>,
    /// The cores that the mean host would spend on payloads, if blocks had 2 MiB.
    pub payload_cores_at_full_size: f64,
    /// All nodes' traffic to each other.
    pub sent_bytes: u64,
    /// What engines stored, set-up included.
    pub appended_bytes: u64,
    /// What all nodes wrote to their cache's files, set-up included.
    pub disk_written_bytes: u64,
    /// What they read from them.
    pub disk_read_bytes: u64,
    /// All nodes' requests to etcd.
    pub metadata_requests_per_s: f64,
    /// Changes of owner that nobody planned.
    pub takeovers: u64,
    /// The busiest host's directory requests over the mean, in the second half.
    pub owner_skew: Option<f64>,
    /// Moves that were acknowledged.
    pub moves: u64,
    /// Moves that were not, for instance because the session was freed first.
    pub failed_moves: u64,
    /// Frees that never succeeded.
    pub failed_frees: u64,
    /// The errors that calls returned in the timed part, by kind. Most were followed by a retry.
    pub errors: BTreeMap<String, Errors>,
    /// Nodes that crashed by themselves, did not come back, or took too much disk.
    pub incidents: Vec<String>,
    /// How the directory's groups came through, if hosts met faults.
    pub groups: Option<Groups>,
    /// One entry for each `load`.
    pub rollouts: Vec<Rollout>,
}

/// The figures that follow from the turns alone.
#[derive(Debug, Clone, Serialize)]
pub struct Waits {
    /// The mean wait of the slowest 1% of turns.
    pub tail_ms: Option<f64>,
    /// The median wait.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The 99.9th percentile.
    pub p999_ms: Option<f64>,
    /// The longest wait.
    pub max_ms: Option<f64>,
    /// Timed turns and requests.
    pub turns: usize,
    /// Those that never succeeded.
    pub failed_turns: usize,
    /// Those that went on without their session's shard.
    pub fallback_turns: usize,
    /// Those of them that could not put their new blocks either.
    pub unsaved_turns: usize,
    /// Those that went on without a call that an overloaded node had shed, or a part of its answer.
    pub shed_turns: usize,
    /// How late the replayer started turns: the mean of the latest 1%. Waits include it.
    pub replayer_lag_ms: Option<f64>,
    /// The most by which it was late.
    pub replayer_lag_max_ms: Option<f64>,
    /// Blocks that should have been there and were not.
    pub missed_blocks: u64,
    /// Missed over expected blocks.
    pub miss_ratio: f64,
    /// Found over all blocks asked for.
    pub hit_ratio: Option<f64>,
    /// On capped links, `tail_ms` if turns waited only for the wire time of blocks that their host never held.
    pub floor_ms: Option<f64>,
    /// The longest wait of a turn whose session had been on no host that had met a fault.
    pub bystander_max_ms: Option<f64>,
    /// The mean wait of the slowest 1% of such turns.
    pub bystander_tail_ms: Option<f64>,
    /// The blocks that such turns missed.
    pub bystander_missed_blocks: u64,
    /// The busiest host's turns over the mean, in the second half.
    pub turn_skew: Option<f64>,
    /// The blocks of the contexts that the busiest host served in 3 s, over the mean, averaged over the run.
    pub load_skew: Option<f64>,
    /// The same if every turn had gone where the trace sends it.
    pub trace_load_skew: Option<f64>,
}

/// What a report is made from.
pub(crate) struct Observed<'a> {
    pub(crate) header: &'a Header,
    pub(crate) verify: Verify,
    pub(crate) routing: Routing,
    pub(crate) half_time: Duration,
    pub(crate) elapsed: Duration,
    pub(crate) turns: &'a [TurnRecord],
    pub(crate) counts: &'a Counts,
    pub(crate) wrong_blocks: u64,
    pub(crate) usage: Usage,
    pub(crate) incidents: Vec<String>,
    pub(crate) groups: Option<Groups>,
    pub(crate) rollouts: Vec<Rollout>,
    pub(crate) errors: BTreeMap<String, Errors>,
}

impl Report {
    pub(crate) fn new(observed: Observed) -> Self {
        let Observed { header, counts, usage, .. } = observed;
        let seconds = observed.elapsed.as_secs_f64();
        let live_blocks = counts.live_blocks.load(Relaxed).max(0) as u64;
        let timed = Counters::sum(usage.hosts.iter().map(|host| &host.timed));
        let with_set_up = Counters::sum(usage.hosts.iter().map(|host| &host.whole));
        let cpu_us = timed.get(Counter::ControlUs) + timed.get(Counter::PayloadUs);
        let waits = Waits::new(observed.turns, header, observed.half_time);
        let breakdown = Breakdown::new(header, observed.turns, &usage.hosts, seconds, waits.floor_ms);
        Self {
            name: header.name.clone(),
            hosts: header.hosts,
            block_bytes: header.block_bytes,
            ranks: header.ranks(),
            router: if observed.routing == Routing::Trace { "trace" } else { "picker" },
            hint_ms: observed.routing.hint().as_millis() as u64,
            verify: observed.verify,
            seconds,
            waits,
            tail_phases: breakdown.tail.phases,
            breakdown,
            wrong_blocks: observed.wrong_blocks,
            created_per_s: counts.created_blocks.load(Relaxed) as f64 / seconds,
            freed_per_s: counts.freed_blocks.load(Relaxed) as f64 / seconds,
            live_blocks,
            overhead_bytes_per_block: ratio(usage.overhead_bytes, live_blocks),
            cpu_cores: cpu_us as f64 / 1e6 / seconds,
            replayer_cpu_cores: usage.replayer_cpu.as_secs_f64() / seconds,
            node_us_per_turn: ratio(cpu_us, observed.turns.len() as u64),
            messages_per_turn: ratio(timed.get(Counter::AllMessages), observed.turns.len() as u64),
            payload_cores_at_full_size: timed.get(Counter::PayloadUs) as f64
                / 1e6
                / seconds
                / header.hosts as f64
                * (FULL_BLOCK_BYTES as f64 / header.block_bytes as f64),
            sent_bytes: timed.get(Counter::SentBytes),
            appended_bytes: counts.stored_blocks.load(Relaxed) * header.block_bytes as u64,
            disk_written_bytes: with_set_up.get(Counter::DiskWrittenBytes),
            disk_read_bytes: with_set_up.get(Counter::DiskReadBytes),
            metadata_requests_per_s: timed.get(Counter::MetadataRequests) as f64 / seconds,
            takeovers: timed.get(Counter::Takeovers),
            owner_skew: skew(&Vec::from_iter(
                usage.hosts.iter().map(|it| it.late.get(Counter::DirectoryRequests)),
            )),
            moves: counts.moves.load(Relaxed),
            failed_moves: counts.failed_moves.load(Relaxed),
            failed_frees: counts.failed_frees.load(Relaxed),
            errors: observed.errors,
            incidents: observed.incidents,
            groups: observed.groups,
            rollouts: observed.rollouts,
        }
    }
}

impl Waits {
    fn new(turns: &[TurnRecord], header: &Header, half_time: Duration) -> Self {
        let of = |value: &dyn Fn(&TurnRecord) -> f64| Sample::new(turns.iter().map(value));
        let sum =
            |value: fn(&TurnRecord) -> u32| turns.iter().map(|turn| u64::from(value(turn))).sum::<u64>();
        let (waits, lags) = (of(&|turn| turn.wait_ms.into()), of(&|turn| turn.lag_ms.into()));
        let floor = |bytes_per_s: u64| {
            let block_ms = header.block_bytes as f64 * 1e3 / bytes_per_s as f64;
            of(&|turn| f64::from(turn.never_held) * block_ms).tail()
        };
        let bystander_waits = turns.iter().filter(|turn| turn.bystander).map(|turn| f64::from(turn.wait_ms));
        let mut late_turns = vec![0; header.hosts];
        turns
            .iter()
            .filter(|turn| turn.t >= half_time.as_secs_f64())
            .for_each(|turn| late_turns[turn.host] += 1);
        let missed_blocks = sum(|turn| turn.missed);
        Self {
            tail_ms: waits.tail(),
            p50_ms: waits.quantile(500),
            p99_ms: waits.quantile(990),
            p999_ms: waits.quantile(999),
            max_ms: waits.quantile(1000),
            turns: turns.len(),
            failed_turns: turns.iter().filter(|turn| turn.failed).count(),
            fallback_turns: turns.iter().filter(|turn| turn.fell_back).count(),
            unsaved_turns: turns.iter().filter(|turn| turn.unsaved > 0).count(),
            shed_turns: turns.iter().filter(|turn| turn.shed).count(),
            replayer_lag_ms: lags.tail(),
            replayer_lag_max_ms: lags.quantile(1000),
            missed_blocks,
            miss_ratio: ratio(missed_blocks, sum(|turn| turn.expected)).unwrap_or(0.0),
            hit_ratio: ratio(sum(|turn| turn.found), sum(|turn| turn.asked)),
            floor_ms: header.host_bytes_per_s().and_then(floor),
            bystander_tail_ms: Sample::new(bystander_waits.clone()).tail(),
            bystander_max_ms: bystander_waits.reduce(f64::max).map(to_microsecond),
            bystander_missed_blocks: sum(|turn| if turn.bystander { turn.missed } else { 0 }),
            turn_skew: skew(&late_turns),
            load_skew: load_skew(turns, header.hosts, |turn| turn.host),
            trace_load_skew: load_skew(turns, header.hosts, |turn| turn.trace_host.unwrap_or(turn.host)),
        }
    }
}

/// Windows count by their loads, so that a last one with a single turn does not stand for the run.
fn load_skew(turns: &[TurnRecord], hosts: usize, host_of: fn(&TurnRecord) -> usize) -> Option<f64> {
    let mut windows = BTreeMap::<u64, Vec<u64>>::new();
    for turn in turns {
        let loads = windows.entry((turn.t / LOAD_WINDOW_S) as u64).or_insert_with(|| vec![0; hosts]);
        loads[host_of(turn)] += u64::from(turn.asked);
    }
    let busiest: u64 = windows.values().filter_map(|loads| loads.iter().max()).sum();
    ratio(busiest * hosts as u64, windows.values().flatten().sum())
}

fn skew(counts: &[u64]) -> Option<f64> {
    ratio(counts.iter().max()? * counts.len() as u64, counts.iter().sum())
}

fn ratio(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(turns: &[TurnRecord], link: &str) -> Waits {
        let header = format!(
            r#"{{"trace":1,"name":"x","hosts":4,"block_bytes":1000,"host_memory_bytes":1,"link_bytes_per_s":{link}}}"#
        );
        Waits::new(turns, &serde_json::from_str(&header).unwrap(), Duration::from_secs(5))
    }

    #[test]
    fn the_tail_is_the_mean_of_the_slowest_hundredth() {
        let turn = |n: u16| TurnRecord { wait_ms: n.into(), ..TurnRecord::default() };
        let waits = waits(&(1..=1000).rev().map(turn).collect::<Vec<_>>(), "null");

        let figures = [waits.tail_ms, waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms];
        assert_eq!(figures, [995.5, 500.0, 990.0, 999.0, 1000.0].map(Some));
        assert_eq!(waits.floor_ms, None);
    }

    #[test]
    fn the_floor_ranks_turns_by_their_own_wire_time() {
        let mut turns = vec![TurnRecord { wait_ms: 900.0, never_held: 1, ..TurnRecord::default() }; 200];
        turns[3] = TurnRecord { never_held: 30, ..TurnRecord::default() };
        turns[9] = TurnRecord { never_held: 10, ..TurnRecord::default() };
        assert_eq!(waits(&turns, "500000").floor_ms, Some(40.0));
    }

    #[test]
    fn bystanders_misses_and_skew_count_the_right_turns() {
        let turn = TurnRecord { t: 6.0, asked: 10, expected: 10, found: 10, ..TurnRecord::default() };
        let waits = waits(
            &[
                TurnRecord { t: 1.0, host: 1, wait_ms: 900.0, missed: 7, found: 3, ..turn },
                TurnRecord { wait_ms: 20.0, missed: 1, found: 9, bystander: true, ..turn },
                TurnRecord { expected: 0, found: 0, bystander: true, ..turn },
                TurnRecord { host: 2, expected: 0, found: 0, ..turn },
                TurnRecord { host: 3, expected: 0, found: 0, ..turn },
            ],
            "null",
        );

        assert_eq!((waits.bystander_max_ms, waits.bystander_missed_blocks), (Some(20.0), 1));
        assert_eq!((waits.miss_ratio, waits.hit_ratio), (8.0 / 20.0, Some(12.0 / 50.0)));
        assert_eq!(waits.turn_skew, Some(2.0));
    }

    #[test]
    fn load_is_compared_within_windows_as_routed_and_as_the_trace_has_it() {
        let turn =
            |t, host, asked| TurnRecord { t, host, asked, trace_host: Some(0), ..TurnRecord::default() };
        let waits = waits(&[turn(0.0, 0, 10), turn(2.9, 1, 10), turn(3.0, 2, 15), turn(4.0, 3, 5)], "null");
        assert_eq!((waits.load_skew, waits.trace_load_skew), (Some(2.5), Some(4.0)));
    }

    #[test]
    fn a_trace_without_turns_has_no_waits() {
        let waits = waits(&[], "1");
        assert_eq!((waits.tail_ms, waits.max_ms, waits.floor_ms, waits.miss_ratio), (None, None, None, 0.0));
    }
}
