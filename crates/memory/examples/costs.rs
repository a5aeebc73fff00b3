//! Measures page faults and the allocator: `cargo run --release --example costs [GIB] [small-pages]`.

use std::hint::black_box;
use std::time::Instant;

use tensorkeel_core::{BlockInfo, Digest, Key, Namespace, Version};
use tensorkeel_memory::{Arena, Chunk, Filler, Mapping, Placed};

const BLOCK_BYTES: u32 = 2 << 20;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let gib = arguments.next().map_or(2, |text| text.parse().expect("a whole number of GiB"));
    if arguments.next().is_some() {
        rustix::thread::disable_transparent_huge_pages(true).unwrap();
    }
    let namespace = Namespace::new("costs").unwrap();
    allocator(&namespace, 16, 64);
    allocator(&namespace, 1, 4096);
    page_faults(&namespace, gib << 30);
}

fn page_faults(namespace: &Namespace, bytes: u64) {
    let arena = timed("create the arena", bytes, || Arena::new(bytes).unwrap());
    let [payloads, index] = arena.descriptors();
    let mapping = timed("map for reading", bytes, || Mapping::new(payloads, index).unwrap());
    let filler = Filler::new(payloads, &mapping).unwrap();

    let mut draft = arena.reserve(&vec![BLOCK_BYTES; (bytes / u64::from(BLOCK_BYTES)) as usize]).unwrap();
    let source = vec![1; BLOCK_BYTES as usize];
    for pass in ["first fill", "second fill"] {
        let fill = |offset| {
            let block = [Placed { offset, key: b"key", bytes: &source }];
            black_box(filler.begin(block).unwrap().fill(namespace, block)).is_ok()
        };
        assert!(timed(pass, bytes, || draft.offsets().all(fill)));
    }
    let seal = |number| draft.take_front(1).seal(namespace, &[info(number, BLOCK_BYTES)]).unwrap();
    let chunks: Vec<Chunk> = (0..bytes / u64::from(BLOCK_BYTES)).map(seal).collect();
    for pass in ["first touch of each page", "second touch"] {
        let pages =
            chunks.iter().flat_map(|chunk| mapping.block(chunk.span(0, 1), 0).unwrap().data.chunks(4096));
        black_box(timed(pass, bytes, || pages.map(|page| u64::from(page[0])).sum::<u64>()));
    }
}

/// Replaces random chunks in an arena that is nine tenths full.
fn allocator(namespace: &Namespace, chunk_blocks: u64, len: u32) {
    const LIVE_BLOCKS: u64 = 200_000;
    const REPLACEMENTS: u32 = 500_000;
    let arena = Arena::new(LIVE_BLOCKS * u64::from(len) * 10 / 9).unwrap();
    let (lens, mut numbers) = (vec![len; chunk_blocks as usize], 0..);
    let mut put = || {
        let blocks: Vec<_> = numbers.by_ref().take(lens.len()).map(|number| info(number, len)).collect();
        arena.reserve(&lens).unwrap().seal(namespace, &blocks).unwrap()
    };
    let before = heap_bytes();
    let mut chunks: Vec<Chunk> = (0..LIVE_BLOCKS / chunk_blocks).map(|_| put()).collect();
    let (start, count) = (Instant::now(), chunks.len());
    for round in 0..REPLACEMENTS {
        chunks[u128::from_le_bytes(Digest::of(&round.to_le_bytes()).0) as usize % count] = put();
    }
    println!(
        "chunks of {chunk_blocks} x {len} B: {:?} to create and free one; each block costs {} B of index and {} B of heap",
        start.elapsed() / REPLACEMENTS,
        arena.usage().index_bytes / LIVE_BLOCKS,
        (heap_bytes() - before) / LIVE_BLOCKS,
    );
}

/// A block with a made-up version, so that hashing its bytes is not measured.
fn info(number: u64, len: u32) -> BlockInfo {
    BlockInfo { key: Key::new(&[0; 32]).unwrap(), len, version: Version(u128::from(number).into()) }
}

fn heap_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

fn timed<T>(what: &str, bytes: u64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    let seconds = start.elapsed().as_secs_f64();
    println!("{what}: {:.1} ms, {:.1} GB/s", seconds * 1e3, bytes as f64 / seconds / 1e9);
    outcome
}
