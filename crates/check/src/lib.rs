//! The history checker: load and faults on a real cluster, then the record against each promise.
//!
//! [`run`] makes a [`Record`] through the public client alone, and [`judge`] is a pure function of that
//! record. What must hold is taken from `docs/semantics.md`, never from the node's code; `docs/checks.md`
//! says which check covers which guarantee.

mod judge;
pub mod record;
mod report;
mod run;

pub use judge::judge;
pub use record::Record;
pub use report::{Promise, Report, Violation};
pub use run::{Cluster, Disks, Memory, Options, engine, run, run_on};
