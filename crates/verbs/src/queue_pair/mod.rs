//! One end of a reliable connection, with one operation at a time. That is a batch of messages, and wakes each end once.
//!
//! An operation takes the queue pair by value and gives it back only if it has completed. On every other way out,
//! a panic included, the queue pair is destroyed before the borrow of the bytes ends. The kernel returns from that
//! only once the card has let go of all that was posted.

#[cfg(test)]
mod tests;

use std::ffi::CStr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};
use std::{io, mem, ptr};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::sys::{self, *};
use crate::{Address, Buffer, Port};

/// The card repeats a packet after 4.096 µs times two to this power, which is 67 ms, and then six times more.
const ACK_TIMEOUT: u8 = 14;
const RETRIES: u8 = 7;
const HOP_LIMIT: u8 = 64;
/// Sequence numbers have 24 bits.
const SEQUENCES: u32 = 1 << 24;
const PROBE_BYTES: usize = 64 << 10;

/// The most in one batch.
pub const MAX_MESSAGES: usize = 128;

/// A queue pair with a completion queue of its own.
pub struct QueuePair {
    // Dropped in this order.
    pair: Owned<ibv_qp>,
    completions: Owned<ibv_cq>,
    channel: Owned<ibv_comp_channel>,
    port: Port,
    first_sequence: u32,
}

/// What the other end needs in order to connect.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct End {
    /// Its port's.
    pub address: Address,
    number: u32,
    /// It is random, so that a late packet for an earlier queue pair of this number does not fit.
    first_sequence: u32,
}

/// When an operation is given up.
#[derive(Clone, Copy)]
pub struct Wait<'a> {
    /// With `TimedOut`, after this long.
    pub timeout: Duration,
    /// With `ConnectionAborted`, once either end has shut this socket down.
    pub socket: Option<BorrowedFd<'a>>,
}

impl QueuePair {
    /// One that is not connected yet.
    pub fn new(port: &Port) -> io::Result<Self> {
        let (verbs, context) = (port.device.verbs, port.device.context.as_ptr());
        // SAFETY: each object is dropped before those that it was made from, here as in `Self`. Zero is valid for
        // every attribute.
        let this = unsafe {
            let channel = (verbs.ibv_create_comp_channel)(context);
            let channel = Owned::new("make a completion channel", channel, verbs.ibv_destroy_comp_channel)?;
            // Each vector interrupts one processor.
            let vector = rand::random_range(0..(*context).num_comp_vectors.max(1));
            let completions =
                (verbs.ibv_create_cq)(context, MAX_MESSAGES as _, ptr::null_mut(), channel.as_ptr(), vector);
            let completions = Owned::new("make a completion queue", completions, verbs.ibv_destroy_cq)?;
            let mut attributes = ibv_qp_init_attr {
                send_cq: completions.as_ptr(),
                recv_cq: completions.as_ptr(),
                cap: ibv_qp_cap {
                    max_send_wr: MAX_MESSAGES as u32,
                    max_recv_wr: MAX_MESSAGES as u32,
                    max_send_sge: 1,
                    max_recv_sge: 1,
                    ..mem::zeroed()
                },
                qp_type: IBV_QPT_RC,
                sq_sig_all: 0,
                ..mem::zeroed()
            };
            let pair = (verbs.ibv_create_qp)(port.device.domain.as_ptr(), &mut attributes);
            let pair = Owned::new("make a queue pair", pair, verbs.ibv_destroy_qp)?;
            let first_sequence = rand::random_range(0..SEQUENCES);
            Self { pair, completions, channel, port: port.clone(), first_sequence }
        };
        this.enter(IBV_QPS_INIT, IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS, |it| {
            // The peer may neither read nor write anything of its own accord.
            (it.port_num, it.qp_access_flags) = (port.number, 0);
        })?;
        Ok(this)
    }

    /// The port that it was made on.
    pub fn port(&self) -> &Port {
        &self.port
    }

    /// What to tell the other end.
    pub fn end(&self) -> End {
        // SAFETY: the queue pair is alive.
        let number = unsafe { (*self.pair.as_ptr()).qp_num };
        End { address: self.port.address, number, first_sequence: self.first_sequence }
    }

    /// Gets ready to talk to `other`, which must do the same before anything is sent.
    ///
    /// Its packets have this `traffic_class`, if they have a global route header, as those of RoCE do.
    pub fn connect(self, other: &End, traffic_class: u8) -> io::Result<Self> {
        let (port, address) = (&self.port, &other.address);
        let path = IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN;
        self.enter(IBV_QPS_RTR, path | IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER, |it| {
            (it.dest_qp_num, it.rq_psn) = (other.number, other.first_sequence);
            (it.path_mtu, it.min_rnr_timer) = (port.address.mtu.min(address.mtu).into(), 1);
            (it.ah_attr.port_num, it.ah_attr.dlid) = (port.number, address.lid);
            it.ah_attr.is_global = u8::from(port.address.needs_route_to(address));
            let route = &mut it.ah_attr.grh;
            (route.dgid.0, route.sgid_index, route.hop_limit) =
                (address.gid.octets(), port.gid_index, HOP_LIMIT);
            route.traffic_class = traffic_class;
        })?;
        let retries = IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY;
        self.enter(IBV_QPS_RTS, retries | IBV_QP_SQ_PSN | IBV_QP_MAX_QP_RD_ATOMIC, |it| {
            // A message for which no receive is posted is an error.
            (it.timeout, it.retry_cnt, it.rnr_retry) = (ACK_TIMEOUT, RETRIES, 0);
            it.sq_psn = self.first_sequence;
            // This end may have one read under way, which only a test of the other end's refusal makes use of.
            it.max_rd_atomic = 1;
        })?;
        Ok(self)
    }

    /// Sends registered `messages`, for each of which the other end must have posted a receive.
    pub fn send(self, messages: &[&[u8]], wait: Wait) -> io::Result<Self> {
        self.post_and_wait(messages, wait, |request| request.opcode = IBV_WR_SEND)
    }

    /// Posts a receive into each of the registered `places`, calls `posted`, and waits until messages have filled them.
    pub fn receive(
        self,
        places: &mut [&mut [u8]],
        wait: Wait,
        posted: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut parts = self.describe(places.iter_mut().map(|it| ptr::from_mut(*it).cast_const()))?;
        // SAFETY: the places stay borrowed until the receives have completed or `self` has been dropped.
        sys::check("post a receive", unsafe {
            let request = |sg_list: &mut ibv_sge| ibv_recv_wr { sg_list, num_sge: 1, ..mem::zeroed() };
            let mut requests = Vec::from_iter(parts.iter_mut().map(request));
            let first = chain(&mut requests, |request, next| request.next = next);
            (self.operations().post_recv)(self.pair.as_ptr(), first, &mut ptr::null_mut())
        })?;
        posted()?;
        let lens = self.complete(parts.len(), true, wait)?;
        if lens.into_iter().eq(parts.iter().map(|part| part.length)) {
            Ok(self)
        } else {
            Err(io::Error::other("a message was too short"))
        }
    }

    fn post_and_wait(
        self,
        messages: &[&[u8]],
        wait: Wait,
        fill: impl Fn(&mut ibv_send_wr),
    ) -> io::Result<Self> {
        let mut parts = self.describe(messages.iter().map(|it| ptr::from_ref(*it)))?;
        // SAFETY: the bytes stay borrowed until the last request has completed, which it does after all others, or `self`
        // has been dropped.
        sys::check("post a send", unsafe {
            let request = |sg_list: &mut ibv_sge| ibv_send_wr { sg_list, num_sge: 1, ..mem::zeroed() };
            let mut requests = Vec::from_iter(parts.iter_mut().map(request));
            let first = chain(&mut requests, |request, next| {
                fill(request);
                request.next = next;
                request.send_flags = if next.is_null() { IBV_SEND_SIGNALED | IBV_SEND_SOLICITED } else { 0 };
            });
            (self.operations().post_send)(self.pair.as_ptr(), first, &mut ptr::null_mut())
        })?;
        self.complete(1, false, wait).map(|_| self)
    }

    fn describe(&self, batch: impl ExactSizeIterator<Item = *const [u8]>) -> io::Result<Vec<ibv_sge>> {
        if !(1..=MAX_MESSAGES).contains(&batch.len()) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        batch.map(|bytes| self.port.device.describe(bytes)).collect()
    }

    /// The lengths in the next `count` completions. A receiver is woken only by a batch's last message, or by an error.
    fn complete(&self, count: usize, is_receiver: bool, wait: Wait) -> io::Result<Vec<u32>> {
        let mut lens = Vec::with_capacity(count);
        let (verbs, queue, channel) =
            (self.port.device.verbs, self.completions.as_ptr(), self.channel.as_ptr());
        let (deadline, mut reason_to_stop) = (Instant::now() + wait.timeout, None);
        loop {
            // SAFETY: the queue is alive. Asking for an event before looking leaves no gap in which one is lost.
            sys::check("ask for an event", unsafe {
                (self.operations().req_notify_cq)(queue, is_receiver.into())
            })?;
            // The last look comes after the time is up, so that a process which was paused does not blame the network.
            while lens.len() < count
                && let Some(completion) = self.take_completion()?
            {
                lens.push(completion.byte_len);
            }
            if lens.len() == count {
                return Ok(lens);
            } else if let Some(reason) = reason_to_stop {
                return Err(reason);
            }
            // SAFETY: the channel is alive, and so is its descriptor.
            let events = unsafe { BorrowedFd::borrow_raw((*channel).fd) };
            let mut watched = vec![PollFd::new(&events, PollFlags::IN)];
            watched.extend(wait.socket.as_ref().map(|socket| PollFd::new(socket, PollFlags::RDHUP)));
            let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now()));
            match poll(&mut watched, Some(&left.map_err(io::Error::other)?)) {
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
                Ok(0) => {
                    let text = format!("the card did not finish within {:?}", wait.timeout);
                    reason_to_stop = Some(io::Error::new(io::ErrorKind::TimedOut, text));
                }
                Ok(_) if watched[0].revents().is_empty() => {
                    reason_to_stop = Some(io::ErrorKind::ConnectionAborted.into());
                }
                // SAFETY: the channel serves only this queue, and has an event or an error, so this does not block.
                Ok(_) => unsafe {
                    let status =
                        (verbs.ibv_get_cq_event)(channel, &mut ptr::null_mut(), &mut ptr::null_mut());
                    sys::check("read an event", status)?;
                    (verbs.ibv_ack_cq_events)(queue, 1);
                },
            }
        }
    }

    fn take_completion(&self) -> io::Result<Option<ibv_wc>> {
        // SAFETY: the queue is alive, a completion holds only integers, and a status's name is a static string.
        unsafe {
            let mut completion: ibv_wc = mem::zeroed();
            match (self.operations().poll_cq)(self.completions.as_ptr(), 1, &mut completion) {
                0 => Ok(None),
                1 if completion.status == IBV_WC_SUCCESS => Ok(Some(completion)),
                1 => {
                    let status =
                        CStr::from_ptr((self.port.device.verbs.ibv_wc_status_str)(completion.status));
                    Err(io::Error::other(format!("the card reports: {}", status.to_string_lossy())))
                }
                _ => Err(io::Error::other("cannot poll a completion queue")),
            }
        }
    }

    fn enter(&self, state: u32, mask: u32, fill: impl FnOnce(&mut ibv_qp_attr)) -> io::Result<()> {
        // SAFETY: zero is valid for every attribute, and the queue pair is alive.
        sys::check(&format!("connect a queue pair on {}", self.port), unsafe {
            let mut attributes = ibv_qp_attr { qp_state: state, ..mem::zeroed() };
            fill(&mut attributes);
            (self.port.device.verbs.ibv_modify_qp)(self.pair.as_ptr(), &mut attributes, mask | IBV_QP_STATE)
        })
    }

    fn operations(&self) -> &ibv_context_ops {
        // SAFETY: the port keeps the context open, and its table never changes.
        unsafe { &(*self.port.device.context.as_ptr()).ops }
    }
}

impl Port {
    /// Sends some bytes from this port to itself and back, checks them, and returns how long that took.
    pub fn round_trip(&self, timeout: Duration) -> io::Result<Duration> {
        let (mut there, mut back) =
            (Buffer::new(&self.device, PROBE_BYTES)?, Buffer::new(&self.device, PROBE_BYTES)?);
        let mut sent = Buffer::new(&self.device, PROBE_BYTES)?;
        rand::fill(&mut sent[..]);
        let (a, b) = self.pair_with_itself()?;
        let start = Instant::now();
        let (a, b) = pass(a, &sent, b, &mut there, timeout)?;
        pass(b, &there, a, &mut back, timeout)?;
        if back[..] == sent[..] {
            Ok(start.elapsed())
        } else {
            Err(io::Error::other("other bytes came back"))
        }
    }

    fn pair_with_itself(&self) -> io::Result<(QueuePair, QueuePair)> {
        let (a, b) = (QueuePair::new(self)?, QueuePair::new(self)?);
        let ends = (a.end(), b.end());
        Ok((a.connect(&ends.1, 0)?, b.connect(&ends.0, 0)?))
    }
}

/// Has `link` point each of `requests` to the next, and the last to none. Returns the first.
fn chain<R>(requests: &mut [R], link: impl Fn(&mut R, *mut R)) -> *mut R {
    requests.iter_mut().rfold(ptr::null_mut(), |next, request| {
        link(request, next);
        request
    })
}

/// One message between two queue pairs of this process.
fn pass(
    from: QueuePair,
    bytes: &[u8],
    to: QueuePair,
    buffer: &mut [u8],
    timeout: Duration,
) -> io::Result<(QueuePair, QueuePair)> {
    let (wait, mut sender) = (Wait { timeout, socket: None }, None);
    let to = to.receive(&mut [buffer], wait, || from.send(&[bytes], wait).map(|from| sender = Some(from)))?;
    Ok((sender.expect("the send has completed"), to))
}
