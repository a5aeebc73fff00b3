//! The optional HTTP server: metrics, health, a read-only API and the live page.
//!
//! It has a thread of its own, so no client can hold up the control thread, and [`bridge`] bounds what all clients
//! together can ask of that. Whatever shows the names of sessions is served only to this machine, unless the
//! operator has made it public. [`access`] can also require TLS and a token.

mod access;
mod bridge;
mod metrics;
mod routes;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use self::access::{Tls, Token};
use self::bridge::Bridge;
use self::routes::Routes;
use crate::NodeError;
use crate::certificates::Certificates;
use crate::inspect::Inspector;

/// A further connection closes the oldest of the address that has the most.
/// So idlers neither use up descriptors nor keep a health probe waiting.
const MAX_CONNECTIONS: usize = 256;
/// A connection serves one request, and is closed after this long even if its client is still reading.
const CONNECTION_TIME: Duration = Duration::from_secs(15);
const HEADER_TIME: Duration = Duration::from_secs(3);
const MAX_HEADER_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Where and to whom HTTP is served.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HttpConfig {
    /// Where to listen.
    pub listen: SocketAddr,
    /// Whether other machines get the page and the API, and not only metrics and health.
    pub public: bool,
    /// The directory of the certificate for HTTPS, if that is served.
    pub certs: Option<PathBuf>,
    /// The file with the token that clients must show, if they must.
    pub token_file: Option<PathBuf>,
}

/// A running server. Until it is attached, it says that the node is alive and not ready.
pub(crate) struct Http {
    pub(crate) url: String,
    bridge: Arc<Bridge>,
}

impl HttpConfig {
    /// Fails as a node would that could not use the token.
    pub(crate) fn check_token(&self) -> Result<(), NodeError> {
        self.token_file.as_deref().map_or(Ok(()), Token::check)
    }
}

impl Http {
    pub(crate) fn start(config: &HttpConfig, certificates: &Certificates) -> Result<Self, NodeError> {
        let tls = config.certs.as_deref().map(|dir| Tls::follow(dir, certificates)).transpose()?;
        let token = config.token_file.as_deref().map(Token::follow).transpose()?;
        if token.is_some() && tls.is_none() && !config.listen.ip().is_loopback() {
            tracing::warn!("without --http-certs, whoever can read the network learns the token");
        }
        Self::listen(config, tls.unwrap_or_default(), token)
            .map_err(NodeError::doing(format!("serve HTTP on {}", config.listen)))
    }

    fn listen(config: &HttpConfig, tls: Tls, token: Option<Token>) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(config.listen)?;
        listener.set_nonblocking(true)?;
        let (address, bridge) = (listener.local_addr()?, Arc::<Bridge>::default());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let routes = Arc::new(Routes { bridge: bridge.clone(), public: config.public, token });
        let url = format!("{}://{address}", if config.certs.is_some() { "https" } else { "http" });
        std::thread::Builder::new()
            .name("http".into())
            .spawn(move || runtime.block_on(accept(listener, tls, routes)))?;
        tracing::info!(%address, public = config.public, "serving HTTP");
        Ok(Self { url, bridge })
    }

    /// Starts to answer from `inspector`. Must be called on the control thread.
    pub(crate) fn attach(&self, inspector: Rc<Inspector>) {
        self.bridge.attach(inspector);
    }
}

async fn accept(listener: TcpListener, tls: Tls, routes: Arc<Routes>) {
    let mut open = VecDeque::<(IpAddr, JoinHandle<_>)>::new();
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let (routes, acceptor) = (routes.clone(), tls.acceptor());
        let connection = async move {
            match acceptor {
                None => serve(stream, peer.ip(), routes).await,
                Some(it) => serve(timeout(HEADER_TIME, it.accept(stream)).await??, peer.ip(), routes).await,
            }
        };
        open.retain(|(_, connection)| !connection.is_finished());
        if open.len() == MAX_CONNECTIONS {
            let mut counts = foldhash::HashMap::<IpAddr, usize>::default();
            open.iter().for_each(|&(client, _)| *counts.entry(client).or_default() += 1);
            let most = counts.values().max();
            let oldest = open.iter().position(|(client, _)| counts.get(client) == most);
            oldest.and_then(|at| open.remove(at)).inspect(|(_, connection)| connection.abort());
        }
        open.push_back((peer.ip(), tokio::spawn(timeout(CONNECTION_TIME, connection))));
    }
}

async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: IpAddr,
    routes: Arc<Routes>,
) -> io::Result<()> {
    let service = service_fn(move |request: hyper::Request<_>| {
        let (routes, (head, _)) = (routes.clone(), request.into_parts());
        async move { Ok::<_, Infallible>(routes.respond(&head, client).await) }
    });
    let mut server = http1::Builder::new();
    server
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIME)
        .max_buf_size(MAX_HEADER_BYTES)
        .keep_alive(false);
    server.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
