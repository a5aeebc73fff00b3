//! The hosts' disks, seen from outside. Shards are recognised by their bytes, so no layout is assumed.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tensorkeel_client::Bytes;

use super::stage::{HOSTS, Stage};
use super::{Cluster, contents};
use crate::Promise;

/// In a data directory, the folder of the cache.
pub(super) const CACHE_FOLDER: &str = "cache";
/// Room for the checksums that follow a shard in its file.
const TRAILER_BYTES: u64 = 4096;

/// A file with one byte changed.
pub(super) struct Damage {
    path: PathBuf,
    bytes: Vec<u8>,
}

/// On how many hosts the shard with the fewest intact copies lies.
pub(super) async fn fewest_copies(cluster: &dyn Cluster, shards: Vec<(String, Bytes)>) -> usize {
    let disks: Vec<_> = (0..HOSTS).filter_map(|host| cluster.data_dir(host).ok()).collect();
    let count = move || {
        let disks: Vec<_> = disks.iter().map(|disk| stored_files(disk)).collect();
        let holds = |files: &[(PathBuf, u64)], shard: &Bytes| {
            let mut alike = files
                .iter()
                .filter(|(_, len)| *len >= shard.len() as u64 && *len < shard.len() as u64 + TRAILER_BYTES);
            alike.any(|(path, _)| fs::read(path).is_ok_and(|bytes| bytes.starts_with(shard)))
        };
        let copies = shards.iter().map(|(_, shard)| disks.iter().filter(|files| holds(files, shard)).count());
        copies.min().unwrap_or(HOSTS)
    };
    tokio::task::spawn_blocking(count).await.expect("counting does not panic")
}

/// The files of weights, with their sizes: all but the cache and the top of a data directory, which has a node's settings.
pub(super) fn stored_files(disk: &Path) -> Vec<(PathBuf, u64)> {
    files_below(disk, |folder| folder != disk && !folder.starts_with(disk.join(CACHE_FOLDER)))
}

pub(super) fn files_below(top: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<(PathBuf, u64)> {
    let (mut files, mut folders) = (Vec::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        // The node goes on writing and deleting meanwhile.
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(about) if about.is_dir() => folders.push(entry.path()),
                Ok(about) if is_wanted(&folder) => files.push((entry.path(), about.len())),
                _ => {}
            }
        }
    }
    files
}

/// Makes every write of a process to any file fail, or work again. Unlike a small file system, it needs no root.
pub(super) fn set_full(pid: u32, is_full: bool) -> Result<()> {
    let limit = Rlimit { current: is_full.then_some(0), maximum: None };
    prlimit(Pid::from_raw(pid as i32), Resource::Fsize, limit)?;
    Ok(())
}

impl Damage {
    /// Flips a bit in one of a disk's files, if it has any.
    pub(super) fn inflict(disk: &Path, rng: &mut impl Rng) -> Option<Self> {
        let (path, _) = stored_files(disk).choose(rng)?.clone();
        let mut bytes = fs::read(&path).ok().filter(|bytes| !bytes.is_empty())?;
        let at = rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << rng.random_range(0..8);
        fs::File::options().write(true).open(&path).ok()?.write_all_at(&bytes[at..=at], at as u64).ok()?;
        Some(Self { path, bytes })
    }

    pub(super) fn is_gone(&self) -> Result<()> {
        let remains = fs::read(&self.path).is_ok_and(|bytes| bytes == self.bytes);
        anyhow::ensure!(!remains, "{} is still damaged", self.path.display());
        Ok(())
    }
}

/// Demands that earlier damage be repaired, so that one more lost disk is a single failure.
pub(super) async fn weights_are_safe(stage: &Stage) -> bool {
    let repaired = async || {
        for host in 0..HOSTS {
            let unsettled = stage.on(host).client().status().await?.unsettled_shards;
            ensure!(unsettled == 0, "host-{host} has {unsettled} unsettled shards");
        }
        let saved = stage.saved.lock().clone();
        for version in saved {
            let copies = fewest_copies(&*stage.cluster, contents::shards(version, false)).await;
            ensure!(copies >= 2, "a shard of version {version} has {copies} intact copies");
        }
        Ok(())
    };
    stage.eventually(Promise::Saved, "two intact copies of every saved shard", repaired).await
}
