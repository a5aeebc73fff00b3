//! What a node leaves undone when it cannot do everything. `docs/overload.md` has the rules.
//!
//! [`Backlog`] cuts a fetch down to its caller's limit. [`Gate`] decides which of an engine's calls start, wait or are
//! shed when processors are short, and [`RoundTrips`] are what it goes by.

mod backlog;
mod cutoff;
mod gate;
mod pressure;
mod strain;

pub use backlog::{Absent, Backlog, FetchId};
pub use gate::{Entry, Gate, Seat, Verdict};
pub use strain::RoundTrips;
pub(crate) fn knob(name: &'static str, default: f64) -> f64 {
    thread_local!(static K: std::cell::RefCell<std::collections::BTreeMap<&'static str, f64>> = Default::default());
    K.with_borrow_mut(|k| {
        *k.entry(name).or_insert_with(|| std::env::var(name).map_or(default, |v| v.parse().unwrap()))
    })
}
