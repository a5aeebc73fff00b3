//! Lets one name hold several conversations, since agents give their own to sub-agents.
//!
//! The session lists one of them. Each other is a *branch*: chains that are put for the session, which are found by
//! their keys and freed with it. An append that branches therefore costs no other conversation a block.

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{BlockInfo, Error, KeyId, Result, SessionId};
use tensorkeel_protocol::chains::is_short_rewind;
use tensorkeel_protocol::state::{AttachedTo, NewChain, Terms};
use tokio::time::Instant;

use super::holdings::{Tiers, is_in_memory, want};
use super::{Sessions, halfway_to};
use crate::store::Need;

impl Sessions {
    /// Before `new` blocks replace what `session` has from `at` on, makes that a branch.
    ///
    /// It is a conflict if that is much, and the new blocks are then the branch. Otherwise two long conversations would
    /// take turns in the list, and be written to the drives each time. So it is if some of it has yet to come here, since
    /// its holders would drop it with the append.
    pub(super) async fn make_way(
        &self,
        session: &SessionId,
        handle: Handle,
        at: u32,
        new: &[BlockInfo],
        deadline: Instant,
    ) -> Result<()> {
        let tail = self.holdings.with_copy(session, |copy| {
            let (index, within) = copy.locate(at)?;
            let tail = &copy.chunks()[index..];
            let blocks: u32 = tail.iter().filter(|it| !it.chunk.is_state).map(|it| it.chunk.blocks).sum();
            // The next turn of a hybrid replaces its state.
            let dropped = blocks.checked_sub(within).filter(|it| *it > 0)?;
            let here = Vec::from_iter(tail.iter().take_while(|it| is_in_memory(it)).map(|it| it.chunk));
            let position = at - within + here.iter().map(|it| it.blocks).sum::<u32>();
            let absent = tail.get(here.len()).map(|held| want(copy, held.chunk, position, Tiers::All));
            let (last, within_last) = copy.locate(at + dropped - 1)?;
            let last = want(copy, copy.chunks()[last].chunk, at + dropped - 1 - within_last, Tiers::All);
            Some((dropped, within as usize, here, absent, (last, within_last as usize)))
        });
        let Some((dropped, within, mut here, absent, (last, within_last))) = tail.flatten() else {
            return Ok(());
        };
        let conflict =
            || Error::Conflict(format!("{session} has another conversation from position {at} on"));
        let (memory, until) = (self.holdings.store.memory(), halfway_to(deadline));
        // A turn that has not waited for the blocks has computed them all again. A key stands for those before it.
        if let Some(again) = new.get(dropped as usize - 1).filter(|_| absent.is_some()) {
            let blocks = match memory.kept_blocks(last.chunk.id) {
                Some(blocks) => Some(blocks.into()),
                None => self.describe(session, last).await,
            };
            if blocks.is_some_and(|it| it.get(within_last).is_some_and(|block| block.key == again.key)) {
                return Ok(());
            }
        }
        if !here.is_empty() && !is_short_rewind(dropped, at.saturating_add(new.len() as u32)) {
            return Err(conflict());
        }
        // Only what is lost may go: a turn that has missed it stores it again.
        if let Some(absent) = absent
            && (self.holdings.store.may_have(absent.chunk.id, absent.chunk.bytes)
                || self.describe(session, absent).await.is_some())
        {
            return Err(conflict());
        }

        // A chain serves whole chunks, and the rest of one may be truncated or freed. So a part is copied, to a chain of its own.
        let (mut chains, mut first) = (Vec::new(), within);
        while !here.is_empty() {
            let whole = here.iter().take_while(|it| first == 0 && !it.cut.is_part()).count();
            if whole > 0 {
                chains.push((Vec::from_iter(here.drain(..whole)), None));
                continue;
            }
            let part = here.remove(0);
            let (source, need) =
                (memory.kept(part.id).ok_or_else(conflict)?, Need::of_call(Some(session), until));
            let blocks = std::mem::take(&mut first)..part.blocks as usize;
            let copy = memory.copy_blocks(vec![source], blocks, &session.namespace, need).await;
            chains.push((Vec::new(), Some(copy.map_err(|_| conflict())?)));
        }
        for (chunks, copy) in chains {
            let chain = SessionId::chain(&session.namespace, KeyId::in_slot(session.slot(), rand::random()));
            let terms = Terms { since: handle.incarnation, anchor: None };
            let attached_to = Some(AttachedTo { session: session.clone(), terms });
            let new = NewChain { chunks, attached_to, listed_in: Some(handle.epoch), ..NewChain::default() };
            // The append goes to the same shard, and so tells its caller of any trouble.
            drop(self.create_chain(&chain, new, copy.as_slice(), false, until).await);
        }
        Ok(())
    }
}
