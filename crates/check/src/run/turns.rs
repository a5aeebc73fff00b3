//! The calls of a turn, each recorded as what the documents say that it amounts to.

use futures::future::Either;
use tensorkeel_client::{FetchLimit, Result, Turn, Version};

use super::caller::{Caller, Handle, failure, granted, verdict};
use super::contents;
use super::streams::{Batches, Pace};
use crate::record::{Answer, BlockNo, Op, SessionNo};

/// A turn, with the context that it has been given.
pub(super) struct TakenTurn {
    pub(super) session: SessionNo,
    inner: Turn,
    /// It keeps the one with which it began.
    fetch_limit: Option<FetchLimit>,
    context: Vec<BlockNo>,
    /// So many blocks of the context are known to stand in the session. An append must add the others.
    listed: u32,
}

impl TakenTurn {
    pub(super) fn fell_back(&self) -> bool {
        self.inner.fell_back()
    }
}

impl Caller<'_> {
    pub(super) async fn turn(&self, session: SessionNo) -> Result<TakenTurn> {
        let answer = |turn: &Turn| turn.session().as_ref().map_or(Answer::FellBack, granted);
        let inner = self.call(Op::Turn { session }, self.cache().turn(&session.name()), answer).await?;
        Ok(self.taken(session, inner))
    }

    pub(super) fn turn_on(&self, handle: &Handle) -> TakenTurn {
        self.taken(handle.session, self.session(handle).turn())
    }

    fn taken(&self, session: SessionNo, inner: Turn) -> TakenTurn {
        TakenTurn { session, inner, fetch_limit: self.fetch_limit, context: Vec::new(), listed: 0 }
    }

    /// An eager caller resolves or streams, by the parity of its keys. The others stream.
    pub(super) async fn context(&self, turn: &mut TakenTurn, numbers: &[u64], pace: Pace) -> Result<Batches> {
        let inner = turn.inner.with_timeout(self.timeout);
        let keys = Vec::from_iter(numbers.iter().copied().map(contents::key));
        let handle = inner.session().map(|session| session.handle());
        let (start, mut batches) = (self.stage.now(), Batches::default());
        let outcome = if pace == Pace::Eager && keys.len().is_multiple_of(2) {
            inner.resolve(&keys[..]).await.map(|view| batches.pinned.push(view))
        } else {
            batches.take(pace, Either::Right(inner.stream(keys))).await
        };
        let (epoch, diverged) = (handle.map(|handle| handle.epoch), inner.has_diverged());
        let op = Op::Context { session: turn.session, epoch, keys: numbers.to_vec(), diverged };
        let batches = Self { fetch_limit: turn.fetch_limit, ..*self }
            .record_batches(start, op, batches, outcome)
            .await?;
        turn.context.clone_from(&batches.blocks);
        turn.listed = handle.filter(|_| !diverged).map_or(0, |handle| handle.len);
        Ok(batches)
    }

    /// Skipped unless the turn is known to have found blocks by their keys. Nothing may be written otherwise.
    pub(super) async fn adopt(&self, turn: &mut TakenTurn) -> Result<()> {
        let (inner, len) = (turn.inner.with_timeout(self.timeout), turn.context.len() as u32);
        if inner.has_diverged() || len <= turn.listed {
            return Ok(());
        }
        self.store(turn, len, &[], &[], async { inner.adopt().await.map(|()| Vec::new()) }).await
    }

    pub(super) async fn extend(
        &self,
        turn: &mut TakenTurn,
        at: u32,
        keys: &[u64],
        blocks: &[BlockNo],
    ) -> Result<()> {
        let (inner, new) =
            (turn.inner.with_timeout(self.timeout), self.payload(keys.iter().copied(), blocks).0);
        self.store(turn, at, keys, blocks, inner.append(at, new)).await
    }

    /// The session gets the context up to `at` and then `blocks`. Once the turn has fallen back, `blocks` are put.
    async fn store(
        &self,
        turn: &mut TakenTurn,
        at: u32,
        keys: &[u64],
        blocks: &[BlockNo],
        call: impl Future<Output = Result<Vec<Version>>>,
    ) -> Result<()> {
        let versions = self.payload(keys.iter().copied(), blocks).1;
        let (epoch, start) = (turn.inner.session().map(|session| session.handle().epoch), self.stage.now());
        let unsaved = turn.inner.unsaved();
        let outcome = call.await.and_then(|versions| match turn.inner.unsaved() - unsaved {
            0 => Ok(versions),
            _ => Err(tensorkeel_client::Error::Unconfirmed("the turn has gone on unsaved".into())),
        });
        let (end, fell_back, from) = (self.stage.now(), turn.fell_back(), turn.listed.min(at));
        let list = [&turn.context[..at as usize], blocks].concat();
        if let Some(epoch) = epoch {
            let (session, blocks) = (turn.session, list[from as usize..].to_vec());
            let op = Op::Append { session, epoch, at: from, truncate: true, blocks };
            let answer = match &outcome {
                _ if fell_back => Answer::FellBack,
                Ok(got) => {
                    verdict(*got == versions, "a turn's append returned other versions than its blocks'")
                }
                Err(error) => failure(&op, error),
            };
            self.record(start, end, op, answer);
        }
        if (fell_back || epoch.is_none()) && !blocks.is_empty() {
            let short = |versions: &[Version]| versions.iter().map(contents::fingerprint).collect();
            let op =
                Op::Put { after: None, keys: keys.into(), blocks: blocks.into(), versions: short(&versions) };
            let answer = match &outcome {
                _ if !fell_back => Answer::Wrong("a turn that had fallen back has turned back".into()),
                Ok(won) => Answer::Versions(short(won)),
                Err(error) => failure(&op, error),
            };
            self.record(start, end, op, answer);
        }
        outcome?;
        (turn.listed, turn.context) = (list.len() as u32, list);
        Ok(())
    }
}
