//! `tensorkeel picker`: tells Envoy which engine gets each request.

use std::net::SocketAddr;
use std::path::PathBuf;

use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tensorkeel_picker::{Config, LOOKUP_TIMEOUT};

const THREADS: usize = 4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A file with a line `IP:PORT NODE` for each engine, which is read again every second
    #[arg(long, value_name = "FILE")]
    endpoints: PathBuf,
    /// Where Envoy connects
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9002")]
    listen: SocketAddr,
    /// A directory with ca.crt, tls.crt and tls.key. Callers then need TLS, and a certificate from that authority, and may also free sessions
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listens beyond loopback without --certs, where anybody may call it and prompts travel in clear
    #[arg(long, conflicts_with = "certs")]
    insecure: bool,
    /// The namespaces of the engines' sessions, with * for any text. Repeat it for more. The default fits vLLM's first rank, and SGLang
    #[arg(long, short, value_name = "PATTERN", default_values = ["vllm/*/r0of*", "sglang/*"])]
    namespace: Vec<String>,
    /// How long a request waits to hear where its session is
    #[arg(long, value_name = "DURATION", default_value_t = LOOKUP_TIMEOUT.into())]
    lookup_timeout: humantime::Duration,
    // No turn fetches for the sake of balance. Off because a busy engine is then relieved only by the `sessions` policy
    // (journal/routing-by-cost.md). Turn it on where links are too slow for moves.
    /// Keeps each conversation with its engine, however busy that is
    #[arg(long)]
    stay_home: bool,
    /// The socket of a node, which need not be running yet [default: that of this machine's node]
    #[arg(long, env = SOCKET_VARIABLE, value_name = "PATH")]
    socket: Option<PathBuf>,
}

pub(crate) fn run(
    Args { endpoints, listen, certs, insecure, namespace, lookup_timeout, stay_home, socket }: Args,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        certs.is_some() || insecure || listen.ip().to_canonical().is_loopback(),
        "other machines can reach {listen}, and the picker sees every prompt: give --certs, or --insecure"
    );
    let config = Config {
        certs,
        listen,
        endpoints,
        socket: socket.unwrap_or_else(default_socket),
        namespaces: namespace,
        lookup_timeout: lookup_timeout.into(),
        stay_home,
    };
    crate::log_queue::start()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    Ok(runtime.block_on(tensorkeel_picker::run(config))?)
}
