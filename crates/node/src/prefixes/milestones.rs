//! Puts a hybrid's state behind its turn, so that its keys find it after a crash or a rewind.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::engine::Attachment;
use tensorkeel_core::{Result, SessionId};
use tensorkeel_memory::Chunk;
use tokio::time::Instant;

use super::Prefixes;
use crate::sessions::Milestone;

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
        let (namespace, deadline) = (to.session.namespace.clone(), Instant::now() + MILESTONE_TIME);
        let sealed = (chunks.iter().flat_map(Chunk::infos).collect(), chunks);
        self.put_sealed(namespace, (None, false), sealed, (Some(to), Some(anchor)), deadline).await.map(drop)
    }
}
