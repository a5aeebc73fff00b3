//! The saved directory and the drives' labels, in every format.

use tensorkeel_core::Digest;
use tensorkeel_protocol::directory::Checkpoint;
use tensorkeel_stored::directory::{Header, read};

/// Bodies with every field, which a fuzzer would take long to find.
const SAMPLES: [&[u8]; 2] = [
    include_bytes!("../../protocol/src/state/stored/format-9.bin"),
    include_bytes!("../../protocol/src/state/stored/format-10.bin"),
];

pub(crate) fn run(input: &[u8]) {
    let Some((&pick, bytes)) = input.split_first() else { return };
    match pick % 4 {
        0 => tensorkeel_node::fuzzing::read_label(bytes),
        1 => body(bytes),
        sample => {
            let mut changed = SAMPLES[usize::from(sample) - 2].to_vec();
            for &[low, high, byte] in bytes.as_chunks().0 {
                let at = usize::from(u16::from_le_bytes([low, high])) % changed.len();
                changed[at] = byte;
            }
            body(&changed);
        }
    }
}

/// Whatever is read must be stored and read again unchanged.
fn body(bytes: &[u8]) {
    let file = [b"tensorkeel directory\n", &Digest::of(bytes).0[..], bytes].concat();
    tensorkeel_node::fuzzing::read_directory(&file);
    let load = |body: &[u8]| Checkpoint::load(read(body).ok()??.1).ok();
    if let Some(loaded) = load(bytes) {
        let mut again = Header::default().write();
        loaded.iter().for_each(|checkpoint| checkpoint.store(&mut again));
        assert_eq!(load(&again), Some(loaded));
    }
}
