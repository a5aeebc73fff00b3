//! What becomes of removed records.

use std::time::{Duration, Instant};

use tensorkeel_disk::ERASE_DELAY;

use super::*;

#[test]
fn removed_records_leave_the_file_by_themselves_and_their_neighbours_stay() {
    let host = Host::new(1, 5 * MIB);
    let (drives, _) = host.open();
    let all = [items(0..10, 300), items(10..20, 450 * KIB)].concat();
    write(&drives, &all).unwrap();
    let (gone, kept) = ([all[4], all[12], all[19]], [all[3], all[5], all[11], all[13], all[18]]);
    assert!(gone.iter().all(|item| host.offset_of(&item.label()).is_some()));

    remove(&drives, &gone);
    assert!(!has(&drives, gone[0]) && drives.usage().erasing_bytes > 0);
    let deadline = Instant::now() + 12 * ERASE_DELAY;
    while drives.usage().erasing_bytes > 0 {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(20));
    }

    for item in gone {
        assert_eq!(host.offset_of(&item.label()), None);
        assert_eq!(host.offset_of(&item.contents()[item.1 - 16..]), None);
    }
    assert!(has_all(&drives, &kept));
    kill(drives);
    assert_eq!(host.open().1, &set(&all) - &set(&gone));
}

#[test]
fn erasing_large_records_writes_only_summaries() {
    let host = Host::new(1, 16 * MIB);
    let (drives, _) = host.open();
    let all = items(0..100, 101 * KIB);
    write(&drives, &all).unwrap();
    let before = drives.usage().written_bytes;
    remove(&drives, all.iter().step_by(2));
    drives.erase_removed().unwrap();
    assert_eq!(
        drives.usage().written_bytes - before,
        16 * KIB as u64,
        "zeros for two summaries, and two new ones"
    );
}

#[test]
fn a_start_does_not_scan_the_segments_that_have_been_emptied() {
    let host = Host::new(1, 32 * MIB);
    let (drives, _) = host.open();
    let all = items(0..24, MIB);
    write(&drives, &all).unwrap();
    remove(&drives, &all);
    drop(drives);

    let (drives, found) = host.open();

    assert!(found.is_empty() && drives.usage().read_bytes <= 32 * KIB as u64, "{:?}", drives.usage());
}

#[test]
fn space_is_not_reused_while_it_is_being_read() {
    let mut host = Host::new(1, MIB);
    let (old, new) = (Item(0, 600 * KIB), Item(1, 600 * KIB));
    write(&host.open().0, &[old]).unwrap();
    // The cap cuts the read into twenty, and each is slow.
    host.options.bytes_per_s = Some(60_000_000);
    let (drives, _) = host.open();
    let before = drives.usage().read_bytes;
    drives.inject(None, Some(Fault::Slow(Duration::from_millis(100))));

    std::thread::scope(|scope| {
        let reader = scope.spawn(|| has(&drives, old));
        while drives.usage().read_bytes == before {
            std::thread::yield_now();
        }
        remove(&drives, &[old]);
        drives.erase_removed().unwrap();
        assert!(matches!(write(&drives, &[new]), Err(WriteError::Full)));
        drives.inject(None, None);
        assert!(reader.join().unwrap());
    });

    write(&drives, &[new]).unwrap();
    assert!(has(&drives, new));
}

#[test]
fn of_two_writes_of_one_id_the_later_survives_a_kill() {
    let host = Host::new(1, MIB);
    let (drives, _) = host.open();
    write(&drives, &[Item(0, 1000)]).unwrap();
    remove(&drives, &[Item(0, 1000)]);
    write(&drives, &[Item(0, 2000)]).unwrap();
    kill(drives);

    assert_eq!(host.open().1, set(&[Item(0, 2000)]));
    assert_eq!(host.offset_of(&Item(0, 1000).label()), None);
}

#[test]
fn a_record_that_rots_with_its_summary_is_erased_after_a_restart() {
    let (host, all) = (Host::new(1, MIB), items(0..3, 20 * KIB));
    write(&host.open().0, &all).unwrap();
    let (drives, _) = host.open();
    host.flip_bit(0);
    host.flip_bit(host.offset_of(&all[1].contents()[..16]).unwrap());
    remove(&drives, &all[..1]);
    drop(drives);

    let (drives, found) = host.open();
    remove(&drives, &found);
    drop(drives);

    assert_eq!(found, set(&all[2..]));
    assert!(host.is_all_zeros());
}

/// Whether the drive's file is seen with a hole during so many erasures. It stops at the first.
fn has_a_hole_during(erasures: u32, fault: Option<Fault>) -> bool {
    use std::os::unix::fs::MetadataExt;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    let host = Host::new(1, 8 * MIB);
    let (drives, _) = host.open();
    drives.inject(None, fault);
    let (file, is_seen) = (fs::File::open(host.file(0)).unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let churn = scope.spawn(|| {
            for item in items(0..erasures, 256 * KIB).into_iter().take_while(|_| !is_seen.load(Relaxed)) {
                write(&drives, &[item]).unwrap();
                remove(&drives, &[item]);
                drives.erase_removed().unwrap();
            }
        });
        while !churn.is_finished() {
            let now = file.metadata().unwrap();
            is_seen.fetch_or(now.blocks() * 512 < now.len(), Relaxed);
        }
    });
    drop(drives);
    assert!(host.is_all_zeros());
    is_seen.into_inner()
}

#[test]
fn an_erasure_gives_none_of_the_files_space_to_a_crowded_file_system_even_for_a_moment() {
    assert!(!has_a_hole_during(50, Some(Fault::Crowded)));
}

#[test]
fn an_erasure_gives_its_blocks_back_to_a_file_system_with_room_so_that_the_drive_can_discard_them() {
    assert!(has_a_hole_during(20_000, None));
}

#[test]
fn small_writes_in_a_row_read_nothing_and_bring_back_nothing_that_was_erased() {
    let host = Host::new(1, 5 * MIB);
    let (drives, _) = host.open();
    let (all, before) = (items(0..4, 300), drives.usage().read_bytes);
    all[..3].iter().for_each(|item| write(&drives, &[*item]).unwrap());
    assert_eq!(drives.usage().read_bytes, before);

    remove(&drives, [&all[1]]);
    drives.erase_removed().unwrap();
    write(&drives, &all[3..]).unwrap();

    assert_eq!(host.offset_of(&all[1].label()), None);
    kill(drives);
    assert_eq!(host.open().1, set(&[all[0], all[2], all[3]]));
}
