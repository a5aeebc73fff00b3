//! `tensorkeel bandwidth`: compares TCP and RDMA between two hosts, through the streams that nodes use.
//!
//! It needs no cluster. The listener sends only a fixed pattern, to whoever asks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, io, thread};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tensorkeel_core::{BlockInfo, ClusterId, Incarnation, Key, Member, Name, Namespace, NodeId, Version};
use tensorkeel_memory::{Arena, Chunk};
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_transport::{Listener, Rdma, Service, Stream, Streams, Transport};
use tokio::task::{LocalSet, spawn_blocking};

use crate::output::{Output, table};

/// No real cluster has this id, so a node refuses this command's calls.
const CLUSTER: ClusterId = ClusterId(0);
const BLOCK_BYTES: usize = 2 << 20;
/// As in one transfer of a large fetch.
const BLOCKS_PER_EXCHANGE: usize = 4;
const KEY: &[u8] = b"pattern";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The host that runs `bandwidth --listen`
    #[arg(value_name = "HOST:PORT", required_unless_present = "listen")]
    from: Option<String>,
    /// Waits here to be measured, until Ctrl-C
    #[arg(long, value_name = "ADDRESS", conflicts_with = "from")]
    listen: Option<SocketAddr>,
    /// How long each transport is measured
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// How many streams receive at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=128))]
    streams: u8,
    /// The RDMA devices to use, separated by commas [default: all]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    devices: Vec<String>,
}

#[derive(Serialize)]
struct Report {
    tcp: Run,
    rdma: Run,
    /// The ports here.
    ports: Vec<String>,
    /// Why some of the second run's bytes went over TCP.
    fallback: Option<String>,
}

#[derive(Serialize)]
struct Run {
    bytes: u64,
    rdma_bytes: u64,
    seconds: f64,
    /// The receiver's, with its hashing.
    cpu_seconds: f64,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let arena = Arena::new((usize::from(args.streams) * BLOCK_BYTES) as u64)?;
    let rdma = Rdma::open(&args.devices).context("cannot use RDMA")?;
    // SAFETY: an arena stays mapped while it has a clone, and this one is new.
    unsafe { rdma.register(arena.addresses(), arena.clone()) }?;
    let work = async {
        match (args.listen, &args.from) {
            (Some(address), _) => listen(address, arena, rdma).await,
            (None, from) => {
                compare(&args, from.as_deref().expect("clap requires it"), &arena, rdma, output).await
            }
        }
    };
    LocalSet::new().run_until(work).await
}

async fn listen(address: SocketAddr, arena: Arena, rdma: Arc<Rdma>) -> anyhow::Result<()> {
    let (block, bytes) = pattern();
    let mut draft = arena.reserve(&[block.len])?;
    draft.block_mut(0).copy_from_slice(&bytes);
    let chunk = Arc::new(draft.seal(&namespace(), &[block])?);
    let listener = Listener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    eprintln!("Listening on {}, with {}", listener.local_addr()?, rdma.figures().ports.join(", "));
    let transport =
        listener.streams_only().rdma(Some(rdma)).start(&sender(address.to_string()), CLUSTER, None)?;
    transport.streams.serve(Service::Chunks, move |_, stream| send(&arena, &chunk, stream));
    Ok(tokio::signal::ctrl_c().await?)
}

fn send(arena: &Arena, chunk: &Arc<Chunk>, stream: &mut Stream) -> io::Result<()> {
    let block = (chunk.offset(0)..chunk.offset(0) + BLOCK_BYTES as u64, chunk.data(0));
    stream.receive::<()>(Turn)?;
    stream.write_mapped(arena.descriptors()[0], &vec![block; BLOCKS_PER_EXCHANGE], chunk.clone(), Turn)?;
    stream.receive(Turn)
}

async fn compare(
    args: &Args,
    from: &str,
    arena: &Arena,
    rdma: Arc<Rdma>,
    output: Output,
) -> anyhow::Result<()> {
    let tcp = measure(args, from, arena, None).await.context("over TCP")?;
    let run = measure(args, from, arena, Some(rdma.clone())).await.context("over RDMA")?;
    let mut figures = rdma.figures();
    let (run, fallback) = (Run { rdma_bytes: figures.received_bytes, ..run }, figures.tcp_peers.pop());
    let report =
        Report { tcp, rdma: run, ports: figures.ports, fallback: fallback.map(|(_, reason)| reason) };
    output.print(&report);
    ensure!(report.rdma.rdma_bytes > 0, "nothing went by RDMA");
    Ok(())
}

async fn measure(args: &Args, from: &str, arena: &Arena, rdma: Option<Arc<Rdma>>) -> anyhow::Result<Run> {
    // Each run is a later life, so that the listener holds nothing of an earlier one against it.
    let life = Incarnation(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
    let (listener, sender) = (Listener::bind("127.0.0.1:0")?.rdma(rdma), sender(from.into()));
    let receiver = member("receiver", life, listener.local_addr()?.to_string());
    let Transport { links, streams } = listener.start(&receiver, CLUSTER, None)?;
    links.set_member(&sender);
    let (arena, count, time, version) = (arena.clone(), args.streams, args.time, pattern().0.version);
    let run = move || {
        let (start, cpu_before) = (Instant::now(), cpu_time());
        let receive = || receive(&streams, sender.id, &arena, version, start + time);
        let bytes = thread::scope(|scope| {
            let threads = Vec::from_iter((0..count).map(|_| scope.spawn(receive)));
            threads
                .into_iter()
                .map(|thread| thread.join().expect("it does not panic"))
                .sum::<anyhow::Result<_>>()
        })?;
        let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), (cpu_time() - cpu_before).as_secs_f64());
        Ok(Run { bytes, rdma_bytes: 0, seconds, cpu_seconds })
    };
    spawn_blocking(run).await?
}

/// Receives and verifies blocks until `end`, and returns their bytes.
fn receive(
    streams: &Streams,
    from: NodeId,
    arena: &Arena,
    version: Version,
    end: Instant,
) -> anyhow::Result<u64> {
    let (mut stream, mut draft) =
        (streams.connect(from, Service::Chunks)?, arena.reserve(&[BLOCK_BYTES as u32])?);
    let (place, namespace, mut bytes) = (draft.block_mut(0), namespace(), 0);
    while bytes == 0 || Instant::now() < end {
        stream.send(&(), Turn)?;
        for _ in 0..BLOCKS_PER_EXCHANGE {
            // Or else the last block would pass for this one.
            place[BLOCK_BYTES - 1] ^= 1;
            stream.read_exact(place, Turn)?;
            ensure!(Version::of(&namespace, KEY, place) == version, "a block arrived damaged");
            bytes += BLOCK_BYTES as u64;
        }
        stream.send(&(), Turn)?;
    }
    Ok(bytes)
}

fn pattern() -> (BlockInfo, Vec<u8>) {
    let bytes = Vec::from_iter((0..BLOCK_BYTES).map(|at| (at % 251) as u8));
    let (key, version) = (Key::new(KEY).expect("it is short"), Version::of(&namespace(), KEY, &bytes));
    (BlockInfo { key, version, len: BLOCK_BYTES as u32 }, bytes)
}

fn namespace() -> Namespace {
    Namespace::new("bandwidth").expect("it is short")
}

fn sender(address: String) -> Member {
    member("sender", Incarnation(1), address)
}

fn member(name: &str, incarnation: Incarnation, address: String) -> Member {
    let name = Name::new(name).expect("it is short");
    Member::new(name, incarnation, address)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |(name, run): (&str, &Run)| {
            [
                name.to_owned(),
                format!("{}/s", ByteSize((run.bytes as f64 / run.seconds) as u64).display().si()),
                format!("{:.2}", run.cpu_seconds / run.seconds),
                format!("{}%", run.rdma_bytes * 100 / run.bytes),
            ]
        };
        let rows = [("TCP", &self.tcp), ("RDMA", &self.rdma)].map(row);
        writeln!(
            f,
            "{}",
            table(["TRANSPORT", "RECEIVED AND HASHED", "CORES HERE", "BY RDMA"], rows.into_iter())
        )?;
        writeln!(f, "\nPorts here: {}", self.ports.join(", "))?;
        self.fallback.iter().try_for_each(|reason| writeln!(f, "It fell back to TCP: {reason}"))
    }
}
