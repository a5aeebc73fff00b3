//! What the HTTP port can require of its clients: TLS, and a token. Both follow their files.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::header::{AUTHORIZATION, HeaderMap};
use parking_lot::Mutex;
use rustls::ServerConfig;
use tensorkeel_trust::Credentials;
use tokio_rustls::TlsAcceptor;

use crate::certificates::Certificates;
use crate::{NodeError, reload};

/// Nothing slows a client that guesses.
const MIN_TOKEN_BYTES: usize = 16;

/// The server's side of TLS.
#[derive(Clone, Default)]
pub(super) struct Tls(Arc<Mutex<Option<TlsAcceptor>>>);

impl Tls {
    pub(super) fn follow(dir: &Path, certificates: &Certificates) -> Result<Self, NodeError> {
        let this = Self::default();
        let slot = this.0.clone();
        certificates.keep(dir, move |it| acceptor(it).map(|new| *slot.lock() = Some(new))).map(|()| this)
    }

    /// `None` if the port serves plain HTTP.
    pub(super) fn acceptor(&self) -> Option<TlsAcceptor> {
        self.0.lock().clone()
    }
}

/// The digest of the token that clients must show. Digests compare in constant time.
#[derive(Clone)]
pub(super) struct Token(Arc<Mutex<blake3::Hash>>);

impl Token {
    pub(super) fn follow(path: &Path) -> Result<Self, NodeError> {
        let follow = |first| {
            let digest = Arc::new(Mutex::new(first));
            let this = Self(digest.clone());
            let apply = move |new: &blake3::Hash| {
                *digest.lock() = *new;
                io::Result::Ok(())
            };
            reload::follow(path, first, digest_in, apply).map(|()| this)
        };
        digest_in(path)
            .and_then(follow)
            .map_err(NodeError::doing(format!("use the token in {}", path.display())))
    }

    pub(super) fn check(path: &Path) -> Result<(), NodeError> {
        digest_in(path).map(drop).map_err(NodeError::doing(format!("use the token in {}", path.display())))
    }

    /// Programs show it as a bearer token. A browser can only ask for a password, so that does too, with any name.
    pub(super) fn is_in(&self, headers: &HeaderMap) -> bool {
        let shown = || match headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
            (scheme, token) if scheme.eq_ignore_ascii_case("bearer") => Some(token.to_owned()),
            (scheme, login) if scheme.eq_ignore_ascii_case("basic") => {
                let login = String::from_utf8(BASE64_STANDARD.decode(login).ok()?).ok()?;
                Some(login.split_once(':')?.1.to_owned())
            }
            _ => None,
        };
        shown().is_some_and(|token| blake3::hash(token.as_bytes()) == *self.0.lock())
    }
}

fn digest_in(path: &Path) -> io::Result<blake3::Hash> {
    match fs::read(path)?.trim_ascii() {
        token if token.len() < MIN_TOKEN_BYTES || !token.iter().all(u8::is_ascii_graphic) => Err(
            io::Error::other(format!("it must be one word of at least {MIN_TOKEN_BYTES} ASCII characters")),
        ),
        token => Ok(blake3::hash(token)),
    }
}

fn acceptor(credentials: &Credentials) -> io::Result<TlsAcceptor> {
    #[allow(deprecated, reason = "ring is the only provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = builder
        .and_then(|it| it.with_no_client_auth().with_single_cert(credentials.chain(), credentials.key()));
    Ok(Arc::new(config.map_err(io::Error::other)?).into())
}
