//! The codes for bf16 and fp8, in both directions.

use std::io::Read;

use tensorkeel_packing::{Unpacker, max_packed_bytes, pack, pays, unpack};

pub(crate) fn run(input: &[u8]) {
    let mut raw = Vec::new();
    let is_whole = Unpacker::new(input).read_to_end(&mut raw).is_ok();
    let mut at_once = vec![0; raw.len()];
    assert_eq!(unpack(input, &mut at_once).is_ok(), is_whole);
    assert!(!is_whole || at_once == raw);

    // Repeated, because inputs are shorter than a frame.
    for raw in [input, &input.repeat(9)] {
        let (mut packed, mut back) = (Vec::new(), vec![0; raw.len()]);
        pays([raw]);
        pack(raw, &mut packed);
        assert!(packed.len() <= max_packed_bytes(raw.len()));
        assert!(unpack(&packed, &mut back).is_ok() && back == raw);
    }
}
