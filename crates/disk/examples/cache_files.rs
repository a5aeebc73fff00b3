//! Fills a cache file, and prints what writing, reading and starting cost.
//!
//! Arguments: a folder, the capacity, a record's size, and optionally a rate, all in bytes.

use std::time::Instant;

use tensorkeel_core::{ChunkId, Digest};
use tensorkeel_disk::{Drives, Fault, Options, Record, RecordId, Urgency};

const READERS: u64 = 4;
const CALL_BYTES: u64 = 64 << 10;

fn main() -> std::io::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |at: usize| arguments.get(at).map(|text| text.parse::<u64>().expect("a number"));
    let (capacity_bytes, record_bytes) = number(1).zip(number(2)).expect("a capacity and a record's size");
    let options = Options {
        dirs: vec![(&arguments[0]).into()],
        capacity_bytes,
        bytes_per_s: None,
        owner: rand::random(),
        key: std::env::var_os("TENSORKEEL_CACHE_KEY_FILE")
            .map(|it| tensorkeel_disk::Key::read(it.as_ref()).unwrap()),
    };
    let id = |number: u64| RecordId { chunk: ChunkId(Digest::of(&number.to_le_bytes())), fragment: 0 };
    let contents = vec![7; record_bytes as usize];
    let (parts, batch) = ([&contents[..]], CALL_BYTES.div_ceil(record_bytes));

    let (drives, _) = Drives::open(options.clone())?;
    let (began, heap_before, mut count) = (Instant::now(), heap_bytes()?, 0);
    let records = |first| {
        Vec::from_iter((first..first + batch).map(|n| Record { id: id(n), label: &[1; 48], parts: &parts }))
    };
    while drives.write(&records(count)).is_ok() {
        count += batch;
    }
    let stored = (count * record_bytes) as f64;
    println!(
        "{count} records fill {:.1}% at {:.0} MB/s; wear {:.3}; {} B of heap each",
        100.0 * stored / capacity_bytes as f64,
        stored / began.elapsed().as_secs_f64() / 1e6,
        drives.usage().written_bytes as f64 / stored,
        (heap_bytes()? - heap_before) / count,
    );
    drives.inject(None, Some(Fault::PowerLoss(0)));
    drop(drives);

    let began = Instant::now();
    let (drives, found) = Drives::open(Options { bytes_per_s: number(3), ..options })?;
    println!(
        "a start after a kill finds {} in {:.0?}, reading {} B",
        found.len(),
        began.elapsed(),
        drives.usage().read_bytes
    );

    for readers in [1, READERS] {
        let (began, drives) = (Instant::now(), &drives);
        let read = |first| {
            let numbers =
                (first..count).step_by(readers as usize).take_while(|_| began.elapsed().as_secs() < 2);
            numbers
                .map(|number| drives.read(id(number), Urgency::Turn).expect("no error").expect("a hit").len())
                .sum()
        };
        let bytes: usize = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..readers).map(|first| scope.spawn(move || read(first))).collect();
            threads.into_iter().map(|thread| -> usize { thread.join().expect("no panic") }).sum()
        });
        println!("{readers} threads read {:.1} MB/s", bytes as f64 / began.elapsed().as_secs_f64() / 1e6);
    }
    Ok(())
}

fn heap_bytes() -> std::io::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kib =
        status.split("RssAnon:").nth(1).and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok());
    Ok(kib.unwrap_or(0) << 10)
}
