//! Leaves out the files of a folder that only have the name of weights, and that no engine opens.

use tensorkeel_core::Result;

use super::header::SUFFIX;
use super::source::Entry;

const POINTER: &[u8] = b"version https://git-lfs.github.com/spec/";
/// Git LFS's own limit.
const MAX_POINTER_BYTES: u64 = 1024;

/// Without the attributes that macOS keeps in `._NAME.safetensors`, and without Git LFS's pointers to further
/// saves in subfolders. A pointer in place of the model's own weights stays, to be refused.
pub(super) async fn left_out_of(mut entries: Vec<Entry>) -> Result<Vec<Entry>> {
    entries.retain(|entry| {
        let name = entry.name.as_str();
        !(name.ends_with(SUFFIX) && name.rsplit('/').next().is_some_and(|last| last.starts_with("._")))
    });
    let is_shard = |entry: &Entry| entry.name.as_str().ends_with(SUFFIX);
    let is_nested = |entry: &Entry| entry.name.as_str().contains('/');
    if !entries.iter().any(|entry| is_shard(entry) && !is_nested(entry)) {
        return Ok(entries);
    }
    let mut kept = Vec::with_capacity(entries.len());
    for entry in entries {
        if !(is_shard(&entry) && is_nested(&entry) && is_pointer(&entry).await?) {
            kept.push(entry);
        }
    }
    Ok(kept)
}

async fn is_pointer(entry: &Entry) -> Result<bool> {
    let start = POINTER.len() as u64;
    Ok((start..MAX_POINTER_BYTES).contains(&entry.len) && entry.clone().read(0..start).await? == POINTER)
}
