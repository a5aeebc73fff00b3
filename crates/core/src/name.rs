//! The names that engines choose.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use twox_hash::XxHash3_64;

use crate::{Digest, Error, KeyId, Result, Slot};

const MAX_NAME_BYTES: usize = 512;
/// With sixteen hexadecimal digits it names a chain, which no engine may do.
const CHAIN_PREFIX: &str = "~chain/";
/// The same for the list that a lost shard has recovered of a session.
const RECOVERED_PREFIX: &str = "~recovered/";

/// Text of 1 to 512 bytes that is cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    text: Arc<str>,
    /// Lets a map pass over other names without reading their text, which would miss the cache each time.
    fingerprint: u64,
}

impl Name {
    /// Checks the length of `text`.
    pub fn new(text: &str) -> Result<Self> {
        match text.len() {
            1..=MAX_NAME_BYTES => {
                Ok(Self { text: text.into(), fingerprint: XxHash3_64::oneshot(text.as_bytes()) })
            }
            len => Err(Error::Invalid(format!("a name has 1 to {MAX_NAME_BYTES} bytes, not {len}"))),
        }
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.fingerprint.hash(state);
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.text.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Text(Self::new))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}

/// What a key leaves out: model, weight version, dtype, layout and rank.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Namespace(pub Name);

impl Namespace {
    /// Checks the length of `text`.
    pub fn new(text: &str) -> Result<Self> {
        Name::new(text).map(Self)
    }

    /// The form in which the namespace enters versions and slots.
    pub fn digest(&self) -> Digest {
        Digest::of(self.0.as_str().as_bytes())
    }
}

impl<'de> Deserialize<'de> for Namespace {
    /// Nearly every message names the namespace that the last one did. Sharing its text saves an allocation, and
    /// a cache miss at each later comparison.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        thread_local!(static LAST: RefCell<Option<Namespace>> = const { RefCell::new(None) });
        let share = |text: &str| {
            LAST.with_borrow_mut(|last| match last {
                Some(last) if last.0.as_str() == text => Ok(last.clone()),
                _ => Ok(last.insert(Self::new(text)?).clone()),
            })
        };
        deserializer.deserialize_str(Text(share))
    }
}

impl fmt::Display for Namespace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A session's full name. Their order is the same everywhere, but it is not alphabetical.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The engine's name for the conversation. It comes first because it is what usually differs.
    pub name: Name,
    /// The namespace of the session and of all its blocks.
    pub namespace: Namespace,
}

impl SessionId {
    /// The chain of blocks that were put from `key` on.
    pub fn chain(namespace: &Namespace, key: KeyId) -> Self {
        let name = Name::new(&format!("{CHAIN_PREFIX}{:016x}", key.0)).expect("it is short");
        Self { name, namespace: namespace.clone() }
    }

    /// The key after which it is named, if it is a chain.
    pub fn as_chain(&self) -> Option<KeyId> {
        self.key_after(CHAIN_PREFIX)
    }

    /// The name under which the list of this session is kept if its shard is lost. It falls in the same slot.
    pub fn recovered(&self) -> Self {
        let name = Name::new(&format!("{RECOVERED_PREFIX}{:016x}", self.hash_key().0)).expect("it is short");
        Self { name, namespace: self.namespace.clone() }
    }

    /// Whether it is such a name.
    pub fn is_recovered(&self) -> bool {
        self.key_after(RECOVERED_PREFIX).is_some()
    }

    /// Whether no engine may use the name.
    pub fn is_reserved(&self) -> bool {
        self.reserved_key().is_some()
    }

    /// The key after which a chain is named, or the hash of the name whose list has been recovered.
    pub fn reserved_key(&self) -> Option<KeyId> {
        self.as_chain().or_else(|| self.key_after(RECOVERED_PREFIX))
    }

    fn key_after(&self, prefix: &str) -> Option<KeyId> {
        let digits = self.name.as_str().strip_prefix(prefix).filter(|digits| digits.len() == 16)?;
        u64::from_str_radix(digits, 16).ok().map(KeyId)
    }

    /// A hash of its name and namespace, which falls in the same slot as a named session does.
    pub fn hash_key(&self) -> KeyId {
        let seed = XxHash3_64::oneshot(self.namespace.0.as_str().as_bytes());
        KeyId(XxHash3_64::oneshot_with_seed(seed, self.name.as_str().as_bytes()))
    }

    /// What stands for it in the index of keys. It falls in the same slot.
    ///
    /// It is not [`Self::hash_key`], since a chain of that name stands for the session in format 9.
    pub fn record_key(&self) -> KeyId {
        self.as_chain().unwrap_or_else(|| KeyId::in_slot(self.slot(), !(self.hash_key().0 as u32)))
    }

    /// Where the session falls among the shards.
    pub fn slot(&self) -> Slot {
        self.reserved_key()
            .map_or_else(|| Slot::of(&self.namespace, self.name.as_str().as_bytes()), KeyId::slot)
    }
}

impl Ord for SessionId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_text = || (&self.name, &self.namespace).cmp(&(&other.name, &other.namespace));
        self.name.fingerprint.cmp(&other.name.fingerprint).then_with(by_text)
    }
}

impl PartialOrd for SessionId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "session {:?} in {}", self.name, self.namespace)
    }
}

/// Makes something of a string where it lies, without a copy in between.
struct Text<T>(fn(&str) -> Result<T>);

impl<T> de::Visitor<'_> for Text<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.0(text).map_err(E::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn namespaces_decode_as_themselves_whichever_came_before() {
        let decode = |text: &str| postcard::from_bytes::<Namespace>(&postcard::to_stdvec(text).unwrap()).ok();
        for text in ["one", "one", "other", "", "one", "on"] {
            assert_eq!(decode(text), Namespace::new(text).ok());
        }
    }
}
