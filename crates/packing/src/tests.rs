use std::io::Read;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;

/// Bell-shaped numbers of several scales.
fn bf16(bytes: usize) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(1);
    let mut draw = || {
        let value = (0..4).map(|_| random.random_range(-1.0..1.0)).sum::<f32>()
            * random.random_range(-1.5..1.5_f32).exp2();
        ((value.to_bits() >> 16) as u16).to_le_bytes()
    };
    std::iter::repeat_with(&mut draw).flatten().take(bytes).collect()
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    SmallRng::seed_from_u64(2).fill_bytes(&mut noise);
    noise
}

/// Goes there and back by both the portable path and this processor's, and returns the packed bytes.
fn round_trip(raw: &[u8]) -> Vec<u8> {
    let (mut packed, mut portable) = (Vec::new(), Vec::new());
    pack(raw, &mut packed);
    frame::pack_all(raw, &mut portable);
    assert!(packed == portable && packed.len() <= max_packed_bytes(raw.len()));
    assert_unpacks_to(&packed, raw);
    packed
}

fn assert_unpacks_to(packed: &[u8], raw: &[u8]) {
    let (mut back, mut portable) = (vec![0xaa; raw.len()], vec![0x55; raw.len()]);
    assert_eq!(unpack(packed, &mut back), Ok(()));
    assert_eq!(frame::unpack_all(packed, &mut portable), Ok(()));
    assert!(back == raw && portable == raw);
}

#[test]
fn every_bit_pattern_comes_back_in_every_row_under_every_window() {
    let mut packed = Vec::new();
    for lowest in 0..=u8::MAX {
        for row in 0..4 {
            // One in each row of 16 would be too many exceptions, so each group gets three patterns.
            for patterns in Vec::from_iter(0..=u16::MAX).chunks(3 * 64) {
                let mut raw = (u16::from(lowest) << 7 | 0x55).to_le_bytes().repeat(FRAME_BYTES / 2);
                for (at, &pattern) in patterns.iter().enumerate() {
                    group::set(
                        &mut raw,
                        at / 3 * group::NUMBERS + row * group::COLUMNS + at % group::COLUMNS,
                        pattern,
                    );
                }
                packed.clear();
                assert!(frame::pack(&raw, lowest, &mut packed));
                assert_unpacks_to(&packed, &raw);
            }
        }
    }
}

#[test]
fn every_bit_pattern_comes_back_among_real_numbers_and_alone() {
    let all: Vec<_> = (0..=u16::MAX).flat_map(u16::to_le_bytes).collect();
    round_trip(&all);
    // These span eight exponents each, so none is stored.
    assert!(all.chunks(2048).all(|part| round_trip(part).len() < 1600));

    let mut raw = bf16(2 * 101 * 65_536);
    (0..=u16::MAX).for_each(|pattern| group::set(&mut raw, 101 * usize::from(pattern), pattern));
    round_trip(&raw);
}

#[test]
fn every_length_comes_back_from_every_alignment() {
    for source in [bf16(20_000), noise(20_000), vec![0; 20_000]] {
        for len in (0..600).chain(FRAME_BYTES - 300..FRAME_BYTES + 300).chain([19_997]) {
            (0..3).for_each(|start| drop(round_trip(&source[start..start + len])));
        }
    }
}

#[test]
fn a_frame_that_only_its_sample_suits_is_stored() {
    let mut raw = bf16(FRAME_BYTES);
    raw[128..2048].copy_from_slice(&noise(1920));
    assert!(frame::window(&raw).is_some());
    assert_eq!(round_trip(&raw).len(), max_packed_bytes(FRAME_BYTES));
}

#[test]
fn numbers_shrink_by_a_quarter_and_only_they_are_said_to_pay() {
    let (numbers, noise) = (bf16(1 << 20), noise(1 << 20));
    assert!(numbers.len() as f64 / round_trip(&numbers).len() as f64 > 1.325);
    assert!(pays([&numbers[..]]) && pays(numbers.chunks(16 << 10)) && pays([&noise[..9000], &numbers]));
    assert!(!pays([&noise[..]]) && !pays([&numbers[..9000], &noise]));
    assert!(!pays(numbers.chunks(200)) && !pays([]) && !pays([&[][..]]));
}

#[test]
fn joined_outputs_are_read_in_steps_of_any_size_and_no_further() {
    let (raw, mut packed) = ([bf16(90_000), noise(10_000)].concat(), Vec::new());
    raw.chunks(9998).for_each(|part| pack(part, &mut packed));
    packed.extend([0; 9]);
    for step in [1, 5000, FRAME_BYTES, 100_000] {
        let (mut unpacker, mut back) = (Unpacker::new(&packed[..]), vec![0; raw.len()]);
        back.chunks_mut(step).for_each(|part| unpacker.read_exact(part).unwrap());
        assert!(back == raw && unpacker.read(&mut [0]).is_err());
    }
}

#[test]
fn damaged_input_is_refused_or_gives_some_bytes() {
    let mut raw = [bf16(FRAME_BYTES), bf16(1001)].concat();
    raw[FRAME_BYTES + 2..][..2].fill(0);
    let packed = round_trip(&raw);
    for at in 0..packed.len() {
        assert_eq!(unpack(&packed[..at], &mut raw), Err(Malformed));
        for bit in 0..8 {
            let mut damaged = packed.clone();
            damaged[at] ^= 1 << bit;
            let _ = unpack(&damaged, &mut raw);
        }
    }
    assert_eq!(unpack(&packed, &mut raw[1..]), Err(Malformed));
}

#[test]
fn the_format_does_not_change() {
    let mut raw: Vec<_> =
        (0..64).flat_map(|at: u16| (0x3f80 + at * 3 + (at << 15)).to_le_bytes()).chain([9]).collect();
    group::set(&mut raw, 5, 1);
    let packed = round_trip(&raw);
    assert_eq!(packed[..8], [129, 0, 114, 1, 0x80, 0x06, 0x83, 0x9e]);
    assert_eq!(packed[100..], [9, 5, 0x80]);
}
