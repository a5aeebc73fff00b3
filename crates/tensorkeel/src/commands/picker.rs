//! `tensorkeel picker`: tells Envoy which engine gets each request.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tensorkeel_picker::Config;

const THREADS: usize = 4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A file with a line `IP:PORT NODE` for each engine, which is read again every second
    #[arg(long, value_name = "FILE")]
    endpoints: PathBuf,
    /// Where Envoy connects, without TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9002")]
    listen: SocketAddr,
    /// The namespaces of the engines' sessions, with * for any text. The default fits vLLM's first rank
    #[arg(long, short, value_name = "PATTERN", default_value = "vllm/*/r0of*")]
    namespace: String,
    /// How long a request waits for the layer to name its session's home
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, default_value = "100ms")]
    lookup_timeout: Duration,
    /// The socket of a node, which need not be running yet [default: that of this machine's node]
    #[arg(long, env = SOCKET_VARIABLE, value_name = "PATH")]
    socket: Option<PathBuf>,
}

pub(crate) fn run(Args { endpoints, listen, namespace, lookup_timeout, socket }: Args) -> anyhow::Result<()> {
    let config = Config {
        listen,
        endpoints,
        socket: socket.unwrap_or_else(default_socket),
        namespace,
        lookup_timeout,
    };
    crate::log_queue::start()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    Ok(runtime.block_on(tensorkeel_picker::run(config))?)
}
