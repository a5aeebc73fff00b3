//! Tests on real processes, as modules of one binary so that it is linked once.

mod bench;
mod check;
mod command;
mod dead_links;
mod drains;
mod explain;
mod failover;
mod fixture;
mod local_clusters;
mod moves;
mod operator;
mod policies;
mod relief;
mod relief_faults;
mod retention;
mod rollouts;
mod runbook;
mod safeguards;
mod saves;
mod security;
mod session_keys;
mod sessions;
mod sharing;
mod spares;
mod web;
mod writer;
