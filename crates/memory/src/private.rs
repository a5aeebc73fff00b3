//! Weights that an engine may change, without copying the parts that it only reads or skips.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use tensorkeel_core::Result;
use tensorkeel_core::engine::Piece;

use crate::Mapping;
use crate::mapping::unmappable;
use crate::region::{HUGE_PAGE_BYTES, Region};

/// An extent that is mapped copy-on-write, so no write to it reaches the arena.
///
/// Pages that have not been written are still the node's. So the extent must stay pinned until [`Self::detach`].
#[derive(Debug)]
pub struct PrivateExtent {
    region: Region,
    /// The mapping starts on the huge page before the extent, since it can use huge pages only so.
    lead: usize,
}

impl Mapping {
    /// Maps the pieces of an [`crate::Extent`] side by side. `arena` is the file that this was made from.
    pub fn join_privately(&self, arena: impl AsFd, pieces: &[Piece]) -> Result<PrivateExtent> {
        pieces.iter().try_for_each(|&piece| self.arena.check(piece).map(drop)).map_err(unmappable)?;
        let (mut pieces, mut lead) = (pieces.to_vec(), 0);
        pieces.retain(|piece| piece.len > 0);
        if let Some(first) = pieces.first_mut() {
            lead = first.offset % HUGE_PAGE_BYTES as u64;
            *first = Piece { offset: first.offset - lead, len: first.len + lead };
        }
        let region = Region::map_privately(arena, &pieces).map_err(unmappable)?;
        Ok(PrivateExtent { region, lead: lead as usize })
    }
}

impl PrivateExtent {
    /// Where it is in this process, for reading and writing.
    pub fn addresses(&self) -> Range<usize> {
        let all = self.region.addresses();
        all.start + self.lead..all.end
    }

    /// Makes it independent of the arena, at the same addresses. The bytes in `kept` stay, and all others become zero.
    ///
    /// What another thread writes meanwhile may be lost.
    pub fn detach(&mut self, kept: &[Range<usize>]) -> Result<()> {
        let len = self.addresses().len();
        if let Some(range) = kept.iter().find(|range| range.start > range.end || range.end > len) {
            return Err(unmappable(io::Error::other(format!("{range:?} is not within {len} bytes"))));
        }
        let piece = |range: &Range<usize>| Piece {
            offset: (self.lead + range.start) as u64,
            len: range.len() as u64,
        };
        let kept: Vec<Piece> = kept.iter().map(piece).collect();
        self.region.replace_by_copy(&kept).map_err(unmappable)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::Arena;

    const MIB: u64 = 1 << 20;

    fn bytes(extent: &mut PrivateExtent) -> &mut [u8] {
        // SAFETY: the mapping is writable, and the test changes the arena only between uses of the result.
        unsafe { extent.region.bytes_mut(extent.lead as u64, extent.addresses().len()) }.unwrap()
    }

    #[test]
    fn writes_stay_private_and_what_is_kept_outlasts_the_arenas_bytes() {
        let piece = |offset, len| Piece { offset, len };
        for pieces in [vec![piece(3 * MIB + 64, 9000)], vec![piece(5 * MIB, MIB), piece(2 * MIB, 77)]] {
            let arena = Arena::new(8 * MIB).unwrap();
            let [file, index] = arena.descriptors();
            let (mapping, file) =
                (Mapping::new(file, index).unwrap(), File::from(file.try_clone_to_owned().unwrap()));
            let all: Vec<u8> = (0..8 * MIB).map(|at| (at % 251) as u8).collect();
            file.write_all_at(&all, 0).unwrap();
            let mut expected: Vec<u8> =
                pieces.iter().flat_map(|it| &all[it.offset as usize..][..it.len as usize]).copied().collect();
            let [mut first, mut second] = [(); 2].map(|()| mapping.join_privately(&file, &pieces).unwrap());

            bytes(&mut first)[100] = 255;
            assert!(bytes(&mut second) == expected);

            assert!(first.detach(&[0..1, 0..expected.len() + 1]).is_err());
            first.detach(&[50..200, 200..expected.len()]).unwrap();
            file.write_all_at(&vec![1; all.len()], 0).unwrap();
            expected[..50].fill(0);
            expected[100] = 255;
            assert!(bytes(&mut first) == expected);
            let (maps, start) =
                (fs::read_to_string("/proc/self/maps").unwrap(), first.region.addresses().start);
            assert!(
                !maps.lines().any(|line| line.starts_with(&format!("{start:x}-")) && line.contains("arena"))
            );
        }
    }

    #[test]
    fn an_extent_may_be_empty_but_not_outside_the_arena() {
        let arena = Arena::new(2 * MIB).unwrap();
        let [file, index] = arena.descriptors();
        let mapping = Mapping::new(file, index).unwrap();

        let mut empty = mapping.join_privately(file, &[]).unwrap();
        assert_eq!((empty.detach(&[]), empty.addresses().len()), (Ok(()), 0));
        assert!(mapping.join_privately(file, &[Piece { offset: MIB, len: MIB + 1 }]).is_err());
    }
}
