//! A cluster's certificates: an [`Authority`] makes them, and [`Credentials`] are one holder's.
//!
//! Credentials are a directory with the three files that Kubernetes gives a TLS secret, so that settings and
//! command lines hold only its path. A list of revocations may lie beside them.
//! No error and no `Debug` output here shows anything of a file's contents.

mod authority;
mod chains;
mod credentials;
mod revocations;

use std::path::{Path, PathBuf};

pub use authority::{Authority, ETCD_NAME, Role};
pub use chains::ShortChains;
pub use credentials::Credentials;

/// The authorities whose signature counts. There are two while one replaces the other.
pub const AUTHORITY_FILE: &str = "ca.crt";
/// The holder's certificate, followed by any intermediate ones.
pub const CERTIFICATE_FILE: &str = "tls.crt";
/// The holder's private key.
pub const KEY_FILE: &str = "tls.key";
/// The certificates that no longer count, if any. It is DER, which is all that newer releases of etcd read.
pub const REVOCATION_FILE: &str = "ca.crl";
/// The DNS name that makes a certificate a node's. The same authority signs for operators and etcd without it.
pub const MEMBER_NAME: &str = "node.tensorkeel.internal";

/// Why certificates cannot be made or used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {reason}", path.display())]
pub struct TrustError {
    path: PathBuf,
    reason: String,
}

/// For `map_err`: says which file is at fault.
fn at<E: ToString>(path: &Path) -> impl FnOnce(E) -> TrustError {
    move |reason| TrustError { path: path.to_owned(), reason: reason.to_string() }
}
