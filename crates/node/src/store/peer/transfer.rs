//! Moves chunks from one stream into their drafts, on a blocking thread, and verifies them on the way.

use std::io;
use std::time::Instant;

use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_transport::{PACKED_PIECE_BYTES, Service, Streams, Urgency};
use tracing::debug;

use super::plan::Failure;
use super::wire::{Length, Lengths, Pull, Receipt};
use crate::store::incoming::{Buffer, IncomingChunk, Outcome};
use crate::store::transfer_handle::TransferHandle;

/// Pulls `batch` from `source`. Chunks that a failure cut off have no outcome.
pub(super) fn run(
    streams: &Streams,
    source: NodeId,
    batch: Vec<IncomingChunk>,
    (urgency, began): (Urgency, Option<Instant>),
    handle: &TransferHandle,
) -> (Vec<(ChunkId, Outcome)>, Option<Failure>) {
    let mut outcomes = Vec::with_capacity(batch.len());
    let pull = || {
        let mut stream = handle.attach(streams.connect(source, Service::Chunks)?)?;
        stream.send(
            &Pull {
                chunks: batch.iter().map(|incoming| incoming.id).collect(),
                urgency,
                age: began.map(|it| it.elapsed()),
            },
            Urgency::Turn,
        )?;
        let lengths: Lengths = stream.receive(urgency)?;
        stream.set_began(began);
        let expected = |(len, incoming): (&Length, &IncomingChunk)| {
            len.bytes == 0 || len.bytes as usize == incoming.bytes()
        };
        if lengths.len() != batch.len() || !lengths.iter().zip(&batch).all(expected) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the source announced wrong lengths"));
        }
        let (mut buffer, is_direct) = (Buffer::new(), stream.is_direct());
        let mut read = |mut gap: &mut [u8], is_packed| {
            if is_packed {
                const { assert!(size_of::<Buffer>().is_multiple_of(PACKED_PIECE_BYTES)) };
                return stream.read_packed(gap, urgency, |_| handle.note_progress());
            }
            while !gap.is_empty() {
                let count = stream.read(gap, urgency)?;
                handle.note_progress();
                gap = &mut gap[count..];
            }
            Ok(())
        };
        for (incoming, len) in batch.into_iter().zip(lengths) {
            let (id, read) = (incoming.id, |gap: &mut [u8]| read(gap, len.is_packed));
            let outcome = match len {
                Length { bytes: 0, .. } => Outcome::Lacking,
                Length { is_packed: false, .. } if is_direct => incoming.fill_in_place(read)?,
                Length { .. } => incoming.fill(&mut buffer, read)?,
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
