//! Real nodes and clients on the simulated kernel: fault stories and campaigns in virtual time.
//!
//! ```no_run
//! use tensorkeel_simcluster::{Shape, Sim, blocks, story};
//!
//! story(async || {
//!     let sim = Sim::start(Shape::with_drives(4)).await;
//!     sim.cache(0).open("agent").await?.append(blocks(0..8)).await?;
//!     sim.rest(5).await;
//!
//!     sim.lose_power(0);
//!     sim.rest(5).await;
//!
//!     assert_eq!(sim.cache(1).read("agent").await?.len(), 8);
//!     Ok(())
//! });
//! ```
//!
//! Only etcd is a model. `docs/simulator.md` says how to replay a seed and how to run a campaign.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

pub mod campaign;
mod contents;
pub mod endurance;
mod etcd;
mod files;
pub mod promises;
pub mod scale;
mod shape;
mod sim;
mod story;
mod traffic;

pub use contents::{NAMESPACE, block, blocks, key};
pub use shape::Shape;
pub use sim::Sim;
pub use story::{run, story, story_with_seeds};
pub use tensorkeel_simkernel::{DriveFault, LinkFault, Run};
pub use traffic::{Count, Work};
