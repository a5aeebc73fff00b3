//! One module for each subcommand.

pub(crate) mod bandwidth;
pub(crate) mod bench;
pub(crate) mod bench_share;
pub(crate) mod certs;
pub(crate) mod check;
pub(crate) mod completions;
mod differences;
pub(crate) mod doctor;
pub(crate) mod drain;
pub(crate) mod explain;
pub(crate) mod forget;
pub(crate) mod kubernetes;
pub(crate) mod metadata;
pub(crate) mod models;
pub(crate) mod move_session;
pub(crate) mod namespaces;
pub(crate) mod node;
pub(crate) mod picker;
pub(crate) mod policy;
pub(crate) mod publish;
pub(crate) mod restart;
pub(crate) mod rollout;
pub(crate) mod sessions;
pub(crate) mod size;
pub(crate) mod status;
pub(crate) mod tenants;
pub(crate) mod up;
