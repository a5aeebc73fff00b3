//! What an engine can write, and when.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use proptest::prelude::*;
use tensorkeel_core::{Namespace, Version};
use tensorkeel_memory::{Arena, Filler, Mapping, Placed, footprint};

const MIB: u64 = 1 << 20;
const ARENA_BYTES: u64 = 24 * MIB;

struct Engine {
    arena: Arena,
    file: File,
    mapping: Mapping,
    filler: Filler,
}

impl Engine {
    fn new() -> Self {
        let arena = Arena::new(ARENA_BYTES).unwrap();
        let [file, index] = arena.descriptors();
        let mapping = Mapping::new(file, index).unwrap();
        let filler = Filler::new(file, &mapping).unwrap();
        Self { file: file.try_clone_to_owned().unwrap().into(), arena, mapping, filler }
    }

    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, offset).unwrap();
        bytes
    }

    /// The ranges of the arena that are writable other than through the node's mapping, and whether a child gets each.
    fn writable(&self) -> Vec<(Range<u64>, bool)> {
        let inode = rustix::fs::fstat(&self.file).unwrap().st_ino.to_string();
        let (maps, hex) = (fs::read_to_string("/proc/self/smaps").unwrap(), |it| u64::from_str_radix(it, 16));
        let (mut found, mut current) = (Vec::new(), None);
        for line in maps.lines() {
            match Vec::from_iter(line.split_whitespace())[..] {
                [addresses, "rw-s", offset, _, file, ..] if file == inode => {
                    let (start, end) = addresses.split_once('-').unwrap();
                    let [start, end, offset] = [start, end, offset].map(|it| hex(it).unwrap());
                    let is_nodes = self.arena.addresses().contains(&(start as usize));
                    current = (!is_nodes).then_some(offset..offset + end - start);
                }
                ["VmFlags:", ref flags @ ..] => {
                    found.extend(current.take().map(|it| (it, !flags.contains(&"dc"))))
                }
                _ => {}
            }
        }
        // The kernel repeats a line if another test changes the mappings meanwhile.
        found.dedup();
        found
    }
}

fn namespace() -> Namespace {
    Namespace::new("model").unwrap()
}

fn placed(offset: u64, bytes: &[u8]) -> Placed<'_> {
    Placed { offset, key: b"key", bytes }
}

#[test]
fn only_the_reservation_is_writable_only_during_its_copy_and_never_in_a_child() {
    let (engine, source) = (Engine::new(), vec![1; 5 * MIB as usize]);
    assert_eq!(engine.writable(), []);

    let blocks = [placed(15 * MIB, &source), placed(MIB + 64, &source), placed(12 * MIB, &source[..9000])];
    let filling = engine.filler.begin(blocks).unwrap();
    assert_eq!(engine.writable(), [(2 * MIB..6 * MIB, false), (16 * MIB..20 * MIB, false)]);

    filling.fill(&namespace(), blocks).unwrap();
    let neighbour = engine.filler.begin([placed(6 * MIB + 64, &source)]).unwrap();
    drop(filling);
    assert_eq!(engine.writable(), [(8 * MIB..10 * MIB, false)]);

    // This one gets the first one's mapping.
    let next = engine.filler.begin([placed(0, &source[..2 * MIB as usize])]).unwrap();
    drop(neighbour);
    assert_eq!(engine.writable(), [(0..2 * MIB, false)]);
    drop(next);
    assert_eq!(engine.writable(), []);
}

#[test]
fn a_write_that_was_meant_for_another_descriptor_changes_nothing() {
    let engine = Engine::new();

    assert!((&engine.file).write(b"a line of some log").is_err());
    assert_eq!(engine.read(0, 64), [0; 64]);
}

#[test]
fn a_version_fits_the_stored_bytes_although_the_source_changes_meanwhile() {
    // Another arena is the source, so that it can be changed through its file.
    let (engine, source, is_over) = (Engine::new(), Engine::new(), AtomicBool::new(false));
    let len = 3 * MIB as usize;
    // SAFETY: the mapping outlives the slice. That its bytes change is what engines do to their buffers.
    let bytes = unsafe { std::slice::from_raw_parts(source.mapping.addresses().start as *const u8, len) };
    let outcomes = thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..=255).cycle().take_while(|_| !is_over.load(Relaxed)) {
                source.file.write_all_at(&vec![round; len], 0).unwrap();
            }
        });
        let block = [placed(MIB, bytes)];
        let copy = |_| {
            (engine.filler.begin(block).and_then(|it| it.fill(&namespace(), block)), engine.read(MIB, len))
        };
        let outcomes = Vec::from_iter((0..20).map(copy));
        is_over.store(true, Relaxed);
        outcomes
    });
    for (versions, stored) in outcomes {
        assert_eq!(versions, Ok(vec![Version::of(&namespace(), b"key", &stored)]));
    }
}

#[test]
fn more_small_blocks_than_one_system_call_takes_are_all_written() {
    let (engine, source) = (Engine::new(), Vec::from_iter((0..5000_u32).map(u32::to_le_bytes)));
    let blocks = Vec::from_iter((0..).step_by(64).zip(&source).map(|(offset, bytes)| placed(offset, bytes)));

    let versions = engine.filler.begin(blocks.clone()).unwrap().fill(&namespace(), blocks).unwrap();

    assert_eq!(versions, Vec::from_iter(source.iter().map(|it| Version::of(&namespace(), b"key", it))));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn blocks_of_any_size_and_place_are_stored_exactly_and_their_neighbours_stay(
        shapes in prop::collection::vec((
            prop_oneof![3 => Just(0), 1 => Just(64), 1 => (0..2000_u64).prop_map(|it| it * 64)],
            prop_oneof![1..200_usize, 1..400_000_usize, Just(2 << 20), 1..2_800_000_usize],
        ), 1..8),
        is_reversed: bool,
    ) {
        let (engine, mut end) = (Engine::new(), 0);
        let mut expected = vec![0xee; ARENA_BYTES as usize];
        engine.file.write_all_at(&expected, 0).unwrap();
        let source = Vec::from_iter(1..=251).repeat(12_000);
        let mut blocks = Vec::from_iter(shapes.iter().enumerate().map(|(number, &(gap, len))| {
            let offset = end + gap;
            end = offset + footprint(len as u32);
            placed(offset, &source[number..number + len])
        }));
        if is_reversed {
            blocks.reverse();
        }

        let versions = engine.filler.begin(blocks.clone()).unwrap().fill(&namespace(), blocks.clone()).unwrap();

        let stored = engine.read(0, expected.len());
        prop_assert_eq!(versions.len(), blocks.len());
        for (Placed { offset, key, bytes }, version) in blocks.into_iter().zip(versions) {
            let (start, padded) = (offset as usize, (offset + footprint(bytes.len() as u32)) as usize);
            expected[start..padded].copy_from_slice(&stored[start..padded]);
            expected[start..start + bytes.len()].copy_from_slice(bytes);
            prop_assert_eq!(version, Version::of(&namespace(), key, bytes));
        }
        prop_assert!(stored == expected);
    }
}
