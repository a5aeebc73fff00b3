//! `tensorkeel forget`: an operator's word that a node is dead.
//!
//! The cluster takes that word as proof, and may give up a shard whose whole group is gone. Said of a node
//! that is only cut off, it could leave two owners, so a node whose port answers is not forgotten unasked.

use std::fmt;

use anyhow::{Context, bail};
use serde::Serialize;
use tensorkeel_core::Name;

use crate::output::Output;
use crate::target::{CatalogTarget, is_listening};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The node's name. Make sure that its process has ended; one that is paused or cut off has not
    #[arg(value_parser = Name::new)]
    node: Name,
    // Gets past a stranger that has the dead node's port. Off because the cluster takes a forget as proof of
    // death. Use it only once you know that the process has ended (docs/runbook.md). No gain was measured,
    // and no journal entry covers it.
    /// Forgets it even though something listens at its address
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    catalog: CatalogTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let catalog = args.catalog.connect()?;
    let was_absent = catalog.forget_absent(&args.node).await?;
    let member = catalog.member(&args.node).await?;
    if was_absent && member.is_none() {
        output.print(&Report { forgotten: args.node });
        return Ok(());
    }
    let member =
        member.with_context(|| format!("no member is called {}; see `tensorkeel status`", args.node))?;
    if !args.force && is_listening(&member.address).await {
        bail!("{} still listens at {}: stop it first, or give --force", member.name, member.address);
    }
    if !catalog.forget(&member).await? {
        bail!("{} has just started again, and was not forgotten", member.name);
    }
    output.print(&Report { forgotten: args.node });
    Ok(())
}

#[derive(Serialize)]
struct Report {
    forgotten: Name,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Forgot {}. If it starts again, it joins as a new member.", self.forgotten)
    }
}
