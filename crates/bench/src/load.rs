//! How an engine gets a context, by the calls that the adapters make.
//!
//! It pins the blocks batch by batch, without reading them. Each rank then has its part of those that it does not hold
//! checked, while the next batch arrives. Nothing is copied, since a GPU's own engines would do that.

use std::ops::Range;

use tensorkeel_core::Result;

use crate::ranks::Stream;
use crate::record::Stopwatch;
use crate::verify::Answer;

/// Takes `stream` into `answer`, and gives how many blocks the engine can use. It has the first `held` already.
///
/// `expect` is given the positions of each batch, and notes what those blocks must be. Any that it leaves out end the load.
pub(crate) async fn load(
    mut stream: Stream,
    answer: &mut Answer<'_>,
    held: u32,
    watch: &mut Stopwatch,
    mut expect: impl FnMut(&mut Answer, Range<u32>),
) -> Result<u32> {
    let mut usable = 0;
    loop {
        let has_more = stream.advance(&mut answer.blocks).await?;
        watch.lap(|phases| &mut phases.resolve_ms);
        let pinned = answer.blocks.len();
        expect(answer, usable..pinned);
        let end = answer.expected.len() as u32;
        let first = usable.max(held).min(end);
        watch.record.probed += end.saturating_sub(first.max(answer.known));
        usable = answer.check(first..end).await;
        watch.lap(|phases| &mut phases.check_ms);
        if usable < pinned || !has_more {
            return Ok(usable);
        }
    }
}
