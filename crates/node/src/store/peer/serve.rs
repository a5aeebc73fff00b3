//! A source's side of a fetch. It looks chunks up by exact id, and holds them while they are sent.

use std::io;
use std::iter::repeat;
use std::ops::Range;
use std::sync::Arc;

use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_memory::{Arena, Chunk};
use tensorkeel_transport::{Stream, Urgency};

use super::forwarding::Offers;
use super::wire::{Description, Form, Length, Lengths, MAX_CHUNKS, MAX_INLINE_BYTES, Pull, Receipt};
use crate::store::disk::Complement;
use crate::store::memory::Deliveries;
use crate::store::partial::Partial;

/// A reply with bytes goes in parts of this many chunks, so that neither end holds all of it both encoded and decoded.
const PART_CHUNKS: usize = 16;
/// Cutting a chunk copies it, so a pull of more than this gets the rest whole.
const MAX_CUT_BYTES: u32 = 16 << 20;

/// Describes `chunks`, `with_bytes` for as many of them as fit in a reply. Each part is a message.
pub(super) fn describe(
    arena: &Arena,
    chunks: &[ChunkId],
    with_bytes: bool,
) -> impl Iterator<Item = Vec<Description>> {
    let mut room = if with_bytes { MAX_INLINE_BYTES } else { 0 };
    let mut describe = move |&id: &ChunkId| {
        let (chunk, packed) = arena.get_either(id);
        let mut bytes = Vec::new();
        if let Some(chunk) = &chunk
            && let Some(left) = room.checked_sub(chunk.bytes().into())
        {
            room = left;
            bytes.reserve_exact(chunk.bytes() as usize);
            (0..chunk.len()).for_each(|block| bytes.extend_from_slice(chunk.data(block)));
        }
        Description {
            chunk: id,
            blocks: chunk
                .as_ref()
                .map(Chunk::infos)
                .or_else(|| Some(packed?.blocks().to_vec()))
                .unwrap_or_default(),
            bytes: bytes.into(),
            referral: None,
        }
    };
    // A description can be a thousand times the size of its question.
    let chunks = &chunks[..chunks.len().min(MAX_CHUNKS)];
    // Bare descriptions stay together, because transfers are made up of what has been described so far.
    let part_chunks = if with_bytes { PART_CHUNKS } else { MAX_CHUNKS };
    chunks.chunks(part_chunks).map(move |part| part.iter().map(&mut describe).collect())
}

/// Answers one pull of `receiver`.
pub(super) fn send_chunks(
    arena: &Arena,
    offers: &Offers,
    deliveries: &Deliveries,
    receiver: NodeId,
    stream: &mut Stream,
) -> io::Result<()> {
    let Pull { chunks, urgency, began, held } = stream.receive(Urgency::Turn)?;
    if chunks.len() > MAX_CHUNKS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    // In this order, a chunk that is sealed meanwhile is found one way or the other.
    let arriving = Vec::from_iter(chunks.iter().map(|&id| offers.made_to(receiver, id)));
    let (chunks, packed): (Vec<_>, Vec<_>) = chunks.into_iter().map(|id| arena.get_either(id)).collect();
    let chunks = Arc::new(chunks);
    let (held, mut room) = (held.into_iter().chain(repeat(None)), MAX_CUT_BYTES);
    let complement = |(chunk, held): (&Option<Chunk>, Option<_>)| {
        let (chunk, held) = chunk.as_ref().zip(held)?;
        room = room.checked_sub(chunk.bytes())?;
        Complement::new(chunk, held)
    };
    let complements = Vec::from_iter(chunks.iter().zip(held).map(complement));
    // The first decides for all. Waiting for the others would make each hop of a chain as long as a transfer.
    let first = chunks.iter().zip(&arriving).find_map(|(chunk, it)| it.as_ref().filter(|_| chunk.is_none()));
    let is_packed = first.map_or(Ok(false), |partial| should_pack_arriving(stream, partial))?;
    let length = |index: usize| match (&chunks[index], &arriving[index], &complements[index]) {
        (Some(chunk), _, Some(_)) => Ok(Length { bytes: chunk.bytes(), form: Form::Complement }),
        (Some(chunk), ..) => Ok(Length { bytes: chunk.bytes(), form: form_of(stream, chunk.blocks()) }),
        _ if let Some(packed) = &packed[index] => {
            Ok(Length { bytes: packed.whole().bytes, form: Form::Packed })
        }
        (None, Some(partial), _) => {
            Ok(Length { bytes: partial.bytes() as u32, form: Form::Arriving { is_packed } })
        }
        (None, None, _) => Ok(Length::default()),
    };
    let lengths: Lengths = (0..chunks.len()).map(length).collect::<io::Result<_>>()?;
    stream.send(&lengths, urgency)?;
    stream.set_began(began);

    let ([file, _], mut raw) = (arena.descriptors(), Vec::new());
    for (index, Length { form, .. }) in lengths.into_iter().enumerate() {
        if let (Some(chunk), Form::Raw) = (&chunks[index], form) {
            raw.extend(placed_blocks(chunk));
            continue;
        }
        stream.write_mapped(file, &std::mem::take(&mut raw), chunks.clone(), urgency)?;
        match (&chunks[index], &arriving[index], &complements[index]) {
            (.., Some(complement)) => stream.write_all_vectored(complement.parts(), urgency)?,
            (Some(chunk), ..) => stream.write_packed(&[], chunk.blocks(), urgency)?,
            _ if let Some(packed) = &packed[index] => stream.write_all_vectored(packed.parts(), urgency)?,
            (None, Some(partial), _) => send_arriving(stream, partial, is_packed, urgency)?,
            (None, None, _) => {}
        }
    }
    stream.write_mapped(file, &raw, chunks.clone(), urgency)?;
    // The socket reads the arena itself, so the stream holds the chunks until this arrives or the peer is gone.
    let Receipt = stream.receive(Urgency::Turn)?;
    if began.is_some() {
        deliveries.note(chunks.iter().flatten().map(Chunk::id));
    }
    Ok(())
}

fn form_of<'a>(stream: &Stream, parts: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>) -> Form {
    if stream.should_pack(parts) { Form::Packed } else { Form::Raw }
}

/// Waits for the chunk's first bytes.
fn should_pack_arriving(stream: &Stream, partial: &Partial) -> io::Result<bool> {
    let mut sample = vec![0; partial.bytes().min(partial.step_bytes())];
    partial.read(0, &mut sample).map(|()| stream.should_pack([&sample[..]]))
}

/// Sends a chunk piece by piece as it arrives here. The pieces are copied, since its draft may be freed at any time.
fn send_arriving(
    stream: &mut Stream,
    partial: &Partial,
    is_packed: bool,
    urgency: Urgency,
) -> io::Result<()> {
    let (bytes, mut piece) = (partial.bytes(), vec![0; partial.step_bytes()]);
    for offset in (0..bytes).step_by(partial.step_bytes()) {
        piece.truncate(bytes - offset);
        partial.read(offset, &mut piece)?;
        if is_packed {
            stream.write_packed(&[], [&piece[..]], urgency)?;
        } else {
            stream.write_all(&piece, urgency)?;
        }
    }
    Ok(())
}

/// Each block's place in the arena, and its bytes.
fn placed_blocks(chunk: &Chunk) -> impl Iterator<Item = (Range<u64>, &[u8])> {
    (0..chunk.len()).map(|block| {
        let (offset, data) = (chunk.offset(block), chunk.data(block));
        (offset..offset + data.len() as u64, data)
    })
}
