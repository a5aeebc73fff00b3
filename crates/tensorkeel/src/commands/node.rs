//! `tensorkeel node`: one production node, in the foreground.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;
use tensorkeel_node::NodeError;
pub(crate) use tensorkeel_node::Settings as Args;

use crate::{fringe, log_queue, sigterm};

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let (config, program) = (args.resolve()?, std::env::current_exe());
    log_queue::start().and_then(|()| fringe::tend()).context("cannot start a thread")?;
    match tensorkeel_node::run(config) {
        // Nothing in its memory may be served again: it has missed frees that nobody will repeat for it.
        Err(error @ NodeError::Removed) => {
            sigterm::ends_the_process();
            eprintln!("{error}, and joins as a new member");
            Err(Command::new(program?).args(std::env::args_os().skip(1)).exec()).context(error)
        }
        outcome => Ok(outcome?),
    }
}
