//! Sends inputs to a running node, as a peer that has been let in, as an engine and as a publisher.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex, Once};
use std::time::Duration;

use tensorkeel_core::PROTOCOL_VERSION;
use tensorkeel_core::engine::Hello;
use tensorkeel_core::weights::publish::socket_beside;
use tensorkeel_transport::Service;

use crate::live::{Cluster, STRANGER};
use crate::script::{encode, steps};

const STRANGER_ADDRESS: &str = "127.0.0.1:7000";
const PEER_MAGIC: [u8; 4] = *b"keel";
const SERVICES: usize = 4;
/// The node may rightly take long over a request, and the next input need not wait for that.
const TIMEOUT: Duration = Duration::from_millis(50);

static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let listener = TcpListener::bind(STRANGER_ADDRESS).unwrap();
    std::thread::spawn(move || listener.incoming().flatten().for_each(|socket| drop(answer(socket))));
    Cluster::start()
});
/// What the stranger says when the node calls it: the last step of the latest input.
static ANSWER: Mutex<Vec<u8>> = Mutex::new(Vec::new());
/// The node has opened a stream to the stranger, for chunks.
static HAS_PULLED: AtomicBool = AtomicBool::new(false);
static SERIAL: Mutex<u64> = Mutex::new(0);

/// Where a step goes.
#[derive(Clone, Copy)]
pub(crate) enum Door {
    /// Bare bytes to the port for peers.
    PeerPort,
    /// A peer's greeting, from its cluster's id on.
    PeerHello,
    /// Bare bytes to the socket for engines.
    EnginePort,
    /// A message on any channel.
    Link,
    /// A request to any stream service. The next step follows it as bare bytes.
    Stream,
    /// An engine's request.
    Engine,
    /// A publisher's offer. The next step follows it as bare bytes.
    Publisher,
}

pub(crate) fn run(input: &[u8], doors: &[Door]) {
    static LURE_IS_CHECKED: Once = Once::new();
    LURE_IS_CHECKED.call_once(check_lure);
    let cluster = &*CLUSTER;
    let mut steps = steps(input).map(|(pick, text)| (pick, cluster.words.expand(text))).take(8);
    *ANSWER.lock().unwrap() = steps.clone().last().map(|(_, text)| text).unwrap_or_default();
    let (mut link, mut engine) = (Vec::new(), Vec::new());
    while let Some((pick, text)) = steps.next() {
        let mut sequel = || steps.next().map(|(_, text)| text).unwrap_or_default();
        // The node may hang up at any point.
        let _ = match doors[pick % doors.len()] {
            Door::PeerPort => to_peer_port(&text),
            Door::PeerHello => to_peer_port(&framed(&[greeting(), text].concat())),
            Door::EnginePort => to_socket(&cluster.socket, &text, false),
            Door::Link => link.write_all(&framed(&text)),
            Door::Stream => {
                to_peer_port(&[hello((1, (pick % SERVICES) as u64)), framed(&text), sequel()].concat())
            }
            Door::Engine => {
                engine.write_all(&framed(&[encode((pick as u64, deadline_us(pick), 0u64)), text].concat()))
            }
            Door::Publisher => {
                let offer = framed(&[encode(PROTOCOL_VERSION), text].concat());
                to_socket(&socket_beside(&cluster.socket), &[offer, sequel()].concat(), false)
            }
        };
    }
    if !link.is_empty() {
        let _ = to_link(&link);
    }
    if !engine.is_empty() {
        let hello = framed(&encode(Hello { magic: Hello::MAGIC, protocol: PROTOCOL_VERSION }));
        let _ = to_socket(&cluster.socket, &[hello, engine].concat(), true);
    }
    cluster.check_alive();
}

/// Fails if the messages have changed so that no input would reach descriptions and streams.
fn check_lure() {
    let [create, prefetch, described] = &CLUSTER.lure;
    ANSWER.lock().unwrap().clone_from(described);
    let has_pulled = (0..100).any(|_| {
        let _ = to_link(&[framed(create), framed(prefetch)].concat());
        std::thread::sleep(2 * TIMEOUT);
        HAS_PULLED.load(Ordering::Relaxed)
    });
    assert!(has_pulled, "the node does not fetch from the stranger");
}

fn to_link(frames: &[u8]) -> io::Result<()> {
    let mut serial = SERIAL.lock().unwrap();
    *serial += 1;
    to_peer_port(&[&hello((0, *serial)), frames].concat())
}

/// Mostly soon, so that calls do not pile up.
fn deadline_us(pick: usize) -> u64 {
    let now = Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Monotonic)).unwrap();
    if pick == usize::from(u8::MAX) { u64::MAX } else { (now + 4 * TIMEOUT).as_micros() as u64 }
}

fn greeting() -> Vec<u8> {
    encode((PEER_MAGIC, PROTOCOL_VERSION.to_le_bytes(), CLUSTER.id))
}

/// `purpose` is 0 and a link's serial, or 1 and a service.
fn hello(purpose: (u8, u64)) -> Vec<u8> {
    framed(&[greeting(), encode((STRANGER, STRANGER_ADDRESS, CLUSTER.victim.id, purpose))].concat())
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn to_peer_port(bytes: &[u8]) -> io::Result<()> {
    say(TcpStream::connect(&CLUSTER.victim.address).expect("the node listens"), bytes)
}

fn to_socket(path: &std::path::Path, bytes: &[u8], linger: bool) -> io::Result<()> {
    let mut socket = UnixStream::connect(path).expect("the node listens");
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(bytes)?;
    if linger {
        // Calls get no memory once their engine has left, so let them start.
        socket.read(&mut [0]).map(drop)?;
        CLUSTER.check_alive();
    }
    socket.shutdown(Shutdown::Write)?;
    io::copy(&mut socket, &mut io::sink()).map(drop)
}

fn say(mut socket: TcpStream, bytes: &[u8]) -> io::Result<()> {
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(bytes)?;
    socket.shutdown(Shutdown::Write)?;
    io::copy(&mut socket, &mut io::sink()).map(drop)
}

/// Accepts the node's link or stream, and says the answer once as a frame and once bare.
fn answer(mut socket: TcpStream) -> io::Result<()> {
    let (mut len, mut hello) = ([0; 4], Vec::new());
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.read_exact(&mut len)?;
    (&socket).take(u32::from_le_bytes(len).into()).read_to_end(&mut hello)?;
    HAS_PULLED.fetch_or(hello.ends_with(&encode((1u8, Service::Chunks))), Ordering::Relaxed);
    let text = ANSWER.lock().unwrap().clone();
    say(socket, &[framed(&encode(Ok::<Option<u64>, ()>(None))), framed(&text), text].concat())
}
