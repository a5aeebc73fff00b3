//! Power loss, flipped bits and other owners' files.

use super::*;

#[test]
fn a_power_loss_at_any_step_leaves_whole_records_and_nothing_else() {
    // The filler leaves little of the first segment, so that one of the later records is cut in two.
    let (filler, old) = (Item(99, 3880 * KIB), [items(0..6, 300), items(6..8, 20 * KIB)].concat());
    let gone = [old[2], old[6]];
    let calls = [vec![Item(10, 500), Item(11, 60 * KIB)], items(12..30, 300), vec![Item(30, 30 * KIB)]];
    for steps in 0..100 {
        let host = Host::new(1, 4 * MIB + 256 * KIB);
        write(&host.open().0, &[&[filler], &old[..]].concat()).unwrap();
        let (drives, _) = host.open();
        drives.inject(None, Some(Fault::PowerLoss(steps)));
        let mut sure = &set(&old) - &set(&gone);
        sure.extend(calls[..2].iter().filter(|call| write(&drives, call).is_ok()).flatten());
        remove(&drives, &gone);
        let erased = drives.erase_removed().is_ok();
        let finished = write(&drives, &calls[2]).is_ok();
        sure.extend(calls[2].iter().filter(|_| finished));
        drop(drives);

        let (drives, found) = host.open();
        let scanned = drives.usage().read_bytes > 200 * KIB as u64;
        assert!(found.is_superset(&sure) && found.contains(&filler), "after {steps} steps: {found:?}");
        assert!(has_all(&drives, &found), "a torn record was found after {steps} steps");
        assert!(!erased || found.is_disjoint(&set(&gone)));
        remove(&drives, &found);
        drop(drives);
        assert!(host.is_all_zeros(), "something is never erased after {steps} steps");
        if finished && !scanned {
            assert!(steps > 30);
            return;
        }
    }
    panic!("the story never ends");
}

#[test]
fn a_flipped_bit_in_a_record_costs_that_record() {
    let all = [items(0..3, 300), items(3..6, 50 * KIB)].concat();
    // From the header's first byte to the middle of the contents.
    for (victim, from_contents) in [(1, -78), (1, -33), (1, -5), (1, 100), (4, -60), (4, 30_000)] {
        for killed in [false, true] {
            let host = Host::new(1, MIB);
            let (drives, _) = host.open();
            write(&drives, &all).unwrap();
            if killed {
                kill(drives)
            } else {
                drop(drives)
            }
            let contents = host.offset_of(&all[victim].contents()[..16]).unwrap();
            host.flip_bit(contents.strict_add_signed(from_contents));

            let (drives, _) = host.open();
            for &item in &all {
                assert_eq!(has(&drives, item), item != all[victim]);
            }
            assert_eq!(drives.len_of(all[victim].id()), None);
            drop(drives);
            assert_eq!(host.offset_of(&all[victim].contents()[200..216]), None);
        }
    }
}

#[test]
fn a_flipped_bit_in_a_summary_costs_nothing() {
    let host = Host::new(1, MIB);
    let all = items(0..5, 10 * KIB);
    write(&host.open().0, &all).unwrap();
    for offset in (0..420).step_by(7).chain(8..12) {
        host.flip_bit(offset);
        let (drives, found) = host.open();
        assert_eq!(found, set(&all));
        assert!(has_all(&drives, &all) && drives.usage().read_bytes > 900 * KIB as u64);
    }
}

#[test]
fn files_of_another_owner_or_that_cannot_be_resized_are_deleted() {
    let changes: [fn(&mut Host); 3] = [
        |host| host.options.owner = [2; 16],
        |host| host.options.capacity_bytes /= 2,
        |host| fs::File::options().write(true).open(host.file(0)).unwrap().set_len(500_000).unwrap(),
    ];
    for change in changes {
        let mut host = Host::new(1, MIB);
        write(&host.open().0, &items(0..5, 10 * KIB)).unwrap();
        change(&mut host);
        assert_eq!(host.open().1, set(&[]));
        assert!(host.is_all_zeros());
    }
}

#[test]
fn another_file_under_our_name_holds_nothing_and_is_erased() {
    let (ours, theirs) = (Host::new(1, MIB), Host::new(1, MIB));
    write(&theirs.open().0, &items(0..5, 10 * KIB)).unwrap();
    ours.open();
    fs::rename(theirs.file(0), ours.file(0)).unwrap();
    assert_eq!(ours.open().1, set(&[]));
    assert!(ours.is_all_zeros());
}

#[test]
fn a_folder_that_is_in_use_is_left_alone() {
    let host = Host::new(1, MIB);
    let (drives, _) = host.open();
    write(&drives, &[Item(0, 100)]).unwrap();
    assert!(Drives::open(Options { owner: [2; 16], ..host.options.clone() }).is_err());
    drop(drives);
    assert_eq!(host.open().1, set(&[Item(0, 100)]));
}
