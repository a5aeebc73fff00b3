//! Every decision that a promise rests on, as synchronous state machines.
//!
//! Nothing here does I/O, reads a clock or draws a random number, and no payload passes through. The node
//! and the simulator drive the same code.

pub mod chains;
pub mod copies;
pub mod directory;
pub mod disk;
pub mod fanout;
pub mod health;
pub mod idle;
mod lists;
pub mod policy;
pub mod ranks;
pub mod residency;
mod safeguard;
pub mod saving;
pub mod sessions;
pub mod shares;
pub mod shedding;
pub mod spares;
pub mod state;
mod time;

pub use safeguard::Safeguard;
pub use time::Time;
