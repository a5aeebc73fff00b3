//! Mutual TLS 1.3, by which both ends of a connection prove that they are members.
//!
//! A member is whoever holds a certificate for [`MEMBER_NAME`] from the cluster's authority. Which member it is
//! follows in the `Hello`, on its word. Whether a stream stays encrypted after its greeting is agreed through
//! ALPN, where nobody can tamper with it: it does if either end wants that. A caller always does for saves.

mod admissions;
mod cipher;
mod greeting;
mod records;
mod session;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, UnbufferedServerConnection, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tensorkeel_trust::{Credentials, MEMBER_NAME, ShortChains};
use tokio::sync::watch;

pub(crate) use self::admissions::Admission;
use self::admissions::Admissions;
pub(crate) use self::greeting::{Handshakes, Queue, only_frame};
pub(crate) use self::records::{HEADER_BYTES, MAX_RECORD_BYTES, Records};
use self::session::Side;
pub(crate) use self::session::{Tls, withdrawn};
use crate::handshake::invalid_data;

const CLEAR_PAYLOADS: &[u8] = b"tensorkeel-clear";
const ENCRYPTED_PAYLOADS: &[u8] = b"tensorkeel";

/// What a node needs to prove its membership, and to check that of others. Clones share it.
#[derive(Clone)]
pub struct Security(Arc<Shared>);

struct Shared {
    payloads: Payloads,
    /// Under one lock, so that a peer is either judged by the new credentials or reviewed with the others.
    state: Mutex<(Arc<Configs>, Admissions)>,
    reviewed: watch::Sender<()>,
}

/// What one set of credentials makes of TLS.
#[derive(Clone)]
struct Configs {
    client: Arc<ClientConfig>,
    /// The same, for a stream that must not leave TLS.
    encrypting_client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    credentials: Credentials,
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
        let configs = Arc::new(Configs::new(credentials, payloads).map_err(invalid_data)?);
        let state = Mutex::new((configs, Admissions::default()));
        Ok(Self(Arc::new(Shared { payloads, state, reviewed: watch::Sender::new(()) })))
    }

    /// Uses `credentials` for new connections, and ends those of peers that they no longer trust.
    ///
    /// It fails as [`Self::new`] does, and then changes nothing. It verifies a signature for each peer, so keep it
    /// off the control thread.
    pub fn renew(&self, credentials: &Credentials) -> io::Result<()> {
        self.adopt(Configs::new(credentials, self.0.payloads).map_err(invalid_data)?);
        Ok(())
    }

    /// Takes only the revocations of `credentials`, which may have expired. Call it on the thread that renews.
    pub fn revoke(&self, credentials: &Credentials) {
        let current = self.0.state.lock().0.clone();
        self.adopt(Configs { credentials: credentials.clone(), ..Configs::clone(&current) });
    }

    fn adopt(&self, configs: Configs) {
        let configs = Arc::new(configs);
        let held = {
            let (current, admissions) = &mut *self.0.state.lock();
            *current = configs.clone();
            admissions.held()
        };
        for (chain, admission) in held {
            admission.review(|since| !configs.credentials.revokes(&chain) && configs.trusts(&chain, since));
        }
        self.0.reviewed.send_replace(());
    }

    /// Changes whenever admissions may have been withdrawn.
    pub(crate) fn reviews(&self) -> watch::Receiver<()> {
        self.0.reviewed.subscribe()
    }

    /// A session whose first record is ready to be sent.
    pub(crate) fn caller(&self) -> io::Result<Box<Tls>> {
        self.caller_with(|configs| &configs.client)
    }

    /// The same, for a stream that stays encrypted whatever either end wants for payloads.
    pub(crate) fn encrypting_caller(&self) -> io::Result<Box<Tls>> {
        self.caller_with(|configs| &configs.encrypting_client)
    }

    fn caller_with(&self, pick: impl FnOnce(&Configs) -> &Arc<ClientConfig>) -> io::Result<Box<Tls>> {
        let configs = self.0.state.lock().0.clone();
        let side = UnbufferedClientConnection::new(pick(&configs).clone(), member_name());
        Tls::start(Side::Caller(side.map_err(invalid_data)?), (self.clone(), configs), &[])
    }

    /// A session for a caller that has sent `opening` so far.
    pub(crate) fn callee(&self, opening: &[u8]) -> io::Result<Box<Tls>> {
        let configs = self.0.state.lock().0.clone();
        let side = UnbufferedServerConnection::new(configs.server.clone());
        Tls::start(Side::Callee(side.map_err(invalid_data)?), (self.clone(), configs), opening)
    }

    /// Records a peer whose `chain` has just been verified by `used`. A revoked one is withdrawn from the start.
    fn admit(&self, chain: &[CertificateDer<'static>], used: &Arc<Configs>) -> Arc<Admission> {
        let (current, admissions) = &mut *self.0.state.lock();
        let admission = admissions.admit(chain);
        admission.review(|since| {
            !current.credentials.revokes(chain)
                && (Arc::ptr_eq(current, used) || current.trusts(chain, since))
        });
        admission
    }
}

impl Configs {
    fn new(
        credentials: &Credentials,
        payloads: Payloads,
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        #[allow(
            deprecated,
            reason = "it has no post-quantum key exchange, but the other crates have only ring"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        credentials.authorities().into_iter().try_for_each(|authority| roots.add(authority))?;
        let (roots, chain) = (Arc::new(roots), credentials.chain());
        let of_callees = credentials.server_verifier()?;
        let of_callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let of_callers = Arc::new(ShortChains(of_callers));
        of_callers.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        of_callees.verify_server_cert(&chain[0], &chain[1..], &member_name(), &[], UnixTime::now())?;

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(of_callees)
            .with_client_auth_cert(chain.clone(), credentials.key())?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(of_callers.clone())
            .with_single_cert(chain, credentials.key())?;
        // Connections are kept for long, so a ticket would hardly ever be used.
        client.resumption = Resumption::disabled();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        // For `records`.
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        server.alpn_protocols = match payloads {
            Payloads::Clear => vec![CLEAR_PAYLOADS.into(), ENCRYPTED_PAYLOADS.into()],
            Payloads::Encrypted => vec![ENCRYPTED_PAYLOADS.into()],
        };
        client.alpn_protocols = server.alpn_protocols.clone();
        let mut encrypting_client = client.clone();
        encrypting_client.alpn_protocols = vec![ENCRYPTED_PAYLOADS.into()];
        let (client, encrypting_client) = (Arc::new(client), Arc::new(encrypting_client));
        Ok(Self {
            client,
            encrypting_client,
            server: Arc::new(server),
            verifier: of_callers,
            credentials: credentials.clone(),
        })
    }

    /// Whether `chain` was signed by one of the authorities, and was valid `at` that time.
    fn trusts(&self, chain: &[CertificateDer], at: UnixTime) -> bool {
        self.verifier.verify_client_cert(&chain[0], &chain[1..], at).is_ok()
    }
}

fn member_name() -> ServerName<'static> {
    ServerName::try_from(MEMBER_NAME).expect("it is a DNS name")
}
