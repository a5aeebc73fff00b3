//! The bf16 code, in both directions.

use tensorkeel_packing::{FRAME_BYTES, max_packed_bytes, pack, pays, unpack, unpack_some};

pub(crate) fn run(input: &[u8]) {
    let (mut rest, mut buffer) = (input, [0; FRAME_BYTES]);
    while let Ok(filled) = unpack_some(&mut rest, &mut buffer)
        && !rest.is_empty()
    {
        assert!(filled > 0, "a caller would loop for ever");
    }

    // Repeated, because inputs are shorter than a frame.
    for raw in [input, &input.repeat(9)] {
        let (mut packed, mut back) = (Vec::new(), vec![0; raw.len()]);
        pays([raw]);
        pack(raw, &mut packed);
        assert!(packed.len() <= max_packed_bytes(raw.len()));
        assert!(unpack(&packed, &mut back).is_ok() && back == raw);
    }
}
