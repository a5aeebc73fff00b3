//! Reads a shard from the disk, whether it is saved whole or as a delta. Everything here blocks.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tensorkeel_core::weights::patch::Patch;
use tensorkeel_core::weights::{ChunkHashes, Delta};
use tensorkeel_protocol::saving::MAX_DELTA_STEPS;

use super::{BlobFile, Disk};

/// A shard that is open for reading. It stays readable even if its version is deleted.
pub(crate) struct ShardFile {
    root: BlobFile,
    patches: Vec<BlobFile>,
    /// `None` if they are the root's.
    hashes: Option<ChunkHashes>,
}

/// A patch whose bytes are taken as the disk gives them.
struct Unverified<'a>(&'a BlobFile);

impl Disk {
    /// Whether the shard that `form` makes is listed here, whole or in that form.
    pub(crate) fn has_shard(&self, form: &Delta) -> bool {
        self.has(&form.shard()) || form.files().all(|blob| self.has(&blob))
    }

    /// Opens the shard that `form` makes. It may have been saved whole since that was recorded.
    pub(crate) fn open_shard(self: &Arc<Self>, form: &Delta) -> io::Result<ShardFile> {
        match self.open_delta(&Delta::whole(form.shard())) {
            Err(_) if !form.steps.is_empty() => self.open_delta(form),
            whole => whole,
        }
    }

    /// Opens the very files of `delta`.
    pub(in crate::saves) fn open_delta(self: &Arc<Self>, delta: &Delta) -> io::Result<ShardFile> {
        if delta.steps.len() > MAX_DELTA_STEPS {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let root = self.open(delta.root)?;
        let patches: Vec<_> = delta.patches().map(|blob| self.open(blob)).collect::<io::Result<_>>()?;
        let hashes = patches.last().map(|patch| Patch::hashes(patch, delta.shard())).transpose()?;
        Ok(ShardFile { root, patches, hashes })
    }
}

impl ShardFile {
    /// The verified hashes of its chunks.
    pub(crate) fn hashes(&self) -> &ChunkHashes {
        self.hashes.as_ref().unwrap_or(self.root.hashes())
    }

    /// Fills `buffer`, which has the chunk's length, with the verified chunk `index`. After an error it holds anything.
    pub(crate) fn read_chunk(&self, index: usize, buffer: &mut [u8]) -> io::Result<()> {
        let Some(hashes) = &self.hashes else { return self.root.read_chunk(index, buffer) };
        let shard = hashes.blob();
        // The result's hash covers all that went into it, so a long chain is hashed no more than a whole shard.
        let read = self.root.raw.read_unverified(shard.chunk_range(index).start, buffer);
        let read = read
            .and_then(|()| self.patches.iter().try_for_each(|it| Unverified(it).apply(shard, index, buffer)));
        if read.is_ok() && hashes.verify(index, buffer) {
            return Ok(());
        }
        // Verified reads find the file that is damaged, and have it mended.
        self.root.read_chunk(index, buffer)?;
        self.patches.iter().try_for_each(|patch| patch.apply(shard, index, buffer))?;
        let wrong = || io::Error::new(io::ErrorKind::InvalidData, "a delta does not make its shard");
        hashes.verify(index, buffer).then_some(()).ok_or_else(wrong)
    }
}

impl Patch for BlobFile {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (blob, mut bytes) = (self.hashes().blob(), Vec::new());
        for (index, part) in blob.spans(range).ok_or(io::ErrorKind::UnexpectedEof)? {
            let mut chunk = vec![0; blob.chunk_len(index)];
            self.read_chunk(index, &mut chunk)?;
            bytes.extend_from_slice(&chunk[part]);
        }
        Ok(bytes)
    }
}

impl Patch for Unverified<'_> {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        // The file goes on after the patch, and what follows is not there for one who has the patch in memory.
        if range.end > self.0.hashes().blob().len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.0.raw.read_unverified(range.start, &mut bytes).map(|()| bytes)
    }
}
