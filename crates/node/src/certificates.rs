//! A running node's certificates, which follow their files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_catalog::Catalog;
use tensorkeel_transport::Security;
use tensorkeel_trust::Credentials;
use tokio::runtime::Handle;

use crate::{Config, NodeError, reload};

/// The credentials in use, by their directory. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Certificates(Arc<Mutex<HashMap<PathBuf, Credentials>>>);

impl Certificates {
    /// Keeps the credentials of `security` and `catalog` as their files have them, from now on.
    pub(crate) fn follow(
        config: &Config,
        security: Option<&Security>,
        catalog: &Catalog,
    ) -> Result<Self, NodeError> {
        let (this, runtime) = (Self::default(), Handle::current());
        if let Some((dir, security)) = config.certs.as_deref().zip(security.cloned()) {
            // What the peers would refuse must not reach etcd either.
            let (catalog, runtime) = (config.etcd_certs.is_none().then(|| catalog.clone()), runtime.clone());
            this.keep(dir, move |it| {
                security.renew(it)?;
                catalog.iter().try_for_each(|catalog| renew(catalog, &runtime, it))
            })?;
        }
        if let Some(dir) = &config.etcd_certs {
            let catalog = catalog.clone();
            this.keep(dir, move |it| renew(&catalog, &runtime, it))?;
        }
        Ok(this)
    }

    /// Has `apply` called with the credentials in `dir`, now and whenever they change.
    pub(crate) fn keep(
        &self,
        dir: &Path,
        apply: impl Fn(&Credentials) -> io::Result<()> + Send + 'static,
    ) -> Result<(), NodeError> {
        let (this, key) = (self.clone(), dir.to_owned());
        let apply =
            move |it: &Credentials| apply(it).map(|()| drop(this.0.lock().insert(key.clone(), it.clone())));
        let first = Credentials::load(dir)?;
        apply(&first)
            .and_then(|()| reload::follow(dir, first, Credentials::load, apply))
            .map_err(NodeError::doing(format!("use the certificates in {}", dir.display())))
    }

    /// When the first of them expires.
    pub(crate) fn expiry(&self) -> Option<SystemTime> {
        self.0.lock().values().map(Credentials::expiry).min()
    }

    /// The length of the longest list of revocations.
    pub(crate) fn revoked(&self) -> usize {
        self.0.lock().values().map(Credentials::revoked).max().unwrap_or(0)
    }
}

fn renew(catalog: &Catalog, runtime: &Handle, credentials: &Credentials) -> io::Result<()> {
    let _context = runtime.enter();
    catalog.renew(credentials).map_err(io::Error::other)
}
