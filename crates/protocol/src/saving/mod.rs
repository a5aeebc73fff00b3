//! Decisions about saved weights: how a model's record may change, which hosts keep which shards, and what is lost.
//!
//! Nothing here makes a copy safe. That takes a fresh receipt from each chosen holder and then one transaction,
//! which the node carries out; see `docs/how-weights-work.md`. A poor choice here can therefore only cost time.

mod edit;
mod evidence;
mod forms;
mod holders;
mod meetings;
mod placement_groups;
mod safeguard;

pub use edit::{Edit, Edited, MAX_MODEL_NAMES};
pub use evidence::{Evidence, Holding, Presence, Question, Verdict};
pub use forms::{Forms, MAX_DELTA_STEPS};
pub use holders::{Hosts, receivers};
pub use meetings::{Division, Meetings, Part, Share};
pub use placement_groups::{CONCURRENT_PLACEMENT_GROUPS, Planned, plan_placement_groups};
pub use safeguard::Safeguard;
