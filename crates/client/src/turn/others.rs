//! Looks in other sessions for what a turn's own does not have.
//!
//! Sessions are found only from their first key, so that search sends the whole prompt, and asks other hosts. Nearly every
//! turn ends with keys that nobody has yet. So only a turn that would miss much makes it, and it first only counts, briefly.

use std::time::Duration;

use tokio::time::Instant;

use super::{Prompt, Turn, stretch};
use crate::Blocks;

/// A turn looks only if it has found at most this many blocks for each that it would miss.
const FOUND_PER_MISSED: u32 = 4;
/// How long hosts that may have nothing to do with the turn can keep it waiting.
const COUNT_TIMEOUT: Duration = Duration::from_millis(100);

impl Turn {
    /// How many blocks of `prompt` can be had, if that is more than have been `found` and is worth asking.
    pub(super) async fn count_in_others(&self, prompt: &(impl Prompt + ?Sized), found: u32) -> Option<u32> {
        if self.fell_back() || found > prompt.blocks().saturating_sub(found).saturating_mul(FOUND_PER_MISSED)
        {
            return None;
        }
        let left = self.cache.client.deadline().at.saturating_duration_since(Instant::now());
        let cache = self.cache.with_timeout(COUNT_TIMEOUT.min(left / 2));
        Box::pin(cache.prefix_len_after(stretch(prompt, 0).0, found))
            .await
            .ok()
            .filter(|count| *count > found)
    }

    /// The blocks of `prompt` after those that have been `found`. The turn keeps those whatever goes wrong here.
    pub(super) async fn resolve_in_others(
        &self,
        prompt: &(impl Prompt + ?Sized),
        found: u32,
    ) -> Option<Blocks> {
        self.count_in_others(prompt, found).await?;
        let all = Box::pin(self.resolve_keys(prompt, 0, found)).await.ok()?;
        (all.len() > found).then(|| all.after(found))
    }
}
