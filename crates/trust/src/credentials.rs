//! One holder's certificate and key, and the authorities that it trusts.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, fs};

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::revocations::Revocations;
use crate::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, ShortChains, TrustError, at};

/// The contents of a directory of credentials. Each part is known to be well-formed PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    authorities: Vec<u8>,
    chain: Vec<u8>,
    key: Vec<u8>,
    expiry: SystemTime,
    revocations: Vec<Revocations>,
}

impl Credentials {
    /// Reads `dir`. A key that every user may read is refused, since it proves nothing, and so is a
    /// certificate that has expired or is revoked.
    pub fn load(dir: &Path) -> Result<Self, TrustError> {
        let path = dir.join(KEY_FILE);
        if fs::metadata(&path).map_err(at(&path))?.permissions().mode() & 0o004 != 0 {
            return Err(at(&path)("every user may read it: chmod o-r, and replace it if they could"));
        }
        let authorities = read::<CertificateDer>(&dir.join(AUTHORITY_FILE), "certificate")?;
        let key = read::<PrivateKeyDer>(&path, "unencrypted private key")?;
        let path = dir.join(CERTIFICATE_FILE);
        let chain = read::<CertificateDer>(&path, "certificate")?;
        let expiry = expiry_of(&chain).ok_or_else(|| at(&path)("it holds no X.509 certificate"))?;
        if expiry <= SystemTime::now() {
            return Err(at(&path)("it has expired: renew it with `tensorkeel certs`"));
        }
        let this = Self { authorities, chain, key, expiry, revocations: Revocations::load_all(dir)? };
        if this.revokes(&this.chain()) {
            return Err(at(&path)("it has been revoked: make a new one with `tensorkeel certs`"));
        }
        Ok(this)
    }

    /// The same, with the revocations in `dir` added to its own, whatever state its other files are in.
    pub fn with_revocations_of(&self, dir: &Path) -> Result<Self, TrustError> {
        let mut this = self.clone();
        Revocations::load_all(dir)?.into_iter().for_each(|list| list.add_to(&mut this.revocations));
        Ok(this)
    }

    /// Whether any certificate of `chain` has been revoked.
    pub fn revokes(&self, chain: &[CertificateDer]) -> bool {
        chain.iter().any(|certificate| self.revocations.iter().any(|list| list.lists(certificate)))
    }

    /// How many certificates have been revoked.
    pub fn revoked(&self) -> usize {
        self.revocations.iter().map(|list| list.serials.len()).sum()
    }

    /// When the first certificate of the chain expires. From then on nobody accepts a new connection from the holder.
    pub fn expiry(&self) -> SystemTime {
        self.expiry
    }

    /// The authorities, the chain and the key, as their files have them.
    pub fn pem(&self) -> [&[u8]; 3] {
        [&self.authorities, &self.chain, &self.key]
    }

    /// Those whose signature counts.
    pub fn authorities(&self) -> Vec<CertificateDer<'static>> {
        parse(&self.authorities).expect("it was checked")
    }

    /// Judges a server by those authorities.
    pub fn server_verifier(&self) -> Result<Arc<dyn ServerCertVerifier>, rustls::Error> {
        let mut roots = RootCertStore::empty();
        self.authorities().into_iter().try_for_each(|authority| roots.add(authority))?;
        #[allow(deprecated, reason = "aws-lc is far larger to build")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
        Ok(Arc::new(ShortChains(verifier.map_err(|error| rustls::Error::General(error.to_string()))?)))
    }

    /// The holder's certificate, then any intermediate ones.
    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        parse(&self.chain).expect("it was checked")
    }

    /// The holder's key.
    pub fn key(&self) -> PrivateKeyDer<'static> {
        parse(&self.key).expect("it was checked").swap_remove(0)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

fn read<T: PemObject>(path: &Path, what: &str) -> Result<Vec<u8>, TrustError> {
    let pem = fs::read(path).map_err(at(path))?;
    parse::<T>(&pem).ok_or_else(|| at(path)(format!("it holds no {what} in PEM form")))?;
    Ok(pem)
}

fn expiry_of(chain: &[u8]) -> Option<SystemTime> {
    let seconds = |der: &CertificateDer| {
        Some(x509_parser::parse_x509_certificate(der).ok()?.1.validity().not_after.timestamp())
    };
    // `None` is the least, so one that cannot be read decides.
    let earliest = parse(chain)?.iter().map(seconds).min()??;
    Some(SystemTime::UNIX_EPOCH + Duration::from_secs(earliest.try_into().unwrap_or(0)))
}

/// At least one item. The parser's error is dropped, because it quotes the file.
fn parse<T: PemObject>(pem: &[u8]) -> Option<Vec<T>> {
    T::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok().filter(|items| !items.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Role};

    fn issued() -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        Authority::open(dir.path())
            .unwrap()
            .issue(Role::Node, Duration::from_secs(3600), dir.path())
            .unwrap();
        dir
    }

    #[test]
    fn a_missing_folder_undoes_no_revocation() {
        let dir = issued();
        let before = Credentials::load(dir.path()).unwrap();
        Authority::open(dir.path()).unwrap().revoke(&dir.path().join(CERTIFICATE_FILE)).unwrap();
        let told = before.with_revocations_of(dir.path()).unwrap();

        assert!(told.with_revocations_of(&dir.path().join("missing")).unwrap().revokes(&before.chain()));
        assert!(told.with_revocations_of(dir.path()).unwrap() == told);
    }

    #[test]
    fn a_key_that_everybody_may_read_is_refused() {
        let dir = issued();
        assert!(Credentials::load(dir.path()).is_ok());

        fs::set_permissions(dir.path().join(KEY_FILE), fs::Permissions::from_mode(0o644)).unwrap();

        assert!(Credentials::load(dir.path()).unwrap_err().to_string().contains("chmod o-r"));
    }

    #[test]
    fn a_certificate_tells_when_it_expires_and_is_refused_after_that() {
        let dir = issued();
        let left = Credentials::load(dir.path()).unwrap().expiry().duration_since(SystemTime::now()).unwrap();
        assert!((Duration::from_secs(1800)..=Duration::from_secs(3600)).contains(&left));

        Authority::open(dir.path()).unwrap().issue(Role::Node, Duration::ZERO, dir.path()).unwrap();

        assert!(Credentials::load(dir.path()).unwrap_err().to_string().contains("has expired"));
    }

    #[test]
    fn revocations_add_up_and_spare_the_certificate_that_replaces_one() {
        let (dir, mut revoked) = (issued(), Vec::new());
        let authority = Authority::open(dir.path()).unwrap();
        for _ in 0..20 {
            revoked.push(Credentials::load(dir.path()).unwrap().chain());
            authority.revoke(&dir.path().join(CERTIFICATE_FILE)).unwrap();
            assert!(Credentials::load(dir.path()).unwrap_err().to_string().contains("has been revoked"));
            authority.issue(Role::Node, Duration::from_secs(3600), dir.path()).unwrap();
        }

        let current = Credentials::load(dir.path()).unwrap();
        assert!(revoked.iter().all(|chain| current.revokes(chain)));
        assert!(authority.revoke(&dir.path().join(AUTHORITY_FILE)).is_err());
        assert!(authority.revoke(&issued().path().join(CERTIFICATE_FILE)).is_err());
    }

    #[test]
    fn neither_debugging_nor_a_mangled_key_shows_the_key() {
        let dir = issued();
        assert_eq!(format!("{:?}", Credentials::load(dir.path()).unwrap()), "Credentials { .. }");

        let path = dir.path().join(KEY_FILE);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace('\n', " ")).unwrap();

        let expected =
            format!("cannot use {}: it holds no unencrypted private key in PEM form", path.display());
        assert_eq!(Credentials::load(dir.path()).unwrap_err().to_string(), expected);
    }

    #[test]
    fn a_long_chain_of_a_callee_or_of_etcd_is_refused() {
        let credentials = Credentials::load(issued().path()).unwrap();
        let (verifier, name) =
            (credentials.server_verifier().unwrap(), crate::MEMBER_NAME.try_into().unwrap());
        let (own, now) = (credentials.chain().remove(0), rustls::pki_types::UnixTime::now());

        let is_accepted = |intermediates| {
            let chain = vec![credentials.authorities().remove(0); intermediates];
            verifier.verify_server_cert(&own, &chain, &name, &[], now).is_ok()
        };

        assert_eq!([3, 4].map(is_accepted), [true, false]);
    }

    #[test]
    fn every_list_in_a_file_of_several_counts() {
        let pem = |der: &Vec<u8>| {
            const DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
            let mut text = b"-----BEGIN X509 CRL-----\n".to_vec();
            for bytes in der.chunks(3) {
                let bits =
                    bytes.iter().fold(0, |bits, &it| bits << 8 | usize::from(it)) << (24 - 8 * bytes.len());
                let digit =
                    |at: usize| if at > bytes.len() { b'=' } else { DIGITS[bits >> (18 - 6 * at) & 63] };
                text.extend((0..4).map(digit));
            }
            [&text[..], b"\n-----END X509 CRL-----\n"].concat()
        };
        let (holder, mut revoked, mut lists) = (issued(), Vec::new(), Vec::new());
        for dir in [issued(), issued()] {
            revoked.push(Credentials::load(dir.path()).unwrap().chain());
            Authority::open(dir.path()).unwrap().revoke(&dir.path().join(CERTIFICATE_FILE)).unwrap();
            lists.push(fs::read(dir.path().join(crate::REVOCATION_FILE)).unwrap());
        }

        for file in [lists.iter().flat_map(pem).collect(), lists.concat()] {
            fs::write(holder.path().join(crate::REVOCATION_FILE), file).unwrap();

            let credentials = Credentials::load(holder.path()).unwrap();
            assert!(revoked.iter().all(|chain| credentials.revokes(chain)) && credentials.revoked() == 2);
        }
    }
}
