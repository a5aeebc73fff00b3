//! A fetch from a peer's memory need not carry the fragment that is on the receiver's own drives.
//!
//! The receiver reads that first. The source then cuts the chunk as its writer did, and sends one data fragment less.
//! Drives that are busy or hung cost a fetch little: only a few reads are under way, and other transfers go without.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_core::ChunkId;
use tensorkeel_memory::Chunk;
use tensorkeel_packing::Codes;
use tensorkeel_protocol::disk::{Fragment, FragmentId, Layout};
use tensorkeel_transport::Urgency;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::encoding::{Bytes, Decoder, Encoded, slice};
use super::holder::Holder;
use crate::store::blocking::spawn_blocking;

/// Fewer than a fetch has lanes, so that some are always on the wire.
const MAX_READS: usize = 2;

/// The way to this node's own fragments.
pub(in crate::store) struct OwnFragments {
    holder: Arc<Holder>,
    codes: Codes,
    reads: Arc<Semaphore>,
}

/// One that has been read.
pub(in crate::store) struct OwnFragment {
    pub(in crate::store) held: Held,
    bytes: Bytes,
}

/// What a receiver tells its source about that.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(in crate::store) struct Held {
    fragment: Fragment,
    bytes: u32,
    packs_fp8: bool,
}

/// What the source sends: the first data fragments but the receiver's, so many that with it they are enough.
pub(in crate::store) struct Complement(Encoded, Held);

impl OwnFragments {
    pub(super) fn new(holder: Arc<Holder>, codes: Codes) -> Self {
        Self { holder, codes, reads: Arc::new(Semaphore::new(MAX_READS)) }
    }

    /// A fragment of each chunk that has one here. `None` if none has, or the drives do not give them `within` that time.
    pub(in crate::store) async fn read(
        &self,
        chunks: Vec<ChunkId>,
        within: Duration,
    ) -> Option<Vec<Option<OwnFragment>>> {
        let permit = self.reads.clone().try_acquire_owned().ok()?;
        let here = self.holder.look(|inventory| inventory.holdings(&chunks)).fragments;
        here.first()?;
        let (holder, packs_fp8) = (self.holder.clone(), self.codes == Codes::All);
        let read = move |(index, chunk)| {
            let &(_, fragment) = here.iter().find(|(at, _)| *at as usize == index)?;
            let bytes = holder.read(FragmentId { chunk, fragment }, Urgency::Turn)?;
            Some(OwnFragment {
                held: Held { fragment, bytes: bytes.len() as u32, packs_fp8 },
                bytes: Box::new(bytes),
            })
        };
        let reading = spawn_blocking(move || {
            let _permit = permit;
            chunks.into_iter().enumerate().map(read).collect()
        });
        timeout(within, reading).await.ok()?.ok()
    }
}

impl OwnFragment {
    /// The size of its [`Complement`].
    pub(in crate::store) fn lacking_bytes(&self) -> usize {
        self.held.lacking().count() * slice(&self.bytes).len()
    }

    /// The chunk's blocks, unverified. `None` if `complement` does not fit.
    pub(in crate::store) fn join(self, mut complement: bytes::Bytes) -> Option<impl Read> {
        let next = |fragment| (fragment, Box::new(complement.split_to(self.held.bytes as usize)) as Bytes);
        let fragments = self.held.lacking().map(next).chain([(self.held.fragment, self.bytes)]);
        Decoder::new(fragments.collect()).map(|(_, decoder)| decoder)
    }
}

impl Held {
    fn lacking(self) -> impl Iterator<Item = Fragment> {
        self.fragment.family().filter(move |it| *it != self.fragment).take(self.fragment.needed() - 1)
    }
}

impl Complement {
    /// It reads all of the chunk. `None` if that has no such fragment.
    pub(in crate::store) fn new(chunk: &Chunk, held: Held) -> Option<Self> {
        let layout = Layout::new(held.fragment.needed() as u8, 0)?;
        let encoded =
            Encoded::new(chunk.clone(), layout, if held.packs_fp8 { Codes::All } else { Codes::Bf16 });
        (encoded.fragment_bytes() == held.bytes as usize).then_some(Self(encoded, held))
    }

    pub(in crate::store) fn parts(&self) -> impl Iterator<Item = &[u8]> {
        self.1.lacking().flat_map(|fragment| self.0.parts(fragment))
    }
}
