//! Reads a node's certificates, and keeps a node without any off the network.

use std::time::SystemTime;

use tensorkeel_transport::{Payloads, Security};
use tensorkeel_trust::Credentials;
use tracing::warn;

use super::Config;
use crate::NodeError;

impl Config {
    /// Whether payloads stay inside TLS. With certificates they do, unless the operator has turned that off.
    pub fn encrypts_payloads(&self) -> bool {
        self.encrypt_payloads.unwrap_or(self.certs.is_some())
    }

    /// How the node proves itself to its peers, if it does.
    pub(crate) fn peer_security(&self) -> Result<Option<Security>, NodeError> {
        let Some(dir) = &self.certs else {
            let exposed = [&self.listen]
                .into_iter()
                .chain(&self.rails)
                .find(|it| !it.ip().to_canonical().is_loopback());
            if self.encrypts_payloads() {
                return Err(NodeError::NothingToEncryptWith);
            } else if let Some(&address) = exposed
                && !self.insecure
            {
                return Err(NodeError::Exposed(address));
            } else if let Some(listen) = exposed {
                warn!(%listen, "no certificates: whoever reaches this port can read and change everything");
            }
            return Ok(None);
        };
        // One of the two must give way, and neither may do so unasked.
        if self.rdma.is_some() && self.encrypt_payloads.is_none() {
            return Err(NodeError::RdmaCannotEncrypt);
        }
        let payloads = if self.encrypts_payloads() { Payloads::Encrypted } else { Payloads::Clear };
        let security = Security::new(&Credentials::load(dir)?, payloads);
        security
            .map(Some)
            .map_err(NodeError::doing(format!("use {} as a node's certificates", dir.display())))
    }

    /// Fails as a node would that could not, or may not, talk to its peers with these settings.
    pub fn check_security(&self) -> Result<(), NodeError> {
        self.peer_security().map(drop)
    }

    /// When the first of the node's certificates expires, if it has any.
    pub fn certificate_expiry(&self) -> Result<Option<SystemTime>, NodeError> {
        let expiry = |dir| Ok(Credentials::load(dir)?.expiry());
        let for_http = self.http.as_ref().map(|http| &http.certs);
        let dirs = [&self.certs, &self.etcd_certs].into_iter().chain(for_http).filter_map(Option::as_deref);
        Ok(dirs.map(expiry).collect::<Result<Vec<_>, NodeError>>()?.into_iter().min())
    }

    /// How the node proves itself to etcd, if it does.
    pub fn etcd_credentials(&self) -> Result<Option<Credentials>, NodeError> {
        let dir = self.etcd_certs.as_deref().or(self.certs.as_deref());
        Ok(dir.map(Credentials::load).transpose()?)
    }
}
