//! A caller's connection, which fails once its certificate is revoked, or its authority is no longer trusted.

use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustls::RootCertStore;
use rustls::pki_types::UnixTime;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use tensorkeel_trust::{Credentials, ShortChains};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;
use tonic::transport::server::Connected;

/// Nothing is read from a caller by files that are older.
const MAX_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Caller<S> {
    stream: TlsStream<S>,
    credentials: Credentials,
    dir: PathBuf,
    judged: Instant,
    /// Its certificate is judged as of this time, so mere expiry ends no connection.
    since: UnixTime,
    /// The contents of the last file of authorities by which it was.
    authorities: Vec<u8>,
}

impl<S> Caller<S> {
    pub(crate) fn new(stream: TlsStream<S>, credentials: Credentials, dir: PathBuf) -> io::Result<Self> {
        let (authorities, since) = (credentials.pem()[0].to_vec(), UnixTime::now());
        let mut this = Self { stream, credentials, dir, judged: Instant::now(), since, authorities };
        this.judge().map(|()| this)
    }

    fn judge(&mut self) -> io::Result<()> {
        if self.stream.get_ref().1.peer_certificates().is_none_or(|chain| self.credentials.revokes(chain)) {
            return Err(io::Error::other("its certificate has been revoked"));
        }
        self.judged = Instant::now();
        Ok(())
    }

    /// Files that cannot be loaded may be half replaced, and change nothing.
    fn check_authority(&mut self) -> io::Result<()> {
        let newer = Credentials::load(&self.dir).ok().filter(|it| it.pem()[0] != self.authorities);
        if let Some((newer, [own, rest @ ..])) = newer.zip(self.stream.get_ref().1.peer_certificates()) {
            verifier(&newer)?.verify_client_cert(own, rest, self.since).map_err(io::Error::other)?;
            self.authorities = newer.pem()[0].to_vec();
        }
        Ok(())
    }
}

/// Judges callers by the authorities of `credentials`.
#[allow(deprecated, reason = "ring is the only provider")]
pub(crate) fn verifier(credentials: &Credentials) -> io::Result<Arc<dyn ClientCertVerifier>> {
    let mut roots = RootCertStore::empty();
    credentials.authorities().into_iter().try_for_each(|it| roots.add(it)).map_err(io::Error::other)?;
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let callers = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build();
    Ok(Arc::new(ShortChains(callers.map_err(io::Error::other)?)))
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Caller<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.judged.elapsed() >= MAX_AGE {
            match self.credentials.with_revocations_of(&self.dir) {
                Ok(newer) => self.credentials = newer,
                Err(error) => tracing::warn!(%error, "cannot read the revocations"),
            }
            self.check_authority()?;
            self.judge()?;
        }
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Caller<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S> Connected for Caller<S> {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}
