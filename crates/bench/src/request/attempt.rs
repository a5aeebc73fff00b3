//! One attempt at a request, on one host: resolve, check and put.

use std::ops::Range;

use tensorkeel_client::Block;
use tensorkeel_core::engine::MAX_CALL_BLOCKS;
use tensorkeel_core::{Error, Result};

use super::puts::Puts;
use super::{History, serial};
use crate::contents::{BytesSerial, Contents};
use crate::keys::Keys;
use crate::load::load;
use crate::ranks::Cache;
use crate::record::{Counts, Stopwatch, TurnRecord, add};
use crate::trace::Request;
use crate::verify::{Answer, Checker, Expected};

/// An engine that is about to serve a request.
pub(crate) struct Attempt<'a> {
    pub(crate) request: &'a Request,
    pub(crate) cache: Cache,
    pub(crate) history: &'a History,
    pub(crate) contents: &'a Contents,
    pub(crate) checker: &'a Checker,
    pub(crate) counts: &'a Counts,
    /// `None` where other machines put blocks too. A key's number then gives its bytes.
    pub(crate) puts: Option<&'a Puts>,
    /// Does not tell the layer which key the new ones follow.
    pub(crate) withhold_after: bool,
}

impl Attempt<'_> {
    pub(crate) async fn run(&self, watch: &mut Stopwatch, is_set_up: bool) -> Result<()> {
        let (len, age) = (self.request.keys.len(), &self.request.age);
        (watch.record.asked, watch.record.expected) = (len, age.expected(0..len));
        let context = self.resolve(self.request.held, watch).await?;
        let found = watch.record.found;
        watch.record.missed = age.expected(found..len);

        // Keys that were shed may have their versions, so putting them would add load and store nothing.
        // Set-up cannot do without, and tries again.
        let mut stored = found;
        for positions in calls(found..len) {
            let outcome = match watch.record.shed {
                true => Err(Error::shed()),
                false => self.put(positions.clone(), &mut watch.record).await,
            };
            match outcome {
                Err(error) if error.is_shed() && !is_set_up => watch.record.shed = true,
                outcome => stored = outcome.map(|()| positions.end)?,
            }
        }
        watch.record.appended = stored - found;
        watch.lap(|phases| &mut phases.append_ms);
        drop(context);
        if is_set_up {
            // Set-up stands for many earlier turns, in which the engine would have read these blocks.
            self.resolve(0, watch).await?;
        }
        Ok(())
    }

    /// Loads the longest stored prefix. The answers stay pinned until they are dropped.
    async fn resolve(&self, held: u32, watch: &mut Stopwatch) -> Result<Vec<Answer<'_>>> {
        let mut answers = Vec::new();
        (watch.record.found, watch.record.probed) = (0, 0);
        for positions in calls(0..self.request.keys.len()) {
            let (asked, mut never_held) = (self.request.keys.slice(positions.clone()), 0);
            let keys = self.contents.key_list(asked.iter().map(serial), asked.len());
            let expect = |answer: &mut Answer, positions: Range<u32>| {
                let (keys, blocks) =
                    (asked.slice(positions.clone()), answer.blocks.first().readable(positions.clone()));
                let blocks = Vec::from_iter(blocks.blocks(positions.clone()));
                let seen = self.history.read(&keys, blocks.iter().copied());
                answer.known += if answer.known == positions.start { seen.known } else { 0 };
                answer.expected.extend(self.expected(&keys, &blocks));
                never_held += seen.never_held;
            };
            // Keys that were shed keep their versions, so putting them again would add load and store nothing.
            let stream = self.cache.with_fetch_limit(None).stream(&keys)?;
            let answer = answers.push_mut(self.checker.answer(0));
            let found = load(stream, answer, held.saturating_sub(positions.start), watch, expect).await?;
            watch.record.shed = answer.blocks.shed();
            watch.record.found += found;
            watch.record.never_held += never_held;
            if found < asked.len() {
                break;
            }
        }
        Ok(answers)
    }

    fn expected(&self, keys: &Keys, blocks: &[Block]) -> Vec<Expected> {
        let found = |position: u32| (blocks[position as usize].version(), blocks[position as usize].data());
        let by_number = |key| Expected { key: serial(key), bytes: BytesSerial(key), version: None };
        match self.puts {
            Some(puts) => puts.expected(keys, self.contents, found),
            None => keys.iter().map(by_number).collect(),
        }
    }

    async fn put(&self, positions: Range<u32>, record: &mut TurnRecord) -> Result<()> {
        let (Request { keys, age, .. }, at) = (self.request, positions.start);
        let after = keys.before(at).filter(|_| !self.withhold_after);
        let keys = keys.slice(positions);
        self.history.put(&keys, |i| record.never_held += age.expected(at + i..at + i + 1));

        let put = self.puts.map(|puts| puts.begin(&keys, self.contents));
        let blocks = (0..).zip(keys.iter()).map(|(i, key)| {
            self.contents.block(serial(key), BytesSerial(put.as_ref().map_or(key, |put| put.first_bytes + i)))
        });
        let after = after.map(|key| self.contents.client_key(serial(key)));
        let winners = self.cache.put_after(after, &Vec::from_iter(blocks)).await.inspect_err(|error| {
            put.iter().filter(|_| error.is_retryable()).for_each(|put| put.refuse(keys.len()));
        })?;
        assert_eq!(winners.len(), keys.len() as usize, "the layer answers a version for each key");
        if let Some(put) = put {
            put.winners.get_or_init(|| winners);
        }
        add(&self.counts.stored_blocks, keys.len());
        Ok(())
    }
}

/// Cuts `positions` into parts that fit in a call.
fn calls(positions: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let end = positions.end;
    positions.step_by(MAX_CALL_BLOCKS).map(move |at| at..end.min(at.saturating_add(MAX_CALL_BLOCKS as u32)))
}
