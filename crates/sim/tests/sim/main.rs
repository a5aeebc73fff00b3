//! Stories about the directory, a short campaign, small exhaustive models, and proof that the checks can fail.

mod campaign;
mod chains;
mod frees;
mod handovers;
mod hedging;
mod large_shards;
mod models;
mod safeguards;
mod sessions;
mod shutdowns;
mod starvation;
mod story;
