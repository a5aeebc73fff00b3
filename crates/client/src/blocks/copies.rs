//! Checks blocks by the digests of their copies, which a GPU computes as it makes them.

use std::ops::Range;

use tensorkeel_core::{Digest, Version};

use super::{Block, Blocks, Checking};

impl Blocks {
    /// Into how many equal pieces the caller cuts its copy of each block for [`Self::confirm`].
    pub fn pieces(&self) -> usize {
        match self.0.part.ranks() {
            2 => 4,
            4 => 2,
            _ => 1,
        }
    }

    /// Whether copies of the [unverified](Self::unverified) blocks at `positions` are right, by the XXH3-128 of each piece.
    ///
    /// It reads no payload, unless the node has no digests of those pieces. It then checks the block in place of its copy.
    /// The node is told to check the first that differs. It panics unless there is a digest for each piece.
    #[must_use]
    pub fn confirm(&self, positions: Range<u32>, digests: &[[u8; 16]]) -> bool {
        assert!(positions.end <= self.len() && digests.len() == positions.len() * self.pieces());
        let namespace = self.0.namespace.digest();
        let mut copies = self.iter_within(positions.clone()).zip(digests.chunks(self.pieces()));
        let wrong = copies.position(|(block, digests)| !block.has_digests(namespace, digests));
        match wrong {
            Some(index) => self.report(positions.start + index as u32),
            None if self.0.checking == Checking::OnLoad => self.note_loaded(&self.spans(positions)),
            None => {}
        }
        wrong.is_none()
    }
}

impl Block<'_> {
    fn has_digests(&self, namespace: Digest, digests: &[[u8; 16]]) -> bool {
        let (len, key, part) = (self.whole().len(), self.stored_key(), self.1.0.part);
        if part.ranks() == 1 {
            return Version::bind(namespace, key, len, Digest(digests[0])) == self.version();
        }
        let leaves = self.0.leaves.filter(|it| it.are_of(namespace, key, len, self.version()));
        match leaves.and_then(|it| it.of_part(len, part.within(len))) {
            Some(known) => known == digests,
            None => self.is_own_part_intact(namespace),
        }
    }
}
