//! Spares the drives, by leaving the end of every session unwritten.
//!
//! A context is useless past its first hole, and nobody knows which sessions will return. Leaving out whole sessions
//! makes a few turns recompute everything. Leaving out the same amount of each bounds what any turn recomputes. That end
//! is also the likeliest to be rewound, and short sessions, which are the cheapest to recompute, are all end.
//! What was withheld is written once its session has grown past it. `journal/spending-wear.md` compares other ways.
//!
//! A node has one budget for what it appends, and one for what its drives take. Writers go by the greatest [`Debt`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// The budget of this long can be saved up.
const SAVINGS: Duration = Duration::from_secs(10);
/// And that of this long can be owed. With less, each large append would make the ends much longer for a moment.
const CREDIT: Duration = SAVINGS.saturating_mul(6);
/// The usual size of a session follows about this many appends.
const MEMORY: f64 = 64.0;

/// A token bucket. In the long run it admits no more than its rate.
#[derive(Debug, Clone)]
pub struct WriteBudget {
    bytes_per_s: f64,
    balance: f64,
    updated: Time,
    usual_session_bytes: Option<f64>,
    holders_debt: Debt,
}

/// How much of a budget's credit is used up, in parts of `u16::MAX`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Debt(u16);

impl WriteBudget {
    /// It starts full.
    pub fn new(now: Time, bytes_per_s: u64) -> Self {
        let bytes_per_s = bytes_per_s as f64;
        Self {
            bytes_per_s,
            balance: bytes_per_s * SAVINGS.as_secs_f64(),
            updated: now,
            usual_session_bytes: None,
            holders_debt: Debt::default(),
        }
    }

    /// A session has grown to `bytes`.
    pub fn note_session(&mut self, bytes: u64) {
        let usual = self.usual_session_bytes.get_or_insert(bytes as f64);
        *usual += (bytes as f64 - *usual) / MEMORY;
    }

    /// A chunk is written only if this much of its session follows it. That is nothing without debt, and grows without
    /// bound as the credit runs out. So it settles where the writes match the rate.
    pub fn end_bytes(&mut self, now: Time) -> u64 {
        match f64::from(self.debt(now).max(self.holders_debt).0) / f64::from(u16::MAX) {
            ..=0.0 => 0,
            debt @ ..1.0 => (self.usual_session_bytes.unwrap_or(1.0) * debt / (1.0 - debt)).ceil() as u64,
            _ => u64::MAX,
        }
    }

    /// Its own.
    pub fn debt(&mut self, now: Time) -> Debt {
        let earned = self.bytes_per_s * now.since(self.updated).as_secs_f64();
        (self.balance, self.updated) =
            ((self.balance + earned).min(self.bytes_per_s * SAVINGS.as_secs_f64()), now);
        Debt((-self.balance / (self.bytes_per_s * CREDIT.as_secs_f64()) * f64::from(u16::MAX)).ceil() as u16)
    }

    /// The next chunks are for holders of which the most indebted has `debt`.
    pub fn set_holders_debt(&mut self, debt: Debt) {
        self.holders_debt = debt;
    }

    /// The drives have taken `bytes`.
    pub fn charge(&mut self, now: Time, bytes: u64) {
        self.debt(now);
        self.balance -= bytes as f64;
    }

    /// Whether something that costs `bytes` is written, in which case it is charged.
    ///
    /// `later_bytes` of its session follow it. That is `None` for what is written as long as there is any credit.
    pub fn admit(&mut self, now: Time, bytes: u64, later_bytes: Option<u64>) -> bool {
        let is_admitted = later_bytes.unwrap_or(u64::MAX - 1) >= self.end_bytes(now);
        if is_admitted {
            self.balance -= bytes as f64;
        }
        is_admitted
    }

    /// What was admitted has cost less than it was charged because it was packed, or more because of a narrower stripe.
    pub fn correct(&mut self, charged_bytes: u64, cost_bytes: u64) {
        self.balance += charged_bytes as f64 - cost_bytes as f64;
    }
}
