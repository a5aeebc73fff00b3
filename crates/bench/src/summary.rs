//! A report as text for a person.

use std::fmt::{self, Display, Formatter};

use indicatif::{HumanBytes, HumanCount};

use crate::{Groups, Report, Rollout, Verify};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { name, hosts, seconds, waits, .. } = self;
        let (turns, block) = (HumanCount(waits.turns as u64), HumanBytes(self.block_bytes as u64));
        writeln!(f, "{name}: {turns} turns in {seconds:.1} s on {hosts} hosts, with blocks of {block}\n")?;
        self.waits_rows(f)?;
        self.answers_rows(f)?;
        self.cost_rows(f)?;
        self.groups.iter().try_for_each(|groups| group_rows(f, groups))?;
        self.rollouts.iter().try_for_each(|rollout| rollout_rows(f, rollout))?;
        for (kind, errors) in &self.errors {
            row(f, kind, format_args!("{} calls, first: {}", HumanCount(errors.count), errors.first))?;
        }
        self.incidents.iter().try_for_each(|incident| row(f, "incident", format_args!("{incident}")))?;
        if waits.turns > 0 { write!(f, "\n{}", self.breakdown) } else { Ok(()) }
    }
}

impl Report {
    fn waits_rows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let waits = &self.waits;
        let floor = waits.floor_ms.map(|ms| format!(" (the links' floor is {ms:.2} ms)")).unwrap_or_default();
        row(f, "slowest 1%", format_args!("{} ms{floor}", Figure(waits.tail_ms)))?;
        let [p50, p99, p999, max] = [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms].map(Figure);
        row(f, "waits", format_args!("p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms"))?;
        let (max, missed) = (Figure(waits.bystander_max_ms), waits.bystander_missed_blocks);
        let tail = Figure(waits.bystander_tail_ms);
        row(f, "bystanders", format_args!("slowest 1% {tail}, max {max} ms, {missed} blocks missed"))
    }

    fn answers_rows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let waits = &self.waits;
        let extent = if self.verify == Verify::All { "every byte" } else { "every byte of new blocks" };
        row(f, "wrong", format_args!("{} blocks ({extent} compared)", self.wrong_blocks))?;
        let (missed, hit) =
            (HumanCount(waits.missed_blocks), Figure(waits.hit_ratio.map(|ratio| ratio * 100.0)));
        row(f, "missed", format_args!("{missed} blocks, a ratio of {:.6}; {hit}% found", waits.miss_ratio))?;
        let (turns, frees, moves) = (waits.failed_turns, self.failed_frees, self.failed_moves);
        row(
            f,
            "failed",
            format_args!("{turns} turns, {frees} frees, {moves} of {} moves", moves + self.moves),
        )
    }

    fn cost_rows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let waits = &self.waits;
        let [live, created, freed] =
            [self.live_blocks, self.created_per_s as u64, self.freed_per_s as u64].map(HumanCount);
        row(f, "blocks", format_args!("{live} live; {created} created and {freed} freed a second"))?;
        let (sent, overhead) = (HumanBytes(self.sent_bytes), Figure(self.overhead_bytes_per_block));
        let cores = self.cpu_cores;
        row(f, "nodes", format_args!("{cores:.2} cores, {sent} sent, {overhead} bytes of overhead a block"))?;
        let [us, messages] = [self.node_us_per_turn, self.messages_per_turn].map(Figure);
        row(f, "  a turn", format_args!("{us} µs and {messages} messages"))?;
        let payload = self.payload_cores_at_full_size;
        row(f, "  payloads", format_args!("{payload:.2} cores a host, if blocks had 2 MiB"))?;
        let [appended, written, read] =
            [self.appended_bytes, self.disk_written_bytes, self.disk_read_bytes].map(HumanBytes);
        row(f, "disks", format_args!("{written} written and {read} read, for {appended} appended"))?;
        let (takeovers, etcd) = (self.takeovers, self.metadata_requests_per_s);
        row(f, "directory", format_args!("{takeovers} takeovers, {etcd:.1} requests a second to etcd"))?;
        let [owners, turns, load, in_trace] =
            [self.owner_skew, waits.turn_skew, waits.load_skew, waits.trace_load_skew].map(Figure);
        row(
            f,
            "skew",
            format_args!("owners {owners}, turns {turns}, load {load} ({in_trace} in the trace)"),
        )?;
        let (lag, most) = (Figure(waits.replayer_lag_ms), Figure(waits.replayer_lag_max_ms));
        let cores = self.replayer_cpu_cores;
        row(
            f,
            "replayer",
            format_args!("{cores:.2} cores; its latest 1% began {lag} ms late, at most {most}"),
        )
    }
}

fn group_rows(f: &mut Formatter<'_>, groups: &Groups) -> fmt::Result {
    let Groups { regroup_max_s, stranded_shards, stranded_turns, recovery_max_s, unmended_shards, .. } =
        groups;
    let [wait, call] = [groups.sealable_bystander_max_ms, groups.stranded_call_max_ms].map(Figure);
    row(f, "groups", format_args!("{stranded_shards} stranded, {unmended_shards} not whole at the end"))?;
    row(
        f,
        "  sealable",
        format_args!("whole within {regroup_max_s:.1} s; bystanders waited at most {wait} ms"),
    )?;
    row(
        f,
        "  stranded",
        format_args!(
            "whole {recovery_max_s:.1} s after their hosts; {stranded_turns} turns, whose calls ended within {call} ms"
        ),
    )
}

fn rollout_rows(f: &mut Formatter<'_>, rollout: &Rollout) -> fmt::Result {
    let Rollout { model, version, hosts, failed_hosts, seconds, source_copies, .. } = rollout;
    let (size, floor) = (HumanBytes(rollout.bytes), Figure(rollout.floor_seconds));
    row(f, "rollout", format_args!("{model}@{version}, {size}, to {hosts} hosts ({failed_hosts} failed)"))?;
    row(
        f,
        "  took",
        format_args!("{seconds:.2} s (floor {floor}); no host sent over {source_copies:.2} copies"),
    )?;
    let [before, during] = [rollout.tail_ms_before, rollout.tail_ms_during].map(Figure);
    row(f, "  slowest 1%", format_args!("{before} ms before, {during} ms during"))
}

fn row(f: &mut Formatter<'_>, label: &str, text: fmt::Arguments) -> fmt::Result {
    writeln!(f, "  {label:<12} {text}")
}

pub(crate) struct Figure(pub(crate) Option<f64>);

impl Display for Figure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(value) => write!(f, "{value:.2}"),
            None => f.write_str("-"),
        }
    }
}
