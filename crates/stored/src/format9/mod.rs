//! The importer of format 9, which stored the wire's messages of protocol 9.
//!
//! The types here are frozen. Postcard has no tags, so the order of their fields and variants is the format.
//! Importing writes nothing: a file keeps its format until the node would have replaced it anyway.

pub(crate) mod directory;
pub(crate) mod label;

use serde::Deserialize;

use crate::Unreadable;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
struct Stamp {
    generation: u32,
    index: u64,
}

#[derive(Deserialize)]
struct SessionId<'a> {
    name: &'a str,
    namespace: &'a str,
}

#[derive(Clone, Copy, Deserialize)]
struct KeyId(#[serde(with = "postcard::fixint::le")] u64);

#[derive(Clone, Copy, Default, Deserialize)]
struct Duration {
    seconds: u64,
    nanoseconds: u32,
}

impl From<Stamp> for crate::Stamp {
    fn from(Stamp { generation, index }: Stamp) -> Self {
        Self { generation, index }
    }
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    match postcard::take_from_bytes(bytes).map_err(Unreadable::malformed)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Unreadable::malformed(format!("{} bytes follow a record", rest.len()))),
    }
}
