//! Prints the ratio and the speed of packing each file named, in pieces as the wire takes them.

use std::time::Instant;

use tensorkeel_packing::{pack, pays, unpack};

const PIECE_BYTES: usize = 256 << 10;

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let raw = std::fs::read(&path)?;
        let (mut packed, mut back) = (Vec::new(), vec![0; PIECE_BYTES]);
        let (mut packed_bytes, mut paying_bytes, mut seconds) = (0, 0, [0.0; 3]);
        for piece in raw.chunks(PIECE_BYTES) {
            packed.clear();
            let began = Instant::now();
            paying_bytes += if pays([piece]) { piece.len() } else { 0 };
            let sampled = Instant::now();
            pack(piece, &mut packed);
            let was_packed = Instant::now();
            unpack(&packed, &mut back[..piece.len()]).expect("it was just packed");
            let times = [sampled - began, was_packed - sampled, was_packed.elapsed()];
            seconds.iter_mut().zip(times).for_each(|(sum, time)| *sum += time.as_secs_f64());
            assert!(back[..piece.len()] == *piece);
            packed_bytes += packed.len();
        }
        let [sample, pack, unpack] = seconds.map(|seconds| raw.len() as f64 / seconds / 1e9);
        let (ratio, paying) = (raw.len() as f64 / packed_bytes as f64, 100 * paying_bytes / raw.len().max(1));
        println!(
            "{path}: ratio {ratio:.3}, {paying}% pays; GB/s: sample {sample:.0}, pack {pack:.1}, unpack {unpack:.1}"
        );
    }
    Ok(())
}
