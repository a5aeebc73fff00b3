//! The formats of what outlasts a process: plain numbers and strings, which share no type with the wire or the node.
//!
//! Formats from 10 on are Protocol Buffers, and grow by new fields. A field that has its default takes no bytes. A reader
//! refuses whatever has a field that it does not know, since it cannot tell what ignoring that would lose.
//! `CONTRIBUTING.md` has the rules for a change, and `journal/stored-formats.md` the reasons.

pub mod catalog;
pub mod directory;
mod format9;
pub mod label;

use std::path::Path;
use std::{fs, io};

use prost::Message;

/// Raised to keep out earlier builds that would misread what this one stores: see [`mark_folder`].
pub const FORMAT: u16 = 12;

/// Why bytes whose checksum holds cannot be read. They are not damaged, so the reader must leave them alone.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They name a later format.
    #[error("it has format {0}, but this version of tensorkeel reads up to {FORMAT}")]
    LaterFormat(u16),
    /// They have a field or a kind that a later release has added.
    #[error("a later release has written it, with fields that this version of tensorkeel does not know")]
    LaterField,
    /// No release writes such bytes.
    #[error("it is malformed: {0}")]
    Malformed(String),
}

/// A position in a shard's history.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Stamp {
    /// The shard's generation.
    #[prost(uint32, tag = "1")]
    pub generation: u32,
    /// The number of entries so far in that generation.
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

impl Unreadable {
    /// For any reason of which a message can be made.
    pub fn malformed(reason: impl ToString) -> Self {
        Self::Malformed(reason.to_string())
    }
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// Fails if a build of a later format has used `folder`. One that does not exist passes.
pub fn check_folder(folder: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let format = entry?.file_name().to_str().and_then(|name| name.strip_prefix("format-")?.parse().ok());
        if let Some(format) = format.filter(|format| *format > FORMAT) {
            return Err(Unreadable::LaterFormat(format).into());
        }
    }
    Ok(())
}

/// Makes `folder` fail the [check](check_folder) of every build of an earlier format.
pub fn mark_folder(folder: &Path) -> io::Result<()> {
    match fs::File::create_new(folder.join(format!("format-{FORMAT}"))) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        created => created.and_then(|_| fs::File::open(folder)?.sync_all()),
    }
}

/// Decodes `bytes`, unless any message in them has a field that `M` lacks.
pub fn decode_known<M: Message + Default>(bytes: &[u8]) -> Result<M, Unreadable> {
    let message = M::decode(bytes).map_err(Unreadable::malformed)?;
    // prost skips unknown fields, and gives a value only one length. So bytes that are unaccounted for were skipped.
    if message.encoded_len() == bytes.len() { Ok(message) } else { Err(Unreadable::LaterField) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, PartialEq, Message)]
    struct Outer {
        #[prost(message, repeated, tag = "1")]
        stamps: Vec<Stamp>,
    }

    #[derive(Clone, PartialEq, Message)]
    struct LaterOuter {
        #[prost(message, repeated, tag = "1")]
        stamps: Vec<LaterStamp>,
    }

    #[derive(Clone, PartialEq, Message)]
    struct LaterStamp {
        #[prost(uint64, tag = "2")]
        index: u64,
        #[prost(string, tag = "3")]
        added: String,
    }

    #[test]
    fn a_later_field_at_any_depth_is_refused_once_it_is_used() {
        let written = |added: &str| {
            LaterOuter { stamps: vec![LaterStamp { index: 7, added: added.into() }] }.encode_to_vec()
        };

        assert_eq!(decode_known(&written("")), Ok(Outer { stamps: vec![Stamp { generation: 0, index: 7 }] }));
        assert_eq!(decode_known::<Outer>(&written("tenant")), Err(Unreadable::LaterField));
    }
}
