//! Policies: pure functions from observed load to proposals.
//!
//! Each node's [`Meter`] makes a [`Report`], the coordinator's [`Observer`] joins the reports into a [`Load`], and
//! each [`Policy`] looks at that about once a second. No turn and no failover waits for any of this, and whatever is
//! proposed goes through the protocols that keep the promises. So a bad policy costs only time.

mod meter;
mod observer;
mod sessions;
mod shards;
mod slowness;
#[cfg(test)]
mod tests;

pub use meter::{Meter, Report, Whereabouts};
pub use observer::{Observer, RESTING_INTERVAL};
pub use sessions::SpreadSessions;
pub use shards::SpreadShards;
pub use slowness::CommitTimes;
use tensorkeel_core::policy::{Load, Proposal};

/// The policies that a coordinator runs unless they are turned off.
pub const DEFAULTS: [&dyn Policy; 2] = [&SpreadShards, &SpreadSessions];

/// Decides what should be elsewhere. It remembers nothing, so any node can take over as the coordinator.
pub trait Policy {
    /// The name by which an operator turns it off.
    fn name(&self) -> &'static str;

    /// What it is for, in a line.
    fn purpose(&self) -> &'static str;

    /// For how many rounds it must have wanted something before it gets its way.
    fn rounds_to_act(&self) -> u32;

    /// What should be done about `load`. All of it is attempted at once, and any of it may fail.
    fn propose(&self, load: &Load) -> Vec<Proposal>;
}

/// Keeps a policy from acting on a passing imbalance.
#[derive(Debug, Default)]
pub struct Damper {
    insistence: u32,
}

impl Damper {
    /// The proposals of one round, once the policy has insisted for long enough. A quiet round takes back only
    /// one, so that a remedy of several steps need not start over while each step is being measured.
    pub fn round(&mut self, policy: &dyn Policy, load: &Load) -> Vec<Proposal> {
        let proposals = policy.propose(load);
        self.insistence = if proposals.is_empty() {
            self.insistence.saturating_sub(1)
        } else {
            (self.insistence + 1).min(2 * policy.rounds_to_act())
        };
        if self.insistence >= policy.rounds_to_act() { proposals } else { Vec::new() }
    }
}

/// The place of the least of `values`.
fn least(values: impl IntoIterator<Item = (usize, f64)>) -> Option<usize> {
    values.into_iter().min_by(|a, b| a.1.total_cmp(&b.1)).map(|(place, _)| place)
}

/// The places of `values`, from the greatest down.
fn descending(values: &[f64]) -> Vec<usize> {
    let mut places = Vec::from_iter(0..values.len());
    places.sort_by(|a, b| values[*b].total_cmp(&values[*a]));
    places
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}
