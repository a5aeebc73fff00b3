//! Writing, reading and finding records, and what that costs.

use std::os::unix::fs::MetadataExt;

use rand::Rng;

use super::*;

#[test]
fn records_of_all_sizes_come_back_after_a_stop_and_after_a_kill() {
    let host = Host::new(1, 96 * MIB);
    let lens = [0, 1, 300, 4019, 4020, 4021, 4096, 15 * KIB, 1400 * KIB, 65 * MIB, 200];
    let all: Vec<_> = (0..).zip(lens).map(|(number, len)| Item(number, len)).collect();
    let (drives, _) = host.open();
    write(&drives, &all).unwrap();
    assert!(all.iter().all(|item| drives.len_of(item.id()) == Some(item.1 as u32)));
    assert!(!has(&drives, Item(99, 1)));
    kill(drives);

    for _ in 0..2 {
        let (drives, found) = host.open();
        assert_eq!(found, set(&all));
        assert!(has_all(&drives, &all));
    }
}

#[test]
fn a_record_that_is_there_is_not_written_again() {
    let host = Host::new(2, 4 * MIB);
    let (drives, _) = host.open();
    write(&drives, &[Item(0, 20 * KIB), Item(0, 20 * KIB)]).unwrap();
    write(&drives, &[Item(0, 20 * KIB)]).unwrap();
    assert_eq!((drives.usage().records, drives.usage().written_bytes), (1, 24 * KIB as u64));
}

#[test]
fn files_are_private_preallocated_and_within_the_capacity() {
    let host = Host::new(3, 10_000_000);
    let (drives, _) = host.open();
    assert!(matches!(write(&drives, &items(0..200, 60 * KIB)), Err(WriteError::Full)));
    assert!(drives.usage().used_bytes > 8_500_000);
    remove(&drives, &items(0..100, 60 * KIB));
    drop(drives);

    for drive in 0..3 {
        let file = fs::metadata(host.file(drive)).unwrap();
        assert!(file.len() <= 3_333_333 && file.blocks() * 512 >= file.len());
        assert_eq!(file.mode() & 0o777, 0o600);
        assert_eq!(fs::metadata(host.file(drive).parent().unwrap()).unwrap().mode() & 0o777, 0o700);
    }
}

#[test]
fn the_page_cache_holds_nothing() {
    let host = Host::new(1, 8 * MIB);
    let (drives, _) = host.open();
    let all = [items(0..20, 300), items(20..40, 100 * KIB)].concat();
    write(&drives, &all).unwrap();
    remove(&drives, all.iter().step_by(2));
    drives.erase_removed().unwrap();
    assert!(has_all(&drives, all.iter().skip(1).step_by(2)));

    let mut fincore = std::process::Command::new("fincore");
    let output = fincore.args(["--noheadings", "--output", "PAGES"]).arg(host.file(0)).output().unwrap();
    assert_eq!(str::from_utf8(&output.stdout).unwrap().trim(), "0");
}

#[test]
fn wear_stays_near_the_bytes_stored() {
    // The headers and labels of small records are a quarter of them.
    for (len, batch, calls, limit) in [(300, 200, 150, 1.35), (100 * KIB, 1, 200, 1.05)] {
        let host = Host::new(1, 32 * MIB);
        let (drives, _) = host.open();
        (0..calls).for_each(|call| write(&drives, &items(call * batch..(call + 1) * batch, len)).unwrap());
        let wear = drives.usage().written_bytes as f64 / (len * (batch * calls) as usize) as f64;
        assert!(wear < limit, "{wear} for records of {len} bytes");
    }
}

#[test]
fn the_last_bytes_of_a_disk_are_not_filled_at_many_times_the_wear() {
    let host = Host::new(1, 8 * MIB);
    let (drives, _) = host.open();
    let stored = items(0..600, 15 * KIB).iter().take_while(|&&item| write(&drives, &[item]).is_ok()).count();
    assert!(stored > 490 && drives.usage().written_bytes < 8 * MIB as u64, "{:?}", drives.usage());
}

#[test]
fn small_records_of_separate_calls_share_pages_too() {
    let host = Host::new(1, 256 * KIB);
    let (drives, _) = host.open();
    let all = items(0..600, 300);
    all.iter().for_each(|&item| write(&drives, &[item]).unwrap());
    assert!(has_all(&drives, &all));
}

#[test]
fn a_start_reads_little_even_after_a_kill() {
    let host = Host::new(1, 256 * MIB);
    let (drives, _) = host.open();
    let all = items(0..4000, 15 * KIB);
    write(&drives, &all).unwrap();
    remove(&drives, all.iter().step_by(100));
    drives.erase_removed().unwrap();
    kill(drives);

    for most_bytes in [5 * MIB, 500 * KIB] {
        let (drives, found) = host.open();
        assert_eq!(found.len(), 3960);
        assert!(drives.usage().read_bytes < most_bytes as u64, "{:?}", drives.usage());
        kill(drives);
    }
}

#[test]
fn a_large_record_fits_into_the_gaps_between_small_ones() {
    let host = Host::new(1, 6 * MIB);
    let (drives, _) = host.open();
    let small = items(0..20_000, 300);
    assert!(matches!(write(&drives, &small), Err(WriteError::Full)));
    let (gone, mut kept): (Vec<_>, Vec<_>) =
        small.iter().filter(|item| drives.len_of(item.id()).is_some()).partition(|item| item.0 % 4 == 0);
    remove(&drives, &gone);

    kept.push(Item(50_000, MIB));
    write(&drives, &[Item(50_000, MIB)]).unwrap();

    drop(drives);
    let (drives, found) = host.open();
    assert_eq!(found, set(&kept));
    assert!(has_all(&drives, kept.iter().rev().step_by(50)));
}

#[test]
fn threads_that_churn_a_nearly_full_disk_never_fail_and_leave_nothing_behind() {
    let host = Host::new(1, 12 * MIB);
    let (drives, _) = host.open();
    let churn = |thread: u32| {
        let (mut random, mut live) = (SmallRng::seed_from_u64(thread.into()), Vec::<Item>::new());
        for number in thread * 1000..thread * 1000 + 250 {
            let item = Item(number, 1 << random.random_range(6..19) | random.random_range(0..5000));
            while live.iter().map(|item| item.1 + 100).sum::<usize>() + item.1 > 2600 * KIB {
                remove(&drives, &[live.swap_remove(random.random_range(0..live.len()))]);
            }
            write(&drives, &[item]).unwrap();
            live.push(item);
            assert!(has(&drives, live[random.random_range(0..live.len())]));
        }
        live
    };
    let live: Vec<_> = std::thread::scope(|scope| {
        [0, 1, 2, 3]
            .map(|thread| scope.spawn(move || churn(thread)))
            .into_iter()
            .flat_map(|t| t.join().unwrap())
            .collect()
    });
    drop(drives);

    let (drives, found) = host.open();
    assert_eq!(found, set(&live));
    assert!(has_all(&drives, &live));
    remove(&drives, &live);
    drop(drives);
    assert!(host.is_all_zeros());
}

#[test]
fn neighbours_are_read_together_and_a_rotten_one_among_them_is_absent() {
    let host = Host::new(1, 16 * MIB);
    let (drives, _) = host.open();
    let mut all = [items(0..100, 300), items(100..102, 200 * KIB), items(102..110, 300)].concat();
    write(&drives, &all).unwrap();
    let (rotten, absent) = (all[70], Item(999, 1));
    host.flip_bit(host.offset_of(&rotten.contents()).unwrap());
    all.insert(20, absent);
    all.reverse();
    let (ids, before) = (Vec::from_iter(all.iter().map(|it| it.id())), drives.usage().read_bytes);

    let read = drives.read_all(&ids, Urgency::Turn).map(|it| it.unwrap().map(|it| it.to_vec()));

    assert!(read.eq(all.iter().map(|it| (![rotten, absent].contains(it)).then(|| it.contents()))));
    assert_eq!(drives.len_of(rotten.id()), None);
    // A page for each small one would be over 400 KiB more than the large ones.
    assert!(drives.usage().read_bytes - before < 550 * KIB as u64);
}
