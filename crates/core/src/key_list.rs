//! The keys of a whole context, end to end.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Error, Key, Result};

/// How many keys make a *run*, for which a digest can stand.
pub const RUN_KEYS: usize = 256;

/// Keys in order. Neither a clone nor a slice copies them, and they are sent and hashed as one string.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Bytes, Bytes)")]
pub struct KeyList {
    /// One less than the length of each key.
    lens: Bytes,
    bytes: Bytes,
}

/// A [`KeyList`] that is being made.
#[derive(Debug)]
pub struct KeyListBuilder {
    lens: Vec<u8>,
    bytes: Vec<u8>,
}

impl KeyList {
    /// How many keys it has.
    pub fn len(&self) -> usize {
        self.lens.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.lens.is_empty()
    }

    /// The length of all keys together.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The bytes of each key.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.iter_from(0)
    }

    /// The same from `position` on.
    #[inline]
    pub fn iter_from(&self, position: usize) -> impl ExactSizeIterator<Item = &[u8]> {
        let position = position.min(self.len());
        let mut rest = &self.bytes[self.offset(position)..];
        let next = move |len: &u8| rest.split_off(..usize::from(*len) + 1).expect("the lengths add up");
        self.lens[position..].iter().map(next)
    }

    /// Each key from `position` on.
    pub fn keys_from(&self, position: usize) -> impl ExactSizeIterator<Item = Key> {
        self.iter_from(position).map(|key| Key::new(key).expect("its length was checked"))
    }

    /// The keys at these positions. Panics unless it has them.
    #[must_use]
    pub fn slice(&self, range: Range<usize>) -> Self {
        let bytes = self.bytes.slice(self.offset(range.start)..self.offset(range.end));
        Self { lens: self.lens.slice(range), bytes }
    }

    /// A copy of these keys and then the `later` ones.
    #[must_use]
    pub fn followed_by(&self, later: &Self) -> Self {
        let [lens, bytes] = [0, 1].map(|at| [self.parts()[at], later.parts()[at]].concat().into());
        Self { lens, bytes }
    }

    /// The two strings of which `try_from` makes it again.
    pub fn parts(&self) -> [&[u8]; 2] {
        [&self.lens, &self.bytes]
    }

    /// For each whole run, a digest of all keys up to its end. `before` is that of the runs before this list, if any.
    pub fn run_digests(&self, before: Option<Digest>) -> impl Iterator<Item = Digest> {
        let (mut digest, mut rest) = (before.unwrap_or(Digest([0; _])), &self.bytes[..]);
        self.lens.chunks_exact(RUN_KEYS).map(move |lens| {
            let run = rest.split_off(..total(lens)).expect("the lengths add up");
            digest = Digest::of([digest.0, Digest::of(lens).0, Digest::of(run).0].as_flattened());
            digest
        })
    }

    fn offset(&self, position: usize) -> usize {
        match self.lens.split_at(position) {
            (before, after) if before.len() < after.len() => total(before),
            (_, after) => self.bytes.len() - total(after),
        }
    }
}

impl KeyListBuilder {
    /// With room for so many keys of the usual length.
    pub fn with_capacity(keys: usize) -> Self {
        Self { lens: Vec::with_capacity(keys), bytes: Vec::with_capacity(32 * keys) }
    }

    /// Checks the length of `key`, and adds it.
    #[inline]
    pub fn push(&mut self, key: &[u8]) -> Result<()> {
        // A copy of a fixed length needs no call.
        match <&[u8; 32]>::try_from(key) {
            Ok(key) => self.bytes.extend_from_slice(key),
            Err(_) => self.push_unusual(key)?,
        }
        self.lens.push((key.len() - 1) as u8);
        Ok(())
    }

    /// If this were inlined, the compiler would make one call of both copies.
    #[inline(never)]
    fn push_unusual(&mut self, key: &[u8]) -> Result<()> {
        Key::check(key).map(|key| self.bytes.extend_from_slice(key))
    }

    /// The list.
    pub fn finish(self) -> KeyList {
        KeyList { lens: self.lens.into(), bytes: self.bytes.into() }
    }
}

impl<T: AsRef<[Key]> + ?Sized> From<&T> for KeyList {
    fn from(keys: &T) -> Self {
        let mut list = KeyListBuilder::with_capacity(keys.as_ref().len());
        keys.as_ref().iter().for_each(|key| list.push(key.as_bytes()).expect("it is a key"));
        list.finish()
    }
}

impl From<Vec<Key>> for KeyList {
    fn from(keys: Vec<Key>) -> Self {
        Self::from(&keys)
    }
}

impl TryFrom<(Bytes, Bytes)> for KeyList {
    type Error = Error;

    fn try_from((lens, bytes): (Bytes, Bytes)) -> Result<Self> {
        match total(&lens) == bytes.len() {
            true => Ok(Self { lens, bytes }),
            false => Err(Error::Invalid("the lengths of the keys do not add up".into())),
        }
    }
}

fn total(lens: &[u8]) -> usize {
    lens.len() + lens.iter().copied().map(usize::from).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_KEY_BYTES;

    fn list(lens: impl Iterator<Item = usize>) -> KeyList {
        Vec::from_iter(lens.map(|len| Key::new(&vec![7; len]).unwrap())).into()
    }

    #[test]
    fn a_slice_goes_on_with_the_digests_of_the_whole() {
        let lens = || (1..=MAX_KEY_BYTES).cycle().step_by(3).take(3 * RUN_KEYS + 5);
        let whole = list(lens());
        let (digests, rest) = (Vec::from_iter(whole.run_digests(None)), whole.slice(RUN_KEYS..whole.len()));
        assert!(rest.iter().map(<[u8]>::len).eq(lens().skip(RUN_KEYS)));
        assert_eq!(Vec::from_iter(rest.run_digests(Some(digests[0]))), digests[1..]);
        assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&rest).unwrap()), Ok(rest));
    }

    #[test]
    fn a_digest_covers_where_keys_end() {
        let digest =
            |lens: [usize; 2]| list(lens.into_iter().cycle().take(RUN_KEYS)).run_digests(None).next();
        assert_ne!(digest([1, 2]), digest([2, 1]));
    }

    #[test]
    fn lengths_that_do_not_add_up_do_not_decode() {
        assert!(postcard::from_bytes::<KeyList>(&[1, 1, 1, 7]).is_err());
    }
}
