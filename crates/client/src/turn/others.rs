//! Looks in other sessions for what a turn's own does not have, and anywhere for what it has lost.
//!
//! Sessions are found only from their first key, so that search sends the whole prompt, and asks other hosts. Nearly every
//! turn ends with keys that nobody has yet. So a turn first only counts, briefly.

use std::time::Duration;

use tokio::time::Instant;

use super::{Prompt, Turn, stretch};
use crate::{Blocks, FetchLimit};

/// How long hosts that may have nothing to do with the turn can keep it waiting.
const COUNT_TIMEOUT: Duration = Duration::from_millis(100);

impl Turn {
    /// How many blocks of `prompt` can be had, if that is more than have been `found`.
    pub(super) async fn count_in_others(&self, prompt: &(impl Prompt + ?Sized), found: u32) -> Option<u32> {
        if self.fell_back() || found >= prompt.blocks() {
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

    /// The blocks of `prompt` from position `from` on, if `listed` says that the session cannot give those.
    ///
    /// Keys find any version, and where a session lists a block a turn must give that very one. A branching turn takes
    /// any: an earlier one may have computed them again, and its first append could not be told from a sub-agent's.
    /// Its next append then brings them all at once, and so can replace those that are listed.
    pub(super) async fn resolve_lost(
        &self,
        listed: &Blocks,
        prompt: &(impl Prompt + ?Sized),
        from: u32,
    ) -> Option<Blocks> {
        let session = (listed.missed() > 0 && listed.arriving() == 0).then(|| self.session())??;
        let client = &self.cache.client;
        if listed.shed() {
            // Its time for fetching is up.
            let here =
                client.branches.then(|| client.with_fetch_limit(Some(FetchLimit::fixed(Duration::ZERO))))?;
            let found = Box::pin(self.with_client(here).resolve_keys(prompt, from, 0)).await;
            return found.ok().filter(|it| !it.is_empty());
        }
        let found = Box::pin(self.resolve_in_others(prompt, from)).await?;
        if client.branches {
            return Some(found);
        }
        let count = Box::pin(session.agreeing(from, &found)).await.ok().filter(|count| *count > 0)?;
        Some(found.cut(count, found.missed() + found.len() - count, 0, false))
    }
}
