//! How new blocks reach the node: inside the call if they are small, otherwise straight into its arena.
//!
//! In the arena a version is computed from the copy, not from the source. It therefore describes the
//! stored bytes even if the caller changes its buffer meanwhile. The node computes the versions of blocks that several
//! ranks have written.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use bytes::Bytes;
use tensorkeel_core::engine::{
    Destination, DraftId, JointRequest, JointWrite, MAX_INLINE_BYTES, NewBlocks, Part, Payload, PinId,
    Request, Response, Span,
};
use tensorkeel_core::{BlockInfo, Error, Key, Namespace, Result, SessionId, Version};
use tensorkeel_memory::{Filling, Placed, WRITE_BYTES};

use crate::Blocks;
use crate::connection::{Connection, Effect, answered};
use crate::deadline::Deadline;
use crate::keys::check_count;
use crate::length::Length;
use crate::pins::Unlisted;

/// Up to this much is copied or hashed by the calling task, in less time than waking a thread and being woken.
pub(crate) const MAX_CALLER_BYTES: usize = 256 << 10;
/// The least work that is worth another thread.
const BYTES_PER_THREAD: usize = 2 << 20;
const MAX_THREADS: usize = 8;
static PROCESSORS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// Blocks that have been checked, and are still only in the caller's memory.
#[derive(Clone)]
pub(crate) struct Unsent {
    namespace: Namespace,
    /// What `blocks` has of each.
    part: Part,
    blocks: Vec<(Key, Bytes)>,
    bytes: usize,
    /// The first blocks lie in these views, and must keep the versions that they have there.
    originals: Vec<Blocks>,
    copies: usize,
    /// They are not copied, and `blocks` has only those that follow.
    are_in_place: bool,
    /// That of the handle which they change, if any.
    length: Option<Arc<Length>>,
    /// So many of the first need no memory, because an earlier call has stored them.
    repeated: usize,
}

impl Unsent {
    pub(crate) fn new(namespace: Namespace, part: Part, blocks: Vec<(Key, Bytes)>) -> Result<Self> {
        check_count(blocks.len(), blocks.iter().map(|(key, _)| key.as_bytes().len()).sum())?;
        let lens = blocks.iter().map(|(_, data)| part.block_len(data.len()).map(|_| data.len()));
        Ok(Self {
            bytes: lens.sum::<Result<_>>()?,
            namespace,
            part,
            blocks: blocks
                .into_iter()
                .map(|(key, data)| Ok((part.stored_key(key)?, data)))
                .collect::<Result<_>>()?,
            originals: Vec::new(),
            copies: 0,
            are_in_place: false,
            length: None,
            repeated: 0,
        })
    }

    /// Notes that the first `copies` blocks are the first of `originals`.
    pub(crate) fn copied_from(self, originals: Vec<Blocks>, copies: usize) -> Self {
        Self { originals, copies, ..self }
    }

    /// Has the first `count` blocks of `views` precede these. They stay where they are, and so need no memory.
    pub(crate) fn after(self, views: Vec<Blocks>, count: usize) -> Self {
        Self { originals: views, copies: count, are_in_place: true, ..self }
    }

    /// Has `length` learn whether they land.
    pub(crate) fn changing(self, length: Arc<Length>) -> Self {
        Self { length: Some(length), ..self }
    }

    /// The same blocks, of whose first `count` only the versions are sent.
    pub(crate) fn repeating(&self, count: u32) -> Self {
        Self { repeated: self.blocks.len().min(count as usize), ..self.clone() }
    }

    /// The same blocks, whose first `count` need no memory if they are those of `listed`.
    pub(crate) async fn over(mut self, listed: Blocks, count: usize) -> Self {
        outcome_of(tokio::task::spawn_blocking(move || {
            let pairs = self.blocks.iter().zip(listed.iter()).take(count);
            let same = pairs
                .take_while(|((key, data), it)| key.as_bytes() == it.stored_key() && data == it.unchecked());
            if same.count() < count {
                return self;
            }
            self.bytes -= self.blocks.drain(..count).map(|(_, data)| data.len()).sum::<usize>();
            self.after(vec![listed], count)
        }))
        .await
    }

    /// The key and the whole length of each block that would be copied, unless others precede them.
    pub(crate) fn outline(&self) -> Vec<(Key, u32)> {
        let blocks = self.blocks.iter().filter(|_| !self.are_in_place);
        blocks.map(|(key, data)| (key.clone(), (data.len() * self.part.ranks()) as u32)).collect()
    }

    /// Hands the blocks over in the request that `wrap` makes. Returns their versions and the node's answer.
    ///
    /// `session` is the one that they are for, if any.
    pub(crate) async fn send(
        mut self,
        connection: Arc<Connection>,
        deadline: Deadline,
        session: Option<SessionId>,
        wrap: impl FnOnce(NewBlocks) -> JointWrite,
    ) -> Result<(Vec<Version>, Response)> {
        let (originals, copies) = (std::mem::take(&mut self.originals), self.copies);
        let (are_in_place, namespace, part, length) =
            (self.are_in_place, self.namespace.clone(), self.part, self.length.take());
        if are_in_place && originals.iter().any(|view| !Arc::ptr_eq(view.pin().0, &connection)) {
            return Err(Error::Miss("the node has restarted since blocks were found by their keys".into()));
        }
        let repeated = match self.repeated {
            0 => Vec::new(),
            _ => deadline.bound("checking blocks", outcome_of(self.hash_repeated())).await?,
        };
        let is_inline = self.blocks.is_empty() || self.bytes <= MAX_INLINE_BYTES && repeated.is_empty();
        let (mut new, draft) = if is_inline && !are_in_place {
            (self.inline(), None)
        } else {
            let draft = Draft::reserve(connection.clone(), self, session, deadline).await?;
            (deadline.bound("copying blocks", draft.fill()).await??, Some(draft))
        };
        if are_in_place {
            let views = originals.clone();
            let hashing = tokio::task::spawn_blocking(move || describe(&namespace, part, &views, copies));
            let (spans, blocks) = deadline.bound("checking blocks", outcome_of(hashing)).await??;
            new = NewBlocks {
                blocks: [blocks, new.blocks].concat(),
                payload: match &draft {
                    Some(draft) => Payload::Pinned(spans, draft.id),
                    None => Payload::Resident(spans),
                },
            };
        }
        if !repeated.is_empty() {
            let payload = Payload::Repeated(repeated.len() as u32, new.draft());
            new = NewBlocks { blocks: [repeated, new.blocks].concat(), payload };
        }
        let versions = Vec::from_iter(new.blocks.iter().map(|block| block.version));
        if let Some((view, position)) = first_changed(&originals, &versions[..copies]) {
            // Once the node has dropped it, the next resolve ends before it.
            drop(Box::pin(view.pin().0.call(view.doubt(position), Effect::Reads, deadline)).await);
            return Err(Error::Miss("a block that was found by its key does not match its checksum".into()));
        }
        let request = JointRequest::Write(wrap(new)).by(part);
        let answer = connection.send_changing(request, length, Effect::Writes, deadline)?;
        if let Some(draft) = draft {
            draft.used.store(true, Relaxed);
        }
        Ok(match answer.await? {
            Response::Appended(handle, versions) => (versions, Response::Session(handle)),
            response => (versions, response),
        })
    }

    /// Takes the repeated blocks out, and begins to compute their versions.
    fn hash_repeated(&mut self) -> tokio::task::JoinHandle<Vec<BlockInfo>> {
        let (blocks, namespace) =
            (Vec::from_iter(self.blocks.drain(..self.repeated)), self.namespace.clone());
        self.bytes -= blocks.iter().map(|(_, data)| data.len()).sum::<usize>();
        let infos = blocks.into_iter().map(move |(key, data)| {
            let version = Version::of(&namespace, key.as_bytes(), &data);
            BlockInfo { key, len: data.len() as u32, version }
        });
        tokio::task::spawn_blocking(|| infos.collect())
    }

    fn inline(self) -> NewBlocks {
        let (mut payload, namespace) = (Vec::with_capacity(self.bytes), self.namespace.digest());
        let blocks = self.blocks.into_iter().map(|(key, data)| {
            let start = payload.len();
            payload.extend_from_slice(&data);
            let version = Version::under(namespace, key.as_bytes(), &payload[start..]);
            BlockInfo { key, len: data.len() as u32, version }
        });
        NewBlocks { blocks: blocks.collect(), payload: Payload::Inline(payload.into()) }
    }
}

/// Room in the arena and the blocks that go there.
///
/// Every thread that writes holds a reference, so the room is given back only after the last write,
/// whenever the caller leaves.
struct Draft {
    connection: Arc<Connection>,
    id: DraftId,
    offsets: Vec<u64>,
    source: Unsent,
    versions: Vec<OnceLock<Version>>,
    /// A call has carried it to the node.
    used: AtomicBool,
    _unlisted: Unlisted,
}

impl Draft {
    async fn reserve(
        connection: Arc<Connection>,
        source: Unsent,
        session: Option<SessionId>,
        deadline: Deadline,
    ) -> Result<Arc<Self>> {
        let lens = source.blocks.iter().map(|(_, data)| data.len() as u32).collect();
        let _unlisted = Unlisted::new(&connection.wire.pins);
        let by_keys =
            || Destination::Keys(source.namespace.clone(), source.blocks.last().map(|(key, _)| key.clone()));
        let write = JointWrite::Reserve(session.map_or_else(by_keys, Destination::Session), lens);
        let request = JointRequest::Write(write).by(source.part);
        let response = connection.call(request, Effect::Reads, deadline).await?;
        let (id, offsets) = answered!(response, Response::Reserved { draft, offsets } => (draft, offsets))?;
        assert_eq!(offsets.len(), source.blocks.len(), "the node reserves an offset for each block");
        let versions = vec![OnceLock::new(); offsets.len()];
        Ok(Arc::new(Self { connection, id, offsets, source, versions, used: false.into(), _unlisted }))
    }

    async fn fill(self: &Arc<Self>) -> Result<NewBlocks> {
        let part = self.source.part;
        let lens = self.source.blocks.iter().map(|(_, data)| data.len() * part.ranks());
        let filling = self.connection.filler.begin_part(part, self.offsets.iter().copied().zip(lens))?;
        let writing = Writing { filling, batches: self.batches(), next: 0.into(), draft: self.clone() };
        if self.source.bytes <= MAX_CALLER_BYTES {
            writing.write_blocks()?;
        } else {
            let threads = threads_for(self.source.bytes, writing.batches.len(), part.ranks());
            let spawn = |writing: Arc<Writing>| tokio::task::spawn_blocking(move || writing.write_blocks());
            let writers: Vec<_> = std::iter::repeat_n(Arc::new(writing), threads).map(spawn).collect();
            for writer in writers {
                outcome_of(writer).await?;
            }
        }
        let blocks = self.source.blocks.iter().zip(&self.versions).map(|((key, data), version)| BlockInfo {
            key: key.clone(),
            len: data.len() as u32,
            version: *version.get().expect("every block was claimed and written"),
        });
        Ok(NewBlocks { blocks: blocks.collect(), payload: Payload::Draft(self.id) })
    }

    fn placed(&self, blocks: Range<usize>) -> impl Iterator<Item = Placed<'_>> {
        let pairs = self.offsets[blocks.clone()].iter().zip(&self.source.blocks[blocks]);
        let start = |len: usize| self.source.part.within(len * self.source.part.ranks()).start as u64;
        pairs.map(move |(&block, (key, bytes))| Placed {
            offset: block + start(bytes.len()),
            key: key.as_bytes(),
            bytes,
        })
    }

    /// The blocks that a thread takes at a time. Small ones go together, to share a system call.
    fn batches(&self) -> Vec<Range<usize>> {
        let (mut batches, mut bytes) = (Vec::<Range<usize>>::new(), 0);
        for (index, (_, data)) in self.source.blocks.iter().enumerate() {
            bytes += data.len();
            match batches.last_mut() {
                Some(batch) if bytes <= WRITE_BYTES => batch.end += 1,
                _ => {
                    batches.push(index..index + 1);
                    bytes = data.len();
                }
            }
        }
        batches
    }
}

/// A copy that is under way. Only the threads that write refer to it, so nothing stays writable after the last of them.
struct Writing {
    /// Dropped before `draft`, which may give the room back.
    filling: Filling,
    batches: Vec<Range<usize>>,
    /// The first batch that no thread has claimed.
    next: AtomicUsize,
    draft: Arc<Draft>,
}

impl Writing {
    fn write_blocks(&self) -> Result<()> {
        let Draft { source, versions, .. } = &*self.draft;
        while let Some(batch) = self.batches.get(self.next.fetch_add(1, Relaxed)) {
            let written = self.filling.fill(&source.namespace, self.draft.placed(batch.clone()))?;
            for (place, version) in versions[batch.clone()].iter().zip(written) {
                place.get_or_init(|| version);
            }
        }
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !*self.used.get_mut() {
            self.connection.wire.post(Request::Discard(self.id));
        }
    }
}

pub(crate) async fn outcome_of<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is stopping, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

type Described = (Vec<(PinId, Span)>, Vec<BlockInfo>);

/// Where the first `count` blocks of `views` lie, and the versions that their bytes have now.
///
/// Only the first rank hashes them, since the node checks that all name the same versions. Nobody does if they
/// are checked on load: they keep their versions, so whoever loads them will find any rot.
fn describe(namespace: &Namespace, part: Part, views: &[Blocks], count: usize) -> Result<Described> {
    let (mut spans, mut blocks) = (Vec::new(), Vec::new());
    for view in views {
        let left = count - blocks.len();
        spans.extend(view.spans(0..left as u32).into_iter().map(|span| (view.pin().1, span)));
        for block in view.iter().take(left) {
            let version = match part.rank() {
                0 if view.is_readable() => Version::of(namespace, block.stored_key(), block.whole()),
                _ => block.version(),
            };
            blocks.push(BlockInfo {
                key: Key::new(block.stored_key())?,
                len: block.whole().len() as u32,
                version,
            });
        }
    }
    Ok((spans, blocks))
}

/// The first block of `views` that has not the next of `versions`.
fn first_changed<'a>(views: &'a [Blocks], versions: &[Version]) -> Option<(&'a Blocks, u32)> {
    let blocks =
        views.iter().flat_map(|view| (0..).zip(view.iter()).map(move |(at, block)| (view, at, block)));
    let mut pairs = blocks.zip(versions);
    pairs.find(|((.., block), version)| block.version() != **version).map(|((view, at, _), _)| (view, at))
}

/// How many threads should share the copying or hashing of `blocks` blocks that have `bytes` in all.
///
/// So many `ranks` do as much at the same time.
pub(crate) fn threads_for(bytes: usize, blocks: usize, ranks: usize) -> usize {
    bytes.div_ceil(BYTES_PER_THREAD).min(blocks).min(PROCESSORS.div_ceil(ranks)).min(MAX_THREADS)
}

/// Runs `work` on this thread, and on as many others as can be had, up to `threads` in all.
pub(crate) fn on_threads<T: Send>(threads: usize, work: impl Fn() -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, &work).ok();
        let (helpers, own) = (Vec::from_iter((1..threads).map_while(spawn)), work());
        helpers
            .into_iter()
            .map(|helper| helper.join().expect("hashing does not panic"))
            .chain([own])
            .collect()
    })
}
