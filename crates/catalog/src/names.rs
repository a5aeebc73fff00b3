//! The names that the records in a node's watermark have dropped, or do not have yet. A restored store is told of those too.
//!
//! The file is only appended to, so a step costs the same however many came before. A damaged entry is passed over.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use tensorkeel_core::weights::{Blob, ModelName, VersionName};
use tensorkeel_core::{ClusterId, Digest};

use crate::keys::encode_plain;

const FILE_NAME: &str = "watermark.names";

/// A version, and the manifest that its name means.
pub(crate) type Meaning = (ModelName, VersionName, Blob);

pub(crate) fn append(data_dir: &Path, cluster: ClusterId, names: &[Meaning]) -> io::Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    // This ends an entry that was torn.
    let mut entries = vec![0];
    for name in names {
        let body = encode_plain(&(cluster, name));
        entries.extend(postcard::to_stdvec_cobs(&(&body[..], Digest::of(&body))).map_err(io::Error::other)?);
    }
    let mut file = File::options().append(true).create(true).mode(0o600).open(data_dir.join(FILE_NAME))?;
    file.write_all(&entries)?;
    file.sync_data()
}

/// Those of `cluster` and of its earlier generations.
pub(crate) fn load(data_dir: &Path, cluster: ClusterId) -> Vec<Meaning> {
    let mut file = std::fs::read(data_dir.join(FILE_NAME)).unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read {FILE_NAME}");
        }
        Vec::new()
    });
    let parse = |entry| {
        let (body, digest): (&[u8], Digest) = postcard::from_bytes_cobs(entry).ok()?;
        let (noted, name) = postcard::from_bytes(body).ok().filter(|_| Digest::of(body) == digest)?;
        (noted == cluster || cluster.succeeds(noted)).then_some(name)
    };
    file.split_mut(|&byte| byte == 0).filter_map(parse).collect()
}
