//! Packed payloads on a stream. They go in pieces: a length, and then the frames for [`PACKED_PIECE_BYTES`] raw bytes,
//! or for all that are left. Whoever uses the stream tells the reader which payloads are packed.

use std::cell::RefCell;
use std::io;

use tensorkeel_packing::{max_packed_bytes, pack, unpack};

use super::Stream;
use crate::Urgency;
use crate::handshake::invalid_data;

/// The raw bytes in a piece. Both of its forms fit in a core's cache.
pub const PACKED_PIECE_BYTES: usize = 256 << 10;

thread_local! {
    /// Where a piece is received. Clearing a fresh one would take a twentieth of a fetch's processor time.
    static PIECE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl Stream {
    /// Writes `prefix` as it is, and then `parts` as one packed payload.
    pub fn write_packed<'a>(
        &mut self,
        mut prefix: &[u8],
        parts: impl IntoIterator<Item = &'a [u8]>,
        urgency: Urgency,
    ) -> io::Result<()> {
        pack_pieces(parts, |[length, piece]| {
            self.write_all_vectored([std::mem::take(&mut prefix), length, piece], urgency)
        })
    }

    /// Fills `raw` from a packed payload: with all that is left of it, or with a multiple of [`PACKED_PIECE_BYTES`].
    /// `arrived` is told of the link's bytes as they come.
    pub fn read_packed(
        &mut self,
        raw: &mut [u8],
        urgency: Urgency,
        mut arrived: impl FnMut(usize),
    ) -> io::Result<()> {
        let read = |mut gap: &mut [u8]| {
            while !gap.is_empty() {
                let count = self.read(gap, urgency)?;
                arrived(count);
                gap = &mut gap[count..];
            }
            io::Result::Ok(())
        };
        unpack_pieces(raw, read)
    }
}

/// Packs `parts` as one payload, and gives `write` the length and the frames of each piece. Both may be empty at the end.
pub fn pack_pieces<'a>(
    parts: impl IntoIterator<Item = &'a [u8]>,
    mut write: impl FnMut([&[u8]; 2]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut piece, mut room) =
        (Vec::with_capacity(max_packed_bytes(PACKED_PIECE_BYTES)), PACKED_PIECE_BYTES);
    let mut write = |piece: &[u8]| {
        let length = (piece.len() as u32).to_le_bytes();
        write([if piece.is_empty() { &[] } else { &length }, piece])
    };
    for mut part in parts {
        while !part.is_empty() {
            let (now, later) = part.split_at(part.len().min(room));
            pack(now, &mut piece);
            (part, room) = (later, room - now.len());
            if room == 0 {
                write(&piece)?;
                piece.clear();
                room = PACKED_PIECE_BYTES;
            }
        }
    }
    write(&piece)
}

/// As [`Stream::read_packed`], for a payload whose next bytes `read` gives.
pub fn unpack_pieces(raw: &mut [u8], mut read: impl FnMut(&mut [u8]) -> io::Result<()>) -> io::Result<()> {
    for raw in raw.chunks_mut(PACKED_PIECE_BYTES) {
        let mut length = [0; size_of::<u32>()];
        read(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        // At worst every byte was a part of its own.
        if length > raw.len() * max_packed_bytes(1) {
            return Err(invalid_data("a packed piece is too long"));
        }
        PIECE.with_borrow_mut(|piece| {
            piece.resize(piece.len().max(length), 0);
            read(&mut piece[..length])?;
            io::Result::Ok(unpack(&piece[..length], raw)?)
        })?;
    }
    Ok(())
}
