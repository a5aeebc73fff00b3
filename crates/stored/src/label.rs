//! The label of a record on a cache drive, by which a holder knows that record again after a restart.

use prost::Message;

use crate::{Stamp, Unreadable, decode_known, format9};

/// A label. Exactly one of its kinds is set.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Label {
    /// The holder's time at the last use of what it describes.
    #[prost(fixed64, tag = "1")]
    pub age_ns: u64,
    /// The record is a fragment of a chunk.
    #[prost(message, optional, tag = "2")]
    pub fragment: Option<Fragment>,
    /// It has no contents, and names fragments that one more session uses.
    #[prost(message, optional, tag = "3")]
    pub note: Option<Note>,
    /// It has no contents, and says when sessions were last used.
    #[prost(message, optional, tag = "4")]
    pub ages: Option<Ages>,
}

/// What a fragment was written for.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Fragment {
    /// Where the chunk's other fragments are.
    #[prost(fixed32, tag = "1")]
    pub stripe: u32,
    /// The chunk's namespace.
    #[prost(string, tag = "2")]
    pub namespace: String,
    /// The name of a session that listed the chunk, unless it has a `record`.
    #[prost(string, tag = "3")]
    pub session: String,
    /// When it did. It is no longer written.
    #[prost(message, required, tag = "4")]
    pub stamp: Stamp,
    /// How many of its blocks come before the chunk.
    #[prost(uint32, tag = "5")]
    pub position: u32,
    /// The key of a record that listed the chunk.
    #[prost(fixed64, tag = "6")]
    pub record: u64,
    /// If set, the record has no contents. It says that a fragment of the chunk with this id belongs to `stripe` too.
    #[prost(bytes, tag = "8")]
    pub alias_chunk: Vec<u8>,
    /// Which fragment that is.
    #[prost(uint32, tag = "9")]
    pub alias_fragment: u32,
}

/// A session's uses of fragments whose labels name another.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Note {
    /// The session's namespace.
    #[prost(string, tag = "1")]
    pub namespace: String,
    /// Its name.
    #[prost(string, tag = "2")]
    pub session: String,
    /// The fragments.
    #[prost(message, repeated, tag = "3")]
    pub uses: Vec<Use>,
}

/// One use in a [`Note`].
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Use {
    /// The chunk's id.
    #[prost(bytes, tag = "1")]
    pub chunk: Vec<u8>,
    /// Which of its fragments.
    #[prost(uint32, tag = "2")]
    pub fragment: u32,
    /// When the session listed it.
    #[prost(message, required, tag = "3")]
    pub stamp: Stamp,
    /// How many of its blocks come before the chunk.
    #[prost(uint32, tag = "4")]
    pub position: u32,
}

/// When sessions were last used, in columns.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Ages {
    /// The hash of each name.
    #[prost(fixed64, repeated, tag = "1")]
    pub sessions: Vec<u64>,
    /// The holder's time then.
    #[prost(fixed64, repeated, tag = "2")]
    pub ages_ns: Vec<u64>,
}

impl Label {
    /// Its bytes.
    pub fn write(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    /// Reads a label of any format.
    pub fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        match bytes {
            // Format 9 begins with the number of its kind. No tag is so low.
            [0..=2, ..] => format9::label::read(bytes),
            _ => decode_known(bytes),
        }
    }
}
