//! A running node's certificates, which follow their files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tensorkeel_catalog::Catalog;
use tensorkeel_transport::Security;
use tensorkeel_trust::Credentials;
use tokio::runtime::Handle;

use crate::{Config, NodeError, reload};

/// The credentials in use, with those for peers first. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Certificates(Arc<Mutex<Vec<Followed>>>);

struct Followed {
    dir: PathBuf,
    in_use: Credentials,
    /// In order. What one refuses does not reach the next, and is not reported as in use.
    uses: Vec<Use>,
}

type Use = Arc<dyn Fn(&Credentials) -> io::Result<()> + Send + Sync>;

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
            this.keep_for(Some(security.clone()), dir, move |it| {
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
        apply: impl Fn(&Credentials) -> io::Result<()> + Send + Sync + 'static,
    ) -> Result<(), NodeError> {
        self.keep_for(None, dir, apply)
    }

    /// The same. If it is the first for `dir`, `peers` get its revocations even while its other files are refused.
    fn keep_for(
        &self,
        peers: Option<Security>,
        dir: &Path,
        apply: impl Fn(&Credentials) -> io::Result<()> + Send + Sync + 'static,
    ) -> Result<(), NodeError> {
        let failed = NodeError::doing(format!("use the certificates in {}", dir.display()));
        let mut all = self.0.lock();
        if let Some(followed) = all.iter_mut().find(|it| it.dir == dir) {
            return apply(&followed.in_use).map(|()| followed.uses.push(Arc::new(apply))).map_err(failed);
        }
        let (this, place, first) = (self.clone(), all.len(), Credentials::load(dir)?);
        let apply_all = move |it: &Credentials| {
            let uses = this.0.lock()[place].uses.clone();
            uses.iter().try_for_each(|apply| apply(it)).map(|()| this.0.lock()[place].in_use = it.clone())
        };
        let this = self.clone();
        let load = move |dir: &Path| {
            if let Some(peers) = &peers {
                let in_use = this.0.lock()[place].in_use.clone();
                let found = in_use.with_revocations_of(dir)?;
                if found != in_use {
                    peers.revoke(&found);
                    this.0.lock()[place].in_use = found;
                }
            }
            Credentials::load(dir)
        };
        apply(&first).and_then(|()| reload::follow(dir, first.clone(), load, apply_all)).map_err(failed)?;
        all.push(Followed { dir: dir.to_owned(), in_use: first, uses: vec![Arc::new(apply)] });
        Ok(())
    }

    /// When the first of them expires.
    pub(crate) fn expiry(&self) -> Option<SystemTime> {
        self.0.lock().iter().map(|it| it.in_use.expiry()).min()
    }

    /// How many certificates are refused. Only peers are checked against a list.
    pub(crate) fn revoked(&self) -> usize {
        self.0.lock().first().map_or(0, |it| it.in_use.revoked())
    }
}

fn renew(catalog: &Catalog, runtime: &Handle, credentials: &Credentials) -> io::Result<()> {
    let _context = runtime.enter();
    catalog.renew(credentials).map_err(io::Error::other)
}
