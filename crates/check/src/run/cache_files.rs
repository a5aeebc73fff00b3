//! The hosts' cache disks, seen from outside: which blocks' bytes are on them, and harm to them.
//!
//! All that is assumed is where the files lie, and that blocks are stored as they are.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{Advice, fadvise};

use super::{contents, disks};

/// In a data directory, the file of the saved directory.
const SAVED_DIRECTORY: &str = "directory";
const PAGE: usize = 4096;
const FLIPS: usize = 200;

/// A host's cache and saved directory as they were at one time.
pub(super) struct Image(Vec<(PathBuf, Vec<u8>)>);

/// The [`contents::mark`] of every block of which a hundred bytes in a row are on this disk.
pub(super) async fn marks(disk: PathBuf) -> Result<HashSet<u64>> {
    let scan = move || {
        let mut marks = HashSet::new();
        for path in files(&disk) {
            marks.extend(contents::marks_in(&read(&path)?));
        }
        Ok(marks)
    };
    tokio::task::spawn_blocking(scan).await?
}

/// Flips bits among what has been written, be it blocks or what describes them. The node must not be running.
pub(super) fn flip_bits(disk: &Path, rng: &mut impl Rng) -> Result<()> {
    for path in files(disk).into_iter().chain(Some(disk.join(SAVED_DIRECTORY)).filter(|it| it.exists())) {
        let (bytes, file) = (read(&path)?, File::options().write(true).open(&path)?);
        let is_written = |(_, page): &(usize, &[u8])| page.iter().any(|&byte| byte != 0);
        let written = Vec::from_iter(bytes.chunks(PAGE).enumerate().filter(is_written));
        for &(index, page) in written.choose_multiple(rng, FLIPS) {
            let at = rng.random_range(0..page.len());
            file.write_all_at(&[page[at] ^ 1 << rng.random_range(0..8)], (index * PAGE + at) as u64)?;
        }
        file.sync_data()?;
    }
    Ok(())
}

/// Cuts the files short, so that reads of the rest fail.
pub(super) fn cut_short(disk: &Path, rng: &mut impl Rng) -> Result<()> {
    for path in files(disk) {
        let file = File::options().write(true).open(path)?;
        file.set_len(rng.random_range(0..=file.metadata()?.len() / 8))?;
    }
    Ok(())
}

impl Image {
    pub(super) fn take(disk: &Path) -> Result<Self> {
        let paths = files(disk).into_iter().chain(Some(disk.join(SAVED_DIRECTORY)).filter(|it| it.exists()));
        let copy = |path: PathBuf| Ok((path.strip_prefix(disk)?.to_owned(), read(&path)?));
        paths.map(copy).collect::<Result<_>>().map(Self)
    }

    /// Puts it in place of a stopped host's own. With `disguised`, the cache's file keeps the name of that host's.
    pub(super) fn restore(&self, disk: &Path, disguised: bool) -> Result<()> {
        let mut own = files(disk);
        own.iter().try_for_each(fs::remove_file)?;
        for (path, bytes) in &self.0 {
            let name = own
                .pop_if(|_| disguised && path.starts_with(disks::CACHE_FOLDER))
                .unwrap_or_else(|| disk.join(path));
            name.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::write(name, bytes)?;
        }
        Ok(())
    }
}

fn files(disk: &Path) -> Vec<PathBuf> {
    disks::files_below(&disk.join(disks::CACHE_FOLDER), |_| true).into_iter().map(|(path, _)| path).collect()
}

/// The node writes past the page cache, which may therefore be out of date.
fn read(path: &Path) -> Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    fadvise(&file, 0, None, Advice::DontNeed)?;
    file.read_to_end(&mut bytes)?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(bytes)
}
