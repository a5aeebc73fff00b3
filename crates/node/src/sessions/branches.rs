//! Lets one name hold several conversations, since agents give their own to sub-agents.
//!
//! The session lists one of them. Each other is a *branch*: chains that are put for the session, which are found by
//! their keys and freed with it. An append that branches therefore costs no other conversation a block.

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{Error, KeyId, Result, SessionId};
use tensorkeel_protocol::chains::is_short_rewind;
use tensorkeel_protocol::state::{AttachedTo, Command, NewChain, SessionOp, Terms};
use tokio::time::Instant;

use super::holdings::resident;
use super::marks::marks_of;
use super::{Sessions, halfway_to};
use crate::store::Need;

impl Sessions {
    /// Before the blocks from `at` to `end` replace what `session` has there, makes that a branch.
    ///
    /// It is a conflict if that is much, and the new blocks are then the branch. Otherwise two long conversations would
    /// take turns in the list, and be written to the drives each time.
    pub(super) async fn make_way(
        &self,
        session: &SessionId,
        handle: Handle,
        at: u32,
        end: u32,
        deadline: Instant,
    ) -> Result<()> {
        let tail = self.holdings.with_copy(session, |copy| {
            let (index, within) = copy.locate(at)?;
            let tail = &copy.chunks()[index..];
            let blocks: u32 = tail.iter().filter(|it| !it.chunk.is_state).map(|it| it.chunk.blocks).sum();
            // The next turn of a hybrid replaces its state, and one that has missed blocks stores them again.
            let dropped =
                blocks.checked_sub(within).filter(|it| *it > 0 && self.holdings.may_have(&tail[0]))?;
            Some((dropped, within, Vec::from_iter(tail.iter().map(|held| (held.chunk, resident(held))))))
        });
        let Some((dropped, within, tail)) = tail.flatten() else { return Ok(()) };
        if !is_short_rewind(dropped, end) {
            return Err(Error::Conflict(format!("{session} has another conversation from position {at} on")));
        }
        let (memory, until, mut kept) = (self.holdings.store.memory(), halfway_to(deadline), Vec::new());
        for (listed, bytes) in tail {
            if !listed.cut.is_part() {
                kept.push((listed, bytes));
            } else if let Some(whole) = bytes {
                // A chain would serve the rest of the chunk too, which may have been truncated or freed.
                let need = Need::of_call(Some(session), until);
                let copy =
                    memory.copy_front(vec![whole], listed.blocks as usize, &session.namespace, need).await;
                kept.extend(copy.ok().map(|copy| (copy.whole(), Some(copy))));
            }
        }
        let (chunks, here): (Vec<_>, Vec<_>) = kept.into_iter().unzip();
        if chunks.is_empty() {
            return Ok(());
        }
        let first = Vec::from_iter(here.iter().map_while(Clone::clone));
        let marks = marks_of(&session.namespace, 0, &first, |position| position == within);
        let chain = SessionId::chain(&session.namespace, KeyId::in_slot(session.slot(), rand::random()));
        let terms = Terms { since: handle.incarnation, anchor: None };
        let attached_to = Some(AttachedTo { session: session.clone(), terms });
        let new = NewChain { chunks, attached_to, listed_in: Some(handle.epoch), ..NewChain::default() };
        let op = SessionOp::CreateChain(Box::new(new));
        let command = Command::Keyed(chain.clone(), op.clone(), marks);
        let lock = self.lock(&chain, deadline).await?;
        // The append goes to the same shard, and so tells its caller of any trouble.
        drop(self.commit_as(lock, command, op, Vec::new(), None, until).await);
        here.iter().flatten().for_each(|chunk| memory.admit(chunk));
        Ok(())
    }
}
