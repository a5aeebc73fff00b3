//! The decoders that a fuzzer cannot reach through a running node's sockets.

use std::io;
use std::path::Path;

use tensorkeel_core::weights::Blob;

use crate::directory::SavedDirectory;
use crate::saves::Disk;
use crate::store::Label;

/// Lists `data_dir` as a starting node does, and gives `sink` the verified chunks of `blob`.
pub fn read_saved(data_dir: &Path, blob: Blob, sink: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    Disk::load(data_dir)?.open(blob)?.read_all(sink)
}

/// Reads `bytes` as a saved directory.
pub fn read_directory(bytes: &[u8]) {
    drop(SavedDirectory::decode(bytes));
}

/// Reads `bytes` as a label of any format. What that gives must be written and read again unchanged.
pub fn read_label(bytes: &[u8]) {
    let rewrite = |bytes: &[u8]| Label::decode(bytes).map(|(label, age)| label.encode(age));
    if let Ok(written) = rewrite(bytes) {
        assert_eq!(rewrite(&written), Ok(written));
    }
}
