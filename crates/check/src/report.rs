//! The verdict, for a person or a program.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::record::{Answer, FaultKind};

/// What a record shows.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Report {
    /// The run's seed.
    pub seed: u64,
    /// From the start to the last call.
    pub seconds: f64,
    /// Calls of the client. Reading a held view again is none.
    pub operations: u64,
    /// Faults injected. A stall is none.
    pub faults: u64,
    /// A count for each promise.
    pub violations: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub explanations: Vec<Violation>,
    /// How each kind of call ended.
    pub calls: BTreeMap<&'static str, Tally>,
    /// How many faults there were of each kind.
    pub fault_kinds: BTreeMap<FaultKind, u64>,
    /// Tokens issued.
    pub tokens: u64,
    /// Demands that probes made.
    pub demands: u64,
    /// Hits that clients were owed, with no fault to excuse a miss.
    pub expectations: u64,
    /// Turns that fell back.
    pub fallbacks: u64,
    /// Fetches that were shed.
    pub shed: u64,
    /// Where the record is saved.
    pub record: Option<PathBuf>,
}

/// The five promises, and the three demands without which doing nothing would keep them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Acknowledged weights survive any single host.
    Saved,
    /// Exactly what was stored, or a miss.
    RightBytes,
    /// Superseded writers change nothing.
    Fenced,
    /// A move's target holds the session.
    Moved,
    /// Local copies need no etcd.
    StillServing,
    /// Calls end, mostly succeed, and all succeed once the faults are over.
    Progress,
    /// Whatever is freed comes back.
    NoLeak,
    /// Where there is room, only a dead or silent holder costs a block.
    NoMiss,
}

/// One broken promise.
#[derive(Debug, Clone, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub summary: String,
    /// The calls, faults and tokens that led to it.
    pub timeline: Vec<String>,
}

/// How the calls of one kind ended.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Tally {
    /// All of them.
    pub calls: u64,
    /// Those that succeeded.
    pub done: u64,
    /// Those that may have landed.
    pub unconfirmed: u64,
    /// Blocks returned.
    pub blocks: u64,
    /// Blocks reported as missed.
    pub missed_blocks: u64,
}

impl Report {
    /// How many violations there are in all.
    pub fn broken(&self) -> u64 {
        self.violations.values().sum()
    }
}

impl Tally {
    pub(crate) fn count(&mut self, answer: &Answer) {
        self.calls += 1;
        self.done += u64::from(answer.is_success());
        self.unconfirmed += u64::from(answer.is_in_doubt());
        if let Answer::View { blocks, missed, .. } = answer {
            self.blocks += blocks.len() as u64;
            self.missed_blocks += u64::from(*missed);
        }
    }
}

impl Promise {
    pub(crate) const ALL: [Self; 8] = [
        Self::Saved,
        Self::RightBytes,
        Self::Fenced,
        Self::Moved,
        Self::StillServing,
        Self::Progress,
        Self::NoLeak,
        Self::NoMiss,
    ];
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { promise, summary, timeline } in &self.explanations {
            writeln!(f, "{promise:?}: {summary}")?;
            timeline.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
            writeln!(f)?;
        }
        let Self { seed, operations, faults, tokens, fallbacks, shed, expectations, seconds, .. } = self;
        writeln!(
            f,
            "Seed {seed}: {operations} operations, {faults} faults, {tokens} tokens, {fallbacks} fallbacks, {shed} shed fetches and {expectations} owed hits in {seconds:.0} s"
        )?;
        writeln!(
            f,
            "\n{:14}{:>9}{:>9}{:>13}{:>10}{:>9}",
            "", "calls", "done", "unconfirmed", "blocks", "missed"
        )?;
        for (kind, Tally { calls, done, unconfirmed, blocks, missed_blocks }) in &self.calls {
            writeln!(f, "{kind:14}{calls:9}{done:9}{unconfirmed:13}{blocks:10}{missed_blocks:9}")?;
        }
        writeln!(f)?;
        for (promise, count) in &self.violations {
            let verdict = if *count == 0 { "kept".into() } else { format!("BROKEN {count} times") };
            writeln!(f, "{:14}{verdict}", format!("{promise:?}"))?;
        }
        self.record.iter().try_for_each(|path| writeln!(f, "\nThe record is in {}", path.display()))
    }
}
