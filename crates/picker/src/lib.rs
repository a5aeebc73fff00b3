//! An endpoint picker, as Kubernetes' Gateway API Inference Extension defines it.
//!
//! Envoy shows it each request over `ext_proc`, and it answers which engines to try. It carries no response and is
//! no proxy. All that it knows is a hint, so it keeps nothing on disk, several can run side by side, and it goes on
//! picking while the layer is down.
//!
//! `pool` decides, for `picker`. `homes` follows the layer, `engines` asks the engines, and `exchange` speaks with Envoy.
//! `sessions` serves agent platforms on the same port.

mod caller;
mod conversations;
mod engines;
mod exchange;
mod ext_proc;
mod homes;
mod picker;
mod pool;
mod request;
mod server;
mod sessions;
mod tls;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;

pub use crate::engines::SCRAPE_INTERVAL;
use crate::homes::Homes;
pub use crate::picker::Picker;
pub use crate::request::{Model, Request};

/// How long a request waits by default to hear where its session is.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);

/// How a picker is set up.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where Envoy connects.
    pub listen: SocketAddr,
    /// A directory of credentials. With it, only callers that its authority has signed for are served, over TLS.
    pub certs: Option<PathBuf>,
    /// A file with a line `IP:PORT NODE` for each engine. It is read again every second.
    pub endpoints: PathBuf,
    /// The socket of any node.
    pub socket: PathBuf,
    /// The namespaces in which sessions are looked up, with `*` for any text.
    pub namespaces: Vec<String>,
    /// How long a request waits to hear where its session is.
    pub lookup_timeout: Duration,
    /// Load never moves a conversation.
    pub stay_home: bool,
}

/// What all of Envoy's streams share.
struct Service {
    picker: Picker,
    homes: Homes,
}

/// Serves for ever, unless it cannot start.
pub async fn run(config: Config) -> io::Result<()> {
    let picker = Picker::new(&BTreeMap::new(), config.stay_home);
    let engines = engines::follow(&config.endpoints, picker.pool.clone())?;
    let tls = config.certs.clone().map(tls::Tls::new).transpose()?;
    let listener = TcpListener::bind(config.listen).await;
    let listener =
        listener.map_err(|error| io::Error::other(format!("cannot listen on {}: {error}", config.listen)))?;
    tracing::info!(address = %listener.local_addr()?, "picking endpoints");
    let service = Arc::new(Service { picker, homes: Homes::new(&config) });
    tokio::select! {
        never = engines => never,
        never = service.homes.follow(&service.picker.pool) => never,
        outcome = server::serve(listener, tls, service.clone()) => outcome.map_err(io::Error::other),
    }
}
