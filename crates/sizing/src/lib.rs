//! What a host needs for a model and its traffic, and how long the slowest turns will wait.
//!
//! It knows nothing of a node's code, only what a byte has been measured to cost. It leaves out failures,
//! shared prompts, RDMA and waits for memory. `journal/sizing.md` says how far off it is.
//!
//! Sizes are bytes, times are seconds, and rates are for one host unless they say otherwise.

mod costs;
mod footprint;
mod plan;
mod spread;
mod traffic;
mod waits;

pub use footprint::{Footprint, weights_bytes};
pub use plan::{Hardware, Plan, Wishes};
pub use spread::Spread;
pub use traffic::{Numbers, Traffic};
pub use waits::Waits;

/// What is wrong with a question, and what to do about it.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);
