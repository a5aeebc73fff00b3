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

/// The same numbers, cut to an exponent of `bits` bits.
fn fp8(bytes: usize, bits: u16) -> Vec<u8> {
    let cut = |number: u16| {
        let magnitude = (number & 0x7fff).saturating_sub((128 - (1 << (bits - 1))) << 7);
        (number >> 8 & 0x80 | magnitude >> bits) as u8
    };
    bf16(2 * bytes).as_chunks().0.iter().map(|number| cut(u16::from_le_bytes(*number))).collect()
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
    frame::pack_all(raw, Codes::All, (bits::extractor(), Portable), &mut portable);
    #[cfg(target_arch = "x86_64")]
    if let Some(narrow) = x86::BEST.map(x86::Processor::narrowed) {
        let (mut again, mut back) = (Vec::new(), vec![0x33; raw.len()]);
        narrow.pack(raw, Codes::All, &mut again);
        assert!(again == packed && narrow.unpack(&packed, &mut back).is_ok() && back == raw);
    }
    assert!(packed == portable && packed.len() <= max_packed_bytes(raw.len()));
    assert_unpacks_to(&packed, raw);
    packed
}

fn assert_unpacks_to(packed: &[u8], raw: &[u8]) {
    let (mut back, mut portable) = (vec![0xaa; raw.len()], vec![0x55; raw.len()]);
    assert_eq!(unpack(packed, &mut back), Ok(()));
    assert_eq!(frame::unpack_all(packed, (bits::depositor(), Portable), &mut portable), Ok(()));
    assert!(back == raw && portable == raw);
}

/// Each of `patterns` goes into `row`, among numbers that are no exceptions.
fn assert_come_back(patterns: impl Iterator<Item = u16>, row: usize, lowest: u8) {
    let usual = (u16::from(lowest.wrapping_add(10)) << 7 | 0x55).to_le_bytes();
    let is_exception = |number: u16| number.wrapping_sub(u16::from(lowest) << 7) & group::GAP != 0;
    assert!(!is_exception(u16::from_le_bytes(usual)));
    // A whole row of 16 would be too many exceptions, so each group gets 15 patterns.
    for patterns in Vec::from_iter(patterns).chunks(15 * 16) {
        let (mut raw, mut packed) = (usual.repeat(FRAME_BYTES / 2), Vec::new());
        for (at, &pattern) in patterns.iter().enumerate() {
            group::set(
                &mut raw,
                at / 15 * group::NUMBERS + row * group::COLUMNS + at % group::COLUMNS,
                pattern,
            );
        }
        assert!(frame::pack(&raw, lowest, bits::extractor(), &mut code::Levels::new(), &mut packed));
        assert_unpacks_to(&packed, &raw);
    }
}

#[test]
fn every_bit_pattern_comes_back_in_every_row_under_every_window() {
    std::thread::scope(|scope| {
        for row in 0..group::ROWS {
            scope.spawn(move || (0..=u8::MAX).for_each(|lowest| assert_come_back(0..=u16::MAX, row, lowest)));
        }
    });
}

#[test]
fn codes_of_any_lengths_come_back_alike_on_both_paths() {
    let mut random = SmallRng::seed_from_u64(3);
    for _ in 0..3000 {
        // From frames in which every level is empty to those in which all are full.
        let (usual, rarity) = (random.random_range(0..16), random.random_range(0.0..1.0_f64).powi(4));
        let mut draw = |_| {
            let exponent = if random.random_bool(rarity) { random.random_range(0..16) } else { usual };
            (random.random::<u16>() & 0x807f | (100 + exponent) << 7).to_le_bytes()
        };
        let (raw, mut packed) = (Vec::from_iter((0..FRAME_BYTES / 2).flat_map(&mut draw)), Vec::new());
        assert!(frame::pack(&raw, 100, bits::extractor(), &mut code::Levels::new(), &mut packed));
        assert_unpacks_to(&packed, &raw);
        round_trip(&raw);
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
    for source in [bf16(20_000), fp8(20_000, 4), noise(20_000), vec![0; 20_000]] {
        for len in (0..600).chain(1000..1200).chain(FRAME_BYTES - 300..FRAME_BYTES + 300).chain([19_997]) {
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
fn numbers_shrink_to_eleven_bits_and_only_they_are_said_to_pay() {
    let (numbers, noise) = (bf16(1 << 20), noise(1 << 20));
    assert!(numbers.len() as f64 / round_trip(&numbers).len() as f64 > 1.44);
    assert!(pays([&numbers[..]]) && pays(numbers.chunks(16 << 10)) && pays([&noise[..9000], &numbers]));
    assert!(!pays([&noise[..]]) && !pays([&numbers[..9000], &noise]));
    assert!(!pays(numbers.chunks(200)) && !pays([]) && !pays([&[][..]]));
}

#[test]
fn numbers_with_some_channels_far_above_the_rest_still_shrink() {
    let mut raw = bf16(1 << 20);
    for at in (0..raw.len() / 2).step_by(8) {
        let number = group::get(&raw, at) & 0x807f | 134 << 7;
        group::set(&mut raw, at, number);
    }
    assert!(pays([&raw[..]]) && round_trip(&raw).len() < raw.len() * 9 / 10);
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
    let packed = [round_trip(&raw), round_trip(&fp8(1100, 4))].concat();
    raw.extend([0; 1100]);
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
fn fp8_shrinks_to_under_seven_bits_unless_only_bf16_is_to_be_packed() {
    for (numbers, ratio) in [(fp8(1 << 20, 4), 1.15), (fp8(1 << 20, 5), 1.25)] {
        assert!(numbers.len() as f64 / round_trip(&numbers).len() as f64 > ratio);
        assert!(pays(numbers.chunks(2 << 10)) && !Codes::Bf16.pays([&numbers[..]]));

        let mut stored = Vec::new();
        Codes::Bf16.pack(&numbers, &mut stored);
        assert_eq!(stored.len(), max_packed_bytes(numbers.len()));
    }
}

#[test]
fn fp8_comes_back_however_many_numbers_reach_each_level() {
    let mut random = SmallRng::seed_from_u64(4);
    for _ in 0..2000 {
        let (usual, rarity) = (random.random::<u8>() & 0x78, random.random_range(0.0..0.7_f64).powi(2));
        let len = random.random_range(1024..=2 * FRAME_BYTES);
        let draw = |_| match random.random::<u8>() {
            any if random.random_bool(rarity) => any,
            any => any & 0x8f ^ usual,
        };
        round_trip(&Vec::from_iter((0..len).map(draw)));
    }
}

#[test]
fn fp8_that_only_its_sample_suits_is_stored() {
    let mut raw = fp8(FRAME_BYTES, 4);
    let ranking = fp8::ranking(&raw, Portable).unwrap();
    let rarest = ranking.iter().position(|rank| *rank == 15).unwrap() as u8;
    for start in (0..FRAME_BYTES).step_by(64) {
        let mut changed = raw.clone();
        changed[start..][..64].fill(rarest << 3);
        if fp8::ranking(&changed, Portable) == Some(ranking) {
            raw = changed;
        }
    }
    assert_eq!(round_trip(&raw).len(), max_packed_bytes(FRAME_BYTES));
}

#[test]
fn the_format_of_fp8_does_not_change() {
    let number = |at: u32| (at * 37) as u8 & 0x87 | ((at * at / 3 + at).trailing_zeros() as u8 * 3 % 16) << 3;
    let packed = round_trip(&Vec::from_iter((0..3001).map(number)));
    let sum = packed.iter().fold(0_u64, |sum, byte| sum.wrapping_mul(257).wrapping_add((*byte).into()));
    assert_eq!((&packed[4..6], packed.len(), sum), (&[1, 255][..], 2363, 5624355670179180359));
}

#[test]
fn the_format_does_not_change() {
    let number = |at: u16| (0x3f80 + at * 3 + (at << 15)).wrapping_sub((at % 7 * at % 5) << 8);
    let mut raw: Vec<_> = (0..256).flat_map(|at| number(at).to_le_bytes()).chain([9]).collect();
    group::set(&mut raw, 5, 1);
    let packed = round_trip(&raw);
    assert_eq!(
        (&packed[..10], &packed[294..297]),
        (&[1, 2, 143, 1, 117, 1, 0, 48, 3, 51][..], &[9, 5, 128][..])
    );
    assert_eq!(
        packed.iter().fold(0_u64, |sum, byte| sum.wrapping_mul(257).wrapping_add((*byte).into())),
        11976265033719688911
    );
}
