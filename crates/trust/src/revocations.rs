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
    /// Reads the one list that an authority keeps in its own `dir`.
    pub(crate) fn load(dir: &Path) -> Result<Self, TrustError> {
        let mut lists = Self::load_all(dir)?;
        let own = lists.pop().unwrap_or_default();
        lists
            .is_empty()
            .then_some(own)
            .ok_or_else(|| at(&dir.join(REVOCATION_FILE))("it holds several lists"))
    }

    /// Reads the lists in `dir`, in DER or PEM. Without a file, nothing is revoked.
    pub(crate) fn load_all(dir: &Path) -> Result<Vec<Self>, TrustError> {
        let path = dir.join(REVOCATION_FILE);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            file => file.map_err(at(&path))?,
        };
        let unreadable = || at(&path)("it holds no revocation list, or a damaged one");
        let from_pem: Result<Vec<_>, _> = CertificateRevocationListDer::pem_slice_iter(&file).collect();
        let der = match from_pem.map_err(|_| unreadable())? {
            lists if lists.is_empty() => file,
            lists => lists.iter().flat_map(|list| list.iter().copied()).collect(),
        };
        let (mut lists, mut rest) = (Vec::new(), &der[..]);
        while lists.is_empty() || !rest.is_empty() {
            let (after, list) = parse_x509_crl(rest).map_err(|_| unreadable())?;
            let serials = list.iter_revoked_certificates().map(|it| {
                let since = Duration::from_secs(it.revocation_date.timestamp().try_into().unwrap_or(0));
                (it.serial().to_bytes_be(), SystemTime::UNIX_EPOCH + since)
            });
            lists.push(Self { issuer: list.issuer().as_raw().to_vec(), serials: serials.collect() });
            rest = after;
        }
        Ok(lists)
    }

    pub(crate) fn add_to(self, lists: &mut Vec<Self>) {
        match lists.iter_mut().find(|it| it.issuer == self.issuer) {
            Some(list) => list.serials.extend(self.serials),
            None => lists.push(self),
        }
    }

    pub(crate) fn lists(&self, certificate: &[u8]) -> bool {
        !self.serials.is_empty()
            && parse_x509_certificate(certificate).is_ok_and(|(_, it)| {
                it.issuer().as_raw() == self.issuer && self.serials.contains_key(&it.serial.to_bytes_be())
            })
    }
}
