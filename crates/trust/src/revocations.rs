//! The certificates that no longer count, as an X.509 revocation list has them.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::{REVOCATION_FILE, TrustError, at};

/// One authority's list. It counts because of where it lies, as `ca.crt` does, and it never expires.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Revocations {
    issuer: Vec<u8>,
    /// When each serial number was revoked.
    pub(crate) serials: BTreeMap<Vec<u8>, SystemTime>,
}

impl Revocations {
    /// Reads the list in `dir`, in DER or PEM. Without one, nothing is revoked.
    pub(crate) fn load(dir: &Path) -> Result<Self, TrustError> {
        let path = dir.join(REVOCATION_FILE);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            file => file.map_err(at(&path))?,
        };
        let der = CertificateRevocationListDer::from_pem_slice(&file).unwrap_or_else(|_| file.into());
        let (_, list) = parse_x509_crl(&der).map_err(|_| at(&path)("it holds no revocation list"))?;
        let serials = list.iter_revoked_certificates().map(|it| {
            let since = Duration::from_secs(it.revocation_date.timestamp().try_into().unwrap_or(0));
            (it.serial().to_bytes_be(), SystemTime::UNIX_EPOCH + since)
        });
        Ok(Self { issuer: list.issuer().as_raw().to_vec(), serials: serials.collect() })
    }

    pub(crate) fn lists(&self, certificate: &[u8]) -> bool {
        !self.serials.is_empty()
            && parse_x509_certificate(certificate).is_ok_and(|(_, it)| {
                it.issuer().as_raw() == self.issuer && self.serials.contains_key(&it.serial.to_bytes_be())
            })
    }
}
