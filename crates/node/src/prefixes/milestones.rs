//! Puts a hybrid's state behind its turn, so that its keys find it after a crash or a rewind.
//!
//! A chain is attached to one session. So where another session has won the keys, this one lists the winner's chunks in a
//! chain of its own, to which only hints lead. The chunks are stored once, and stay until both chains have gone.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::Attachment;
use tensorkeel_core::{ChunkId, Error, KeyId, Result, SessionId};
use tensorkeel_memory::Chunk;
use tokio::time::{Instant, timeout};

use super::Prefixes;
use crate::sessions::Milestone;
use crate::store::Purpose;

/// It outlasts the takeover of a shard.
const MILESTONE_TIME: Duration = Duration::from_secs(10);

impl Prefixes {
    /// Does so in the background.
    pub(crate) fn keep_milestone(self: &Rc<Self>, session: &SessionId, milestone: Milestone) {
        if !self.store.disks().is_writer() {
            return;
        }
        let (this, to) = (self.clone(), Attachment { session: session.clone(), was_opened: true });
        tokio::task::spawn_local(async move {
            if let Err(error) = this.put_milestone(to, milestone).await {
                tracing::debug!(%error, "a state was not kept as a milestone");
            }
        });
    }

    async fn put_milestone(&self, to: Attachment, (chunks, anchor): Milestone) -> Result<()> {
        let (sessions, namespace, deadline) =
            (&self.sessions, &to.session.namespace, Instant::now() + MILESTONE_TIME);
        let (sealed, attachment) = (
            (chunks.iter().flat_map(Chunk::infos).collect(), chunks.clone()),
            (Some(to.clone()), Some(anchor)),
        );
        let versions =
            self.put_sealed(namespace.clone(), (None, false), sealed, attachment, deadline).await?;
        let winners = sessions.attached_chains(ChunkId::of(versions.into_iter().take(chunks[0].len())));
        let name = to.session.hash_key();
        let is_own = |chain| sessions.attachment_of(chain).is_none_or(|it| it.session == name);
        let Some(winner) = winners.first().filter(|_| !winners.iter().any(is_own)) else { return Ok(()) };

        let (mut shared, miss) = (Vec::new(), || Error::Miss(format!("{winner} cannot be had")));
        for (_, arrival) in sessions.take_chunks(winner, |_, _| true, Purpose::Background) {
            shared.push(
                timeout(MILESTONE_TIME, arrival.wait()).await.ok().and_then(|it| it.ok()).ok_or_else(miss)?,
            );
        }
        let first = shared.first().ok_or_else(miss)?.id();
        let chain = SessionId::chain(
            namespace,
            KeyId::of(namespace, &[&first.0.0[..], &name.0.to_le_bytes()].concat()),
        );
        let put_for = sessions.put_for(&to, Some(anchor), deadline).await;
        sessions.create_chain(&chain, &[], None, &shared, None, Some(put_for), deadline).await?;
        self.note_stored(&chain, &[], &shared);
        sessions.attach(&chain, &to, deadline).await;
        Ok(())
    }
}
