//! Machines whose clocks are hours off, and jump.
//!
//! The state machines know only their process's own clock, which never goes back. The date is seen by nothing but
//! [`Flaw::IncarnationFromClock`].

use std::time::Duration;

use tensorkeel_core::{Incarnation, NodeId};

use crate::{Flaw, Interleaving, Sim};

const HOUR_US: i64 = 3_600_000_000;
/// The date at which a run begins. It is late enough to give incarnations above those of the store.
const START_US: i64 = 1 << 53;

/// A machine's idea of the date.
#[derive(Debug, Default)]
pub(crate) struct WallClock {
    hours_ahead: i8,
    /// What it read when the node last joined.
    joined_at_us: u64,
}

impl Sim {
    /// Puts the clock of a node's machine so many hours ahead, or behind. It stays so across restarts.
    ///
    /// If that is a step forward, the clock of a running process jumps too, as after its machine was migrated.
    pub fn set_clock(&mut self, node: usize, hours_ahead: i8) {
        self.note(format_args!("the clock of {node} is {hours_ahead} hours ahead"));
        let before = std::mem::replace(&mut self.nodes[node].clock.hours_ahead, hours_ahead);
        if let Some(process) = self.nodes[node].process.as_mut().filter(|_| hours_ahead > before) {
            process.clock_lead += Duration::from_hours(hours_ahead.abs_diff(before).into());
            self.lookout.coverage.count(Interleaving::ClockJumps);
            self.run_process(node);
        }
    }

    /// Registers a new life of `node`.
    pub(crate) fn join(&mut self, node: usize) -> NodeId {
        let (host, previous) = (self.nodes[node].failure_domain, self.store.incarnation(node));
        let clock = &mut self.nodes[node].clock;
        let date_us =
            (START_US + i64::from(clock.hours_ahead) * HOUR_US) as u64 + self.now.as_micros() as u64;
        let went_back = std::mem::replace(&mut clock.joined_at_us, date_us) > date_us;
        self.lookout.coverage.count_if(went_back && previous.is_none(), Interleaving::RejoinWithEarlierClock);
        if self.flaw != Some(Flaw::IncarnationFromClock) {
            return self.store.join(node, host);
        }
        self.store.join_as(node, host, Incarnation(previous.map_or(0, |it| it.0 + 1).max(date_us)))
    }
}
