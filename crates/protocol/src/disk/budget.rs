//! Spares the drives, by choosing which appends are written at all.
//!
//! A context is useless past its first hole, so the choice is made for whole sessions. One that is on disk so far is
//! kept up, even on credit. A new one is begun only with what is left over, and the larger it is the less that has to
//! be, because the longest contexts make the longest waits.

use std::time::Duration;

use crate::Time;

/// The budget of this long can be saved up, and as much can be owed.
const SPAN: Duration = Duration::from_secs(10);
/// The usual size of a beginning follows about this many of them.
const MEMORY: f64 = 16.0;

/// A token bucket. In the long run it admits no more than its rate.
#[derive(Debug, Clone)]
pub struct WriteBudget {
    bytes_per_s: f64,
    balance: f64,
    updated: Time,
    usual_beginning: Option<f64>,
}

impl WriteBudget {
    /// It starts full.
    pub fn new(now: Time, bytes_per_s: u64) -> Self {
        let bytes_per_s = bytes_per_s as f64;
        Self { bytes_per_s, balance: bytes_per_s * SPAN.as_secs_f64(), updated: now, usual_beginning: None }
    }

    /// Whether an append that costs `bytes` is written, in which case it is charged.
    ///
    /// `follows_disk` says whether the chunk before it was meant for disk, if there is one.
    pub fn admit(&mut self, now: Time, bytes: u64, follows_disk: Option<bool>) -> bool {
        let (full, bytes) = (self.bytes_per_s * SPAN.as_secs_f64(), bytes as f64);
        self.balance = full.min(self.balance + self.bytes_per_s * now.since(self.updated).as_secs_f64());
        self.updated = now;
        let least = match follows_disk {
            Some(true) => -full,
            // It helps only while memory covers the hole, so it gets only what would otherwise be lost.
            Some(false) => full,
            None => {
                let usual = self.usual_beginning.get_or_insert(bytes);
                *usual += (bytes - *usual) / MEMORY;
                full * (2.0 * (*usual / (*usual + bytes)).powi(2) - 0.5).min(1.0)
            }
        };
        let is_admitted = self.balance >= least;
        if is_admitted {
            self.balance -= bytes;
        }
        is_admitted
    }

    /// What was admitted has cost less than it was charged because it was packed, or more because of a narrower stripe.
    pub fn correct(&mut self, charged_bytes: u64, cost_bytes: u64) {
        self.balance += charged_bytes as f64 - cost_bytes as f64;
    }
}
