//! The hosts' files, seen from outside. They are mostly holes, which are not read.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{SeekFrom, seek};

/// Every file below `directory`.
pub(crate) fn below(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        files.extend(if path.is_dir() { below(&path)? } else { vec![path] });
    }
    Ok(files)
}

/// Each with its offset.
pub(crate) fn written_parts(path: &Path) -> io::Result<Vec<(u64, Vec<u8>)>> {
    let (file, mut parts, mut end) = (File::open(path)?, Vec::new(), 0);
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start))?;
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        parts.push((start, bytes));
    }
    Ok(parts)
}

/// Makes `to` a copy of the directory `from`, whatever it was.
pub(crate) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    clear(to)?;
    for path in below(from)? {
        let target = to.join(path.strip_prefix(from).expect("it is below"));
        fs::create_dir_all(target.parent().expect("it is below"))?;
        let file = File::create(target)?;
        file.set_len(path.metadata()?.len())?;
        written_parts(&path)?.iter().try_for_each(|(start, bytes)| file.write_all_at(bytes, *start))?;
    }
    Ok(())
}

/// Makes `directory` an empty one.
pub(crate) fn clear(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    fs::remove_dir_all(directory)?;
    fs::create_dir(directory)
}
