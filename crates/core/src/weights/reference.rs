//! A version's name, with the contents that the caller means by it.
//!
//! An etcd that has lost a publish can give the name to other contents. A reference with a digest is then refused.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Hash, Upload, VersionName};
use crate::{Error, Result};

/// Written `VERSION` or `VERSION:DIGEST`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    /// A version or an alias.
    pub version: VersionName,
    /// The hash of the manifest that it must name.
    pub digest: Option<Hash>,
}

impl Upload {
    /// Names this version with these contents, and no others.
    pub fn reference(&self) -> Reference {
        Reference { version: self.version.clone(), digest: Some(self.manifest.hash) }
    }

    /// It is an [`Error::Conflict`] if this version has another `digest`.
    pub fn check_digest(&self, digest: Option<Hash>) -> Result<()> {
        let Self { model, version, manifest, .. } = self;
        digest.filter(|it| *it != manifest.hash).map_or(Ok(()), |wanted| {
            Err(Error::Conflict(format!("{model}@{version} has the digest {}, not {wanted}", manifest.hash)))
        })
    }
}

impl FromStr for Reference {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (version, digest) = text.split_once(':').map_or((text, None), |(it, digest)| (it, Some(digest)));
        let invalid = || {
            Error::Invalid(format!("in {text:?}, a digest of 64 hexadecimal digits must follow the colon"))
        };
        let digest = digest.map(|it| Hash::from_hex(it).ok_or_else(invalid)).transpose()?;
        Ok(Self { version: version.parse()?, digest })
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.version.fmt(f)?;
        self.digest.map_or(Ok(()), |digest| write!(f, ":{digest}"))
    }
}
