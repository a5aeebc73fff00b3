//! Cuts an input into steps, and lets it name things that a fuzzer could never guess.

use serde::Serialize;

/// Bytes from here on stand for words. Those below it still make varints of any length.
const FIRST_WORD: u8 = SEPARATOR + 1;
const SEPARATOR: u8 = 0xbf;

/// The encodings of real identities, digests and tokens, and of extreme numbers.
pub(crate) struct Words(Vec<Vec<u8>>);

impl Words {
    pub(crate) fn new() -> Self {
        Self(Vec::new()).with(u32::MAX).with(u64::MAX).with(1u32 << 31)
    }

    pub(crate) fn with(mut self, value: impl Serialize) -> Self {
        assert!(self.0.len() <= usize::from(u8::MAX - FIRST_WORD), "no byte is left for another word");
        self.0.push(encode(value));
        self
    }

    pub(crate) fn expand(&self, text: &[u8]) -> Vec<u8> {
        let word = |byte: &u8| self.0.get(usize::from(byte.checked_sub(FIRST_WORD)?));
        text.iter()
            .flat_map(|byte| word(byte).map_or(std::slice::from_ref(byte), Vec::as_slice))
            .copied()
            .collect()
    }
}

/// Each step is a byte that picks an action, and that action's text. A separator, unlike a length, survives insertions.
pub(crate) fn steps(input: &[u8]) -> impl Iterator<Item = (usize, &[u8])> + Clone {
    input
        .split(|byte| *byte == SEPARATOR)
        .filter_map(<[u8]>::split_first)
        .map(|(pick, text)| (usize::from(*pick), text))
}

pub(crate) fn encode(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).expect("it is plain data")
}

/// Ignores what follows the value, so that more inputs get past the decoder.
pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
