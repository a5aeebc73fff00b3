//! A chunk as one string of bytes, and that string as fragments.
//!
//! The string is a frame with the [`Header`], its checksum, and then the blocks. It is padded with zeros and cut into equal parts,
//! to which [`parity`] adds more. Two writers of one chunk must arrive at the same string, since a reader may mix their
//! fragments. So whether it is packed depends on its bytes and on how the cluster was founded, and on no setting.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{BlockInfo, Digest, Key, MAX_CHUNK_BLOCKS, MAX_CHUNK_KEY_BYTES, Version, frame};
use tensorkeel_memory::Chunk;
use tensorkeel_packing::{Codes, Unpacker, max_packed_bytes};
use tensorkeel_protocol::disk::{Fragment, Layout};

use super::parity::{self, Recovery};

/// The most that a header needs for a block, apart from its key.
pub(super) const ENTRY_BYTES: u32 = 24;
/// With its length and its checksum.
pub(super) const MAX_HEADER_BYTES: u32 =
    MAX_CHUNK_KEY_BYTES as u32 + ENTRY_BYTES * (MAX_CHUNK_BLOCKS as u32 + 1);
/// A layout has fewer data fragments than this, and so needs less padding.
const PADDING: [u8; 16] = [0; _];
/// So much of an absent fragment is computed at a time, which stays in a core's cache.
const RECOVERY_STEP_BYTES: usize = 64 << 10;

/// The bytes of one fragment.
pub(super) type Bytes = Box<dyn AsRef<[u8]> + Send>;

/// It is stored, and has no tags. It grows only by a new [`Encoding`], for chunks that the others cannot express.
#[derive(Serialize, Deserialize)]
struct Header {
    encoding: Encoding,
    /// The key, the length and the version of each.
    blocks: Vec<(Key, u32, Version)>,
}

/// How the blocks follow the header.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Encoding {
    /// As they are, one after the other.
    Raw,
    /// Each as [`Codes::Bf16`] packs it.
    Bf16,
    /// Each as [`Codes::All`] packs it. Only for chunks that would otherwise be raw.
    Fp8,
}

/// A chunk that is cut into fragments. Only the parity and packed blocks are copies.
pub(super) struct Encoded {
    chunk: Chunk,
    header: Vec<u8>,
    packed: Option<Vec<u8>>,
    fragment_bytes: usize,
    parity: Vec<Vec<u8>>,
}

/// The blocks' bytes, read from enough fragments. Nothing is verified here.
pub(super) enum Decoder {
    Raw(Joined),
    Packed(Encoding, Unpacker<Joined>),
}

/// The string, read from enough fragments.
pub(super) struct Joined {
    fragments: Vec<(Fragment, Bytes)>,
    fragment_bytes: usize,
    position: usize,
    /// For the absent data fragment at this index.
    recovery: Option<(usize, Recovery)>,
    /// A part of that fragment, and its position in the string.
    recovered: Vec<u8>,
    recovered_from: usize,
}

impl Encoded {
    /// It reads all of the chunk.
    pub(super) fn new(chunk: Chunk, layout: Layout, codes: Codes) -> Self {
        let (encoding, packed) = packed(&chunk, codes).unzip();
        let header = header(encoding.unwrap_or(Encoding::Raw), chunk.infos());
        let data = || layout.fragments().filter(|fragment| !fragment.is_parity());
        let block_bytes = packed.as_ref().map_or(chunk.bytes() as usize, Vec::len);
        let fragment_bytes = (header.len() + block_bytes).div_ceil(layout.data());
        let mut this = Self { chunk, header, packed, fragment_bytes, parity: Vec::new() };
        let parts = Vec::from_iter(data().map(|fragment| this.parts(fragment)));
        this.parity = parity::encode(&parts, fragment_bytes, layout.parity());
        this
    }

    pub(super) fn fragment_bytes(&self) -> usize {
        self.fragment_bytes
    }

    /// How much smaller packing has made the chunk.
    pub(super) fn saved_bytes(&self) -> u64 {
        self.packed.as_ref().map_or(0, |packed| u64::from(self.chunk.bytes()) - packed.len() as u64)
    }

    /// The bytes of one of its layout's fragments, in order.
    pub(super) fn parts(&self, fragment: Fragment) -> Vec<&[u8]> {
        let start = fragment.index() * self.fragment_bytes;
        if fragment.is_parity() {
            vec![&self.parity[fragment.index() - fragment.needed()]]
        } else {
            self.parts_in(start..start + self.fragment_bytes)
        }
    }

    fn parts_in(&self, range: Range<usize>) -> Vec<&[u8]> {
        let raw = self.packed.is_none().then(|| self.chunk.blocks());
        let blocks = raw.into_iter().flatten().chain(self.packed.as_deref());
        let mut end = 0;
        let parts = std::iter::once(&self.header[..]).chain(blocks).chain([&PADDING[..]]).map(|part| {
            let start = end;
            end += part.len();
            &part[range.start.clamp(start, end) - start..range.end.clamp(start, end) - start]
        });
        parts.filter(|part| !part.is_empty()).collect()
    }
}

impl Decoder {
    /// Also gives what the header says of the blocks. `None` if the fragments do not fit together.
    pub(super) fn new(fragments: Vec<(Fragment, Bytes)>) -> Option<(Vec<BlockInfo>, Self)> {
        let mut joined = Joined::new(fragments)?;
        let (encoding, blocks) = read_header(&mut joined)?;
        let this = match encoding {
            Encoding::Raw => Self::Raw(joined),
            Encoding::Bf16 | Encoding::Fp8 => Self::Packed(encoding, Unpacker::new(joined)),
        };
        Some((blocks, this))
    }
}

impl Read for Decoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Raw(joined) => joined.read(buffer),
            Self::Packed(_, unpacker) => unpacker.read(buffer),
        }
    }
}

impl Joined {
    /// `None` if the fragments are too few, or do not fit together.
    fn new(mut fragments: Vec<(Fragment, Bytes)>) -> Option<Self> {
        fragments.sort_by_key(|(fragment, _)| *fragment);
        fragments.dedup_by_key(|(fragment, _)| *fragment);
        let (needed, fragment_bytes) =
            fragments.first().map(|(it, bytes)| (it.needed(), slice(bytes).len()))?;
        fragments.truncate(needed);
        let fits =
            |(it, bytes): &(Fragment, Bytes)| (it.needed(), slice(bytes).len()) == (needed, fragment_bytes);
        let is_enough = fragments.len() == needed && fragment_bytes > 0 && fragments.iter().all(fits);
        is_enough.then_some(Self {
            fragments,
            fragment_bytes,
            position: 0,
            recovery: None,
            recovered: Vec::new(),
            recovered_from: 0,
        })
    }

    /// Fills `buffer` with the fragment at `index` from `start` on, whether or not that is among those that were read.
    fn copy(&mut self, index: usize, start: usize, buffer: &mut [u8]) -> Option<()> {
        let range = start..start + buffer.len();
        let parts = self.fragments.iter().map(|(fragment, bytes)| (*fragment, &slice(bytes)[range.clone()]));
        if let Some((_, part)) = parts.clone().find(|(fragment, _)| fragment.index() == index) {
            buffer.copy_from_slice(part);
            return Some(());
        }
        if self.recovery.as_ref().is_none_or(|(lost, _)| *lost != index) {
            let present = Vec::from_iter(self.fragments.iter().map(|(fragment, _)| *fragment));
            self.recovery = Some((index, Recovery::new(&present, index)?));
        }
        self.recovery.as_ref().map(|(_, recovery)| recovery.fill(buffer, parts))
    }
}

impl BufRead for Joined {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let (index, start) = (self.position / self.fragment_bytes, self.position % self.fragment_bytes);
        if index == self.fragments.len() {
            return Ok(&[]);
        }
        if let Some(at) = self.fragments.iter().position(|(fragment, _)| fragment.index() == index) {
            return Ok(&slice(&self.fragments[at].1)[start..]);
        }
        if self.position >= self.recovered_from + self.recovered.len() {
            let mut recovered = std::mem::take(&mut self.recovered);
            recovered.resize(RECOVERY_STEP_BYTES.min(self.fragment_bytes - start), 0);
            self.copy(index, start, &mut recovered).ok_or(io::ErrorKind::InvalidData)?;
            (self.recovered, self.recovered_from) = (recovered, self.position);
        }
        Ok(&self.recovered[self.position - self.recovered_from..])
    }

    fn consume(&mut self, count: usize) {
        self.position += count;
    }
}

impl Read for Joined {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&count| self.consume(count))
    }
}

impl Encoding {
    fn codes(self) -> Option<Codes> {
        match self {
            Self::Raw => None,
            Self::Bf16 => Some(Codes::Bf16),
            Self::Fp8 => Some(Codes::All),
        }
    }
}

/// The chunk's blocks, packed, if that makes them smaller.
fn packed(chunk: &Chunk, allowed: Codes) -> Option<(Encoding, Vec<u8>)> {
    let (encoding, codes) = [(Encoding::Bf16, Codes::Bf16), (Encoding::Fp8, allowed)]
        .into_iter()
        .find(|(_, codes)| codes.pays(chunk.blocks()))?;
    let mut packed = Vec::with_capacity(chunk.blocks().map(|block| max_packed_bytes(block.len())).sum());
    chunk.blocks().for_each(|block| codes.pack(block, &mut packed));
    (packed.len() < chunk.bytes() as usize).then_some((encoding, packed))
}

/// What the header says of the blocks, if all of it is in `start`, which is that of the first fragment.
pub(super) fn blocks_in(mut start: &[u8]) -> Option<Vec<BlockInfo>> {
    read_header(&mut start).map(|(_, blocks)| blocks)
}

fn header(encoding: Encoding, blocks: Vec<BlockInfo>) -> Vec<u8> {
    let mut header = Vec::new();
    let blocks = blocks.into_iter().map(|BlockInfo { key, len, version }| (key, len, version)).collect();
    frame::encode(&Header { encoding, blocks }, &mut header);
    header.extend(checksum(&header[frame::HEADER_BYTES..]));
    header
}

fn read_header(bytes: &mut impl Read) -> Option<(Encoding, Vec<BlockInfo>)> {
    let (mut len, mut sum) = ([0; _], [0; _]);
    bytes.read_exact(&mut len).ok()?;
    let mut header = vec![0; frame::body_len(len, MAX_HEADER_BYTES as usize).ok()?];
    bytes.read_exact(&mut header).and_then(|()| bytes.read_exact(&mut sum)).ok()?;
    let Header { encoding, blocks } = frame::decode(&header).ok().filter(|_| sum == checksum(&header))?;
    Some((encoding, blocks.into_iter().map(|(key, len, version)| BlockInfo { key, len, version }).collect()))
}

/// A chunk's id does not fix its keys without its bytes, and a header may be read alone.
fn checksum(header: &[u8]) -> [u8; 8] {
    let digest = Digest::of(header);
    std::array::from_fn(|index| digest.0[index])
}

/// The `lost` fragments, from enough `others` of their family.
pub(super) fn rebuild(others: Vec<(Fragment, Bytes)>, lost: &[Fragment]) -> Option<Vec<Vec<u8>>> {
    let mut joined = Joined::new(others)?;
    let rebuild = |lost: &Fragment| {
        let mut bytes = (lost.needed() == joined.fragments.len()).then(|| vec![0; joined.fragment_bytes])?;
        joined.copy(lost.index(), 0, &mut bytes).map(|()| bytes)
    };
    lost.iter().map(rebuild).collect()
}

/// The fragments of `layout`, as a writer would have cut them, from enough fragments of any other.
pub(super) fn recut(fragments: Vec<(Fragment, Bytes)>, layout: Layout) -> Option<Vec<Vec<u8>>> {
    let (blocks, mut decoder) = Decoder::new(fragments)?;
    let encoding = if let Decoder::Packed(encoding, _) = decoder { encoding } else { Encoding::Raw };
    let (lens, mut block) = (Vec::from_iter(blocks.iter().map(|it| u64::from(it.len))), Vec::new());
    let mut string = header(encoding, blocks);
    for len in lens {
        block.clear();
        decoder.by_ref().take(len).read_to_end(&mut block).ok().filter(|read| *read as u64 == len)?;
        match encoding.codes() {
            Some(codes) => codes.pack(&block, &mut string),
            None => string.extend(&block),
        }
    }
    let fragment_bytes = string.len().div_ceil(layout.data());
    string.resize(layout.data() * fragment_bytes, 0);
    let data = Vec::from_iter(string.chunks(fragment_bytes).map(|it| vec![it]));
    let parity = parity::encode(&data, fragment_bytes, layout.parity());
    Some(string.chunks(fragment_bytes).map(Vec::from).chain(parity).collect())
}

pub(super) fn slice(bytes: &Bytes) -> &[u8] {
    (**bytes).as_ref()
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Key, Namespace, Version};
    use tensorkeel_memory::Arena;

    use super::*;
    use crate::store::incoming::{Buffer, IncomingChunk, Outcome};
    use crate::store::{Memory, Need};

    const FP8_BYTES: u32 = 30_001;

    /// Blocks of an even length hold bf16 numbers, and those of [`FP8_BYTES`] fp8.
    fn chunk(lens: &[u32]) -> Chunk {
        let (namespace, mut draft) =
            (Namespace::new("model").unwrap(), Arena::new(1 << 20).unwrap().reserve(lens).unwrap());
        let fill = |(key, block): (u8, &mut [u8])| {
            block.iter_mut().zip(0..).for_each(|(byte, at)| *byte = (at % 251) as u8 ^ key);
            if block.len().is_multiple_of(2) {
                block.iter_mut().skip(1).step_by(2).for_each(|byte| *byte = *byte & 0x81 | 0x3c);
            } else if block.len() == FP8_BYTES as usize {
                block.iter_mut().for_each(|byte| *byte = *byte & 0x9f | 0x20);
            }
            let version = Version::of(&namespace, &[key], block);
            BlockInfo { key: Key::new(&[key]).unwrap(), len: block.len() as u32, version }
        };
        let blocks: Vec<_> = (0..).zip(draft.blocks_mut()).map(fill).collect();
        draft.seal(&namespace, &blocks).unwrap()
    }

    #[tokio::test]
    async fn what_a_rotten_fragment_has_put_in_the_arena_is_never_sealed() {
        let memory = Memory::new(Arena::unbacked(1 << 20).unwrap(), Memory::RELEASE_WAIT);
        // Raw and packed, from the data fragments and with the parity.
        for (lens, left_out) in [([70_001; 2], 3), ([70_001; 2], 1), ([65_536; 2], 3), ([65_536; 2], 1)] {
            let (chunk, layout) = (chunk(&lens), "3+1".parse::<Layout>().unwrap());
            let encoded = Encoded::new(chunk.clone(), layout, Codes::All);
            let used = Vec::from_iter(layout.fragments().filter(|it| it.index() != left_out));
            for rotten in used.iter().map(Some).chain([None]) {
                let read = |fragment: &Fragment| {
                    let mut bytes = encoded.parts(*fragment).concat();
                    bytes[20_000] ^= u8::from(Some(fragment) == rotten);
                    (*fragment, Box::new(bytes) as Bytes)
                };
                let (blocks, mut decoder) = Decoder::new(used.iter().map(read).collect()).unwrap();
                let namespace = Namespace::new("model").unwrap();
                let room =
                    IncomingChunk::reserve(&memory, chunk.id(), namespace, blocks.into(), Need::default());

                let outcome = room.await.unwrap().fill(&mut Buffer::new(), |gap| decoder.read_exact(gap));

                assert_eq!(matches!(outcome, Ok(Outcome::Arrived(_))), rotten.is_none());
                assert_eq!(memory.arena().get(chunk.id()).is_some(), rotten.is_none());
                assert_eq!(memory.arena().usage().used_bytes > 0, rotten.is_none());
            }
        }
    }

    #[test]
    fn numbers_take_two_thirds_of_the_room() {
        let layout = "3+1".parse::<Layout>().unwrap();
        let encoded = Encoded::new(chunk(&[100_000; 3]), layout, Codes::All);
        let lens = Vec::from_iter(layout.fragments().map(|it| encoded.parts(it).concat().len()));
        assert!(lens.iter().all(|len| (65_600..66_100).contains(len)), "{lens:?}");
    }

    #[test]
    fn fp8_is_packed_only_where_no_earlier_fragments_could_differ() {
        let saved = |lens, codes| Encoded::new(chunk(lens), Layout::default(), codes).saved_bytes();
        assert!(saved(&[FP8_BYTES], Codes::All) > 5000);
        assert_eq!(saved(&[FP8_BYTES], Codes::Bf16), 0);
        assert_eq!(saved(&[90_000, FP8_BYTES], Codes::All), saved(&[90_000, FP8_BYTES], Codes::Bf16));
    }

    #[test]
    fn a_chunk_that_is_cut_anew_has_the_fragments_that_a_writer_would_make() {
        for lens in [
            &[1][..],
            &[70_001, 1, 300],
            &[70_000, 1, 9001, 30_002],
            &[FP8_BYTES, 9000],
            &[90_000, FP8_BYTES],
        ] {
            let cut = |layout: Layout| {
                let encoded = Encoded::new(chunk(lens), layout, Codes::All);
                Vec::from_iter(layout.fragments().map(|it| encoded.parts(it).concat()))
            };
            for narrow in ["1+0", "1+1", "2+1", "6+2", "8+4"].map(|it| it.parse::<Layout>().unwrap()) {
                let wide = Layout::default().fragments().zip(cut(Layout::default())).skip(1);
                let wide = wide.map(|(fragment, bytes)| (fragment, Box::new(bytes) as Bytes));
                assert!(recut(wide.collect(), narrow) == Some(cut(narrow)));
            }
        }
    }

    #[test]
    fn a_chunk_is_restored_without_as_many_fragments_as_it_has_parity_and_those_are_rebuilt() {
        for (lens, layout) in [
            &[1][..],
            &[70_001, 1, 300],
            &[70_000, 1, 9001, 30_002],
            &[FP8_BYTES, 9000],
            &[90_000, FP8_BYTES],
        ]
        .into_iter()
        .flat_map(|it| ["1+1", "1+2", "3+1", "6+2", "8+4", "12+1", "12+4"].map(|l| (it, l)))
        {
            let (chunk, layout) = (chunk(lens), layout.parse::<Layout>().unwrap());
            let encoded = Encoded::new(chunk.clone(), layout, Codes::All);
            for lost in layout.fragments() {
                let others = || {
                    let twice = layout.fragments().chain(layout.fragments());
                    let others = twice.skip(lost.index() + 1).take(layout.data());
                    others.map(|it| (it, Box::new(encoded.parts(it).concat()) as Bytes))
                };

                let (blocks, mut decoder) = Decoder::new(others().collect()).unwrap();

                let mut bytes = vec![0; chunk.bytes() as usize];
                decoder.read_exact(&mut bytes).unwrap();
                assert_eq!(blocks, chunk.infos());
                assert!(bytes == Vec::from_iter((0..chunk.len()).map(|block| chunk.data(block))).concat());
                let rebuilt = rebuild(others().collect(), &[lost]);
                assert!(rebuilt == Some(vec![encoded.parts(lost).concat()]));
                assert!(Decoder::new(others().skip(1).collect()).is_none());
            }
        }
    }
}
