//! Both ends of reading and writing fragments. A holder may be this node itself.
//!
//! Each call runs on a blocking thread. Dropping its future ends its stream, though not a drive's work.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tensorkeel_core::{NodeId, frame};
use tensorkeel_disk::{Contents, Pool};
use tensorkeel_protocol::disk::FragmentId;
use tensorkeel_transport::{Began, Service, Stream, Streams, Urgency};

use super::encoding::{Bytes, slice};
use super::holder::Holder;
use super::wire::{MAX_EXCHANGE_BYTES, MAX_ITEMS, Put, Reason, Receipt, Request};
use crate::store::blocking::spawn_blocking;
use crate::store::transfer_handle::TransferHandle;

/// Clearing a smaller buffer takes less time than finding one.
const MIN_POOLED_BYTES: u64 = 64 << 10;
/// So many fragments of up to this size share a write. Copying them apart costs less than their system calls would.
const MAX_BUNDLED: usize = 32;
const MAX_BUNDLED_BYTES: usize = 16 << 10;
/// The reader must see that a slow drive is getting on.
const MAX_SILENCE: Duration = Duration::from_millis(10);

/// It is told of a part of a fragment this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// How far a read has come.
#[derive(Default)]
pub(super) struct Arrived {
    pub(super) fragments: AtomicUsize,
    /// What the holder has read from its drives, which it sends only as whole fragments.
    pub(super) bytes: AtomicUsize,
}

/// The way to every holder.
#[derive(Clone)]
pub(super) struct Exchange {
    me: NodeId,
    holder: Arc<Holder>,
    streams: Streams,
    /// Those into which fragments are received.
    pub(super) buffers: Pool,
}

/// Fragments to write to one holder.
pub(super) trait Payload: Send + Sync + 'static {
    /// Each with its bytes, in parts.
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>);

    fn reason(&self) -> Reason;
}

/// The bytes of each fragment that was asked for, if its holder has it.
type Fragments = Vec<Option<Bytes>>;

impl Exchange {
    /// Starts to serve `holder` to peers.
    pub(super) fn start(me: NodeId, holder: Arc<Holder>, streams: Streams) -> Self {
        let buffers = Pool::default();
        let served = (holder.clone(), buffers.clone());
        streams.serve(Service::Fragments, move |_, stream| serve(&served.0, &served.1, stream));
        Self { me, holder, streams, buffers }
    }

    /// Whole fragments, which the holder has checked.
    pub(super) fn read(
        &self,
        from: NodeId,
        fragments: Vec<FragmentId>,
        urgency: Urgency,
    ) -> impl Future<Output = io::Result<Fragments>> + use<> {
        self.read_in_line(from, fragments, urgency, None, Arc::default())
    }

    /// The same, for a long fetch that `began`. It counts what has `arrived`.
    pub(super) fn read_in_line(
        &self,
        from: NodeId,
        fragments: Vec<FragmentId>,
        urgency: Urgency,
        began: Option<Began>,
        arrived: Arc<Arrived>,
    ) -> impl Future<Output = io::Result<Fragments>> + use<> {
        self.spawn(move |this, handle| {
            if from == this.me {
                let mut all = Vec::new();
                let keep = |contents: Option<Contents>| {
                    all.push(contents.map(boxed));
                    arrived.fragments.fetch_add(1, Relaxed);
                    Ok(())
                };
                let note = |bytes| _ = arrived.bytes.fetch_add(bytes, Relaxed);
                return this.holder.read_each(&fragments, urgency, &note, keep).map(|()| all);
            }
            this.ask(
                from,
                fragments.len(),
                &Request::Read(fragments, urgency, began),
                urgency,
                handle,
                &arrived,
            )
        })
    }

    /// No more than the first `len` bytes of each, unchecked, for an engine that waits.
    pub(super) async fn read_starts(
        &self,
        from: NodeId,
        fragments: Vec<FragmentId>,
        len: u32,
    ) -> io::Result<Fragments> {
        let read = move |this: &Self, handle: &TransferHandle| {
            if from == this.me {
                return Ok(fragments
                    .into_iter()
                    .map(|id| this.holder.read_start(id, len).map(boxed))
                    .collect());
            }
            this.ask(
                from,
                fragments.len(),
                &Request::ReadStarts(fragments, len),
                Urgency::Turn,
                handle,
                &Arrived::default(),
            )
        };
        self.spawn(read).await
    }

    /// Whether `holder` can read each of `fragments`. It forgets those that are rotten.
    pub(super) async fn check(&self, holder: NodeId, fragments: Vec<FragmentId>) -> io::Result<Vec<bool>> {
        let check = move |this: &Self, handle: &TransferHandle| {
            if holder == this.me {
                return Ok(this.holder.check(&fragments));
            }
            let mut stream = handle.attach(this.streams.connect(holder, Service::Fragments)?)?;
            stream.send(&Request::Check(fragments), Urgency::Turn)?;
            let are_intact = stream.receive(Urgency::Turn)?;
            this.streams.release(stream);
            Ok(are_intact)
        };
        self.spawn(check).await
    }

    /// Has `to` keep fragments.
    pub(super) async fn write(
        &self,
        to: NodeId,
        payload: Arc<dyn Payload>,
        urgency: Urgency,
    ) -> io::Result<Receipt> {
        let write = move |this: &Self, handle: &TransferHandle| {
            let (puts, parts) = payload.fragments();
            if to == this.me {
                return Ok(this.holder.write(&puts, &parts, urgency, payload.reason()));
            }
            let connect =
                if urgency == Urgency::Turn { Streams::connect } else { Streams::connect_for_routine };
            let mut stream = handle.attach(connect(&this.streams, to, Service::Fragments)?)?;
            stream.send(&Request::Write(puts, urgency, payload.reason()), urgency)?;
            stream.write_all_vectored(parts.iter().flatten().copied(), urgency)?;
            let receipt = stream.receive(urgency)?;
            this.streams.release(stream);
            Ok(receipt)
        };
        self.spawn(write).await
    }

    fn spawn<T, F>(&self, transfer: F) -> impl Future<Output = io::Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &TransferHandle) -> io::Result<T> + Send + 'static,
    {
        let (this, handle) = (self.clone(), Arc::new(TransferHandle::default()));
        let guard = handle.cancel_on_drop();
        let thread = spawn_blocking(move || transfer(&this, &handle));
        async move {
            let _guard = guard;
            thread.await?
        }
    }

    /// It blocks.
    fn ask(
        &self,
        from: NodeId,
        count: usize,
        request: &Request,
        urgency: Urgency,
        handle: &TransferHandle,
        arrived: &Arrived,
    ) -> io::Result<Fragments> {
        let mut stream = handle.attach(self.streams.connect(from, Service::Fragments)?)?;
        stream.send(request, Urgency::Turn)?;
        if let Request::Read(.., began) = request {
            stream.set_began(*began);
        }
        let mut all = Vec::new();
        while all.len() < count {
            let lens: Vec<u32> = stream.receive(urgency)?;
            if lens.is_empty() {
                arrived.bytes.store(stream.receive::<u64>(urgency)? as usize, Relaxed);
                continue;
            }
            if lens.len() > count - all.len() {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let len = lens.iter().copied().map(u64::from).sum();
            let bundle = receive_bytes(&mut stream, &self.buffers, len, urgency)?;
            arrived.fragments.fetch_add(lens.len(), Relaxed);
            if let [len] = lens[..] {
                all.push((len > 0).then_some(bundle));
            } else {
                let mut rest = slice(&bundle);
                let parts =
                    lens.iter().map(|len| rest.split_off(..*len as usize).filter(|it| !it.is_empty()));
                all.extend(parts.map(|part| part.map(|it| boxed(it.to_vec()))));
            }
        }
        self.streams.release(stream);
        Ok(all)
    }
}

/// Answers one request.
fn serve(holder: &Holder, buffers: &Pool, stream: &mut Stream) -> io::Result<()> {
    match stream.receive(Urgency::Turn)? {
        Request::Read(fragments, urgency, began) if fragments.len() <= MAX_ITEMS => {
            stream.set_began(began);
            let bundle = RefCell::new(Bundle::new(stream, urgency));
            let note = |bytes| bundle.borrow_mut().note_read(bytes);
            holder.read_each(&fragments, urgency, &note, |contents| bundle.borrow_mut().push(contents))?;
            bundle.into_inner().send()
        }
        Request::ReadStarts(fragments, len) if fragments.len() <= MAX_ITEMS => {
            let mut bundle = Bundle::new(stream, Urgency::Turn);
            fragments.into_iter().try_for_each(|id| bundle.push(holder.read_start(id, len)))?;
            bundle.send()
        }
        Request::Write(puts, urgency, reason) if puts.len() <= MAX_ITEMS => {
            let bytes = receive_bytes(stream, buffers, bytes_in(&puts), urgency)?;
            stream.send(&holder.write(&puts, &split(&puts, slice(&bytes)), urgency, reason), urgency)
        }
        Request::Check(fragments) if fragments.len() <= MAX_ITEMS => {
            stream.send(&holder.check(&fragments), Urgency::Turn)
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

pub(super) fn bytes_in(puts: &[Put]) -> u64 {
    puts.iter().map(|it| u64::from(it.stored.bytes)).sum()
}

/// The part of `bytes` for each of `puts`.
pub(super) fn split<'a>(puts: &[Put], mut bytes: &'a [u8]) -> Vec<Vec<&'a [u8]>> {
    puts.iter().map(|put| Vec::from_iter(bytes.split_off(..put.stored.bytes as usize))).collect()
}

/// Fragments that leave in one write: their lengths, and then their bytes. A large one leaves alone.
struct Bundle<'a> {
    stream: &'a mut Stream,
    urgency: Urgency,
    fragments: Vec<Option<Contents>>,
    last_sent: Instant,
    read_bytes: u64,
    /// That of a report of progress.
    outcome: io::Result<()>,
}

impl<'a> Bundle<'a> {
    fn new(stream: &'a mut Stream, urgency: Urgency) -> Self {
        Self {
            stream,
            urgency,
            fragments: Vec::new(),
            last_sent: Instant::now(),
            read_bytes: 0,
            outcome: Ok(()),
        }
    }

    fn note_read(&mut self, bytes: usize) {
        self.read_bytes += bytes as u64;
        if self.outcome.is_ok() && self.last_sent.elapsed() >= PROGRESS_INTERVAL {
            self.last_sent = Instant::now();
            let sent = self.stream.send(&Vec::<u32>::new(), self.urgency);
            self.outcome = sent.and_then(|()| self.stream.send(&self.read_bytes, self.urgency));
        }
    }

    fn push(&mut self, contents: Option<Contents>) -> io::Result<()> {
        std::mem::replace(&mut self.outcome, Ok(()))?;
        let is_large = contents.as_ref().is_some_and(|it| it.len() > MAX_BUNDLED_BYTES);
        if is_large {
            self.send()?;
        }
        self.fragments.push(contents);
        let is_due = self.fragments.len() == MAX_BUNDLED || self.last_sent.elapsed() >= MAX_SILENCE;
        if is_large || is_due { self.send() } else { Ok(()) }
    }

    fn send(&mut self) -> io::Result<()> {
        let (fragments, mut lens) = (std::mem::take(&mut self.fragments), Vec::new());
        if fragments.is_empty() {
            return Ok(());
        }
        self.last_sent = Instant::now();
        let parts = fragments.iter().map(|it| it.as_deref().unwrap_or_default());
        frame::encode(&Vec::from_iter(parts.clone().map(|it| it.len() as u32)), &mut lens);
        self.stream.write_all_vectored([&lens[..]].into_iter().chain(parts), self.urgency)
    }
}

fn boxed(bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
    Box::new(bytes)
}

fn receive_bytes(stream: &mut Stream, buffers: &Pool, len: u64, urgency: Urgency) -> io::Result<Bytes> {
    match len {
        ..MIN_POOLED_BYTES => {
            let mut bytes = vec![0; len as usize];
            stream.read_exact(&mut bytes, urgency).map(|()| boxed(bytes))
        }
        MIN_POOLED_BYTES..=MAX_EXCHANGE_BYTES => {
            let mut bytes = buffers.take(len);
            stream.read_exact(&mut bytes, urgency).map(|()| boxed(bytes))
        }
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "too many bytes of fragments were announced")),
    }
}
