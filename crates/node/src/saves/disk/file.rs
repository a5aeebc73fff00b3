//! One blob's file: its bytes, then the hashes of its chunks. The blob's own hash vouches for both.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tensorkeel_core::weights::{Blob, BlobHasher, ChunkHashes};
use tensorkeel_protocol::saving::Safeguard;

use super::Claim;
use super::calls::Calls;

/// The device is set to work after this many bytes, so that the `fsync` at the end has little left to do.
const WRITEBACK_BYTES: usize = 8 << 20;

/// A file whose chunk hashes are verified.
pub(super) struct RawBlob {
    file: File,
    hashes: ChunkHashes,
    calls: Arc<Calls>,
}

impl RawBlob {
    pub(super) fn open(calls: &Arc<Calls>, path: &Path, blob: Blob) -> io::Result<Self> {
        let file = calls.make(|| File::open(path))?;
        // Checked first, so that nothing is allocated for a length that the file does not have.
        if Some(calls.make(|| file.metadata())?.len()) != blob.len.checked_add(blob.chunk_hashes_len() as u64)
        {
            return Err(damaged(&blob, "its length"));
        }
        let mut bytes = vec![0; blob.chunk_hashes_len()];
        calls.make(|| file.read_exact_at(&mut bytes, blob.len))?;
        let hashes =
            ChunkHashes::verified(blob, &bytes).ok_or_else(|| damaged(&blob, "its list of hashes"))?;
        Ok(Self { file, hashes, calls: calls.clone() })
    }

    pub(super) fn hashes(&self) -> &ChunkHashes {
        &self.hashes
    }

    pub(super) fn read_unverified(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.calls.make(|| self.file.read_exact_at(buffer, offset))
    }

    pub(super) fn read_chunk(&self, index: usize, buffer: &mut [u8]) -> io::Result<()> {
        let blob = self.hashes.blob();
        self.read_unverified(blob.chunk_range(index).start, buffer)?;
        if Safeguard::VerifyReads.is_on() && !self.hashes.verify(index, buffer) {
            return Err(damaged(&blob, &format!("chunk {index}")));
        }
        Ok(())
    }
}

/// A blob on its way to disk under a temporary name. Dropping it removes the file.
///
/// A failure is held back until the end, so that whoever feeds it can stay in step with its peer.
pub(in crate::saves) struct BlobWriter {
    pub(super) blob: Blob,
    path: PathBuf,
    file: io::Result<File>,
    hasher: BlobHasher,
    unflushed_bytes: usize,
    written_bytes: u64,
    claim: Option<Arc<Claim>>,
    calls: Arc<Calls>,
}

impl BlobWriter {
    pub(super) fn create(calls: Arc<Calls>, claim: Option<Arc<Claim>>, path: PathBuf, blob: Blob) -> Self {
        let file = calls.make(|| File::create_new(&path));
        Self {
            blob,
            path,
            file,
            hasher: BlobHasher::default(),
            unflushed_bytes: 0,
            written_bytes: 0,
            claim,
            calls,
        }
    }

    pub(in crate::saves) fn write(&mut self, bytes: &[u8]) {
        let Ok(file) = &mut self.file else { return };
        self.hasher.update(bytes);
        self.unflushed_bytes += bytes.len();
        if let Err(error) = self.calls.make(|| file.write_all(bytes)) {
            self.file = Err(error);
            return;
        }
        self.written_bytes += bytes.len() as u64;
        self.claim.iter().for_each(|claim| claim.note_written(self.blob, self.written_bytes));
        if self.unflushed_bytes >= WRITEBACK_BYTES {
            self.unflushed_bytes = 0;
            self.calls.make(|| start_writeback(file));
        }
    }

    /// Completes the file, unless what was written is not the blob. Returns whether it is.
    pub(super) fn complete(&mut self) -> io::Result<bool> {
        let hashes = std::mem::take(&mut self.hasher).finish();
        let mut file = self.file()?;
        if Safeguard::VerifyWrites.is_on() && hashes.blob() != self.blob {
            return Ok(false);
        }
        self.calls.make(|| file.write_all(hashes.as_bytes()))?;
        self.claim.iter().for_each(|claim| claim.note_whole(self.blob));
        self.calls.make(|| start_writeback(file));
        Ok(true)
    }

    /// Gives the completed file its name, but only once its bytes would survive a power cut.
    pub(super) fn persist(mut self, path: &Path) -> io::Result<()> {
        self.calls.make(|| self.file()?.sync_all())?;
        self.calls.make(|| fs::rename(&self.path, path))?;
        self.claim.take().inspect(|claim| claim.note_progress());
        Ok(())
    }

    fn file(&self) -> io::Result<&File> {
        self.file.as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }
}

impl Drop for BlobWriter {
    fn drop(&mut self) {
        // The blob may be written again, from another source.
        self.claim.iter().for_each(|claim| claim.note_written(self.blob, 0));
        // After a rename there is nothing to remove. Any other leftover goes when the node next starts.
        let _ = self.calls.make(|| fs::remove_file(&self.path));
    }
}

/// Has `read` fill a buffer with one chunk of `blob` after another, and passes each to `sink`.
pub(in crate::saves) fn each_chunk(
    blob: Blob,
    mut read: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
    mut sink: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut buffer = vec![0; blob.chunk_len(0)];
    (0..blob.chunks()).try_for_each(|index| {
        let chunk = &mut buffer[..blob.chunk_len(index)];
        read(index, chunk)?;
        sink(chunk)
    })
}

/// Does not wait, and makes nothing durable. Any error comes back from the `fsync` that follows.
fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open for as long as `file` is borrowed, and the call touches no memory.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

fn damaged(blob: &Blob, what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the file of {:?} is wrong in {what}", blob.hash))
}
