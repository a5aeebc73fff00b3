//! The decisions of the disk tier, in which the hosts' drives keep each other's chunks.
//!
//! The node that appends a chunk writes it once, as a few *fragments* on different hosts. Their *holders* keep them
//! for as long as the directory lists the chunk. A location is only a hint: whatever is read is checked against the
//! chunk's id.
//!
//! | who | decides | with |
//! |---|---|---|
//! | anybody | which members a stripe means, and how a chunk is cut | [`members`], [`Layout`] |
//! | a writer | which chunks are worth the wear, and when they leave | [`WriteBudget`], [`WriteQueue`], [`Deferred`] |
//! | a holder | what it keeps, and what goes when it is full | [`Inventory`] |
//! | a holder | whom it asks what is still listed, and how often | [`Round`], [`RoundPace`] |
//! | a shard's owner | what it answers | [`Listings`] |
//! | a holder | who takes its fragments when it leaves | [`adds_a_holder`] |
//! | a holder | when it looks after a stripe | [`Siblings`] |
//! | a holder | which fragments it moves, drops or makes again | [`Placement`], [`to_rebuild`] |
//! | a holder | whether it cuts chunks anew while a member is out | [`Outages`] |
//! | a reader | whom to ask, and which fragments to read from whom | [`Search`], [`ReadPlan`] |
//! | a reader | whom to wait for while the cluster starts | [`Latecomers`] |

mod budget;
mod deferred;
mod latecomers;
mod marks;
mod narrowing;
mod placement;
mod queue;
mod reads;
mod repair;
mod search;
mod stripe;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use budget::WriteBudget;
pub use deferred::{Deferred, is_milestone};
pub use latecomers::Latecomers;
pub use marks::{
    Age, Ask, Claim, Inventory, Listings, Question, RecordKey, Reply, Round, RoundPace, Stored, Witness,
};
pub use narrowing::{Fill, Narrowing, Outages};
pub use placement::{Placement, Step};
pub use queue::{Queued, Reference, WriteQueue};
pub use reads::{PullId, ReadAction, ReadLimits, ReadPlan};
pub use repair::{Review, Siblings, adds_a_holder, to_rebuild};
pub use search::{Goal, Holdings, Locations, Search};
pub use stripe::{Fragment, FragmentId, Layout, members, members_beyond, stripe_of, writable};

/// The least time between the ticks of a [`Search`] or a [`ReadPlan`].
///
/// They count ticks and not time, so that a node that was itself paused blames nobody for it.
pub const TICK: Duration = Duration::from_millis(10);
