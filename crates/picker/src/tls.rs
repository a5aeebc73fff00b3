//! Mutual TLS for the picker's callers. Each handshake goes by the files as they are when it begins.

use std::error::Error;
use std::future::ready;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use rustls::ServerConfig;
use tensorkeel_trust::Credentials;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;

use crate::caller::{Caller, verifier};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HANDSHAKES: usize = 512;

type Failure = Box<dyn Error + Send + Sync>;

/// A directory of credentials.
#[derive(Clone)]
pub(crate) struct Tls(PathBuf);

impl Tls {
    pub(crate) fn new(dir: PathBuf) -> io::Result<Self> {
        let this = Self(dir);
        this.load().map_err(io::Error::other)?;
        Ok(this)
    }

    /// Those of `connections` whose callers prove themselves.
    pub(crate) fn admit<S: AsyncRead + AsyncWrite + Unpin>(
        self,
        connections: impl Stream<Item = io::Result<S>>,
    ) -> impl Stream<Item = io::Result<Caller<S>>> {
        connections.map(move |it| self.clone().greet(it)).buffer_unordered(MAX_HANDSHAKES).filter_map(|it| {
            ready(it.inspect_err(|error| tracing::debug!(%error, "refused a caller")).ok().map(Ok))
        })
    }

    async fn greet<S: AsyncRead + AsyncWrite + Unpin>(
        self,
        stream: io::Result<S>,
    ) -> Result<Caller<S>, Failure> {
        let stream = stream?;
        let (credentials, acceptor) =
            self.load().inspect_err(|error| tracing::warn!(%error, "cannot take callers"))?;
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
        Ok(Caller::new(stream, credentials, self.0)?)
    }

    #[allow(deprecated, reason = "ring is the only provider")]
    fn load(&self) -> Result<(Credentials, TlsAcceptor), Failure> {
        let credentials = Credentials::load(&self.0)?;
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier(&credentials)?)
            .with_single_cert(credentials.chain(), credentials.key())?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok((credentials, Arc::new(config).into()))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use rustls::RootCertStore;
    use tensorkeel_trust::{Authority, CERTIFICATE_FILE, MEMBER_NAME, Role};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    #[allow(deprecated, reason = "ring is the only provider")]
    async fn only_a_caller_with_a_certificate_that_counts_is_admitted() -> Result<(), Failure> {
        let (ours, theirs) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let issue = |authority: &tempfile::TempDir, role, name| {
            let dir = authority.path().join(name);
            Authority::open(authority.path())?.issue(role, Duration::from_secs(3600), &dir)?;
            Credentials::load(&dir)
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(issue(&ours, Role::Node, "picker")?.authorities());
        let callers = [
            (Some(issue(&ours, Role::Operator, "gateway")?), 1),
            (Some(issue(&ours, Role::Operator, "lost")?), 0),
            (Some(issue(&theirs, Role::Operator, "stranger")?), 0),
            (None, 0),
        ];
        let (tls, authority) = (Tls::new(ours.path().join("picker"))?, Authority::open(ours.path())?);
        authority.revoke(&ours.path().join("lost").join(CERTIFICATE_FILE))?;
        authority.give_revocations(&tls.0)?;

        for (caller, expected) in callers {
            let config = rustls::ClientConfig::builder().with_root_certificates(roots.clone());
            let config = match caller {
                Some(it) => config.with_client_auth_cert(it.chain(), it.key())?,
                None => config.with_no_client_auth(),
            };
            let (near, far) = tokio::io::duplex(1 << 16);
            let call =
                tokio_rustls::TlsConnector::from(Arc::new(config)).connect(MEMBER_NAME.try_into()?, near);
            let (admitted, _) =
                tokio::join!(tls.clone().admit(futures::stream::iter([Ok(far)])).count(), call);
            assert_eq!(admitted, expected);
        }
        Ok(())
    }

    #[tokio::test]
    async fn an_open_connection_ends_once_its_caller_is_revoked() -> Result<(), Failure> {
        check_that_it_ends_after(|authority, picker, gateway| {
            authority.revoke(&gateway.join(CERTIFICATE_FILE))?;
            authority.give_revocations(picker)?;
            Ok(())
        })
        .await
    }

    #[tokio::test]
    async fn an_open_connection_ends_once_its_authority_is_replaced() -> Result<(), Failure> {
        check_that_it_ends_after(|_, picker, _| {
            Authority::open(tempfile::tempdir()?.path())?.issue(
                Role::Node,
                Duration::from_secs(3600),
                picker,
            )?;
            Ok(())
        })
        .await
    }

    /// `change` gets the authority, and the picker's and the caller's directories.
    #[allow(deprecated, reason = "ring is the only provider")]
    async fn check_that_it_ends_after(
        change: fn(&Authority, &Path, &Path) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let ours = tempfile::tempdir()?;
        let authority = Authority::open(ours.path())?;
        let [picker, gateway] = ["picker", "gateway"].map(|name| ours.path().join(name));
        authority.issue(Role::Node, Duration::from_secs(3600), &picker)?;
        authority.issue(Role::Operator, Duration::from_secs(3600), &gateway)?;
        let (caller, mut roots) = (Credentials::load(&gateway)?, RootCertStore::empty());
        roots.add_parsable_certificates(caller.authorities());
        let config = rustls::ClientConfig::builder()
            .with_root_certificates(roots)
            .with_client_auth_cert(caller.chain(), caller.key())?;
        let (near, far) = tokio::io::duplex(1 << 16);
        let call = tokio_rustls::TlsConnector::from(Arc::new(config)).connect(MEMBER_NAME.try_into()?, near);
        let (far, near) = tokio::join!(Tls::new(picker.clone())?.greet(Ok(far)), call);
        let (mut far, mut near) = (far?, near?);

        for expected in [Some(7), None] {
            tokio::time::sleep(Duration::from_millis(1100)).await;
            near.write_u8(7).await?;
            near.flush().await?;
            assert_eq!(far.read_u8().await.ok(), expected);
            if expected.is_some() {
                change(&authority, &picker, &gateway)?;
            }
        }
        Ok(())
    }
}
