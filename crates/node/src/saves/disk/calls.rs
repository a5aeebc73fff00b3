//! The calls to the file system that are under way. A disk that hangs gives no other sign.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// When each unfinished call began, oldest first.
#[derive(Default)]
pub(super) struct Calls(Mutex<BTreeMap<u64, Instant>>);

impl Calls {
    /// Makes `call`, which waits for nothing but the disk.
    pub(super) fn make<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let mut calls = self.0.lock();
            let number = calls.last_key_value().map_or(0, |(last, _)| last + 1);
            calls.insert(number, Instant::now());
            number
        };
        let outcome = call();
        self.0.lock().remove(&number);
        outcome
    }

    /// How many have lasted for `period`.
    pub(super) fn older_than(&self, period: Duration) -> usize {
        self.0.lock().values().take_while(|began| began.elapsed() >= period).count()
    }
}
