//! The sending end of a feed: serves chunks from memory, even of shards that are still arriving, or from disk.
//!
//! The receiver sends a [`Wish`]. For each chunk in turn, the sender writes any number of [`Tag::Waiting`]s, then a
//! tag that announces the chunk, then the shard's chunk hashes if this is the part's first chunk, and then the chunk.
//! The tag's byte has the bit [`PACKED`] if the chunk is.
//! The receiver trusts none of it.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{CHUNK_BYTES, ChunkHashes, Delta};
use tensorkeel_protocol::fanout::{KEEPALIVE, Topic};
use tensorkeel_transport::{Stream, Urgency};

use super::cache::{Resident, WeightCache};
use crate::saves::Disk;

/// Weights yield to turns on every link.
pub(super) const URGENCY: Urgency = Urgency::Background;

/// Added to a [`Tag`] that announces a packed chunk.
pub(super) const PACKED: u8 = 0x80;

/// Serves feeds, on the transport's threads.
pub(super) struct Relay {
    pub(super) cache: Arc<WeightCache>,
    pub(super) disk: Arc<Disk>,
}

/// All that one stream is to carry.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Wish {
    pub(super) topic: Topic,
    pub(super) express: bool,
    pub(super) parts: Vec<Part>,
}

/// Some chunks of one shard.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Part {
    /// For a holder, how the shard is saved. Its disk alone does not tell.
    pub(super) form: Delta,
    pub(super) chunks: Vec<usize>,
}

/// One byte that says what comes next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Tag {
    /// The chunk, which the sender had ready.
    Ready,
    /// The chunk, for which the sender had to wait.
    Awaited,
    /// Nothing yet, but the sender is alive.
    Waiting,
    /// Nothing more: the sender neither has the chunk nor expects it.
    Lacking,
}

impl Tag {
    pub(super) fn of(byte: u8) -> Option<Self> {
        [Self::Ready, Self::Awaited, Self::Waiting, Self::Lacking].into_iter().find(|&tag| tag as u8 == byte)
    }
}

impl Relay {
    /// Serves one wish.
    pub(super) fn serve(&self, stream: &mut Stream) -> io::Result<()> {
        let mut buffer = Vec::new();
        let Wish { topic, express, parts } = stream.receive(URGENCY)?;
        stream.set_express(express);
        for part in parts {
            // Whoever has got a wrong chunk asks for that one first next time.
            let is_sound = |it: &Resident| part.chunks.first().is_none_or(|&first| !it.is_rotten(first));
            let sent = match self.cache.get(&part.form.shard()) {
                Some(resident)
                    if resident.is_complete() && is_sound(&resident) || !self.disk.has_shard(&part.form) =>
                {
                    send_from_memory(stream, topic, &resident, &part)?
                }
                _ => self.send_from_disk(stream, &part, &mut buffer)?,
            };
            if !sent {
                return stream.write_all(&[Tag::Lacking as u8], URGENCY);
            }
        }
        Ok(())
    }

    fn send_from_disk(&self, stream: &mut Stream, part: &Part, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let Ok(file) = self.disk.open_shard(&part.form) else { return Ok(false) };
        let blob = part.form.shard();
        buffer.resize(CHUNK_BYTES, 0);
        for (position, &index) in part.chunks.iter().enumerate() {
            let chunk = &mut buffer[..blob.chunk_len(index)];
            if index >= blob.chunks() || file.read_chunk(index, chunk).is_err() {
                return Ok(false);
            }
            send_chunk(stream, Tag::Ready, (position == 0).then(|| file.hashes()), chunk)?;
        }
        Ok(true)
    }
}

/// Waits only for what is on its way down the broadcast chain of `topic`, in which feeds form no cycle. Another version's broadcast chain
/// may have this node take the same shard from the very node that is asking.
fn send_from_memory(stream: &mut Stream, topic: Topic, resident: &Resident, part: &Part) -> io::Result<bool> {
    for (position, &index) in part.chunks.iter().enumerate() {
        let mut tag = Tag::Ready;
        let chunk = loop {
            if let Some(chunk) = resident.extent.chunk(index) {
                break chunk;
            } else if index >= resident.blob.chunks() || !resident.is_held_for(topic) {
                return Ok(false);
            } else if tag == Tag::Awaited {
                stream.write_all(&[Tag::Waiting as u8], URGENCY)?;
            }
            tag = Tag::Awaited;
            resident.wait_for_chunk(index, KEEPALIVE);
        };
        let hashes = resident.hashes.get().expect("the chunk was verified against them");
        send_chunk(stream, tag, (position == 0).then_some(hashes), chunk)?;
    }
    Ok(true)
}

fn send_chunk(stream: &mut Stream, tag: Tag, hashes: Option<&ChunkHashes>, chunk: &[u8]) -> io::Result<()> {
    let hashes = hashes.map_or(&[][..], ChunkHashes::as_bytes);
    if stream.should_pack([chunk]) {
        stream.write_packed(&[&[tag as u8 | PACKED], hashes].concat(), [chunk], URGENCY)
    } else {
        stream.write_all_vectored([&[tag as u8][..], hashes, chunk], URGENCY)
    }
}
