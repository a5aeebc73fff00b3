//! The cache files, on a real file system.

mod damage;
mod drives;
mod erasure;
mod records;
mod resizing;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tensorkeel_core::{ChunkId, Digest};
use tensorkeel_disk::{Drives, Fault, Options, Record, RecordId, Urgency, WriteError};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A record whose label and contents follow from its number and length.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item(u32, usize);

impl Item {
    fn id(self) -> RecordId {
        RecordId { chunk: ChunkId(Digest::of(&(self.0 / 4).to_le_bytes())), fragment: (self.0 % 4) as u8 }
    }

    fn label(self) -> Vec<u8> {
        format!("label {:>10} of {:>10}", self.0, self.1).into_bytes()
    }

    fn from_label(label: &[u8]) -> Self {
        let words: Vec<_> = str::from_utf8(label).unwrap().split_whitespace().collect();
        Self(words[1].parse().unwrap(), words[3].parse().unwrap())
    }

    fn contents(self) -> Vec<u8> {
        let mut contents = vec![0; self.1];
        SmallRng::seed_from_u64((self.1 as u64) << 32 | u64::from(self.0)).fill_bytes(&mut contents);
        contents
    }
}

fn items(numbers: std::ops::Range<u32>, len: usize) -> Vec<Item> {
    numbers.map(|number| Item(number, len)).collect()
}

/// The folders of one host.
struct Host {
    options: Options,
    _root: TempDir,
}

impl Host {
    fn new(drives: usize, capacity_bytes: usize) -> Self {
        // Not in /tmp, which may be in memory.
        let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let dirs = (0..drives).map(|drive| root.path().join(drive.to_string())).collect();
        let options = Options {
            dirs,
            capacity_bytes: capacity_bytes as u64,
            bytes_per_s: None,
            owner: [1; 16],
            key: None,
        };
        Self { options, _root: root }
    }

    fn open(&self) -> (Drives, BTreeSet<Item>) {
        let (drives, found) = Drives::open(self.options.clone()).unwrap();
        let items: BTreeSet<_> = found.iter().map(|it| Item::from_label(&it.label)).collect();
        assert_eq!(items.len(), found.len());
        assert!(found.iter().all(|it| Item::from_label(&it.label).id() == it.id));
        assert!(
            found.is_sorted_by_key(|it| it.id)
                && found.iter().all(|it| drives.len_of(it.id) == Some(it.content_bytes))
        );
        (drives, items)
    }

    fn file(&self, drive: usize) -> PathBuf {
        let entries = fs::read_dir(self.options.dirs[drive].join("tensorkeel-cache")).unwrap();
        let [path] = entries.map(|entry| entry.unwrap().path()).collect::<Vec<_>>().try_into().unwrap();
        path
    }

    /// The first drive's file. None of it stays in the page cache.
    fn image(&self) -> Vec<u8> {
        let image = fs::read(self.file(0)).unwrap();
        rustix::fs::fadvise(fs::File::open(self.file(0)).unwrap(), 0, None, rustix::fs::Advice::DontNeed)
            .unwrap();
        image
    }

    fn is_all_zeros(&self) -> bool {
        let image = self.image();
        image == vec![0; image.len()]
    }

    fn offset_of(&self, bytes: &[u8]) -> Option<usize> {
        self.image().windows(bytes.len()).position(|window| window[0] == bytes[0] && window == bytes)
    }

    fn flip_bit(&self, offset: usize) {
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(self.file(0)).unwrap(), [0]);
        file.read_exact_at(&mut byte, offset as u64).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset as u64).unwrap();
    }
}

fn write(drives: &Drives, items: &[Item]) -> Result<(), WriteError> {
    let bodies: Vec<_> = items.iter().map(|item| (item.label(), item.contents())).collect();
    let parts: Vec<[&[u8]; 2]> =
        bodies.iter().map(|(_, bytes)| bytes.split_at(bytes.len() / 3).into()).collect();
    let record = |at: usize| Record { id: items[at].id(), label: &bodies[at].0, parts: &parts[at] };
    drives.write(&(0..items.len()).map(record).collect::<Vec<_>>())
}

/// Whether the item can be read. Wrong bytes fail the test.
fn has(drives: &Drives, item: Item) -> bool {
    let contents = drives.read(item.id(), Urgency::Turn).unwrap();
    contents.inspect(|contents| assert!(**contents == item.contents(), "{item:?} has wrong bytes")).is_some()
}

fn has_all<'a>(drives: &Drives, items: impl IntoIterator<Item = &'a Item>) -> bool {
    items.into_iter().all(|&item| has(drives, item))
}

fn remove<'a>(drives: &Drives, items: impl IntoIterator<Item = &'a Item>) {
    drives.remove(&items.into_iter().map(|item| item.id()).collect::<Vec<_>>());
}

/// Ends the drives' life without another write.
fn kill(drives: Drives) {
    drives.inject(None, Some(Fault::PowerLoss(0)));
}

fn set(items: &[Item]) -> BTreeSet<Item> {
    items.iter().copied().collect()
}
