//! A caller's connection, which fails once its certificate is revoked.

use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tensorkeel_trust::Credentials;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;
use tonic::transport::server::Connected;

/// Nothing is read from a caller by revocations that are older.
const MAX_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Caller<S> {
    stream: TlsStream<S>,
    credentials: Credentials,
    dir: PathBuf,
    judged: Instant,
}

impl<S> Caller<S> {
    pub(crate) fn new(stream: TlsStream<S>, credentials: Credentials, dir: PathBuf) -> io::Result<Self> {
        let mut this = Self { stream, credentials, dir, judged: Instant::now() };
        this.judge().map(|()| this)
    }

    fn judge(&mut self) -> io::Result<()> {
        if self.stream.get_ref().1.peer_certificates().is_none_or(|chain| self.credentials.revokes(chain)) {
            return Err(io::Error::other("its certificate has been revoked"));
        }
        self.judged = Instant::now();
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Caller<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.judged.elapsed() >= MAX_AGE {
            match self.credentials.with_revocations_of(&self.dir) {
                Ok(newer) => self.credentials = newer,
                Err(error) => tracing::warn!(%error, "cannot read the revocations"),
            }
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
