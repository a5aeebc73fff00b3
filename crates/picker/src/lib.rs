//! An endpoint picker, as Kubernetes' Gateway API Inference Extension defines it.
//!
//! Envoy shows it each request over `ext_proc`, and it answers which engines to try. It carries no response and is
//! no proxy. All that it knows is a hint, so it keeps nothing on disk, several can run side by side, and it goes on
//! picking while the layer is down.
//!
//! `pool` decides. `homes` asks the layer, `engines` asks the engines, and `exchange` speaks with Envoy.

mod engines;
mod exchange;
mod ext_proc;
mod homes;
mod pool;
mod request;
mod server;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::homes::Homes;
use crate::pool::Pool;
use crate::request::Request;

/// How a picker is set up.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where Envoy connects.
    pub listen: SocketAddr,
    /// A file with a line `IP:PORT NODE` for each engine. It is read again every second.
    pub endpoints: PathBuf,
    /// The socket of any node.
    pub socket: PathBuf,
    /// The namespaces in which sessions are looked up, with `*` for any text.
    pub namespace: String,
    /// How long a request waits for the layer to name its session's home.
    pub lookup_timeout: Duration,
}

struct Picker {
    pool: Arc<Mutex<Pool>>,
    homes: Homes,
}

/// Serves for ever, unless it cannot start.
pub async fn run(config: Config) -> io::Result<()> {
    let pool = Arc::new(Mutex::new(Pool::new()));
    let engines = engines::follow(&config.endpoints, pool.clone())?;
    let listener = TcpListener::bind(config.listen).await;
    let listener =
        listener.map_err(|error| io::Error::other(format!("cannot listen on {}: {error}", config.listen)))?;
    tracing::info!(address = %listener.local_addr()?, "picking endpoints");
    let picker = Arc::new(Picker { pool, homes: Homes::new(&config) });
    tokio::select! {
        never = engines => never,
        never = picker.homes.follow(&picker.pool) => never,
        outcome = server::serve(listener, picker.clone()) => outcome.map_err(io::Error::other),
    }
}

impl Picker {
    /// The engines to try, the best first.
    async fn pick(&self, request: &Request) -> Vec<SocketAddr> {
        let homes = match &request.session {
            Some(session) => self.homes.of(session).await,
            None => Vec::new(),
        };
        let picked = self.pool.lock().pick(request, &homes);
        tracing::debug!(session = request.session, ?homes, ?picked);
        picked
    }
}
