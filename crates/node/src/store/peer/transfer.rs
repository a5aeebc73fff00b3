//! Moves chunks from one stream into their drafts, on a blocking thread, and verifies them on the way.

use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tensorkeel_core::{BlockInfo, ChunkId, Namespace, NodeId, Version, VersionHasher};
use tensorkeel_memory::{Chunk, Draft, copy_and_hash};
use tensorkeel_transport::{Canceller, Service, Streams, Urgency};
use tracing::debug;

use super::plan::Failure;
use super::wire::{Lengths, Pull, Receipt};
use crate::store::{Allowance, Memory, Need};

/// Bytes are received into a buffer that stays in this core's cache, and go from there past the cache into the
/// arena. That is one copy more than receiving in place, and a third less traffic to memory.
#[repr(align(64))]
struct Buffer([u8; 256 << 10]);

/// A chunk's description, which matches its id, and the room for its bytes.
pub(super) struct Cargo {
    id: ChunkId,
    namespace: Namespace,
    blocks: Arc<[BlockInfo]>,
    draft: Draft,
    _allowance: Allowance,
}

/// What became of one chunk.
pub(super) enum Outcome {
    Arrived(Chunk),
    Lacking,
    Corrupt,
    Full,
}

/// The control thread's hold on a transfer.
#[derive(Default)]
pub(super) struct Remote {
    moved: AtomicBool,
    /// Set by whoever comes first: the transfer, to its stream, or a cancel, to nothing.
    stream: OnceLock<Option<Canceller>>,
}

/// Pulls `load` from `source`. Chunks that a failure cut off have no outcome.
pub(super) fn run(
    streams: &Streams,
    source: NodeId,
    load: Vec<Cargo>,
    urgency: Urgency,
    remote: &Remote,
) -> (Vec<(ChunkId, Outcome)>, Option<Failure>) {
    let mut outcomes = Vec::with_capacity(load.len());
    let pull = || {
        let mut stream = streams.connect(source, Service::Chunks)?;
        if remote.stream.set(Some(stream.canceller())).is_err() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        stream.send(&Pull { chunks: load.iter().map(|cargo| cargo.id).collect(), urgency }, Urgency::Turn)?;
        let lengths: Lengths = stream.receive(urgency)?;
        let expected = |(&len, cargo): (&u32, &Cargo)| len == 0 || len as usize == cargo.bytes();
        if lengths.len() != load.len() || !lengths.iter().zip(&load).all(expected) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the source announced wrong lengths"));
        }
        let mut buffer = Buffer([0; _]);
        let mut read = |mut gap: &mut [u8]| {
            while !gap.is_empty() {
                let count = stream.read(gap, urgency)?;
                remote.moved.store(true, Ordering::Relaxed);
                gap = &mut gap[count..];
            }
            Ok(())
        };
        for (cargo, len) in load.into_iter().zip(lengths) {
            let id = cargo.id;
            outcomes
                .push((id, if len == 0 { Outcome::Lacking } else { cargo.fill(&mut buffer, &mut read)? }));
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

impl Cargo {
    pub(super) async fn reserve(
        memory: &Rc<Memory>,
        id: ChunkId,
        namespace: Namespace,
        blocks: Arc<[BlockInfo]>,
        need: Need<'_>,
    ) -> Option<Self> {
        let lens: Vec<_> = blocks.iter().map(|block| block.len).collect();
        let _allowance = memory.allow(&namespace, lens.iter().copied().map(u64::from).sum(), &need).ok()?;
        let draft = memory.reserve(&lens, need).await.ok()?;
        Some(Self { id, namespace, blocks, draft, _allowance })
    }

    /// Takes the bytes from a reply.
    pub(super) fn fill_from(mut self, mut bytes: &[u8]) -> Outcome {
        if bytes.len() != self.bytes() {
            return Outcome::Corrupt;
        }
        let namespace = self.namespace.digest();
        let intact = self.draft.blocks_mut().zip(&*self.blocks).all(|(place, block)| {
            let (data, rest) = bytes.split_at(place.len());
            bytes = rest;
            place.copy_from_slice(data);
            Version::under(namespace, block.key.as_bytes(), place) == block.version
        });
        self.seal_if(intact)
    }

    /// Takes the bytes from `read`, which fills the part of `buffer` that it is given.
    fn fill(
        mut self,
        Buffer(buffer): &mut Buffer,
        mut read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Outcome> {
        let (mut unread, mut buffered, mut intact) = (self.bytes(), 0..0, true);
        for (mut gap, BlockInfo { key, version, .. }) in self.draft.blocks_mut().zip(&*self.blocks) {
            let mut hasher = VersionHasher::default();
            while !gap.is_empty() {
                if buffered.is_empty() {
                    buffered = 0..unread.min(buffer.len());
                    read(&mut buffer[buffered.clone()])?;
                    unread -= buffered.len();
                }
                let len = gap.len().min(buffered.len());
                let (place, rest) = gap.split_at_mut(len);
                copy_and_hash(place, &buffer[buffered.start..][..len], &mut hasher);
                (gap, buffered.start) = (rest, buffered.start + len);
            }
            intact &= hasher.finish(&self.namespace, key.as_bytes()) == *version;
        }
        Ok(self.seal_if(intact))
    }

    fn seal_if(self, intact: bool) -> Outcome {
        if !intact {
            return Outcome::Corrupt;
        }
        self.draft.seal(&self.namespace, &self.blocks).map_or(Outcome::Full, Outcome::Arrived)
    }

    fn bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.len as usize).sum()
    }
}

impl Remote {
    /// Whether bytes have arrived since this was last asked.
    pub(super) fn has_moved(&self) -> bool {
        self.moved.swap(false, Ordering::Relaxed)
    }

    /// Whether it was cancelled before it had a stream.
    pub(super) fn is_cancelled(&self) -> bool {
        matches!(self.stream.get(), Some(None))
    }

    pub(super) fn cancel(&self) {
        self.stream.get_or_init(|| None).iter().for_each(Canceller::cancel);
    }

    /// A guard that keeps a blocked transfer from holding up the node's exit.
    pub(super) fn cancel_on_drop(self: &Arc<Self>) -> impl Drop + use<> {
        struct Guard(Arc<Remote>);
        impl Drop for Guard {
            fn drop(&mut self) {
                self.0.cancel();
            }
        }
        Guard(self.clone())
    }
}
