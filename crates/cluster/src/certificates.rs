//! The certificates of a secure local cluster. Each node has a key of its own.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tensorkeel_trust::{
    AUTHORITY_FILE, Authority, CERTIFICATE_FILE, Credentials, ETCD_NAME, KEY_FILE, REVOCATION_FILE, Role,
};

use crate::Result;

const LIFE: Duration = Duration::from_hours(365 * 24);

/// A directory as `tensorkeel certs` would leave it.
pub(crate) struct Certificates {
    dir: PathBuf,
    authority: Authority,
}

impl Certificates {
    pub(crate) fn make(dir: PathBuf) -> Result<Self> {
        let authority = Authority::open(&dir)?;
        authority.issue(Role::Etcd(&["127.0.0.1".into()]), LIFE, &dir.join("etcd"))?;
        authority.issue(Role::Operator, LIFE, &dir.join("operator"))?;
        Ok(Self { authority, dir })
    }

    /// As they are now, since an operator may have replaced them.
    pub(crate) fn operator(&self) -> Result<Credentials> {
        Ok(Credentials::load(&self.dir.join("operator"))?)
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn give_to_node(&self, name: &str, command: &mut Command) -> Result<()> {
        let dir = self.dir.join("nodes").join(name);
        if !dir.exists() {
            self.authority.issue(Role::Node, LIFE, &dir)?;
        }
        command.arg("--certs").arg(dir);
        Ok(())
    }

    pub(crate) fn give_to_etcd(&self, command: &mut Command) {
        let files =
            [("trusted-ca-file", AUTHORITY_FILE), ("cert-file", CERTIFICATE_FILE), ("key-file", KEY_FILE)];
        for side in ["", "peer-"] {
            command.arg(format!("--{side}client-cert-auth"));
            for (flag, file) in files {
                command.arg(format!("--{side}{flag}")).arg(self.dir.join("etcd").join(file));
            }
        }
        for flag in ["--client-crl-file", "--peer-crl-file"] {
            command.arg(flag).arg(self.dir.join("etcd").join(REVOCATION_FILE));
        }
        command.args(["--peer-cert-allowed-cn", ETCD_NAME]);
    }
}
