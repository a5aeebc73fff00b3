//! Which version of the protocol two processes speak, and how a message differs between versions.
//!
//! A release speaks a range of versions, and a pair uses the newest that both have. `CONTRIBUTING.md` has the rule
//! for changing a message.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::frame::{self, FrameError};
use crate::{OLDEST_PROTOCOL_VERSION, PROTOCOL_VERSION};

thread_local! {
    /// The version of the frame that is being encoded or decoded. Serde has no other way to tell a field.
    static SPOKEN: Cell<Protocol> = const { Cell::new(Protocol::NEWEST) };
}

/// One version of the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Protocol(pub u16);

impl Protocol {
    /// This release's own.
    pub const NEWEST: Self = Self(PROTOCOL_VERSION);

    /// As [`frame::encode`], for a reader of this version.
    pub fn encode(self, message: &impl Serialize, out: &mut Vec<u8>) {
        self.speak(|| frame::encode(message, out));
    }

    /// As [`frame::decode`], from a writer of this version.
    pub fn decode<'a, T: Deserialize<'a>>(self, body: &'a [u8]) -> Result<T, FrameError> {
        self.speak(|| frame::decode(body))
    }

    fn speak<T>(self, work: impl FnOnce() -> T) -> T {
        let before = SPOKEN.replace(self);
        let outcome = work();
        SPOKEN.set(before);
        outcome
    }
}

impl Default for Protocol {
    fn default() -> Self {
        Self::NEWEST
    }
}

/// The versions that one release speaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Protocols {
    /// The first of them.
    pub oldest: Protocol,
    /// The last.
    pub newest: Protocol,
}

impl Protocols {
    /// This release's.
    pub const OURS: Self = Self { oldest: Protocol(OLDEST_PROTOCOL_VERSION), newest: Protocol::NEWEST };

    /// What a release may speak of which only the newest version is known.
    pub fn up_to(newest: Protocol) -> Self {
        Self { oldest: Protocol(newest.0.saturating_sub(1)), newest }
    }

    /// Whether `protocol` is one of them.
    pub fn contains(self, protocol: Protocol) -> bool {
        (self.oldest..=self.newest).contains(&protocol)
    }

    /// The newest version that both speak.
    pub fn agree(self, other: Self) -> Option<Protocol> {
        Some(self.newest.min(other.newest)).filter(|&newest| newest >= self.oldest.max(other.oldest))
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.oldest.0, self.newest.0) {
            (oldest, newest) if oldest == newest => write!(f, "protocol version {newest}"),
            (oldest, newest) => write!(f, "protocol versions {oldest} to {newest}"),
        }
    }
}

/// A field that a message has from version `FIRST` on. An older reader is not sent it, and from an older writer
/// it arrives as its default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Since<const FIRST: u16, T>(pub T);

impl<const FIRST: u16, T: Serialize> Serialize for Since<FIRST, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // postcard writes no byte for a unit.
        if SPOKEN.get().0 < FIRST { serializer.serialize_unit() } else { self.0.serialize(serializer) }
    }
}

impl<'de, const FIRST: u16, T: Deserialize<'de> + Default> Deserialize<'de> for Since<FIRST, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if SPOKEN.get().0 < FIRST {
            <()>::deserialize(deserializer).map(|()| Self::default())
        } else {
            T::deserialize(deserializer).map(Self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_agree_on_the_older_one_s_version_and_others_on_none() {
        let agree = |ours, theirs| Protocols::up_to(Protocol(ours)).agree(Protocols::up_to(Protocol(theirs)));

        assert_eq!([agree(21, 21), agree(21, 20), agree(20, 21)], [21, 20, 20].map(|it| Some(Protocol(it))));
        assert_eq!([agree(22, 20), agree(20, 22)], [None, None]);
    }

    #[test]
    fn a_new_field_is_absent_from_what_an_older_version_reads_and_writes() {
        type New<'a> = (u8, Since<21, u32>, &'a str);
        let encode = |version| {
            let mut wire = Vec::new();
            Protocol(version).encode(&(1u8, Since::<21, u32>(7), "end"), &mut wire);
            wire.split_off(frame::HEADER_BYTES)
        };

        assert_eq!(frame::decode::<(u8, &str)>(&encode(20)).unwrap(), (1, "end"));
        assert_eq!(Protocol(20).decode::<New>(&encode(20)).unwrap(), (1, Since(0), "end"));
        assert_eq!(Protocol(21).decode::<New>(&encode(21)).unwrap(), (1, Since(7), "end"));
    }
}
