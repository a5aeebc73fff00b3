//! Forks. The child lists the parent's chunks and refers to the same bytes; the parent's shard is at most read.

use std::rc::Rc;

use tensorkeel_core::engine::{Fork, Handle};
use tensorkeel_core::{ChunkRef, Error, Result, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::{Reply, Session, SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use super::prefix::versions;
use crate::session_lock::SessionLock;
use crate::store::{Purpose, Want};

impl Sessions {
    pub(crate) async fn fork(self: &Rc<Self>, fork: Fork, deadline: Instant) -> Result<Handle> {
        let Fork { parent, child, blocks, versions: wanted } = fork;
        let (child, mut listing) = (SessionId { name: child, namespace: parent.namespace.clone() }, None);
        self.directory.require(child.slot())?;
        let attempt = async || {
            // Versions say exactly what is meant, so a local copy that has them needs no confirmation. That keeps
            // a popular prompt from loading its owner.
            let blocks = match &wanted {
                Some(wanted) if self.local_versions(&parent).starts_with(wanted) => wanted.len() as u32,
                _ => {
                    self.directory.require(parent.slot())?;
                    let len = self.listed_len(&parent, &mut listing, deadline).await?;
                    wanted.as_ref().map(|wanted| wanted.len() as u32).or(blocks).unwrap_or(len)
                }
            };
            // The bytes are held here before the child commits, so no free of the parent can take them away.
            let gathered = self.holdings.gather(&parent, blocks, Purpose::Turn);
            Ok((gathered.wait(&parent, blocks, deadline).await?, blocks))
        };
        let (prefix, blocks) = self.following_sources(&parent, deadline, attempt).await?;
        if prefix.blocks < blocks {
            return Err(Error::Miss(format!(
                "only {} of {blocks} blocks of {parent} can be had",
                prefix.blocks
            )));
        }
        if wanted.is_some_and(|wanted| !versions(prefix.chunks.iter().cloned()).eq(wanted)) {
            return Err(Error::Miss(format!("{parent} has other versions now")));
        }
        let (reply, _lock) = self.create_or_open(&child, &prefix.chunks, deadline).await?;
        let handle = self.opened(&child, &reply, Purpose::Turn, deadline)?;
        prefix.chunks.iter().for_each(|(part, chunk)| self.replace_if_part(&child, *part, Some(chunk)));
        Ok(handle)
    }

    /// Creates `child` with these blocks, or opens it if it has them already.
    async fn create_or_open(
        &self,
        child: &SessionId,
        blocks: &[(ChunkRef, Chunk)],
        deadline: Instant,
    ) -> Result<(Reply, SessionLock)> {
        let (mut lock, mut missed) = (self.lock(child, deadline).await?, None);
        loop {
            let (parts, chunks) = blocks.iter().cloned().unzip();
            let mut reply;
            (reply, lock) = self.commit(lock, SessionOp::Create(parts), chunks, deadline).await?;
            if reply.verdict != Verdict::Conflict {
                return Ok((reply, lock));
            }
            // The directory compares whole chunks.
            let conflict = || Error::Conflict(format!("{child} exists, with other blocks"));
            let record = reply.session.ok_or_else(conflict)?;
            match self.has_blocks(child, &record, blocks, deadline).await {
                Ok(true) => {
                    let op = SessionOp::Reopen(record.chunks.clone());
                    (reply, lock) = self.commit(lock, op, Vec::new(), deadline).await?;
                    if reply.verdict == Verdict::Applied {
                        return Ok((reply, lock));
                    }
                }
                Ok(false) => return Err(conflict()),
                // Its holders may have let the chunks go only because it has been freed or rewritten since.
                Err(Error::Miss(_)) if missed.as_ref() != Some(&record) => missed = Some(record),
                Err(error) => return Err(error),
            }
            if Instant::now() >= deadline {
                return Err(Error::Unavailable(format!("{child} kept changing")));
            }
        }
    }

    /// Whether the `record` of `session` lists exactly these blocks.
    async fn has_blocks(
        &self,
        session: &SessionId,
        record: &Session,
        blocks: &[(ChunkRef, Chunk)],
        deadline: Instant,
    ) -> Result<bool> {
        if record.len != blocks.iter().map(|(part, _)| part.blocks).sum::<u32>() {
            return Ok(false);
        }
        let ours =
            blocks.iter().flat_map(|(part, chunk)| chunk.infos().into_iter().take(part.blocks as usize));
        let holders =
            std::iter::once(record.home).chain(record.holders.iter().rev().map(|holder| holder.node));
        let sources = holders.filter(|node| node.key != self.me.key);
        let listed = record.chunks.iter().map(|&chunk| Want { chunk, sources: sources.clone().collect() });
        Box::pin(self.agrees(session, listed.collect(), 0, &Vec::from_iter(ours), deadline)).await
    }
}
