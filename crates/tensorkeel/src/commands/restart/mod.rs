//! `tensorkeel restart`: a rolling restart, a rack at a time.
//!
//! Shards, stripes and saved weights are all laid out to outlast one rack. So a fleet restarts in as many steps as it has
//! racks, provided that all of it is whole before each. Starting processes is left to the operator's own command.

mod whole_cluster;

use std::collections::BTreeMap;
use std::fmt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use serde::Serialize;
use tensorkeel_client::Client;
use tensorkeel_core::{Member, Name};
use tokio::process::Command;
use tokio::time::{Instant, timeout_at};

use crate::output::{Output, counted};
use crate::target::{HostsTarget, NodeTarget};
use whole_cluster::WholeCluster;

/// After a start or a join, nodes that run are not ready for moments, while shards move and weights get their copies.
const SETTLING: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    hosts: HostsTarget,
    /// A shell command that restarts one node. It finds the node's name in $NODE, and its host label in $HOST
    #[arg(long, value_name = "COMMAND")]
    with: String,
    /// Fails, and restarts nothing further, if the cluster is not whole this long after a step began
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = humantime::parse_duration)]
    step_timeout: Duration,
    #[command(flatten)]
    node: NodeTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let members = args.hosts.members(&client).await?;
    let mut racks = BTreeMap::<String, Vec<&Name>>::new();
    for member in &members {
        let rack =
            member.rack.as_ref().map_or(format!("host {}", member.host), |rack| format!("rack {rack}"));
        racks.entry(rack).or_default().push(&member.name);
    }
    let settled_by = Instant::now() + SETTLING.min(args.step_timeout);
    let mut cluster = WholeCluster::wait_for(&client, &[], settled_by).await.map_err(|trouble| {
        anyhow!("{trouble:#}, so nothing was restarted. Wait for it, or start or forget it")
    })?;
    for (done, (rack, names)) in racks.iter().enumerate() {
        let stopped = || format!("stopped at {rack}, with {done} of {} done", racks.len());
        eprintln!(
            "Restarting {rack}, {} of {}, with {}",
            done + 1,
            racks.len(),
            counted(names.len(), "node")
        );
        let mut due = names.clone();
        while !due.is_empty() {
            let step = cluster.next_step(&due).with_context(stopped)?;
            due.retain(|name| step.iter().all(|it| it.name != **name));
            cluster = restart(&client, &step, &args).await.with_context(stopped)?;
        }
    }
    output.print(&Report { restarted: members.iter().map(|it| it.name.clone()).collect() });
    Ok(())
}

/// Restarts `members` together, and returns the cluster once it is whole again.
async fn restart(client: &Client, members: &[Member], args: &Args) -> anyhow::Result<WholeCluster> {
    let deadline = Instant::now().checked_add(args.step_timeout).context("--step-timeout is too long")?;
    let run = async |member: &Member| {
        let mut command = Command::new("sh");
        // Names reach the shell only as variables, so that none is ever taken for a command.
        command.args(["-c", &args.with]).env("NODE", member.name.as_str()).env("HOST", member.host.as_str());
        let status = command.stdin(Stdio::null()).stdout(std::io::stderr()).status().await?;
        ensure!(status.success(), "the command for {} failed with {status}", member.name);
        Ok(())
    };
    let outcomes = timeout_at(deadline, join_all(members.iter().map(run))).await;
    outcomes.ok().context("a command has not ended in time")?.into_iter().collect::<anyhow::Result<()>>()?;
    WholeCluster::wait_for(client, members, deadline).await
}

#[derive(Serialize)]
struct Report {
    restarted: Vec<Name>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Restarted {}.", counted(self.restarted.len() as u64, "node"))
    }
}
