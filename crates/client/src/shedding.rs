//! What an overloaded node has said that it sheds.
//!
//! Waking a node costs it more than refusing a call does, and in overload most calls are refused. So the engine
//! refuses those itself, and has the resolves of their conversations share the wake-ups of other calls.

use std::time::Duration;

use tensorkeel_core::engine::{Rank, Request};
use tokio::time::Instant;

/// How long the node's word holds. It repeats it several times as often.
const LIFETIME: Duration = Duration::from_millis(250);

/// The last rank that the node serves, and when it said so.
#[derive(Default)]
pub(crate) struct Shedding(Option<(Rank, Instant)>);

impl Shedding {
    pub(crate) fn beyond(last_served: Rank) -> Self {
        Self(Some((last_served, Instant::now())))
    }

    /// Whether the node would refuse `request`.
    pub(crate) fn refuses(&self, request: &Request) -> bool {
        matches!(request, Request::Session(request) if self.sheds(|| request.refusable_rank()))
    }

    /// Whether `request` is a resolve for a conversation that is being shed.
    pub(crate) fn postpones(&self, request: &Request) -> bool {
        self.sheds(|| request.resolving_rank())
    }

    /// `rank` is worked out only in overload.
    pub(crate) fn sheds(&self, rank: impl FnOnce() -> Option<Rank>) -> bool {
        self.0.is_some_and(|(last, said)| said.elapsed() < LIFETIME && rank().is_some_and(|rank| rank > last))
    }
}
