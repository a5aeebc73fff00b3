//! The node: one process that lends its memory to engines and keeps its share of the directory.
//!
//! Each module is a thin driver for one concern, and all of them run on one control thread.

mod admin;
mod assembly;
mod certificates;
mod clock;
mod config;
mod directory;
mod dispatcher;
pub mod engines;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod heap;
mod history;
mod http;
mod inspect;
mod jury;
mod key_lists;
mod key_map;
mod membership;
mod peer_calls;
mod prefixes;
mod ranks;
mod rdma;
mod reload;
mod runtime;
mod saves;
mod scrubber;
mod session_lock;
mod sessions;
mod steering;
pub mod store;
mod turns;
mod waits;
mod weights;
mod witnesses;

pub use assembly::run;
pub use config::{CacheDisk, Config, ConfigError, Settings, Upkeep};
pub use error::NodeError;
pub use heap::{CountedHeap, live_bytes};
pub use http::HttpConfig;
