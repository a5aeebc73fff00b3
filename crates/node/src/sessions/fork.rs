//! Forks. The child lists the parent's chunks and refers to the same bytes; the parent's shard is at most read.

use std::rc::Rc;

use tensorkeel_core::engine::{Fork, Handle};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_protocol::state::{SessionOp, Verdict};
use tokio::time::Instant;

use super::Sessions;
use super::prefix::versions;
use crate::store::Purpose;

impl Sessions {
    pub(crate) async fn fork(self: &Rc<Self>, fork: Fork, deadline: Instant) -> Result<Handle> {
        let Fork { parent, child, blocks, versions: wanted } = fork;
        let mut listing = None;
        let attempt = async || {
            // Versions say exactly what is meant, so a local copy that has them needs no confirmation. That keeps
            // a popular prompt from loading its owner.
            let blocks = match &wanted {
                Some(wanted) if self.local_versions(&parent).starts_with(wanted) => wanted.len() as u32,
                _ => {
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
        let (parts, chunks) = prefix.chunks.into_iter().unzip();
        let child = SessionId { name: child, namespace: parent.namespace };
        let lock = self.lock(&child, deadline).await?;
        let (reply, _lock) = self.commit(lock, SessionOp::Create(parts), chunks, deadline).await?;
        if reply.verdict == Verdict::Conflict {
            return Err(Error::Conflict(format!("{child} exists, with other blocks")));
        }
        self.opened(&child, &reply, Purpose::Turn, deadline)
    }
}
