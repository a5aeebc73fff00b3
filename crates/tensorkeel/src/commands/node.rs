//! `tensorkeel node`: one production node, in the foreground.

use anyhow::Context;
pub(crate) use tensorkeel_node::Settings as Args;

use crate::{fringe, log_queue};

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let config = args.resolve()?;
    log_queue::start().and_then(|()| fringe::tend()).context("cannot start a thread")?;
    Ok(tensorkeel_node::run(config)?)
}
