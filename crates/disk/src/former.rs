//! Deletes the files that a node has left in directories which its cache no longer uses. Nothing would erase their blocks.
//!
//! A list that only grows has each directory with its file's owner. So one that is not mounted now is cleared
//! at a later start, and the file of a node that has taken it over stays. The list also notes each that has been
//! cleared, so that an erasure can name the others.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use crate::folder::{FOLDER, SUFFIX, prefix, prefix_of_sized};

/// Every directory that a node's cache has had.
#[derive(Debug, Clone)]
pub struct DirHistory {
    /// The file that lists them.
    pub list: PathBuf,
    /// Earlier releases may have used these without listing them: the default, and those that the settings name.
    pub unlisted: Vec<PathBuf>,
    /// Those that it has now.
    pub dirs: Vec<PathBuf>,
    /// See [`Options::owner`](crate::Options::owner).
    pub owner: [u8; 16],
}

type Entry = ([u8; 16], PathBuf);

/// Begins the note that an entry has been cleared. Earlier releases pass over it, since it is no digit.
const CLEARED: &str = "-";

impl DirHistory {
    /// Lists the present directories, and deletes the files in the others. It can be repeated.
    pub fn clear_former(&self) -> io::Result<()> {
        let former = self.read()?;
        let mut outcome = Ok(());
        for dir in &self.dirs {
            let entry = (self.owner, path::absolute(dir)?);
            if former.get(&entry) != Some(&false) {
                outcome = outcome.and(self.append("", &entry));
            }
        }
        for dir in &self.unlisted {
            outcome = outcome.and(self.clear(&(self.owner, path::absolute(dir)?)).map(drop));
        }
        let clear = |(entry, was_cleared): (&Entry, &bool)| match self.clear(entry)? && !was_cleared {
            true => self.append(CLEARED, entry),
            false => Ok(()),
        };
        former.iter().map(clear).fold(outcome, Result::and)
    }

    /// The former folders that have not been cleared, and so may still have blocks. It reads only the list.
    pub fn unreached(&self) -> io::Result<Vec<PathBuf>> {
        let left = self.read()?.into_iter().filter(|((_, dir), is_cleared)| !is_cleared && !self.has(dir));
        Ok(left.map(|((_, dir), _)| dir.join(FOLDER)).collect())
    }

    /// An entry lies between two zero bytes, so one that is torn harms no other.
    fn append(&self, mark: &str, (owner, dir): &Entry) -> io::Result<()> {
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&self.list)?;
        let owner = format!("\0{mark}{:032x}", u128::from_le_bytes(*owner));
        file.write_all(&[owner.as_bytes(), dir.as_os_str().as_bytes(), b"\0"].concat())?;
        file.sync_all()
    }

    /// With each entry, whether it has been cleared since it was last used.
    fn read(&self) -> io::Result<BTreeMap<Entry, bool>> {
        let entry = |bytes: &[u8]| {
            let cleared = bytes.strip_prefix(CLEARED.as_bytes());
            let (owner, dir) = cleared.unwrap_or(bytes).split_at_checked(32)?;
            let owner = u128::from_str_radix(str::from_utf8(owner).ok()?, 16).ok()?;
            Some(((owner.to_le_bytes(), OsStr::from_bytes(dir).into()), cleared.is_some()))
        };
        let (list, mut entries) = (if_found(fs::read(&self.list))?.unwrap_or_default(), BTreeMap::new());
        entries.extend(list.split(|byte| *byte == 0).filter_map(entry));
        Ok(entries)
    }

    fn has(&self, dir: &Path) -> bool {
        self.dirs.iter().any(|it| path::absolute(it).is_ok_and(|it| it == dir))
    }

    /// Returns whether it is a former directory, and its folder was there.
    fn clear(&self, (owner, dir): &Entry) -> io::Result<bool> {
        if self.has(dir) {
            return Ok(false);
        }
        let folder = dir.join(FOLDER);
        let Some(opened) = if_found(File::open(&folder))? else { return Ok(false) };
        let (identity, mut files) = (opened.metadata()?, Vec::new());
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let Some(metadata) = if_found(entry.metadata())? else { continue };
            let prefixes = [prefix(owner), prefix_of_sized(*owner, metadata.len())];
            if name.ends_with(SUFFIX) && prefixes.iter().any(|it| name.starts_with(it)) {
                files.push(entry.path());
            }
        }
        // A link or a mount may lead there from one of the present directories.
        let is_same = |dir: &PathBuf| {
            fs::metadata(dir.join(FOLDER))
                .is_ok_and(|it| (it.dev(), it.ino()) == (identity.dev(), identity.ino()))
        };
        if files.is_empty() || self.dirs.iter().any(is_same) {
            return Ok(true);
        }
        files.iter().try_for_each(|path| delete(path))?;
        opened.sync_all().map(|()| true)
    }
}

fn delete(path: &Path) -> io::Result<()> {
    tracing::info!(path = %path.display(), "deleting the file in a former directory of the cache");
    fs::remove_file(path)
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Drives, Options};

    #[test]
    fn only_a_node_s_own_files_in_directories_that_it_has_left_are_deleted() {
        let root = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let at = |name: &str| root.path().join(name);
        let start = |node: u8, names: &[&str]| {
            let (dirs, owner) = (Vec::from_iter(names.iter().map(|it| at(it))), [node; _]);
            let (list, default) = (at(&format!("list-{node}")), at(&format!("default-{node}")));
            let history = DirHistory { list, unlisted: vec![default], dirs: dirs.clone(), owner };
            history.clear_former().unwrap();
            if !dirs.is_empty() {
                Drives::open(Options { dirs, capacity_bytes: 4 << 20, bytes_per_s: None, owner, key: None })
                    .unwrap();
            }
            history.unreached().unwrap()
        };
        let files = |name: &str| {
            let paths = fs::read_dir(at(name).join(FOLDER)).unwrap().map(|it| it.unwrap().file_name());
            Vec::from_iter(paths.filter(|it| it.to_string_lossy().ends_with(SUFFIX)))
        };
        start(1, &["left", "linked", "taken", "unmounted"]);
        start(2, &["taken"]);
        std::os::unix::fs::symlink(at("linked"), at("link")).unwrap();
        fs::rename(at("unmounted"), at("away")).unwrap();
        let linked = files("linked");

        assert_eq!(start(1, &["link"]), [at("unmounted").join(FOLDER)]);

        assert_eq!((files("left").len(), files("taken").len(), files("linked")), (0, 1, linked));
        fs::rename(at("away"), at("unmounted")).unwrap();
        fs::remove_dir_all(at("left")).unwrap();
        assert!(start(1, &[]).is_empty());
        assert_eq!(["linked", "unmounted", "taken"].map(|it| files(it).len()), [0, 0, 1]);
        start(1, &["left"]);
        fs::rename(at("left"), at("away")).unwrap();
        assert_eq!(start(1, &[]), [at("left").join(FOLDER)]);
    }
}
