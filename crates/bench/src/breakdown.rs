//! Where the time of a replay went: by phase, by host, by use, and by whom the slowest turns waited for.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use comfy_table::{Table, presets};
use foldhash::HashMap;
use serde::Serialize;
use tensorkeel_core::NodeKey;
use tensorkeel_core::engine::Cause;
use tensorkeel_core::inspect::Histogram;

use crate::meter::{Counter, Counters, HostUsage};
use crate::record::{Phases, TurnRecord};
use crate::sample::{Sample, tail_len};
use crate::summary::Figure;
use crate::trace::Header;

/// How many of the nodes that were waited for, and of the kinds of message, are printed.
const MAX_ROWS: usize = 8;

/// Where the time went. As text it is a few tables in Markdown.
#[derive(Debug, Clone, Serialize)]
pub struct Breakdown {
    /// The least that the slowest 1% could take on these links, which is `floor_ms`.
    pub limit_ms: Option<f64>,
    /// The mean of the middle 1% of turns.
    pub median: Turns,
    /// The mean of the slowest 1%.
    pub tail: Turns,
    /// Each host's own slowest 1%: their wait, and then each phase of it.
    pub host_tails: Vec<Spread>,
    /// The mean of the 90% of hosts with the shortest tails.
    pub most_hosts: Use,
    /// The host with the longest.
    pub last_host: Use,
    /// What the nodes say that the slowest 1% waited for, the longest first.
    pub waited_for: Vec<Waited>,
    /// The share of those turns of which a node still had a record.
    pub recorded: f64,
    /// Control messages over the turns, by kind.
    pub messages_per_turn: BTreeMap<String, f64>,
    /// All nodes' new connections to each other.
    pub connections_per_s: f64,
}

/// The mean of some turns.
#[derive(Debug, Clone, Serialize)]
pub struct Turns {
    /// Its wait.
    pub wait_ms: f64,
    /// The parts of that.
    pub phases: Phases,
    /// The length of its context.
    pub blocks: f64,
    /// How much of that its host never held.
    pub never_held_blocks: f64,
    /// The share of them whose sessions had been on a host with a fault.
    pub after_faults: f64,
}

/// One figure across the hosts.
#[derive(Debug, Clone, Serialize)]
pub struct Spread {
    /// `wait`, or the name of a phase.
    pub phase: &'static str,
    /// Half of the hosts had no more.
    pub half_ms: Option<f64>,
    /// The same for 90% of them.
    pub p90_ms: Option<f64>,
    /// The most.
    pub last_ms: Option<f64>,
}

/// What a host did with the timed part.
#[derive(Debug, Clone, Serialize)]
pub struct Use {
    /// Its node's name, if it is one host.
    pub node: Option<String>,
    /// Its turns.
    pub turns: f64,
    /// Their blocks that it never held.
    pub never_held_blocks: f64,
    /// The share of its processors' time that was used, by anything. Hosts without their own have the machine's.
    pub processors_busy: f64,
    /// The share that other virtual machines took.
    pub processors_stolen: f64,
    /// Its node's control thread, in cores.
    pub control_cores: f64,
    /// Its node's other threads.
    pub payload_cores: f64,
    /// The share of the time in which the control thread waited for a processor.
    pub control_delay: f64,
    /// The control thread was less late than this for 99% of its timers.
    pub control_lag_p99_ms: Option<f64>,
    /// The share of the time that its links needed for what it sent, if they are capped.
    pub sending: Option<f64>,
    /// The same for its drives.
    pub on_disk: Option<f64>,
    /// How many of its engine's calls were waiting at a time, by cause.
    pub calls_waiting: BTreeMap<Cause, f64>,
}

/// One thing that slow turns waited for.
#[derive(Debug, Clone, Serialize)]
pub struct Waited {
    /// What.
    pub cause: Cause,
    /// On which node, if on any one.
    pub node: Option<String>,
    /// For how long, over all of the slowest 1%.
    pub ms: f64,
}

impl Breakdown {
    pub(crate) fn new(
        header: &Header,
        turns: &[TurnRecord],
        hosts: &[HostUsage],
        seconds: f64,
        limit_ms: Option<f64>,
    ) -> Self {
        let mut turns = Vec::from_iter(turns);
        turns.sort_unstable_by(|a, b| b.wait_ms.total_cmp(&a.wait_ms));
        let mut by_host = vec![Vec::new(); header.hosts];
        turns.iter().for_each(|&turn| by_host[turn.host].push(turn));
        let served = by_host.iter().enumerate().filter(|(_, own)| !own.is_empty());
        let tails = BTreeMap::from_iter(served.map(|(host, own)| (host, Turns::new(slowest(own)))));

        let mut hosts = Vec::from_iter(hosts);
        let tail_of = |usage: &HostUsage| tails.get(&usage.host).map_or(0.0, |tail| tail.wait_ms);
        hosts.sort_by(|a, b| tail_of(a).total_cmp(&tail_of(b)));
        let all = Counters::sum(hosts.iter().map(|host| &host.timed));
        let messages = all.iter().filter_map(|(counter, count)| match counter {
            Counter::Messages(kind) => Some((kind.clone(), count as f64 / turns.len().max(1) as f64)),
            _ => None,
        });
        let (waited_for, recorded) = waited_for(slowest(&turns), &hosts);
        let middle = turns.len().saturating_sub(tail_len(turns.len())) / 2;
        Self {
            limit_ms,
            median: Turns::new(&turns[middle..][..slowest(&turns).len()]),
            tail: Turns::new(slowest(&turns)),
            host_tails: spreads(&Vec::from_iter(tails.values())),
            most_hosts: Use::new(header, &hosts[..(hosts.len() * 9).div_ceil(10)], &by_host, seconds),
            last_host: Use::new(header, &hosts[hosts.len().saturating_sub(1)..], &by_host, seconds),
            messages_per_turn: messages.collect(),
            connections_per_s: all.get(Counter::Connections) as f64 / seconds,
            waited_for,
            recorded,
        }
    }
}

impl Turns {
    fn new(turns: &[&TurnRecord]) -> Self {
        let count = turns.len().max(1);
        let mean = |value: fn(&TurnRecord) -> f64| {
            turns.iter().map(|turn| value(turn)).fold(0.0, |a, b| a + b) / count as f64
        };
        let mut phases = Phases::default();
        for mut more in turns.iter().map(|turn| turn.phases) {
            phases
                .each()
                .into_iter()
                .zip(more.each())
                .for_each(|((_, mean), (_, ms))| *mean += *ms / count as f32);
        }
        Self {
            wait_ms: mean(|turn| turn.wait_ms.into()),
            phases,
            blocks: mean(|turn| turn.asked.into()),
            never_held_blocks: mean(|turn| turn.never_held.into()),
            after_faults: mean(|turn| (!turn.bystander).into()),
        }
    }

    /// The wait, and then its phases.
    fn times(&self) -> Vec<(&'static str, f64)> {
        let phases = self.phases.clone().each().map(|(name, ms)| (name, f64::from(*ms)));
        [("wait", self.wait_ms)].into_iter().chain(phases).collect()
    }
}

impl Use {
    fn new(header: &Header, hosts: &[&HostUsage], turns: &[Vec<&TurnRecord>], seconds: f64) -> Self {
        let (all, count) = (Counters::sum(hosts.iter().map(|host| &host.timed)), hosts.len().max(1) as f64);
        let per_s = |counter| all.get(counter) as f64 / count / seconds;
        let of_ticks = |counter| all.get(counter) as f64 / all.get(Counter::Ticks).max(1) as f64;
        let own = || hosts.iter().flat_map(|host| &turns[host.host]);
        let waits = all.iter().filter_map(|(counter, _)| match *counter {
            Counter::WaitedUs(cause) => Some((cause, per_s(counter.clone()) / 1e6)),
            _ => None,
        });
        let lag =
            Histogram { buckets: std::array::from_fn(|bucket| all.get(Counter::Lag(bucket))), sum_us: 0 };
        let (timers, mut so_far) = (lag.buckets.iter().sum::<u64>(), 0);
        let p99 = lag.buckets.iter().position(|count| {
            so_far += count;
            so_far > 0 && so_far * 100 >= timers * 99
        });
        let disk_bytes_per_s = per_s(Counter::DiskWrittenBytes) + per_s(Counter::DiskReadBytes);
        Self {
            node: if let [only] = hosts { Some(only.node.to_string()) } else { None },
            turns: own().count() as f64 / count,
            never_held_blocks: own().map(|turn| u64::from(turn.never_held)).sum::<u64>() as f64 / count,
            processors_busy: of_ticks(Counter::BusyTicks),
            processors_stolen: of_ticks(Counter::StolenTicks),
            control_cores: per_s(Counter::ControlUs) / 1e6,
            payload_cores: per_s(Counter::PayloadUs) / 1e6,
            control_delay: per_s(Counter::ControlDelayUs) / 1e6,
            control_lag_p99_ms: p99.map(|bucket| Histogram::bound(bucket).as_secs_f64() * 1e3),
            sending: header.host_bytes_per_s().map(|rate| per_s(Counter::SentBytes) / rate as f64),
            on_disk: header.disk_bytes_per_s.map(|rate| disk_bytes_per_s / rate as f64),
            calls_waiting: waits.collect(),
        }
    }

    fn cells(&self, label: &str) -> Vec<String> {
        let percent = |share: f64| format!("{:.1}%", share * 100.0);
        let capped = |share: Option<f64>| share.map_or("no cap".into(), percent);
        let waiting = self.calls_waiting.iter().filter(|(_, calls)| **calls >= 0.0005);
        vec![
            self.node.as_ref().map_or(label.into(), |node| format!("{label}, {node}")),
            format!("{:.0}; {:.0}", self.turns, self.never_held_blocks),
            format!("{}; {}", percent(self.processors_busy), percent(self.processors_stolen)),
            format!("{:.3}; {:.3}", self.control_cores, self.payload_cores),
            format!("{}; {} ms", percent(self.control_delay), Figure(self.control_lag_p99_ms)),
            format!("{}; {}", capped(self.sending), capped(self.on_disk)),
            list(waiting.map(|(cause, calls)| format!("{} {calls:.3}", cause.name()))),
        ]
    }
}

impl Display for Breakdown {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let labels = ["ms", "median turn", "slowest 1%", "a host's slowest 1%: half", "90%", "last"];
        let times = self.median.times().into_iter().zip(self.tail.times()).zip(&self.host_tails);
        let rows = times.map(|(((phase, median), (_, tail)), hosts)| {
            let figures = [Some(median), Some(tail), hosts.half_ms, hosts.p90_ms, hosts.last_ms];
            [phase.into()].into_iter().chain(figures.map(|ms| Figure(ms).to_string())).collect()
        });
        write_table(f, [labels.map(String::from).into()].into_iter().chain(rows))?;

        let labels = [
            "a host",
            "turns; blocks that it never held",
            "processors: busy; stolen",
            "node's cores: control; payload",
            "control thread: waits for a core; p99 of its lag",
            "sending; on disk",
            "calls waiting at a time",
        ];
        let columns = [
            labels.map(String::from).into(),
            self.most_hosts.cells("mean up to 90%"),
            self.last_host.cells("last"),
        ];
        write_table(
            f,
            (0..labels.len()).map(|row| columns.iter().map(|cells| cells[row].clone()).collect()),
        )?;

        let mut causes = BTreeMap::<_, (f64, Vec<_>)>::new();
        for (place, Waited { cause, node, ms }) in self.waited_for.iter().enumerate() {
            let (sum, nodes) = causes.entry(cause).or_default();
            *sum += ms;
            nodes.extend(node.iter().filter(|_| place < MAX_ROWS).map(|node| format!("{node} {ms:.2}")));
        }
        let rows = causes
            .into_iter()
            .map(|(cause, (ms, nodes))| vec![cause.name().into(), format!("{ms:.2}"), list(nodes)]);
        let labels = ["the slowest 1% waited for", "ms", "above all on"];
        write_table(f, [labels.map(String::from).into()].into_iter().chain(rows))?;

        match self.limit_ms {
            Some(ms) => writeln!(
                f,
                "- The limit is {ms:.2} ms: the slowest 1% by the wire time of blocks that their hosts never held."
            )?,
            None => writeln!(f, "- The links have no cap, so no limit is counted.")?,
        }
        let (Turns { blocks, never_held_blocks, after_faults, .. }, median) =
            (&self.tail, self.median.blocks);
        writeln!(
            f,
            "- The median turn had {median:.0} blocks. The slowest had {blocks:.0}, of which their hosts never held {never_held_blocks:.0}."
        )?;
        writeln!(
            f,
            "- {:.0}% of them had met a fault, and the nodes had records of {:.0}%.",
            after_faults * 100.0,
            self.recorded * 100.0
        )?;
        let mut messages = Vec::from_iter(&self.messages_per_turn);
        messages.sort_by(|a, b| b.1.total_cmp(a.1));
        let messages = messages.iter().take(MAX_ROWS).map(|(kind, count)| format!("`{kind}` {count:.1}"));
        writeln!(
            f,
            "- New connections a second: {:.1}. Messages a turn: {}.",
            self.connections_per_s,
            list(messages)
        )
    }
}

/// `turns` must begin with the slowest.
fn slowest<'a, 'b>(turns: &'a [&'b TurnRecord]) -> &'a [&'b TurnRecord] {
    &turns[..tail_len(turns.len()).min(turns.len())]
}

fn spreads(tails: &[&Turns]) -> Vec<Spread> {
    let spread = |(place, (phase, _)): (usize, (_, f64))| {
        let sample = Sample::new(tails.iter().map(|tail| tail.times()[place].1));
        let [half_ms, p90_ms, last_ms] = [500, 900, 1000].map(|thousandths| sample.quantile(thousandths));
        Spread { phase, half_ms, p90_ms, last_ms }
    };
    Turns::new(&[]).times().into_iter().enumerate().map(spread).collect()
}

/// Also gives the share of `turns` that have records.
fn waited_for(turns: &[&TurnRecord], hosts: &[&HostUsage]) -> (Vec<Waited>, f64) {
    let mut counted_until =
        HashMap::from_iter(turns.iter().map(|turn| (Some(turn.request_id.to_string()), None)));
    let mut calls = Vec::from_iter(hosts.iter().flat_map(|host| &host.calls));
    calls.sort_by_key(|call| call.began_us);
    let mut sums = BTreeMap::<_, f64>::new();
    for call in calls {
        let Some(until) = counted_until.get_mut(&call.request_id) else { continue };
        // Ranks call side by side, so a call counts only for the share of its time that no earlier one covers.
        let (from, end) = (call.began_us.max(until.unwrap_or(0)), call.began_us + call.took_us);
        let share = end.saturating_sub(from) as f64 / call.took_us.max(1) as f64;
        *until = Some(end.max(from));
        call.waits.iter().for_each(|wait| {
            *sums.entry((wait.cause, wait.node)).or_default() += wait.took_us as f64 * share
        });
    }
    let names = HashMap::from_iter(hosts.iter().map(|host| (NodeKey::of(&host.node), &host.node)));
    let name = |key: NodeKey| names.get(&key).map_or(format!("{:x}", key.0), |name| name.to_string());
    let count = turns.len().max(1) as f64;
    let waited = |((cause, node), us): ((_, Option<_>), f64)| Waited {
        cause,
        node: node.map(name),
        ms: us / 1e3 / count,
    };
    let mut waited = Vec::from_iter(sums.into_iter().map(waited));
    waited.sort_by(|a, b| b.ms.total_cmp(&a.ms));
    (waited, counted_until.values().flatten().count() as f64 / count)
}

fn list(items: impl IntoIterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

/// The first row is the head.
fn write_table(f: &mut Formatter<'_>, mut rows: impl Iterator<Item = Vec<String>>) -> fmt::Result {
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(rows.next().unwrap_or_default()).add_rows(rows);
    writeln!(f, "{table}\n")
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Name;
    use tensorkeel_core::engine::{CallRecord, Wait};

    use super::*;

    fn breakdown(turns: &[TurnRecord], hosts: &[HostUsage]) -> Breakdown {
        let header = r#"{"trace":1,"name":"x","hosts":10,"block_bytes":8,"host_memory_bytes":1,"link_bytes_per_s":100}"#;
        Breakdown::new(&serde_json::from_str(header).unwrap(), turns, hosts, 10.0, None)
    }

    fn host(host: usize, calls: Vec<CallRecord>) -> HostUsage {
        let timed = Counters::from(vec![
            (Counter::SentBytes, 100 * host as u64),
            (Counter::Messages("Ping".into()), 200),
        ]);
        let node = Name::new(&format!("n{host}")).unwrap();
        HostUsage { host, node, timed, whole: Counters::default(), late: Counters::default(), calls }
    }

    #[test]
    fn the_slowest_turns_are_traced_to_their_phase_their_host_and_whom_they_waited_for() {
        // Host 9 has the slowest hundred.
        let turn = |n: u16| {
            let phases = Phases { open_ms: 1.0, resolve_ms: f32::from(n) - 1.0, ..Phases::default() };
            let (host, request_id) = (usize::from((n - 1) / 100), n.into());
            TurnRecord { wait_ms: n.into(), phases, host, request_id, ..TurnRecord::default() }
        };
        let call = |request_id: u64| {
            let node = Some(NodeKey::of(&Name::new("n3").unwrap()));
            let waits = vec![Wait { cause: Cause::Source, node, after_us: 0, took_us: 900_000 }];
            CallRecord {
                request_id: Some(request_id.to_string()),
                call: "resolve".into(),
                session: None,
                began_us: 0,
                took_us: 950_000,
                waits,
            }
        };
        let hosts = (0..10)
            .map(|it| host(it, if it == 9 { [1000, 1000, 999, 990].map(call).into() } else { Vec::new() }));

        let it = breakdown(&Vec::from_iter((1..=1000).map(turn)), &Vec::from_iter(hosts));

        assert_eq!((it.median.wait_ms, it.tail.wait_ms), (500.5, 995.5));
        assert!((it.tail.phases.resolve_ms - 994.5).abs() < 0.01);
        let Spread { phase, half_ms, p90_ms, last_ms } = it.host_tails[0];
        assert_eq!((phase, [half_ms, p90_ms, last_ms]), ("wait", [500.0, 900.0, 1000.0].map(Some)));
        assert_eq!((it.most_hosts.sending, it.last_host.sending), (Some(0.4), Some(0.9)));
        let [Waited { cause: Cause::Source, node: Some(node), ms }] = &it.waited_for[..] else {
            panic!("{it}")
        };
        assert_eq!((&node[..], *ms, it.recorded, it.messages_per_turn["Ping"]), ("n3", 180.0, 0.2, 2.0));
    }

    #[test]
    fn a_replay_without_turns_has_an_empty_one() {
        let it = breakdown(&[], &[host(0, Vec::new())]);
        assert!(it.host_tails[0].last_ms.is_none() && !it.to_string().contains("NaN"), "{it}");
    }
}
