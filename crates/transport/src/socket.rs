//! The options that all of a node's TCP sockets have.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;

/// How long a connect may take. It allows for two lost SYNs.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The shortest silence after which the kernel will send a keepalive probe.
const PROBE_AFTER: Duration = Duration::from_secs(1);
/// By then two probes have had the time to be answered.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(2250);
const PROBE_POLL: Duration = Duration::from_micros(250);
/// The least that TCP waits before it repeats a lost packet that nothing follows, as most here are.
/// Linux's own 200 ms are meant for the Internet. A kernel that ticks at 100 Hz allows no less than this.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(20);
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

/// A socket that is ready to bind or to connect to `address`. Accepted sockets inherit its options.
pub(crate) fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_tcp_nodelay(true)?;
    // Callers set it too, or one's ephemeral port could keep a restarted node from binding its own.
    socket.set_reuse_address(true)?;
    // BBR's pacing halves a stream's rate inside a data centre. Any user may choose reno; if even
    // that is refused, the default merely costs time.
    let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    // An older kernel refuses, and its host's settings apply.
    let _ = set_min_retransmission_timeout(&socket, MIN_RETRANSMISSION_TIMEOUT);
    Ok(socket)
}

/// The kernel then also delays its acknowledgements by less than `timeout`, so that a peer repeats nothing in vain.
fn set_min_retransmission_timeout(socket: &Socket, timeout: Duration) -> io::Result<()> {
    let micros = timeout.as_micros() as libc::c_int;
    let (value, len) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the option is an int, which outlives the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// As [`open`], for a connection that this node is about to make.
pub(crate) fn open_to(address: SocketAddr) -> io::Result<Socket> {
    crate::counts::count_connection();
    open(address)
}

/// Connects to the first of the name's addresses that accepts.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = None;
    for address in lookup_host(address).await? {
        let attempt = async {
            let socket = open_to(address)?;
            socket.set_nonblocking(true)?;
            timeout(CONNECT_TIMEOUT, TcpSocket::from_std_stream(socket.into()).connect(address)).await?
        };
        match attempt.await {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = worse(failure, error),
        }
    }
    Err(failure.unwrap_or(io::ErrorKind::AddrNotAvailable.into()))
}

/// Has the kernel end the connection if the peer's machine is gone, and discard what is unsent when it is closed.
pub(crate) fn watch_and_reset_on_close(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL),
    )
}

/// If bytes are in flight or cannot leave this host, how long ago the peer's kernel last acknowledged anything.
pub(crate) fn unacknowledged_for(socket: &TcpStream) -> Option<Duration> {
    let info = info(socket).filter(is_outstanding)?;
    Some(Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// What this host's own firewall drops counts as unsent. So does what a peer has no room for, but that is no fault of the way.
fn is_outstanding(info: &libc::tcp_info) -> bool {
    let has_room = info.tcpi_snd_wnd >= info.tcpi_notsent_bytes.min(info.tcpi_snd_mss);
    info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0 && has_room
}

/// Whether the peer's kernel has been heard just now or within `trust`, or answers a keepalive probe within `timeout`. It blocks.
pub(crate) fn is_answered(socket: &std::net::TcpStream, trust: Duration, timeout: Duration) -> bool {
    let is_silent = || info(socket).is_some_and(|info| silence(&info) > PROBE_AFTER.max(trust));
    if !is_silent() {
        return true;
    }
    // The probe is overdue by this setting, so the kernel sends it at its next tick.
    let (options, began) = (SockRef::from(socket), std::time::Instant::now());
    if options.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER)).is_err() {
        return false;
    }
    while is_silent() {
        if began.elapsed() >= timeout {
            return false;
        }
        std::thread::sleep(PROBE_POLL.max(began.elapsed() / 2));
    }
    options.set_keepalive(false).is_ok()
}

/// Has the kernel probe the connection in each second of silence, or stop that.
pub(crate) fn set_probing(socket: &impl AsFd, is_on: bool) -> io::Result<()> {
    let (options, probes) = (SockRef::from(socket), TcpKeepalive::new().with_time(PROBE_AFTER));
    if is_on {
        options.set_tcp_keepalive(&probes.with_interval(PROBE_AFTER))
    } else {
        options.set_keepalive(false)
    }
}

/// Whether the peer's kernel has left repeated packets or probes unanswered. That of a paused process answers.
pub(crate) fn is_forgotten(socket: &std::net::TcpStream) -> bool {
    info(socket).is_some_and(|info| {
        info.tcpi_probes.max(info.tcpi_retransmits) >= 2 && silence(&info) >= FORGOTTEN_AFTER
    })
}

/// Has the kernel end the connection instead of repeating a packet once more. The peer's next probe is then reset.
pub(crate) fn abandon(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).set_tcp_user_timeout(Some(Duration::from_millis(1)))
}

/// How often in a row the oldest unacknowledged packet has been repeated.
pub(crate) fn repeats(socket: &std::net::TcpStream) -> u8 {
    info(socket).map_or(0, |info| info.tcpi_retransmits)
}

fn silence(info: &libc::tcp_info) -> Duration {
    Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into())
}

fn info(socket: &impl AsRawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` holds only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes, which `info` has.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut len,
        )
    };
    (status == 0).then_some(info)
}

/// Combines the failures of a name's addresses. The result is a refusal only if all of them refused.
pub(crate) fn worse(known: Option<io::Error>, next: io::Error) -> Option<io::Error> {
    known.filter(|error| error.kind() != io::ErrorKind::ConnectionRefused).or(Some(next))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_connection_answers_every_probe() -> io::Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let (socket, _callee) = (std::net::TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
        for _ in 0..2 {
            std::thread::sleep(PROBE_AFTER + Duration::from_millis(100));
            assert!(is_answered(&socket, Duration::ZERO, Duration::from_secs(10)));
            assert!(!SockRef::from(&socket).keepalive()?);
        }
        Ok(())
    }

    #[test]
    fn bytes_that_cannot_leave_this_host_are_outstanding_unless_the_peer_has_no_room() -> io::Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let mut state = info(&std::net::TcpStream::connect(listener.local_addr()?)?).unwrap();
        assert!(!is_outstanding(&state));

        (state.tcpi_notsent_bytes, state.tcpi_snd_wnd) = (100, 65_536);
        assert!(is_outstanding(&state));
        state.tcpi_snd_wnd = 50;
        assert!(!is_outstanding(&state));
        Ok(())
    }

    fn min_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<Duration> {
        let mut micros: u32 = 0;
        let (value, mut len) = ((&raw mut micros).cast(), size_of_val(&micros) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes, which `micros` has.
        match unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, &mut len)
        } {
            0 => Ok(Duration::from_micros(micros.into())),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[tokio::test]
    async fn both_ends_of_a_connection_repeat_a_lost_packet_soon() {
        let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
        let listener = open(any_port).unwrap();
        if min_retransmission_timeout(&listener).is_err_and(|it| it.raw_os_error() == Some(libc::ENOPROTOOPT))
        {
            return eprintln!("skipped: this kernel has no TCP_RTO_MIN_US");
        }
        listener.bind(&any_port.into()).unwrap();
        listener.listen(1).unwrap();

        let caller = connect(&listener.local_addr().unwrap().as_socket().unwrap().to_string()).await.unwrap();
        let (callee, _) = listener.accept().unwrap();

        assert_eq!(min_retransmission_timeout(&caller).unwrap(), MIN_RETRANSMISSION_TIMEOUT);
        assert_eq!(min_retransmission_timeout(&callee).unwrap(), MIN_RETRANSMISSION_TIMEOUT);
    }
}
