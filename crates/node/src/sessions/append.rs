//! Appends and truncates: one commit, whatever they cover.

use std::rc::Rc;

use tensorkeel_core::engine::{Append, Handle};
use tensorkeel_core::{Error, Result, SessionId};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::sessions::{AppendStep, Appending};
use tensorkeel_protocol::state::Verdict;
use tokio::time::{Instant, sleep};

use super::Sessions;
use super::prefix::versions;
use crate::engines::Engine;

impl Sessions {
    pub(crate) async fn append(
        self: &Rc<Self>,
        engine: &Engine,
        append: Append,
        deadline: Instant,
    ) -> Result<Handle> {
        let Append { session, handle, at, truncate, new } = append;
        let blocks = new.blocks.len() as u32;
        // First, so that no later append passes this one while it waits for room.
        let mut pass = self.enter(&session, deadline).await?;
        let chunks = engine.take_payload(&session.namespace, new, Some(&session), deadline).await?;
        let len = self.current(&session, handle).len;
        if at > len {
            return Err(Error::Invalid(format!("position {at} is beyond the {len} blocks of {session}")));
        }
        // A settlement that is due leaves with this append. One that this append makes due follows it.
        self.settle_if_whole(&session);
        let mut appending = Appending::new(Handle { len, ..handle }, at, blocks, truncate);
        let len = loop {
            let op = appending.op(chunks.iter().map(Chunk::whole).collect());
            let reply;
            (reply, pass) = self.commit(pass, op, chunks.clone(), deadline).await?;
            match appending.replied(self.now(), &reply, || self.agrees_with(&session, at, &chunks)) {
                AppendStep::Done(len) => break len,
                AppendStep::Again => {}
                AppendStep::Wait(pause) if Instant::now() + pause < deadline => sleep(pause).await,
                AppendStep::Thaw(abort) if Instant::now() < deadline => {
                    (_, pass) = self.commit(pass, abort, Vec::new(), deadline).await?
                }
                AppendStep::Wait(_) | AppendStep::Thaw(_) => {
                    return Err(Error::Unavailable(format!("{session} is being moved")));
                }
                AppendStep::Refused(verdict) => return Err(refusal(verdict, &session, at)),
            }
        };
        drop(pass);
        self.settle_if_whole(&session);
        Ok(self.current(&session, Handle { len, ..handle }))
    }

    /// `handle` with the length that the session has here, which includes appends that were unconfirmed.
    fn current(&self, session: &SessionId, handle: Handle) -> Handle {
        let local = self.holdings.with_copy(session, |copy| copy.is_current(&handle).then(|| copy.handle()));
        local.flatten().unwrap_or(handle)
    }

    /// Whether the local copy has the blocks of `chunks` from `at` on, as far as either goes.
    fn agrees_with(&self, session: &SessionId, at: u32, chunks: &[Chunk]) -> bool {
        let (here, len) =
            (self.local_versions(session), self.holdings.with_copy(session, |copy| copy.handle().len));
        let overlap = len.unwrap_or(0).saturating_sub(at) as usize;
        let new: Vec<_> =
            versions(chunks.iter().map(|chunk| (chunk.whole(), chunk.clone()))).take(overlap).collect();
        overlap > 0 && here.get(at as usize..).is_some_and(|here| here.starts_with(&new))
    }
}

fn refusal(verdict: Verdict, session: &SessionId, at: u32) -> Error {
    match verdict {
        Verdict::Conflict => Error::Conflict(format!("{session} has other blocks at position {at}")),
        Verdict::Missing => Error::Moved(format!("{session} was freed or lost: open it again")),
        _ => Error::Moved(format!("{session} was opened or moved since: open it again")),
    }
}
