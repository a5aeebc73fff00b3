//! An arena and an engine's mapping of it, through the public interface.

use std::thread;
use std::time::Duration;

use rustix::mm::{MapFlags, ProtFlags, mmap};
use tensorkeel_core::engine::Span;
use tensorkeel_core::{BlockInfo, Key, Namespace, Version};
use tensorkeel_memory::{Arena, Chunk, Filler, Full, Mapping, Placed};

fn namespace() -> Namespace {
    Namespace::new("model").unwrap()
}

fn info(key: &[u8], bytes: &[u8]) -> BlockInfo {
    let version = Version::of(&namespace(), key, bytes);
    BlockInfo { key: Key::new(key).unwrap(), len: bytes.len() as u32, version }
}

fn put(arena: &Arena, blocks: &[(&[u8], &[u8])]) -> Result<Chunk, Full> {
    let infos: Vec<_> = blocks.iter().map(|(key, bytes)| info(key, bytes)).collect();
    let mut draft = arena.reserve(&infos.iter().map(|info| info.len).collect::<Vec<_>>())?;
    draft.blocks_mut().zip(blocks).for_each(|(block, (_, bytes))| block.copy_from_slice(bytes));
    draft.seal(&namespace(), &infos)
}

fn map(arena: &Arena) -> Mapping {
    let [arena, index] = arena.descriptors();
    Mapping::new(arena, index).unwrap()
}

fn fill(arena: &Arena, offset: u64, bytes: &[u8]) -> tensorkeel_core::Result<Vec<Version>> {
    let block = [Placed { offset, key: b"key", bytes }];
    Filler::new(arena.descriptors()[0], &map(arena)).unwrap().begin(block)?.fill(&namespace(), block)
}

fn assert_empty(arena: &Arena) {
    let usage = arena.usage();
    assert_eq!((usage.used_bytes, usage.index_bytes, usage.blocks), (0, 0, 0));
    assert!(arena.next_chunk(None).is_none());
}

#[test]
fn a_chunk_lives_until_its_last_holder_drops_it() {
    let arena = Arena::new(1 << 20).unwrap();
    let chunk = put(&arena, &[(b"a", b"1"), (&[7; 256], &[2; 5000])]).unwrap();
    let (id, other) = (chunk.id(), chunk.clone());
    assert!(chunk.is_shared());
    drop(chunk);

    assert_eq!(arena.get(id).unwrap().infos(), [info(b"a", b"1"), info(&[7; 256], &[2; 5000])]);
    assert_eq!(other.data(1), [2; 5000]);
    drop(other);
    assert!(arena.get(id).is_none());
    assert_empty(&arena);
}

#[test]
fn the_same_contents_are_kept_once() {
    let arena = Arena::new(1 << 20).unwrap();
    let chunks = [(); 2].map(|()| put(&arena, &[(b"a", &[1; 4096])]).unwrap());
    assert!(chunks[0].is_shared());
    assert_eq!(arena.usage().used_bytes, 4096);
}

#[test]
fn the_smallest_blocks_can_fill_the_arena_and_no_more() {
    let arena = Arena::new(1 << 20).unwrap();
    let numbered = |i: u32| put(&arena, &[(&i.to_le_bytes().repeat(8), &[0; 64])]);
    let chunks: Vec<_> = (0..).map_while(|i| numbered(i).ok()).collect();
    assert_eq!(chunks.len(), (1 << 20) / 64);
    assert_eq!(arena.reserve(&[1]).unwrap_err(), Full::Arena { wanted_bytes: 64, free_bytes: 0 });
    drop(chunks);
    assert_empty(&arena);
}

#[test]
fn long_keys_exhaust_the_index_until_chunks_are_dropped() {
    let arena = Arena::new(8 << 20).unwrap();
    let numbered = |i: u32| put(&arena, &[(&i.to_le_bytes().repeat(64), b"x")]);
    let mut chunks: Vec<_> = (0..).map_while(|i| numbered(i).ok()).collect();
    assert_eq!(numbered(u32::MAX).unwrap_err(), Full::Index);
    chunks.swap_remove(0);
    assert!(numbered(u32::MAX).is_ok());
}

#[test]
fn an_engine_fills_and_reads_the_smallest_and_the_largest_block() {
    let arena = Arena::new((64 << 20) + 64).unwrap();
    let mapping = map(&arena);
    let mut draft = arena.reserve(&[1, 64 << 20]).unwrap();
    for bytes in [vec![1], (0..=250).collect::<Vec<u8>>().repeat(1 << 19)[..64 << 20].to_vec()] {
        let (block, info) = (draft.take_front(1), info(b"key", &bytes));
        let offset = block.offsets().next().unwrap();
        assert_eq!(fill(&arena, offset, &bytes), Ok(vec![info.version]));

        let chunk = block.seal(&namespace(), std::slice::from_ref(&info)).unwrap();
        let view = mapping.block(chunk.span(0, 1), 0).unwrap();
        assert_eq!((view.key, view.version), (&b"key"[..], info.version));
        assert!(view.data == bytes);
    }
}

#[test]
fn a_mapping_outlives_its_arena() {
    let arena = Arena::new(1 << 20).unwrap();
    let mapping = map(&arena);
    let span = put(&arena, &[(b"a", b"first"), (b"b", b"second")]).unwrap().span(1, 1);
    drop(arena);
    assert_eq!(mapping.block(span, 0).unwrap().data, b"second");
}

#[test]
fn no_offset_leads_outside_the_files() {
    let arena = Arena::new(1 << 20).unwrap();
    let (chunk, mapping) = (put(&arena, &[(&[0xff; 200], b"1"), (b"b", b"2")]).unwrap(), map(&arena));
    assert!(mapping.block(chunk.span(0, 1), 1).is_err());
    assert!(mapping.block(Span { first: 2, ..chunk.span(0, 1) }, 0).is_err());
    assert!(mapping.block(Span { first: u32::MAX, ..chunk.span(0, 2) }, 1).is_err());
    for manifest in (1..4096).chain([32 << 20, u64::MAX - 7]) {
        assert!(mapping.block(Span { manifest, ..chunk.span(0, 1) }, 0).is_err(), "at {manifest}");
    }
    for offset in [(1 << 20) - 1, u64::MAX] {
        assert!(fill(&arena, offset, b"12").is_err());
    }
}

#[test]
fn an_engine_can_neither_resize_the_files_nor_write_the_index_or_a_view() {
    let arena = Arena::new(1 << 20).unwrap();
    for file in arena.descriptors() {
        assert!(rustix::fs::ftruncate(file, 0).is_err() && rustix::fs::ftruncate(file, 1 << 40).is_err());
    }
    let index = arena.descriptors()[1];
    let (writable, shared) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED);
    // SAFETY: the kernel would pick an unused range.
    assert!(unsafe { mmap(std::ptr::null_mut(), 4096, writable, shared, index, 0) }.is_err());
    assert!(rustix::io::pwrite(index, b"1", 0).is_err());

    let (chunk, mapping) = (put(&arena, &[(b"a", b"1")]).unwrap(), map(&arena));
    let address = mapping.block(chunk.span(0, 1), 0).unwrap().data.as_ptr().addr();
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let start = |line: &str| usize::from_str_radix(line.split_once('-').unwrap().0, 16).unwrap();
    let line = maps.lines().rfind(|line| start(line) <= address).unwrap();
    assert!(line.contains(" r--s "), "{line}");
    assert_eq!(start(line) % (2 << 20), 0, "it could not use huge pages");
}

#[test]
fn a_rotten_chunk_is_quarantined_and_can_be_replaced() {
    let arena = Arena::new(1 << 20).unwrap();
    let rotten = put(&arena, &[(b"a", &[1; 4096])]).unwrap();
    assert!(rotten.verify());

    rustix::io::pwrite(arena.descriptors()[0], &[3], 100).unwrap();
    assert!(!rotten.verify() && rotten.is_damaged());
    assert!(arena.get(rotten.id()).is_none());

    let sound = put(&arena, &[(b"a", &[1; 4096])]).unwrap();
    drop(rotten);
    assert!(arena.get(sound.id()).unwrap().verify());
    drop(sound);
    assert_empty(&arena);
}

#[test]
fn threads_that_seal_and_drop_the_same_chunks_see_right_bytes_and_leak_nothing() {
    let arena = Arena::new(1 << 20).unwrap();
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for byte in (0..3u8).cycle().take(20_000) {
                    let chunk = put(&arena, &[(b"key", &[byte; 100])]).unwrap();
                    assert_eq!(arena.get(chunk.id()).unwrap().data(0), [byte; 100]);
                }
            });
        }
    });
    assert_empty(&arena);
}

/// Four chunks of one page, numbered by their bytes, with a hole of one page after each. Nothing else is free.
fn chequered() -> (Arena, Vec<Chunk>) {
    let arena = Arena::new(8 * 4096).unwrap();
    let chunks = Vec::from_iter(
        (0..8).map(|page| put(&arena, &[(b"key", &[page / 2 + page % 2 * 9; 4096])]).unwrap()),
    );
    (arena, chunks.into_iter().step_by(2).collect())
}

#[test]
fn repacking_joins_holes_and_an_engine_finds_each_block_in_its_new_place() {
    let (arena, mut chunks) = chequered();
    assert!(arena.reserve(&[2 * 4096]).is_err());

    assert!(chunks.iter_mut().map(Chunk::repack).sum::<u64>() > 0);

    arena.reserve(&[3 * 4096]).unwrap().block_mut(0).fill(0xff);
    let mapping = map(&arena);
    for (byte, chunk) in (0..).zip(&chunks) {
        assert!(chunk.verify() && mapping.block(chunk.span(0, 1), 0).unwrap().data == [byte; 4096]);
    }
    drop(chunks);
    assert_empty(&arena);
}

#[test]
fn a_chunk_that_another_holds_stays_where_it_is() {
    let (_arena, mut chunks) = chequered();
    let pins = Vec::from_iter(chunks.iter().map(|chunk| (chunk.clone(), chunk.offset(0))));

    assert!(chunks.iter_mut().all(|chunk| chunk.repack() == 0));

    assert!(pins.iter().all(|(pin, offset)| pin.offset(0) == *offset));
}

#[test]
fn a_thread_that_finds_a_chunk_in_the_store_never_sees_it_move() {
    let arena = Arena::new(8 * 4096).unwrap();
    let mut chunk = put(&arena, &[(b"key", &[1; 4096])]).unwrap();
    let id = chunk.id();
    thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let mut seen_at = Vec::new();
            while seen_at.len() < 100 {
                let found = arena.get(id).unwrap();
                let (offset, data) = (found.offset(0), found.data(0));
                thread::sleep(Duration::from_micros(200));
                assert!(data == [1; 4096] && found.offset(0) == offset);
                seen_at.push(offset);
                seen_at.dedup();
                drop(found);
                thread::sleep(Duration::from_micros(200));
            }
        });
        while !reader.is_finished() {
            let mut pages = Vec::from_iter(std::iter::from_fn(|| arena.reserve(&[4096]).ok()));
            pages.iter_mut().for_each(|page| page.block_mut(0).fill(0xff));
            // This opens a hole beside the chunk, and a tighter one elsewhere.
            let before = chunk.offset(0);
            pages.retain(|page| {
                page.offsets().all(|offset| ![4096, 4 * 4096].contains(&offset.abs_diff(before)))
            });
            chunk.repack();
        }
    });
}

#[test]
fn the_arena_stays_out_of_an_engines_core_dump() {
    let arena = Arena::new(1 << 20).unwrap();
    let mapping = map(&arena);

    let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();

    let start = format!("{:x}-", mapping.addresses().start);
    let flags =
        maps.lines().skip_while(|line| !line.starts_with(&start)).find(|line| line.starts_with("VmFlags"));
    assert!(flags.unwrap().split(' ').any(|flag| flag == "dd"), "{flags:?}");
}

#[test]
fn blocks_that_are_written_while_the_arena_is_faulted_in_keep_their_bytes() {
    let arena = Arena::unbacked(128 << 20).unwrap();
    let (mapping, bytes) = (map(&arena), |index: u8| vec![index + 1; 1 << 20]);
    let write = |index| put(&arena, &[(&[index], &bytes(index))]).unwrap();
    let mut chunks: Vec<_> = (0..20).map(write).collect();
    thread::scope(|scope| {
        scope.spawn(|| arena.prefault().unwrap());
        chunks.extend((20..120).map(write));
    });
    for (index, chunk) in (0..).zip(&chunks) {
        assert!(mapping.block(chunk.span(0, 1), 0).unwrap().data == bytes(index), "block {index}");
    }
}

#[test]
fn an_arena_that_is_in_use_is_faulted_in_by_the_calling_thread_alone() {
    let arena = Arena::unbacked(512 << 20).unwrap();
    // A thread inherits the name of the one that starts it.
    let caller = thread::Builder::new().name("faulting".into()).spawn(move || arena.prefault()).unwrap();
    while !caller.is_finished() {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("comm")).ok());
        assert!(names.filter(|name| name == "faulting\n").count() <= 1);
    }
    caller.join().unwrap().unwrap();
}
