//! A source's side of a fetch. It looks runs up by exact id, and holds them while they are sent.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tensorkeel_core::RunId;
use tensorkeel_memory::{Run, Store};
use tensorkeel_transport::{Stream, Urgency};

use super::wire::{Description, Lengths, MAX_INLINE_BYTES, MAX_RUNS, Pull, Receipt};

/// Shorter stretches of the arena are gathered and copied, which saves a system call for each.
const MIN_UNCOPIED_BYTES: u64 = 64 << 10;
/// A reply with bytes goes in parts of this many runs, so that neither end holds all of it both encoded and decoded.
const PART_RUNS: usize = 16;

/// Describes `runs`, `with_bytes` for as many of them as fit in a reply. Each part is a message.
pub(super) fn describe(
    store: &Store,
    runs: &[RunId],
    with_bytes: bool,
) -> impl Iterator<Item = Vec<Description>> {
    let mut room = if with_bytes { MAX_INLINE_BYTES } else { 0 };
    let mut describe = move |&id: &RunId| {
        let run = store.get(id);
        let mut bytes = Vec::new();
        if let Some(run) = &run
            && let Some(left) = room.checked_sub(run.bytes().into())
        {
            room = left;
            bytes.reserve_exact(run.bytes() as usize);
            (0..run.len()).for_each(|block| bytes.extend_from_slice(run.data(block)));
        }
        Description { run: id, blocks: run.as_ref().map(Run::infos).unwrap_or_default(), bytes: bytes.into() }
    };
    // A description can be a thousand times the size of its question.
    let runs = &runs[..runs.len().min(MAX_RUNS)];
    // Bare descriptions stay together, because transfers are made up of what has been described so far.
    let part_runs = if with_bytes { PART_RUNS } else { MAX_RUNS };
    runs.chunks(part_runs).map(move |part| part.iter().map(&mut describe).collect())
}

/// Answers one pull.
pub(super) fn send_runs(store: &Store, stream: &mut Stream) -> io::Result<()> {
    let Pull { runs, urgency } = stream.receive(Urgency::Turn)?;
    if runs.len() > MAX_RUNS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let runs = Arc::new(Vec::from_iter(runs.into_iter().map(|id| store.get(id))));
    let lengths: Lengths = runs.iter().map(|run| run.as_ref().map_or(0, Run::bytes)).collect();
    stream.send(&lengths, urgency)?;

    let ([arena, _], mut small) = (store.descriptors(), Vec::new());
    let placed: Vec<_> = runs.iter().flatten().flat_map(placed_blocks).collect();
    for adjacent in placed.chunk_by(|(before, _), (after, _)| before.end == after.start) {
        let range = adjacent[0].0.start..adjacent[adjacent.len() - 1].0.end;
        if range.end - range.start < MIN_UNCOPIED_BYTES {
            small.extend(adjacent.iter().map(|(_, data)| *data));
        } else {
            stream.write_all_vectored(small.drain(..), urgency)?;
            stream.write_file(arena, range, runs.clone(), urgency)?;
        }
    }
    stream.write_all_vectored(small, urgency)?;
    // The socket reads the arena itself, so the stream holds the runs until this arrives or the peer is gone.
    stream.receive(Urgency::Turn).map(|Receipt| ())
}

/// Each block's place in the arena, and its bytes.
fn placed_blocks(run: &Run) -> impl Iterator<Item = (Range<u64>, &[u8])> {
    (0..run.len()).map(|block| {
        let (offset, data) = (run.offset(block), run.data(block));
        (offset..offset + data.len() as u64, data)
    })
}
