//! Moves chunks from one stream into their drafts, on a blocking thread, and verifies them on the way.

use std::io::{self, IoSliceMut, Read};
use std::iter::repeat_with;

use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_transport::{Began, PACKED_PIECE_BYTES, Service, Stream, Streams, Urgency};
use tracing::debug;

use super::plan::Failure;
use super::wire::{Form, Length, Lengths, Pull, Receipt};
use crate::store::disk::OwnFragment;
use crate::store::incoming::{Buffer, IncomingChunk, Outcome};
use crate::store::transfer_handle::TransferHandle;

/// So much of a chunk is asked for at once by RDMA, and then hashed.
const DIRECT_STEP_BYTES: usize = 4 << 20;

/// Pulls `batch` from `source`, but for its `own` fragments. Chunks that a failure cut off have no outcome.
pub(super) fn run(
    streams: &Streams,
    source: NodeId,
    batch: Vec<IncomingChunk>,
    own: Vec<Option<OwnFragment>>,
    (urgency, began): (Urgency, Option<Began>),
    handle: &TransferHandle,
) -> (Vec<(ChunkId, Outcome)>, Option<Failure>) {
    let mut outcomes = Vec::with_capacity(batch.len());
    let pull = || {
        let mut stream = handle.attach(streams.connect(source, Service::Chunks)?)?;
        // RDMA needs no processor, and fragments do.
        let own = if stream.is_direct() { Vec::new() } else { own };
        let chunks = batch.iter().map(|incoming| incoming.id).collect();
        let held = own.iter().map(|own| own.as_ref().map(|it| it.held)).collect();
        stream.send(&Pull { chunks, urgency, began, held }, Urgency::Turn)?;
        let lengths: Lengths = stream.receive(urgency)?;
        stream.set_began(began);
        let expected = |(len, incoming): (&Length, &IncomingChunk)| {
            len.bytes == 0 || len.bytes as usize == incoming.bytes()
        };
        if lengths.len() != batch.len() || !lengths.iter().zip(&batch).all(expected) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the source announced wrong lengths"));
        }
        let (mut buffer, is_direct) = (Buffer::new(), stream.is_direct());
        let own = own.into_iter().chain(repeat_with(|| None));
        for ((incoming, Length { bytes, form }), own) in batch.into_iter().zip(lengths).zip(own) {
            let id = incoming.id;
            let mut read = |gap: &mut [u8]| {
                if matches!(form, Form::Packed | Form::Arriving { is_packed: true }) {
                    const { assert!(size_of::<Buffer>().is_multiple_of(PACKED_PIECE_BYTES)) };
                    return stream.read_packed(gap, urgency, |_| handle.note_progress());
                }
                fill(&mut stream, &mut [IoSliceMut::new(gap)], urgency, handle)
            };
            let outcome = match form {
                _ if bytes == 0 => Outcome::Lacking,
                Form::Raw | Form::Arriving { is_packed: false } if is_direct => {
                    // A chain's hops must stay short.
                    let step_bytes = if form == Form::Raw { DIRECT_STEP_BYTES } else { 1 };
                    incoming.fill_in_place(step_bytes, |gaps| fill(&mut stream, gaps, urgency, handle))?
                }
                Form::Raw | Form::Packed => incoming.fill(&mut buffer, read)?,
                Form::Arriving { .. } => incoming.fill_in_steps(&mut buffer, read)?,
                Form::Complement => {
                    let own = own.ok_or_else(misfit)?;
                    let mut complement = vec![0; own.lacking_bytes()];
                    read(&mut complement)?;
                    let mut blocks = own.join(complement.into()).ok_or_else(misfit)?;
                    match incoming.fill(&mut buffer, |gap| blocks.read_exact(gap))? {
                        Outcome::Corrupt => return Err(misfit()),
                        outcome => outcome,
                    }
                }
            };
            outcomes.push((id, outcome));
        }
        stream.send(&Receipt, Urgency::Turn)?;
        streams.release(stream);
        Ok(())
    };
    let failure = pull().err().map(|error: io::Error| {
        debug!(?source, %error, "a transfer failed");
        if error.kind() == io::ErrorKind::ConnectionRefused { Failure::Gone } else { Failure::Broken }
    });
    (outcomes, failure)
}

fn fill(
    stream: &mut Stream,
    mut gaps: &mut [IoSliceMut],
    urgency: Urgency,
    handle: &TransferHandle,
) -> io::Result<()> {
    // That drops empty ones.
    IoSliceMut::advance_slices(&mut gaps, 0);
    while !gaps.is_empty() {
        let count = stream.read_vectored(gaps, urgency)?;
        handle.note_progress();
        IoSliceMut::advance_slices(&mut gaps, count);
    }
    Ok(())
}

/// Either end may be at fault, so the transfer counts as broken. The next one takes the chunk whole.
fn misfit() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the source's fragments do not go with this node's")
}
