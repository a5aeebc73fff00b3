//! The decisions of the disk tier, in which the hosts' drives keep each other's chunks.
//!
//! The node that appends a chunk writes it once, as a few *fragments* on different hosts. Their *holders* keep them
//! for as long as the directory lists the chunk. A location is only a hint: whatever is read is checked against the
//! chunk's id.
//!
//! | who | decides | with |
//! |---|---|---|
//! | a holder | which nodes can keep fragments | [`Health`] |
//! | a group's first holder | which holders the group has, and how its chunks are cut | [`Planner`], [`Layout`] |
//! | a writer | which chunks are worth the wear, and when they leave | [`WriteBudget`], [`WriteQueue`], [`Deferred`] |
//! | a holder | what it keeps, and what goes when it is full | [`Inventory`] |
//! | a holder | whom it asks what is still listed, and how often | [`Round`], [`RoundPace`] |
//! | a shard's owner | what it answers | [`Listings`] |
//! | a holder | when it compares its fragments with the group's | [`Passes`] |
//! | a holder | which fragments it copies, makes or erases | [`Target`] |
//! | a reader | whom to ask, and which fragments to read from whom | [`Search`], [`ReadPlan`] |
//! | a reader | whom to wait for while the cluster starts | [`Latecomers`] |

mod budget;
mod deferred;
mod health;
mod latecomers;
mod marks;
mod passes;
mod planner;
mod queue;
mod reads;
mod reconcile;
mod search;
mod stripe;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use budget::{Debt, WriteBudget};
pub use deferred::{Deferred, is_milestone};
pub use health::{Condition, Fill, Health, PING_INTERVAL, Report, STRAGGLER_TIME, Standing};
pub use latecomers::Latecomers;
pub use marks::{
    Age, Ask, Claim, Eviction, Inventory, Listings, Question, RecordKey, Reply, Round, RoundPace, Stored,
    Tally, Witness, Witnesses,
};
pub use passes::{Due, Outline, Passes, RECENT, Reminder, Unsettled};
pub use planner::{
    Planner, is_leaving, layout_of, places_for_write, provisional_group, ring_from, stripe_of,
};
pub use queue::{Queued, Reference, WriteQueue};
pub use reads::{PullId, ReadAction, ReadLimits, ReadPlan};
pub use reconcile::{Maker, Place, Step, Target, by_lot};
pub use search::{Goal, Holdings, Locations, Search};
pub use stripe::{Fragment, FragmentId, Layout};

/// The least time between the ticks of a [`Search`] or a [`ReadPlan`].
///
/// They count ticks and not time, so that a node that was itself paused blames nobody for it.
pub const TICK: Duration = Duration::from_millis(10);
