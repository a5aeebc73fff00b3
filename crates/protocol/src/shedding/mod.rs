//! What a node leaves undone when it cannot do everything. `docs/overload.md` has the rules.
//!
//! [`Backlog`] cuts a fetch down to its caller's limit. [`Gate`] decides which of an engine's calls start, wait or are
//! shed when processors are short, and [`RoundTrips`] are what it goes by.

mod backlog;
mod cutoff;
mod gate;
mod pressure;
mod reports;
mod strain;

pub use backlog::{Absent, Backlog, FetchId};
pub use gate::{Entry, Gate, Seat, Verdict};
pub use reports::Reports;
pub use strain::RoundTrips;
