//! A record against each promise. Each module holds the checks of one subject.

mod fallbacks;
mod fencing;
mod handles;
mod misses;
mod model;
mod origins;
mod progress;
mod recovered;
mod search;
mod sessions;
mod silence;
mod timeline;
mod weights;

use crate::record::{Answer, Call, Micros, Op, Record};
use crate::{Promise, Report, Violation};

/// One fault in the system tends to break a promise many times, and the first few tell the story.
const EXPLAINED: u64 = 3;

/// Checks `record`. The same record always gets the same report.
pub fn judge(record: &Record) -> Report {
    let mut verdict = Verdict { record, report: figures(record) };
    origins::check(&mut verdict);
    let losses = fencing::check(&mut verdict);
    sessions::check(&mut verdict, &losses);
    fallbacks::check(&mut verdict, &losses);
    weights::check(&mut verdict);
    misses::check(&mut verdict, &losses);
    progress::check(&mut verdict);
    verdict.report
}

/// A report in the making.
struct Verdict<'a> {
    record: &'a Record,
    report: Report,
}

impl Verdict<'_> {
    /// A violation that shows in the answer to `call`.
    fn blame(&mut self, promise: Promise, call: &Call, summary: impl Into<String>) {
        self.add(promise, call.end, Some(call), summary.into());
    }

    fn add(&mut self, promise: Promise, at: Micros, call: Option<&Call>, summary: String) {
        let count = self.report.violations.entry(promise).or_default();
        *count += 1;
        if *count <= EXPLAINED {
            let timeline = timeline::leading_to(self.record, at, call);
            self.report.explanations.push(Violation { promise, summary, timeline });
        }
    }
}

fn figures(record: &Record) -> Report {
    let mut report = Report {
        seed: record.seed,
        seconds: record.calls.iter().map(|call| call.end).max().unwrap_or(0) as f64 / 1e6,
        faults: record.faults.iter().filter(|fault| fault.kind.is_injected()).count() as u64,
        tokens: record.tokens.len() as u64,
        demands: record.demands.len() as u64,
        violations: Promise::ALL.map(|promise| (promise, 0)).into(),
        ..Report::default()
    };
    for fault in &record.faults {
        *report.fault_kinds.entry(fault.kind).or_default() += 1;
    }
    for call in &record.calls {
        report.operations += u64::from(!matches!(call.op, Op::Recheck { .. }));
        report.fallbacks += u64::from(call.answer == Answer::FellBack);
        report.shed += u64::from(matches!(call.answer, Answer::View { shed: true, .. }));
        report.calls.entry(call.op.kind()).or_default().count(&call.answer);
    }
    report
}
