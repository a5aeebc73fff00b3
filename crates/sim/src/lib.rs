//! Runs the production state machines in virtual time, under faults, and checks the promises throughout.
//!
//! One seed gives one trace. Payloads are tokens, the metadata store is a model, and a small driver stands in for
//! the node's tasks: it carries out the steps that `tensorkeel_protocol` decides. Residency runs apart from them, on real
//! arenas. Drives, and the node's own tasks, are left to `tensorkeel-simcluster`.

mod chains;
mod check;
mod clocks;
mod coverage;
mod drain;
mod event;
mod explore;
mod faults;
mod flaw;
mod host;
mod leases;
mod memory;
mod network;
mod process;
mod scenario;
mod settle;
mod shutdown;
mod sim;
mod store;
mod store_calls;
mod trap;

pub use chains::key;
pub use check::{Promise, Violation};
pub use coverage::{Coverage, Interleaving};
pub use explore::{Counterexample, Model};
pub use faults::{Clock, Crash};
pub use flaw::Flaw;
pub use host::{Call, Outcome};
pub use leases::{failover_time, needless_takeovers};
pub use memory::run_memory_seed;
pub use network::{Barrier, Weather};
pub use scenario::{Summary, campaign, is_by_key, run_harsh_seed, run_large_seed, run_seed, run_seed_with};
pub use shutdown::Disk;
pub use sim::{LEASE, Sim, session};
pub use trap::{Blow, Step, Trap, Victim};
