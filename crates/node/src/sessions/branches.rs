//! Lets one name hold several conversations, since agents give their own to sub-agents.
//!
//! The session lists one of them. Each other is a *branch*: chains that are put for the session, which are found by
//! their keys and freed with it. An append that branches therefore costs no other conversation a block.

use tensorkeel_core::{ChunkRef, Error, KeyId, Result, SessionId};
use tensorkeel_protocol::chains::is_short_rewind;
use tensorkeel_protocol::state::{AttachedTo, Command, NewChain, SessionOp, Terms};
use tokio::time::Instant;

use super::chains::keys_of;
use super::holdings::resident;
use super::{Sessions, halfway_to};

impl Sessions {
    /// Before the blocks from `at` to `end` replace what `session` has there, makes that a branch.
    ///
    /// It is a conflict if that is much, and the new blocks are then the branch. Otherwise two long conversations would
    /// take turns in the list, and be written to the drives each time.
    pub(super) async fn make_way(
        &self,
        session: &SessionId,
        at: u32,
        end: u32,
        deadline: Instant,
    ) -> Result<()> {
        let tail = self.holdings.with_copy(session, |copy| {
            let (index, within) = super::LocalCopy(copy).locate(at)?;
            let tail = &copy.chunks()[index..];
            let blocks: u32 = tail.iter().filter(|it| !it.chunk.is_state).map(|it| it.chunk.blocks).sum();
            // The next turn of a hybrid replaces its state, and one that has missed blocks stores them again.
            let dropped =
                blocks.checked_sub(within).filter(|it| *it > 0 && self.holdings.may_have(&tail[0]))?;
            // A chain would serve the rest of a part too, which has been truncated.
            let whole = || tail.iter().take_while(|held| !held.chunk.cut.is_part());
            let chunks: Vec<ChunkRef> = whole().map(|held| held.chunk).collect();
            Some((dropped, chunks, Vec::from_iter(whole().filter_map(resident))))
        });
        let Some((dropped, chunks, here)) = tail.flatten() else { return Ok(()) };
        if !is_short_rewind(dropped, end) {
            return Err(Error::Conflict(format!("{session} has another conversation from position {at} on")));
        } else if chunks.is_empty() {
            return Ok(());
        }
        let chain = SessionId::chain(&session.namespace, KeyId::in_slot(session.slot(), rand::random()));
        let terms = Terms { since: self.last_heard(session), anchor: None };
        let attached_to = Some(AttachedTo { session: session.clone(), terms });
        let op = SessionOp::CreateChain(Box::new(NewChain { chunks, attached_to, ..NewChain::default() }));
        let command = Command::Keyed(chain.clone(), op.clone(), keys_of(&session.namespace, &here));
        let lock = self.lock(&chain, deadline).await?;
        // The append goes to the same shard, and so tells its caller of any trouble.
        drop(self.commit_as(lock, command, op, Vec::new(), None, halfway_to(deadline)).await);
        Ok(())
    }
}
