//! The lists that a lost shard has recovered: keeping their bytes, and letting a turn adopt them.
//!
//! `tensorkeel_protocol::state::ShardState::recovered` has the rules. All that is done here only saves time: without it a
//! search by keys still finds the list, the drives give its blocks, and an append writes them again.

use std::sync::Arc;

use foldhash::HashMap;
use tensorkeel_core::{ChunkRef, Error, Result, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::copies::SessionCopy;
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::SessionOp;
use tokio::time::Instant;

use super::Sessions;
use super::halfway_to;
use super::holdings::resident;

impl Sessions {
    /// If the copy of `session` is from a lost generation, gives its bytes to a copy of what has been recovered.
    pub(super) async fn pass_to_recovered(&self, session: &SessionId, deadline: Instant) -> Result<()> {
        let generation = self.generation_of(session);
        let pinned = self.holdings.with_copy(session, |copy| {
            let here = || copy.chunks().iter().filter_map(resident).map(|chunk| (chunk.id(), chunk));
            (copy.handle().epoch.generation < generation).then(|| HashMap::from_iter(here()))
        });
        let Some(pinned) = pinned.flatten() else { return Ok(()) };
        let heir = Arc::new(if session.is_reserved() { session.clone() } else { session.recovered() });
        match self.list_to_copy(&heir, deadline).await {
            Ok(_) | Err(Error::Miss(_)) => {}
            Err(error) => return Err(error),
        }
        self.holdings.copies.borrow_mut().edit(&heir, |copy| {
            for index in 0..copy.chunks().len() {
                let chunk = copy.chunks()[index].chunk;
                if *heir != *session && copy.chunks()[index].bytes.is_none() && pinned.contains_key(&chunk.id)
                {
                    copy.set_bytes(
                        index,
                        Some(self.holdings.store.memory().refer(&heir, chunk, Class::Spare)),
                    );
                }
            }
        });
        self.holdings.changed(&heir);
        Ok(())
    }

    /// Makes this node the home of what has been recovered of `session`, so that its turn's search needs no hint.
    pub(crate) async fn bring_recovered(&self, session: &SessionId, deadline: Instant) {
        let deadline = halfway_to(deadline);
        if let Ok(lock) = self.lock(&session.recovered(), deadline).await {
            drop(self.commit(lock, SessionOp::Open, Vec::new(), deadline).await);
        }
    }

    /// Those of the first of `chunks` that the recovered list of `session` has on the drives, as it lists them.
    pub(super) fn adopted(&self, session: &SessionId, at: u32, chunks: &[Chunk]) -> Vec<ChunkRef> {
        if at > 0 || session.is_reserved() || !self.directory.machine().has_been_lost(session.slot()) {
            return Vec::new();
        }
        let same = self.holdings.with_copy(&session.recovered(), |copy| {
            let pairs = copy.chunks().iter().map(|held| held.chunk).zip(chunks.iter().map(Chunk::whole));
            pairs
                .take_while(|(old, new)| old.id == new.id && old.stripe.is_some() && !old.is_state)
                .map(|(old, new)| ChunkRef { stripe: old.stripe, ..new })
                .collect()
        });
        same.unwrap_or_default()
    }

    /// That of its shard, as far as this node knows.
    pub(super) fn generation_of(&self, session: &SessionId) -> u32 {
        self.directory.machine().topology().shard_at(session.slot()).map_or(0, |it| it.token.generation)
    }

    /// Whether the copy here is that of a recovered record.
    pub(super) fn is_recovered(&self, session: &SessionId) -> bool {
        self.holdings.with_copy(session, SessionCopy::is_recovered) == Some(true)
    }
}
