//! The one file in which a node's checkpoints outlast it.
//!
//! In every format it is a magic line, a digest, and a body that `tensorkeel_stored::directory` describes. Nothing here
//! decides whether a checkpoint is current: the state machine does that by its token.
//!
//! A file that is damaged or not this node's is as good as none, since other members have the same shards. One that is
//! merely unreadable stops the node. Starting without it could give its shards up, and the drives would then be erased.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FallocateFlags, OFlags, RenameFlags, fallocate, fstatvfs, renameat_with};
use tensorkeel_core::{ClusterId, Digest, NodeKey};
use tensorkeel_protocol::directory::Checkpoint;
use tensorkeel_stored::Unreadable;
use tensorkeel_stored::directory::{self as stored, Header};

use crate::NodeError;

const FILE_NAME: &str = "directory";
const MAGIC: &[u8] = b"tensorkeel directory\n";
const PREFIX_BYTES: usize = MAGIC.len() + size_of::<Digest>();

/// Where one node of one cluster keeps its checkpoints. Every method blocks.
#[derive(Debug, Clone)]
pub(crate) struct CheckpointFile {
    path: PathBuf,
    header: Header,
}

/// What an earlier life has left in a data directory.
#[derive(Debug)]
pub(crate) struct SavedDirectory(Option<(Header, Vec<Checkpoint>)>);

impl SavedDirectory {
    /// What the last [`CheckpointFile::write`] that ended has left. It changes nothing.
    ///
    /// Call it before the node joins. A later life that has no checkpoint is proof that the shard's replica is lost.
    pub(crate) fn read(data_dir: &Path) -> Result<Self, NodeError> {
        let path = data_dir.join(FILE_NAME);
        let read = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self(None)),
            read => read.and_then(|file| Ok(Self::decode(&file)?)),
        };
        let this = read.map_err(|error| NodeError::SavedDirectory { path: path.clone(), error })?;
        if this.0.is_none() {
            tracing::warn!(path = %path.display(), "ignored the saved directory, which is damaged or too old");
        }
        Ok(this)
    }

    pub(crate) fn decode(file: &[u8]) -> Result<Self, Unreadable> {
        let sealed = file.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
        let Some((_, body)) = sealed.filter(|(digest, body)| Digest::of(body).0 == **digest) else {
            return Ok(Self(None));
        };
        let Some((header, parts)) = stored::read(body)? else { return Ok(Self(None)) };
        Ok(Self(Some((header, Checkpoint::load(parts)?))))
    }

    /// Its checkpoints, if they were written for the owner of `file`.
    pub(crate) fn checkpoints_for(self, file: &CheckpointFile) -> Vec<Checkpoint> {
        let Some((header, checkpoints)) = self.0 else { return Vec::new() };
        if (header.cluster, header.node) != (file.header.cluster, file.header.node) {
            tracing::warn!(path = %file.path.display(), "ignored the saved directory of another node or cluster");
            return Vec::new();
        }
        checkpoints
    }
}

impl CheckpointFile {
    pub(crate) fn new(data_dir: &Path, cluster: ClusterId, node: NodeKey) -> Self {
        Self { path: data_dir.join(FILE_NAME), header: Header { cluster: cluster.0, node: node.0 } }
    }

    /// How much `checkpoint` adds to the file.
    pub(crate) fn bytes_of(checkpoint: &Checkpoint) -> u64 {
        let mut body = Vec::new();
        checkpoint.store(&mut body);
        body.len() as u64
    }

    /// Replaces the file, atomically and durably. Returns how many of `checkpoints` the file system had room for.
    pub(crate) fn write(&self, checkpoints: Vec<Checkpoint>) -> io::Result<usize> {
        self.write_with(checkpoints, |body| self.write_draft(body))
    }

    fn write_with(
        &self,
        mut checkpoints: Vec<Checkpoint>,
        write_draft: impl Fn(&mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<usize> {
        // If every node has room for those that it owned, no shard is lost.
        checkpoints.sort_by_key(|checkpoint| checkpoint.config.owner.key.0 != self.header.node);
        let (mut body, mut ends) = (self.header.write(), Vec::new());
        for checkpoint in &checkpoints {
            checkpoint.store(&mut body);
            ends.push(body.len());
        }
        while let Err(error) = write_draft(&mut body) {
            if error.kind() != io::ErrorKind::StorageFull {
                return Err(error);
            }
            // The node stops before it has used up the last file, which still has the space.
            if held_bytes(&self.path) > held_bytes(&self.draft()) {
                fs::rename(&self.path, self.draft())?;
                continue;
            }
            // The draft has grown as far as it could.
            let room = (fs::metadata(self.draft())?.len() as usize).saturating_sub(PREFIX_BYTES);
            ends.pop();
            ends.retain(|end| *end <= room);
            body.truncate(*ends.last().ok_or(error)?);
        }
        // A last file that has not been used up may have the space. It becomes the draft.
        let exchange = || renameat_with(CWD, self.draft(), CWD, &self.path, RenameFlags::EXCHANGE).is_ok();
        if held_bytes(&self.path) <= held_bytes(&self.draft()) || !exchange() {
            fs::rename(self.draft(), &self.path)?;
        }
        File::open(self.path.parent().expect("it is in the data directory"))?.sync_all()?;
        Ok(ends.len())
    }

    /// To make the draft shorter would give its space away, so the rest is filled with zeros.
    fn write_draft(&self, body: &mut Vec<u8>) -> io::Result<()> {
        let mut file = self.open_draft()?;
        body.resize(body.len().max((file.metadata()?.len() as usize).saturating_sub(PREFIX_BYTES)), 0);
        [MAGIC, &Digest::of(body).0, body].iter().try_for_each(|part| file.write_all(part))?;
        file.sync_all()
    }

    /// As [`Self::remove`], but the space stays with the draft for the next write. Others would take it at once.
    pub(crate) fn recycle(&self) -> io::Result<()> {
        if held_bytes(&self.path) > held_bytes(&self.draft()) {
            fs::rename(&self.path, self.draft())?;
        }
        remove_if_present(&self.path)?;
        let mut file = self.open_draft()?;
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()
    }

    /// Sets so much space aside for the next [`Self::write`], or else half of what is free. Returns whether it has all.
    pub(crate) fn reserve(&self, wanted_bytes: u64) -> io::Result<bool> {
        let file = self.open_draft()?;
        let system = fstatvfs(&file)?;
        let room_bytes =
            system.f_bavail.saturating_mul(system.f_frsize).saturating_add(held_bytes(&self.draft()));
        let bytes = if room_bytes >= wanted_bytes { wanted_bytes } else { room_bytes / 2 };
        if bytes > 0 {
            fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes)?;
        }
        Ok(bytes == wanted_bytes)
    }

    /// Removes the file, and what a kill during a write may have left.
    pub(crate) fn remove(&self) -> io::Result<()> {
        remove_if_present(&self.draft()).and(remove_if_present(&self.path))
    }

    /// It keeps the space that it has, within its length and beyond.
    fn open_draft(&self) -> io::Result<File> {
        let is_reserve = |it: fs::Metadata| it.is_file() && it.mode() & 0o777 == 0o600;
        if !fs::symlink_metadata(self.draft()).is_ok_and(is_reserve) {
            remove_if_present(&self.draft())?;
        }
        let mut options = File::options();
        options.write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        options.open(self.draft())
    }

    fn draft(&self) -> PathBuf {
        self.path.with_extension("new")
    }
}

fn held_bytes(path: &Path) -> u64 {
    fs::symlink_metadata(path).map_or(0, |it| it.blocks() * 512)
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tensorkeel_core::{ConfigId, Incarnation, NodeId, ShardConfig, ShardId, Slot, Token};
    use tensorkeel_protocol::state::ShardState;

    use super::*;

    const CLUSTER: ClusterId = ClusterId(7 << 32 | 1);
    const ME: NodeKey = NodeKey(1);

    impl CheckpointFile {
        fn read(&self) -> Vec<Checkpoint> {
            SavedDirectory::read(self.path.parent().unwrap()).unwrap().checkpoints_for(self)
        }
    }

    fn owned_by(key: NodeKey) -> Checkpoint {
        let owner = NodeId { key, incarnation: Incarnation(1) };
        let token = Token { generation: 1, epoch: 1, config: ConfigId(1) };
        let config =
            ShardConfig { shard: ShardId(Slot(0)), last: Slot(9), token, owner, backups: Default::default() };
        Checkpoint { config, member: owner, state: ShardState::empty(1) }
    }

    #[test]
    fn a_file_is_private_and_any_flipped_bit_or_lost_end_makes_it_none() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (file, saved) = (CheckpointFile::new(dir.path(), CLUSTER, ME), vec![owned_by(ME); 2]);
        file.write(saved.clone())?;
        assert_eq!((file.read(), fs::metadata(&file.path)?.permissions().mode() & 0o777), (saved, 0o600));

        let bytes = fs::read(&file.path)?;
        let is_none = |bytes: &[u8]| matches!(SavedDirectory::decode(bytes), Ok(SavedDirectory(None)));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_none(&flipped) && is_none(&bytes[..bit / 8]));
        }
        Ok(())
    }

    #[test]
    fn the_file_of_another_node_or_cluster_or_from_before_a_restore_is_none() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        CheckpointFile::new(dir.path(), CLUSTER, ME).write(vec![owned_by(ME)])?;

        for (cluster, node) in
            [(CLUSTER, NodeKey(2)), (ClusterId::first(8), ME), (CLUSTER.in_generation(2), ME)]
        {
            assert_eq!(CheckpointFile::new(dir.path(), cluster, node).read(), []);
        }
        Ok(())
    }

    #[test]
    fn what_a_killed_write_has_left_is_never_read_and_is_in_nobodys_way() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let file = CheckpointFile::new(dir.path(), CLUSTER, ME);
        file.write(vec![owned_by(ME)])?;
        fs::write(file.draft(), MAGIC)?;
        assert_eq!(file.read().len(), 1);

        file.write(vec![owned_by(ME); 2])?;
        assert_eq!(file.read().len(), 2);

        fs::write(file.draft(), MAGIC)?;
        file.remove()?;
        assert_eq!(fs::read_dir(dir.path())?.count(), 0);
        Ok(())
    }

    #[test]
    fn a_used_file_keeps_its_space_for_the_next_and_nothing_of_its_contents() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let file = CheckpointFile::new(dir.path(), CLUSTER, ME);
        assert!(file.reserve(1 << 20)?);
        let reserved = File::open(file.draft())?;

        for count in [300, 1, 0, 2, 301] {
            file.write(vec![owned_by(ME); count])?;
            assert_eq!(file.read().len(), count);
            file.recycle()?;

            let draft = fs::metadata(file.draft())?;
            assert!(draft.ino() == reserved.metadata()?.ino() && draft.blocks() * 512 >= 1 << 20);
            assert!(!file.path.exists() && fs::read(file.draft())?.iter().all(|byte| *byte == 0));
        }
        Ok(())
    }

    #[test]
    fn a_file_that_is_replaced_before_it_was_used_keeps_its_space_too() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let file = CheckpointFile::new(dir.path(), CLUSTER, ME);
        assert!(file.reserve(1 << 20)?);
        file.write(vec![owned_by(ME)])?;

        file.write(vec![owned_by(ME); 2])?;

        assert_eq!(file.read().len(), 2);
        file.recycle()?;
        assert!(held_bytes(&file.draft()) >= 1 << 20);
        Ok(())
    }

    #[test]
    fn a_file_outgrows_the_space_that_was_set_aside() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let file = CheckpointFile::new(dir.path(), CLUSTER, ME);
        assert!(file.reserve(4096)?);

        assert_eq!(file.write(vec![owned_by(ME); 1000])?, 1000);

        assert_eq!(file.read().len(), 1000);
        assert!(fs::metadata(&file.path)?.len() > 1000 * CheckpointFile::bytes_of(&owned_by(ME)));
        Ok(())
    }

    #[test]
    fn on_a_full_file_system_the_shards_of_other_owners_are_left_out() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let file = CheckpointFile::new(dir.path(), CLUSTER, ME);
        file.write(vec![owned_by(ME)])?;
        let room = fs::metadata(&file.path)?.len() + 5;
        let write_what_fits = |body: &mut Vec<u8>| {
            file.write_draft(body)?;
            file.open_draft()?.set_len(room)?;
            (PREFIX_BYTES + body.len() <= room as usize)
                .then_some(())
                .ok_or(io::ErrorKind::StorageFull.into())
        };

        assert_eq!(file.write_with(vec![owned_by(NodeKey(2)), owned_by(ME)], write_what_fits)?, 1);

        assert_eq!(file.read(), [owned_by(ME)]);
        Ok(())
    }
}
