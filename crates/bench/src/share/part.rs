//! What one machine saw, and how the parts of all machines become one report.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::script::StepId;
use crate::meter::{Counter, Usage};
use crate::record::{Counts, Errors, TurnRecord, write_turns};
use crate::report::Observed;
use crate::trace::Header;
use crate::{BenchError, Report, Rollout, Verify};

/// One machine's results.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub(super) header: Header,
    pub(super) salt: u64,
    pub(super) verify: Verify,
    pub(super) half_time: Duration,
    pub(super) elapsed: Duration,
    /// Blocks with a wrong byte, key, version or length.
    pub wrong_blocks: u64,
    pub(super) counts: Counts,
    pub(super) usage: Usage,
    pub(super) errors: BTreeMap<String, Errors>,
    pub(super) loads: Vec<Load>,
    pub(super) turns: Vec<TurnRecord>,
}

/// One host's part in a timed `load`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Load {
    pub(super) event: StepId,
    pub(super) model: String,
    pub(super) version: String,
    pub(super) bytes: u64,
    pub(super) t: f64,
    pub(super) ended: f64,
    pub(super) failed: bool,
}

impl Report {
    /// Joins the parts of one replay. Hosts that left none are named among the incidents.
    pub fn merge(mut parts: Vec<Part>, turns_file: Option<&Path>) -> Result<Self, BenchError> {
        let hosts = Vec::from_iter(parts.iter_mut().flat_map(|part| std::mem::take(&mut part.usage.hosts)));
        let present = BTreeSet::from_iter(hosts.iter().map(|usage| usage.host));
        let first = parts.first().ok_or_else(|| BenchError::Share("there is no part".into()))?;
        if present.len() < hosts.len() || parts.iter().any(|part| part.salt != first.salt) {
            return Err(BenchError::Share("the parts must be of one replay, and of different hosts".into()));
        }
        let mut turns: Vec<_> = parts.iter().flat_map(|part| part.turns.iter().copied()).collect();
        turns.sort_by(|a, b| a.t.total_cmp(&b.t));
        let (counts, mut usage, mut errors) =
            (Counts::default(), Usage { hosts, ..Usage::default() }, BTreeMap::new());
        for part in &parts {
            counts.absorb(&part.counts);
            usage.replayer_cpu += part.usage.replayer_cpu;
            usage.overhead_bytes += part.usage.overhead_bytes;
            for (kind, more) in &part.errors {
                errors.entry(kind.clone()).or_insert_with(|| Errors { count: 0, ..more.clone() }).count +=
                    more.count;
            }
        }
        if let Some(path) = turns_file {
            write_turns(&turns, BufWriter::new(File::create(path)?))?;
        }
        let absent = (0..first.header.hosts).filter(|host| !present.contains(host));
        Ok(Self::new(Observed {
            routing: crate::Routing::Trace,
            header: &first.header,
            verify: first.verify,
            half_time: first.half_time,
            elapsed: parts.iter().map(|part| part.elapsed).sum::<Duration>() / parts.len() as u32,
            wrong_blocks: parts.iter().map(|part| part.wrong_blocks).sum(),
            incidents: absent
                .map(|host| format!("host {host} left no part"))
                .chain(counts.incidents())
                .collect(),
            groups: None,
            rollouts: rollouts(&parts, &turns, &usage),
            turns: &turns,
            counts: &counts,
            usage,
            errors,
        }))
    }
}

fn rollouts(parts: &[Part], turns: &[TurnRecord], usage: &Usage) -> Vec<Rollout> {
    let mut loads: Vec<_> = parts.iter().flat_map(|part| &part.loads).collect();
    loads.sort_by_key(|load| load.event);
    let most_sent = usage.hosts.iter().map(|host| host.timed.get(Counter::SentBytes)).max().unwrap_or(0);
    let rollout = |loads: &[&Load]| {
        let Load { model, version, bytes, .. } = loads[0].clone();
        let t = loads.iter().map(|load| load.t).fold(f64::MAX, f64::min);
        let failed_hosts = loads.iter().filter(|load| load.failed).count();
        let rollout = Rollout {
            hosts: loads.len() - failed_hosts,
            seconds: loads.iter().map(|load| load.ended - t).fold(0.0, f64::max),
            floor_seconds: parts[0].header.host_bytes_per_s().map(|rate| bytes as f64 / rate as f64),
            source_copies: most_sent as f64 / bytes.max(1) as f64,
            since_publish_seconds: None,
            publish_sent_bytes: None,
            tail_ms_before: None,
            tail_ms_during: None,
            model,
            version,
            bytes,
            t,
            failed_hosts,
        };
        rollout.beside(turns)
    };
    loads.chunk_by(|a, b| a.event == b.event).map(rollout).collect()
}
