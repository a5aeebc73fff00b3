//! Deletes the files that a node has left in directories which its cache no longer uses. Nothing would erase their blocks.
//!
//! A list that only grows has each directory with its file's owner. So one that is not mounted now is cleared
//! at a later start, and the file of a node that has taken it over stays.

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

impl DirHistory {
    /// Lists the present directories, and deletes the files in the others. It can be repeated.
    pub fn clear_former(&self) -> io::Result<()> {
        let mut former = self.read()?;
        let mut outcome = Ok(());
        for dir in &self.dirs {
            let entry = (self.owner, path::absolute(dir)?);
            if !former.contains(&entry) {
                outcome = outcome.and(self.append(&entry));
            }
        }
        for dir in &self.unlisted {
            former.push((self.owner, path::absolute(dir)?));
        }
        former.iter().map(|entry| self.clear(entry)).fold(outcome, Result::and)
    }

    /// An entry lies between two zero bytes, so one that is torn harms no other.
    fn append(&self, (owner, dir): &Entry) -> io::Result<()> {
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&self.list)?;
        let owner = format!("\0{:032x}", u128::from_le_bytes(*owner));
        file.write_all(&[owner.as_bytes(), dir.as_os_str().as_bytes(), b"\0"].concat())?;
        file.sync_all()
    }

    fn read(&self) -> io::Result<Vec<Entry>> {
        let entry = |bytes: &[u8]| {
            let (owner, dir) = bytes.split_at_checked(32)?;
            let owner = u128::from_str_radix(str::from_utf8(owner).ok()?, 16).ok()?;
            Some((owner.to_le_bytes(), OsStr::from_bytes(dir).into()))
        };
        let list = if_found(fs::read(&self.list))?.unwrap_or_default();
        Ok(list.split(|byte| *byte == 0).filter_map(entry).collect())
    }

    fn clear(&self, (owner, dir): &Entry) -> io::Result<()> {
        if self.dirs.iter().any(|it| path::absolute(it).is_ok_and(|it| it == *dir)) {
            return Ok(());
        }
        let folder = dir.join(FOLDER);
        let Some(opened) = if_found(File::open(&folder))? else { return Ok(()) };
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
            return Ok(());
        }
        files.iter().try_for_each(|path| delete(path))?;
        opened.sync_all()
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
            DirHistory { list, unlisted: vec![default], dirs: dirs.clone(), owner }.clear_former().unwrap();
            if !dirs.is_empty() {
                Drives::open(Options { dirs, capacity_bytes: 4 << 20, bytes_per_s: None, owner, key: None })
                    .unwrap();
            }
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

        start(1, &["link"]);

        assert_eq!((files("left").len(), files("taken").len(), files("linked")), (0, 1, linked));
        fs::rename(at("away"), at("unmounted")).unwrap();
        start(1, &[]);
        assert_eq!(["linked", "unmounted", "taken"].map(|it| files(it).len()), [0, 0, 1]);
    }
}
