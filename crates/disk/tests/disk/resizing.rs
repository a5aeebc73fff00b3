//! Starts with another capacity, or with other folders.

use super::*;

fn shrink(drives: &Drives) {
    while drives.is_shrinking() {
        drives.shrink().unwrap();
    }
}

fn file_bytes(host: &Host, drive: usize) -> usize {
    fs::metadata(host.file(drive)).unwrap().len() as usize
}

#[test]
fn a_file_that_grows_keeps_its_records_and_takes_more() {
    let mut host = Host::new(1, 0);
    let mut all = Vec::new();
    for (round, capacity_bytes) in (0..).zip([MIB, MIB + 4 * KIB, 3 * MIB, 4 * MIB, 5 * MIB, 9 * MIB]) {
        host.options.capacity_bytes = capacity_bytes as u64;
        let (drives, found) = host.open();
        assert!(found == set(&all) && has_all(&drives, &all) && file_bytes(&host, 0) == capacity_bytes);

        let new = (1000 * round..1000 * round + 999)
            .map(|number| Item(number, [300, 70 * KIB][number as usize % 2]));
        all.extend(new.take_while(|item| write(&drives, &[*item]).is_ok()));

        assert!(drives.usage().used_bytes as usize > capacity_bytes * 8 / 10);
        if round % 2 == 0 {
            kill(drives);
        }
    }
    let (drives, _) = host.open();
    remove(&drives, &all);
    drop(drives);
    assert!(host.is_all_zeros());
}

#[test]
fn a_file_that_shrinks_keeps_its_records_once_there_is_room_for_them() {
    let mut host = Host::new(1, 16 * MIB);
    let all = items(0..40, 300 * KIB);
    write(&host.open().0, &all).unwrap();
    host.options.capacity_bytes = 8 << 20;

    let (drives, found) = host.open();

    assert!(found == set(&all) && drives.usage().capacity_bytes < 8 << 20);
    assert!(matches!(drives.shrink(), Err(WriteError::Full)) && has_all(&drives, &all));
    remove(&drives, all.iter().step_by(2));
    shrink(&drives);
    let kept = Vec::from_iter(all.into_iter().skip(1).step_by(2));
    assert!(has_all(&drives, &kept) && file_bytes(&host, 0) == 8 * MIB);
    kill(drives);
    assert_eq!(host.open().1, set(&kept));
}

#[test]
fn records_are_read_and_removed_while_they_move_to_a_new_folder() {
    let mut host = Host::new(1, 16 * MIB);
    let all = items(0..120, 100 * KIB);
    write(&host.open().0, &all).unwrap();
    host.options.dirs.insert(0, host.options.dirs[0].with_extension("new"));
    let (drives, _) = host.open();
    let (removed, kept): (Vec<_>, Vec<_>) = all.into_iter().partition(|item| item.0 % 4 == 0);

    std::thread::scope(|scope| {
        scope.spawn(|| {
            for (item, others) in removed.iter().zip(kept.chunks(3)) {
                remove(&drives, [item]);
                assert!(has_all(&drives, others));
            }
        });
        while drives.is_shrinking() {
            assert!(!matches!(drives.shrink(), Err(WriteError::Full)));
        }
    });

    assert_eq!([0, 1].map(|drive| file_bytes(&host, drive)), [8 * MIB; 2]);
    drop(drives);
    let (drives, found) = host.open();
    assert!(found == set(&kept) && has_all(&drives, &kept));
}

#[test]
fn a_shrinking_that_loses_power_at_any_step_loses_no_record() {
    for steps in (0..60).step_by(4) {
        let mut host = Host::new(1, 8 * MIB);
        let (drives, all) = (host.open().0, [Item(0, 3900 * KIB), Item(1, 80 * KIB), Item(2, 80 * KIB)]);
        write(&drives, &all).unwrap();
        remove(&drives, &all[..1]);
        drop(drives);
        host.options.capacity_bytes = 4 << 20;
        let (drives, _) = host.open();

        drives.inject(None, Some(Fault::PowerLoss(steps)));
        while drives.is_shrinking() && drives.shrink().is_ok() {}
        kill(drives);

        let (drives, found) = host.open();
        shrink(&drives);
        assert!(found == set(&all[1..]) && has_all(&drives, &found), "after {steps} steps");
    }
}
