//! Streams, each recorded as the one resolve that its batches add up to.

use std::time::Duration;

use futures::future::Either;
use rand::Rng;
use tensorkeel_client::{Blocks, Result, Stream, TurnStream};

use super::caller::{Caller, Handle, failure};
use super::contents;
use crate::record::{Answer, BlockNo, Micros, Op};

/// How a stream is read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pace {
    Eager,
    /// With a pause after each batch, in which the fetch goes on.
    Slow,
    /// It is dropped after its first batch.
    Abandoned,
}

/// The batches of one call. They stay pinned for as long as this is kept.
#[derive(Default)]
pub(super) struct Batches {
    pub(super) pinned: Vec<Blocks>,
    pub(super) blocks: Vec<BlockNo>,
}

impl Pace {
    pub(super) fn draw(rng: &mut impl Rng) -> Self {
        match rng.random_range(0..10) {
            0 => Self::Abandoned,
            1 => Self::Slow,
            _ => Self::Eager,
        }
    }
}

impl Caller<'_> {
    pub(super) async fn stream(&self, handle: &Handle, limit: u32, pace: Pace) -> Result<Batches> {
        let inner = self.session(handle);
        let op = Op::Stream { session: handle.session, epoch: inner.handle().epoch, limit };
        let (start, stream, mut batches) = (self.stage.now(), inner.stream(limit), Batches::default());
        let outcome = batches.take(pace, Either::Left(stream)).await;
        self.record_batches(start, op, batches, outcome).await
    }

    pub(super) async fn stream_keys(&self, numbers: &[u64], pace: Pace) -> Result<Batches> {
        let keys = Vec::from_iter(numbers.iter().copied().map(contents::key));
        let (start, mut batches) = (self.stage.now(), Batches::default());
        let stream = self.cache().stream(&keys, None)?;
        let outcome = batches.take(pace, Either::Left(stream)).await;
        self.record_batches(start, Op::StreamKeys { keys: numbers.to_vec() }, batches, outcome).await
    }

    /// What came before an error counts as a view, since it must still be a prefix.
    pub(super) async fn record_batches(
        &self,
        start: Micros,
        mut op: Op,
        mut batches: Batches,
        outcome: Result<()>,
    ) -> Result<Batches> {
        let end = self.stage.now();
        let answer = match &outcome {
            Err(error) if batches.pinned.is_empty() => failure(&op, error),
            _ => batches.compare(self, &mut op).await.unwrap_or_else(Answer::Wrong),
        };
        self.record(start, end, op, answer);
        outcome.map(|()| batches)
    }
}

impl Batches {
    pub(super) async fn take(&mut self, pace: Pace, mut stream: Either<Stream, TurnStream>) -> Result<()> {
        while let Some(batch) = match &mut stream {
            Either::Left(stream) => stream.next().await?,
            Either::Right(stream) => stream.next().await?,
        } {
            self.pinned.push(batch);
            match pace {
                Pace::Eager => {}
                Pace::Slow => tokio::time::sleep(Duration::from_millis(3)).await,
                Pace::Abandoned => break,
            }
        }
        Ok(())
    }

    /// All bytes are compared only now, so that a batch that has changed under the later ones shows.
    async fn compare(&mut self, caller: &Caller<'_>, op: &mut Op) -> Result<Answer, String> {
        let [earlier @ .., last] = &self.pinned[..] else { return Err("a stream had no batch".into()) };
        for batch in &self.pinned {
            self.blocks.extend(contents::identify_aside(caller.cache().namespace(), batch).await?);
        }
        let (given, missed) = (self.blocks.len(), last.missed());
        let is_turn = matches!(op, Op::Context { .. });
        if earlier.iter().any(|batch| batch.arriving() == 0 || batch.is_empty() && !is_turn) {
            return Err("a batch that looked like the last was not".into());
        }
        let marks = Vec::from_iter(self.pinned.iter().map(|batch| (batch.len(), batch.stale())));
        let stale = staleness(op, &marks).ok_or("only some batches were marked stale")?;
        if self.pinned.iter().any(|batch| batch.arriving() > 0 && batch.missed() > 0) {
            return Err("blocks were missed while others were arriving".into());
        }
        match op {
            Op::StreamKeys { keys } | Op::Context { keys, .. } => {
                let mut found = self.pinned.iter().flat_map(Blocks::iter).zip(&*keys);
                if given > keys.len()
                    || found.any(|(block, &key)| block.key() != contents::key(key).as_bytes())
                {
                    return Err("other keys than were asked for".into());
                }
                // A turn counts only what its session lists.
                let total = given + missed as usize;
                if last.arriving() == 0 && (total > keys.len() || !is_turn && total < keys.len()) {
                    return Err("the last batch did not count the missed keys".into());
                }
            }
            // Only the last batch counts the rest.
            Op::Stream { limit, .. } if last.arriving() > 0 => *limit = (*limit).min(given as u32),
            _ => {}
        }
        Ok(Answer::View {
            blocks: self.blocks.clone(),
            missed,
            stale,
            shed: self.pinned.iter().any(Blocks::shed),
        })
    }
}

/// Whether an answer is stale, from the length and the mark of each batch. `None` if those contradict each other.
fn staleness(op: &Op, marks: &[(u32, bool)]) -> Option<bool> {
    let &(_, last) = marks.last()?;
    let mut with_blocks = marks.iter().filter(|(len, _)| *len > 0).map(|&(_, stale)| stale);
    match op {
        // A stream by keys is stale from its first block on that could not be confirmed.
        Op::StreamKeys { .. } if marks.is_sorted_by_key(|(_, stale)| stale) => Some(last),
        // So is a turn from its first recovered block on. The judge demands a lost shard for that.
        Op::Context { epoch: Some(_), .. } if with_blocks.clone().any(|stale| stale) => {
            with_blocks.is_sorted().then_some(true)
        }
        _ => with_blocks.all(|stale| stale == last).then_some(last),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::SessionNo;

    #[test]
    fn a_turn_may_become_stale_and_stays_so_but_one_that_fell_back_is_stale_throughout() {
        let turn = |epoch| Op::Context { session: SessionNo(0), epoch, keys: Vec::new(), diverged: false };
        let (confirmed, fallen_back) = (turn(Some(Default::default())), turn(None));

        assert_eq!(staleness(&confirmed, &[(2, false), (1, false)]), Some(false));
        assert_eq!(staleness(&confirmed, &[(2, false), (1, true), (0, false)]), Some(true));
        assert_eq!(staleness(&confirmed, &[(2, true), (1, false)]), None);
        assert_eq!(staleness(&fallen_back, &[(2, false), (1, true)]), None);
    }
}
