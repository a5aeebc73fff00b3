//! The key that signs a cluster's certificates.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
    RevokedCertParams, SerialNumber,
};
use x509_parser::pem::parse_x509_pem;

use crate::revocations::Revocations;
use crate::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, MEMBER_NAME, REVOCATION_FILE, TrustError, at};

/// The common name of etcd's certificates, for its `--peer-cert-allowed-cn`.
pub const ETCD_NAME: &str = "tensorkeel-etcd";
const AUTHORITY_KEY_FILE: &str = "ca.key";
/// No certificate that it signs lasts longer.
const AUTHORITY_LIFE: Duration = Duration::from_hours(20 * 365 * 24);
/// A new certificate is already valid on a machine whose clock is behind.
const BACKDATING: Duration = Duration::from_hours(24);

/// A cluster's certificate authority. All its keys are ECDSA P-256: with P-384 a handshake costs ten times as much.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
    dir: PathBuf,
}

/// What a certificate lets its holder be. Its common name is the user that etcd sees.
#[derive(Debug, Clone, Copy)]
pub enum Role<'a> {
    /// A member of the cluster, and a client of etcd called `tensorkeel-node`.
    Node,
    /// Only a client of etcd, called `tensorkeel-operator`.
    Operator,
    /// A member of etcd at any of these names or addresses.
    Etcd(&'a [String]),
}

impl Authority {
    /// The authority in `dir`, which is founded if there is none.
    pub fn open(dir: &Path) -> Result<Self, TrustError> {
        let (key_path, certificate_path) = (dir.join(AUTHORITY_KEY_FILE), dir.join(AUTHORITY_FILE));
        let mut params = params("tensorkeel", Vec::new(), AUTHORITY_LIFE).map_err(at(dir))?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        // With one of the two missing, founding anew would silently make a second cluster.
        if !key_path.exists() && !certificate_path.exists() {
            let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(at(dir))?;
            write(&key_path, &key.serialize_pem(), 0o600)?;
            write(&certificate_path, &params.self_signed(&key).map_err(at(dir))?.pem(), 0o644)?;
        }
        let key = KeyPair::from_pem(&fs::read_to_string(&key_path).map_err(at(&key_path))?);
        let key = key.map_err(|_| at(&key_path)("it holds no private key in PEM form"))?;
        let certificate = fs::read_to_string(&certificate_path).map_err(at(&certificate_path))?;
        Ok(Self { issuer: Issuer::new(params, key), certificate, dir: dir.to_owned() })
    }

    /// Writes new [`Credentials`](crate::Credentials) to `dir`, in place of any that are there.
    pub fn issue(&self, role: Role, life: Duration, dir: &Path) -> Result<(), TrustError> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let (name, addresses, uses) = match role {
            Role::Node => ("tensorkeel-node", vec![MEMBER_NAME.into()], vec![ClientAuth, ServerAuth]),
            Role::Operator => ("tensorkeel-operator", Vec::new(), vec![ClientAuth]),
            Role::Etcd(hosts) => (ETCD_NAME, hosts.to_vec(), vec![ClientAuth, ServerAuth]),
        };
        let mut params = params(name, addresses, life.min(AUTHORITY_LIFE)).map_err(at(dir))?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = uses;
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(at(dir))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(at(dir))?;

        self.give_revocations(dir)?;
        write(&dir.join(AUTHORITY_FILE), &self.certificate, 0o644)?;
        write(&dir.join(CERTIFICATE_FILE), &certificate.pem(), 0o644)?;
        write(&dir.join(KEY_FILE), &key.serialize_pem(), 0o600)
    }

    /// Adds the certificate in the file `path` to the authority's list of revocations.
    pub fn revoke(&self, path: &Path) -> Result<(), TrustError> {
        let serial = self.serial_of(&fs::read(path).map_err(at(path))?);
        let serial =
            serial.ok_or_else(|| at(path)("it holds no certificate that this authority has issued"))?;
        let mut revocations = Revocations::load(&self.dir)?;
        revocations.serials.entry(serial).or_insert_with(SystemTime::now);
        self.sign(&revocations, &self.dir)
    }

    /// Writes that list to a holder's `dir`.
    pub fn give_revocations(&self, dir: &Path) -> Result<(), TrustError> {
        self.sign(&Revocations::load(&self.dir)?, dir)
    }

    fn serial_of(&self, pem: &[u8]) -> Option<Vec<u8>> {
        let (theirs, ours) =
            (parse_x509_pem(pem).ok()?.1, parse_x509_pem(self.certificate.as_bytes()).ok()?.1);
        let (theirs, ours) = (theirs.parse_x509().ok()?, ours.parse_x509().ok()?);
        theirs.verify_signature(Some(ours.public_key())).ok()?;
        (!theirs.is_ca()).then(|| theirs.serial.to_bytes_be())
    }

    fn sign(&self, revocations: &Revocations, dir: &Path) -> Result<(), TrustError> {
        let entries = revocations.serials.iter().map(|(serial, &since)| RevokedCertParams {
            serial_number: SerialNumber::from_slice(serial),
            revocation_time: since.into(),
            reason_code: None,
            invalidity_date: None,
        });
        let list = CertificateRevocationListParams {
            this_update: (SystemTime::now() - BACKDATING).into(),
            next_update: (SystemTime::now() + AUTHORITY_LIFE).into(),
            // The list only grows.
            crl_number: (entries.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs: entries.collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        write(&dir.join(REVOCATION_FILE), list.signed_by(&self.issuer).map_err(at(dir))?.der(), 0o644)
    }
}

fn params(name: &str, addresses: Vec<String>, life: Duration) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(addresses)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - BACKDATING).into();
    params.not_after = (SystemTime::now() + life).into();
    Ok(params)
}

/// Replaces `path` at once, with a file that never had wider permissions than `mode`.
fn write(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized), mode: u32) -> Result<(), TrustError> {
    let replace = || -> io::Result<()> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let draft = path.with_extension(format!("new-{}", std::process::id()));
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    replace().map_err(at(path))
}
