//! `tensorkeel node`: one production node, in the foreground.

use anyhow::Context;
pub(crate) use tensorkeel_node::Settings as Args;

use crate::fringe;

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let config = args.resolve()?;
    fringe::tend().context("cannot start a thread")?;
    Ok(tensorkeel_node::run(config)?)
}
