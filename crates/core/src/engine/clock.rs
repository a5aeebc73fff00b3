//! The clock of an engine's deadlines: the machine's `CLOCK_MONOTONIC` outside any time namespace, as the node knows it.

use std::fs;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// This process's `CLOCK_MONOTONIC`, in microseconds.
pub fn own_clock_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("the clock is not negative").as_micros()
        as u64
}

/// By how many microseconds this process's clock is ahead of a node's, which was at `node_us` some time `during` its own.
///
/// If the kernel does not say so exactly, it errs towards deadlines that end early.
pub fn offset_from_node_us(node_us: u64, during: RangeInclusive<u64>) -> i64 {
    let stated = clock_offset_us();
    let is_borne_out = during.contains(&node_us.saturating_add_signed(stated));
    if is_borne_out { stated } else { during.end().wrapping_sub(node_us) as i64 }
}

/// By how many microseconds this process's `CLOCK_MONOTONIC` is ahead of the machine's, or 0 if there is no `/proc`.
pub fn clock_offset_us() -> i64 {
    // The file describes the namespace of this process's children.
    let [own, of_children] =
        ["time", "time_for_children"].map(|name| fs::read_link(format!("/proc/self/ns/{name}")).ok());
    let offsets = fs::read_to_string("/proc/self/timens_offsets").ok().filter(|_| own == of_children);
    offsets.and_then(|text| monotonic_us(&text)).unwrap_or(0)
}

fn monotonic_us(offsets: &str) -> Option<i64> {
    let mut fields = offsets.split_whitespace().skip_while(|field| *field != "monotonic").skip(1);
    let (seconds, nanos): (i64, i64) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    seconds.checked_mul(1_000_000)?.checked_add(nanos / 1000)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_negative_offset_has_positive_nanoseconds() {
        assert_eq!(super::monotonic_us("monotonic   -2 250000000\nboottime   7 0\n"), Some(-1_750_000));
    }
}
