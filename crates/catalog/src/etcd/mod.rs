//! A client for the small part of etcd's v3 gRPC API that is used here.
//!
//! A paused member accepts connections and never answers, and a request that was forwarded to a paused
//! leader is lost for seconds. So a call that stays unanswered is also sent to the next endpoint, and the
//! first answer wins. Every request must therefore be harmless when it is applied twice, or late.

pub(crate) mod cluster;
pub(crate) mod kv;
mod watch;

use std::error::Error;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::uri::PathAndQuery;
use tensorkeel_trust::Credentials;
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep_until};
use tonic::client::Grpc;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

pub(crate) use watch::{Changes, Watched};

use crate::{CatalogError, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// The wait before the next endpoint is tried too. It grows, so that a busy store is not buried in repeats.
const FIRST_TIMEOUT: Duration = Duration::from_millis(300);
/// etcd hangs up on clients that ping more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_millis(5500);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 256 << 20;

/// A request, which knows its method and its response.
pub(crate) trait Rpc: prost::Message + Clone + 'static {
    const PATH: &'static str;
    type Response: prost::Message + Default + 'static;
}

/// The members of one etcd cluster. Connections are made when they are first needed.
pub(crate) struct Etcd {
    /// Each channel is replaced when the credentials are.
    endpoints: Vec<(String, Sender<Channel>)>,
    has_credentials: bool,
    /// The endpoint that answered last.
    preferred: Sender<usize>,
    cut_off: Sender<bool>,
    requests: AtomicU64,
}

impl Etcd {
    pub(crate) fn new(endpoints: &[String], credentials: Option<&Credentials>) -> Result<Self> {
        if endpoints.is_empty() {
            return Err(CatalogError::Invalid("no etcd endpoint was given".into()));
        }
        Ok(Self {
            endpoints: endpoints
                .iter()
                .map(|url| Ok((url.clone(), Sender::new(channel(url, credentials)?))))
                .collect::<Result<_>>()?,
            has_credentials: credentials.is_some(),
            // Spreads a fleet's watches over the members.
            preferred: Sender::new(rand::random_range(0..endpoints.len())),
            cut_off: Sender::new(false),
            requests: AtomicU64::new(0),
        })
    }

    /// Calls and watches that are under way keep their connections.
    pub(crate) fn renew(&self, credentials: &Credentials) -> Result<()> {
        self.endpoints.iter().try_for_each(|(url, slot)| {
            channel(url, Some(credentials)).map(|new| drop(slot.send_replace(new)))
        })
    }

    pub(crate) fn requests(&self) -> u64 {
        self.requests.load(Ordering::Relaxed)
    }

    pub(crate) fn set_cut_off(&self, cut_off: bool) {
        self.cut_off.send_replace(cut_off);
    }

    pub(crate) async fn until_cut_off_is(&self, wanted: bool) {
        self.cut_off.subscribe().wait_for(|&cut_off| cut_off == wanted).await.expect("self is the sender");
    }

    pub(crate) async fn call<R: Rpc>(&self, request: R) -> Result<R::Response> {
        self.call_patiently(request, Duration::ZERO).await
    }

    /// The same, with more `patience` for the first endpoint. The second still gets its turn.
    pub(crate) async fn call_patiently<R: Rpc>(&self, request: R, patience: Duration) -> Result<R::Response> {
        self.bounded(self.race(&request, (FIRST_TIMEOUT + patience).min(CALL_TIMEOUT / 2))).await
    }

    /// Ends `work` at the timeout, or at an injected partition.
    async fn bounded<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.until_cut_off_is(true) => Err(cut_off()),
            result = work => result,
            () = tokio::time::sleep(CALL_TIMEOUT) => {
                Err(CatalogError::Unavailable(format!("no answer within {CALL_TIMEOUT:?}")))
            }
        }
    }

    async fn race<R: Rpc>(&self, request: &R, mut timeout: Duration) -> Result<R::Response> {
        let mut index = *self.preferred.borrow();
        let mut attempts = FuturesUnordered::new();
        let mut failures = 0;
        loop {
            attempts.push(async move { (index, self.attempt(index, request.clone()).await) });
            index = (index + 1) % self.endpoints.len();
            let next_attempt = Instant::now() + timeout;
            loop {
                let (answerer, status) = tokio::select! {
                    biased;
                    Some((answerer, result)) = attempts.next() => match result {
                        Ok(response) => {
                            self.preferred.send_if_modified(|old| std::mem::replace(old, answerer) != answerer);
                            return Ok(response);
                        }
                        Err(status) => (answerer, status),
                    },
                    () = sleep_until(next_attempt) => {
                        timeout = timeout.mul_f64(1.4);
                        break;
                    }
                };
                failures += 1;
                let error = self.error(answerer, &status);
                // Each endpoint gets one prompt turn. After that, failures must not drive a busy loop.
                if error.is_retryable() && failures < self.endpoints.len() {
                    break;
                } else if !error.is_retryable() || attempts.is_empty() {
                    return Err(error);
                }
            }
        }
    }

    async fn attempt<R: Rpc>(&self, index: usize, request: R) -> Result<R::Response, Status> {
        let path = PathAndQuery::from_static(R::PATH);
        let response =
            self.ready(index).await?.unary(Request::new(request), path, ProstCodec::default()).await?;
        Ok(response.into_inner())
    }

    async fn ready(&self, index: usize) -> Result<Grpc<Channel>, Status> {
        self.requests.fetch_add(1, Ordering::Relaxed);
        let mut grpc =
            Grpc::new(self.endpoints[index].1.borrow().clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        Ok(grpc)
    }

    fn error(&self, index: usize, status: &Status) -> CatalogError {
        let cause = std::iter::successors(status.source(), |&error| error.source()).last();
        let cause = cause.map_or_else(|| status.message().to_owned(), ToString::to_string);
        // An etcd that wants TLS just hangs up, so the cause alone would not tell.
        let how = if self.has_credentials { "" } else { ", called without certificates" };
        let text = format!("{}{how}: {cause}", self.endpoints[index].0);
        match status.code() {
            Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated => {
                CatalogError::Invalid(format!("etcd refused a request: {text}"))
            }
            _ => CatalogError::Unavailable(text),
        }
    }
}

fn cut_off() -> CatalogError {
    CatalogError::Unavailable("cut off by an injected partition".into())
}

fn channel(url: &str, credentials: Option<&Credentials>) -> Result<Channel> {
    if url.contains('@') {
        // The endpoint is not quoted, since it seems to hold a password.
        return Err(CatalogError::Invalid(
            "etcd knows its users by their certificates, not by its URL".into(),
        ));
    }
    let invalid = |why: &dyn Display| CatalogError::Invalid(format!("the etcd endpoint {url:?} {why}"));
    let usual_scheme = if credentials.is_some() { "https" } else { "http" };
    let (scheme, address) = url.split_once("://").unwrap_or((usual_scheme, url));
    let address = address.trim_end_matches('/');
    let host =
        address.rsplit_once(':').filter(|(host, port)| !host.contains('/') && port.parse::<u16>().is_ok());
    let (Some((host, _)), Ok(endpoint)) = (host, Endpoint::from_shared(format!("{scheme}://{address}")))
    else {
        return Err(invalid(&"is not host:port"));
    };
    let endpoint = match (scheme, credentials) {
        ("http", None) => endpoint,
        ("http", Some(_)) => {
            tracing::warn!(
                url,
                "etcd is reached without TLS, so whoever else reaches it controls the cluster"
            );
            endpoint
        }
        ("https", Some(credentials)) => {
            let [_, chain, key] = credentials.pem();
            let verifier = credentials
                .server_verifier()
                .map_err(|error| invalid(&format_args!("cannot use TLS: {error}")))?;
            let tls = ClientTlsConfig::new()
                .domain_name(host.trim_matches(['[', ']']))
                .identity(Identity::from_pem(chain, key))
                // A paused member never finishes its handshake, and no ping would find that out.
                .timeout(CALL_TIMEOUT);
            let cause = |error: tonic::transport::Error| error.source().unwrap_or(&error).to_string();
            endpoint
                .tls_config_with_verifier(tls, verifier)
                .map_err(|error| invalid(&format_args!("cannot use TLS: {}", cause(error))))?
        }
        ("https", None) => return Err(invalid(&"needs certificates: give --etcd-certs")),
        _ => return Err(invalid(&"is neither http:// nor https://")),
    };
    Ok(endpoint
        .connect_timeout(PING_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .connect_lazy())
}
