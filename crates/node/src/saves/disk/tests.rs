use std::os::unix::fs::{FileExt, MetadataExt};

use tensorkeel_core::weights::CHUNK_BYTES;

use super::*;

fn placement_group(upload: u64) -> PlacementGroupId {
    PlacementGroupId { upload: UploadId(upload), index: 0 }
}

fn contents() -> (Vec<u8>, Blob) {
    let bytes: Vec<u8> = (0..2 * CHUNK_BYTES + 5).map(|at| (at % 253) as u8).collect();
    let blob = Blob::of(&bytes);
    (bytes, blob)
}

fn lock(disk: &Arc<Disk>, upload: u64) -> PlacementGroupLock {
    let lock = disk.try_lock(placement_group(upload)).unwrap();
    lock.prepare().unwrap();
    lock
}

fn put(lock: &mut PlacementGroupLock, blob: Blob, bytes: &[u8]) -> bool {
    let mut writer = lock.writer(blob);
    writer.write(bytes);
    lock.put(writer).unwrap()
}

fn saved() -> (tempfile::TempDir, Arc<Disk>) {
    let (dir, (bytes, blob)) = (tempfile::tempdir().unwrap(), contents());
    let disk = Disk::load(dir.path()).unwrap();
    let mut lock = lock(&disk, 1);
    assert!(put(&mut lock, blob, &bytes));
    lock.sync().unwrap();
    (dir, disk)
}

fn read(disk: &Arc<Disk>, blob: Blob) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    disk.open(blob)?.read_all(|chunk| io::Write::write_all(&mut bytes, chunk))?;
    Ok(bytes)
}

#[test]
fn two_orders_that_write_one_blob_at_once_end_with_one_file() {
    let (dir, (bytes, blob)) = (tempfile::tempdir().unwrap(), contents());
    let disk = Disk::load(dir.path()).unwrap();
    let mut locks = [1, 2].map(|upload| lock(&disk, upload));
    for lock in &mut locks {
        assert!(!lock.adopt(blob, |_| Ok(())).unwrap() && put(lock, blob, &bytes));
    }

    locks.iter_mut().for_each(|lock| lock.sync().unwrap());

    let [one, other] = [1, 2].map(|upload| fs::metadata(disk.path(placement_group(upload), &blob)).unwrap());
    assert_eq!((one.ino(), one.nlink()), (other.ino(), 2));
    let [first, _second] = locks;
    first.remove().unwrap();
    assert_eq!(read(&disk, blob).unwrap(), bytes);
}

#[test]
fn a_crash_leaves_a_file_whole_or_nameless() {
    let ((dir, disk), (bytes, blob)) = (saved(), contents());
    let mut lock = lock(&disk, 1);
    assert!(disk.try_lock(placement_group(1)).is_none());
    assert!(!put(&mut lock, Blob::of(b"meant"), b"given"));
    assert!(put(&mut lock, Blob::of(b"late"), b"late"));
    std::mem::forget(lock);

    let disk = Disk::load(dir.path()).unwrap();

    assert_eq!(read(&disk, blob).unwrap(), bytes);
    assert_eq!(names_in(&disk.dir(placement_group(1))).unwrap().len(), 1);
}

#[test]
fn a_shared_blob_is_stored_once_and_outlives_its_first_placement_group() {
    let ((_dir, disk), (bytes, blob)) = (saved(), contents());
    assert!(lock(&disk, 2).adopt(blob, |_| Ok(())).unwrap());
    assert_eq!(fs::metadata(disk.path(placement_group(2), &blob)).unwrap().nlink(), 2);

    lock(&disk, 1).remove().unwrap();
    assert_eq!((read(&disk, blob).unwrap(), disk.placement_groups()), (bytes, vec![placement_group(2)]));

    lock(&disk, 2).remove().unwrap();
    assert!(!disk.has(&blob) && names_in(&disk.root).unwrap().is_empty());
}

#[test]
fn damage_anywhere_in_a_file_is_reported_and_never_read_or_adopted() {
    let (_, blob) = contents();
    let end = blob.len + blob.chunk_hashes_len() as u64;
    for offset in [0, CHUNK_BYTES as u64, blob.len - 1, blob.len, end - 1, end] {
        let (_dir, disk) = saved();
        let file =
            fs::File::options().read(true).write(true).open(disk.path(placement_group(1), &blob)).unwrap();
        let mut byte = [0];
        file.read_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();

        assert_eq!(read(&disk, blob).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(disk.take_damaged(), [placement_group(1)].into());
        assert!([1, 2].iter().all(|&upload| !lock(&disk, upload).adopt(blob, |_| Ok(())).unwrap()));
    }
}

#[test]
fn damage_is_reported_once_for_each_placement_group_that_shares_the_file() {
    for is_found_by_a_read in [true, false] {
        let ((_dir, disk), (bytes, blob)) = (saved(), contents());
        assert!([2, 3].iter().all(|&upload| lock(&disk, upload).adopt(blob, |_| Ok(())).unwrap()));
        let check = |upload| lock(&disk, upload).adopt(blob, |_| Ok(())).unwrap();
        let file = fs::File::options().write(true).open(disk.path(placement_group(1), &blob)).unwrap();
        file.write_all_at(b"rot", CHUNK_BYTES as u64).unwrap();

        assert!(if is_found_by_a_read { read(&disk, blob).is_err() } else { !check(1) });

        assert!(disk.take_damaged().is_superset(&[2, 3].map(placement_group).into()));
        // Those that cannot be mended must not keep each other busy.
        assert!(!check(2) && !check(3) && !check(1));
        disk.take_damaged();
        assert!(!check(2) && !check(3) && !check(1) && disk.take_damaged().is_empty());

        let mut first = lock(&disk, 1);
        assert!(put(&mut first, blob, &bytes));
        first.sync().unwrap();
        drop(first);
        assert!(check(2) && check(3) && disk.take_damaged().is_empty());
        let file = fs::File::options().write(true).open(disk.path(placement_group(1), &blob)).unwrap();
        file.write_all_at(b"rot", CHUNK_BYTES as u64).unwrap();
        assert!(!check(2));
        assert_eq!(disk.take_damaged(), [1, 3].map(placement_group).into());
    }
}

#[test]
fn a_damaged_file_with_several_names_is_fetched_by_one_order_at_a_time() {
    let ((_dir, disk), (_, blob)) = (saved(), contents());
    assert!(lock(&disk, 2).adopt(blob, |_| Ok(())).unwrap());
    let file = fs::File::options().write(true).open(disk.path(placement_group(1), &blob)).unwrap();
    file.write_all_at(b"rot", CHUNK_BYTES as u64).unwrap();

    // A new version finds it. That has claimed nothing, so the others must not begin before it has ended.
    let mut publish = lock(&disk, 3);
    assert!(!publish.adopt(blob, |_| Ok(())).unwrap() && disk.take_damaged().is_empty());
    drop(publish);
    assert_eq!(disk.take_damaged(), [1, 2].map(placement_group).into());

    let _first = disk.claim(&[Blob::of(b"one"), blob], false).unwrap();
    assert_eq!(disk.claim(&[Blob::of(b"two"), blob], false).err(), Some(Shortage::Contended));
}

#[test]
fn a_damaged_file_does_not_hide_an_intact_one_beside_it() {
    let ((_dir, disk), (bytes, blob)) = (saved(), contents());
    let mut lock = lock(&disk, 2);
    assert!(put(&mut lock, blob, &bytes));
    lock.sync().unwrap();

    let file = fs::File::options().write(true).open(disk.path(placement_group(1), &blob)).unwrap();
    file.write_all_at(b"rot", CHUNK_BYTES as u64).unwrap();

    assert!(read(&disk, blob).unwrap() == bytes);
    assert_eq!(disk.take_damaged(), [placement_group(1)].into());
}

#[test]
fn weights_of_another_format_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("weights-2")).unwrap();
    assert!(Disk::load(dir.path()).is_err_and(|error| error.to_string().contains("format 2")));
}

#[test]
fn a_folder_that_cannot_be_listed_may_hold_anything_and_keeps_no_other_from_loading() {
    let ((dir, disk), (bytes, blob)) = (saved(), contents());
    let folder = disk.dir(placement_group(2));
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    fs::create_dir(disk.dir(placement_group(1)).join("unremovable.part")).unwrap();

    let disk = Disk::load(dir.path()).unwrap();

    assert_eq!(read(&disk, blob).unwrap(), bytes);
    assert_eq!(disk.look_at(placement_group(2), Blob::of(b"other")), Presence::Unknown);
}
