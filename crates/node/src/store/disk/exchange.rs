//! Both ends of reading and writing fragments. Everything here blocks, and a holder may be this node itself.

use std::io;
use std::sync::Arc;

use tensorkeel_core::{NodeId, frame};
use tensorkeel_disk::Contents;
use tensorkeel_protocol::disk::FragmentId;
use tensorkeel_transport::{Service, Stream, Streams, Urgency};

use super::encoding::Bytes;
use super::holder::Holder;
use super::wire::{MAX_EXCHANGE_BYTES, MAX_ITEMS, Put, Receipt, Request};
use crate::store::remote::Remote;

/// The way to every holder.
#[derive(Clone)]
pub(super) struct Exchange {
    me: NodeId,
    holder: Arc<Holder>,
    streams: Streams,
}

impl Exchange {
    /// Starts to serve `holder` to peers.
    pub(super) fn start(me: NodeId, holder: Arc<Holder>, streams: Streams) -> Self {
        let served = holder.clone();
        streams.serve(Service::Fragments, move |_, stream| serve(&served, stream));
        Self { me, holder, streams }
    }

    /// The bytes of each fragment that `from` has.
    pub(super) fn read(
        &self,
        from: NodeId,
        fragments: Vec<FragmentId>,
        urgency: Urgency,
        remote: &Remote,
    ) -> io::Result<Vec<Option<Bytes>>> {
        if from == self.me {
            return Ok(fragments.into_iter().map(|id| self.holder.read(id, urgency).map(boxed)).collect());
        }
        self.ask(from, fragments.len(), &Request::Read(fragments, urgency), urgency, remote)
    }

    /// No more than the first `len` bytes of each, unchecked, for an engine that waits.
    pub(super) fn read_starts(
        &self,
        from: NodeId,
        fragments: Vec<FragmentId>,
        len: u32,
        remote: &Remote,
    ) -> io::Result<Vec<Option<Bytes>>> {
        if from == self.me {
            return Ok(fragments.into_iter().map(|id| self.holder.read_start(id, len).map(boxed)).collect());
        }
        self.ask(from, fragments.len(), &Request::ReadStarts(fragments, len), Urgency::Turn, remote)
    }

    fn ask(
        &self,
        from: NodeId,
        count: usize,
        request: &Request,
        urgency: Urgency,
        remote: &Remote,
    ) -> io::Result<Vec<Option<Bytes>>> {
        let mut stream = remote.attach(self.streams.connect(from, Service::Fragments)?)?;
        stream.send(request, Urgency::Turn)?;
        let receive = |_| {
            let len = stream.receive::<u32>(urgency)?;
            let bytes = take(&mut stream, len.into(), urgency)?;
            Ok((len > 0).then(|| boxed(bytes)))
        };
        let all = (0..count).map(receive).collect::<io::Result<_>>()?;
        self.streams.release(stream);
        Ok(all)
    }

    /// Has `to` keep fragments, each given in parts.
    pub(super) fn write(
        &self,
        to: NodeId,
        puts: &[Put],
        parts: &[Vec<&[u8]>],
        urgency: Urgency,
        remote: &Remote,
    ) -> io::Result<Receipt> {
        if to == self.me {
            return Ok(self.holder.write(puts, parts, urgency));
        }
        let mut stream = remote.attach(self.streams.connect(to, Service::Fragments)?)?;
        stream.send(&Request::Write(puts.into(), urgency), urgency)?;
        stream.write_all_vectored(parts.iter().flatten().copied(), urgency)?;
        let receipt = stream.receive(urgency)?;
        self.streams.release(stream);
        Ok(receipt)
    }
}

/// Answers one request.
fn serve(holder: &Holder, stream: &mut Stream) -> io::Result<()> {
    match stream.receive(Urgency::Turn)? {
        Request::Read(fragments, urgency) if fragments.len() <= MAX_ITEMS => {
            fragments.into_iter().try_for_each(|id| give(stream, holder.read(id, urgency), urgency))
        }
        Request::ReadStarts(fragments, len) if fragments.len() <= MAX_ITEMS => {
            fragments.into_iter().try_for_each(|id| give(stream, holder.read_start(id, len), Urgency::Turn))
        }
        Request::Write(puts, urgency) if puts.len() <= MAX_ITEMS => {
            let bytes = take(stream, puts.iter().map(|it| u64::from(it.stored.bytes)).sum(), urgency)?;
            let mut rest = &bytes[..];
            let part = |put: &Put| Vec::from_iter(rest.split_off(..put.stored.bytes as usize));
            let parts: Vec<_> = puts.iter().map(part).collect();
            stream.send(&holder.write(&puts, &parts, urgency), urgency)
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

fn give(stream: &mut Stream, contents: Option<Contents>, urgency: Urgency) -> io::Result<()> {
    let (bytes, mut len) = (contents.as_deref().unwrap_or_default(), Vec::new());
    frame::encode(&(bytes.len() as u32), &mut len);
    stream.write_all_vectored([&len[..], bytes], urgency)
}

fn boxed(bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
    Box::new(bytes)
}

fn take(stream: &mut Stream, len: u64, urgency: Urgency) -> io::Result<Vec<u8>> {
    if len > MAX_EXCHANGE_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "too many bytes of fragments were announced"));
    }
    let mut bytes = vec![0; len as usize];
    stream.read_exact(&mut bytes, urgency).map(|()| bytes)
}
