//! Times the fetch of one session against bare sockets that move the same bytes between the same arenas.
//!
//!     cargo run --release -p tensorkeel-node --example fetch_rate -- --help
//!
//! Both nodes live in this process, each with its own control thread. The two kinds of round alternate.
//! Bare sockets neither hash nor allocate, and are connected before their clock starts.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use rand::RngCore;
use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, Socket, Type};
use tensorkeel_core::{BlockInfo, ChunkSize, ClusterId, Incarnation, Key, Member, Name, Namespace, Version};
use tensorkeel_memory::{Arena, Chunk};
use tensorkeel_node::store::peer::Fetcher;
use tensorkeel_node::store::{Memory, Purpose, Want};
use tensorkeel_transport::{Listener, Payloads, Security, Transport};
use tensorkeel_trust::Credentials;
use tokio::task::LocalSet;

#[derive(Parser)]
struct Options {
    /// Blocks in the session.
    #[arg(long, default_value_t = 620)]
    blocks: u32,
    /// The size of each.
    #[arg(long, default_value = "2MiB")]
    block_size: ByteSize,
    /// Bare streams. A fetch uses three for every four cores, and at most 24.
    #[arg(long, default_value_t = 24)]
    streams: usize,
    // Shows how closely a cap holds, such as 124.6 of 125 MB/s: journal/links-and-rates.md. Off because it
    // hides the fetch's own speed. Set it after a change to the shaper.
    /// Caps both nodes' links, though not the bare sockets.
    #[arg(long)]
    link_bytes_per_s: Option<u64>,
    // Shows what background traffic gets of a cap, such as 2.405 GB/s against a turn's 2.494:
    // journal/links-and-rates.md. Off because the example is about turns. Turn it on with a cap.
    /// Fetches as a spare copy would.
    #[arg(long)]
    background: bool,
    // Shows what certificates cost a fetch: 0.36 CPU s/GB against 0.31-0.41 (journal/security.md). Off, like
    // a node's own setting. Set it after a change to TLS.
    /// Gives the nodes the certificates in this directory, such as `node` from `tensorkeel certs`.
    #[arg(long)]
    certs: Option<PathBuf>,
    // Shows what encryption costs a fetch: 1.15 CPU s/GB against 0.36 (journal/security.md). Off so that the
    // rate can be compared with that of the bare sockets. Turn it on to see what a node with certificates does.
    /// Encrypts the fetch, though not the bare sockets.
    #[arg(long, requires = "certs")]
    encrypt_payloads: bool,
    /// Rounds of each kind.
    #[arg(long, default_value_t = 15)]
    rounds: usize,
}

/// Wall time, and the CPU time of both ends.
type Cost = (Duration, Duration);

fn main() -> Result<()> {
    let options: &Options = Box::leak(Box::new(Options::parse()));
    let bytes = u64::from(options.blocks) * options.block_size.0;
    let (there, here) = (Arena::new(bytes + (64 << 20))?, Arena::new(bytes + (64 << 20))?);
    let namespace = Namespace::new("model")?;
    let chunks = write_session(&there, &namespace, options)?;
    let (started, source) = mpsc::channel();
    thread::spawn(move || {
        on_control_thread(async {
            started.send(start_node("source", there, options)?.0)?;
            std::future::pending().await
        })
    });
    let source = source.recv()?;
    on_control_thread(async {
        let (_, transport, fetcher) = start_node("target", here.clone(), options)?;
        transport.links.set_member(&source);
        let purpose = if options.background { Purpose::Background } else { Purpose::Turn };
        let sockets = connect_bare(options.streams)?;
        let (mut fetches, mut bare) = (Vec::new(), Vec::new());
        for _ in 0..options.rounds {
            let wants =
                chunks.iter().map(|chunk| Want { chunk: chunk.whole(), sources: [source.id][..].into() });
            let start = clocks();
            let arrivals = fetcher.fetch(&namespace, wants.collect(), purpose);
            for arrival in &arrivals {
                arrival.clone().await?;
            }
            fetches.push(since(start));
            drop(arrivals);
            bare.push(move_bare(&sockets, &chunks, &here, options)?);
        }
        let ratio = report("bare", bare, bytes).div_duration_f64(report("fetch", fetches, bytes));
        println!("a fetch has {:.0}% of the bare rate", 100.0 * ratio);
        Ok(())
    })
}

fn write_session(store: &Arena, namespace: &Namespace, options: &Options) -> Result<Vec<Chunk>> {
    let len = BlockInfo::check_len(options.block_size.0 as usize)?;
    let mut draft = store.reserve(&vec![len; options.blocks as usize])?;
    let mut blocks = Vec::new();
    for (index, data) in draft.blocks_mut().enumerate() {
        rand::rng().fill_bytes(data);
        let key = index.to_le_bytes().repeat(4);
        blocks.push(BlockInfo { key: Key::new(&key)?, len, version: Version::of(namespace, &key, data) });
    }
    ChunkSize::MAX
        .split(&blocks)
        .map(|chunk| Ok(draft.take_front(chunk.len()).seal(namespace, chunk)?))
        .collect()
}

fn start_node(name: &str, store: Arena, options: &Options) -> Result<(Member, Transport, Rc<Fetcher>)> {
    let (listener, name) = (Listener::bind("127.0.0.1:0")?, Name::new(name)?);
    let address = listener.local_addr()?.to_string();
    let member = Member::new(name, Incarnation(1), address);
    let payloads = if options.encrypt_payloads { Payloads::Encrypted } else { Payloads::Clear };
    let credentials = options.certs.as_deref().map(Credentials::load).transpose()?;
    let security = credentials.map(|credentials| Security::new(&credentials, payloads)).transpose()?;
    let transport = listener.secured(security).start(&member, ClusterId(1), options.link_bytes_per_s)?;
    let fetcher = Fetcher::new(
        &transport,
        Memory::new(store, Memory::RELEASE_WAIT),
        tensorkeel_node::Config::default_processors(),
    );
    Ok((member, transport, fetcher))
}

/// Pairs of a sender and a receiver, with the congestion control that a node would choose.
fn connect_bare(streams: usize) -> Result<Vec<(TcpStream, TcpStream)>> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address: SocketAddr = listener.local_addr()?;
    let connect = |_| {
        let sender = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        sender.set_tcp_nodelay(true)?;
        sender.set_tcp_congestion(b"cubic").or_else(|_| sender.set_tcp_congestion(b"reno"))?;
        sender.connect(&address.into())?;
        Ok((sender.into(), listener.accept()?.0))
    };
    (0..streams).map(connect).collect()
}

fn move_bare(
    sockets: &[(TcpStream, TcpStream)],
    chunks: &[Chunk],
    here: &Arena,
    options: &Options,
) -> Result<Cost> {
    let from: Vec<_> =
        chunks.iter().flat_map(|chunk| (0..chunk.len()).map(|block| chunk.data(block))).collect();
    let mut draft = here.reserve(&vec![options.block_size.0 as u32; from.len()])?;
    let mut to: Vec<_> = draft.blocks_mut().collect();
    let share = from.len().div_ceil(sockets.len());
    let start = clocks();
    thread::scope(|scope| {
        for ((sender, receiver), (from, to)) in
            sockets.iter().zip(from.chunks(share).zip(to.chunks_mut(share)))
        {
            scope
                .spawn(|| from.iter().for_each(|block| (&*sender).write_all(block).expect("loopback works")));
            scope.spawn(|| {
                to.iter_mut().for_each(|block| (&*receiver).read_exact(block).expect("loopback works"))
            });
        }
    });
    Ok(since(start))
}

/// Prints a kind's figures, and returns its median time.
fn report(kind: &str, mut costs: Vec<Cost>, bytes: u64) -> Duration {
    let first = costs[0].0;
    costs.sort();
    let (best, (median, cpu), gigabytes) = (costs[0].0, costs[costs.len() / 2], bytes as f64 / 1e9);
    let (rate, cpu) = (gigabytes / median.as_secs_f64(), cpu.as_secs_f64() / gigabytes);
    println!(
        "{kind:5}: median {median:.1?} ({rate:.4} GB/s, {cpu:.2} CPU s/GB), best {best:.1?}, first {first:.1?}"
    );
    median
}

fn clocks() -> (Instant, Duration) {
    (Instant::now(), clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive"))
}

fn since((wall, cpu): (Instant, Duration)) -> Cost {
    (wall.elapsed(), clocks().1 - cpu)
}

fn on_control_thread(work: impl Future<Output = Result<()>>) -> Result<()> {
    LocalSet::new().block_on(&tokio::runtime::Builder::new_current_thread().enable_all().build()?, work)
}
