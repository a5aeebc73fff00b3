//! Lets a stream wait for as long as its node's fetches move, and as they are worth.
//!
//! The stream asks in *attempts*, each with the ordinary timeout. So the node's own bounds hold as for any call, and a
//! stream that is dropped leaves little behind. The chunks keep coming in between, since the node's copy refers to them.

use std::time::Duration;

use tensorkeel_core::engine::{FetchLimit, Request, Response};
use tokio::time::Instant;

use crate::Client;
use crate::connection::Effect;

/// The node has this fraction of the timeout to say whether it is still fetching.
const ANSWER_DIVISOR: u32 = 4;

/// How long one stream has waited.
#[derive(Debug)]
pub(crate) struct Progress {
    began: Instant,
    attempt_began: Instant,
    /// What computing the blocks would take that were lacking after the first attempt.
    worth: Option<Duration>,
    /// The node ends this attempt by the caller's limit.
    is_last: bool,
}

impl Progress {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), attempt_began: Instant::now(), worth: None, is_last: false }
    }

    /// Begins an attempt at so many `blocks`, and gives its limit.
    ///
    /// It has none unless that ends within it. The node would miss at once whatever cannot arrive by the attempt's end.
    pub(crate) fn attempt(&mut self, client: &Client, blocks: u32) -> Option<FetchLimit> {
        let left = |worth: Duration| FetchLimit::fixed(worth.saturating_sub(self.began.elapsed()));
        let limit =
            self.worth.map(left).or(client.fetch_limit).filter(|it| it.worth(blocks) <= client.timeout());
        (self.attempt_began, self.is_last) = (Instant::now(), limit.is_some());
        limit
    }

    /// Whether to go on after an attempt that has ended without so many blocks, which may yet exist.
    pub(crate) async fn deserves_another(&mut self, client: &Client, lacking: u32) -> bool {
        let timeout = client.timeout();
        // Whatever has ended it sooner was not its length.
        if self.is_last || self.attempt_began.elapsed() < timeout / 8 * 7 {
            return false;
        }
        self.worth = self.worth.or(client.fetch_limit.map(|limit| limit.worth(lacking)));
        if self.worth.is_some_and(|worth| worth <= self.began.elapsed()) {
            return false;
        }
        let client = client.with_timeout(timeout / ANSWER_DIVISOR);
        matches!(
            client.call(Request::HasProgressed(timeout), Effect::Reads).await,
            Ok(Response::HasProgressed(true))
        )
    }
}
