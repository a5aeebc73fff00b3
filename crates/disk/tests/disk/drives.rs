//! Several drives, their faults, and the cap on their rate.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::*;

#[test]
fn a_failing_drive_costs_only_its_own_records() {
    let host = Host::new(2, 8 * MIB);
    let (drives, _) = host.open();
    let (old, new) = (items(0..10, 20 * KIB), items(10..20, 20 * KIB));
    old.iter().for_each(|&item| write(&drives, &[item]).unwrap());

    drives.inject(Some(0), Some(Fault::Errors));
    assert_eq!(old.iter().filter(|item| drives.read(item.id(), Urgency::Turn).is_err()).count(), 5);
    assert_eq!((drives.usage().failed_drives, drives.usage().errors), (1, 5));
    new.iter().for_each(|&item| write(&drives, &[item]).unwrap());
    assert!(has_all(&drives, &new));

    drives.inject(Some(0), None);
    assert!(has_all(&drives, &old));
}

#[test]
fn a_write_that_one_drive_refuses_goes_to_another() {
    let host = Host::new(2, 8 * MIB);
    let (drives, _) = host.open();
    drives.inject(Some(0), Some(Fault::Full));
    write(&drives, &[Item(0, MIB)]).unwrap();
    assert!(has(&drives, Item(0, MIB)) && drives.usage().errors == 1);

    drives.inject(None, Some(Fault::Full));
    assert!(matches!(write(&drives, &[Item(1, MIB)]), Err(WriteError::Io(_))));
    assert!(!has(&drives, Item(1, MIB)) && has(&drives, Item(0, MIB)));

    drives.inject(None, None);
    write(&drives, &items(1..6, MIB)).unwrap();
}

#[test]
fn a_slow_drive_holds_up_no_other_write_and_then_takes_none() {
    let host = Host::new(2, 8 * MIB);
    let (drives, _) = host.open();
    drives.inject(Some(0), Some(Fault::Slow(Duration::from_secs(2))));
    let (done, first_done) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        for item in items(0..2, 20 * KIB) {
            let (drives, done) = (&drives, done.clone());
            scope.spawn(move || done.send((write(drives, &[item]).is_ok(), drives.usage().slow_drives)));
        }
    });
    assert_eq!(first_done.try_iter().collect::<Vec<_>>(), [(true, 0), (true, 1)]);

    let later = items(2..12, 20 * KIB);
    later.iter().for_each(|&item| write(&drives, &[item]).unwrap());
    drives.inject(Some(0), Some(Fault::Errors));
    assert!(has_all(&drives, &later));
}

#[test]
fn a_hung_drive_keeps_only_a_few_threads() {
    let host = Host::new(1, 2 * MIB);
    let (drives, item) = (std::sync::Arc::new(host.open().0), Item(0, 100));
    write(&drives, &[item]).unwrap();
    drives.inject(None, Some(Fault::Slow(Duration::from_secs(3600))));
    let (done, refused) = std::sync::mpsc::channel();

    for _ in 0..40 {
        let (drives, done) = (drives.clone(), done.clone());
        std::thread::spawn(move || done.send(drives.read(item.id(), Urgency::Turn).is_err()));
    }

    assert!((16..40).all(|_| refused.recv_timeout(Duration::from_secs(60)) == Ok(true)));
    assert!(drives.usage().failed_drives == 1 && drives.is_stuck(item.id()));
}

#[test]
fn a_folder_that_cannot_be_used_costs_only_its_share() {
    let host = Host::new(2, 2 * MIB);
    fs::write(&host.options.dirs[0], "not a folder").unwrap();
    let (drives, _) = host.open();
    write(&drives, &[Item(0, 100)]).unwrap();
    assert!(drives.usage().failed_drives == 1 && drives.usage().capacity_bytes < MIB as u64);
}

#[test]
fn reads_and_writes_of_all_drives_share_one_cap() {
    let mut host = Host::new(2, 8 * MIB);
    host.options.bytes_per_s = Some(10_000_000);
    let (drives, _) = host.open();
    let (began, drives) = (Instant::now(), &drives);
    std::thread::scope(|scope| {
        for item in items(0..4, 500 * KIB) {
            scope.spawn(move || assert!(write(drives, &[item]).is_ok() && has(drives, item)));
        }
    });
    let moved_bytes = drives.usage().written_bytes + drives.usage().read_bytes;
    assert!(moved_bytes as f64 <= 1e7 * began.elapsed().as_secs_f64() + 65_536.0);
}

#[test]
fn a_turn_reads_before_the_background() {
    let mut host = Host::new(1, 4 * MIB);
    let (turn, background) = (Item(0, 600 * KIB), Item(1, 400 * KIB));
    write(&host.open().0, &[turn, background]).unwrap();
    host.options.bytes_per_s = Some(1_000_000);
    let (drives, _) = host.open();
    let read = |item: Item, urgency| drives.read(item.id(), urgency).map(|_| Instant::now()).unwrap();
    std::thread::scope(|scope| {
        let background_ended = scope.spawn(|| read(background, Urgency::Background));
        assert!(read(turn, Urgency::Turn) < background_ended.join().unwrap());
    });
}

/// The first delay is shorter than the time that a piece takes at this rate, and the second longer.
#[test]
fn a_turn_keeps_its_precedence_while_a_busy_drive_answers() {
    for delay in [5, 50].map(std::time::Duration::from_millis) {
        let mut host = Host::new(1, 4 * MIB);
        let (turn, background) = (Item(0, 600 * KIB), Item(1, 400 * KIB));
        write(&host.open().0, &[turn, background]).unwrap();
        host.options.bytes_per_s = Some(1_000_000);
        let (drives, _) = host.open();
        drives.inject(None, Some(Fault::Slow(delay)));
        let read = |item: Item, urgency| drives.read(item.id(), urgency).map(|_| Instant::now()).unwrap();
        let read_bytes = drives.usage().read_bytes;
        std::thread::scope(|scope| {
            let turn_ended = scope.spawn(|| read(turn, Urgency::Turn));
            while drives.usage().read_bytes == read_bytes {
                std::thread::yield_now();
            }
            let background_ended = read(background, Urgency::Background);
            assert!(turn_ended.join().unwrap() < background_ended, "with {delay:?}");
        });
    }
}

#[test]
fn turns_whose_reads_overlap_leave_writes_the_rest_of_the_rate() {
    let mut host = Host::new(1, 4 * MIB);
    let (old, new) = (Item(0, 20 * KIB), Item(1, 20 * KIB));
    write(&host.open().0, &[old]).unwrap();
    host.options.bytes_per_s = Some(1_000_000_000);
    let (drives, _) = host.open();
    drives.inject(None, Some(Fault::Slow(Duration::from_millis(20))));
    let (is_written, patience) = (AtomicBool::new(false), Instant::now() + Duration::from_secs(30));
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_written.load(Relaxed) && Instant::now() < patience {
                    drives.read(old.id(), Urgency::Turn).unwrap();
                }
            });
            std::thread::sleep(Duration::from_millis(3));
        }
        write(&drives, &[new]).unwrap();
        is_written.store(true, Relaxed);
    });
    assert!(Instant::now() < patience, "the write waited until the reads had ceased");
}

#[test]
fn a_write_with_precedence_gets_half_of_the_rate_however_many_turns_read() {
    let mut host = Host::new(1, 64 * MIB);
    let (old, new) = (Item(0, 256 * KIB), Item(1, 512 * KIB));
    write(&host.open().0, &[old]).unwrap();
    host.options.bytes_per_s = Some(2_000_000);
    let (drives, _) = host.open();
    let is_written = AtomicBool::new(false);
    let read_meanwhile = std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                while !is_written.load(Relaxed) {
                    assert!(has(&drives, old));
                }
            });
        }
        while drives.usage().read_bytes < MIB as u64 {
            std::thread::sleep(Duration::from_millis(10));
        }
        let (before, _precedence) = (drives.usage().read_bytes, drives.precedence());
        let written = write(&drives, &[new]);
        is_written.store(true, Relaxed);
        written.map(|()| drives.usage().read_bytes - before).unwrap()
    });
    // As one among 33, it would wait for 16 rounds of 1 MiB instead of one.
    assert!(read_meanwhile < 10 * MIB as u64, "{read_meanwhile}");
}

#[test]
fn a_folder_is_free_at_once_although_other_threads_are_starting_programs() {
    let host = Host::new(1, 256 * KIB);

    std::thread::scope(|scope| {
        let openings = scope.spawn(|| (0..300).for_each(|_| drop(host.open())));
        while !openings.is_finished() {
            std::process::Command::new("true").status().unwrap();
        }
    });
}

#[test]
fn of_two_copies_of_a_record_an_intact_one_stays() {
    let (host, all) = (Host::new(2, 8 * MIB), items(0..2, 20 * KIB));
    for dir in &host.options.dirs {
        let alone = Options { dirs: vec![dir.clone()], capacity_bytes: 4 << 20, ..host.options.clone() };
        write(&Drives::open(alone).unwrap().0, &all).unwrap();
    }
    host.flip_bit(host.offset_of(&all[0].contents()[..16]).unwrap());

    let (drives, _) = Drives::open(host.options.clone()).unwrap();
    while drives.has_duplicates() {
        drives.drop_duplicate();
    }

    assert_eq!(drives.usage().records, 2);
    assert!(has_all(&drives, &all));
}
