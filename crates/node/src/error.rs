//! Why a node does not start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tensorkeel_catalog::CatalogError;

/// Why a node does not start, or stops.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The machine refused something.
    #[error("cannot {what}: {error}")]
    Io {
        /// What was tried.
        what: String,
        /// What came of it.
        error: io::Error,
    },
    /// The saved directory is there and not known to be damaged, but cannot be read.
    #[error(
        "cannot read the saved directory {}: {error}. Nothing was changed. Mend that, or run the release that wrote \
         it; or move the file away to start without the cached sessions that only it lists",
        path.display()
    )]
    SavedDirectory {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        error: io::Error,
    },
    /// The metadata store refused this node, or this node refused the store.
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    /// Its certificates cannot be read.
    #[error(transparent)]
    Certificates(#[from] tensorkeel_trust::TrustError),
    /// Anybody on the network could use it.
    #[error(
        "refusing to listen on {0} without certificates: make them with `tensorkeel certs` and give --certs; \
         or give --listen 127.0.0.1:7420 for one machine, or --insecure on a network that you trust"
    )]
    Exposed(SocketAddr),
    /// It was told to encrypt, and has no keys.
    #[error("--encrypt-payloads needs --certs")]
    NothingToEncryptWith,
    /// It has certificates and RDMA, and was not told whether payloads may travel in clear.
    #[error(
        "--certs encrypts payloads, which RDMA cannot carry: give --encrypt-payloads=false to send them in clear \
         on a network that you trust, or drop --rdma"
    )]
    RdmaCannotEncrypt,
    /// Another process has the same data directory.
    #[error("another node is running with the data directory {}", .0.display())]
    AlreadyRunning(PathBuf),
    /// The cluster takes this process for dead. A new one can join in its place.
    #[error("this node has expired or was forgotten")]
    Removed,
    /// The same, while it was stopping anyway.
    #[error("this node has expired or was forgotten before it had handed over what it holds")]
    RemovedWhileStopping,
    /// Two hosts have been given one name.
    #[error("another process has joined under this node's name")]
    Superseded,
    /// It has stopped as told, and could not make sure that another host has these versions.
    #[error(
        "this disk may have the last copy of {}, which could not be handed over: keep it, and start this node again",
        .0.join(", ")
    )]
    LastCopies(Vec<String>),
    /// It has stopped as told, without saving all its part of the cache's directory.
    #[error("the cache's directory was not saved, so sessions are lost unless other nodes have their lists")]
    DirectoryUnsaved,
}

impl NodeError {
    pub(crate) fn doing(what: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Io { what: what.into(), error }
    }
}
