//! The calls on stream sockets, both TCP over IPv4 and Unix. `network` moves their bytes.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};

use libc::*;

use crate::descriptors::{Id, Kind};
use crate::kernel::{Kernel, MICROSECOND, MILLISECOND, Pid, SECOND, Time};
use crate::network::{Network, Segment};
use crate::syscalls::{Call, Outcome, Stop, real};
use crate::user::{Address, zeroed};

/// How much a socket takes before its writer must wait, and how much it keeps for its reader.
pub(crate) const BUFFER_BYTES: usize = 1 << 20;
pub(crate) const SEGMENT_BYTES: usize = 1448;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Default)]
pub(crate) enum Name {
    #[default]
    None,
    Inet(SocketAddrV4),
    Path(Vec<u8>),
}

#[derive(Debug, PartialEq, Eq, Default)]
pub(crate) enum State {
    #[default]
    Fresh,
    Listening(VecDeque<Id>),
    Connecting,
    Connected,
    /// It was refused, reset or timed out.
    Broken,
}

#[derive(Default, Clone, Copy)]
pub(crate) struct Options {
    read_timeout: Option<Time>,
    write_timeout: Option<Time>,
    pub(crate) user_timeout: Option<Time>,
    pub(crate) resets_on_close: bool,
    pub(crate) keeps_alive: bool,
    pub(crate) probe_after: Option<Time>,
    pub(crate) probe_interval: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Socket {
    pub(crate) is_unix: bool,
    pub(crate) state: State,
    pub(crate) options: Options,
    pub(crate) host: usize,
    pub(crate) pid: Pid,
    pub(crate) local: Name,
    pub(crate) remote: Name,
    pub(crate) peer: Id,
    pub(crate) peer_host: usize,
    pub(crate) peer_pid: Pid,
    pub(crate) error: i32,

    pub(crate) unsent: VecDeque<Segment>,
    pub(crate) unsent_bytes: usize,
    pub(crate) is_write_closed: bool,
    /// Something has arrived at the peer, whose acknowledgement has not.
    pub(crate) is_unacknowledged: bool,
    pub(crate) is_scheduled: bool,
    pub(crate) retransmits: u8,
    pub(crate) stuck_since: Time,
    pub(crate) probes: u8,
    pub(crate) probe_ticket: u64,
    pub(crate) last_heard: Time,

    pub(crate) received: VecDeque<u8>,
    /// Objects that came with those bytes.
    pub(crate) rights: Vec<Id>,
    pub(crate) is_read_closed: bool,
}

impl Name {
    fn read(address: Address, host: usize) -> Outcome<Self> {
        match i32::from(address.read::<sa_family_t>()) {
            AF_UNIX => Ok(Self::Path(Address(address.0 + 2).text().to_bytes().into())),
            AF_INET => {
                let sockaddr_in { sin_addr, sin_port, .. } = address.read();
                let ip = Ipv4Addr::from(u32::from_be(sin_addr.s_addr));
                let ip = if ip.is_loopback() || ip.is_unspecified() { Network::address_of(host) } else { ip };
                Ok(Self::Inet(SocketAddrV4::new(ip, u16::from_be(sin_port))))
            }
            _ => Err(Stop::Errno(EAFNOSUPPORT)),
        }
    }

    fn write(&self, address: Address, len: Address) {
        let Self::Inet(name) = self else { return address.answer(len, &(AF_UNIX as sa_family_t)) };
        let (sin_port, sin_addr) = (name.port().to_be(), in_addr { s_addr: name.ip().to_bits().to_be() });
        address.answer(len, &sockaddr_in { sin_family: AF_INET as _, sin_port, sin_addr, sin_zero: [0; 8] });
    }
}

#[expect(non_upper_case_globals, reason = "they are the C library's names")]
impl Kernel {
    /// A socket that may be gone.
    pub(crate) fn find_socket(&mut self, id: Id) -> Option<&mut Socket> {
        match &mut self.objects.get(id)?.kind {
            Kind::Socket(socket) => Some(socket),
            _ => None,
        }
    }

    pub(crate) fn socket(&mut self, id: Id) -> &mut Socket {
        self.find_socket(id).expect("the socket is open")
    }

    pub(crate) fn socket_call(&mut self, call: &mut Call) -> Outcome {
        let [a, b, c, d, e, _] = call.args;
        match call.number {
            SYS_socket => return self.open_socket(a as i32, b as i32),
            SYS_socketpair => {
                let ends = [self.open_socket(AF_UNIX, b as i32)?, self.open_socket(AF_UNIX, b as i32)?];
                let (one, other) = (self.id(ends[0] as u64)?, self.id(ends[1] as u64)?);
                self.join(one, other);
                Address(d).write(ends.map(|end| end as i32));
                return Ok(0);
            }
            _ => {}
        }
        let id = self.id(a)?;
        let host = self.find_socket(id).ok_or(Stop::Errno(ENOTSOCK))?.host;
        match call.number {
            SYS_bind => self.bind(id, Name::read(Address(b), host)?)?,
            SYS_listen => {
                self.socket(id).state = State::Listening(VecDeque::new());
                let name = self.socket(id).local.clone();
                self.network.listeners.insert(name, id);
            }
            SYS_connect => self.connect(call, id, Name::read(Address(b), host)?)?,
            SYS_accept | SYS_accept4 => return self.accept(call, id),
            SYS_getsockname => self.socket(id).local.write(Address(b), Address(c)),
            SYS_getpeername | SYS_shutdown if self.socket(id).state != State::Connected => {
                return Err(Stop::Errno(ENOTCONN));
            }
            SYS_getpeername => self.socket(id).remote.write(Address(b), Address(c)),
            SYS_shutdown => {
                self.socket(id).is_read_closed |= b as i32 != SHUT_WR;
                if b as i32 != SHUT_RD {
                    self.send_end(id);
                }
                self.notify(id, EPOLLIN | EPOLLOUT);
            }
            SYS_setsockopt => self.set_option(id, b as i32, c as i32, Address(d)),
            SYS_getsockopt => self.option(call, id, Address(d), Address(e))?,
            SYS_write => return self.send(call, id, &[Address(b).slice(c)], 0),
            SYS_sendto => return self.send(call, id, &[Address(b).slice(c)], d),
            SYS_writev => return self.send(call, id, &Address(b).buffers(c), 0),
            SYS_sendmsg => return self.send_message(call, id, Address(b).read(), c),
            SYS_sendfile => {
                let (mut bytes, offset) = (vec![0; BUFFER_BYTES.min(d as usize)], Address(c).read::<u64>());
                let args = [self.file(b)?.real, bytes.as_mut_ptr() as u64, bytes.len() as u64, offset];
                let len = real(SYS_pread64, args)? as usize;
                let sent = self.send(call, id, &[&mut bytes[..len]], 0)?;
                Address(c).write(offset + sent as u64);
                return Ok(sent);
            }
            SYS_read => return self.receive(call, id, &mut [Address(b).slice(c)], 0),
            SYS_recvfrom => {
                Address(call.args[5]).write(0u32);
                return self.receive(call, id, &mut [Address(b).slice(c)], d);
            }
            SYS_readv => return self.receive(call, id, &mut Address(b).buffers(c), 0),
            SYS_recvmsg => return self.receive_message(call, id, Address(b), c),
            _ => self.unsupported(call),
        }
        Ok(0)
    }

    fn open_socket(&mut self, domain: i32, kind: i32) -> Outcome {
        if !matches!(domain, AF_UNIX | AF_INET) || kind & 0xff != SOCK_STREAM {
            return Err(Stop::Errno(EAFNOSUPPORT));
        }
        let socket = Socket {
            is_unix: domain == AF_UNIX,
            host: self.process().host,
            pid: self.pid(),
            ..Socket::default()
        };
        Ok(self.open(Kind::Socket(Box::new(socket)), kind & SOCK_NONBLOCK != 0))
    }

    fn bind(&mut self, id: Id, mut name: Name) -> Outcome<()> {
        match &mut name {
            Name::Inet(address) if address.port() == 0 => address.set_port(self.network.next_port()),
            Name::Path(path) => self.make_socket_file(path)?,
            name if self.network.listeners.contains_key(name) => return Err(Stop::Errno(EADDRINUSE)),
            _ => {}
        }
        self.socket(id).local = name;
        Ok(())
    }

    fn connect(&mut self, call: &mut Call, id: Id, name: Name) -> Outcome<()> {
        if call.is_first_attempt {
            self.socket(id).remote = name.clone();
            if let Name::Path(path) = &name {
                self.find_socket_file(path)?;
                return self.meet_listener(id).then_some(()).ok_or(Stop::Errno(ECONNREFUSED));
            }
            self.dial(id)?;
        }
        match self.socket(id).state {
            State::Connecting => self.block(call, id, 0, None).map_err(|stop| match stop {
                Stop::Errno(_) => Stop::Errno(EINPROGRESS),
                wait => wait,
            }),
            State::Broken => Err(Stop::Errno(std::mem::take(&mut self.socket(id).error))),
            _ => Ok(()),
        }
    }

    fn accept(&mut self, call: &mut Call, id: Id) -> Outcome {
        let [_, address, len, flags, ..] = call.args;
        let State::Listening(queue) = &mut self.socket(id).state else { return Err(Stop::Errno(EINVAL)) };
        let Some(accepted) = queue.pop_front() else { return self.block(call, id, 0, None) };
        self.socket(accepted).remote.write(Address(address), Address(len));
        self.objects.get(accepted).expect("the queue kept it").is_nonblocking =
            call.number == SYS_accept4 && flags as i32 & SOCK_NONBLOCK != 0;
        Ok(self.install(accepted))
    }

    /// Waits for news of the socket, if the call may.
    fn block<T>(&mut self, call: &mut Call, id: Id, flags: u64, timeout: Option<Time>) -> Outcome<T> {
        if flags as i32 & MSG_DONTWAIT == 0 && self.objects.get(id).is_some_and(|it| !it.is_nonblocking) {
            self.subscribe(id);
            call.wait_for(self.now, timeout)?;
        }
        Err(Stop::Errno(EAGAIN))
    }

    fn send(&mut self, call: &mut Call, id: Id, parts: &[&mut [u8]], flags: u64) -> Outcome {
        let (room, socket) = (self.room(id), self.socket(id));
        if socket.error != 0 {
            return Err(Stop::Errno(std::mem::take(&mut socket.error)));
        } else if socket.is_write_closed || !matches!(socket.state, State::Connected | State::Connecting) {
            return Err(Stop::Errno(EPIPE));
        } else if room == 0 {
            let timeout = socket.options.write_timeout;
            return self.block(call, id, flags, timeout);
        }
        let mut bytes = Vec::with_capacity(room.min(parts.iter().map(|part| part.len()).sum()));
        parts.iter().for_each(|part| bytes.extend_from_slice(&part[..part.len().min(room - bytes.len())]));
        let len = bytes.len() as i64;
        if len > 0 {
            self.send_bytes(id, bytes)?;
        }
        Ok(len)
    }

    fn send_message(&mut self, call: &mut Call, id: Id, message: msghdr, flags: u64) -> Outcome {
        let sent =
            self.send(call, id, &Address(message.msg_iov as u64).buffers(message.msg_iovlen as u64), flags)?;
        if message.msg_controllen > 0 {
            let (control, header_bytes) = (message.msg_control as u64, size_of::<cmsghdr>() as u64);
            let count = (Address(control).read::<cmsghdr>().cmsg_len as u64 - header_bytes) / 4;
            for &descriptor in Address(control + header_bytes).slice::<u32>(count).iter() {
                let (shared, peer) = (self.share(descriptor.into())?, self.socket(id).peer);
                self.socket(peer).rights.push(shared);
            }
        }
        Ok(sent)
    }

    fn receive(&mut self, call: &mut Call, id: Id, buffers: &mut [&mut [u8]], flags: u64) -> Outcome {
        let socket = self.socket(id);
        if socket.received.is_empty() {
            let timeout = socket.options.read_timeout;
            return match socket.state {
                _ if socket.is_read_closed => Ok(0),
                _ if socket.error != 0 => Err(Stop::Errno(std::mem::take(&mut socket.error))),
                State::Broken => Ok(0),
                _ => self.block(call, id, flags, timeout),
            };
        }
        let ((front, back), mut len) = (socket.received.as_slices(), 0);
        let mut bytes = std::io::Read::chain(front, back);
        for mut buffer in buffers.iter_mut().map(|buffer| &mut **buffer) {
            while let Ok(count @ 1..) = std::io::Read::read(&mut bytes, buffer) {
                (buffer, len) = (&mut buffer[count..], len + count);
            }
        }
        if flags as i32 & MSG_PEEK == 0 {
            let was_full = socket.received.len() >= BUFFER_BYTES / 2;
            socket.received.drain(..len);
            if socket.received.is_empty() {
                socket.received.shrink_to(4096);
            }
            if was_full {
                self.open_window(id);
            }
        }
        Ok(len as i64)
    }

    fn receive_message(&mut self, call: &mut Call, id: Id, at: Address, flags: u64) -> Outcome {
        let mut message: msghdr = at.read();
        let mut buffers = Address(message.msg_iov as u64).buffers(message.msg_iovlen as u64);
        let len = self.receive(call, id, &mut buffers, flags)?;
        let (rights, control) = (std::mem::take(&mut self.socket(id).rights), message.msg_control as u64);
        let cmsg_len = if rights.is_empty() { 0 } else { size_of::<cmsghdr>() + 4 * rights.len() };
        assert!(cmsg_len <= message.msg_controllen, "descriptors that find no room are not simulated");
        for (index, &right) in rights.iter().enumerate() {
            Address(control).write(cmsghdr { cmsg_len, cmsg_level: SOL_SOCKET, cmsg_type: SCM_RIGHTS });
            Address(control + (size_of::<cmsghdr>() + 4 * index) as u64).write(self.install(right) as i32);
        }
        message.msg_controllen = message.msg_controllen.min(cmsg_len.next_multiple_of(8));
        (message.msg_namelen, message.msg_flags) = (0, 0);
        at.write(message);
        Ok(len)
    }

    /// How many bytes a write may add.
    fn room(&mut self, id: Id) -> usize {
        let socket = self.socket(id);
        let queued = match (socket.is_unix, socket.peer) {
            _ if socket.state == State::Connecting => BUFFER_BYTES,
            (true, peer) => self.find_socket(peer).map_or(0, |peer| peer.received.len()),
            (false, _) => socket.unsent_bytes,
        };
        BUFFER_BYTES.saturating_sub(queued)
    }

    pub(crate) fn socket_readiness(&mut self, id: Id) -> i32 {
        let (has_room, socket) = (self.room(id) > 0, self.socket(id));
        let when = |is_so: bool, events: i32| if is_so { events } else { 0 };
        match &socket.state {
            State::Fresh => EPOLLOUT | EPOLLHUP,
            State::Listening(queue) => when(!queue.is_empty(), EPOLLIN),
            State::Connecting => 0,
            State::Broken => EPOLLIN | EPOLLOUT | EPOLLHUP | EPOLLRDHUP | when(socket.error != 0, EPOLLERR),
            State::Connected => {
                when(!socket.received.is_empty(), EPOLLIN)
                    | when(socket.is_read_closed, EPOLLIN | EPOLLRDHUP)
                    | when(socket.is_read_closed && socket.is_write_closed, EPOLLHUP)
                    | when(has_room || socket.is_write_closed, EPOLLOUT)
            }
        }
    }

    fn set_option(&mut self, id: Id, level: i32, name: i32, value: Address) {
        let options = &mut self.socket(id).options;
        let in_units = |unit: Time| Some(u64::from(value.read::<u32>()) * unit).filter(|&time| time > 0);
        let timeout = || {
            let [seconds, micros]: [u64; 2] = value.read();
            Some(seconds.saturating_mul(SECOND).saturating_add(micros * MICROSECOND)).filter(|&time| time > 0)
        };
        match (level, name) {
            (SOL_SOCKET, SO_RCVTIMEO) => options.read_timeout = timeout(),
            (SOL_SOCKET, SO_SNDTIMEO) => options.write_timeout = timeout(),
            (SOL_SOCKET, SO_LINGER) => options.resets_on_close = value.read::<[i32; 2]>() == [1, 0],
            (SOL_SOCKET, SO_KEEPALIVE) => options.keeps_alive = value.read::<i32>() != 0,
            (IPPROTO_TCP, TCP_KEEPIDLE) => options.probe_after = in_units(SECOND),
            (IPPROTO_TCP, TCP_KEEPINTVL) => options.probe_interval = in_units(SECOND),
            (IPPROTO_TCP, TCP_USER_TIMEOUT) => options.user_timeout = in_units(MILLISECOND),
            // The rest only tune the speed.
            _ => return,
        }
        self.plan_probe(id);
    }

    fn option(&mut self, call: &Call, id: Id, value: Address, len: Address) -> Outcome<()> {
        let socket = self.socket(id);
        let peer = socket.peer_pid;
        match (call.args[1] as i32, call.args[2] as i32) {
            (SOL_SOCKET, SO_ERROR) => value.answer(len, &std::mem::take(&mut socket.error)),
            (SOL_SOCKET, SO_KEEPALIVE) => value.answer(len, &i32::from(socket.options.keeps_alive)),
            (SOL_SOCKET, SO_PEERCRED) => {
                let (uid, gid) = (real(SYS_geteuid, [])? as u32, real(SYS_getegid, [])? as u32);
                value.answer(len, &ucred { pid: peer as i32, uid, gid });
            }
            (SOL_SOCKET, SO_PEERPIDFD) => {
                let pidfd = self.objects.add(Kind::Process(peer));
                self.processes[peer].pidfds.push(pidfd);
                value.answer(len, &(self.install(pidfd) as i32));
            }
            (IPPROTO_TCP, TCP_INFO) => value.answer(len, &self.tcp_info(id)),
            _ => self.unsupported(call),
        }
        Ok(())
    }

    fn tcp_info(&mut self, id: Id) -> tcp_info {
        let (now, socket, mut info) = (self.now, self.socket(id), zeroed::<tcp_info>());
        let silence_ms = ((now - socket.last_heard) / MILLISECOND) as u32;
        (info.tcpi_last_ack_recv, info.tcpi_last_data_recv) = (silence_ms, silence_ms);
        (info.tcpi_retransmits, info.tcpi_probes) = (socket.retransmits.saturating_sub(1), socket.probes);
        info.tcpi_snd_mss = SEGMENT_BYTES as u32;
        if socket.is_scheduled {
            (info.tcpi_unacked, info.tcpi_snd_wnd) = (1, BUFFER_BYTES as u32);
        } else if socket.unsent.is_empty() {
            info.tcpi_snd_wnd = BUFFER_BYTES as u32;
        } else {
            info.tcpi_notsent_bytes = socket.unsent_bytes as u32;
        }
        info
    }
}
