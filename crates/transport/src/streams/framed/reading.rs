//! The reader's part: it chooses the path, paces the payload, and decides when to give RDMA up.

use std::io::{self, IoSliceMut, Read};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;

use tensorkeel_verbs::{Address, QueuePair};

use super::connection::{Broken, Connection};
use super::{Frame, Framed, Inbound, NO_RDMA, Payload, declined, unexpected};
use crate::rdma::{Path, Setback};
use crate::{Stream, Urgency};

impl Framed {
    /// As [`Stream::read_vectored`].
    pub(in crate::streams) fn read(
        &mut self,
        stream: &mut Stream,
        places: &mut [IoSliceMut],
        urgency: Urgency,
    ) -> io::Result<usize> {
        loop {
            stream.check_cancelled()?;
            if !self.early.is_empty() {
                return self.early.read(&mut places[0]);
            } else if let Some(connection) = self.connection.as_mut().filter(|it| it.has_staged()) {
                return Ok(connection.unstage(&mut places[0]));
            }
            match self.inbound {
                Inbound::Nothing => self.read_frame(stream, urgency)?,
                Inbound::OnSocket { left } => {
                    let len = left.min(places[0].len());
                    let count = stream.read(&mut places[0][..len], urgency)?;
                    self.inbound = if count < left {
                        Inbound::OnSocket { left: left - count }
                    } else {
                        Inbound::Nothing
                    };
                    return Ok(count);
                }
                Inbound::ByRdma { taken, ref mut rest } => {
                    let mut rest = Payload { stretches: std::mem::take(&mut rest.stretches), ..*rest };
                    let count = self.take_batch(stream, places, &mut rest, urgency)?;
                    let is_over = count == 0 || rest.stretches.is_empty();
                    self.inbound = Inbound::ByRdma { taken: taken + count, rest };
                    if is_over {
                        self.inbound = Inbound::Nothing;
                        stream.send(&Frame::Taken(taken + count), urgency)?;
                    }
                    if self.connection.as_ref().is_some_and(|it| !it.has_staged()) {
                        return Ok(count);
                    }
                }
            }
        }
    }

    fn read_frame(&mut self, stream: &mut Stream, urgency: Urgency) -> io::Result<()> {
        match self.next_frame(stream, urgency)? {
            Frame::Unable => {}
            Frame::Bytes(left @ 1..) => self.inbound = Inbound::OnSocket { left },
            Frame::Payload(rest) if !rest.stretches.is_empty() && !rest.stretches.contains(&0) => {
                self.inbound = Inbound::ByRdma { taken: 0, rest }
            }
            Frame::Offer(ports) => {
                (self.connection, self.accepted) = (None, None);
                let answer = self.accept(stream, &ports);
                stream.send(&answer, urgency)?;
            }
            Frame::Connect(end) => {
                self.finish_connecting(stream, |pair, class| Connection::new(pair, &end, class))?;
            }
            Frame::Decline(reason) => self.finish_connecting(stream, |_, _| Err(declined(&reason)))?,
            _ => return Err(unexpected()),
        }
        Ok(())
    }

    fn accept(&mut self, stream: &Stream, ports: &[Address]) -> Frame {
        let Some(rdma) = &self.rdma else { return Frame::Decline(NO_RDMA.into()) };
        match rdma.choose(stream.peer, ports).and_then(|(ours, theirs)| Ok((QueuePair::new(&ours)?, theirs)))
        {
            Ok((pair, theirs)) => {
                let path = Path::new(&pair.port().address, &ports[theirs]);
                Frame::Accept(theirs, self.accepted.insert((pair, path)).0.end())
            }
            Err(error) => {
                rdma.fall_back(stream.peer, Setback::NoPath, &error);
                Frame::Decline(error.to_string())
            }
        }
    }

    fn finish_connecting(
        &mut self,
        stream: &Stream,
        connect: impl FnOnce(QueuePair, u8) -> io::Result<Connection>,
    ) -> io::Result<()> {
        let ((pair, path), rdma) = self.accepted.take().zip(self.rdma.as_ref()).ok_or_else(unexpected)?;
        self.connection = connect(pair, rdma.traffic_class)
            .map_err(|error| rdma.fall_back(stream.peer, Setback::Failed(path), error))
            .ok();
        Ok(())
    }

    /// Receives the first bytes of `payload`. If none come, the connection is gone.
    fn take_batch(
        &mut self,
        stream: &mut Stream,
        places: &mut [IoSliceMut],
        payload: &mut Payload,
        urgency: Urgency,
    ) -> io::Result<usize> {
        let (peer, wire) = (stream.peer, stream.wire.clone());
        let Some((rdma, connection)) = self.rdma.as_ref().zip(self.connection.take()) else { return Ok(0) };
        let (limit, mut asked) = (stream.rail.inbound.large_piece_bytes(), Ok(()));
        let outcome = if rdma.is_avoided(peer, connection.path) {
            drop(connection);
            Err(None)
        } else {
            let ask = |lens| {
                asked = stream.send(&Frame::Ask(lens), urgency);
                asked.is_ok()
            };
            connection.receive(places, (payload, limit), wire.socket.as_fd(), ask).map_err(Some)
        };
        asked?;
        match outcome {
            Ok((connection, count)) => {
                rdma.worked(peer, connection.path);
                rdma.received_bytes.fetch_add(count as u64, Relaxed);
                self.connection = Some(connection);
                stream.pass(&stream.rail.inbound, count, urgency);
                return Ok(count);
            }
            Err(Some(Broken { reason: None, .. })) => return Ok(0),
            Err(Some(Broken { path, reason: Some(reason) })) => {
                rdma.fall_back(peer, Setback::Failed(path), reason)
            }
            Err(None) => {}
        }
        rdma.fallbacks.fetch_add(1, Relaxed);
        Ok(0)
    }
}
