//! Patches of weights, in both directions.

use tensorkeel_core::weights::patch::{Patch, PatchWriter};
use tensorkeel_core::weights::{Blob, BlobHasher, CHUNK_BYTES};

pub(crate) fn run(input: &[u8]) {
    for len in [1, 600, 601, CHUNK_BYTES + 601] {
        let shard = Blob { len: len as u64, ..Blob::of(input) };
        let last = shard.chunks() - 1;
        drop((input.hashes(shard), input.apply(shard, last, &mut vec![0; shard.chunk_len(last)])));
    }

    let (base, shard) = input[input.len() % 2..].split_at(input.len() / 2);
    let mut hasher = BlobHasher::default();
    hasher.update(shard);
    let (mut writer, mut back) = (PatchWriter::new(&hasher.finish()), base.to_vec());
    writer.push(base, shard);
    let patch = writer.finish();
    for (index, chunk) in back.chunks_mut(CHUNK_BYTES).enumerate() {
        assert!(patch.apply(Blob::of(shard), index, chunk).is_ok());
    }
    assert_eq!(back, shard);
}
