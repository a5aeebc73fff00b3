//! Mutual TLS 1.3, by which both ends of a connection prove that they are members.
//!
//! A member is whoever holds a certificate for [`MEMBER_NAME`] from the cluster's authority. Which member it is
//! follows in the `Hello`, on its word. Whether a stream stays encrypted after its greeting is agreed through
//! ALPN, where nobody can tamper with it: it does if either end wants that.

mod greeting;
mod session;

use std::io;
use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, UnbufferedClientConnection, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, UnbufferedServerConnection, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tensorkeel_trust::{Credentials, MEMBER_NAME};

pub(crate) use self::greeting::{Handshakes, Queue};
use self::session::Side;
pub(crate) use self::session::Tls;
use crate::handshake::invalid_data;

const CLEAR_PAYLOADS: &[u8] = b"tensorkeel-clear";
const ENCRYPTED_PAYLOADS: &[u8] = b"tensorkeel";

/// What a node needs to prove its membership, and to check that of others.
#[derive(Clone)]
pub struct Security {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

/// What a node wants for the bytes on its streams.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Payloads {
    /// They go straight from one arena to another, unless the peer wants them encrypted.
    Clear,
    /// They stay inside TLS.
    Encrypted,
}

impl Security {
    /// Fails unless peers that trust the same authorities would accept `credentials` now.
    pub fn new(credentials: &Credentials, payloads: Payloads) -> io::Result<Self> {
        Self::configure(credentials, payloads).map_err(invalid_data)
    }

    fn configure(
        credentials: &Credentials,
        payloads: Payloads,
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        #[allow(
            deprecated,
            reason = "it has no post-quantum key exchange, but aws-lc is far larger to build"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        credentials.authorities().into_iter().try_for_each(|authority| roots.add(authority))?;
        let (roots, chain) = (Arc::new(roots), credentials.chain());
        let of_callees =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let of_callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        of_callers.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        of_callees.verify_server_cert(&chain[0], &chain[1..], &member_name(), &[], UnixTime::now())?;

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(of_callees)
            .with_client_auth_cert(chain.clone(), credentials.key())?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(of_callers)
            .with_single_cert(chain, credentials.key())?;
        // Connections are kept for long, so a ticket would hardly ever be used.
        client.resumption = Resumption::disabled();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.alpn_protocols = match payloads {
            Payloads::Clear => vec![CLEAR_PAYLOADS.into(), ENCRYPTED_PAYLOADS.into()],
            Payloads::Encrypted => vec![ENCRYPTED_PAYLOADS.into()],
        };
        client.alpn_protocols = server.alpn_protocols.clone();
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    /// A session whose first record is ready to be sent.
    pub(crate) fn caller(&self) -> io::Result<Box<Tls>> {
        let side = UnbufferedClientConnection::new(self.client.clone(), member_name());
        Tls::start(Side::Caller(side.map_err(invalid_data)?), &[])
    }

    /// A session for a caller that has sent `opening` so far.
    pub(crate) fn callee(&self, opening: &[u8]) -> io::Result<Box<Tls>> {
        let side = UnbufferedServerConnection::new(self.server.clone());
        Tls::start(Side::Callee(side.map_err(invalid_data)?), opening)
    }
}

fn member_name() -> ServerName<'static> {
    ServerName::try_from(MEMBER_NAME).expect("it is a DNS name")
}
