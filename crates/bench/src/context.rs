//! What a session should hold: the blocks that were acknowledged, then the keys that are still owed.
//!
//! Blocks written together have consecutive serial numbers, so a block costs only its version.

use bytes::Bytes;
use tensorkeel_core::{Key, Namespace, Version};

use crate::contents::{BytesSerial, Contents, KeySerial, NAMESPACE};
use crate::verify::Expected;

/// The replayer's model of one session's blocks.
#[derive(Debug, Clone, Default)]
pub(crate) struct Context {
    stored: Vec<Extent>,
    /// One for each stored block.
    versions: Vec<Version>,
    /// What follows the stored blocks by the trace's account: new, missed, or never acknowledged.
    owed: Vec<Keys>,
}

/// Consecutive blocks that one write stored.
#[derive(Debug, Clone, Copy)]
struct Extent {
    keys: Keys,
    bytes: BytesSerial,
    /// Another session may have these blocks too.
    shared: bool,
}

#[derive(Debug, Clone, Copy)]
struct Keys {
    first: KeySerial,
    len: u32,
}

/// Bytes for keys that are owed.
pub(crate) struct Write {
    pub(crate) blocks: Vec<(Key, Bytes)>,
    bytes: BytesSerial,
}

impl Write {
    /// Whether these are the versions of its own bytes.
    pub(crate) fn has_versions(&self, versions: &[Version]) -> bool {
        let namespace = Namespace::new(NAMESPACE).expect("it is well formed");
        let own = self.blocks.iter().map(|(key, bytes)| Version::of(&namespace, key.as_bytes(), bytes));
        own.eq(versions.iter().copied())
    }
}

impl Context {
    /// The length by the trace's account.
    pub(crate) fn len(&self) -> u32 {
        self.stored_len() + self.owed.iter().map(|keys| keys.len).sum::<u32>()
    }

    pub(crate) fn stored_len(&self) -> u32 {
        self.versions.len() as u32
    }

    pub(crate) fn versions(&self) -> &[Version] {
        &self.versions
    }

    /// The key of the block at `position`, stored or owed.
    pub(crate) fn key_at(&self, position: u32) -> KeySerial {
        let runs = self.stored.iter().map(|extent| &extent.keys).chain(&self.owed);
        let mut keys = runs.flat_map(|keys| keys.first.0..keys.first.0 + u64::from(keys.len));
        KeySerial(keys.nth(position as usize).expect("it is within the context"))
    }

    /// Owes `count` more blocks, under new keys.
    pub(crate) fn extend(&mut self, count: u32, contents: &Contents) {
        if count > 0 {
            self.owed.push(Keys { first: KeySerial(contents.serials(count)), len: count });
        }
    }

    /// Keeps only the first `len` blocks.
    pub(crate) fn cut(&mut self, len: u32) {
        self.owe_from(len);
        let mut room = len - self.stored_len();
        self.owed.retain_mut(|keys| {
            keys.len = keys.len.min(room);
            room -= keys.len;
            keys.len > 0
        });
    }

    /// Counts the blocks from position `at` on as no longer stored.
    pub(crate) fn owe_from(&mut self, at: u32) {
        let mut lost = Vec::new();
        while let excess @ 1.. = self.stored_len().saturating_sub(at) {
            let keys = &mut self.stored.last_mut().expect("stored blocks lie in extents").keys;
            let len = keys.len.min(excess);
            keys.len -= len;
            self.versions.truncate(self.versions.len() - len as usize);
            lost.push(Keys { first: KeySerial(keys.first.0 + u64::from(keys.len)), len });
            if keys.len == 0 {
                self.stored.pop();
            }
        }
        self.owed.splice(..0, lost.into_iter().rev());
    }

    /// Gives new keys to the blocks that are owed.
    pub(crate) fn rekey_owed(&mut self, contents: &Contents) {
        let owed = self.len() - self.stored_len();
        self.owed.clear();
        self.extend(owed, contents);
    }

    /// Makes bytes that were never used before for the first `at_most` keys that are owed.
    pub(crate) fn prepare(&self, at_most: u32, contents: &Contents) -> Write {
        let count = at_most.min(self.len() - self.stored_len());
        let first = contents.serials(count);
        let keys = self.owed.iter().flat_map(|keys| (keys.first.0..).take(keys.len as usize));
        let mut blocks = Vec::with_capacity(count as usize);
        let serials = keys.zip(first..first + u64::from(count));
        blocks.extend(serials.map(|(key, bytes)| contents.block(KeySerial(key), BytesSerial(bytes))));
        Write { blocks, bytes: BytesSerial(first) }
    }

    /// Records that `write` was acknowledged with these versions.
    pub(crate) fn acknowledge(&mut self, write: &Write, versions: &[Version]) {
        assert_eq!(write.blocks.len(), versions.len(), "each block is acknowledged with a version");
        // Doubling would have every session of set-up move to fresh memory in its first timed turn.
        if self.versions.capacity() < self.versions.len() + versions.len() {
            self.versions.reserve_exact(versions.len() + (self.versions.len() + versions.len()) / 4);
        }
        self.versions.extend_from_slice(versions);
        let (mut bytes, mut left) = (write.bytes, versions.len() as u32);
        self.owed.retain_mut(|owed| {
            let len = owed.len.min(left);
            if len > 0 {
                self.stored.push(Extent { keys: Keys { len, ..*owed }, bytes, shared: false });
            }
            left -= len;
            bytes.0 += u64::from(len);
            *owed = Keys { first: KeySerial(owed.first.0 + u64::from(len)), len: owed.len - len };
            owed.len > 0
        });
    }

    /// The context of a session that starts with the first `len` blocks of this one.
    pub(crate) fn share(&mut self, len: u32) -> Self {
        let mut child = Self::default();
        for extent in &mut self.stored {
            if child.stored_len() >= len {
                break;
            }
            extent.shared = true;
            child.stored.push(*extent);
            child
                .versions
                .extend_from_slice(&self.versions[child.versions.len()..][..extent.keys.len as usize]);
        }
        child.owed.clone_from(&self.owed);
        child.cut(len);
        child
    }

    /// The leading stretches that other sessions may have too: a name for each, and its length.
    pub(crate) fn shared(&self) -> impl Iterator<Item = (BytesSerial, u32)> {
        self.stored.iter().take_while(|extent| extent.shared).map(|extent| (extent.bytes, extent.keys.len))
    }

    /// The stored blocks from position `from` on.
    pub(crate) fn expected(&self, mut from: u32) -> impl Iterator<Item = Expected> {
        let versions = self.versions.iter().skip(from as usize);
        let serials = self.stored.iter().flat_map(move |&Extent { keys, bytes, .. }| {
            let skipped = from.min(keys.len);
            from -= skipped;
            (skipped.into()..keys.len.into()).map(move |i: u64| (keys.first.0 + i, bytes.0 + i))
        });
        serials.zip(versions).map(|((key, bytes), &version)| Expected {
            key: KeySerial(key),
            bytes: BytesSerial(bytes),
            version: Some(version),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tensorkeel_core::Digest;

    use super::*;
    use crate::contents::Values;

    /// Owes `count` more blocks, then stores all that are owed.
    pub(crate) fn append(context: &mut Context, count: u32, contents: &Contents) {
        context.extend(count, contents);
        store(context, u32::MAX, contents);
    }

    fn store(context: &mut Context, at_most: u32, contents: &Contents) {
        let write = context.prepare(at_most, contents);
        let versions: Vec<_> = write.blocks.iter().map(|(_, bytes)| Version(Digest::of(bytes))).collect();
        context.acknowledge(&write, &versions);
    }

    fn context_of(appends: &[u32], contents: &Contents) -> (Context, Vec<Expected>) {
        let mut context = Context::default();
        appends.iter().for_each(|&count| append(&mut context, count, contents));
        let blocks = context.expected(0).collect();
        (context, blocks)
    }

    #[test]
    fn missed_blocks_keep_their_keys_and_get_new_bytes() {
        let contents = Contents::new(64, Values::Random);
        let (mut context, before) = context_of(&[3, 4], &contents);

        context.owe_from(2);
        assert_eq!((context.stored_len(), context.len()), (2, 7));
        store(&mut context, 2, &contents);
        append(&mut context, 1, &contents);

        let after: Vec<_> = context.expected(0).collect();
        assert_eq!((&after[..2], after.len()), (&before[..2], 8));
        for (old, new) in before.iter().zip(&after).skip(2) {
            assert_eq!(old.key, new.key);
            assert_ne!(contents.bytes(old.bytes), contents.bytes(new.bytes));
            assert_eq!(new.version, Some(Version(Digest::of(contents.bytes(new.bytes)))));
        }
    }

    #[test]
    fn blocks_after_a_rewind_have_new_keys() {
        let contents = Contents::new(64, Values::Random);
        let (mut context, before) = context_of(&[3, 4], &contents);

        context.cut(9);
        assert_eq!(context.len(), 7);
        context.cut(2);
        append(&mut context, 1, &contents);

        let after: Vec<_> = context.expected(1).collect();
        assert_eq!((after[0], after.len()), (before[1], 2));
        assert!(before.iter().all(|old| old.key != after[1].key));
    }

    #[test]
    fn a_fork_takes_stored_blocks_and_owed_keys_alike() {
        let contents = Contents::new(64, Values::Random);
        let (mut parent, blocks) = context_of(&[3, 4], &contents);
        assert_eq!(parent.share(4).expected(0).collect::<Vec<_>>(), blocks[..4]);

        parent.owe_from(3);
        let mut child = parent.share(5);
        assert_eq!((child.stored_len(), child.len()), (3, 5));
        append(&mut child, 0, &contents);
        assert!(child.expected(0).map(|block| block.key).eq(blocks[..5].iter().map(|block| block.key)));
    }
}
