//! Rates as people write them: networks are sold in bits, and drives in bytes.

use bytesize::ByteSize;

use crate::{Error, Result};

/// The bytes a second in `12.5GB`, `12.5GB/s`, `100Gbit`, `100Gbps` or `100Gb/s`.
///
/// A bare `100G`, `100Gb` or `100gb` is refused, since people mean either by it, and a wrong guess is off by eight.
pub fn parse_rate(text: &str) -> Result<u64> {
    let text = text.trim();
    let amount = text.strip_suffix("/s").or(text.strip_suffix("ps")).unwrap_or(text);
    let lower = amount.to_ascii_lowercase();
    let number = |text: &str| text.parse::<ByteSize>().ok().map(|size| size.0);
    let is_cased = amount != lower;
    let bytes = match lower.strip_suffix("bit").or(lower.strip_suffix("bits")) {
        Some(bits) => number(bits).map(|bits| bits / 8),
        None if amount.ends_with(|last: char| last == 'B' || last.is_ascii_digit()) => number(amount),
        None if !amount.ends_with('b') => None,
        None if text.ends_with("bps") || is_cased && amount != text => number(amount).map(|bits| bits / 8),
        None => None,
    };
    bytes.ok_or_else(|| {
        Error::Invalid(format!("{text:?} is no rate: write 12.5GB for bytes, or 100Gbit for bits"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bits_and_bytes_are_told_apart_or_refused() {
        for text in [
            "12.5GB",
            "12.5 GB/s",
            "12.5GBps",
            "12500000000",
            "100Gbit",
            "100 gbit/s",
            "100GBit",
            "100Gbps",
            "100gbps",
            "100Gb/s",
        ] {
            assert_eq!(parse_rate(text), Ok(12_500_000_000), "{text}");
        }
        for text in [
            "100G", "100g", "100 G/s", "100Gi", "400M", "100Gb", "100gb", "100gb/s", "100GbE", "bit", "",
            "-1GB",
        ] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }
}
