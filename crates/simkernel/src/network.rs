//! Hosts, the links between them, and as much of TCP as a program can notice: order, delay, retransmission with
//! backoff, windows, resets, keepalive probes and timeouts. There is no congestion control.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use libc::{ECONNREFUSED, EHOSTUNREACH, EPIPE, EPOLLHUP, EPOLLIN, EPOLLOUT, ETIMEDOUT};
use rand::Rng;
use twox_hash::XxHash3_64;

use crate::descriptors::{Id, Kind};
use crate::kernel::{Event, Kernel, MICROSECOND, MILLISECOND, SECOND, Time};
use crate::sockets::{BUFFER_BYTES, Name, SEGMENT_BYTES, Socket, State};
use crate::syscalls::{Outcome, Stop};

const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();
/// Ten gigabits a second.
const BYTES_PER_MICROSECOND: u64 = 1250;
const MIN_RETRANSMISSION_TIMEOUT: Time = 20 * MILLISECOND;
// Linux's defaults.
const MAX_RETRANSMISSION_TIMEOUT: Time = 120 * SECOND;
const MAX_RETRANSMITS: u8 = 20;
const MAX_SYN_RETRANSMITS: u8 = 6;
const MAX_PROBES: u8 = 9;
const PROBE_AFTER: Time = 7200 * SECOND;
const PROBE_INTERVAL: Time = 75 * SECOND;

/// What is wrong with the way from one host to another. The way back has its own.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum LinkFault {
    /// Every packet is lost.
    Cut,
    /// Full packets are lost, as on a path whose MTU is smaller than its ends believe.
    LosesLargePackets,
    /// Each packet is lost with this probability.
    Lossy(f64),
    /// Each packet takes this much longer.
    Slow(Duration),
}

/// Sees every write to a TCP socket. It runs inside the kernel, so it may compute and allocate, and use no `static`.
pub trait Tap {
    /// `socket` is a number for the writer's end, and `peer` that for the other. Neither is used again.
    fn sent(&mut self, socket: usize, peer: usize, to: SocketAddrV4, bytes: &[u8]);
}

/// One write on its way. An empty one ends the stream.
pub(crate) struct Segment {
    due: Time,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) is_on: bool,
    sending_until: Time,
    /// What each packet to or from it takes of its one queue, and when that is empty.
    pub(crate) packet_time: Time,
    queued_until: Time,
    pub(crate) clock_offset_s: i64,
}

#[derive(Default)]
pub(crate) struct Network {
    pub(crate) hosts: Vec<Machine>,
    pub(crate) faults: BTreeMap<(usize, usize), LinkFault>,
    pub(crate) listeners: BTreeMap<Name, Id>,
    pub(crate) tap: Option<Box<dyn Tap>>,
    pub(crate) dials: u64,
    ports: u16,
}

impl Network {
    pub(crate) fn add_host(&mut self) -> usize {
        self.hosts.push(Machine { is_on: true, ..Machine::default() });
        self.hosts.len() - 1
    }

    pub(crate) fn address_of(host: usize) -> Ipv4Addr {
        (FIRST_ADDRESS + host as u32).into()
    }

    pub(crate) fn next_port(&mut self) -> u16 {
        self.ports = (self.ports + 1) % 28_000;
        32_768 + self.ports
    }
}

impl Kernel {
    fn passes(&mut self, from: usize, to: usize, bytes: usize) -> bool {
        self.network.hosts[to].is_on
            && match self.network.faults.get(&(from, to)) {
                None | Some(LinkFault::Slow(_)) => true,
                Some(LinkFault::Cut) => false,
                Some(LinkFault::LosesLargePackets) => bytes < SEGMENT_BYTES,
                Some(&LinkFault::Lossy(probability)) => !self.rng.random_bool(probability),
            }
    }

    fn latency(&mut self, from: usize, to: usize) -> Time {
        let usual = self.rng.random_range(30 * MICROSECOND..150 * MICROSECOND);
        match self.network.faults.get(&(from, to)) {
            Some(LinkFault::Slow(delay)) => usual + delay.as_nanos() as Time,
            _ => usual,
        }
    }

    /// How long so many packets wait in the queues of the two hosts.
    fn queueing(&mut self, ends: [usize; 2], packets: usize) -> Time {
        let wait = |end: usize| {
            let Machine { packet_time, queued_until, .. } = &mut self.network.hosts[end];
            *queued_until = self.now.max(*queued_until) + *packet_time * packets as Time;
            *queued_until - self.now
        };
        ends.map(wait).into_iter().max().unwrap_or(0)
    }

    fn transmit_at(&mut self, id: Id, time: Time) {
        if !std::mem::replace(&mut self.socket(id).is_scheduled, true) {
            self.at(time, Event::Transmit(id));
        }
    }

    pub(crate) fn dial(&mut self, id: Id) -> Outcome<()> {
        let (port, hosts) = (self.network.next_port(), self.network.hosts.len());
        let socket = self.socket(id);
        let Name::Inet(remote) = socket.remote else { unreachable!("only TCP dials") };
        let (from, to) = (socket.host, remote.ip().to_bits().wrapping_sub(FIRST_ADDRESS) as usize);
        if to >= hosts {
            return Err(Stop::Errno(EHOSTUNREACH));
        }
        (socket.state, socket.peer_host) = (State::Connecting, to);
        socket.local = Name::Inet(SocketAddrV4::new(Network::address_of(from), port));
        let round_trip = self.latency(from, to) + self.latency(to, from) + self.queueing([from, to], 3);
        self.network.dials += 1;
        self.transmit_at(id, self.now + round_trip);
        Ok(())
    }

    /// Connects a socket to a new one in the queue of whoever listens at its remote name, if anybody does.
    pub(crate) fn meet_listener(&mut self, id: Id) -> bool {
        let (local, remote) = (self.socket(id).remote.clone(), self.socket(id).local.clone());
        let Some(&listener) = self.network.listeners.get(&local) else { return false };
        let &mut Socket { is_unix, options, host, pid, .. } = self.socket(listener);
        let socket = Socket { is_unix, options, host, pid, local, remote, ..Socket::default() };
        let accepted = self.objects.add(Kind::Socket(Box::new(socket)));
        self.join(id, accepted);
        let State::Listening(queue) = &mut self.socket(listener).state else { unreachable!("it is listed") };
        queue.push_back(accepted);
        self.notify(listener, EPOLLIN);
        true
    }

    pub(crate) fn join(&mut self, one: Id, other: Id) {
        for (id, peer) in [(one, other), (other, one)] {
            let (now, &mut Socket { host, pid, .. }) = (self.now, self.socket(peer));
            let socket = self.socket(id);
            (socket.peer, socket.peer_host, socket.peer_pid) = (peer, host, pid);
            (socket.state, socket.last_heard, socket.retransmits) = (State::Connected, now, 0);
            self.plan_probe(id);
            self.notify(id, EPOLLOUT);
        }
    }

    pub(crate) fn send_bytes(&mut self, id: Id, bytes: Vec<u8>) -> Outcome<()> {
        self.record(XxHash3_64::oneshot(&bytes));
        let &mut Socket { is_unix, host, peer, peer_host, ref remote, .. } = self.socket(id);
        if is_unix {
            let receiver = self.find_socket(peer).ok_or(Stop::Errno(EPIPE))?;
            receiver.is_read_closed |= bytes.is_empty();
            receiver.received.extend(&bytes);
            self.notify(peer, EPOLLIN);
            return Ok(());
        }
        if let (&Name::Inet(to), Some(tap)) = (&remote.clone(), &mut self.network.tap) {
            tap.sent(id, peer, to, &bytes);
        }
        let sending_until = &mut self.network.hosts[host].sending_until;
        *sending_until =
            self.now.max(*sending_until) + bytes.len() as u64 * MICROSECOND / BYTES_PER_MICROSECOND;
        let due = *sending_until + self.latency(host, peer_host);
        // One more is the acknowledgement.
        let due = due + self.queueing([host, peer_host], bytes.len().div_ceil(SEGMENT_BYTES) + 1);
        let socket = self.socket(id);
        socket.unsent_bytes += bytes.len();
        socket.unsent.push_back(Segment { due, bytes });
        self.transmit_at(id, due);
        Ok(())
    }

    pub(crate) fn send_end(&mut self, id: Id) {
        if !std::mem::replace(&mut self.socket(id).is_write_closed, true) {
            // It fails only if nobody is left to tell.
            let _ = self.send_bytes(id, Vec::new());
        }
    }

    /// The socket's reader has made room.
    pub(crate) fn open_window(&mut self, id: Id) {
        let &mut Socket { host, peer, peer_host, .. } = self.socket(id);
        match self.find_socket(peer) {
            Some(Socket { is_unix: true, .. }) => self.notify(peer, EPOLLOUT),
            Some(sender) if !sender.unsent.is_empty() => {
                let time = self.now + self.latency(host, peer_host);
                self.transmit_at(peer, time);
            }
            _ => {}
        }
    }

    /// What the socket has sent arrives now, or is lost.
    pub(crate) fn transmit(&mut self, id: Id) {
        let Some(socket) = self.find_socket(id) else { return };
        socket.is_scheduled = false;
        let (from, to) = (socket.host, socket.peer_host);
        match socket.state {
            State::Connected => self.deliver(id, from, to),
            State::Connecting => {
                if !(self.passes(from, to, 0) && self.passes(to, from, 0)) {
                    self.retransmit(id, SECOND, MAX_SYN_RETRANSMITS);
                } else if !self.meet_listener(id) {
                    self.abort(id, ECONNREFUSED);
                }
            }
            _ => {}
        }
    }

    fn deliver(&mut self, id: Id, from: usize, to: usize) {
        let (now, peer) = (self.now, self.socket(id).peer);
        let retransmit =
            |kernel: &mut Self| kernel.retransmit(id, MIN_RETRANSMISSION_TIMEOUT, MAX_RETRANSMITS);
        loop {
            let socket = self.socket(id);
            // A sender that hears no acknowledgement only repeats itself.
            let next = socket.unsent.front().filter(|_| !socket.is_unacknowledged);
            let len = match next {
                Some(&Segment { due, .. }) if due > now => return self.transmit_at(id, due),
                Some(segment) => Some(segment.bytes.len()),
                None if socket.is_unacknowledged => None,
                None => return self.remove_if_closed(id),
            };
            if !self.passes(from, to, len.unwrap_or(0)) {
                return retransmit(self);
            }
            let is_answered = self.passes(to, from, 0);
            let has_reader =
                self.objects.get(peer).is_some_and(|it| it.references > 0 || len.unwrap_or(0) == 0);
            let Some(receiver) =
                self.find_socket(peer).filter(|it| has_reader && it.state == State::Connected)
            else {
                return if is_answered { self.abort(id, libc::ECONNRESET) } else { retransmit(self) };
            };
            (receiver.last_heard, receiver.probes) = (now, 0);
            let is_full = receiver.received.len() >= BUFFER_BYTES;
            if len.is_some() && !is_full {
                self.hand_over(id, peer);
            }
            let socket = self.socket(id);
            socket.is_unacknowledged = !is_answered;
            if !is_answered {
                return retransmit(self);
            }
            (socket.last_heard, socket.retransmits, socket.probes) = (now, 0, 0);
            if is_full && len.is_some() {
                return;
            }
        }
    }

    fn hand_over(&mut self, id: Id, peer: Id) {
        let socket = self.socket(id);
        let Segment { bytes, .. } = socket.unsent.pop_front().expect("the caller has looked");
        let was_full = socket.unsent_bytes >= BUFFER_BYTES;
        socket.unsent_bytes -= bytes.len();
        let receiver = self.socket(peer);
        receiver.is_read_closed |= bytes.is_empty();
        receiver.received.extend(&bytes);
        self.notify(peer, EPOLLIN);
        if was_full {
            self.notify(id, EPOLLOUT);
        }
    }

    fn retransmit(&mut self, id: Id, first_timeout: Time, max_retransmits: u8) {
        let (now, socket) = (self.now, self.socket(id));
        if socket.retransmits == 0 {
            socket.stuck_since = now;
        }
        let limit = socket.options.user_timeout.map_or(Time::MAX, |timeout| socket.stuck_since + timeout);
        if now >= limit || socket.retransmits > max_retransmits {
            return self.abort(id, ETIMEDOUT);
        }
        let timeout = (first_timeout << socket.retransmits).min(MAX_RETRANSMISSION_TIMEOUT);
        socket.retransmits += 1;
        self.transmit_at(id, limit.min(now + timeout));
    }

    pub(crate) fn plan_probe(&mut self, id: Id) {
        let socket = self.socket(id);
        socket.probe_ticket += 1;
        if socket.options.keeps_alive && socket.state == State::Connected {
            let interval = socket.options.probe_interval.unwrap_or(PROBE_INTERVAL);
            let silence =
                socket.options.probe_after.unwrap_or(PROBE_AFTER) + u64::from(socket.probes) * interval;
            let (time, event) = (socket.last_heard + silence, Event::Probe(id, socket.probe_ticket));
            self.at(time.max(self.now + MILLISECOND), event);
        }
    }

    pub(crate) fn probe(&mut self, id: Id, ticket: u64) {
        let now = self.now;
        let Some(socket) = self.find_socket(id).filter(|it| it.probe_ticket == ticket) else { return };
        let &mut Socket { host, peer, peer_host, probes, options, last_heard, .. } = socket;
        if now - last_heard < options.probe_after.unwrap_or(PROBE_AFTER) {
            // It has been heard since this was planned.
        } else if options.user_timeout.map_or(probes >= MAX_PROBES, |it| probes > 0 && now - last_heard >= it)
        {
            return self.abort(id, ETIMEDOUT);
        } else if !(self.passes(host, peer_host, 0) && self.passes(peer_host, host, 0)) {
            self.socket(id).probes = probes.saturating_add(1);
        } else if self.find_socket(peer).is_some_and(|peer| peer.state == State::Connected) {
            (self.socket(id).last_heard, self.socket(id).probes) = (now, 0);
        } else {
            return self.abort(id, libc::ECONNRESET);
        }
        self.plan_probe(id);
    }

    /// Breaks a connection at this end, and tells the other nothing.
    pub(crate) fn abort(&mut self, id: Id, error: i32) {
        let Some(socket) = self.find_socket(id).filter(|it| it.state != State::Broken) else { return };
        (socket.state, socket.error) = (State::Broken, if socket.is_read_closed { EPIPE } else { error });
        (socket.unsent_bytes, socket.probe_ticket) = (0, socket.probe_ticket + 1);
        socket.unsent.clear();
        self.notify(id, EPOLLHUP);
        self.remove_if_closed(id);
    }

    fn remove_if_closed(&mut self, id: Id) {
        if self.objects.get(id).is_some_and(|object| object.references == 0) {
            self.objects.remove(id);
        }
    }

    /// Its last descriptor is gone.
    pub(crate) fn close_socket(&mut self, id: Id) {
        std::mem::take(&mut self.socket(id).rights).into_iter().for_each(|right| self.release(right));
        let socket = self.socket(id);
        let &mut Socket { host, peer, peer_host, .. } = socket;
        match &mut socket.state {
            State::Listening(queue) => {
                let (queue, name) = (std::mem::take(queue), socket.local.clone());
                self.network.listeners.remove(&name);
                for unaccepted in queue {
                    self.socket(unaccepted).options.resets_on_close = true;
                    self.release(unaccepted);
                }
            }
            State::Connected if socket.is_unix => {
                if let Some(other) = self.find_socket(peer) {
                    (other.is_read_closed, other.is_write_closed) = (true, true);
                    self.notify(peer, EPOLLHUP);
                }
            }
            State::Connected if socket.options.resets_on_close || !socket.received.is_empty() => {
                // What is on the wire already stays ahead of the reset.
                socket.unsent.iter_mut().for_each(|segment| segment.due = 0);
                self.deliver(id, host, peer_host);
                if self.passes(host, peer_host, 0) {
                    let time = self.now + self.latency(host, peer_host);
                    self.at(time, Event::Reset(peer));
                }
            }
            State::Connected
                if !socket.is_write_closed || socket.is_scheduled || !socket.unsent.is_empty() =>
            {
                return self.send_end(id);
            }
            _ => {}
        }
        self.objects.remove(id);
    }

    /// The host's sockets vanish without a word.
    pub(crate) fn unplug(&mut self, host: usize) {
        self.network.hosts[host].is_on = false;
        for id in self.objects.ids() {
            if let Some(socket) = self.find_socket(id).filter(|socket| socket.host == host && !socket.is_unix)
            {
                if matches!(socket.state, State::Listening(_)) {
                    let name = socket.local.clone();
                    self.network.listeners.remove(&name);
                }
                self.objects.remove(id);
            }
        }
    }
}
