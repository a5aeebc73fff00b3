//! Puts a blob together from files of which none is whole. Everything here blocks.
//!
//! Any of them may be damaged anywhere, its list of hashes included. So a list only guides the choice of each chunk,
//! and the result is kept, like any other, only if it has the blob's hash.

use std::io;
use std::ops::Range;

use tensorkeel_core::NodeId;
use tensorkeel_core::weights::{Blob, ChunkHashes, Hash};

use super::disk::BlobWriter;
use super::order::Asker;
use super::replica_writer::ReplicaWriter;
use super::wire;

/// Two readings of a chunk are mixed in every way if they differ in at most so many places.
const MAX_DIFFERENCES: usize = 8;
/// A place is a byte, or else what a disk loses in one piece.
const PLACE_BYTES: [usize; 2] = [1, 4096];

/// Writes the likeliest bytes of `blob`, and returns whether it found every chunk.
pub(super) fn salvage(
    here: &ReplicaWriter,
    sources: &mut Vec<NodeId>,
    blob: Blob,
    writer: &mut BlobWriter,
    asker: &mut dyn Asker,
) -> io::Result<bool> {
    let mut lists = vec![blob.hash.0.to_vec()];
    let mut is_sure = true;
    if blob.chunks() > 1 {
        let range = blob.len..blob.len + blob.chunk_hashes_len() as u64;
        let is_right = |list: &[u8]| ChunkHashes::verified(blob, list).is_some();
        (lists, is_sure) = match find(here, sources, blob, range, asker, is_right)? {
            Ok(list) => (vec![list], true),
            Err(lists) => (lists, false),
        };
    }
    for index in 0..blob.chunks() {
        let is_right = |bytes: &[u8]| {
            let Hash(hash) = blob.chunk_hash(index, bytes);
            lists.iter().any(|list| list.as_chunks().0[index] == hash)
        };
        let chunk = match find(here, sources, blob, blob.chunk_range(index), asker, is_right)? {
            Ok(chunk) => Some(chunk),
            // Or else it is this chunk's hash that is damaged in every list.
            Err(mut readings) => mix(&readings, is_right).or(readings.pop().filter(|_| !is_sure)),
        };
        let Some(chunk) = chunk else { return Ok(false) };
        writer.write(&chunk);
    }
    Ok(true)
}

/// The first reading of `range` that `is_right`, here or at a source. Otherwise all the different ones.
fn find(
    here: &ReplicaWriter,
    sources: &mut Vec<NodeId>,
    blob: Blob,
    range: Range<u64>,
    asker: &mut dyn Asker,
    is_right: impl Fn(&[u8]) -> bool,
) -> io::Result<Result<Vec<u8>, Vec<Vec<u8>>>> {
    let mut wrong = Vec::new();
    for source in [here.me].into_iter().chain(sources.clone()) {
        let readings = match source == here.me {
            true => here.disk.read_unverified(blob, range.clone()),
            false => wire::read_unverified(&here.streams, source, blob, range.clone())
                .inspect_err(|_| sources.retain(|&other| other != source))
                .unwrap_or_default(),
        };
        asker.advanced(0)?;
        for reading in readings {
            if is_right(&reading) {
                return Ok(Ok(reading));
            } else if !wrong.contains(&reading) {
                wrong.push(reading);
            }
        }
    }
    Ok(Err(wrong))
}

/// A chunk that `is_right`, of which each place is as in one of the first two `readings`.
fn mix(readings: &[Vec<u8>], is_right: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    let [one, other, ..] = readings else { return None };
    let differences = |len: usize| {
        let places = (0..one.len()).step_by(len).map(|start| start..one.len().min(start + len));
        let differing = places.filter(|place| one[place.clone()] != other[place.clone()]);
        Some(Vec::from_iter(differing.take(MAX_DIFFERENCES + 1))).filter(|it| it.len() <= MAX_DIFFERENCES)
    };
    let places = PLACE_BYTES.into_iter().find_map(differences)?;
    let mixed = |choice: usize| {
        let mut bytes = one.clone();
        for (_, place) in places.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1) {
            bytes[place.clone()].copy_from_slice(&other[place.clone()]);
        }
        bytes
    };
    (1..1 << places.len()).map(mixed).find(|bytes| is_right(bytes))
}
